//! A node's description of its own state for a room: the content of polls, of their answers and of votes.

use framelog_protocol::{BootId, DecodeError, MemberId, Reader, Writer};

use crate::ballot::Position;
use crate::configuration::CommittedNodes;
use crate::persistent_state::PersistentState;
use crate::{Ballot, DeletionWatermark, Host, MAX_DISK_BOOT_COUNT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Activity {
    Leading,
    Following,
    /// It has no leader, and hears enough voters to become one.
    Electable,
    /// It has no leader, and cannot win an election.
    Waiting,
    /// It has no leader and no usable log: none at all, or one below its floor.
    Empty,
    /// The room has ended.
    Ended,
}

/// The sender's vote for the recipient in the sender's ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Vote {
    None,
    /// Granted once the promise of the new epoch is durable.
    Pending,
    Granted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Status {
    pub ballot: Ballot,
    /// The end of the log, or the floor if that is greater.
    pub position: Position,
    /// The epoch of the newest recovery by rule 2 or 3 in the log, and in its committed entries, or 0.
    pub restart_epoch: u64,
    pub committed_restart_epoch: u64,
    pub has_joined: bool,
    /// The low 32 bits of the boot ids that have used the sender's disk, unless it has joined.
    pub disk_boots: Vec<u32>,
    pub deletion_watermark: Option<DeletionWatermark>,
    pub activity: Activity,
    pub vote: Vote,
    pub committed_nodes: Option<CommittedNodes>,
}

impl Status {
    /// Returns the status of a node that has `state` and no log.
    pub fn from_state(state: &PersistentState, activity: Activity, host: &impl Host) -> Self {
        Self {
            ballot: state.ballot,
            position: state.floor,
            restart_epoch: 0,
            committed_restart_epoch: 0,
            has_joined: state.has_joined,
            disk_boots: if state.has_joined {
                Vec::new()
            } else {
                host.get_disk_boots().iter().map(|id| id.0 as u32).collect()
            },
            deletion_watermark: host.get_deletion_watermark().filter(|_| !state.has_joined),
            activity,
            vote: Vote::None,
            committed_nodes: state.removal.clone(),
        }
    }

    /// Returns whether the sender's disk received everything that `voter`, a boot of its node, has acknowledged. A node
    /// that lost its disk and has copied only part of the log again did not. A voter that never ran has acknowledged
    /// nothing.
    pub fn covers(&self, voter: MemberId) -> bool {
        self.has_joined || voter.boot_id == BootId::UNKNOWN || self.disk_boots.contains(&(voter.boot_id.0 as u32))
    }

    /// Returns whether the sender has a leader that a candidate whose log ends at `position` must leave alone.
    pub fn has_leader(&self, position: Position) -> bool {
        matches!(self.activity, Activity::Leading | Activity::Following) && self.ballot.epoch >= position.ballot.epoch
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.ballot.encode(writer);
        self.position.encode(writer);
        writer.write_varint(self.restart_epoch);
        writer.write_varint(self.committed_restart_epoch);
        writer.write_bool(self.has_joined);
        writer.write_u8(self.disk_boots.len() as u8);
        self.disk_boots.iter().for_each(|boot_id| writer.write_u32(*boot_id));
        DeletionWatermark::encode_optional(self.deletion_watermark, writer);
        writer.write_u8(self.activity as u8);
        writer.write_u8(self.vote as u8);
        CommittedNodes::encode_optional(self.committed_nodes.as_ref(), writer);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        use Activity::{Electable, Empty, Ended, Following, Leading, Waiting};
        Ok(Self {
            ballot: Ballot::decode(reader)?,
            position: Position::decode(reader)?,
            restart_epoch: reader.read_varint()?,
            committed_restart_epoch: reader.read_varint()?,
            has_joined: reader.read_bool()?,
            disk_boots: read_disk_boots(reader)?,
            deletion_watermark: DeletionWatermark::decode_optional(reader)?,
            activity: read_variant(reader, &[Leading, Following, Electable, Waiting, Empty, Ended], "activity")?,
            vote: read_variant(reader, &[Vote::None, Vote::Pending, Vote::Granted], "vote")?,
            committed_nodes: CommittedNodes::decode_optional(reader)?,
        })
    }
}

fn read_disk_boots(reader: &mut Reader) -> Result<Vec<u32>, DecodeError> {
    match usize::from(reader.read_u8()?) {
        boot_count @ ..=MAX_DISK_BOOT_COUNT => (0..boot_count).map(|_| reader.read_u32()).collect(),
        _ => Err(DecodeError::Invalid("boot count")),
    }
}

/// Reads one byte as an index into `variants`.
pub(crate) fn read_variant<T: Copy>(reader: &mut Reader, variants: &[T], name: &'static str) -> Result<T, DecodeError> {
    variants.get(usize::from(reader.read_u8()?)).copied().ok_or(DecodeError::Invalid(name))
}

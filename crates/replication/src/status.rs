//! A node's description of its own state for a room: the content of polls, of their answers and of votes.

use framelog_protocol::{BootId, DecodeError, MemberId, Reader, Writer};

use crate::ballot::Position;
use crate::configuration::CommittedNodes;
use crate::persistent_state::PersistentState;
use crate::{Ballot, DISK_BOOT_COUNT, DeletionWatermark, Host, Loss, ProvenPrefix};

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
    pub commit_length: u32,
    pub has_joined: bool,
    /// The low 32 bits of the boot ids that have used the sender's disk, oldest first. See [`select_boots`].
    pub disk_boots: Vec<u32>,
    /// How many of the newest `disk_boots` are verified. See [`Host::get_verified_boot_count`].
    pub verified_boot_count: u8,
    pub is_disk_outdated: bool,
    pub is_disk_diverged: bool,
    pub deletion_watermark: Option<DeletionWatermark>,
    pub activity: Activity,
    pub vote: Vote,
    pub committed_nodes: Option<CommittedNodes>,
    /// See [`Replica::find_missing_prefix`](crate::Replica::find_missing_prefix).
    pub missing_prefix: Option<ProvenPrefix>,
    /// The sender's own verdict, never one that it has adopted.
    pub loss: Option<Loss>,
}

impl Status {
    /// Returns the status of a node that has `state` and no log. `is_member` selects the boots that the room names.
    pub fn from_state(
        state: &PersistentState,
        activity: Activity,
        is_member: impl Fn(BootId) -> bool,
        host: &impl Host,
    ) -> Self {
        let deletion_watermark = state.get_deletion_watermark(host);
        let is_named =
            |boot_id| is_member(boot_id) || deletion_watermark.is_some_and(|watermark| watermark.boot_id == boot_id);
        let (disk_boots, verified_boot_count) = select_boots(state, is_named, host);
        Self {
            ballot: state.ballot,
            position: state.floor,
            commit_length: 0,
            has_joined: state.has_joined,
            disk_boots,
            verified_boot_count,
            is_disk_outdated: host.is_disk_outdated(),
            is_disk_diverged: host.is_disk_diverged(),
            deletion_watermark,
            activity,
            vote: Vote::None,
            committed_nodes: state.removal.clone(),
            missing_prefix: None,
            loss: None,
        }
    }

    /// Returns whether the sender's disk received everything that `voter`, a boot of its node, has acknowledged. A node
    /// that lost its disk and has copied only part of the log again did not. A voter with an unknown boot has
    /// acknowledged nothing, but see [`QuorumOptions::counts_unknown_boots`](crate::quorum::QuorumOptions).
    pub fn covers(&self, voter: MemberId) -> bool {
        // The voter may have run on the copy of a diverged disk, after that disk had joined.
        let has_joined = self.has_joined && !self.is_disk_diverged;
        let has_voter_disk = voter.boot_id == BootId::UNKNOWN || self.disk_boots.contains(&(voter.boot_id.0 as u32));
        self.is_successor_of(voter) || (!self.is_disk_outdated && (has_joined || has_voter_disk))
    }

    /// Returns whether the sender's disk is proven to have every synced write of `voter`, a boot of its node.
    pub fn is_successor_of(&self, voter: MemberId) -> bool {
        self.disk_boots.iter().rev().take(self.verified_boot_count.into()).any(|id| *id == voter.boot_id.0 as u32)
    }

    /// Returns whether the sender has a leader that a candidate whose log ends at `position` must leave alone.
    pub fn has_leader(&self, position: Position) -> bool {
        matches!(self.activity, Activity::Leading | Activity::Following) && self.ballot.epoch >= position.ballot.epoch
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.ballot.encode(writer);
        self.position.encode(writer);
        writer.write_varint(self.commit_length);
        writer.write_bool(self.has_joined);
        writer.write_u8(self.disk_boots.len() as u8);
        self.disk_boots.iter().for_each(|boot_id| writer.write_u32(*boot_id));
        writer.write_u8(self.verified_boot_count);
        writer.write_bool(self.is_disk_outdated);
        writer.write_bool(self.is_disk_diverged);
        DeletionWatermark::encode_optional(self.deletion_watermark, writer);
        writer.write_u8(self.activity as u8);
        writer.write_u8(self.vote as u8);
        CommittedNodes::encode_optional(self.committed_nodes.as_ref(), writer);
        writer.write_bool(self.missing_prefix.is_some());
        self.missing_prefix.inspect(|prefix| prefix.encode(writer));
        writer.write_bool(self.loss.is_some());
        self.loss.inspect(|loss| loss.encode(writer));
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        use Activity::{Electable, Empty, Ended, Following, Leading, Waiting};
        Ok(Self {
            ballot: Ballot::decode(reader)?,
            position: Position::decode(reader)?,
            commit_length: reader.read_varint()?,
            has_joined: reader.read_bool()?,
            disk_boots: read_disk_boots(reader)?,
            verified_boot_count: reader.read_u8()?,
            is_disk_outdated: reader.read_bool()?,
            is_disk_diverged: reader.read_bool()?,
            deletion_watermark: DeletionWatermark::decode_optional(reader)?,
            activity: read_variant(reader, &[Leading, Following, Electable, Waiting, Empty, Ended], "activity")?,
            vote: read_variant(reader, &[Vote::None, Vote::Pending, Vote::Granted], "vote")?,
            committed_nodes: CommittedNodes::decode_optional(reader)?,
            missing_prefix: reader.read_bool()?.then(|| ProvenPrefix::decode(reader)).transpose()?,
            loss: reader.read_bool()?.then(|| Loss::decode(reader)).transpose()?,
        })
    }
}

/// Returns the boots for a status, and how many of them are verified. A node that has joined needs only the verified ones,
/// unless its disk has diverged. Beyond [`DISK_BOOT_COUNT`], the oldest boots that `is_named` rejects are omitted.
fn select_boots(state: &PersistentState, is_named: impl Fn(BootId) -> bool, host: &impl Host) -> (Vec<u32>, u8) {
    let boot_ids = host.get_disk_boots();
    let first_verified_index = boot_ids.len().saturating_sub(host.get_verified_boot_count());
    let first_index = if state.has_joined && !host.is_disk_diverged() { first_verified_index } else { 0 };
    let excess_count = (boot_ids.len() - first_index).saturating_sub(DISK_BOOT_COUNT);
    let (mut selected_ids, mut verified_count, mut omitted_count) = (Vec::new(), 0, 0);
    for (index, &boot_id) in boot_ids.iter().enumerate().skip(first_index) {
        if omitted_count < excess_count && !is_named(boot_id) {
            omitted_count += 1;
        } else {
            selected_ids.push(boot_id.0 as u32);
            verified_count += u8::from(index >= first_verified_index);
        }
    }
    (selected_ids, verified_count)
}

fn read_disk_boots(reader: &mut Reader) -> Result<Vec<u32>, DecodeError> {
    match usize::from(reader.read_u8()?) {
        boot_count @ ..=DISK_BOOT_COUNT => (0..boot_count).map(|_| reader.read_u32()).collect(),
        _ => Err(DecodeError::Invalid("boot count")),
    }
}

/// Reads one byte as an index into `variants`.
pub(crate) fn read_variant<T: Copy>(reader: &mut Reader, variants: &[T], name: &'static str) -> Result<T, DecodeError> {
    variants.get(usize::from(reader.read_u8()?)).copied().ok_or(DecodeError::Invalid(name))
}

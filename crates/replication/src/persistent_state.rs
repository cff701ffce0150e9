//! What a node remembers about a room besides its entries. It outlives the log, in a tombstone.

use framelog_protocol::{DecodeError, Reader, Writer};

use crate::ballot::Position;
use crate::configuration::CommittedNodes;
use crate::deletion::is_admitted;
use crate::{Ballot, DeletionWatermark, Host};

#[derive(Clone, Debug, Default, Hash)]
#[repr(C)]
pub(crate) struct PersistentState {
    /// The highest ballot voted for or followed. Only a new epoch is written before it takes effect.
    pub ballot: Ballot,
    /// The position of a log that this node has discarded. The node supports no candidate with a worse log.
    pub floor: Position,
    /// Whether the log has reached a committed entry that made this node a voter, and so everything committed before it.
    pub has_joined: bool,
    /// Whether the deletion watermark cannot replace the tombstone, because this node may have no admission time.
    pub is_undated: bool,
    /// Whether this node had deleted nothing of the room when it stored this state, so that its watermark does not apply.
    pub has_recorded_absence: bool,
    /// The evidence that this node was removed, if it ever was.
    pub removal: Option<CommittedNodes>,
}

impl PersistentState {
    /// Returns the node's watermark, unless this state is known to be all that the disk has ever had of the room.
    pub fn get_deletion_watermark(&self, host: &impl Host) -> Option<DeletionWatermark> {
        host.get_deletion_watermark().filter(|_| !self.has_joined && !self.has_recorded_absence)
    }

    /// Sets `has_recorded_absence` unless the node has deleted a tombstone since `admission_time`. Returns true for a change.
    pub fn record_absence(&mut self, admission_time: u64, host: &impl Host) -> bool {
        let is_recorded = !self.has_joined
            && !self.has_recorded_absence
            && is_admitted(admission_time, host.get_local().id.boot_id, host.get_deletion_watermark());
        self.has_recorded_absence |= is_recorded;
        is_recorded
    }

    /// Takes in evidence that a configuration without this node is committed.
    pub fn record_removal(&mut self, removal: &CommittedNodes) {
        self.floor = self.floor.max(removal.position);
        self.ballot = self.ballot.max(removal.position.ballot);
        self.removal = Some(removal.clone());
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.ballot.encode(writer);
        self.floor.encode(writer);
        writer.write_u8(
            u8::from(self.has_joined) | u8::from(self.is_undated) << 1 | u8::from(self.has_recorded_absence) << 2,
        );
        CommittedNodes::encode_optional(self.removal.as_ref(), writer);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (ballot, floor) = (Ballot::decode(reader)?, Position::decode(reader)?);
        let flags @ 0..8 = reader.read_u8()? else { return Err(DecodeError::Invalid("state flags")) };
        let [has_joined, is_undated, has_recorded_absence] = [1, 2, 4].map(|mask| flags & mask != 0);
        let removal = CommittedNodes::decode_optional(reader)?;
        Ok(Self { ballot, floor, has_joined, is_undated, has_recorded_absence, removal })
    }
}

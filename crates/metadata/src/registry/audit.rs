//! An audit follows a recovery in which one old disk could have hidden commits. Every server reports its rooms as in a
//! sweep, and keys, denials, listings and the feed wait for that. The registry adopts nothing, and keeps its lineage. A
//! room that it lacks although it was registered makes the group sweep.

use super::Registry;
use super::room_ids::IdClass;
use crate::api::{Request, RoomStatus};
use crate::ids::TableId;
use crate::members::MemberTable;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) enum AuditState {
    #[default]
    None,
    Open,
    /// It lasts until a sweep starts.
    Failed,
}

impl Registry {
    /// Like [`Self::restart_ids`], but the open ids close only at the audit's end. `members` is the latest known table.
    pub fn start_audit(&mut self, first_number: u64, members: &MemberTable) {
        // An open sweep would lack the adoptions that were lost.
        let is_failed = self.has_lost_commits() || !self.is_auditing() && self.is_sweeping();
        self.header.audit_state = if is_failed { AuditState::Failed } else { AuditState::Open };
        self.header.audit_sequences.push(self.feed.header.next_sequence);
        self.header.ids.start_audited_range(first_number);
        self.await_all_members(TableId(first_number), members);
    }

    pub fn is_auditing(&self) -> bool {
        self.header.audit_state != AuditState::None
    }

    pub fn has_lost_commits(&self) -> bool {
        self.header.audit_state == AuditState::Failed
    }

    /// Returns whether `request` reports a room that is not registered, and so must have no other effect.
    pub(super) fn audit_report(&mut self, request: &Request) -> bool {
        let (room_id, was_registered) = match request {
            _ if !self.is_auditing() => return false,
            Request::AdoptRoom(room) | Request::AdoptLostRoom(room) => {
                let has_expired = room.retention.is_some_and(|retention| retention.age_s >= retention.retention_s);
                let is_foreign = self.header.ids.classify_id(room.room_id) == IdClass::Foreign;
                (room.room_id, !has_expired && (room.has_players || is_foreign))
            }
            Request::AdoptUncommittedRoom(room) => (room.room_id, false),
            Request::EndRoom { room_id, .. } => (*room_id, false),
            _ => return false,
        };
        let is_missing = self.get_room_status(room_id) == RoomStatus::Unregistered
            && self.header.ids.classify_id(room_id) != IdClass::Open;
        if is_missing && was_registered {
            self.header.audit_state = AuditState::Failed;
        }
        is_missing
    }

    /// Call it once no server is awaited.
    pub(super) fn finish_audit(&mut self) {
        self.header.audit_state = AuditState::None;
        self.header.ids.close_audited_ranges();
    }
}

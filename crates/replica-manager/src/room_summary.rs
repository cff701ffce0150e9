//! One room as the manager sees it.

use std::collections::BTreeSet;

use framelog_protocol::{MemberId, RoomId, SeatSet, Slot as SeatSlot};
use framelog_replication::Replica;
use framelog_room::Room;

use crate::Action;

/// Any one replica serves an ended room, and deaths 30 s apart leave two for this long. It exceeds the default reconnect
/// window, so that the many ordinary rooms that have just ended take no part of the repair budget.
const MAX_UNREPAIRED_DURATION_US: u64 = 25_000_000;

/// The length of a log at the two latest maintenance cycles.
#[derive(Clone, Copy, Debug, Default)]
pub struct LengthSamples {
    older: u32,
    newer: u32,
}

impl LengthSamples {
    pub fn add_sample(&mut self, length: u32) {
        *self = Self { older: self.newer, newer: length };
    }

    pub(crate) fn has_older_sample(&self) -> bool {
        self.older > 0
    }

    pub(crate) fn has_grown(&self) -> bool {
        (1..self.newer).contains(&self.older)
    }

    /// Returns the length that includes entry 0 and the entries that every copy has had a second to sync.
    pub(crate) fn get_due_length(&self, replica: &Replica) -> u32 {
        self.older.max(1).min(replica.get_log().get_length())
    }
}

#[derive(Clone, Copy)]
pub struct RoomSummary<'a> {
    pub room_id: RoomId,
    pub room: &'a Room,
    pub length_samples: LengthSamples,
}

impl<'a> RoomSummary<'a> {
    pub fn get_replica(self) -> &'a Replica {
        self.room.get_replica()
    }

    /// Returns the action that transfers the leadership to `target_id`, if that is possible now.
    pub(crate) fn plan_transfer(self, target_id: MemberId) -> Option<Action> {
        self.room
            .can_plan_transfer(target_id)
            .then_some(Action::TransferLeadership { room_id: self.room_id, target_id })
    }

    pub fn is_live_and_led(self) -> bool {
        self.room.get_replica().is_leader() && self.room.get_ended_us().is_none()
    }

    /// Returns whether the voters are in fewer than three zones.
    pub(crate) fn has_doubled_zone(self) -> bool {
        BTreeSet::from_iter(self.room.get_replica().get_members().map(|voter| voter.zone)).len() < 3
    }

    /// Returns whether the match has ended, and its clients may need its frames for over [`MAX_UNREPAIRED_DURATION_US`].
    pub fn needs_repair_after_end(self, now_us: u64) -> bool {
        let ended_us = self.room.get_ended_us();
        ended_us.is_some_and(|ended_us| {
            self.room.may_have_undelivered_frames(now_us.max(ended_us + MAX_UNREPAIRED_DURATION_US))
        })
    }

    /// Returns whether this replica knows no leader, or has an entry that has not committed within a second. A replica
    /// that has only voted knows nothing of the room, which may be running without it.
    pub fn is_paused(self) -> bool {
        let replica = self.room.get_replica();
        replica.get_leader().is_none() && replica.get_log().get_length() > 0
            || replica.get_commit_length() < self.length_samples.older.min(replica.get_log().get_length())
    }

    /// Iterates over the seats of the tokens that have an input in the newest frame, if the log grew in the last cycle. A
    /// late slot may stand for a forwarded hello of a player who reaches no replica.
    pub fn iter_playing_players(self) -> impl Iterator<Item = SeatSet> {
        let history = self.room.get_history().filter(|history| !history.has_ended() && self.length_samples.has_grown());
        history.filter(|history| history.get_frame_count() > 0).into_iter().flat_map(|history| {
            let has_input = |seat| matches!(history.get_slot(seat), SeatSlot::Input(_));
            history.get_creation().seat_groups.iter().copied().filter(move |seats| seats.iter().any(has_input))
        })
    }
}

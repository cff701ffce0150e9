//! Which rooms the periodic passes and the scans visit. An ended room that owes its clients nothing is *idle*: it is in no
//! scan, and its visits share a fixed rate. See journal/performance/ended-rooms.md.

use std::collections::BTreeSet;

use framelog_replication::PrefixStatus;
use framelog_room::Room;

use crate::room_table::SlotIndex;

/// Every active room is visited once in this many steps of the maintenance, which is once a second.
pub(crate) const STEPS_PER_CYCLE: u32 = 50;
/// The time between two visits of idle rooms, unless one is due for its retirement.
const VISIT_GAP_US: u64 = 1000;
const MIN_VISIT_INTERVAL_US: u64 = 1_000_000;
/// The size in the WAL of a tombstone, or of a replica beside its entries.
pub(crate) const FIXED_STATE_BYTES: u64 = 256;

/// What a number of rooms add to the metrics and to the WAL.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RoomTotals {
    pub room_count: usize,
    pub connection_count: usize,
    pub log_byte_count: usize,
    pub attachment_byte_count: usize,
    pub incomplete_history_count: usize,
}

impl RoomTotals {
    pub fn from_room(room: &Room) -> Self {
        let replica = room.get_replica();
        Self {
            room_count: 1,
            connection_count: room.get_connection_count(),
            log_byte_count: replica.get_log().get_tail_byte_count(),
            attachment_byte_count: replica.count_attachment_bytes(),
            incomplete_history_count: usize::from(replica.get_log().get_prefix_status() != PrefixStatus::Complete),
        }
    }

    pub fn combine(self, other: Self, operation: fn(usize, usize) -> usize) -> Self {
        Self {
            room_count: operation(self.room_count, other.room_count),
            connection_count: operation(self.connection_count, other.connection_count),
            log_byte_count: operation(self.log_byte_count, other.log_byte_count),
            attachment_byte_count: operation(self.attachment_byte_count, other.attachment_byte_count),
            incomplete_history_count: operation(self.incomplete_history_count, other.incomplete_history_count),
        }
    }

    pub fn get_state_bytes(self) -> u64 {
        (self.log_byte_count + self.attachment_byte_count) as u64 + self.room_count as u64 * FIXED_STATE_BYTES
    }
}

#[derive(Clone, Copy)]
struct IdleRoom {
    due_us: u64,
    totals: RoomTotals,
    /// [`RoomActivity::liveness_version`] when the room became idle.
    liveness_version: u64,
}

/// Each slot with a room is either active or idle.
#[derive(Default)]
pub(crate) struct RoomActivity {
    active_indices: BTreeSet<SlotIndex>,
    /// The same slots, by the step that visits them.
    step_order: BTreeSet<(u32, SlotIndex)>,
    /// Indexed by slot.
    idle_rooms: Vec<Option<IdleRoom>>,
    visit_order: BTreeSet<(u64, SlotIndex)>,
    idle_totals: RoomTotals,
    /// Increases whenever a peer is suspected or heard again.
    liveness_version: u64,
}

/// Returns whether `room` lacks its end, awaits its retirement, or may have a client to serve.
pub(crate) fn has_pending_work(now_us: u64, room: &Room) -> bool {
    room.get_ended_us().is_none()
        || room.get_replica().is_removed()
        || room.has_unfinished_players(now_us)
        || room.has_connected_spectators()
        || room.has_had_delayed_spectator()
}

impl RoomActivity {
    /// Iterates over the active slots from `first_index` on.
    pub fn iter_active(&self, first_index: SlotIndex) -> impl Iterator<Item = SlotIndex> + '_ {
        self.active_indices.range(first_index..).copied()
    }

    /// Returns the active slots that the step `step_index` of each cycle visits.
    pub fn list_active_in_step(&self, step_index: u32) -> Vec<SlotIndex> {
        self.step_order.range((step_index, 0)..(step_index + 1, 0)).map(|(_, index)| *index).collect()
    }

    pub fn count_active(&self) -> usize {
        self.active_indices.len()
    }

    pub fn is_idle(&self, index: SlotIndex) -> bool {
        self.idle_rooms.get(index as usize).is_some_and(Option::is_some)
    }

    /// Returns the totals of the idle rooms, each as of its latest visit.
    pub fn get_idle_totals(&self) -> RoomTotals {
        self.idle_totals
    }

    pub fn record_liveness_change(&mut self) {
        self.liveness_version += 1;
    }

    /// Returns whether the room was idle during a change of liveness.
    pub fn activate_room(&mut self, index: SlotIndex) -> bool {
        self.active_indices.insert(index);
        self.step_order.insert((index % STEPS_PER_CYCLE, index));
        let Some(room) = self.idle_rooms.get_mut(index as usize).and_then(Option::take) else { return false };
        self.visit_order.remove(&(room.due_us, index));
        self.idle_totals = self.idle_totals.combine(room.totals, usize::wrapping_sub);
        room.liveness_version != self.liveness_version
    }

    /// Makes an active room idle. It is due at `retirement_us` at the latest, unless that has passed.
    pub fn deactivate_room(&mut self, now_us: u64, index: SlotIndex, room: &Room, retirement_us: u64) {
        self.remove_room(index);
        let interval_us = (self.visit_order.len() as u64 * VISIT_GAP_US).max(MIN_VISIT_INTERVAL_US);
        let due_us = (now_us + interval_us).min(if retirement_us > now_us { retirement_us } else { u64::MAX });
        let totals = RoomTotals::from_room(room);
        self.idle_rooms.resize(self.idle_rooms.len().max(index as usize + 1), None);
        self.idle_rooms[index as usize] = Some(IdleRoom { due_us, totals, liveness_version: self.liveness_version });
        self.visit_order.insert((due_us, index));
        self.idle_totals = self.idle_totals.combine(totals, usize::wrapping_add);
    }

    pub fn remove_room(&mut self, index: SlotIndex) {
        self.activate_room(index);
        self.active_indices.remove(&index);
        self.step_order.remove(&(index % STEPS_PER_CYCLE, index));
    }

    /// Returns the idle room whose visit is most overdue.
    pub fn find_due_room(&self, now_us: u64) -> Option<SlotIndex> {
        self.visit_order.first().filter(|(due_us, _)| *due_us <= now_us).map(|(_, index)| *index)
    }
}

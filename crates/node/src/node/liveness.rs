//! Tells the rooms that a peer is suspected or live again, a bounded number in each turn.
//!
//! A node sends heartbeats only between turns. If one turn ran thousands of elections, its peers would suspect the node
//! too, and start more. See journal/scale/creation-rate.md.

use framelog_room::Room;

use super::Node;
use crate::room_table::SlotIndex;

/// About 2 ms of work, which the answers to their polls multiply.
const MAX_NOTIFIED_ROOM_COUNT: usize = 256;

#[derive(Debug, Default)]
pub(super) struct LivenessPacing {
    /// The rooms that have been told since the previous turn's timers.
    notified_count: usize,
    has_peer_backlog: bool,
}

impl Node {
    /// Notes that the peer socket still has datagrams after `read_us` of reading. Heartbeats wait among them, so most of
    /// that time is no silence. The rest is, so that a lasting backlog delays a failover at most fourfold.
    pub(crate) fn record_peer_backlog(&mut self, now_us: u64, read_us: u64) {
        self.context.detector.handle_local_stall(now_us, read_us * 3 / 4);
        self.liveness_pacing.has_peer_backlog = true;
    }

    pub(super) fn notify_liveness_changes(&mut self) {
        let changed_peers = self.context.detector.take_changed_peers();
        if changed_peers.is_empty() {
            return;
        }
        let is_affected =
            |room: &Room| room.get_replica().get_contacts().any(|member| changed_peers.contains(&member.id));
        self.rooms.activity.record_liveness_change();
        for index in self.rooms.list_active_indices() {
            if self.rooms.scheduler.is_background(index) {
                self.rooms.scheduler.defer_wakeup(index);
            } else if !self.rooms.get_room(index).is_some_and(is_affected) {
            } else if self.liveness_pacing.notified_count < MAX_NOTIFIED_ROOM_COUNT {
                self.liveness_pacing.notified_count += 1;
                self.notify_liveness_change(index);
            } else {
                self.rooms.scheduler.queue_liveness_change(index);
            }
        }
    }

    /// Call it once in each turn. While the answers to earlier rooms' polls are unread, it starts few.
    #[inline]
    pub(super) fn start_queued_liveness_changes(&mut self) {
        let LivenessPacing { notified_count, has_peer_backlog } = std::mem::take(&mut self.liveness_pacing);
        for _ in notified_count..MAX_NOTIFIED_ROOM_COUNT / if has_peer_backlog { 16 } else { 1 } {
            let Some(index) = self.rooms.scheduler.pop_liveness_change() else { return };
            self.notify_liveness_change(index);
        }
    }

    pub(super) fn notify_liveness_change(&mut self, index: SlotIndex) {
        self.send_record_age(index, None);
        let Some(slot) = self.rooms.get_slot(index) else { return };
        let (now_us, host) = (self.context.now_us, &mut self.context.get_host(slot.room_id));
        slot.room.handle_liveness_change(now_us, host);
        self.rooms.mark_pending(index);
    }
}

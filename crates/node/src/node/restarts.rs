//! Contacting nodes whose restart only gossip reports: former members of a room, and members at a new address.

use super::Node;
use crate::room_table::SlotIndex;

/// The notices that the tombstones of ended rooms send in one maintenance cycle. They share about 40 datagrams.
const MAX_TOMBSTONE_NOTICE_COUNT: usize = 1024;
const MAX_VISITED_TOMBSTONE_COUNT: usize = 8192;

impl Node {
    pub(super) fn contact_restarted_nodes(&mut self, index: SlotIndex) {
        let Self { context, rooms, cluster, .. } = self;
        let Some(slot) = rooms.get_slot(index) else { return };
        let now_us = context.now_us;
        slot.room.update_replica(now_us, &mut context.get_host(slot.room_id), |replica, host| {
            replica.notify_former_members(|node_id| cluster.get_member(node_id), host);
            replica.poll_readdressed_members(|node_id| cluster.get_member(node_id), host);
        });
    }

    pub(super) fn notify_former_members_of_ended_rooms(&mut self) {
        let Self { context, rooms, cluster, .. } = self;
        let mut notice_count = 0;
        for _ in 0..MAX_VISITED_TOMBSTONE_COUNT {
            let Some((room_id, tombstone)) = rooms.tombstones.poll_notifying_tombstone() else { return };
            let host = &mut context.get_host(room_id);
            notice_count += tombstone.notify_former_members(|node_id| cluster.get_member(node_id), host);
            if notice_count >= MAX_TOMBSTONE_NOTICE_COUNT {
                return;
            }
        }
    }
}

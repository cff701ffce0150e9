//! The local node's part of the directory: which nodes hold a room. It is a hint, and never shows that a room is absent.
//! When a shard's owners change, the holders publish their rooms again.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use framelog_protocol::{NodeId, RoomId};

pub(crate) const MAX_HOLDER_COUNT: usize = 6;
/// How long the publication of a live room lasts. Holders renew it at half this time.
pub(crate) const PUBLICATION_LIFETIME_S: u32 = 600;
const PURGE_INTERVAL_S: u32 = 5;
/// The rooms that one call of `remove_expired` visits.
const PURGE_BATCH_SIZE: usize = 4096;

/// One node's publication of a room.
#[derive(Clone, Copy)]
struct Holder {
    node_id: NodeId,
    expiry_s: u32,
}

#[derive(Default)]
pub(crate) struct Directory {
    /// It can have millions of rooms, for which the growth of a hash table would stall the event loop.
    holders: BTreeMap<RoomId, ArrayVec<Holder, MAX_HOLDER_COUNT>>,
    next_purge_s: u32,
    /// Where the unfinished pass of `remove_expired` continues.
    next_purged_room_id: Option<RoomId>,
}

fn convert_to_seconds(now_us: u64) -> u32 {
    (now_us / 1_000_000) as u32
}

impl Directory {
    pub fn get_record_count(&self) -> usize {
        self.holders.len()
    }

    /// A `lifetime_s` of 0 withdraws the publication. A full list drops its oldest holder, but none that `is_staying` before
    /// all others: such a holder may not publish the room again for its whole retention.
    pub fn publish_holder(
        &mut self,
        now_us: u64,
        room_id: RoomId,
        node_id: NodeId,
        lifetime_s: u32,
        is_staying: impl Fn(NodeId) -> bool,
    ) {
        let holders = self.holders.entry(room_id).or_default();
        let earlier = holders.iter().position(|holder| holder.node_id == node_id).map(|index| holders.remove(index));
        if lifetime_s > 0 {
            if holders.is_full() {
                holders.remove(holders.iter().position(|holder| !is_staying(holder.node_id)).unwrap_or(0));
            }
            // A delayed publication of a live room must not shorten the retention that its end has published.
            let is_live = lifetime_s == PUBLICATION_LIFETIME_S;
            let min_expiry_s = earlier.filter(|_| is_live).map_or(0, |holder| holder.expiry_s);
            let expiry_s = (convert_to_seconds(now_us) + 1).saturating_add(lifetime_s).max(min_expiry_s);
            holders.push(Holder { node_id, expiry_s });
        }
    }

    pub fn find_holders(&self, now_us: u64, room_id: RoomId) -> ArrayVec<NodeId, MAX_HOLDER_COUNT> {
        let holders = self.holders.get(&room_id).into_iter().flatten();
        holders.filter(|holder| holder.expiry_s > convert_to_seconds(now_us)).map(|holder| holder.node_id).collect()
    }

    pub fn remove_expired(&mut self, now_us: u64) {
        let now_s = convert_to_seconds(now_us);
        if now_s >= self.next_purge_s {
            self.next_purge_s = now_s + PURGE_INTERVAL_S;
            self.next_purged_room_id.get_or_insert(RoomId(0));
        }
        let Some(first_room_id) = self.next_purged_room_id else { return };
        let (mut rooms, mut expired_room_ids) = (self.holders.range_mut(first_room_id..), Vec::new());
        for (room_id, holders) in rooms.by_ref().take(PURGE_BATCH_SIZE) {
            holders.retain(|holder| holder.expiry_s >= now_s);
            expired_room_ids.extend(holders.is_empty().then_some(*room_id));
        }
        self.next_purged_room_id = rooms.next().map(|(room_id, _)| *room_id);
        expired_room_ids.iter().for_each(|room_id| _ = self.holders.remove(room_id));
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::ServerId;

    use super::*;

    #[test]
    fn holders_that_have_left_do_not_displace_those_that_stay() {
        let mut directory = Directory::default();
        let node_ids = Vec::from_iter((0..20).map(|index| NodeId { server_id: ServerId(index), thread_index: 0 }));
        for node_id in &node_ids {
            directory.publish_holder(0, RoomId(1), *node_id, 1000, |node_id| node_ids[..2].contains(&node_id));
        }
        assert_eq!(directory.find_holders(0, RoomId(1))[..], [&node_ids[..2], &node_ids[16..]].concat());
    }

    #[test]
    fn a_purge_of_many_rooms_is_spread_over_calls_and_reaches_every_room() {
        let mut directory = Directory::default();
        let node_id = NodeId { server_id: ServerId(0), thread_index: 0 };
        for index in 0..100_000 {
            directory.publish_holder(0, RoomId(index), node_id, if index % 2 == 0 { 1 } else { 1000 }, |_| true);
        }
        directory.remove_expired(10_000_000);
        assert!(directory.get_record_count() > 90_000, "one call visited over a fifth of the rooms");
        (0..100).for_each(|_| directory.remove_expired(10_000_000));
        assert_eq!(directory.get_record_count(), 50_000);
    }
}

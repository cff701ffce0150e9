//! A client that is away while its room moves knows only the room's former replicas. Two of those must keep running
//! until the reconnect window has passed, so that one redirects it even after a death. See
//! journal/operations/drains.md.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use framelog_protocol::{RECONNECT_WINDOW_MS, RoomId};

/// The time for the search that precedes a redirect.
const SEARCH_DURATION_US: u64 = 1_000_000;
/// The default reconnect window and a search.
const REDIRECT_DURATION_US: u64 = RECONNECT_WINDOW_MS as u64 * 1000 + SEARCH_DURATION_US;

/// The client addresses of a room's replicas, sorted.
type ReplicaAddresses = Box<[SocketAddr]>;

#[derive(Debug, Default)]
pub(super) struct Redirects {
    /// By room index.
    current_sets: Vec<Option<(RoomId, ReplicaAddresses)>>,
    /// The sets that rooms have left, each with the time until which a client may know no other address.
    former_sets: BTreeMap<ReplicaAddresses, u64>,
}

impl Redirects {
    /// Notes the addresses of a room's replicas. There are none once the local replica is removed. `absence_us` is for how
    /// long a player who is away may still return.
    pub fn update_room(
        &mut self,
        now_us: u64,
        index: u32,
        room_id: RoomId,
        mut addresses: Vec<SocketAddr>,
        absence_us: u64,
    ) {
        addresses.sort_unstable();
        addresses.dedup();
        let index = index as usize;
        self.current_sets.resize(self.current_sets.len().max(index + 1), None);
        if let Some((former_room_id, former_set)) = self.current_sets[index].take()
            && former_room_id == room_id
            && !former_set.is_empty()
            && *former_set != *addresses
        {
            let expiry_us = self.former_sets.entry(former_set).or_default();
            *expiry_us = (now_us + REDIRECT_DURATION_US.max(absence_us + SEARCH_DURATION_US)).max(*expiry_us);
        }
        self.current_sets[index] = Some((room_id, addresses.into()));
    }

    pub fn remove_expired(&mut self, now_us: u64) {
        self.former_sets.retain(|_, expiry_us| now_us < *expiry_us);
    }

    /// Returns whether a client may know `local_address` and fewer than two addresses for which `is_staying` holds.
    pub fn is_address_needed(&self, local_address: SocketAddr, is_staying: impl Fn(&SocketAddr) -> bool) -> bool {
        self.former_sets
            .keys()
            .any(|set| set.contains(&local_address) && set.iter().filter(|address| is_staying(address)).count() < 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_former_set_needs_two_staying_addresses_until_the_window_has_passed() {
        let get_address = |port: u16| SocketAddr::from(([10, 0, 0, 1], port));
        let is_needed = |redirects: &Redirects, first_staying_port: u16| {
            redirects.is_address_needed(get_address(1), |address| address.port() >= first_staying_port)
        };
        let mut redirects = Redirects::default();
        // Another room in the same slot, and another order, are no moves.
        for (room_id, ports) in [(7, [1, 2, 0]), (8, [1, 2, 3]), (8, [3, 2, 1])] {
            redirects.update_room(0, 5, RoomId(room_id), ports.map(get_address).into(), 0);
        }
        assert!(!is_needed(&redirects, 4));
        redirects.update_room(0, 5, RoomId(8), [1, 2, 4].map(get_address).into(), 0);
        redirects.remove_expired(REDIRECT_DURATION_US - 1);
        assert!(is_needed(&redirects, 3) && !is_needed(&redirects, 2));
        redirects.remove_expired(REDIRECT_DURATION_US);
        assert!(!is_needed(&redirects, 4));
        redirects.update_room(0, 5, RoomId(8), [2, 4, 5].map(get_address).into(), 600_000_000);
        redirects.remove_expired(600_000_000);
        assert!(is_needed(&redirects, 4));
    }
}

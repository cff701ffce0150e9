//! The ids of peer links, and replay protection for links that a receiver has closed.
//!
//! An id is a prefix that the sender draws once per boot, and a counter. A sender uses one link to an address at a
//! time, so its datagrams to one node are ordered by counter and sequence number. One such position for each sender
//! rejects everything that was sent on closed links. A sender that knows a node by two addresses has two links to it,
//! so each closed link keeps a position of its own for as long as the sender may go on using it.

use std::collections::VecDeque;

use framelog_protocol::LinkId;
use rustc_hash::FxHashMap;

/// The oldest senders are forgotten beyond this many. It covers 65 restarts of each of 1,000 nodes.
const MAX_SENDER_COUNT: usize = 1 << 16;

/// A sender replaces a link that the peer has not echoed for this long, so that it is newer than any that the peer closed.
pub(crate) const UNECHOED_LINK_LIFETIME_US: u64 = 60_000_000;
/// How long a closed link can be opened again, whatever newer links of its sender were closed.
const REOPENING_PERIOD_US: u64 = UNECHOED_LINK_LIFETIME_US * 3 / 2;

type Prefix = [u8; 8];

fn split_link_id(link_id: LinkId) -> (Prefix, u32) {
    let [prefix @ .., a, b, c, d] = link_id;
    (prefix, u32::from_le_bytes([a, b, c, d]))
}

pub(crate) struct LinkIdGenerator {
    prefix: Prefix,
    counter: u32,
}

impl LinkIdGenerator {
    /// `prefix` must be random.
    pub fn new(prefix: Prefix) -> Self {
        Self { prefix, counter: 0 }
    }

    pub fn generate_id(&mut self) -> LinkId {
        self.counter = self.counter.checked_add(1).expect("a node opens fewer than 2^32 links in one boot");
        let mut link_id = LinkId::default();
        link_id[..8].copy_from_slice(&self.prefix);
        link_id[8..].copy_from_slice(&self.counter.to_le_bytes());
        link_id
    }
}

#[derive(Default)]
pub(crate) struct ClosedLinks {
    /// The sequence number of the latest datagram on each recently closed link, and when that link was closed.
    recent_links: FxHashMap<LinkId, (u32, u64)>,
    /// The counter and the sequence number of each sender's latest datagram on a closed link.
    positions: FxHashMap<Prefix, (u32, u32)>,
    insertion_order: VecDeque<Prefix>,
}

impl ClosedLinks {
    pub fn insert(&mut self, now_us: u64, link_id: LinkId, highest_sequence: u32) {
        self.recent_links.insert(link_id, (highest_sequence, now_us));
        let (prefix, counter) = split_link_id(link_id);
        let position = self.positions.entry(prefix).or_insert_with(|| {
            self.insertion_order.push_back(prefix);
            (0, 0)
        });
        *position = (counter, highest_sequence).max(*position);
        if self.insertion_order.len() > MAX_SENDER_COUNT {
            self.insertion_order.pop_front().and_then(|oldest| self.positions.remove(&oldest));
        }
    }

    pub fn remove_expired(&mut self, now_us: u64) {
        self.recent_links.retain(|_, (_, closed_us)| now_us < *closed_us + REOPENING_PERIOD_US);
        self.recent_links.shrink_to(2 * self.recent_links.len());
    }

    /// Returns the sequence number up to which datagrams on `link_id` are replays.
    pub fn get_sequence_floor(&self, link_id: LinkId) -> u32 {
        if let Some((highest_sequence, _)) = self.recent_links.get(&link_id) {
            return *highest_sequence;
        }
        let (prefix, counter) = split_link_id(link_id);
        match self.positions.get(&prefix) {
            Some(&(closed_counter, _)) if counter < closed_counter => u32::MAX,
            Some(&(closed_counter, sequence)) if counter == closed_counter => sequence,
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_outlives_the_closing_of_a_newer_one_until_its_sender_has_replaced_it() {
        let mut generator = LinkIdGenerator::new([7; 8]);
        let (older_id, newer_id) = (generator.generate_id(), generator.generate_id());
        let mut links = ClosedLinks::default();
        links.insert(0, newer_id, 5);
        links.insert(0, older_id, 900);
        links.remove_expired(UNECHOED_LINK_LIFETIME_US);
        assert_eq!([older_id, newer_id].map(|id| links.get_sequence_floor(id)), [900, 5]);
        links.remove_expired(REOPENING_PERIOD_US);
        assert_eq!([older_id, newer_id].map(|id| links.get_sequence_floor(id)), [u32::MAX, 5]);
    }
}

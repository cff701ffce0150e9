//! The ids of peer links, and replay protection for links that a receiver has closed.
//!
//! An id is a prefix that the sender draws once per boot, and a counter. A sender uses one link to an address at a
//! time, so its datagrams to one node are ordered by counter and sequence number. One such position for each sender
//! rejects everything that was sent on closed links.

use std::collections::VecDeque;

use framelog_protocol::LinkId;
use rustc_hash::FxHashMap;

/// The oldest senders are forgotten beyond this many. It covers 65 restarts of each of 1,000 nodes.
const MAX_SENDER_COUNT: usize = 1 << 16;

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
    /// The counter and the sequence number of each sender's latest datagram on a closed link.
    positions: FxHashMap<Prefix, (u32, u32)>,
    insertion_order: VecDeque<Prefix>,
}

impl ClosedLinks {
    pub fn insert(&mut self, link_id: LinkId, highest_sequence: u32) {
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

    /// Returns the sequence number up to which datagrams on `link_id` are replays.
    pub fn get_sequence_floor(&self, link_id: LinkId) -> u32 {
        let (prefix, counter) = split_link_id(link_id);
        match self.positions.get(&prefix) {
            Some(&(closed_counter, _)) if counter < closed_counter => u32::MAX,
            Some(&(closed_counter, sequence)) if counter == closed_counter => sequence,
            _ => 0,
        }
    }
}

//! The ids of peer links, and replay protection for links that a receiver has closed.
//!
//! An id is a prefix that the sender draws once per boot, and a counter. A sender uses one link to an address at a
//! time, so its datagrams to one node are ordered by counter and sequence number. One such position for each sender
//! rejects everything that was sent on closed links. A sender that knows a node by two addresses has two links to it,
//! so each closed link keeps a position of its own for as long as the sender may go on using it.

use framelog_protocol::LinkId;
use rustc_hash::FxHashSet;

/// The oldest senders are forgotten beyond this many. It covers 65 restarts of each of 1,000 nodes.
const MAX_SENDER_COUNT: usize = 1 << 16;

/// A sender replaces a link that the peer has not echoed for this long, so that it is newer than any that the peer closed.
pub(crate) const UNECHOED_LINK_LIFETIME_US: u64 = 60_000_000;
/// How long a closed link can be opened again, whatever newer links of its sender were closed.
const REOPENING_PERIOD_S: u32 = (UNECHOED_LINK_LIFETIME_US * 3 / 2_000_000) as u32;
const GROWTH_LINK_COUNT: usize = 64;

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
        self.counter = self.counter.wrapping_add(1);
        if self.counter == 0 {
            // The next prefix is as unlikely to be another sender's as a random one, and receivers take it for a new sender.
            self.prefix = u64::from_le_bytes(self.prefix).wrapping_add(1).to_le_bytes();
        }
        let mut link_id = LinkId::default();
        link_id[..8].copy_from_slice(&self.prefix);
        link_id[8..].copy_from_slice(&self.counter.to_le_bytes());
        link_id
    }
}

struct ClosedLink {
    prefix: Prefix,
    counter: u32,
    highest_sequence: u32,
    closed_s: u32,
}

/// The newest closed link of each sender, and the other links that were closed recently.
#[derive(Default)]
pub(crate) struct ClosedLinks {
    /// Ordered by prefix and counter. There is one for every node of the cluster, and a map would take twice the memory.
    links: Vec<ClosedLink>,
}

fn convert_to_seconds(time_us: u64) -> u32 {
    (time_us / 1_000_000) as u32
}

impl ClosedLinks {
    fn find_index(&self, prefix: Prefix, counter: u32) -> Result<usize, usize> {
        self.links.binary_search_by_key(&(prefix, counter), |link| (link.prefix, link.counter))
    }

    pub fn insert(&mut self, now_us: u64, link_id: LinkId, highest_sequence: u32) {
        let (prefix, counter) = split_link_id(link_id);
        let link = ClosedLink { prefix, counter, highest_sequence, closed_s: convert_to_seconds(now_us) };
        match self.find_index(prefix, counter) {
            Ok(index) => self.links[index] = link,
            Err(index) => {
                if self.links.len() == self.links.capacity() {
                    self.links.reserve_exact(GROWTH_LINK_COUNT);
                }
                self.links.insert(index, link);
            }
        }
    }

    pub fn remove_expired(&mut self, now_us: u64) {
        let now_s = convert_to_seconds(now_us);
        self.links.dedup_by(|newer, older| {
            let is_expired = newer.prefix == older.prefix && now_s >= older.closed_s + REOPENING_PERIOD_S;
            if is_expired {
                std::mem::swap(newer, older);
            }
            is_expired
        });
        if self.links.len() > MAX_SENDER_COUNT {
            self.remove_oldest_senders();
        }
        self.links.shrink_to(self.links.len() + GROWTH_LINK_COUNT);
    }

    fn remove_oldest_senders(&mut self) {
        let senders = self.links.chunk_by(|left, right| left.prefix == right.prefix);
        let mut senders =
            Vec::from_iter(senders.map(|links| (links.iter().map(|link| link.closed_s).max(), links[0].prefix)));
        if let Some(excess_count @ 1..) = senders.len().checked_sub(MAX_SENDER_COUNT) {
            let oldest_senders = senders.select_nth_unstable(excess_count).0;
            let prefixes = FxHashSet::from_iter(oldest_senders.iter().map(|(_, prefix)| *prefix));
            self.links.retain(|link| !prefixes.contains(&link.prefix));
        }
    }

    /// Returns the sequence number up to which datagrams on `link_id` are replays.
    pub fn get_sequence_floor(&self, link_id: LinkId) -> u32 {
        let (prefix, counter) = split_link_id(link_id);
        match self.find_index(prefix, counter) {
            Ok(index) => self.links[index].highest_sequence,
            Err(index) if self.links.get(index).is_some_and(|newer| newer.prefix == prefix) => u32::MAX,
            Err(_) => 0,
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
        links.remove_expired(u64::from(REOPENING_PERIOD_S) * 1_000_000);
        assert_eq!([older_id, newer_id].map(|id| links.get_sequence_floor(id)), [u32::MAX, 5]);
    }

    #[test]
    fn ids_stay_unique_and_acceptable_when_the_counter_overflows() {
        let first_id = LinkIdGenerator::new([u8::MAX; 8]).generate_id();
        let mut generator = LinkIdGenerator { prefix: [u8::MAX; 8], counter: u32::MAX - 2 };
        let mut links = ClosedLinks::default();
        links.insert(0, first_id, 5);
        for _ in 0..5 {
            let link_id = generator.generate_id();
            assert_eq!(links.get_sequence_floor(link_id), 0);
            links.insert(0, link_id, 5);
        }
    }

    #[test]
    fn only_the_senders_beyond_the_limit_are_forgotten() {
        let create_link_id =
            |sender_index: usize| LinkIdGenerator::new((sender_index as u64).to_be_bytes()).generate_id();
        let mut links = ClosedLinks::default();
        (0..=MAX_SENDER_COUNT).for_each(|index| links.insert(index as u64 * 1_000_000, create_link_id(index), 7));
        links.remove_expired(2 * MAX_SENDER_COUNT as u64 * 1_000_000);
        assert_eq!(links.get_sequence_floor(create_link_id(0)), 0);
        assert!((1..=MAX_SENDER_COUNT).all(|index| links.get_sequence_floor(create_link_id(index)) == 7));
    }
}

//! A timer queue with constant-time insertion for deadlines in the next quarter of a second.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

const BUCKET_WIDTH_US: u64 = 512;
const BUCKET_COUNT: usize = 512;
const WORD_COUNT: usize = BUCKET_COUNT / 64;

/// Ordered by deadline, then by insertion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry<T> {
    due_us: u64,
    sequence: u64,
    value: T,
}

#[derive(Debug)]
struct Bucket<T> {
    earliest_us: u64,
    entries: Vec<Entry<T>>,
}

/// Yields values in the order of their deadlines, and in insertion order for equal deadlines.
#[derive(Debug)]
pub(crate) struct TimerWheel<T> {
    /// The entries of the buckets `next_bucket_number..next_bucket_number + BUCKET_COUNT`, unsorted.
    buckets: Vec<Bucket<T>>,
    occupancy: [u64; WORD_COUNT],
    next_bucket_number: u64,
    /// The entries of the most recently opened bucket, the earliest last.
    sorted_entries: Vec<Entry<T>>,
    /// The entries that fall outside the range of `buckets`, on either side.
    heap: BinaryHeap<Reverse<Entry<T>>>,
    /// Emptied vectors, reused so that the memory in use stays in the cache.
    spare_vectors: Vec<Vec<Entry<T>>>,
    next_sequence: u64,
}

impl<T: Copy + Ord> TimerWheel<T> {
    pub fn new() -> Self {
        Self {
            buckets: (0..BUCKET_COUNT).map(|_| Bucket { earliest_us: u64::MAX, entries: Vec::new() }).collect(),
            occupancy: [0; WORD_COUNT],
            next_bucket_number: 0,
            sorted_entries: Vec::new(),
            heap: BinaryHeap::new(),
            spare_vectors: Vec::new(),
            next_sequence: 0,
        }
    }

    #[inline]
    pub fn insert(&mut self, due_us: u64, value: T) {
        let entry = Entry { due_us, sequence: self.next_sequence, value };
        self.next_sequence += 1;
        let bucket_number = due_us / BUCKET_WIDTH_US;
        if bucket_number.wrapping_sub(self.next_bucket_number) >= BUCKET_COUNT as u64 {
            return self.heap.push(Reverse(entry));
        }
        let index = bucket_number as usize % BUCKET_COUNT;
        let bucket = &mut self.buckets[index];
        if bucket.entries.is_empty() {
            bucket.entries = self.spare_vectors.pop().unwrap_or_default();
            self.occupancy[index / 64] |= 1 << (index % 64);
        }
        bucket.earliest_us = bucket.earliest_us.min(due_us);
        bucket.entries.push(entry);
    }

    /// Returns the earliest deadline, or `u64::MAX` if there is none.
    pub fn get_next_deadline_us(&self) -> u64 {
        let wheel_us = match self.sorted_entries.last() {
            Some(entry) => entry.due_us,
            None => self.find_occupied_index().map_or(u64::MAX, |index| self.buckets[index].earliest_us),
        };
        wheel_us.min(self.heap.peek().map_or(u64::MAX, |entry| entry.0.due_us))
    }

    /// Visits the values that are due before `end_us`, in any order, except those outside the wheel's range.
    #[inline]
    pub fn visit_due(&self, end_us: u64, mut visit: impl FnMut(T)) {
        let bucket_numbers = (self.next_bucket_number..end_us.div_ceil(BUCKET_WIDTH_US)).take(BUCKET_COUNT);
        let buckets = bucket_numbers.map(|number| &self.buckets[number as usize % BUCKET_COUNT].entries);
        for entries in std::iter::once(&self.sorted_entries).chain(buckets) {
            entries.iter().filter(|entry| entry.due_us < end_us).for_each(|entry| visit(entry.value));
        }
    }

    /// Removes the earliest entry if it is due at `now_us`, and returns its deadline and value.
    #[inline]
    pub fn pop_due(&mut self, now_us: u64) -> Option<(u64, T)> {
        if self.sorted_entries.is_empty() {
            self.open_bucket(now_us);
        }
        let entry = match (self.sorted_entries.last(), self.heap.peek()) {
            (Some(entry), top) if top.is_none_or(|top| *entry < top.0) => {
                self.sorted_entries.pop_if(|entry| entry.due_us <= now_us)
            }
            (_, Some(top)) if top.0.due_us <= now_us => self.heap.pop().map(|top| top.0),
            _ => None,
        };
        entry.map(|entry| (entry.due_us, entry.value))
    }

    /// Sorts the first occupied bucket if it holds a due entry, and otherwise moves the wheel's range up to `now_us`.
    fn open_bucket(&mut self, now_us: u64) {
        let Some(index) = self.find_occupied_index().filter(|index| self.buckets[*index].earliest_us <= now_us) else {
            self.next_bucket_number = self.next_bucket_number.max(now_us / BUCKET_WIDTH_US);
            return;
        };
        let bucket = &mut self.buckets[index];
        self.next_bucket_number = std::mem::replace(&mut bucket.earliest_us, u64::MAX) / BUCKET_WIDTH_US + 1;
        self.occupancy[index / 64] &= !(1 << (index % 64));
        self.spare_vectors.push(std::mem::replace(&mut self.sorted_entries, std::mem::take(&mut bucket.entries)));
        self.sorted_entries.sort_unstable_by_key(|entry| Reverse((entry.due_us, entry.sequence)));
    }

    fn find_occupied_index(&self) -> Option<usize> {
        let start_index = self.next_bucket_number as usize % BUCKET_COUNT;
        (0..=WORD_COUNT).find_map(|offset| {
            let word_index = (start_index / 64 + offset) % WORD_COUNT;
            let mask = if offset == 0 { u64::MAX << (start_index % 64) } else { u64::MAX };
            let word = self.occupancy[word_index] & mask;
            (word != 0).then(|| word_index * 64 + word.trailing_zeros() as usize)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use framelog_scenario::RandomStream;

    use super::*;

    #[test]
    fn wheel_matches_a_sorted_set() {
        let mut stream = RandomStream::new(1);
        let (mut wheel, mut expected, mut now_us) = (TimerWheel::new(), BTreeSet::new(), 1000);
        let mut visited_count = 0;
        for ordinal in 0..200_000u32 {
            let range_us = [100, 5_000, 300_000, 2_000_000][stream.draw_below(4) as usize];
            let due_us = now_us + stream.draw_below(range_us) / 16 * 16 - 32;
            wheel.insert(due_us, ordinal);
            expected.insert((due_us, ordinal));
            now_us += stream.draw_below(if ordinal % 5000 == 0 { 3_000_000 } else { 200 });
            while stream.draw_bool(0.99) {
                let entry = expected.first().copied().filter(|entry| entry.0 <= now_us);
                assert_eq!(wheel.pop_due(now_us), entry);
                let Some(entry) = entry else { break };
                expected.remove(&entry);
            }
            if ordinal % 100 == 0 {
                let end_us = now_us + 1000;
                let due_values = BTreeSet::from_iter(expected.range(..(end_us, 0)).map(|entry| entry.1));
                wheel.visit_due(end_us, |value| {
                    assert!(due_values.contains(&value));
                    visited_count += 1;
                });
            }
            assert_eq!(wheel.get_next_deadline_us(), expected.first().map_or(u64::MAX, |entry| entry.0));
        }
        assert!(visited_count > 1000, "visit_due found only {visited_count} entries");
    }
}

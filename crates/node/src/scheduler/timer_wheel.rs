//! The rooms' timers. Nearly all are set a tick or two ahead and then outlived, so setting one is a single push.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::room_table::SlotIndex;

const BUCKET_US: u64 = 1024;
const BUCKET_COUNT: u32 = u64::BITS;

/// A time, and the slot of its room.
pub(super) type Timer = (u64, SlotIndex);

pub(super) struct TimerWheel {
    /// The time of the latest [`Self::take_due_timers`], divided by `BUCKET_US`.
    first_period: u64,
    /// The timers of the periods from `first_period` on, each at its period modulo `BUCKET_COUNT`.
    buckets: [Vec<Timer>; BUCKET_COUNT as usize],
    /// Bit `n` is set if the bucket of `first_period + n` has a timer.
    occupied_mask: u64,
    /// The timers that were outside those periods when they were set.
    other_timers: BinaryHeap<Reverse<Timer>>,
}

impl Default for TimerWheel {
    fn default() -> Self {
        Self { first_period: 0, buckets: [const { Vec::new() }; _], occupied_mask: 0, other_timers: BinaryHeap::new() }
    }
}

impl TimerWheel {
    #[inline]
    fn get_bucket_index(&self, offset: u32) -> usize {
        ((self.first_period + u64::from(offset)) % u64::from(BUCKET_COUNT)) as usize
    }

    #[inline]
    pub fn insert(&mut self, timer: Timer) {
        match u32::try_from((timer.0 / BUCKET_US).wrapping_sub(self.first_period)) {
            Ok(offset @ ..BUCKET_COUNT) => {
                self.buckets[self.get_bucket_index(offset)].push(timer);
                self.occupied_mask |= 1 << offset;
            }
            _ => self.other_timers.push(Reverse(timer)),
        }
    }

    /// Moves the timers that are due at `now_us` to `due_timers`, in no particular order.
    pub fn take_due_timers(&mut self, now_us: u64, due_timers: &mut Vec<Timer>) {
        let elapsed_count = (now_us / BUCKET_US).saturating_sub(self.first_period);
        let shift = elapsed_count.min(BUCKET_COUNT.into()) as u32;
        while self.occupied_mask.trailing_zeros() < shift {
            due_timers.append(&mut self.buckets[self.get_bucket_index(self.occupied_mask.trailing_zeros())]);
            self.occupied_mask &= self.occupied_mask - 1;
        }
        self.first_period += elapsed_count;
        self.occupied_mask = self.occupied_mask.unbounded_shr(shift);
        if self.occupied_mask & 1 == 1 {
            let bucket = &mut self.buckets[self.get_bucket_index(0)];
            due_timers.extend(bucket.extract_if(.., |timer| timer.0 <= now_us));
            self.occupied_mask -= u64::from(bucket.is_empty());
        }
        while let Some(&Reverse(timer)) = self.other_timers.peek().filter(|timer| timer.0.0 <= now_us) {
            due_timers.push(timer);
            self.other_timers.pop();
        }
    }

    /// Returns `u64::MAX` if there is no timer.
    pub fn get_earliest_us(&self) -> u64 {
        let first_bucket = &self.buckets[self.get_bucket_index(self.occupied_mask.trailing_zeros())];
        let timers = first_bucket.iter().chain(self.other_timers.peek().map(|Reverse(timer)| timer));
        timers.fold(u64::MAX, |earliest_us, timer| earliest_us.min(timer.0))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn timers_are_due_as_in_a_sorted_list_at_any_distance_and_after_any_pause() {
        let (mut random, mut wheel, mut pending) = (StdRng::seed_from_u64(1), TimerWheel::default(), Vec::new());
        let (mut now_us, mut draw_duration_us) =
            (0u64, || random.random_range(0..1 << 18) >> random.random_range(0..12));
        for index in 0..20_000 {
            let timer = ((now_us + draw_duration_us()).saturating_sub(500), index);
            wheel.insert(timer);
            pending.insert(pending.partition_point(|other| *other < timer), timer);
            assert_eq!(wheel.get_earliest_us(), pending[0].0);
            if index % 8 == 0 {
                now_us += draw_duration_us();
                let mut due_timers = Vec::new();
                wheel.take_due_timers(now_us, &mut due_timers);
                due_timers.sort_unstable();
                assert_eq!(due_timers, Vec::from_iter(pending.extract_if(.., |timer| timer.0 <= now_us)));
            }
        }
    }
}

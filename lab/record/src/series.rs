//! Compact time series. They let a shard compute per-fault metrics after the run, when it learns the fault times.

use framelog_protocol::{Reader, Writer};
use serde::{Deserialize, Serialize};

/// The half-open time interval `start_us..end_us`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

impl Interval {
    pub fn new(start_us: u64, end_us: u64) -> Self {
        Self { start_us, end_us }
    }

    pub fn get_duration_us(self) -> u64 {
        self.end_us.saturating_sub(self.start_us)
    }

    pub fn contains(self, time_us: u64) -> bool {
        (self.start_us..self.end_us).contains(&time_us)
    }

    pub fn intersect(self, other: Self) -> Self {
        Self::new(self.start_us.max(other.start_us), self.end_us.min(other.end_us))
    }

    pub fn widen(self, before_us: u64, after_us: u64) -> Self {
        Self::new(self.start_us.saturating_sub(before_us), self.end_us.saturating_add(after_us))
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.intersect(other).get_duration_us() > 0
    }

    /// Returns the total time of this interval that none of `excluded` covers.
    pub fn get_uncovered_us(self, excluded: impl IntoIterator<Item = Self>) -> u64 {
        self.subtract(excluded).into_iter().map(Self::get_duration_us).sum()
    }

    /// Returns the sorted, disjoint parts of this interval that none of `excluded` covers.
    pub fn subtract(self, excluded: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut excluded: Vec<_> = excluded.into_iter().filter(|interval| interval.overlaps(self)).collect();
        excluded.sort_unstable();
        let mut parts = Vec::new();
        let mut start_us = self.start_us;
        for interval in excluded {
            parts.push(Self::new(start_us, interval.start_us));
            start_us = start_us.max(interval.end_us);
        }
        parts.push(Self::new(start_us, self.end_us));
        parts.retain(|part| part.get_duration_us() > 0);
        parts
    }
}

/// Appends `interval`, which starts no earlier than the last of `intervals`, or extends that one if they touch.
pub(crate) fn push_merged(intervals: &mut Vec<Interval>, interval: Interval) {
    match intervals.last_mut() {
        Some(last) if interval.start_us <= last.end_us => last.end_us = last.end_us.max(interval.end_us),
        _ => intervals.push(interval),
    }
}

/// Returns the total time that lies in both lists, each of which is disjoint.
pub(crate) fn get_overlap_us(left: &[Interval], right: &[Interval]) -> u64 {
    left.iter().flat_map(|left| right.iter().map(|right| left.intersect(*right).get_duration_us())).sum()
}

/// The times of ticks with some property (frozen, missed), as runs of consecutive ticks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TickSeries {
    /// The time of each run's first tick, and its tick count.
    runs: Vec<(u64, u32)>,
}

impl TickSeries {
    pub fn push(&mut self, start_us: u64, tick_count: u32, period_us: u64) {
        match self.runs.last_mut() {
            Some((run_start_us, run_count))
                if start_us.abs_diff(*run_start_us + u64::from(*run_count) * period_us) < period_us =>
            {
                *run_count += tick_count
            }
            _ => self.runs.push((start_us, tick_count)),
        }
    }

    /// Iterates over the times of the runs of consecutive ticks.
    pub fn iter_runs(&self, period_us: u64) -> impl Iterator<Item = Interval> {
        self.runs.iter().map(move |&(start_us, count)| Interval::new(start_us, start_us + u64::from(count) * period_us))
    }

    /// Counts the ticks inside `windows`, which are disjoint.
    pub fn count_within(&self, windows: &[Interval], period_us: u64) -> u64 {
        let count_before = |time_us: u64| -> u64 {
            let count_in_run = |&(start_us, count): &(u64, u32)| {
                time_us.saturating_sub(start_us).div_ceil(period_us).min(count.into())
            };
            self.runs.iter().map(count_in_run).sum()
        };
        windows.iter().map(|window| count_before(window.end_us).saturating_sub(count_before(window.start_us))).sum()
    }
}

const LATENCY_UNIT_US: u64 = 100;
const SAMPLE_TIME_UNIT_US: u64 = 1_000;

/// Every latency sample of one player, delta-coded at two bytes each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LatencySeries {
    bytes: Vec<u8>,
    last_time: i64,
    last_latency: i64,
}

impl LatencySeries {
    #[inline]
    pub fn prefetch(&self) {
        self.bytes.last().into_iter().for_each(framelog_protocol::prefetch);
    }

    #[inline]
    pub fn push(&mut self, sampled_us: u64, latency_us: u64) {
        let (time, latency) = ((sampled_us / SAMPLE_TIME_UNIT_US) as i64, latency_us.div_ceil(LATENCY_UNIT_US) as i64);
        self.bytes.write_signed_varint(time - self.last_time);
        self.bytes.write_signed_varint(latency - self.last_latency);
        (self.last_time, self.last_latency) = (time, latency);
    }

    /// Yields, for each input, the interval from its sampling to its confirmation.
    pub fn iter(&self) -> impl Iterator<Item = Interval> {
        let mut reader = Reader::new(&self.bytes);
        let (mut time, mut latency) = (0, 0);
        std::iter::from_fn(move || {
            time += reader.read_signed_varint().ok()?;
            latency += reader.read_signed_varint().ok()?;
            let start_us = time as u64 * SAMPLE_TIME_UNIT_US;
            Some(Interval::new(start_us, start_us + (latency as u64 * LATENCY_UNIT_US).max(1)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subtraction_handles_unsorted_and_nested_intervals() {
        let excluded = [(60, 200), (10, 40), (20, 30), (50, 50)].map(|(start, end)| Interval::new(start, end));
        assert_eq!(Interval::new(0, 100).subtract(excluded), [Interval::new(0, 10), Interval::new(40, 60)]);
    }

    #[test]
    fn a_window_counts_only_its_part_of_a_run() {
        let mut series = TickSeries::default();
        series.push(100, 5, 10);
        series.push(151, 5, 10);
        series.push(500, 1, 10);
        assert_eq!(series.runs.len(), 2);
        assert_eq!(series.count_within(&[Interval::new(120, 145), Interval::new(190, 501)], 10), 5);
    }
}

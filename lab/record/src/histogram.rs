//! A mergeable log-linear histogram that allocates only up to its largest value.

use serde::{Deserialize, Serialize};

use crate::merge::Merge;

/// Values below `2 << PRECISION_BITS` are exact; larger ones are rounded up by less than 0.8%.
const PRECISION_BITS: u32 = 7;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    bucket_counts: Vec<u64>,
    max_value: u64,
}

impl Histogram {
    #[inline]
    pub fn record(&mut self, value: u64) {
        let shift = (value | 1).ilog2().saturating_sub(PRECISION_BITS);
        let index = ((shift as usize) << PRECISION_BITS) + (value >> shift) as usize;
        if index >= self.bucket_counts.len() {
            self.bucket_counts.resize(index + 1, 0);
        }
        self.bucket_counts[index] += 1;
        self.max_value = self.max_value.max(value);
    }

    pub fn get_count(&self) -> u64 {
        self.bucket_counts.iter().sum()
    }

    pub fn get_max(&self) -> Option<u64> {
        (!self.bucket_counts.is_empty()).then_some(self.max_value)
    }

    /// Returns an upper bound of the smallest value that `percent` percent of the samples do not exceed.
    pub fn get_percentile(&self, percent: u64) -> Option<u64> {
        let rank = (self.get_count() * percent).div_ceil(100).max(1);
        let mut cumulative_count = 0;
        let index = self.bucket_counts.iter().position(|count| {
            cumulative_count += count;
            cumulative_count >= rank
        })?;
        let shift = (index >> PRECISION_BITS).saturating_sub(1);
        let mantissa = (index - (shift << PRECISION_BITS)) as u64;
        Some((mantissa << shift | ((1 << shift) - 1)).min(self.max_value))
    }
}

impl Merge for Histogram {
    fn merge_from(&mut self, other: Self) {
        self.bucket_counts.merge_from(other.bucket_counts);
        self.max_value = self.max_value.max(other.max_value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_upper_bounds_within_one_percent() {
        for scale in [1, 37, 1_000, 1 << 40] {
            let (mut even, mut odd) = (Histogram::default(), Histogram::default());
            (1..=1000).for_each(|value| if value % 2 == 0 { &mut even } else { &mut odd }.record(value * scale));
            even.merge_from(odd);
            for percent in [1, 50, 99, 100] {
                let (actual, expected) = (even.get_percentile(percent).unwrap(), percent * 10 * scale);
                assert!((expected..=expected + expected / 100).contains(&actual), "{actual} against {expected}");
            }
        }
        assert_eq!(Histogram::default().get_percentile(99), None);
    }
}

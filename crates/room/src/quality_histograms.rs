//! The players' quality over all of a node's rooms.

/// Counts values in buckets whose inclusive upper bounds are `bounds`, and a last one without a bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Histogram {
    bounds: &'static [u32; BOUND_COUNT],
    counts: [u64; BOUND_COUNT + 1],
    sum: u64,
}

const BOUND_COUNT: usize = 9;
/// The unit of the histograms of ratios.
pub const PARTS_PER_RATIO: u32 = 10_000;
const RATIO_BOUNDS: [u32; BOUND_COUNT] = [0, 50, 100, 200, 500, 1000, 2000, 5000, 10_000];

impl Histogram {
    fn new(bounds: &'static [u32; BOUND_COUNT]) -> Self {
        Self { bounds, counts: [0; _], sum: 0 }
    }

    pub(crate) fn record_value(&mut self, value: u32) {
        self.counts[self.bounds.partition_point(|bound| *bound < value)] += 1;
        self.sum += u64::from(value);
    }

    /// Records nothing if `total` is 0.
    pub(crate) fn record_ratio(&mut self, part: u32, total: u32) {
        if total > 0 {
            self.record_value((u64::from(part.min(total)) * u64::from(PARTS_PER_RATIO)).div_ceil(total.into()) as u32);
        }
    }

    /// Iterates over each bucket's upper bound and count.
    pub fn iter_buckets(&self) -> impl Iterator<Item = (Option<u32>, u64)> {
        self.bounds.iter().copied().map(Some).chain([None]).zip(self.counts)
    }

    pub fn get_sum(&self) -> u64 {
        self.sum
    }
}

/// The first four get a value for each connected player of a led room, in each interval between two of its reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QualityHistograms {
    pub round_trip_ms: Histogram,
    pub loss_ratio: Histogram,
    /// The late inputs among those of the frames in which the player was connected.
    pub missed_input_ratio: Histogram,
    /// The share of the interval for which the player made others wait.
    pub wait_ratio: Histogram,
    /// One value for each player at the end of its match.
    pub reconnect_count: Histogram,
    /// One value for each pause.
    pub pause_ms: Histogram,
}

impl Default for QualityHistograms {
    fn default() -> Self {
        Self {
            round_trip_ms: Histogram::new(&[20, 40, 60, 80, 100, 150, 200, 300, 500]),
            loss_ratio: Histogram::new(&RATIO_BOUNDS),
            missed_input_ratio: Histogram::new(&RATIO_BOUNDS),
            wait_ratio: Histogram::new(&RATIO_BOUNDS),
            reconnect_count: Histogram::new(&[0, 1, 2, 3, 5, 10, 20, 50, 100]),
            pause_ms: Histogram::new(&[400, 500, 750, 1000, 2000, 5000, 10_000, 20_000, 60_000]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_are_inclusive_and_only_a_ratio_of_zero_is_in_the_first_bucket() {
        let mut histogram = Histogram::new(&RATIO_BOUNDS);
        [(0, 300), (1, 1_000_000), (3, 300), (400, 300), (0, 0)].into_iter().for_each(|(part, total)| {
            histogram.record_ratio(part, total);
        });
        let buckets = Vec::from_iter(histogram.iter_buckets().filter(|(_, count)| *count > 0));
        assert_eq!(buckets, [0, 50, 100, 10_000].map(|bound| (Some(bound), 1)));
        assert_eq!(histogram.get_sum(), 10_101);
    }
}

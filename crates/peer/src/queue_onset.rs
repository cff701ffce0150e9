//! Whether a queue has just formed on the link to a peer. See `journal/failover/congested-leader.md`.
//!
//! The peer's own report of bad links, and its handovers, wait in that queue. So its followers must act first.

/// The delayed heartbeats span at least this. Those that a pause has held arrive together.
const MIN_DURATION_US: u64 = 50_000;
/// By then the peer's report has passed the queue. A delay that remains may also be that of a longer route.
const MAX_DURATION_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(crate) struct QueueOnset {
    /// The arrivals of the first and the latest of the consecutive delayed heartbeats.
    delayed_times_us: Option<(u64, u64)>,
}

impl QueueOnset {
    #[inline]
    pub fn record_heartbeat(&mut self, now_us: u64, is_delayed: bool) {
        self.delayed_times_us =
            is_delayed.then(|| (self.delayed_times_us.map_or(now_us, |times_us| times_us.0), now_us));
    }

    #[inline]
    pub fn has_new_queue(&self) -> bool {
        self.delayed_times_us
            .is_some_and(|(first_us, latest_us)| (MIN_DURATION_US..MAX_DURATION_US).contains(&(latest_us - first_us)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_is_new_from_50_ms_until_a_second_after_the_first_of_consecutive_delayed_heartbeats() {
        let mut onset = QueueOnset::default();
        let results =
            [(0, true), (1, true), (2, false), (60, true), (110, true), (1060, true)].map(|(now_ms, is_delayed)| {
                onset.record_heartbeat(now_ms * 1000, is_delayed);
                onset.has_new_queue()
            });
        assert_eq!(results, [false, false, false, false, true, false]);
    }
}

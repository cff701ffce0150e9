//! Congestion control for all downloads of a node. Copies share their links and sockets with live frames, so the window
//! shrinks as soon as a queue adds delay, long before it drops datagrams.

use std::collections::BTreeMap;

use framelog_protocol::NodeId;

/// One range of 32 KiB in this time is the 64 MB/s of the file queue's budget.
const FETCH_INTERVAL_US: u64 = 500;
const BUSY_FETCH_INTERVAL_US: u64 = 8 * FETCH_INTERVAL_US;
/// Unused intervals accumulate for this long, so that long turns do not lower the rate.
const BURST_US: u64 = 3 * FETCH_INTERVAL_US;
const MAX_QUEUE_DELAY_US: u64 = 3000;
const MIN_FETCH_COUNT: f32 = 2.0;
/// Enough for the full rate at a round trip of 32 ms.
const MAX_FETCH_COUNT: f32 = 64.0;
/// The latency that is assumed until one is measured, and the margin of a timeout.
const INITIAL_LATENCY_US: u64 = 150_000;
const TIMEOUT_MARGIN_US: u64 = 20_000;

struct Latency {
    lowest_us: u64,
    latest_us: u64,
}

pub(super) struct FetchWindow {
    max_fetch_count: f32,
    /// When the pacing has covered all fetches so far.
    paced_until_us: u64,
    latencies: BTreeMap<NodeId, Latency>,
}

impl Default for FetchWindow {
    fn default() -> Self {
        Self { max_fetch_count: MIN_FETCH_COUNT, paced_until_us: 0, latencies: BTreeMap::new() }
    }
}

impl FetchWindow {
    /// Returns when the next fetch may start, or `None` if `fetch_count` unanswered ones fill the window.
    pub fn get_next_fetch_us(&self, fetch_count: usize) -> Option<u64> {
        (fetch_count < self.max_fetch_count as usize).then(|| self.paced_until_us.saturating_sub(BURST_US))
    }

    /// Charges a fetch of `range_share` of a range's pieces.
    pub fn record_fetch(&mut self, now_us: u64, range_share: f32, is_busy: bool) {
        let interval_us = if is_busy { BUSY_FETCH_INTERVAL_US } else { FETCH_INTERVAL_US };
        self.paced_until_us = self.paced_until_us.max(now_us) + (interval_us as f32 * range_share) as u64;
    }

    /// `fetch_count` includes the answered fetch.
    pub fn record_answer(&mut self, sender_id: NodeId, latency_us: u64, fetch_count: usize) {
        let latency = self.latencies.entry(sender_id).or_insert(Latency { lowest_us: latency_us, latest_us: 0 });
        *latency = Latency { lowest_us: latency.lowest_us.min(latency_us), latest_us: latency_us };
        if latency_us > latency.lowest_us + MAX_QUEUE_DELAY_US {
            self.max_fetch_count = (self.max_fetch_count - 0.5).max(MIN_FETCH_COUNT);
        } else if 2.0 * fetch_count as f32 > self.max_fetch_count {
            self.max_fetch_count = (self.max_fetch_count + 0.5).min(MAX_FETCH_COUNT);
        }
    }

    pub fn record_timeout(&mut self, sender_id: NodeId) {
        self.max_fetch_count = (self.max_fetch_count / 2.0).max(MIN_FETCH_COUNT);
        let latest_us = self.get_timeout_us(sender_id).min(2 * INITIAL_LATENCY_US);
        self.latencies.entry(sender_id).and_modify(|latency| latency.latest_us = latest_us);
    }

    pub fn get_timeout_us(&self, sender_id: NodeId) -> u64 {
        2 * self.latencies.get(&sender_id).map_or(INITIAL_LATENCY_US, |latency| latency.latest_us) + TIMEOUT_MARGIN_US
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::ServerId;

    use super::*;

    const SENDER_ID: NodeId = NodeId { server_id: ServerId(1), thread_index: 0 };

    #[test]
    fn the_window_grows_on_a_long_path_and_shrinks_when_a_queue_adds_delay() {
        let mut window = FetchWindow::default();
        (0..200).for_each(|_| window.record_answer(SENDER_ID, 30_000, 64));
        assert!(window.get_next_fetch_us(63).is_some() && window.get_next_fetch_us(64).is_none());
        (0..200).for_each(|_| window.record_answer(SENDER_ID, 34_000, 64));
        assert!(window.get_next_fetch_us(1).is_some() && window.get_next_fetch_us(2).is_none());
    }

    #[test]
    fn a_window_that_is_mostly_unused_does_not_grow() {
        let mut window = FetchWindow::default();
        (0..200).for_each(|_| window.record_answer(SENDER_ID, 200, 1));
        assert_eq!(window.get_next_fetch_us(2), None);
    }
}

//! Each server's recent traffic to clients, which selects the `busiest` and `successor` targets.

use std::collections::VecDeque;

const WINDOW_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct ClientTraffic {
    latest_totals: Vec<u64>,
    /// The packets per server since the sample before, for the samples of the last second.
    samples: VecDeque<(u64, Vec<u64>)>,
}

impl ClientTraffic {
    pub fn record_totals(&mut self, now_us: u64, totals: &[u64]) {
        self.latest_totals.resize(totals.len(), 0);
        let increments = totals.iter().zip(&self.latest_totals);
        let increments = increments.map(|(total, previous)| total.checked_sub(*previous).unwrap_or(*total));
        self.samples.push_back((now_us, increments.collect()));
        self.latest_totals.copy_from_slice(totals);
        while self.samples.front().is_some_and(|(time_us, _)| time_us + WINDOW_US <= now_us) {
            self.samples.pop_front();
        }
    }

    /// Returns the packets that `server` sent to clients in the last second.
    pub fn get_packet_count(&self, server: usize) -> i64 {
        self.samples.iter().filter_map(|(_, counts)| counts.get(server)).sum::<u64>() as i64
    }
}

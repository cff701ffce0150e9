//! Running a population on real time, where the driver is always somewhat late.
//!
//! The clients' time trails real time, so that each event runs at its due time. Only datagrams to the servers then leave
//! late. Otherwise a tick, its uplink and the downlink would each add the lateness. See journal/load-generator.md.

use std::net::SocketAddr;

use super::Population;
use crate::{PopulationIo, SocketId};

/// The clients' time trails by at most this much. Beyond it their ticks merge, which sheds the load of a saturated driver.
const MAX_LAG_US: u64 = 10_000;
/// Timers are prefetched in slices of this much due time, so that the state of a backlog does not overflow the cache.
const PREFETCH_SLICE_US: u64 = 300;

impl Population {
    /// Holds a datagram that was read at `real_us`, until [`Self::advance_bounded`] reaches that time.
    #[inline]
    pub fn queue_datagram(&mut self, real_us: u64, socket_id: SocketId, source: SocketAddr, payload: &[u8]) {
        self.context.network.queue_arrival(real_us, socket_id, source, payload);
    }

    /// Handles at most `timer_count` timers that are due at `real_us`, and the queued datagrams before them. Returns
    /// whether more may be due, so that the driver can read its clock and its sockets during a burst of work.
    pub fn advance_bounded(&mut self, real_us: u64, timer_count: usize, io: &mut impl PopulationIo) -> bool {
        let mut prefetched_end_us = 0;
        (0..timer_count).all(|_| {
            let due_us = self.handle_queued_datagrams(real_us.saturating_sub(MAX_LAG_US));
            self.now_us = self.now_us.max(due_us.clamp(real_us.saturating_sub(MAX_LAG_US), real_us));
            if (prefetched_end_us..=real_us).contains(&due_us) {
                prefetched_end_us = (due_us + PREFETCH_SLICE_US).min(real_us + 1);
                self.prefetch(prefetched_end_us, std::iter::empty());
            }
            self.handle_next_timer(real_us, io)
        })
    }

    /// Handles the datagrams that were read by `min_time_us` or before the next timer, and returns that timer's deadline.
    #[inline]
    fn handle_queued_datagrams(&mut self, min_time_us: u64) -> u64 {
        loop {
            let due_us = self.get_next_deadline_us();
            let Some(arrival) = self.context.network.pop_arrival(due_us.max(min_time_us)) else { return due_us };
            self.handle_datagram(arrival.time_us, arrival.socket_id, arrival.source, &arrival.payload);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use framelog_cluster::ApiRequest;
    use framelog_record::Recorder;
    use framelog_scenario::Scenario;

    use super::*;
    use crate::PopulationConfig;

    /// Answers no request, so each room repeats its own, a timeout after the previous one.
    #[derive(Default)]
    struct SilentApi {
        request_count: usize,
    }

    impl PopulationIo for SilentApi {
        fn open_socket(&mut self, _: SocketId, _: u64) {}
        fn close_socket(&mut self, _: SocketId) {}
        fn send_datagram(&mut self, _: SocketId, _: SocketAddr, _: &[u8]) {}
        fn send_api_request(&mut self, _: u64, _: ApiRequest) {
            self.request_count += 1;
        }
    }

    /// Returns the request count and the next deadline after 5 s in turns of `interval_us`.
    fn run_turns(interval_us: u64) -> (usize, u64) {
        let scenario = Scenario::load(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/steady.toml")).unwrap();
        let (recorder, size) = (Recorder::new(&scenario), scenario.size.single_machine);
        let (scenario, server_addresses) = (Arc::new(scenario), Vec::new());
        let config = PopulationConfig { scenario, size, shard_index: 0, shard_count: 1, run_id: 0, server_addresses };
        let (mut population, mut io) = (Population::new(config, recorder), SilentApi::default());
        for real_us in (0..=5_000_000).step_by(interval_us as usize) {
            while population.advance_bounded(real_us, 16, &mut io) {}
        }
        (io.request_count, population.get_next_deadline_us())
    }

    #[test]
    fn lateness_shifts_later_events_only_beyond_the_maximum_lag() {
        let expected = run_turns(100);
        assert_eq!(run_turns(MAX_LAG_US), expected);
        assert!(run_turns(10 * MAX_LAG_US).0 < expected.0);
    }
}

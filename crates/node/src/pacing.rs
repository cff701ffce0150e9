//! How long an event loop lets work accumulate between turns, and when it counts as overloaded.
//!
//! Every turn has a fixed cost: a wake-up, a system call per socket, a datagram per peer and an `fdatasync`. An idle
//! loop pays it per event, for the lowest latency. A busy loop spreads it over all the datagrams of a millisecond.
//! See journal/socket-path.md.

const WINDOW_US: u64 = 100_000;
const MAX_TURN_INTERVAL_US: u64 = 1000;
/// The datagram rate at which the interval reaches its maximum.
const FULL_COALESCING_DATAGRAMS_PER_S: u64 = 20_000;
/// A shorter sleep costs more than the wake-ups that it saves.
const MIN_TURN_INTERVAL_US: u64 = 200;
/// The weight of one window in the utilization, which so follows the last second or two.
const UTILIZATION_WEIGHT: f64 = 0.1;
const OVERLOAD_ENTRY_UTILIZATION: f64 = 0.9;
const OVERLOAD_EXIT_UTILIZATION: f64 = 0.8;

#[derive(Debug, Default)]
pub struct Pacing {
    window_start_us: u64,
    window_datagram_count: u64,
    window_busy_us: u64,
    /// The least time between two reads of the client socket. With 0, every event starts a turn.
    pub turn_interval_us: u64,
    /// The share of recent time spent in turns, including time without a CPU.
    pub utilization: f64,
    pub is_overloaded: bool,
}

impl Pacing {
    pub fn record_turn(&mut self, start_us: u64, end_us: u64, datagram_count: u64) {
        self.window_datagram_count += datagram_count;
        self.window_busy_us += end_us - start_us;
        let window_us = end_us.saturating_sub(self.window_start_us);
        if window_us < WINDOW_US {
            return;
        }
        let datagrams_per_s = self.window_datagram_count * 1_000_000 / window_us;
        self.turn_interval_us = match MAX_TURN_INTERVAL_US * datagrams_per_s / FULL_COALESCING_DATAGRAMS_PER_S {
            ..MIN_TURN_INTERVAL_US => 0,
            interval_us => interval_us.min(MAX_TURN_INTERVAL_US),
        };
        self.utilization += UTILIZATION_WEIGHT * (self.window_busy_us as f64 / window_us as f64 - self.utilization);
        self.is_overloaded =
            self.utilization > if self.is_overloaded { OVERLOAD_EXIT_UTILIZATION } else { OVERLOAD_ENTRY_UTILIZATION };
        (self.window_start_us, self.window_datagram_count, self.window_busy_us) = (end_us, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_turns(pacing: &mut Pacing, milliseconds: std::ops::Range<u64>, busy_us: u64, datagram_count: u64) {
        milliseconds
            .for_each(|start_ms| pacing.record_turn(start_ms * 1000, start_ms * 1000 + busy_us, datagram_count));
    }

    #[test]
    fn coalescing_follows_the_datagram_rate() {
        let mut pacing = Pacing::default();
        run_turns(&mut pacing, 0..300, 10, 1);
        assert_eq!(pacing.turn_interval_us, 0);
        run_turns(&mut pacing, 300..600, 500, 100);
        assert_eq!(pacing.turn_interval_us, MAX_TURN_INTERVAL_US);
        run_turns(&mut pacing, 600..900, 10, 1);
        assert_eq!(pacing.turn_interval_us, 0);
    }

    #[test]
    fn only_sustained_saturation_is_overload() {
        let mut pacing = Pacing::default();
        run_turns(&mut pacing, 0..5000, 600, 100);
        pacing.record_turn(5_000_000, 7_000_000, 100);
        assert!(!pacing.is_overloaded, "one pause of 2 s is not overload");
        run_turns(&mut pacing, 7000..10_000, 990, 100);
        assert!(pacing.is_overloaded);
        run_turns(&mut pacing, 10_000..12_000, 600, 100);
        assert!(!pacing.is_overloaded);
    }
}

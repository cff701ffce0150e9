//! How long an event loop lets work accumulate between turns, and when it counts as overloaded.
//!
//! Every turn has a fixed cost: a wake-up, a system call per socket, a datagram per peer and an `fdatasync`. An idle
//! loop pays it per event, for the lowest latency. A busy loop spreads it over all the datagrams of a millisecond.
//! A saturated loop takes larger batches still, and is overloaded only if the largest do not help. See
//! journal/performance/socket-path.md, journal/scale/batches-before-overload.md and
//! journal/performance/less-waiting.md.

mod datagram_cost;

use framelog_cluster::CpuLoad;

use self::datagram_cost::DatagramCost;
use crate::degradation::WindowLoad;

const WINDOW_US: u64 = 100_000;
const BUSY_TURN_INTERVAL_US: u64 = 1000;
/// The datagram rate at which the interval reaches `BUSY_TURN_INTERVAL_US`.
const FULL_COALESCING_DATAGRAMS_PER_S: u64 = 20_000;
/// A shorter sleep costs more than the wake-ups that it saves.
const MIN_TURN_INTERVAL_US: u64 = 200;
/// The weight of one window in the utilization, which so follows the last second or two.
const UTILIZATION_WEIGHT: f64 = 0.1;
/// Saturation adds at most this to the interval. A frame waits for about four turns, so this costs about half a tick.
const MAX_EXTRA_INTERVAL_US: u64 = 2000;
/// A window with a higher utilization lengthens the interval by `MIN_TURN_INTERVAL_US`.
const BATCH_GROWTH_UTILIZATION: f64 = 0.9;
const BATCH_SHRINK_UTILIZATION: f64 = 0.85;
const OVERLOAD_ENTRY_UTILIZATION: f64 = BATCH_GROWTH_UTILIZATION;
/// Shrinking batches keep the utilization near `BATCH_SHRINK_UTILIZATION`, so overload has to end above that.
const OVERLOAD_EXIT_UTILIZATION: f64 = (BATCH_SHRINK_UTILIZATION + OVERLOAD_ENTRY_UTILIZATION) / 2.0;
/// Below this utilization a loop syncs in every turn, which costs up to a tenth of a core and no capacity.
const FREQUENT_SYNC_ENTRY_UTILIZATION: f64 = 0.45;
/// Higher by more than the frequent syncs add themselves.
const FREQUENT_SYNC_EXIT_UTILIZATION: f64 = 0.55;
/// About a fifth of `BUSY_TURN_INTERVAL_US` in work, after which the peers and the WAL are served again: other rooms'
/// commits wait for them.
const BUSY_CLIENT_SEND_COUNT: u64 = 48;
/// A loop is starved once it spends over this share of its recent windows in delays of over `MIN_STARVING_DELAY_US`. That
/// takes 14 such windows, and a pause of any length is one. See journal/placement/starved-server-admits-rooms.md.
const STARVATION_ENTRY_SHARE: f64 = 0.75;
/// The share of a starved loop varies between this and 1. Without delays it falls to this within a second.
const STARVATION_EXIT_SHARE: f64 = 0.4;
const MIN_STARVING_DELAY_US: u64 = 50_000;

#[derive(Debug, Default)]
pub(crate) struct Pacing {
    window_start_us: u64,
    window_datagram_count: u64,
    window_sent_count: u64,
    window_busy_us: u64,
    /// The sum of all delays from a turn's deadline to its end, and of those over `MIN_STARVING_DELAY_US`.
    window_demand_us: u64,
    window_delay_us: u64,
    /// The share of recent time spent in delays of over `MIN_STARVING_DELAY_US`.
    delay_share: f64,
    receive_cost: DatagramCost,
    send_cost: DatagramCost,
    /// The part of `turn_interval_us` that saturation has added.
    extra_interval_us: u64,
    /// The least time between two reads of the client socket. With 0, every event starts a turn.
    pub turn_interval_us: u64,
    /// The share of recent time spent in turns, including time without a CPU.
    pub utilization: f64,
    /// The same with the time by which turns have started late, in which a loop waits for the CPU.
    pub cpu_demand: f64,
    /// The loop lacks the idle time for a sync in every turn.
    is_coalescing_syncs: bool,
    pub is_overloaded: bool,
    /// The loop runs too rarely for any match, however few it has.
    pub is_starved: bool,
    /// The node keeps up only by degrading its rooms, so it counts as saturated.
    pub is_degraded: bool,
    pub cpu_load: CpuLoad,
}

impl Pacing {
    /// Notes that reading and decoding `datagram_count` datagrams from clients took `duration_us`.
    pub fn record_receive(&mut self, datagram_count: usize, duration_us: u64) {
        self.receive_cost.record_batch(datagram_count, duration_us);
    }

    /// Notes that sending `datagram_count` datagrams to clients took `duration_us`. Call it in every turn.
    pub fn record_send(&mut self, datagram_count: usize, duration_us: u64) {
        self.window_sent_count += datagram_count as u64;
        self.send_cost.record_batch(datagram_count, duration_us);
        self.cpu_load.set_datagram_costs(self.receive_cost.get_cost_ns(), self.send_cost.get_cost_ns());
    }

    /// Notes that a turn has ended `delay_us` after it was due. Call it before [`Self::record_turn`].
    pub fn record_delay(&mut self, delay_us: u64) {
        self.window_demand_us += delay_us;
        self.window_delay_us += if delay_us > MIN_STARVING_DELAY_US { delay_us } else { 0 };
    }

    /// Returns the load of the window, if the turn has ended one.
    pub fn record_turn(&mut self, start_us: u64, end_us: u64, datagram_count: u64) -> Option<WindowLoad> {
        self.window_datagram_count += datagram_count;
        self.window_busy_us += end_us - start_us;
        let window_us = end_us.saturating_sub(self.window_start_us);
        if window_us < WINDOW_US {
            return None;
        }
        self.receive_cost.finish_window();
        self.send_cost.finish_window();
        let delay_share = std::mem::take(&mut self.window_delay_us).min(window_us) as f64 / window_us as f64;
        self.delay_share += UTILIZATION_WEIGHT * (delay_share - self.delay_share);
        self.is_starved =
            self.delay_share > if self.is_starved { STARVATION_EXIT_SHARE } else { STARVATION_ENTRY_SHARE };
        let datagrams_per_s = self.window_datagram_count * 1_000_000 / window_us;
        let sent_per_s = std::mem::take(&mut self.window_sent_count) * 1_000_000 / window_us;
        let rate = &mut self.cpu_load.datagrams_per_s;
        // It rises at once and falls gradually, so that a pause of the clients frees no capacity.
        *rate = ((datagrams_per_s + sent_per_s) as f32).max(*rate * (1.0 - UTILIZATION_WEIGHT as f32));
        let base_interval_us = match BUSY_TURN_INTERVAL_US * datagrams_per_s / FULL_COALESCING_DATAGRAMS_PER_S {
            ..MIN_TURN_INTERVAL_US => 0,
            interval_us => interval_us.min(BUSY_TURN_INTERVAL_US),
        };
        let load = WindowLoad {
            utilization: self.window_busy_us as f64 / window_us as f64,
            datagrams_per_s: *rate,
            received_per_s: datagrams_per_s,
        };
        let window_utilization = if self.is_degraded { 1.0 } else { load.utilization };
        if window_utilization > BATCH_GROWTH_UTILIZATION {
            self.extra_interval_us = (self.extra_interval_us + MIN_TURN_INTERVAL_US).min(MAX_EXTRA_INTERVAL_US);
        } else if window_utilization < BATCH_SHRINK_UTILIZATION {
            self.extra_interval_us = self.extra_interval_us.saturating_sub(MIN_TURN_INTERVAL_US);
        }
        self.turn_interval_us = base_interval_us + self.extra_interval_us;
        self.utilization += UTILIZATION_WEIGHT * (window_utilization - self.utilization);
        let window_demand = std::mem::take(&mut self.window_demand_us).min(window_us) as f64 / window_us as f64;
        self.cpu_demand += UTILIZATION_WEIGHT * (window_demand.max(window_utilization) - self.cpu_demand);
        let max_utilization =
            if self.is_coalescing_syncs { FREQUENT_SYNC_ENTRY_UTILIZATION } else { FREQUENT_SYNC_EXIT_UTILIZATION };
        self.is_coalescing_syncs = self.utilization > max_utilization || self.is_saturated();
        self.is_overloaded = match self.is_overloaded {
            true => self.utilization > OVERLOAD_EXIT_UTILIZATION,
            false => self.utilization > OVERLOAD_ENTRY_UTILIZATION && self.extra_interval_us == MAX_EXTRA_INTERVAL_US,
        };
        (self.window_start_us, self.window_datagram_count, self.window_busy_us) = (end_us, 0, 0);
        Some(load)
    }

    /// Returns whether the loop keeps up only with batches larger than those of `BUSY_TURN_INTERVAL_US`.
    pub fn is_saturated(&self) -> bool {
        self.extra_interval_us > 0
    }

    /// Returns the least time between two syncs of the WAL.
    pub fn get_sync_interval_us(&self) -> u64 {
        let turn_interval_us = self.turn_interval_us.min(BUSY_TURN_INTERVAL_US);
        // Neither is a multiple of the turn interval, so that a turn that is a little early still syncs.
        if self.is_coalescing_syncs { turn_interval_us * 5 / 2 } else { turn_interval_us * 9 / 10 }
    }

    /// Returns how many datagrams a turn sends to clients, if that many wait. Each further turn costs peer datagrams.
    pub fn get_client_send_count(&self) -> usize {
        (BUSY_CLIENT_SEND_COUNT * self.turn_interval_us.max(BUSY_TURN_INTERVAL_US) / BUSY_TURN_INTERVAL_US) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_turns(pacing: &mut Pacing, milliseconds: std::ops::Range<u64>, busy_us: u64, datagram_count: u64) {
        milliseconds
            .for_each(|start_ms| _ = pacing.record_turn(start_ms * 1000, start_ms * 1000 + busy_us, datagram_count));
    }

    #[test]
    fn coalescing_follows_the_datagram_rate() {
        let mut pacing = Pacing::default();
        run_turns(&mut pacing, 0..300, 10, 1);
        assert_eq!(pacing.turn_interval_us, 0);
        run_turns(&mut pacing, 300..600, 500, 100);
        assert_eq!(pacing.turn_interval_us, BUSY_TURN_INTERVAL_US);
        run_turns(&mut pacing, 600..900, 10, 1);
        assert_eq!(pacing.turn_interval_us, 0);
    }

    #[test]
    fn only_a_loop_with_idle_time_syncs_in_every_turn() {
        let mut pacing = Pacing::default();
        let expected_intervals_us = [(300, 900), (500, 900), (600, 2500), (500, 2500), (400, 900)];
        for (start_ms, (busy_us, expected_us)) in (0..).step_by(5000).zip(expected_intervals_us) {
            run_turns(&mut pacing, start_ms..start_ms + 5000, busy_us, 100);
            assert_eq!(pacing.get_sync_interval_us(), expected_us, "{busy_us} us a turn");
        }
        run_turns(&mut pacing, 25_000..25_201, 990, 100);
        assert_eq!(pacing.get_sync_interval_us(), 2500, "saturation does not wait for the mean utilization");
    }

    /// Runs 10 s of turns that cost 300 µs each, plus `load_percent` of their time. Returns whether any was overloaded.
    fn run_load(pacing: &mut Pacing, now_us: &mut u64, load_percent: u64) -> bool {
        let (end_us, mut was_overloaded) = (*now_us + 10_000_000, false);
        while *now_us < end_us {
            let period_us = pacing.turn_interval_us.max(300 * 100 / (100 - load_percent));
            pacing.record_turn(*now_us, *now_us + 300 + period_us * load_percent / 100, period_us / 10);
            *now_us += period_us;
            was_overloaded |= pacing.is_overloaded;
        }
        was_overloaded
    }

    #[test]
    fn a_loop_is_overloaded_only_if_the_largest_batches_saturate_it() {
        let (pacing, now_us) = (&mut Pacing::default(), &mut 0);
        assert!(!run_load(pacing, now_us, 70));
        assert!((1500..=2200).contains(&pacing.turn_interval_us), "{pacing:?}");
        assert!(run_load(pacing, now_us, 85));
        run_load(pacing, now_us, 70);
        assert!(!pacing.is_overloaded);
        assert!(!run_load(pacing, now_us, 50));
        assert_eq!((pacing.turn_interval_us, pacing.get_client_send_count()), (BUSY_TURN_INTERVAL_US, 48));
    }

    #[test]
    fn the_cost_of_a_datagram_ignores_pauses_and_small_batches() {
        let mut pacing = Pacing::default();
        for index in 0..1000 {
            pacing.record_send(40, if index % 5 == 0 { 100_000 } else { 480 });
            pacing.record_send(4, 400);
            run_turns(&mut pacing, index..index + 1, 500, 56);
        }
        let CpuLoad { datagram_cost_ns, datagrams_per_s } = pacing.cpu_load;
        assert!(datagram_cost_ns == 12_000.0 && (99_000.0..=101_000.0).contains(&datagrams_per_s), "{pacing:?}");
    }

    #[test]
    fn the_cost_of_slow_sends_ends_with_them_even_without_a_large_batch() {
        // Without any send, and with fast small batches between rare large ones.
        for has_sends in [false, true] {
            let mut pacing = Pacing::default();
            (0..1000).for_each(|_| pacing.record_send(20, 12_000));
            assert_eq!(pacing.cpu_load.datagram_cost_ns, 600_000.0);
            for index in 0..6000 {
                let datagram_count = usize::from(has_sends) * if index % 2000 == 0 { 20 } else { 2 };
                pacing.record_send(datagram_count, 5 * datagram_count as u64);
                run_turns(&mut pacing, index..index + 1, 50, 2);
            }
            assert!(pacing.cpu_load.datagram_cost_ns <= 10_000.0, "{pacing:?}");
        }
    }

    #[test]
    fn a_received_datagram_counts_with_its_own_cost() {
        let mut pacing = Pacing::default();
        for index in 0..1000 {
            pacing.record_receive(40, 56);
            pacing.record_send(30, 147);
            run_turns(&mut pacing, index..index + 1, 500, 40);
        }
        assert_eq!(pacing.cpu_load.datagram_cost_ns.round(), 2900.0);
    }

    #[test]
    fn only_long_delays_for_most_of_several_seconds_are_starvation() {
        for (delay_ms, period_ms, period_count, expected) in [
            (197, 200, 20, true),
            (100, 103, 30, true),
            (60_000, 60_001, 3, false),
            (130, 200, 100, false),
            (45, 46, 1000, false),
        ] {
            let mut pacing = Pacing::default();
            for start_ms in (0..period_count).map(|index| index * period_ms) {
                pacing.record_delay(delay_ms * 1000);
                run_turns(&mut pacing, start_ms + delay_ms..start_ms + period_ms, 500, 10);
            }
            assert_eq!(pacing.is_starved, expected, "{delay_ms} ms in every {period_ms}");
            run_turns(&mut pacing, period_count * period_ms..period_count * period_ms + 1000, 500, 10);
            assert!(!pacing.is_starved);
        }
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

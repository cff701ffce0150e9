//! Turns merged samples into named figures.

use std::collections::BTreeMap;

use framelog_scenario::{METRIC_NAMES, Size};
use serde::{Deserialize, Serialize, Serializer};

use crate::evaluate::result::{DisturbanceResult, LoadSample, ProfileResult, TickCounts};
use crate::histogram::Histogram;
use crate::merge::Merge;
use crate::plan::Plan;
use crate::series::Interval;
use crate::{Expectation, ShardResult, Timeline};

/// A share may exceed its multiple of the reference by this much.
const REFERENCE_MARGIN: f64 = 0.0005;
/// Stands for a division by zero, because JSON has no infinity.
const UNBOUNDED_RATIO: f64 = 1e9;
const SECOND_US: u64 = 1_000_000;

/// Figures by name. A figure that could not be measured is absent.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Metrics(BTreeMap<String, f64>);

impl Metrics {
    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.get(name).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, f64)> {
        self.0.iter().map(|(name, value)| (name.as_str(), *value))
    }

    /// Keeps the greater of `value` and the present value.
    pub fn insert_max(&mut self, name: &str, value: Option<f64>) {
        debug_assert!(METRIC_NAMES.contains(&name), "METRIC_NAMES lacks {name}, so no scenario can limit it");
        if let Some(value) = value {
            self.0.entry(name.into()).and_modify(|present| *present = present.max(value)).or_insert(value);
        }
    }

    pub(super) fn insert_count(&mut self, name: &str, count: u64) {
        self.insert_max(name, Some(count as f64));
    }

    fn insert_ms(&mut self, name: &str, time_us: Option<u64>) {
        self.insert_max(name, time_us.map(|time_us| time_us as f64 / 1e3));
    }

    fn insert_catch_up(&mut self, catch_up_us: &Histogram) {
        self.insert_ms("catch_up_p99_ms", catch_up_us.get_percentile(99));
        self.insert_ms("catch_up_max_ms", catch_up_us.get_max());
    }

    fn insert_increase(&mut self, name: &str, latency_us: &Histogram, baseline_us: &Histogram) {
        let percentiles = latency_us.get_percentile(99).zip(baseline_us.get_percentile(99));
        self.insert_max(name, percentiles.map(|(after_us, before_us)| (after_us as f64 - before_us as f64) / 1e3));
    }
}

impl Serialize for Metrics {
    /// Writes whole numbers without a fraction.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let convert =
            |value: f64| if value.fract() == 0.0 { serde_json::Value::from(value as i64) } else { value.into() };
        serializer.collect_map(self.iter().map(|(name, value)| (name, convert(value))))
    }
}

fn divide(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

/// `expect` is `None` for a client event.
pub(super) fn compute_disturbance_metrics(
    result: &DisturbanceResult,
    expect: Option<Expectation>,
    baseline_us: &Histogram,
) -> Metrics {
    let mut metrics = Metrics::default();
    metrics.insert_count("affected_rooms", result.affected_room_count);
    if matches!(expect, Some(Expectation::Failover | Expectation::Degraded)) {
        metrics.insert_count("affected_probe_rooms", result.affected_stall_us.get_count());
        metrics.insert_ms("failover_stall_max_ms", result.stall_us.get_max().max(result.client_stall_us.get_max()));
        metrics.insert_ms("failover_stall_p99_ms", result.affected_stall_us.get_percentile(99));
        metrics.insert_ms("failover_stall_p50_ms", result.affected_stall_us.get_percentile(50));
        metrics.insert_ms("failover_recovery_max_ms", result.recovery_us.get_max());
        if result.probe_ticks.online_count > 0 {
            metrics.insert_count("failover_freeze_count", result.probe_ticks.freeze_count);
            metrics.insert_count("failover_missed_count", result.probe_ticks.missed_count);
        }
    }
    metrics.insert_ms("probe_stall_max_ms", result.stall_us.get_max());
    metrics.insert_ms("resume_p99_ms", result.resume_us.get_percentile(99));
    metrics.insert_ms("resume_max_ms", result.resume_us.get_max());
    metrics.insert_ms("latency_recovery_max_ms", result.latency_recovery_us.get_max());
    metrics.insert_ms("abort_notice_max_ms", result.abort_notice_us.get_max());
    metrics.insert_catch_up(&result.catch_up_us);
    metrics.insert_ms("bystander_stall_max_ms", result.bystander_stall_us.get_max());
    metrics.insert_ms("roommate_stall_max_ms", result.other_player_stall_us.get_max());
    for latency_us in &result.bystander_latency_us {
        metrics.insert_increase("bystander_p99_increase_ms", latency_us, baseline_us);
    }
    for latency_us in &result.other_player_latency_us {
        metrics.insert_increase("roommate_p99_increase_ms", latency_us, baseline_us);
    }
    metrics
}

/// Returns the least multiple of `reference_share` that, with `allowance` added, reaches `share`.
fn compute_multiple(share: Option<f64>, reference_share: Option<f64>, allowance: f64) -> Option<f64> {
    let (excess, reference_share) = (share? - allowance, reference_share?);
    Some(if excess <= 0.0 { 0.0 } else { (excess / reference_share).min(UNBOUNDED_RATIO) })
}

fn insert_player_metrics(metrics: &mut Metrics, profile: &ProfileResult) {
    let (samples, online_us) = (&profile.samples, profile.online_us);
    let get_rate = |byte_count| divide(byte_count, online_us).map(|rate| rate * 1e6);
    metrics.insert_count("players", profile.player_count);
    metrics.insert_count("online_ticks", profile.ticks.online_count);
    metrics.insert_ms("latency_p50_ms", samples.latency_us.get_percentile(50));
    metrics.insert_ms("latency_p99_ms", samples.latency_us.get_percentile(99));
    metrics.insert_max("uplink_bytes_per_player_s", get_rate(samples.uplink_bytes));
    metrics.insert_max("downlink_bytes_per_player_s", get_rate(samples.downlink_bytes));
    metrics.insert_max("freeze_share", profile.ticks.get_freeze_share());
    metrics.insert_max("missed_share", profile.ticks.get_missed_share());
    metrics.insert_max("missed_changed_share", divide(profile.changed_missed_count, samples.changed_input_count));
    metrics.insert_max("delayed_input_share", divide(samples.delayed_input_count, samples.simulated_input_count));
    metrics.insert_max(
        "input_delay_mean_frames",
        divide(samples.input_delay_milliframes, 1000 * samples.simulated_input_count),
    );
    metrics.insert_max("reference_freeze_share", profile.reference_ticks.get_freeze_share());
    metrics.insert_max("reference_missed_share", profile.reference_ticks.get_missed_share());
    if online_us > 0 {
        metrics.insert_count("rollback_depth_p99_frames", samples.rollback_depth.get_percentile(99).unwrap_or(0));
        let mean_depth = divide(samples.resimulated_frame_count, samples.rollback_depth.get_count());
        metrics.insert_max("rollback_depth_mean_frames", mean_depth.or(Some(0.0)));
    }
}

fn insert_multiples(metrics: &mut Metrics, names: [&str; 2], profile: &ProfileResult, allowance: f64) {
    for (name, get_share) in names.into_iter().zip([TickCounts::get_freeze_share, TickCounts::get_missed_share]) {
        metrics.insert_max(
            name,
            compute_multiple(get_share(&profile.ticks), get_share(&profile.reference_ticks), allowance),
        );
    }
}

const MULTIPLE_NAMES: [&str; 2] = ["freeze_vs_reference_max", "missed_vs_reference_max"];

pub(super) fn compute_profile_metrics(profile: &ProfileResult) -> Metrics {
    let mut metrics = Metrics::default();
    metrics.insert_catch_up(&profile.catch_up_us);
    insert_player_metrics(&mut metrics, profile);
    insert_multiples(&mut metrics, MULTIPLE_NAMES, profile, REFERENCE_MARGIN);
    metrics.insert_max("clean_match_share", profile.matches.get_clean_share());
    metrics
}

/// Computes the figures that belong to no single fault, event or profile.
pub(super) fn compute_run_metrics(plan: &Plan, size: &Size, timeline: &Timeline, result: &ShardResult) -> Metrics {
    let mut metrics = Metrics::default();
    let (totals, probe, rooms) = (&result.totals, &result.probe, &result.rooms);
    let mut mix = ProfileResult::default();
    for profile in result.profiles.values() {
        insert_multiples(&mut metrics, MULTIPLE_NAMES, profile, REFERENCE_MARGIN);
        mix.merge_from(profile.clone());
    }
    insert_player_metrics(&mut metrics, &mix);
    insert_multiples(&mut metrics, ["mix_freeze_vs_reference", "mix_missed_vs_reference"], &mix, 0.0);
    let (all_links, clean_links) = (&result.freezes.all_links, &result.freezes.clean_links);
    metrics.insert_max("clean_match_share", all_links.matches.get_clean_share());
    metrics.insert_max("clean_link_match_share", clean_links.matches.get_clean_share());
    metrics.insert_count("observed_matches", all_links.matches.total_count);
    let observed_mean_us = divide(result.freezes.observed_us, all_links.matches.total_count);
    metrics.insert_max("observed_match_mean_s", observed_mean_us.map(|mean_us| mean_us / 1e6));
    metrics.insert_count("excess_freezes", all_links.count_excess_freezes());
    metrics.insert_max("probe_freeze_share_max", probe.ticks.get_freeze_share());
    metrics.insert_max("probe_missed_share_max", probe.ticks.get_missed_share());
    metrics.insert_ms("probe_latency_p50_ms", probe.latency_us.get_percentile(50));
    metrics.insert_ms("probe_latency_p99_ms", probe.latency_us.get_percentile(99));
    metrics.insert_ms("probe_change_latency_p99_ms", probe.change_latency_us.get_percentile(99));
    let (player_stall_us, spectator_stall_us) = (&result.stalls.player_stall_us, &result.stalls.spectator_stall_us);
    metrics.insert_ms("stall_max_ms", player_stall_us.get_max().max(spectator_stall_us.get_max()));
    metrics.insert_ms("spectator_stall_max_ms", spectator_stall_us.get_max());
    if timeline.faults.iter().any(|fault| fault.expect == Expectation::Failover) {
        metrics.insert_max("failover_stall_max_ms", metrics.get("stall_max_ms"));
    }
    metrics.insert_ms("missed_run_max_ms", result.missed_run_us.get_max());
    metrics.insert_ms("creation_p99_ms", result.creation_us.get_percentile(99));
    metrics.insert_ms("creation_max_ms", result.creation_us.get_max());
    metrics.insert_max("live_room_share_min", compute_live_room_share(size, result));
    metrics.insert_max("false_suspicions", timeline.false_suspicion_count.map(|count| count as f64));
    metrics.insert_increase("latency_drift_max_ms", &probe.late_latency_us, &probe.early_latency_us);
    metrics.insert_catch_up(&result.behavior_catch_up_us);
    metrics.insert_ms("join_p99_ms", result.join_us.get_percentile(99));
    metrics.insert_ms("refusal_p99_ms", result.refusal_us.get_percentile(99));
    metrics.insert_ms("rebind_gap_p99_ms", result.rebind_gap_us.get_percentile(99));
    metrics.insert_ms("tick_lateness_p99_ms", totals.tick_lateness_us.get_percentile(99));
    metrics.insert_ms("load_generator_stop_max_ms", result.harness_stall_us.get_max());
    metrics.insert_max("admitted_share_min", compute_admitted_share(size, result));
    metrics.insert_max(
        "matches_completed_share_min",
        divide(rooms.completed_count, rooms.completed_count + rooms.incomplete_count),
    );
    metrics.insert_max("frame_rate_ratio", divide(rooms.steady_nominal_us, rooms.steady_play_us));
    // The rooms of one server fail over within the same second or two.
    let failovers = &result.unprovoked_failovers;
    let is_first_second = |&&(server, second): &&(usize, u64)| !failovers.contains(&(server, second.wrapping_sub(1)));
    for (name, count) in [
        ("unprovoked_failovers", failovers.iter().filter(is_first_second).count() as u64),
        ("confirmed_frames", totals.confirmed_frame_count),
        ("delivered_frames", totals.delivered_frame_count),
        ("checked_frame_receipts", totals.checked_receipt_count),
        ("checked_entry_receipts", totals.checked_entry_count),
        ("checked_state_hashes", totals.checked_state_hash_count),
        ("knockouts", totals.knockout_count),
        ("requested_rooms", rooms.requested_count),
        ("admitted_rooms", rooms.admitted_count),
        ("unsupported_rooms", rooms.unsupported_count),
        ("completed_matches", rooms.completed_count),
    ] {
        metrics.insert_count(name, count);
    }
    insert_server_metrics(&mut metrics, plan, timeline, result);
    metrics
}

fn compute_admitted_share(size: &Size, result: &ShardResult) -> Option<f64> {
    let compute_share = |max_room_count: u64| {
        let samples = || result.load.iter().filter(move |sample| sample.offered_room_count <= max_room_count);
        divide(
            samples().map(|sample| sample.admitted_count).sum(),
            samples().map(|sample| sample.requested_count).sum(),
        )
    };
    // If the load was above `rooms` throughout, a service that admitted everything has still met the limit.
    compute_share(size.rooms as u64).or(compute_share(u64::MAX).filter(|&share| share == 1.0))
}

/// Returns the live room-seconds over the offered ones, each limited to `size.rooms` in every second.
fn compute_live_room_share(size: &Size, result: &ShardResult) -> Option<f64> {
    let sum_rooms = |get_count: fn(&LoadSample) -> u64| {
        result.load.iter().map(|sample| get_count(sample).min(size.rooms as u64)).sum()
    };
    divide(sum_rooms(|sample| sample.live_room_count), sum_rooms(|sample| sample.offered_room_count))
}

fn insert_server_metrics(metrics: &mut Metrics, plan: &Plan, timeline: &Timeline, result: &ShardResult) {
    let play_us = result.load.iter().map(|sample| sample.play_us).sum();
    metrics.insert_max("mean_live_rooms", divide(play_us, plan.measured_time.get_duration_us()));
    let cpu_time_us = timeline.servers.iter().filter_map(|server| server.cpu_time_us).sum();
    metrics.insert_max("rooms_per_core", divide(play_us, cpu_time_us));
    let rss_samples = timeline.servers.iter().flat_map(|server| &server.rss_samples);
    metrics.insert_max(
        "server_rss_max_mib",
        rss_samples.map(|&(_, bytes)| bytes).max().and_then(|bytes| divide(bytes, 1 << 20)),
    );

    let compute_rss_per_frame = |time: Interval| {
        let load = result.load.get((time.start_us / SECOND_US) as usize..(time.end_us / SECOND_US) as usize)?;
        let mean_frame_count = divide(load.iter().map(|sample| sample.retained_frame_count).sum(), load.len() as u64)?;
        let rss_bytes: f64 = timeline.servers.iter().filter_map(|server| compute_mean_rss(server, time)).sum();
        (rss_bytes > 0.0 && mean_frame_count > 0.0).then_some(rss_bytes / mean_frame_count)
    };
    let growth = plan
        .get_drift_times()
        .and_then(|[early, late]| Some(compute_rss_per_frame(late)? / compute_rss_per_frame(early)?));
    metrics.insert_max("memory_growth_max", growth);
    for server in &timeline.servers {
        metrics.insert_max("server_rss_growth_max", compute_rss_growth(server, plan.measured_time));
    }
}

fn compute_mean_rss(server: &crate::ServerRecord, time: Interval) -> Option<f64> {
    let samples = || server.rss_samples.iter().filter(|&&(time_us, _)| time.contains(time_us));
    divide(samples().map(|&(_, bytes)| bytes).sum(), samples().count() as u64)
}

/// Returns the mean RSS in the last minute of `measured_time` over that in its fifth minute.
fn compute_rss_growth(server: &crate::ServerRecord, measured_time: Interval) -> Option<f64> {
    const MINUTE_US: u64 = 60 * SECOND_US;
    let early_end_us = Some(measured_time.start_us + 5 * MINUTE_US).filter(|end_us| *end_us < measured_time.end_us)?;
    let [early, late] = [early_end_us, measured_time.end_us].map(|end_us| Interval::new(end_us - MINUTE_US, end_us));
    Some(compute_mean_rss(server, late)? / compute_mean_rss(server, early)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rss_growth_compares_the_last_minute_with_the_fifth() {
        let samples = [(100, 1), (270, 10), (500, 90), (590, 15), (620, 90)];
        let rss_samples = samples.map(|(time_s, bytes)| (time_s * SECOND_US, bytes)).into();
        let server = crate::ServerRecord { rss_samples, ..Default::default() };
        assert_eq!(compute_rss_growth(&server, Interval::new(0, 600 * SECOND_US)), Some(1.5));
        assert_eq!(compute_rss_growth(&server, Interval::new(0, 290 * SECOND_US)), None);
    }
}

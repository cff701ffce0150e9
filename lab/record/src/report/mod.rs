//! The report of a run: its metrics, and the verdict on the scenario's gates and targets.

mod metrics;
mod text;

use std::collections::BTreeMap;

use framelog_scenario::{Pass, Scenario, Size};
use serde::{Deserialize, Serialize};

pub use self::metrics::Metrics;
use self::metrics::{compute_disturbance_metrics, compute_profile_metrics, compute_run_metrics};
use crate::plan::Plan;
use crate::{Expectation, FreezeResult, ShardResult, Timeline, ViolationKind, ViolationList};

/// A run is void as a speed measurement if the load generator's ticks are later than this at p99.
const MAX_TICK_LATENESS_MS: f64 = 2.0;
/// It is also void if the load generator stopped for longer than this, because such a stop hides a violation of P9.
const MAX_LOAD_GENERATOR_STOP_MS: f64 = 300.0;
/// P9: the longest gap between a client's new frames that the service may cause.
pub const MAX_STALL_US: u64 = 300_000;
const MAX_DESCRIBED_STALL_COUNT: usize = 5;
/// P9, P23, P18, P16 and P20, for each run that measures the figure and whose scenario has no gate of that name.
const DEFAULT_GATES: [(&str, f64); 5] = [
    ("stall_max_ms", MAX_STALL_US as f64 / 1e3),
    ("resume_max_ms", 10_000.0),
    ("missed_run_max_ms", 3_000.0),
    ("live_room_share_min", 0.9),
    ("creation_max_ms", 5_000.0),
];

/// The outcome of a run. It serializes to the JSON report, and displays as a summary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    /// Every gate held.
    pub passed: bool,
    /// The load generator was too slow for the run to measure speed. Its gates still count.
    pub void: bool,
    /// The worst value over all faults and client events.
    pub metrics: Metrics,
    pub faults: Vec<DisturbanceReport>,
    pub client_events: Vec<DisturbanceReport>,
    pub profiles: BTreeMap<String, Metrics>,
    /// The freezes and missed inputs by cause.
    #[serde(default)]
    pub freezes: FreezeResult,
    /// Where and when the longest stalls of at least 100 ms happened.
    #[serde(default)]
    pub longest_stalls: Vec<String>,
    /// The 256 longest such stalls, the longest first.
    #[serde(skip)]
    pub stalls: Vec<crate::LongStall>,
    pub missed_gates: Vec<MissedLimit>,
    pub missed_targets: Vec<MissedLimit>,
    /// Limits on something that did not occur in this run, such as `refusal_p99_ms` if nobody was refused.
    pub inapplicable_limits: Vec<String>,
    /// The number of violations of all kinds, whether or not the scenario has a gate for them.
    pub violation_count: u64,
    pub violations: BTreeMap<ViolationKind, ViolationList>,
}

/// The figures of one fault or client event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DisturbanceReport {
    pub kind: String,
    /// Seconds after the end of the warm-up.
    pub at_s: f64,
    /// Absent for a client event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expect: Option<Expectation>,
    /// The indices of the servers that the fault hit.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub targets: Vec<usize>,
    #[serde(flatten)]
    pub metrics: Metrics,
}

/// A gate or a target that did not hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MissedLimit {
    pub name: String,
    pub limit: f64,
    /// `None` if the run should have measured the figure but could not.
    pub value: Option<f64>,
}

impl Report {
    /// `result` is the merged result of all shards, evaluated against `timeline`.
    pub fn new(scenario: &Scenario, size: &Size, timeline: &Timeline, result: ShardResult) -> Self {
        let plan = Plan::new(scenario);
        let baseline_us = &result.probe.baseline_latency_us;
        let report_disturbance =
            |kind: &str, start_us: u64, expect, targets: &[usize], samples: Option<&_>| DisturbanceReport {
                kind: kind.into(),
                at_s: (start_us as f64 - plan.measured_time.start_us as f64) / 1e6,
                expect,
                targets: targets.into(),
                metrics: samples
                    .map(|samples| compute_disturbance_metrics(samples, expect, baseline_us))
                    .unwrap_or_default(),
            };
        let faults: Vec<_> = (timeline.faults.iter().enumerate())
            .map(|(index, fault)| {
                report_disturbance(
                    &fault.kind,
                    fault.start_us,
                    Some(fault.expect),
                    &fault.targets,
                    result.faults.get(index),
                )
            })
            .collect();
        let client_events: Vec<_> = (scenario.client_events.iter().zip(&plan.events).enumerate())
            .map(|(index, (event, times))| {
                report_disturbance(event.kind.get_name(), times.start_us, None, &[], result.events.get(index))
            })
            .collect();

        let mut run_metrics = compute_run_metrics(&plan, size, timeline, &result);
        let mut violations = result.totals.violations;
        for (server_index, server) in timeline.servers.iter().enumerate() {
            for exit in &server.unplanned_exits {
                violations.add(ViolationKind::UnplannedServerExits, format_args!("server {server_index}: {exit}"));
            }
        }
        for failure in &timeline.harness_failures {
            violations.add(ViolationKind::HarnessFailures, format_args!("{failure}"));
        }
        let mut gates = scenario.pass.gate.clone();
        for (kind, name) in ViolationKind::TABLE {
            run_metrics.insert_count(name, violations.get_count(kind));
            gates.entry(name.into()).or_insert(0.0);
        }
        for (name, limit) in DEFAULT_GATES {
            if faults
                .iter()
                .map(|fault| &fault.metrics)
                .chain([&run_metrics])
                .any(|metrics| metrics.get(name).is_some())
            {
                gates.entry(name.into()).or_insert(limit);
            }
        }
        // A record without frames breaks no promise, and proves none.
        gates.entry("checked_frame_receipts_min".into()).or_insert(1.0);

        // Failover limits on a `degraded` fault are targets, never gates.
        let combine_metrics = |is_included: &dyn Fn(&DisturbanceReport, &str) -> bool| {
            let mut metrics = run_metrics.clone();
            for report in faults.iter().chain(&client_events) {
                let figures = report.metrics.iter().filter(|(name, _)| is_included(report, name));
                figures.for_each(|(name, value)| metrics.insert_max(name, Some(value)));
            }
            metrics
        };
        let is_gated = |report: &DisturbanceReport, name: &str| {
            report.expect != Some(Expectation::Degraded) || !name.starts_with("failover_")
        };
        let measured_profiles = result.profiles.iter().filter(|(_, profile)| profile.player_count > 0);
        let profiles =
            measured_profiles.map(|(name, profile)| (name.clone(), compute_profile_metrics(profile))).collect();
        let mut judge = Judge { scenario, faults: &faults, profiles: &profiles, inapplicable_limits: Vec::new() };
        let missed_gates = judge.find_missed_limits(&gates, &combine_metrics(&is_gated), &[Expectation::Failover]);
        let failover_kinds = [Expectation::Failover, Expectation::Degraded];
        let missed_targets =
            judge.find_missed_limits(&scenario.pass.target, &combine_metrics(&|_, _| true), &failover_kinds);
        let inapplicable_limits = judge.inapplicable_limits;
        let metrics = combine_metrics(&|report, name| is_gated(report, name) || !gates.contains_key(name));
        Self {
            scenario: scenario.name.clone(),
            seed: scenario.seed,
            passed: missed_gates.is_empty(),
            void: metrics.get("tick_lateness_p99_ms").is_some_and(|lateness_ms| lateness_ms > MAX_TICK_LATENESS_MS)
                || metrics
                    .get("load_generator_stop_max_ms")
                    .is_some_and(|stop_ms| stop_ms > MAX_LOAD_GENERATOR_STOP_MS),
            metrics,
            faults,
            client_events,
            profiles,
            freezes: result.freezes,
            longest_stalls: Vec::from_iter(
                result.stalls.longest.0.iter().take(MAX_DESCRIBED_STALL_COUNT).map(|stall| stall.description.clone()),
            ),
            stalls: result.stalls.longest.0,
            missed_gates,
            missed_targets,
            inapplicable_limits,
            violation_count: violations.lists.values().map(|list| list.count).sum(),
            violations: violations.lists,
        }
    }

    /// Writes the report as JSON.
    pub fn write_json(&self, path: &std::path::Path) -> anyhow::Result<()> {
        let text = serde_json::to_string_pretty(self)? + "\n";
        anyhow::Context::with_context(std::fs::write(path, text), || format!("cannot write {}", path.display()))
    }
}

struct Judge<'a> {
    scenario: &'a Scenario,
    faults: &'a [DisturbanceReport],
    profiles: &'a BTreeMap<String, Metrics>,
    inapplicable_limits: Vec<String>,
}

impl Judge<'_> {
    /// `failover_kinds` are the faults to which the `failover_` limits apply.
    fn find_missed_limits(
        &mut self,
        limits: &BTreeMap<String, f64>,
        metrics: &Metrics,
        failover_kinds: &[Expectation],
    ) -> Vec<MissedLimit> {
        let failovers =
            || self.faults.iter().filter(|fault| fault.expect.is_some_and(|expect| failover_kinds.contains(&expect)));
        let has_hit_probe_room =
            failovers().any(|fault| fault.metrics.get("affected_probe_rooms").is_some_and(|count| count > 0.0));
        let mut missed_limits = Vec::new();
        for (name, &limit) in limits {
            let value = Pass::parse_limit_name(name).and_then(|(profile_name, metric_name)| match profile_name {
                Some(profile_name) => self.profiles.get(profile_name)?.get(metric_name),
                None => metrics.get(metric_name),
            });
            // Figures from rooms that no fault hit say nothing about failover.
            let value = value.filter(|_| has_hit_probe_room || !name.starts_with("failover_"));
            match value {
                Some(value) if Pass::is_within_limit(name, limit, value) => {}
                None if !self.is_measurement_expected(name, failover_kinds) => {
                    self.inapplicable_limits.push(name.clone())
                }
                _ => missed_limits.push(MissedLimit { name: name.clone(), limit, value }),
            }
        }
        missed_limits
    }

    /// Returns whether the scenario gives the metric `name` something to measure. A metric that has one sample for each
    /// occurrence of something that the scenario does not force (a refusal, an abort) is absent when there was none.
    fn is_measurement_expected(&self, name: &str, failover_kinds: &[Expectation]) -> bool {
        let has_fault = |kinds: &[Expectation]| self.scenario.faults.iter().any(|fault| kinds.contains(&fault.expect));
        let events = Plan::new(self.scenario).events;
        match name.split('_').next() {
            Some("failover") => has_fault(failover_kinds),
            Some("resume") => has_fault(&[Expectation::Pause]),
            Some("bystander") => {
                !events.is_empty() || has_fault(&[Expectation::None, Expectation::Failover, Expectation::Degraded])
            }
            Some("roommate" | "catch") => events.iter().any(|event| event.return_us.is_some()),
            Some("abort" | "refusal" | "rebind") => false,
            _ => true,
        }
    }
}

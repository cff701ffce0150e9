//! One report from the files of all machines.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use framelog_record::{PhaseSamples, Report, ShardResult, Timeline};
use framelog_scenario::Scenario;
use serde::Serialize;

use super::RegionPlan;
use super::attribution::{Attribution, LocatedIncident, describe_incident, group_failovers};
use super::counters::{Counters, INTERFACE_PREFIX};
use super::log_summary::describe_logs;
use super::machine_result::{MachineResult, Measurements};
use super::phase_table::{PhaseInputs, PhaseTable};
use super::plot;
use super::series::Window;
use super::stall_probes::{MIN_STALL_US, MachineStalls, StallTimes};

const MAX_DESCRIBED_GAP_COUNT: usize = 10;
/// A machine's longest gaps are mostly of one cause.
const MAX_DESCRIBED_GAPS_PER_MACHINE: usize = 2;

/// The checker's report, and what only a region test measures.
#[derive(Serialize)]
pub struct RegionReport {
    #[serde(flatten)]
    pub report: Report,
    region: RegionFigures,
    #[serde(skip)]
    machines: BTreeMap<usize, Measurements>,
}

#[derive(Serialize)]
struct RegionFigures {
    machine_count: usize,
    missing_machines: Vec<usize>,
    fault_target_count: usize,
    rooms_per_fault_target: usize,
    rooms_per_other_machine: usize,
    duration_s: f64,
    /// The sums over all machines, in the measured time.
    totals: Counters,
    /// The shares of a machine's CPU time, over the machines that are no fault's target.
    cpu_shares: BTreeMap<&'static str, Spread>,
    scheduling_stalls: StallFigures,
    disk_stalls: StallFigures,
    stalled_rooms: Attribution,
    stalled_probe_rooms: Attribution,
    healthy_stall_max_ms: Option<u64>,
    unprovoked_failover_count: usize,
    unprovoked_failovers: Attribution,
    /// The longest gaps between frames, with their rooms and machines.
    longest_gaps: Vec<String>,
    log_events: Vec<String>,
    phases: PhaseTable,
    /// The times of the faults and the client events, in seconds since the start of the load.
    event_times_s: Vec<f64>,
}

#[derive(Serialize)]
struct Spread {
    median: f64,
    max: f64,
    max_machine_index: usize,
}

#[derive(Serialize)]
struct StallFigures {
    count: usize,
    machine_count: usize,
    max_ms: u64,
}

/// The files read so far.
#[derive(Default)]
struct MergedMachines {
    measurements: BTreeMap<usize, Measurements>,
    result: ShardResult,
    phases: BTreeMap<usize, Vec<PhaseSamples>>,
    totals: Counters,
    gaps: Vec<(u64, LocatedIncident)>,
    stalls: Vec<LocatedIncident>,
    leader_changes: Vec<LocatedIncident>,
}

impl MergedMachines {
    fn add_machine(&mut self, machine: MachineResult, measured_window: Window) -> Result<()> {
        let MachineResult { machine_index, measurements, result, phases, incidents, .. } = machine;
        self.totals.merge(&measurements.series.compute_totals(measured_window));
        self.totals.merge(&measurements.incident_counts);
        self.phases.insert(machine_index, phases);
        let gaps = incidents.gaps.into_iter().take(MAX_DESCRIBED_GAPS_PER_MACHINE);
        self.gaps.extend(gaps.map(|(duration_us, gap)| (duration_us, (machine_index, gap))));
        self.gaps.sort_by_key(|(duration_us, _)| Reverse(*duration_us));
        self.gaps.truncate(MAX_DESCRIBED_GAP_COUNT);
        ensure!(
            self.measurements.insert(machine_index, measurements).is_none(),
            "machine {machine_index} is given twice"
        );
        self.totals.add("delayed_rooms", incidents.delayed_room_count);
        self.totals.add("healthy_rooms", incidents.healthy_room_count);
        self.totals.add("healthy_probe_rooms", incidents.healthy_probe_room_count);
        self.stalls.extend(incidents.stalls.into_iter().map(|stall| (machine_index, stall)));
        self.leader_changes.extend(incidents.failovers.into_iter().map(|change| (machine_index, change)));
        self.result.merge(result);
        Ok(())
    }

    /// Returns the planned timeline, with what the machines measured and what went wrong on them.
    fn complete_timeline(&self, plan: &RegionPlan, measured_window: Window) -> Timeline {
        let mut timeline = plan.build_timeline();
        timeline.false_suspicion_count = Some(self.totals.get("false_suspicions"));
        let stop_reason = self.measurements.values().find_map(|machine| machine.stop_reason.as_ref());
        timeline.harness_failures.extend(stop_reason.map(|reason| format!("the run was stopped: {reason}")));
        for (index, server) in timeline.servers.iter_mut().enumerate() {
            let Some(machine) = self.measurements.get(&index) else {
                timeline.harness_failures.push(format!("the file of machine {index} is missing"));
                continue;
            };
            let cpu_times_ms =
                ["server_user_ms", "server_kernel_ms"].map(|name| machine.series.get_increase(name, measured_window));
            server.cpu_time_us = Some((1000.0 * cpu_times_ms.iter().sum::<f64>()) as u64);
            server.rss_samples = vec![(0, machine.series.get_max("current_server_rss_mib") << 20)];
            server.unplanned_exits = machine.unplanned_exits.clone();
            timeline
                .harness_failures
                .extend(machine.harness_failures.iter().map(|failure| format!("machine {index}: {failure}")));
        }
        timeline
    }

    fn compute_cpu_share(&self, plan: &RegionPlan, names: &[&str], window: Window) -> Option<Spread> {
        let machines = self.measurements.iter().filter(|(index, _)| plan.find_fault(**index).is_none());
        let mut shares =
            Vec::from_iter(machines.map(|(index, machine)| (machine.series.get_cpu_share(names, window), *index)));
        shares.sort_by(|left, right| left.0.total_cmp(&right.0));
        let &(max, max_machine_index) = shares.last()?;
        Some(Spread { median: shares[shares.len() / 2].0, max, max_machine_index })
    }

    fn compute_figures(&self, plan: &RegionPlan, scenario: &Scenario) -> RegionFigures {
        let (window, end_us) = (get_measured_window(scenario), scenario.get_measurement_end_us());
        let indices = 0..plan.hosts.len();
        let get_stalls =
            |index| self.measurements.get(&index).map(|machine| machine.stalls.clone()).unwrap_or_default();
        let machine_stalls: Vec<MachineStalls> = indices.clone().map(get_stalls).collect();
        let failovers = group_failovers(self.leader_changes.clone());
        let consumers = [
            ("server", &["server_user", "server_kernel"][..]),
            ("generator", &["generator_user", "generator_kernel"]),
            ("machine", &["machine_user", "machine_kernel"]),
            ("steal", &["machine_stolen"]),
        ];
        let describe_gap = |(duration_us, gap): &(u64, LocatedIncident)| {
            format!("{} ms in {}", duration_us / 1000, describe_incident(gap, &machine_stalls))
        };
        let event_times_us = scenario.client_events.iter().map(|event| scenario.get_time_us(event.at_s));
        let event_times_us = event_times_us.chain(plan.faults.iter().map(|fault| fault.start_us));
        let inputs = PhaseInputs { plan, machines: &self.measurements, phases: &self.phases, stalls: &machine_stalls };
        RegionFigures {
            machine_count: indices.len(),
            missing_machines: indices.filter(|index| !self.measurements.contains_key(index)).collect(),
            fault_target_count: plan.count_fault_targets(),
            rooms_per_fault_target: plan.fault_target_room_count,
            rooms_per_other_machine: plan.get_untargeted_room_count(),
            duration_s: scenario.duration_s,
            totals: self.totals.clone(),
            cpu_shares: consumers
                .into_iter()
                .filter_map(|(consumer, names)| Some((consumer, self.compute_cpu_share(plan, names, window)?)))
                .collect(),
            scheduling_stalls: StallFigures::new(machine_stalls.iter().map(|stalls| &stalls.scheduling)),
            disk_stalls: StallFigures::new(machine_stalls.iter().map(|stalls| &stalls.disk)),
            stalled_rooms: Attribution::new(self.stalls.iter(), &machine_stalls, end_us),
            stalled_probe_rooms: Attribution::new(
                self.stalls.iter().filter(|(_, stall)| stall.is_probe),
                &machine_stalls,
                end_us,
            ),
            healthy_stall_max_ms: self.stalls.iter().map(|(_, stall)| (stall.end_us - stall.start_us) / 1000).max(),
            unprovoked_failover_count: failovers.len(),
            unprovoked_failovers: Attribution::new(failovers.iter(), &machine_stalls, end_us),
            longest_gaps: self.gaps.iter().map(describe_gap).collect(),
            log_events: describe_logs(self.measurements.iter().map(|(index, machine)| (*index, &machine.log))),
            phases: PhaseTable::new(&inputs),
            event_times_s: event_times_us.map(|time_us| time_us as f64 / 1e6).collect(),
        }
    }
}

fn get_measured_window(scenario: &Scenario) -> Window {
    Window::from_us(scenario.get_warmup_end_us(), scenario.get_measurement_end_us())
}

impl StallFigures {
    fn new<'a>(machines: impl Iterator<Item = &'a StallTimes> + Clone) -> Self {
        Self {
            count: machines.clone().map(Vec::len).sum(),
            machine_count: machines.clone().filter(|times| !times.is_empty()).count(),
            max_ms: machines.flatten().map(|(start_us, end_us)| (end_us - start_us) / 1000).max().unwrap_or(0),
        }
    }
}

impl RegionReport {
    /// Reads the files of distinct machines of one run. A missing machine fails the report.
    pub fn merge_files(paths: &[PathBuf]) -> Result<Self> {
        let first = MachineResult::read(paths.first().context("there are no machine files to merge")?)?;
        let (plan, scenario) = (&first.plan, first.plan.run.parse_scenario()?);
        let (mut merged, window) = (MergedMachines::default(), get_measured_window(&scenario));
        for path in paths {
            let machine = MachineResult::read(path)?;
            ensure!(
                machine.plan == *plan && machine.measurements.run_id == first.measurements.run_id,
                "the scenario, hosts, options or start time of {} differ from the first file's",
                path.display()
            );
            merged.add_machine(machine, window)?;
        }
        let (timeline, region) = (merged.complete_timeline(plan, window), merged.compute_figures(plan, &scenario));
        let report = Report::new(&scenario, &plan.run.size, &timeline, merged.result);
        Ok(Self { report, region, machines: merged.measurements })
    }

    /// Returns an SVG image of the machines' time series.
    pub fn draw_plot(&self) -> Result<String> {
        plot::draw_plot(&self.machines, &self.region.event_times_s)
    }

    /// Returns those series as CSV, with a row for each machine and second.
    pub fn format_series(&self) -> String {
        plot::format_series(&self.machines)
    }

    fn format_rooms(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (Self { report, region, .. }, totals) = (self, &self.region.totals);
        let format_value = |value: Option<f64>| value.map_or("-".into(), |value| format!("{value:.0}"));
        let live_rooms = format_value(report.metrics.get("mean_live_rooms"));
        let frame_rate = format_value(report.metrics.get("delivered_frames").map(|count| count / region.duration_s));
        writeln!(
            formatter,
            "  live rooms {live_rooms}, frames delivered a second {frame_rate}, violations {}",
            report.violation_count
        )?;
        for fault in &report.faults {
            let names = [
                "affected_rooms",
                "affected_probe_rooms",
                "failover_stall_p50_ms",
                "failover_stall_p99_ms",
                "failover_stall_max_ms",
            ];
            let [rooms, probes, p50, p99, max] = names.map(|name| format_value(fault.metrics.get(name)));
            write!(formatter, "  {} hit {rooms} rooms: stall p50 {p50} ms, p99 {p99} ms", fault.kind)?;
            writeln!(formatter, " in {probes} probe rooms; max of any room {max} ms")?;
        }
        for event in &report.client_events {
            writeln!(
                formatter,
                "  {}: catch-up p99 {} ms",
                event.kind,
                format_value(event.metrics.get("catch_up_p99_ms"))
            )?;
        }
        for (name, attribution) in [("rooms", &region.stalled_rooms), ("probe_rooms", &region.stalled_probe_rooms)] {
            let [stalled_count, count] = ["stalled", "healthy"].map(|prefix| totals.get(&format!("{prefix}_{name}")));
            if count > 0 {
                let (percent, name) = (100.0 * (1.0 - stalled_count as f64 / count as f64), name.replace('_', " "));
                writeln!(formatter, "  healthy {name} never stalled over 100 ms: {percent:.3}% of {count}")?;
                writeln!(formatter, "    the other {stalled_count}: {attribution}")?;
            }
        }
        writeln!(
            formatter,
            "  healthy rooms that only waited over 100 ms for a player's link: {}",
            totals.get("delayed_rooms")
        )?;
        if let Some(stall_ms) = region.healthy_stall_max_ms {
            writeln!(formatter, "  longest gap of a healthy room: {stall_ms} ms")?;
        }
        let (failover_count, room_count) = (region.unprovoked_failover_count, totals.get("unprovoked_leader_changes"));
        writeln!(formatter, "  unprovoked failovers, without returns: {failover_count}, of {room_count} rooms")?;
        writeln!(formatter, "    {}", region.unprovoked_failovers)?;
        let names = ["false_suspicions", "leadership_transfers", "replica_replacements", "refused_rooms"];
        writeln!(
            formatter,
            "  {}",
            names.map(|name| format!("{} {}", name.replace('_', " "), totals.get(name))).join(", ")
        )
    }

    fn format_machines(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let region = &self.region;
        for (name, Spread { median, max, max_machine_index }) in &region.cpu_shares {
            let (median, max) = (100.0 * median, 100.0 * max);
            writeln!(formatter, "  CPU, {name}: median {median:.1}%, max {max:.1}% on machine {max_machine_index}")?;
        }
        let [lateness_ms, stop_ms] = ["tick_lateness_p99_ms", "load_generator_stop_max_ms"]
            .map(|name| self.report.metrics.get(name).unwrap_or(0.0));
        writeln!(formatter, "  generator lateness: p99 {lateness_ms:.1} ms, longest stop {stop_ms:.0} ms")?;
        for (name, stalls) in [("scheduling", &region.scheduling_stalls), ("disk", &region.disk_stalls)] {
            let (StallFigures { count, machine_count, max_ms }, min_ms) = (stalls, MIN_STALL_US / 1000);
            writeln!(
                formatter,
                "  {name} stalls over {min_ms} ms: {count} on {machine_count} machines, max {max_ms} ms"
            )?;
        }
        Ok(())
    }

    fn format_traffic(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let totals = &self.region.totals;
        let get_traffic = |prefix: &str| ["datagrams", "bytes"].map(|unit| totals.get(&format!("{prefix}_{unit}")));
        let [sent, received, remote] = ["client_sent", "client_received", "remote_player"].map(get_traffic);
        let mut rows = vec![
            ("between servers, across the network".to_owned(), get_traffic("peer_sent")),
            ("of players, across the network".to_owned(), remote),
            (
                "of players, within a machine".to_owned(),
                [0, 1].map(|unit| (sent[unit] + received[unit]).saturating_sub(remote[unit])),
            ),
        ];
        for name in totals.iter_interface_names() {
            let [packet_count, kilobyte_count] =
                ["packets", "kilobytes"].map(|unit| totals.get(&format!("{INTERFACE_PREFIX}{name}.sent_{unit}")));
            rows.push((format!("sent on {name}, with headers"), [packet_count, 1000 * kilobyte_count]));
        }
        rows.into_iter().try_for_each(|(label, traffic)| {
            let [datagram_rate, byte_rate] = traffic.map(|count| count as f64 / self.region.duration_s);
            writeln!(formatter, "  traffic {label}: {datagram_rate:.0} datagrams/s, {:.2} MB/s", byte_rate / 1e6)
        })
    }
}

impl fmt::Display for RegionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let region = &self.region;
        writeln!(formatter, "{}\n", self.report)?;
        writeln!(
            formatter,
            "{} machines: {} fault targets with {} rooms each, the others with {}",
            region.machine_count,
            region.fault_target_count,
            region.rooms_per_fault_target,
            region.rooms_per_other_machine
        )?;
        if !region.missing_machines.is_empty() {
            writeln!(formatter, "  missing machines: {:?}", region.missing_machines)?;
        }
        self.format_rooms(formatter)?;
        self.format_machines(formatter)?;
        self.format_traffic(formatter)?;
        for (title, lines) in
            [("The longest gaps between frames", &region.longest_gaps), ("The servers' logs", &region.log_events)]
        {
            writeln!(formatter, "\n{title}:")?;
            lines.iter().try_for_each(|line| writeln!(formatter, "  {line}"))?;
        }
        write!(formatter, "\n{}", region.phases)
    }
}

//! One report from the files of all machines.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use framelog_record::{Report, ShardResult, Timeline};
use serde::Serialize;

use super::RegionPlan;
use super::attribution::{Attribution, LocatedIncident, group_failovers};
use super::counters::{Counters, INTERFACE_PREFIX};
use super::machine_result::{MachineResult, Measurements};
use super::stall_probes::{MIN_STALL_US, MachineStalls, StallTimes};

/// The checker's report, and what only a region test measures.
#[derive(Serialize)]
pub struct RegionReport {
    #[serde(flatten)]
    pub report: Report,
    region: RegionFigures,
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
    totals: Counters,
    stalls: Vec<LocatedIncident>,
    leader_changes: Vec<LocatedIncident>,
}

impl MergedMachines {
    fn add_machine(&mut self, machine: MachineResult) -> Result<()> {
        let MachineResult { machine_index, measurements, result, incidents, .. } = machine;
        self.totals.merge(&measurements.counters);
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
    fn complete_timeline(&self, plan: &RegionPlan) -> Timeline {
        let mut timeline = plan.build_timeline();
        timeline.false_suspicion_count = Some(self.totals.get("false_suspicions"));
        for (index, server) in timeline.servers.iter_mut().enumerate() {
            let Some(machine) = self.measurements.get(&index) else {
                timeline.harness_failures.push(format!("the file of machine {index} is missing"));
                continue;
            };
            server.cpu_time_us = Some(machine.counters.get("server_cpu_us"));
            server.rss_samples = vec![(0, machine.max_server_rss_bytes)];
            server.unplanned_exits = machine.unplanned_exits.clone();
            timeline
                .harness_failures
                .extend(machine.harness_failures.iter().map(|failure| format!("machine {index}: {failure}")));
        }
        timeline
    }

    fn compute_cpu_share(&self, plan: &RegionPlan, consumer: &str) -> Option<Spread> {
        let machines = self.measurements.iter().filter(|(index, _)| plan.find_fault(**index).is_none());
        let get_share = |counters: &Counters| {
            counters.get(&format!("{consumer}_cpu_us")) as f64 / counters.get("total_cpu_us").max(1) as f64
        };
        let mut shares = Vec::from_iter(machines.map(|(index, machine)| (get_share(&machine.counters), *index)));
        shares.sort_by(|left, right| left.0.total_cmp(&right.0));
        let &(max, max_machine_index) = shares.last()?;
        Some(Spread { median: shares[shares.len() / 2].0, max, max_machine_index })
    }

    fn compute_figures(&self, plan: &RegionPlan, duration_s: f64, end_us: u64) -> RegionFigures {
        let indices = 0..plan.hosts.len();
        let get_stalls =
            |index| self.measurements.get(&index).map(|machine| machine.stalls.clone()).unwrap_or_default();
        let machine_stalls: Vec<MachineStalls> = indices.clone().map(get_stalls).collect();
        let failovers = group_failovers(self.leader_changes.clone());
        let consumers = ["server", "generator", "machine", "steal"].into_iter();
        RegionFigures {
            machine_count: indices.len(),
            missing_machines: indices.filter(|index| !self.measurements.contains_key(index)).collect(),
            fault_target_count: plan.count_fault_targets(),
            rooms_per_fault_target: plan.fault_target_room_count,
            rooms_per_other_machine: plan.get_untargeted_room_count(),
            duration_s,
            totals: self.totals.clone(),
            cpu_shares: consumers.filter_map(|name| Some((name, self.compute_cpu_share(plan, name)?))).collect(),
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
        }
    }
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
        let (mut merged, mut first_plan) = (MergedMachines::default(), None);
        for path in paths {
            let machine = MachineResult::read(path)?;
            ensure!(
                *first_plan.get_or_insert_with(|| machine.plan.clone()) == machine.plan,
                "the scenario, hosts, options or start time of {} differ from the first file's",
                path.display()
            );
            merged.add_machine(machine)?;
        }
        let plan = first_plan.context("there are no machine files to merge")?;
        let (scenario, timeline) = (plan.run.parse_scenario()?, merged.complete_timeline(&plan));
        let region = merged.compute_figures(&plan, scenario.duration_s, scenario.get_measurement_end_us());
        Ok(Self { report: Report::new(&scenario, &plan.run.size, &timeline, merged.result), region })
    }

    fn format_rooms(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (Self { report, region }, totals) = (self, &self.region.totals);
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
            let traffic = ["packets", "bytes"].map(|unit| totals.get(&format!("{INTERFACE_PREFIX}{name}.sent_{unit}")));
            rows.push((format!("sent on {name}, with headers"), traffic));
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
        self.format_traffic(formatter)
    }
}

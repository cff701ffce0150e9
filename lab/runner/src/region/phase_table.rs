//! Where the time of each phase went. docs/internals/scale.md defines the columns.

use std::collections::BTreeMap;
use std::fmt;

use framelog_record::{PhaseKind, PhaseSamples};
use serde::Serialize;

use super::RegionPlan;
use super::attribution::describe_incident;
use super::machine_result::Measurements;
use super::plot::get_percentile;
use super::series::{MachineSeries, Window};
use super::stall_probes::MachineStalls;

/// A machine differs from the median one if a figure of it is this many times as high.
const DIFFERENCE_FACTOR: f64 = 1.5;
/// Smaller shares of stolen time and of waiting for a CPU do not explain a delay.
const MIN_EXPLAINING_SHARE: f64 = 0.05;
/// The silence that shows a failure at the earliest: one interval of the heartbeats.
const HEARTBEAT_INTERVAL_MS: f64 = 10.0;

#[derive(Serialize)]
pub(super) struct PhaseTable {
    /// Between two machines before the load, and of a small sync under it. Each is the median machine's median.
    round_trip_ms: f64,
    sync_ms: f64,
    rows: Vec<PhaseRow>,
}

#[derive(Serialize)]
struct PhaseRow {
    name: String,
    /// The least time until the last machine has finished, and how it is counted.
    limit_ms: f64,
    limit_method: &'static str,
    /// When 50%, 90% and all of the machines had finished.
    finish_ms: [f64; 3],
    requests: Option<RequestFigures>,
    split: TimeSplit,
    /// In a failover, the median time until a successor suspected the target.
    detection_ms: Option<f64>,
    tail_cause: String,
}

#[derive(Serialize)]
struct RequestFigures {
    count: u64,
    unfinished_count: u64,
    /// The median and the 99th percentile.
    limit_ms: [f64; 2],
    /// Those, the 90th percentile between them, and the maximum.
    duration_ms: [f64; 4],
    slowest: String,
}

/// Mean shares over some machines.
#[derive(Clone, Copy, Serialize)]
struct TimeSplit {
    /// Of the node threads' time: in user space, in the kernel, waiting for a CPU, and asleep until input or a timer.
    node_shares: [f64; 4],
    /// The share of the time in which a sync of a node's batch was in progress, on the WAL's thread.
    syncing_share: f64,
    /// Of all CPUs' time: the server, the load generator, the rest, stolen and idle.
    machine_shares: [f64; 5],
}

impl TimeSplit {
    fn measure(machines: &[&MachineSeries], thread_count: u16, window: Window) -> Self {
        let compute_mean = |get_share: &dyn Fn(&MachineSeries) -> f64| {
            machines.iter().map(|series| get_share(series)).sum::<f64>() / machines.len().max(1) as f64
        };
        let [computing, sending, runnable, syncing_share] =
            ["node_user_ms", "node_kernel_ms", "node_runnable_ms", "node_syncing_ms"]
                .map(|name| compute_mean(&|series| series.get_rate(name, window) / 1000.0 / f64::from(thread_count)));
        let [server, generator, stolen, idle] = [
            &["server_user", "server_kernel"][..],
            &["generator_user", "generator_kernel"],
            &["machine_stolen"],
            &["machine_idle"],
        ]
        .map(|names| compute_mean(&|series| series.get_cpu_share(names, window)));
        let rest =
            compute_mean(&|series| series.get_rest_share("user", window) + series.get_rest_share("kernel", window));
        Self {
            node_shares: [computing, sending, runnable, (1.0 - computing - sending - runnable).max(0.0)],
            syncing_share,
            machine_shares: [server, generator, rest, stolen, idle],
        }
    }
}

/// What the rows are computed from. The maps and `stalls` are indexed by machine.
pub(super) struct PhaseInputs<'a> {
    pub plan: &'a RegionPlan,
    pub machines: &'a BTreeMap<usize, Measurements>,
    pub phases: &'a BTreeMap<usize, Vec<PhaseSamples>>,
    pub stalls: &'a [MachineStalls],
}

impl PhaseTable {
    pub fn new(inputs: &PhaseInputs) -> Self {
        let compute_median_ms = |get_time_us: fn(&Measurements) -> u64| {
            compute_median(inputs.machines.values().map(|machine| get_time_us(machine) as f64 / 1e3))
        };
        let round_trip_ms = compute_median_ms(|machine| machine.round_trip_us);
        let sync_ms = compute_median_ms(|machine| machine.stalls.sync_us);
        let mut merged_phases = Vec::new();
        inputs.phases.values().flatten().for_each(|phase| PhaseSamples::merge_into(&mut merged_phases, phase.clone()));
        let rows = merged_phases.iter().map(|phase| inputs.compute_row(phase, round_trip_ms, sync_ms));
        Self {
            round_trip_ms,
            sync_ms,
            rows: [inputs.compute_start_row(round_trip_ms + sync_ms)].into_iter().chain(rows).collect(),
        }
    }
}

fn compute_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

/// Returns when 50%, 90% and all of the machines had finished, and the index of the last.
fn rank_machines(finish_times_ms: impl Iterator<Item = (usize, f64)>) -> ([f64; 3], usize) {
    let mut times = Vec::from_iter(finish_times_ms);
    times.sort_by(|left, right| left.1.total_cmp(&right.1));
    ([50, 90, 100].map(|percent| get_percentile(&times, percent).1), get_percentile(&times, 100).0)
}

impl PhaseInputs<'_> {
    fn compute_start_row(&self, commit_ms: f64) -> PhaseRow {
        let get_ready_ms = |machine: &Measurements| {
            1e3 * (machine.ready_s.unwrap_or(machine.series.get_end_s()) - machine.server_start_s)
        };
        let (finish_ms, last_index) =
            rank_machines(self.machines.iter().map(|(index, machine)| (*index, get_ready_ms(machine))));
        let start_s = self.machines[&last_index].server_start_s;
        let [window, whole_window] = [1, 2].map(|index| Window { start_s, end_s: start_s + finish_ms[index] / 1e3 });
        let unready_count = self.machines.values().filter(|machine| machine.ready_s.is_none()).count();
        PhaseRow {
            name: if unready_count == 0 { "start".into() } else { format!("start ({unready_count} never ready)") },
            limit_ms: 3.0 * commit_ms,
            limit_method: "3 commits: the founding, an election, the joins",
            finish_ms,
            requests: None,
            split: self.measure_split(self.machines.keys(), window),
            detection_ms: None,
            tail_cause: self.explain_tail(last_index, whole_window),
        }
    }

    fn compute_row(&self, phase: &PhaseSamples, round_trip_ms: f64, sync_ms: f64) -> PhaseRow {
        let commit_ms = round_trip_ms + sync_ms;
        let (name, server_ms, limit_method) = match phase.kind {
            PhaseKind::Creation => {
                ("ramp-up: creations".into(), 2.0 * commit_ms, "the schedule; 2 commits: the registry's, the room's")
            }
            PhaseKind::Join => ("ramp-up: joins".into(), commit_ms, "the schedule; the player's round trip, 1 commit"),
            PhaseKind::Frame => (
                "frame (a machine's p99)".into(),
                commit_ms + round_trip_ms,
                "the player's round trip and one between machines, 1 commit",
            ),
            PhaseKind::Failover { fault_index } => (
                format!("failover: {}", self.plan.faults[fault_index].kind),
                HEARTBEAT_INTERVAL_MS + 2.0 * commit_ms,
                "1 missed heartbeat; 2 commits: the vote, a frame",
            ),
            PhaseKind::CatchUp { event_index } => {
                (format!("catch-up: event {event_index}"), 0.0, "the schedule; the player's round trip")
            }
            PhaseKind::End => ("ends of matches".into(), commit_ms, "the schedule; 1 commit, the player's downlink"),
        };
        let convert_to_ms = |time_us: Option<u64>| time_us.unwrap_or(0) as f64 / 1e3;
        let limit_ms =
            [50, 99].map(|percent| server_ms + convert_to_ms(phase.link_duration_us.get_percentile(percent)));
        let machine_phases = BTreeMap::from_iter(
            self.phases
                .iter()
                .filter_map(|(index, phases)| Some((*index, phases.iter().find(|other| other.kind == phase.kind)?))),
        );
        // Frames have no common end, so a machine counts with its slowest 1%.
        let is_frame = phase.kind == PhaseKind::Frame;
        let get_finish_ms = |machine: &PhaseSamples| {
            convert_to_ms(if is_frame {
                machine.duration_us.get_percentile(99)
            } else {
                Some(machine.end_us - phase.start_us)
            })
        };
        // A failover is the work of the successors, and not of the players' machines.
        let successors = phase.successor_ends_us.iter();
        let (finish_ms, last_index) = match phase.successor_ends_us.is_empty() {
            true => rank_machines(machine_phases.iter().map(|(index, phase)| (*index, get_finish_ms(phase)))),
            false => rank_machines(successors.map(|(index, end_us)| (*index, (end_us - phase.start_us) as f64 / 1e3))),
        };
        let whole_window = Window::from_us(phase.start_us, phase.end_us);
        let window = if is_frame {
            whole_window
        } else {
            Window { end_s: whole_window.start_s + finish_ms[1] / 1e3, ..whole_window }
        };
        let (slowest_index, slowest_phase) =
            machine_phases.iter().max_by_key(|(_, phase)| phase.duration_us.get_max()).expect("a phase has a request");
        let (split, detection_ms) = match phase.kind {
            PhaseKind::Failover { fault_index } => {
                (self.measure_split(phase.successor_ends_us.keys(), window), self.find_detection_ms(phase, fault_index))
            }
            _ => (self.measure_split(self.machines.keys(), window), None),
        };
        PhaseRow {
            name,
            limit_ms: if is_frame {
                limit_ms[1]
            } else {
                server_ms + convert_to_ms(Some(phase.link_end_us - phase.start_us))
            },
            limit_method,
            finish_ms,
            requests: Some(RequestFigures {
                count: phase.duration_us.get_count(),
                unfinished_count: phase.unfinished_count,
                limit_ms,
                duration_ms: [50, 90, 99, 100].map(|percent| convert_to_ms(phase.duration_us.get_percentile(percent))),
                slowest: describe_incident(&(*slowest_index, slowest_phase.slowest.clone()), self.stalls),
            }),
            split,
            detection_ms,
            tail_cause: self.explain_tail(last_index, whole_window),
        }
    }

    fn find_detection_ms(&self, phase: &PhaseSamples, fault_index: usize) -> Option<f64> {
        let (targets, start_s) = (&self.plan.faults[fault_index].targets, phase.start_us as f64 / 1e6);
        let times_s = phase
            .successor_ends_us
            .keys()
            .filter_map(|index| self.machines.get(index)?.log.find_suspicion_s(targets, start_s));
        let mut delays_ms = times_s.map(|time_s| 1e3 * (time_s - start_s)).peekable();
        delays_ms.peek().is_some().then(|| compute_median(delays_ms))
    }

    fn measure_split<'a>(&self, indices: impl Iterator<Item = &'a usize>, window: Window) -> TimeSplit {
        let machines = Vec::from_iter(indices.filter_map(|index| Some(&self.machines.get(index)?.series)));
        TimeSplit::measure(&machines, self.plan.thread_count, window)
    }

    /// Names each figure in which the last machine exceeded the median one. Without any, it waited for others.
    fn explain_tail(&self, last_index: usize, window: Window) -> String {
        let Some(last) = self.machines.get(&last_index) else {
            return format!("machine {last_index}: its file is missing");
        };
        let thread_count = f64::from(self.plan.thread_count);
        let get_node_percent = |series: &MachineSeries, name: &str| series.get_rate(name, window) / 10.0 / thread_count;
        let min_percent = 100.0 * MIN_EXPLAINING_SHARE;
        type GetFigure<'a> = &'a dyn Fn(&MachineSeries) -> f64;
        let figures: [(&str, f64, GetFigure); 6] = [
            ("a slower machine, stolen %", min_percent, &|series| {
                100.0 * series.get_cpu_share(&["machine_stolen"], window)
            }),
            ("a slower disk, syncing %", min_percent, &|series| get_node_percent(series, "node_syncing_ms")),
            ("a full machine, nodes waiting for a CPU %", min_percent, &|series| {
                get_node_percent(series, "node_runnable_ms")
            }),
            ("more work, nodes busy %", min_percent, &|series| {
                get_node_percent(series, "node_user_ms") + get_node_percent(series, "node_kernel_ms")
            }),
            ("more work, registry ms/s", 10.0 * min_percent, &|series| {
                series.get_rate("registry_user_ms", window) + series.get_rate("registry_kernel_ms", window)
            }),
            ("more work, remote players' datagrams/s", 1000.0, &|series| {
                series.get_rate("remote_player_datagrams", window)
            }),
        ];
        let is_hit = |start_us: u64| (window.start_s..=window.end_s).contains(&(start_us as f64 / 1e6));
        let fault = self.plan.find_fault(last_index).filter(|fault| is_hit(fault.start_us));
        let mut causes = Vec::from_iter(fault.map(|fault| format!("the fault {}", fault.kind)));
        for (cause, min_value, get_figure) in figures {
            let value = get_figure(&last.series);
            let median = compute_median(self.machines.values().map(|machine| get_figure(&machine.series)));
            if value > min_value.max(DIFFERENCE_FACTOR * median) {
                causes.push(format!("{cause} {value:.0} against {median:.0}"));
            }
        }
        if causes.is_empty() {
            causes.push("like the median one, so it waited for others or for its players".into());
        }
        format!("machine {last_index}: {}", causes.join("; "))
    }
}

fn join_numbers(values: &[f64], factor: f64) -> String {
    let format_number = |value: f64| format!("{value:.*}", usize::from(value < 10.0 && factor == 1.0));
    Vec::from_iter(values.iter().map(|value| format_number(value * factor))).join(" / ")
}

/// A Markdown table, and a list of the slowest requests.
impl fmt::Display for PhaseTable {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { round_trip_ms, sync_ms, rows } = self;
        writeln!(
            formatter,
            "Times in ms. A commit is a round trip of {round_trip_ms:.2} and a sync of {sync_ms:.2}.\n"
        )?;
        writeln!(
            formatter,
            "| Phase | Limit, and what it counts | Machines: 50% / 90% / last | Requests | Their limit: p50 / p99 \
             | Their time: p50 / p90 / p99 / max | Node threads, %: computing / sending / waiting for a CPU / for input; \
             syncing | CPUs, %: server / generator / rest / stolen / idle | The last machine |\n{}|",
            "|---".repeat(9)
        )?;
        for row in rows {
            let PhaseRow { name, limit_ms, limit_method, finish_ms, requests, split, detection_ms, tail_cause } = row;
            write!(
                formatter,
                "| {name} | {}: {limit_method} | {} ",
                join_numbers(&[*limit_ms], 1.0),
                join_numbers(finish_ms, 1.0)
            )?;
            match requests {
                Some(RequestFigures { count, unfinished_count, limit_ms, duration_ms, .. }) => {
                    let unfinished =
                        if *unfinished_count > 0 { format!(", {unfinished_count} unfinished") } else { String::new() };
                    write!(
                        formatter,
                        "| {count}{unfinished} | {} | {}",
                        join_numbers(limit_ms, 1.0),
                        join_numbers(duration_ms, 1.0)
                    )?;
                }
                None => write!(formatter, "| | |")?,
            }
            if let Some(detection_ms) = detection_ms {
                write!(formatter, "; {detection_ms:.0} until the suspicion")?;
            }
            let [node_percents, machine_percents] =
                [&split.node_shares[..], &split.machine_shares].map(|shares| join_numbers(shares, 100.0));
            writeln!(
                formatter,
                " | {node_percents}; {:.0} | {machine_percents} | {tail_cause} |",
                100.0 * split.syncing_share
            )?;
        }
        writeln!(formatter, "\nThe slowest request of each phase:")?;
        let mut requests = rows.iter().filter_map(|row| Some((&row.name, row.requests.as_ref()?)));
        requests.try_for_each(|(name, requests)| writeln!(formatter, "  {name}: {}", requests.slowest))
    }
}

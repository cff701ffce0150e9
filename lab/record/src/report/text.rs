//! The report as text for a terminal.

use std::fmt::{self, Display, Formatter};

use super::{DisturbanceReport, Metrics, MissedLimit, Report};
use crate::{CauseCounts, FreezeResult, ViolationKind};

const LINE_WIDTH: usize = 116;

const SECTIONS: [(&str, &[&str]); 6] = [
    (
        "Matches",
        &["clean_match_share", "clean_link_match_share", "excess_freezes", "observed_matches", "observed_match_mean_s"],
    ),
    (
        "Rooms",
        &[
            "requested_rooms",
            "admitted_rooms",
            "unsupported_rooms",
            "completed_matches",
            "mean_live_rooms",
            "live_room_share_min",
            "creation_max_ms",
            "confirmed_frames",
            "knockouts",
        ],
    ),
    ("Checked", &["checked_frame_receipts", "checked_entry_receipts", "checked_state_hashes"]),
    (
        "Probe players",
        &[
            "probe_latency_p50_ms",
            "probe_latency_p99_ms",
            "probe_change_latency_p99_ms",
            "probe_freeze_share_max",
            "probe_missed_share_max",
            "frame_rate_ratio",
            "latency_drift_max_ms",
        ],
    ),
    (
        "All players",
        &[
            "stall_max_ms",
            "spectator_stall_max_ms",
            "missed_run_max_ms",
            "rollback_depth_mean_frames",
            "input_delay_mean_frames",
            "mix_freeze_vs_reference",
            "mix_missed_vs_reference",
            "join_p99_ms",
            "refusal_p99_ms",
            "catch_up_p99_ms",
            "rebind_gap_p99_ms",
            "uplink_bytes_per_player_s",
            "downlink_bytes_per_player_s",
        ],
    ),
    (
        "Servers",
        &[
            "rooms_per_core",
            "server_rss_max_mib",
            "server_rss_growth_max",
            "memory_growth_max",
            "unprovoked_failovers",
            "false_suspicions",
            "tick_lateness_p99_ms",
            "load_generator_stop_max_ms",
        ],
    ),
];

/// The heading, the metric and the scale of each column of the profile table.
const PROFILE_COLUMNS: [(&str, &str, f64); 11] = [
    ("players", "players", 1.0),
    ("clean %", "clean_match_share", 100.0),
    ("freeze %", "freeze_share", 100.0),
    ("delayed %", "delayed_input_share", 100.0),
    ("reference", "reference_freeze_share", 100.0),
    ("missed %", "missed_share", 100.0),
    ("reference", "reference_missed_share", 100.0),
    ("rollback p99", "rollback_depth_p99_frames", 1.0),
    ("mean delay", "input_delay_mean_frames", 1.0),
    ("latency p50", "latency_p50_ms", 1.0),
    ("latency p99", "latency_p99_ms", 1.0),
];

fn format_number(value: f64) -> String {
    match value.abs() {
        _ if value.fract() == 0.0 => format!("{value}"),
        10.0.. => format!("{value:.1}"),
        0.01.. => format!("{value:.3}"),
        _ => format!("{value:.6}"),
    }
}

/// Writes `heading` and then `name value` pairs on indented, wrapped lines.
fn write_section<'a>(
    formatter: &mut Formatter,
    heading: &str,
    figures: impl Iterator<Item = (&'a str, f64)>,
) -> fmt::Result {
    let mut column = LINE_WIDTH;
    write!(formatter, "{heading}")?;
    for (name, value) in figures {
        let figure = format!("  {name} {}", format_number(value));
        if column + figure.len() > LINE_WIDTH {
            writeln!(formatter)?;
            column = 0;
        }
        column += figure.len();
        formatter.write_str(&figure)?;
    }
    writeln!(formatter)
}

fn write_profile_row(formatter: &mut Formatter, name: &str, metrics: &Metrics) -> fmt::Result {
    write!(formatter, "  {name:<12}")?;
    for (_, metric_name, scale) in PROFILE_COLUMNS {
        write!(formatter, "{:>13}", metrics.get(metric_name).map_or("-".into(), |value| format_number(value * scale)))?;
    }
    writeln!(formatter)
}

impl Display for FreezeResult {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        for (heading, result) in [("Causes, all links", &self.all_links), ("Causes, clean links", &self.clean_links)] {
            if !result.causes.is_empty() {
                writeln!(formatter, "{heading:<21}      matches      freezes frozen ticks missed ticks")?;
            }
            for (cause, counts) in &result.causes {
                let CauseCounts { match_count, freeze_count, frozen_tick_count, missed_tick_count } = counts;
                write!(formatter, "  {:<19}", cause.to_string())?;
                let row = [match_count, freeze_count, frozen_tick_count, missed_tick_count];
                row.iter().try_for_each(|count| write!(formatter, "{count:>13}"))?;
                writeln!(formatter)?;
            }
        }
        self.longest.iter().try_for_each(|freeze| writeln!(formatter, "Freeze: {}", freeze.description))
    }
}

impl Display for DisturbanceReport {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let (kind, at_s) = (&self.kind, self.at_s);
        let heading = match self.expect {
            Some(expect) => format!(
                "Fault at {at_s:.2} s: {kind} on servers {:?}, expect {}",
                self.targets,
                format!("{expect:?}").to_lowercase()
            ),
            None => format!("Client event at {at_s:.2} s: {kind}"),
        };
        write_section(formatter, &heading, self.metrics.iter())
    }
}

impl Display for MissedLimit {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let value = self.value.map_or("could not be measured".into(), |value| format!("is {}", format_number(value)));
        write!(formatter, "{} {value}; the limit is {}", self.name, format_number(self.limit))
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        writeln!(formatter, "Scenario {}, seed {}", self.scenario, self.seed)?;
        let select_figures =
            |names: Vec<&'static str>| names.into_iter().filter_map(|name| Some((name, self.metrics.get(name)?)));
        for (heading, names) in SECTIONS {
            write_section(formatter, heading, select_figures(names.into()))?;
        }
        write!(formatter, "{:<14}", "Profiles")?;
        PROFILE_COLUMNS.iter().try_for_each(|(heading, ..)| write!(formatter, "{heading:>13}"))?;
        writeln!(formatter)?;
        self.profiles.iter().try_for_each(|(name, metrics)| write_profile_row(formatter, name, metrics))?;
        self.freezes.fmt(formatter)?;
        self.client_events.iter().chain(&self.faults).try_for_each(|report| report.fmt(formatter))?;
        write_section(formatter, "Violations", select_figures(ViolationKind::TABLE.map(|(_, name)| name).into()))?;
        for (kind, name) in ViolationKind::TABLE {
            let mut messages = self.violations.get(&kind).into_iter().flat_map(|list| &list.messages);
            messages.try_for_each(|message| writeln!(formatter, "  {name}: {message}"))?;
        }
        self.longest_stalls.iter().try_for_each(|stall| writeln!(formatter, "Stall: {stall}"))?;
        if !self.inapplicable_limits.is_empty() {
            writeln!(formatter, "Nothing to measure for: {}", self.inapplicable_limits.join(", "))?;
        }
        self.missed_targets.iter().try_for_each(|target| writeln!(formatter, "Missed target: {target}"))?;
        self.missed_gates.iter().try_for_each(|gate| writeln!(formatter, "Missed gate: {gate}"))?;
        if self.void {
            writeln!(
                formatter,
                "Void as a speed measurement: the load generator was over 2 ms late at p99, or stopped for over 300 ms"
            )?;
        }
        write!(formatter, "{}", if self.passed { "PASSED: every gate held" } else { "FAILED" })
    }
}

//! The `pass` table: limits on the metrics of a report.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Every metric that a report can hold.
pub const METRIC_NAMES: &[&str] = &[
    "conflicting_frames",
    "altered_inputs",
    "gaps_or_reorders",
    "minority_confirmations",
    "lost_confirmed_frames",
    "state_hash_mismatches",
    "seat_violations",
    "command_violations",
    "unexplained_room_losses",
    "unanswered_joins",
    "unplanned_server_exits",
    "probe_freeze_share_max",
    "probe_missed_share_max",
    "probe_latency_p99_ms",
    "failover_stall_max_ms",
    "failover_stall_p99_ms",
    "failover_recovery_max_ms",
    "freeze_vs_reference_max",
    "missed_vs_reference_max",
    "bystander_p99_increase_ms",
    "bystander_stall_max_ms",
    "roommate_p99_increase_ms",
    "catch_up_p99_ms",
    "catch_up_max_ms",
    "resume_p99_ms",
    "resume_max_ms",
    "latency_recovery_max_ms",
    "abort_notice_max_ms",
    "join_p99_ms",
    "refusal_p99_ms",
    "rebind_gap_p99_ms",
    "admitted_share_min",
    "matches_completed_share_min",
    "latency_drift_max_ms",
    "memory_growth_max",
    "confirmed_frames",
    "rooms_per_core",
    "server_rss_max_mib",
    "server_rss_growth_max",
    "uplink_bytes_per_player_s",
    "downlink_bytes_per_player_s",
    "rollback_depth_p99_frames",
    "failover_freeze_count",
    "failover_missed_count",
    "unprovoked_failovers",
    "prediction_window_violations",
    "harness_failures",
    "stall_max_ms",
    "spectator_stall_max_ms",
    "probe_stall_max_ms",
    "roommate_stall_max_ms",
    "failover_stall_p50_ms",
    "affected_rooms",
    "affected_probe_rooms",
    "false_suspicions",
    "probe_latency_p50_ms",
    "probe_change_latency_p99_ms",
    "latency_p50_ms",
    "latency_p99_ms",
    "players",
    "online_ticks",
    "freeze_share",
    "missed_share",
    "missed_run_max_ms",
    "missed_changed_share",
    "delayed_input_share",
    "input_delay_mean_frames",
    "reference_freeze_share",
    "reference_missed_share",
    "mix_freeze_vs_reference",
    "mix_missed_vs_reference",
    "clean_match_share",
    "clean_link_match_share",
    "observed_matches",
    "observed_match_mean_s",
    "excess_freezes",
    "rollback_depth_mean_frames",
    "frame_rate_ratio",
    "tick_lateness_p99_ms",
    "load_generator_stop_max_ms",
    "creation_p99_ms",
    "creation_max_ms",
    "live_room_share_min",
    "mean_live_rooms",
    "requested_rooms",
    "admitted_rooms",
    "unsupported_rooms",
    "completed_matches",
    "delivered_frames",
    "checked_frame_receipts",
    "checked_entry_receipts",
    "checked_state_hashes",
    "knockouts",
];

/// Limits by name. A limit is an upper bound, unless its name ends in `_min`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pass {
    pub gate: BTreeMap<String, f64>,
    pub target: BTreeMap<String, f64>,
}

impl Pass {
    /// Returns the profile, if any, and the metric that `limit_name` bounds. Its form is `[PROFILE.]METRIC[_min]`.
    pub fn parse_limit_name(limit_name: &str) -> Option<(Option<&str>, &'static str)> {
        let (profile_name, name) =
            limit_name.rsplit_once('.').map_or((None, limit_name), |(profile_name, name)| (Some(profile_name), name));
        let find_name = |name: &str| METRIC_NAMES.iter().copied().find(|metric_name| *metric_name == name);
        Some((profile_name, find_name(name).or_else(|| find_name(name.strip_suffix("_min")?))?))
    }

    pub fn is_within_limit(limit_name: &str, limit: f64, value: f64) -> bool {
        if limit_name.ends_with("_min") { value >= limit } else { value <= limit }
    }
}

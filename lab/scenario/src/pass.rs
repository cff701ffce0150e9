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
    "uplink_bytes_per_player_s",
    "downlink_bytes_per_player_s",
    "rollback_depth_p99_frames",
    "failover_freeze_count",
    "failover_missed_count",
    "unprovoked_failovers",
];

/// Limits by name. A limit is an upper bound, unless its name ends in `_min`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pass {
    pub gate: BTreeMap<String, f64>,
    pub target: BTreeMap<String, f64>,
}

impl Pass {
    /// Returns the metric that `limit_name` bounds: the one of that name, or `rooms_per_core` for `rooms_per_core_min`.
    pub fn find_metric_name(limit_name: &str) -> Option<&'static str> {
        let find_name = |name: &str| METRIC_NAMES.iter().copied().find(|metric_name| *metric_name == name);
        find_name(limit_name).or_else(|| find_name(limit_name.strip_suffix("_min")?))
    }

    pub fn is_within_limit(limit_name: &str, limit: f64, value: f64) -> bool {
        if limit_name.ends_with("_min") { value >= limit } else { value <= limit }
    }
}

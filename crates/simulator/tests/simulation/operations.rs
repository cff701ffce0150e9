//! Planned changes of the cluster end no match and cause no noticeable stall.

use crate::{ROOM_COUNT, assert_metric_at_most, get_metric, simulate_faults};

#[test]
fn a_rolling_restart_with_empty_disks_ends_no_match() {
    for server_count in [3, 5] {
        let faults = r#"{ at_s = 1, kind = "rolling_restart", target = "all", expect = "failover", batch_interval_s = 3, grace_s = 2, restart_after_s = 0.2, disk = "empty" }"#;
        let outcome = simulate_faults(server_count, 3 * server_count as u32 + 1, faults);
        assert_eq!(outcome.report.faults.len(), server_count);
        assert_eq!(get_metric(&outcome, "completed_matches"), ROOM_COUNT as f64);
        assert_metric_at_most(&outcome, "failover_stall_max_ms", 50.0);
    }
}

#[test]
fn an_added_server_takes_the_replicas_of_a_removed_one() {
    let faults = r#"
        { at_s = 0.5, kind = "add_servers", target = "spares" },
        { at_s = 1, kind = "auxiliary_outage", target = "auxiliary", duration_s = 1 },
        { at_s = 3, kind = "remove_servers", target = "zone:0", expect = "failover", grace_s = 5 }"#;
    let outcome = simulate_faults(3, 6, faults);
    assert_eq!(outcome.servers.0[3].replica_count, ROOM_COUNT);
    assert_eq!(outcome.servers.0[0].replica_count, 0);
    assert_metric_at_most(&outcome, "failover_stall_max_ms", 50.0);
}

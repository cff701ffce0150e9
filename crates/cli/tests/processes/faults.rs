//! Each kind of server fault, under the checker.

use framelog_record::Report;
use framelog_runner::{RunOptions, run_scenario};
use framelog_scenario::Scenario;

use crate::support::{PROGRAM, assert_all_matches_completed, build_scenario_text};

/// Runs `faults`, which are the fields of inline tables, and asserts that every match survives with one history.
fn run_faults(size_fields: &str, duration_s: f64, faults: &[&str]) -> Report {
    let tables: Vec<String> = faults.iter().map(|fields| format!("{{ {fields} }}")).collect();
    let text = format!("faults = [{}]\n{}", tables.join(", "), build_scenario_text(size_fields, duration_s, ""));
    let report = run_scenario(&RunOptions::new(PROGRAM, Scenario::parse(&text).unwrap()), |_| {}).unwrap();
    assert_all_matches_completed(&report);
    assert!(report.faults.len() >= faults.len(), "{report}");
    report
}

fn get_fault_metric(report: &Report, name: &str) -> f64 {
    report.faults[0].metrics.get(name).unwrap_or_else(|| panic!("the first fault has no {name}:\n{report}"))
}

/// Asserts that the first fault hit a leader, and that its rooms went on before the fault healed after `duration_ms`.
fn assert_failover(report: &Report, duration_ms: f64) {
    assert!(get_fault_metric(report, "affected_rooms") > 0.0, "{report}");
    assert!(get_fault_metric(report, "failover_stall_max_ms") < duration_ms, "{report}");
}

/// Asserts that inputs waited over `min_wait_ms` for their confirmation, and that rooms resumed after the first fault.
fn assert_pause(report: &Report, min_wait_ms: f64) {
    assert!(report.profiles["probe"].get("latency_p99_ms") > Some(min_wait_ms), "{report}");
    assert!(get_fault_metric(report, "resume_max_ms").is_finite(), "{report}");
}

#[test]
fn matches_survive_a_killed_leader() {
    let fault = "at_s = 1, kind = 'kill', target = 'busiest', expect = 'failover', restart_after_s = 3";
    assert_failover(&run_faults("servers = 3", 4.5, &[fault]), 3000.0);
}

#[test]
fn a_leader_stopped_for_two_seconds_confirms_nothing_new_on_waking() {
    let fault = "at_s = 1, kind = 'pause', target = 'busiest', expect = 'failover', duration_s = 2";
    let frozen_fault = fault.replace("at_s = 1", "at_s = 4, freeze_monotonic_clock = true");
    assert_failover(&run_faults("servers = 3", 6.5, &[fault, &frozen_fault]), 2000.0);
}

#[test]
fn rooms_pause_without_a_majority_and_resume_unchanged() {
    let fault = "at_s = 1, kind = 'pause', target = 'random:2', expect = 'pause', duration_s = 2";
    let report = run_faults("servers = 3", 4.0, &[fault]);
    assert_pause(&report, 1500.0);
}

#[test]
fn matches_survive_a_power_loss_of_all_servers() {
    let fault = "at_s = 1, kind = 'power_loss', target = 'all', expect = 'pause', restart_after_s = 1";
    let torn_fault = fault.replace("at_s = 1", "at_s = 6, disk = 'torn_tail'");
    let report = run_faults("servers = 3", 8.0, &[fault, &torn_fault]);
    assert_pause(&report, 900.0);
}

#[test]
fn a_server_rejoins_with_an_empty_old_or_failed_disk() {
    let common = "target = 'busiest', expect = 'degraded', restart_after_s = 0.5";
    let faults = [
        format!("at_s = 0.5, kind = 'power_loss', disk = 'empty', {common}"),
        format!("at_s = 4, kind = 'kill', disk = 'snapshot', snapshot_age_s = 1, {common}"),
        format!("at_s = 7.5, kind = 'disk_error', errno = 'EIO', duration_s = 0.5, {common}"),
    ];
    run_faults("servers = 3", 9.0, &faults.each_ref().map(String::as_str));
}

#[test]
fn rooms_leave_a_partitioned_leader() {
    let fault = "at_s = 1, kind = 'partition', target = 'busiest', expect = 'failover', duration_s = 3";
    assert_failover(&run_faults("servers = 3", 4.5, &[fault]), 3000.0);
}

#[test]
fn a_partition_of_all_servers_stops_confirmations() {
    let fault = "at_s = 1, kind = 'partition', target = 'all', expect = 'pause', duration_s = 2";
    let report = run_faults("servers = 3", 4.0, &[fault]);
    assert_pause(&report, 1500.0);
}

#[test]
fn slow_disks_on_all_servers_delay_confirmations() {
    let fault = "at_s = 1, kind = 'slow_disk', fsync_ms = 400, target = 'all', expect = 'pause', duration_s = 2";
    let report = run_faults("servers = 3", 4.0, &[fault]);
    assert_pause(&report, 300.0);
}

#[test]
fn gray_failures_cost_only_time() {
    let kinds = [
        "kind = 'partition', peer = 'clients'",
        "kind = 'partition', direction = 'outbound'",
        "kind = 'packet_loss', loss_probability = 0.3",
        "kind = 'delay_packets', delay_ms = 80",
        "kind = 'mtu_blackhole', mtu_bytes = 100",
        "kind = 'cpu_throttle', quota_ms = 10, period_ms = 100",
        "kind = 'clock_step', step_s = 3600",
    ];
    let faults = kinds.iter().zip(0..).map(|(kind, at_s)| {
        format!("at_s = {at_s}, {kind}, target = 'busiest', expect = 'degraded', duration_s = 0.8")
    });
    let faults: Vec<String> = faults.collect();
    run_faults("servers = 3", 7.5, &faults.iter().map(String::as_str).collect::<Vec<_>>());
}

#[test]
fn servers_are_added_removed_and_restarted_under_load() {
    let faults = [
        "at_s = 0, kind = 'add_servers', target = 'spares'",
        "at_s = 2, kind = 'remove_servers', target = 'busiest'",
        "at_s = 4, kind = 'rolling_restart', target = 'zone:0,1', batch_interval_s = 3, disk = 'empty'",
    ];
    run_faults("servers = 3, spare_servers = 3", 9.0, &faults);
}

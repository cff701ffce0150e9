//! The recovery rules, with each kind of disk.

use framelog_simulator::{RunOptions, run_scenario};

use crate::{ROOM_COUNT, assert_metric_at_most, create_scenario, get_metric, simulate_faults, simulate_scenario};

const DISKS: [&str; 4] =
    [r#"disk = "intact""#, r#"disk = "torn_tail""#, r#"disk = "empty""#, r#"disk = "snapshot", snapshot_age_s = 1.5"#];

fn format_power_loss(at_s: f64, target: &str, expect: &str, fields: &str) -> String {
    format!(r#"{{ at_s = {at_s}, kind = "power_loss", target = "{target}", expect = "{expect}", {fields} }},"#)
}

#[test]
fn a_restarted_server_rejoins_through_the_majority_and_covers_the_next_death() {
    for disk in DISKS {
        let faults = format_power_loss(1.0, "zone:0", "failover", &format!("restart_after_s = 0.5, {disk}"))
            + &format_power_loss(3.0, "zone:1", "failover", "");
        let outcome = simulate_faults(3, 5, &faults);
        assert_metric_at_most(&outcome, "failover_stall_max_ms", 150.0);
        assert_eq!(outcome.coverage.get_count("room.recoveries_by_all_replicas"), 0, "{disk}");
        assert_eq!(outcome.coverage.get_count("room.recoveries_by_majority"), 0, "{disk}");
    }
}

#[test]
fn rooms_spread_over_the_zones_again_after_a_zone_returns() {
    let faults = format_power_loss(1.0, "zone:0", "failover", "restart_after_s = 5")
        + &format_power_loss(10.0, "zone:1", "failover", r#"restart_after_s = 1, disk = "empty""#)
        + &format_power_loss(15.0, "zone:2", "failover", r#"restart_after_s = 1, disk = "empty""#);
    let mut scenario = create_scenario(6, 17, &faults);
    scenario.infrastructure.zones = 3;
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert!(outcome.report.passed && outcome.report.violation_count == 0, "{}", outcome.report);
    assert_metric_at_most(&outcome, "failover_stall_max_ms", 150.0);
}

#[test]
fn all_three_servers_recover_from_a_total_power_loss_with_one_disk_damaged() {
    for disk in DISKS {
        let faults = format_power_loss(1.0, "zone:0", "pause", &format!("restart_after_s = 1, {disk}"))
            + &format_power_loss(1.0, "zone:1,2", "pause", "restart_after_s = 1");
        let outcome = simulate_faults(3, 4, &faults);
        assert_metric_at_most(&outcome, "resume_max_ms", 1000.0);
        assert_eq!(outcome.coverage.get_count("room.recoveries_by_all_replicas"), ROOM_COUNT as u64, "{disk}");
    }
}

#[test]
fn two_servers_recover_when_one_of_two_killed_processes_restarts() {
    for (disk, downtime_s) in [(DISKS[0], 1), (DISKS[1], 1), (DISKS[0], 30)] {
        let faults = format_power_loss(1.0, "zone:0", "failover", "")
            + &format_power_loss(3.0, "zone:1", "pause", &format!("restart_after_s = {downtime_s}, {disk}"));
        let outcome = simulate_faults(3, 6 + downtime_s, &faults.replace("power_loss", "kill"));
        assert_metric_at_most(&outcome, "resume_max_ms", 1000.0);
        assert_eq!(outcome.coverage.get_count("room.recoveries_by_majority"), ROOM_COUNT as u64, "{disk}");
    }
}

#[test]
fn a_rebooted_server_beside_a_running_one_waits_for_the_third() {
    for disk in [DISKS[0], DISKS[1], DISKS[3]] {
        let faults = format_power_loss(1.0, "zone:0", "failover", "restart_after_s = 6")
            + &format_power_loss(3.0, "zone:1", "pause", &format!("restart_after_s = 1, {disk}"));
        let outcome = run_scenario(&create_scenario(3, 10, &faults), &RunOptions::default(), |_, _| {}).unwrap();
        assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
        assert_eq!(outcome.coverage.get_count("room.recoveries_by_majority"), 0, "{disk}");
        assert_eq!(outcome.coverage.get_count("room.recoveries_by_all_replicas"), ROOM_COUNT as u64, "{disk}");
        assert_eq!(get_metric(&outcome, "completed_matches"), ROOM_COUNT as f64);
    }
}

#[test]
fn two_logs_that_lack_committed_frames_wait_for_the_third() {
    // Server 0 falls behind, server 1 is rolled back, and only server 2 has all frames.
    let faults = format_power_loss(1.0, "zone:0", "failover", "restart_after_s = 2.5")
        + &format_power_loss(3.0, "zone:1", "pause", &format!("restart_after_s = 0.5, {}", DISKS[3]))
        + &format_power_loss(3.0, "zone:2", "pause", "restart_after_s = 3");
    let outcome = simulate_faults(3, 8, &faults);
    assert_eq!(outcome.coverage.get_count("room.recoveries_by_majority"), 0);
    assert_eq!(outcome.coverage.get_count("room.recoveries_by_all_replicas"), ROOM_COUNT as u64);
    assert_eq!(get_metric(&outcome, "completed_matches"), ROOM_COUNT as f64);
}

#[test]
fn clients_end_a_match_explicitly_when_every_disk_is_wiped() {
    let faults = format_power_loss(1.0, "all", "abort", r#"restart_after_s = 0.5, disk = "empty""#);
    let outcome = simulate_faults(3, 40, &faults);
    assert_eq!(get_metric(&outcome, "completed_matches"), 0.0);
    assert!(get_metric(&outcome, "abort_notice_max_ms") > 0.0);
}

#[test]
fn a_dead_replica_is_replaced_before_a_second_death() {
    let faults = format_power_loss(1.0, "zone:0", "failover", "") + &format_power_loss(7.0, "zone:1", "failover", "");
    let outcome = simulate_faults(4, 9, &faults);
    assert_metric_at_most(&outcome, "failover_stall_max_ms", 150.0);
    assert!(outcome.coverage.get_count("node.replacements") > 0);
}

#[test]
fn rooms_pause_without_a_majority_and_resume_unchanged() {
    for kind in [r#""pause""#, r#""pause", freeze_monotonic_clock = true"#, r#""partition", peer = "zone:2""#] {
        let faults = format!(
            r#"{{ at_s = 1, kind = "pause", target = "zone:0", expect = "failover", duration_s = 4 }},
               {{ at_s = 2, kind = {kind}, target = "zone:1", expect = "pause", duration_s = 2 }}"#
        );
        let outcome = simulate_faults(3, 6, &faults);
        assert_metric_at_most(&outcome, "resume_max_ms", 1000.0);
        assert_eq!(outcome.coverage.get_count("room.late_inputs"), 0, "{kind}");
        // A leader whose clock was frozen has seen no pause, so only the third server's rooms move their schedules.
        let rebased_count = if kind.contains("freeze") { outcome.servers.0[2].led_room_count } else { ROOM_COUNT };
        assert!(outcome.coverage.get_count("room.schedule_rebases") >= rebased_count as u64, "{kind}");
    }
}

#[test]
fn a_server_with_a_full_or_failing_disk_rejoins() {
    let faults = r#"
        { at_s = 1, kind = "disk_error", errno = "ENOSPC", target = "busiest", expect = "failover", duration_s = 2, restart_after_s = 0.5 },
        { at_s = 5, kind = "kill", target = "successor", expect = "failover" }"#;
    for errno in ["ENOSPC", "EIO"] {
        let outcome = simulate_faults(3, 7, &faults.replace("ENOSPC", errno));
        assert_metric_at_most(&outcome, "failover_stall_max_ms", 150.0);
        assert_eq!(outcome.coverage.get_count("disk.full_retries") > 0, errno == "ENOSPC");
    }
}

/// Server 0 falls behind, and `third_disk` and an old copy replace the two disks that have all frames.
fn format_two_damaged_disks(third_disk: &str) -> String {
    format_power_loss(1.0, "zone:0", "failover", "restart_after_s = 2.5")
        + &format_power_loss(3.0, "zone:1", "abort", &format!("restart_after_s = 0.5, {}", DISKS[3]))
        + &format_power_loss(3.0, "zone:2", "abort", &format!("restart_after_s = 0.5, {third_disk}"))
}

#[test]
fn clients_learn_of_a_lost_match_within_5_s_at_any_phase_of_the_periodic_search() {
    let measure_notice_ms = |at_s| {
        let format_loss = |target| format_power_loss(at_s, target, "abort", r#"restart_after_s = 0.1, disk = "empty""#);
        let outcome = simulate_faults(3, 14, &(format_loss("zone:1") + &format_loss("zone:2")));
        get_metric(&outcome, "abort_notice_max_ms")
    };
    let notices_ms = [1.0, 1.5, 2.0, 2.5, 3.0, 3.5].map(measure_notice_ms);
    assert!(notices_ms.iter().all(|notice_ms| (3000.0..=5000.0).contains(notice_ms)), "{notices_ms:?}");
}

#[test]
fn players_stop_a_recovery_by_all_servers_that_would_shorten_the_history() {
    for third_disk in [DISKS[2], DISKS[3]] {
        let outcome = simulate_faults(3, 40, &format_two_damaged_disks(third_disk));
        assert_eq!(outcome.coverage.get_count("room.lost"), ROOM_COUNT as u64, "{third_disk}");
        assert_eq!(outcome.coverage.get_count("room.recoveries_by_all_replicas"), 0, "{third_disk}");
        assert!(get_metric(&outcome, "abort_notice_max_ms") > 0.0);
    }
}

#[test]
fn former_members_that_return_together_with_old_disks_start_no_second_log() {
    let mut faults = String::new();
    for zone in 0..3 {
        let fields =
            format!(r#"restart_after_s = {}, disk = "snapshot", snapshot_age_s = {}"#, 15 - 5 * zone, 5 * zone + 1);
        faults += &format_power_loss(f64::from(2 + 5 * zone), &format!("zone:{zone}"), "failover", &fields);
    }
    let outcome = simulate_faults(6, 22, &faults);
    assert_eq!(outcome.coverage.get_count("room.recoveries_by_all_replicas"), 0);
}

#[test]
fn absent_players_do_not_outvote_one_that_has_frames_beyond_three_logs() {
    let mut scenario = create_scenario(3, 40, &format_two_damaged_disks(DISKS[3]));
    let event = r#"{"at_s": 2.9, "kind": "outage", "select": "seats:0,1", "fraction": 1, "absence_s": 4}"#;
    scenario.client_events.push(serde_json::from_str(event).unwrap());
    assert_eq!(simulate_scenario(&scenario).coverage.get_count("room.lost"), ROOM_COUNT as u64);
}

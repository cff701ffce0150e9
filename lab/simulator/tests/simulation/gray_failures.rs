//! A server that is impaired but not dead costs time at most, and loses its rooms to healthy ones.

use framelog_scenario::{GilbertElliott, Scenario};
use framelog_simulator::{RunOptions, RunOutcome, run_scenario};

use crate::{assert_metric_at_most, create_scenario, disable_deferral, get_metric, simulate_faults, simulate_scenario};

/// Impairs the busiest of four servers from 1 s until the measured time ends.
fn simulate_impairment(fields: &str) -> RunOutcome {
    simulate_faults(4, 8, &format!(r#"{{ at_s = 1, target = "busiest", expect = "degraded", {fields} }}"#))
}

#[track_caller]
fn assert_rooms_move_away(fields: &str, max_stall_ms: f64) {
    assert_rooms_moved(&simulate_impairment(fields), max_stall_ms);
}

#[track_caller]
fn assert_rooms_moved(outcome: &RunOutcome, max_stall_ms: f64) {
    let degraded_server = outcome.report.faults[0].targets[0];
    assert_eq!(outcome.servers.0[degraded_server].led_room_count, 0, "{}", outcome.report);
    assert_metric_at_most(outcome, "failover_stall_max_ms", max_stall_ms);
}

#[test]
fn rooms_leave_a_server_that_cannot_receive_from_its_peers() {
    assert_rooms_move_away(r#"kind = "partition", direction = "inbound""#, 300.0);
}

#[test]
fn rooms_leave_a_server_that_cannot_send_to_its_peers() {
    assert_rooms_move_away(r#"kind = "partition", direction = "outbound""#, 300.0);
}

#[test]
fn rooms_leave_a_leader_that_clients_cannot_reach() {
    for direction in ["inbound", "outbound", "both"] {
        assert_rooms_move_away(&format!(r#"kind = "partition", peer = "clients", direction = "{direction}""#), 300.0);
    }
}

#[test]
fn rooms_leave_a_server_with_a_slow_disk() {
    assert_rooms_move_away(r#"kind = "slow_disk", fsync_ms = 500"#, 50.0);
}

#[test]
fn rooms_leave_a_throttled_server() {
    assert_rooms_move_away(r#"kind = "cpu_throttle", quota_ms = 0.8, period_ms = 100"#, 300.0);
}

#[test]
fn rooms_leave_a_server_with_delayed_links() {
    assert_rooms_move_away(r#"kind = "delay_packets", delay_ms = 40"#, 300.0);
}

#[test]
fn rooms_leave_a_server_with_lossy_links() {
    assert_rooms_move_away(r#"kind = "packet_loss", loss_probability = 0.5"#, 300.0);
}

#[test]
fn rooms_leave_a_server_whose_large_packets_vanish() {
    assert_rooms_move_away(r#"kind = "mtu_blackhole", mtu_bytes = 200"#, 300.0);
}

#[test]
fn rooms_leave_a_server_through_which_no_frame_fits() {
    // Heartbeats fit, and no datagram with a frame does.
    let faults = r#"{ at_s = 1, target = "busiest", expect = "degraded", kind = "mtu_blackhole", mtu_bytes = 250 }"#;
    let mut scenario = create_scenario(4, 8, faults);
    let class = &mut scenario.room_classes[0];
    (class.input_bytes, class.input_changes_per_s) = (64.0.into(), 600.0.into());
    assert_rooms_moved(&simulate_scenario(&scenario), 300.0);
}

/// Returns a scenario in which each of four servers leads about six rooms.
fn create_loaded_scenario(duration_s: u32, faults: &str) -> Scenario {
    let mut scenario = create_scenario(4, duration_s, faults);
    scenario.size.single_machine.rooms = 24;
    scenario
}

fn simulate_without_violation(scenario: &Scenario) -> RunOutcome {
    let outcome = run_scenario(scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    outcome
}

#[test]
fn rooms_leave_a_leader_behind_a_full_queue_within_the_stall_limit() {
    for packets_per_s in [500, 800, 1100] {
        let fault = format!(
            "{{ at_s = 1, target = 'busiest', expect = 'degraded', kind = 'limit_link', link = {{ packets_per_s = {packets_per_s}, queue_ms = 500 }} }}"
        );
        assert_rooms_moved(&simulate_without_violation(&create_loaded_scenario(4, &fault)), 300.0);
    }
}

#[test]
fn rooms_leave_a_server_whose_path_to_its_players_is_congested_and_new_ones_avoid_it() {
    let faults = ["kind = 'delay_packets', delay_ms = 200", "kind = 'packet_loss', loss_probability = 0.2"].map(|fields| {
        format!("{{ at_s = 1, target = 'zone:0', expect = 'degraded', peer = 'clients', direction = 'outbound', {fields} }}")
    });
    let mut scenario = create_loaded_scenario(20, &faults.join(", "));
    scenario.rooms.load_curve = Default::default();
    (scenario.room_classes[0].match_length_s, scenario.room_classes[0].start_at_warmup) = (12.0.into(), false);
    let outcome = simulate_without_violation(&scenario);
    assert_eq!(outcome.servers.0[0].led_room_count, 0, "{}", outcome.servers);
}

#[test]
fn replicas_leave_a_server_that_keeps_falling_silent_before_another_one_dies() {
    for (duration_s, interval_s, count) in [(0.4, 1.2, 15), (0.15, 0.3, 60)] {
        let faults = format!(
            "{{ at_s = 1, target = 'zone:0', expect = 'failover', kind = 'partition', duration_s = {duration_s}, repeat_count = {count}, repeat_interval_s = {interval_s} }},
            {{ at_s = 16, target = 'zone:1', expect = 'failover', kind = 'power_loss' }}"
        );
        let outcome = simulate_faults(5, 20, &faults);
        assert_metric_at_most(&outcome, "stall_max_ms", 120.0);
    }
}

#[test]
fn a_server_that_keeps_falling_silent_leads_no_new_rooms() {
    let fault = "{ at_s = 1, target = 'zone:0', expect = 'failover', kind = 'partition', duration_s = 0.4, repeat_count = 24, repeat_interval_s = 1.2 }";
    let mut scenario = create_scenario(5, 30, fault);
    (scenario.size.single_machine.rooms, scenario.rooms.load_curve) = (24, Default::default());
    (scenario.room_classes[0].match_length_s, scenario.room_classes[0].start_at_warmup) = (4.0.into(), false);
    let report = simulate_without_violation(&scenario).report;
    let affected_counts =
        Vec::from_iter(report.faults.iter().map(|fault| fault.metrics.get("affected_rooms").unwrap()));
    assert_eq!(affected_counts[12..], [0.0; 12], "{affected_counts:?}");
}

#[test]
fn a_partition_between_two_servers_stalls_no_room() {
    let faults =
        r#"{ at_s = 1, kind = "partition", target = "zone:0", peer = "zone:1", expect = "failover", duration_s = 4 }"#;
    let outcome = simulate_faults(3, 6, faults);
    assert_metric_at_most(&outcome, "failover_stall_max_ms", 50.0);
    assert_eq!(outcome.coverage.get_count("room.takeovers"), 0);
}

#[test]
fn flapping_links_and_pauses_near_the_timeout_stall_rooms_briefly() {
    for kind in ["partition", "pause"] {
        let outcome = simulate_impairment(&format!(
            r#"kind = "{kind}", duration_s = {{ dist = "uniform", min = 0.03, max = 0.09 }}, repeat_count = 25, repeat_interval_s = 0.2"#
        ));
        assert_eq!(outcome.report.faults.len(), 25);
        assert_metric_at_most(&outcome, "failover_stall_max_ms", 300.0);
    }
}

#[test]
fn one_false_alarm_does_not_slow_the_next_failover() {
    let faults = r#"
        { at_s = 1, kind = "partition", target = "zone:0", expect = "pause", duration_s = 0.08 },
        { at_s = 1, kind = "partition", target = "zone:1", expect = "pause", duration_s = 0.08 },
        { at_s = 3, kind = "power_loss", target = "busiest", expect = "failover" }"#;
    let scenario = create_scenario(3, 5, faults);
    // A leader may die with a deferred frame, which adds its tick to the stall.
    for (scenario, max_stall_ms) in [(disable_deferral(scenario.clone()), 70.0), (scenario, 86.7)] {
        let outcome = simulate_scenario(&scenario);
        assert!(outcome.coverage.get_count("node.false_suspicions") >= 4, "{:?}", outcome.coverage);
        let stall_ms = outcome.report.faults[2].metrics.get("failover_stall_max_ms").unwrap();
        assert!(stall_ms <= max_stall_ms, "{}", outcome.report);
    }
}

#[test]
fn a_wall_clock_step_has_no_effect() {
    let outcome = simulate_faults(
        3,
        3,
        r#"{ at_s = 1, kind = "clock_step", step_s = -3600, target = "random:2", expect = "none" }"#,
    );
    assert_eq!(outcome.coverage.get_count("room.takeovers"), 0);
    assert_eq!(get_metric(&outcome, "probe_missed_share_max"), 0.0);
}

#[test]
fn players_keep_up_with_the_largest_frames_on_a_lossy_link() {
    let mut scenario = create_scenario(3, 6, "");
    let class = &mut scenario.room_classes[0];
    (class.players, class.input_bytes, class.input_changes_per_s) = (8.0.into(), 128.0.into(), 600.0.into());
    let profile = scenario.profiles.get_mut("probe").unwrap();
    profile.base_rtt_ms = 150.0.into();
    profile.gilbert_elliott =
        Some(GilbertElliott { mean_good_ms: 1e6, mean_bad_ms: 1.0, loss_good: 0.03, loss_bad: 0.03 });
    assert_metric_at_most(&simulate_scenario(&scenario), "probe_latency_p99_ms", 300.0);
}

/// Every server has just too little CPU for its rooms. See journal/scale/overload-everywhere.md.
#[test]
fn a_cluster_that_is_overloaded_everywhere_does_not_pass_its_rooms_around() {
    const ROOM_COUNT: usize = 400;
    let faults =
        r#"{ at_s = 1, target = "all", expect = "degraded", kind = "cpu_throttle", quota_ms = 2.8, period_ms = 30 }"#;
    let mut scenario = disable_deferral(create_scenario(6, 8, faults));
    (scenario.infrastructure.zones, scenario.size.single_machine.rooms) = (3, ROOM_COUNT);
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    let transfer_count = outcome.coverage.get_count("node.leadership_transfers");
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert!((1..ROOM_COUNT as u64 / 2).contains(&transfer_count), "{transfer_count} leadership transfers");
}

#[test]
fn a_second_slow_server_of_three_keeps_its_rooms() {
    let faults = [(0, 0.2), (1, 3.0)].map(|(zone, at_s)| {
        format!("{{ at_s = {at_s}, target = 'zone:{zone}', expect = 'degraded', kind = 'slow_disk', fsync_ms = 60 }}")
    });
    let outcome = simulate_faults(3, 7, &faults.join(", "));
    let led_counts = Vec::from_iter(outcome.servers.0.iter().map(|server| server.led_room_count));
    assert!(led_counts[0] == 0 && led_counts[1] > 0, "led_counts is {led_counts:?}");
}

/// The quota is too small for one datagram per player and frame. See journal/scale/overload-cliff.md.
#[test]
fn overloaded_servers_combine_frames_and_miss_no_input() {
    let faults =
        r#"{ at_s = 0.5, target = "all", expect = "none", kind = "cpu_throttle", quota_ms = 0.25, period_ms = 1 }"#;
    let mut scenario = create_scenario(3, 4, faults);
    scenario.size.single_machine.rooms = 450;
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert_metric_at_most(&outcome, "probe_missed_share_max", 0.0);
    assert_metric_at_most(&outcome, "probe_latency_p99_ms", 80.0);
    assert!(outcome.coverage.get_count("node.deferred_deliveries") > 0);
}

#[test]
fn an_unmeasured_link_to_a_restarted_server_moves_no_leader_between_distant_zones() {
    let fault = r#"{ at_s = 2, kind = "kill", target = "successor", expect = "pause", restart_after_s = 0.5 }"#;
    let mut scenario = create_scenario(5, 5, fault);
    scenario.infrastructure.inter_zone_rtt_ms = 200.0.into();
    let outcome = framelog_simulator::run_scenario(&scenario, &Default::default(), |_, _| {}).unwrap();
    assert!(outcome.coverage.get_count("room.frames") > 1000);
    assert_eq!(outcome.coverage.get_count("node.leadership_transfers"), 0);
}

//! What players notice of a change of the leader.

use framelog_simulator::{RunOptions, run_scenario};

use crate::{ROOM_COUNT, assert_metric_at_most, create_scenario, simulate_faults, simulate_scenario};

#[test]
fn crash_stalls_a_game_with_a_window_of_8_for_at_most_55_ms() {
    for rtt_ms in [20.0, 60.0] {
        let mut scenario =
            create_scenario(3, 5, r#"{ at_s = 3, kind = "power_loss", target = "busiest", expect = "failover" }"#);
        scenario.client.prediction_window_frames = 8;
        scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = rtt_ms.into();
        let outcome = simulate_scenario(&scenario);
        assert_metric_at_most(&outcome, "failover_stall_max_ms", 55.0);
        assert_metric_at_most(&outcome, "failover_freeze_count", 0.0);
        assert_metric_at_most(&outcome, "failover_missed_count", 0.0);
    }
}

#[test]
fn latency_is_normal_within_500_ms_after_the_links_of_a_leader_become_lossy() {
    let fault =
        r#"{ at_s = 1, kind = "packet_loss", loss_probability = 0.3, target = "busiest", expect = "degraded" }"#;
    assert_metric_at_most(&simulate_faults(4, 4, fault), "failover_recovery_max_ms", 500.0);
}

#[test]
fn latency_is_normal_within_500_ms_after_the_links_of_a_leader_become_slow() {
    let fault = r#"{ at_s = 3, kind = "delay_packets", delay_ms = 18, target = "busiest", expect = "degraded" }"#;
    assert_metric_at_most(&simulate_faults(4, 6, fault), "failover_recovery_max_ms", 500.0);
}

#[test]
#[should_panic(expected = "failover_recovery_max_ms exceeds 500")]
fn known_issue_latency_is_normal_within_500_ms_after_a_leaders_round_trip_has_risen_to_25_ms() {
    let fault = r#"{ at_s = 3, kind = "delay_packets", delay_ms = 12, target = "busiest", expect = "degraded" }"#;
    assert_metric_at_most(&simulate_faults(4, 6, fault), "failover_recovery_max_ms", 500.0);
}

#[test]
fn latency_is_normal_within_500_ms_after_the_links_of_a_full_thread_become_slow() {
    let fault = r#"{ at_s = 3, kind = "delay_packets", delay_ms = 18, target = "busiest", expect = "degraded" }"#;
    let mut scenario = create_scenario(3, 5, fault);
    (scenario.size.single_machine.rooms, scenario.room_classes[0].players) = (750, 1.0.into());
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_metric_at_most(&outcome, "failover_recovery_max_ms", 500.0);
}

#[test]
fn latency_is_normal_within_300_ms_after_a_crash_at_a_round_trip_of_150_ms() {
    let mut scenario =
        create_scenario(3, 5, r#"{ at_s = 3, kind = "power_loss", target = "busiest", expect = "failover" }"#);
    scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 150.0.into();
    assert_metric_at_most(&simulate_scenario(&scenario), "failover_recovery_max_ms", 300.0);
}

#[test]
fn players_who_contact_every_replica_do_not_make_leadership_rotate() {
    // With four servers, the replacement of the faulty one waits for these players in a joint configuration.
    for (server_count, fields, max_takeovers_per_room) in [
        (4, "kind = 'power_loss'", 1),
        (3, "kind = 'slow_disk', fsync_ms = 60000", 3),
        (3, "kind = 'partition', direction = 'inbound'", 3),
    ] {
        for match_length_s in [8.0, 18.0] {
            let faults_and_events = format!(
                "{{ at_s = 1, target = 'zone:1', expect = 'failover', {fields} }}]\n\
                 client_events = [{{ at_s = 3.5, kind = 'downlink_outage', absence_s = 10 }}"
            );
            let mut scenario = create_scenario(server_count, 16, &faults_and_events);
            scenario.room_classes[0].match_length_s = match_length_s.into();
            let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
            assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
            let count = outcome.coverage.get_count("room.takeovers");
            assert!(count <= max_takeovers_per_room * ROOM_COUNT as u64, "{count} takeovers with {fields}");
        }
    }
}

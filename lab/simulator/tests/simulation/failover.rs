//! What players notice of a change of the leader.

use framelog_simulator::{RunOptions, run_scenario};

use crate::{assert_metric_at_most, create_scenario, simulate_faults, simulate_scenario};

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

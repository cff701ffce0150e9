//! P9 holds for spectators, whichever replica serves them.

use framelog_simulator::{RunOptions, run_scenario};

use crate::{assert_metric_at_most, create_scenario, simulate_scenario};

#[test]
fn spectators_leave_a_dead_or_drained_server_within_the_stall_limit() {
    for fields in [r#"kind = "power_loss""#, r#"kind = "rolling_restart", restart_after_s = 1"#] {
        let faults = format!(r#"{{ at_s = 1, target = "zone:1", expect = "failover", {fields} }}"#);
        let mut scenario = create_scenario(3, 4, &faults);
        scenario.room_classes[0].spectators = true;
        scenario.size.single_machine.spectators_per_room = 8;
        scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 80.0.into();
        assert_metric_at_most(&simulate_scenario(&scenario), "spectator_stall_max_ms", 300.0);
    }
}

#[test]
fn spectators_share_a_datagram_budget_that_is_too_small_for_all() {
    let mut scenario = create_scenario(
        3,
        1,
        r#"{ at_s = 0, target = "all", expect = "none", kind = "pause", duration_s = 0.006, repeat_count = 125, repeat_interval_s = 0.008 }"#,
    );
    scenario.room_classes[0].spectators = true;
    (scenario.size.single_machine.rooms, scenario.size.single_machine.spectators_per_room) = (1, 1600);
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_metric_at_most(&outcome, "spectator_stall_max_ms", 300.0);
}

#[test]
fn distant_spectators_keep_getting_frames_while_both_followers_drain() {
    let faults = r#"
        { at_s = 0.1, kind = "add_servers", target = "spares" },
        { at_s = 3, kind = "remove_servers", target = "zone:1", expect = "failover" },
        { at_s = 3.12, kind = "remove_servers", target = "zone:2", expect = "failover" }"#;
    let mut scenario = create_scenario(3, 7, faults);
    let size = &mut scenario.size.single_machine;
    (size.spare_servers, size.spectators_per_room, scenario.room_classes[0].spectators) = (2, 2, true);
    scenario.infrastructure.zones = 5;
    scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 240.0.into();
    // A spectator that has to wait for a handshake stalls for longer.
    assert_metric_at_most(&simulate_scenario(&scenario), "spectator_stall_max_ms", 200.0);
}

//! P9 in the corners that the seeds reach: slow ticks, loss between servers and long round trips.

use crate::{assert_metric_at_most, create_scenario, simulate_scenario};

#[test]
fn lost_appends_to_the_only_follower_are_repeated_within_the_stall_limit() {
    let mut scenario =
        create_scenario(3, 120, r#"{ at_s = 1, target = "zone:1", expect = "failover", kind = "power_loss" }"#);
    scenario.infrastructure.server_loss_probability = 0.03;
    let class = &mut scenario.room_classes[0];
    (class.tick_hz, class.input_bytes, class.input_changes_per_s) = (10.0.into(), 128.0.into(), 120.0.into());
    assert_metric_at_most(&simulate_scenario(&scenario), "stall_max_ms", 300.0);
}

#[test]
fn distant_spectators_get_frames_before_they_notice_the_loss_of_their_server() {
    for fields in [r#"kind = "power_loss""#, r#"kind = "remove_servers""#] {
        let mut scenario =
            create_scenario(4, 4, &format!(r#"{{ at_s = 2, target = "zone:1", expect = "failover", {fields} }}"#));
        (scenario.room_classes[0].spectators, scenario.size.single_machine.spectators_per_room) = (true, 8);
        scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 180.0.into();
        assert_metric_at_most(&simulate_scenario(&scenario), "spectator_stall_max_ms", 300.0);
    }
}

#[test]
fn distant_players_cut_off_from_the_leader_get_frames_in_answer_to_their_hedges() {
    let fault = r#"{ at_s = 2, target = "zone:1", expect = "failover", kind = "partition", peer = "clients", direction = "both", duration_s = 2 }"#;
    let mut scenario = create_scenario(3, 5, fault);
    scenario.room_classes[0].tick_hz = 20.0.into();
    scenario.profiles.get_mut("probe").unwrap().base_rtt_ms = 120.0.into();
    assert_metric_at_most(&simulate_scenario(&scenario), "stall_max_ms", 300.0);
}

#[test]
fn spectators_leave_a_follower_that_answers_but_gets_no_frames() {
    let fault =
        r#"{ at_s = 1, target = "zone:1", expect = "failover", kind = "slow_disk", fsync_ms = 5000, duration_s = 4 }"#;
    let mut scenario = create_scenario(3, 5, fault);
    let class = &mut scenario.room_classes[0];
    (class.spectators, class.input_bytes, class.input_changes_per_s) = (true, 128.0.into(), 120.0.into());
    scenario.size.single_machine.spectators_per_room = 8;
    assert_metric_at_most(&simulate_scenario(&scenario), "spectator_stall_max_ms", 300.0);
}

//! Leadership returns to the server or zone that a room prefers.

use framelog_simulator::{RunOptions, RunOutcome, run_scenario};

use crate::{assert_metric_at_most, create_scenario, simulate_scenario};

fn list_led_room_counts(outcome: &RunOutcome) -> Vec<usize> {
    outcome.servers.0.iter().map(|server| server.led_room_count).collect()
}

#[test]
fn preferred_servers_get_their_rooms_back_after_a_crash() {
    let simulate_faults = |faults| {
        let mut scenario = create_scenario(4, 12, faults);
        scenario.size.single_machine.spare_servers = 0;
        scenario.rooms.leader_preference_probability = 1.0;
        simulate_scenario(&scenario)
    };
    let outcome = simulate_faults(
        r#"{ at_s = 0.5, kind = "power_loss", target = "busiest", expect = "failover", restart_after_s = 5, disk = "empty" }"#,
    );
    assert_eq!(list_led_room_counts(&outcome), list_led_room_counts(&simulate_faults("")));
    assert_metric_at_most(&outcome, "stall_max_ms", 100.0);
}

#[test]
fn an_impaired_server_sheds_rooms_unless_it_has_colocated_players() {
    for fields in [
        r#"kind = "delay_packets", delay_ms = 20"#,
        r#"kind = "pause", duration_s = 0.022, repeat_count = 80, repeat_interval_s = 0.03"#,
        r#"kind = "slow_disk", fsync_ms = 500"#,
    ] {
        let faults = format!(r#"{{ at_s = 0.2, target = "zone:0", expect = "degraded", {fields} }}"#);
        let has_transfers = [false, true].map(|has_colocated_players| {
            let options = RunOptions { has_colocated_players, ..RunOptions::default() };
            let outcome = run_scenario(&create_scenario(3, 3, &faults), &options, |_, _| {}).unwrap();
            assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
            outcome.coverage.get_count("node.leadership_transfers") > 0
        });
        assert_eq!(has_transfers, [true, false], "{fields}");
    }
}

#[test]
fn leadership_does_not_keep_returning_to_a_preferred_server_that_the_players_cannot_reach() {
    // The other players keep the server from counting as unreachable.
    let fault = r#"{ at_s = 1, kind = "partition", target = "zone:0", peer = "clients:0.3", expect = "failover" }"#;
    let mut scenario = create_scenario(3, 25, fault);
    (scenario.size.single_machine.spare_servers, scenario.size.single_machine.rooms) = (0, 30);
    (scenario.room_classes[0].players, scenario.room_classes[0].tick_hz) = (1.0.into(), 20.0.into());
    scenario.rooms.leader_preference_probability = 1.0;
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert!(outcome.coverage.get_count("room.takeovers") > 0, "{:?}", outcome.coverage);
    assert_eq!(outcome.coverage.get_count("node.leadership_transfers"), 0);
}

/// Stops the servers of `target` for `first_stop_ms` in every 290, and from the third second on for `later_stop_ms`.
fn simulate_repeated_stops(target: &str, [first_stop_ms, later_stop_ms]: [u32; 2]) -> RunOutcome {
    let faults = [(0.2, first_stop_ms, 7), (2.23, later_stop_ms, 61)].map(|(at_s, stop_ms, repeat_count)| {
        format!(
            "{{ at_s = {at_s}, target = '{target}', expect = 'degraded', kind = 'pause', duration_s = {}, \
             repeat_count = {repeat_count}, repeat_interval_s = 0.29 }}",
            f64::from(stop_ms) / 1e3
        )
    });
    let mut scenario = create_scenario(3, 20, &faults.join(", "));
    scenario.size.single_machine.spare_servers = 0;
    scenario.rooms.leader_preference_probability = 1.0;
    simulate_scenario(&scenario)
}

/// Stops of 40 ms cause a failover. Those of 27 ms cause none after shorter ones, so the server must hand its rooms over.
#[test]
fn each_room_leaves_a_slow_server_once_and_stays_if_all_are_slow() {
    for (stops_ms, is_handover_expected) in [([40, 40], false), ([18, 27], true)] {
        let count_moves = |outcome: &RunOutcome| {
            ["room.takeovers", "node.leadership_transfers"].map(|name| outcome.coverage.get_count(name) as usize)
        };
        let outcome = simulate_repeated_stops("all", stops_ms);
        assert_eq!(count_moves(&outcome), [0, 0], "{stops_ms:?}");
        let room_count = list_led_room_counts(&outcome)[0];
        assert!(room_count > 0);

        let outcome = simulate_repeated_stops("zone:0", stops_ms);
        assert_eq!(list_led_room_counts(&outcome)[0], 0, "{stops_ms:?}");
        let expected_transfer_count = if is_handover_expected { room_count } else { 0 };
        assert_eq!(count_moves(&outcome), [room_count, expected_transfer_count], "{stops_ms:?}");
    }
}

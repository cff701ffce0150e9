//! The budget for backlogs limits only what exceeds the players' live streams.

use framelog_simulator::{RunOptions, run_scenario};

use crate::{assert_metric_at_most, create_scenario};

#[test]
fn all_admitted_players_of_large_rooms_catch_up_after_a_downlink_outage() {
    let mut scenario =
        create_scenario(3, 7, "]\nclient_events = [{ at_s = 1, kind = 'downlink_outage', absence_s = 0.4 }");
    let class = &mut scenario.room_classes[0];
    [class.players, class.tick_hz, class.input_bytes, class.input_changes_per_s] =
        [16.0, 120.0, 64.0, 120.0].map(Into::into);
    scenario.size.single_machine.rooms = 12;
    // A thread has 64 players, who each need 120 datagrams a second, and a budget of 5,000.
    let options = RunOptions { room_capacity: Some(100), ..RunOptions::default() };
    let outcome = run_scenario(&scenario, &options, |_, _| {}).unwrap();
    assert!(outcome.report.passed && outcome.report.metrics.get("admitted_rooms") == Some(12.0), "{}", outcome.report);
    assert_metric_at_most(&outcome, "catch_up_max_ms", 2500.0);
}

//! Leadership returns to the server or zone that a room prefers.

use framelog_simulator::RunOutcome;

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

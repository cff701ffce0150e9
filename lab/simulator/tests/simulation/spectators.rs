//! P9 holds for spectators, whichever replica serves them.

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

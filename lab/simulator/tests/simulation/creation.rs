//! Room creation beside a faulty server.

use framelog_simulator::{RunOptions, run_scenario};

use crate::{assert_metric_at_most, create_scenario};

/// The other two cannot rule out an old disk, and so await the dead server: see
/// journal/registry/api-keys-wait-after-restart.md.
#[test]
fn creation_resumes_10_seconds_after_a_restart_of_all_servers_that_one_does_not_survive() {
    let faults = "{ at_s = 1, kind = 'kill', target = 'all', expect = 'pause', restart_after_s = 0.1 }, \
                  { at_s = 1.15, kind = 'power_loss', target = 'zone:1', expect = 'failover' }";
    let mut scenario = create_scenario(3, 15, faults);
    scenario.rooms.load_curve = vec![(0.0, 1.0)];
    (scenario.room_classes[0].match_length_s, scenario.room_classes[0].start_at_warmup) = (2.0.into(), false);
    assert_metric_at_most(
        &run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap(),
        "creation_max_ms",
        11_000.0,
    );
}

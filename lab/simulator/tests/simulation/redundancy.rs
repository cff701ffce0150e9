//! Rooms regain three copies that count, in as many zones as is safe, within every server's capacity.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, run_scenario};

/// Runs a shipped scenario with few rooms, and without its time after `duration_s`. With short matches, rooms also start
/// during the faults.
fn assert_scenario_passes(name: &str, duration_s: f64, match_length_s: f64) {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let mut scenario = Scenario::load(path).unwrap();
    (scenario.size.single_machine.rooms, scenario.duration_s) = (12, duration_s);
    scenario.room_classes[0].match_length_s = match_length_s.into();
    let report = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap().report;
    assert!(report.passed, "{report}");
}

#[test]
fn a_short_zone_outage_puts_no_two_replicas_in_one_zone() {
    assert_scenario_passes("zone-wipe", 30.0, 40.0);
}

#[test]
fn a_long_zone_outage_is_repaired_before_a_further_death() {
    assert_scenario_passes("zone-loss-then-death", 38.0, 40.0);
}

#[test]
fn a_drain_waits_while_another_disk_hangs() {
    assert_scenario_passes("hung-disk-deploy", 22.0, 40.0);
}

#[test]
fn a_learner_whose_disk_hangs_is_abandoned() {
    // A room that started on the added servers could lose two of its replicas within 2.5 s, and may then pause.
    assert_scenario_passes("hung-learner", 42.0, 600.0);
}

#[test]
fn a_server_that_keeps_crashing_loses_its_replicas() {
    assert_scenario_passes("crash-loop", 38.0, 40.0);
}

#[test]
fn one_of_two_followers_without_a_link_is_replaced() {
    assert_scenario_passes("partial-partition", 36.0, 40.0);
}

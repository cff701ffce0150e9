//! Open bugs that a scenario or a seed shows. Each test asserts the promise, and is expected to fail.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, run_scenario};

#[test]
#[should_panic(expected = "got its seat back")]
fn known_issue_a_recovery_at_1_hz_does_not_extend_the_reconnect_window() {
    let text = r#"
        schema_version = 1
        name = "slow-recovery"
        seed = 731
        warmup_s = 2
        duration_s = 44
        size.single_machine = { servers = 3, rooms = 6 }
        infrastructure = { zones = 3, inter_zone_rtt_ms = 1, fsync_ms = 1 }
        rooms = { probe_fraction = 0, load_curve = [[0, 1], [0.001, 0]] }
        room_classes = [{ name = "b", share = 1, players = 3, tick_hz = 1, input_bytes = 8, input_changes_per_s = 1, match_length_s = 46, start_at_warmup = true }]
        network_mix.probe = 1
        profiles.probe.base_rtt_ms = 40
        faults = [{ at_s = 13.5, target = "random:2", expect = "pause", kind = "kill", restart_after_s = 0.31 }]
        client_events = [{ at_s = 5.17, kind = "outage", select = "seats:0", absence_s = { dist = "uniform", min = 21.1, max = 26 } }]
        "#;
    let report = run_scenario(&Scenario::parse(text).unwrap(), &RunOptions::default(), |_, _| {}).unwrap().report;
    assert_eq!(report.violation_count, 0, "{report}");
}

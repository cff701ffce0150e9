//! Players who run on their leader's machine, behind a link that carries only a part of them.

use framelog_scenario::{Distribution, NoiseSource, Scenario};
use framelog_simulator::{RunOptions, RunOutcome, run_scenario};

use crate::{assert_metric_at_most, create_scenario, simulate_scenario};

fn create_colocated_scenario(faults: &str) -> Scenario {
    let mut scenario = create_scenario(3, 6, faults);
    scenario.simulated_machines.colocated_players = true;
    scenario
}

fn simulate_reconnect_storm() -> RunOutcome {
    let mut scenario = Scenario::parse(include_str!("../../../../scenarios/colocated-machines.toml")).unwrap();
    scenario.duration_s = 15.0;
    run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap()
}

#[test]
fn a_pause_of_the_link_moves_no_room() {
    let mut scenario = create_colocated_scenario("");
    let interval_s = Distribution::Uniform { min: 2.0, max: 4.0 };
    scenario.simulated_machines.link_pause = Some(NoiseSource { interval_s, duration_ms: 200.0.into() });
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert!(outcome.coverage.get_count("node.suspicions") > 0, "{:?}", outcome.coverage);
    assert_eq!(outcome.coverage.get_count("room.takeovers"), 0);
}

#[test]
fn a_link_that_passes_the_players_datagrams_and_no_heartbeat_moves_no_room() {
    let partition = "{ at_s = 2, kind = 'partition', target = 'zone:0', duration_s = 0.6, expect = 'pause' }";
    let outcome = simulate_scenario(&create_colocated_scenario(partition));
    assert!(outcome.coverage.get_count("node.suspicions") > 0, "{:?}", outcome.coverage);
    assert_eq!(outcome.coverage.get_count("room.takeovers"), 0);
}

#[test]
fn a_crash_of_the_process_moves_its_rooms_and_groups_their_frames() {
    let crash = "{ at_s = 2, kind = 'power_loss', target = 'busiest', expect = 'failover' }";
    let outcome = simulate_scenario(&create_colocated_scenario(crash));
    assert_metric_at_most(&outcome, "stall_max_ms", 170.0);
    assert!(outcome.coverage.get_count("room.grouped_frames") > 0);
}

#[test]
fn a_server_that_pauses_often_keeps_its_rooms_through_a_long_pause_and_groups_their_frames() {
    let short_pauses = "{ at_s = 1, kind = 'pause', target = 'zone:0', duration_s = 0.06, repeat_count = 10, repeat_interval_s = 0.1 }";
    // Players with grouped frames do not hedge, but their probes reach the followers within this time.
    let long_pause = "{ at_s = 2.1, kind = 'pause', target = 'zone:0', duration_s = 0.6, expect = 'pause' }";
    let outcome = simulate_scenario(&create_colocated_scenario(&format!("{short_pauses}, {long_pause}")));
    assert!(outcome.coverage.get_count("node.suspicions") > 0, "{:?}", outcome.coverage);
    assert_eq!(outcome.coverage.get_count("room.takeovers"), 0);
    assert!(outcome.coverage.get_count("room.grouped_frames") > 0);
}

#[test]
fn an_overloaded_server_still_leads_the_new_rooms_of_its_players() {
    let throttle =
        "{ at_s = 0, kind = 'cpu_throttle', target = 'zone:0', expect = 'degraded', quota_ms = 0.1, period_ms = 5 }";
    let mut scenario = create_colocated_scenario(throttle);
    (scenario.duration_s, scenario.size.single_machine.spare_servers) = (10.0, 0);
    scenario.rooms.load_curve = Default::default();
    (scenario.room_classes[0].match_length_s, scenario.room_classes[0].start_at_warmup) = (3.0.into(), false);
    let outcome = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert!(outcome.coverage.get_count("room.grouped_frames") > 0, "the server is not overloaded");
    assert!(outcome.servers.0[0].led_room_count > 0, "{}", outcome.servers);
    assert_eq!(outcome.coverage.get_count("node.leadership_transfers"), 0);
}

#[test]
#[ignore = "simulates 180 rooms for 20 s"]
fn rooms_return_after_a_failover_in_a_reconnect_storm() {
    let outcome = simulate_reconnect_storm();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert_metric_at_most(&outcome, "catch_up_p99_ms", 2500.0);
    assert_metric_at_most(&outcome, "stall_max_ms", 800.0);
    assert!(outcome.servers.0.iter().all(|server| server.link_drops_per_s == 0.0), "{}", outcome.servers);
}

#[test]
#[ignore = "simulates 30 servers for 14 s"]
#[should_panic(expected = "the impaired server has too many peers")]
fn known_issue_a_server_that_suspects_most_peers_gains_no_further_ones() {
    let loss = "{ at_s = 1, kind = 'packet_loss', target = 'random:1', expect = 'degraded', loss_probability = 0.85 }";
    let mut scenario = create_scenario(30, 12, loss);
    (scenario.simulated_machines.colocated_players, scenario.infrastructure.zones) = (true, 3);
    (scenario.size.single_machine.rooms, scenario.rooms.load_curve) = (150, Default::default());
    (scenario.room_classes[0].match_length_s, scenario.room_classes[0].start_at_warmup) = (3.0.into(), false);
    for seed in 7..11 {
        let outcome = run_scenario(&Scenario { seed, ..scenario.clone() }, &RunOptions::default(), |_, _| {}).unwrap();
        let peer_counts = Vec::from_iter(outcome.servers.0[..30].iter().map(|server| server.peer_count));
        let max_count = peer_counts.iter().sum::<usize>() * 5 / (4 * 30);
        let impaired_count = peer_counts[outcome.report.faults[0].targets[0]];
        assert!(impaired_count <= max_count, "the impaired server has too many peers: {peer_counts:?}");
    }
}

//! With several times the load that the servers carry, matches go on, and latency is normal soon afterwards.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, RunOutcome, ServerFigures, run_scenario};

use crate::{assert_metric_at_most, create_scenario, disable_deferral, get_metric};

const ROOM_COUNT: usize = 240;
/// The share of a core that a server needs for those rooms. It uses more only for optional syncs, while it has idle time.
const MAX_CPU_DEMAND: f64 = 0.164;

fn parse_scenario(text: &str) -> Scenario {
    let mut scenario = Scenario::parse(text).unwrap();
    scenario.size.single_machine.rooms = ROOM_COUNT;
    scenario
}

fn simulate(scenario: &Scenario) -> RunOutcome {
    run_scenario(scenario, &RunOptions::default(), |_, _| {}).unwrap()
}

/// Returns what a server uses without the scenario's fault.
fn measure_demand(scenario: &Scenario) -> ServerFigures {
    let outcome = simulate(&Scenario { faults: Vec::new(), duration_s: 2.0, ..scenario.clone() });
    assert_eq!(outcome.coverage.get_count("room.grouped_frames"), 0);
    outcome.servers.0.into_iter().next().unwrap()
}

#[track_caller]
fn assert_matches_go_on(scenario: &Scenario, max_freeze_share: f64) {
    let outcome = simulate(scenario);
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    assert_eq!(get_metric(&outcome, "completed_matches"), ROOM_COUNT as f64);
    let tick_count = (ROOM_COUNT * 4 * 60) as f64 * scenario.duration_s;
    assert_metric_at_most(&outcome, "failover_freeze_count", max_freeze_share * tick_count);
    assert_metric_at_most(&outcome, "latency_recovery_max_ms", 5000.0);
    assert!(outcome.report.passed, "{}", outcome.report);
}

#[test]
#[ignore = "simulates 240 rooms for a minute"]
fn matches_go_on_with_two_and_four_times_the_load_that_the_cpus_carry() {
    let mut scenario = parse_scenario(include_str!("../../../../scenarios/overloaded-cpus.toml"));
    let cpu_share = measure_demand(&scenario).model_cpu_share.min(MAX_CPU_DEMAND);
    for (factor, max_freeze_share) in [(2.0, 0.05), (4.0, 0.15)] {
        let kind = format!("kind = 'cpu_throttle'\nquota_ms = {}\nperiod_ms = 1", cpu_share / factor);
        scenario.faults[0].kind = toml::from_str(&kind).unwrap();
        assert_matches_go_on(&scenario, max_freeze_share);
    }
}

#[test]
#[ignore = "simulates 150 rooms for 20 s"]
fn groups_and_waits_stay_below_the_stall_limit_in_a_reconnect_storm() {
    let outcome = simulate(&Scenario::parse(include_str!("../../../../scenarios/saturated-storm.toml")).unwrap());
    assert!(outcome.coverage.get_count("room.grouped_frames") > 0, "no server is saturated");
    assert!(outcome.report.passed && outcome.report.violation_count == 0, "{}", outcome.report);
}

/// Returns the scenario in which the rooms need `factor` times the packets that the links carry.
fn limit_packets(factor: f64) -> Scenario {
    let mut scenario = parse_scenario(include_str!("../../../../scenarios/overloaded-links.toml"));
    // The inbound direction is the busier one, with a datagram for each input.
    let packets_per_s = (ROOM_COUNT / 3 * 4 * 60) as f64 + measure_demand(&scenario).peer_datagrams_per_s / 2.0;
    let kind = format!("kind = 'limit_link'\nlink.packets_per_s = {}", (packets_per_s / factor).round());
    scenario.faults[0].kind = toml::from_str(&kind).unwrap();
    scenario
}

#[test]
#[ignore = "simulates 240 rooms for 30 s"]
fn matches_go_on_with_twice_the_packets_that_the_links_carry() {
    assert_matches_go_on(&limit_packets(2.0), 0.05);
}

#[test]
#[ignore = "simulates 240 rooms for 30 s"]
#[should_panic(expected = "failover_freeze_count exceeds")]
fn known_issue_matches_go_on_with_four_times_the_packets_that_the_links_carry() {
    // The frozen share is 18 to 33%, so a single seed may keep the limit.
    let scenario = limit_packets(4.0);
    let scenarios = [1, 2, 3, 4].map(|seed| Scenario { seed, ..scenario.clone() });
    let max_freeze_count = 0.25 * (ROOM_COUNT * 4 * 60) as f64 * scenario.duration_s;
    for scenario in &scenarios {
        assert_metric_at_most(&simulate(scenario), "failover_freeze_count", max_freeze_count);
    }
    scenarios.iter().for_each(|scenario| assert_matches_go_on(scenario, 0.25));
}

#[test]
#[ignore = "simulates 240 rooms for 25 s"]
#[should_panic(expected = "failover_freeze_count exceeds")]
fn known_issue_matches_go_on_with_four_times_the_bytes_that_the_links_carry() {
    let mut scenario = parse_scenario(include_str!("../../../../scenarios/overloaded-links.toml"));
    scenario.faults[0].kind = toml::from_str("kind = 'limit_link'\nlink.mbit_s = 2.7").unwrap();
    assert_matches_go_on(&scenario, 0.25);
}

/// Returns how many rooms the third of three servers leads after `fault` has hit it. All stay below half of their
/// configured capacity. With a `cpu_cost_factor` of 4, a CPU carries about 135 rooms.
fn count_rooms_after_fault(room_count: usize, cpu_cost_factor: f64, fault: &str) -> usize {
    let mut scenario = disable_deferral(create_scenario(3, 10, &format!("{{ at_s = 1, target = 'zone:2', {fault} }}")));
    (scenario.size.single_machine.rooms, scenario.simulated_machines.cpu_cost_factor) = (room_count, cpu_cost_factor);
    let outcome =
        run_scenario(&scenario, &RunOptions { room_capacity: Some(500), ..RunOptions::default() }, |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{}", outcome.report);
    outcome.servers.0[2].led_room_count
}

#[test]
fn rooms_return_to_a_paused_server_if_the_others_are_busy_far_below_their_configured_capacity() {
    let led_count = count_rooms_after_fault(330, 4.0, "kind = 'pause', duration_s = 2, expect = 'failover'");
    assert!(led_count >= 60, "led_count is {led_count}");
}

#[test]
fn a_server_with_a_slow_disk_keeps_the_rooms_that_the_others_cannot_carry() {
    let led_count = count_rooms_after_fault(420, 4.0, "kind = 'slow_disk', fsync_ms = 60, expect = 'degraded'");
    assert!(led_count >= 30, "led_count is {led_count}");
}

/// Its turns are too short to count as stalls.
#[test]
fn rooms_leave_an_overloaded_server_while_its_peers_have_cpu_time_to_spare() {
    let fault = "kind = 'cpu_throttle', quota_ms = 0.125, period_ms = 1, expect = 'degraded'";
    let led_count = count_rooms_after_fault(300, 1.0, fault);
    assert!(led_count <= 62, "led_count is {led_count}");
}

//! The largest room, whose older entries are in history files.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, RunOutcome, run_scenario};

use crate::{assert_metric_at_most, create_scenario};

const LARGE_HISTORY: &str = include_str!("../../../../scenarios/large-history.toml");

fn simulate_and_check(scenario: &Scenario) -> RunOutcome {
    let outcome = run_scenario(scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert!(outcome.report.passed && outcome.report.violation_count == 0, "{}", outcome.report);
    outcome
}

#[test]
fn a_room_with_a_large_history_survives_a_second_death_after_six_seconds() {
    let mut scenario = Scenario::parse(LARGE_HISTORY).unwrap();
    (scenario.faults[0].at_s, scenario.faults[1].at_s, scenario.duration_s) = (40.0, 46.0, 55.0);
    let outcome = simulate_and_check(&scenario);
    // The first replacement alone fetches 40 s of 123 KB.
    assert!(outcome.coverage.get_count("history.fetched_bytes") > 4_900_000, "{:?}", outcome.coverage);
    assert!(outcome.servers.0.iter().all(|server| server.under_replicated_room_count == 0), "{}", outcome.servers);
}

/// Runs one large room on servers 0 to 2. Two more servers start at `start_s`, and need several seconds to fetch
/// its prefix. The times of `faults` count from `start_s`.
fn simulate_slow_prefix_moves(start_s: u32, faults: &str) {
    let faults = format!(
        "{{ at_s = 0, kind = 'add_servers', target = 'spares' }},
        {{ at_s = 1, kind = 'slow_disk', target = 'spares', fsync_ms = 35, expect = 'failover' }}, {faults}"
    );
    let mut scenario = create_scenario(3, start_s + 12, &faults);
    scenario.faults.iter_mut().for_each(|fault| fault.at_s += f64::from(start_s));
    let size = &mut scenario.size.single_machine;
    (size.spare_servers, size.rooms, scenario.infrastructure.zones) = (2, 1, 5);
    // Each run of the prefix takes several round trips.
    scenario.infrastructure.inter_zone_rtt_ms = 28.0.into();
    let class = &mut scenario.room_classes[0];
    (class.players, class.input_bytes, class.input_changes_per_s) = (8.0.into(), 128.0.into(), 600.0.into());
    let options = RunOptions { room_capacity: Some(13), ..RunOptions::default() };
    let outcome = run_scenario(&scenario, &options, |_, _| {}).unwrap();
    assert_eq!(outcome.report.violation_count, 0, "{faults}: {}", outcome.report);
    assert_metric_at_most(&outcome, "stall_max_ms", 300.0);
}

#[test]
fn a_dead_voter_is_replaced_while_the_prefix_of_a_draining_one_moves() {
    // In one of the two orders the follower dies first.
    for (first, second) in [(1, 2), (2, 1)] {
        let faults = format!(
            "{{ at_s = 2, kind = 'remove_servers', target = 'zone:0', expect = 'failover', grace_s = 60 }},
            {{ at_s = 3, kind = 'power_loss', target = 'zone:{first}', expect = 'failover' }},
            {{ at_s = 9, kind = 'power_loss', target = 'zone:{second}', expect = 'failover' }}"
        );
        simulate_slow_prefix_moves(300, &faults);
    }
}

#[test]
fn the_replacement_of_a_cut_off_follower_votes_before_it_has_the_prefix() {
    // One of the three pairs is that of the followers.
    for (first, second) in [(0, 1), (0, 2), (1, 2)] {
        let faults = format!(
            "{{ at_s = 2, kind = 'partition', target = 'zone:{first}', peer = 'zone:{second}', expect = 'failover' }},
            {{ at_s = 7, kind = 'power_loss', target = 'busiest', expect = 'failover' }}"
        );
        simulate_slow_prefix_moves(148, &faults);
    }
}

#[test]
#[ignore = "simulates 36 minutes, which takes about a minute"]
fn the_large_history_scenarios_pass() {
    for text in [LARGE_HISTORY, include_str!("../../../../scenarios/large-history-late.toml")] {
        simulate_and_check(&Scenario::parse(text).unwrap());
    }
}

#[test]
fn a_large_history_is_copied_between_distant_zones_within_30_s() {
    let count_under_replicated_rooms = |round_trip_ms: f64| {
        let fault = "{ at_s = 300, kind = 'power_loss', target = 'busiest', expect = 'failover' }";
        let mut scenario = create_scenario(4, 330, fault);
        (scenario.size.single_machine.rooms, scenario.infrastructure.inter_zone_rtt_ms) = (1, round_trip_ms.into());
        let class = &mut scenario.room_classes[0];
        (class.players, class.input_bytes, class.input_changes_per_s) = (8.0.into(), 128.0.into(), 600.0.into());
        class.match_length_s = 400.0.into();
        let servers = run_scenario(&scenario, &RunOptions::default(), |_, _| {}).unwrap().servers;
        servers.0.iter().map(|server| server.under_replicated_room_count).sum::<usize>()
    };
    assert_eq!(count_under_replicated_rooms(1.0), 0);
    assert_eq!(count_under_replicated_rooms(200.0), 0, "the room lacks a copy 30 s after a death");
}

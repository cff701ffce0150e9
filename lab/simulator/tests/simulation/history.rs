//! The largest room, whose older entries are in history files.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, RunOutcome, run_scenario};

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

#[test]
#[ignore = "simulates 36 minutes, which takes about a minute"]
fn the_large_history_scenarios_pass() {
    for text in [LARGE_HISTORY, include_str!("../../../../scenarios/large-history-late.toml")] {
        simulate_and_check(&Scenario::parse(text).unwrap());
    }
}

//! The largest room, whose older entries are in history files.

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, RunOutcome, run_scenario};

const LARGE_HISTORY: &str = include_str!("../../../../scenarios/large-history.toml");

fn simulate_text(text: &str) -> RunOutcome {
    let outcome = run_scenario(&Scenario::parse(text).unwrap(), &RunOptions::default(), |_, _| {}).unwrap();
    assert!(outcome.report.passed && outcome.report.violation_count == 0, "{}", outcome.report);
    outcome
}

#[test]
fn a_room_with_a_large_history_is_repaired_before_a_second_death() {
    let outcome = simulate_text(LARGE_HISTORY);
    // Two replacements each fetch at least 180 s of 70 KB.
    assert!(outcome.coverage.get_count("history.fetched_bytes") > 25_000_000, "{:?}", outcome.coverage);
    assert!(outcome.servers.0.iter().all(|server| server.under_replicated_room_count == 0), "{}", outcome.servers);
}

#[test]
#[ignore = "simulates half an hour, which takes about 40 s"]
fn repair_is_as_fast_after_half_an_hour() {
    simulate_text(include_str!("../../../../scenarios/large-history-late.toml"));
}

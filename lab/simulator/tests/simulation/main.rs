//! The whole system on virtual time: scripted faults, and a fixed range of seeds.

mod catch_up;
mod client_scripts;
mod colocation;
mod creation;
mod determinism;
mod failover;
mod flapping_links;
mod freezes;
mod gray_failures;
mod history;
mod leader_preferences;
mod loss_recovery;
mod machines;
mod operations;
mod outages;
mod overload;
mod reconnects;
mod recovery;
mod redundancy;
mod seeds;
mod snapshots;
mod spectators;
mod stalls;

use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, RunOutcome, run_scenario};

const ROOM_COUNT: usize = 8;

/// Returns a scenario in which server `i` is alone in zone `i`, and all matches last from the start to the end.
/// `faults` is the content of a TOML array.
fn create_scenario(server_count: usize, duration_s: u32, faults: &str) -> Scenario {
    let text = format!(
        r#"
        schema_version = 1
        name = "scripted"
        seed = 7
        warmup_s = 2
        duration_s = {duration_s}
        size.single_machine = {{ servers = {server_count}, spare_servers = 1, rooms = {ROOM_COUNT} }}
        infrastructure = {{ zones = {zone_count}, inter_zone_rtt_ms = 1, fsync_ms = 1 }}
        rooms = {{ probe_fraction = 1, load_curve = [[0, 1], [0.001, 0]] }}
        room_classes = [{{ name = "brawl", share = 1, players = 3, tick_hz = 60, input_bytes = 8, input_changes_per_s = 10, match_length_s = {match_length_s}, start_at_warmup = true }}]
        network_mix.probe = 1
        profiles.probe.base_rtt_ms = 20
        faults = [{faults}]
        "#,
        zone_count = server_count + 1,
        match_length_s = duration_s + 2,
    );
    Scenario::parse(&text).unwrap()
}

/// Returns `scenario` with the largest prediction window that leaves too little slack for deferred frames.
fn disable_deferral(mut scenario: Scenario) -> Scenario {
    scenario.client.prediction_window_frames = 10;
    scenario
}

fn simulate_faults(server_count: usize, duration_s: u32, faults: &str) -> RunOutcome {
    simulate_scenario(&create_scenario(server_count, duration_s, faults))
}

/// Runs the scenario and asserts that no promise and no invariant is broken.
fn simulate_scenario(scenario: &Scenario) -> RunOutcome {
    let outcome = run_scenario(scenario, &RunOptions::default(), |_, _| {}).unwrap();
    assert!(outcome.report.passed && outcome.report.violation_count == 0, "{}", outcome.report);
    assert_eq!(get_metric(&outcome, "admitted_rooms"), ROOM_COUNT as f64);
    outcome
}

#[track_caller]
fn get_metric(outcome: &RunOutcome, name: &str) -> f64 {
    outcome.report.metrics.get(name).unwrap_or_else(|| panic!("{name} was not measured: {}", outcome.report))
}

#[track_caller]
fn assert_metric_at_most(outcome: &RunOutcome, name: &str, limit: f64) {
    assert!(get_metric(outcome, name) <= limit, "{name} exceeds {limit}: {}", outcome.report);
}

//! A run depends on its seed alone.

use framelog_record::SavedRecord;
use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, run_scenario, run_seed};

use crate::create_scenario;

const CRASH: &str =
    r#"{ at_s = 0.2, kind = "power_loss", target = "busiest", expect = "failover", restart_after_s = 0.3 }"#;

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..12 {
        assert_eq!(run_seed(seed), run_seed(seed));
    }
    assert_ne!(run_seed(1).coverage, run_seed(2).coverage);
}

#[test]
fn the_report_does_not_depend_on_the_thread_count() {
    let mut scenario = create_scenario(5, 1, CRASH);
    (scenario.warmup_s, scenario.size.single_machine.rooms) = (0.5, 510);
    let class = &mut scenario.room_classes[0];
    (class.players, class.tick_hz, class.match_length_s) = (2.0.into(), 10.0.into(), 1.0.into());
    let [sequential, parallel] = [(1, false), (3, true)].map(|(thread_count, forces_parallelism)| {
        let options = RunOptions { thread_count: Some(thread_count), forces_parallelism, ..RunOptions::default() };
        let outcome = run_scenario(&scenario, &options, |_, _| {}).unwrap();
        assert!(outcome.report.passed, "{}", outcome.report);
        let cpu_shares: Vec<_> = outcome.servers.0.iter().map(|server| server.model_cpu_share).collect();
        (serde_json::to_string(&outcome.report).unwrap(), outcome.coverage, cpu_shares)
    });
    assert_eq!(sequential, parallel);
}

/// Runs `scenario` with the dense path on and off, and returns the number of appends that it has buffered.
fn compare_dense_path(mut scenario: Scenario) -> u64 {
    // Fewer rooms would turn on the invariants, which are slow. Fewer visits to rooms must take no less time.
    scenario.size.single_machine.rooms = 33;
    scenario.simulated_machines.cpu_cost_factor = f64::MIN_POSITIVE;
    let [(buffered_count, dense), (general_count, general)] = [true, false].map(|is_enabled| {
        let options = RunOptions { forced_dense_path: Some(is_enabled), ..RunOptions::default() };
        let outcome = run_scenario(&scenario, &options, |_, _| {}).unwrap();
        let counts = Vec::from_iter(outcome.coverage.iter().filter(|(name, _)| *name != "node.buffered_appends"));
        (outcome.coverage.get_count("node.buffered_appends"), (serde_json::to_string(&outcome.report).unwrap(), counts))
    });
    assert_eq!((dense, general_count), (general, 0), "{}", scenario.name);
    buffered_count
}

#[test]
fn the_dense_path_changes_no_result() {
    let pause = r#"{ at_s = 0.5, kind = "pause", target = "busiest", expect = "failover", duration_s = 0.4 }"#;
    let kill = r#"{ at_s = 1.7, kind = "power_loss", target = "busiest", expect = "failover", restart_after_s = 0.3 }"#;
    for (server_count, faults, loss_probability) in [(3, CRASH.into(), 0.0), (4, [pause, kill].join(","), 0.02)] {
        let mut scenario = create_scenario(server_count, 4, &faults);
        scenario.infrastructure.server_loss_probability = loss_probability;
        assert!(compare_dense_path(scenario) > 5000);
    }
}

#[test]
#[ignore = "takes a minute"]
fn the_dense_path_changes_no_result_of_a_scenario_file() {
    for name in [
        "pauses-then-death",
        "slow-server",
        "partial-partition",
        "repeated-power-loss",
        "reconnect-storm-with-failover",
    ] {
        let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
        assert!(compare_dense_path(Scenario::load(path).unwrap()) > 1000, "{name}");
    }
}

#[test]
fn a_saved_record_yields_the_same_report() {
    let directory = tempfile::tempdir().unwrap();
    let options = RunOptions { record_directory: Some(directory.path().join("record")), ..RunOptions::default() };
    let report = run_scenario(&create_scenario(3, 2, CRASH), &options, |_, _| {}).unwrap().report;
    let checked_report = SavedRecord::open(&directory.path().join("record")).unwrap().check().unwrap();
    assert_eq!(checked_report.to_string(), report.to_string());
}

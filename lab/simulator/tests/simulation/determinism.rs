//! A run depends on its seed alone.

use framelog_record::SavedRecord;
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

#[test]
fn a_saved_record_yields_the_same_report() {
    let directory = tempfile::tempdir().unwrap();
    let options = RunOptions { record_directory: Some(directory.path().join("record")), ..RunOptions::default() };
    let report = run_scenario(&create_scenario(3, 2, CRASH), &options, |_, _| {}).unwrap().report;
    let checked_report = SavedRecord::open(&directory.path().join("record")).unwrap().check().unwrap();
    assert_eq!(checked_report.to_string(), report.to_string());
}

//! Files that release 0.1.0 (commit 2fad00d) wrote must open whole. Never regenerate these fixtures.

use std::process::Command;

const FIXTURE_DIRECTORY: &str = "tests/fixtures/0.1.0";

fn run_command(arguments: &[&str]) -> String {
    let output =
        Command::new(env!("CARGO_BIN_EXE_framelog")).args(arguments).current_dir(FIXTURE_DIRECTORY).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_replay_keeps_its_frames_and_history_hash() {
    run_command(&["replay", "verify", "match.replay", "--history-hash", "74e389d8e7c9651e"]);
    let expected_frames = std::fs::read_to_string(format!("{FIXTURE_DIRECTORY}/match.frames.jsonl")).unwrap();
    assert_eq!(run_command(&["replay", "frames", "match.replay"]), expected_frames);
}

#[test]
fn a_record_keeps_all_its_events_and_passes_the_checker() {
    let output_directory = tempfile::tempdir().unwrap();
    let [report_path, export_path] =
        ["report.json", "events.jsonl"].map(|name| output_directory.path().join(name).display().to_string());
    run_command(&["check", "record", "--report", &report_path, "--export-jsonl", &export_path]);
    assert_eq!(std::fs::read_to_string(export_path).unwrap().lines().count(), 1773);
    let report: serde_json::Value = serde_json::from_slice(&std::fs::read(report_path).unwrap()).unwrap();
    for (name, expected) in [
        ("checked_frame_receipts", 360.0),
        ("checked_entry_receipts", 392.0),
        ("checked_state_hashes", 180.0),
        ("failover_stall_max_ms", 66.667),
    ] {
        assert_eq!(report["metrics"][name].as_f64(), Some(expected), "{name}");
    }
}

//! Files that the releases 0.1.0 (commit 2fad00d), 402d2b3, c8de75d and 96f8036 wrote must open whole.
//! Never regenerate these fixtures.

use std::process::Command;

fn run_command(release: &str, arguments: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_framelog"));
    let output = command.args(arguments).current_dir(format!("tests/fixtures/{release}")).output().unwrap();
    assert!(output.status.success(), "{release}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_replay_keeps_its_frames_and_history_hash() {
    for (release, history_hash) in [
        ("0.1.0", "74e389d8e7c9651e"),
        ("402d2b3", "14fdfa4013dc82d9"),
        ("c8de75d", "f26007df86667d78"),
        ("96f8036", "47445f0c0f713a48"),
    ] {
        run_command(release, &["replay", "verify", "match.replay", "--history-hash", history_hash]);
        let expected_frames = std::fs::read_to_string(format!("tests/fixtures/{release}/match.frames.jsonl")).unwrap();
        assert_eq!(run_command(release, &["replay", "frames", "match.replay"]), expected_frames);
    }
}

#[test]
fn a_record_keeps_all_its_events_and_passes_the_checker() {
    let metric_names =
        ["checked_frame_receipts", "checked_entry_receipts", "checked_state_hashes", "failover_stall_max_ms"];
    for (release, event_count, expected_metrics) in [
        ("0.1.0", 1773, [360.0, 392.0, 180.0, 66.667]),
        ("402d2b3", 1772, [360.0, 388.0, 180.0, 67.725]),
        ("c8de75d", 1996, [360.0, 662.0, 180.0, 68.731]),
        ("96f8036", 2004, [360.0, 662.0, 180.0, 68.731]),
    ] {
        let output_directory = tempfile::tempdir().unwrap();
        let [report_path, export_path] =
            ["report.json", "events.jsonl"].map(|name| output_directory.path().join(name).display().to_string());
        run_command(release, &["check", "record", "--report", &report_path, "--export-jsonl", &export_path]);
        assert_eq!(std::fs::read_to_string(export_path).unwrap().lines().count(), event_count);
        let report: serde_json::Value = serde_json::from_slice(&std::fs::read(report_path).unwrap()).unwrap();
        for (name, expected) in metric_names.into_iter().zip(expected_metrics) {
            assert_eq!(report["metrics"][name].as_f64(), Some(expected), "{name} of {release}");
        }
    }
}

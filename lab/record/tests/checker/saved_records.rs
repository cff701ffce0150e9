//! Records on disk.

use std::fs;

use framelog_record::*;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::scripted_match::*;

/// Saves a run of two shards with one violation, and returns its report.
fn save_run() -> (TempDir, Report) {
    let directory = TempDir::new().unwrap();
    let mut run =
        Run::new(&[Script::default(), Script { stall_us: 9 * SECOND_US..9_200_000, ..Script::default() }], "");
    run.add_fault(Expectation::Failover, 9 * SECOND_US..10 * SECOND_US);
    run.rooms[1].add_step(5 * SECOND_US, 2, ClientEvent::StateHashed { frame: 3, hash: 4 });
    let report =
        run.check_with(|recorder, shard_index| recorder.with_directory(directory.path(), shard_index).unwrap());
    write_run_files(directory.path(), &run.scenario, &run.scenario.size.single_machine, &run.timeline, 2).unwrap();
    (directory, report)
}

#[test]
fn checking_a_saved_record_gives_the_report_of_the_run() {
    let (directory, report) = save_run();
    let checked = SavedRecord::open(directory.path()).unwrap().check().unwrap();
    assert_eq!((checked.passed, checked.violation_count), (false, 1));
    let json = serde_json::to_value(&report).unwrap();
    assert_eq!(serde_json::to_value(&checked).unwrap(), json);
    assert_eq!(json["metrics"]["state_hash_mismatches"], json!(1));
    assert_eq!(json["faults"][0]["affected_rooms"], json!(2));
    assert_eq!(serde_json::from_value::<Report>(json).unwrap().to_string(), report.to_string());
}

#[test]
fn the_export_has_every_frame_in_the_documented_form() {
    let (directory, _) = save_run();
    let mut output = Vec::new();
    SavedRecord::open(directory.path()).unwrap().export_jsonl(&mut output).unwrap();
    let lines: Vec<Value> =
        output.split_inclusive(|&byte| byte == b'\n').map(|line| serde_json::from_slice(line).unwrap()).collect();
    assert_eq!(lines[0]["timeline"]["faults"][0]["expect"], "failover");
    let receipts: Vec<_> = lines.iter().filter(|line| line["event"].get("frame_received").is_some()).collect();
    assert_eq!(receipts.len(), 2 * SEAT_COUNT * FRAME_COUNT as usize);
    let inputs = json!({"bytes": "0000000100020003", "late_mask": 0, "absent_mask": 0, "left_mask": 0});
    let event = json!({"frame_received": {"frame": 0, "inputs": inputs, "source": "127.0.0.1:7000"}});
    assert_eq!(*receipts[1], json!({"time_us": 1_020_000, "room": 0, "client": 1, "seat": 1, "event": event}));
}

#[test]
fn a_damaged_record_is_an_error_that_names_the_cause() {
    let (directory, _) = save_run();
    let path = directory.path().join("shard-1.events");
    let original = fs::read(&path).unwrap();
    let assert_error = |expected_text: &str| {
        let error = format!("{:#}", SavedRecord::open(directory.path()).and_then(|record| record.check()).unwrap_err());
        assert!(error.contains(expected_text), "{error}");
    };
    for (index, expected_text) in [(0, "not an event file"), (8, "format version is 3"), (1000, "checksum")] {
        let mut bytes = original.clone();
        bytes[index] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert_error(expected_text);
    }
    fs::write(&path, &original[..original.len() - 1]).unwrap();
    assert_error("truncated");
    fs::remove_file(&path).unwrap();
    assert_error("shard-1.events");
    fs::write(directory.path().join("run.json"), r#"{"format_version": 3}"#).unwrap();
    assert_error("format version is 3");
}

#[test]
fn an_existing_record_is_not_overwritten() {
    let (directory, _) = save_run();
    let error = Recorder::new(&Run::new(&[], "").scenario).with_directory(directory.path(), 0).err().unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::AlreadyExists);
}

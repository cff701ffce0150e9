//! `framelog region`, with four machines on loopback addresses.

use std::process::Command;
use std::time::SystemTime;

use framelog_runner::ChildProcess;

use crate::support::{PROGRAM, build_scenario_text, read_report, wait_until};

const FAULTS: &str = r#"
    [[faults]]
    at_s = 0.5
    kind = "power_loss"
    target = "random:1"
    expect = "failover"
    restart_after_s = 1
    disk = "empty"
"#;

#[test]
#[ignore = "asserts real time: after a gap of 50 ms, a follower's frame makes a room count as affected"]
fn machines_inject_their_faults_and_a_missing_one_fails_the_report() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("scenario.toml"), build_scenario_text("servers = 4", 2.0, FAULTS)).unwrap();
    let build_command = |arguments: &str| {
        let mut command = Command::new(PROGRAM);
        command.arg("region").args(arguments.split_whitespace()).current_dir(directory.path());
        command
    };
    // The processes get 1.5 s to start, and a new cluster's seeds wait 2 s for an existing one.
    let start_unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64() + 1.5 + 2.0;
    // The process id keeps concurrent runs of this test on different addresses.
    let [low, middle, high, _] = std::process::id().to_le_bytes();
    let hosts = [0, 1, 2, 3].map(|index| format!("127.{}.{middle}.{low}", 4 + high % 15 * 4 + index)).join(",");
    let mut machines = [0, 1, 2, 3].map(|index| {
        let arguments = format!(
            "run scenario.toml --hosts={hosts} --index={index} --start-unix-s={start_unix_s} --first-port=9700 \
             --rooms-per-machine=4 --fault-target-rooms=2 --work-directory=work --output={index}.gz \
             --cluster-secret=region-test-secret --api-key=region-test-api-key"
        );
        ChildProcess::spawn(build_command(&arguments), &[]).unwrap()
    });
    wait_until("all machines have finished", || machines.iter_mut().all(|machine| machine.poll_exit().is_some()));
    assert!(machines.iter_mut().all(|machine| machine.poll_exit().unwrap().success()));

    let merge_files = |names: &str| {
        let output = build_command(&format!("merge {names} --report=report.json")).output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    let (has_passed, text) = merge_files("0.gz 1.gz 2.gz 3.gz");
    assert!(has_passed, "{text}");
    let report = read_report(&directory.path().join("report.json"));
    assert_eq!(report.metrics.get("completed_matches"), Some(16.0), "{text}");
    assert_eq!(report.faults[0].metrics.get("affected_rooms"), Some(2.0), "{text}");
    for (names, expected) in [
        ("0.gz 2.gz 3.gz", "the file of machine 1 is missing"),
        ("0.gz 0.gz", "machine 0 is given twice"),
        ("scenario.toml", "cannot read scenario.toml"),
    ] {
        let (has_passed, text) = merge_files(names);
        assert!(!has_passed && text.contains(expected), "{text}");
    }
}

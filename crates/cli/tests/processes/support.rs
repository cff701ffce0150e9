use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use framelog_record::Report;
use framelog_runner::ChildProcess;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_framelog");
pub const ROOM_COUNT: usize = 6;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns a scenario in which `ROOM_COUNT` probe rooms play for longer than `duration_s`, followed by `tables`.
pub fn build_scenario_text(size_fields: &str, duration_s: f64, tables: &str) -> String {
    let match_length_s = duration_s + 3.0;
    format!(
        r#"
        schema_version = 1
        name = "test"
        seed = 1
        warmup_s = 2
        duration_s = {duration_s}
        size.single_machine = {{ {size_fields}, rooms = {ROOM_COUNT} }}
        infrastructure = {{ zones = 3, inter_zone_rtt_ms = 1.0 }}
        rooms = {{ probe_fraction = 1.0, load_curve = [[0, 1], [0.001, 0]] }}
        network_mix.probe = 1.0
        profiles.probe.base_rtt_ms = 20
        # The host may be busy. The simulator's tests assert the 300 ms on virtual time.
        pass.gate.stall_max_ms = 2000
        [[room_classes]]
        name = "brawl"
        share = 1.0
        players = 4
        tick_hz = 60
        input_bytes = 8
        input_changes_per_s = 10
        match_length_s = {match_length_s}
        start_at_warmup = true
        {tables}
        "#
    )
}

pub fn assert_all_matches_completed(report: &Report) {
    assert!(report.passed && report.violation_count == 0, "{report}");
    assert_eq!(report.metrics.get("completed_matches"), Some(ROOM_COUNT as f64), "{report}");
}

pub fn read_report(path: &Path) -> Report {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Starts `framelog cluster` with its temporary files in `directory`, and returns what it printed.
pub fn start_cluster_command(directory: &Path) -> (ChildProcess, Vec<String>) {
    let mut command = Command::new(PROGRAM);
    command.args(["cluster", "--servers", "3"]).env("TMPDIR", directory).stdout(Stdio::piped());
    let mut child = ChildProcess::spawn(command, &[]).unwrap();
    let lines = BufReader::new(child.take_stdout().unwrap()).lines().map(Result::unwrap);
    (child, lines.take_while(|line| !line.contains("Ctrl-C")).collect())
}

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use framelog_record::Report;
use framelog_runner::{ChildProcess, LocalCluster};
use serde_json::Value;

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

/// Sends a `POST` with `body`, or without one a `GET`, and returns the status and the JSON. The status is 0 without an answer.
pub fn call_api(cluster: &LocalCluster, index: usize, path: &str, body: Option<Value>) -> (u16, Value) {
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let (url, key) = (format!("http://{}{path}", cluster.get_api_address(index)), cluster.get_api_key());
    let response = match body {
        Some(body) => agent.post(url).header("Authorization", format!("Bearer {key}")).send_json(body),
        None => agent.get(url).header("Authorization", format!("Bearer {key}")).call(),
    };
    response.map_or((0, Value::Null), |mut response| {
        (response.status().as_u16(), response.body_mut().read_json().unwrap_or_default())
    })
}

/// Returns the sum of all series of the metric `framelog_NAME` on one server.
pub fn read_metric_sum(cluster: &LocalCluster, index: usize, name: &str) -> f64 {
    let (metrics, name) = (cluster.get_api_client(index).fetch_metrics().unwrap(), format!("framelog_{name}"));
    let lines = metrics.lines().filter(|line| line.split(['{', ' ']).next() == Some(&name));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

/// Starts `framelog cluster` with its temporary files in `directory`, and returns what it printed.
pub fn start_cluster_command(directory: &Path) -> (ChildProcess, Vec<String>) {
    let mut command = Command::new(PROGRAM);
    command.args(["cluster", "--servers", "3"]).env("TMPDIR", directory).stdout(Stdio::piped());
    let mut child = ChildProcess::spawn(command, &[]).unwrap();
    let lines = BufReader::new(child.take_stdout().unwrap()).lines().map(Result::unwrap);
    (child, lines.take_while(|line| !line.contains("Ctrl-C")).collect())
}

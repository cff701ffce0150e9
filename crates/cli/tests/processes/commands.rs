//! The command line as a user types it.

use std::fs;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, SystemTime};

use framelog_runner::{ClusterOptions, LocalCluster};

use crate::support::{PROGRAM, assert_all_matches_completed, build_scenario_text, read_report, start_cluster_command};

/// Runs the binary in `directory` with `arguments`, which are separated by spaces, and checks its exit status.
fn run_command(directory: &Path, arguments: &str, expected_status: i32) -> String {
    let Output { status, stdout, stderr } =
        Command::new(PROGRAM).args(arguments.split(' ')).current_dir(directory).output().unwrap();
    let output = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.code(), Some(expected_status), "framelog {arguments}:\n{output}");
    output
}

fn create_directory_with_scenario(duration_s: f64, tables: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("test.toml"), build_scenario_text("servers = 3", duration_s, tables)).unwrap();
    directory
}

fn format_api_flags(cluster: &LocalCluster) -> String {
    let addresses = [0, 1, 2].map(|index| cluster.get_api_address(index).to_string());
    format!("--api {} --api-key {}", addresses.join(","), cluster.get_api_key())
}

fn get_unix_time_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

#[test]
#[ignore = "asserts real time: the demo fails after a stall of 300 ms"]
fn demo_reports_agreeing_histories() {
    let output = run_command(&std::env::temp_dir(), "demo", 0);
    assert!(output.contains("power_loss") && output.contains("all agree"), "{output}");
}

#[test]
fn a_missed_gate_exits_with_1_and_the_saved_record_gives_the_same_verdict() {
    let directory = create_directory_with_scenario(1.0, "");
    let path = directory.path();
    let text = fs::read_to_string(path.join("test.toml")).unwrap();
    fs::write(path.join("test.toml"), format!("pass.gate.probe_latency_p99_ms = 1\n{text}")).unwrap();
    run_command(path, "run test.toml --report run.json --record record", 1);
    run_command(path, "check record --report check.json", 1);
    let (run, check) = (read_report(&path.join("run.json")), read_report(&path.join("check.json")));
    assert_eq!(run.missed_gates.len(), 1, "{run}");
    assert_eq!(run.missed_gates, check.missed_gates);
    assert_eq!(run.metrics.get("checked_frame_receipts"), check.metrics.get("checked_frame_receipts"));
    assert!(run_command(path, "run test.toml --record record", 2).contains("not empty"));
}

#[test]
fn invalid_requests_exit_with_2_and_name_the_cause() {
    let directory = create_directory_with_scenario(1.0, "colour = 1");
    assert!(run_command(directory.path(), "run test.toml", 2).contains("colour"));
    assert!(run_command(directory.path(), "run absent.toml", 2).contains("absent.toml"));
    assert!(run_command(directory.path(), "simulate test.toml --report absent/a", 2).contains("absent, does not"));
    assert!(run_command(directory.path(), "cluster --threads 0", 2).contains("threads, but 0 were"));
    assert!(run_command(directory.path(), "cluster --servers 2", 2).contains("between 3 and"));
    assert!(run_command(directory.path(), "cluster -- --no-such-flag", 2).contains("--no-such-flag"));
}

#[test]
fn the_curl_line_of_cluster_creates_a_room() {
    let directory = tempfile::tempdir().unwrap();
    let (_child, lines) = start_cluster_command(directory.path());
    let curl_line = lines.iter().find(|line| line.starts_with("curl ")).unwrap();
    // The line is `curl URL -H 'NAME: VALUE' -H 'NAME: VALUE' -d 'BODY'`; curl itself may not be installed.
    let parts: Vec<&str> = curl_line.split('\'').collect();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let mut request = agent.post(parts[0].split(' ').nth(1).unwrap());
    for (name, value) in [parts[1], parts[3]].map(|header| header.split_once(": ").unwrap()) {
        request = request.header(name, value);
    }
    let reply: serde_json::Value = request.send(parts[5]).unwrap().body_mut().read_json().unwrap();
    assert_eq!(reply["tokens"].as_array().unwrap().len(), 4);
}

#[test]
fn run_checks_a_separately_started_cluster() {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let directory = create_directory_with_scenario(1.0, "");
    run_command(directory.path(), &format!("run test.toml {} --report report.json", format_api_flags(&cluster)), 0);
    assert_all_matches_completed(&read_report(&directory.path().join("report.json")));
}

#[test]
fn shards_merge_against_a_timeline_that_is_given_afterwards() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let directory = create_directory_with_scenario(4.0, "");
    let path = directory.path();
    let flags = format!("{} --shard-count 2 --start-unix-s {}", format_api_flags(&cluster), get_unix_time_s() + 1.0);
    let (start_s, killed_s) = std::thread::scope(|scope| {
        for index in 0..2 {
            let arguments = format!("load test.toml {flags} --shard-index {index} --output shard-{index}.json");
            scope.spawn(move || run_command(path, &arguments, 0));
        }
        std::thread::sleep(Duration::from_secs(4));
        let start_s = get_unix_time_s();
        cluster.kill_server(0);
        (start_s, get_unix_time_s())
    });
    let write_timeline = |targets: &str| {
        let servers =
            [0, 1, 2].map(|index| format!("{{ client_addresses = ['{}'] }}", cluster.get_client_addresses(index)[0]));
        let fault = format!(
            "kind = 'kill', expect = 'failover', targets = {targets}, start_unix_s = {start_s}, \
             isolated_unix_s = [{killed_s}, {}]",
            killed_s + 100.0
        );
        let text = format!("clock_tolerance_ms = 1\nservers = [{}]\nfaults = [{{ {fault} }}]", servers.join(", "));
        fs::write(path.join("timeline.toml"), text).unwrap();
    };
    write_timeline("[0]");
    run_command(path, "merge shard-0.json --timeline timeline.toml --output part.json", 0);
    assert!(run_command(path, "merge part.json", 2).contains("shards [1] of 2 are missing"));
    assert!(run_command(path, "merge part.json part.json", 2).contains("shard 0 is given twice"));
    run_command(path, "merge part.json shard-1.json --timeline timeline.toml --report report.json", 0);
    assert_all_matches_completed(&read_report(&path.join("report.json")));

    // If two servers had been down, the third could have confirmed nothing.
    write_timeline("[0, 1]");
    run_command(path, "merge shard-0.json shard-1.json --timeline timeline.toml --report report.json", 1);
    assert!(read_report(&path.join("report.json")).metrics.get("minority_confirmations") > Some(0.0));
}

#[test]
fn frames_in_pairs_take_fewer_bytes_than_a_datagram_per_frame() {
    let directory = create_directory_with_scenario(1.0, "frames_per_datagram = 2");
    run_command(directory.path(), "run test.toml --report run.json", 0);
    let report = read_report(&directory.path().join("run.json"));
    assert_all_matches_completed(&report);
    // The headers alone of 60 datagrams take 3,000 bytes.
    assert!(report.metrics.get("uplink_bytes_per_player_s").unwrap() < 2900.0, "{report}");
}

#[test]
fn simulate_saves_its_report_although_its_output_is_closed() {
    let directory = create_directory_with_scenario(1.0, "");
    // Unlike the closing of a pipe, a shutdown also holds while another test's child has inherited the descriptor.
    let (writer, _reader) = UnixStream::pair().unwrap();
    writer.shutdown(Shutdown::Write).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["simulate", "test.toml", "--threads", "1", "--report", "run.json"]).current_dir(&directory);
    command.stdout(OwnedFd::from(writer.try_clone().unwrap())).stderr(OwnedFd::from(writer));
    assert_eq!(command.status().unwrap().code(), Some(0));
    assert_all_matches_completed(&read_report(&directory.path().join("run.json")));
}

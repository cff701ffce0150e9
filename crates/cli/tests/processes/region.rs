//! `framelog region`, with four machines on loopback addresses.

use std::net::UdpSocket;
use std::process::Command;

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

struct Region {
    directory: tempfile::TempDir,
    hosts: [String; 4],
    first_port: u16,
}

impl Region {
    fn new(first_port: u16) -> Self {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("scenario.toml"), build_scenario_text("servers = 4", 2.0, FAULTS))
            .unwrap();
        // The process id keeps concurrent runs of these tests on different addresses.
        let [low, middle, high, _] = std::process::id().to_le_bytes();
        let hosts = [0, 1, 2, 3].map(|index| format!("127.{}.{middle}.{low}", 4 + high % 15 * 4 + index));
        Self { directory, hosts, first_port }
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.arg("region").args(arguments.split_whitespace()).current_dir(self.directory.path());
        command
    }

    fn run_machines(&self) {
        let (hosts, first_port) = (self.hosts.join(","), self.first_port);
        let mut machines = [0, 1, 2, 3].map(|index| {
            let arguments = format!(
                "run scenario.toml --hosts={hosts} --index={index} --first-port={first_port} \
                 --rooms-per-machine=4 --fault-target-rooms=2 --work-directory=work --output={index}.gz \
                 --cluster-secret=region-test-secret --api-key=region-test-api-key"
            );
            ChildProcess::spawn(self.build_command(&arguments), &[]).unwrap()
        });
        wait_until("all machines have finished", || machines.iter_mut().all(|machine| machine.poll_exit().is_some()));
        assert!(machines.iter_mut().all(|machine| machine.poll_exit().unwrap().success()));
    }

    /// Returns whether the report has passed, and its text.
    fn merge_files(&self, names: &str) -> (bool, String) {
        let arguments = format!("merge {names} --report=report.json --plot=plot.svg --series=series.csv");
        let output = self.build_command(&arguments).output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }
}

#[test]
#[ignore = "asserts real time: after a gap of 50 ms, a follower's frame makes a room count as affected"]
fn machines_inject_their_faults_and_a_missing_one_fails_the_report() {
    let region = Region::new(9700);
    region.run_machines();
    let (has_passed, text) = region.merge_files("0.gz 1.gz 2.gz 3.gz");
    assert!(has_passed, "{text}");
    let report = read_report(&region.directory.path().join("report.json"));
    assert_eq!(report.metrics.get("completed_matches"), Some(16.0), "{text}");
    assert_eq!(report.faults[0].metrics.get("affected_rooms"), Some(2.0), "{text}");
    for (phase, request_count) in
        [("ramp-up: creations", "16"), ("ramp-up: joins", "64"), ("failover: power_loss", "2")]
    {
        let row = text.lines().find(|line| line.starts_with(&format!("| {phase} |"))).expect(phase);
        assert_eq!(row.split(" | ").nth(3), Some(request_count), "{text}");
    }
    for (name, expected) in [("plot.svg", "stolen_percent"), ("series.csv", "\n3,1,")] {
        assert!(std::fs::read_to_string(region.directory.path().join(name)).unwrap().contains(expected), "{name}");
    }
    for (names, expected) in [
        ("0.gz 2.gz 3.gz", "the file of machine 1 is missing"),
        ("0.gz 0.gz", "machine 0 is given twice"),
        ("scenario.toml", "cannot read scenario.toml"),
    ] {
        let (has_passed, text) = region.merge_files(names);
        assert!(!has_passed && text.contains(expected), "{text}");
    }
}

#[test]
#[ignore = "starts eight processes"]
fn a_server_that_cannot_start_stops_the_run_before_the_load() {
    let region = Region::new(9710);
    let _occupied_port = UdpSocket::bind((region.hosts[3].as_str(), region.first_port)).unwrap();
    region.run_machines();
    let (has_passed, text) = region.merge_files("0.gz 1.gz 2.gz 3.gz");
    let expected = "the run was stopped: 1 of 4 machines failed, first machine 3: the server ended";
    assert!(!has_passed && text.contains(expected), "{text}");
    assert_eq!(read_report(&region.directory.path().join("report.json")).metrics.get("requested_rooms"), Some(0.0));
}

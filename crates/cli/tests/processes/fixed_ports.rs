//! `framelog cluster --first-port --api-key`.

use std::net::Ipv4Addr;
use std::process::{Command, Stdio};

use framelog_runner::{ApiClient, ChildProcess};
use framelog_server::api::CreateRoomRequest;

use crate::support::{PROGRAM, wait_until};

/// Below the range from which the other tests' clusters take their ports.
const FIRST_PORT: u16 = 10_100;
const API_KEY: &str = "local-development-key-0123456789";

fn assert_refused(flags: &[&str], expected_message: &str) {
    let output = Command::new(PROGRAM).arg("cluster").args(flags).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(2) && message.contains(expected_message), "{flags:?}: {message}");
}

#[test]
fn cluster_uses_the_given_ports_and_key() {
    let directory = tempfile::tempdir().unwrap();
    let flags = ["--first-port", &FIRST_PORT.to_string(), "--api-key", API_KEY];
    let mut command = Command::new(PROGRAM);
    command.arg("cluster").args(flags).env("TMPDIR", directory.path()).stdout(Stdio::null());
    let _cluster = ChildProcess::spawn(command, &[]).unwrap();
    let request = CreateRoomRequest { seat_count: 2, tick_hz: 60, input_bytes: 1, ..Default::default() };
    for port in [FIRST_PORT + 1, FIRST_PORT + 34, FIRST_PORT + 67] {
        let client = ApiClient::new((Ipv4Addr::LOCALHOST, port).into(), API_KEY);
        wait_until(&format!("port {port} creates a room"), || client.create_room(&request, None).is_ok());
    }
    assert_refused(&flags, "ports 10100 to 10132, but one is in use");
}

#[test]
fn cluster_refuses_invalid_ports_and_keys() {
    assert_refused(&["--first-port", "65530"], "the highest port is 65535");
    assert_refused(&["--api-key", "first-key,second-key"], "must consist of ASCII letters");
}

//! What the host and other programs do to a server by accident.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use framelog_protocol::{HELLO_BYTES, PacketKind};
use framelog_runner::{ClusterOptions, LocalCluster};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal};
use tempfile::TempDir;

use crate::live_match::LiveMatch;
use crate::support::{PROGRAM, wait_until};

/// Starts servers whose standard errors are pipes, and returns a nonblocking handle of each pipe.
fn start_cluster_with_pipes() -> (LocalCluster, Vec<File>, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let create_pipe = |index| {
        let path = directory.path().join(format!("server-{index}.log"));
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, Mode::RWXU).unwrap();
        File::from(rustix::fs::open(path, OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).unwrap())
    };
    let pipes = (0..3).map(create_pipe).collect();
    let options = ClusterOptions { log_directory: Some(directory.path().into()), ..ClusterOptions::new(PROGRAM, 3) };
    (LocalCluster::start(options).unwrap(), pipes, directory)
}

#[test]
fn a_match_goes_on_when_standard_error_is_closed() {
    let (mut cluster, pipes, _directory) = start_cluster_with_pipes();
    let mut live_match = LiveMatch::start(&cluster);
    drop(pipes);
    cluster.kill_server(2);
    for index in 0..2 {
        live_match.play_until("a line is dropped", || {
            let metrics = cluster.get_api_client(index).fetch_metrics().unwrap();
            metrics.lines().any(|line| line.starts_with("framelog_dropped_log_lines_total") && !line.ends_with(" 0"))
        });
    }
    live_match.play_frames(30);
}

#[test]
fn a_match_goes_on_and_a_failed_server_exits_when_standard_error_is_full() {
    let (mut cluster, pipes, _directory) = start_cluster_with_pipes();
    let mut live_match = LiveMatch::start(&cluster);
    for mut pipe in &pipes {
        while pipe.write(b"\n").is_ok() {}
    }
    cluster.kill_server(2);
    live_match.play_until("the death is known, and so logged", || {
        cluster.get_api_client(0).fetch_metrics().unwrap().contains("framelog_down_nodes{thread=\"0\"} 1")
    });
    live_match.play_frames(30);
    let data_directory = cluster.get_data_directory(0);
    std::fs::rename(&data_directory, data_directory.with_extension("moved")).unwrap();
    wait_until("the server exits", || cluster.poll_exit().inspect(|exit| assert_eq!(exit.1.code(), Some(2))).is_some());
}

#[test]
fn sighup_does_not_stop_a_server() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let mut live_match = LiveMatch::start(&cluster);
    for index in 0..3 {
        let pid = Pid::from_raw(cluster.get_pid(index).unwrap() as i32).unwrap();
        rustix::process::kill_process(pid, Signal::HUP).unwrap();
    }
    live_match.play_for(Duration::from_millis(200));
    assert_eq!(cluster.poll_exit(), None);
    live_match.play_frames(30);
    cluster.wait_until_ready().unwrap();
}

#[test]
fn connections_with_incomplete_headers_do_not_delay_the_health_check() {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let send_request = |request: &[u8]| {
        let mut stream = TcpStream::connect(cluster.get_api_address(0)).unwrap();
        stream.write_all(request).unwrap();
        stream
    };
    let _streams = Vec::from_iter((0..600).map(|_| send_request(b"GET /healthz HTTP/1.1\r\nhost: ")));
    let (mut stream, mut response) = (send_request(b"GET /healthz HTTP/1.0\r\n\r\n"), String::new());
    // An evicted connection may take 5 s to close.
    stream.set_read_timeout(Some(Duration::from_secs(4))).unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.ends_with("ok\n"), "{response}");
}

#[test]
fn the_gateway_closes_a_connection_that_gets_answers_without_a_token() {
    let cluster =
        LocalCluster::start(ClusterOptions { has_gateways: true, ..ClusterOptions::new(PROGRAM, 3) }).unwrap();
    let mut stream = TcpStream::connect(cluster.get_gateway_address(0)).unwrap();
    let request = format!(
        "GET /v1/datagrams/{} HTTP/1.1\r\nhost: localhost\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
         sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
        cluster.get_client_addresses(0)[0].port()
    );
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_exact(&mut [0]).unwrap();
    // A binary frame with a zero mask, which holds a hello of wire version 255.
    let mut frame = vec![0x82, 0xfe, 0, HELLO_BYTES as u8, 0, 0, 0, 0, PacketKind::Hello as u8, 255];
    frame.resize(8 + HELLO_BYTES, 0);
    stream.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let (start, mut received) = (Instant::now(), Vec::new());
    while stream.write_all(&frame).is_ok()
        && stream.read_to_end(&mut received).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    {
        assert!(start.elapsed() < Duration::from_secs(25), "the connection is still open");
    }
    assert!(received.windows(3).any(|bytes| bytes == [0x82, 2, PacketKind::VersionMismatch as u8]));
}

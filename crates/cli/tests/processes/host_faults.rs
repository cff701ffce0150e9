//! What the host and other programs do to a server by accident.

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use framelog_protocol::{HELLO_BYTES, PacketKind};
use framelog_runner::{ChildProcess, ClusterOptions, LocalCluster};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal};
use tempfile::TempDir;

use crate::directory::build_room_request;
use crate::hosts::Hosts;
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

/// Starts the server of `host`, one of three, as the last argument of `wrapper`.
fn start_wrapped_server(hosts: &Hosts, host: u8, wrapper: &[&str]) -> ChildProcess {
    let (server_command, mut command) = (hosts.build_command(host, host, &[1, 2, 3]), Command::new(wrapper[0]));
    command.args(&wrapper[1..]).arg(server_command.get_program()).args(server_command.get_args());
    command.envs(server_command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.current_dir(&hosts.directory);
    command.stderr(File::create(hosts.directory.path().join(format!("{host}.log"))).unwrap());
    ChildProcess::spawn(command, &[]).unwrap()
}

#[test]
fn low_soft_resource_limits_do_not_stop_a_server() {
    let hosts = Hosts::new();
    let _servers =
        [1, 2, 3].map(|host| start_wrapped_server(&hosts, host, &["prlimit", "--nofile=64:", "--fsize=4096:"]));
    hosts.wait_for_cluster(&[1, 2, 3]);
    let _streams = Vec::from_iter((0..100).map(|_| TcpStream::connect(hosts.get_address(1, 7900)).unwrap()));
    hosts.get_client(1).create_room(&build_room_request(), None).unwrap();
}

#[test]
fn a_low_hard_resource_limit_stops_the_start_with_its_name() {
    for (argument, expected_text) in [("--nofile=256", "LimitNOFILE) is 256"), ("--fsize=9999", "LimitFSIZE) is 9999")]
    {
        let hosts = Hosts::new();
        let mut server = start_wrapped_server(&hosts, 1, &["prlimit", argument]);
        wait_until("the server exits", || server.poll_exit().is_some());
        assert!(hosts.read_log(1).contains(expected_text), "{}", hosts.read_log(1));
    }
}

#[test]
fn a_resource_limit_on_memory_lowers_the_default_capacity() {
    let hosts = Hosts::new();
    let _server = start_wrapped_server(&hosts, 1, &["prlimit", &format!("--data={}", 90 * (6 << 20))]);
    wait_until("the capacity is logged", || hosts.read_log(1).contains("max_rooms_per_thread="));
    assert!(hosts.read_log(1).contains("max_rooms_per_thread=90"), "{}", hosts.read_log(1));
}

#[test]
#[ignore = "needs root"]
fn a_file_system_without_a_size_is_not_full() {
    let hosts = Hosts::new();
    let servers = [1, 2, 3].map(|host| {
        let script = format!(r#"mkdir {host} && mount -t tmpfs -o size=0 none {host} && exec "$@""#);
        start_wrapped_server(&hosts, host, &["unshare", "--mount", "sh", "-c", &script, "sh"])
    });
    hosts.wait_for_cluster(&[1, 2, 3]);
    let room = hosts.get_client(1).create_room(&build_room_request(), None).unwrap();
    hosts.get_client(1).end_room(&room.room_id).unwrap();
    let data_directory = format!("/proc/{}/root{}/1", servers[0].get_pid(), hosts.directory.path().display());
    wait_until("the replay is on the disk", || {
        let output = Command::new("find").args([&data_directory, "-name", "*.pack", "-size", "+0"]).output().unwrap();
        !output.stdout.is_empty()
    });
}

#[test]
#[ignore = "needs root"]
fn a_disk_with_few_free_inodes_causes_the_warning_of_a_full_one() {
    let hosts = Hosts::new();
    let script = r#"mkdir 1 && mount -t tmpfs -o size=1g,nr_inodes=1000 none 1 && mkdir 1/other &&
        (cd 1/other && touch $(seq 920)) && exec "$@""#;
    let _server = start_wrapped_server(&hosts, 1, &["unshare", "--mount", "sh", "-c", script, "sh"]);
    wait_until("the warning is logged", || hosts.read_log(1).contains("free space or inodes"));
}

#[test]
#[ignore = "needs strace"]
fn a_file_system_that_allocates_inodes_on_demand_is_not_full() {
    let hosts = Hosts::new();
    let data_directory = hosts.directory.path().canonicalize().unwrap().join("1");
    std::fs::create_dir(&data_directory).unwrap();
    // The first fields of `struct statfs`: 100 GiB of free blocks, and 5,000 inodes of which none is free.
    let fields: [u64; 7] = [0x6573_5546, 4096, 100 << 18, 100 << 18, 100 << 18, 5000, 0];
    let reply =
        String::from_iter(fields.iter().flat_map(|field| field.to_ne_bytes()).map(|byte| format!("{byte:02x}")));
    let injection = format!("inject=statfs:poke_exit=@arg2={reply}");
    let mut wrapper = Vec::from_iter("strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=statfs -e".split(' '));
    wrapper.extend([&*injection, "-P", data_directory.to_str().unwrap()]);
    let _server = start_wrapped_server(&hosts, 1, &wrapper);
    let expected = format!("framelog_disk_size_bytes {}", 100_u64 << 30);
    wait_until("the disk is measured", || {
        hosts.get_client(1).fetch_metrics().is_ok_and(|text| text.contains(&expected))
    });
    assert_eq!(hosts.read_metric(1, "framelog_disk_available_bytes"), (100_u64 << 30) as f64);
}

#[test]
fn the_api_and_the_gateway_have_the_largest_backlog() {
    let cluster =
        LocalCluster::start(ClusterOptions { has_gateways: true, ..ClusterOptions::new(PROGRAM, 3) }).unwrap();
    let expected = std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap();
    let pid = Pid::from_raw(cluster.get_pid(0).unwrap() as i32).unwrap();
    // A stopped server accepts nothing, so the connections stay in the backlog.
    rustix::process::kill_process(pid, Signal::STOP).unwrap();
    for address in [cluster.get_api_address(0), cluster.get_gateway_address(0)] {
        let connect = |_| TcpStream::connect_timeout(&address, Duration::from_secs(5));
        let streams = (0..expected.trim().parse::<usize>().unwrap().min(300)).map(connect);
        streams.collect::<std::io::Result<Vec<_>>>().unwrap();
    }
}

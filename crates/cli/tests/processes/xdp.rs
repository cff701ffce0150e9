//! Servers with `--io xdp`, each in its own network namespace, under faults. The namespaces end with their processes.

use std::process::Stdio;
use std::time::{Duration, SystemTime};

use framelog_runner::ChildProcess;
use rustix::process::Signal;

use crate::namespaces::Namespace;
use crate::support::{PROGRAM, wait_until};

const SCENARIO: &str = r#"
schema_version = 1
name = "xdp"
description = "The test injects the faults."
seed = 1
warmup_s = 1
duration_s = 12
size.single_machine = { servers = 3, rooms = 12, load_generator_cores = 1 }
rooms = { arrival_process = "poisson", probe_fraction = 1.0 }
room_classes = [
  { name = "brawl", share = 1.0, players = 4, tick_hz = 60, input_bytes = 8, input_changes_per_s = 10, match_length_s = 13, start_at_warmup = true },
]
network_mix.probe = 1.0
profiles.probe.base_rtt_ms = 20
"#;

impl Namespace {
    /// Returns the namespace of a server at `10.200.index.1`, for which this namespace is the router. The link has AWS's MTU.
    /// The driver refuses an XDP program if `router_queue_count` exceeds `queue_count`.
    fn attach_server(&self, index: usize, queue_count: usize, router_queue_count: usize) -> Self {
        let format_options = |count| format!("mtu 9001 numrxqueues {queue_count} numtxqueues {count}");
        let (server, [router_options, options]) =
            (Self::create(), [router_queue_count, queue_count].map(format_options));
        self.run_script(&format!(
            "echo 1 > /proc/sys/net/ipv4/ip_forward
             ip link add link{index} {router_options} type veth peer name uplink {options} netns {}
             ip address add 10.200.{index}.2/24 dev link{index}; ip link set link{index} up",
            server.get_pid()
        ));
        server.run_script(&format!(
            "ip address add 10.200.{index}.1/24 dev uplink; ip link set uplink up; ip link set lo up
             ip route add default via 10.200.{index}.2"
        ));
        server
    }
}

fn get_unix_time_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

/// Mounts the `/sys` of the server's network namespace, and makes its interface defer interrupts for 2 ms.
const POLLING_SCRIPT: &str = r#"
    mount -t sysfs sysfs /sys
    ethtool -K uplink gro on > /dev/null
    echo 2000000 > /sys/class/net/uplink/gro_flush_timeout
    echo 100 > /sys/class/net/uplink/napi_defer_hard_irqs
    exec "$@"
"#;

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn matches_over_xdp_survive_a_kill_a_cut_link_and_a_pause() {
    check_faults("native", false);
}

#[test]
#[ignore = "needs root, util-linux, iproute2 and ethtool"]
fn matches_over_polled_xdp_survive_a_kill_a_cut_link_and_a_pause() {
    check_faults("native", true);
}

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn matches_over_generic_xdp_survive_a_kill_a_cut_link_and_a_pause() {
    check_faults("generic", false);
}

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn matches_over_send_only_xdp_survive_a_kill_a_cut_link_and_a_pause() {
    check_faults("send-only", false);
}

/// Returns the counter `name` of `protocol` in /proc/net/snmp or /proc/net/netstat, summed over `hosts`.
fn sum_counter(hosts: &[Namespace], protocol: &str, name: &str) -> u64 {
    let read_counter = |host: &Namespace| {
        let text = host.run_script(&format!("grep -h '^{protocol}:' /proc/net/snmp /proc/net/netstat"));
        let mut lines = text.lines().map(str::split_whitespace);
        let mut counters = lines.next().unwrap().zip(lines.next().unwrap());
        counters.find(|counter| counter.0 == name).unwrap().1.parse::<u64>().unwrap()
    };
    hosts.iter().map(read_counter).sum()
}

/// Runs matches on hosts whose best mode is `mode`.
fn check_faults(mode: &str, is_polled: bool) {
    let (router, directory) = (Namespace::create(), tempfile::tempdir().unwrap());
    let hosts = [0, 1, 2].map(|index| router.attach_server(index, 2, if mode == "generic" { 3 } else { 2 }));
    let get_log_path = |index: usize| directory.path().join(format!("{index}.log"));
    let list_addresses = |port| [0, 1, 2].map(|index| format!("10.200.{index}.1:{port}")).join(",");
    let start_server = |index: usize| {
        let flags = format!(
            "serve --io=xdp --id={index} --zone={index} --threads=2 --max-rooms-per-thread=100 --seeds={} \
             --listen=10.200.{index}.1:7700 --api-listen=10.200.{index}.1:7900 --data-directory={index}",
            list_addresses(7800)
        );
        let mut command = hosts[index].build_command("env", "RUST_LOG=error,framelog_server::sockets=info");
        if is_polled {
            command.args(["unshare", "--mount", "sh", "-ec", POLLING_SCRIPT, "sh"]);
        } else if mode == "send-only" {
            command.args(["setpriv", "--bounding-set=-bpf,-sys_admin"]);
        }
        command.arg(PROGRAM).args(flags.split_whitespace()).current_dir(directory.path());
        command.stderr(std::fs::File::create(get_log_path(index)).unwrap());
        ChildProcess::spawn(command, &[]).unwrap()
    };
    let wait_until_ready = |index: usize| {
        let mut command = router.build_command(PROGRAM, &format!("status --url=10.200.{index}.1:7900"));
        wait_until("the server is ready", || command.output().unwrap().status.success());
    };
    let mut servers = [0, 1, 2].map(start_server);
    (0..3).for_each(wait_until_ready);
    std::fs::write(directory.path().join("scenario.toml"), SCENARIO).unwrap();
    let flags =
        format!("run scenario.toml --timeline=timeline.toml --report=report.json --api={}", list_addresses(7900));
    let mut command = router.build_command(PROGRAM, &flags);
    command.current_dir(directory.path()).stdout(Stdio::null());
    let mut run = ChildProcess::spawn(command, &[]).unwrap();

    let mut timeline = "clock_tolerance_ms = 50\n".to_owned();
    for index in 0..3 {
        timeline += &format!("[[servers]]\nclient_addresses = ['10.200.{index}.1:7700', '10.200.{index}.1:7701']\n");
    }
    for (index, kind) in ["kill", "partition", "pause"].into_iter().enumerate() {
        std::thread::sleep(Duration::from_millis(2500));
        let start_s = get_unix_time_s();
        match kind {
            "kill" => servers[index].send_signal(Signal::KILL),
            "partition" => _ = router.run_script(&format!("ip link set link{index} down")),
            _ => servers[index].send_signal(Signal::STOP),
        }
        std::thread::sleep(Duration::from_secs(1));
        match kind {
            "kill" => servers[index] = start_server(index),
            "partition" => _ = router.run_script(&format!("ip link set link{index} up")),
            _ => servers[index].send_signal(Signal::CONT),
        }
        wait_until_ready(index);
        timeline += &format!("[[faults]]\nkind = '{kind}'\nexpect = 'failover'\ntargets = [{index}]\n");
        timeline += &format!("start_unix_s = {start_s}\nheal_unix_s = {}\n", get_unix_time_s());
        std::fs::write(directory.path().join("timeline.toml"), &timeline).unwrap();
    }
    wait_until("the run ends", || run.poll_exit().is_some());

    let report: serde_json::Value =
        serde_json::from_slice(&std::fs::read(directory.path().join("report.json")).unwrap()).unwrap();
    let metrics = &report["metrics"];
    eprintln!("longest stall: {} ms", metrics["failover_stall_max_ms"]);
    assert!(report["violation_count"] == 0 && metrics["matches_completed_share_min"] == 1, "{report}");
    assert!(servers.iter_mut().all(|server| server.poll_exit().is_none()));
    for log in [0, 1, 2].map(|index| std::fs::read_to_string(get_log_path(index)).unwrap()) {
        assert!(log.contains(&format!("mode={mode}")) && log.contains("the threads poll") == is_polled, "{log}");
        assert!(mode != "send-only" || log.contains("the process lacks CAP_BPF"), "{log}");
    }
    // Only the traffic between the threads of one server, over loopback, goes through the kernel.
    let kernel_count = sum_counter(&hosts, "Udp", if mode == "send-only" { "OutDatagrams" } else { "InDatagrams" });
    assert!(kernel_count * 10 < metrics["delivered_frames"].as_u64().unwrap(), "{kernel_count}");
    assert_eq!(sum_counter(&hosts, "TcpExt", "BusyPollRxPackets") > 0, is_polled);
}

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn xdp_names_the_missing_privilege() {
    let router = Namespace::create();
    let (directory, host) = (tempfile::tempdir().unwrap(), router.attach_server(0, 2, 2));
    for (capabilities, expected) in [("-net_raw", "CAP_NET_RAW"), ("-ipc_lock", "CAP_IPC_LOCK")] {
        let mut command =
            host.build_command("prlimit", &format!("--memlock=65536 setpriv --bounding-set={capabilities} timeout 20"));
        command
            .args([PROGRAM, "serve", "--io=xdp", "--id=0", "--listen=10.200.0.1:7700"])
            .current_dir(directory.path());
        let output = command.output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(
            output.status.code() == Some(2) && message.contains(&format!("the process lacks {expected}")),
            "{message}"
        );
    }
}

#[test]
#[ignore = "needs root, util-linux, iproute2 and 2 GiB of memory"]
fn xdp_starts_16_threads_on_32_queues_or_names_the_file_limit() {
    let router = Namespace::create();
    let (directory, host) = (tempfile::tempdir().unwrap(), router.attach_server(0, 32, 32));
    let build_command = |file_limits: &str| {
        let mut command = host.build_command("prlimit", &format!("--nofile={file_limits}"));
        let flags = "serve --io=xdp --id=0 --threads=16 --listen=10.200.0.1:7700 --api-listen=10.200.0.1:7900";
        command.arg(PROGRAM).args(flags.split(' ')).current_dir(directory.path());
        command
    };
    let message = String::from_utf8(build_command("1024:1024").output().unwrap().stderr).unwrap();
    assert!(message.contains("is 1024: set `LimitNOFILE` or `ulimit -n` to at least 1632"), "{message}");

    let (mut command, log_path) = (build_command("1024:1632"), directory.path().join("server.log"));
    command.stderr(std::fs::File::create(&log_path).unwrap());
    let mut server = ChildProcess::spawn(command, &[]).unwrap();
    wait_until("the server has started", || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        assert!(server.poll_exit().is_none(), "{log}");
        log.contains("started")
    });
    let resident_mib = server.read_usage().unwrap().resident_bytes >> 20;
    assert!(resident_mib < 1500, "{resident_mib} MiB");
}

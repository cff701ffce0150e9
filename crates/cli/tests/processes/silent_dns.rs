//! Servers whose name server never answers. The test runs itself again in private network and mount namespaces, in which
//! its own socket is the only resolver.

use std::net::UdpSocket;
use std::process::Command;
use std::time::{Duration, Instant};

use framelog_runner::{ClusterOptions, LocalCluster};

use crate::live_match::LiveMatch;
use crate::support::{PROGRAM, wait_until};

const NAMESPACE_VARIABLE: &str = "IS_IN_TEST_NAMESPACE";
/// Each lookup blocks for 30 s.
const NAMESPACE_SCRIPT: &str = r#"
    printf 'nameserver 127.0.0.1\noptions timeout:30 attempts:1\n' > resolv.conf
    echo 'hosts: dns' > nsswitch.conf
    for name in resolv.conf nsswitch.conf; do mount --bind $name /etc/$name; done
    ip link set lo up
    exec "$@"
"#;
const MAX_DURATION: Duration = Duration::from_secs(10);

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn silent_dns_delays_no_literal_seed_match_or_exit() {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return run_cluster_with_silent_resolver();
    }
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new("unshare")
        .args(["--net", "--mount", "--propagation=private", "sh", "-ec", NAMESPACE_SCRIPT, "sh"])
        .arg(std::env::current_exe().unwrap())
        .args(["--ignored", "--exact", std::thread::current().name().unwrap()])
        .env(NAMESPACE_VARIABLE, "1")
        .current_dir(directory.path())
        .output()
        .unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success() && stdout.contains(" 1 passed"), "{stdout}{stderr}");
}

fn run_cluster_with_silent_resolver() {
    let (resolver, start) = (UdpSocket::bind("127.0.0.1:53").unwrap(), Instant::now());
    let server_arguments = vec!["--seeds=first.framelog.test:7800,second.framelog.test:7800".to_owned()];
    let mut cluster =
        LocalCluster::start(ClusterOptions { server_arguments, ..ClusterOptions::new(PROGRAM, 4) }).unwrap();
    let mut live_match = LiveMatch::start(&cluster);
    cluster.terminate_server(3);
    wait_until("the server exits", || cluster.poll_exit().inspect(|exit| assert!(exit.1.success())).is_some());
    live_match.play_frames(30);
    assert!(start.elapsed() < MAX_DURATION, "the start, the match and the drain took {:?}", start.elapsed());

    let mut query = [0; 512];
    resolver.set_nonblocking(true).unwrap();
    resolver.recv(&mut query).expect("no server has queried the resolver");
    assert!(query.windows(8).any(|label| label == b"framelog"), "{query:?}");
}

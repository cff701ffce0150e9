//! Servers whose name server never answers. The test runs itself again in private network and mount namespaces, in which
//! its own socket is the only resolver.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use framelog_runner::{ClusterOptions, LocalCluster};

use crate::live_match::LiveMatch;
use crate::namespaces::run_isolated;
use crate::support::{PROGRAM, wait_until};

const MAX_DURATION: Duration = Duration::from_secs(10);

#[test]
#[ignore = "needs root, util-linux and iproute2"]
fn silent_dns_delays_no_literal_seed_match_or_exit() {
    run_isolated(run_cluster_with_silent_resolver);
}

fn run_cluster_with_silent_resolver() {
    // A first start needs every seed, so the names are added to a founded cluster.
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 4)).unwrap();
    (0..4).for_each(|index| cluster.kill_server(index));
    let (resolver, start) = (UdpSocket::bind("127.0.0.1:53").unwrap(), Instant::now());
    cluster.add_server_argument("--seeds=first.framelog.test:7800,second.framelog.test:7800".to_owned());
    (0..4).for_each(|index| cluster.start_server(index, Default::default()).unwrap());
    cluster.wait_until_ready().unwrap();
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

//! Forged, replayed, truncated and excessive input, against nodes on virtual time.

mod authentication;
mod memory_snapshot;
mod mutations;
mod resources;

use std::net::SocketAddr;

use framelog_fuzzing::{RawClient, TestCluster};

const TICK_US: u64 = 16_000;

/// Sends the message that `encode_message` returns on each of `tick_count` ticks. Returns the bytes received.
fn send_each_tick(
    cluster: &mut TestCluster,
    (address, node_index): (SocketAddr, usize),
    client: &mut RawClient,
    tick_count: usize,
    encode_message: impl Fn(&RawClient) -> Vec<u8>,
) -> usize {
    let run_tick = |_| {
        let datagram = client.seal_message(&encode_message(client));
        cluster.send_to_client_port(address, node_index, datagram);
        cluster.run_for_us(TICK_US);
        cluster.receive_datagrams(address, client)
    };
    (0..tick_count).map(run_tick).sum()
}

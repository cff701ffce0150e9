//! The operator's settings for the control plane.

use std::net::SocketAddr;

use framelog_protocol::BootstrapAddress;

const MIN_RETENTION_S: u32 = 60;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterConfig {
    /// Peer addresses of a few nodes. It may include the local node and nodes that are down.
    pub seed_addresses: Vec<SocketAddr>,
    /// How long three servers without a cluster id wait before they form a cluster. They may be the seeds of a running
    /// one, with empty disks. 0 is only for a harness that never wipes all of its seeds.
    pub formation_delay_us: u64,
    /// The number of nodes of the local server. They hand over for the higher thread indices of its earlier runs.
    pub thread_count: u16,
    /// How many four-seat 60 Hz rooms this node can lead while it follows twice as many. Admission stops
    /// earlier, at the share that leaves room for the loss of a zone: two thirds with three equal zones.
    pub room_capacity: u32,
    /// The players of the rooms that prefer this node run on its machine. Each such room that another node leads adds
    /// their traffic to this machine's link, so overload and congestion move no room away.
    pub has_colocated_players: bool,
    /// How long the result and replay of an ended room stay available. Values below 60 count as 60.
    pub replay_retention_s: u32,
    /// The wall clock at monotonic time 0. It measures the outage of a feed's reader if all nodes restart during it.
    pub clock_origin_unix_ms: i64,
    /// A client address that reaches some running server, such as a load balancer's. Tokens carry it after the
    /// replicas' addresses, for a client that returns after all of its room's replicas have moved.
    pub bootstrap_address: Option<BootstrapAddress>,
}

impl ClusterConfig {
    /// The longest interval between a running node's messages to absent seeds.
    pub const SEED_CONTACT_INTERVAL_US: u64 = crate::membership::MAX_SYNC_INTERVAL_US;

    pub(crate) fn get_retention_s(&self) -> u32 {
        self.replay_retention_s.max(MIN_RETENTION_S)
    }

    pub(crate) fn get_retention_us(&self) -> u64 {
        u64::from(self.get_retention_s()) * 1_000_000
    }
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            seed_addresses: Vec::new(),
            formation_delay_us: 0,
            thread_count: u16::MAX,
            room_capacity: 450,
            has_colocated_players: false,
            replay_retention_s: 3600,
            clock_origin_unix_ms: 0,
            bootstrap_address: None,
        }
    }
}

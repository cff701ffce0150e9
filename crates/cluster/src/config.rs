//! The operator's settings for the control plane.

use std::net::SocketAddr;

use framelog_protocol::{BootstrapAddress, GatewayPorts, Member, MemberId};

const MIN_RETENTION_S: u32 = 60;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterConfig {
    /// Peer addresses of a few nodes. It may include the local node and nodes that are down.
    pub seed_addresses: Vec<SocketAddr>,
    /// False for `bootstrap = never`.
    pub may_found_cluster: bool,
    /// How long empty seeds wait for a running cluster to greet them, before they found one. 0 is only for a harness that
    /// never wipes all of its seeds.
    pub founding_delay_us: u64,
    /// The number of nodes of the local server. The higher thread indices of its earlier runs count as drained.
    pub thread_count: u16,
    /// How many four-seat 60 Hz rooms this node can lead while it follows twice as many. Admission stops
    /// earlier, at the share that leaves room for the loss of a zone: two thirds with three equal zones.
    pub room_capacity: u32,
    /// The players of the rooms that prefer this node run on its machine. Each such room that another node leads adds
    /// their traffic to this machine's link, so overload and congestion move no room away.
    pub has_colocated_players: bool,
    /// How long the result and replay of a room that ends on this node stay available. Values below 60 count as 60.
    pub replay_retention_s: u32,
    /// A record is deleted only after [`crate::Cluster::mark_exported`].
    pub requires_export: bool,
    /// The wall clock at monotonic time 0, for the times in match reports.
    pub clock_origin_unix_ms: i64,
    /// A client address that reaches some running server, such as a load balancer's. Tokens carry it after the
    /// replicas' addresses, for a client that returns after all of its room's replicas have moved.
    pub bootstrap_address: Option<BootstrapAddress>,
    /// What tokens tell native clients about the gateways.
    pub gateway_ports: Option<GatewayPorts>,
}

impl ClusterConfig {
    /// The value of `founding_delay_us` on real servers. A member greets its seeds once a second.
    pub const FOUNDING_DELAY_US: u64 = 2_000_000;

    /// Returns the settings of the server's part in the metadata group. `first_thread` is its thread 0.
    pub fn build_registry_config(&self, first_thread: &Member, random_seed: u64) -> framelog_metadata::Config {
        let MemberId { node_id, boot_id } = first_thread.id;
        framelog_metadata::Config {
            may_found_cluster: self.may_found_cluster,
            founding_delay_us: self.founding_delay_us,
            ..framelog_metadata::Config::new(node_id.server_id, first_thread.zone, boot_id, random_seed)
        }
    }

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
            may_found_cluster: true,
            founding_delay_us: 0,
            thread_count: u16::MAX,
            room_capacity: 450,
            has_colocated_players: false,
            replay_retention_s: 3600,
            requires_export: false,
            clock_origin_unix_ms: 0,
            bootstrap_address: None,
            gateway_ports: None,
        }
    }
}

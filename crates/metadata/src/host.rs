//! What passes between the crate and the server that embeds it.

use std::net::SocketAddr;

use framelog_protocol::{BootId, ServerId, Zone};

use crate::api::{ReadinessObstacle, RequestId, RequestResult};
use crate::ids::{ClusterId, DiskId, LineageId};
use crate::members::TableVersion;
use crate::registry::RegistrySize;
use crate::storage::Batch;

#[derive(Clone, Debug)]
pub struct Config {
    pub server_id: ServerId,
    pub zone: Zone,
    pub boot_id: BootId,
    /// Must differ between boots.
    pub random_seed: u64,
    /// False for `bootstrap = never`.
    pub may_found_cluster: bool,
    /// How long empty seeds wait for a running cluster to greet them, before they found one. A server waits as
    /// long after its start before it sweeps by itself.
    pub founding_delay_us: u64,
    /// The data directory has rooms, results or a member file. That matters only without a cluster id, as in an upgrade.
    pub has_earlier_data: bool,
    /// The size of the log below which no checkpoint is written, and no entry leaves memory.
    pub min_log_bytes: usize,
}

impl Config {
    pub fn new(server_id: ServerId, zone: Zone, boot_id: BootId, random_seed: u64) -> Self {
        Self {
            server_id,
            zone,
            boot_id,
            random_seed,
            may_found_cluster: true,
            founding_delay_us: 2 * crate::timing::REPORT_INTERVAL_US,
            has_earlier_data: false,
            min_log_bytes: 4 << 20,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seeds {
    /// May include this server.
    pub addresses: Vec<SocketAddr>,
    /// Prevents a founding.
    pub has_unresolved_name: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// The host finds the address by gossip, or drops the datagram.
    Server(ServerId),
    /// A seed, or the source of a greeting. It may be this server, or belong to another cluster.
    Address(SocketAddr),
}

#[derive(Debug)]
pub enum Output {
    /// The datagram must be authenticated. It may be lost, repeated or reordered.
    Send {
        destination: Destination,
        datagram: Vec<u8>,
    },
    Write(Batch),
    /// Exactly one for each request.
    Response {
        request_id: RequestId,
        result: RequestResult,
    },
    /// The host is to submit [`crate::Request::ExpectServers`], [`crate::Request::AdoptRoom`] for each local room and
    /// result, and then [`crate::Request::FinishSweep`]. A later one replaces it.
    SweepRequested(LineageId),
    /// A server is starting. The host is to compare its rooms with [`crate::Metadata::iter_members`], and call
    /// [`crate::Metadata::answer_survey`]. It comes about once a second until all servers are ready.
    SurveyRequested(TableVersion),
    /// An operator has expired results, possibly before this boot. The host is to ask for the status of its results, the
    /// oldest first, and to delete the closed ones.
    ResultsExpired,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// `None` until the server has joined.
    pub cluster_id: Option<ClusterId>,
    pub disk_id: DiskId,
    /// The leader that has answered recently.
    pub leader_id: Option<ServerId>,
    /// The latest known voters, the outgoing ones included.
    pub voter_ids: Vec<ServerId>,
    /// One zone has most of the voters, or of one half of them. The group does not survive its loss.
    pub has_majority_zone: bool,
    /// 1 after the founding, and higher after each recovery.
    pub epoch_number: u32,
    /// Changes with each sweep. `None` until the server has joined.
    pub lineage_id: Option<LineageId>,
    /// No running server waits for this one, and the voters are as planned. It stays true.
    pub is_ready: bool,
    /// From the leader's latest reply. `None` once the server is ready, and before it is registered.
    pub readiness_obstacle: Option<ReadinessObstacle>,
    /// The server drains, and has no vote or one that no other server can take and no majority needs. The leader can
    /// take this back until it has answered [`crate::Request::Leave`].
    pub is_vote_released: bool,
    /// The server has a vote, or has had one during its drain. The group may need its disk until [`crate::Request::Leave`]
    /// is answered.
    pub needs_leave_confirmation: bool,
    /// The server takes part in nothing any more.
    pub is_disk_forgotten: bool,
    /// `None` unless the server has a log.
    pub registry_size: Option<RegistrySize>,
    /// The panics of this boot, each of which has cost the server its log.
    pub panic_count: u64,
    pub malformed_datagram_count: u64,
}

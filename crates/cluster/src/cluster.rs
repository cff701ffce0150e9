//! The control plane of one node. Signatures only: the implementation follows.
#![allow(unused_variables)]

use std::net::SocketAddr;

use framelog_protocol::{Member, NodeId, RoomId};

use crate::{ApiRequest, ApiResponse, ArchiveRequest, ClusterConfig, Host};

/// Gauges and counters of one node's control plane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClusterMetrics {
    pub alive_node_count: usize,
    pub down_node_count: usize,
    pub copyset_count: usize,
    pub peer_count: usize,
    pub directory_record_count: usize,
    pub archived_room_count: usize,
    pub created_room_total: u64,
    pub refused_room_total: u64,
    pub archive_error_total: u64,
    pub sent_message_total: u64,
}

pub struct Cluster {}

impl Cluster {
    pub fn new(config: ClusterConfig, local: Member, random_seed: [u8; 32], now_us: u64) -> Self {
        Self {}
    }
    pub fn handle_message(&mut self, now_us: u64, host: &mut dyn Host, sender: &Member, bytes: &[u8]) {}
    pub fn handle_api_request(&mut self, now_us: u64, host: &mut dyn Host, request_id: u64, request: ApiRequest) {}
    pub fn poll_api_response(&mut self) -> Option<(u64, ApiResponse)> {
        None
    }
    /// Runs due timers and queued work. It returns at once before [`Self::get_next_deadline_us`].
    pub fn advance(&mut self, now_us: u64, host: &mut dyn Host) {}
    /// Returns 0 while work is queued.
    pub fn get_next_deadline_us(&self) -> u64 {
        u64::MAX
    }
    /// Notes that a local replica committed entry 0, changed leader or members, ended or was dropped.
    pub fn mark_room_changed(&mut self, room_id: RoomId) {}
    /// Chooses a member to take over the replica of `leaving`, which is one of `members`.
    pub fn choose_replacement(
        &mut self,
        host: &dyn Host,
        room_id: RoomId,
        members: &[Member],
        leaving: &Member,
    ) -> Option<Member> {
        None
    }
    /// Returns the current run of a node that gossip reports as alive.
    pub fn get_member(&self, node_id: NodeId) -> Option<Member> {
        None
    }
    /// Starts a search for a room's replicas. Repeated calls are coalesced and bounded.
    pub fn locate_room(&mut self, room_id: RoomId) {}
    /// Returns the client addresses of a located room's replicas, leader first. A failed search yields nothing.
    pub fn poll_room_location(&mut self) -> Option<(RoomId, Vec<SocketAddr>)> {
        None
    }
    /// Tells the cluster to put no more replicas on this node.
    pub fn begin_drain(&mut self) {}
    /// Announces that this node is about to exit.
    pub fn leave(&mut self, now_us: u64, host: &mut dyn Host) {}
    /// Returns whether this node knows enough running servers to create rooms and is not draining.
    pub fn is_ready(&self) -> bool {
        false
    }
    pub fn get_metrics(&self) -> ClusterMetrics {
        ClusterMetrics::default()
    }
    /// Registers an archive file found at start-up, which was written `age_us` ago.
    pub fn restore_archived_room(&mut self, now_us: u64, room_id: RoomId, age_us: u64) {}
    pub fn poll_archive_request(&mut self) -> Option<ArchiveRequest> {
        None
    }
    pub fn handle_archive_written(&mut self, room_id: RoomId, is_successful: bool) {}
    /// Completes [`ArchiveRequest::Read`]. `bytes` is `None` if the read failed.
    pub fn handle_archive_read(&mut self, read_id: u64, bytes: Option<Vec<u8>>) {}
}

/// Returns the tick phase of a replica set, in `0..phase_count`. It does not depend on the order of `members`.
pub fn get_tick_phase(members: &[Member], phase_count: u32) -> u32 {
    0
}

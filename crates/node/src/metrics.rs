//! What a node reports about itself.

use framelog_cluster::{ClientAddressState, ClusterMetrics};
use framelog_room::RoomCounters;

use crate::HistoryCounters;

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeCounters {
    pub rejected_client_datagram_total: u64,
    pub rejected_peer_datagram_total: u64,
    /// Peer datagrams of another wire version or with an unknown cluster secret.
    pub incompatible_peer_datagram_total: u64,
    pub suspicion_total: u64,
    /// Suspicions of a peer that was heard again shortly afterwards.
    pub false_suspicion_total: u64,
    pub replacement_total: u64,
    /// Replacements whose new member failed or made no progress.
    pub abandoned_replacement_total: u64,
    pub leadership_transfer_total: u64,
    /// Replicas of lost rooms that were discarded at the end of the retention.
    pub abandoned_replica_total: u64,
    /// Times that a room had to wait before it sent to its players, because the send queue was full.
    pub deferred_delivery_total: u64,
    /// Appends that a follower has taken without a visit to its room.
    pub buffered_append_total: u64,
    pub wal_byte_total: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeMetrics {
    /// Rooms that have not ended and that this node leads.
    pub led_room_count: usize,
    /// Replicas of rooms that have not ended, the led ones included.
    pub live_replica_count: usize,
    /// Replicas of rooms that have not ended and that know no leader.
    pub leaderless_room_count: usize,
    /// The same, and those with an entry that has not committed within a second.
    pub paused_room_count: usize,
    /// Led rooms with a copy that does not count or an unfinished membership change, and replicas of ended rooms with a
    /// suspected voter that still owe frames to a client.
    pub under_replicated_room_count: usize,
    pub ended_room_count: usize,
    /// The ended rooms that no scan visits.
    pub idle_room_count: usize,
    pub tombstone_count: usize,
    pub connection_count: usize,
    /// The entries in memory.
    pub log_byte_count: usize,
    /// Replicas that lack, or have not yet verified, some of the entries before their checkpoint.
    pub incomplete_history_count: usize,
    pub monitored_peer_count: usize,
    pub suspected_peer_count: usize,
    /// The node stalls, or its disk or its links are slow.
    pub is_unhealthy: bool,
    pub client_address_state: ClientAddressState,
    pub is_draining: bool,
    pub counters: NodeCounters,
    pub room_counters: RoomCounters,
    pub history_counters: HistoryCounters,
    pub cluster: ClusterMetrics,
}

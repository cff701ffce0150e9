//! The load generator: rooms, players and spectators behind emulated links, without I/O.
#![allow(unused_variables)]

mod io;

use std::net::SocketAddr;
use std::sync::Arc;

use framelog_cluster::ApiResponse;
use framelog_scenario::{Scenario, Size};
pub use io::{PopulationIo, SocketId};

#[derive(Clone, Debug)]
pub struct PopulationConfig {
    pub scenario: Arc<Scenario>,
    pub size: Size,
    pub shard_index: usize,
    pub shard_count: usize,
    /// Distinguishes the idempotency keys and session seeds of runs against the same cluster.
    pub run_id: u64,
    /// The client addresses of each server's threads, by server index.
    pub server_addresses: Vec<Vec<SocketAddr>>,
}

/// Counters for a progress display.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub live_room_count: u64,
    pub finished_room_count: u64,
    pub client_count: u64,
    pub delivered_frame_count: u64,
    pub knockout_count: u64,
}

/// One shard. `new` gains a `Recorder` argument, and `finish(now_us)` returns its `ShardRecord`.
pub struct Population {}

impl Population {
    pub fn new(config: PopulationConfig) -> Self {
        Self {}
    }
    pub fn advance(&mut self, now_us: u64, io: &mut impl PopulationIo) {}
    pub fn get_next_deadline_us(&self) -> u64 {
        u64::MAX
    }
    /// `now_us` is when the datagram reached the socket; the emulated downlink delays it from then.
    pub fn handle_datagram(&mut self, now_us: u64, socket_id: SocketId, source: SocketAddr, payload: &[u8]) {}
    /// `None` is a transport failure.
    pub fn handle_api_response(&mut self, now_us: u64, request_id: u64, response: Option<ApiResponse>) {}
    /// Cumulative, by server index.
    pub fn get_downstream_packet_counts(&self) -> &[u64] {
        &[]
    }
    pub fn get_progress(&self) -> Progress {
        Progress::default()
    }
    pub fn is_finished(&self) -> bool {
        true
    }
}

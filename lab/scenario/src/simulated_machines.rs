//! The `simulated_machines` table: the resources that a real machine brings with it, and that a simulation has to be told.

use serde::{Deserialize, Serialize};

use crate::NoiseSource;

const DEFAULT_QUEUE_MS: f64 = 200.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SimulatedMachines {
    /// Multiplies every CPU cost.
    pub cpu_cost_factor: f64,
    /// The `max-rooms-per-thread` of every server.
    pub room_capacity: Option<u32>,
    pub link: Option<LinkLimit>,
    /// Each thread draws its own sequence.
    pub thread_pause: Option<NoiseSource>,
    /// The machine's link holds all packets.
    pub link_pause: Option<NoiseSource>,
    /// Each room prefers one server as its leader, and its players use the link of that server's machine.
    pub colocated_players: bool,
}

impl Default for SimulatedMachines {
    fn default() -> Self {
        Self {
            cpu_cost_factor: 1.0,
            room_capacity: None,
            link: None,
            thread_pause: None,
            link_pause: None,
            colocated_players: false,
        }
    }
}

/// What a machine's link carries in each direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkLimit {
    pub packets_per_s: Option<f64>,
    pub mbit_s: Option<f64>,
    pub queue_ms: Option<f64>,
}

impl LinkLimit {
    /// Returns how long a packet of `wire_bytes`, IP and UDP headers included, occupies the link.
    pub fn get_packet_time_ns(&self, wire_bytes: usize) -> u64 {
        let packet_time_ns = self.packets_per_s.map_or(0.0, |packets_per_s| 1e9 / packets_per_s);
        packet_time_ns.max(self.mbit_s.map_or(0.0, |mbit_s| wire_bytes as f64 * 8e3 / mbit_s)) as u64
    }

    /// Returns the wait for the link beyond which a packet is dropped.
    pub fn get_max_wait_ns(&self) -> u64 {
        (self.queue_ms.unwrap_or(DEFAULT_QUEUE_MS) * 1e6) as u64
    }
}

//! Loads the state that the next events need into the cache. It changes no result.
//!
//! A client has four events a frame, milliseconds apart, so each finds its state cold and follows dozens of pointers,
//! one cache miss at a time. Here a batch of events takes one pass for each level of pointers, and the misses of a pass
//! overlap. See journal/testing/load-generator.md.

use super::Population;
use crate::SocketId;
use crate::client::{PREFETCH_DEPTH_COUNT, Work};
use crate::network::Timer;

/// The state of fewer clients stays in the cache.
const MIN_CLIENT_COUNT: usize = 64;

/// Buffers that are reused between calls.
#[derive(Default)]
pub(super) struct Batch {
    packet_indices: Vec<u32>,
    clients: Vec<(u32, Work)>,
}

impl Population {
    /// Prepares for the timers that are due before `end_us`, and for `handle_datagram` on each of `socket_ids`.
    /// The state of about 200 events fits in the cache.
    pub fn prefetch(&mut self, end_us: u64, socket_ids: impl Iterator<Item = SocketId>) {
        if self.clients.len() < MIN_CLIENT_COUNT {
            return;
        }
        let (Batch { packet_indices, clients }, network) = (&mut self.prefetch_batch, &self.context.network);
        packet_indices.clear();
        clients.clear();
        network.timers.visit_due(end_us, |timer| match timer {
            Timer::Packet { packet_index } => packet_indices.push(packet_index),
            Timer::Client { client_index } => clients.push((client_index, Work::Tick)),
            Timer::Room { .. } | Timer::Arrival => {}
        });
        packet_indices.iter().for_each(|index| network.prefetch_packet(*index));
        let client_indices = socket_ids.filter_map(|socket_id| network.find_client_index(socket_id));
        clients.extend(client_indices.map(|client_index| (client_index, Work::Downlink)));
        packet_indices.iter().for_each(|index| network.prefetch_payload_and_socket(*index));
        let client_indices = packet_indices.iter().filter_map(|index| network.prefetch_receiver(*index));
        clients.extend(client_indices.map(|client_index| (client_index, Work::Datagram)));
        // This short loop overlaps the misses on the slab's entries. It also drops the timers that are stale.
        clients.retain(|(index, work)| {
            self.clients.get(*index as usize).is_some_and(|client| *work != Work::Tick || client.wake_us < end_us)
        });
        for depth in 0..PREFETCH_DEPTH_COUNT {
            for (index, work) in clients.iter() {
                self.clients[*index as usize].prefetch(*work, depth, &self.context);
            }
        }
    }
}

//! The contenders other than framelog: minimal room relays, with no replication, disk or resending, and the
//! [`floor`].
//!
//! A player sends one input per frame. When a relay has the four inputs of a frame, it sends them to the four players.
//! The echo answers each input by itself. All of them use framelog's batched sockets and turns of 1 ms.

mod enet;
mod floor;
mod players;
mod renet;
mod server;

use std::net::SocketAddr;

use framelog_protocol::DatagramQueue;
pub use players::{PlayersJob, run_players};
use serde::{Deserialize, Serialize};
pub use server::{ServerJob, run_server};

pub const SEAT_COUNT: usize = 4;
pub const TICK_HZ: u64 = 60;
const INPUT_BYTES: usize = 8;

/// Returns how many frames the players of one room receive in `duration_s`.
pub fn get_room_deliveries(duration_s: u64) -> f64 {
    (SEAT_COUNT as u64 * TICK_HZ * duration_s) as f64
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transport {
    Echo,
    Enet,
    Floor,
    Renet { is_tuned: bool },
}

impl Transport {
    /// Returns how many rooms share one socket and one instance of the library.
    fn get_rooms_per_port(self) -> usize {
        match self {
            Self::Echo | Self::Floor => usize::MAX,
            // The libraries' limits are 4,095 and 1,024 connections.
            Self::Enet => 1023,
            Self::Renet { is_tuned: false } => 256,
            // netcode searches its connections linearly for every datagram, so small instances are faster.
            Self::Renet { is_tuned: true } => 16,
        }
    }

    fn create_server(self, address: SocketAddr, player_count: usize) -> Box<dyn Endpoint> {
        match self {
            Self::Echo | Self::Floor => unreachable!("the {self:?} server has no endpoint"),
            Self::Enet => Box::new(enet::EnetEndpoint::create_server(player_count)),
            Self::Renet { is_tuned } => Box::new(renet::RenetServerEndpoint::new(address, player_count, is_tuned)),
        }
    }

    fn create_client(self, server_address: SocketAddr, client_id: u64) -> Box<dyn Endpoint> {
        match self {
            Self::Echo => Box::new(PlainClient(server_address)),
            Self::Floor => Box::new(floor::FloorClient::new(server_address, client_id as u32)),
            Self::Enet => Box::new(enet::EnetEndpoint::create_client(server_address)),
            Self::Renet { is_tuned } => Box::new(renet::RenetClientEndpoint::new(server_address, client_id, is_tuned)),
        }
    }
}

/// Takes the connection and the bytes of a message. A client has the single connection 0.
type MessageHandler<'a> = &'a mut dyn FnMut(u64, &[u8]);

/// One instance of a transport library, without its I/O. Any method may deliver messages or queue datagrams.
trait Endpoint {
    fn handle_datagram(
        &mut self,
        source: SocketAddr,
        datagram: &mut [u8],
        output: &mut DatagramQueue,
        handle_message: MessageHandler,
    );

    /// Runs timers, and delivers what [`Self::handle_datagram`] has queued.
    fn advance(&mut self, _handle_message: MessageHandler, _output: &mut DatagramQueue) {}

    /// Sends an unreliable message, unless the connection is not established.
    fn send_message(&mut self, connection: u64, message: &[u8], output: &mut DatagramQueue);

    fn flush(&mut self, _output: &mut DatagramQueue) {}
}

struct PlainClient(SocketAddr);

impl Endpoint for PlainClient {
    fn handle_datagram(
        &mut self,
        _: SocketAddr,
        datagram: &mut [u8],
        _: &mut DatagramQueue,
        handle_message: MessageHandler,
    ) {
        handle_message(0, datagram);
    }

    fn send_message(&mut self, _: u64, message: &[u8], output: &mut DatagramQueue) {
        output.push(self.0, message);
    }
}

/// A player's message: the frame number, the player's index on its port, and the input.
fn encode_input(frame: u32, player_index: u32, input: [u8; INPUT_BYTES]) -> [u8; 16] {
    let mut message = [0; 16];
    message[..4].copy_from_slice(&frame.to_le_bytes());
    message[4..8].copy_from_slice(&player_index.to_le_bytes());
    message[8..].copy_from_slice(&input);
    message
}

/// A relay's message: the frame number and four inputs.
fn encode_frame(frame: u32, inputs: &[[u8; INPUT_BYTES]; SEAT_COUNT]) -> [u8; 4 + SEAT_COUNT * INPUT_BYTES] {
    let mut message = [0; _];
    message[..4].copy_from_slice(&frame.to_le_bytes());
    message[4..].copy_from_slice(inputs.as_flattened());
    message
}

fn split_u32(bytes: &[u8]) -> Option<(u32, &[u8])> {
    bytes.split_first_chunk().map(|(number, rest)| (u32::from_le_bytes(*number), rest))
}

//! Sockets, NAT filtering and the packets that emulated links hold in flight.

use std::net::SocketAddr;

use framelog_protocol::prefetch;
use framelog_scenario::{Delivery, Direction};
use slab::Slab;

use crate::client::ClientIdentity;
use crate::timer_wheel::TimerWheel;
use crate::{PopulationIo, SocketId};

/// A NAT passes packets from an address for this long after the client last sent to it.
const NAT_TIMEOUT_US: u64 = 30_000_000;

/// Everything that a population schedules. The fields index its slabs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    Packet { packet_index: u32 },
    Client { client_index: u32 },
    Room { room_index: u32 },
    Arrival,
}

#[derive(Debug)]
struct Socket {
    /// `None` once the client has moved on. The socket stays open until its packets in flight have arrived.
    client_index: Option<u32>,
    room_index: u32,
    in_flight_count: u32,
    /// When the client last sent to each address.
    nat_entries: Vec<(SocketAddr, u64)>,
}

#[derive(Debug)]
struct Packet {
    direction: Direction,
    socket_id: SocketId,
    server_address: SocketAddr,
    payload: Vec<u8>,
    enqueued_us: u64,
}

/// A packet that has crossed a client's downlink and NAT.
pub(crate) struct ReceivedPacket<'a> {
    pub client_index: u32,
    pub datagram: Datagram<'a>,
}

pub(crate) struct Datagram<'a> {
    pub source: SocketAddr,
    pub payload: &'a mut [u8],
    /// When it entered the downlink.
    pub enqueued_us: u64,
}

#[derive(Debug)]
pub(crate) struct Network {
    pub timers: TimerWheel<Timer>,
    /// If present, it takes the new timers of rooms, clients and packets in place of `timers`.
    pub diverted_timers: Option<Vec<(u64, Timer)>>,
    sockets: Slab<Socket>,
    /// A pool: free packets keep their buffers.
    packets: Vec<Packet>,
    free_packet_indices: Vec<u32>,
}

impl Network {
    pub fn new() -> Self {
        Self {
            timers: TimerWheel::new(),
            diverted_timers: None,
            sockets: Slab::new(),
            packets: Vec::new(),
            free_packet_indices: Vec::new(),
        }
    }

    pub fn open_socket(&mut self, owner: &ClientIdentity, public_ip_key: u64, io: &mut impl PopulationIo) -> SocketId {
        let (client_index, room_index) = (Some(owner.client_index), owner.room_index);
        let socket = Socket { client_index, room_index, in_flight_count: 0, nat_entries: Vec::new() };
        let socket_id = SocketId(self.sockets.insert(socket) as u32);
        io.open_socket(socket_id, public_ip_key);
        socket_id
    }

    /// Stops delivery through the socket at once, and closes it when its uplink is empty.
    pub fn retire_socket(&mut self, socket_id: SocketId, io: &mut impl PopulationIo) {
        self.sockets[socket_id.0 as usize].client_index = None;
        self.close_if_unused(socket_id, io);
    }

    fn close_if_unused(&mut self, socket_id: SocketId, io: &mut impl PopulationIo) {
        let socket = &self.sockets[socket_id.0 as usize];
        if socket.client_index.is_none() && socket.in_flight_count == 0 {
            self.sockets.remove(socket_id.0 as usize);
            io.close_socket(socket_id);
        }
    }

    #[inline]
    pub fn set_timer(&mut self, due_us: u64, timer: Timer) {
        match &mut self.diverted_timers {
            Some(timers) if timer != Timer::Arrival => timers.push((due_us, timer)),
            _ => self.timers.insert(due_us, timer),
        }
    }

    /// Returns the room of the client that uses the socket.
    #[inline]
    pub fn find_room_index(&self, socket_id: SocketId) -> Option<u32> {
        let socket = self.sockets.get(socket_id.0 as usize)?;
        socket.client_index.map(|_| socket.room_index)
    }

    #[inline]
    pub fn get_direction(&self, packet_index: u32) -> Direction {
        self.packets[packet_index as usize].direction
    }

    pub fn has_open_sockets(&self) -> bool {
        !self.sockets.is_empty()
    }

    #[inline]
    pub fn find_client_index(&self, socket_id: SocketId) -> Option<u32> {
        self.sockets.get(socket_id.0 as usize)?.client_index
    }

    #[inline]
    pub fn prefetch_packet(&self, packet_index: u32) {
        prefetch(&self.packets[packet_index as usize]);
    }

    #[inline]
    pub fn prefetch_payload_and_socket(&self, packet_index: u32) {
        let packet = &self.packets[packet_index as usize];
        prefetch(packet.payload.as_slice());
        self.prefetch_socket(packet.socket_id);
    }

    #[inline]
    pub fn prefetch_socket(&self, socket_id: SocketId) {
        prefetch(&self.sockets[socket_id.0 as usize]);
    }

    #[inline]
    pub fn prefetch_nat_entries(&self, socket_id: SocketId) {
        prefetch(self.sockets[socket_id.0 as usize].nat_entries.as_slice());
    }

    /// If a packet is on a downlink, prefetches the NAT entries that it must pass and returns its client.
    #[inline]
    pub fn prefetch_receiver(&self, packet_index: u32) -> Option<u32> {
        let packet =
            Some(&self.packets[packet_index as usize]).filter(|packet| packet.direction == Direction::Downlink)?;
        self.prefetch_nat_entries(packet.socket_id);
        self.find_client_index(packet.socket_id)
    }

    /// Opens the NAT for packets from `destination`.
    #[inline]
    pub fn refresh_nat_entry(&mut self, now_us: u64, socket_id: SocketId, destination: SocketAddr) {
        let entries = &mut self.sockets[socket_id.0 as usize].nat_entries;
        match entries.iter_mut().find(|entry| entry.0 == destination) {
            Some(entry) => entry.1 = now_us,
            None => entries.push((destination, now_us)),
        }
    }

    /// Holds a copy of `payload` until `delivery` is due.
    #[inline]
    pub fn enqueue_packet(
        &mut self,
        now_us: u64,
        direction: Direction,
        socket_id: SocketId,
        server_address: SocketAddr,
        payload: &[u8],
        delivery: Delivery,
    ) {
        for _ in 0..=u8::from(delivery.is_duplicated) {
            let packet_index = self.free_packet_indices.pop().unwrap_or_else(|| {
                self.packets.push(Packet {
                    direction,
                    socket_id,
                    server_address,
                    payload: Vec::new(),
                    enqueued_us: now_us,
                });
                self.packets.len() as u32 - 1
            });
            let packet = &mut self.packets[packet_index as usize];
            (packet.direction, packet.socket_id, packet.server_address) = (direction, socket_id, server_address);
            packet.enqueued_us = now_us;
            packet.payload.clear();
            packet.payload.extend_from_slice(payload);
            self.sockets[socket_id.0 as usize].in_flight_count += 1;
            self.set_timer(delivery.arrival_us, Timer::Packet { packet_index });
        }
    }

    /// Returns the client that sent a packet, if it is on an uplink and the client still uses its socket.
    pub fn find_sender(&self, packet_index: u32) -> Option<u32> {
        let packet = &self.packets[packet_index as usize];
        self.find_client_index(packet.socket_id).filter(|_| packet.direction == Direction::Uplink)
    }

    /// Completes a packet whose timer has expired: sends it, or returns it if it reaches a client.
    #[inline]
    pub fn complete_packet(
        &mut self,
        now_us: u64,
        packet_index: u32,
        io: &mut impl PopulationIo,
    ) -> Option<ReceivedPacket<'_>> {
        let Packet { direction, socket_id, server_address, ref payload, enqueued_us } =
            self.packets[packet_index as usize];
        self.free_packet_indices.push(packet_index);
        let socket = &mut self.sockets[socket_id.0 as usize];
        socket.in_flight_count -= 1;
        if direction == Direction::Uplink {
            io.send_datagram(socket_id, server_address, payload);
        }
        let Some(client_index) = socket.client_index else {
            self.close_if_unused(socket_id, io);
            return None;
        };
        let is_open = |entry: &(SocketAddr, u64)| entry.0 == server_address && now_us <= entry.1 + NAT_TIMEOUT_US;
        let is_received = direction == Direction::Downlink && socket.nat_entries.iter().any(is_open);
        let payload = &mut self.packets[packet_index as usize].payload;
        is_received.then_some(ReceivedPacket {
            client_index,
            datagram: Datagram { source: server_address, payload, enqueued_us },
        })
    }
}

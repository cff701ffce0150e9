//! The floor server's event loop. The next two servers are the followers of all its rooms.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Instant;

use anyhow::{Result, ensure};
use framelog_protocol::{DatagramQueue, prefetch, prefetch_prefix};

use super::wal::Wal;
use super::wire::{
    DELIVERY, Inputs, Key, PAIR_DELIVERY, derive_key, encode_entry, extend_hash, open_datagram, parse_nonce,
    seal_datagram,
};
use crate::relay::server::{TURN_INTERVAL, open_sockets, receive_datagrams};
use crate::relay::{SEAT_COUNT, ServerJob};

const ALL_SEATS: u8 = (1 << SEAT_COUNT) - 1;
/// How many frames a seat can be ahead of its roommates.
const OPEN_FRAME_COUNT: usize = 32;
const MAX_BATCH_BYTES: usize = 1100;
const PEER_PORT_OFFSET: u16 = 100;
const PEER_KEY: Key = [7; 16];
const ACKNOWLEDGEMENT_FLAG: u32 = 1 << 31;
/// The rooms whose memory is fetched ahead of their turn.
const PREFETCH_DISTANCE: usize = 8;

#[derive(Clone, Copy)]
struct Seat {
    key: Key,
    ip: Ipv4Addr,
    port: u16,
    frame: u32,
}

#[repr(C, align(64))]
struct Room {
    seats: [Seat; SEAT_COUNT],
    inputs: Inputs,
    chain_hash: u64,
    log: Vec<u8>,
    closed_frame: u32,
    last_entry_start: u32,
    deferred_seats: u8,
    open_inputs: [Inputs; OPEN_FRAME_COUNT],
}

const HOT_BYTES: usize = std::mem::offset_of!(Room, open_inputs);

/// A frame that waits for its commit.
struct Proposal {
    batch_number: u32,
    room_index: usize,
    frame: u32,
    chain_hash: u64,
    /// Where the previous entry starts in the log, and where this one starts and ends.
    log_offsets: [u32; 3],
    due_seats: u8,
    /// The seats that lack the previous frame too.
    deferred_seats: u8,
}

struct Server {
    index: usize,
    peer_addresses: Vec<SocketAddr>,
    rooms: Vec<Room>,
    proposals: VecDeque<Proposal>,
    batch: Vec<u8>,
    batch_number: u32,
    /// The newest of this server's batches that it and each of its followers have synced.
    durable_numbers: [u32; 3],
    wal: Wal,
    peer_output: DatagramQueue,
}

impl Room {
    fn new(room_index: usize) -> Self {
        let create_seat = |seat_index| {
            let key = derive_key((room_index * SEAT_COUNT + seat_index) as u32);
            Seat { key, ip: Ipv4Addr::UNSPECIFIED, port: 0, frame: 0 }
        };
        Self {
            seats: std::array::from_fn(create_seat),
            inputs: Inputs::default(),
            chain_hash: 0,
            log: Vec::with_capacity(1 << 15),
            closed_frame: 0,
            last_entry_start: 0,
            deferred_seats: 0,
            open_inputs: Default::default(),
        }
    }
}

impl Server {
    fn prefetch_input(&self, datagram: &[u8]) -> Option<()> {
        let [frame, player_index] = parse_nonce(datagram)?;
        let room = self.rooms.get(player_index as usize / SEAT_COUNT)?;
        prefetch_prefix(room, HOT_BYTES);
        prefetch(&room.open_inputs[frame as usize % OPEN_FRAME_COUNT]);
        Some(())
    }

    fn handle_input(&mut self, source: SocketAddr, datagram: &mut [u8]) -> Option<()> {
        let (SocketAddr::V4(source), [frame, player_index]) = (source, parse_nonce(datagram)?) else { return None };
        let (room_index, seat_index) = (player_index as usize / SEAT_COUNT, player_index as usize % SEAT_COUNT);
        let room = self.rooms.get_mut(room_index)?;
        let seat = &mut room.seats[seat_index];
        let input = open_datagram(datagram, &seat.key)?.try_into().ok()?;
        room.open_inputs[frame as usize % OPEN_FRAME_COUNT][seat_index] = input;
        (seat.ip, seat.port, seat.frame) = (*source.ip(), source.port(), seat.frame.max(frame));
        let complete_frame = room.seats.iter().map(|seat| seat.frame).min()?;
        if room.closed_frame == 0 {
            // The players skip the ticks that pass while they start.
            room.closed_frame = complete_frame.saturating_sub(1);
        }
        (room.closed_frame..complete_frame).for_each(|_| self.close_frame(room_index));
        Some(())
    }

    fn close_frame(&mut self, room_index: usize) {
        let room = &mut self.rooms[room_index];
        room.closed_frame += 1;
        let (inputs, entry_start) = (room.open_inputs[room.closed_frame as usize % OPEN_FRAME_COUNT], room.log.len());
        let changed_seats = encode_entry(&mut room.log, &room.inputs, &inputs);
        (room.inputs, room.chain_hash) = (inputs, extend_hash(room.chain_hash, &inputs));
        // A seat's frame may wait for the next one if no roommate's input has changed.
        let due_seats = room.deferred_seats
            | match changed_seats.count_ones() {
                0 => 0,
                1 => ALL_SEATS & !changed_seats,
                _ => ALL_SEATS,
            };
        self.proposals.push_back(Proposal {
            batch_number: self.batch_number,
            room_index,
            frame: room.closed_frame,
            chain_hash: room.chain_hash,
            log_offsets: [room.last_entry_start, entry_start as u32, room.log.len() as u32],
            due_seats,
            deferred_seats: room.deferred_seats,
        });
        (room.deferred_seats, room.last_entry_start) = (ALL_SEATS & !due_seats, entry_start as u32);
        self.batch.extend_from_slice(&(room_index as u16).to_le_bytes());
        self.batch.extend_from_slice(&room.log[entry_start..]);
        if self.batch.len() > MAX_BATCH_BYTES {
            self.flush_batch();
        }
    }

    fn flush_batch(&mut self) {
        if self.batch.is_empty() {
            return;
        }
        let [first_follower, second_follower] =
            [1, 2].map(|offset| self.peer_addresses[(self.index + offset) % self.peer_addresses.len()]);
        let nonce = [self.batch_number, self.index as u32];
        self.peer_output.push_with(first_follower, |buffer| seal_datagram(buffer, &PEER_KEY, nonce, &[&self.batch]));
        self.peer_output.repeat_last(second_follower);
        self.wal.add_batch(self.index, self.batch_number, &self.batch);
        self.batch.clear();
        self.batch_number += 1;
    }

    fn handle_peer_datagram(&mut self, datagram: &mut [u8]) -> Option<()> {
        let [batch_number, sender] = parse_nonce(datagram)?;
        let (body, server_index) = (open_datagram(datagram, &PEER_KEY)?, (sender & !ACKNOWLEDGEMENT_FLAG) as usize);
        if sender & ACKNOWLEDGEMENT_FLAG == 0 {
            self.wal.add_batch(server_index, batch_number, body);
        } else {
            let server_count = self.peer_addresses.len();
            *self.durable_numbers.get_mut((server_index + server_count - self.index) % server_count)? = batch_number;
        }
        Some(())
    }

    fn acknowledge_synced_batches(&mut self, now: Instant) -> Result<()> {
        let mut batches = self.wal.advance(now)?;
        batches.sort_unstable_by_key(|&batch| std::cmp::Reverse(batch));
        batches.dedup_by_key(|(server_index, _)| *server_index);
        for (server_index, batch_number) in batches {
            if server_index == self.index {
                self.durable_numbers[0] = batch_number;
            } else {
                let nonce = [batch_number, self.index as u32 | ACKNOWLEDGEMENT_FLAG];
                let seal = |buffer: &mut _| seal_datagram(buffer, &PEER_KEY, nonce, &[]);
                self.peer_output.push_with(self.peer_addresses[server_index], seal);
            }
        }
        Ok(())
    }

    fn deliver_frames(&mut self, output: &mut DatagramQueue) {
        let mut numbers = self.durable_numbers;
        numbers.sort_unstable();
        while let Some(proposal) = self.proposals.pop_front_if(|proposal| proposal.batch_number <= numbers[1]) {
            if let Some(later_proposal) = self.proposals.get(PREFETCH_DISTANCE) {
                prefetch_prefix(&self.rooms[later_proposal.room_index], HOT_BYTES);
            }
            let room = &self.rooms[proposal.room_index];
            for (index, seat) in room.seats.iter().enumerate().filter(|(index, _)| proposal.due_seats >> index & 1 == 1)
            {
                let is_pair = proposal.deferred_seats >> index & 1 == 1;
                let entries =
                    &room.log[proposal.log_offsets[usize::from(!is_pair)] as usize..proposal.log_offsets[2] as usize];
                let nonce = [proposal.frame, if is_pair { PAIR_DELIVERY } else { DELIVERY }];
                let parts = [&proposal.chain_hash.to_le_bytes(), entries];
                output.push_with((seat.ip, seat.port).into(), |buffer| seal_datagram(buffer, &seat.key, nonce, &parts));
            }
        }
    }
}

/// Runs until the process is killed.
pub fn run_floor_server(job: &ServerJob) -> Result<()> {
    ensure!(job.thread_count == 1, "the floor server has one thread, not {}", job.thread_count);
    let peer_addresses = Vec::from_iter(
        job.server_ips.iter().map(|&ip| SocketAddr::from((ip, job.first_address.port() + PEER_PORT_OFFSET))),
    );
    let index =
        job.server_ips.iter().position(|&ip| ip == job.first_address.ip()).expect("the job lists its own server");
    let mut server = Server {
        index,
        rooms: (0..job.rooms_per_thread).map(Room::new).collect(),
        proposals: VecDeque::new(),
        batch: Vec::new(),
        batch_number: 1,
        durable_numbers: [0; 3],
        wal: Wal::create(&job.data_path)?,
        peer_output: DatagramQueue::default(),
        peer_addresses,
    };
    let mut sockets = open_sockets(job, [job.first_address, server.peer_addresses[index]])?;
    let [client_socket, peer_socket] = &mut sockets[..] else { unreachable!("each address has a socket") };
    let (mut input, mut output) = (DatagramQueue::default(), DatagramQueue::default());
    loop {
        let start = Instant::now();
        receive_datagrams(&mut **client_socket, &mut |source, datagram| {
            server.prefetch_input(datagram);
            input.push(source, datagram);
        })?;
        for index in 0..input.len() {
            input.get_mut(index).and_then(|(source, datagram)| server.handle_input(source, datagram));
        }
        input.clear();
        server.flush_batch();
        receive_datagrams(&mut **peer_socket, &mut |_, datagram| _ = server.handle_peer_datagram(datagram))?;
        server.acknowledge_synced_batches(start)?;
        peer_socket.send(&server.peer_output);
        server.peer_output.clear();
        server.deliver_frames(&mut output);
        client_socket.send(&output);
        output.clear();
        std::thread::sleep(TURN_INTERVAL.saturating_sub(start.elapsed()));
    }
}

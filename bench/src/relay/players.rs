//! The relays' load generator. Its players have the sockets of `framelog run`, because on loopback a server pays for the
//! delivery to them. Every received frame is compared with the inputs that were sent.

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use framelog_population::SocketId;
use framelog_protocol::DatagramQueue;
use framelog_runner::{ClientSockets, ReceivedDatagrams};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::floor::FRAMES_PER_INPUT;
use super::{
    Endpoint, INPUT_BYTES, SEAT_COUNT, ServerJob, TICK_HZ, Transport, encode_input, get_room_deliveries, split_u32,
};
use crate::measurement::{Quality, WARMUP};

const TURN_INTERVAL: Duration = Duration::from_micros(250);
/// The rooms tick in this many groups, as those of framelog do.
const PHASE_COUNT: u64 = 16;
/// Frames after the measured ones, during which late replies still count.
const DRAIN_FRAME_COUNT: u32 = 15;

#[derive(Debug, Serialize, Deserialize)]
pub struct PlayersJob {
    pub servers: Vec<ServerJob>,
    pub shard_count: usize,
    /// The players' addresses, unless the servers are on loopback.
    pub player_network: Option<String>,
    pub duration_s: u64,
    pub seed: u64,
    pub report_path: PathBuf,
}

/// Where a player sits. `room_index` is unique over all servers.
#[derive(Clone, Copy)]
struct Seat {
    address: std::net::SocketAddr,
    room_index: usize,
    player_index: u32,
}

struct Player {
    seat: Seat,
    socket_id: SocketId,
    endpoint: Box<dyn Endpoint>,
}

struct Checker {
    start: Instant,
    seed: u64,
    transport: Transport,
    measured_frames: Range<u32>,
    wrong_frame_count: u64,
    latencies_us: Histogram<u64>,
    /// Of the frames in which a roommate's input has changed. The floor defers the others.
    undeferred_latencies_us: Histogram<u64>,
    tick_lateness_us: Histogram<u64>,
}

fn get_due_time(frame: u32, phase: u64) -> Duration {
    Duration::from_micros((u64::from(frame) * PHASE_COUNT + phase) * 1_000_000 / (TICK_HZ * PHASE_COUNT))
}

impl Seat {
    fn get_phase(self, shard_count: usize) -> u64 {
        (self.room_index / shard_count) as u64 % PHASE_COUNT
    }
}

impl Checker {
    fn build_input(&self, room_index: usize, seat_index: usize, frame: u32) -> [u8; INPUT_BYTES] {
        let player_key = (room_index * SEAT_COUNT + seat_index) as u64;
        // Each of the floor's players changes its input at a pseudorandom offset.
        let offset = (player_key.wrapping_mul(0xd6e8_feb8_6659_fd93).swap_bytes().wrapping_mul(0x9e37_79b9_7f4a_7c15)
            >> 40) as u32;
        let input_number = if self.transport == Transport::Floor { (frame + offset) / FRAMES_PER_INPUT } else { frame };
        let key = player_key << 32 | u64::from(input_number);
        (key ^ self.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes()
    }

    fn encode_message(&self, seat: Seat, frame: u32) -> [u8; 16] {
        encode_input(
            frame,
            seat.player_index,
            self.build_input(seat.room_index, seat.player_index as usize % SEAT_COUNT, frame),
        )
    }

    fn check_frame(&mut self, seat: Seat, phase: u64, message: &[u8]) {
        let (frame, inputs) = split_u32(message).unwrap_or_default();
        let expected_inputs: [_; SEAT_COUNT] =
            std::array::from_fn(|seat_index| self.build_input(seat.room_index, seat_index, frame));
        let is_correct = match self.transport {
            Transport::Echo => message == self.encode_message(seat, frame),
            _ => inputs == expected_inputs.as_flattened(),
        };
        // The floor server repairs no loss, and all rooms start at once, before any next hop is known.
        let is_excused = self.transport == Transport::Floor && (1..self.measured_frames.start).contains(&frame);
        self.wrong_frame_count += u64::from(!is_correct && !is_excused);
        if is_correct && self.measured_frames.contains(&frame) {
            let latency_us = self.start.elapsed().saturating_sub(get_due_time(frame, phase)).as_micros() as u64;
            self.latencies_us += latency_us;
            let mut roommates = (0..SEAT_COUNT).filter(|&index| index != seat.player_index as usize % SEAT_COUNT);
            if roommates.any(|index| expected_inputs[index] != self.build_input(seat.room_index, index, frame - 1)) {
                self.undeferred_latencies_us += latency_us;
            }
        }
    }
}

pub fn run_players(job: &PlayersJob) -> Result<()> {
    let ports = job.servers.iter().flat_map(ServerJob::list_ports);
    let rooms: Vec<_> =
        ports.flat_map(|(address, room_count)| (0..room_count).map(move |index| (address, index))).collect();
    let list_seats = |(room_index, &(address, port_room_index)): (usize, &(_, usize))| {
        (0..SEAT_COUNT).map(move |seat| Seat {
            address,
            room_index,
            player_index: (port_room_index * SEAT_COUNT + seat) as u32,
        })
    };
    let start = Instant::now();
    let checkers = std::thread::scope(|scope| {
        let spawn_shard = |shard_index| {
            let seats = rooms.iter().enumerate().skip(shard_index).step_by(job.shard_count).flat_map(list_seats);
            scope.spawn(move || run_shard(job, seats, start))
        };
        let shards: Vec<_> = (0..job.shard_count).map(spawn_shard).collect();
        shards.into_iter().map(|shard| shard.join().expect("a shard panicked")).collect::<Result<Vec<_>>>()
    })?;
    let latencies_us: Histogram<u64> = checkers.iter().map(|checker| checker.latencies_us.clone()).sum();
    let undeferred_latencies_us: Histogram<u64> =
        checkers.iter().map(|checker| checker.undeferred_latencies_us.clone()).sum();
    let tick_lateness_us: Histogram<u64> = checkers.iter().map(|checker| checker.tick_lateness_us.clone()).sum();
    let served_room_count = latencies_us.len() as f64 / get_room_deliveries(job.duration_s);
    let added_latency_p99_ms = latencies_us.value_at_quantile(0.99) as f64 / 1e3;
    let quality = Quality {
        served_room_count,
        is_correct: checkers.iter().all(|checker| checker.wrong_frame_count == 0),
        added_latency_p50_ms: latencies_us.value_at_quantile(0.5) as f64 / 1e3,
        added_latency_p99_ms,
        undeferred_latency_p99_ms: undeferred_latencies_us.value_at_quantile(0.99) as f64 / 1e3,
        pair_delay_ms: 0.0,
        missed_share: 1.0 - served_room_count / rooms.len() as f64,
        tick_lateness_p99_ms: tick_lateness_us.value_at_quantile(0.99) as f64 / 1e3,
    };
    Ok(std::fs::write(&job.report_path, serde_json::to_vec(&quality)?)?)
}

impl Player {
    fn send_output(&self, sockets: &mut ClientSockets, output: &mut DatagramQueue) -> Result<()> {
        // A datagram that the kernel refuses shows as a missed frame.
        output.iter().try_for_each(|(destination, datagram)| sockets.send(self.socket_id, destination, datagram))?;
        output.clear();
        Ok(())
    }
}

fn run_shard(job: &PlayersJob, seats: impl Iterator<Item = Seat>, start: Instant) -> Result<Checker> {
    let (transport, first_frame) = (job.servers[0].transport, (WARMUP.as_secs() * TICK_HZ) as u32);
    let mut checker = Checker {
        start,
        seed: job.seed,
        transport,
        measured_frames: first_frame..first_frame + (job.duration_s * TICK_HZ) as u32,
        wrong_frame_count: 0,
        latencies_us: Histogram::new(3)?,
        undeferred_latencies_us: Histogram::new(3)?,
        tick_lateness_us: Histogram::new(3)?,
    };
    let network = job.player_network.as_deref().map(str::parse).transpose()?.unwrap_or_default();
    let (mut sockets, mut players) = (ClientSockets::with_network(network)?, Vec::new());
    let mut indices_by_phase = vec![Vec::new(); PHASE_COUNT as usize];
    for (index, seat) in seats.enumerate() {
        let socket_id = SocketId(index as u32);
        sockets.open(socket_id, (seat.room_index * SEAT_COUNT + index % SEAT_COUNT) as u64);
        indices_by_phase[seat.get_phase(job.shard_count) as usize].push(index);
        players.push(Player {
            seat,
            socket_id,
            endpoint: transport.create_client(seat.address, seat.player_index.into()),
        });
    }
    let (mut received, mut output) = (ReceivedDatagrams::default(), DatagramQueue::default());
    let ticks = (0..checker.measured_frames.end + DRAIN_FRAME_COUNT)
        .flat_map(|frame| (0..PHASE_COUNT).map(move |phase| (frame, phase)));
    // The ticks that passed while the sockets were opened are skipped.
    let setup_time = start.elapsed();
    for (frame, phase) in ticks.skip_while(|&(frame, phase)| get_due_time(frame, phase) < setup_time) {
        loop {
            let has_backlog = sockets.receive(1, &mut received)?;
            for (index, socket_id) in received.socket_ids.iter().enumerate() {
                let player: &mut Player = &mut players[socket_id.0 as usize];
                let (source, datagram) = received.datagrams.get_mut(index).expect("each socket id has a datagram");
                let seat = player.seat;
                let check_frame =
                    &mut |_, message: &[u8]| checker.check_frame(seat, seat.get_phase(job.shard_count), message);
                player.endpoint.handle_datagram(source, datagram, &mut output, check_frame);
                player.send_output(&mut sockets, &mut output)?;
            }
            sockets.flush();
            let Some(remaining) = get_due_time(frame, phase).checked_sub(start.elapsed()) else { break };
            if !has_backlog {
                std::thread::sleep(remaining.min(TURN_INTERVAL));
            }
        }
        for &index in &indices_by_phase[phase as usize] {
            let player = &mut players[index];
            if checker.measured_frames.contains(&frame) {
                checker.tick_lateness_us += (start.elapsed() - get_due_time(frame, phase)).as_micros() as u64;
            }
            let seat = player.seat;
            player.endpoint.send_message(0, &checker.encode_message(seat, frame), &mut output);
            player.endpoint.advance(&mut |_, message| checker.check_frame(seat, phase, message), &mut output);
            player.send_output(&mut sockets, &mut output)?;
        }
        sockets.flush();
    }
    Ok(checker)
}

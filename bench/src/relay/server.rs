//! A relay process: one thread per core, each with its own ports.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use framelog_net::{BatchedUdpSocket, DatagramSocket, attach_xdp_sockets};
use framelog_protocol::DatagramQueue;
use serde::{Deserialize, Serialize};

use super::{Endpoint, INPUT_BYTES, SEAT_COUNT, Transport, encode_frame, floor, split_u32};

pub(super) const TURN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_BATCHES_PER_TURN: usize = 16;
/// How many frames of a room can be incomplete at once.
const OPEN_FRAME_COUNT: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerJob {
    pub transport: Transport,
    pub first_address: SocketAddr,
    pub thread_count: usize,
    pub rooms_per_thread: usize,
    pub uses_xdp: bool,
    /// All servers, and the file for the WAL. Only the floor uses them.
    pub server_ips: Vec<Ipv4Addr>,
    pub data_path: PathBuf,
}

impl ServerJob {
    /// Returns the address and the room count of each port, thread by thread.
    pub(super) fn list_ports(&self) -> Vec<(SocketAddr, usize)> {
        let port_count = self.rooms_per_thread.div_ceil(self.transport.get_rooms_per_port());
        let describe_port = |index: usize| {
            let address = SocketAddr::new(self.first_address.ip(), self.first_address.port() + index as u16);
            (address, (self.rooms_per_thread + index % port_count) / port_count)
        };
        (0..self.thread_count * port_count).map(describe_port).collect()
    }
}

#[derive(Clone, Copy, Default)]
struct OpenFrame {
    frame: u32,
    seat_bits: u8,
    inputs: [[u8; INPUT_BYTES]; SEAT_COUNT],
}

#[derive(Clone, Default)]
struct Room {
    connections: [u64; SEAT_COUNT],
    open_frames: [OpenFrame; OPEN_FRAME_COUNT],
}

struct Rooms {
    rooms: Vec<Room>,
    complete_frames: Vec<([u64; SEAT_COUNT], OpenFrame)>,
}

impl Rooms {
    fn handle_input(&mut self, connection: u64, message: &[u8]) -> Option<()> {
        let (frame, rest) = split_u32(message)?;
        let (player_index, input) = split_u32(rest)?;
        let (room, seat) =
            (self.rooms.get_mut(player_index as usize / SEAT_COUNT)?, player_index as usize % SEAT_COUNT);
        let open_frame = &mut room.open_frames[frame as usize % OPEN_FRAME_COUNT];
        if open_frame.frame != frame {
            *open_frame = OpenFrame { frame, ..OpenFrame::default() };
        }
        (room.connections[seat], open_frame.inputs[seat]) = (connection, input.try_into().ok()?);
        open_frame.seat_bits |= 1 << seat;
        if open_frame.seat_bits.count_ones() as usize == SEAT_COUNT {
            self.complete_frames.push((room.connections, *open_frame));
        }
        Some(())
    }
}

struct Port {
    socket: Box<dyn DatagramSocket>,
    /// `None` for the echo.
    endpoint: Option<Box<dyn Endpoint>>,
    rooms: Rooms,
}

impl Port {
    fn run_turn(&mut self, output: &mut DatagramQueue) -> Result<()> {
        let Self { socket, endpoint, rooms } = self;
        let handle_message = &mut |connection, message: &[u8]| _ = rooms.handle_input(connection, message);
        let handle_datagram = &mut |source, datagram: &mut [u8]| match endpoint {
            Some(endpoint) => endpoint.handle_datagram(source, datagram, output, handle_message),
            None => output.push(source, datagram),
        };
        receive_datagrams(&mut **socket, handle_datagram)?;
        if let Some(endpoint) = endpoint {
            endpoint.advance(handle_message, output);
            for (connections, OpenFrame { frame, inputs, .. }) in rooms.complete_frames.drain(..) {
                let message = encode_frame(frame, &inputs);
                connections.into_iter().for_each(|connection| endpoint.send_message(connection, &message, output));
            }
            endpoint.flush(output);
        }
        socket.send(output);
        output.clear();
        Ok(())
    }
}

pub(super) fn receive_datagrams(
    socket: &mut dyn DatagramSocket,
    handle_datagram: &mut dyn FnMut(SocketAddr, &mut [u8]),
) -> Result<()> {
    for _ in 0..MAX_BATCHES_PER_TURN {
        if !socket.receive(handle_datagram)? {
            break;
        }
    }
    Ok(())
}

/// Opens a socket for each of `addresses`, and tells the benchmark that the server is ready.
pub(super) fn open_sockets(
    job: &ServerJob,
    addresses: impl IntoIterator<Item = SocketAddr>,
) -> Result<Vec<Box<dyn DatagramSocket>>> {
    let mut sockets = addresses.into_iter().map(BatchedUdpSocket::bind).collect::<Result<Vec<_>, _>>()?;
    sockets.iter_mut().try_for_each(|socket| socket.enable_queue_polling().map(drop))?;
    let sockets = match job.uses_xdp {
        true => attach_xdp_sockets(sockets)?.sockets.into_iter().map(|socket| Box::new(socket) as _).collect(),
        false => sockets.into_iter().map(|socket| Box::new(socket) as _).collect(),
    };
    println!("ready");
    Ok(sockets)
}

/// Runs until the process is killed.
pub fn run_server(job: &ServerJob) -> Result<()> {
    if job.transport == Transport::Floor {
        return floor::run_floor_server(job);
    }
    let ports = job.list_ports();
    let sockets = open_sockets(job, ports.iter().map(|(address, _)| *address))?;
    let mut sockets = sockets.into_iter().zip(ports.iter().map(|(_, room_count)| *room_count));
    std::thread::scope(|scope| {
        for _ in 0..job.thread_count {
            let thread_sockets = sockets.by_ref().take(ports.len() / job.thread_count).collect();
            scope.spawn(|| run_thread(job.transport, thread_sockets).expect("a relay's socket failed"));
        }
    });
    Ok(())
}

fn run_thread(transport: Transport, sockets: Vec<(Box<dyn DatagramSocket>, usize)>) -> Result<()> {
    let create_port = |(socket, room_count): (Box<dyn DatagramSocket>, usize)| Port {
        endpoint: (transport != Transport::Echo)
            .then(|| transport.create_server(socket.get_local_address(), room_count * SEAT_COUNT)),
        socket,
        rooms: Rooms { rooms: vec![Room::default(); room_count], complete_frames: Vec::new() },
    };
    let (mut ports, mut output): (Vec<_>, _) =
        (sockets.into_iter().map(create_port).collect(), DatagramQueue::default());
    loop {
        let start = Instant::now();
        ports.iter_mut().try_for_each(|port| port.run_turn(&mut output))?;
        std::thread::sleep(TURN_INTERVAL.saturating_sub(start.elapsed()));
    }
}

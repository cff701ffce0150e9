//! One real UDP socket for each client, behind one epoll instance.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;

use framelog_population::SocketId;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, sockopt};
use rustix::process::{Resource, Rlimit};

/// The most sockets read in one call of [`ClientSockets::receive`], so that a burst does not delay due ticks.
const RECEIVE_BATCH_SIZE: usize = 256;
/// Loopback source addresses are `127.64.0.0/10`, away from those that hosts files usually name.
const FIRST_LOOPBACK_SOURCE: u32 = Ipv4Addr::new(127, 64, 0, 0).to_bits();
const LOOPBACK_SOURCE_COUNT: u64 = (1 << 22) - 2;

pub struct ClientSockets {
    epoll: OwnedFd,
    events: Vec<epoll::Event>,
    /// Indexed by socket id.
    sockets: Vec<Option<OwnedFd>>,
    /// The servers are on loopback, so each public IP address of the scenario can be a distinct source address.
    is_loopback: bool,
}

impl ClientSockets {
    pub fn new(is_loopback: bool) -> io::Result<Self> {
        let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        // Growing the descriptor table of a process with several threads waits for an RCU grace period, which is
        // many milliseconds. Growing it once now keeps that wait out of the run.
        let highest_descriptor = maximum.unwrap_or(u64::MAX).min(1 << 16) - 1;
        rustix::io::fcntl_dupfd_cloexec(&epoll, highest_descriptor as i32)?;
        Ok(Self { epoll, events: Vec::with_capacity(RECEIVE_BATCH_SIZE), sockets: Vec::new(), is_loopback })
    }

    pub fn open(&mut self, socket_id: SocketId, public_ip_key: u64) -> io::Result<()> {
        let source_ip = match self.is_loopback {
            true => Ipv4Addr::from_bits(FIRST_LOOPBACK_SOURCE + 1 + (public_ip_key % LOOPBACK_SOURCE_COUNT) as u32),
            false => Ipv4Addr::UNSPECIFIED,
        };
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let socket = rustix::net::socket_with(AddressFamily::INET, SocketType::DGRAM, flags, None)?;
        // An unfragmentable datagram needs no IPv4 identification, which the kernel draws from a table of all cores.
        sockopt::set_ip_mtu_discover(&socket, sockopt::Ipv4PathMtuDiscovery::PROBE)?;
        rustix::net::bind(&socket, &SocketAddr::from((source_ip, 0)))?;
        // Level-triggered: one `recvfrom` for each event suffices, where edge-triggered needs a second one that fails.
        epoll::add(&self.epoll, &socket, epoll::EventData::new_u64(socket_id.0.into()), epoll::EventFlags::IN)?;
        let index = socket_id.0 as usize;
        if index >= self.sockets.len() {
            self.sockets.resize_with(index + 1, || None);
        }
        self.sockets[index] = Some(socket);
        Ok(())
    }

    pub fn close(&mut self, socket_id: SocketId) {
        if let Some(slot) = self.sockets.get_mut(socket_id.0 as usize) {
            *slot = None;
        }
    }

    /// A datagram that the kernel refuses is lost, as it would be for a real client.
    pub fn send(&self, socket_id: SocketId, destination: SocketAddr, payload: &[u8]) {
        if let Some(Some(socket)) = self.sockets.get(socket_id.0 as usize) {
            let _ = rustix::net::sendto(socket, payload, SendFlags::empty(), &destination);
        }
    }

    /// Reads up to `max_count` datagrams from each of a batch of readable sockets, without blocking. Returns `true` if
    /// the batch was full.
    pub fn receive(
        &mut self,
        max_count: usize,
        mut handle_datagram: impl FnMut(SocketId, SocketAddr, &[u8]),
    ) -> io::Result<bool> {
        self.events.clear();
        match epoll::wait(&self.epoll, spare_capacity(&mut self.events), Some(&Timespec::default())) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let mut buffer = [0; 2048];
        for event in &self.events {
            let socket_id = SocketId(event.data.u64() as u32);
            let Some(socket) = &self.sockets[socket_id.0 as usize] else { continue };
            for _ in 0..max_count {
                let received = rustix::net::recvfrom(socket, &mut buffer, RecvFlags::empty());
                let Ok((byte_count, _, Some(source))) = received else { break };
                let source = source.try_into().expect("an IPv4 socket receives from IPv4 addresses");
                handle_datagram(socket_id, source, &buffer[..byte_count]);
            }
        }
        Ok(self.events.len() >= RECEIVE_BATCH_SIZE)
    }
}

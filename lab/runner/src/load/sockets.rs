//! The clients' real UDP sockets, behind one epoll instance. Every server sees an address of its own for each client.
//!
//! A client reaches the servers that can reach the [`PlayerNetwork`] through [`SharedSockets`], which batch their system calls. It reaches
//! the others through a dedicated socket, because only the port can distinguish it there.
//! With `CAP_NET_RAW`, a [`PacketSender`] sends in place of a shared socket to a server on another host.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::os::fd::OwnedFd;
use std::time::Instant;

use framelog_net::PacketSender;
use framelog_population::SocketId;
use framelog_protocol::{DatagramQueue, MAX_DATAGRAM_BYTES};
use rustc_hash::FxHashMap;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, sockopt};
use rustix::process::{Resource, Rlimit};

use super::message_batch::{BATCH_SIZE, MessageBatch};
use super::player_network::PlayerNetwork;
use super::shared_sockets::{SharedAddress, SharedSockets};

/// The most sockets read in one call of [`ClientSockets::receive`], so that a burst does not delay due ticks.
const MAX_EVENT_COUNT: usize = 256;
/// The most batches read from a shared socket in that call. They exceed what the timers of a turn can consume.
const MAX_SHARED_BATCH_COUNT: usize = 8;
/// Set in the epoll key of a shared socket, beside its index. The key of a dedicated socket is its socket id.
const SHARED_KEY_FLAG: u64 = 1 << 32;

/// The resources behind a socket id. Each is allocated for the first datagram that needs it.
#[derive(Default)]
struct Endpoint {
    public_ip_key: u64,
    shared_address: Option<SharedAddress>,
    dedicated_socket: Option<OwnedFd>,
}

/// How the clients send to one IP address.
#[derive(Clone, Copy)]
enum Route {
    Dedicated,
    Shared,
    /// With an index in `ClientSockets::packet_senders`.
    Packets(usize),
}

#[derive(Default)]
pub struct ReceivedDatagrams {
    /// The receiver of each of `datagrams`.
    pub socket_ids: Vec<SocketId>,
    pub datagrams: DatagramQueue,
}

impl ReceivedDatagrams {
    fn push(&mut self, socket_id: SocketId, source: SocketAddrV4, payload: &[u8]) {
        self.socket_ids.push(socket_id);
        self.datagrams.push(source.into(), payload);
    }
}

pub struct ClientSockets {
    epoll: OwnedFd,
    events: Vec<epoll::Event>,
    /// Indexed by socket id.
    endpoints: Vec<Endpoint>,
    shared_sockets: SharedSockets,
    network: PlayerNetwork,
    routes: FxHashMap<Ipv4Addr, Route>,
    packet_senders: Vec<PacketSender>,
    batch: MessageBatch,
}

impl ClientSockets {
    pub fn new() -> io::Result<Self> {
        Self::with_network(PlayerNetwork::default())
    }

    pub fn with_network(network: PlayerNetwork) -> io::Result<Self> {
        let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
        rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        // Growing the descriptor table of a process with several threads waits for an RCU grace period, which is
        // many milliseconds. Growing it once now keeps that wait out of the run.
        let highest_descriptor = maximum.unwrap_or(u64::MAX).min(1 << 16) - 1;
        match rustix::io::fcntl_dupfd_cloexec(&epoll, highest_descriptor as i32) {
            // `EMFILE` means that another thread has that descriptor, so the table has its full size.
            Ok(_) | Err(rustix::io::Errno::MFILE) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(Self {
            epoll,
            events: Vec::with_capacity(MAX_EVENT_COUNT),
            endpoints: Vec::new(),
            shared_sockets: SharedSockets::default(),
            network,
            routes: FxHashMap::default(),
            packet_senders: Vec::new(),
            batch: MessageBatch::new(),
        })
    }

    pub fn open(&mut self, socket_id: SocketId, public_ip_key: u64) {
        let index = socket_id.0 as usize;
        if index >= self.endpoints.len() {
            self.endpoints.resize_with(index + 1, Endpoint::default);
        }
        self.endpoints[index].public_ip_key = public_ip_key;
    }

    pub fn close(&mut self, socket_id: SocketId) {
        if let Some(address) = std::mem::take(&mut self.endpoints[socket_id.0 as usize]).shared_address {
            self.shared_sockets.release_address(Instant::now(), address);
        }
    }

    /// Sends a datagram now or at the next [`Self::flush`]. Fails only if a socket cannot be opened: a datagram that
    /// the kernel refuses is lost, as it would be for a real client.
    pub fn send(&mut self, socket_id: SocketId, destination: SocketAddr, payload: &[u8]) -> io::Result<()> {
        // The clients have no IPv6 route.
        let SocketAddr::V4(destination) = destination else { return Ok(()) };
        let route = self.find_route(destination)?;
        let endpoint = &mut self.endpoints[socket_id.0 as usize];
        if let Route::Shared | Route::Packets(_) = route {
            let open_shared = |index| open_socket(&self.epoll, SHARED_KEY_FLAG | u64::from(index));
            let source = match &mut endpoint.shared_address {
                Some(address) => address,
                slot => slot.insert(self.shared_sockets.assign_address(
                    socket_id,
                    self.network.select_ip(endpoint.public_ip_key),
                    open_shared,
                )?),
            };
            match route {
                Route::Packets(index) => {
                    let source = self.shared_sockets.get_socket_address(*source);
                    self.packet_senders[index].queue_datagram(source.into(), destination.into(), payload);
                }
                _ => self.shared_sockets.queue_datagram(*source, destination, payload),
            }
        } else {
            let socket = match &mut endpoint.dedicated_socket {
                Some(socket) => socket,
                slot => slot.insert(open_socket(&self.epoll, socket_id.0.into())?),
            };
            let _ = rustix::net::sendto(socket, payload, SendFlags::empty(), &destination);
        }
        Ok(())
    }

    pub fn flush(&mut self) {
        self.shared_sockets.flush_datagrams(&mut self.batch);
        self.packet_senders.iter_mut().for_each(PacketSender::flush);
    }

    #[inline]
    fn find_route(&mut self, address: SocketAddrV4) -> io::Result<Route> {
        self.routes.get(address.ip()).copied().map_or_else(|| self.add_route(address), Ok)
    }

    #[cold]
    fn add_route(&mut self, address: SocketAddrV4) -> io::Result<Route> {
        let route = if !self.network.has_route(address)? {
            Route::Dedicated
        } else if let Ok(Some(sender)) = PacketSender::open(self.network.select_ip(0).into(), (*address.ip()).into()) {
            self.packet_senders.push(sender);
            Route::Packets(self.packet_senders.len() - 1)
        } else {
            Route::Shared
        };
        Ok(*self.routes.entry(*address.ip()).or_insert(route))
    }

    /// Replaces the contents of `received` with waiting datagrams, up to `max_dedicated_count` from each dedicated
    /// socket, without blocking. Returns `true` if a limit on sockets or batches was reached.
    pub fn receive(&mut self, max_dedicated_count: usize, received: &mut ReceivedDatagrams) -> io::Result<bool> {
        received.socket_ids.clear();
        received.datagrams.clear();
        self.events.clear();
        match epoll::wait(&self.epoll, spare_capacity(&mut self.events), Some(&Timespec::default())) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let mut has_backlog = self.events.len() >= MAX_EVENT_COUNT;
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        for index in 0..self.events.len() {
            let key = self.events[index].data.u64();
            if key & SHARED_KEY_FLAG != 0 {
                has_backlog |= (0..MAX_SHARED_BATCH_COUNT).all(|_| self.receive_shared_batch(key as u32, received));
            } else if let Some(socket) = &self.endpoints[key as usize].dedicated_socket {
                for _ in 0..max_dedicated_count {
                    let result = rustix::net::recvfrom(socket, &mut buffer, RecvFlags::empty());
                    let Ok((byte_count, _, Some(source))) = result else { break };
                    let source = source.try_into().expect("an IPv4 socket receives from IPv4 addresses");
                    received.push(SocketId(key as u32), source, &buffer[..byte_count]);
                }
            }
        }
        Ok(has_backlog)
    }

    /// Returns whether the batch was full.
    fn receive_shared_batch(&mut self, socket_index: u32, received: &mut ReceivedDatagrams) -> bool {
        let messages = self.batch.receive(self.shared_sockets.get_socket(socket_index));
        let is_full = messages.len() == BATCH_SIZE;
        for message in messages {
            if let Some(owner) = self.shared_sockets.find_owner(SharedAddress { ip: message.local_ip, socket_index }) {
                received.push(owner, message.remote_address, message.payload);
            }
        }
        is_full
    }
}

fn open_socket(epoll: &OwnedFd, epoll_key: u64) -> io::Result<OwnedFd> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = rustix::net::socket_with(AddressFamily::INET, SocketType::DGRAM, flags, None)?;
    // An unfragmentable datagram needs no IPv4 identification, which the kernel draws from a table of all cores.
    sockopt::set_ip_mtu_discover(&socket, sockopt::Ipv4PathMtuDiscovery::PROBE)?;
    rustix::net::bind(&socket, &SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0))?;
    // Level-triggered: one read for each event suffices, where edge-triggered needs a second one that fails.
    epoll::add(epoll, &socket, epoll::EventData::new_u64(epoll_key), epoll::EventFlags::IN)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::UdpSocket;
    use std::time::Duration;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);
    /// More than one batch.
    const CLIENT_COUNT: u8 = 150;

    fn bind_server(ip: Ipv4Addr) -> UdpSocket {
        let server = UdpSocket::bind((ip, 0)).unwrap();
        server.set_read_timeout(Some(TIMEOUT)).unwrap();
        server
    }

    /// Clients 0 and 1 have the same public IP address.
    fn open_clients() -> ClientSockets {
        let mut sockets = ClientSockets::new().unwrap();
        (0..CLIENT_COUNT).for_each(|index| sockets.open(SocketId(index.into()), index.max(1).into()));
        sockets
    }

    fn receive_datagrams(sockets: &mut ClientSockets, count: usize) -> BTreeSet<(SocketId, SocketAddr, Vec<u8>)> {
        let (mut datagrams, mut received, start) = (BTreeSet::new(), ReceivedDatagrams::default(), Instant::now());
        while datagrams.len() < count && start.elapsed() < TIMEOUT {
            sockets.receive(1, &mut received).unwrap();
            let pairs = received.socket_ids.iter().zip(received.datagrams.iter());
            datagrams.extend(pairs.map(|(socket_id, (source, payload))| (*socket_id, source, payload.to_vec())));
        }
        datagrams
    }

    /// Checks that each client gets the echo of its own datagram, and returns the addresses that `server` saw.
    fn exchange_datagrams(sockets: &mut ClientSockets, server: &UdpSocket) -> Vec<SocketAddr> {
        let address = server.local_addr().unwrap();
        (0..CLIENT_COUNT).for_each(|index| sockets.send(SocketId(index.into()), address, &[index]).unwrap());
        sockets.flush();
        let mut sources = vec![address; CLIENT_COUNT.into()];
        for _ in 0..CLIENT_COUNT {
            let mut buffer = [0; 8];
            let (byte_count, source) = server.recv_from(&mut buffer).unwrap();
            server.send_to(&buffer[..byte_count], source).unwrap();
            sources[usize::from(buffer[0])] = source;
        }
        let expected = (0..CLIENT_COUNT).map(|index| (SocketId(index.into()), address, vec![index]));
        assert_eq!(receive_datagrams(sockets, sources.len()), expected.collect());
        assert_eq!(BTreeSet::from_iter(&sources).len(), sources.len());
        sources
    }

    #[test]
    fn local_and_remote_servers_see_a_stable_address_for_each_client() {
        let (mut sockets, remote_ip) = (open_clients(), Ipv4Addr::new(127, 0, 0, 2));
        sockets.routes.insert(remote_ip, Route::Dedicated);
        let (local_server, remote_server) = (bind_server(Ipv4Addr::LOCALHOST), bind_server(remote_ip));
        let local_sources = exchange_datagrams(&mut sockets, &local_server);
        let remote_sources = exchange_datagrams(&mut sockets, &remote_server);
        let count_ips = |sources: &[SocketAddr]| BTreeSet::from_iter(sources.iter().map(SocketAddr::ip)).len();
        assert_eq!(local_sources[0].ip(), local_sources[1].ip());
        assert_eq!((count_ips(&local_sources), count_ips(&remote_sources)), (usize::from(CLIENT_COUNT) - 1, 1));
        assert_eq!(exchange_datagrams(&mut sockets, &local_server), local_sources);
        assert_eq!(exchange_datagrams(&mut sockets, &remote_server), remote_sources);
    }

    #[test]
    fn reopened_socket_has_a_new_port_and_receives_nothing_on_the_old_one() {
        let (mut sockets, server) = (open_clients(), bind_server(Ipv4Addr::LOCALHOST));
        let old_source = exchange_datagrams(&mut sockets, &server)[5];
        sockets.close(SocketId(5));
        sockets.open(SocketId(5), 5);
        server.send_to(b"stale", old_source).unwrap();
        let new_source = exchange_datagrams(&mut sockets, &server)[5];
        assert_eq!(new_source.ip(), old_source.ip());
        assert_ne!(new_source.port(), old_source.port());
    }
}

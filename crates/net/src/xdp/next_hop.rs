//! The link-layer addresses of the interface and of each destination, from the kernel's link, routing and neighbor tables.
//!
//! Netlink calls can wait for a global kernel lock, so a thread of their own makes them. Until it answers, datagrams go
//! through the kernel socket. Now and then one datagram for each neighbor goes there too, which makes the kernel
//! confirm it: the kernel does not see AF_XDP traffic. The same thread hears of changes to the tables, and has entries refreshed early.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SendError, SyncSender};
use std::time::{Duration, Instant};

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::RouteNetlinkMessage::{
    self, DelNeighbour, GetNeighbour, GetRoute, NewLink, NewNeighbour, NewRoute,
};
use netlink_packet_route::neighbour::{NeighbourAddress, NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteType};
use netlink_sys::Socket;

use super::interface::Interface;
use super::packet::MacAddress;

/// The unit of the times in the cache, which keeps an entry small.
const TICK_MS: u128 = 100;
/// How often a neighbor gets a datagram through the kernel.
const CONFIRMATION_TICK_COUNT: u32 = 30;
/// How often a destination is looked up again, for the changes that the kernel does not announce, such as ICMP redirects.
const REFRESH_TICK_COUNT: u32 = 600;
const RETRY_TICK_COUNT: u32 = 2;
/// How often the lookup thread reads the kernel's notifications.
const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_ENTRY_COUNT: usize = 1 << 16;
const MAX_PENDING_LOOKUP_COUNT: usize = 4096;

#[derive(Clone, Copy)]
struct NextHop {
    ip: IpAddr,
    mac: MacAddress,
}

/// A next hop that many destinations may share.
struct Neighbor {
    next_hop: NextHop,
    confirmation_tick: u32,
}

struct Entry {
    /// An index into [`NextHopCache::neighbors`], or `NO_NEIGHBOR_INDEX`.
    neighbor_index: u32,
    refresh_tick: u32,
}

const NO_NEIGHBOR_INDEX: u32 = u32::MAX;

enum Update {
    Lookup {
        ip: IpAddr,
        next_hop: Option<NextHop>,
    },
    /// The latest link-layer address of each neighbor that the kernel has reported.
    Neighbors(HashMap<IpAddr, Option<MacAddress>>),
    /// A route or the interface has changed, or notifications were lost.
    Routes {
        /// `None` while no interface has the local IP address.
        local_mac: Option<MacAddress>,
    },
}

/// An entry for each destination. With a map for each address family, an IPv4 entry has 12 bytes instead of 28.
#[derive(Default)]
struct EntryTable {
    ipv4: HashMap<u32, Entry, foldhash::fast::RandomState>,
    ipv6: HashMap<Ipv6Addr, Entry, foldhash::fast::RandomState>,
}

impl EntryTable {
    #[inline]
    fn get(&self, ip: IpAddr) -> Option<&Entry> {
        match ip {
            IpAddr::V4(ip) => self.ipv4.get(&ip.to_bits()),
            IpAddr::V6(ip) => self.ipv6.get(&ip),
        }
    }

    fn insert(&mut self, ip: IpAddr, entry: Entry) {
        match ip {
            IpAddr::V4(ip) => self.ipv4.insert(ip.to_bits(), entry),
            IpAddr::V6(ip) => self.ipv6.insert(ip, entry),
        };
    }

    fn retain(&mut self, is_kept: impl Fn(&Entry) -> bool) {
        self.ipv4.retain(|_, entry| is_kept(entry));
        self.ipv6.retain(|_, entry| is_kept(entry));
    }

    fn len(&self) -> usize {
        self.ipv4.len() + self.ipv6.len()
    }
}

pub(super) struct NextHopCache {
    entries: EntryTable,
    neighbors: Vec<Neighbor>,
    neighbor_indices: HashMap<IpAddr, u32>,
    local_mac: MacAddress,
    requests: SyncSender<IpAddr>,
    updates: Receiver<Update>,
    start: Instant,
    tick: u32,
}

impl NextHopCache {
    /// Starts the lookup thread, which ends with the cache.
    pub fn start(interface: &Interface, local_ip: IpAddr) -> io::Result<Self> {
        let interface_index = interface.index;
        let (socket, notification_socket) = (Socket::new(libc::NETLINK_ROUTE)?, Socket::new(libc::NETLINK_ROUTE)?);
        notification_socket.bind_auto()?;
        notification_socket.set_nonblocking(true)?;
        notification_socket.add_membership(libc::RTNLGRP_NEIGH)?;
        notification_socket.add_membership(libc::RTNLGRP_LINK)?;
        let groups = match local_ip {
            IpAddr::V4(_) => [libc::RTNLGRP_IPV4_ROUTE, libc::RTNLGRP_IPV4_RULE],
            IpAddr::V6(_) => [libc::RTNLGRP_IPV6_ROUTE, libc::RTNLGRP_IPV6_RULE],
        };
        groups.into_iter().try_for_each(|group| notification_socket.add_membership(group))?;
        let (requests, request_receiver) = mpsc::sync_channel(MAX_PENDING_LOOKUP_COUNT);
        let (update_sender, updates) = mpsc::sync_channel(MAX_PENDING_LOOKUP_COUNT);
        std::thread::Builder::new().name("next-hop".into()).spawn(move || -> Result<(), SendError<Update>> {
            let mut poll_time = Instant::now();
            loop {
                if Instant::now() >= poll_time {
                    poll_time = Instant::now() + CHANGE_POLL_INTERVAL;
                    read_changes(&notification_socket, interface_index, local_ip)
                        .map_or(Ok(()), |update| update_sender.send(update))?;
                }
                match request_receiver.recv_timeout(poll_time.saturating_duration_since(Instant::now())) {
                    Ok(ip) => {
                        let next_hop = look_up_next_hop(&socket, interface_index, local_ip, ip);
                        update_sender.send(Update::Lookup { ip, next_hop })?;
                    }
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                }
            }
        })?;
        Ok(Self::new(interface.mac, requests, updates))
    }

    fn new(local_mac: MacAddress, requests: SyncSender<IpAddr>, updates: Receiver<Update>) -> Self {
        let (entries, neighbors, neighbor_indices) = Default::default();
        Self { entries, neighbors, neighbor_indices, local_mac, requests, updates, start: Instant::now(), tick: 0 }
    }

    /// Reads the clock, the finished lookups and the changes of the kernel's tables. Call it before each batch.
    pub fn update(&mut self) {
        self.tick = (self.start.elapsed().as_millis() / TICK_MS) as u32;
        while let Ok(update) = self.updates.try_recv() {
            match update {
                Update::Lookup { ip, next_hop } => {
                    let (neighbor_index, tick_count) = match next_hop {
                        Some(next_hop) => (self.insert_neighbor(next_hop), REFRESH_TICK_COUNT),
                        None => (NO_NEIGHBOR_INDEX, RETRY_TICK_COUNT),
                    };
                    self.entries.insert(ip, Entry { neighbor_index, refresh_tick: self.tick + tick_count });
                }
                Update::Neighbors(macs) => {
                    for (ip, mac) in macs {
                        match (self.neighbor_indices.get(&ip), mac) {
                            (None, _) => {}
                            (Some(&index), Some(mac)) => self.neighbors[index as usize].next_hop.mac = mac,
                            (Some(&index), None) => self.entries.retain(|entry| entry.neighbor_index != index),
                        }
                    }
                }
                Update::Routes { local_mac } => {
                    self.local_mac = local_mac.unwrap_or(self.local_mac);
                    self.clear();
                }
            }
        }
        if self.entries.len().max(self.neighbors.len()) > MAX_ENTRY_COUNT {
            self.entries.retain(|entry| entry.refresh_tick > self.tick);
            if self.entries.len().max(self.neighbors.len()) > MAX_ENTRY_COUNT / 2 {
                self.clear();
            }
        }
    }

    fn clear(&mut self) {
        self.entries.retain(|_| false);
        self.neighbors.clear();
        self.neighbor_indices.clear();
    }

    /// Returns the neighbor's index.
    fn insert_neighbor(&mut self, next_hop: NextHop) -> u32 {
        let index = *self.neighbor_indices.entry(next_hop.ip).or_insert_with(|| {
            self.neighbors.push(Neighbor { next_hop, confirmation_tick: self.tick + CONFIRMATION_TICK_COUNT });
            self.neighbors.len() as u32 - 1
        });
        self.neighbors[index as usize].next_hop = next_hop;
        index
    }

    pub fn get_local_mac(&self) -> MacAddress {
        self.local_mac
    }

    /// Returns `None` if this datagram must go through the kernel.
    #[inline]
    pub fn get_next_hop(&mut self, ip: IpAddr) -> Option<MacAddress> {
        let Some(entry) = self.entries.get(ip).filter(|entry| entry.refresh_tick > self.tick) else {
            self.request_lookup(ip);
            return None;
        };
        let neighbor = self.neighbors.get_mut(entry.neighbor_index as usize)?;
        if neighbor.confirmation_tick <= self.tick {
            neighbor.confirmation_tick = self.tick + CONFIRMATION_TICK_COUNT;
            return None;
        }
        Some(neighbor.next_hop.mac)
    }

    #[cold]
    fn request_lookup(&mut self, ip: IpAddr) {
        self.entries
            .insert(ip, Entry { neighbor_index: NO_NEIGHBOR_INDEX, refresh_tick: self.tick + RETRY_TICK_COUNT });
        // If the queue is full, the lookup is retried later.
        _ = self.requests.try_send(ip);
    }
}

/// Reads all queued notifications, and returns one update for them.
fn read_changes(socket: &Socket, interface_index: u32, local_ip: IpAddr) -> Option<Update> {
    let create_route_update =
        || Update::Routes { local_mac: Interface::find(local_ip).ok().map(|interface| interface.mac) };
    let (mut macs, mut has_route_change) = (HashMap::new(), false);
    loop {
        let message = match socket.recv_from_full() {
            Ok((bytes, _)) => decode_message(&bytes),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
            Err(_) => return Some(create_route_update()),
        };
        let (neighbor, mac) = match &message {
            Some(NewNeighbour(neighbor)) => (neighbor, get_neighbor_mac(neighbor)),
            Some(DelNeighbour(neighbor)) => (neighbor, None),
            Some(NewLink(link)) if link.header.index != interface_index => continue,
            _ => {
                has_route_change = true;
                continue;
            }
        };
        let ip = neighbor.attributes.iter().find_map(|attribute| match *attribute {
            NeighbourAttribute::Destination(NeighbourAddress::Inet(ip)) => Some(IpAddr::from(ip)),
            NeighbourAttribute::Destination(NeighbourAddress::Inet6(ip)) => Some(ip.into()),
            _ => None,
        });
        macs.extend(ip.filter(|_| neighbor.header.ifindex == interface_index).map(|ip| (ip, mac)));
    }
    if has_route_change { Some(create_route_update()) } else { (!macs.is_empty()).then_some(Update::Neighbors(macs)) }
}

/// Returns `None` if the route does not lead through the interface, or its neighbor is not resolved.
fn look_up_next_hop(socket: &Socket, interface_index: u32, local_ip: IpAddr, ip: IpAddr) -> Option<NextHop> {
    let (_, next_hop_ip) = look_up_route(socket, local_ip, ip).filter(|route| route.0 == interface_index)?;
    look_up_neighbor(socket, interface_index, next_hop_ip)
}

/// Returns the index of the interface and the link-layer address to which the kernel now sends from `local_ip` to `ip`.
pub(super) fn find_link_destination(local_ip: IpAddr, ip: IpAddr) -> io::Result<Option<(u32, MacAddress)>> {
    let socket = Socket::new(libc::NETLINK_ROUTE)?;
    Ok(look_up_route(&socket, local_ip, ip).and_then(|(interface_index, next_hop_ip)| {
        Some((interface_index, look_up_neighbor(&socket, interface_index, next_hop_ip)?.mac))
    }))
}

fn look_up_neighbor(socket: &Socket, interface_index: u32, next_hop_ip: IpAddr) -> Option<NextHop> {
    let mut request = NeighbourMessage::default();
    (request.header.family, request.header.ifindex) = (next_hop_ip.into(), interface_index);
    request.attributes = vec![NeighbourAttribute::Destination(next_hop_ip.into())];
    let NewNeighbour(neighbor) = exchange_message(socket, GetNeighbour(request))? else { return None };
    Some(NextHop { ip: next_hop_ip, mac: get_neighbor_mac(&neighbor)? })
}

/// The kernel includes the address only while the neighbor's state is valid.
fn get_neighbor_mac(neighbor: &NeighbourMessage) -> Option<MacAddress> {
    neighbor.attributes.iter().find_map(|attribute| match attribute {
        NeighbourAttribute::LinkLayerAddress(address) => address[..].try_into().ok(),
        _ => None,
    })
}

/// Returns the index of the interface to `ip`, and the gateway, or `ip` itself if it is on the link.
fn look_up_route(socket: &Socket, local_ip: IpAddr, ip: IpAddr) -> Option<(u32, IpAddr)> {
    if ip.is_ipv4() != local_ip.is_ipv4() {
        return None;
    }
    let (mut request, prefix_length) = (RouteMessage::default(), if ip.is_ipv4() { 32 } else { 128 });
    request.header.address_family = ip.into();
    (request.header.destination_prefix_length, request.header.source_prefix_length) = (prefix_length, prefix_length);
    request.attributes = vec![RouteAttribute::Destination(ip.into()), RouteAttribute::Source(local_ip.into())];
    let NewRoute(route) = exchange_message(socket, GetRoute(request))? else { return None };
    let gateway_ip = route.attributes.iter().find_map(|attribute| match *attribute {
        RouteAttribute::Gateway(RouteAddress::Inet(ip)) => Some(ip.into()),
        RouteAttribute::Gateway(RouteAddress::Inet6(ip)) => Some(ip.into()),
        _ => None,
    });
    let interface_index = route.attributes.iter().find_map(|attribute| match *attribute {
        RouteAttribute::Oif(index) => Some(index),
        _ => None,
    })?;
    (route.header.kind == RouteType::Unicast).then_some((interface_index, gateway_ip.unwrap_or(ip)))
}

/// Sends `request` and returns the reply, or `None` if the kernel reports an error.
fn exchange_message(socket: &Socket, request: RouteNetlinkMessage) -> Option<RouteNetlinkMessage> {
    let mut message = NetlinkMessage::from(request);
    message.header.flags = NLM_F_REQUEST;
    let mut bytes = Vec::new();
    message.emit(&mut bytes).ok()?;
    socket.send(&bytes, 0).ok()?;
    decode_message(&socket.recv_from_full().ok()?.0)
}

fn decode_message(bytes: &[u8]) -> Option<RouteNetlinkMessage> {
    match NetlinkMessage::deserialize(bytes).ok()?.payload {
        NetlinkPayload::InnerMessage(reply) => Some(reply),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn destinations_behind_one_gateway_share_its_confirmations() {
        let ((request_sender, requests), (updates, update_receiver)) =
            (mpsc::sync_channel(100), mpsc::sync_channel(100));
        let mut cache = NextHopCache::new([1; 6], request_sender, update_receiver);
        let gateway = NextHop { ip: [192, 0, 2, 1].into(), mac: [2; 6] };
        let count_kernel_datagrams = |cache: &mut NextHopCache| {
            (0..100).filter(|&bits| cache.get_next_hop(Ipv4Addr::from_bits(bits).into()).is_none()).count()
        };
        assert_eq!(count_kernel_datagrams(&mut cache), 100);
        requests.try_iter().for_each(|ip| updates.send(Update::Lookup { ip, next_hop: Some(gateway) }).unwrap());
        cache.update();
        assert_eq!(count_kernel_datagrams(&mut cache), 0);
        cache.tick += CONFIRMATION_TICK_COUNT;
        assert_eq!((count_kernel_datagrams(&mut cache), requests.try_iter().count()), (1, 0));
        cache.tick += REFRESH_TICK_COUNT;
        assert_eq!((count_kernel_datagrams(&mut cache), requests.try_iter().count()), (100, 100));
    }
}

//! The link-layer addresses of the interface and of each destination, from the kernel's link, routing and neighbor tables.
//!
//! Netlink calls can wait for a global kernel lock, so a thread of their own makes them. Until it answers, datagrams go
//! through the kernel socket. One datagram per refresh goes there too, which makes the kernel resolve or confirm the
//! neighbor: it does not see AF_XDP traffic. The same thread hears of changes to the tables, and has entries refreshed early.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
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

const REFRESH_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How often the lookup thread reads the kernel's notifications.
const CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_ENTRY_COUNT: usize = 1 << 16;
const MAX_PENDING_LOOKUP_COUNT: usize = 4096;

#[derive(Clone, Copy)]
struct NextHop {
    ip: IpAddr,
    mac: MacAddress,
}

struct Entry {
    next_hop: Option<NextHop>,
    refresh_time: Instant,
}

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

pub(super) struct NextHopCache {
    entries: HashMap<IpAddr, Entry, foldhash::fast::RandomState>,
    local_mac: MacAddress,
    requests: SyncSender<IpAddr>,
    updates: Receiver<Update>,
    now: Instant,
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
        notification_socket.add_membership(if local_ip.is_ipv4() {
            libc::RTNLGRP_IPV4_ROUTE
        } else {
            libc::RTNLGRP_IPV6_ROUTE
        })?;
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
        Ok(Self { entries: HashMap::default(), local_mac: interface.mac, requests, updates, now: Instant::now() })
    }

    /// Reads the clock, the finished lookups and the changes of the kernel's tables. Call it before each batch.
    pub fn update(&mut self) {
        self.now = Instant::now();
        for update in self.updates.try_iter() {
            match update {
                Update::Lookup { ip, next_hop } => {
                    let refresh_time = self.now + if next_hop.is_some() { REFRESH_INTERVAL } else { RETRY_INTERVAL };
                    self.entries.insert(ip, Entry { next_hop, refresh_time });
                }
                Update::Neighbors(macs) => {
                    let is_current =
                        |next_hop: NextHop| macs.get(&next_hop.ip).is_none_or(|mac| *mac == Some(next_hop.mac));
                    self.entries.retain(|_, entry| entry.next_hop.is_none_or(is_current));
                }
                Update::Routes { local_mac } => {
                    self.local_mac = local_mac.unwrap_or(self.local_mac);
                    self.entries.clear();
                }
            }
        }
        if self.entries.len() > MAX_ENTRY_COUNT {
            self.entries.retain(|_, entry| entry.refresh_time > self.now);
            if self.entries.len() > MAX_ENTRY_COUNT / 2 {
                self.entries.clear();
            }
        }
    }

    pub fn get_local_mac(&self) -> MacAddress {
        self.local_mac
    }

    /// Returns `None` if this datagram must go through the kernel.
    #[inline]
    pub fn get_next_hop(&mut self, ip: IpAddr) -> Option<MacAddress> {
        let entry = self.entries.entry(ip).or_insert(Entry { next_hop: None, refresh_time: self.now });
        if entry.refresh_time > self.now {
            return entry.next_hop.map(|next_hop| next_hop.mac);
        }
        entry.refresh_time = self.now + RETRY_INTERVAL;
        // If the queue is full, the lookup is retried later.
        _ = self.requests.try_send(ip);
        None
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
    let next_hop_ip = look_up_route(socket, interface_index, local_ip, ip)?;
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

/// Returns the gateway to `ip`, or `ip` itself if it is on the link.
fn look_up_route(socket: &Socket, interface_index: u32, local_ip: IpAddr, ip: IpAddr) -> Option<IpAddr> {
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
    let uses_interface = route.attributes.contains(&RouteAttribute::Oif(interface_index));
    (route.header.kind == RouteType::Unicast && uses_interface).then_some(gateway_ip.unwrap_or(ip))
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

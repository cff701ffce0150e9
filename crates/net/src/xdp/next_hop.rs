//! The link-layer address for each destination, from the kernel's routing and neighbor tables.
//!
//! Netlink calls can wait for a global kernel lock, so a thread of their own makes them. Until it answers, datagrams go
//! through the kernel socket. One datagram per refresh goes there too, which makes the kernel resolve or confirm the
//! neighbor: it does not see AF_XDP traffic.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::RouteNetlinkMessage::{self, GetNeighbour, GetRoute, NewNeighbour, NewRoute};
use netlink_packet_route::neighbour::{NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteType};
use netlink_sys::Socket;

use super::packet::MacAddress;

const REFRESH_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_ENTRY_COUNT: usize = 1 << 16;
const MAX_PENDING_LOOKUP_COUNT: usize = 4096;

struct Entry {
    mac: Option<MacAddress>,
    refresh_time: Instant,
}

pub(super) struct NextHopCache {
    entries: HashMap<IpAddr, Entry, foldhash::fast::RandomState>,
    requests: SyncSender<IpAddr>,
    responses: Receiver<(IpAddr, Option<MacAddress>)>,
    now: Instant,
}

impl NextHopCache {
    /// Starts the lookup thread, which ends with the cache.
    pub fn start(interface_index: u32, local_ip: IpAddr) -> io::Result<Self> {
        let socket = Socket::new(libc::NETLINK_ROUTE)?;
        let (requests, request_receiver) = mpsc::sync_channel(MAX_PENDING_LOOKUP_COUNT);
        let (response_sender, responses) = mpsc::sync_channel(MAX_PENDING_LOOKUP_COUNT);
        std::thread::Builder::new().name("next-hop".into()).spawn(move || {
            request_receiver
                .into_iter()
                .try_for_each(|ip| response_sender.send((ip, look_up_next_hop(&socket, interface_index, local_ip, ip))))
        })?;
        Ok(Self { entries: HashMap::default(), requests, responses, now: Instant::now() })
    }

    /// Reads the clock and the finished lookups. Call it before each batch.
    pub fn update(&mut self) {
        self.now = Instant::now();
        for (ip, mac) in self.responses.try_iter() {
            let refresh_time = self.now + if mac.is_some() { REFRESH_INTERVAL } else { RETRY_INTERVAL };
            self.entries.insert(ip, Entry { mac, refresh_time });
        }
        if self.entries.len() > MAX_ENTRY_COUNT {
            self.entries.retain(|_, entry| entry.refresh_time > self.now);
            if self.entries.len() > MAX_ENTRY_COUNT / 2 {
                self.entries.clear();
            }
        }
    }

    /// Returns `None` if this datagram must go through the kernel.
    #[inline]
    pub fn get_next_hop(&mut self, ip: IpAddr) -> Option<MacAddress> {
        let entry = self.entries.entry(ip).or_insert(Entry { mac: None, refresh_time: self.now });
        if entry.refresh_time > self.now {
            return entry.mac;
        }
        entry.refresh_time = self.now + RETRY_INTERVAL;
        // If the queue is full, the lookup is retried later.
        _ = self.requests.try_send(ip);
        None
    }
}

/// Returns `None` if the route does not lead through the interface, or its neighbor is not resolved.
fn look_up_next_hop(socket: &Socket, interface_index: u32, local_ip: IpAddr, ip: IpAddr) -> Option<MacAddress> {
    let next_hop_ip = look_up_route(socket, interface_index, local_ip, ip)?;
    let mut request = NeighbourMessage::default();
    (request.header.family, request.header.ifindex) = (next_hop_ip.into(), interface_index);
    request.attributes = vec![NeighbourAttribute::Destination(next_hop_ip.into())];
    let NewNeighbour(neighbor) = exchange_message(socket, GetNeighbour(request))? else { return None };
    // The kernel includes the address only while the neighbor's state is valid.
    neighbor.attributes.into_iter().find_map(|attribute| match attribute {
        NeighbourAttribute::LinkLayerAddress(address) => address.try_into().ok(),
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
    match NetlinkMessage::deserialize(&socket.recv_from_full().ok()?.0).ok()?.payload {
        NetlinkPayload::InnerMessage(reply) => Some(reply),
        _ => None,
    }
}

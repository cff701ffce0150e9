//! The link-layer address for each destination, from the kernel's routing and neighbor tables.
//!
//! Netlink calls can wait for a global kernel lock, so a thread of their own makes them. Until it answers, datagrams go
//! through the kernel socket. One datagram per refresh goes there too, which makes the kernel resolve or confirm the
//! neighbor: it does not see AF_XDP traffic.

use std::collections::HashMap;
use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use socket2::{Domain, Protocol, Socket, Type};

use super::packet::MacAddress;

const REFRESH_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_ENTRY_COUNT: usize = 1 << 16;
const MAX_PENDING_LOOKUP_COUNT: usize = 4096;
const NETLINK_HEADER_BYTES: usize = 16;
/// The size of both `struct rtmsg` and `struct ndmsg`.
const MESSAGE_HEADER_BYTES: usize = 12;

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
        let socket =
            Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, Some(Protocol::from(libc::NETLINK_ROUTE)))?;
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

fn get_octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}

/// Returns `None` if the route does not lead through the interface, or its neighbor is not resolved.
fn look_up_next_hop(socket: &Socket, interface_index: u32, local_ip: IpAddr, ip: IpAddr) -> Option<MacAddress> {
    if ip.is_ipv4() != local_ip.is_ipv4() {
        return None;
    }
    let (source, destination) = (get_octets(local_ip), get_octets(ip));
    let (family, prefix_length) = if ip.is_ipv4() { (libc::AF_INET as u8, 32) } else { (libc::AF_INET6 as u8, 128) };
    let mut header = [0; MESSAGE_HEADER_BYTES];
    header[..3].copy_from_slice(&[family, prefix_length, prefix_length]);
    let route = exchange_message(
        socket,
        libc::RTM_GETROUTE,
        header,
        &[(libc::RTA_DST, &destination), (libc::RTA_SRC, &source)],
    )?;
    let is_unicast = *route.get(7)? == libc::RTN_UNICAST;
    if !is_unicast || find_attribute(&route, libc::RTA_OIF)? != interface_index.to_ne_bytes() {
        return None;
    }
    let next_hop = find_attribute(&route, libc::RTA_GATEWAY).unwrap_or(&destination);
    header[1..3].fill(0);
    header[4..8].copy_from_slice(&interface_index.to_ne_bytes());
    let neighbor = exchange_message(socket, libc::RTM_GETNEIGH, header, &[(libc::NDA_DST, next_hop)])?;
    // The kernel includes the address only while the neighbor's state is valid.
    find_attribute(&neighbor, libc::NDA_LLADDR)?.try_into().ok()
}

/// Sends one request and returns the reply after its netlink header, or `None` if the kernel reports an error.
fn exchange_message(
    mut socket: &Socket,
    message_type: u16,
    header: [u8; MESSAGE_HEADER_BYTES],
    attributes: &[(u16, &[u8])],
) -> Option<Vec<u8>> {
    let mut body = header.to_vec();
    for (attribute_type, value) in attributes {
        body.extend([4 + value.len() as u16, *attribute_type].map(u16::to_ne_bytes).as_flattened());
        body.extend(*value);
    }
    let length = ((NETLINK_HEADER_BYTES + body.len()) as u32).to_ne_bytes();
    let type_and_flags = [message_type, libc::NLM_F_REQUEST as u16].map(u16::to_ne_bytes);
    socket.send(&[&length, type_and_flags.as_flattened(), &[0; 8], &body].concat()).ok()?;
    let mut reply = [0; 1024];
    let byte_count = socket.read(&mut reply).ok()?;
    let is_error = reply[4..6] == (libc::NLMSG_ERROR as u16).to_ne_bytes();
    reply.get(NETLINK_HEADER_BYTES..byte_count).filter(|_| !is_error).map(<[u8]>::to_vec)
}

fn find_attribute(message: &[u8], attribute_type: u16) -> Option<&[u8]> {
    let mut attributes = message.get(MESSAGE_HEADER_BYTES..)?;
    loop {
        let length = usize::from(u16::from_ne_bytes(*attributes.first_chunk()?));
        let value = attributes.get(4..length)?;
        if attributes[2..4] == attribute_type.to_ne_bytes() {
            return Some(value);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
}

//! Makes a wildcard socket reply from the local address that a datagram was sent to. The kernel would choose the
//! route's preferred address, which a client's NAT or firewall discards.
//!
//! The local address travels inside the reported source: that is an IPv6 or IPv4-mapped address whose flow information
//! is the local address's index plus one. So there is no table of clients that a forged datagram could fill or change.
#![allow(unsafe_code)]

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::{io, mem};

/// Replies for further local addresses leave from the kernel's choice.
const MAX_LOCAL_ADDRESS_COUNT: usize = 256;

/// Returns whether the kernel may answer a datagram for `advertised_ip` on `listen_ip` from another address. That is
/// always possible with IPv6, where a host gains preferred addresses at any time.
pub fn has_several_source_addresses(listen_ip: IpAddr, advertised_ip: IpAddr) -> io::Result<bool> {
    if !listen_ip.is_unspecified() {
        return Ok(false);
    }
    let ipv4_addresses = nix::ifaddrs::getifaddrs()?.filter_map(|entry| Some(entry.address?.as_sockaddr_in()?.ip()));
    Ok(listen_ip.is_ipv6() || advertised_ip.is_loopback() || ipv4_addresses.filter(|ip| !ip.is_loopback()).count() != 1)
}

#[derive(Clone, Copy)]
#[repr(C)]
union PacketInfo {
    ipv4: libc::in_pktinfo,
    ipv6: libc::in6_pktinfo,
}

/// One `IP_PKTINFO` or `IPV6_PKTINFO` message.
#[derive(Clone, Copy)]
#[repr(C)]
struct ControlMessage {
    header: libc::cmsghdr,
    info: PacketInfo,
}

impl ControlMessage {
    // SAFETY: all fields are C structures for which zero is a valid value.
    const EMPTY: Self = unsafe { mem::zeroed() };

    fn from_source_ip(ip: IpAddr) -> Self {
        let Self { mut header, mut info } = Self::EMPTY;
        let info_bytes;
        (header.cmsg_level, header.cmsg_type, info_bytes) = match ip {
            IpAddr::V4(ip) => {
                info.ipv4.ipi_spec_dst.s_addr = ip.to_bits().to_be();
                (libc::IPPROTO_IP, libc::IP_PKTINFO, size_of::<libc::in_pktinfo>())
            }
            IpAddr::V6(ip) => {
                info.ipv6.ipi6_addr.s6_addr = ip.octets();
                (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO, size_of::<libc::in6_pktinfo>())
            }
        };
        header.cmsg_len = (mem::offset_of!(Self, info) + info_bytes) as _;
        Self { header, info }
    }

    #[inline]
    fn get_local_ip(&self) -> Option<IpAddr> {
        // SAFETY: the kernel has written the variant that the header names.
        unsafe {
            match (self.header.cmsg_level, self.header.cmsg_type) {
                (libc::IPPROTO_IP, libc::IP_PKTINFO) => {
                    Some(Ipv4Addr::from_bits(u32::from_be(self.info.ipv4.ipi_spec_dst.s_addr)).into())
                }
                (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                    Some(Ipv6Addr::from(self.info.ipv6.ipi6_addr.s6_addr).into())
                }
                _ => None,
            }
        }
    }
}

pub(crate) struct ReplySources {
    /// One for each message of a receive call.
    received_messages: Box<[ControlMessage]>,
    /// Each local address that has received a datagram, with the message that sends from it.
    local_addresses: Vec<(IpAddr, ControlMessage)>,
}

impl ReplySources {
    /// Points `receive_headers` at control buffers, which stay valid for as long as the result lives.
    pub fn new(receive_headers: &mut [libc::mmsghdr]) -> Self {
        let received_messages = vec![ControlMessage::EMPTY; receive_headers.len()].into();
        let mut sources = Self { received_messages, local_addresses: Vec::new() };
        for (header, message) in receive_headers.iter_mut().zip(&mut sources.received_messages) {
            attach_control_message(&mut header.msg_hdr, message);
        }
        sources
    }

    /// Returns `source` with the local address of the received message at `index`, and prepares its `header` for reuse.
    #[inline]
    pub fn tag_source(&mut self, index: usize, header: &mut libc::msghdr, source: SocketAddr) -> SocketAddr {
        let has_message = mem::replace(&mut header.msg_controllen, size_of::<ControlMessage>() as _) > 0;
        let Some(local_ip) = self.received_messages[index].get_local_ip().filter(|_| has_message) else {
            return source;
        };
        let tag = match self.local_addresses.iter().position(|(ip, _)| *ip == local_ip) {
            Some(address_index) => address_index + 1,
            None if self.local_addresses.len() == MAX_LOCAL_ADDRESS_COUNT => return source,
            None => {
                self.local_addresses.push((local_ip, ControlMessage::from_source_ip(local_ip)));
                self.local_addresses.len()
            }
        };
        let (ip, scope_id) = match source {
            SocketAddr::V4(source) => (source.ip().to_ipv6_mapped(), 0),
            SocketAddr::V6(source) => (*source.ip(), source.scope_id()),
        };
        SocketAddrV6::new(ip, source.port(), tag as u32, scope_id).into()
    }

    /// Makes `header` send from the local address in `destination`, if that has one, until the next `tag_source`.
    /// Returns the destination without it.
    #[inline]
    pub fn apply_tag(&mut self, header: &mut libc::msghdr, destination: SocketAddr) -> SocketAddr {
        header.msg_controllen = 0;
        let SocketAddr::V6(address) = destination else { return destination };
        if let Some((_, message)) = self.local_addresses.get_mut((address.flowinfo() as usize).wrapping_sub(1)) {
            attach_control_message(header, message);
        }
        address.ip().to_ipv4_mapped().map_or(destination, |ip| (ip, address.port()).into())
    }
}

#[inline]
fn attach_control_message(header: &mut libc::msghdr, message: &mut ControlMessage) {
    (header.msg_control, header.msg_controllen) =
        (std::ptr::from_mut(message).cast(), size_of::<ControlMessage>() as _);
}

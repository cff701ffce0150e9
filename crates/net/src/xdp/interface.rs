//! Finds the network interface that has an IP address.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString};
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

use socket2::{Domain, Socket, Type};

use super::packet::MacAddress;
use super::{XdpError, check_result};

const ETHTOOL_GCHANNELS: u32 = 0x3c;

#[derive(Debug)]
pub(super) struct Interface {
    pub index: u32,
    pub mac: MacAddress,
    pub queue_count: u32,
}

impl Interface {
    pub fn find(ip: IpAddr) -> Result<Self, XdpError> {
        let interface = find_interface_name(ip).and_then(|name| name.map_or(Ok(None), |name| Self::query(&name)));
        interface.map_err(XdpError::describe("query the interfaces", "CAP_NET_ADMIN"))?.ok_or(XdpError::NoInterface(ip))
    }

    /// Returns `None` if the interface is not Ethernet.
    fn query(name: &CStr) -> io::Result<Option<Self>> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        // SAFETY: `ifreq` is a C structure for which zero is a valid value.
        let mut request: libc::ifreq = unsafe { mem::zeroed() };
        request.ifr_name.iter_mut().zip(name.to_bytes()).for_each(|(target, &byte)| *target = byte as _);
        // The fields of `struct ethtool_channels`: the command, four maxima, then the rx, tx, other and combined counts.
        let mut channels = [ETHTOOL_GCHANNELS, 0, 0, 0, 0, 0, 0, 0, 0];
        // SAFETY: each call gets a valid `ifreq`, and the union field that is read is the one that the call has set.
        unsafe {
            check_result(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFINDEX as _, &mut request))?;
            let index = request.ifr_ifru.ifru_ifindex as u32;
            check_result(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFHWADDR as _, &mut request))?;
            let address = request.ifr_ifru.ifru_hwaddr;
            request.ifr_ifru.ifru_data = channels.as_mut_ptr().cast();
            // A driver without this operation has one queue, and leaves the counts at zero.
            libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request);
            let (mac, queue_count) =
                (std::array::from_fn(|index| address.sa_data[index] as u8), channels[5] + channels[8]);
            Ok((address.sa_family == libc::ARPHRD_ETHER).then_some(Self {
                index,
                mac,
                queue_count: queue_count.max(1),
            }))
        }
    }
}

fn find_interface_name(ip: IpAddr) -> io::Result<Option<CString>> {
    let mut list = ptr::null_mut();
    // SAFETY: the list is valid until `freeifaddrs`, and each address is read as the type that its family names.
    unsafe {
        check_result(libc::getifaddrs(&mut list))?;
        let get_ip = |address: *const libc::sockaddr| match i32::from(address.as_ref()?.sa_family) {
            libc::AF_INET => Some(IpAddr::from((*address.cast::<libc::sockaddr_in>()).sin_addr.s_addr.to_ne_bytes())),
            libc::AF_INET6 => Some(IpAddr::from((*address.cast::<libc::sockaddr_in6>()).sin6_addr.s6_addr)),
            _ => None,
        };
        let mut entries = std::iter::successors(list.as_ref(), |entry| entry.ifa_next.as_ref());
        let name = entries
            .find(|entry| get_ip(entry.ifa_addr) == Some(ip))
            .map(|entry| CStr::from_ptr(entry.ifa_name).to_owned());
        libc::freeifaddrs(list);
        Ok(name)
    }
}

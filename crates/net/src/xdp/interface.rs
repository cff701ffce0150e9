//! Finds the network interface that has an IP address.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString};
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

use socket2::{Domain, Socket, Type};

use super::packet::MacAddress;
use super::{XdpError, check_result};

const ETHTOOL_GDRVINFO: u32 = 0x03;
const ETHTOOL_GCHANNELS: u32 = 0x3c;

/// `struct ethtool_channels`, after its command.
#[derive(Debug, Default)]
#[repr(C)]
pub(super) struct Channels {
    pub max_receive_count: u32,
    pub max_transmit_count: u32,
    pub max_other_count: u32,
    pub max_combined_count: u32,
    pub receive_count: u32,
    pub transmit_count: u32,
    pub other_count: u32,
    pub combined_count: u32,
}

/// The size of `struct ethtool_drvinfo` after its command. Its first field is the driver's name.
const DRIVER_INFO_BYTES: usize = 192;

/// A command and the structure that the kernel fills in.
#[repr(C)]
struct EthtoolRequest<T>(u32, T);

#[derive(Debug)]
pub(super) struct Interface {
    pub name: String,
    pub driver: String,
    pub index: u32,
    pub mac: MacAddress,
    pub mtu: u32,
    pub channels: Channels,
}

impl Interface {
    pub fn find(ip: IpAddr) -> Result<Self, XdpError> {
        let interface = find_interface_name(ip).and_then(|name| name.map_or(Ok(None), |name| Self::query(&name)));
        interface.map_err(XdpError::describe("query the interfaces", "CAP_NET_ADMIN"))?.ok_or(XdpError::NoInterface(ip))
    }

    /// Returns the number of receive queues.
    pub fn get_queue_count(&self) -> u32 {
        (self.channels.receive_count + self.channels.combined_count).max(1)
    }

    /// Returns `None` if the interface is not Ethernet.
    fn query(name: &CStr) -> io::Result<Option<Self>> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        // SAFETY: `ifreq` is a C structure for which zero is a valid value.
        let mut request: libc::ifreq = unsafe { mem::zeroed() };
        request.ifr_name.iter_mut().zip(name.to_bytes()).for_each(|(target, &byte)| *target = byte as _);
        let mut channels = EthtoolRequest(ETHTOOL_GCHANNELS, Channels::default());
        let mut driver_info = EthtoolRequest(ETHTOOL_GDRVINFO, [0_u8; DRIVER_INFO_BYTES]);
        // SAFETY: each call gets a valid `ifreq`, and the union field that is read is the one that the call has set.
        unsafe {
            check_result(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFINDEX as _, &mut request))?;
            let index = request.ifr_ifru.ifru_ifindex as u32;
            check_result(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFHWADDR as _, &mut request))?;
            let address = request.ifr_ifru.ifru_hwaddr;
            check_result(libc::ioctl(socket.as_raw_fd(), libc::SIOCGIFMTU as _, &mut request))?;
            let mtu = request.ifr_ifru.ifru_mtu as u32;
            for data in [(&raw mut channels).cast(), (&raw mut driver_info).cast()] {
                request.ifr_ifru.ifru_data = data;
                // A driver without the operation leaves the structure zeroed. Such a driver has one queue.
                libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request);
            }
            let driver = CStr::from_bytes_until_nul(&driver_info.1).unwrap_or_default();
            Ok((address.sa_family == libc::ARPHRD_ETHER).then(|| Self {
                name: name.to_string_lossy().into_owned(),
                driver: driver.to_string_lossy().into_owned(),
                index,
                mac: std::array::from_fn(|index| address.sa_data[index] as u8),
                mtu,
                channels: channels.1,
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

//! The IP addresses from which players send.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::str::FromStr;
use std::{fmt, io};

use anyhow::{Context, ensure};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

const MAX_PREFIX_LENGTH: u8 = 30;

/// A range of addresses that are all local, as after `ip route add local RANGE dev lo`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlayerNetwork(Ipv4Net);

impl Default for PlayerNetwork {
    /// Loopback addresses, away from those that hosts files usually name. They reach the servers on this machine.
    fn default() -> Self {
        Self(Ipv4Net::new_assert(Ipv4Addr::new(127, 64, 0, 0), 10))
    }
}

impl FromStr for PlayerNetwork {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let range: Ipv4Net = text.parse().context("expected an IPv4 range such as 10.64.0.0/16")?;
        ensure!(range.prefix_len() <= MAX_PREFIX_LENGTH, "the prefix length must be at most {MAX_PREFIX_LENGTH}");
        Ok(Self(range.trunc()))
    }
}

impl fmt::Display for PlayerNetwork {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl PlayerNetwork {
    /// Returns the same address for equal keys. It is neither the first nor the last of the range.
    pub(super) fn select_ip(self, public_ip_key: u64) -> Ipv4Addr {
        let host_count = u64::from(self.0.hostmask().to_bits()) - 1;
        Ipv4Addr::from_bits(self.0.network().to_bits() + 1 + (public_ip_key % host_count) as u32)
    }

    /// Returns whether the kernel has a route from the range to `address`. From a loopback address it has none to
    /// another machine.
    pub(super) fn has_route(self, address: SocketAddrV4) -> io::Result<bool> {
        match UdpSocket::bind((self.select_ip(0), 0)) {
            // The loopback interface is down.
            Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable && self == Self::default() => Ok(false),
            Err(error) => Err(io::Error::new(error.kind(), format!("the player network {self} is not local: {error}"))),
            Ok(socket) => Ok(socket.connect(address).is_ok()),
        }
    }
}

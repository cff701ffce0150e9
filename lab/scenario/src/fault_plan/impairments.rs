//! The lasting effects of faults on one server's network, disk and CPU.

use serde::{Deserialize, Serialize};

use crate::{Distribution, FaultDirection, LinkLimit, RandomStream};

/// The other end of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remote {
    Server(usize),
    /// `key` identifies the client, for example by a hash of its address.
    Client {
        key: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RemoteSet {
    /// Sorted server indices.
    Servers(Vec<usize>),
    /// The share `fraction` of all client keys, selected by a hash with `salt`.
    Clients { fraction: f64, salt: u64 },
}

impl RemoteSet {
    pub fn contains(&self, remote: Remote) -> bool {
        match (self, remote) {
            (Self::Servers(servers), Remote::Server(server)) => servers.binary_search(&server).is_ok(),
            (Self::Clients { fraction, salt }, Remote::Client { key }) => {
                RandomStream::new(*salt).derive_index(key).draw_bool(*fraction)
            }
            _ => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PacketEffect {
    Drop {
        probability: f64,
    },
    Delay {
        delay_ms: Distribution,
    },
    /// Drop packets that exceed `mtu_bytes`, IP and UDP headers included.
    DropAbove {
        mtu_bytes: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuQuota {
    pub quota_us: u64,
    pub period_us: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Impairment {
    Network { remotes: RemoteSet, direction: FaultDirection, effect: PacketEffect },
    SlowDisk { fsync_ms: Distribution },
    DiskError { errno: i32 },
    CpuThrottle(CpuQuota),
    LinkLimit(LinkLimit),
}

/// Everything that currently impairs one server, oldest first. It outlasts restarts of that server.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Impairments(pub Vec<Impairment>);

impl Impairments {
    /// Returns the added delay of a packet that this server sends (`Outbound`) or receives (`Inbound`), or `None` if it
    /// is dropped. `wire_bytes` includes the IP and UDP headers.
    #[inline]
    pub fn filter_packet(
        &self,
        packet_direction: FaultDirection,
        remote: Remote,
        wire_bytes: usize,
        stream: &mut RandomStream,
    ) -> Option<u64> {
        let mut delay_us = 0;
        for impairment in &self.0 {
            if let Impairment::Network { remotes, direction, effect } = impairment
                && (*direction == FaultDirection::Both || *direction == packet_direction)
                && remotes.contains(remote)
            {
                match effect {
                    PacketEffect::Drop { probability } if stream.draw_bool(*probability) => return None,
                    PacketEffect::DropAbove { mtu_bytes } if wire_bytes > *mtu_bytes => return None,
                    PacketEffect::Delay { delay_ms } => delay_us += delay_ms.sample_ms_as_us(stream),
                    PacketEffect::Drop { .. } | PacketEffect::DropAbove { .. } => {}
                }
            }
        }
        Some(delay_us)
    }

    /// Returns the distribution that replaces the scenario's `fsync_ms`.
    pub fn get_fsync_ms(&self) -> Option<&Distribution> {
        self.0.iter().rev().find_map(|impairment| match impairment {
            Impairment::SlowDisk { fsync_ms } => Some(fsync_ms),
            _ => None,
        })
    }

    /// Returns the error number with which writes and syncs fail.
    pub fn get_disk_errno(&self) -> Option<i32> {
        self.0.iter().rev().find_map(|impairment| match impairment {
            Impairment::DiskError { errno } => Some(*errno),
            _ => None,
        })
    }

    pub fn get_cpu_quota(&self) -> Option<CpuQuota> {
        self.0.iter().rev().find_map(|impairment| match impairment {
            Impairment::CpuThrottle(quota) => Some(*quota),
            _ => None,
        })
    }

    /// Returns the limit that replaces the scenario's `simulated_machines.link`.
    pub fn get_link_limit(&self) -> Option<LinkLimit> {
        self.0.iter().rev().find_map(|impairment| match impairment {
            Impairment::LinkLimit(limit) => Some(*limit),
            _ => None,
        })
    }

    /// Returns whether every packet to and from each of `servers` is dropped.
    pub(super) fn blocks_servers(&self, mut servers: impl Iterator<Item = usize>) -> bool {
        servers.all(|server| {
            [FaultDirection::Inbound, FaultDirection::Outbound].into_iter().all(|packet_direction| {
                self.0.iter().any(|impairment| {
                    matches!(impairment,
                        Impairment::Network { remotes, direction, effect: PacketEffect::Drop { probability } }
                        if *probability >= 1.0
                            && (*direction == FaultDirection::Both || *direction == packet_direction)
                            && remotes.contains(Remote::Server(server)))
                })
            })
        })
    }
}

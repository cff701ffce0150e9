//! The `faults` table: what happens to servers.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Distribution, LinkLimit};

/// Unknown fields are rejected by `kind`, which receives every field that is not named here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// Seconds after the end of warm-up.
    pub at_s: f64,
    #[serde(flatten)]
    pub kind: FaultKind,
    pub target: FaultTarget,
    #[serde(default)]
    pub expect: Expectation,
    /// The time until the fault heals. If omitted, it heals when the measured time ends.
    pub duration_s: Option<Distribution>,
    /// The total number of occurrences; 1 if omitted.
    pub repeat_count: Option<u32>,
    pub repeat_interval_s: Option<Distribution>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultKind {
    Kill {
        restart_after_s: Option<Distribution>,
        #[serde(default)]
        disk: DiskState,
        snapshot_age_s: Option<Distribution>,
    },
    PowerLoss {
        restart_after_s: Option<Distribution>,
        #[serde(default)]
        disk: DiskState,
        snapshot_age_s: Option<Distribution>,
    },
    Pause {
        #[serde(default)]
        freeze_monotonic_clock: bool,
    },
    Partition {
        #[serde(default)]
        peer: FaultPeer,
        #[serde(default)]
        direction: FaultDirection,
    },
    PacketLoss {
        #[serde(default)]
        peer: FaultPeer,
        #[serde(default)]
        direction: FaultDirection,
        loss_probability: f64,
    },
    DelayPackets {
        #[serde(default)]
        peer: FaultPeer,
        #[serde(default)]
        direction: FaultDirection,
        delay_ms: Distribution,
    },
    MtuBlackhole {
        #[serde(default)]
        peer: FaultPeer,
        #[serde(default)]
        direction: FaultDirection,
        mtu_bytes: usize,
    },
    SlowDisk {
        fsync_ms: Distribution,
    },
    DiskError {
        errno: Errno,
        restart_after_s: Option<Distribution>,
        #[serde(default)]
        disk: DiskState,
        snapshot_age_s: Option<Distribution>,
    },
    LimitLink {
        link: LinkLimit,
    },
    CpuThrottle {
        quota_ms: f64,
        period_ms: f64,
    },
    ClockStep {
        step_s: Distribution,
    },
    AddServers {},
    RemoveServers {
        /// All targets in a zone at once if omitted.
        batch_fraction: Option<f64>,
        #[serde(default)]
        batch_interval_s: Distribution,
        /// No SIGKILL follows if omitted.
        grace_s: Option<Distribution>,
    },
    RollingRestart {
        batch_fraction: Option<f64>,
        #[serde(default)]
        batch_interval_s: Distribution,
        grace_s: Option<Distribution>,
        /// The restart is immediate if omitted.
        restart_after_s: Option<Distribution>,
        #[serde(default)]
        disk: DiskState,
        snapshot_age_s: Option<Distribution>,
    },
    AuxiliaryOutage {},
}

impl FaultKind {
    /// Returns the value of `kind` in a scenario file.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Kill { .. } => "kill",
            Self::PowerLoss { .. } => "power_loss",
            Self::Pause { .. } => "pause",
            Self::Partition { .. } => "partition",
            Self::PacketLoss { .. } => "packet_loss",
            Self::DelayPackets { .. } => "delay_packets",
            Self::MtuBlackhole { .. } => "mtu_blackhole",
            Self::SlowDisk { .. } => "slow_disk",
            Self::DiskError { .. } => "disk_error",
            Self::LimitLink { .. } => "limit_link",
            Self::CpuThrottle { .. } => "cpu_throttle",
            Self::ClockStep { .. } => "clock_step",
            Self::AddServers {} => "add_servers",
            Self::RemoveServers { .. } => "remove_servers",
            Self::RollingRestart { .. } => "rolling_restart",
            Self::AuxiliaryOutage {} => "auxiliary_outage",
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Expectation {
    #[default]
    None,
    Failover,
    Degraded,
    Pause,
    Abort,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    #[default]
    Intact,
    Empty,
    TornTail,
    Snapshot,
}

/// The direction of packets as seen from the fault's target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultDirection {
    Inbound,
    Outbound,
    #[default]
    Both,
}

/// The discriminants are the Linux error numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Errno {
    Eio = 5,
    Enospc = 28,
    Erofs = 30,
    Edquot = 122,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum FaultTarget {
    Busiest,
    Successor,
    Random { count: usize },
    Zones(Vec<usize>),
    All,
    Spares,
    Auxiliary,
}

impl TryFrom<String> for FaultTarget {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let target = match split_argument(&text) {
            ("busiest", None) => Some(Self::Busiest),
            ("successor", None) => Some(Self::Successor),
            ("random", Some(count)) => count.parse().ok().map(|count| Self::Random { count }),
            ("zone", Some(list)) => parse_index_list(list).map(Self::Zones),
            ("all", None) => Some(Self::All),
            ("spares", None) => Some(Self::Spares),
            ("auxiliary", None) => Some(Self::Auxiliary),
            _ => None,
        };
        target.ok_or_else(|| {
            format!(
                "invalid target `{text}`, expected busiest, successor, random:N, zone:LIST, all, spares or auxiliary"
            )
        })
    }
}

impl fmt::Display for FaultTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Busiest => formatter.write_str("busiest"),
            Self::Successor => formatter.write_str("successor"),
            Self::Random { count } => write!(formatter, "random:{count}"),
            Self::Zones(zones) => write!(formatter, "zone:{}", format_index_list(zones)),
            Self::All => formatter.write_str("all"),
            Self::Spares => formatter.write_str("spares"),
            Self::Auxiliary => formatter.write_str("auxiliary"),
        }
    }
}

impl From<FaultTarget> for String {
    fn from(target: FaultTarget) -> Self {
        target.to_string()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum FaultPeer {
    #[default]
    OtherServers,
    Zone(usize),
    Clients {
        fraction: f64,
    },
}

impl TryFrom<String> for FaultPeer {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let peer = match split_argument(&text) {
            ("other_servers", None) => Some(Self::OtherServers),
            ("zone", Some(zone)) => zone.parse().ok().map(Self::Zone),
            ("clients", None) => Some(Self::Clients { fraction: 1.0 }),
            ("clients", Some(fraction)) => fraction.parse().ok().map(|fraction| Self::Clients { fraction }),
            _ => None,
        };
        peer.ok_or_else(|| {
            format!("invalid peer `{text}`, expected other_servers, zone:N, clients or clients:FRACTION")
        })
    }
}

impl From<FaultPeer> for String {
    fn from(peer: FaultPeer) -> Self {
        match peer {
            FaultPeer::OtherServers => "other_servers".into(),
            FaultPeer::Zone(zone) => format!("zone:{zone}"),
            FaultPeer::Clients { fraction } => format!("clients:{fraction}"),
        }
    }
}

/// Splits `NAME` or `NAME:ARGUMENT`.
pub(crate) fn split_argument(text: &str) -> (&str, Option<&str>) {
    text.split_once(':').map_or((text, None), |(name, argument)| (name, Some(argument)))
}

pub(crate) fn parse_index_list(list: &str) -> Option<Vec<usize>> {
    list.split(',').map(|index| index.trim().parse().ok()).collect()
}

pub(crate) fn format_index_list(indices: &[usize]) -> String {
    indices.iter().map(usize::to_string).collect::<Vec<_>>().join(",")
}

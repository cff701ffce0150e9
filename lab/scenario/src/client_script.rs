//! The `behaviors` and `client_events` tables: what happens to clients.

use serde::{Deserialize, Serialize};

use crate::faults::{format_index_list, parse_index_list, split_argument};
use crate::{Direction, Distribution};

/// Unknown fields are rejected by `kind`, which receives every field that is not named here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Behavior {
    #[serde(flatten)]
    pub kind: BehaviorKind,
    pub fraction: f64,
    pub room_class: Option<String>,
    pub interval_s: Option<Distribution>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum BehaviorKind {
    Disconnect {
        absence_s: Distribution,
        #[serde(default)]
        new_address_probability: f64,
    },
    Suspend {
        absence_s: Distribution,
        #[serde(default)]
        new_address_probability: f64,
    },
    AppRestart {
        absence_s: Distribution,
        #[serde(default)]
        ack_rewind_frames: Distribution,
    },
    NetworkSwitch {
        to_profile: String,
        #[serde(default)]
        overlap_s: Distribution,
    },
    OneWayOutage {
        direction: Direction,
        absence_s: Distribution,
    },
    FrameHitch {
        hitch_ms: Distribution,
    },
    SelectiveLag {
        hitch_ms: Distribution,
    },
    ClientClockStep {
        step_s: Distribution,
    },
    DuplicateSession {
        overlap_s: Distribution,
    },
    StuckAck {},
    FastClock {
        rate_multiplier: Distribution,
    },
    ResendStorm {
        rate_multiplier: Distribution,
    },
    InvalidInput {
        variants: Vec<InvalidInputVariant>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InvalidInputVariant {
    ChangedResend,
    FarFutureFrame,
    OtherSeat,
    Oversize,
    Truncated,
    AckBeyondConfirmed,
    TokenOfEndedMatch,
}

/// Unknown fields are rejected by `kind`, which receives every field that is not named here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientEvent {
    /// Seconds after the end of warm-up.
    pub at_s: f64,
    #[serde(flatten)]
    pub kind: ClientEventKind,
    #[serde(default)]
    pub select: Selector,
    /// All selected clients if omitted.
    pub fraction: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum ClientEventKind {
    Outage {
        absence_s: Distribution,
        #[serde(default)]
        new_address_probability: f64,
        #[serde(default)]
        loss_after_probability: f64,
        #[serde(default)]
        loss_after_s: Distribution,
    },
    DownlinkOutage {
        absence_s: Distribution,
    },
    NatRebind {},
    RouteChange {
        added_rtt_ms: Distribution,
        /// The change is permanent if omitted.
        duration_s: Option<Distribution>,
    },
    /// Each datagram that crosses the uplink also arrives from a second address.
    SecondPath {
        /// A negative value makes the copies arrive first.
        added_delay_ms: Distribution,
        /// The chance that a client's second path drops all replies.
        #[serde(default)]
        blackhole_probability: f64,
        duration_s: Distribution,
    },
    SpectatorJoin {},
}

impl ClientEventKind {
    /// Returns the value of `kind` in a scenario file.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Outage { .. } => "outage",
            Self::DownlinkOutage { .. } => "downlink_outage",
            Self::NatRebind {} => "nat_rebind",
            Self::RouteChange { .. } => "route_change",
            Self::SecondPath { .. } => "second_path",
            Self::SpectatorJoin {} => "spectator_join",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Selector {
    #[default]
    Players,
    Rooms,
    Previous,
    Profile(String),
    Class(String),
    Seats(Vec<usize>),
}

impl TryFrom<String> for Selector {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let selector = match split_argument(&text) {
            ("players", None) => Some(Self::Players),
            ("rooms", None) => Some(Self::Rooms),
            ("previous", None) => Some(Self::Previous),
            ("profile", Some(name)) => Some(Self::Profile(name.into())),
            ("class", Some(name)) => Some(Self::Class(name.into())),
            ("seats", Some(list)) => parse_index_list(list).map(Self::Seats),
            _ => None,
        };
        selector.ok_or_else(|| {
            format!(
                "invalid select `{text}`, expected players, rooms, previous, profile:NAME, class:NAME or seats:LIST"
            )
        })
    }
}

impl From<Selector> for String {
    fn from(selector: Selector) -> Self {
        match selector {
            Selector::Players => "players".into(),
            Selector::Rooms => "rooms".into(),
            Selector::Previous => "previous".into(),
            Selector::Profile(name) => format!("profile:{name}"),
            Selector::Class(name) => format!("class:{name}"),
            Selector::Seats(seats) => format!("seats:{}", format_index_list(&seats)),
        }
    }
}

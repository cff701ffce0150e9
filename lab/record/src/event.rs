//! What the load generator records. Every time is in microseconds on the harness's clock, where 0 is the start of
//! the warm-up. Frames are numbered from 0.

use std::net::SocketAddr;

use framelog_protocol::RoomSettings;
use framelog_scenario::{RoomArrival, RoomPlan, Scenario};
use serde::{Deserialize, Serialize};

/// A room that the load generator asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoomInfo {
    /// Identifies the room in the run, and lets the reference sequencer rebuild its links.
    pub arrival: RoomArrival,
    pub seat_count: usize,
    pub tick_hz: u32,
    pub input_bytes: usize,
    /// The number of frames that the match has, unless its end is requested earlier.
    pub frame_limit: u32,
    /// Only safety criteria apply.
    pub is_hot: bool,
    /// An explicit refusal to create the room counts as unsupported, not as a failure.
    pub is_optional: bool,
}

impl RoomInfo {
    pub fn new(scenario: &Scenario, plan: &RoomPlan) -> Self {
        let RoomSettings { seat_count, tick_hz, input_bytes, frame_limit, .. } = plan.settings;
        let class = &scenario.room_classes[plan.arrival.class_index];
        Self {
            arrival: plan.arrival,
            seat_count,
            tick_hz,
            input_bytes,
            frame_limit,
            is_hot: class.hot,
            is_optional: class.optional,
        }
    }
}

/// What a client is entitled to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Player {
        seat: usize,
    },
    /// A second session on the token of `seat`.
    Duplicate {
        seat: usize,
    },
    Spectator,
    /// Holds no valid token for this room, and must get neither a seat nor frames.
    Intruder,
    /// The new player of a seat that the backend has kicked.
    Backfill {
        seat: usize,
    },
    /// A session that starts on the old token of `seat` after its backfill.
    Replaced {
        seat: usize,
    },
}

impl Role {
    pub(crate) fn get_seat(self) -> Option<usize> {
        match self {
            Self::Player { seat } | Self::Duplicate { seat } | Self::Backfill { seat } | Self::Replaced { seat } => {
                Some(seat)
            }
            Self::Spectator | Self::Intruder => None,
        }
    }
}

/// A client. It keeps its identity across reconnects and app restarts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientInfo {
    pub role: Role,
    /// The name of the network profile.
    pub profile: String,
    /// The client violates the protocol (stuck ack, fast clock, resend storm, invalid input), so only safety
    /// criteria apply to it.
    pub is_faulty: bool,
}

/// One confirmed input set. The masks have one bit for each seat; a seat in none of them has an input.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FrameInputs<'a> {
    /// `input_bytes` for each seat, in seat order. The bytes of a missed seat are ignored.
    #[serde(with = "crate::hex_bytes")]
    pub bytes: &'a [u8],
    pub late_mask: u16,
    pub absent_mask: u16,
    pub left_mask: u16,
}

impl<'a> FrameInputs<'a> {
    #[inline]
    pub(crate) fn get_missed_mask(&self) -> u16 {
        self.late_mask | self.absent_mask | self.left_mask
    }

    /// Returns the input of `seat`, or `None` for a missed marker. A truncated set yields an empty input.
    #[inline]
    pub(crate) fn get_input(&self, seat: usize, input_bytes: usize) -> Option<&'a [u8]> {
        let input = self.bytes.get(seat * input_bytes..(seat + 1) * input_bytes).unwrap_or_default();
        (self.get_missed_mask() >> seat & 1 == 0).then_some(input)
    }
}

/// The answer to a room creation request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CreationReply {
    Admitted { room_id: u64 },
    Refused,
}

/// Why a scripted absence takes a client offline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AbsenceKind {
    LinkDown,
    UplinkDown,
    DownlinkDown,
    Suspend,
    AppRestart,
    /// `frame_hitch` or `selective_lag`. The recovery from it does not count in the catch-up metrics.
    Hitch,
}

/// Why the service refused a client for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    SeatExpired,
    SeatLeft,
    /// A newer session took the seat.
    Superseded,
    Other,
    /// The seat was kicked, and perhaps given to another player.
    Kicked,
}

/// Something that a room's backend did or was told.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackendEvent<'a> {
    CommandSent {
        #[serde(with = "crate::hex_bytes")]
        payload: &'a [u8],
    },
    CommandConfirmed {
        frame: u32,
        #[serde(with = "crate::hex_bytes")]
        payload: &'a [u8],
    },
    KickRequested {
        seat: usize,
    },
    KickConfirmed {
        seat: usize,
    },
}

/// Something that one client did or observed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientEvent<'a> {
    /// The service seated the client. `seat` is the one that the service named, `None` for a spectator.
    Joined {
        seat: Option<usize>,
    },
    Refused {
        reason: RefusalReason,
    },
    /// The game submitted its input for `frame`. Record it before the packet that carries it.
    InputSampled {
        frame: u32,
        #[serde(with = "crate::hex_bytes")]
        bytes: &'a [u8],
    },
    /// The client sent another value for its own seat outside the game loop (`changed_resend`, `far_future_frame`).
    InputInjected {
        frame: u32,
        #[serde(with = "crate::hex_bytes")]
        bytes: &'a [u8],
    },
    /// The game simulated `frame` for the first time, after rolling back `rollback_depth` frames. Freezes are derived
    /// from the times of these events. `confirmed_frame_count` is the number of frames that the client had.
    FrameSimulated {
        frame: u32,
        rollback_depth: u32,
        confirmed_frame_count: u32,
    },
    /// A packet held the room's log entry `index`, which may be a frame. Record it before de-duplication.
    EntryReceived {
        index: u32,
        #[serde(with = "crate::hex_bytes")]
        payload: &'a [u8],
    },
    /// The client decoded a confirmed frame from a packet of `source`. Duplicates are allowed.
    FrameReceived {
        frame: u32,
        #[serde(borrow)]
        inputs: FrameInputs<'a>,
        source: SocketAddr,
    },
    /// The client handed a confirmed frame to the game.
    FrameDelivered {
        frame: u32,
        #[serde(borrow)]
        inputs: FrameInputs<'a>,
    },
    /// The hash of the game's own state after `frame`, once `frame` is delivered and any rollback is done.
    StateHashed {
        frame: u32,
        hash: u64,
    },
    /// `PacketSent` as format version 1 stores it. Event files identify a variant by its index.
    #[serde(rename(serialize = "packet_sent"))]
    PacketSentV1 {
        wire_bytes: u32,
        delay_us: Option<u32>,
    },
    /// `PacketReceived` as format version 1 stores it.
    #[serde(rename(serialize = "packet_received"))]
    PacketReceivedV1 {
        wire_bytes: u32,
    },
    /// Absences may overlap; each needs its own `AbsenceEnded`.
    AbsenceStarted {
        kind: AbsenceKind,
    },
    AbsenceEnded,
    /// The app restarted, and the next frame delivered to the game must be `next_frame`.
    Restarted {
        next_frame: u32,
    },
    /// The NAT changed the client's source address.
    Rebound,
    /// The scenario's `client_events[event_index]` selected this client.
    Selected {
        event_index: usize,
    },
    /// The player quit, with or without a goodbye, or the script stopped a duplicate session or an intruder.
    Quit,
    /// The client was told that the match is over after `frame_count` frames, and has delivered all it will.
    MatchEnded {
        frame_count: u32,
    },
    /// The client ended the match with an explicit error, such as a timeout.
    Aborted,
    /// A stalled load generator delivered a datagram only now, `lateness_us` later than its `PacketSent` said.
    PacketDelayed {
        lateness_us: u64,
    },
    /// The client sent a datagram of `wire_bytes`, IP and UDP headers included. The link delivers it after
    /// `delay_us`, or drops it if that is `None`.
    PacketSent {
        wire_bytes: u32,
        delay_us: Option<u32>,
        destination: SocketAddr,
    },
    /// The client got a datagram that entered its emulated downlink `delay_us` ago. Record it before its content.
    PacketReceived {
        wire_bytes: u32,
        delay_us: u32,
    },
    /// The emulated downlink dropped a datagram.
    DownlinkDropped,
    /// The emulated downlink delays a datagram by `added_us` more than the previous one. Record it if that exceeds
    /// [`MAX_UNRECORDED_JITTER_US`](crate::MAX_UNRECORDED_JITTER_US).
    DownlinkHeld {
        added_us: u32,
    },
    /// The session took the server at `address` for the room's leader.
    LeaderChanged {
        address: SocketAddr,
    },
    /// A packet showed that the server has sent the first `length` entries, of which the client lacks earlier ones.
    GapDetected {
        length: u32,
    },
    /// The game continues from a snapshot, without the frames before `next_frame`.
    SnapshotRestored {
        next_frame: u32,
    },
    /// The game sent a command, whose payload is unique in the room.
    CommandSent {
        #[serde(with = "crate::hex_bytes")]
        payload: &'a [u8],
    },
    /// The next `FrameDelivered` carries this command. `seat` is `None` for the backend.
    CommandDelivered {
        seat: Option<usize>,
        #[serde(with = "crate::hex_bytes")]
        payload: &'a [u8],
    },
}

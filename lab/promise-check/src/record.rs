//! What clients and the HTTP API observed in one case. All times are on the clock of [`get_now_us`].

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use framelog_client::{FrameInputs, SeatInput};
use serde::{Deserialize, Serialize};

pub const SEAT_COUNT: usize = 4;
pub const TICK_HZ: u64 = 60;
/// The seat that follows the room's [`Behavior`]. The other seats play normally.
pub const SCRIPTED_SEAT: usize = 3;

/// A commit can take under a millisecond, so the rules that order an input and a fault need microseconds.
pub fn get_now_us() -> u64 {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    START_TIME.elapsed().as_micros() as u64
}

pub fn get_now_ms() -> u64 {
    get_now_us() / 1000
}

pub fn sleep_ms(duration_ms: u64) {
    std::thread::sleep(Duration::from_millis(duration_ms));
}

/// For each seat, its bytes or the reason code of its missed marker.
pub type Inputs = Vec<Result<Vec<u8>, u8>>;

pub fn copy_inputs(inputs: FrameInputs<'_>) -> Inputs {
    let copy_input = |input| match input {
        SeatInput::Input(bytes) => Ok(Vec::from(bytes)),
        SeatInput::Missed(reason) => Err(reason as u8),
    };
    inputs.iter().map(copy_input).collect()
}

/// The game: its state is a hash of all inputs.
pub fn advance_state(state: u64, inputs: &Inputs) -> u64 {
    let mut hasher = DefaultHasher::new();
    (state, inputs).hash(&mut hasher);
    hasher.finish()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub enum Behavior {
    #[default]
    Normal,
    /// Drops all datagrams for `duration_ms`, and returns from a new port.
    Absent {
        duration_ms: u64,
    },
    /// A second session starts with the same token.
    DuplicateSession,
    /// Reports a wrong checksum for the last frame only.
    WrongChecksum,
    NoChecksums,
    NeverJoins,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub enum Outcome {
    #[default]
    Running,
    Ended,
    SeatExpired,
    Superseded,
    Failed(String),
}

#[derive(Clone, Serialize)]
pub struct ConfirmedFrame {
    pub frame: u32,
    pub inputs: Inputs,
    pub state: u64,
}

#[derive(Clone, Default, Serialize)]
pub struct ClientRecord {
    /// `None` for a spectator.
    pub seat: Option<usize>,
    pub behavior: Behavior,
    pub joined_ms: Option<u64>,
    /// By frame, when each input was sampled in microseconds, and its bytes.
    pub sent_inputs: BTreeMap<u32, (u64, Vec<u8>)>,
    /// Each distinct log index and payload, before the client's de-duplication.
    pub entries: BTreeSet<(u32, Vec<u8>)>,
    /// By frame, the time in microseconds and the source of its first receipt.
    pub receipts: BTreeMap<u32, (u64, IpAddr)>,
    /// In the order in which the game got them.
    pub frames: Vec<ConfirmedFrame>,
    /// From the last datagram sent before an absence to the first one after it.
    pub absence_ms: Option<Range<u64>>,
    pub max_prediction_frames: u32,
    pub last_frame_checksum: Option<u64>,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MatchResult {
    pub last_frame: Option<u32>,
    pub history_hash: String,
    pub checksum_agreement: String,
    pub last_agreed_frame: Option<u32>,
    pub differing_seats: Vec<usize>,
    pub silent_seats: Vec<usize>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ApiCall {
    pub path: String,
    pub server_id: u8,
    pub time_ms: Range<u64>,
    /// `None` after a transport error.
    pub status: Option<u16>,
    pub error_body: String,
    /// No fault targeted the server during the call.
    pub is_server_healthy: bool,
}

#[derive(Default, Serialize)]
pub struct RoomRecord {
    pub index: usize,
    pub behavior: Behavior,
    pub frame_limit: u32,
    /// The distinct answers to the room's idempotency key.
    pub room_ids: BTreeSet<String>,
    pub results: BTreeSet<MatchResult>,
    /// A replay that cannot be decoded has no frames.
    pub replays: BTreeSet<Vec<Inputs>>,
    /// The result and the replay were served after the last fault.
    pub is_retained: bool,
    pub calls: Vec<ApiCall>,
    pub clients: Vec<ClientRecord>,
    /// When the thread of the room's clients did not run.
    pub harness_stalls_ms: Vec<Range<u64>>,
}

#[derive(Default, Serialize)]
pub struct FaultRecord {
    /// When no majority was running and connected.
    pub pauses_us: Vec<Range<u64>>,
    /// When one server was cut off from all others.
    pub isolations_us: Vec<(IpAddr, Range<u64>)>,
    /// Unplanned exits, failed drains and servers that did not become ready.
    pub server_errors: Vec<String>,
}

#[derive(Default, Serialize)]
pub struct FeedRecord {
    /// By room id, the distinct results that the feed has returned.
    pub results: BTreeMap<String, BTreeSet<MatchResult>>,
    pub lost_room_ids: BTreeSet<String>,
    pub has_gap: bool,
    pub calls: Vec<ApiCall>,
}

#[derive(Default, Serialize)]
pub struct Record {
    pub rooms: Vec<RoomRecord>,
    pub feed: FeedRecord,
    pub faults: FaultRecord,
}

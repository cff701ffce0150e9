//! The entries of a room's log. Everything that a client can observe is one of these.
//!
//! A frame entry holds only what differs from the frame before, so entries must be decoded in order by a
//! [`History`](crate::History).

use arrayvec::ArrayVec;

use crate::action::{read_bounded, read_text};
use crate::report::read_player_ids;
use crate::{
    Action, DecodeError, LeaderPreference, MAX_COMMAND_BYTES, MAX_METADATA_BYTES, MAX_SEAT_COUNT, Reader, RoomSettings,
    SeatSet, SessionId, Writer,
};

// The first varint of a frame is odd; that of every other entry is one of these even tags.
const CREATED: u32 = 0;
const CLAIMED: u32 = 2;
const STARTED: u32 = 4;
const LEFT: u32 = 6;
const EXPIRED: u32 = 8;
const DESYNC: u32 = 10;
const ENDED: u32 = 12;
const FINISHED: u32 = 16;
const STOPPED: u32 = 18;
const ACTION: u32 = 20;
const BACKEND_COMMAND: u32 = 22;
const KICKED: u32 = 24;
const REOPENED: u32 = 26;

/// The first byte of an [`Entry::Internal`]. The rest of its payload is opaque.
pub const INTERNAL_ENTRY_TAG: u8 = 14;
/// Set in a creation's encoded group count if a leader preference follows the groups.
const LEADER_PREFERENCE_FLAG: u8 = 0x80;
/// The same for metadata, which comes last.
const METADATA_FLAG: u8 = 0x40;

pub const MAX_NAMESPACE_BYTES: usize = 32;

/// The content of entry 0.
#[derive(Clone, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Creation {
    pub settings: RoomSettings,
    /// A digest of the creation request's idempotency key.
    pub idempotency_hash: u128,
    /// The seats of each token. The groups are disjoint and cover all seats.
    pub seat_groups: ArrayVec<SeatSet, MAX_SEAT_COUNT>,
    /// Only the log stores it: it is no part of what an idempotency key is bound to.
    #[serde(skip)]
    pub leader_preference: Option<Box<LeaderPreference>>,
    /// The backend's text for the clients, of at most [`MAX_METADATA_BYTES`].
    pub metadata: Box<str>,
    /// The backend's id for the first player of each seat, or none. A snapshot lacks them, as those of shipped clients do.
    pub players: Vec<Box<str>>,
    /// That of the API key, or empty. A snapshot lacks it too, and `idempotency_hash` covers it.
    #[serde(skip)]
    pub namespace: Box<str>,
}

impl Creation {
    /// Returns a creation with one token per seat.
    pub fn new(settings: RoomSettings, idempotency_hash: u128) -> Self {
        Self {
            settings,
            idempotency_hash,
            seat_groups: (0..settings.seat_count).map(SeatSet::from_seat).collect(),
            leader_preference: None,
            metadata: Box::default(),
            players: Vec::new(),
            namespace: Box::default(),
        }
    }

    /// Returns whether `seat_groups` are not empty, disjoint, and cover all seats.
    pub fn has_valid_seat_groups(&self) -> bool {
        let groups = &self.seat_groups;
        groups.iter().all(|group| !group.is_empty())
            && groups.iter().map(|group| group.len()).sum::<usize>() == self.settings.seat_count
            && groups.iter().fold(0, |bits, group| bits | group.0) == SeatSet::from_count(self.settings.seat_count).0
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.encode_with_suffix(&self.players, &self.namespace, writer);
    }

    pub(crate) fn encode_with_suffix(&self, players: &[Box<str>], namespace: &str, writer: &mut impl Writer) {
        let (mut player_ids, mut suffix) = (Vec::new(), Vec::new());
        players.iter().for_each(|player_id| player_ids.write_prefixed(player_id.as_bytes()));
        if !players.is_empty() || !namespace.is_empty() {
            suffix.write_prefixed(&player_ids);
        }
        if !namespace.is_empty() {
            suffix.write_prefixed(namespace.as_bytes());
        }
        self.settings.encode_with_suffix(&suffix, writer);
        writer.write_bytes(&self.idempotency_hash.to_le_bytes());
        let flag = if self.leader_preference.is_some() { LEADER_PREFERENCE_FLAG } else { 0 };
        writer.write_u8(self.seat_groups.len() as u8 | flag | if self.metadata.is_empty() { 0 } else { METADATA_FLAG });
        self.seat_groups.iter().for_each(|group| writer.write_u16(group.0));
        self.leader_preference.iter().for_each(|preference| preference.encode(writer));
        if !self.metadata.is_empty() {
            writer.write_prefixed(self.metadata.as_bytes());
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (settings, suffix) = RoomSettings::decode_with_suffix(reader)?;
        let idempotency_hash = u128::from_le_bytes(reader.read_array()?);
        let mut creation = Self { seat_groups: ArrayVec::new(), ..Self::new(settings, idempotency_hash) };
        let suffix = &mut Reader::new(suffix);
        if !suffix.is_empty() {
            creation.players = read_player_ids(&mut Reader::new(suffix.read_prefixed()?))?;
        }
        if !suffix.is_empty() {
            creation.namespace = read_text(suffix, MAX_NAMESPACE_BYTES, "namespace")?.into();
        }
        let count_field = reader.read_u8()?;
        for _ in 0..count_field & !(LEADER_PREFERENCE_FLAG | METADATA_FLAG) {
            let group = SeatSet(reader.read_u16()?);
            creation.seat_groups.try_push(group).map_err(|_| DecodeError::Invalid("seat group count"))?;
        }
        if count_field & LEADER_PREFERENCE_FLAG != 0 {
            creation.leader_preference = Some(Box::new(LeaderPreference::decode(reader)?));
        }
        if count_field & METADATA_FLAG != 0 {
            creation.metadata = read_text(reader, MAX_METADATA_BYTES, "metadata")?.into();
        }
        creation.has_valid_seat_groups().then_some(creation).ok_or(DecodeError::Invalid("seat groups"))
    }
}

/// What one seat's slot in a frame holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotKind {
    Input,
    /// The player is heard, but this input did not arrive in time.
    Late,
    /// The player is not heard. These frames count toward the seat's expiry.
    Absent,
    /// The player left, or the seat expired.
    Left,
}

/// The [`SlotKind`] of each seat, two bits each. The default is `Input` everywhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct SlotKinds(u32);

impl SlotKinds {
    #[inline]
    pub fn get(self, seat: usize) -> SlotKind {
        [SlotKind::Input, SlotKind::Late, SlotKind::Absent, SlotKind::Left][(self.0 >> (2 * seat) & 3) as usize]
    }

    #[inline]
    pub fn set(&mut self, seat: usize, kind: SlotKind) {
        self.0 = self.0 & !(3 << (2 * seat)) | (kind as u32) << (2 * seat);
    }
}

/// One frame, as its difference from the frame before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameDelta<'a> {
    /// `None` if the kinds are those of the frame before.
    pub kinds: Option<SlotKinds>,
    /// The seats whose input differs from their latest earlier input, which is all zeros at first.
    pub changed_seats: SeatSet,
    /// The inputs of `changed_seats`, in seat order. If it is shorter than these inputs, it holds their byte differences;
    /// see [`History::compress_inputs`](crate::History::compress_inputs).
    pub changed_inputs: &'a [u8],
}

impl<'a> FrameDelta<'a> {
    /// Returns `None` if `payload` is another entry than a frame: only a frame's header is odd.
    #[inline(always)]
    pub(crate) fn decode(payload: &'a [u8]) -> Option<Result<Self, DecodeError>> {
        (payload.first()? & 1 == 1).then(
            #[inline(always)]
            || {
                let reader = &mut Reader::new(payload);
                let header: u32 = reader.read_varint()?;
                Ok(Self {
                    kinds: if header & 2 == 0 { None } else { Some(SlotKinds(reader.read_varint()?)) },
                    changed_seats: SeatSet(
                        u16::try_from(header >> 2).map_err(|_| DecodeError::Invalid("changed seats"))?,
                    ),
                    changed_inputs: reader.read_remaining(),
                })
            },
        )
    }
}

/// A frame for which the players' state checksums differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Desync {
    pub frame: u32,
    /// The seats outside the largest agreeing group; all reporting seats if no group is the largest.
    pub minority: SeatSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum EndReason {
    /// The match reached `frame_limit`.
    FrameLimit,
    /// The room API ended it.
    Requested,
    /// Every seat was closed.
    Abandoned,
    /// More than half of the players submitted an outcome.
    Completed,
    /// A creation started the room and did not register it, so it never had tokens.
    Discarded,
}

impl EndReason {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let reasons = [Self::FrameLimit, Self::Requested, Self::Abandoned, Self::Completed, Self::Discarded];
        reasons.get(usize::from(reader.read_u8()?)).copied().ok_or(DecodeError::Invalid("end reason"))
    }
}

/// The content of a room's last entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct End {
    pub reason: EndReason,
    /// The newest frame for which two or more players reported the same checksum and none another.
    pub last_agreed_frame: Option<u32>,
    /// The seats whose checksums of the last frame were compared. Logs of wire version 1 have none.
    pub reporting_seats: SeatSet,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry<'a> {
    /// An entry of the replication layer. It may also follow `Ended`.
    Internal,
    Created(Creation),
    /// `session_id` now holds `seats`. The session that held them before is refused from here on.
    Claimed {
        seats: SeatSet,
        session_id: SessionId,
    },
    /// Frames follow, from frame 0.
    Started,
    Frame(FrameDelta<'a>),
    Left {
        seats: SeatSet,
    },
    Expired {
        seats: SeatSet,
    },
    Kicked {
        seats: SeatSet,
    },
    /// The closed `seats` are unclaimed again, and only a token of their next generation opens them.
    Reopened {
        seats: SeatSet,
    },
    /// An action of the session that holds `seats`. A command belongs to the next frame.
    Action {
        seats: SeatSet,
        action: Action<'a>,
    },
    /// A command for the next frame. `id` identifies the repetitions of its request.
    BackendCommand {
        id: u64,
        payload: &'a [u8],
    },
    Desync(Desync),
    /// No frame follows. The players report their checksums of the last frame, which `Ended` then sums up.
    Stopped(EndReason),
    Ended(End),
    /// The game of `seats` has had the last frame, so their token opens no new session. It only follows `Ended`.
    Finished {
        seats: SeatSet,
    },
}

impl<'a> Entry<'a> {
    /// Returns whether `payload` has the tag of [`Entry::Ended`], without decoding the rest.
    #[inline]
    pub fn is_end(payload: &[u8]) -> bool {
        Reader::new(payload).read_varint() == Ok(ENDED)
    }

    #[inline]
    pub fn is_frame(payload: &[u8]) -> bool {
        payload.first().is_some_and(|header| header & 1 == 1)
    }

    /// Returns whether `payload` is a frame whose slot kinds are those of the frame before it.
    #[inline]
    pub fn is_frame_with_same_kinds(payload: &[u8]) -> bool {
        payload.first().is_some_and(|header| header & 3 == 1)
    }

    /// Writes the entry's payload.
    #[inline]
    pub fn encode(&self, writer: &mut impl Writer) {
        match self {
            Self::Internal => writer.write_u8(INTERNAL_ENTRY_TAG),
            Self::Frame(delta) => {
                writer.write_varint(u32::from(delta.changed_seats.0) << 2 | u32::from(delta.kinds.is_some()) << 1 | 1);
                if let Some(kinds) = delta.kinds {
                    writer.write_varint(kinds.0);
                }
                writer.write_bytes(delta.changed_inputs);
            }
            Self::Created(creation) => {
                writer.write_varint(CREATED);
                creation.encode(writer);
            }
            Self::Claimed { seats, session_id } => {
                writer.write_varint(CLAIMED);
                writer.write_u16(seats.0);
                writer.write_u64(session_id.0);
            }
            Self::Started => writer.write_varint(STARTED),
            Self::Left { seats } => {
                writer.write_varint(LEFT);
                writer.write_u16(seats.0);
            }
            Self::Expired { seats } => {
                writer.write_varint(EXPIRED);
                writer.write_u16(seats.0);
            }
            Self::Finished { seats } => {
                writer.write_varint(FINISHED);
                writer.write_u16(seats.0);
            }
            Self::Kicked { seats } => {
                writer.write_varint(KICKED);
                writer.write_u16(seats.0);
            }
            Self::Reopened { seats } => {
                writer.write_varint(REOPENED);
                writer.write_u16(seats.0);
            }
            Self::Action { seats, action } => {
                writer.write_varint(ACTION);
                writer.write_u16(seats.0);
                action.encode(writer);
            }
            Self::BackendCommand { id, payload } => {
                writer.write_varint(BACKEND_COMMAND);
                writer.write_u64(*id);
                writer.write_prefixed(payload);
            }
            Self::Desync(desync) => {
                writer.write_varint(DESYNC);
                writer.write_varint(desync.frame);
                writer.write_u16(desync.minority.0);
            }
            Self::Stopped(reason) => {
                writer.write_varint(STOPPED);
                writer.write_u8(*reason as u8);
            }
            Self::Ended(end) => {
                writer.write_varint(ENDED);
                writer.write_u8(end.reason as u8);
                writer.write_varint(end.last_agreed_frame.map_or(0, |frame| frame + 1));
                if !end.reporting_seats.is_empty() {
                    writer.write_u16(end.reporting_seats.0);
                }
            }
        }
    }

    #[inline]
    pub fn decode(payload: &'a [u8]) -> Result<Self, DecodeError> {
        match FrameDelta::decode(payload) {
            Some(delta) => delta.map(Self::Frame),
            None => Self::decode_event(payload),
        }
    }

    /// Decodes an entry that is not a frame.
    fn decode_event(payload: &'a [u8]) -> Result<Self, DecodeError> {
        if payload.first().is_none_or(|tag| *tag == INTERNAL_ENTRY_TAG) {
            return Ok(Self::Internal);
        }
        let reader = &mut Reader::new(payload);
        let entry = match reader.read_varint::<u32>()? {
            CREATED => Self::Created(Creation::decode(reader)?),
            CLAIMED => Self::Claimed { seats: SeatSet(reader.read_u16()?), session_id: SessionId(reader.read_u64()?) },
            STARTED => Self::Started,
            LEFT => Self::Left { seats: SeatSet(reader.read_u16()?) },
            EXPIRED => Self::Expired { seats: SeatSet(reader.read_u16()?) },
            FINISHED => Self::Finished { seats: SeatSet(reader.read_u16()?) },
            KICKED => Self::Kicked { seats: SeatSet(reader.read_u16()?) },
            REOPENED => Self::Reopened { seats: SeatSet(reader.read_u16()?) },
            ACTION => Self::Action { seats: SeatSet(reader.read_u16()?), action: Action::decode(reader)? },
            BACKEND_COMMAND => Self::BackendCommand {
                id: reader.read_u64()?,
                payload: read_bounded(reader, MAX_COMMAND_BYTES, "command size")?,
            },
            DESYNC => Self::Desync(Desync { frame: reader.read_varint()?, minority: SeatSet(reader.read_u16()?) }),
            STOPPED => Self::Stopped(EndReason::decode(reader)?),
            ENDED => Self::Ended(End {
                reason: EndReason::decode(reader)?,
                last_agreed_frame: reader.read_varint::<u32>()?.checked_sub(1),
                reporting_seats: SeatSet(reader.read_if(!reader.is_empty(), Reader::read_u16)?.unwrap_or(0)),
            }),
            _ => return Err(DecodeError::Invalid("entry tag")),
        };
        reader.is_empty().then_some(entry).ok_or(DecodeError::Invalid("entry length"))
    }
}

/// Iterates over the payloads in a stream of length-prefixed entries. It ends after the first error.
#[inline]
pub fn split_entries(stream: &[u8]) -> impl Iterator<Item = Result<&[u8], DecodeError>> {
    let mut reader = Reader::new(stream);
    std::iter::from_fn(move || {
        (!reader.is_empty()).then(|| reader.read_prefixed().inspect_err(|_| reader = Reader::new(&[])))
    })
}

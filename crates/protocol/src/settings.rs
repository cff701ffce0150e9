//! The parameters of a room, fixed at its creation, and their limits.

use crate::{DecodeError, FeatureSet, Member, Reader, ServerId, Writer, Zone};

pub const MAX_SEAT_COUNT: usize = 16;
pub const MAX_TICK_HZ: u32 = 120;
/// Below this tick rate, a pair of frames lasts so long that a client would send a message in between.
pub const MIN_PAIRED_TICK_HZ: u32 = 50;
pub const MAX_INPUT_BYTES: usize = 128;
/// The limit on `seat_count * input_bytes`, which lets one frame fit one datagram.
pub const MAX_FRAME_INPUT_BYTES: usize = 1024;
pub const MAX_JOIN_TIMEOUT_MS: u32 = 600_000;
pub const DEFAULT_JOIN_TIMEOUT_MS: u32 = 30_000;
/// The longest match. Every replica keeps the whole history in memory.
pub const MAX_MATCH_DURATION_S: u32 = 4 * 3600;
/// The default of `reconnect_window_ms`. Stored logs depend on it.
pub const RECONNECT_WINDOW_MS: u32 = 20_000;
/// At 1 Hz a player counts as absent only after 2.5 s.
pub const MIN_RECONNECT_WINDOW_MS: u32 = 3000;
pub const MAX_RECONNECT_WINDOW_MS: u32 = 600_000;
/// The messages that create a room carry its metadata, and must fit one datagram.
pub const MAX_METADATA_BYTES: usize = 256;
/// Set in the encoded `seat_count` if a length-prefixed block of further settings follows. A decoder skips what it does
/// not know at the end of that block.
const EXTENSION_FLAG: usize = 0x40;
/// How long after the last frame a leader waits for its checksums. It is half of the room API's timeout for an end.
pub const FINAL_CHECKSUM_TIMEOUT_US: u64 = 1_500_000;
/// The default and the limit of `max_wait_ms`. A tick, this wait and a failover take under 300 ms together.
pub const MAX_WAIT_MS: u32 = 200;
/// Set in the encoded `seat_count` if `max_wait_ms` is encoded, which release 0.1.0 never does.
const MAX_WAIT_FLAG: usize = 0x20;
/// The `max_wait_ms` of an encoding without that flag. Stored logs depend on it.
const IMPLIED_MAX_WAIT_MS: u32 = 200;

/// The parameters of a room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[non_exhaustive]
pub struct RoomSettings {
    pub seat_count: usize,
    pub tick_hz: u32,
    /// The exact size of one seat's input.
    pub input_bytes: usize,
    /// How long after creation the match starts without the players who have not joined.
    pub join_timeout_ms: u32,
    /// The match ends after this many frames, unless it is ended earlier.
    pub frame_limit: u32,
    /// The longest time after its due time for which a frame waits for a late input.
    pub max_wait_ms: u32,
    /// With 2, frames are due in pairs. That halves the datagrams, and is off by default because it deepens the mean
    /// rollback by about a frame. Use it where a match's cost matters more. See
    /// `journal/performance/frames-in-pairs.md`.
    pub frames_per_datagram: u32,
    /// How long a seat is kept for a player who is not heard, counted in confirmed frames.
    pub reconnect_window_ms: u32,
    /// The features that the room uses. A client that lacks one is refused.
    pub features: FeatureSet,
}

/// A setting outside its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field} must be between {minimum} and {maximum}, but is {value}")]
pub struct SettingsError {
    pub field: &'static str,
    pub value: u64,
    pub minimum: u64,
    pub maximum: u64,
}

impl RoomSettings {
    /// Returns settings whose other fields have the room API's defaults.
    pub const fn new(seat_count: usize, tick_hz: u32, input_bytes: usize) -> Self {
        Self {
            seat_count,
            tick_hz,
            input_bytes,
            join_timeout_ms: DEFAULT_JOIN_TIMEOUT_MS,
            frame_limit: MAX_MATCH_DURATION_S.saturating_mul(tick_hz),
            max_wait_ms: MAX_WAIT_MS,
            frames_per_datagram: 1,
            reconnect_window_ms: RECONNECT_WINDOW_MS,
            features: FeatureSet::EMPTY,
        }
    }

    pub const fn with_seat_count(self, seat_count: usize) -> Self {
        Self { seat_count, ..self }
    }

    pub const fn with_tick_hz(self, tick_hz: u32) -> Self {
        Self { tick_hz, ..self }
    }

    pub const fn with_input_bytes(self, input_bytes: usize) -> Self {
        Self { input_bytes, ..self }
    }

    pub const fn with_join_timeout_ms(self, join_timeout_ms: u32) -> Self {
        Self { join_timeout_ms, ..self }
    }

    pub const fn with_frame_limit(self, frame_limit: u32) -> Self {
        Self { frame_limit, ..self }
    }

    pub const fn with_frames_per_datagram(self, frames_per_datagram: u32) -> Self {
        Self { frames_per_datagram, ..self }
    }

    pub const fn with_max_wait_ms(self, max_wait_ms: u32) -> Self {
        Self { max_wait_ms, ..self }
    }

    pub const fn with_reconnect_window_ms(self, reconnect_window_ms: u32) -> Self {
        Self { reconnect_window_ms, ..self }
    }

    pub const fn with_features(self, features: FeatureSet) -> Self {
        Self { features, ..self }
    }

    #[inline]
    pub fn get_reconnect_window_us(&self) -> u64 {
        u64::from(self.reconnect_window_ms) * 1000
    }

    pub fn validate(&self) -> Result<(), SettingsError> {
        let check_bounds = |field, value, minimum, maximum| match (minimum..=maximum).contains(&value) {
            true => Ok(()),
            false => Err(SettingsError { field, value, minimum, maximum }),
        };
        let check_range = |field, value, maximum| check_bounds(field, value, 1, maximum);
        let window_ms = self.reconnect_window_ms.into();
        check_bounds("reconnect_window_ms", window_ms, MIN_RECONNECT_WINDOW_MS.into(), MAX_RECONNECT_WINDOW_MS.into())?;
        check_range("seat_count", self.seat_count as u64, MAX_SEAT_COUNT as u64)?;
        check_range("tick_hz", self.tick_hz.into(), MAX_TICK_HZ.into())?;
        let max_input_bytes = MAX_INPUT_BYTES.min(MAX_FRAME_INPUT_BYTES / self.seat_count);
        check_range("input_bytes", self.input_bytes as u64, max_input_bytes as u64)?;
        check_range("join_timeout_ms", self.join_timeout_ms.into(), MAX_JOIN_TIMEOUT_MS.into())?;
        check_range(
            "frames_per_datagram",
            self.frames_per_datagram.into(),
            if self.tick_hz >= MIN_PAIRED_TICK_HZ { 2 } else { 1 },
        )?;
        check_range("max_wait_ms", self.max_wait_ms.into(), MAX_WAIT_MS.into())?;
        check_range("frame_limit", self.frame_limit.into(), (MAX_MATCH_DURATION_S * self.tick_hz).into())
    }

    /// Returns the room time at which `frame` is due. Frame 0 is due at room time 0.
    #[inline]
    pub fn get_frame_time_us(&self, frame: u32) -> u64 {
        u64::from(frame) * 1_000_000 / u64::from(self.tick_hz)
    }

    /// Returns the time between two of a player's datagrams, and so between two moments at which frames are due.
    #[inline]
    pub fn get_round_us(&self) -> u64 {
        self.get_frame_time_us(self.frames_per_datagram)
    }

    /// Returns the number of whole frames in `duration_us`.
    #[inline]
    pub fn count_frames(&self, duration_us: u64) -> u32 {
        u32::try_from(duration_us.saturating_mul(self.tick_hz.into()) / 1_000_000).unwrap_or(u32::MAX)
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.encode_with_suffix(&[], writer);
    }

    /// Puts `suffix` at the end of the block of further settings, where shipped clients skip it.
    pub(crate) fn encode_with_suffix(&self, suffix: &[u8], writer: &mut impl Writer) {
        let has_max_wait = self.max_wait_ms != IMPLIED_MAX_WAIT_MS;
        let has_extension = self.frames_per_datagram != 1
            || self.reconnect_window_ms != RECONNECT_WINDOW_MS
            || self.features != FeatureSet::EMPTY
            || !suffix.is_empty();
        let flags = [(true, self.seat_count), (has_max_wait, MAX_WAIT_FLAG), (has_extension, EXTENSION_FLAG)];
        writer.write_flags(flags.map(|(is_set, bits)| (is_set, bits as u32)));
        writer.write_varint(self.tick_hz);
        writer.write_varint(self.input_bytes as u64);
        writer.write_varint(self.join_timeout_ms);
        writer.write_varint(self.frame_limit);
        if has_max_wait {
            writer.write_varint(self.max_wait_ms);
        }
        if has_extension {
            let mut extension = Vec::new();
            extension.write_varint(self.features.0);
            extension.write_varint(self.reconnect_window_ms);
            if self.frames_per_datagram != 1 || !suffix.is_empty() {
                extension.write_varint(self.frames_per_datagram);
            }
            extension.write_bytes(suffix);
            writer.write_prefixed(&extension);
        }
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self::decode_with_suffix(reader)?.0)
    }

    pub(crate) fn decode_with_suffix<'a>(reader: &mut Reader<'a>) -> Result<(Self, &'a [u8]), DecodeError> {
        let mut suffix = &[][..];
        let first_field: usize = reader.read_varint()?;
        let mut settings = Self {
            seat_count: first_field & !(MAX_WAIT_FLAG | EXTENSION_FLAG),
            tick_hz: reader.read_varint()?,
            input_bytes: reader.read_varint()?,
            join_timeout_ms: reader.read_varint()?,
            frame_limit: reader.read_varint()?,
            max_wait_ms: if first_field & MAX_WAIT_FLAG == 0 { IMPLIED_MAX_WAIT_MS } else { reader.read_varint()? },
            frames_per_datagram: 1,
            reconnect_window_ms: RECONNECT_WINDOW_MS,
            features: FeatureSet::EMPTY,
        };
        if first_field & EXTENSION_FLAG != 0 {
            let mut extension = Reader::new(reader.read_prefixed()?);
            settings.features = FeatureSet(extension.read_varint()?);
            settings.reconnect_window_ms = extension.read_varint()?;
            settings.frames_per_datagram = extension.read_if(!extension.is_empty(), Reader::read_varint)?.unwrap_or(1);
            suffix = extension.read_remaining();
        }
        settings.validate().map_err(|error| DecodeError::Invalid(error.field))?;
        Ok((settings, suffix))
    }
}

/// Where a room's leader should be, while a healthy node there has capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum LeaderPreference {
    Zone(Zone),
    Server(ServerId),
}

impl LeaderPreference {
    pub fn matches_member(&self, member: &Member) -> bool {
        match self {
            Self::Zone(zone) => member.zone == *zone,
            Self::Server(server_id) => member.id.node_id.server_id == *server_id,
        }
    }

    pub(crate) fn encode(&self, writer: &mut impl Writer) {
        writer.write_bool(matches!(self, Self::Server(_)));
        match self {
            Self::Zone(zone) => writer.write_prefixed(zone.as_bytes()),
            Self::Server(server_id) => writer.write_varint(server_id.0),
        }
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if reader.read_bool()? {
            return Ok(Self::Server(ServerId(reader.read_varint()?)));
        }
        let zone = str::from_utf8(reader.read_prefixed()?).ok().and_then(|name| Zone::from(name).ok());
        zone.map(Self::Zone).ok_or(DecodeError::Invalid("preferred zone"))
    }
}

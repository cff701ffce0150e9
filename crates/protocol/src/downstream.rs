//! The message from a replica to a client: its status, time feedback, and a span of committed entries.
//!
//! Spans follow each other without waiting for acknowledgements, and may overlap. A client applies a span only if it
//! starts at or before its own length and its hash matches the client's own chain. It keeps a later one, and reports
//! the gap.

mod compact;
mod steady;

pub use self::compact::StreamBuffer;
use crate::codec::combine_flags;
use crate::{AddressList, DecodeError, MAX_MESSAGE_BYTES, Reader, Writer};

// Bit 0, or the next two together, mark a message of the form of `steady` or `compact`, which has no other flags.
const IS_LEADER: u32 = 1 << 1;
const HAS_LIVE_LEADER: u32 = 1 << 2;
const IS_SEATED: u32 = 1 << 3;
const HAS_TIMING: u32 = 1 << 4;
const HAS_ENTRIES: u32 = 1 << 5;
const HAS_CHECKSUM_ACKNOWLEDGEMENT: u32 = 1 << 6;
const HAS_UPSTREAM_LOSS: u32 = 1 << 7;
const HAS_REPLICAS: u32 = 1 << 8;
const HAS_PATH_CHALLENGE: u32 = 1 << 9;
/// Only servers of earlier releases set it. Its field is skipped.
const HAS_PREFIX_REQUEST: u32 = 1 << 10;
const HAS_REFUSAL: u32 = 1 << 11;
const HAS_UNAVAILABLE_TIME: u32 = 1 << 12;
const HAS_EPOCH: u32 = 1 << 13;
const IS_THROTTLED: u32 = 1 << 14;
const HAS_RECEIPT: u32 = 1 << 15;
// Bits 16 to 18 must stay clear, because shipped clients act on them.
const HAS_TRANSFER: u32 = 1 << 20;
const DECLINES_COPIES: u32 = 1 << 21;
/// Three bits hold the base-2 logarithm of `frames_per_datagram`.
const GROUP_EXPONENT_SHIFT: u32 = 22;
const GROUP_EXPONENT_MASK: u32 = 0b111;
const STEADY_FIELD_FLAGS: u32 = HAS_TIMING | HAS_ENTRIES | HAS_RECEIPT;
const COMPACT_FIELD_FLAGS: u32 = STEADY_FIELD_FLAGS | HAS_CHECKSUM_ACKNOWLEDGEMENT | HAS_UPSTREAM_LOSS;

const ROOM_TIME_UNIT_US: i64 = 32;
const HOLD_TIME_UNIT_US: u64 = 256;

/// A final answer: this session will not play or watch this room. It follows from a committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    #[error("the seat expired after the room's reconnect window without contact")]
    SeatExpired,
    #[error("the player left the seat")]
    SeatLeft,
    #[error("a newer session uses the same token")]
    Superseded,
    #[error("the room has ended")]
    RoomEnded,
    #[error("the token has reached its limit of sessions, or the servers have no capacity for another spectator")]
    TooManySessions,
    #[error("the player was kicked from the seat")]
    Kicked,
    #[error("the seat was given to another player")]
    Replaced,
    #[error("the room requires a feature that this client does not support")]
    UnsupportedFeature,
    /// Only a [`HelloReply`](crate::HelloReply) carries it.
    #[error("the match is lost: the disks of its servers lack the frames that it needs to continue")]
    RoomLost,
}

impl Refusal {
    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let refusals = [
            Self::SeatExpired,
            Self::SeatLeft,
            Self::Superseded,
            Self::RoomEnded,
            Self::TooManySessions,
            Self::Kicked,
            Self::Replaced,
            Self::UnsupportedFeature,
        ];
        refusals.get(usize::from(reader.read_u8()?)).copied().ok_or(DecodeError::Invalid("refusal"))
    }
}

/// The sender's part in the room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReplicaRole {
    Leader,
    /// It hears a live leader, which is the first address of its replica list.
    Follower,
    /// It knows no live leader: an election or a recovery is under way, or a majority is missing.
    #[default]
    Leaderless,
}

/// When one upstream datagram arrived, on the room's clock, on which frame `f` is due at `f / tick_hz`.
///
/// The datagram's send time minus `arrival_room_time_us` is the client-clock origin at which inputs sent on schedule
/// would have arrived exactly when due. The sample does not depend on the client's own pacing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// The low 16 bits of the newest upstream sequence number received on this connection.
    pub echoed_sequence: u16,
    /// Changes when the schedule is rebased after a pause, which invalidates earlier samples.
    /// A successor inherits it.
    pub schedule_id: u8,
    /// Negative before frame 0 is due. Precise to 32 µs.
    pub arrival_room_time_us: i64,
    /// The time from that arrival until this message was sent. Precise to 256 µs.
    pub hold_time_us: u64,
}

impl Timing {
    #[inline]
    fn encode(self, writer: &mut impl Writer) {
        writer.write_u16(self.echoed_sequence);
        writer.write_u8(self.schedule_id);
        writer.write_signed_varint(self.arrival_room_time_us / ROOM_TIME_UNIT_US);
        writer.write_varint(u32::try_from(self.hold_time_us / HOLD_TIME_UNIT_US).unwrap_or(u32::MAX));
    }

    #[inline]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            echoed_sequence: reader.read_u16()?,
            schedule_id: reader.read_u8()?,
            arrival_room_time_us: Self::read_room_time_us(reader)?,
            hold_time_us: u64::from(reader.read_varint::<u32>()?) * HOLD_TIME_UNIT_US,
        })
    }

    #[inline]
    fn read_room_time_us(reader: &mut Reader) -> Result<i64, DecodeError> {
        reader.read_signed_varint()?.checked_mul(ROOM_TIME_UNIT_US).ok_or(DecodeError::Invalid("room time"))
    }
}

/// Where the room's replicas are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaList {
    /// To be echoed to this replica in `Upstream::replica_list_version`. Never zero.
    pub version: u8,
    /// The leader if one is known, then its successors by rank.
    pub addresses: AddressList,
}

/// Consecutive committed entries. All entries before `first_index` have been sent, also if the span is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntrySpan<'a> {
    pub first_index: u32,
    /// The number of further entries that are available to this client.
    pub backlog_count: u32,
    /// The low 32 bits of the chain hash after the span's last entry.
    pub end_hash: u32,
    /// Length-prefixed payloads; see [`split_entries`](crate::split_entries).
    pub stream: &'a [u8],
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Downstream<'a> {
    pub role: ReplicaRole,
    /// This session's claim is committed, or it is a spectator.
    pub is_seated: bool,
    /// The recovery epoch. A client ignores the entries and the role of a replica whose epoch is lower than the
    /// highest that it has seen. It still answers that replica's path challenge.
    pub epoch: u64,
    /// Of two replicas that claim to lead in one epoch, the one with the higher term is right.
    pub term: u32,
    /// Absent before the match has a schedule. Afterwards it may be omitted if a new upstream datagram has arrived.
    pub timing: Option<Timing>,
    /// [`Channel::get_loss_mask`](crate::Channel::get_loss_mask) of the sender, or zero if it has no recent loss to report.
    pub upstream_loss_mask: u16,
    /// The sender has held entries back for its own reasons, so the client's backlog is no measure of its downlink.
    pub is_throttled: bool,
    /// A power of two, if the leader is overloaded and closes frames in groups of this size. The client should then send
    /// once for each group.
    pub frames_per_datagram: Option<u8>,
    /// The leader asks for no standby copies, because it is overloaded or no other replica could take over.
    pub declines_copies: bool,
    /// The frame of the next checksum that the leader expects. It answers a message with checksums.
    pub checksum_acknowledgement: Option<u32>,
    /// Present until the client echoes its version.
    pub replicas: Option<ReplicaList>,
    /// The client's address is not validated; echo this in `Upstream::path_response`.
    pub path_challenge: Option<u32>,
    pub refusal: Option<Refusal>,
    /// For how many whole seconds the replica has had no leader. It is not sent together with `entries`.
    pub unavailable_s: u32,
    pub entries: Option<EntrySpan<'a>>,
    /// The tag of the [`Receipt`](crate::Receipt) for the prefix that ends with `entries`.
    pub receipt_tag: Option<u32>,
    /// An encoded [`Transfer`](crate::Transfer). If there is one, the other fields have no meaning.
    pub transfer: &'a [u8],
}

impl<'a> Downstream<'a> {
    /// Returns how many bytes of entries fit one datagram beside the other fields. Without `replicas`, the largest
    /// entry always fits.
    #[inline]
    pub fn get_stream_capacity(&self) -> usize {
        // A dual-stack address is 4 bytes longer than one of IPv6.
        let count_dual_stack =
            |list: &ReplicaList| list.addresses.iter().filter_map(|address| address.get_secondary()).count();
        MAX_MESSAGE_BYTES - self.replicas.as_ref().map_or(80, |list| 160 + 4 * count_dual_stack(list))
    }

    #[inline]
    fn get_flags(&self) -> u32 {
        let flags = [
            (self.role == ReplicaRole::Leader, IS_LEADER),
            (self.role == ReplicaRole::Follower, HAS_LIVE_LEADER),
            (self.is_seated, IS_SEATED),
            (self.timing.is_some(), HAS_TIMING),
            (self.entries.is_some(), HAS_ENTRIES),
            (self.checksum_acknowledgement.is_some(), HAS_CHECKSUM_ACKNOWLEDGEMENT),
            (self.epoch != 0, HAS_EPOCH),
            (self.replicas.is_some(), HAS_REPLICAS),
            (self.path_challenge.is_some(), HAS_PATH_CHALLENGE),
            (self.refusal.is_some(), HAS_REFUSAL),
            (self.unavailable_s > 0 && self.entries.is_none(), HAS_UNAVAILABLE_TIME),
            (self.upstream_loss_mask != 0, HAS_UPSTREAM_LOSS),
            (self.is_throttled, IS_THROTTLED),
            (self.receipt_tag.is_some(), HAS_RECEIPT),
            (!self.transfer.is_empty(), HAS_TRANSFER),
            (self.declines_copies, DECLINES_COPIES),
        ];
        combine_flags(flags) | self.frames_per_datagram.map_or(0, u8::trailing_zeros) << GROUP_EXPONENT_SHIFT
    }

    /// Like [`Self::encode`], for a receiver that uses [`Self::decode_any_form`].
    #[inline]
    pub fn encode_shortest_form(&self, buffer: &mut Vec<u8>) {
        if self.get_flags() & !COMPACT_FIELD_FLAGS != IS_LEADER | IS_SEATED || !compact::encode(self, buffer) {
            self.encode(buffer);
        }
    }

    #[inline]
    pub fn encode(&self, writer: &mut impl Writer) {
        let flags = self.get_flags();
        if flags & !STEADY_FIELD_FLAGS == IS_LEADER | IS_SEATED && steady::encode(self, writer) {
            return;
        }
        writer.write_varint(flags);
        if self.epoch != 0 {
            writer.write_varint(self.epoch);
        }
        writer.write_varint(self.term);
        if let Some(timing) = self.timing {
            timing.encode(writer);
        }
        if self.upstream_loss_mask != 0 {
            writer.write_varint(self.upstream_loss_mask);
        }
        if let Some(frame) = self.checksum_acknowledgement {
            writer.write_varint(frame);
        }
        if let Some(replicas) = &self.replicas {
            writer.write_u8(replicas.version);
            replicas.addresses.encode(writer);
        }
        if let Some(path_challenge) = self.path_challenge {
            writer.write_u32(path_challenge);
        }
        if let Some(refusal) = self.refusal {
            writer.write_u8(refusal as u8);
        }
        if flags & HAS_UNAVAILABLE_TIME != 0 {
            writer.write_varint(self.unavailable_s);
        }
        if let Some(span) = self.entries {
            writer.write_varint(span.first_index);
            writer.write_varint(span.backlog_count);
            writer.write_u32(span.end_hash);
            writer.write_prefixed(span.stream);
        }
        if !self.transfer.is_empty() {
            writer.write_prefixed(self.transfer);
        }
        if let Some(tag) = self.receipt_tag {
            writer.write_u32(tag);
        }
    }

    /// Like [`Self::decode`], and also reads the compact form, whose entries it restores in `stream`. `sent_sequence`
    /// is that of the receiver's latest datagram on this connection.
    #[inline]
    pub fn decode_any_form(
        message: &'a [u8],
        sent_sequence: u16,
        stream: &'a mut StreamBuffer,
    ) -> Result<Self, DecodeError> {
        match message.first() {
            Some(byte) if compact::is_header(*byte) => compact::decode(message, sent_sequence, stream),
            _ => Self::decode(message),
        }
    }

    #[inline]
    pub fn decode(message: &'a [u8]) -> Result<Self, DecodeError> {
        match message.first() {
            Some(byte) if steady::is_header(*byte) => steady::decode(message),
            _ => Self::decode_full_form(message),
        }
    }

    /// Ignores unknown flags, and the bytes after the known fields, where later versions put their optional ones.
    fn decode_full_form(message: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(message);
        let flags = reader.read_varint::<u64>()? as u32;
        let has_flag = |flag| flags & flag != 0;
        Ok(Self {
            role: match (has_flag(IS_LEADER), has_flag(HAS_LIVE_LEADER)) {
                (true, _) => ReplicaRole::Leader,
                (false, true) => ReplicaRole::Follower,
                (false, false) => ReplicaRole::Leaderless,
            },
            is_seated: has_flag(IS_SEATED),
            epoch: reader.read_if(has_flag(HAS_EPOCH), Reader::read_varint)?.unwrap_or(0),
            term: reader.read_varint()?,
            timing: reader.read_if(has_flag(HAS_TIMING), Timing::decode)?,
            upstream_loss_mask: reader.read_if(has_flag(HAS_UPSTREAM_LOSS), Reader::read_varint)?.unwrap_or(0),
            is_throttled: has_flag(IS_THROTTLED),
            frames_per_datagram: Some(1 << (flags >> GROUP_EXPONENT_SHIFT & GROUP_EXPONENT_MASK))
                .filter(|frame_count| *frame_count > 1),
            declines_copies: has_flag(DECLINES_COPIES),
            checksum_acknowledgement: reader.read_if(has_flag(HAS_CHECKSUM_ACKNOWLEDGEMENT), Reader::read_varint)?,
            replicas: reader.read_if(has_flag(HAS_REPLICAS), |reader| {
                Ok(ReplicaList { version: reader.read_u8()?, addresses: AddressList::decode(reader)? })
            })?,
            path_challenge: reader.read_if(has_flag(HAS_PATH_CHALLENGE), Reader::read_u32)?,
            refusal: {
                reader.read_if(has_flag(HAS_PREFIX_REQUEST), Reader::read_u64)?;
                reader.read_if(has_flag(HAS_REFUSAL), Refusal::decode)?
            },
            unavailable_s: match has_flag(HAS_UNAVAILABLE_TIME) && !has_flag(HAS_ENTRIES) {
                true => reader.read_varint()?,
                false => 0,
            },
            entries: reader.read_if(has_flag(HAS_ENTRIES), |reader| {
                Ok(EntrySpan {
                    first_index: reader.read_varint()?,
                    backlog_count: reader.read_varint()?,
                    end_hash: reader.read_u32()?,
                    stream: reader.read_prefixed()?,
                })
            })?,
            transfer: reader.read_if(has_flag(HAS_TRANSFER), Reader::read_prefixed)?.unwrap_or_default(),
            receipt_tag: reader.read_if(has_flag(HAS_RECEIPT), Reader::read_u32)?,
        })
    }
}

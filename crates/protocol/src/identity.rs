//! Identifiers of rooms, seats, sessions, servers and replicas.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

use crate::{DecodeError, Reader, ServerAddress, Writer};

/// A random room identifier, written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoomId(pub u64);

impl fmt::Display for RoomId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for RoomId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let is_well_formed = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let value = u64::from_str_radix(text, 16).ok().filter(|_| is_well_formed);
        value.map(Self).ok_or(DecodeError::Invalid("room id: expected 16 hexadecimal digits"))
    }
}

/// One run of a client. It is random, and constant across reconnects and failovers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// The identifier that the operator gave a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u32);

/// One run of a node. It is random and never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootId(pub u64);

impl BootId {
    /// Stands for a node of which no boot is known. No process has it.
    pub const UNKNOWN: Self = Self(0);

    /// Returns the boot of thread `thread_index` in the process whose thread 0 has this one. So one id in the member
    /// table names the current run of every thread.
    pub fn derive_thread_boot(self, thread_index: u16) -> Self {
        Self((self.0 ^ u64::from(thread_index).wrapping_mul(0x9e37_79b9_7f4a_7c15)).max(1))
    }
}

/// One thread of a server, with its own sockets and WAL. It is constant across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    pub server_id: ServerId,
    pub thread_index: u16,
}

impl NodeId {
    pub fn encode(&self, writer: &mut impl Writer) {
        writer.write_varint(self.server_id.0);
        writer.write_varint(self.thread_index);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { server_id: ServerId(reader.read_varint()?), thread_index: reader.read_varint()? })
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.server_id.0, self.thread_index)
    }
}

/// A voter's identity. A restarted node has a new `boot_id` and is therefore a new member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId {
    pub node_id: NodeId,
    pub boot_id: BootId,
}

impl MemberId {
    pub fn encode(&self, writer: &mut impl Writer) {
        self.node_id.encode(writer);
        writer.write_u64(self.boot_id.0);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { node_id: NodeId::decode(reader)?, boot_id: BootId(reader.read_u64()?) })
    }
}

/// The name of a failure domain, at most 32 bytes.
pub type Zone = ArrayString<32>;

/// A member and how to reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(C)] // Keeps `id`, which is all that a steady frame reads, first.
pub struct Member {
    pub id: MemberId,
    pub zone: Zone,
    /// The advertised address of the socket for other servers.
    pub peer_address: SocketAddr,
    /// The advertised address of the socket for players.
    pub client_address: ServerAddress,
}

impl Member {
    pub fn encode(&self, writer: &mut impl Writer) {
        self.id.encode(writer);
        writer.write_prefixed(self.zone.as_bytes());
        writer.write_address(self.peer_address);
        self.client_address.encode(writer);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let id = MemberId::decode(reader)?;
        let zone = str::from_utf8(reader.read_prefixed()?).ok().and_then(|name| Zone::from(name).ok());
        let zone = zone.ok_or(DecodeError::Invalid("zone"))?;
        Ok(Self { id, zone, peer_address: reader.read_address()?, client_address: ServerAddress::decode(reader)? })
    }
}

/// A set of seat indices, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SeatSet(pub u16);

impl SeatSet {
    pub const EMPTY: Self = Self(0);

    pub fn from_seat(seat: usize) -> Self {
        Self(1 << seat)
    }

    /// Returns the seats `0..seat_count`.
    pub fn from_count(seat_count: usize) -> Self {
        Self(((1u32 << seat_count) - 1) as u16)
    }

    pub fn contains(self, seat: usize) -> bool {
        seat < 16 && self.0 >> seat & 1 == 1
    }

    pub fn insert(&mut self, seat: usize) {
        self.0 |= 1 << seat;
    }

    pub fn is_subset(self, other: Self) -> bool {
        self.0 & !other.0 == 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Iterates over the seat indices in ascending order.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = usize> {
        let mut remaining = self.0;
        std::iter::from_fn(move || {
            let seat = (remaining != 0).then(|| remaining.trailing_zeros() as usize)?;
            remaining &= remaining - 1;
            Some(seat)
        })
    }
}

impl FromIterator<usize> for SeatSet {
    fn from_iter<I: IntoIterator<Item = usize>>(seats: I) -> Self {
        Self(seats.into_iter().fold(0, |bits, seat| bits | 1 << seat))
    }
}

/// What a token entitles its holder to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Grant {
    /// Play these seats; more than one for couch play. The grants of one room are disjoint. `generation` counts
    /// the backfills of the seats.
    Player { seats: SeatSet, generation: u8 },
    /// Watch, at least `delay_ms` behind the players.
    Spectator { delay_ms: u32 },
}

impl Grant {
    pub fn get_seats(self) -> SeatSet {
        match self {
            Self::Player { seats, .. } => seats,
            Self::Spectator { .. } => SeatSet::EMPTY,
        }
    }

    #[inline]
    pub fn get_generation(self) -> u8 {
        if let Self::Player { generation, .. } = self { generation } else { 0 }
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.encode_without_generation(writer);
        writer.write_u8(self.get_generation());
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match (Self::decode_without_generation(reader)?, reader.read_u8()?) {
            (Self::Player { seats, .. }, generation) => Self::Player { seats, generation },
            (grant, 0) => grant,
            _ => return Err(DecodeError::Invalid("generation of a spectator")),
        })
    }

    /// Writes the form in tokens of version 1.
    pub(crate) fn encode_without_generation(&self, writer: &mut impl Writer) {
        writer.write_u16(self.get_seats().0);
        if let Self::Spectator { delay_ms } = self {
            writer.write_u32(*delay_ms);
        }
    }

    pub(crate) fn decode_without_generation(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.read_u16()? {
            0 => Self::Spectator { delay_ms: reader.read_u32()? },
            bits => Self::Player { seats: SeatSet(bits), generation: 0 },
        })
    }
}

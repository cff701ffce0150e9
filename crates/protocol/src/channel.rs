//! One end of an encrypted connection between a client and one replica.

use std::fmt;

use crate::cipher::{Cipher, Direction, ReplayWindow, TAG_BYTES};
use crate::{DecodeError, MAX_DATAGRAM_BYTES, OpenError, Reader, Writer};

/// The version of the datagrams between clients and servers. Raising it locks out every shipped game, so negotiate
/// additions instead. Servers have [`PEER_WIRE_VERSION`](crate::PEER_WIRE_VERSION) between them.
pub const WIRE_VERSION: u8 = 2;
/// The kind, connection id, sequence number and tag around an upstream message.
pub const UPSTREAM_OVERHEAD_BYTES: usize = 6 + TAG_BYTES;
/// The largest encoded upstream or downstream message.
pub const MAX_MESSAGE_BYTES: usize = MAX_DATAGRAM_BYTES - UPSTREAM_OVERHEAD_BYTES;

/// A datagram has this many low bits of its sequence number. The receiver takes the nearest number to its highest.
/// A client opens a new connection long before half that range is lost in a row.
const SEQUENCE_BITS: u32 = 14;
const SEQUENCE_MASK: u16 = (1 << SEQUENCE_BITS) - 1;
/// A duplicate must be within this many sequence numbers of the highest.
const MAX_DUPLICATE_AGE: u32 = 128;

/// The first byte of a datagram between a client and a server. That of a channel's datagram also has sequence bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketKind {
    Hello = 1,
    HelloReply = 2,
    VersionMismatch = 3,
    UnknownSecret = 7,
    Upstream = 0x80,
    Downstream = 0xc0,
    UnknownConnection = 6,
    Ping = 10,
    Pong = 11,
}

impl PacketKind {
    #[inline]
    pub fn from_datagram(datagram: &[u8]) -> Option<Self> {
        match datagram.first()? {
            1 => Some(Self::Hello),
            2 => Some(Self::HelloReply),
            3 => Some(Self::VersionMismatch),
            6 => Some(Self::UnknownConnection),
            7 => Some(Self::UnknownSecret),
            10 => Some(Self::Ping),
            11 => Some(Self::Pong),
            0x80..0xc0 => Some(Self::Upstream),
            0xc0.. => Some(Self::Downstream),
            _ => None,
        }
    }

    /// Returns a reader positioned after the first byte of `datagram`, which must be of this kind.
    #[inline]
    pub(crate) fn read_header(self, datagram: &[u8]) -> Result<Reader<'_>, DecodeError> {
        let mut reader = Reader::new(datagram);
        (reader.read_u8()? == self as u8).then_some(reader).ok_or(DecodeError::Invalid("packet kind"))
    }

    /// Like [`Self::read_header`] for a channel's datagram. It also returns the low bits of the sequence number.
    #[inline]
    fn read_sequence_header(self, datagram: &[u8]) -> Result<(u16, Reader<'_>), DecodeError> {
        let mut reader = Reader::new(datagram);
        let header = u16::from_be_bytes(reader.read_array()?);
        let has_kind = header & !SEQUENCE_MASK == (self as u16) << u8::BITS;
        has_kind.then_some((header & SEQUENCE_MASK, reader)).ok_or(DecodeError::Invalid("packet kind"))
    }

    #[inline]
    fn write_sequence_header(self, sequence: u32, buffer: &mut Vec<u8>) {
        buffer.write_bytes(&((self as u16) << u8::BITS | sequence as u16 & SEQUENCE_MASK).to_be_bytes());
    }
}

/// Returns the sequence number with `low_bits` that is nearest to `highest_sequence`.
#[inline]
fn expand_sequence(low_bits: u16, highest_sequence: u32) -> u32 {
    let shift = u32::BITS - SEQUENCE_BITS;
    let distance = (u32::from(low_bits).wrapping_sub(highest_sequence) << shift).cast_signed() >> shift;
    highest_sequence.checked_add_signed(distance).unwrap_or(low_bits.into())
}

/// A server's handle for a connection. It identifies the client whatever its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ConnectionId(pub u32);

impl ConnectionId {
    /// Returns the id in an upstream datagram's header.
    #[inline]
    pub fn from_datagram(datagram: &[u8]) -> Result<Self, DecodeError> {
        PacketKind::Upstream.read_sequence_header(datagram)?.1.read_u32().map(Self)
    }

    /// Returns a server's answer to an upstream datagram of a connection that it does not have, as after a restart.
    /// It is not authenticated, so it may prompt a new handshake but must not close the channel.
    pub fn encode_unknown_notice(self) -> [u8; 5] {
        let mut datagram = [PacketKind::UnknownConnection as u8; 5];
        datagram[1..].copy_from_slice(&self.0.to_le_bytes());
        datagram
    }
}

/// The key, send counter and replay window of one end. It is not `Clone`, because a copy would reuse nonces.
pub struct Channel {
    connection_id: ConnectionId,
    /// The direction of the datagrams that this end sends; the client is the initiator.
    send_direction: Direction,
    /// The sequence number of the latest datagram sent. Zero belongs to the hello reply.
    send_sequence: u32,
    replay_window: ReplayWindow,
    cipher: Cipher,
}

impl Channel {
    pub(crate) fn new(connection_id: ConnectionId, send_direction: Direction, cipher: Cipher) -> Self {
        Self { connection_id, send_direction, send_sequence: 0, replay_window: ReplayWindow::default(), cipher }
    }

    pub fn get_connection_id(&self) -> ConnectionId {
        self.connection_id
    }

    pub fn is_unused(&self) -> bool {
        self.send_sequence == 0 && self.get_highest_received_sequence() == 0
    }

    /// Returns the highest sequence number received. A datagram with a lower one was reordered.
    #[inline]
    pub fn get_highest_received_sequence(&self) -> u32 {
        self.replay_window.highest_sequence
    }

    /// Returns which of the 16 datagrams before the highest received one are missing. Bit 0 is the newest of them.
    #[inline]
    pub fn get_loss_mask(&self) -> u16 {
        self.replay_window.get_loss_mask()
    }

    /// Appends one datagram to `buffer`, with the message that `encode` appends, and returns its sequence number.
    /// Once the sequence numbers are exhausted it appends nothing, and the client opens a new connection.
    #[inline]
    pub fn seal(&mut self, buffer: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) -> u32 {
        let Some(sequence) = self.send_sequence.checked_add(1) else { return self.send_sequence };
        self.send_sequence = sequence;
        match self.send_direction {
            Direction::FromInitiator => {
                PacketKind::Upstream.write_sequence_header(sequence, buffer);
                buffer.write_u32(self.connection_id.0);
            }
            Direction::FromResponder => PacketKind::Downstream.write_sequence_header(sequence, buffer),
        }
        let body_start = buffer.len();
        encode(buffer);
        self.cipher.seal(self.send_direction, sequence, buffer, body_start);
        sequence
    }

    /// Decrypts a datagram from the other end in place, and returns its sequence number and message.
    /// A rejected datagram is left unchanged, so it can be tried on another channel.
    #[inline]
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Result<(u32, &'a [u8]), OpenError> {
        let (direction, sequence, sealed) = self.split_header(datagram)?;
        Ok((sequence, self.replay_window.open(&self.cipher, direction, sequence, sealed)?))
    }

    /// Like [`Self::open`], for a copy of a recent datagram that was opened before. Anyone may have sent that copy.
    pub fn open_duplicate<'a>(&self, datagram: &'a mut [u8]) -> Result<(u32, &'a [u8]), OpenError> {
        let (direction, sequence, sealed) = self.split_header(datagram)?;
        match self.get_highest_received_sequence().checked_sub(sequence) {
            Some(..MAX_DUPLICATE_AGE) => Ok((sequence, self.cipher.open(direction, sequence, sealed)?)),
            _ => Err(OpenError::Replayed),
        }
    }

    /// Returns the direction, the sequence number and the sealed message of a datagram from the other end.
    #[inline]
    fn split_header<'a>(&self, datagram: &'a mut [u8]) -> Result<(Direction, u32, &'a mut [u8]), OpenError> {
        let (direction, (low_bits, mut reader)) = match self.send_direction {
            Direction::FromInitiator => {
                (Direction::FromResponder, PacketKind::Downstream.read_sequence_header(datagram)?)
            }
            Direction::FromResponder => {
                (Direction::FromInitiator, PacketKind::Upstream.read_sequence_header(datagram)?)
            }
        };
        if direction == Direction::FromInitiator && reader.read_u32()? != self.connection_id.0 {
            return Err(OpenError::Forged);
        }
        let sequence = expand_sequence(low_bits, self.replay_window.highest_sequence);
        let body_start = datagram.len() - reader.get_remaining().len();
        Ok((direction, sequence, &mut datagram[body_start..]))
    }
}

impl fmt::Debug for Channel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Channel").field("connection_id", &self.connection_id).finish_non_exhaustive()
    }
}

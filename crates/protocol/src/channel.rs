//! One end of an encrypted connection between a client and one replica.

use std::fmt;

use crate::cipher::{Cipher, Direction, ReplayWindow, TAG_BYTES};
use crate::{DecodeError, MAX_DATAGRAM_BYTES, OpenError, Reader, Writer};

/// The version of the client and peer wire formats.
pub const WIRE_VERSION: u8 = 2;
/// The kind, connection id, sequence number and tag around an upstream message.
pub const UPSTREAM_OVERHEAD_BYTES: usize = 9 + TAG_BYTES;
/// The largest encoded upstream or downstream message.
pub const MAX_MESSAGE_BYTES: usize = MAX_DATAGRAM_BYTES - UPSTREAM_OVERHEAD_BYTES;

/// The first byte of a datagram between a client and a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketKind {
    Hello = 1,
    HelloReply = 2,
    VersionMismatch = 3,
    Upstream = 4,
    Downstream = 5,
    UnknownConnection = 6,
}

impl PacketKind {
    #[inline]
    pub fn from_datagram(datagram: &[u8]) -> Option<Self> {
        let kinds = [
            Self::Hello,
            Self::HelloReply,
            Self::VersionMismatch,
            Self::Upstream,
            Self::Downstream,
            Self::UnknownConnection,
        ];
        kinds.get(usize::from(datagram.first()?.checked_sub(1)?)).copied()
    }

    /// Returns a reader positioned after the first byte of `datagram`, which must be of this kind.
    #[inline]
    pub(crate) fn read_header(self, datagram: &[u8]) -> Result<Reader<'_>, DecodeError> {
        let mut reader = Reader::new(datagram);
        (reader.read_u8()? == self as u8).then_some(reader).ok_or(DecodeError::Invalid("packet kind"))
    }
}

/// A server's handle for a connection. It identifies the client whatever its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ConnectionId(pub u32);

impl ConnectionId {
    /// Returns the id in an upstream datagram's header.
    #[inline]
    pub fn from_datagram(datagram: &[u8]) -> Result<Self, DecodeError> {
        PacketKind::Upstream.read_header(datagram)?.read_u32().map(Self)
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
                buffer.write_u8(PacketKind::Upstream as u8);
                buffer.write_u32(self.connection_id.0);
            }
            Direction::FromResponder => buffer.write_u8(PacketKind::Downstream as u8),
        }
        buffer.write_u32(sequence);
        let body_start = buffer.len();
        encode(buffer);
        self.cipher.seal(self.send_direction, sequence, buffer, body_start);
        sequence
    }

    /// Decrypts a datagram from the other end in place, and returns its sequence number and message.
    /// A rejected datagram is left unchanged, so it can be tried on another channel.
    #[inline]
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Result<(u32, &'a [u8]), OpenError> {
        let (direction, mut reader) = match self.send_direction {
            Direction::FromInitiator => (Direction::FromResponder, PacketKind::Downstream.read_header(datagram)?),
            Direction::FromResponder => (Direction::FromInitiator, PacketKind::Upstream.read_header(datagram)?),
        };
        if direction == Direction::FromInitiator && reader.read_u32()? != self.connection_id.0 {
            return Err(OpenError::Forged);
        }
        let sequence = reader.read_u32()?;
        let body_start = datagram.len() - reader.get_remaining().len();
        Ok((sequence, self.replay_window.open(&self.cipher, direction, sequence, &mut datagram[body_start..])?))
    }
}

impl fmt::Debug for Channel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Channel").field("connection_id", &self.connection_id).finish_non_exhaustive()
    }
}

//! The one round trip that opens a [`Channel`], with symmetric cryptography only.
//!
//! A client repeats the same [`Hello`] until it gets a reply, and draws a new nonce once it has accepted a welcome:
//! two channels from one welcome would reuse nonces. A hello can be replayed, so it claims no seat, and restarts the
//! reconnect window only if its sequence is new. The seat is claimed by the first upstream message, which only the live
//! holder of the token can seal. Before that message the client confirms the welcome with one more hello, from which a replica
//! can [restore](crate::WelcomeCookie) a connection that replays have evicted.
//!
//! A server forgets a spectator's connection that sent nothing for 5 s after its welcome or for 30 s later on, and all
//! connections when it restarts. It cannot answer on a forgotten connection, so a client that gets no answer from a
//! replica sends a new hello there, while it keeps using the old channel.

use crate::cipher::{Cipher, Direction};
use crate::{
    AddressList, Channel, ClientKey, ConnectionId, DecodeError, FeatureSet, Grant, KeyId, KeyRing, OpenError,
    PacketKind, Reader, Refusal, RoomId, SessionId, Token, WIRE_VERSION, Writer,
};

/// The size of every hello. The padding makes it larger than any reply, so a forged source address gains nothing.
pub const HELLO_BYTES: usize = 128;
const SIGNED_BYTES: usize = HELLO_BYTES - blake3::OUT_LEN;
/// Every client sends this value after its age.
const RESERVED_BYTE: u8 = 1;
/// The first clients of this wire version state no age, without which the sessions of a token cannot be ordered.
const MISSING_AGE_ERROR: DecodeError =
    DecodeError::UnsupportedVersion { format: "hello without an age", found: WIRE_VERSION, supported: WIRE_VERSION };
const ROOM_LOST_BYTES: [u8; 2] = [Refusal::RoomEnded as u8, Refusal::RoomLost as u8];

/// Random bytes from which, with the other end's, a connection's key is derived.
pub type HandshakeNonce = [u8; 16];

/// A client's request for a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    pub key_id: KeyId,
    pub room_id: RoomId,
    pub grant: Grant,
    pub session_id: SessionId,
    pub client_nonce: HandshakeNonce,
    /// Rises within a session, also when a hello is repeated, which tells a repetition from a replay.
    pub sequence: u32,
    /// The hello only restarts the player's reconnect window, and a replica does not answer it.
    pub is_contact_only: bool,
    /// The features that the client supports.
    pub features: FeatureSet,
    /// The time since the session's first hello, which orders the sessions of one token.
    pub session_age_ms: u32,
    /// The client's transport, such as a browser's, needs round trips of its own before a return reaches a replica.
    pub has_transport_handshake: bool,
    /// In the confirmation of a welcome: its connection, and the nonce of the hello that it has answered.
    pub confirmed_handshake: Option<(ConnectionId, HandshakeNonce)>,
    client_key: ClientKey,
}

/// A server's answer to a [`Hello`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HelloReply {
    Welcome(ConnectionId),
    /// This node has no replica of the room. Try these addresses, and retry; the list is empty if it knows none.
    Redirect(AddressList),
    Refused(Refusal),
    /// This node has not found the room since a client first asked for it, this many seconds ago. Retry.
    NotFound {
        unavailable_s: u32,
    },
}

/// The fields of a hello that a server reads before it has authenticated them.
struct HelloHeader {
    key_id: KeyId,
    room_id: RoomId,
    grant: Grant,
    session_id: SessionId,
    client_nonce: HandshakeNonce,
}

impl HelloHeader {
    /// Also returns a reader of the remaining fields.
    fn decode(datagram: &[u8]) -> Result<(Self, Reader<'_>), DecodeError> {
        let mut reader = PacketKind::Hello.read_header(datagram)?;
        reader.read_version("wire", WIRE_VERSION)?;
        if datagram.len() != HELLO_BYTES {
            return Err(DecodeError::Invalid("hello size"));
        }
        let header = Self {
            key_id: KeyId(reader.read_u32()?),
            room_id: RoomId(reader.read_u64()?),
            grant: Grant::decode(&mut reader)?,
            session_id: SessionId(reader.read_u64()?),
            client_nonce: reader.read_array()?,
        };
        Ok((header, reader))
    }
}

impl Hello {
    pub fn new(token: &Token, session_id: SessionId, client_nonce: HandshakeNonce) -> Self {
        let Token { key_id, room_id, grant, client_key, .. } = *token;
        Self {
            key_id,
            room_id,
            grant,
            session_id,
            client_nonce,
            sequence: 0,
            is_contact_only: false,
            features: FeatureSet::ALL,
            session_age_ms: 0,
            has_transport_handshake: false,
            confirmed_handshake: None,
            client_key,
        }
    }

    /// Appends the hello datagram to `buffer`.
    pub fn seal(&self, buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.write_bytes(&[PacketKind::Hello as u8, WIRE_VERSION]);
        buffer.write_u32(self.key_id.0);
        buffer.write_u64(self.room_id.0);
        self.grant.encode(buffer);
        buffer.write_u64(self.session_id.0);
        buffer.write_bytes(&self.client_nonce);
        buffer.write_u32(self.sequence);
        buffer.write_bool(self.is_contact_only);
        buffer.write_u32(self.features.0);
        buffer.write_u32(self.session_age_ms.saturating_add(1));
        buffer.write_u8(RESERVED_BYTE);
        buffer.write_bool(self.has_transport_handshake);
        buffer.write_bool(self.confirmed_handshake.is_some());
        if let Some((connection_id, client_nonce)) = self.confirmed_handshake {
            buffer.write_u32(connection_id.0);
            buffer.write_bytes(&client_nonce);
        }
        buffer.resize(start + SIGNED_BYTES, 0);
        let signature = blake3::keyed_hash(&self.client_key.0, &buffer[start..]);
        buffer.write_bytes(signature.as_bytes());
    }

    /// Authenticates a hello datagram.
    pub fn open(key_ring: &KeyRing, datagram: &[u8]) -> Result<Self, OpenError> {
        let (HelloHeader { key_id, room_id, grant, session_id, client_nonce }, mut reader) =
            HelloHeader::decode(datagram)?;
        let client_key = key_ring.derive_client_key(key_id, room_id, grant).ok_or(OpenError::UnknownKey)?;
        // `blake3::Hash` compares in constant time.
        if blake3::keyed_hash(&client_key.0, &datagram[..SIGNED_BYTES]) != datagram[SIGNED_BYTES..] {
            return Err(OpenError::Forged);
        }
        Ok(Self {
            key_id,
            room_id,
            grant,
            session_id,
            client_nonce,
            sequence: reader.read_u32()?,
            is_contact_only: reader.read_bool()?,
            features: FeatureSet(reader.read_u32()?),
            session_age_ms: reader.read_u32()?.checked_sub(1).ok_or(MISSING_AGE_ERROR)?,
            has_transport_handshake: reader.read_u8().and_then(|_reserved| reader.read_bool())?,
            confirmed_handshake: match reader.read_bool()? {
                true => Some((ConnectionId(reader.read_u32()?), reader.read_array()?)),
                false => None,
            },
            client_key,
        })
    }

    /// Appends the reply datagram to `buffer`. One `server_nonce` must never seal two different replies.
    pub fn seal_reply(&self, server_nonce: &HandshakeNonce, reply: &HelloReply, buffer: &mut Vec<u8>) {
        buffer.write_u8(PacketKind::HelloReply as u8);
        buffer.write_bytes(server_nonce);
        let body_start = buffer.len();
        match reply {
            HelloReply::Welcome(connection_id) => {
                buffer.write_u8(0);
                buffer.write_u32(connection_id.0);
            }
            HelloReply::Redirect(addresses) => {
                buffer.write_u8(1);
                addresses.encode(buffer);
            }
            // A client of version 0.2 ignores the last byte, and takes the room for ended.
            HelloReply::Refused(Refusal::RoomLost) => {
                buffer.write_u8(2);
                buffer.write_bytes(&ROOM_LOST_BYTES);
            }
            HelloReply::Refused(refusal) => buffer.write_bytes(&[2, *refusal as u8]),
            HelloReply::NotFound { unavailable_s } => {
                buffer.write_u8(3);
                buffer.write_varint(*unavailable_s);
            }
        }
        self.derive_cipher(server_nonce).seal(Direction::FromResponder, 0, buffer, body_start);
    }

    /// Returns the server's end of the connection that a welcome with `server_nonce` opens.
    pub fn create_server_channel(&self, server_nonce: &HandshakeNonce, connection_id: ConnectionId) -> Channel {
        Channel::new(connection_id, Direction::FromResponder, self.derive_cipher(server_nonce))
    }

    /// Returns the contact-only hello that confirms the welcome `datagram`, which has opened `connection_id`. It has the
    /// server's nonce as its own, which shows that its sender is live, and has stated its age after the welcome.
    pub fn build_confirmation(&self, datagram: &[u8], connection_id: ConnectionId) -> Result<Self, DecodeError> {
        Ok(Self {
            client_nonce: PacketKind::HelloReply.read_header(datagram)?.read_array()?,
            is_contact_only: true,
            confirmed_handshake: Some((connection_id, self.client_nonce)),
            ..*self
        })
    }

    /// Authenticates a reply to this hello. A welcome comes with the client's end of the connection.
    pub fn open_reply(&self, datagram: &mut [u8]) -> Result<(HelloReply, Option<Channel>), OpenError> {
        let server_nonce = PacketKind::HelloReply.read_header(datagram)?.read_array()?;
        let cipher = self.derive_cipher(&server_nonce);
        let reader =
            &mut Reader::new(cipher.open(Direction::FromResponder, 0, &mut datagram[1 + server_nonce.len()..])?);
        Ok(match reader.read_u8()? {
            0 => {
                let connection_id = ConnectionId(reader.read_u32()?);
                let channel = Channel::new(connection_id, Direction::FromInitiator, cipher);
                (HelloReply::Welcome(connection_id), Some(channel))
            }
            1 => (HelloReply::Redirect(AddressList::decode(reader)?), None),
            2 if reader.get_remaining().starts_with(&ROOM_LOST_BYTES) => (HelloReply::Refused(Refusal::RoomLost), None),
            2 => (HelloReply::Refused(Refusal::decode(reader)?), None),
            3 => (HelloReply::NotFound { unavailable_s: reader.read_varint()? }, None),
            _ => return Err(DecodeError::Invalid("hello reply").into()),
        })
    }

    /// Returns whether `datagram` is the notice for this hello, which only someone who has seen the hello can write.
    pub fn matches_unknown_secret_notice(&self, datagram: &[u8]) -> bool {
        PacketKind::UnknownSecret.read_header(datagram).is_ok_and(|reader| reader.get_remaining() == self.client_nonce)
    }

    fn derive_cipher(&self, server_nonce: &HandshakeNonce) -> Cipher {
        let session_bytes = self.session_id.0.to_le_bytes();
        Cipher::derive(&self.client_key.0, &[b"connection", &session_bytes, &self.client_nonce, server_nonce])
    }
}

/// Returns the answer to the hello `datagram`, whose key id belongs to none of the server's secrets.
pub fn encode_unknown_secret_notice(datagram: &[u8]) -> Result<[u8; 17], DecodeError> {
    let mut notice = [PacketKind::UnknownSecret as u8; 17];
    notice[1..].copy_from_slice(&HelloHeader::decode(datagram)?.0.client_nonce);
    Ok(notice)
}

/// Returns the answer to a hello of another wire version.
pub fn encode_version_mismatch() -> [u8; 2] {
    [PacketKind::VersionMismatch as u8, WIRE_VERSION]
}

/// Returns the server's wire version. The datagram is not authenticated, so it may explain a failure to join but
/// must not end an attempt.
pub fn decode_version_mismatch(datagram: &[u8]) -> Result<u8, DecodeError> {
    PacketKind::VersionMismatch.read_header(datagram)?.read_u8()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RoomSettings, SeatSet};

    #[test]
    fn a_client_that_reads_one_refusal_byte_takes_a_lost_room_for_ended() {
        let (key_ring, grant) = (KeyRing::new([[7; 32]]).unwrap(), Grant::Spectator { delay_ms: 0 });
        let token = key_ring.issue_token(RoomId(1), grant, RoomSettings::new(2, 60, 1), []);
        let (hello, server_nonce) = (Hello::new(&token, SessionId(1), [1; 16]), [2; 16]);
        for refusal in [Refusal::RoomEnded, Refusal::RoomLost] {
            let mut datagram = Vec::new();
            hello.seal_reply(&server_nonce, &HelloReply::Refused(refusal), &mut datagram);
            assert_eq!(hello.open_reply(&mut datagram.clone()).unwrap().0, HelloReply::Refused(refusal));
            let sealed_body = &mut datagram[1 + server_nonce.len()..];
            let body = hello.derive_cipher(&server_nonce).open(Direction::FromResponder, 0, sealed_body).unwrap();
            assert_eq!((body[0], Refusal::decode(&mut Reader::new(&body[1..]))), (2, Ok(Refusal::RoomEnded)));
        }
    }

    #[test]
    fn hello_without_an_age_has_an_unsupported_version() {
        let key_ring = KeyRing::new([[7; 32]]).unwrap();
        let grant = Grant::Player { seats: SeatSet(1), generation: 0 };
        let token = key_ring.issue_token(RoomId(1), grant, RoomSettings::new(2, 60, 1), []);
        let (hello, mut datagram) =
            (Hello { session_age_ms: 0xabab_abaa, ..Hello::new(&token, SessionId(1), [0; 16]) }, Vec::new());
        hello.seal(&mut datagram);
        assert_eq!(Hello::open(&key_ring, &datagram), Ok(hello));

        let age_index = datagram.windows(4).position(|bytes| bytes == [0xab; 4]).unwrap();
        datagram[age_index..SIGNED_BYTES].fill(0);
        let signature = blake3::keyed_hash(&hello.client_key.0, &datagram[..SIGNED_BYTES]);
        datagram[SIGNED_BYTES..].copy_from_slice(signature.as_bytes());
        let result = Hello::open(&key_ring, &datagram);
        assert!(matches!(result, Err(OpenError::Malformed(DecodeError::UnsupportedVersion { .. }))), "{result:?}");
    }
}

//! Encryption of the datagrams that one node sends to another.
//!
//! A link is one-way, and its key is derived from the cluster secret and a unique link id that every datagram carries.
//! Its sequence numbers start at 1. A handshake datagram has a link id of its own and the sequence number 0.

use crate::cipher::{Cipher, Direction, ReplayWindow, TAG_BYTES};
use crate::key_ring::SecretKeys;
use crate::{DecodeError, KeyId, KeyRing, MAX_DATAGRAM_BYTES, OpenError, Reader, Writer};

/// The version of the datagrams between servers. Clients have [`WIRE_VERSION`](crate::WIRE_VERSION). Raising it costs a
/// full stop of the cluster, so add a message kind instead: a receiver skips the kinds that it does not know.
pub const PEER_WIRE_VERSION: u8 = 3;
const HEADER_BYTES: usize = 1 + 4 + size_of::<LinkId>() + 4;
/// The largest plaintext of one peer datagram.
pub const MAX_PEER_MESSAGE_BYTES: usize = MAX_DATAGRAM_BYTES - HEADER_BYTES - TAG_BYTES;

/// Bytes that a sender chooses for each link, and that no other link ever has.
pub type LinkId = [u8; 12];

fn derive_cipher(keys: &SecretKeys, link_id: &LinkId) -> Cipher {
    Cipher::derive(&keys.peer_key, &[link_id])
}

/// The cleartext start of a peer datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerHeader {
    pub key_id: KeyId,
    pub link_id: LinkId,
    pub sequence: u32,
}

impl PeerHeader {
    pub fn is_handshake(&self) -> bool {
        self.sequence == 0
    }

    #[inline]
    pub fn decode(datagram: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(datagram);
        reader.read_version("peer wire", PEER_WIRE_VERSION)?;
        Ok(Self { key_id: KeyId(reader.read_u32()?), link_id: reader.read_array()?, sequence: reader.read_u32()? })
    }
}

/// The sending end of a link.
pub struct PeerSealer {
    header: PeerHeader,
    cipher: Cipher,
}

impl PeerSealer {
    pub fn new(key_ring: &KeyRing, link_id: LinkId) -> Self {
        let keys = key_ring.get_active_keys();
        Self { header: PeerHeader { key_id: keys.key_id, link_id, sequence: 0 }, cipher: derive_cipher(keys, &link_id) }
    }

    pub fn get_link_id(&self) -> LinkId {
        self.header.link_id
    }

    /// Appends a handshake datagram with `plaintext` to `buffer`. `link_id` must not be used again.
    pub fn seal_handshake(key_ring: &KeyRing, link_id: LinkId, plaintext: &[u8], buffer: &mut Vec<u8>) {
        Self::new(key_ring, link_id).append_datagram(plaintext, buffer);
    }

    /// Returns whether the link uses the secret with which `key_ring` seals.
    pub fn has_active_key(&self, key_ring: &KeyRing) -> bool {
        self.header.key_id == key_ring.get_active_keys().key_id
    }

    /// Returns whether the link has used half of its sequence numbers, and must be replaced.
    pub fn is_exhausted(&self) -> bool {
        self.header.sequence > u32::MAX / 2
    }

    /// Appends one datagram with `plaintext` to `buffer`.
    #[inline]
    pub fn seal(&mut self, plaintext: &[u8], buffer: &mut Vec<u8>) {
        self.header.sequence = self.header.sequence.checked_add(1).expect("an exhausted link is replaced");
        self.append_datagram(plaintext, buffer);
    }

    #[inline]
    fn append_datagram(&self, plaintext: &[u8], buffer: &mut Vec<u8>) {
        buffer.write_u8(PEER_WIRE_VERSION);
        buffer.write_u32(self.header.key_id.0);
        buffer.write_bytes(&self.header.link_id);
        buffer.write_u32(self.header.sequence);
        let body_start = buffer.len();
        buffer.write_bytes(plaintext);
        self.cipher.seal(Direction::FromInitiator, self.header.sequence, buffer, body_start);
    }
}

/// The receiving end of a link.
pub struct PeerOpener {
    key_id: KeyId,
    replay_window: ReplayWindow,
    cipher: Cipher,
}

impl PeerOpener {
    pub fn new(key_ring: &KeyRing, header: &PeerHeader) -> Result<Self, OpenError> {
        let cipher = derive_cipher(key_ring.find_keys(header.key_id).ok_or(OpenError::UnknownKey)?, &header.link_id);
        Ok(Self { key_id: header.key_id, replay_window: ReplayWindow::default(), cipher })
    }

    pub fn has_key_in(&self, key_ring: &KeyRing) -> bool {
        key_ring.find_keys(self.key_id).is_some()
    }

    pub fn get_highest_sequence(&self) -> u32 {
        self.replay_window.highest_sequence
    }

    /// Decrypts `datagram`, from which `header` was decoded, in place.
    #[inline]
    pub fn open<'a>(&mut self, header: &PeerHeader, datagram: &'a mut [u8]) -> Result<&'a [u8], OpenError> {
        if header.key_id != self.key_id {
            return Err(OpenError::Forged);
        }
        let sealed = datagram.get_mut(HEADER_BYTES..).ok_or(DecodeError::Truncated)?;
        self.replay_window.open(&self.cipher, Direction::FromInitiator, header.sequence, sealed)
    }
}

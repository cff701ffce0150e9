//! AES-128-GCM with counter nonces and a replay window, for client and peer datagrams alike.
//!
//! Every key is derived from fresh random bytes of its sender, lives only in memory, and belongs to one counter per
//! direction. No restart, old disk or reused token can therefore repeat a key and nonce pair.

use aes_gcm::aead::consts::U12;
use aes_gcm::aes::Aes128Enc;
use aes_gcm::{AeadInOut, AesGcm, KeyInit};

use crate::DecodeError;

pub(crate) const TAG_BYTES: usize = 12;

/// Why a datagram was discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the datagram uses an unknown cluster secret")]
    UnknownKey,
    #[error("the datagram failed authentication")]
    Forged,
    #[error("the datagram's sequence number was already received or is too old")]
    Replayed,
}

/// The part of the nonce that separates the two users of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    FromInitiator,
    FromResponder,
}

#[derive(Clone)]
pub(crate) struct Cipher(AesGcm<Aes128Enc, U12, U12>);

impl Cipher {
    /// Derives a cipher from `parent_key` and the concatenation of `context`.
    pub fn derive(parent_key: &[u8; 32], context: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(parent_key);
        context.iter().for_each(|part| _ = hasher.update(part));
        Self(AesGcm::new_from_slice(&hasher.finalize().as_bytes()[..16]).expect("an AES-128 key has 16 bytes"))
    }

    /// Encrypts `buffer[body_start..]` in place and appends the tag.
    ///
    /// Headers need no associated data: each header field selects the key or is part of the nonce.
    #[inline]
    pub fn seal(&self, direction: Direction, sequence: u32, buffer: &mut Vec<u8>, body_start: usize) {
        let nonce = build_nonce(direction, sequence);
        let tag = self.0.encrypt_inout_detached(&nonce.into(), &[], (&mut buffer[body_start..]).into());
        buffer.extend_from_slice(&tag.expect("a datagram is below the AES-GCM length limit"));
    }

    /// Decrypts `sealed` in place, and leaves it unchanged on failure.
    #[inline]
    pub fn open<'a>(&self, direction: Direction, sequence: u32, sealed: &'a mut [u8]) -> Result<&'a [u8], OpenError> {
        let (body, tag) = sealed.split_last_chunk_mut::<TAG_BYTES>().ok_or(DecodeError::Truncated)?;
        let nonce = build_nonce(direction, sequence);
        let result = self.0.decrypt_inout_detached(&nonce.into(), &[], (&mut *body).into(), &(*tag).into());
        result.map_err(|_| OpenError::Forged)?;
        Ok(body)
    }
}

#[inline]
fn build_nonce(direction: Direction, sequence: u32) -> [u8; 12] {
    let [a, b, c, d] = sequence.to_le_bytes();
    [a, b, c, d, direction as u8, 0, 0, 0, 0, 0, 0, 0]
}

/// Which of the latest 128 sequence numbers were received.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReplayWindow {
    pub highest_sequence: u32,
    /// Bit `n` is set if `highest_sequence - n` was received.
    received_bits: u128,
}

impl ReplayWindow {
    /// Returns a mask in which bit `n` is set if `highest_sequence - 1 - n` is positive and was not received.
    #[inline]
    pub fn get_loss_mask(&self) -> u16 {
        !(self.received_bits >> 1) as u16 & !u16::MAX.unbounded_shl(self.highest_sequence.saturating_sub(1))
    }

    /// Opens `sealed` unless `sequence` was seen, and records `sequence` only if the datagram is authentic.
    #[inline]
    pub fn open<'a>(
        &mut self,
        cipher: &Cipher,
        direction: Direction,
        sequence: u32,
        sealed: &'a mut [u8],
    ) -> Result<&'a [u8], OpenError> {
        let age = self.highest_sequence.checked_sub(sequence);
        if age.is_some_and(|age| age >= u128::BITS || self.received_bits >> age & 1 == 1) {
            return Err(OpenError::Replayed);
        }
        let body = cipher.open(direction, sequence, sealed)?;
        if age.is_none() {
            self.received_bits = self.received_bits.checked_shl(sequence - self.highest_sequence).unwrap_or(0);
            self.highest_sequence = sequence;
        }
        self.received_bits |= 1 << age.unwrap_or(0);
        Ok(body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The digest was computed by release 0.1.0, so every size of datagram is still sealed as its programs expect.
    #[test]
    fn sealed_datagrams_match_wire_version_1() {
        let (cipher, mut hasher) = (Cipher::derive(&[1; 32], &[b"context"]), blake3::Hasher::new());
        for byte_count in 0..=crate::MAX_DATAGRAM_BYTES {
            let plaintext: Vec<u8> = (0..byte_count).map(|index| index as u8).collect();
            let (mut datagram, sequence) = (plaintext.clone(), byte_count as u32);
            cipher.seal(Direction::FromResponder, sequence, &mut datagram, 0);
            hasher.update(&datagram);
            assert_eq!(cipher.open(Direction::FromResponder, sequence, &mut datagram), Ok(plaintext.as_slice()));
        }
        assert_eq!(
            hasher.finalize().to_hex().as_str(),
            "d70b5cfb8f6d484e796ea0ad84ba68a2f83db5632486bf39ff9d3c809680a82d"
        );
    }
}

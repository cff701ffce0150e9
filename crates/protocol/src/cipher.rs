//! AEGIS-128L with counter nonces and a replay window, for client and peer datagrams alike.
//!
//! Every key is derived from fresh random bytes of its sender, lives only in memory, and belongs to one counter per
//! direction. No restart, old disk or reused token can therefore repeat a key and nonce pair.
//!
//! A datagram is encrypted and then authenticated, under two nonces. The cipher's combined mode would be faster, but
//! cannot verify a tag shorter than 16 bytes. See `journal/performance/cipher.md`.

use aegis::aegis128l::{Aegis128L, Key};
use constant_time_eq::constant_time_eq_n;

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

/// The part of the nonce that separates a datagram's key stream from its tag.
#[derive(Clone, Copy)]
enum Purpose {
    Encryption,
    Authentication,
}

pub(crate) struct Cipher(Key);

impl Cipher {
    /// Derives a cipher from `parent_key` and the concatenation of `context`.
    pub fn derive(parent_key: &[u8; 32], context: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(parent_key);
        context.iter().for_each(|part| _ = hasher.update(part));
        Self(*hasher.finalize().as_bytes().first_chunk().expect("a BLAKE3 hash is longer than a key"))
    }

    /// Encrypts `buffer[body_start..]` in place and appends the tag.
    ///
    /// The tag need not cover the header: each header field selects the key or is part of the nonce.
    #[inline]
    pub fn seal(&self, direction: Direction, sequence: u32, buffer: &mut Vec<u8>, body_start: usize) {
        let body = &mut buffer[body_start..];
        self.create_instance(direction, sequence, Purpose::Encryption).stream_xor_in_place(body);
        let tag = self.compute_tag(direction, sequence, body);
        buffer.extend_from_slice(&tag);
    }

    /// Decrypts `sealed` in place, and leaves it unchanged on failure.
    #[inline]
    pub fn open<'a>(&self, direction: Direction, sequence: u32, sealed: &'a mut [u8]) -> Result<&'a [u8], OpenError> {
        let (body, tag) = sealed.split_last_chunk_mut::<TAG_BYTES>().ok_or(DecodeError::Truncated)?;
        if !constant_time_eq_n(tag, &self.compute_tag(direction, sequence, body)) {
            return Err(OpenError::Forged);
        }
        self.create_instance(direction, sequence, Purpose::Encryption).stream_xor_in_place(body);
        Ok(body)
    }

    /// Returns the truncated tag of an empty message whose associated data is `ciphertext`.
    #[inline]
    fn compute_tag(&self, direction: Direction, sequence: u32, ciphertext: &[u8]) -> [u8; TAG_BYTES] {
        let instance = self.create_instance(direction, sequence, Purpose::Authentication);
        *instance.encrypt_in_place(&mut [], ciphertext).first_chunk().expect("TAG_BYTES is at most 16")
    }

    #[inline]
    fn create_instance(&self, direction: Direction, sequence: u32, purpose: Purpose) -> Aegis128L<16> {
        let nonce = u128::from(sequence) | (direction as u128) << 32 | (purpose as u128) << 40;
        Aegis128L::new(&self.0, &nonce.to_le_bytes())
    }
}

/// Which of the latest 128 sequence numbers were received.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed(4))]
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

    #[test]
    fn each_direction_sequence_and_purpose_has_its_own_key_stream() {
        let (cipher, mut key_streams) = (Cipher::derive(&[1; 32], &[]), std::collections::HashSet::new());
        for sequence in (0..=u32::BITS).map(|bit| 1u32.unbounded_shl(bit)) {
            for direction in [Direction::FromInitiator, Direction::FromResponder] {
                for purpose in [Purpose::Encryption, Purpose::Authentication] {
                    assert!(
                        key_streams.insert(cipher.create_instance(direction, sequence, purpose).stream_xor(&[0; 16]))
                    );
                }
            }
        }
    }

    /// The digest was computed with the pure Rust back end, which clients outside Linux use.
    #[test]
    fn sealed_datagrams_match_the_portable_back_end() {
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
            "596f2129803653243dfd33b8fa6b379819a18aaa1dae76cdf6aed7c0d4f24678"
        );
    }
}

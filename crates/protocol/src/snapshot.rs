//! Snapshots of a game's state, from which a session joins. See `docs/game/snapshots.md`.
//!
//! Only digests are logged. A replica downloads the bytes from a player, and a joiner from that replica, with the same
//! messages. The receiver drives each download, so a sender keeps no state and a failover only repeats the query.

mod download;

pub use self::download::SnapshotDownload;
use crate::{DecodeError, Reader, RoomSettings, Writer};

/// The limit on a game's serialized state.
pub const MAX_SNAPSHOT_STATE_BYTES: usize = 512 << 10;
/// A snapshot is an encoded [`History`](crate::History), which is less than 64 KiB, and the game's state.
const MAX_SNAPSHOT_BYTES: u32 = MAX_SNAPSHOT_STATE_BYTES as u32 + (64 << 10);
const SNAPSHOT_INTERVAL_S: u32 = 2;
/// This many of the newest snapshots are retained, and half as many for each doubling of the age.
const DENSE_SNAPSHOT_COUNT: u32 = 8;
/// The oldest retained snapshot is then about an hour old, which is the longest delay of a spectator.
const MAX_AGE_DOUBLING_COUNT: u32 = 8;
const CHUNK_BYTES: usize = 1100;

impl RoomSettings {
    /// Players serialize their state at each multiple of this frame count.
    pub fn get_snapshot_interval_frames(&self) -> u32 {
        SNAPSHOT_INTERVAL_S * self.tick_hz
    }

    /// Returns whether players still have the snapshot at `frame` once they have reached `newest_frame`.
    pub fn is_snapshot_retained(&self, frame: u32, newest_frame: u32) -> bool {
        let [index, newest_index] = [frame, newest_frame].map(|frame| frame / self.get_snapshot_interval_frames());
        newest_index.saturating_sub(index) < DENSE_SNAPSHOT_COUNT << index.trailing_zeros().min(MAX_AGE_DOUBLING_COUNT)
    }
}

/// Names a snapshot in the messages of a download: the first bytes of its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotKey(u64);

/// What a player commits about its snapshot at `frame`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotDigest {
    pub frame: u32,
    byte_count: u32,
    hash: [u8; blake3::OUT_LEN],
}

impl SnapshotDigest {
    pub fn compute(frame: u32, snapshot: &[u8]) -> Self {
        Self { frame, byte_count: snapshot.len() as u32, hash: blake3::hash(snapshot).into() }
    }

    pub fn get_key(&self) -> SnapshotKey {
        SnapshotKey(u64::from_le_bytes(self.hash.as_chunks().0[0]))
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count as usize
    }

    pub(crate) fn encode(&self, writer: &mut impl Writer) {
        writer.write_varint(self.frame);
        writer.write_varint(self.byte_count);
        writer.write_bytes(&self.hash);
    }

    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let digest =
            Self { frame: reader.read_varint()?, byte_count: reader.read_varint()?, hash: reader.read_array()? };
        (1..=MAX_SNAPSHOT_BYTES)
            .contains(&digest.byte_count)
            .then_some(digest)
            .ok_or(DecodeError::Invalid("snapshot size"))
    }
}

/// Asks for chunk `first_index + i` of a snapshot for each set bit `i` of `mask`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkRequest {
    pub key: SnapshotKey,
    pub first_index: u16,
    pub mask: u64,
}

impl ChunkRequest {
    /// Iterates over the answers: the chunks of `snapshot`, or a notice that the sender lacks it.
    pub fn iter_answers(self, snapshot: Option<&[u8]>) -> impl Iterator<Item = Transfer<'_>> {
        let chunks = snapshot.unwrap_or_default().chunks(CHUNK_BYTES).zip(0..=u16::MAX);
        (chunks.skip(self.first_index.into()).take(u64::BITS as usize))
            .filter(move |(_, index)| self.mask >> (index - self.first_index) & 1 == 1)
            .map(move |(bytes, index)| Transfer::Chunk { key: self.key, index, bytes })
            .chain(snapshot.is_none().then_some(Transfer::Missing(self.key)))
    }
}

/// A message about a snapshot. It has a datagram of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transfer<'a> {
    /// A joiner asks which snapshot to download. One of the next three answers it.
    Query,
    Offer(SnapshotDigest),
    /// The replica is downloading a snapshot from a player, and has `chunk_count` chunks.
    Pending {
        chunk_count: u16,
    },
    /// The joiner must replay from frame 0.
    Unavailable,
    Request(ChunkRequest),
    Chunk {
        key: SnapshotKey,
        index: u16,
        bytes: &'a [u8],
    },
    Missing(SnapshotKey),
}

impl<'a> Transfer<'a> {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut writer = Vec::new();
        match *self {
            Self::Query => writer.write_u8(0),
            Self::Offer(digest) => {
                writer.write_u8(1);
                digest.encode(&mut writer);
            }
            Self::Pending { chunk_count } => {
                writer.write_u8(2);
                writer.write_u16(chunk_count);
            }
            Self::Unavailable => writer.write_u8(3),
            Self::Request(ChunkRequest { key, first_index, mask }) => {
                writer.write_u8(4);
                writer.write_u64(key.0);
                writer.write_u16(first_index);
                writer.write_u64(mask);
            }
            Self::Chunk { key, index, bytes } => {
                writer.write_u8(5);
                writer.write_u64(key.0);
                writer.write_u16(index);
                writer.write_bytes(bytes);
            }
            Self::Missing(key) => {
                writer.write_u8(6);
                writer.write_u64(key.0);
            }
        }
        writer
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let read_key = |reader: &mut Reader| reader.read_u64().map(SnapshotKey);
        Ok(match reader.read_u8()? {
            0 => Self::Query,
            1 => Self::Offer(SnapshotDigest::decode(reader)?),
            2 => Self::Pending { chunk_count: reader.read_u16()? },
            3 => Self::Unavailable,
            4 => Self::Request(ChunkRequest {
                key: read_key(reader)?,
                first_index: reader.read_u16()?,
                mask: reader.read_u64()?,
            }),
            5 => Self::Chunk { key: read_key(reader)?, index: reader.read_u16()?, bytes: reader.read_remaining() },
            6 => Self::Missing(read_key(reader)?),
            _ => return Err(DecodeError::Invalid("transfer kind")),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_most_40_snapshots_are_retained_and_one_precedes_any_delay() {
        let settings = RoomSettings::new(2, 60, 1);
        for newest_frame in (300_000..600_000).step_by(120 * 7) {
            let frames =
                (0..=newest_frame).step_by(120).filter(|frame| settings.is_snapshot_retained(*frame, newest_frame));
            let ages: Vec<_> = frames.map(|frame| newest_frame - frame).collect();
            assert!(ages.len() <= 40 && ages[0] > 3500 * 60, "{ages:?}");
            assert!(ages.windows(2).all(|pair| pair[0] - pair[1] <= 120.max(pair[1] / 3)), "{ages:?}");
        }
    }

    #[test]
    fn digest_of_an_empty_or_oversized_snapshot_is_invalid() {
        for (byte_count, is_valid) in [(0, false), (MAX_SNAPSHOT_BYTES, true), (MAX_SNAPSHOT_BYTES + 1, false)] {
            let offer = Transfer::Offer(SnapshotDigest { frame: 120, byte_count, hash: [7; _] });
            assert_eq!(Transfer::decode(&offer.to_bytes()).ok(), is_valid.then_some(offer));
        }
    }
}

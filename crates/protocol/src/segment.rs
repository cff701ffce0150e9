//! A segment: a fixed range of a room's committed entries, as a file that a CDN can cache. See `journal/clients/segments.md`.

use std::ops::Range;

use crate::{DecodeError, Reader, Replay, RoomId, RoomSettings, Writer};

const SEGMENT_VERSION: u8 = 1;
const MAGIC: &[u8; 8] = b"FLSEGMNT";
/// A segment has as many entries as this time has frames. Cached segments depend on it.
const SEGMENT_DURATION_S: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment<'a> {
    pub room_id: RoomId,
    pub index: u32,
    /// The length-prefixed entries of [`Self::get_entry_range`]. The last segment stops at the `Ended` entry.
    pub stream: &'a [u8],
}

impl<'a> Segment<'a> {
    /// Returns the indices in the log of the entries of segment `index`.
    pub fn get_entry_range(settings: &RoomSettings, index: u32) -> Range<u32> {
        let entry_count = SEGMENT_DURATION_S * settings.tick_hz;
        let start = index.saturating_mul(entry_count);
        start..start.saturating_add(entry_count)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut file = MAGIC.to_vec();
        file.write_u8(SEGMENT_VERSION);
        file.write_u64(self.room_id.0);
        file.write_u32(self.index);
        file.write_bytes(self.stream);
        let digest = blake3::hash(&file);
        file.write_bytes(digest.as_bytes());
        file
    }

    /// Checks the digest of `file`. Its entries can be checked only after those of all earlier segments.
    pub fn decode(file: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(file);
        if reader.read_array()? != *MAGIC {
            return Err(DecodeError::Invalid("file signature: this is not a framelog segment"));
        }
        reader.read_stored_version("segment", SEGMENT_VERSION)?;
        let (room_id, index) = (RoomId(reader.read_u64()?), reader.read_u32()?);
        let (stream, _) =
            reader.read_remaining().split_last_chunk::<{ blake3::OUT_LEN }>().ok_or(DecodeError::Truncated)?;
        match Replay::has_valid_digest(file) {
            true => Ok(Self { room_id, index, stream }),
            false => Err(DecodeError::Invalid("segment digest: the file is corrupt or truncated")),
        }
    }
}

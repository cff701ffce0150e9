//! The replay file: a room's whole log between a versioned header and a BLAKE3 digest.

use crate::{DecodeError, FeatureSet, History, Reader, RoomId, Writer, split_entries};

pub const REPLAY_VERSION: u8 = 2;
const MAGIC: &[u8; 8] = b"FLREPLAY";

/// A verified replay file.
#[derive(Clone, Debug)]
pub struct Replay<'a> {
    pub room_id: RoomId,
    /// The log as length-prefixed entries; see [`split_entries`].
    pub stream: &'a [u8],
    /// The state after the last entry, which ends the room unless the replay is partial.
    pub history: History,
}

impl<'a> Replay<'a> {
    /// The offset of entry 0 in a file.
    pub const HEADER_BYTES: usize = MAGIC.len() + size_of::<u8>() + size_of::<u64>();

    /// Returns the file for an ended room's `stream`, which runs from entry 0 to the `Ended` entry.
    pub fn encode(room_id: RoomId, stream: &[u8]) -> Vec<u8> {
        let mut file = MAGIC.to_vec();
        file.write_u8(REPLAY_VERSION);
        file.write_u64(room_id.0);
        file.write_bytes(stream);
        let digest = blake3::hash(&file);
        file.write_bytes(digest.as_bytes());
        file
    }

    pub fn has_valid_digest(file: &[u8]) -> bool {
        file.split_last_chunk().is_some_and(|(content, digest)| blake3::hash(content) == *digest)
    }

    /// Returns the room id, and a reader of what follows the header.
    fn read_header(file: &'a [u8]) -> Result<(RoomId, Reader<'a>), DecodeError> {
        let mut reader = Reader::new(file);
        if reader.read_array()? != *MAGIC {
            return Err(DecodeError::Invalid("file signature: this is not a framelog replay"));
        }
        reader.read_stored_version("replay", REPLAY_VERSION)?;
        Ok((RoomId(reader.read_u64()?), reader))
    }

    /// Returns the state after entry 0, from the start of a file. It does not check the digest.
    pub fn decode_first_entry(prefix: &'a [u8]) -> Result<History, DecodeError> {
        History::from_first_entry(Self::read_header(prefix)?.1.read_prefixed()?)
    }

    /// Checks the digest and every entry of `file`.
    pub fn decode(file: &'a [u8]) -> Result<Self, DecodeError> {
        let replay = Self::decode_partial(file)?;
        match replay.history.has_ended() {
            true => Ok(replay),
            false => Err(DecodeError::Invalid("replay: it is partial, because the room's last entry is missing")),
        }
    }

    /// Like [`Self::decode`], but also accepts the committed prefix of a lost room, which is no result.
    pub fn decode_partial(file: &'a [u8]) -> Result<Self, DecodeError> {
        let (room_id, mut reader) = Self::read_header(file)?;
        let (stream, _) =
            reader.read_remaining().split_last_chunk::<{ blake3::OUT_LEN }>().ok_or(DecodeError::Truncated)?;
        if !Self::has_valid_digest(file) {
            return Err(DecodeError::Invalid("replay digest: the file is corrupt or truncated"));
        }
        let mut payloads = split_entries(stream);
        let mut history = History::from_first_entry_with_report(payloads.next().ok_or(DecodeError::Truncated)??)?;
        if !history.get_settings().features.is_subset(FeatureSet::ALL) {
            return Err(DecodeError::Invalid("replay: its room requires a feature that this build lacks"));
        }
        for payload in payloads {
            history.apply(payload?)?;
        }
        Ok(Self { room_id, stream, history })
    }
}

//! The first format of records: one file for each room, with a header of fixed size and then the replay.

use std::io;
use std::path::Path;

use framelog_file_queue::ChunkStream;
use framelog_fs::FileSystem;
use framelog_protocol::RoomId;
use xxhash_rust::xxh3::xxh3_64;

use crate::files::{CHUNK_BYTES, Header, build_data_error};

pub(crate) const REPLAY_EXTENSION: &str = "replay";
const HEADER_BYTES: usize = 256;

/// Returns the header and the replay, whose last chunk fails if its digest is wrong. The result is the file's header
/// without its checksum. The file's time is not trusted, so the room counts as having ended at `end_ms`.
pub(crate) fn open_replay_file(
    file_system: &dyn FileSystem,
    path: &Path,
    room_id: RoomId,
    end_ms: i64,
) -> io::Result<(Header, ChunkStream)> {
    let file = file_system.open_file(path)?;
    let (file_bytes, stored_header) = (file.get_length()?, file.read_at(0, HEADER_BYTES)?);
    let digest_position = file_bytes.saturating_sub(blake3::OUT_LEN as u64);
    let mut position = HEADER_BYTES as u64;
    let (result, _) = stored_header
        .split_last_chunk()
        .filter(|(result, checksum)| xxh3_64(result).to_le_bytes() == **checksum && digest_position >= position)
        .ok_or_else(|| build_data_error("the file is truncated, or its header is corrupt"))?;
    let (replay_bytes, mut hasher) = (file_bytes - position, blake3::Hasher::new());
    let path = path.to_owned();
    // Every thread migrates many files at once, so none stays open.
    let stream = ChunkStream::new(replay_bytes, move |file_system| {
        let is_digest = position >= digest_position;
        let byte_count = if is_digest { file_bytes } else { digest_position } - position;
        let chunk = file_system.open_file(&path)?.read_at(position, byte_count.min(CHUNK_BYTES) as usize)?;
        position += chunk.len() as u64;
        if chunk.is_empty() {
            return Ok(None);
        } else if is_digest && hasher.finalize() != chunk[..] {
            return Err(build_data_error("the replay's digest is wrong"));
        }
        hasher.update(&chunk);
        Ok(Some(chunk))
    });
    // Few keys keep the offers to peers large, and more than one spreads the copies that are missing.
    let placement_key = room_id.0 % 256;
    let (result, holder_ids) = (result.into(), [].into());
    Ok((Header { room_id, result, replay_bytes, end_ms, placement_key, holder_ids, retention_s: None }, stream))
}

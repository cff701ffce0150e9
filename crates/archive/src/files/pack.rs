//! Pack files and their indices. A replay is durable before its index entry is written, so an entry never names torn
//! data, and start-up reads only the indices.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use framelog_file_queue::{ChunkStream, Cost};
use framelog_fs::{FileSystem, ignore_not_found};
use framelog_protocol::{NodeId, RoomId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Fragment, build_data_error};
use crate::migration::index_entry_v2;

pub(super) const PACK_EXTENSION: &str = "pack";
pub(super) const INDEX_EXTENSION: &str = "index";
/// The replay bytes that one checksum covers.
pub(crate) const BLOCK_BYTES: u64 = 32 << 10;
const BLOCKS_PER_READ: u64 = 8;
const CHECKSUM_BYTES: usize = 8;
/// Starts each index entry. Its last byte is the format's version.
const ENTRY_SIGNATURE: [u8; 4] = *b"FLA\x03";

/// Everything in a record but its replay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub room_id: RoomId,
    /// Opaque to the archive.
    pub result: Box<[u8]>,
    pub replay_bytes: u64,
    /// When the room ended, on the local retention clock.
    pub end_ms: i64,
    /// Equal on all holders, and for all rooms with the same replicas. It ranks the nodes for further copies.
    pub placement_key: u64,
    /// The other nodes that were expected to have a copy when this one was written.
    pub holder_ids: Box<[NodeId]>,
    /// From the end, on every holder. `None` in a record of an earlier release, which takes that of its first holder.
    pub retention_s: Option<u32>,
}

#[derive(Clone, Debug)]
pub(crate) struct Record {
    pub header: Header,
    pub pack_id: u64,
    /// The offset of the replay's first block in the pack.
    pub position: u64,
    /// The offset and the size of the record's entry in the index.
    entry_position: u64,
    entry_bytes: usize,
}

fn get_path(directory: &Path, pack_id: u64, extension: &str) -> PathBuf {
    directory.join(format!("{pack_id}.{extension}"))
}

/// Returns the size in a pack of the first `replay_bytes` of a replay.
fn get_stored_bytes(replay_bytes: u64) -> u64 {
    replay_bytes.saturating_add(replay_bytes.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES as u64)
}

fn compute_block_checksum(room_id: RoomId, offset: u64, block: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(block, room_id.0 ^ offset).to_le_bytes()
}

impl Record {
    /// Returns up to `block_count` verified blocks from `offset`, which is a multiple of [`BLOCK_BYTES`].
    pub fn read_blocks(
        &self,
        file_system: &dyn FileSystem,
        directory: &Path,
        offset: u64,
        block_count: u64,
    ) -> io::Result<Vec<u8>> {
        let byte_count = self.header.replay_bytes.saturating_sub(offset).min(block_count * BLOCK_BYTES);
        let path = get_path(directory, self.pack_id, PACK_EXTENSION);
        let position = self.position + get_stored_bytes(offset);
        let stored = file_system.open_file(&path)?.read_at(position, get_stored_bytes(byte_count) as usize)?;
        let mut bytes = Vec::with_capacity(byte_count as usize);
        let blocks = stored.chunks(BLOCK_BYTES as usize + CHECKSUM_BYTES);
        for (block, checksum) in blocks.filter_map(<[u8]>::split_last_chunk) {
            if compute_block_checksum(self.header.room_id, offset + bytes.len() as u64, block) != *checksum {
                break;
            }
            bytes.extend_from_slice(block);
        }
        if bytes.len() as u64 != byte_count {
            let position = position + get_stored_bytes(bytes.len() as u64);
            return Err(build_data_error(format!("the block at offset {position} of {} is corrupt", path.display())));
        }
        Ok(bytes)
    }

    /// Returns whether the next start would find the record in the index.
    pub fn verify_index_entry(&self, file_system: &dyn FileSystem, directory: &Path) -> bool {
        let path = get_path(directory, self.pack_id, INDEX_EXTENSION);
        let entry = file_system.open_file(&path).and_then(|file| file.read_at(self.entry_position, self.entry_bytes));
        let stored = entry.ok().and_then(|entry| decode_entry(self.pack_id, self.entry_position, &entry));
        stored.is_some_and(|stored| (stored.header.room_id, stored.position) == (self.header.room_id, self.position))
    }

    pub fn open_stream(&self, directory: &Arc<Path>) -> ChunkStream {
        let (record, directory, mut offset) = (self.clone(), directory.clone(), 0);
        ChunkStream::new(self.header.replay_bytes, move |file_system| {
            if offset == record.header.replay_bytes {
                return Ok(None);
            }
            let bytes = record.read_blocks(file_system, &directory, offset, BLOCKS_PER_READ)?;
            offset += bytes.len() as u64;
            Ok(Some(bytes))
        })
    }
}

/// The exclusive right to append to one pack. It keeps no file open.
#[derive(Debug)]
pub(crate) struct PackWriter {
    directory: Arc<Path>,
    pack_id: u64,
    length: u64,
    index_length: u64,
    /// The room and the position of the latest replay, which later fragments continue.
    latest_replay: Option<(RoomId, u64)>,
    has_failed: bool,
}

impl PackWriter {
    /// A larger pack takes no further batch, because its space is freed only when its last record expires.
    const MAX_REUSED_BYTES: u64 = 64 << 20;

    pub fn new(directory: Arc<Path>, pack_id: u64) -> Self {
        Self { directory, pack_id, length: 0, index_length: 0, latest_replay: None, has_failed: false }
    }

    pub fn get_pack_id(&self) -> u64 {
        self.pack_id
    }

    pub fn is_reusable(&self) -> bool {
        !self.has_failed && self.length < Self::MAX_REUSED_BYTES
    }

    pub fn get_append_cost(&self, byte_count: usize) -> Cost {
        Cost { byte_count, sync_count: 2 + u32::from(self.latest_replay.is_none()) }
    }

    /// Appends `fragments` durably, and returns the records that they complete. Do not call it again after an error.
    pub fn append_fragments(
        &mut self,
        file_system: &dyn FileSystem,
        fragments: &[Fragment],
    ) -> io::Result<Vec<Record>> {
        if fragments.is_empty() {
            return Ok(Vec::new());
        }
        self.has_failed = true;
        let is_new = self.latest_replay.is_none();
        let (mut blocks, mut entries, mut records) = (Vec::new(), Vec::new(), Vec::new());
        for fragment in fragments {
            let position = self.encode_fragment(fragment, &mut blocks)?;
            if fragment.is_last() {
                let entry_position = self.index_length + entries.len() as u64;
                let entry_bytes = encode_entry(&fragment.header, position, &mut entries);
                let (header, pack_id) = (fragment.header.clone(), self.pack_id);
                records.push(Record { header, pack_id, position, entry_position, entry_bytes });
            }
        }
        for (extension, bytes) in [(PACK_EXTENSION, &blocks), (INDEX_EXTENSION, &entries)] {
            let path = get_path(&self.directory, self.pack_id, extension);
            let mut file = if is_new { file_system.create_file(&path)? } else { file_system.open_file(&path)? };
            if !bytes.is_empty() {
                file.append(bytes)?;
                file.sync()?;
            }
        }
        if is_new {
            file_system.sync_directory(&self.directory)?;
        }
        self.length += blocks.len() as u64;
        self.index_length += entries.len() as u64;
        self.has_failed = false;
        Ok(records)
    }

    /// Returns the position of the replay that `fragment` is a part of.
    fn encode_fragment(&mut self, fragment: &Fragment, blocks: &mut Vec<u8>) -> io::Result<u64> {
        let Fragment { header, offset, bytes } = fragment;
        let (room_id, pack_length) = (header.room_id, self.length + blocks.len() as u64);
        if *offset == 0 {
            self.latest_replay = Some((room_id, pack_length));
        }
        let position = pack_length.wrapping_sub(get_stored_bytes(*offset));
        if self.latest_replay != Some((room_id, position)) || offset % BLOCK_BYTES != 0 {
            return Err(build_data_error(format!("offset {offset} does not continue the replay of room {room_id}")));
        }
        for (block_index, block) in (0..).zip(bytes.chunks(BLOCK_BYTES as usize)) {
            blocks.extend_from_slice(block);
            blocks.extend(compute_block_checksum(room_id, offset + block_index * BLOCK_BYTES, block));
        }
        Ok(position)
    }
}

/// An entry is the signature, the payload's length and checksum, and the payload. Returns its size.
fn encode_entry(header: &Header, position: u64, entries: &mut Vec<u8>) -> usize {
    let start = entries.len();
    let payload = postcard::to_stdvec(&(header, position)).expect("a header is serializable");
    entries.extend(ENTRY_SIGNATURE);
    entries.extend((payload.len() as u32).to_le_bytes());
    entries.extend(xxh3_64(&payload).to_le_bytes());
    entries.extend(payload);
    entries.len() - start
}

fn decode_entry(pack_id: u64, entry_position: u64, entries: &[u8]) -> Option<Record> {
    let (signature, bytes) = entries.split_first_chunk()?;
    let decode_payload = match *signature {
        ENTRY_SIGNATURE => |payload: &[u8]| postcard::from_bytes(payload).ok(),
        index_entry_v2::ENTRY_SIGNATURE => index_entry_v2::decode_payload,
        _ => return None,
    };
    let (payload_length, bytes) = bytes.split_first_chunk()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let (payload, remainder) = bytes.split_at_checked(u32::from_le_bytes(*payload_length) as usize)?;
    if xxh3_64(payload).to_le_bytes() != *checksum {
        return None;
    }
    let (header, position) = decode_payload(payload)?;
    Some(Record { header, pack_id, position, entry_position, entry_bytes: entries.len() - remainder.len() })
}

/// Returns the records of the intact entries that the disk holds. A torn or corrupt entry affects no other.
pub(super) fn read_index(file_system: &dyn FileSystem, directory: &Path, pack_id: u64) -> io::Result<Vec<Record>> {
    let path = get_path(directory, pack_id, INDEX_EXTENSION);
    let Some(mut file) = ignore_not_found(file_system.open_file(&path))? else { return Ok(Vec::new()) };
    file.sync()?;
    file.evict_cached_pages()?;
    let content = file.read_at(0, file.get_length()? as usize)?;
    let (mut remainder, mut records, mut skipped_byte_count) = (&content[..], Vec::new(), 0);
    while !remainder.is_empty() {
        if let Some(record) = decode_entry(pack_id, (content.len() - remainder.len()) as u64, remainder) {
            remainder = &remainder[record.entry_bytes..];
            records.push(record);
        } else {
            skipped_byte_count += 1;
            remainder = &remainder[1..];
        }
    }
    if skipped_byte_count > 0 {
        let path = path.display();
        tracing::warn!(%path, skipped_byte_count, "an archive index has torn or corrupt entries; peers restore them");
    }
    Ok(records)
}

pub(crate) fn remove_pack(file_system: &dyn FileSystem, directory: &Path, pack_id: u64) -> io::Result<()> {
    for extension in [INDEX_EXTENSION, PACK_EXTENSION] {
        ignore_not_found(file_system.remove_file(&get_path(directory, pack_id, extension)))?;
    }
    Ok(())
}

/// Returns whether both files of each of `pack_ids` can be opened.
pub(crate) fn can_open_packs(file_system: &dyn FileSystem, directory: &Path, pack_ids: &[u64]) -> bool {
    let can_open = |pack_id, extension| file_system.open_file(&get_path(directory, pack_id, extension)).is_ok();
    pack_ids.iter().all(|&pack_id| can_open(pack_id, INDEX_EXTENSION) && can_open(pack_id, PACK_EXTENSION))
}

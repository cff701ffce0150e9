//! The format of history files. Everything here runs inside file jobs.
//!
//! `ROOM-GENERATION.entries` has each entry at its offset in the log, and `ROOM-GENERATION.index` the [`Boundary`] of
//! each block. The chain hash is the checksum: a block is intact if it leads from its first boundary to its second.
//! Either file may have holes, or torn bytes after the checkpoint, and a lookup needs no index in memory.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fmt, io};

use framelog_fs::{File, FileSystem, create_directories, get_parent_directory, ignore_not_found, is_disk_full};
use framelog_protocol::{Reader, RoomId};
use framelog_replication::{BLOCK_ENTRY_COUNT, Boundary, EntryRun, Log, MAX_PAYLOAD_BYTES};

const EXTENSIONS: [&str; 2] = ["entries", "index"];
/// The syncs that make a write durable.
pub(super) const SYNC_COUNT: u32 = EXTENSIONS.len() as u32;
const MAX_BLOCK_BYTES: usize = BLOCK_ENTRY_COUNT as usize * (MAX_PAYLOAD_BYTES + 2);
/// Bounds the index bytes of one read to 24 KB.
const MAX_READ_ENTRY_COUNT: u32 = 2048 * BLOCK_ENTRY_COUNT;

/// Names the files of one prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FileId {
    pub room_id: RoomId,
    pub generation: u64,
}

impl FileId {
    pub fn from_log(room_id: RoomId, log: &Log) -> Option<Self> {
        Some(Self { room_id, generation: log.get_prefix_generation()? })
    }

    pub fn from_file_name(name: &str) -> Option<Self> {
        let (room_id, generation) = name.split_once('.')?.0.split_once('-')?;
        Some(Self { room_id: room_id.parse().ok()?, generation: u64::from_str_radix(generation, 16).ok()? })
    }
}

#[derive(Debug)]
struct SyncError(io::Error);

impl fmt::Display for SyncError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "the sync failed: {}", self.0)
    }
}

impl std::error::Error for SyncError {}

/// Returns whether an `error` of [`HistoryFiles::write_run`] may have discarded earlier writes that were not synced.
/// Only a write that is refused for lack of space is known to leave them alone.
pub(super) fn may_have_discarded_writes(error: &io::Error) -> bool {
    !is_disk_full(error) || error.get_ref().is_some_and(|source| source.is::<SyncError>())
}

/// What the index says of one block.
#[derive(Clone, Copy)]
struct Block {
    start: u32,
    before: Boundary,
    after: Boundary,
}

impl Block {
    fn get_byte_count(&self) -> usize {
        self.after.offset.saturating_sub(self.before.offset) as usize
    }

    /// `bytes` are those of the entries file from `offset` on.
    fn is_intact(&self, offset: u32, bytes: &[u8]) -> bool {
        let stream = bytes.get((self.before.offset - offset) as usize..(self.after.offset - offset) as usize);
        stream
            .and_then(|stream| EntryRun::from_stream(self.start, self.before, stream.to_vec()).ok())
            .is_some_and(|run| run.get_boundaries() == [self.before, self.after])
    }
}

/// Returns one block that spans all `blocks`, which are consecutive in either order.
fn join_blocks(blocks: &[Block]) -> io::Result<Block> {
    let ends = blocks.iter().min_by_key(|block| block.start).zip(blocks.iter().max_by_key(|block| block.start));
    ends.map(|(first, last)| Block { after: last.after, ..*first }).ok_or_else(|| {
        io::Error::new(io::ErrorKind::InvalidData, "a block is missing or does not match its chain hash")
    })
}

#[derive(Clone, Debug)]
pub(super) struct HistoryFiles {
    /// Without an extension.
    path: PathBuf,
}

impl HistoryFiles {
    pub fn new(directory: &Path, FileId { room_id, generation }: FileId) -> Self {
        Self { path: directory.join(format!("{room_id}-{generation:016x}")) }
    }

    fn get_paths(&self) -> [PathBuf; 2] {
        EXTENSIONS.map(|extension| self.path.with_extension(extension))
    }

    /// Writes `run`. With `is_synced`, it and all earlier writes are then durable.
    pub fn write_run(&self, file_system: &dyn FileSystem, run: &EntryRun, is_synced: bool) -> io::Result<()> {
        let mut index = Vec::new();
        run.get_boundaries().iter().for_each(|boundary| boundary.encode(&mut index));
        let writes =
            [(run.get_boundaries()[0].offset.into(), run.get_stream()), (get_index_offset(run.get_start()), &index)];
        for (path, (offset, bytes)) in self.get_paths().iter().zip(writes) {
            let mut file = open_or_create_file(file_system, path)?;
            file.write_at(offset, bytes)?;
            if is_synced {
                file.sync().map_err(|error| io::Error::new(error.kind(), SyncError(error)))?;
            }
        }
        Ok(())
    }

    /// Makes all writes durable, and later reads return what the disk holds.
    pub fn sync(&self, file_system: &dyn FileSystem) -> io::Result<()> {
        self.get_paths().iter().try_for_each(|path| {
            let mut file = file_system.open_file(path)?;
            file.sync().and_then(|()| file.evict_cached_pages())
        })
    }

    pub fn delete(&self, file_system: &dyn FileSystem) -> io::Result<()> {
        self.get_paths().iter().try_for_each(|path| ignore_not_found(file_system.remove_file(path)).map(drop))
    }

    /// Returns the intact blocks at the start of `entries`: at least one, and no more than reach `max_bytes`.
    pub fn read_first_blocks(
        &self,
        file_system: &dyn FileSystem,
        entries: Range<u32>,
        max_bytes: usize,
    ) -> io::Result<EntryRun> {
        let end = entries.end.min(entries.start + MAX_READ_ENTRY_COUNT);
        self.read_blocks(file_system, self.read_index(file_system, entries.start..end)?.into_iter(), max_bytes)
    }

    /// Like [`Self::read_first_blocks`], for the blocks just before `end`, where the chain hash must be `end_hash`.
    pub fn read_blocks_before(
        &self,
        file_system: &dyn FileSystem,
        (end, end_hash): (u32, u64),
        max_bytes: usize,
    ) -> io::Result<EntryRun> {
        let blocks = self.read_index(file_system, end.saturating_sub(MAX_READ_ENTRY_COUNT)..end)?;
        let is_linked = blocks.last().is_some_and(|block| { block.after.hash } == end_hash);
        self.read_blocks(file_system, blocks.into_iter().rev().filter(|_| is_linked), max_bytes)
    }

    fn read_index(&self, file_system: &dyn FileSystem, entries: Range<u32>) -> io::Result<Vec<Block>> {
        let [_, path] = self.get_paths();
        let offset = get_index_offset(entries.start);
        let byte_count = (get_index_offset(entries.end) - offset) as usize + Boundary::ENCODED_BYTES;
        let mut bytes = file_system.open_file(&path)?.read_at(offset, byte_count)?;
        bytes.resize(byte_count, 0);
        let mut reader = Reader::new(&bytes);
        let boundaries: Vec<_> = std::iter::from_fn(|| Boundary::decode(&mut reader).ok()).collect();
        let blocks = entries.step_by(BLOCK_ENTRY_COUNT as usize).zip(boundaries.windows(2));
        Ok(blocks.map(|(start, pair)| Block { start, before: pair[0], after: pair[1] }).collect())
    }

    /// Reads `blocks` up to the first damaged one.
    fn read_blocks(
        &self,
        file_system: &dyn FileSystem,
        blocks: impl Iterator<Item = Block>,
        max_bytes: usize,
    ) -> io::Result<EntryRun> {
        let mut byte_count = 0;
        let is_selected = |block: &Block| {
            let has_space = byte_count < max_bytes;
            byte_count += block.get_byte_count();
            has_space && (1..=MAX_BLOCK_BYTES).contains(&block.get_byte_count())
        };
        let blocks: Vec<Block> = blocks.take_while(is_selected).collect();
        let ([path, _], selection) = (self.get_paths(), join_blocks(&blocks)?);
        let offset = selection.before.offset;
        let bytes = file_system.open_file(&path)?.read_at(offset.into(), selection.get_byte_count())?;
        let intact = join_blocks(&blocks[..blocks.iter().take_while(|block| block.is_intact(offset, &bytes)).count()])?;
        let stream = bytes[(intact.before.offset - offset) as usize..][..intact.get_byte_count()].to_vec();
        EntryRun::from_stream(intact.start, intact.before, stream).map_err(io::Error::other)
    }
}

/// Returns the offset in the index file of the boundary at `length`.
fn get_index_offset(length: u32) -> u64 {
    u64::from(length / BLOCK_ENTRY_COUNT) * Boundary::ENCODED_BYTES as u64
}

/// A file gets content only once its name is durable.
fn open_or_create_file(file_system: &dyn FileSystem, path: &Path) -> io::Result<Box<dyn File>> {
    let directory = get_parent_directory(path);
    let file = match ignore_not_found(file_system.open_file(path))? {
        Some(file) => file,
        None => create_directories(file_system, directory).and_then(|()| file_system.create_file(path))?,
    };
    if file.get_length()? == 0 {
        file_system.sync_directory(directory)?;
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use framelog_fs::MemoryFileSystem;
    use framelog_protocol::Writer;

    use super::*;

    const ID: FileId = FileId { room_id: RoomId(7), generation: 9 };
    const ENTRY_COUNT: u32 = 4 * BLOCK_ENTRY_COUNT;

    /// Returns the `entries` of a log in which entry `index` has the payload `index`.
    fn create_run(entries: Range<u32>) -> EntryRun {
        let boundary = if entries.start == 0 {
            Boundary::INITIAL
        } else {
            *create_run(0..entries.start).get_boundaries().last().unwrap()
        };
        let mut stream = Vec::new();
        entries.clone().for_each(|index| stream.write_prefixed(&index.to_le_bytes()));
        EntryRun::from_stream(entries.start, boundary, stream).unwrap()
    }

    /// Returns what a forward and a backward read of all entries give.
    fn read_both_ways(files: &HistoryFiles, file_system: &dyn FileSystem) -> [Option<EntryRun>; 2] {
        let end = (ENTRY_COUNT, create_run(0..ENTRY_COUNT).get_end_hash());
        let forward = files.read_first_blocks(file_system, 0..ENTRY_COUNT, usize::MAX);
        [forward.ok(), files.read_blocks_before(file_system, end, usize::MAX).ok()]
    }

    #[test]
    fn runs_written_in_any_order_survive_a_power_loss() {
        let (files, file_system) = (HistoryFiles::new(Path::new("/history/0"), ID), MemoryFileSystem::default());
        files.write_run(&file_system, &create_run(32..64), true).unwrap();
        file_system.drop_unsynced_writes();
        assert_eq!(read_both_ways(&files, &file_system), [None, Some(create_run(32..64))]);

        files.write_run(&file_system, &create_run(16..32), false).unwrap();
        files.write_run(&file_system, &create_run(0..16), true).unwrap();
        file_system.drop_unsynced_writes();
        assert_eq!(read_both_ways(&files, &file_system), [Some(create_run(0..64)), Some(create_run(0..64))]);
        assert_eq!(files.read_first_blocks(&file_system, 16..64, 1).unwrap(), create_run(16..32));
        assert!(files.read_blocks_before(&file_system, (64, 1), usize::MAX).is_err());

        let names = file_system.list_directory(Path::new("/history/0")).unwrap();
        assert_eq!(Vec::from_iter(names.iter().map(|name| FileId::from_file_name(name))), [Some(ID); 2]);
    }

    #[test]
    fn no_flipped_bit_or_truncation_gives_a_wrong_entry() {
        let (files, intact) = (HistoryFiles::new(Path::new("/"), ID), MemoryFileSystem::default());
        files.write_run(&intact, &create_run(0..ENTRY_COUNT), true).unwrap();
        for (path, length) in intact.list_files() {
            for bit_index in 0..8 * length {
                let (flipped, truncated) = (intact.copy_files(), intact.copy_files());
                flipped.flip_bit(&path, bit_index);
                truncated.open_file(&path).unwrap().truncate(bit_index / 8 / 4 * 4).unwrap();
                for run in [flipped, truncated].iter().flat_map(|damaged| read_both_ways(&files, damaged)).flatten() {
                    assert_eq!(run, create_run(run.get_start()..run.get_end()));
                    assert!(run.get_end() - run.get_start() < ENTRY_COUNT, "bit {bit_index} of {}", path.display());
                }
            }
        }
    }
}

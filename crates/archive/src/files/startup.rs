//! Reading an archive directory before the event loop starts.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, mpsc};

use framelog_file_queue::ChunkStream;
use framelog_fs::{FileSystem, create_directories, is_disk_full, is_media_error};
use framelog_protocol::RoomId;

use super::clock::CLOCK_EXTENSION;
use super::pack::{INDEX_EXTENSION, PACK_EXTENSION, read_index};
use super::{Batch, ClockFile, Header, PackWriter, Record, remove_pack};
use crate::migration::replay_file_v1::{REPLAY_EXTENSION, open_replay_file};

/// The files of release 0.1.0 whose content is on the disk twice.
const MIGRATION_BATCH_SIZE: usize = 64;
/// The clocks of the result feed of `96f8036`.
const OBSOLETE_SUFFIXES: [&str; 2] = [".feed-time", ".expiry-limit"];

/// The content of an archive directory, from which an [`crate::Archive`] starts.
#[derive(Debug)]
pub struct ArchiveFiles {
    pub(crate) directory: Arc<Path>,
    /// In the order of their packs. A later record of a room replaces an earlier one.
    pub(crate) records: Vec<Record>,
    /// The packs whose index could not be read.
    pub(crate) unreadable_pack_ids: Vec<u64>,
    pub(crate) next_pack_id: u64,
    pub(crate) clock_ms: i64,
    pub(crate) clock_file: ClockFile,
}

fn parse_stems<'a, T: FromStr>(names: &'a [String], extension: &'a str) -> impl Iterator<Item = T> + 'a {
    names.iter().filter_map(move |name| name.strip_suffix(extension)?.strip_suffix('.')?.parse().ok())
}

/// Returns whether `error` is a property of one file. Any other, such as the limit of open files, would recur for
/// intact files.
fn is_file_damaged(error: &io::Error) -> bool {
    is_media_error(error) || matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

fn add_path(error: &io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
}

/// Returns `replay`, which also sends to `failures` its errors that are no damage of the file at `path`.
fn report_failures(mut replay: ChunkStream, path: PathBuf, failures: mpsc::Sender<io::Error>) -> ChunkStream {
    ChunkStream::new(replay.get_byte_count(), move |file_system| {
        replay.read_chunk(file_system).inspect_err(|error| {
            if !is_file_damaged(error) {
                _ = failures.send(add_path(error, &path));
            }
        })
    })
}

impl ArchiveFiles {
    /// Describes `directory` without reading it. It must be empty.
    pub fn from_empty_directory(directory: &Path) -> Self {
        let directory = Arc::<Path>::from(directory);
        let clock_file = ClockFile::new(directory.clone(), None);
        Self {
            directory,
            records: Vec::new(),
            unreadable_pack_ids: Vec::new(),
            next_pack_id: 0,
            clock_ms: 0,
            clock_file,
        }
    }

    /// Reads the indices in `directory`, which it creates if needed, and moves files of release 0.1.0 into packs.
    /// A damaged file is logged and left in place. On a full disk a missing `directory` counts as empty, and the caller
    /// must create it before the first write.
    pub fn open(file_system: &dyn FileSystem, directory: &Path) -> io::Result<Self> {
        match create_directories(file_system, directory) {
            Err(error) if is_disk_full(&error) && file_system.list_directory(directory).is_err() => {
                return Ok(Self::from_empty_directory(directory));
            }
            result => result?,
        }
        file_system.sync_directory(directory)?;
        let names = file_system.list_directory(directory)?;
        let mut files = Self::from_empty_directory(directory);
        let pack_ids = parse_stems::<u64>(&names, PACK_EXTENSION).chain(parse_stems(&names, INDEX_EXTENSION));
        for pack_id in BTreeSet::from_iter(pack_ids) {
            files.next_pack_id = pack_id + 1;
            match read_index(file_system, directory, pack_id) {
                Ok(records) if records.is_empty() => remove_pack(file_system, directory, pack_id)?,
                Ok(records) => files.records.extend(records),
                Err(error) if !is_file_damaged(&error) => {
                    return Err(add_path(&error, &directory.join(format!("{pack_id}.{INDEX_EXTENSION}"))));
                }
                Err(error) => {
                    tracing::warn!(pack_id, %error, "cannot read an archive index; peers restore its rooms");
                    files.unreadable_pack_ids.push(pack_id);
                }
            }
        }
        files.clock_file = ClockFile::new(files.directory.clone(), parse_stems(&names, CLOCK_EXTENSION).max());
        for name in names.iter().filter(|name| OBSOLETE_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))) {
            file_system.remove_file(&directory.join(name))?;
        }
        let stored_ms = files.clock_file.get_stored_ms();
        files.clock_ms = files.records.iter().map(|record| record.header.end_ms).chain(stored_ms).fold(0, i64::max);
        files.migrate_replay_files(file_system, &Vec::from_iter(parse_stems(&names, REPLAY_EXTENSION)))?;
        Ok(files)
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns by how much the stored retention clock is ahead of that of `other`.
    pub fn measure_clock_lead_s(&self, other: &Self) -> u32 {
        (self.clock_ms.saturating_sub(other.clock_ms) / 1000).clamp(0, u32::MAX.into()) as u32
    }

    pub fn has_records(&self) -> bool {
        !self.records.is_empty()
    }

    /// Moves the records of `source`, the archive of a thread that no longer runs, into this one. A damaged record is
    /// dropped, as in a running archive, and peers restore it.
    pub fn adopt_records(&mut self, file_system: &dyn FileSystem, source: Self) -> io::Result<()> {
        let (failure_sender, failures) = mpsc::channel();
        for records in source.records.chunk_by(|left, right| left.pack_id == right.pack_id) {
            let (mut batch, pack_id) = (Batch::default(), records[0].pack_id);
            let path = source.directory.join(format!("{pack_id}.{PACK_EXTENSION}"));
            for record in records {
                let end_ms = record.header.end_ms - source.clock_ms + self.clock_ms;
                let replay =
                    report_failures(record.open_stream(&source.directory), path.clone(), failure_sender.clone());
                batch.push_record(Header { end_ms, ..record.header.clone() }, replay);
            }
            self.write_pack(file_system, batch)?;
            failures.try_recv().map_or(Ok(()), Err)?;
            remove_pack(file_system, &source.directory, pack_id)?;
        }
        Ok(())
    }

    fn migrate_replay_files(&mut self, file_system: &dyn FileSystem, room_ids: &[RoomId]) -> io::Result<()> {
        let (failure_sender, failures) = mpsc::channel();
        for room_ids in room_ids.chunks(MIGRATION_BATCH_SIZE) {
            let (mut batch, mut paths) = (Batch::default(), Vec::<(RoomId, PathBuf)>::new());
            for &room_id in room_ids {
                let path = self.directory.join(format!("{room_id}.{REPLAY_EXTENSION}"));
                match open_replay_file(file_system, &path, room_id, self.clock_ms) {
                    Ok((header, replay)) => {
                        batch.push_record(header, report_failures(replay, path.clone(), failure_sender.clone()));
                        paths.push((room_id, path));
                    }
                    Err(error) if !is_file_damaged(&error) => return Err(add_path(&error, &path)),
                    Err(error) => tracing::warn!(path = %path.display(), %error, "cannot read a replay file"),
                }
            }
            let failed_room_ids = self.write_pack(file_system, batch)?;
            for (_, path) in paths.iter().filter(|(room_id, _)| !failed_room_ids.contains(room_id)) {
                file_system.remove_file(path)?;
            }
            failures.try_recv().map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    /// Returns the rooms whose replays could not be read.
    fn write_pack(&mut self, file_system: &dyn FileSystem, mut batch: Batch) -> io::Result<Vec<RoomId>> {
        let mut writer = PackWriter::new(self.directory.clone(), self.next_pack_id);
        self.next_pack_id += 1;
        while !batch.is_empty() {
            // The next attempt copies the whole batch again, so a partial pack would only take the space that it needs.
            let records = writer
                .append_fragments(file_system, &batch.read_chunk(file_system))
                .inspect_err(|_| _ = remove_pack(file_system, &self.directory, writer.get_pack_id()))?;
            self.records.extend(records);
        }
        Ok(batch.take_failed_room_ids())
    }
}

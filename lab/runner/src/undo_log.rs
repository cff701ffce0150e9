//! What a power loss would undo in a data directory.
//!
//! A test server's writes reach the real file system at once, so they survive a kill, as they do in a page cache. How
//! to undo each one is kept in files until the server synchronizes it:
//!
//! ```text
//! .unsynced/INODE.writes    the writes to one file
//! .unsynced/ID.change       one creation, rename or removal
//! .unsynced/ID.backup       a hard link to the file that this change removed or replaced
//! ```

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use framelog_fs::ignore_not_found;
use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

pub const UNDO_DIRECTORY_NAME: &str = ".unsynced";
/// The unit in which a disk applies or loses a write.
const SECTOR_BYTES: u64 = 512;

/// One write to a file.
#[derive(Debug, Serialize, Deserialize)]
pub struct Write {
    pub offset: u64,
    pub byte_count: u64,
    pub old_file_length: u64,
    pub overwritten_bytes: Vec<u8>,
}

impl Write {
    /// Puts back the earlier bytes, or zeros, in each sector for which `is_sector_lost` returns true.
    fn restore_sectors(&self, file: &File, mut is_sector_lost: impl FnMut() -> bool) -> io::Result<()> {
        let mut old_bytes = self.overwritten_bytes.clone();
        old_bytes.resize(self.byte_count as usize, 0);
        let (mut start, end) = (self.offset, file.metadata()?.len().min(self.offset + self.byte_count));
        while start < end {
            let sector_end = (start + 1).next_multiple_of(SECTOR_BYTES).min(end);
            if is_sector_lost() {
                file.write_all_at(
                    &old_bytes[(start - self.offset) as usize..(sector_end - self.offset) as usize],
                    start,
                )?;
            }
            start = sector_end;
        }
        Ok(())
    }
}

/// The writes to one file that the disk lacks, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct UnsyncedWrites {
    /// The next sync writes these.
    pub dirty: Vec<Write>,
    /// A sync has failed for these. Linux keeps them in the page cache, and never writes them.
    pub abandoned: Vec<Write>,
}

impl UnsyncedWrites {
    pub fn evict_abandoned_writes(&mut self, file: &File) -> io::Result<()> {
        self.abandoned.drain(..).rev().try_for_each(|write| write.restore_sectors(file, || true))
    }

    /// With `tearing_rng`, a random part of each write stays.
    fn undo_writes(&mut self, file: &File, mut tearing_rng: Option<&mut SmallRng>) -> io::Result<()> {
        if let Some(first) = self.dirty.first() {
            let lengths = first.old_file_length..=file.metadata()?.len().max(first.old_file_length);
            file.set_len(tearing_rng.as_mut().map_or(first.old_file_length, |rng| rng.random_range(lengths)))?;
        }
        for write in self.dirty.drain(..).rev() {
            write.restore_sectors(file, || tearing_rng.as_mut().is_none_or(|rng| rng.random()))?;
        }
        self.evict_abandoned_writes(file)
    }
}

/// The file that stores one [`UnsyncedWrites`]. It is never shortened, which would add to the latency of a sync.
#[derive(Debug)]
pub struct WritesFile(File);

impl WritesFile {
    pub fn update_writes<T>(&self, update: impl FnOnce(&mut UnsyncedWrites) -> T) -> io::Result<T> {
        let mut text = vec![0; self.0.metadata()?.len() as usize];
        self.0.read_exact_at(&mut text, 0)?;
        let stored_writes = serde_json::Deserializer::from_slice(&text).into_iter().next();
        let mut writes = stored_writes.and_then(Result::ok).unwrap_or_default();
        let result = update(&mut writes);
        self.0.write_all_at(&serde_json::to_vec(&writes)?, 0).map(|()| result)
    }
}

/// The creation or removal of `path`, or a rename to it.
#[derive(Debug, Serialize, Deserialize)]
pub struct NameChange {
    pub path: PathBuf,
    pub source_path: Option<PathBuf>,
}

#[derive(Debug)]
pub struct UndoLog {
    data_directory: PathBuf,
    directory: PathBuf,
}

impl UndoLog {
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let directory = data_directory.join(UNDO_DIRECTORY_NAME);
        fs::create_dir_all(&directory)?;
        Ok(Self { data_directory: data_directory.to_owned(), directory })
    }

    pub fn open_writes_file(&self, file: &File) -> io::Result<WritesFile> {
        let path = self.get_path(file.metadata()?.ino(), "writes");
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(WritesFile)
    }

    /// Calls `apply_change`, and records `change` if that succeeds. `change_id` exceeds all recorded ones.
    pub fn record_change<T>(
        &self,
        change_id: u64,
        change: &NameChange,
        apply_change: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        self.forget_change(change_id)?;
        if change.path.is_file() {
            fs::hard_link(&change.path, self.get_path(change_id, "backup"))?;
        }
        let result = apply_change().inspect_err(|_| _ = self.forget_change(change_id))?;
        fs::write(self.get_path(change_id, "change"), serde_json::to_vec(change)?).map(|()| result)
    }

    pub fn forget_change(&self, change_id: u64) -> io::Result<()> {
        ["change", "backup"]
            .into_iter()
            .try_for_each(|extension| ignore_not_found(fs::remove_file(self.get_path(change_id, extension))).map(drop))
    }

    /// Returns the recorded changes with their ids, oldest first. One whose record was interrupted counts as durable.
    pub fn list_changes(&self) -> io::Result<Vec<(u64, NameChange)>> {
        let mut changes = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if let Some(change_id) =
                entry.file_name().to_str().and_then(|name| name.strip_suffix(".change")?.parse().ok())
            {
                changes.extend(serde_json::from_slice(&fs::read(entry.path())?).map(|change| (change_id, change)));
            }
        }
        changes.sort_by_key(|(change_id, _)| *change_id);
        Ok(changes)
    }

    /// Undoes everything that a stopped server had not synchronized, or with `tearing_rng` a random part of it.
    pub fn apply_power_loss(self, mut tearing_rng: Option<&mut SmallRng>) -> io::Result<()> {
        let changes = self.list_changes()?;
        let kept_count = tearing_rng.as_mut().map_or(0, |rng| rng.random_range(0..=changes.len()));
        for (change_id, NameChange { path, source_path }) in changes[kept_count..].iter().rev() {
            ignore_not_found(match source_path {
                Some(source_path) => fs::rename(path, source_path),
                None if path.is_dir() => fs::remove_dir_all(path),
                None => fs::remove_file(path),
            })?;
            ignore_not_found(fs::rename(self.get_path(*change_id, "backup"), path))?;
        }
        let mut directories = vec![self.data_directory.clone()];
        while let Some(directory) = directories.pop() {
            for entry in fs::read_dir(directory)? {
                let path = entry?.path();
                if path.is_file() {
                    let file = File::options().write(true).open(path)?;
                    let undo_writes =
                        |writes: &mut UnsyncedWrites| writes.undo_writes(&file, tearing_rng.as_deref_mut());
                    self.open_writes_file(&file)?.update_writes(undo_writes)??;
                } else if path != self.directory {
                    directories.push(path);
                }
            }
        }
        fs::remove_dir_all(self.directory)
    }

    fn get_path(&self, id: u64, extension: &str) -> PathBuf {
        self.directory.join(format!("{id}.{extension}"))
    }
}

//! What faults do to the data directory of a server that is not running.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use framelog_fs::ignore_not_found;
use rand::rngs::SmallRng;

use crate::undo_log::{UNDO_DIRECTORY_NAME, UndoLog};

/// Undoes every write, creation, rename and removal that the server had not synchronized.
pub fn drop_unsynced_writes(data_directory: &Path) -> io::Result<()> {
    UndoLog::open(data_directory)?.apply_power_loss(None)
}

/// Like [`drop_unsynced_writes`], but keeps a random prefix of the changes to names, and random sectors of the writes.
pub fn tear_unsynced_writes(data_directory: &Path, rng: &mut SmallRng) -> io::Result<()> {
    UndoLog::open(data_directory)?.apply_power_loss(Some(rng))
}

/// Makes a test server's reads of the file at `path` fail with `EIO` if they cover `offset`.
pub fn make_sector_unreadable(path: &Path, offset: u64) -> io::Result<()> {
    fs::write(get_sector_marker_path(path), offset.to_string())
}

pub fn find_unreadable_offset(path: &Path) -> Option<u64> {
    fs::read_to_string(get_sector_marker_path(path)).ok()?.parse().ok()
}

/// The inode number keeps the marker from applying to a later file of the same name.
fn get_sector_marker_path(path: &Path) -> PathBuf {
    path.with_extension(format!("unreadable-{}", path.metadata().map_or(0, |metadata| metadata.ino())))
}

/// Subtracts `age_us` from the modification time of `path` and of everything below it.
pub fn age_files(path: &Path, age_us: i64) -> io::Result<()> {
    let Some(file) = ignore_not_found(fs::File::open(path))? else { return Ok(()) };
    let (metadata, age) = (file.metadata()?, Duration::from_micros(age_us.unsigned_abs()));
    if metadata.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| age_files(&entry?.path(), age_us))?;
    }
    file.set_modified(if age_us < 0 { metadata.modified()? + age } else { metadata.modified()? - age })
}

/// Removes a directory tree if it exists.
pub fn remove_directory(directory: &Path) -> io::Result<()> {
    ignore_not_found(fs::remove_dir_all(directory)).map(drop)
}

/// Copies a directory tree. Files that a running server deletes meanwhile are left out.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    for entry in ignore_not_found(fs::read_dir(source))?.into_iter().flatten() {
        let name = entry?.file_name();
        let (entry_source, entry_destination) = (source.join(&name), destination.join(&name));
        if !entry_source.is_dir() {
            ignore_not_found(fs::copy(entry_source, entry_destination))?;
        } else if name != UNDO_DIRECTORY_NAME {
            copy_directory(&entry_source, &entry_destination)?;
        }
    }
    Ok(())
}

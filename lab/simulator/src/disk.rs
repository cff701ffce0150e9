//! The WAL and the history files on a node's simulated disk.

use std::path::PathBuf;

use framelog_fs::MemoryFileSystem;
use rand::Rng;

pub(crate) const WAL_DIRECTORY: &str = "/wal";
pub(crate) const HISTORY_DIRECTORY: &str = "/history";

fn list_files(disk: &MemoryFileSystem, directory: &str) -> impl Iterator<Item = (PathBuf, u64)> {
    disk.list_files().into_iter().filter(|(path, _)| path.parent() == Some(directory.as_ref()))
}

fn count_bytes(disk: &MemoryFileSystem, directory: &str) -> u64 {
    list_files(disk, directory).map(|(_, length)| length).sum()
}

pub(crate) fn count_wal_bytes(disk: &MemoryFileSystem) -> u64 {
    count_bytes(disk, WAL_DIRECTORY)
}

/// Flips one random bit of the files in `directory`.
fn flip_random_bit(disk: &MemoryFileSystem, directory: &str, random: &mut impl Rng) {
    let mut offset = random.random_range(0..count_bytes(disk, directory).max(1));
    for (path, length) in list_files(disk, directory) {
        if offset < length {
            return disk.flip_bit(&path, 8 * offset + random.random_range(0..8));
        }
        offset -= length;
    }
}

/// Flips one bit of the WAL, of the history files if there are any, or of both.
pub(crate) fn corrupt_files(disk: &MemoryFileSystem, random: &mut impl Rng) {
    let choices: [&[&str]; 3] = [&[WAL_DIRECTORY], &[HISTORY_DIRECTORY], &[WAL_DIRECTORY, HISTORY_DIRECTORY]];
    let index = if count_bytes(disk, HISTORY_DIRECTORY) > 0 { random.random_range(0..choices.len()) } else { 0 };
    choices[index].iter().for_each(|directory| flip_random_bit(disk, directory, random));
}

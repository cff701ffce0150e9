//! The WAL on a node's simulated disk.

use std::path::PathBuf;

use framelog_fs::MemoryFileSystem;
use rand::Rng;

pub(crate) const WAL_DIRECTORY: &str = "/wal";

fn list_wal_files(disk: &MemoryFileSystem) -> impl Iterator<Item = (PathBuf, u64)> {
    disk.list_files().into_iter().filter(|(path, _)| path.parent() == Some(WAL_DIRECTORY.as_ref()))
}

pub(crate) fn count_wal_bytes(disk: &MemoryFileSystem) -> u64 {
    list_wal_files(disk).map(|(_, length)| length).sum()
}

/// Flips one random bit of the WAL.
pub(crate) fn corrupt_wal(disk: &MemoryFileSystem, random: &mut impl Rng) {
    let mut offset = random.random_range(0..count_wal_bytes(disk).max(1));
    for (path, length) in list_wal_files(disk) {
        if offset < length {
            return disk.flip_bit(&path, 8 * offset + random.random_range(0..8));
        }
        offset -= length;
    }
}

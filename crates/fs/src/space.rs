//! Free space, and its last part, which only the WAL and the member files may use.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::{File, FileSystem, get_parent_directory};

const MAX_RESERVED_BYTES: u64 = 512 << 20;
const UNLIMITED_BYTES: u64 = 1 << 60;

/// The size of a file system.
///
/// As it fills up, a server first warns, then takes no more rooms, and then writes only its WAL. A WAL shrinks only by
/// being written, so a server whose other files had filled the disk could not free any space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// What an unprivileged process can still write.
    pub available_bytes: u64,
    pub total_bytes: u64,
}

impl DiskSpace {
    /// A file system without a size, such as `ramfs` and some FUSE ones, reports 0 for both values.
    pub(crate) fn from_reported(available_bytes: u64, total_bytes: u64) -> Self {
        match total_bytes {
            0 => Self { available_bytes: UNLIMITED_BYTES, total_bytes: UNLIMITED_BYTES },
            _ => Self { available_bytes, total_bytes },
        }
    }

    /// Limits the free share of the bytes to that of the inodes. A file system without a limit has an `inode_count` of 0.
    pub(crate) fn limit_by_inodes(self, free_inode_count: u64, inode_count: u64) -> Self {
        let max_bytes = (u128::from(self.total_bytes) * u128::from(free_inode_count)).checked_div(inode_count.into());
        Self { available_bytes: max_bytes.unwrap_or(u128::MAX).min(self.available_bytes.into()) as u64, ..self }
    }

    pub fn needs_warning(self) -> bool {
        self.available_bytes < (3 * self.get_reserved_bytes()).max(self.total_bytes / 10)
    }

    pub fn can_take_rooms(self) -> bool {
        self.available_bytes >= 2 * self.get_reserved_bytes()
    }

    /// Returns what optional copies may use, so that [`Self::can_take_rooms`] still holds by half of the reserve.
    pub fn get_spare_bytes(self) -> u64 {
        self.available_bytes.saturating_sub(5 * self.get_reserved_bytes() / 2)
    }

    /// Returns whether a copy of `byte_count` bytes that the WAL can then release leaves it half of the reserve.
    pub fn can_move_from_wal(self, byte_count: u64) -> bool {
        self.available_bytes >= self.get_reserved_bytes() / 2 + byte_count
    }

    /// Returns the space that only the WAL, data that leaves it, and the member files may use.
    pub fn get_reserved_bytes(self) -> u64 {
        MAX_RESERVED_BYTES.min(self.total_bytes / 10)
    }
}

/// A file system on which a write fails with `StorageFull` if it would use [`DiskSpace::get_reserved_bytes`].
#[derive(Clone, Debug)]
pub struct UnreservedSpace(pub Arc<dyn FileSystem>);

impl UnreservedSpace {
    fn limit_file(&self, path: &Path, file: Box<dyn File>) -> Box<dyn File> {
        Box::new(LimitedFile { file, file_system: self.0.clone(), directory: get_parent_directory(path).to_owned() })
    }
}

impl FileSystem for UnreservedSpace {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(self.limit_file(path, self.0.create_file(path)?))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(self.limit_file(path, self.0.open_file(path)?))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.0.rename_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.0.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.0.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.0.sync_directory(path)
    }

    fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        self.0.get_disk_space(path)
    }

    fn unlock_reserve(&self) -> Option<&dyn FileSystem> {
        Some(&*self.0)
    }
}

#[derive(Debug)]
struct LimitedFile {
    file: Box<dyn File>,
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
}

impl File for LimitedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        self.file.read_at(offset, byte_count)
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let space = self.file_system.get_disk_space(&self.directory)?;
        if space.available_bytes < space.get_reserved_bytes() + bytes.len() as u64 {
            let message = format!("the last {} bytes of the disk are reserved for the WAL", space.get_reserved_bytes());
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        self.file.write_at(offset, bytes)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.file.truncate(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }

    fn evict_cached_pages(&mut self) -> io::Result<()> {
        self.file.evict_cached_pages()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryFileSystem, is_disk_full};

    #[test]
    fn a_disk_without_free_inodes_is_full() {
        let space = DiskSpace { available_bytes: 800, total_bytes: 1000 };
        for (free_inode_count, inode_count, expected) in [(0, 0, 800), (90, 100, 800), (25, 100, 250), (0, 100, 0)] {
            assert_eq!(space.limit_by_inodes(free_inode_count, inode_count).available_bytes, expected);
        }
    }

    #[test]
    fn the_warning_comes_first_then_admission_stops_and_the_reserve_stays() {
        let (disk, root) = (MemoryFileSystem::default(), Path::new("/"));
        disk.set_capacity_bytes(1000);
        let mut file = UnreservedSpace(Arc::new(disk.clone())).create_file(&root.join("replay")).unwrap();
        for (byte_count, expected) in [(700, (false, true)), (100, (true, true)), (100, (true, false))] {
            file.append(&vec![1; byte_count]).unwrap();
            let space = disk.get_disk_space(root).unwrap();
            assert_eq!((space.needs_warning(), space.can_take_rooms()), expected, "{space:?}");
        }
        assert!(is_disk_full(&file.append(&[1]).unwrap_err()));
        disk.create_file(&root.join("wal")).unwrap().append(&[1; 100]).unwrap();
    }
}

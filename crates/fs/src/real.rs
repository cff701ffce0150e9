//! The operating system's file system.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};

use crate::preallocated_file::PreallocatedFile;
use crate::{DiskSpace, File, FileSystem};

#[derive(Clone, Copy, Debug, Default)]
pub struct RealFileSystem;

impl FileSystem for RealFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(RealFile(fs::File::create_new(path)?)))
    }

    fn create_log_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(PreallocatedFile::new(RealFile(fs::File::create_new(path)?), path)?))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(RealFile(fs::File::options().read(true).write(true).open(path)?)))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        fs::create_dir(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(path)? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all()
    }

    fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let status = rustix::fs::statvfs(path)?;
        let [available_bytes, total_bytes] =
            [status.f_bavail, status.f_blocks].map(|block_count| block_count.saturating_mul(status.f_frsize));
        let space = DiskSpace::from_reported(available_bytes, total_bytes);
        Ok(space.limit_by_inodes(status.f_favail, find_inode_limit(path, status.f_favail, status.f_files)))
    }
}

/// Returns `inode_count`, or 0 if it is no limit. A file system that allocates inodes on demand can report the existing
/// ones as all, and only the creation of a file in `directory` tells that from a full one.
fn find_inode_limit(directory: &Path, free_inode_count: u64, inode_count: u64) -> u64 {
    let is_unlimited = free_inode_count == 0 && inode_count > 0 && tempfile::tempfile_in(directory).is_ok();
    if is_unlimited { 0 } else { inode_count }
}

#[derive(Debug)]
pub(crate) struct RealFile(fs::File);

impl RealFile {
    /// Asks for no timestamp. Since Linux 6.13, the next write after such a query always changes the modification time, and
    /// on ext4 without a journal each sync then writes the inode too. See journal/performance/less-waiting.md.
    #[cfg(target_os = "linux")]
    fn get_link_count(&self) -> io::Result<u64> {
        use rustix::fs::{AtFlags, StatxFlags, statx};
        Ok(statx(&self.0, c"", AtFlags::EMPTY_PATH, StatxFlags::NLINK)?.stx_nlink.into())
    }

    #[cfg(not(target_os = "linux"))]
    fn get_link_count(&self) -> io::Result<u64> {
        Ok(std::os::unix::fs::MetadataExt::nlink(&self.0.metadata()?))
    }
}

impl File for RealFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.get_length()?.saturating_sub(offset).min(byte_count as u64) as usize];
        self.0.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.0.set_len(length)?;
        self.sync()
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync_data()?;
        // The kernel synchronizes a deleted file without an error, but no later process can read it.
        match self.get_link_count()? {
            0 => Err(io::Error::new(io::ErrorKind::NotFound, "the file has been deleted")),
            _ => Ok(()),
        }
    }

    fn evict_cached_pages(&mut self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&self.0, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn start_readahead(&self) {
        /// The kernel shortens a request to the device's readahead size, of which this is the default.
        const REQUEST_BYTES: u64 = 128 << 10;
        for offset in (0..self.get_length().unwrap_or(0)).step_by(REQUEST_BYTES as usize) {
            // The read reports any error.
            _ = rustix::fs::fadvise(
                &self.0,
                offset,
                std::num::NonZero::new(REQUEST_BYTES),
                rustix::fs::Advice::WillNeed,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inodes_are_unlimited_if_none_is_free_and_a_file_can_be_created() {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(find_inode_limit(directory.path(), 0, 5000), 0);
        assert_eq!(find_inode_limit(directory.path(), 1, 5000), 5000);
        assert_eq!(find_inode_limit(&directory.path().join("missing"), 0, 5000), 5000);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}

//! The file system below every file that a server writes.
//!
//! Nothing is durable until it is synchronized, and content and names are synchronized separately:
//!
//! - After a power loss, a file holds everything written before its last successful [`File::sync`]. A range that was
//!   written since holds any bytes.
//! - A creation, rename or removal may be undone by a power loss until [`FileSystem::sync_directory`] has succeeded
//!   for the directory that holds the name. A rename is atomic, and belongs to its destination's directory.
//!
//! Every call may block for as long as the disk hangs, so an event loop makes none.

mod errors;
mod memory;
mod operations;
mod preallocated_file;
mod real;
mod space;

use std::fmt::Debug;
use std::io;
use std::path::Path;

pub use errors::{ignore_not_found, is_disk_full, is_media_error};
pub use memory::MemoryFileSystem;
pub use operations::{TEMPORARY_EXTENSION, create_directories, get_parent_directory, read_file, write_file_atomically};
pub use real::RealFileSystem;
pub use space::{DiskSpace, UnreservedSpace};

/// Directories and the names of files.
pub trait FileSystem: Debug + Send + Sync {
    /// Creates an empty file. Fails with `AlreadyExists` if `path` exists.
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>>;

    /// Like [`Self::create_file`], for a file that is synchronized after each small append. The handle may refuse any
    /// other write. When the file is opened again, its content may be followed by zero bytes.
    fn create_log_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.create_file(path)
    }

    /// Opens an existing file for reads and appends. Only one handle of a file may write at a time.
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>>;

    /// Replaces `destination` if it exists.
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;

    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Creates one directory in an existing parent. Fails with `AlreadyExists` if `path` exists.
    fn create_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns the names of the files and directories in `path`, sorted. Names that are not UTF-8 are left out.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;

    /// Makes every earlier creation, rename and removal in the directory `path` durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns the size of the file system that holds the directory `path`.
    fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace>;

    /// Returns the same files with access to [`DiskSpace::get_reserved_bytes`], if this file system withholds those.
    fn unlock_reserve(&self) -> Option<&dyn FileSystem> {
        None
    }
}

/// An open file.
pub trait File: Debug + Send + Sync {
    fn get_length(&self) -> io::Result<u64>;

    /// Returns `byte_count` bytes from `offset` on, and fewer only at the end of the file.
    fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>>;

    /// After an error, any prefix of `bytes` may have been appended.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_at(self.get_length()?, bytes)
    }

    /// An `offset` past the end of the file leaves zeros before `bytes`, which must not be empty then.
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Shortens the file to `length`, which must not exceed its length, and synchronizes it.
    fn truncate(&mut self, length: u64) -> io::Result<()>;

    /// Makes the content durable. Fails with `NotFound` if the file has been deleted.
    ///
    /// After an error, the bytes written since the last successful call may never reach the disk, although reads
    /// return them and a later call succeeds. Truncate them, or see [`Self::evict_cached_pages`].
    fn sync(&mut self) -> io::Result<()>;

    /// Drops the synchronized content from the page cache. After [`Self::sync`] and this call, reads return what the
    /// disk holds. Do both before trusting a file whose last writer may have failed.
    fn evict_cached_pages(&mut self) -> io::Result<()>;

    /// A hint that the whole file will be read soon.
    fn start_readahead(&self) {}
}

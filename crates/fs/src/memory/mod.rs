//! A deterministic file system in memory, with the faults of a real one.

mod content;
mod names;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use rand::Rng;

use self::content::Content;
use self::names::{Change, Entry, Names, SharedContent};
use crate::{DiskSpace, File, FileSystem, get_parent_directory};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

/// A file system for simulations and tests. Clones share its state. At first only the directory `/` exists.
///
/// Unsynchronized writes survive the end of a process, as in a page cache, but not [`Self::drop_unsynced_writes`].
#[derive(Clone, Debug, Default)]
pub struct MemoryFileSystem(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    names: Names,
    used_bytes: u64,
    capacity_bytes: u64,
    write_errno: Option<i32>,
    sync_count: u64,
}

impl Default for State {
    fn default() -> Self {
        let names = Names::default();
        Self { names, used_bytes: 0, capacity_bytes: DEFAULT_CAPACITY_BYTES, write_errno: None, sync_count: 0 }
    }
}

impl State {
    fn check_writable(&self) -> io::Result<()> {
        self.write_errno.map_or(Ok(()), |errno| Err(io::Error::from_raw_os_error(errno)))
    }

    fn get_available_bytes(&self) -> u64 {
        let is_full = self.check_writable().is_err_and(|error| error.kind() == io::ErrorKind::StorageFull);
        if is_full { 0 } else { self.capacity_bytes.saturating_sub(self.used_bytes) }
    }

    fn create_entry(&mut self, path: &Path, entry: Entry) -> io::Result<()> {
        self.names.check_directory(get_parent_directory(path))?;
        if self.names.get_entry(path).is_some() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        self.check_writable()?;
        self.apply_change(Change { path: path.to_owned(), entry: Some(entry), source_path: None });
        Ok(())
    }

    fn apply_change(&mut self, change: Change) {
        if let Some(Entry::File(content)) = self.names.apply_change(change) {
            let mut content = content.lock().unwrap();
            content.is_deleted = true;
            self.used_bytes -= content.bytes.len() as u64;
        }
    }

    fn edit_all_files(&mut self, mut edit_content: impl FnMut(&mut Content)) {
        self.used_bytes = 0;
        for (_, content) in self.names.iter_files() {
            let mut content = content.lock().unwrap();
            content.is_deleted = false;
            edit_content(&mut content);
            content.evict_clean_pages();
            self.used_bytes += content.bytes.len() as u64;
        }
    }
}

impl MemoryFileSystem {
    /// A power loss that keeps only synchronized content and names. Open files must not be used afterwards.
    pub fn drop_unsynced_writes(&self) {
        let mut state = self.lock_state();
        state.names.undo_unsynced_changes(|| false);
        state.edit_all_files(Content::drop_dirty_bytes);
    }

    /// A power loss that keeps a random subset of the unsynchronized creations, renames and removals, and a damaged
    /// prefix of each file's unsynchronized content. Open files must not be used afterwards.
    pub fn tear_unsynced_writes(&self, random: &mut impl Rng) {
        let mut state = self.lock_state();
        state.names.undo_unsynced_changes(|| random.random());
        state.edit_all_files(|content| content.tear_dirty_bytes(random));
    }

    /// Returns an independent file system of the same capacity, with a durable copy of every file.
    pub fn copy_files(&self) -> Self {
        let state = self.lock_state();
        Self(Arc::new(Mutex::new(State { names: state.names.copy_files(), write_errno: None, ..*state })))
    }

    /// While `errno` is set, every creation, rename, write and sync of new content fails with it.
    pub fn set_write_errno(&self, errno: Option<i32>) {
        self.lock_state().write_errno = errno;
    }

    pub fn get_write_errno(&self) -> Option<i32> {
        self.lock_state().write_errno
    }

    /// A write past `capacity_bytes`, for all files together, writes what fits and fails with `StorageFull`.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.lock_state().capacity_bytes = capacity_bytes;
    }

    /// Flips the bit `bit_index` of the file at `path`, which must have that bit.
    pub fn flip_bit(&self, path: &Path, bit_index: u64) {
        self.get_content(path).lock().unwrap().bytes[bit_index as usize / 8] ^= 1 << (bit_index % 8);
    }

    /// Makes every read that covers `offset` of the existing file at `path` fail with `EIO`. `None` ends that.
    pub fn set_unreadable_offset(&self, path: &Path, offset: Option<u64>) {
        self.get_content(path).lock().unwrap().unreadable_offset = offset.map(|offset| offset as usize);
    }

    /// Returns the path and the length of every file, sorted by path.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let state = self.lock_state();
        let files = state.names.iter_files();
        files.map(|(path, content)| (path.to_owned(), content.lock().unwrap().bytes.len() as u64)).collect()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.lock_state().used_bytes
    }

    /// Returns the number of file and directory syncs so far, from which a simulation can derive latency.
    pub fn get_sync_count(&self) -> u64 {
        self.lock_state().sync_count
    }

    fn get_content(&self, path: &Path) -> SharedContent {
        self.lock_state().names.get_file(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }
}

impl FileSystem for MemoryFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let content = SharedContent::default();
        self.lock_state().create_entry(path, Entry::File(content.clone()))?;
        Ok(Box::new(MemoryFile { file_system: self.clone(), content }))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(MemoryFile { file_system: self.clone(), content: self.lock_state().names.get_file(path)? }))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut state = self.lock_state();
        let entry = Some(Entry::File(state.names.get_file(source)?));
        state.names.check_directory(get_parent_directory(destination))?;
        crate::ignore_not_found(state.names.get_file(destination))?;
        state.check_writable()?;
        state.apply_change(Change { path: destination.to_owned(), entry, source_path: Some(source.to_owned()) });
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut state = self.lock_state();
        state.names.get_file(path)?;
        state.apply_change(Change { path: path.to_owned(), entry: None, source_path: None });
        Ok(())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.lock_state().create_entry(path, Entry::Directory)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let state = self.lock_state();
        state.names.check_directory(path)?;
        Ok(state.names.list_directory(path))
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.lock_state();
        state.names.check_directory(path)?;
        state.names.sync_directory(path);
        state.sync_count += 1;
        Ok(())
    }

    fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let state = self.lock_state();
        state.names.check_directory(path)?;
        Ok(DiskSpace { available_bytes: state.get_available_bytes(), total_bytes: state.capacity_bytes })
    }
}

#[derive(Debug)]
struct MemoryFile {
    file_system: MemoryFileSystem,
    content: SharedContent,
}

impl File for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.content.lock().unwrap().bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        self.content.lock().unwrap().read_at(offset, byte_count)
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut state, mut content) = (self.file_system.lock_state(), self.content.lock().unwrap());
        state.check_writable()?;
        let old_length = content.bytes.len() as u64;
        let byte_count = (old_length + state.get_available_bytes()).saturating_sub(offset).min(bytes.len() as u64);
        if byte_count > 0 {
            content.write_at(offset as usize, &bytes[..byte_count as usize]);
        }
        state.used_bytes += if content.is_deleted { 0 } else { content.bytes.len() as u64 - old_length };
        if byte_count < bytes.len() as u64 { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        {
            let (mut state, mut content) = (self.file_system.lock_state(), self.content.lock().unwrap());
            state.check_writable()?;
            let byte_count = (content.bytes.len() as u64).checked_sub(length).expect("`length` is within the file");
            state.used_bytes -= if content.is_deleted { 0 } else { byte_count };
            content.truncate(length as usize);
        }
        self.sync()
    }

    fn sync(&mut self) -> io::Result<()> {
        let (mut state, mut content) = (self.file_system.lock_state(), self.content.lock().unwrap());
        state.sync_count += 1;
        if content.is_deleted {
            return Err(io::ErrorKind::NotFound.into());
        }
        let result = if content.has_dirty_bytes() { state.check_writable() } else { Ok(()) };
        content.complete_sync(result.is_ok());
        result
    }

    fn evict_cached_pages(&mut self) -> io::Result<()> {
        self.content.lock().unwrap().evict_clean_pages();
        Ok(())
    }
}

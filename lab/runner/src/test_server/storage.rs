//! The real file system, made slow, failing or full, and recorded in an [`UndoLog`] for a power loss.

use std::fmt::Debug;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, io};

use framelog_fs::{DiskSpace, File, FileSystem, RealFileSystem, get_parent_directory, is_disk_full};

use crate::disk::find_unreadable_offset;
use crate::undo_log::{NameChange, UndoLog, UnsyncedWrites, Write, WritesFile};

/// The faults that a disk has at the moment.
pub trait DiskFaults: Debug + Send + Sync {
    fn get_write_errno(&self) -> Option<i32>;

    fn sample_sync_latency(&self) -> Duration;

    fn check_writable(&self) -> io::Result<()> {
        self.get_write_errno().map_or(Ok(()), |errno| Err(io::Error::from_raw_os_error(errno)))
    }

    fn delay_sync(&self, sync: &mut dyn FnMut() -> io::Result<()>) -> io::Result<()> {
        let (start, latency) = (Instant::now(), self.sample_sync_latency());
        sync().inspect(|()| std::thread::sleep(latency.saturating_sub(start.elapsed())))
    }
}

#[derive(Debug)]
pub struct FaultyFileSystem {
    faults: Arc<dyn DiskFaults>,
    undo_log: Option<UndoLog>,
    unsynced_changes: Mutex<UnsyncedChanges>,
}

#[derive(Debug, Default)]
struct UnsyncedChanges {
    /// The id and the path of each change in the undo log, oldest first.
    paths: Vec<(u64, PathBuf)>,
    next_id: u64,
}

impl UnsyncedChanges {
    fn add_change(&mut self, change_id: u64, change: NameChange) {
        self.paths.push((change_id, change.path));
        self.next_id = change_id + 1;
    }
}

impl FaultyFileSystem {
    pub fn new(faults: Arc<dyn DiskFaults>, undo_log: Option<UndoLog>) -> io::Result<Self> {
        let mut changes = UnsyncedChanges::default();
        for (change_id, change) in undo_log.as_ref().map_or(Ok(Vec::new()), UndoLog::list_changes)? {
            changes.add_change(change_id, change);
        }
        Ok(Self { faults, undo_log, unsynced_changes: Mutex::new(changes) })
    }

    fn change_name<T>(
        &self,
        path: &Path,
        source: Option<&Path>,
        apply_change: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let Some(undo_log) = &self.undo_log else { return apply_change() };
        let change = NameChange { path: path.to_owned(), source_path: source.map(Path::to_owned) };
        let changes = &mut *self.unsynced_changes.lock().unwrap();
        let result = undo_log.record_change(changes.next_id, &change, apply_change)?;
        changes.add_change(changes.next_id, change);
        Ok(result)
    }

    fn create_faulty_file(
        &self,
        path: &Path,
        create: impl FnOnce() -> io::Result<Box<dyn File>>,
    ) -> io::Result<Box<dyn File>> {
        self.faults.check_writable()?;
        let file = self.wrap_file(path, self.change_name(path, None, create)?)?;
        // The inode number may have belonged to a deleted file.
        file.update_writes(|writes, _| *writes = UnsyncedWrites::default())?;
        Ok(Box::new(file))
    }

    fn wrap_file(&self, path: &Path, file: Box<dyn File>) -> io::Result<FaultyFile> {
        let open_tracking = |undo_log: &UndoLog| {
            let raw_file = fs::File::options().write(true).open(path)?;
            undo_log.open_writes_file(&raw_file).map(|writes_file| (writes_file, raw_file))
        };
        let tracking = self.undo_log.as_ref().map(open_tracking).transpose()?;
        Ok(FaultyFile {
            file,
            faults: self.faults.clone(),
            tracking,
            is_dirty: false,
            unreadable_offset: find_unreadable_offset(path),
        })
    }
}

impl FileSystem for FaultyFileSystem {
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.create_faulty_file(path, || RealFileSystem.create_file(path))
    }

    fn create_log_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.create_faulty_file(path, || RealFileSystem.create_log_file(path))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(self.wrap_file(path, RealFileSystem.open_file(path)?)?))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.faults.check_writable()?;
        self.change_name(destination, Some(source), || RealFileSystem.rename_file(source, destination))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.change_name(path, None, || RealFileSystem.remove_file(path))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        if !path.exists() {
            self.faults.check_writable()?;
        }
        self.change_name(path, None, || RealFileSystem.create_directory(path))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        RealFileSystem.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let end_id = self.unsynced_changes.lock().unwrap().next_id;
        self.faults.delay_sync(&mut || RealFileSystem.sync_directory(path))?;
        let Some(undo_log) = &self.undo_log else { return Ok(()) };
        let paths = &mut self.unsynced_changes.lock().unwrap().paths;
        paths
            .extract_if(.., |(change_id, changed_path)| {
                *change_id < end_id && get_parent_directory(changed_path) == path
            })
            .try_for_each(|(change_id, _)| undo_log.forget_change(change_id))
    }

    fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let space = RealFileSystem.get_disk_space(path)?;
        let is_full = self.faults.check_writable().is_err_and(|error| is_disk_full(&error));
        Ok(if is_full { DiskSpace { available_bytes: 0, ..space } } else { space })
    }
}

#[derive(Debug)]
struct FaultyFile {
    file: Box<dyn File>,
    faults: Arc<dyn DiskFaults>,
    /// The record of the file's writes, and a handle with which to undo them.
    tracking: Option<(WritesFile, fs::File)>,
    is_dirty: bool,
    unreadable_offset: Option<u64>,
}

impl FaultyFile {
    fn update_writes<T>(&self, update: impl FnOnce(&mut UnsyncedWrites, &fs::File) -> T) -> io::Result<Option<T>> {
        let tracking = self.tracking.as_ref();
        tracking.map(|(writes_file, raw_file)| writes_file.update_writes(|writes| update(writes, raw_file))).transpose()
    }
}

impl File for FaultyFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_at(&self, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        match self.unreadable_offset.and_then(|unreadable_offset| unreadable_offset.checked_sub(offset)) {
            Some(index) if index < byte_count as u64 => Err(rustix::io::Errno::IO.into()),
            _ => self.file.read_at(offset, byte_count),
        }
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.faults.check_writable()?;
        if self.tracking.is_some() {
            let (old_file_length, overwritten_bytes) = (self.get_length()?, self.read_at(offset, bytes.len())?);
            let write = Write { offset, byte_count: bytes.len() as u64, old_file_length, overwritten_bytes };
            self.update_writes(|writes, _| writes.dirty.push(write))?;
        }
        self.is_dirty = true;
        self.file.write_at(offset, bytes)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.faults.check_writable()?;
        self.sync()?;
        self.update_writes(|writes, _| {
            for write in &mut writes.abandoned {
                write.byte_count = write.byte_count.min(length.saturating_sub(write.offset));
            }
        })?;
        self.file.truncate(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.faults.delay_sync(&mut || self.file.sync())?;
        let result = if std::mem::take(&mut self.is_dirty) { self.faults.check_writable() } else { Ok(()) };
        self.update_writes(|writes, _| match result {
            Ok(()) => writes.dirty.clear(),
            Err(_) => writes.abandoned.append(&mut writes.dirty),
        })?;
        result
    }

    fn evict_cached_pages(&mut self) -> io::Result<()> {
        self.update_writes(UnsyncedWrites::evict_abandoned_writes)?.transpose()?;
        self.file.evict_cached_pages()
    }

    fn start_readahead(&self) {
        self.file.start_readahead();
    }
}

#[cfg(test)]
mod tests {
    use framelog_fs::{MemoryFileSystem, read_file};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    impl DiskFaults for Mutex<Option<i32>> {
        fn get_write_errno(&self) -> Option<i32> {
            *self.lock().unwrap()
        }

        fn sample_sync_latency(&self) -> Duration {
            Duration::ZERO
        }
    }

    /// Performs a random operation below `root`. `set_errno` makes the following writes fail.
    fn use_file_system(
        file_system: &dyn FileSystem,
        root: &Path,
        set_errno: &dyn Fn(Option<i32>),
        seed: u64,
    ) -> io::Result<()> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let directory = root.join("files");
        let [path, other_path] = [(); 2].map(|()| directory.join(rng.random_range(0..3).to_string()));
        match rng.random_range(0..16) {
            0 | 1 => file_system.create_directory(&directory),
            2 => file_system.sync_directory(root),
            3 | 4 => file_system.sync_directory(&directory),
            5 | 6 => file_system.create_file(&path).map(drop),
            7 if path != other_path => file_system.rename_file(&path, &other_path),
            8 => file_system.remove_file(&path),
            9 | 10 => file_system.open_file(&path)?.sync(),
            11 => {
                let mut file = file_system.open_file(&path)?;
                file.append(&[1; 10])?;
                set_errno(Some(rustix::io::Errno::IO.raw_os_error()));
                file.sync().unwrap_err();
                set_errno(None);
                if rng.random() { file.evict_cached_pages() } else { Ok(()) }
            }
            _ => file_system.open_file(&path)?.write_at(rng.random_range(0..1000), &[rng.random(); 700]),
        }
    }

    #[test]
    fn a_power_loss_leaves_the_same_files_as_in_the_simulator() {
        let (directory, memory, errno) =
            (tempfile::tempdir().unwrap(), MemoryFileSystem::default(), Arc::new(Mutex::new(None)));
        let (root, memory_root) = (directory.path(), Path::new("/"));
        for step in 0..1000 {
            // A new value for each step stands for a restart of the process.
            let real = FaultyFileSystem::new(errno.clone(), Some(UndoLog::open(root).unwrap())).unwrap();
            let actual = use_file_system(&real, root, &|value| *errno.lock().unwrap() = value, step);
            let expected = use_file_system(&memory, memory_root, &|value| memory.set_write_errno(value), step);
            assert_eq!(actual.is_ok(), expected.is_ok(), "step {step}");
            if step % 12 == 11 {
                UndoLog::open(root).unwrap().apply_power_loss(None).unwrap();
                memory.drop_unsynced_writes();
            }
            for name in ["files/0", "files/1", "files/2"] {
                let expected = read_file(&memory, &memory_root.join(name)).ok();
                assert_eq!(fs::read(root.join(name)).ok(), expected, "{name} after step {step}");
            }
        }
    }

    #[test]
    fn a_torn_write_damages_only_unsynced_bytes() {
        let mut damaged_count = 0;
        for seed in 0..20 {
            let directory = tempfile::tempdir().unwrap();
            let (path, open_undo_log) = (directory.path().join("file"), || UndoLog::open(directory.path()).unwrap());
            let file_system = FaultyFileSystem::new(Arc::new(Mutex::new(None)), Some(open_undo_log())).unwrap();
            framelog_fs::write_file_atomically(&file_system, &path, &[7; 1000]).unwrap();
            file_system.open_file(&path).unwrap().append(&[7; 2000]).unwrap();
            open_undo_log().apply_power_loss(Some(&mut SmallRng::seed_from_u64(seed))).unwrap();
            let bytes = fs::read(path).unwrap();
            assert_eq!(bytes[..1000], [7; 1000]);
            damaged_count += usize::from(bytes.contains(&0));
        }
        assert!(damaged_count > 0);
    }
}

//! The layout, lock and owner of a data directory.
//!
//! ```text
//! identity.toml                  the server that owns the directory
//! wal/SEQUENCE.wal               the WAL of all threads
//! registry/SEQUENCE.wal          the cluster id, the member table and, on a voter, the registry
//! history/THREAD/                the older entries of large rooms
//! wal/quarantine/N/              a damaged WAL, until peers have repaired its rooms
//! replays/THREAD/                the archive of ended rooms, and the member file
//! ```

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use framelog_archive::ArchiveFiles;
use framelog_fs::{DiskSpace, FileSystem, create_directories, get_parent_directory, read_file, write_file_atomically};
use framelog_node::Node;
use framelog_protocol::{BootId, ServerId};
use framelog_wal::Quarantine;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::marker_file::{DiskIdentity, identify_inode};

/// Version 1 has no history files, checkpoints in the WAL or archive packs, and a WAL in each `wal/THREAD/`.
/// Version 2 has no `registry/`.
const LAYOUT_VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
struct Identity {
    layout_version: u32,
    server_id: u32,
}

/// Ids that operators choose are usually lower, and every language has these as integers.
const DRAWN_SERVER_IDS: std::ops::Range<u32> = 1_000_000_000..2_000_000_000;

/// Returns the id that owns the directory at `path`, or a new one. [`DataDirectory::open`] stores it, and reports any error.
pub(crate) fn read_or_draw_server_id(path: &Path) -> u32 {
    let identity = std::fs::read(path.join("identity.toml")).ok().and_then(|bytes| toml::from_slice(&bytes).ok());
    identity
        .map_or_else(|| StdRng::from_os_rng().random_range(DRAWN_SERVER_IDS), |identity: Identity| identity.server_id)
}

/// A data directory that this process has locked. The lock ends with the value or the process.
#[derive(Debug)]
pub(crate) struct DataDirectory {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    lock: File,
}

impl DataDirectory {
    /// Creates the directory if needed, and refuses one that is in use or belongs to another server.
    pub fn open(file_system: Arc<dyn FileSystem>, path: &Path, server_id: ServerId) -> Result<Self> {
        Self::lock_and_check_owner(file_system, path, server_id)
            .with_context(|| format!("cannot use --data-directory {}", path.display()))
    }

    fn lock_and_check_owner(file_system: Arc<dyn FileSystem>, path: &Path, server_id: ServerId) -> Result<Self> {
        create_directories(&*file_system, &path.join("wal"))?;
        let path = path.canonicalize()?;
        let lock = File::open(&path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process is using it"),
            result => result?,
        }
        let identity_path = path.join("identity.toml");
        let found_version = match read_file(&*file_system, &identity_path) {
            Ok(bytes) => {
                let Identity { layout_version, server_id: owner_id } =
                    toml::from_slice(&bytes).context("identity.toml is invalid")?;
                ensure!(
                    (1..=LAYOUT_VERSION).contains(&layout_version),
                    "it has layout version {layout_version}, but this build reads versions 1 to {LAYOUT_VERSION}"
                );
                ensure!(owner_id == server_id.0, "it belongs to server {owner_id}, but --id is {}", server_id.0);
                Some(layout_version)
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(error).context("cannot read identity.toml"),
        };
        // Before any other write, so that an earlier release refuses the directory instead of misreading it.
        if found_version != Some(LAYOUT_VERSION) {
            let identity = Identity { layout_version: LAYOUT_VERSION, server_id: server_id.0 };
            match file_system.sync_directory(get_parent_directory(&path)) {
                // A parent with mode 0711 cannot be opened.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => rustix::fs::syncfs(&lock)?,
                result => result?,
            }
            write_file_atomically(&*file_system, &identity_path, toml::to_string(&identity)?.as_bytes())?;
        }
        Ok(Self { file_system, path, lock })
    }

    /// Fails if a restart would not find this directory: nothing in it counts as a copy then.
    pub fn check_and_measure_space(&self) -> Result<DiskSpace> {
        let describe_failure =
            || format!("--data-directory {} was deleted, replaced or unmounted", self.path.display());
        self.path.join("identity.toml").metadata().with_context(describe_failure)?;
        let (current, locked) = (self.path.metadata().with_context(describe_failure)?, self.lock.metadata()?);
        ensure!((current.dev(), current.ino()) == (locked.dev(), locked.ino()), describe_failure());
        self.file_system.get_disk_space(&self.path).with_context(describe_failure)
    }

    /// Replaces `identity.toml`, so that no marker from before this run matches the directory again, even if its files are
    /// restored in place. `store_marker` gets its old and new inode, and the birth time of `wal`, which no upgrade replaces.
    /// The rename follows that call at once, because a kill between the two leaves the disk unverified.
    pub fn claim_identity<T>(&self, store_marker: impl FnOnce(DiskIdentity) -> T) -> Result<T> {
        let (path, new_path) = (self.path.join("identity.toml"), self.path.join("identity.new"));
        let metadata = path.metadata().with_context(|| format!("cannot read {}", path.display()))?;
        let file_system = &*self.file_system;
        // A server must start on a full disk.
        let log_failure = |error: &io::Error| tracing::warn!(%error, "cannot replace {}", path.display());
        let copy =
            read_file(file_system, &path).and_then(|bytes| write_file_atomically(file_system, &new_path, &bytes));
        let new_metadata = copy.and_then(|()| new_path.metadata()).inspect_err(log_failure).ok();
        let output = store_marker(DiskIdentity {
            previous_inode: identify_inode(&metadata),
            inode: identify_inode(new_metadata.as_ref().unwrap_or(&metadata)),
            birth_time: self.get_wal_path().metadata().and_then(|wal| wal.created()).ok(),
        });
        if new_metadata.is_some() {
            let result = file_system.rename_file(&new_path, &path);
            _ = result.and_then(|()| file_system.sync_directory(&self.path)).inspect_err(log_failure);
        }
        Ok(output)
    }

    pub fn get_file_system(&self) -> Arc<dyn FileSystem> {
        self.file_system.clone()
    }

    pub fn get_history_path(&self, thread_index: u16) -> PathBuf {
        self.path.join("history").join(thread_index.to_string())
    }

    pub fn get_wal_path(&self) -> PathBuf {
        self.path.join("wal")
    }

    pub fn get_registry_path(&self) -> PathBuf {
        self.path.join("registry")
    }

    /// Returns whether an earlier run has left replays or a member file.
    pub fn has_archive_files(&self) -> bool {
        self.get_replay_path(0).read_dir().is_ok_and(|mut entries| entries.next().is_some())
    }

    pub fn list_quarantines(&self) -> Result<Vec<Quarantine>> {
        let path = self.get_wal_path();
        Quarantine::list_all(self.get_file_system(), &path).with_context(|| format!("cannot list {}", path.display()))
    }

    pub fn get_replay_path(&self, thread_index: u16) -> PathBuf {
        self.path.join("replays").join(thread_index.to_string())
    }

    fn get_drain_marker_path(&self, thread_index: u16) -> PathBuf {
        self.path.join(format!("drained-{thread_index}"))
    }

    /// Records that the run `boot_id` of a thread has completed its drain.
    pub fn write_drain_marker(&self, thread_index: u16, boot_id: BootId) -> io::Result<()> {
        write_file_atomically(&*self.file_system, &self.get_drain_marker_path(thread_index), &boot_id.0.to_le_bytes())
    }

    /// Returns whether the run that wrote the restored WAL of `node` completed its drain.
    pub fn has_drained(&self, thread_index: u16, node: &mut Node, now_us: u64) -> bool {
        self.read_drain_marker(thread_index).is_some_and(|boot_id| node.is_previous_boot(now_us, boot_id))
    }

    /// Returns the latest run of a thread that is known to have completed its drain.
    fn read_drain_marker(&self, thread_index: u16) -> Option<BootId> {
        let bytes = read_file(&*self.file_system, &self.get_drain_marker_path(thread_index)).ok()?;
        Some(BootId(u64::from_le_bytes(bytes.try_into().ok()?)))
    }

    /// Hands the replays of a removed thread to `successor_index`. If it has none, returns the seconds by which its
    /// retention clock is behind the successor's.
    pub fn move_replays(&self, thread_index: u16, successor_index: u16) -> io::Result<Option<u32>> {
        let open_files = |index| ArchiveFiles::open(&*self.file_system, &self.get_replay_path(index));
        let (mut successor, source) = (open_files(successor_index)?, open_files(thread_index)?);
        let clock_lag_s = (!source.has_records()).then(|| successor.measure_clock_lead_s(&source));
        successor.adopt_records(&*self.file_system, source).map(|()| clock_lag_s)
    }
}

#[cfg(test)]
mod tests {
    use framelog_fs::RealFileSystem;

    use super::*;

    #[test]
    fn the_identity_is_replaced_only_after_the_marker_has_its_new_inode() {
        let directory = tempfile::tempdir().unwrap();
        let data_directory = DataDirectory::open(Arc::new(RealFileSystem), directory.path(), ServerId(7)).unwrap();
        let read_inode = || identify_inode(&directory.path().join("identity.toml").metadata().unwrap());
        let (identity, inode) = data_directory.claim_identity(|identity| (identity, read_inode())).unwrap();
        assert_eq!((&identity.previous_inode, &identity.inode), (&inode, &read_inode()));
        assert_ne!(identity.inode, inode);
    }

    #[test]
    fn an_earlier_layout_version_is_raised_and_a_later_one_refused() {
        let directory = tempfile::tempdir().unwrap();
        let identity_path = directory.path().join("identity.toml");
        let open_version = |version: u32| {
            std::fs::write(&identity_path, format!("layout_version = {version}\nserver_id = 7\n")).unwrap();
            DataDirectory::open(Arc::new(RealFileSystem), directory.path(), ServerId(7))
        };
        for version in [1, 2] {
            open_version(version).unwrap();
            assert_eq!(std::fs::read_to_string(&identity_path).unwrap(), "layout_version = 3\nserver_id = 7\n");
        }
        let message = format!("{:#}", open_version(4).unwrap_err());
        assert!(message.ends_with("it has layout version 4, but this build reads versions 1 to 3"), "{message}");
    }
}

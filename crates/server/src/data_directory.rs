//! The layout, lock and owner of a data directory.
//!
//! ```text
//! identity.toml                  the server that owns the directory
//! wal/THREAD/SEQUENCE.wal        one WAL for each thread
//! replays/THREAD/ROOM.replay     ended rooms, until their retention ends
//! ```

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use framelog_protocol::ServerId;
use serde::{Deserialize, Serialize};

use crate::archive::write_file_atomically;

const LAYOUT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Identity {
    layout_version: u32,
    server_id: u32,
}

/// A data directory that this process has locked. The lock ends with the value or the process.
#[derive(Debug)]
pub(crate) struct DataDirectory {
    path: PathBuf,
    _lock: File,
}

impl DataDirectory {
    /// Creates the directory if needed, and refuses one that is in use or belongs to another server.
    pub fn open(path: &Path, server_id: ServerId) -> Result<Self> {
        Self::lock_and_check_owner(path, server_id)
            .with_context(|| format!("cannot use --data-directory {}", path.display()))
    }

    fn lock_and_check_owner(path: &Path, server_id: ServerId) -> Result<Self> {
        fs::create_dir_all(path.join("wal"))?;
        let path = path.canonicalize()?;
        let lock = File::open(&path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process is using it"),
            result => result?,
        }
        let identity_path = path.join("identity.toml");
        match fs::read_to_string(&identity_path) {
            Ok(text) => {
                let Identity { layout_version, server_id: owner_id } =
                    toml::from_str(&text).context("identity.toml is invalid")?;
                ensure!(
                    layout_version == LAYOUT_VERSION,
                    "it has layout version {layout_version}, but this build reads version {LAYOUT_VERSION}"
                );
                ensure!(owner_id == server_id.0, "it belongs to server {owner_id}, but --id is {}", server_id.0);
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let identity = Identity { layout_version: LAYOUT_VERSION, server_id: server_id.0 };
                write_file_atomically(&identity_path, toml::to_string(&identity)?.as_bytes())?;
                File::open(path.parent().unwrap_or(&path))?.sync_all()?;
            }
            Err(error) => return Err(error).context("cannot read identity.toml"),
        }
        Ok(Self { path, _lock: lock })
    }

    pub fn get_wal_path(&self, thread_index: u16) -> PathBuf {
        self.path.join("wal").join(thread_index.to_string())
    }

    pub fn get_replay_path(&self, thread_index: u16) -> PathBuf {
        self.path.join("replays").join(thread_index.to_string())
    }

    /// Returns the indices, from `thread_count` up, of the threads that an earlier run had.
    pub fn list_removed_threads(&self, thread_count: u16) -> io::Result<Vec<u16>> {
        let mut thread_indices = Vec::new();
        for entry in fs::read_dir(self.path.join("wal"))? {
            let thread_index = entry?.file_name().to_str().and_then(|name| name.parse::<u16>().ok());
            thread_indices.extend(thread_index.filter(|&thread_index| thread_index >= thread_count));
        }
        Ok(thread_indices)
    }

    /// Hands the replays of a removed thread to `successor_index`. Its WAL stays, for the tombstones in it.
    pub fn move_replays(&self, thread_index: u16, successor_index: u16) -> io::Result<()> {
        let (source, destination) = (self.get_replay_path(thread_index), self.get_replay_path(successor_index));
        fs::create_dir_all(&source)?;
        fs::create_dir_all(&destination)?;
        for entry in fs::read_dir(&source)? {
            let entry = entry?;
            fs::rename(entry.path(), destination.join(entry.file_name()))?;
        }
        fs::remove_dir(source)
    }
}

//! The files on `tmpfs` that hold this host's markers. `framelog_marker` has their rules and their format.
//!
//! The directory may be shared with other users and other clusters. So a file has a random name, only its owner can
//! open it, and the files of other users are never read. A running server holds a lock on its file.

mod migration;

use std::fs::{self, DirBuilder, File, Metadata};
use std::io::{self, Read, Seek};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use framelog_fs::ignore_not_found;
use framelog_marker::{BootStart, DiskProof, Marker, RestoredLog, Verdict, start_boot};
use framelog_protocol::ServerId;
use rand::{TryRngCore, rngs::OsRng};
use rustix::fs::{FsWord, OFlags};

const DEFAULT_DIRECTORY: &str = "/dev/shm";
const TMPFS_MAGIC: FsWord = 0x0102_1994;
/// Nothing shows that a disk is gone for good, so each server id keeps this many of its most recently written markers.
const MAX_MARKER_COUNT: usize = 256;

type LockedFile = (File, PathBuf);
/// The writers of both WALs update it, and the disk monitor repairs it.
pub(crate) type SharedMarkerFile = Arc<Mutex<MarkerFile>>;

/// What differs for a data directory that was copied or restored file by file.
#[derive(Debug)]
pub(crate) struct DiskIdentity {
    /// What `inode` was in the previous run.
    pub previous_inode: Vec<u8>,
    /// See [`identify_inode`].
    pub inode: Vec<u8>,
    pub birth_time: Option<SystemTime>,
}

/// The markers of one server id.
#[derive(Debug)]
pub(crate) struct MarkerDirectory {
    path: PathBuf,
    name_prefix: String,
    /// The marker of this process.
    current_marker: OnceLock<SharedMarkerFile>,
}

/// A marker with its open file.
#[derive(Debug)]
pub(crate) struct MarkerFile {
    marker: Marker,
    disk_identity: DiskIdentity,
    /// `None` while no file can be stored.
    locked_file: Option<LockedFile>,
    byte_count: u64,
    /// Set once the marker must never be stored again.
    is_removed: bool,
    buffer: Vec<u8>,
}

impl MarkerDirectory {
    /// Returns `None` if there is no `configured_path` and the default directory is unusable.
    pub fn open(configured_path: Option<&Path>, server_id: ServerId) -> Result<Option<Self>> {
        let path = configured_path.unwrap_or(DEFAULT_DIRECTORY.as_ref());
        match check_directory(path).with_context(|| format!("cannot use --marker-directory {}", path.display())) {
            Ok(()) => Ok(Some(Self {
                path: path.to_owned(),
                name_prefix: format!("framelog-marker-{}-", server_id.0),
                current_marker: OnceLock::new(),
            })),
            Err(error) if configured_path.is_some() => Err(error),
            Err(error) => {
                warn_of_missing_marker(&error);
                Ok(None)
            }
        }
    }

    /// Stores the marker of the boot that has restored `logs`, if it can, and returns the proof for each of them.
    pub fn start_boot(&self, logs: &[RestoredLog], disk_identity: DiskIdentity) -> (SharedMarkerFile, Vec<DiskProof>) {
        let (markers, mut files): (Vec<_>, Vec<_>) =
            self.lock_related_markers(logs, &disk_identity).into_iter().unzip();
        let BootStart { verdict, mut proofs, marker, replaced_index } = start_boot(&markers, logs);
        log_verdict(verdict);
        let mut marker_file = MarkerFile {
            marker,
            disk_identity,
            locked_file: None,
            byte_count: 0,
            is_removed: false,
            buffer: Vec::new(),
        };
        if let Err(error) =
            self.store_marker(&mut marker_file, replaced_index.and_then(|index| files.swap_remove(index)))
        {
            warn_of_missing_marker(&error);
            proofs.iter_mut().for_each(|proof| proof.verified_boot_count = 1);
        }
        let marker_file = Arc::new(Mutex::new(marker_file));
        self.current_marker.get_or_init(|| marker_file.clone());
        (marker_file, proofs)
    }

    /// Stores the marker of this process again if another program has deleted or changed it, or if storing it has failed.
    /// Returns whether it is stored, or `None` before [`Self::start_boot`].
    pub fn repair_marker(&self) -> Option<bool> {
        let mut marker_file = self.lock_current_marker()?;
        // The write gives a file whose owner or mode has changed the time of a write again.
        if marker_file.is_removed || (marker_file.is_file_intact() && marker_file.update_marker(|_| ()).is_ok()) {
            return Some(marker_file.is_stored());
        }
        let was_stored = marker_file.is_stored();
        match marker_file.remove_file().and_then(|()| self.store_marker(&mut marker_file, None)) {
            Ok(()) if was_stored => tracing::warn!(
                "another program has deleted or changed the marker in {}, so it is stored again. If that happens while \
                 this server is stopped, its restart counts like a reboot of its host",
                self.path.display()
            ),
            Ok(()) => tracing::info!("stored a marker in {}", self.path.display()),
            Err(error) if was_stored => warn_of_missing_marker(&error),
            Err(_) => {}
        }
        Some(marker_file.is_stored())
    }

    /// Deletes the marker of this process for good. It proves nothing once the host's memory has been restored.
    pub fn remove_current_marker(&self) -> Result<()> {
        let Some(mut marker_file) = self.lock_current_marker() else { return Ok(()) };
        marker_file.is_removed = true;
        marker_file.remove_file()
    }

    fn lock_current_marker(&self) -> Option<MutexGuard<'_, MarkerFile>> {
        Some(self.current_marker.get()?.lock().expect("no writer panics with the lock"))
    }

    /// Returns the markers that concern `logs`, each with its locked file unless a running server has that lock.
    /// It also deletes the markers beyond [`MAX_MARKER_COUNT`].
    fn lock_related_markers(
        &self,
        logs: &[RestoredLog],
        disk_identity: &DiskIdentity,
    ) -> Vec<(Marker, Option<LockedFile>)> {
        let paths = self.list_markers().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot list the markers in {}", self.path.display());
            Vec::new()
        });
        let (mut markers, mut own_count, mut unreadable_path) = (Vec::new(), 0, None);
        for path in paths {
            let file = match open_own_file(&path) {
                Ok(file) => file,
                Err(error) => {
                    unreadable_path = unreadable_path.or((error.kind() != io::ErrorKind::NotFound).then_some(path));
                    continue;
                }
            };
            own_count += 1;
            if read_marker(&file, disk_identity).is_some_and(|marker| marker.is_related(logs)) {
                let is_locked = file.try_lock().is_ok();
                let Some(mut marker) = read_marker(&file, disk_identity) else { continue };
                // A running server is about to write more, and a later run as another user may have done so.
                if !is_locked || unreadable_path.is_some() {
                    marker.revoke_proof();
                }
                if let Some(path) = &unreadable_path {
                    tracing::warn!(
                        "cannot read {}, which may be the marker of a later run on this disk",
                        path.display()
                    );
                }
                markers.push((marker, is_locked.then_some((file, path))));
            } else if own_count >= MAX_MARKER_COUNT && file.try_lock().is_ok() {
                // It is only in the way, and the next start tries again.
                _ = fs::remove_file(&path);
            }
        }
        markers
    }

    /// Returns the regular files with the name of a marker, the most recently written first.
    fn list_markers(&self) -> io::Result<Vec<PathBuf>> {
        let mut entries = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(self.name_prefix.as_bytes()) {
                match ignore_not_found(entry.metadata()) {
                    Ok(Some(metadata)) if metadata.is_file() => {
                        entries.push((metadata.mtime(), metadata.mtime_nsec(), entry.path()))
                    }
                    Ok(_) => {}
                    // A security label can hide even its times.
                    Err(_) => entries.push((i64::MAX, 0, entry.path())),
                }
            }
        }
        entries.sort_unstable();
        Ok(entries.into_iter().rev().map(|(.., path)| path).collect())
    }

    /// Writes all of `marker_file` over `replaced_file`, or into a new file. After an error neither is left.
    fn store_marker(&self, marker_file: &mut MarkerFile, replaced_file: Option<LockedFile>) -> Result<()> {
        let write_file = || -> Result<()> {
            let locked_file = replaced_file.map_or_else(|| self.create_file(), Ok)?;
            let (file, _) = marker_file.locked_file.insert(locked_file);
            let binding = get_binding(&file.metadata()?, &marker_file.disk_identity.inode);
            let bytes = marker_file.marker.encode(&binding, get_unix_time_us());
            marker_file.byte_count = bytes.len() as u64;
            file.write_all_at(&bytes, 0)?;
            Ok(file.set_len(marker_file.byte_count)?)
        };
        write_file()
            .or_else(|error| marker_file.remove_file().and(Err(error)))
            .with_context(|| format!("cannot store a marker in {}", self.path.display()))
    }

    fn create_file(&self) -> Result<LockedFile> {
        check_directory(&self.path)?;
        let path = self.path.join(format!("{}{:016x}", self.name_prefix, OsRng.try_next_u64()?));
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        file.lock()?;
        Ok((file, path))
    }
}

impl MarkerFile {
    /// Lets `record_syncs` call [`Marker::record_sync`], and stores the result with one write that needs no new page.
    pub fn update_marker(&mut self, record_syncs: impl FnOnce(&mut Marker)) -> Result<()> {
        record_syncs(&mut self.marker);
        let Some((file, path)) = &self.locked_file else { return Ok(()) };
        self.buffer.clear();
        self.marker.encode_progress(get_unix_time_us(), &mut self.buffer);
        file.write_all_at(&self.buffer, 0).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn is_stored(&self) -> bool {
        self.locked_file.is_some()
    }

    /// Returns whether the next start would find this file, with its whole length.
    fn is_file_intact(&self) -> bool {
        let Some((file, path)) = &self.locked_file else { return false };
        let (Ok(opened), Ok(listed)) = (file.metadata(), path.symlink_metadata()) else { return false };
        (opened.dev(), opened.ino(), self.byte_count) == (listed.dev(), listed.ino(), listed.len())
    }

    /// Empties the file, which may have been moved and would go stale, and deletes its name.
    fn remove_file(&mut self) -> Result<()> {
        let Some((file, path)) = &self.locked_file else { return Ok(()) };
        file.set_len(0).with_context(|| format!("cannot truncate {}", path.display()))?;
        // An empty file is no marker.
        _ = fs::remove_file(path);
        self.locked_file = None;
        Ok(())
    }
}

/// Returns the number of an inode and, because numbers are used again, its birth time if the file system has one.
pub(crate) fn identify_inode(metadata: &Metadata) -> Vec<u8> {
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    [&metadata.ino().to_le_bytes()[..], &birth_time.as_nanos().to_le_bytes()].concat()
}

/// Returns what differs for any copy of the file with `metadata`, or of the disk. Each `tmpfs` numbers its inodes from 1.
fn get_binding(metadata: &Metadata, disk_inode: &[u8]) -> Vec<u8> {
    [&metadata.dev().to_le_bytes()[..], &identify_inode(metadata), disk_inode].concat()
}

#[expect(clippy::disallowed_methods, reason = "it is compared only with the time that the kernel gives the same write")]
fn get_unix_time_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

fn read_marker(mut file: &File, disk_identity: &DiskIdentity) -> Option<Marker> {
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).ok()?;
    let metadata = file.metadata().ok()?;
    let change_time_us = (metadata.ctime() * 1_000_000 + metadata.ctime_nsec() / 1000) as u64;
    migration::decode_original_marker(&bytes, &metadata, disk_identity.birth_time)
        .or_else(|| Marker::decode(&bytes, &get_binding(&metadata, &disk_identity.previous_inode), change_time_us).ok())
}

/// Creates the directory `path` if needed. A marker on a disk could be restored together with the WAL.
fn check_directory(path: &Path) -> Result<()> {
    let existing_path = path.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(".".as_ref());
    ensure!(rustix::fs::statfs(existing_path)?.f_type == TMPFS_MAGIC, "it is not on a tmpfs file system");
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    Ok(rustix::fs::access(path, rustix::fs::Access::READ_OK | rustix::fs::Access::WRITE_OK)?)
}

/// Fails unless `path` is a regular file of this user.
fn open_own_file(path: &Path) -> io::Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    let file = File::options().read(true).write(true).custom_flags(flags).open(path)?;
    let metadata = file.metadata()?;
    let is_own_file = metadata.is_file() && metadata.uid() == rustix::process::geteuid().as_raw();
    if is_own_file { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

fn warn_of_missing_marker(error: &anyhow::Error) {
    tracing::warn!("{error:#}; without a marker, a restart of this server counts like a reboot of its host");
}

fn log_verdict(verdict: Verdict) {
    match verdict {
        Verdict::Verified => tracing::info!("the disk is verified: it has every write that its marker names"),
        Verdict::Unverified => tracing::info!(
            "the disk is unverified: it is new or a copy, its host has rebooted or changed, or another program has \
             changed its marker"
        ),
        Verdict::Outdated => tracing::warn!(
            "the disk is outdated: it lacks writes that this server has acknowledged, as a backup or a corrupt WAL does. Its \
             rooms need both other replicas. If a newer disk exists, restart with that one"
        ),
    }
}

#[cfg(test)]
mod tests;

//! The files on `tmpfs` that hold this host's markers. `framelog_marker` has their rules and their format.
//!
//! The directory may be shared with other users and other clusters. So a file has a random name, only its owner can
//! open it, and the files of other users are ignored. A running server holds a lock on its file.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use framelog_fs::ignore_not_found;
use framelog_marker::{BootStart, DiskProof, Marker, RestoredLog, Verdict, start_boot};
use framelog_protocol::ServerId;
use rand::{TryRngCore, rngs::OsRng};
use rustix::fs::{FsWord, OFlags};

const DEFAULT_DIRECTORY: &str = "/dev/shm";
const KERNEL_BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const TMPFS_MAGIC: FsWord = 0x0102_1994;
/// Nothing shows that a disk is gone for good, so each server id keeps this many of its most recently written markers.
const MAX_MARKER_COUNT: usize = 256;

type LockedFile = (File, PathBuf);

/// The markers of one server id.
#[derive(Debug)]
pub(crate) struct MarkerDirectory {
    path: PathBuf,
    name_prefix: String,
    /// Empty if `/proc` is hidden. A reboot empties `tmpfs` in any case.
    kernel_boot_id: Vec<u8>,
    /// The marker of this process.
    current_path: OnceLock<PathBuf>,
}

/// A marker with its open file.
#[derive(Debug)]
pub(crate) struct MarkerFile {
    marker: Marker,
    file: File,
    path: PathBuf,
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
                kernel_boot_id: fs::read(KERNEL_BOOT_ID_PATH).unwrap_or_default(),
                current_path: OnceLock::new(),
            })),
            Err(error) if configured_path.is_some() => Err(error),
            Err(error) => {
                warn_of_missing_marker(&error);
                Ok(None)
            }
        }
    }

    /// Stores the marker of the boot that has restored `logs`, and returns the proof for each of them.
    pub fn start_boot(&self, logs: &[RestoredLog]) -> Result<(Option<MarkerFile>, Vec<DiskProof>)> {
        let (markers, mut files): (Vec<_>, Vec<_>) = self.lock_related_markers(logs)?.into_iter().unzip();
        let BootStart { verdict, mut proofs, marker, replaced_index } = start_boot(&markers, logs);
        log_verdict(verdict);
        let replaced_file = replaced_index.and_then(|index| files.swap_remove(index));
        let replaced_path = replaced_file.as_ref().map(|(_, path)| path.clone());
        match self.store_marker(marker, replaced_file) {
            Ok(marker_file) => {
                self.current_path.get_or_init(|| marker_file.path.clone());
                Ok((Some(marker_file), proofs))
            }
            // Without its marker, the next start would take this disk for a log.
            Err(error) if proofs.iter().any(|proof| proof.is_outdated) => {
                Err(error
                    .context(format!("the disk is outdated, and no marker can be stored in {}", self.path.display())))
            }
            Err(error) => {
                replaced_path.as_deref().map_or(Ok(()), remove_marker)?;
                warn_of_missing_marker(&error.context(format!("cannot store a marker in {}", self.path.display())));
                proofs.iter_mut().for_each(|proof| proof.verified_boot_count = 1);
                Ok((None, proofs))
            }
        }
    }

    /// Deletes the marker of this process, which proves nothing once the host's memory has been restored.
    pub fn remove_current_marker(&self) -> Result<()> {
        self.current_path.get().map_or(Ok(()), |path| remove_marker(path))
    }

    /// Returns the markers that concern `logs`, each with its locked file unless a running server has that lock.
    /// It also deletes the markers beyond [`MAX_MARKER_COUNT`].
    fn lock_related_markers(&self, logs: &[RestoredLog]) -> Result<Vec<(Marker, Option<LockedFile>)>> {
        let mut markers = Vec::new();
        let paths = self.list_markers().with_context(|| format!("cannot list {}", self.path.display()))?;
        for (index, path) in paths.into_iter().enumerate() {
            let Some(file) = open_own_file(&path).with_context(|| format!("cannot open {}", path.display()))? else {
                continue;
            };
            if self.read_marker(&file).is_some_and(|marker| marker.is_related(logs)) {
                let is_locked = file.try_lock().is_ok();
                // A running server is about to write more than a copy of its disk has.
                let marker = self.read_marker(&file).filter(|marker| is_locked || !marker.is_complete(logs));
                markers.extend(marker.map(|marker| (marker, is_locked.then_some((file, path)))));
            } else if index + 1 >= MAX_MARKER_COUNT && file.try_lock().is_ok() {
                remove_marker(&path)?;
            }
        }
        Ok(markers)
    }

    /// Returns this user's regular files with the name of a marker, the most recently written first.
    fn list_markers(&self) -> io::Result<Vec<PathBuf>> {
        let mut entries = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(self.name_prefix.as_bytes())
                && let Some(metadata) = ignore_not_found(entry.metadata())?.filter(is_own_file)
            {
                entries.push((metadata.modified()?, entry.path()));
            }
        }
        entries.sort_unstable();
        Ok(entries.into_iter().rev().map(|(_, path)| path).collect())
    }

    /// Returns what no copy of `file` has, whether a backup or another host makes it.
    fn get_binding(&self, file: &File) -> io::Result<Vec<u8>> {
        Ok([&self.kernel_boot_id[..], &file.metadata()?.ino().to_le_bytes()].concat())
    }

    fn read_marker(&self, mut file: &File) -> Option<Marker> {
        let mut bytes = Vec::new();
        io::Seek::rewind(&mut file).and_then(|()| file.read_to_end(&mut bytes)).ok()?;
        Marker::decode(&bytes, &self.get_binding(file).ok()?).ok()
    }

    fn store_marker(&self, marker: Marker, replaced_file: Option<LockedFile>) -> Result<MarkerFile> {
        let (file, path) = match replaced_file {
            Some(replaced_file) => replaced_file,
            None => {
                let path = self.path.join(format!("{}{:016x}", self.name_prefix, OsRng.try_next_u64()?));
                let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
                file.lock()?;
                (file, path)
            }
        };
        let bytes = marker.encode(&self.get_binding(&file)?);
        file.write_all_at(&bytes, 0)?;
        file.set_len(bytes.len() as u64)?;
        Ok(MarkerFile { marker, file, path, buffer: Vec::new() })
    }
}

impl MarkerFile {
    /// Lets `record_syncs` call [`Marker::record_sync`], and stores the result with one write that needs no new page.
    pub fn update_marker(&mut self, record_syncs: impl FnOnce(&mut Marker)) -> Result<()> {
        record_syncs(&mut self.marker);
        self.buffer.clear();
        self.marker.encode_progress(&mut self.buffer);
        self.file.write_all_at(&self.buffer, 0).with_context(|| format!("cannot write {}", self.path.display()))
    }
}

/// Creates the directory `path` if needed. A marker on a disk could be restored together with the WAL.
fn check_directory(path: &Path) -> Result<()> {
    let existing_path = path.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(".".as_ref());
    ensure!(rustix::fs::statfs(existing_path)?.f_type == TMPFS_MAGIC, "it is not on a tmpfs file system");
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    Ok(rustix::fs::access(path, rustix::fs::Access::READ_OK | rustix::fs::Access::WRITE_OK)?)
}

fn is_own_file(metadata: &fs::Metadata) -> bool {
    metadata.is_file() && metadata.uid() == rustix::process::geteuid().as_raw()
}

/// Returns `None` if the file has been deleted or replaced since it was listed.
fn open_own_file(path: &Path) -> io::Result<Option<File>> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    let file = ignore_not_found(File::options().read(true).write(true).custom_flags(flags).open(path))?;
    Ok(file.filter(|file| file.metadata().is_ok_and(|metadata| is_own_file(&metadata))))
}

fn remove_marker(path: &Path) -> Result<()> {
    ignore_not_found(fs::remove_file(path)).map(drop).with_context(|| format!("cannot delete {}", path.display()))
}

fn warn_of_missing_marker(error: &anyhow::Error) {
    tracing::warn!("{error:#}; without a marker, a restart of this server counts like a reboot of its host");
}

fn log_verdict(verdict: Verdict) {
    match verdict {
        Verdict::Verified => tracing::info!("the disk is verified: it has every write that its marker names"),
        Verdict::Unverified => tracing::info!("the disk is unverified: it is new, or its host has rebooted or changed"),
        Verdict::Outdated => tracing::warn!(
            "the disk is outdated: it lacks writes that this server has acknowledged, as a backup or a copy does. Its \
             rooms need both other replicas. If a newer disk exists, restart with that one"
        ),
    }
}

#[cfg(test)]
mod tests;

//! Markers of format version 1. They name neither their write time nor their disk, so the files' own times stand in.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use framelog_marker::Marker;

const KERNEL_BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// A copy is written as soon as it is created, and the marker of a server that has any room much later.
const MIN_WRITE_DURATION: Duration = Duration::from_millis(100);

/// Returns the marker in `bytes` if it has version 1 and may verify the disk that was created at `disk_birth_time`.
pub(super) fn decode_original_marker(
    bytes: &[u8],
    file: &Metadata,
    disk_birth_time: Option<SystemTime>,
) -> Option<Marker> {
    let birth_time = file.created().ok()?;
    // A backup tool that restores the modification time leaves a later `ctime`.
    let is_original_file = (file.mtime(), file.mtime_nsec()) == (file.ctime(), file.ctime_nsec())
        && file.modified().ok()? >= birth_time + MIN_WRITE_DURATION;
    if !is_original_file || disk_birth_time? > birth_time {
        return None;
    }
    let binding = [&fs::read(KERNEL_BOOT_ID_PATH).unwrap_or_default()[..], &file.ino().to_le_bytes()].concat();
    Marker::decode_version_1(bytes, &binding).ok()
}

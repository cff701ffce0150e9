//! A small file with a version and a checksum, which is replaced as a whole.

use std::io;
use std::path::{Path, PathBuf};

use framelog_file_queue::{Cost, FileQueue, FileTask, Priority};
use framelog_fs::{FileSystem, ignore_not_found, is_media_error, read_file, write_file_atomically};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) fn encode_state_file(version: u8, content: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(&(version, content)).expect("the content is serializable");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// Returns the version and the encoded content, or `None` if the checksum does not match.
pub(crate) fn decode_state_file(bytes: &[u8]) -> Option<(u8, &[u8])> {
    let (content, _) = bytes.split_last_chunk().filter(|(content, sum)| xxh3_64(content).to_le_bytes() == **sum)?;
    content.split_first().map(|(version, fields)| (*version, fields))
}

/// Returns `None` if the file does not exist. A file with an unreadable sector is empty, so its checksum does not match.
pub(crate) fn read_state_file(file_system: &dyn FileSystem, path: &Path) -> io::Result<Option<Vec<u8>>> {
    match read_file(file_system, path) {
        Err(error) if is_media_error(&error) => {
            tracing::warn!(path = %path.display(), %error, "cannot read a state file");
            Ok(Some(Vec::new()))
        }
        result => ignore_not_found(result),
    }
}

pub(crate) fn write_state_file(file_queue: &mut FileQueue, path: PathBuf, bytes: Vec<u8>) -> FileTask<io::Result<()>> {
    let cost = Cost { byte_count: bytes.len(), sync_count: 2 };
    // Servers are added when disks are low, and a restart must not forget them.
    file_queue.submit(Priority::Flush, cost, move |file_system| {
        write_file_atomically(file_system.unlock_reserve().unwrap_or(file_system), &path, &bytes)
    })
}

//! The retention clock at the first start after an upgrade. It tells the results that the earlier release had expired from
//! those whose retention has passed while they waited for the import.

use std::io;
use std::path::{Path, PathBuf};

use framelog_file_queue::{Cost, FileQueue, FileTask, Priority};
use framelog_fs::{FileSystem, ignore_not_found, write_file_atomically};

use crate::state_file::{decode_state_file, encode_state_file, read_state_file, write_state_file};

const FILE_NAME: &str = "upgrade";
const FILE_VERSION: u8 = 1;

pub(crate) struct UpgradeTime {
    pub clock_ms: i64,
    /// `None` once the file has been deleted.
    path: Option<PathBuf>,
    needs_write: bool,
    task: Option<FileTask<io::Result<()>>>,
}

impl UpgradeTime {
    /// Reads the time in `directory`. If there is none, it stores `first_clock_ms`, which is `None` except in an upgrade.
    pub fn open(
        file_system: &dyn FileSystem,
        directory: &Path,
        first_clock_ms: Option<i64>,
    ) -> io::Result<Option<Self>> {
        let path = directory.join(FILE_NAME);
        let stored_ms = match read_state_file(file_system, &path)?.as_deref().and_then(decode_state_file) {
            Some((FILE_VERSION, fields)) => postcard::from_bytes(fields).ok(),
            _ => None,
        };
        let Some(clock_ms) = stored_ms.or(first_clock_ms) else { return Ok(None) };
        let (file_system, bytes) =
            (file_system.unlock_reserve().unwrap_or(file_system), encode_state_file(FILE_VERSION, &clock_ms));
        // A server must start on a full disk.
        let error = stored_ms.is_none().then(|| write_file_atomically(file_system, &path, &bytes).err()).flatten();
        if let Some(error) = &error {
            tracing::warn!(path = %path.display(), %error, "cannot store the time of the upgrade yet");
        }
        Ok(Some(Self { clock_ms, path: Some(path), needs_write: error.is_some(), task: None }))
    }

    /// Repeats a failed write. A later start would otherwise take its own time, and drop results that nobody has read.
    pub fn retry_write(&mut self, file_queue: &mut FileQueue) {
        if let Some(result) = self.task.as_mut().and_then(FileTask::take_result) {
            (self.needs_write, self.task) = (result.is_err(), None);
        }
        if let Some(path) = self.path.as_ref().filter(|_| self.needs_write && self.task.is_none()) {
            let bytes = encode_state_file(FILE_VERSION, &self.clock_ms);
            self.task = Some(write_state_file(file_queue, path.clone(), bytes));
        }
    }

    /// Call it once the registry has all results of this node.
    pub fn delete_file(&mut self, file_queue: &mut FileQueue) {
        let Some(path) = self.path.take() else { return };
        file_queue.submit(Priority::Flush, Cost { byte_count: 0, sync_count: 1 }, move |file_system| {
            if let Err(error) = ignore_not_found(file_system.remove_file(&path)) {
                tracing::warn!(path = %path.display(), %error, "cannot delete the time of the upgrade");
            }
        });
    }
}

//! The stored reading of the retention clock. It is a file's name, because a rename is atomic
//! without a sync. A power loss can only restore an earlier reading, which lengthens retention.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use framelog_fs::FileSystem;

pub(super) const CLOCK_EXTENSION: &str = "clock";

#[derive(Clone, Debug)]
pub(crate) struct ClockFile {
    directory: Arc<Path>,
    stored_ms: Option<i64>,
}

impl ClockFile {
    pub(super) fn new(directory: Arc<Path>, stored_ms: Option<i64>) -> Self {
        Self { directory, stored_ms }
    }

    pub fn get_stored_ms(&self) -> Option<i64> {
        self.stored_ms
    }

    fn get_path(&self, clock_ms: i64) -> PathBuf {
        self.directory.join(format!("{clock_ms}.{CLOCK_EXTENSION}"))
    }

    /// If the file has been deleted, creates it again only if `may_recreate` returns true, and otherwise fails.
    pub fn write_reading(
        &mut self,
        file_system: &dyn FileSystem,
        clock_ms: i64,
        may_recreate: impl FnOnce() -> bool,
    ) -> io::Result<()> {
        let path = self.get_path(clock_ms);
        let create_file = || file_system.create_file(&path).map(drop);
        match self.stored_ms {
            Some(stored_ms) if stored_ms == clock_ms => {}
            Some(stored_ms) => match file_system.rename_file(&self.get_path(stored_ms), &path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && may_recreate() => create_file()?,
                result => result?,
            },
            None => create_file()?,
        }
        self.stored_ms = Some(clock_ms);
        Ok(())
    }
}

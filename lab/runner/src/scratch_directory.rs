//! A temporary directory that is removed even if this process is killed.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

/// Waits for the end of its standard input, then removes `$1`. It retries because child processes that die with their
/// parent can still be creating files.
const CLEANUP_SCRIPT: &str =
    r#"trap '' HUP INT TERM; read -r line; for attempt in 1 2 3; do rm -rf -- "$1" && break; sleep 1; done"#;

/// A directory, by default under the system's temporary directory. A shell holds the read end of a pipe from this
/// process and removes the directory when the pipe closes: on drop, or when this process dies.
pub struct ScratchDirectory {
    path: PathBuf,
    cleanup_process: Child,
}

impl ScratchDirectory {
    pub fn create() -> io::Result<Self> {
        Self::create_in(&std::env::temp_dir())
    }

    pub fn create_in(parent: &Path) -> io::Result<Self> {
        let directory = tempfile::Builder::new().prefix("framelog-").tempdir_in(parent)?;
        let cleanup_process = Command::new("/bin/sh")
            .args(["-c", CLEANUP_SCRIPT, "cleanup"])
            .arg(directory.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Self { path: directory.keep(), cleanup_process })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }
}

impl Drop for ScratchDirectory {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.cleanup_process.wait();
    }
}

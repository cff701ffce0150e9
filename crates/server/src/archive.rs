//! The replay files and the member file of one node. A thread of their own keeps their I/O away from the event loop and the WAL.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;
use std::time::{Duration, SystemTime};

use framelog_cluster::{ArchiveRequest, is_archive_file_intact};
use framelog_protocol::RoomId;

use crate::thread_handle::{Command, ThreadHandle};

const REPLAY_EXTENSION: &str = "replay";
const MEMBER_FILE_NAME: &str = "members";
const TEMPORARY_EXTENSION: &str = "partial";

pub(crate) struct Archive {
    directory: PathBuf,
}

impl Archive {
    /// Returns the archive and the age of each replay in it. Files of interrupted writes are deleted.
    pub fn open(directory: &Path) -> io::Result<(Self, Vec<(RoomId, Duration)>)> {
        fs::create_dir_all(directory)?;
        let mut rooms = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let Some(room_id) = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) else { continue };
            match path.extension().and_then(|extension| extension.to_str()) {
                Some(REPLAY_EXTENSION) => {
                    rooms.push((room_id, path.metadata()?.modified()?.elapsed().unwrap_or_default()))
                }
                Some(TEMPORARY_EXTENSION) => fs::remove_file(path)?,
                _ => {}
            }
        }
        Ok((Self { directory: directory.to_owned() }, rooms))
    }

    /// Returns `None` if no earlier run has written the file.
    pub fn read_member_file(&self) -> io::Result<Option<Vec<u8>>> {
        match fs::read(self.directory.join(MEMBER_FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Performs `requests` in order until their sender is dropped, and reports the results to `event_loop`.
    pub fn serve_requests(&self, requests: Receiver<ArchiveRequest>, event_loop: &ThreadHandle) {
        for request in requests {
            match request {
                ArchiveRequest::Write { room_id, bytes, age_us } => {
                    let is_successful =
                        log_failure("write", room_id, self.write_replay(room_id, &bytes, age_us)).is_some();
                    event_loop.send_command_blocking(Command::CompleteArchiveWrite { room_id, is_successful });
                }
                ArchiveRequest::Read { read_id, room_id, offset, byte_count } => {
                    let bytes = log_failure("read", room_id, self.read_replay(room_id, offset, byte_count));
                    event_loop.send_command_blocking(Command::CompleteArchiveRead { read_id, bytes });
                }
                ArchiveRequest::Verify { room_id } => {
                    let file = log_failure("read", room_id, fs::read(self.get_path(room_id, REPLAY_EXTENSION)));
                    let is_intact = file.is_some_and(|file| is_archive_file_intact(&file));
                    event_loop.send_command_blocking(Command::CompleteArchiveVerification { room_id, is_intact });
                }
                ArchiveRequest::Delete { room_id } => match fs::remove_file(self.get_path(room_id, REPLAY_EXTENSION)) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => _ = log_failure("delete", room_id, result),
                },
                ArchiveRequest::WriteMembers { bytes } => {
                    if let Err(error) = write_file_atomically(&self.directory.join(MEMBER_FILE_NAME), &bytes) {
                        tracing::warn!(%error, "cannot write the member file");
                        event_loop.send_command_blocking(Command::RetryMemberFileWrite);
                    }
                }
            }
        }
    }

    fn get_path(&self, room_id: RoomId, extension: &str) -> PathBuf {
        self.directory.join(format!("{room_id}.{extension}"))
    }

    fn write_replay(&self, room_id: RoomId, bytes: &[u8], age_us: u64) -> io::Result<()> {
        let path = self.get_path(room_id, REPLAY_EXTENSION);
        write_file_atomically(&path, bytes)?;
        if age_us > 0 {
            File::options().write(true).open(path)?.set_modified(SystemTime::now() - Duration::from_micros(age_us))?;
        }
        Ok(())
    }

    fn read_replay(&self, room_id: RoomId, offset: u64, byte_count: usize) -> io::Result<Vec<u8>> {
        let mut file = File::open(self.get_path(room_id, REPLAY_EXTENSION))?;
        file.seek(SeekFrom::Start(offset))?;
        let mut bytes = Vec::new();
        file.take(byte_count as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }
}

/// Replaces the file at `path` durably. After a crash it has either its old or its new content.
pub(crate) fn write_file_atomically(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
    let mut file = File::create(&temporary_path)?;
    file.write_all(bytes).and_then(|()| file.sync_data()).inspect_err(|_| _ = fs::remove_file(&temporary_path))?;
    fs::rename(temporary_path, path)?;
    File::open(path.parent().expect("a file has a parent directory"))?.sync_all()
}

fn log_failure<T>(operation: &str, room_id: RoomId, result: io::Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(%room_id, %error, "cannot {operation} a replay file")).ok()
}

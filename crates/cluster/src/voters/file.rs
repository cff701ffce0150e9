//! A node's vote on disk.

use std::io;
use std::path::{Path, PathBuf};

use framelog_file_queue::{FileQueue, FileTask};
use framelog_fs::FileSystem;
use serde::{Deserialize, Serialize};

use super::{Configuration, DiskId, StoredVote};
use crate::directory::Ballot;
use crate::state_file::{decode_state_file, encode_state_file, read_state_file, write_state_file};

const FILE_NAME: &str = "voters";
const FILE_VERSION: u8 = 1;
const RETRY_DELAY_US: u64 = 1_000_000;

#[derive(Serialize, Deserialize)]
pub(super) struct Content<C = Configuration> {
    pub disk_id: DiskId,
    pub promised: Ballot,
    pub minority_age_s: u32,
    pub configuration: C,
}

#[derive(Default)]
pub(super) struct VoterFile {
    /// `None` if the node has opened no files. Each of its runs then has another disk id.
    path: Option<PathBuf>,
    task: Option<FileTask<io::Result<()>>>,
    /// The vote and `minority_age_s` of the latest write, unless that has failed.
    written_state: Option<(StoredVote, u32)>,
    pub stored_vote: Option<StoredVote>,
    next_write_us: u64,
}

impl VoterFile {
    /// Returns the content that an earlier run has written to `directory`, if any.
    pub fn open(&mut self, file_system: &dyn FileSystem, directory: &Path) -> io::Result<Option<Content>> {
        let path = self.path.insert(directory.join(FILE_NAME));
        let Some(bytes) = read_state_file(file_system, path)? else { return Ok(None) };
        let fields = decode_state_file(&bytes).filter(|(version, _)| *version == FILE_VERSION);
        let content = fields.and_then(|(_, fields)| postcard::from_bytes(fields).ok());
        if content.is_none() {
            tracing::warn!(path = %path.display(), "the voter file has a wrong checksum or version, and is ignored");
        }
        Ok(content)
    }

    /// Writes the file if `content` has changed, or the previous write has failed.
    pub fn advance(&mut self, now_us: u64, file_queue: &mut FileQueue, content: Content<&Configuration>) {
        let vote = StoredVote { promised: content.promised, version: content.configuration.get_version() };
        let Some(path) = &self.path else {
            self.stored_vote = Some(vote);
            return;
        };
        match self.task.as_mut().map(FileTask::take_result) {
            Some(None) => return,
            Some(Some(Ok(()))) => self.stored_vote = self.written_state.map(|(vote, _)| vote),
            Some(Some(Err(error))) => {
                tracing::warn!(path = %path.display(), %error, "cannot write the voter file");
                (self.written_state, self.next_write_us) = (None, now_us + RETRY_DELAY_US);
            }
            None => {}
        }
        let state = Some((vote, content.minority_age_s));
        self.task = (self.written_state != state && now_us >= self.next_write_us).then(|| {
            self.written_state = state;
            write_state_file(file_queue, path.clone(), encode_state_file(FILE_VERSION, &content))
        });
    }
}

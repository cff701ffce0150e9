//! The addresses of the other nodes on disk. The registry has none, because gossip must work without it.
//!
//! With them, servers that restart together find each other although their seeds are gone, and two can name a third that
//! is down as a new room's member. Nothing depends on the file being current.

use std::io;
use std::path::{Path, PathBuf};

use framelog_file_queue::{FileQueue, FileTask};
use framelog_fs::FileSystem;
use framelog_metadata::MemberState;
use framelog_protocol::Member;

use crate::NodeState;
use crate::registry::RegistryLink;
use crate::state_file::{decode_state_file, encode_state_file, read_state_file, write_state_file};
use crate::view::{View, ViewEntry, hash_member_id};

const FILE_NAME: &str = "peers";
const FILE_VERSION: u8 = 1;
const MIN_WRITE_INTERVAL_US: u64 = 250_000;
/// A node writes at most 100 members a second.
const INTERVAL_PER_MEMBER_US: u64 = 10_000;

#[derive(Default)]
pub(crate) struct PeerFile {
    /// `None` if the node has opened no files.
    path: Option<PathBuf>,
    task: Option<FileTask<io::Result<()>>>,
    written_hash: u64,
    next_write_us: u64,
}

impl PeerFile {
    /// Returns the members that an earlier run has written to `directory`, if any.
    pub fn open(&mut self, file_system: &dyn FileSystem, directory: &Path) -> io::Result<Option<Vec<Member>>> {
        let Some(bytes) = read_state_file(file_system, self.path.insert(directory.join(FILE_NAME)))? else {
            return Ok(None);
        };
        let fields = decode_state_file(&bytes).filter(|(version, _)| *version == FILE_VERSION);
        let members = fields.and_then(|(_, fields)| postcard::from_bytes(fields).ok());
        if members.is_none() {
            tracing::warn!("the peer file has a wrong checksum or version, and is ignored");
        }
        Ok(members)
    }

    /// Writes the file if its members have changed, or the previous write has failed.
    pub fn advance(&mut self, now_us: u64, file_queue: &mut FileQueue, view: &View, registry: &RegistryLink) {
        let Some(path) = self.path.as_ref().filter(|_| now_us >= self.next_write_us && view.is_settled) else { return };
        if let Some(task) = &mut self.task {
            let Some(result) = task.take_result() else { return };
            if let Err(error) = result {
                tracing::warn!(path = %path.display(), %error, "cannot write the peer file");
                (self.task, self.written_hash, self.next_write_us) = (None, 0, now_us + 4 * MIN_WRITE_INTERVAL_US);
                return;
            }
        }
        self.next_write_us =
            now_us + MIN_WRITE_INTERVAL_US.max(view.get_entries().len() as u64 * INTERVAL_PER_MEMBER_US);
        let is_needed = |entry: &&ViewEntry| {
            let server_id = entry.member.id.node_id.server_id;
            let state = registry.get_member(server_id).map(|server| server.state);
            entry.state != NodeState::Down
                || view.alive_server_count < 3
                || !entry.has_handed_over && matches!(state, Some(MemberState::Running | MemberState::Down))
                || registry.get_status().is_some_and(|status| status.voter_ids.contains(&server_id))
        };
        let members = view.get_entries().iter().filter(is_needed).map(|entry| &*entry.member);
        let hash = members.clone().map(|member| hash_member_id(member.id)).fold(0, u64::wrapping_add);
        self.task = (std::mem::replace(&mut self.written_hash, hash) != hash).then(|| {
            write_state_file(file_queue, path.clone(), encode_state_file(FILE_VERSION, &Vec::from_iter(members)))
        });
    }
}

//! The member list and the cluster's identity on disk. Without them, a few servers that restart together would take
//! themselves for the cluster. The file also has the stalled rooms, which no holder would publish again.

use std::io;
use std::path::{Path, PathBuf};

use framelog_file_queue::{Cost, FileQueue, FileTask, Priority};
use framelog_fs::{FileSystem, ignore_not_found, read_file, write_file_atomically};
use framelog_protocol::{BootId, Member, MemberId};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster_identity::SharedIdentity;
use crate::directory::{Directory, StalledRooms};
use crate::view::{View, hash_node_id};

const FILE_NAME: &str = "members";
/// Version 1 has no identity after the members, and version 2 no stalled rooms after that.
const FILE_VERSION: u8 = 3;
const WRITE_INTERVAL_US: u64 = 250_000;

#[derive(Default)]
pub(crate) struct MemberFile {
    /// `None` if the node has opened no files.
    path: Option<PathBuf>,
    task: Option<FileTask<io::Result<()>>>,
    written_hash: u64,
    written_identity: SharedIdentity,
    written_stalled_rooms: StalledRooms,
    next_write_us: u64,
}

impl MemberFile {
    /// Returns the content that an earlier run has written to `directory`, if any.
    pub fn open(&mut self, file_system: &dyn FileSystem, directory: &Path) -> io::Result<Option<Vec<u8>>> {
        ignore_not_found(read_file(file_system, self.path.insert(directory.join(FILE_NAME))))
    }

    /// Writes the file if its content has changed, or the previous write has failed.
    pub fn advance(
        &mut self,
        now_us: u64,
        file_queue: &mut FileQueue,
        view: &View,
        identity: &SharedIdentity,
        directory: &Directory,
    ) {
        let Some(path) = self.path.clone() else { return };
        if let Some(task) = &mut self.task {
            let Some(result) = task.take_result() else { return };
            if let Err(error) = result {
                tracing::warn!(path = %path.display(), %error, "cannot write the member file");
                (self.written_hash, self.next_write_us) = (0, now_us + 4 * WRITE_INTERVAL_US);
            }
        }
        self.task = self.encode_changes(now_us, view, identity, directory).map(|bytes| {
            let cost = Cost { byte_count: bytes.len(), sync_count: 2 };
            file_queue
                .submit(Priority::Flush, cost, move |file_system| write_file_atomically(file_system, &path, &bytes))
        });
    }

    /// Returns the file's new content if `identity`, the voters of `view` or the stalled rooms have changed.
    fn encode_changes(
        &mut self,
        now_us: u64,
        view: &View,
        identity: &SharedIdentity,
        directory: &Directory,
    ) -> Option<Vec<u8>> {
        if now_us < self.next_write_us || !view.is_settled {
            return None;
        }
        self.next_write_us = now_us + WRITE_INTERVAL_US;
        let voters = view.get_entries().iter().filter(|entry| entry.is_voter).map(|entry| *entry.member);
        let hash = voters.clone().fold(0u64, |sum, member| sum.wrapping_add(hash_node_id(member.id.node_id)));
        let stalled_rooms = directory.list_stalled_rooms();
        if self.written_hash == hash
            && self.written_identity == *identity
            && self.written_stalled_rooms == stalled_rooms
        {
            return None;
        }
        (self.written_hash, self.written_identity) = (hash, identity.clone());
        self.written_stalled_rooms.clone_from(&stalled_rooms);
        let members = voters.map(|member| Member { id: MemberId { boot_id: BootId::UNKNOWN, ..member.id }, ..member });
        let mut bytes = postcard::to_stdvec(&(FILE_VERSION, Vec::from_iter(members), identity, stalled_rooms))
            .expect("members are serializable");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        Some(bytes)
    }
}

/// Returns `None` if the checksum or the version of the file does not match.
pub(crate) fn decode_member_file(bytes: &[u8]) -> Option<(Vec<Member>, SharedIdentity, StalledRooms)> {
    let (content, _) = bytes.split_last_chunk().filter(|(content, sum)| xxh3_64(content).to_le_bytes() == **sum)?;
    match content.split_first()? {
        (1, fields) => Some((postcard::from_bytes(fields).ok()?, SharedIdentity::default(), Vec::new())),
        (2, fields) => postcard::from_bytes(fields).ok().map(|(members, identity)| (members, identity, Vec::new())),
        (&FILE_VERSION, fields) => postcard::from_bytes(fields).ok(),
        _ => None,
    }
}

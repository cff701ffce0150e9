//! The member list and the cluster's identity on disk. Without them, a few servers that restart together would take
//! themselves for the cluster. The file also has what no holder would publish again.

use std::io;
use std::path::{Path, PathBuf};

use framelog_file_queue::{Cost, FileQueue, FileTask, Priority};
use framelog_fs::{FileSystem, ignore_not_found, read_file, write_file_atomically};
use framelog_protocol::{BootId, Member, MemberId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster_identity::SharedIdentity;
use crate::directory::{Directory, StalledRooms};
use crate::unconfirmed_nodes::{NodeAges, UnconfirmedNodes};
use crate::view::{View, hash_node_id};

const FILE_NAME: &str = "members";
/// Version 1 has only the members. Versions 2 and 3 were never released. Version 4 has no dual-stack address.
const FILE_VERSION: u8 = 5;
const WRITE_INTERVAL_US: u64 = 250_000;
/// How often the ages of the unconfirmed nodes are written. A restart can prolong their wait by this much.
const AGE_INTERVAL_US: u64 = 10_000_000;

/// What the file has after the members.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Annotations {
    pub identity: SharedIdentity,
    pub stalled_rooms: StalledRooms,
    /// Without those among the members, which all count as unconfirmed after a restart.
    pub unconfirmed_nodes: NodeAges,
}

impl Annotations {
    pub fn new(
        now_us: u64,
        view: &View,
        identity: &SharedIdentity,
        directory: &Directory,
        unconfirmed_nodes: &UnconfirmedNodes,
    ) -> Self {
        let ages = unconfirmed_nodes.iter_ages(now_us - now_us % AGE_INTERVAL_US, view, None);
        let ages = ages.filter(|(node_id, _)| view.get_entry(*node_id).is_none_or(|entry| !entry.is_voter));
        Self {
            identity: identity.clone(),
            stalled_rooms: directory.list_stalled_rooms(),
            unconfirmed_nodes: ages.collect(),
        }
    }
}

#[derive(Default)]
pub(crate) struct MemberFile {
    /// `None` if the node has opened no files.
    path: Option<PathBuf>,
    task: Option<FileTask<io::Result<()>>>,
    written_hash: u64,
    written_annotations: Annotations,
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
        build_annotations: impl FnOnce() -> Annotations,
    ) {
        let Some(path) = self.path.clone() else { return };
        if let Some(task) = &mut self.task {
            let Some(result) = task.take_result() else { return };
            if let Err(error) = result {
                tracing::warn!(path = %path.display(), %error, "cannot write the member file");
                (self.written_hash, self.next_write_us) = (0, now_us + 4 * WRITE_INTERVAL_US);
            }
        }
        self.task = None;
        if now_us < self.next_write_us || !view.is_settled {
            return;
        }
        self.next_write_us = now_us + WRITE_INTERVAL_US;
        self.task = self.encode_changes(view, build_annotations()).map(|bytes| {
            let cost = Cost { byte_count: bytes.len(), sync_count: 2 };
            file_queue
                .submit(Priority::Flush, cost, move |file_system| write_file_atomically(file_system, &path, &bytes))
        });
    }

    /// Returns the file's new content if the voters of `view` or `annotations` have changed.
    fn encode_changes(&mut self, view: &View, annotations: Annotations) -> Option<Vec<u8>> {
        let voters = view.get_entries().iter().filter(|entry| entry.is_voter).map(|entry| *entry.member);
        let hash = voters.clone().fold(0u64, |sum, member| sum.wrapping_add(hash_node_id(member.id.node_id)));
        if self.written_hash == hash && self.written_annotations == annotations {
            return None;
        }
        (self.written_hash, self.written_annotations) = (hash, annotations);
        let members = voters.map(|member| Member { id: MemberId { boot_id: BootId::UNKNOWN, ..member.id }, ..member });
        let mut bytes = postcard::to_stdvec(&(FILE_VERSION, Vec::from_iter(members), &self.written_annotations))
            .expect("members are serializable");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        Some(bytes)
    }
}

/// Returns `None` if the checksum or the version of the file does not match.
pub(crate) fn decode_member_file(bytes: &[u8]) -> Option<(Vec<Member>, Annotations)> {
    let (content, _) = bytes.split_last_chunk().filter(|(content, sum)| xxh3_64(content).to_le_bytes() == **sum)?;
    match content.split_first()? {
        (1, fields) => Some((postcard::from_bytes(fields).ok()?, Annotations::default())),
        (4..=FILE_VERSION, fields) => postcard::from_bytes(fields).ok(),
        _ => None,
    }
}

//! The member list and the cluster's identity on disk. Without them, a few servers that restart together would take
//! themselves for the cluster. The file also has what no holder would publish again.

use std::io;
use std::path::{Path, PathBuf};

use framelog_file_queue::{FileQueue, FileTask};
use framelog_fs::FileSystem;
use framelog_protocol::{BootId, Member, MemberId, NodeId, RoomId};
use serde::{Deserialize, Serialize};

use crate::cluster_identity::SharedIdentity;
use crate::departures::{BucketHashes, Departure, Departures};
use crate::directory::{Directory, StalledRooms};
use crate::migration::member_file_v1_to_v5;
use crate::state_file::{decode_state_file, encode_state_file, read_state_file, write_state_file};
use crate::unconfirmed_nodes::{NodeAges, UnconfirmedNodes};
use crate::view::{View, ViewEntry, hash_node_id, mix_bits};

const FILE_NAME: &str = "members";
const FILE_VERSION: u8 = 7;
const WRITE_INTERVAL_US: u64 = 250_000;
/// How often the ages of the unconfirmed nodes are written. A restart can prolong their wait by this much.
const AGE_INTERVAL_US: u64 = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Voter,
    /// Missing for too long to be a voter.
    Failed,
    HandedOver,
    /// Like `Failed`, and still awaited as part of a mass failure.
    Overdue,
    /// A missing voter whose rooms the other nodes have already published.
    ReplacedVoter,
    /// Like `Overdue`, with [`ViewEntry::was_majority`].
    OverdueMajority,
}

impl Standing {
    pub fn is_voter(self) -> bool {
        matches!(self, Self::Voter | Self::ReplacedVoter)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StoredMember {
    /// Without its boot id.
    pub member: Member,
    pub generation: u32,
    pub standing: Standing,
}

impl StoredMember {
    pub fn new(entry: &ViewEntry) -> Self {
        let member = Member { id: MemberId { boot_id: BootId::UNKNOWN, ..entry.member.id }, ..*entry.member };
        let standing = match (entry.is_voter, entry.has_handed_over) {
            (true, _) if !entry.may_have_unpublished_rooms() => Standing::ReplacedVoter,
            (true, _) => Standing::Voter,
            _ if entry.is_overdue() && entry.was_majority => Standing::OverdueMajority,
            _ if entry.is_overdue() => Standing::Overdue,
            (false, false) => Standing::Failed,
            (false, true) => Standing::HandedOver,
        };
        Self { member, generation: entry.generation, standing }
    }

    fn compute_hash(&self) -> u64 {
        mix_bits(hash_node_id(self.member.id.node_id) ^ u64::from(self.generation) << 3 ^ self.standing as u64)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Content {
    pub members: Vec<StoredMember>,
    pub annotations: Annotations,
    pub departures: Vec<(NodeId, Departure)>,
}

/// What the file has after the members.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Annotations {
    pub identity: SharedIdentity,
    pub stalled_rooms: StalledRooms,
    /// Without the voters, which all count as unconfirmed after a restart.
    pub unconfirmed_nodes: NodeAges,
    /// The chosen room of each idempotency hash that has several.
    pub winning_rooms: Vec<(RoomId, u128)>,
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
        let ages = ages.filter(|(node_id, ..)| view.get_entry(*node_id).is_none_or(|entry| !entry.is_voter));
        Self {
            identity: identity.clone(),
            stalled_rooms: directory.list_stalled_rooms(),
            unconfirmed_nodes: ages.collect(),
            winning_rooms: directory.list_winning_rooms(),
        }
    }
}

#[derive(Default)]
pub(crate) struct MemberFile {
    /// `None` if the node has opened no files.
    path: Option<PathBuf>,
    task: Option<FileTask<io::Result<()>>>,
    written_hash: u64,
    /// Those of the departures in the latest write that has begun, and in the latest that has succeeded.
    written_departure_hashes: BucketHashes,
    stored_departure_hashes: BucketHashes,
    written_annotations: Annotations,
    next_write_us: u64,
}

impl MemberFile {
    /// Returns the content that an earlier run has written to `directory`, if any.
    pub fn open(&mut self, file_system: &dyn FileSystem, directory: &Path) -> io::Result<Option<Vec<u8>>> {
        read_state_file(file_system, self.path.insert(directory.join(FILE_NAME)))
    }

    pub fn has_stored(&self, departures: &Departures) -> bool {
        self.stored_departure_hashes == *departures.get_bucket_hashes()
    }

    pub fn skip_write_delay(&mut self) {
        self.next_write_us = 0;
    }

    /// Writes the file if its content has changed, or the previous write has failed.
    pub fn advance(
        &mut self,
        now_us: u64,
        file_queue: &mut FileQueue,
        view: &View,
        departures: &Departures,
        build_annotations: impl FnOnce() -> Annotations,
    ) {
        let Some(path) = self.path.clone() else { return };
        if let Some(task) = &mut self.task {
            let Some(result) = task.take_result() else { return };
            if let Err(error) = result {
                tracing::warn!(path = %path.display(), %error, "cannot write the member file");
                (self.written_hash, self.next_write_us) = (0, now_us + 4 * WRITE_INTERVAL_US);
            } else {
                self.stored_departure_hashes = self.written_departure_hashes;
            }
        }
        self.task = None;
        if now_us < self.next_write_us || !view.is_settled {
            return;
        }
        self.next_write_us = now_us + WRITE_INTERVAL_US;
        let bytes = self.encode_changes(view, departures, build_annotations());
        self.task = bytes.map(|bytes| write_state_file(file_queue, path, bytes));
    }

    /// Returns the file's new content if the members of `view`, `departures` or `annotations` have changed.
    fn encode_changes(&mut self, view: &View, departures: &Departures, annotations: Annotations) -> Option<Vec<u8>> {
        // Two servers name one that is down as the third member of new rooms.
        let needs_all_members = view.count_voting_servers() < 3;
        let entries =
            view.get_entries().iter().filter(|entry| entry.is_voter || entry.is_overdue() || needs_all_members);
        let members = entries.map(StoredMember::new);
        let departure_hashes = departures.get_bucket_hashes().iter().map(|hash| u64::from(*hash));
        let hash =
            members.clone().map(|member| member.compute_hash()).chain(departure_hashes).fold(0, u64::wrapping_add);
        if self.written_hash == hash && self.written_annotations == annotations {
            return None;
        }
        let content =
            Content { members: members.collect(), annotations, departures: departures.iter_entries().collect() };
        let bytes = encode_state_file(FILE_VERSION, &content);
        (self.written_hash, self.written_annotations) = (hash, content.annotations);
        self.written_departure_hashes = *departures.get_bucket_hashes();
        Some(bytes)
    }
}

/// Returns `None` if the checksum or the version of the file does not match.
pub(crate) fn decode_member_file(bytes: &[u8]) -> Option<Content> {
    match decode_state_file(bytes)? {
        (FILE_VERSION, fields) => postcard::from_bytes(fields).ok(),
        (version, fields) => member_file_v1_to_v5::decode_content(version, fields),
    }
}

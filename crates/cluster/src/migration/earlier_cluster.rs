//! What the `members` file of a release without the registry adds to the import.
//!
//! Version 1 has only the members. Version 4 has no dual-stack address. Version 5 has only voters, and no generations.
//! Versions 2, 3 and 6 were never released.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use framelog_file_queue::{Cost, FileQueue, Priority};
use framelog_fs::{FileSystem, ignore_not_found};
use framelog_protocol::{Member, NodeId, RoomId, ServerId, Zone};

use crate::state_file::{decode_state_file, read_state_file};

const MEMBER_FILE_NAME: &str = "members";
/// It has a subset of the members, so it adds nothing.
const VOTER_FILE_NAME: &str = "voters";
/// The variant index of a member that is running, or has only just failed.
const VOTER: u32 = 0;
/// The variant index of a member that has left after a complete drain.
const HANDED_OVER: u32 = 2;

/// The members with their generations and standings; the cluster id and the hashes of seed lists; the stalled rooms;
/// the unconfirmed nodes; and the chosen room of each key that has several.
type Version7 = (
    Vec<(Member, u32, u32)>,
    (Option<u64>, Vec<u64>),
    Vec<(RoomId, u128)>,
    Vec<(NodeId, u32, u32)>,
    Vec<(RoomId, u128)>,
);

pub(crate) struct EarlierCluster {
    directory: PathBuf,
    /// 0 if the release had none.
    pub cluster_id: u64,
    /// Those that have not left.
    pub members: Vec<Member>,
    pub servers: Vec<(ServerId, Zone)>,
    /// Those that were running. A file before version 7 does not say, so these are all of its servers.
    pub running_server_ids: Vec<ServerId>,
    pub winning_room_ids: BTreeSet<RoomId>,
}

impl EarlierCluster {
    /// Returns `None` unless `directory` has that file. It stays until the import, which may take several boots.
    pub fn open(file_system: &dyn FileSystem, directory: &Path) -> io::Result<Option<Self>> {
        let bytes = read_state_file(file_system, &directory.join(MEMBER_FILE_NAME))?;
        Ok(bytes.and_then(|bytes| Self::decode(directory, &bytes)))
    }

    fn decode(directory: &Path, bytes: &[u8]) -> Option<Self> {
        let mut failed_node_ids = BTreeSet::new();
        let (members, cluster_id, winning_rooms): (Vec<Member>, _, _) = match decode_state_file(bytes)? {
            (1 | 4 | 5, fields) => (postcard::from_bytes(fields).ok()?, None, Vec::new()),
            (7, fields) => {
                let (members, (cluster_id, _), .., winning_rooms): Version7 = postcard::from_bytes(fields).ok()?;
                let failed_members = members.iter().filter(|(.., standing)| *standing != VOTER);
                failed_node_ids.extend(failed_members.map(|(member, ..)| member.id.node_id));
                let members = members.into_iter().filter(|(.., standing)| *standing != HANDED_OVER);
                (members.map(|(member, ..)| member).collect(), cluster_id, winning_rooms)
            }
            _ => return None,
        };
        let servers = BTreeMap::from_iter(members.iter().map(|member| (member.id.node_id.server_id, member.zone)));
        let running_ids = members.iter().map(|member| member.id.node_id).filter(|id| !failed_node_ids.contains(id));
        let running_server_ids = BTreeSet::from_iter(running_ids.map(|node_id| node_id.server_id));
        Some(Self {
            directory: directory.to_owned(),
            cluster_id: cluster_id.unwrap_or(0),
            members,
            servers: servers.into_iter().collect(),
            running_server_ids: running_server_ids.into_iter().collect(),
            winning_room_ids: winning_rooms.into_iter().map(|(room_id, _)| room_id).collect(),
        })
    }

    /// A later sweep must not await these servers.
    pub fn delete_files(self, file_queue: &mut FileQueue) {
        file_queue.submit(Priority::Flush, Cost { byte_count: 0, sync_count: 1 }, move |file_system| {
            for path in [MEMBER_FILE_NAME, VOTER_FILE_NAME].map(|name| self.directory.join(name)) {
                if let Err(error) = ignore_not_found(file_system.remove_file(&path)) {
                    tracing::warn!(path = %path.display(), %error, "cannot delete a file of an earlier release");
                }
            }
        });
    }
}

//! The member list on disk. Without it, a few servers that restart together would take themselves for the cluster.

use framelog_protocol::{BootId, Member, MemberId};
use xxhash_rust::xxh3::xxh3_64;

use crate::view::{View, hash_node_id};

const FILE_VERSION: u8 = 1;
const WRITE_INTERVAL_US: u64 = 250_000;

#[derive(Default)]
pub(crate) struct MemberFile {
    written_hash: u64,
    next_write_us: u64,
}

impl MemberFile {
    /// Returns the file's new content if the voters of `view` have changed.
    pub fn encode_changes(&mut self, now_us: u64, view: &View) -> Option<Vec<u8>> {
        if now_us < self.next_write_us || !view.is_settled {
            return None;
        }
        self.next_write_us = now_us + WRITE_INTERVAL_US;
        let voters = view.get_entries().iter().filter(|entry| entry.is_voter).map(|entry| *entry.member);
        let hash = voters.clone().fold(0u64, |sum, member| sum.wrapping_add(hash_node_id(member.id.node_id)));
        if std::mem::replace(&mut self.written_hash, hash) == hash {
            return None;
        }
        let members = voters.map(|member| Member { id: MemberId { boot_id: BootId::UNKNOWN, ..member.id }, ..member });
        let mut bytes =
            postcard::to_stdvec(&(FILE_VERSION, Vec::from_iter(members))).expect("members are serializable");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        Some(bytes)
    }

    pub fn retry_write(&mut self, now_us: u64) {
        *self = Self { written_hash: 0, next_write_us: now_us + 4 * WRITE_INTERVAL_US };
    }
}

/// Returns `None` if the checksum or the version of the file does not match.
pub(crate) fn decode_member_file(bytes: &[u8]) -> Option<Vec<Member>> {
    let (content, checksum) = bytes.split_last_chunk()?;
    let (version, members) = postcard::from_bytes::<(u8, _)>(content).ok()?;
    (version == FILE_VERSION && xxh3_64(content).to_le_bytes() == *checksum).then_some(members)
}

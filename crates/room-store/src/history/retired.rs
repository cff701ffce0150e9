//! The history files of replicas that their rooms have removed.
//!
//! An unreachable voter is replaced before its successor has the prefix, so its files may be the last copy. Its node
//! offers them to the room's members, and deletes them once three voters have acknowledged a complete prefix. See
//! journal/storage/retired-history-files.md.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::{Member, NodeId, RoomId};
use framelog_replication::Tombstone;

use super::Environment;
use super::files::FileId;
use super::message::HistoryMessage;
use super::removed_tail::RemovedTail;

const OFFER_INTERVAL_US: u64 = 500_000;
/// An offer, or the reply to one, holds until this many have been lost in a row.
pub(super) const OFFER_LIFETIME_US: u64 = 5 * OFFER_INTERVAL_US;
const VOTER_COUNT: usize = 3;

#[derive(Clone, Copy)]
struct Reply {
    has_prefix: bool,
    expiry_us: u64,
}

#[derive(Default)]
struct RetiredRoom {
    generations: BTreeSet<u64>,
    /// What is not yet in the files.
    tails: Vec<RemovedTail>,
    replies: BTreeMap<NodeId, Reply>,
    next_offer_us: u64,
}

impl RetiredRoom {
    fn count_copies(&self) -> usize {
        self.replies.values().filter(|reply| reply.has_prefix).count()
    }

    /// A member that has left fetches nothing, and an ended room does not replace it.
    fn is_dependent(&self) -> bool {
        self.count_copies() < self.replies.len() && self.count_copies() <= VOTER_COUNT / 2
    }
}

#[derive(Default)]
pub(super) struct RetiredFiles {
    rooms: BTreeMap<RoomId, RetiredRoom>,
    /// Whether a quarantined WAL may name the files of rooms that have neither a replica nor a tombstone.
    pub keeps_unknown_rooms: bool,
}

impl RetiredFiles {
    /// Takes over files that no log names.
    pub fn insert_files(&mut self, id: FileId) {
        let room = self.rooms.entry(id.room_id).or_default();
        if room.generations.insert(id.generation) {
            (room.replies, room.next_offer_us) = Default::default();
        }
    }

    pub fn insert_tail(&mut self, tail: RemovedTail) {
        self.insert_files(tail.id);
        self.rooms.entry(tail.id.room_id).or_default().tails.push(tail);
    }

    pub fn iter_tails(&self, room_id: RoomId) -> impl Iterator<Item = &RemovedTail> {
        self.rooms.get(&room_id).into_iter().flat_map(|room| &room.tails)
    }

    pub fn iter_file_ids(&self, room_id: RoomId) -> impl Iterator<Item = FileId> {
        let generations = self.rooms.get(&room_id).into_iter().flat_map(|room| &room.generations);
        generations.map(move |&generation| FileId { room_id, generation })
    }

    /// Returns the number of rooms in which a running member lacks the prefix, and no majority has it.
    pub fn count_dependent_rooms(&self) -> usize {
        self.rooms.values().filter(|room| room.is_dependent()).count()
    }

    pub fn iter_rooms(&self) -> impl Iterator<Item = (RoomId, bool)> {
        self.rooms.iter().map(|(room_id, room)| (*room_id, room.is_dependent()))
    }

    pub fn handle_reply(&mut self, now_us: u64, room_id: RoomId, sender_id: NodeId, has_prefix: bool) {
        if let Some(room) = self.rooms.get_mut(&room_id) {
            room.replies.insert(sender_id, Reply { has_prefix, expiry_us: now_us + OFFER_LIFETIME_US });
        }
    }

    /// Deletes the files that are obsolete, and sends the offers that are due.
    pub fn advance(&mut self, find_member: impl Fn(NodeId) -> Option<Member>, environment: &mut Environment) {
        let now_us = environment.now_us;
        self.rooms.retain(|&room_id, room| {
            room.replies.retain(|_, reply| now_us < reply.expiry_us);
            room.tails.retain_mut(|tail| !tail.advance(environment));
            let tombstone = environment.host.find_tombstone(room_id);
            let is_forgotten =
                !self.keeps_unknown_rooms && tombstone.is_none() && environment.find_replica(room_id).is_none();
            if is_forgotten || room.count_copies() >= VOTER_COUNT || has_complete_history(room_id, environment) {
                room.generations
                    .iter()
                    .for_each(|&generation| environment.delete_files(FileId { room_id, generation }));
                return false;
            }
            if let Some(tombstone) = tombstone.filter(|_| now_us >= room.next_offer_us) {
                room.next_offer_us = now_us + OFFER_INTERVAL_US;
                let successors = tombstone.get_successor_ids().iter().filter_map(|node_id| find_member(*node_id));
                for member in Vec::from_iter(successors) {
                    HistoryMessage::Offer.send(room_id, &member, environment.host);
                }
            }
            true
        });
    }
}

/// Returns whether this node has the prefix of a room in which it votes or that has ended, or knows that the room is
/// archived.
fn has_complete_history(room_id: RoomId, environment: &Environment) -> bool {
    let Some(room) = environment.host.find_room(room_id) else {
        return environment.host.find_tombstone(room_id).is_some_and(Tombstone::is_ended);
    };
    let replica = room.get_replica();
    replica.has_prefix() && (replica.is_voter(environment.host.get_local_id()) || room.get_ended_us().is_some())
}

pub(super) fn reply_to_offer(room_id: RoomId, sender: &Member, environment: &mut Environment) {
    let replica = environment.find_replica(room_id);
    // A log that still names the sender may be shorter than the sender's files.
    let is_behind =
        replica.is_some_and(|replica| replica.get_members().any(|member| member.id.node_id == sender.id.node_id));
    let has_prefix = !is_behind && has_complete_history(room_id, environment);
    // A node without a replica fetches nothing, so it must not delay the sender's drain.
    if has_prefix || replica.is_some() {
        HistoryMessage::OfferReply { has_prefix }.send(room_id, sender, environment.host);
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::ServerId;

    use super::*;

    #[test]
    fn files_delay_a_drain_only_while_a_running_member_lacks_the_prefix() {
        for (replies, expected_count) in
            [(&[true][..], 0), (&[false], 1), (&[true, false], 1), (&[true, true, false], 0)]
        {
            let mut files = RetiredFiles::default();
            files.insert_files(FileId { room_id: RoomId(1), generation: 0 });
            for (server_id, &has_prefix) in (0..).map(ServerId).zip(replies) {
                files.handle_reply(0, RoomId(1), NodeId { server_id, thread_index: 0 }, has_prefix);
            }
            assert_eq!(files.count_dependent_rooms(), expected_count, "{replies:?}");
        }
    }
}

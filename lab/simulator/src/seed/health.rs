//! White-box questions about a room's replicas, for the fault model and the liveness checks.

use std::fmt::Write;

use framelog_client::Session;
use framelog_node::Node;
use framelog_protocol::{History, MemberId, NodeId, RoomId};
use framelog_replication::{PrefixStatus, Replica};

use crate::invariants::{Invariants, ObservedRoom};
use crate::simulation::Simulation;

impl Simulation {
    pub(super) fn get_invariants(&self) -> &Invariants {
        self.invariants.as_ref().expect("every seed is small enough for the invariants")
    }

    pub(super) fn get_invariants_mut(&mut self) -> &mut Invariants {
        self.invariants.as_mut().expect("every seed is small enough for the invariants")
    }

    /// Iterates over the rooms that have not ended and whose tokens were handed out.
    pub(super) fn get_live_rooms(&self) -> impl Iterator<Item = (RoomId, &ObservedRoom)> {
        let rooms = self.get_invariants().rooms.iter().map(|(room_id, room)| (*room_id, room));
        rooms.filter(|(_, room)| !room.has_ended && room.has_had_client && !room.get_committed_hashes().is_empty())
    }

    pub(super) fn get_sessions(&self) -> impl Iterator<Item = &Session> {
        self.shards.iter().flat_map(|shard| shard.population.get_sessions())
    }

    /// Iterates, with repeats, over the rooms that have a client or a committed entry and no end.
    pub(super) fn get_rooms_in_use(&self) -> impl Iterator<Item = RoomId> {
        let rooms = self.get_invariants().rooms.iter();
        let open_rooms = rooms.filter(|(_, room)| !room.has_ended && !room.get_committed_hashes().is_empty());
        open_rooms.map(|(room_id, _)| *room_id).chain(self.get_sessions().map(Session::get_room_id))
    }

    pub(super) fn get_replicas(&self, room_id: RoomId) -> impl Iterator<Item = (MemberId, &Replica)> {
        let threads = self.servers.iter().flat_map(|server| &server.threads);
        threads.filter_map(move |thread| Some((thread.member.id, thread.node.get_room(room_id)?.get_replica())))
    }

    pub(super) fn find_history(&self, member_id: MemberId, room_id: RoomId) -> Option<&History> {
        self.find_node(member_id)?.get_room(room_id)?.get_history()
    }

    fn find_node(&self, member_id: MemberId) -> Option<&Node> {
        let NodeId { server_id, thread_index } = member_id.node_id;
        Some(&self.servers[server_id.0 as usize].threads.get(usize::from(thread_index))?.node)
    }

    /// Returns a leader that has committed every committed entry, one of them in its own ballot.
    pub(super) fn find_leader(&self, room_id: RoomId) -> Option<(MemberId, &Replica)> {
        let committed_hashes = self.get_invariants().rooms[&room_id].get_committed_hashes();
        let newest_ballot = self
            .get_replicas(room_id)
            .map(|(_, replica)| replica.get_log().get_ballot(replica.get_commit_length()))
            .max()?;
        self.get_replicas(room_id).find(|(_, replica)| {
            let commit_length = replica.get_commit_length();
            replica.is_leader()
                && replica.get_ballot() == newest_ballot
                && replica.get_log().get_ballot(commit_length) == newest_ballot
                && commit_length as usize == committed_hashes.len()
        })
    }

    /// Returns whether the room has three running voters that agree on the configuration and the leader, and whose
    /// current processes have the first `length` committed entries on disk.
    pub(super) fn is_redundant(&self, room_id: RoomId, length: usize) -> bool {
        let room = &self.get_invariants().rooms[&room_id];
        let Some((_, leader)) = self.find_leader(room_id) else { return false };
        let length = length.min(leader.get_commit_length() as usize);
        let is_current = |(member_id, replica): &(MemberId, &Replica)| {
            // A checkpoint and a complete prefix stand for all entries before the tail.
            let length = length.max(replica.get_log().get_tail_start() as usize);
            let Some(&hash) = room.get_committed_hashes().get(length - 1) else { return false };
            leader.is_voter(*member_id)
                && replica.get_ballot() == leader.get_ballot()
                && replica.get_members().eq(leader.get_members())
                && replica.get_log().get_hash(length as u32) == Some(hash)
                && replica.get_log().get_prefix_status() == PrefixStatus::Complete
                && room.is_durable_on(hash, member_id.node_id.server_id.0 as usize)
        };
        !leader.is_changing_membership() && self.get_replicas(room_id).filter(is_current).count() == 3
    }

    /// Returns one line for each running replica of the room.
    pub(super) fn describe_room(&self, room_id: RoomId) -> String {
        let format_member = |id: MemberId| format!("{}/{:04x}", id.node_id, id.boot_id.0 >> 48);
        let mut text = String::new();
        for (member_id, replica) in self.get_replicas(room_id) {
            let members: Vec<_> = replica.get_members().map(|member| format_member(member.id)).collect();
            let (role, ballot, log) = (replica.get_role(), replica.get_ballot(), replica.get_log());
            _ = write!(
                text,
                "\n    {} {role:?} in {ballot:x?}, {} of {} entries committed, members {}, learner {:?}",
                format_member(member_id),
                replica.get_commit_length(),
                log.get_length(),
                members.join(" "),
                replica.get_replacement().map(|(_, learner)| format_member(learner.id)),
            );
            if log.get_tail_start() > 0 {
                let (status, verified_start) = (log.get_prefix_status(), log.get_verified_start().0);
                _ = write!(text, ", prefix {status:?} with {verified_start}..{}", log.get_tail_start());
            }
        }
        text
    }
}

//! White-box safety checks on every replica after every turn of its node.
//!
//! Durability is judged from the simulated disk and not from what a node believes: the entries that a node has when it
//! hands over a batch become durable when that batch's sync completes.

use std::collections::BTreeMap;

use framelog_node::Node;
use framelog_population::Population;
use framelog_protocol::{History, MemberId, NodeId, RoomId, extend_chain_hash};
use framelog_replication::{AppendBuffer, Ballot, Log, Replica};
use rustc_hash::FxHashMap;

use crate::coverage::Coverage;
use crate::trace::format_trace_context;

/// The most servers that a run with invariants may have: one bit each.
pub(crate) const MAX_CHECKED_SERVER_COUNT: usize = u64::BITS as usize;

/// A state change at which a fault is most likely to find a bug.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transition {
    pub room_id: RoomId,
    pub server: usize,
}

/// The parts of a replica's state whose changes are transitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct ReplicaPhase {
    ballot: Ballot,
    is_leader: bool,
    has_learner: bool,
    is_changing_membership: bool,
    has_ended: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct ObservedReplica {
    phase: ReplicaPhase,
    /// The commit length and its chain hash at the last check.
    commit: (u32, u64),
    log_length: u32,
}

/// A replica, with the entries that its node has acknowledged on the dense path and not yet applied to it.
#[derive(Clone, Copy)]
struct BufferedReplica<'a> {
    replica: &'a Replica,
    buffer: Option<&'a AppendBuffer>,
}

impl BufferedReplica<'_> {
    fn get_commit_length(self) -> u32 {
        self.buffer.map_or(self.replica.get_commit_length(), AppendBuffer::get_commit_length)
    }

    fn get_length(self) -> u32 {
        self.replica.get_log().get_length() + self.buffer.map_or(0, |buffer| buffer.iter_payloads().count() as u32)
    }

    /// Like [`Log::get_hash`].
    fn get_hash(self, length: u32) -> Option<u64> {
        let log = self.replica.get_log();
        let Some(index) = length.checked_sub(log.get_length() + 1) else { return log.get_hash(length) };
        let mut hashes = self.buffer?.iter_payloads().scan(log.get_hash(log.get_length())?, |hash, payload| {
            *hash = extend_chain_hash(*hash, payload);
            Some(*hash)
        });
        hashes.nth(index as usize)
    }
}

impl ObservedReplica {
    #[inline]
    fn new(buffered: BufferedReplica, history: Option<&History>) -> Self {
        let (replica, commit_length) = (buffered.replica, buffered.get_commit_length());
        Self {
            phase: ReplicaPhase {
                ballot: replica.get_ballot(),
                is_leader: replica.is_leader(),
                has_learner: replica.get_replacement().is_some(),
                is_changing_membership: replica.is_leader() && replica.is_changing_membership(),
                has_ended: history.is_some_and(History::has_ended),
            },
            commit: (commit_length, buffered.get_hash(commit_length).unwrap_or(0)),
            log_length: buffered.get_length(),
        }
    }
}

/// The current boot of one node.
#[derive(Debug)]
struct ObservedNode {
    member_id: MemberId,
    /// The entries that await a sync.
    pending_hashes: Vec<PendingHash>,
    replicas: FxHashMap<RoomId, ObservedReplica>,
}

/// All that is known of one room.
#[derive(Debug, Default)]
pub(crate) struct ObservedRoom {
    /// The chain hash at each committed length from 1 on.
    committed_hashes: Vec<u64>,
    /// For each chain hash, the servers that have ever had that prefix on disk.
    durable_servers: FxHashMap<u64, u64>,
    leaders: BTreeMap<Ballot, MemberId>,
    /// The servers of the members that the newest leader last named.
    pub servers: Vec<usize>,
    /// One bit for each server that a replica has ever named as a member, or that has held one.
    pub involved_servers: u64,
    /// When the first replica was observed.
    pub created_us: u64,
    /// A client has had a token for the room.
    pub has_had_client: bool,
    pub frame_count: u32,
    /// When the committed frame count last rose.
    pub last_frame_us: u64,
    pub has_ended: bool,
}

impl ObservedRoom {
    pub fn get_committed_hashes(&self) -> &[u64] {
        &self.committed_hashes
    }

    /// Like [`Log::get_hash`]. A length before the tail is looked up in the committed history, if that has the checkpoint.
    pub fn get_hash(&self, log: &Log, length: u32) -> Option<u64> {
        let tail_start = log.get_tail_start();
        if length >= tail_start {
            return log.get_hash(length);
        }
        let has_checkpoint = self.committed_hashes.get(tail_start as usize - 1).copied() == log.get_hash(tail_start);
        has_checkpoint.then(|| self.committed_hashes[length as usize - 1])
    }

    pub fn is_durable_on(&self, chain_hash: u64, server: usize) -> bool {
        self.durable_servers.get(&chain_hash).is_some_and(|servers| servers >> server & 1 == 1)
    }

    /// Checks the entries that `buffered` has committed beyond `checked_length`.
    fn check_commit(&mut self, buffered: BufferedReplica, checked_length: u32) -> Result<(), String> {
        let replica = buffered.replica;
        let (commit_length, known_length) = (buffered.get_commit_length(), self.committed_hashes.len() as u32);
        // Chain hashes are equal only if the prefixes are, so the last of the known entries stands for all of them.
        for length in known_length.min(commit_length).max(1)..=commit_length {
            let hash =
                self.get_hash(replica.get_log(), length).or_else(|| buffered.get_hash(length)).ok_or_else(|| {
                    format!("committed length {length} is in neither the tail nor a committed checkpoint")
                })?;
            if length > known_length {
                let server_count = self.durable_servers.get(&hash).map_or(0, |servers| servers.count_ones());
                if server_count < 2 {
                    return Err(format!("length {length} is committed, but durable on {server_count} servers"));
                }
                self.committed_hashes.push(hash);
            } else if self.committed_hashes[length as usize - 1] != hash {
                return Err(format!(
                    "the prefix of length {length} committed in epoch {:#x} differs from one committed earlier; the \
                     previous commit length was {checked_length}",
                    replica.get_committed_epoch()
                ));
            }
        }
        Ok(())
    }

    fn check_leader(&mut self, member_id: MemberId, replica: &Replica) -> Result<(), String> {
        let ballot = replica.get_ballot();
        let first_leader = *self.leaders.entry(ballot).or_insert(member_id);
        if first_leader != member_id {
            return Err(format!("a second leader in {ballot:?}; the first was node {}", first_leader.node_id));
        }
        if self.leaders.keys().next_back() == Some(&ballot) {
            self.servers = replica.get_members().map(|member| member.id.node_id.server_id.0 as usize).collect();
        }
        Ok(())
    }

    fn record_progress(&mut self, now_us: u64, history: &History) {
        if history.get_frame_count() > self.frame_count {
            (self.frame_count, self.last_frame_us) = (history.get_frame_count(), now_us);
        }
        self.has_ended |= history.has_ended();
    }
}

#[derive(Debug, Default)]
pub(crate) struct Invariants {
    pub rooms: BTreeMap<RoomId, ObservedRoom>,
    nodes: FxHashMap<NodeId, ObservedNode>,
    /// Collected only if it is `Some`.
    pub transitions: Option<Vec<Transition>>,
    pub coverage: Coverage,
    /// The first violation. Later ones are mostly its consequences.
    pub violation: Option<String>,
}

/// The sequence of a batch, and the room and the chain hash of an entry that it makes durable.
type PendingHash = (u64, RoomId, u64);

impl Invariants {
    /// Checks all replicas of `node` after a turn, in which it may have handed the batch `wal_sequence` to its disk.
    pub fn check_node(&mut self, now_us: u64, member_id: MemberId, node: &Node, wal_sequence: Option<u64>) {
        if self.nodes.get(&member_id.node_id).is_none_or(|observed| observed.member_id != member_id) {
            // Opening a WAL makes all that it restores durable.
            let observed = ObservedNode { member_id, pending_hashes: Vec::new(), replicas: FxHashMap::default() };
            self.nodes.insert(member_id.node_id, observed);
            self.record_write(member_id, node, 0);
            self.record_sync(member_id, 0);
        }
        if let Some(sequence) = wal_sequence {
            self.record_write(member_id, node, sequence);
        }
        let mut replicas = std::mem::take(&mut self.get_node(member_id).replicas);
        for (room_id, room, buffer) in node.get_rooms_with_buffers() {
            let (replica, history) = (BufferedReplica { replica: room.get_replica(), buffer }, room.get_history());
            let current = ObservedReplica::new(replica, history);
            if replicas.get(&room_id) == Some(&current) {
                continue;
            }
            let previous = replicas.insert(room_id, current).unwrap_or_default();
            if let Err(message) = self.check_change(now_us, member_id, room_id, replica, history, (previous, current)) {
                self.report_violation(room_id, &message);
            }
        }
        self.get_node(member_id).replicas = replicas;
    }

    fn get_node(&mut self, member_id: MemberId) -> &mut ObservedNode {
        self.nodes.get_mut(&member_id.node_id).expect("the node is registered")
    }

    /// Checks that the history that each client holds is committed, and therefore durable on a majority.
    pub fn check_clients(&mut self, population: &Population) {
        for session in population.get_sessions() {
            let room_id = session.get_room_id();
            let room = self.rooms.entry(room_id).or_default();
            room.has_had_client = true;
            let (committed_hashes, Some(history)) = (room.get_committed_hashes(), session.get_history()) else {
                continue;
            };
            let (length, committed_length) = (history.get_length() as usize, committed_hashes.len());
            if committed_hashes.get(length - 1) != Some(&history.get_hash()) {
                let message =
                    format!("a client's {length} entries are no prefix of the {committed_length} committed ones");
                self.report_violation(room_id, &message);
            }
        }
    }

    /// Notes that the batches of `member_id` up to `sequence` are durable.
    pub fn record_sync(&mut self, member_id: MemberId, sequence: u64) {
        let ObservedNode { pending_hashes, .. } =
            self.nodes.get_mut(&member_id.node_id).expect("a turn precedes every sync");
        for (_, room_id, hash) in pending_hashes.extract_if(.., |pending| pending.0 <= sequence) {
            let servers = self.rooms.entry(room_id).or_default().durable_servers.entry(hash).or_default();
            *servers |= 1 << member_id.node_id.server_id.0;
        }
    }

    fn record_write(&mut self, member_id: MemberId, node: &Node, sequence: u64) {
        let server = member_id.node_id.server_id.0 as usize;
        let ObservedNode { pending_hashes, .. } =
            self.nodes.get_mut(&member_id.node_id).expect("the node is registered");
        for (room_id, room, buffer) in node.get_rooms_with_buffers() {
            let (observed, replica) = (self.rooms.entry(room_id).or_default(), room.get_replica());
            let buffered = BufferedReplica { replica, buffer };
            let lengths = replica.get_log().get_tail_start().max(1)..=buffered.get_length();
            let hashes = lengths.rev().filter_map(|length| buffered.get_hash(length));
            for hash in hashes.take_while(|hash| !observed.is_durable_on(*hash, server)) {
                if pending_hashes.iter().rev().any(|pending| (pending.1, pending.2) == (room_id, hash)) {
                    break;
                }
                pending_hashes.push((sequence, room_id, hash));
            }
        }
    }

    fn check_change(
        &mut self,
        now_us: u64,
        member_id: MemberId,
        room_id: RoomId,
        buffered: BufferedReplica,
        history: Option<&History>,
        (previous, current): (ObservedReplica, ObservedReplica),
    ) -> Result<(), String> {
        let room =
            self.rooms.entry(room_id).or_insert_with(|| ObservedRoom { created_us: now_us, ..Default::default() });
        let (replica, commit_length) = (buffered.replica, buffered.get_commit_length());
        if current.phase != previous.phase || current.commit != previous.commit {
            let member_ids = replica.get_members().map(|member| member.id).chain([member_id]);
            room.involved_servers |= member_ids.fold(0, |servers, id| servers | 1 << id.node_id.server_id.0);
        }
        if current.phase != previous.phase {
            let members =
                || replica.get_members().map(|member| member.id.node_id.to_string()).collect::<Vec<_>>().join(" ");
            tracing::debug!(room = %room_id, members = members(), length = current.log_length, commit_length, "{:x?}", current.phase);
            self.coverage.add_count("log.joint_configurations", (replica.get_members().count() > 3).into());
            let server = member_id.node_id.server_id.0 as usize;
            self.transitions.iter_mut().for_each(|transitions| transitions.push(Transition { room_id, server }));
            if current.phase.is_leader {
                room.check_leader(member_id, replica)?;
            }
        }
        self.coverage.add_count("log.truncations", (current.log_length < previous.log_length).into());
        self.coverage.add_count("log.commit_length_decreases", (commit_length < previous.commit.0).into());
        if current.commit != previous.commit {
            room.check_commit(buffered, previous.commit.0)?;
            if let Some(history) = history {
                if buffered.get_hash(history.get_length()) != Some(history.get_hash())
                    || history.get_length() > commit_length
                {
                    return Err(format!("the {} applied entries are not the committed ones", history.get_length()));
                }
                room.record_progress(now_us, history);
            }
        }
        Ok(())
    }

    #[cold]
    fn report_violation(&mut self, room_id: RoomId, message: &str) {
        self.violation.get_or_insert_with(|| format!("{}: room {room_id}: {message}", format_trace_context()));
    }
}

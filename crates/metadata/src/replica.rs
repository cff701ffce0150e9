//! One run's part in one epoch: the adapter of the `raft` crate, and the state to which it applies entries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use framelog_protocol::ServerId;
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, MessageType};
use raft::{RawNode, StateRole};
use rand::Rng;

use crate::append_buffer::{AppendBuffer, MAX_INFLIGHT_COUNT};
use crate::codec::encode_value;
use crate::configuration::{Configuration, Peer, View};
use crate::context::Context;
use crate::host::Destination;
use crate::ids::{Position, RunId};
use crate::log::{ElectionState, Entries, Log, LogEntry, MAX_APPEND_BYTES, Snapshot, StoredLog};
use crate::message::{Leadership, Message, RaftMessage};
use crate::registry::{CommandBatch, Outcome, Registry};
use crate::storage::Record;
use crate::timing::{
    ELECTION_TICK_COUNT, ELECTION_TIMEOUT_US, HEARTBEAT_TICK_COUNT, REPORT_INTERVAL_US, RETRY_INTERVAL_US,
    SILENCE_TIMEOUT_US, TICK_US,
};

/// The appends that answer one report of a gap.
const MAX_REPEATED_COUNT: usize = 64;
/// Failed elections raise the timeout up to this, which outlasts the syncs of a slow disk.
const MAX_ELECTION_TICK_COUNT: usize = 2 * (SILENCE_TIMEOUT_US / TICK_US) as usize;

/// What a leader needs to know to answer requests.
pub(crate) enum Progress {
    Applied {
        index: u64,
        outcomes: Vec<Outcome>,
    },
    /// The reads up to `read_id` may be answered once `index` is applied.
    ReadConfirmed {
        read_id: u64,
        index: u64,
    },
}

pub(crate) struct Replica {
    node: RawNode<Log>,
    /// The applied state.
    pub state: Snapshot,
    /// Collected only while the replica leads.
    pub progress: Vec<Progress>,
    /// The sequence of the batch for which each `Ready` waits, and its number.
    unsynced_readies: VecDeque<(u64, u64)>,
    /// The run from which each server has last sent a message. It may be missing from the applied configuration.
    observed_runs: BTreeMap<ServerId, RunId>,
    append_buffer: AppendBuffer,
    election_tick_count: usize,
    failed_election_count: u32,
    uncounted_tick_count: u64,
    /// When the replica has last led or heard its leader.
    leader_contact_us: Option<u64>,
}

fn apply_batch(registry: &mut Registry, entry: &LogEntry) -> Vec<Outcome> {
    if entry.is_configuration || entry.payload.is_empty() {
        return Vec::new();
    }
    registry.apply_batch(postcard::from_bytes(&entry.payload).expect("a committed entry has a known format"))
}

/// Returns the changes that lead the library from `previous` to `next`, a configuration of the next kind or other learners.
fn list_changes(previous: &Configuration, next: &Configuration) -> Vec<ConfChangeV2> {
    if previous.is_joint() {
        return vec![ConfChangeV2::default()];
    }
    let has_run = |peers: &[Peer], peer: &Peer| peers.iter().any(|other| other.run_id == peer.run_id);
    let build_change =
        |change_type, peer: &Peer| ConfChangeSingle { change_type, node_id: peer.run_id.0, ..Default::default() };
    let removed = previous.iter_peers().filter(|peer| !has_run(&next.voters, peer) && !has_run(&next.learners, peer));
    let changes = (removed.map(|peer| build_change(ConfChangeType::RemoveNode, peer)))
        .chain(next.learners.iter().map(|peer| build_change(ConfChangeType::AddLearnerNode, peer)));
    let build_list =
        |transition, changes: Vec<_>| ConfChangeV2 { transition, changes: changes.into(), ..Default::default() };
    if next.is_joint() {
        let additions = next.voters.iter().map(|peer| build_change(ConfChangeType::AddNode, peer));
        vec![build_list(ConfChangeTransition::Explicit, changes.chain(additions).collect())]
    } else {
        changes.map(|change| build_list(ConfChangeTransition::Auto, vec![change])).collect()
    }
}

impl Replica {
    pub fn new(context: &mut Context, stored: StoredLog) -> Self {
        let config = raft::Config {
            id: context.get_identity().run_id.0,
            applied: stored.snapshot.header.position.index,
            election_tick: ELECTION_TICK_COUNT,
            min_election_tick: ELECTION_TICK_COUNT,
            max_election_tick: MAX_ELECTION_TICK_COUNT + 1,
            heartbeat_tick: HEARTBEAT_TICK_COUNT,
            pre_vote: true,
            check_quorum: true,
            skip_bcast_commit: true,
            max_size_per_msg: MAX_APPEND_BYTES as u64,
            max_inflight_msgs: MAX_INFLIGHT_COUNT,
            ..raft::Config::default()
        };
        let log = Log::new(&stored.snapshot.header, stored.election_state, stored.entries);
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut replica = Self {
            node: RawNode::new(&config, log, &logger).expect("the configuration of the library is valid"),
            state: stored.snapshot,
            progress: Vec::new(),
            unsynced_readies: VecDeque::new(),
            observed_runs: BTreeMap::new(),
            append_buffer: AppendBuffer::default(),
            election_tick_count: 0,
            failed_election_count: 0,
            uncounted_tick_count: 0,
            leader_contact_us: None,
        };
        replica.reset_election_timeout(context);
        replica.process_ready(context);
        replica
    }

    pub fn get_view(&self) -> &View {
        &self.state.header.view
    }

    pub fn get_configuration(&self) -> &Configuration {
        &self.get_view().configuration
    }

    pub fn get_applied_position(&self) -> Position {
        self.state.header.position
    }

    pub fn get_last_position(&self) -> Position {
        let log = &self.node.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index(), ..self.get_applied_position() }
    }

    pub fn get_election_state(&self) -> ElectionState {
        let raft = &self.node.raft;
        ElectionState { term: raft.term, vote: raft.vote, commit_index: raft.raft_log.committed }
    }

    pub fn copy_unapplied_entries(&self) -> Entries {
        let first_index = self.get_applied_position().index + 1;
        Entries { first_index, entries: self.node.store().entries.iter_from(first_index).cloned().collect() }
    }

    /// Returns the state after all entries, committed or not.
    pub fn build_final_registry(&self) -> Registry {
        let mut registry = self.state.registry.clone();
        self.copy_unapplied_entries().entries.iter().for_each(|entry| drop(apply_batch(&mut registry, entry)));
        registry
    }

    /// A server that has promised a later epoch must neither vote nor acknowledge.
    pub fn is_halted(&self, context: &Context) -> bool {
        context.get_identity().promise > self.get_applied_position().epoch
    }

    /// Returns the leader if it was heard within the longest first election timeout.
    pub fn find_leader(&self, context: &Context) -> Option<Leadership> {
        self.leader_contact_us.filter(|contact_us| context.now_us < contact_us + 2 * ELECTION_TIMEOUT_US)?;
        let server_id =
            self.find_server(context, RunId(self.node.raft.leader_id)).filter(|_| !self.is_halted(context))?;
        Some(Leadership { epoch: self.get_applied_position().epoch, term: self.node.raft.term, server_id })
    }

    fn find_server(&self, context: &Context, run_id: RunId) -> Option<ServerId> {
        let listed = self.get_configuration().iter_peers().copied().chain([context.get_peer()]);
        let runs = listed
            .map(|peer| (peer.server_id, peer.run_id))
            .chain(self.observed_runs.iter().map(|(id, run)| (*id, *run)));
        runs.into_iter().find(|(_, other)| *other == run_id).map(|(server_id, _)| server_id)
    }

    pub fn get_own_leadership(&self, context: &Context) -> Option<Leadership> {
        let (epoch, raft) = (self.get_applied_position().epoch, &self.node.raft);
        let leadership = Leadership { epoch, term: raft.term, server_id: context.config.server_id };
        (raft.state == StateRole::Leader && !self.is_halted(context)).then_some(leadership)
    }

    pub fn handle_message(&mut self, context: &mut Context, sender_id: ServerId, message: RaftMessage) {
        let sender_run_id = message.sender_run_id;
        let Some(message) = message.into_raft().filter(|_| !self.is_halted(context)) else { return };
        self.observed_runs.insert(sender_id, sender_run_id);
        let mut next_message = self.append_buffer.hold_early_append(&self.node.raft, message);
        while let Some(message) = next_message {
            // An error means a response from a run that was removed.
            _ = self.node.step(message);
            next_message = self.append_buffer.take_next_append(&self.node.raft);
        }
        if self.node.raft.leader_id == sender_run_id.0 {
            self.leader_contact_us = Some(context.now_us);
            self.reset_election_timeout(context);
            if let Some(indices) = self.append_buffer.find_overdue_gap(context.now_us, &self.node.raft) {
                context.send_message(sender_id, Message::Gap { run_id: RunId(self.node.raft.id), indices });
            }
        }
        self.process_ready(context);
    }

    /// Commits up to `position`, which another server knows to be committed. Returns whether the log has that entry.
    pub fn observe_commit(&mut self, context: &mut Context, position: Position) -> bool {
        let is_same_epoch = position.epoch == self.get_applied_position().epoch;
        let raft = &mut self.node.raft;
        if is_same_epoch && raft.state != StateRole::Leader && raft.raft_log.maybe_commit(position.index, position.term)
        {
            if raft.state != StateRole::Follower {
                // Its votes may be from an earlier configuration.
                raft.become_follower(raft.term, raft::INVALID_ID);
            }
            self.process_ready(context);
        }
        let log = &self.node.raft.raft_log;
        is_same_epoch && (position.index <= log.committed || log.match_term(position.index, position.term))
    }

    /// The voters campaign in turn after a leader's silence, because nine random timeouts often split the votes.
    fn reset_election_timeout(&mut self, context: &Context) {
        let voters = self.get_configuration().voters.iter().filter(|voter| voter.run_id.0 != self.node.raft.leader_id);
        let rank = voters.take_while(|voter| voter.server_id != context.config.server_id).count();
        self.election_tick_count = (ELECTION_TICK_COUNT + 1 + 2 * rank).min(MAX_ELECTION_TICK_COUNT);
        self.failed_election_count = 0;
    }

    fn draw_election_timeout(&mut self, context: &mut Context) {
        let min_tick_count =
            (ELECTION_TICK_COUNT << (self.failed_election_count / 2).min(8)).min(MAX_ELECTION_TICK_COUNT / 2);
        self.election_tick_count = context.random.random_range(min_tick_count..2 * min_tick_count);
    }

    /// An election that has begun takes a sync of the candidate and one of a voter, whose disks may be as slow as this one.
    fn get_election_tick_count(&self, context: &Context) -> usize {
        let sync_us = context.writer.sync_duration_us.max(context.writer.get_sync_delay_us(context.now_us));
        let sync_tick_count = if self.node.raft.leader_id == raft::INVALID_ID { sync_us / TICK_US } else { 0 };
        (self.election_tick_count + 3 * sync_tick_count as usize).min(MAX_ELECTION_TICK_COUNT)
    }

    /// In a large cluster's start, all servers join through the voters at once. A leader that is slow for that reason
    /// must stay, because each new one makes all of them report again. So only every nth tick counts against it.
    fn stretch_timeouts(&mut self, context: &Context) {
        let factor = context.get_min_retry_interval_us().min(REPORT_INTERVAL_US) / RETRY_INTERVAL_US;
        let raft = &mut self.node.raft;
        self.uncounted_tick_count += 1;
        if !context.is_ready && raft.leader_id != raft::INVALID_ID && self.uncounted_tick_count < factor {
            raft.election_elapsed = raft.election_elapsed.saturating_sub(1);
        } else {
            self.uncounted_tick_count = 0;
        }
    }

    pub fn run_tick(&mut self, context: &mut Context) {
        if self.is_halted(context) {
            return;
        }
        // This overwrites the library's choice, which is not seeded.
        self.node.raft.set_randomized_election_timeout(self.get_election_tick_count(context));
        let previous_state = self.node.raft.state;
        let has_acted = self.node.tick();
        self.stretch_timeouts(context);
        if self.node.raft.state == StateRole::Leader {
            self.leader_contact_us = Some(context.now_us);
            self.reset_election_timeout(context);
        } else if has_acted {
            // A pre-vote that fails for lack of voters is no reason to slow down.
            self.failed_election_count += u32::from(previous_state == StateRole::Candidate);
            self.draw_election_timeout(context);
        }
        self.process_ready(context);
    }

    /// Stores, sends and applies all that the library has produced.
    pub fn process_ready(&mut self, context: &mut Context) {
        loop {
            while let Some(&(sequence, number)) = self.unsynced_readies.front()
                && context.writer.is_synced(sequence)
            {
                self.unsynced_readies.pop_front();
                self.node.on_persist_ready(number);
            }
            if !self.node.has_ready() {
                return;
            }
            let mut ready = self.node.ready();
            if let Some(first) = ready.entries().first() {
                let entries = Entries {
                    first_index: first.index,
                    entries: ready.entries().iter().map(LogEntry::from_raft).collect(),
                };
                context.writer.write_record(&Record::Entries(entries.clone()));
                self.node.mut_store().entries.replace_suffix(entries);
            }
            if ready.must_sync() {
                context.writer.write_record(&Record::ElectionState(self.get_election_state()));
            }
            ready.take_messages().iter().for_each(|message| self.send_raft_message(context, message, false));
            for message in ready.take_persisted_messages() {
                // It promises nothing, and a slow disk must not look like a lost follower.
                let needs_sync = message.msg_type != MessageType::MsgHeartbeatResponse;
                self.send_raft_message(context, &message, needs_sync);
            }
            for read in ready.take_read_states() {
                let read_id = u64::from_le_bytes(read.request_ctx.try_into().expect("`confirm_read` has encoded it"));
                self.progress.push(Progress::ReadConfirmed { read_id, index: read.index });
            }
            let committed_entries = ready.take_committed_entries();
            self.unsynced_readies.push_back((context.writer.get_written_sequence(), ready.number()));
            self.node.advance_append_async(ready);
            for entry in committed_entries {
                self.apply_entry(context, entry.index, &LogEntry::from_raft(&entry));
            }
            self.node.advance_apply();
        }
    }

    fn send_raft_message(&self, context: &mut Context, message: &eraftpb::Message, needs_sync: bool) {
        let epoch = self.get_applied_position().epoch;
        let Some(server_id) = self.find_server(context, RunId(message.to)).filter(|_| !self.is_halted(context)) else {
            return;
        };
        match RaftMessage::from_raft(epoch, message).map(Message::Raft) {
            Some(message) if needs_sync => context.send_when_synced(Destination::Server(server_id), message),
            Some(message) => context.send_message(server_id, message),
            None => {}
        }
    }

    fn apply_entry(&mut self, context: &mut Context, index: u64, entry: &LogEntry) {
        let header = &mut self.state.header;
        header.position = Position { term: entry.term, index, ..header.position };
        if entry.is_configuration {
            let configuration = postcard::from_bytes(&entry.payload).expect("a committed entry has a known format");
            for change in list_changes(&header.view.configuration, &configuration) {
                self.node.apply_conf_change(&change).expect("the leader has proposed a valid change");
            }
            (header.view.position, header.view.configuration) = (header.position, configuration);
            let raft = &mut self.node.raft;
            if !raft.promotable() && raft.state != StateRole::Follower {
                // The library lets a removed leader go on. One can be elected with its removal in its log.
                raft.become_follower(raft.term, raft::INVALID_ID);
            }
        }
        // The configuration with which an epoch starts counts as committed only now.
        context.observe_view(&header.view);
        let outcomes = apply_batch(&mut self.state.registry, entry);
        if self.node.raft.state == StateRole::Leader {
            self.progress.push(Progress::Applied { index, outcomes });
        }
        // A follower must be able to go on from a snapshot that has taken long to transfer.
        let retained_bytes = context.config.min_log_bytes.max(context.writer.stored_bytes.checkpoint_bytes / 4);
        self.node.mut_store().compact_entries(entry, retained_bytes);
    }
}

/// The actions of a leader. [`Replica::process_ready`] must follow them.
impl Replica {
    /// Returns the entry's index. [`Self::can_propose`] must hold.
    pub fn propose_batch(&mut self, batch: &CommandBatch) -> u64 {
        self.node.propose(encode_value(batch), Vec::new()).expect("a leader is a voter, and limits no size");
        self.node.raft.raft_log.last_index()
    }

    /// False during a transfer of the leadership.
    pub fn can_propose(&self) -> bool {
        self.node.raft.lead_transferee.is_none()
    }

    pub fn can_change_configuration(&self) -> bool {
        self.can_propose() && !self.node.raft.has_pending_conf()
    }

    pub fn propose_configuration(&mut self, configuration: &Configuration) {
        let change = list_changes(self.get_configuration(), configuration).swap_remove(0);
        // The next pass of the leader repeats a proposal that is dropped.
        _ = self.node.propose_conf_change(encode_value(configuration), change);
    }

    /// Asks a majority whether this replica still leads. `read_id` must rise.
    pub fn confirm_read(&mut self, read_id: u64) {
        self.node.read_index(read_id.to_le_bytes().to_vec());
    }

    pub fn transfer_leadership(&mut self, peer: &Peer) {
        self.node.transfer_leader(peer.run_id.0);
    }

    /// Steps down, and has the most advanced voter campaign at once. Unlike a transfer, it does not wait until that voter
    /// has all entries.
    pub fn resign_leadership(&mut self, context: &mut Context) {
        let others = self.get_configuration().voters.iter().filter(|voter| voter.run_id.0 != self.node.raft.id);
        if let Some(&successor) = others.max_by_key(|voter| self.get_matched_index(voter)) {
            let raft = &mut self.node.raft;
            raft.send_timeout_now(successor.run_id.0);
            raft.become_follower(raft.term, raft::INVALID_ID);
            // With the longest log it would win the next election.
            self.election_tick_count = 4 * ELECTION_TICK_COUNT;
            self.process_ready(context);
        }
    }

    /// Returns the last index that `peer` is known to have on disk.
    pub fn get_matched_index(&self, peer: &Peer) -> u64 {
        self.node.raft.prs().get(peer.run_id.0).map_or(0, |progress| progress.matched)
    }

    /// Repeats the first appends of `indices`, without the library's return to probing.
    pub fn repeat_appends(&mut self, context: &mut Context, run_id: RunId, indices: Range<u64>) {
        if indices.start < self.node.store().entries.first_index {
            // `offer_snapshots` goes on from here.
            return self.node.raft.mut_prs().get_mut(run_id.0).into_iter().for_each(raft::Progress::become_probe);
        }
        let (raft, log) = (&self.node.raft, self.node.store());
        for index in indices.take_while(|index| *index < log.entries.get_end_index()).take(MAX_REPEATED_COUNT) {
            let message = eraftpb::Message {
                msg_type: MessageType::MsgAppend,
                from: raft.id,
                to: run_id.0,
                term: raft.term,
                index: index - 1,
                log_term: raft.raft_log.term(index - 1).expect("the entry is in memory or precedes the first"),
                commit: raft.raft_log.committed,
                entries: log.entries.iter_from(index).take(1).map(|entry| entry.clone().into_raft(index)).collect(),
                ..eraftpb::Message::default()
            };
            self.send_raft_message(context, &message, false);
        }
    }

    /// Offers the state to the followers that need entries which have left memory.
    pub fn offer_snapshots(&mut self, context: &mut Context) {
        let first_index = self.node.store().entries.first_index;
        for peer in self.state.header.view.configuration.iter_peers() {
            let Some(progress) = self.node.raft.mut_prs().get_mut(peer.run_id.0) else { continue };
            if progress.next_idx >= first_index {
                continue;
            }
            if progress.committed_index + 1 >= first_index {
                progress.become_probe();
                progress.next_idx = progress.committed_index + 1;
            } else {
                context.send_message(peer.server_id, Message::Offer(self.state.header.position));
            }
        }
    }
}

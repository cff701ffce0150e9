//! The model check: `stateright` explores every execution of the production code within a budget of faults.
//!
//! Without a fault the scheduler is deterministic: it updates failure detectors, delivers the oldest message, syncs a
//! disk, serves the player, and only then expires one node's timers. Each kind of fault has a budget and may strike
//! between any two of those steps. `reordering_count` lets any message, sync or timeout overtake or any message vanish.
//!
//! The larger configurations are ignored tests: `cargo test --release -p framelog-replication -- --ignored model`.

use std::hash::{Hash, Hasher};
use std::ops::Range;

use framelog_replication::{BLOCK_ENTRY_COUNT, Replica};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::node::{Node, Slot, get_node_index};
use crate::sessions::{
    SUPERSEDING_SESSION, Sessions, decode_history, encode_backfill_step, encode_claim, encode_closure, encode_end,
    encode_frame, encode_start, extend_stable_prefix,
};
use crate::world::{World, compute_hash};

/// Longer than every timeout, so that a node's armed timers expire together.
const CLOCK_STEP_US: u64 = 10_000_000;
/// How many times each node's timers expire after a fault.
const TIMEOUT_ROUND_COUNT: usize = 8;
/// The frames of a long log, which has one block to flush.
const LONG_LOG_FRAME_COUNT: usize = BLOCK_ENTRY_COUNT as usize + 32;
/// Old disks that end in these records of a long log differ only in their number of frames.
const SKIPPED_RECORD_COUNTS: Range<usize> = 5..LONG_LOG_FRAME_COUNT;

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Budget {
    proposal_count: u8,
    /// Changes of how the network is split in two, healing included.
    partition_count: u8,
    restart_count: u8,
    /// A bit for each node that does not restart.
    restart_exclusion_mask: u8,
    /// How many of the restarts may be with an old or empty disk.
    disk_fault_count: u8,
    /// Further restarts with an empty disk. After two of them the room may stay paused, unless the third node has
    /// the history of the player.
    wipe_count: u8,
    /// How often a leader stops, losing its datagrams. It may wake at any later step, unaware of its successor.
    pause_count: u8,
    replacement_count: u8,
    transfer_count: u8,
    reordering_count: u8,
    /// Changes of whether the player receives entries. It always answers as a witness.
    player_outage_count: u8,
    /// How often the player shows a node, unasked, the receipt for its history.
    receipt_count: u8,
    /// 1 if a new session may claim seat 0. This and `end_count` replace the player by the sessions of `sessions`.
    relaunch_count: u8,
    /// 1 if the room API may end the match. A replica may retire once it has served the result.
    end_count: u8,
    /// 1 if the player of seat 0 may leave or be kicked. That of seat 1 has then left at the start.
    closure_count: u8,
    /// 2 if seat 0 may then be reopened and claimed.
    backfill_step_count: u8,
    /// How often a leader makes its committed entries stable without an acknowledgement.
    release_count: u8,
    /// A release does not wait for the witnesses' leases to expire, which is unsafe.
    releases_early: bool,
    /// How often a node replaces its old entries by a checkpoint.
    flush_count: u8,
    /// A bit for each node that starts with a checkpoint. The room then starts with a long log.
    initial_flush_mask: u8,
    /// Faults that are in force from the start, for configurations too large to try them at every step.
    starts_without_player: bool,
    /// A roommate of the player stays away, so no recovery from two nodes completes.
    has_absent_witness: bool,
    /// Node 3 has replaced node 2 with only a checkpoint and the tail, and gets no prefix while the network is split.
    starts_without_prefix: bool,
    initial_side_mask: u8,
    offline_session_mask: u8,
    /// If positive, the room starts on nodes 3, 4 and 5, having moved there, and only its former members restart. This
    /// many of them may lose records between two states in which no node has anything left to do.
    unrepaired_count: u8,
}

impl Budget {
    fn has_long_log(self) -> bool {
        self.initial_flush_mask > 0
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    DetectLiveness { node: usize },
    Deliver { packet_index: usize },
    Sync { node: usize },
    ServePlayer { node: usize },
    Testify { node: usize },
    LoadEntries { node: usize },
    FetchRun { node: usize },
    ExpireTimers { node: usize },
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Run(Step),
    RunEarly(Step),
    Drop { packet_index: usize },
    Propose { node: usize },
    Partition { side_mask: u8 },
    Restart { node: usize, record_count: usize },
    Replace { leader: usize, old: usize, new: usize },
    Transfer { leader: usize },
    TogglePlayer,
    ShowReceipt { node: usize },
    Wipe { node: usize },
    Pause { leader: usize },
    Resume,
    Relaunch { leader: usize },
    End { leader: usize },
    CloseSeat { leader: usize, is_kick: bool },
    Backfill { leader: usize },
    Release { leader: usize },
    Retire { node: usize },
    Flush { node: usize },
}

#[derive(Clone, Debug)]
struct State {
    world: World,
    budget: Budget,
    /// A bit for each node that is cut off from node 0's side.
    side_mask: u8,
    is_player_receiving: bool,
    paused_node: Option<usize>,
    sessions: Option<Sessions>,
    /// The number of `ExpireTimers` steps since the last fault.
    timeout_count: usize,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.world, self.budget, self.side_mask, self.is_player_receiving, self.timeout_count).hash(hasher);
        (self.paused_node, self.sessions).hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        compute_hash(self) == compute_hash(other)
    }
}

fn get_log_hash(world: &World, node: usize) -> Option<u64> {
    let log = world.find_replica(node)?.get_log();
    log.get_hash(log.get_length())
}

fn spend(count: &mut u8) {
    *count -= 1;
}

impl State {
    /// Iterates over the nodes that are not paused.
    fn get_nodes(&self) -> impl Iterator<Item = usize> {
        (0..self.world.get_node_count()).filter(|&node| self.is_running(node))
    }

    fn is_connected(&self, (first, second): (usize, usize)) -> bool {
        self.side_mask >> first & 1 == self.side_mask >> second & 1 && self.is_running(first) && self.is_running(second)
    }

    fn is_running(&self, node: usize) -> bool {
        self.paused_node != Some(node)
    }

    fn detect_liveness(&self, node: usize) -> Option<crate::world::Liveness> {
        let is_connected = |peer| self.is_connected((node, peer));
        self.world.detect_liveness(node, is_connected, is_connected)
    }

    /// Iterates over the enabled steps other than timeouts, in the scheduler's order.
    fn get_steps(&self) -> impl Iterator<Item = Step> {
        let (world, player) = (&self.world, &self.world.checker.player);
        let detections = self.get_nodes().filter(|&node| self.detect_liveness(node).is_some());
        let syncs = self.get_nodes().filter(|&node| world.get_node(node).host.has_unsynced_records());
        let replicas = || self.get_nodes().filter_map(|node| Some((node, world.find_replica(node)?)));
        let servers = replicas().filter(|(_, replica)| match &self.sessions {
            Some(sessions) => sessions.find_delivery(replica).is_some(),
            None => self.is_player_receiving && (player.can_receive(replica) || player.find_receipt(replica).is_some()),
        });
        let requests = replicas().filter(|(_, replica)| replica.get_witness_request().is_some());
        let requests = requests.filter(|(_, replica)| {
            replica.get_history_check().is_some()
                || !self.budget.has_absent_witness
                    && self
                        .sessions
                        .map_or_else(|| player.has_testimony(replica), |sessions| sessions.has_reports(replica))
        });
        let loads = self.get_nodes().filter(|&node| world.get_node(node).host.requested_index.is_some());
        let can_fetch = !self.budget.starts_without_prefix || self.is_fully_connected();
        let fetches = replicas().filter(move |(_, replica)| can_fetch && !replica.has_prefix());
        (detections.map(|node| Step::DetectLiveness { node }))
            .chain(servers.map(|(node, _)| Step::ServePlayer { node }))
            .chain((0..world.packets.len()).map(|packet_index| Step::Deliver { packet_index }))
            .chain(syncs.map(|node| Step::Sync { node }))
            .chain(requests.map(|(node, _)| Step::Testify { node }))
            .chain(loads.map(|node| Step::LoadEntries { node }))
            .chain(fetches.map(|(node, _)| Step::FetchRun { node }))
    }

    fn get_next_step(&self) -> Option<Step> {
        self.get_steps().next().or_else(|| {
            let node_count = self.world.get_node_count();
            let is_finished = self.timeout_count == TIMEOUT_ROUND_COUNT * node_count || self.is_settled();
            (!is_finished).then_some(Step::ExpireTimers { node: self.timeout_count % node_count })
        })
    }

    fn is_fully_connected(&self) -> bool {
        self.side_mask == 0 && self.paused_node.is_none()
    }

    /// Returns whether the room API gets a result from `node`.
    fn has_result(&self, node: usize) -> bool {
        let replica = self.sessions.and(self.world.find_replica(node));
        replica
            .and_then(|replica| decode_history(replica, replica.get_stable_length()))
            .is_some_and(|history| history.has_ended())
    }

    fn has_retired_node(&self) -> bool {
        (0..self.world.get_node_count())
            .any(|node| matches!(&self.world.get_node(node).slot, Slot::Tombstone(tombstone) if tombstone.is_ended()))
    }

    /// Returns whether a voter that has not restarted has all that the player has received, and no other node could replace it.
    fn has_voter_with_player_history(&self) -> bool {
        let (world, player) = (&self.world, &self.world.checker.player);
        let is_complete_voter = |node| {
            world
                .find_replica(node)
                .is_some_and(|replica| world.get_member(node).id.boot_id.0 == 1 && player.is_contained_in(replica))
        };
        self.sessions.is_none() && world.get_node_count() == 3 && self.get_nodes().any(is_complete_voter)
    }

    /// Returns whether two connected voters of a joint configuration's incoming half both know it to be committed.
    fn has_incoming_majority(&self) -> bool {
        let is_informed_voter = |node: &usize| {
            self.world.find_replica(*node).is_some_and(|replica| {
                replica.get_members().count() == 4
                    && (0..4).all(|node| replica.get_members().any(|voter| get_node_index(voter.id) == node))
                    && replica.get_members().take(3).any(|voter| voter.id == self.world.get_member(*node).id)
                    && replica.get_awaited_receipt().is_none_or(|length| length <= replica.get_commit_length())
            })
        };
        let nodes = Vec::from_iter(self.get_nodes().filter(is_informed_voter));
        nodes.iter().any(|&first| nodes.iter().any(|&second| first < second && self.is_connected((first, second))))
    }

    fn is_settled(&self) -> bool {
        let leader = self.world.find_settled_leader().and_then(|node| self.world.find_replica(node));
        self.is_fully_connected()
            && leader.is_some_and(|leader| leader.get_ballot().epoch >= self.world.checker.player.highest_epoch)
    }

    fn run_step(&mut self, step: Step) {
        match step {
            Step::DetectLiveness { node } => {
                let liveness = self.detect_liveness(node).expect("the step is enabled");
                self.world.set_liveness(node, liveness);
            }
            Step::Deliver { packet_index } => {
                let packet = self.world.packets.remove(packet_index);
                self.world.deliver(&packet);
            }
            Step::Sync { node } => self.world.sync(node, self.world.get_node(node).host.records.len()),
            Step::ServePlayer { node } => match &mut self.sessions {
                Some(sessions) => sessions.deliver(&mut self.world, node),
                None => self.world.deliver_to_player(node),
            },
            Step::Testify { node } => {
                // Within the fault model rule 2 must be safe without any player.
                self.world.check_history(node, false);
                match &mut self.sessions {
                    Some(sessions) => sessions.submit_reports(&mut self.world, node),
                    None => _ = self.world.testify(node),
                }
            }
            Step::LoadEntries { node } => self.world.load_requested_entries(node),
            Step::FetchRun { node } => self.world.fetch_run(node),
            Step::ExpireTimers { node } if !self.is_running(node) => self.timeout_count += 1,
            Step::ExpireTimers { node } => {
                self.timeout_count += 1;
                self.world.set_time(node, self.world.get_node(node).now_us + CLOCK_STEP_US);
                self.world.advance(node);
                self.world.report_player_epoch(node);
                self.world.update_node(node, Node::notify_former_members);
            }
        }
    }

    /// Applies `action`. Returns `None` if the replica refuses it.
    fn apply(&mut self, action: Action) -> Option<()> {
        let (world, budget) = (&mut self.world, &mut self.budget);
        let (is_fault, mut old_packet_count) = (!matches!(action, Action::Run(_)), world.packets.len());
        if let Action::Run(Step::Deliver { .. }) | Action::RunEarly(Step::Deliver { .. }) | Action::Drop { .. } = action
        {
            old_packet_count -= 1;
        }
        match action {
            Action::Run(step) => self.run_step(step),
            Action::RunEarly(step) => {
                spend(&mut budget.reordering_count);
                self.run_step(step);
            }
            Action::Drop { packet_index } => {
                spend(&mut budget.reordering_count);
                world.packets.remove(packet_index);
            }
            Action::Propose { node } => {
                world.propose(node, &encode_frame(budget.proposal_count))?;
                spend(&mut budget.proposal_count);
            }
            Action::Partition { side_mask } => {
                spend(&mut budget.partition_count);
                (self.side_mask, old_packet_count) = (side_mask, 0);
            }
            Action::Restart { node, record_count } => {
                spend(&mut budget.restart_count);
                if record_count < world.get_node(node).host.synced_count {
                    spend(&mut budget.disk_fault_count);
                }
                let has_all_records = record_count == world.get_node(node).host.records.len();
                let old_hash = get_log_hash(world, node);
                world.restart(node, record_count);
                let is_restored = !has_all_records || get_log_hash(world, node) == old_hash;
                world.checker.require(is_restored, "a node's records do not restore its log");
                world.note_client_contact(node);
            }
            Action::Replace { leader, old, new } => {
                spend(&mut budget.replacement_count);
                world.replace_member(leader, old, new).then_some(())?;
            }
            Action::Transfer { leader } => {
                spend(&mut budget.transfer_count);
                world.call(leader, |replica, now_us, host| replica.transfer_leadership(now_us, None, host))?.ok()?;
            }
            Action::Wipe { node } => {
                spend(&mut budget.wipe_count);
                world.restart(node, 0);
                for node in 0..world.get_node_count() {
                    world.call(node, |replica, _, _| replica.set_may_have_witnesses(true));
                }
            }
            Action::Pause { leader } => {
                spend(&mut budget.pause_count);
                (self.paused_node, old_packet_count) = (Some(leader), 0);
            }
            Action::Relaunch { leader } => {
                spend(&mut budget.relaunch_count);
                world.propose(leader, &encode_claim(SUPERSEDING_SESSION))?;
            }
            Action::End { leader } => {
                (budget.end_count, budget.relaunch_count, budget.proposal_count) = (0, 0, 0);
                world.propose(leader, &encode_end())?;
            }
            Action::CloseSeat { leader, is_kick } => {
                spend(&mut budget.closure_count);
                world.propose(leader, &encode_closure(0, is_kick))?;
            }
            Action::Backfill { leader } => {
                spend(&mut budget.backfill_step_count);
                world.propose(leader, &encode_backfill_step(world.find_replica(leader)?)?)?;
            }
            Action::Release { leader } => {
                spend(&mut budget.release_count);
                let release = |replica: &mut Replica| replica.is_current_leader() && replica.mark_stable(u32::MAX);
                world.call(leader, |replica, _, _| release(replica))?.then_some(())?;
                let sessions = self.sessions.as_mut()?;
                if !budget.releases_early {
                    sessions.expire_leases();
                }
            }
            Action::Retire { node } => world.update_node(node, |node| node.retire(true)),
            Action::Flush { node } => {
                spend(&mut budget.flush_count);
                world.flush(node);
            }
            Action::Resume => self.paused_node = None,
            Action::ShowReceipt { node } => {
                spend(&mut budget.receipt_count);
                let prefix = world.checker.player.get_prefix();
                world.find_replica(node).filter(|replica| replica.lacks_prefix(prefix))?;
                world.call(node, |replica, now_us, host| replica.require_prefix(now_us, prefix, host));
            }
            Action::TogglePlayer => {
                spend(&mut budget.player_outage_count);
                self.is_player_receiving ^= true;
            }
        }
        for index in (0..self.world.get_node_count()).filter(|_| self.sessions.is_some()) {
            if self
                .world
                .find_replica(index)
                .is_some_and(|replica| replica.get_stable_length() < replica.get_commit_length())
            {
                self.world.update_node(index, |node| {
                    if let Slot::Replica(replica) = &mut node.slot {
                        extend_stable_prefix(replica);
                    }
                });
            }
        }
        let mut new_packets = self.world.packets.split_off(old_packet_count);
        new_packets.retain(|packet| self.is_connected(packet.get_link()));
        self.world.packets.append(&mut new_packets);
        if is_fault {
            self.timeout_count = 0;
        }
        if self.budget.unrepaired_count > 0 && self.is_fully_connected() && self.get_next_step().is_none() {
            self.budget.disk_fault_count = self.budget.unrepaired_count;
        }
        Some(())
    }

    fn run_without_faults(&mut self) {
        while let Some(step) = self.get_next_step() {
            self.apply(Action::Run(step));
        }
        self.timeout_count = 0;
    }

    fn add_faults(&self, actions: &mut Vec<Action>) {
        let (world, budget) = (&self.world, self.budget);
        if budget.reordering_count > 0 {
            let timeouts = self.get_nodes().map(|node| Step::ExpireTimers { node });
            actions.extend(self.get_steps().skip(1).chain(timeouts).map(Action::RunEarly));
            actions.extend((0..world.packets.len()).map(|packet_index| Action::Drop { packet_index }));
        }
        if budget.partition_count > 0 {
            let masks = (0..1u8 << world.get_node_count()).step_by(2).filter(|mask| *mask != self.side_mask);
            actions.extend(masks.map(|side_mask| Action::Partition { side_mask }));
        }
        if budget.player_outage_count > 0 {
            actions.push(Action::TogglePlayer);
        }
        actions.extend(self.get_nodes().filter(|_| budget.receipt_count > 0).map(|node| Action::ShowReceipt { node }));
        let can_restart = |node| budget.unrepaired_count == 0 || (node < 3 && budget.disk_fault_count > 0);
        for node in self.get_nodes().filter(|&node| {
            budget.restart_count > 0 && budget.restart_exclusion_mask >> node & 1 == 0 && can_restart(node)
        }) {
            let host = &world.get_node(node).host;
            let min_count = if budget.disk_fault_count > 0 { 0 } else { host.synced_count };
            let record_counts = (min_count..=host.records.len()).filter(|count| {
                !budget.has_long_log() || !SKIPPED_RECORD_COUNTS.contains(count) || *count >= host.synced_count
            });
            actions.extend(record_counts.map(|record_count| Action::Restart { node, record_count }));
        }
        let can_flush = |node: &usize| {
            budget.flush_count > 0
                && world.find_replica(*node).is_some_and(|replica| replica.copy_flushable_run(0).is_some())
        };
        actions.extend(self.get_nodes().filter(can_flush).map(|node| Action::Flush { node }));
        actions.extend(self.get_nodes().filter(|_| budget.wipe_count > 0).map(|node| Action::Wipe { node }));
        let can_retire = |node: &usize| !self.has_retired_node() && self.has_result(*node);
        actions.extend(self.get_nodes().filter(can_retire).map(|node| Action::Retire { node }));
        actions.extend(self.paused_node.map(|_| Action::Resume));
        for leader in world.get_leaders().filter(|&leader| self.is_running(leader)) {
            actions.extend((budget.pause_count > 0 && self.paused_node.is_none()).then_some(Action::Pause { leader }));
            actions.extend((budget.proposal_count > 0).then_some(Action::Propose { node: leader }));
            actions.extend((budget.relaunch_count > 0).then_some(Action::Relaunch { leader }));
            actions.extend((budget.end_count > 0).then_some(Action::End { leader }));
            let closures = [true, false].map(|is_kick| Action::CloseSeat { leader, is_kick });
            actions.extend(closures.into_iter().filter(|_| budget.closure_count > 0));
            actions.extend((budget.backfill_step_count > 0).then_some(Action::Backfill { leader }));
            actions.extend((budget.release_count > 0).then_some(Action::Release { leader }));
            actions.extend((budget.transfer_count > 0).then_some(Action::Transfer { leader }));
            let members = world.find_replica(leader).into_iter().flat_map(|replica| replica.get_members());
            let voters: Vec<usize> = members.map(|member| get_node_index(member.id)).collect();
            for new in self.get_nodes().filter(|node| budget.replacement_count > 0 && !voters.contains(node)) {
                actions.extend(voters.iter().map(|&old| Action::Replace { leader, old, new }));
            }
        }
    }
}

struct ReplicationModel {
    node_count: usize,
    budget: Budget,
}

impl Model for ReplicationModel {
    type State = State;
    type Action = Action;

    /// Starts with entry 0 committed on three nodes.
    fn init_states(&self) -> Vec<State> {
        let (world, side_mask) = (World::new(self.node_count), 0);
        let mut state = State {
            world,
            budget: self.budget,
            side_mask,
            is_player_receiving: true,
            paused_node: None,
            sessions: None,
            timeout_count: 0,
        };
        state.run_without_faults();
        for old in (0..3).filter(|_| self.budget.unrepaired_count > 0) {
            let leader = state.world.find_settled_leader().expect("the room has settled");
            assert!(state.world.replace_member(leader, old, old + 3));
            state.run_without_faults();
        }
        if self.budget.relaunch_count + self.budget.end_count + self.budget.closure_count > 0 {
            state.sessions = Some(Sessions::default());
            let departure = (self.budget.closure_count > 0).then(|| encode_closure(1, false));
            for payload in [encode_claim(0), encode_claim(1), encode_start()].into_iter().chain(departure) {
                state.world.propose(0, &payload).expect("node 0 leads");
            }
            state.run_without_faults();
            state.sessions.iter_mut().for_each(|sessions| sessions.set_offline_mask(self.budget.offline_session_mask));
        }
        for input in (0..LONG_LOG_FRAME_COUNT).filter(|_| self.budget.has_long_log()) {
            state.world.propose(0, &encode_frame(input as u8)).expect("node 0 leads");
            state.run_without_faults();
        }
        for node in (0..3).filter(|node| self.budget.initial_flush_mask >> node & 1 == 1) {
            state.world.flush(node);
            assert!(state.world.find_replica(node).is_some_and(|replica| replica.get_log().get_tail_start() > 0));
            state.run_without_faults();
        }
        state.is_player_receiving = !self.budget.starts_without_player;
        state.side_mask = self.budget.initial_side_mask;
        if self.budget.starts_without_prefix {
            state.run_without_faults();
            assert!(state.world.replace_member(0, 2, 3));
            state.run_without_faults();
            let replica = state.world.find_replica(3).expect("node 3 has the checkpoint");
            assert!(replica.is_voter(state.world.get_member(3).id) && !replica.has_prefix());
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        state.add_faults(actions);
        actions.extend(state.get_next_step().map(Action::Run));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        state.apply(action)?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &State| state.world.checker.violation.is_none()),
            Property::always("a connected room settles", |model: &Self, state: &State| {
                state.has_retired_node()
                    || (model.budget.wipe_count - state.budget.wipe_count >= 2
                        && !state.has_voter_with_player_history())
                    || !(state.is_fully_connected() && state.is_player_receiving)
                    || state.get_next_step().is_some()
                    || state.is_settled()
            }),
            Property::always("the incoming half completes a committed move", |model: &Self, state: &State| {
                let Budget { replacement_count, restart_count, wipe_count, has_absent_witness, .. } = model.budget;
                (replacement_count, restart_count, wipe_count) != (1, has_absent_witness.into(), 0)
                    || !state.is_player_receiving
                    || state.world.get_leaders().next().is_some()
                    || state.get_next_step().is_some()
                    || !state.has_incoming_majority()
            }),
        ]
    }
}

/// Explores the whole state space, and panics with a trace if a property fails.
fn check_model(node_count: usize, budget: Budget) {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let checker = ReplicationModel { node_count, budget }.checker().threads(thread_count);
    let checker = checker.finish_when(HasDiscoveries::Any).spawn_dfs().join();
    if let Some((property, path)) = checker.discoveries().into_iter().next() {
        let mut trace = String::new();
        for (state, action) in path.into_vec().iter().filter(|(_, action)| !matches!(action, Some(Action::Run(_)))) {
            trace += &format!("{}{action:?} {:?}\n", state.world.describe(), state.world.checker.violation);
        }
        panic!("the property \"{property}\" failed:\n{trace}");
    }
    println!("{node_count} nodes, {budget:?}: {} states, depth {}", checker.unique_state_count(), checker.max_depth());
}

/// Defines a test for each configuration: its node count and its budgets that are not zero.
macro_rules! define_checks {
    ($($(#[$attribute:meta])* $name:ident: $node_count:literal, { $($field:ident: $count:literal),* };)*) => {
        $(
            #[test]
            $(#[$attribute])*
            fn $name() {
                check_model($node_count, Budget { $($field: $count,)* ..Budget::default() });
            }
        )*
    };
}

define_checks! {
    election: 3, { proposal_count: 1, partition_count: 2 };
    reordering: 3, { proposal_count: 1, transfer_count: 1, reordering_count: 1 };
    membership: 4, { replacement_count: 1, partition_count: 1, proposal_count: 1 };
    move_without_player: 4, { replacement_count: 1, partition_count: 1, proposal_count: 1, player_outage_count: 1, starts_without_player: true, initial_side_mask: 0b0100 };
    move_with_absent_witness: 4, { replacement_count: 1, restart_count: 1, disk_fault_count: 1, player_outage_count: 1, starts_without_player: true, has_absent_witness: true, initial_side_mask: 0b0100, restart_exclusion_mask: 0b1100 };
    #[ignore = "minutes"]
    deep_move_without_player: 4, { replacement_count: 1, partition_count: 1, restart_count: 1, disk_fault_count: 1, player_outage_count: 1, starts_without_player: true, initial_side_mask: 0b0100, restart_exclusion_mask: 0b1100 };
    recovery: 3, { restart_count: 2, disk_fault_count: 1, proposal_count: 1 };
    witnesses: 3, { restart_count: 1, disk_fault_count: 1, proposal_count: 1, partition_count: 1 };
    deposed_leader: 3, { pause_count: 1, proposal_count: 2, reordering_count: 1 };
    receipts: 3, { receipt_count: 2, proposal_count: 1, partition_count: 2 };
    receipts_in_a_recovery: 3, { receipt_count: 1, proposal_count: 1, partition_count: 1, restart_count: 1, disk_fault_count: 1, initial_side_mask: 0b010 };
    served_result: 3, { end_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010, offline_session_mask: 0b011 };
    superseding_session: 3, { relaunch_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010, offline_session_mask: 0b010 };
    release: 3, { relaunch_count: 1, release_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010, offline_session_mask: 0b011, restart_exclusion_mask: 0b110 };
    #[should_panic(expected = "a recovery lost entries that were observed")]
    early_release_loses_entries: 3, { relaunch_count: 1, release_count: 1, releases_early: true, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010, offline_session_mask: 0b011, restart_exclusion_mask: 0b110 };
    #[ignore = "minutes"]
    deep_release: 3, { relaunch_count: 1, end_count: 1, release_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010, offline_session_mask: 0b011, restart_exclusion_mask: 0b110 };
    last_seat_closure: 3, { closure_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010, offline_session_mask: 0b001, restart_exclusion_mask: 0b110 };
    #[ignore = "minutes"]
    deep_backfill: 3, { closure_count: 1, backfill_step_count: 2, restart_count: 1, disk_fault_count: 1, partition_count: 2, restart_exclusion_mask: 0b110 };
    uncommitted_claim: 3, { relaunch_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b110, offline_session_mask: 0b010, restart_exclusion_mask: 0b101 };
    #[ignore = "minutes"]
    deep_uncommitted_claim: 3, { relaunch_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b110, offline_session_mask: 0b010 };
    #[ignore = "minutes"]
    deep_result_with_wiped_disks: 3, { end_count: 1, pause_count: 1, wipe_count: 2, offline_session_mask: 0b001 };
    #[ignore = "minutes"]
    deep_sessions: 3, { relaunch_count: 1, end_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010 };
    #[ignore = "minutes"]
    deep_sessions_with_two_restarts: 3, { relaunch_count: 1, restart_count: 2, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010, offline_session_mask: 0b010 };
    checkpoint_vote: 4, { partition_count: 2, proposal_count: 1, initial_flush_mask: 0b011, initial_side_mask: 0b0100, starts_without_prefix: true };
    #[ignore = "minutes"]
    deep_checkpoint_witnesses: 4, { restart_count: 2, disk_fault_count: 1, proposal_count: 1, initial_flush_mask: 0b011, initial_side_mask: 0b0100, restart_exclusion_mask: 0b0100, starts_without_prefix: true };
    checkpoint_restart: 4, { replacement_count: 1, restart_count: 1, disk_fault_count: 1, initial_flush_mask: 0b011, initial_side_mask: 0b0100 };
    #[ignore = "minutes"]
    deep_checkpoint_move: 4, { replacement_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_flush_mask: 0b011, initial_side_mask: 0b0100 };
    #[ignore = "minutes"]
    deep_checkpoint_recovery: 3, { restart_count: 2, disk_fault_count: 1, flush_count: 1, initial_flush_mask: 0b001 };
    two_wiped_disks: 3, { pause_count: 1, wipe_count: 2 };
    #[ignore = "minutes"]
    deep_three_wiped_disks: 3, { pause_count: 1, wipe_count: 3 };
    #[ignore = "minutes"]
    deep_two_wiped_disks_in_a_partition: 3, { partition_count: 2, wipe_count: 2 };
    #[ignore = "minutes"]
    deep_move_with_three_wiped_disks: 4, { replacement_count: 1, wipe_count: 3 };
    #[ignore = "minutes"]
    deep_missed_move_with_two_wiped_disks: 4, { replacement_count: 1, wipe_count: 2, partition_count: 1, initial_side_mask: 0b0010 };
    #[ignore = "minutes"]
    deep_unwitnessed_move_with_two_wiped_disks: 4, { replacement_count: 1, wipe_count: 2, partition_count: 1, starts_without_player: true, initial_side_mask: 0b0010 };
    #[ignore = "minutes"]
    deep_release_with_two_wiped_disks: 3, { relaunch_count: 1, release_count: 1, wipe_count: 2, partition_count: 1, initial_side_mask: 0b010, offline_session_mask: 0b011 };
    #[ignore = "minutes"]
    deep_recovery_before_two_wiped_disks: 3, { restart_count: 1, wipe_count: 2, partition_count: 1, initial_side_mask: 0b010 };
    former_members: 6, { restart_count: 3, unrepaired_count: 1 };
    #[ignore = "minutes"]
    deep_former_members: 6, { restart_count: 3, unrepaired_count: 2 };
    #[ignore = "minutes"]
    deep_stale_configuration: 4, { replacement_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, proposal_count: 1, starts_without_player: true, initial_side_mask: 0b0010 };
    #[ignore = "minutes"]
    deep_election: 3, { proposal_count: 2, partition_count: 3 };
    #[ignore = "minutes"]
    deep_reordering: 3, { proposal_count: 1, partition_count: 1, reordering_count: 4 };
    #[ignore = "minutes"]
    deep_power_loss: 3, { restart_count: 3, disk_fault_count: 1, proposal_count: 1 };
    #[ignore = "minutes"]
    deep_witnesses: 3, { restart_count: 1, disk_fault_count: 1, proposal_count: 1, partition_count: 2, player_outage_count: 1 };
    #[ignore = "minutes"]
    deep_move_with_old_disk: 4, { replacement_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1 };
    #[ignore = "minutes"]
    deep_move_with_two_restarts: 4, { replacement_count: 1, restart_count: 2, disk_fault_count: 1 };
    #[ignore = "minutes"]
    deep_two_moves: 4, { replacement_count: 2, partition_count: 2 };
    #[ignore = "minutes"]
    deep_two_recoveries: 3, { restart_count: 2, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b100 };
    #[ignore = "minutes"]
    deep_reordered_recovery: 3, { restart_count: 2, disk_fault_count: 1, reordering_count: 1 };
}

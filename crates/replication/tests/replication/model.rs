//! The model check: `stateright` explores every execution of the production code within a budget of faults.
//!
//! Without a fault the scheduler is deterministic: it updates failure detectors, delivers the oldest message, syncs a
//! disk, and only then expires one node's timers. Each kind of fault has a budget and may strike
//! between any two of those steps. `reordering_count` lets any message, sync or timeout overtake or any message vanish.
//!
//! The larger configurations are ignored tests: `cargo test --release -p framelog-replication -- --ignored model`.

use std::hash::{Hash, Hasher};
use std::ops::Range;

use framelog_replication::{BLOCK_ENTRY_COUNT, Replica};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::deletions::{start_room_of_earlier_release, start_without_third_voter};
use crate::late_boots::start_recovery_of_uncommitted_move;
use crate::markers::{commit_on_copy, relocate_leader};
use crate::node::{CREATION_TIME, Node, Slot, get_node_index};
use crate::simulation::Simulation;
use crate::world::{World, compute_hash};

/// Longer than every timeout, so that a node's armed timers expire together.
const CLOCK_STEP_US: u64 = 10_000_000;
/// How many times each node's timers expire after a fault.
const TIMEOUT_ROUND_COUNT: usize = 8;
/// The frames of a long log, which has one block to flush.
const LONG_LOG_FRAME_COUNT: usize = BLOCK_ENTRY_COUNT as usize + 32;
/// Old disks that end in these records of a long log differ only in their number of frames.
const SKIPPED_RECORD_COUNTS: Range<usize> = 5..LONG_LOG_FRAME_COUNT;

/// What the restarts of a configuration do to the marker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Markers {
    #[default]
    Lost,
    Kept,
    KeptOrLost,
}

/// The faults that precede the search, for traces that are too long to find from a settled room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Prologue {
    #[default]
    None,
    /// Node 1 lacks one committed frame.
    LaggingFollower,
    /// The leader has started on a second host, and the processes of both followers have restarted.
    RelocationAndKills,
    /// The leader has started on a second host, and the host of one follower has restarted.
    RelocationAndReboot,
    /// Node 0 has become a voter on a second host, and node 1 lacks one committed frame.
    RelocatedVoter,
    /// See [`start_recovery_of_uncommitted_move`].
    RecoveryOfUncommittedMove,
    /// The same, after all nodes but node 2 have promised.
    PromisesForUncommittedMove,
    /// Node 2 has received nothing.
    EmptyVoter,
    /// The same, and the creator had not heard it.
    UndatedEmptyVoter,
    /// The creator had not heard node 2, which has the room. Node 1 lacks one committed frame.
    UndatedVoter,
    /// Node 2 has received nothing. It has stored that at the request of node 1, which has rebooted.
    RecordedAbsence,
    /// An earlier release has recorded no time for node 2, which has the room. Node 1 lacks one committed frame.
    EarlierRelease,
}

impl Prologue {
    fn create_world(self, node_count: usize) -> World {
        let mut simulation = match self {
            Self::None => return World::new(node_count),
            Self::LaggingFollower => Simulation::new(node_count, 0),
            Self::EarlierRelease => start_room_of_earlier_release(),
            Self::EmptyVoter | Self::RecordedAbsence => start_without_third_voter(node_count, true),
            Self::UndatedEmptyVoter | Self::UndatedVoter => start_without_third_voter(node_count, false),
            Self::RelocatedVoter => commit_on_copy(),
            Self::RecoveryOfUncommittedMove | Self::PromisesForUncommittedMove => start_recovery_of_uncommitted_move(),
            Self::RelocationAndKills | Self::RelocationAndReboot => relocate_leader(),
        };
        match self {
            Self::LaggingFollower | Self::UndatedVoter | Self::EarlierRelease => {
                simulation.is_player_connected = false;
                simulation.reconnect(2);
                simulation.wait_until_settled();
                simulation.isolate(1);
                simulation.play_frames(1);
            }
            Self::RecordedAbsence => {
                simulation.isolate(0);
                simulation.cut_power(1);
                simulation.set_link_down(1, 2, false);
                simulation.wait_until(|simulation| matches!(simulation.world.get_node(2).slot, Slot::Tombstone(_)));
                simulation.run_for(10);
            }
            Self::RelocationAndKills => (1..3).for_each(|index| simulation.kill(index)),
            Self::RelocationAndReboot => simulation.cut_power(1),
            Self::PromisesForUncommittedMove => {
                simulation.isolate(2);
                simulation.run_for(10);
            }
            _ => {}
        }
        simulation.world
    }
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Budget {
    proposal_count: u8,
    /// Changes of how the network is split in two, healing included.
    partition_count: u8,
    restart_count: u8,
    markers: Markers,
    /// A bit for each node that does not restart.
    restart_exclusion_mask: u8,
    /// How many of the restarts may be with an old or empty disk. More than one is safe only if markers are kept.
    disk_fault_count: u8,
    /// Further restarts with an empty disk.
    wipe_count: u8,
    /// Further restarts on a second host, with a copy of the disk.
    relocation_count: u8,
    /// Further restarts on the host that a node has left, whose marker verifies an old disk.
    return_count: u8,
    /// Whether a return instead brings that disk to the second host, whose marker shows that the two have diverged.
    is_return_diverged: bool,
    /// How many nodes stop for good. Each other node learns at any later step that an operator has forgotten them.
    destruction_count: u8,
    /// Whether they all learn that with the stop, for a smaller model.
    is_forgotten_at_once: bool,
    /// How often a leader stops, losing its datagrams. It may wake at any later step, unaware of its successor.
    pause_count: u8,
    /// How often a node discards its log, if it has one, and its tombstone expires.
    expiry_count: u8,
    /// How often a node deletes a tombstone of another room, which it has made just now.
    other_expiry_count: u8,
    /// Whether every node has deleted a tombstone from before the room's creation.
    has_old_watermarks: bool,
    replacement_count: u8,
    transfer_count: u8,
    reordering_count: u8,
    /// How often a player shows a node the receipt for all committed entries.
    receipt_count: u8,
    /// How often a node replaces its old entries by a checkpoint.
    flush_count: u8,
    /// A bit for each node that starts with a checkpoint. The room then starts with a long log.
    initial_flush_mask: u8,
    prologue: Prologue,
    /// Node 3 has replaced node 2 with only a checkpoint and the tail, and gets no prefix while the network is split.
    starts_without_prefix: bool,
    /// The partition at the start, for configurations too large to try it at every step.
    initial_side_mask: u8,
    /// If positive, the room starts on nodes 3, 4 and 5, having moved there, and only its former members restart. This
    /// many of them may lose records between two states in which no node has anything left to do.
    unrepaired_count: u8,
}

impl Budget {
    fn has_long_log(self) -> bool {
        self.initial_flush_mask > 0
    }

    fn count_disk_faults(self) -> u8 {
        self.disk_fault_count + self.wipe_count + self.return_count + self.destruction_count
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    DetectLiveness { node: usize },
    Deliver { packet_index: usize },
    Sync { node: usize },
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
    Restart { node: usize, record_count: usize, keeps_marker: bool },
    Replace { leader: usize, old: usize, new: usize },
    Transfer { leader: usize },
    Relocate { node: usize },
    Return { node: usize },
    ShowReceipt { node: usize },
    Wipe { node: usize },
    Destroy { node: usize },
    Forget { observer: usize, node: usize },
    Pause { leader: usize },
    Resume,
    Flush { node: usize },
    Expire { node: usize },
    ExpireOther { node: usize },
}

#[derive(Clone, Debug)]
struct State {
    world: World,
    budget: Budget,
    /// A bit for each node that is cut off from node 0's side.
    side_mask: u8,
    paused_node: Option<usize>,
    /// A bit for each node that has stopped for good.
    destroyed_mask: u8,
    /// The number of `ExpireTimers` steps since the last fault.
    timeout_count: usize,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.world, self.budget, self.side_mask, self.paused_node, self.destroyed_mask, self.timeout_count)
            .hash(hasher);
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

fn get_log_length(world: &World, node: usize) -> u32 {
    world.find_replica(node).map_or(0, |replica| replica.get_log().get_length())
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
        self.paused_node != Some(node) && !self.is_destroyed(node)
    }

    fn is_destroyed(&self, node: usize) -> bool {
        self.destroyed_mask >> node & 1 == 1
    }

    /// Iterates over the running nodes, each with a destroyed node that it has not forgotten.
    fn iter_unforgotten_pairs(&self) -> impl Iterator<Item = (usize, usize)> {
        let destroyed_nodes = (0..self.world.get_node_count()).filter(|&node| self.is_destroyed(node));
        (destroyed_nodes.flat_map(|node| self.get_nodes().map(move |observer| (observer, node))))
            .filter(|&(observer, node)| !self.world.get_node(observer).host.is_forgotten[node])
    }

    fn detect_liveness(&self, node: usize) -> Option<crate::world::Liveness> {
        let is_connected = |peer| self.is_connected((node, peer));
        self.world.detect_liveness(node, is_connected, is_connected)
    }

    /// Iterates over the enabled steps other than timeouts, in the scheduler's order.
    fn get_steps(&self) -> impl Iterator<Item = Step> {
        let world = &self.world;
        let detections = self.get_nodes().filter(|&node| self.detect_liveness(node).is_some());
        let syncs = self.get_nodes().filter(|&node| world.get_node(node).host.has_unsynced_records());
        let replicas = || self.get_nodes().filter_map(|node| Some((node, world.find_replica(node)?)));
        let loads = self.get_nodes().filter(|&node| world.get_node(node).host.requested_index.is_some());
        let can_fetch = !self.budget.starts_without_prefix || self.is_fully_connected();
        let fetches = replicas().filter(move |(_, replica)| can_fetch && !replica.has_prefix());
        (detections.map(|node| Step::DetectLiveness { node }))
            .chain((0..world.packets.len()).map(|packet_index| Step::Deliver { packet_index }))
            .chain(syncs.map(|node| Step::Sync { node }))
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
        self.side_mask == 0 && self.paused_node.is_none() && self.destroyed_mask == 0
    }

    /// Returns whether a side of the partition that has two of three nodes lacks a leader that has committed.
    fn is_majority_blocked(&self) -> bool {
        let is_in_majority = |node| (0..3).any(|other| other != node && self.is_connected((node, other)));
        let is_leading = |node| self.world.find_replica(node).is_some_and(Replica::is_current_leader);
        (0..3).any(is_in_majority) && !(0..3).any(|node| is_in_majority(node) && is_leading(node))
    }

    /// Returns whether two connected voters of a joint configuration's incoming half both know it to be committed.
    fn has_incoming_majority(&self) -> bool {
        let is_informed_voter = |node: &usize| {
            self.world.find_replica(*node).is_some_and(|replica| {
                replica.get_members().count() == 4
                    && (0..4).all(|node| replica.get_members().any(|voter| get_node_index(voter.id) == node))
                    && replica.get_members().take(3).any(|voter| voter.id == self.world.get_member(*node).id)
                    && replica.get_commit_length() == replica.get_log().get_length()
            })
        };
        let nodes = Vec::from_iter(self.get_nodes().filter(is_informed_voter));
        nodes.iter().any(|&first| nodes.iter().any(|&second| first < second && self.is_connected((first, second))))
    }

    fn is_settled(&self) -> bool {
        self.is_fully_connected() && self.world.find_settled_leader().is_some()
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
            Step::LoadEntries { node } => self.world.load_requested_entries(node),
            Step::FetchRun { node } => self.world.fetch_run(node),
            Step::ExpireTimers { node } if !self.is_running(node) => self.timeout_count += 1,
            Step::ExpireTimers { node } => {
                self.timeout_count += 1;
                self.world.set_time(node, self.world.get_node(node).now_us + CLOCK_STEP_US);
                self.world.advance(node);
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
                world.propose(node, &[budget.proposal_count])?;
                spend(&mut budget.proposal_count);
            }
            Action::Partition { side_mask } => {
                spend(&mut budget.partition_count);
                (self.side_mask, old_packet_count) = (side_mask, 0);
            }
            Action::Restart { node, record_count, keeps_marker } => {
                spend(&mut budget.restart_count);
                if record_count < world.get_node(node).host.synced_count {
                    spend(&mut budget.disk_fault_count);
                }
                let has_all_records = record_count == world.get_node(node).host.records.len();
                let old_hash = get_log_hash(world, node);
                let restart_node = if keeps_marker { Node::restart_process } else { Node::restart };
                world.update_node(node, |node| restart_node(node, record_count));
                let is_restored = !has_all_records || get_log_hash(world, node) == old_hash;
                world.checker.require(is_restored, "a node's records do not restore its log");
                world.advance(node);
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
                world.update_node(node, |node| node.restart(0));
            }
            Action::Relocate { node } => {
                spend(&mut budget.relocation_count);
                world.update_node(node, |node| node.relocate(node.host.synced_count));
                world.advance(node);
            }
            Action::Return { node } => {
                spend(&mut budget.return_count);
                let restart_node =
                    if budget.is_return_diverged { Node::mount_former_disk } else { Node::return_to_former_disk };
                world.update_node(node, restart_node);
                world.advance(node);
            }
            Action::Destroy { node } => {
                spend(&mut budget.destruction_count);
                self.destroyed_mask |= 1 << node;
                // Its own datagrams still arrive.
                world.packets.retain(|packet| packet.get_link().1 != node);
                old_packet_count = world.packets.len();
                for observer in (0..world.get_node_count()).filter(|_| budget.is_forgotten_at_once) {
                    world.forget_node(observer, node);
                }
            }
            Action::Forget { observer, node } => world.forget_node(observer, node),
            Action::Pause { leader } => {
                spend(&mut budget.pause_count);
                (self.paused_node, old_packet_count) = (Some(leader), 0);
            }
            Action::Flush { node } => {
                spend(&mut budget.flush_count);
                world.flush(node);
            }
            Action::Expire { node } => {
                spend(&mut budget.expiry_count);
                world.expire_room(node);
            }
            Action::ExpireOther { node } => {
                spend(&mut budget.other_expiry_count);
                world.expire_other_room(node);
            }
            Action::Resume => self.paused_node = None,
            Action::ShowReceipt { node } => {
                spend(&mut budget.receipt_count);
                let prefix = world.checker.get_committed_prefix();
                world.find_replica(node).filter(|replica| replica.lacks_prefix(prefix))?;
                world.call(node, |replica, now_us, host| replica.require_prefix(now_us, prefix, host));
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
            for record_count in record_counts {
                let create_action = |keeps_marker| Action::Restart { node, record_count, keeps_marker };
                actions.extend((budget.markers != Markers::Kept).then(|| create_action(false)));
                actions.extend((budget.markers != Markers::Lost).then(|| create_action(true)));
            }
        }
        let can_flush = |node: &usize| {
            budget.flush_count > 0
                && world.find_replica(*node).is_some_and(|replica| replica.copy_flushable_run(0).is_some())
        };
        actions.extend(self.get_nodes().filter(can_flush).map(|node| Action::Flush { node }));
        let is_empty = |node: &usize| matches!(world.get_node(*node).slot, Slot::Empty);
        let can_expire = |node: &usize| budget.expiry_count > 0 && !is_empty(node);
        actions.extend(self.get_nodes().filter(can_expire).map(|node| Action::Expire { node }));
        let can_expire_other = |node: &usize| budget.other_expiry_count > 0 && get_log_length(world, *node) == 0;
        actions.extend(self.get_nodes().filter(can_expire_other).map(|node| Action::ExpireOther { node }));
        actions.extend(self.get_nodes().filter(|_| budget.wipe_count > 0).map(|node| Action::Wipe { node }));
        actions.extend(self.get_nodes().filter(|_| budget.relocation_count > 0).map(|node| Action::Relocate { node }));
        let can_return = |node: &usize| budget.return_count > 0 && world.get_node(*node).host.has_former_disk();
        actions.extend(self.get_nodes().filter(can_return).map(|node| Action::Return { node }));
        actions.extend(self.get_nodes().filter(|_| budget.destruction_count > 0).map(|node| Action::Destroy { node }));
        actions.extend(self.iter_unforgotten_pairs().map(|(observer, node)| Action::Forget { observer, node }));
        actions.extend(self.paused_node.map(|_| Action::Resume));
        for leader in world.get_leaders().filter(|&leader| self.is_running(leader)) {
            actions.extend((budget.pause_count > 0 && self.paused_node.is_none()).then_some(Action::Pause { leader }));
            actions.extend((budget.proposal_count > 0).then_some(Action::Propose { node: leader }));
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

impl ReplicationModel {
    /// Returns whether a node has discarded its log or tombstone, which only happens once the room needs neither.
    fn has_expired_room(&self, state: &State) -> bool {
        state.budget.expiry_count < self.budget.expiry_count
    }

    /// A dated voter that has deleted a later tombstone before it got the room looks like one that has deleted the room's.
    fn may_be_lost(&self, state: &State) -> bool {
        let has_later_watermark = state.budget.other_expiry_count < self.budget.other_expiry_count;
        let has_empty_dated_voter = state.budget.disk_fault_count < self.budget.disk_fault_count
            || (self.budget.prologue == Prologue::EmptyVoter && self.budget.restart_count > 0);
        self.has_two_damaged_disks(state)
            || self.has_expired_room(state)
            || (has_later_watermark && has_empty_dated_voter)
    }

    fn has_two_damaged_disks(&self, state: &State) -> bool {
        self.budget.unrepaired_count > 1 || self.budget.count_disk_faults() >= state.budget.count_disk_faults() + 2
    }
}

impl Model for ReplicationModel {
    type State = State;
    type Action = Action;

    /// Starts with entry 0 committed on three nodes, or after the prologue.
    fn init_states(&self) -> Vec<State> {
        let mut world = self.budget.prologue.create_world(self.node_count);
        for node in (0..self.node_count).filter(|_| self.budget.has_old_watermarks) {
            world.update_node(node, |node| node.raise_watermark(CREATION_TIME - 1));
        }
        let mut state =
            State { world, budget: self.budget, side_mask: 0, paused_node: None, destroyed_mask: 0, timeout_count: 0 };
        if self.budget.prologue == Prologue::EmptyVoter {
            state.side_mask = self.budget.initial_side_mask;
        } else if self.budget.prologue == Prologue::None {
            state.run_without_faults();
        }
        for old in (0..3).filter(|_| self.budget.unrepaired_count > 0) {
            let leader = state.world.find_settled_leader().expect("the room has settled");
            assert!(state.world.replace_member(leader, old, old + 3));
            state.run_without_faults();
        }
        for input in (0..LONG_LOG_FRAME_COUNT).filter(|_| self.budget.has_long_log()) {
            state.world.propose(0, &[input as u8]).expect("node 0 leads");
            state.run_without_faults();
        }
        for node in (0..3).filter(|node| self.budget.initial_flush_mask >> node & 1 == 1) {
            state.world.flush(node);
            assert!(state.world.find_replica(node).is_some_and(|replica| replica.get_log().get_tail_start() > 0));
            state.run_without_faults();
        }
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
            Property::always(
                "a room with at most one damaged disk is never reported as lost",
                |model: &Self, state| model.may_be_lost(state) || state.world.find_loss().is_none(),
            ),
            Property::always("a connected room settles or is reported as lost", |model: &Self, state: &State| {
                let has_log = |node| get_log_length(&state.world, node) > 0;
                !state.is_fully_connected()
                    || state.get_next_step().is_some()
                    || state.is_settled()
                    || model.has_expired_room(state)
                    || state.world.find_loss().is_some()
                    || (model.has_two_damaged_disks(state) && !state.get_nodes().any(has_log))
            }),
            Property::always(
                "a room commits or is reported as lost once its destroyed nodes are forgotten",
                |_, state: &State| {
                    let has_log = |node| get_log_length(&state.world, node) > 0;
                    let has_outcome = |node| {
                        let replica = state.world.find_replica(node);
                        replica.is_some_and(|replica| replica.is_current_leader() || replica.get_loss().is_some())
                    };
                    state.destroyed_mask == 0
                        || state.side_mask != 0
                        || state.iter_unforgotten_pairs().next().is_some()
                        || state.get_next_step().is_some()
                        || state.get_nodes().any(has_outcome)
                        || !state.get_nodes().any(has_log)
                },
            ),
            Property::always("two of three nodes commit after process restarts", |model: &Self, state: &State| {
                let Budget { markers, relocation_count, prologue, .. } = model.budget;
                (model.node_count, markers, relocation_count, prologue) != (3, Markers::Kept, 0, Prologue::None)
                    || state.budget.count_disk_faults() < model.budget.count_disk_faults()
                    || state.get_next_step().is_some()
                    || !state.is_majority_blocked()
            }),
            Property::always("the incoming half completes a committed move", |model: &Self, state: &State| {
                let Budget { replacement_count, restart_count, wipe_count, expiry_count, .. } = model.budget;
                (replacement_count, restart_count, wipe_count, expiry_count) != (1, 0, 0, 0)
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
    let start_time = std::time::Instant::now();
    let checker = ReplicationModel { node_count, budget }.checker().threads(thread_count);
    let checker = checker.finish_when(HasDiscoveries::Any).spawn_dfs().join();
    if let Some((property, path)) = checker.discoveries().into_iter().min_by_key(|(name, _)| *name != "safety") {
        let mut trace = String::new();
        for (state, action) in path.into_vec().iter().filter(|(_, action)| !matches!(action, Some(Action::Run(_)))) {
            trace += &format!("{}{action:?} {:?}\n", state.world.describe(), state.world.checker.violation);
        }
        panic!("the property \"{property}\" failed:\n{trace}");
    }
    let (name, seconds) =
        (std::thread::current().name().unwrap_or_default().to_owned(), start_time.elapsed().as_secs());
    println!("{name}: {} states, depth {}, {seconds} s", checker.unique_state_count(), checker.max_depth());
}

/// Defines a test for each configuration: its node count and its budgets that are not zero.
macro_rules! define_checks {
    ($($(#[$attribute:meta])* $name:ident: $node_count:literal, { $($field:ident: $count:expr),* };)*) => {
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
    move_in_a_partition: 4, { replacement_count: 1, partition_count: 1, proposal_count: 1, initial_side_mask: 0b0100 };
    reboots: 3, { restart_count: 2, disk_fault_count: 1, proposal_count: 1 };
    old_disk_in_a_partition: 3, { restart_count: 1, markers: Markers::KeptOrLost, disk_fault_count: 1, proposal_count: 1, partition_count: 1, initial_side_mask: 0b010 };
    process_restart: 3, { restart_count: 1, markers: Markers::Kept, partition_count: 2 };
    two_process_restarts: 3, { restart_count: 2, markers: Markers::Kept, proposal_count: 1, initial_side_mask: 0b100 };
    two_outdated_disks: 3, { prologue: Prologue::LaggingFollower, restart_count: 2, markers: Markers::Kept, disk_fault_count: 2 };
    stale_marker: 3, { relocation_count: 1, return_count: 1, partition_count: 1 };
    stale_marker_after_kills: 3, { prologue: Prologue::RelocationAndKills, return_count: 1, partition_count: 2 };
    stale_marker_after_reboot: 3, { prologue: Prologue::RelocationAndReboot, return_count: 1, partition_count: 2 };
    diverged_disk: 3, { relocation_count: 1, return_count: 1, is_return_diverged: true, partition_count: 1 };
    diverged_and_wiped_disks: 3, { prologue: Prologue::RelocatedVoter, return_count: 1, is_return_diverged: true, wipe_count: 1, partition_count: 1 };
    forgotten_node: 3, { prologue: Prologue::LaggingFollower, destruction_count: 1, restart_count: 1 };
    two_forgotten_nodes: 3, { destruction_count: 2, is_forgotten_at_once: true, restart_count: 1 };
    forgotten_node_in_a_recovery: 4, { prologue: Prologue::PromisesForUncommittedMove, destruction_count: 1, is_forgotten_at_once: true, partition_count: 1, initial_side_mask: 0b0110 };
    late_boot: 4, { prologue: Prologue::PromisesForUncommittedMove, wipe_count: 1, partition_count: 1, initial_side_mask: 0b0110 };
    deposed_leader: 3, { pause_count: 1, proposal_count: 2, reordering_count: 1 };
    successor_beside_deposed_leader: 3, { proposal_count: 1, restart_count: 1, markers: Markers::Kept, partition_count: 1, restart_exclusion_mask: 0b011, initial_side_mask: 0b110 };
    receipts: 3, { receipt_count: 2, proposal_count: 1, partition_count: 2 };
    receipts_in_a_recovery: 3, { receipt_count: 1, proposal_count: 1, partition_count: 1, restart_count: 1, disk_fault_count: 1, initial_side_mask: 0b010 };
    checkpoint_vote: 4, { partition_count: 2, proposal_count: 1, initial_flush_mask: 0b011, initial_side_mask: 0b0100, starts_without_prefix: true };
    checkpoint_restart: 4, { replacement_count: 1, restart_count: 1, disk_fault_count: 1, initial_flush_mask: 0b011, initial_side_mask: 0b0100 };
    two_wiped_disks: 3, { pause_count: 1, wipe_count: 2 };
    expiry_in_a_partition: 3, { prologue: Prologue::LaggingFollower, expiry_count: 1, partition_count: 2 };
    expiry_beside_deposed_leader: 3, { prologue: Prologue::EmptyVoter, proposal_count: 1, expiry_count: 1, partition_count: 2, initial_side_mask: 0b100 };
    expiry_beside_checkpoint: 3, { proposal_count: 1, expiry_count: 2, partition_count: 1, initial_flush_mask: 0b001, initial_side_mask: 0b100 };
    expiry_and_old_disk: 3, { prologue: Prologue::LaggingFollower, expiry_count: 1, restart_count: 1, markers: Markers::KeptOrLost, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010 };
    expiry_of_undated_voter: 3, { prologue: Prologue::UndatedVoter, expiry_count: 2, partition_count: 1, initial_side_mask: 0b010 };
    expiry_in_an_earlier_release: 3, { prologue: Prologue::EarlierRelease, expiry_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010 };
    expiry_after_a_recorded_absence: 3, { prologue: Prologue::RecordedAbsence, proposal_count: 1, expiry_count: 1, partition_count: 1, initial_side_mask: 0b010 };
    recorded_absence: 3, { prologue: Prologue::RecordedAbsence, other_expiry_count: 1, restart_count: 1, partition_count: 1, initial_side_mask: 0b110 };
    #[ignore = "minutes"]
    deep_recorded_absence: 3, { prologue: Prologue::RecordedAbsence, expiry_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b010 };
    expiry_after_a_move: 4, { has_old_watermarks: true, replacement_count: 1, expiry_count: 1, partition_count: 1, initial_side_mask: 0b0010 };
    move_to_node_with_watermark: 4, { has_old_watermarks: true, replacement_count: 1, other_expiry_count: 1, partition_count: 1 };
    late_voter: 3, { prologue: Prologue::EmptyVoter, other_expiry_count: 1, partition_count: 2, initial_side_mask: 0b100 };
    late_undated_voter: 3, { prologue: Prologue::UndatedEmptyVoter, other_expiry_count: 1, restart_count: 2, partition_count: 1, initial_side_mask: 0b100 };
    former_members: 6, { restart_count: 3, unrepaired_count: 1 };
    two_wiped_disks_with_watermarks: 3, { prologue: Prologue::EmptyVoter, has_old_watermarks: true, wipe_count: 2, partition_count: 1, initial_side_mask: 0b100 };
    #[ignore = "minutes"]
    deep_expiry_beside_checkpoint: 3, { proposal_count: 1, expiry_count: 2, partition_count: 2, initial_flush_mask: 0b001, initial_side_mask: 0b100 };
    #[ignore = "minutes"]
    deep_expiries_after_a_move: 4, { has_old_watermarks: true, replacement_count: 1, expiry_count: 2, partition_count: 1, initial_side_mask: 0b0010 };
    #[ignore = "minutes"]
    deep_late_undated_voter: 3, { prologue: Prologue::UndatedEmptyVoter, other_expiry_count: 1, restart_count: 2, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b100 };
    #[ignore = "minutes"]
    deep_expiry_beside_paused_checkpoint: 3, { prologue: Prologue::EmptyVoter, pause_count: 1, proposal_count: 1, expiry_count: 1, partition_count: 2, initial_flush_mask: 0b001, initial_side_mask: 0b100 };
    #[ignore = "minutes"]
    deep_election: 3, { proposal_count: 2, partition_count: 3 };
    #[ignore = "minutes"]
    deep_reordering: 3, { proposal_count: 1, partition_count: 1, reordering_count: 4 };
    #[ignore = "minutes"]
    deep_forgotten_node_in_a_move: 4, { replacement_count: 1, destruction_count: 1, is_forgotten_at_once: true, restart_count: 1, proposal_count: 1 };
    #[ignore = "minutes"]
    deep_forgotten_node: 3, { destruction_count: 1, restart_count: 1, proposal_count: 1, initial_side_mask: 0b010, partition_count: 1 };
    #[ignore = "minutes"]
    deep_forgotten_node_after_reboots: 3, { prologue: Prologue::LaggingFollower, destruction_count: 1, restart_count: 2 };
    #[ignore = "minutes"]
    deep_forgotten_node_in_a_recovery: 4, { prologue: Prologue::PromisesForUncommittedMove, destruction_count: 1, partition_count: 1, initial_side_mask: 0b0110 };
    #[ignore = "minutes"]
    deep_late_boot: 4, { prologue: Prologue::RecoveryOfUncommittedMove, wipe_count: 1, partition_count: 2 };
    #[ignore = "minutes"]
    deep_deposed_leader_and_successor: 3, { pause_count: 1, proposal_count: 1, restart_count: 1, markers: Markers::Kept, partition_count: 1 };
    #[ignore = "minutes"]
    deep_power_loss: 3, { restart_count: 3, disk_fault_count: 1 };
    #[ignore = "minutes"]
    deep_process_restarts: 3, { restart_count: 2, markers: Markers::Kept, partition_count: 2 };
    #[ignore = "minutes"]
    deep_old_disk: 3, { restart_count: 1, markers: Markers::KeptOrLost, disk_fault_count: 1, proposal_count: 1, partition_count: 2 };
    #[ignore = "minutes"]
    deep_two_recoveries: 3, { restart_count: 2, markers: Markers::KeptOrLost, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b100 };
    #[ignore = "minutes"]
    deep_reordered_recovery: 3, { restart_count: 2, markers: Markers::KeptOrLost, disk_fault_count: 1, reordering_count: 1 };
    #[ignore = "minutes"]
    deep_three_outdated_disks: 3, { restart_count: 3, markers: Markers::Kept, disk_fault_count: 3 };
    #[ignore = "minutes"]
    deep_stale_marker: 3, { relocation_count: 1, return_count: 1, restart_count: 1, markers: Markers::KeptOrLost, partition_count: 1 };
    #[ignore = "minutes"]
    deep_two_returns: 3, { prologue: Prologue::RelocationAndReboot, return_count: 2, partition_count: 2 };
    #[ignore = "minutes"]
    deep_move_with_stale_marker: 4, { replacement_count: 1, relocation_count: 1, return_count: 1, partition_count: 1, initial_side_mask: 0b0100 };
    #[ignore = "minutes"]
    deep_move_with_old_disk: 4, { replacement_count: 1, restart_count: 1, markers: Markers::KeptOrLost, disk_fault_count: 1, partition_count: 1 };
    #[ignore = "minutes"]
    deep_move_with_two_restarts: 4, { replacement_count: 1, restart_count: 2, markers: Markers::Kept, disk_fault_count: 1 };
    #[ignore = "minutes"]
    deep_two_moves: 4, { replacement_count: 2, partition_count: 2 };
    #[ignore = "minutes"]
    deep_stale_configuration: 4, { replacement_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_side_mask: 0b0010 };
    #[ignore = "minutes"]
    deep_former_members: 6, { restart_count: 3, unrepaired_count: 2 };
    #[ignore = "minutes"]
    deep_checkpoint_voter: 4, { restart_count: 2, markers: Markers::KeptOrLost, disk_fault_count: 1, proposal_count: 1, initial_flush_mask: 0b011, initial_side_mask: 0b0100, restart_exclusion_mask: 0b0100, starts_without_prefix: true };
    #[ignore = "minutes"]
    deep_checkpoint_move: 4, { replacement_count: 1, restart_count: 1, disk_fault_count: 1, partition_count: 1, initial_flush_mask: 0b011, initial_side_mask: 0b0100 };
    #[ignore = "minutes"]
    deep_checkpoint_recovery: 3, { restart_count: 2, disk_fault_count: 1, flush_count: 1, initial_flush_mask: 0b001 };
    #[ignore = "minutes"]
    deep_three_wiped_disks: 3, { pause_count: 1, wipe_count: 3 };
    #[ignore = "minutes"]
    deep_two_wiped_disks_in_a_partition: 3, { partition_count: 2, wipe_count: 2 };
    #[ignore = "minutes"]
    deep_move_with_three_wiped_disks: 4, { replacement_count: 1, wipe_count: 3 };
    #[ignore = "minutes"]
    deep_missed_move_with_two_wiped_disks: 4, { replacement_count: 1, wipe_count: 2, partition_count: 1, initial_side_mask: 0b0010 };
    #[ignore = "minutes"]
    deep_recovery_before_two_wiped_disks: 3, { restart_count: 1, markers: Markers::KeptOrLost, wipe_count: 2, partition_count: 1, initial_side_mask: 0b010 };
}

//! Runs a `World` on virtual time, in steps of 1 ms, with links, disks and a failure detector.

use std::collections::BTreeMap;

use framelog_replication::{ProvenPrefix, RecoveryRule, Replica, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::node::{MAX_NODE_COUNT, Node};
use crate::world::{Packet, World};

pub const SUSPICION_TIMEOUT_MS: u64 = 50;

pub struct Simulation {
    pub world: World,
    pub random: SmallRng,
    pub now_ms: u64,
    /// Indexed by sender, then recipient.
    pub is_link_down: [[bool; MAX_NODE_COUNT]; MAX_NODE_COUNT],
    /// A paused node runs nothing, and its messages wait.
    pub is_paused: [bool; MAX_NODE_COUNT],
    pub sync_duration_ms: [u64; MAX_NODE_COUNT],
    pub max_latency_ms: u64,
    /// A constant delay on top of the random latency, indexed by sender, then recipient.
    pub link_delay_ms: [[u64; MAX_NODE_COUNT]; MAX_NODE_COUNT],
    pub loss_probability: f64,
    /// The probability that a copy of a message arrives up to 2 s late.
    pub duplicate_probability: f64,
    /// Whether the player receives every committed entry, and shows its receipt to the nodes without a leader.
    pub is_player_connected: bool,
    /// What the receipt of the player proves.
    player_prefix: ProvenPrefix,
    /// How often a node gets one more run of an incomplete prefix.
    pub fetch_interval_ms: u64,
    pub sent_count: u64,
    /// Keyed by arrival time and sequence number.
    in_flight: BTreeMap<(u64, u64), Packet>,
    /// The completion time and record count of each node's running sync.
    running_syncs: [Option<(u64, usize)>; MAX_NODE_COUNT],
    last_contact_time_ms: [[u64; MAX_NODE_COUNT]; MAX_NODE_COUNT],
    proposal_count: u32,
}

impl Simulation {
    /// Returns a simulation in which node 0 has just created the room. Messages and syncs take 1 ms.
    pub fn new(node_count: usize, seed: u64) -> Self {
        Self {
            world: World::new(node_count),
            random: SmallRng::seed_from_u64(seed),
            now_ms: 0,
            is_link_down: Default::default(),
            is_paused: Default::default(),
            sync_duration_ms: [1; MAX_NODE_COUNT],
            max_latency_ms: 1,
            link_delay_ms: Default::default(),
            loss_probability: 0.0,
            duplicate_probability: 0.0,
            is_player_connected: true,
            player_prefix: ProvenPrefix::default(),
            fetch_interval_ms: 10,
            sent_count: 0,
            in_flight: BTreeMap::new(),
            running_syncs: Default::default(),
            last_contact_time_ms: Default::default(),
            proposal_count: 0,
        }
    }

    /// Returns a simulation in which node 0 leads and has committed ten frames on nodes 0, 1 and 2.
    pub fn start(node_count: usize) -> Self {
        let mut simulation = Self::new(node_count, 0);
        simulation.play_frames(10);
        assert_eq!(simulation.wait_until_settled(), 0);
        simulation
    }

    #[track_caller]
    pub fn get_replica(&self, index: usize) -> &Replica {
        self.world.find_replica(index).expect("the node has a replica")
    }

    pub fn get_role(&self, index: usize) -> Option<Role> {
        self.world.find_replica(index).map(Replica::get_role)
    }

    pub fn get_recovery_rule(&self, index: usize) -> Option<RecoveryRule> {
        self.get_replica(index).get_last_recovery().map(|recovery| recovery.rule)
    }

    pub fn get_record_count(&self, index: usize) -> usize {
        self.world.get_node(index).host.records.len()
    }

    pub fn isolate(&mut self, index: usize) {
        (0..MAX_NODE_COUNT).for_each(|other| self.set_link_down(index, other, true));
    }

    pub fn reconnect(&mut self, index: usize) {
        (0..MAX_NODE_COUNT).for_each(|other| self.set_link_down(index, other, false));
    }

    pub fn set_link_down(&mut self, first: usize, second: usize, is_down: bool) {
        self.is_link_down[first][second] = is_down;
        self.is_link_down[second][first] = is_down;
    }

    pub fn set_cluster_discovered(&mut self, is_in_contact: bool) {
        for index in 0..self.world.get_node_count() {
            self.world.update_node(index, |node| node.host.has_discovered_cluster = is_in_contact);
        }
    }

    /// Stops the node's running sync, and restarts the node with `restart_node`.
    pub fn restart_with(&mut self, index: usize, restart_node: impl FnOnce(&mut Node)) {
        self.running_syncs[index] = None;
        self.world.update_node(index, restart_node);
    }

    /// Restarts a node's host with its first `record_count` records. Fewer than it had synced is a disk fault.
    pub fn restart(&mut self, index: usize, record_count: usize) {
        self.restart_with(index, |node| node.restart(record_count));
    }

    /// Restarts a node's process with the records that it had synced. Its marker proves that.
    pub fn kill(&mut self, index: usize) {
        self.restart_with(index, |node| node.restart_process(node.host.synced_count));
    }

    /// Restarts a node's host with the records that it had synced.
    pub fn cut_power(&mut self, index: usize) {
        self.restart(index, self.world.get_node(index).host.synced_count);
    }

    /// Has each running leader propose a distinct payload of `byte_count` bytes, at least 4.
    pub fn propose_frame(&mut self, byte_count: usize) {
        for index in self.world.get_leaders().filter(|&index| !self.is_paused[index]).collect::<Vec<_>>() {
            self.proposal_count += 1;
            let mut payload = self.proposal_count.to_le_bytes().to_vec();
            payload.resize(byte_count, 0);
            self.world.propose(index, &payload);
        }
    }

    /// Proposes `frame_count` frames, 16 ms apart.
    #[track_caller]
    pub fn play_frames(&mut self, frame_count: usize) {
        for _ in 0..frame_count {
            self.propose_frame(7);
            self.run_for(16);
        }
    }

    #[track_caller]
    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.step();
            assert_eq!(self.world.checker.violation, None, "at {} ms:\n{}", self.now_ms, self.world.describe());
        }
    }

    /// Runs until `predicate` holds, and returns how many milliseconds that took.
    #[track_caller]
    pub fn wait_until(&mut self, predicate: impl Fn(&Self) -> bool) -> u64 {
        let start_ms = self.now_ms;
        while !predicate(self) {
            assert!(
                self.now_ms < start_ms + 10_000,
                "the condition did not hold within 10 s:\n{}",
                self.world.describe()
            );
            self.run_for(1);
        }
        self.now_ms - start_ms
    }

    /// Runs until the room has three running voters that know everything to be committed, and returns its leader.
    #[track_caller]
    pub fn wait_until_settled(&mut self) -> usize {
        self.wait_until(|simulation| simulation.world.find_settled_leader().is_some());
        self.world.find_settled_leader().expect("the room is settled")
    }

    /// Runs until one more entry is committed, and returns how many milliseconds that took.
    #[track_caller]
    pub fn wait_for_commit(&mut self) -> u64 {
        let length = self.world.checker.get_commit_length();
        self.wait_until(|simulation| simulation.world.checker.get_commit_length() > length)
    }

    /// Asserts that none of the nodes `indices` leads at any time in the next 5 s, after 200 ms in which one may resign.
    #[track_caller]
    pub fn assert_paused(&mut self, indices: &[usize]) {
        self.run_for(200);
        for _ in 0..5000 {
            self.run_for(1);
            assert!(self.world.get_leaders().all(|leader| !indices.contains(&leader)), "{}", self.world.describe());
        }
    }

    pub fn step(&mut self) {
        self.transmit();
        self.now_ms += 1;
        let running: Vec<usize> = (0..self.world.get_node_count()).filter(|&index| !self.is_paused[index]).collect();
        for &index in &running {
            self.world.set_time(index, self.now_ms * 1000);
            for &peer in running.iter().filter(|&&peer| !self.is_link_down[peer][index]) {
                self.last_contact_time_ms[peer][index] = self.now_ms;
            }
            let is_in_contact =
                |peer: usize| self.now_ms < self.last_contact_time_ms[peer][index] + SUSPICION_TIMEOUT_MS;
            let is_running = |peer: usize| self.now_ms == self.last_contact_time_ms[peer][index];
            if let Some(liveness) = self.world.detect_liveness(index, is_in_contact, is_running) {
                self.world.set_liveness(index, liveness);
            }
        }
        let due =
            self.in_flight.range(..(self.now_ms + 1, 0)).filter(|(_, packet)| !self.is_paused[packet.get_link().1]);
        for key in due.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.world.deliver(&self.in_flight.remove(&key).expect("the key was just read"));
        }
        running.into_iter().for_each(|index| self.run_node(index));
    }

    fn transmit(&mut self) {
        for packet in std::mem::take(&mut self.world.packets) {
            self.sent_count += 1;
            let (sender, recipient) = packet.get_link();
            if self.is_link_down[sender][recipient] || self.random.random_bool(self.loss_probability) {
                continue;
            }
            if self.random.random_bool(self.duplicate_probability) {
                let delay_ms = self.random.random_range(1..2000) >> self.random.random_range(0..8);
                self.in_flight.insert((self.now_ms + delay_ms, !self.sent_count), packet.clone());
            }
            let arrival_ms =
                self.now_ms + self.link_delay_ms[sender][recipient] + self.random.random_range(1..=self.max_latency_ms);
            self.in_flight.insert((arrival_ms, self.sent_count), packet);
        }
    }

    fn run_node(&mut self, index: usize) {
        if let Some((_, record_count)) = self.running_syncs[index].take_if(|(end_ms, _)| *end_ms <= self.now_ms) {
            self.world.sync(index, record_count);
        }
        let deadline_us = self.world.find_replica(index).and_then(Replica::get_next_deadline_us);
        if deadline_us.is_some_and(|deadline_us| deadline_us <= self.now_ms * 1000) {
            self.world.advance(index);
            let deadline_us = self.world.find_replica(index).and_then(Replica::get_next_deadline_us);
            assert!(deadline_us.is_none_or(|deadline_us| deadline_us > self.now_ms * 1000), "a deadline stayed due");
        }
        self.world.load_requested_entries(index);
        if self.now_ms.is_multiple_of(self.fetch_interval_ms) {
            self.world.fetch_run(index);
        }
        if self.now_ms.is_multiple_of(1000) {
            self.world.update_node(index, Node::notify_former_members);
        }
        if self.is_player_connected {
            self.player_prefix = self.world.checker.get_committed_prefix();
            self.world.connect_player(index, self.player_prefix);
        }
        let host = &self.world.get_node(index).host;
        if self.running_syncs[index].is_none() && host.has_unsynced_records() {
            self.running_syncs[index] = Some((self.now_ms + self.sync_duration_ms[index], host.records.len()));
        }
    }
}

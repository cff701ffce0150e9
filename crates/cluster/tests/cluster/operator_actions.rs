//! Random sequences of an operator's actions, some beside a partition. No step may deny a room or give its key a second
//! one, and once every server that has not handed over runs, no request may be refused. `FRAMELOG_SEED_COUNT` sets the
//! number of seeds.

use std::collections::BTreeSet;
use std::ops::Range;

use framelog_cluster::{ApiError, ApiRequest, ApiResponse, ServerState};
use framelog_protocol::RoomId;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::harness::{Network, build_create_request};
use crate::lifecycle::{drain_nodes, exit_nodes, is_api_complete};

const DEFAULT_SEED_COUNT: u64 = 24;
const THREAD_COUNT: u64 = 4;
const ACTION_COUNT: usize = 10;
const MAX_SERVER_COUNT: usize = 9;
/// Less than the 5 minutes for which an ended room keeps its key.
const KEY_LIFETIME_US: u64 = 240_000_000;

#[derive(Clone, Copy, Debug)]
enum Action {
    ScaleIn,
    DrainBesidePartition,
    ScaleOut,
    RollingRestart,
    FullStop,
    PowerLoss,
    LongCrash,
    PauseTwo,
}

const ACTIONS: [Action; 8] = [
    Action::ScaleIn,
    Action::DrainBesidePartition,
    Action::ScaleOut,
    Action::RollingRestart,
    Action::FullStop,
    Action::PowerLoss,
    Action::LongCrash,
    Action::PauseTwo,
];

struct Run {
    network: Network,
    /// The servers that have handed over and do not run.
    removed_servers: BTreeSet<usize>,
    /// Each with its key and the time of its creation.
    rooms: Vec<(RoomId, String, u64)>,
    description: String,
}

impl Run {
    /// Returns the servers that have not been removed, in random order.
    fn shuffle_servers(&mut self) -> Vec<usize> {
        let mut servers = Vec::from_iter((0..self.network.nodes.len()).filter(|i| !self.removed_servers.contains(i)));
        servers.shuffle(&mut self.network.rng);
        servers
    }

    fn create_ended_rooms(&mut self, server: usize) {
        for _ in 0..3 {
            let key = format!("key {}", self.network.now_us);
            if let Ok(room) = self.network.create_room(server, Some(&key)) {
                self.network.call_api(server, ApiRequest::EndRoom { room_id: room.room_id });
                self.rooms.push((room.room_id, key, self.network.now_us));
            }
        }
        self.network.run_for_ms(2000);
    }

    fn check_rooms(&mut self, server: usize) {
        let mut requests = Vec::new();
        for (room_id, key, created_us) in &self.rooms {
            requests.push((self.network.send_request(server, ApiRequest::InspectRoom { room_id: *room_id }), *room_id));
            if self.network.now_us < created_us + KEY_LIFETIME_US {
                requests.push((self.network.send_request(server, build_create_request(Some(key))), *room_id));
            }
        }
        for (request_id, room_id) in requests {
            match self.network.wait_for_response(request_id) {
                ApiResponse::Room(_) | ApiResponse::Error(ApiError::Unavailable { .. }) => {}
                ApiResponse::Created(room) if room.room_id == room_id => {}
                response => panic!("{}: server {server} answers {response:?} for {room_id}", self.description),
            }
        }
    }

    fn start_server(&mut self, server: usize, may_lose_disk: bool) {
        match may_lose_disk && self.network.rng.random_bool(0.3) {
            true => self.network.start_node_with_empty_disk(server),
            false => self.network.start_node(server),
        }
        self.removed_servers.remove(&server);
    }

    fn start_in_two_groups(&mut self) {
        let servers = self.shuffle_servers();
        let (first_group, second_group) = servers.split_at(self.network.rng.random_range(1..=servers.len()));
        for group in [first_group, second_group] {
            group.iter().for_each(|server| self.network.start_node(*server));
            self.network.run_for_ms(1000);
            self.check_rooms(servers[0]);
        }
    }

    fn apply_action(&mut self, action: Action) {
        let servers = self.shuffle_servers();
        let network = &mut self.network;
        match action {
            Action::ScaleIn => {
                let leaving = &servers[network.rng.random_range(3..=servers.len())..];
                drain_nodes(network, leaving);
                self.removed_servers.extend(leaving);
            }
            Action::DrainBesidePartition if servers.len() >= 5 => {
                network.nodes[servers[0]].side = 1;
                drain_nodes(network, &servers[1..2]);
                network.run_for_ms(6000);
                network.nodes[servers[0]].side = 0;
                self.removed_servers.insert(servers[1]);
            }
            Action::ScaleOut | Action::DrainBesidePartition => {
                let server = network.rng.random_range(0..MAX_SERVER_COUNT);
                match self.removed_servers.range(server..).chain(&self.removed_servers).next() {
                    Some(&server) => self.start_server(server, true),
                    None if network.nodes.len() < MAX_SERVER_COUNT => network.add_server(network.nodes.len() % 3, 1),
                    None => {}
                }
            }
            Action::RollingRestart => {
                for &server in &servers {
                    drain_nodes(&mut self.network, &[server]);
                    self.start_server(server, true);
                    self.network.run_for_ms(4000);
                }
            }
            Action::FullStop => {
                servers.iter().for_each(|server| network.call_node(*server, |cluster, _, _| cluster.begin_drain()));
                network.run_for_ms(1000);
                servers.iter().for_each(|server| exit_nodes(network, &[*server]));
                self.start_in_two_groups();
            }
            Action::PowerLoss => {
                servers.iter().for_each(|server| network.stop_node(*server));
                self.start_in_two_groups();
            }
            Action::LongCrash => {
                network.stop_node(servers[0]);
                network.run_for_ms(70_000);
                servers[1..].iter().for_each(|server| network.start_node(*server));
                network.run_for_ms(1000);
                self.check_rooms(servers[1]);
                self.start_server(servers[0], true);
            }
            Action::PauseTwo if servers.len() >= 5 => {
                for server in &servers[..2] {
                    (network.nodes[*server].is_paused, network.nodes[*server].side) = (true, 1);
                }
                network.run_for_ms(20_000);
                self.create_ended_rooms(servers[2]);
                servers[..2].iter().for_each(|server| self.network.nodes[*server].is_paused = false);
                self.check_rooms(servers[0]);
                servers[..2].iter().for_each(|server| self.network.nodes[*server].side = 0);
            }
            Action::PauseTwo => {}
        }
    }

    fn wait_until_api_is_complete(&mut self) {
        let deadline_us = self.network.now_us + 30_000_000;
        for server in self.shuffle_servers() {
            self.check_rooms(server);
            while !is_api_complete(&mut self.network, server) {
                assert!(self.network.now_us < deadline_us, "{}: server {server} refuses requests", self.description);
                self.network.run_for_ms(1000);
            }
        }
        // The model does not move live rooms.
        let live_rooms = self.network.world.rooms.iter().filter(|(_, room)| !room.history.has_ended());
        self.network.world.uncommitted_rooms.extend(Vec::from_iter(live_rooms.map(|(room_id, _)| *room_id)));
    }
}

fn run_seed(seed: u64) {
    let mut network = Network::new(seed);
    let build_address = |index| std::net::SocketAddr::from(([127, 0, 0, 1], 10_000 + index as u16));
    // A founding needs every seed.
    network.config.seed_addresses = (0..3 + seed as usize % 6).map(build_address).collect();
    let mut network = network.with_servers(3 + seed as usize % 6);
    network.config.seed_addresses = (0..MAX_SERVER_COUNT).map(build_address).collect();
    let mut run =
        Run { network, removed_servers: BTreeSet::new(), rooms: Vec::new(), description: format!("seed {seed}") };
    for _ in 0..ACTION_COUNT {
        let server = run.shuffle_servers()[0];
        run.create_ended_rooms(server);
        let action = ACTIONS[run.network.rng.random_range(0..ACTIONS.len())];
        run.description += &format!(", {action:?}");
        run.apply_action(action);
        run.wait_until_api_is_complete();
    }
    assert!(run.rooms.len() >= 2 * ACTION_COUNT, "{}: only {} rooms were created", run.description, run.rooms.len());
}

#[test]
fn random_operator_actions_cause_no_wrong_answer_and_no_lasting_refusal() {
    let seed_count = std::env::var("FRAMELOG_SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let get_seeds = |index| index * seed_count / THREAD_COUNT..(index + 1) * seed_count / THREAD_COUNT;
    std::thread::scope(|scope| {
        (0..THREAD_COUNT).map(get_seeds).for_each(|seeds: Range<u64>| _ = scope.spawn(|| seeds.for_each(run_seed)));
    });
}

#[test]
fn a_server_that_crashes_after_a_restart_with_fewer_threads_is_not_listed_as_drained() {
    let mut network = Network::new(94).with_servers(3);
    network.add_server(0, 2);
    network.run_for_ms(5000);
    (3..5).for_each(|index| network.stop_node(index));
    network.config.thread_count = 1;
    network.start_node(3);
    network.run_for_ms(10_000);
    network.stop_node(3);
    for (duration_ms, expected) in [(5000, ServerState::Down), (130_000, ServerState::Lost)] {
        network.run_for_ms(duration_ms);
        let ApiResponse::Servers(list) = network.call_api(0, ApiRequest::ListServers) else { panic!("no list") };
        assert_eq!(list.0[3].state, expected);
    }
}

#[test]
fn results_are_served_with_the_longest_retention() {
    let mut network = Network::new(95);
    network.config.replay_retention_s = u32::MAX;
    let mut network = network.with_servers(6);
    let room_id = network.create_room(0, None).unwrap().room_id;
    network.call_api(0, ApiRequest::EndRoom { room_id });
    for _ in 0..10 {
        network.run_for_ms(3000);
        for index in 0..6 {
            let response = network.call_api(index, ApiRequest::InspectRoom { room_id });
            assert!(matches!(response, ApiResponse::Room(_)), "{response:?}");
        }
    }
}

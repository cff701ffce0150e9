//! Every sequence of a few events, on the real control plane, while all nodes keep asking for a room with one replica.
//! No query may deny the room, and once the faults end an unknown room must be denied.

use std::sync::Mutex;

use framelog_cluster::ApiRequest;
use framelog_protocol::RoomId;

use super::{UNKNOWN_ROOM_ID, inspect_room};
use crate::handover::NOT_FOUND;
use crate::harness::{Network, get_node_index};

const SERVER_COUNT: usize = 5;
const QUERY_INTERVAL_MS: u64 = 250;
const THREAD_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Event {
    StopHolder,
    RestartHolder,
    IsolateHolder,
    /// The holder's short messages pass, and its publications do not.
    DropPublications,
    RestartOthers,
    WipeServer,
    AddServer,
    DrainServer,
    Heal,
    /// Longer than every timer of the membership, and shorter than the life of a publication.
    WaitTwoMinutes,
}

const EVENTS: [Event; 10] = [
    Event::StopHolder,
    Event::RestartHolder,
    Event::IsolateHolder,
    Event::DropPublications,
    Event::RestartOthers,
    Event::WipeServer,
    Event::AddServer,
    Event::DrainServer,
    Event::Heal,
    Event::WaitTwoMinutes,
];

struct Execution {
    network: Network,
    room_id: RoomId,
    holder: usize,
    /// The only servers that lose their disk and that drain.
    wiped_server: usize,
    drained_server: usize,
}

impl Execution {
    fn new(seed: u64) -> Self {
        let mut network = Network::new(seed);
        (0..SERVER_COUNT).for_each(|index| network.add_server(index % 3, 1));
        network.config.seed_addresses = network.nodes.iter().map(|node| node.member.peer_address).collect();
        network.run_for_ms(1000);
        let room_id = network.create_room(0, None).unwrap().room_id;
        let [holder, wiped_server, drained_server] =
            network.world.rooms[&room_id].members.map(|member| get_node_index(&member));
        [wiped_server, drained_server].into_iter().for_each(|index| network.start_node(index));
        Self { network, room_id, holder, wiped_server, drained_server }
    }

    fn list_running_nodes(&self) -> Vec<usize> {
        (0..self.network.nodes.len()).filter(|index| self.network.nodes[*index].cluster.is_some()).collect()
    }

    /// A query repeats its rounds for 3 s, so it overlaps the events that follow.
    fn run_queries(&mut self, duration_ms: u64) {
        for index in self.list_running_nodes() {
            self.network.send_request(index, ApiRequest::InspectRoom { room_id: self.room_id });
        }
        self.network.run_for_ms(duration_ms);
    }

    fn apply_event(&mut self, event: Event) {
        let (running_nodes, holder) = (self.list_running_nodes(), self.holder);
        let network = &mut self.network;
        match event {
            Event::StopHolder => network.stop_node(holder),
            Event::RestartHolder => network.restore_node(holder),
            Event::IsolateHolder => network.nodes[holder].side = 1,
            Event::DropPublications => network.nodes[holder].max_message_bytes = 70,
            Event::RestartOthers => {
                running_nodes.into_iter().filter(|index| *index != holder).for_each(|index| network.start_node(index));
            }
            Event::WipeServer => network.start_node_with_empty_disk(self.wiped_server),
            Event::AddServer => network.add_server(network.nodes.len() % 3, 1),
            Event::DrainServer if running_nodes.contains(&self.drained_server) => {
                network.call_node(self.drained_server, |cluster, _, _| cluster.begin_drain());
                network.run_for_ms(100);
                network.call_node(self.drained_server, |cluster, now_us, host| cluster.leave(now_us, host, true));
                network.stop_node(self.drained_server);
            }
            Event::DrainServer => network.start_node(self.drained_server),
            Event::Heal => (network.nodes[holder].side, network.nodes[holder].max_message_bytes) = (0, usize::MAX),
            Event::WaitTwoMinutes => {
                (0..2).for_each(|_| self.run_queries(3000));
                self.network.now_us += 114_000_000;
            }
        }
        self.run_queries(QUERY_INTERVAL_MS);
    }
}

fn check_events(seed: u64, events: &[Event]) {
    let mut execution = Execution::new(seed);
    events.iter().for_each(|event| execution.apply_event(*event));
    execution.run_queries(1000);
    execution.apply_event(Event::Heal);
    for index in [execution.holder, execution.drained_server] {
        if execution.network.nodes[index].cluster.is_none() {
            execution.network.restore_node(index);
        }
    }
    let network = &mut execution.network;
    let is_unknown_room_denied = (0..8).any(|_| {
        inspect_room(network, 0, UNKNOWN_ROOM_ID) == NOT_FOUND || {
            network.run_for_ms(1000);
            false
        }
    });
    assert!(!network.responses.values().any(|response| *response == NOT_FOUND), "a denial after {events:?}");
    assert!(is_unknown_room_denied, "an unknown room is not denied after {events:?}");
}

/// The index of a sequence is also its seed, so the room's owners vary.
fn check_sequences(length: u32) {
    let indices = Mutex::new(0..EVENTS.len().pow(length));
    let check_until_done = || {
        for index in std::iter::from_fn(|| indices.lock().unwrap().next()) {
            let events = (0..length).map(|position| EVENTS[index / EVENTS.len().pow(position) % EVENTS.len()]);
            check_events(index as u64, &Vec::from_iter(events));
        }
    };
    std::thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| _ = scope.spawn(check_until_done)));
}

#[test]
fn no_sequence_of_three_events_denies_a_room() {
    check_sequences(3);
}

#[test]
#[ignore = "takes a minute of CPU time"]
fn no_sequence_of_four_events_denies_a_room() {
    check_sequences(4);
}

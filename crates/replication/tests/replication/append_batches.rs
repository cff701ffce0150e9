//! Handles and batch acknowledgements while a second room takes over the slots of the first, in every order of events.
//!
//! Node 0 leads both rooms with the same ballot, and node 1 is its only reachable follower. Any packet may be delivered
//! at any time or never. Within a budget, packets are delivered twice, nodes restart and the follower retires.

use std::collections::HashSet;
use std::sync::Arc;

use framelog_protocol::{Member, MemberId};
use framelog_replication::Replica;

use crate::node::{APPEND_BATCH_TAG, BATCH_ACKNOWLEDGEMENT_TAG, Node, Slot, create_member};
use crate::world::compute_hash;

const LEADER: usize = 0;
const FOLLOWER: usize = 1;

#[derive(Clone, Hash)]
struct Packet {
    sender: Member,
    recipient_index: usize,
    recipient_id: MemberId,
    /// `None` for a batch or its acknowledgement, which name no room.
    room_index: Option<u8>,
    bytes: Arc<[u8]>,
}

#[derive(Clone, Hash)]
struct State {
    nodes: [Node; 2],
    /// The room in the slot of each node.
    room_indices: [u8; 2],
    /// For each room, the longest log that the follower has written, and that it has synchronized.
    written_lengths: [u32; 2],
    durable_lengths: [u32; 2],
    packets: Vec<Packet>,
    proposal_budget: u8,
    /// Duplications, restarts and retirements.
    fault_budget: u8,
}

impl State {
    fn create_room(&mut self, room_index: u8) {
        let members = [self.nodes[LEADER].host.local, self.nodes[FOLLOWER].host.local, create_member(2, 1)];
        let leader = &mut self.nodes[LEADER];
        leader.slot = Slot::Replica(Box::new(Replica::create(0, members, &[room_index], &mut leader.host).unwrap()));
        self.room_indices[LEADER] = room_index;
    }

    fn propose_entry(&mut self) {
        let Node { slot: Slot::Replica(replica), host, .. } = &mut self.nodes[LEADER] else { unreachable!() };
        _ = replica.propose(&[self.room_indices[LEADER]], host);
        self.proposal_budget -= 1;
    }

    fn restart_node(&mut self, index: usize) {
        self.nodes[index].restart(self.nodes[index].host.synced_count);
        self.fault_budget -= 1;
        if index == FOLLOWER {
            self.written_lengths = self.durable_lengths;
        }
        // The test host cannot restore the records of two rooms.
        self.nodes[index].slot = Slot::Empty;
    }

    fn sync_follower(&mut self) {
        let follower = &mut self.nodes[FOLLOWER];
        follower.host.synced_count = follower.host.records.len();
        self.durable_lengths = self.written_lengths;
    }

    fn deliver_packet(&mut self, packet: &Packet) {
        let (node, room_index) =
            (&mut self.nodes[packet.recipient_index], &mut self.room_indices[packet.recipient_index]);
        if let Some(newer_index) = packet.room_index.filter(|index| index > room_index) {
            (node.slot, *room_index) = (Slot::Empty, newer_index);
        }
        if packet.room_index.is_none_or(|index| index == *room_index) {
            node.receive(&packet.sender, packet.recipient_id, &packet.bytes);
        }
        let length = &mut self.written_lengths[usize::from(self.room_indices[FOLLOWER])];
        *length = self.nodes[FOLLOWER].get_replica().map_or(0, |replica| replica.get_log().get_length()).max(*length);
    }

    /// Returns the state after `action`, in which the leader's disk is durable and both nodes have sent their packets.
    fn apply_action(&self, action: impl FnOnce(&mut Self)) -> Self {
        let mut state = self.clone();
        action(&mut state);
        state.nodes[LEADER].host.synced_count = state.nodes[LEADER].host.records.len();
        for (Node { slot, host, .. }, room_index) in state.nodes.iter_mut().zip(state.room_indices) {
            if let Slot::Replica(replica) = slot {
                replica.advance(0, host);
                let is_own_entry = |payload: &[u8]| payload == [room_index];
                assert!(
                    replica.get_log().get_payloads(0, u32::MAX).all(is_own_entry),
                    "a log has another room's entry"
                );
                let durable_length = state.durable_lengths[usize::from(room_index)];
                assert!(replica.get_commit_length() <= durable_length, "an entry is committed with one copy");
            }
            host.flush_batches();
            for (recipient_id, bytes) in host.outbox.drain(..) {
                let recipient_index = recipient_id.node_id.server_id.0 as usize;
                let room_index =
                    (![APPEND_BATCH_TAG, BATCH_ACKNOWLEDGEMENT_TAG].contains(&bytes[0])).then_some(room_index);
                let packet = Packet { sender: host.local, recipient_index, recipient_id, room_index, bytes };
                state.packets.extend((recipient_index <= FOLLOWER).then_some(packet));
            }
        }
        state.packets.sort_by_cached_key(compute_hash);
        state
    }

    fn add_successors(&self, states: &mut Vec<Self>) {
        let mut add_action = |is_enabled: bool, action: &dyn Fn(&mut Self)| {
            states.extend(is_enabled.then(|| self.apply_action(action)));
        };
        let (can_fail, has_first_room) = (self.fault_budget > 0, self.room_indices[LEADER] == 0);
        add_action(self.proposal_budget > 0, &Self::propose_entry);
        add_action(self.nodes[FOLLOWER].host.has_unsynced_records(), &Self::sync_follower);
        add_action(can_fail, &|state| state.restart_node(FOLLOWER));
        add_action(can_fail, &|state| {
            state.fault_budget -= 1;
            state.nodes[FOLLOWER].retire(false);
        });
        add_action(has_first_room, &|state| state.create_room(1));
        add_action(has_first_room && can_fail, &|state| {
            state.restart_node(LEADER);
            state.create_room(1);
        });
        for (index, packet) in self.packets.iter().enumerate() {
            add_action(true, &|state| {
                state.packets.remove(index);
                state.deliver_packet(packet);
            });
            add_action(can_fail, &|state| {
                state.fault_budget -= 1;
                state.deliver_packet(packet);
            });
        }
    }
}

fn explore_states(proposal_budget: u8, fault_budget: u8) {
    let (nodes, packets) = ([LEADER, FOLLOWER].map(Node::new), Vec::new());
    let start = State {
        nodes,
        room_indices: [0; 2],
        written_lengths: [0; 2],
        durable_lengths: [0; 2],
        packets,
        proposal_budget,
        fault_budget,
    };
    let (mut states, mut visited_hashes) = (vec![start.apply_action(|state| state.create_room(0))], HashSet::new());
    let mut acknowledgement_sizes = HashSet::new();
    while let Some(state) = states.pop() {
        if visited_hashes.insert(compute_hash(&state)) {
            let acknowledgements = state.packets.iter().filter(|packet| packet.bytes[0] == BATCH_ACKNOWLEDGEMENT_TAG);
            acknowledgement_sizes.extend(acknowledgements.map(|packet| packet.bytes.len()));
            state.add_successors(&mut states);
        }
    }
    assert_eq!(acknowledgement_sizes, [2, 3].into(), "batches must be acknowledged with and without a rejection");
    println!("{} states", visited_hashes.len());
}

#[test]
fn no_order_of_events_confuses_two_rooms_or_commits_one_copy() {
    explore_states(2, 1);
}

#[test]
#[ignore = "minutes"]
fn deep_no_order_of_more_events_confuses_two_rooms_or_commits_one_copy() {
    explore_states(3, 2);
}

#[test]
#[ignore = "minutes"]
fn deep_no_two_faults_confuse_two_rooms_or_commit_one_copy() {
    explore_states(2, 2);
}

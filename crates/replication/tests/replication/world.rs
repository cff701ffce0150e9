//! Nodes, the messages between them and the checker, with no scheduler. Every step is checked.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use framelog_protocol::{Member, MemberId};
use framelog_replication::{Loss, ProvenPrefix, Replica};

use crate::checker::Checker;
use crate::node::{MAX_NODE_COUNT, Node, Slot, TestHost, create_member, get_node_index};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Packet {
    pub sender_id: MemberId,
    pub recipient_id: MemberId,
    pub bytes: Arc<[u8]>,
}

impl Packet {
    /// Returns the indices of the sending and the receiving node.
    pub fn get_link(&self) -> (usize, usize) {
        (get_node_index(self.sender_id), get_node_index(self.recipient_id))
    }
}

/// A node and its hash, shared between the states of the model check until it changes.
#[derive(Clone, Debug)]
struct SharedNode {
    node: Arc<Node>,
    cached_hash: Arc<std::sync::OnceLock<u64>>,
}

impl Hash for SharedNode {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.cached_hash.get_or_init(|| compute_hash(&self.node)).hash(hasher);
    }
}

pub fn compute_hash(value: &impl Hash) -> u64 {
    let mut hasher = std::hash::DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[derive(Clone, Debug, Hash)]
pub struct World {
    nodes: Vec<SharedNode>,
    /// Sent and not yet taken by the scheduler, oldest first.
    pub packets: Vec<Packet>,
    pub checker: Checker,
}

impl World {
    /// Returns `node_count` nodes, of which node 0 has just created the room on nodes 0, 1 and 2.
    pub fn new(node_count: usize) -> Self {
        Self::with_boots(node_count, [1; 3])
    }

    /// Like [`Self::new`], with the boots that the first configuration names. Each node runs boot 1.
    pub fn with_boots(node_count: usize, boots: [u64; 3]) -> Self {
        Self::create_room(node_count, boots, Default::default())
    }

    /// Like [`Self::with_boots`], with the nodes that the creator has not heard.
    pub fn create_room(node_count: usize, boots: [u64; 3], is_silent: [bool; MAX_NODE_COUNT]) -> Self {
        let share = |index| SharedNode { node: Arc::new(Node::new(index)), cached_hash: Arc::default() };
        let mut world =
            Self { nodes: (0..node_count).map(share).collect(), packets: Vec::new(), checker: Checker::default() };
        world.update_node(0, |node| {
            node.host.is_silent = is_silent;
            let members = [0, 1, 2].map(|index| create_member(index, boots[index]));
            let replica = Replica::create(0, members, b"creation", &mut node.host).expect("the members are valid");
            node.slot = Slot::Replica(Box::new(replica));
        });
        world
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_node(&self, index: usize) -> &Node {
        &self.nodes[index].node
    }

    pub fn describe(&self) -> String {
        self.nodes.iter().map(|shared| shared.node.describe() + "\n").collect()
    }

    pub fn get_member(&self, index: usize) -> Member {
        self.get_node(index).host.local
    }

    pub fn find_replica(&self, index: usize) -> Option<&Replica> {
        self.get_node(index).get_replica()
    }

    /// Iterates over the nodes that believe that they lead.
    pub fn get_leaders(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&index| self.find_replica(index).is_some_and(Replica::is_leader))
    }

    /// Returns the leader if everything is committed and on three running voters, and no change is under way.
    pub fn find_settled_leader(&self) -> Option<usize> {
        self.get_leaders().find(|&index| {
            let leader = self.find_replica(index).expect("a leader has a replica");
            let is_current = |member: &Member| {
                let index = get_node_index(member.id);
                let is_complete = |replica: &Replica| {
                    (replica.get_ballot(), replica.get_commit_length())
                        == (leader.get_ballot(), leader.get_log().get_length())
                };
                self.get_member(index).id == member.id
                    && leader.get_peer_lag(member.id).is_none_or(|lag| lag == 0)
                    && self.find_replica(index).is_some_and(is_complete)
            };
            leader.is_voter(self.get_member(index).id)
                && !leader.is_waiting_for_sync()
                && !leader.is_changing_membership()
                && leader.get_members().all(is_current)
        })
    }

    /// Changes a node, then retires its replica if that is removed, collects its messages and checks it.
    pub fn update_node<T>(&mut self, index: usize, update: impl FnOnce(&mut Node) -> T) -> T {
        let shared = &mut self.nodes[index];
        Arc::make_mut(&mut shared.cached_hash).take();
        let node = Arc::make_mut(&mut shared.node);
        let result = update(node);
        let sender_id = node.host.local.id;
        if let Slot::Replica(replica) = &mut node.slot {
            self.checker.check_replica(sender_id, replica);
            if replica.is_removed() {
                node.retire(false);
            }
        }
        node.host.flush_batches();
        self.packets.extend(node.host.outbox.drain(..).map(|(recipient_id, bytes)| Packet {
            sender_id,
            recipient_id,
            bytes,
        }));
        result
    }

    /// Calls the node's replica, if it has one, and then advances it.
    pub fn call<T>(&mut self, index: usize, call: impl FnOnce(&mut Replica, u64, &mut TestHost) -> T) -> Option<T> {
        self.update_node(index, |node| {
            let Slot::Replica(replica) = &mut node.slot else { return None };
            let result = call(replica, node.now_us, &mut node.host);
            replica.advance(node.now_us, &mut node.host);
            Some(result)
        })
    }

    pub fn advance(&mut self, index: usize) {
        self.call(index, |_, _, _| ());
    }

    /// Proposes `payload` and returns the new log length if the node accepts it.
    pub fn propose(&mut self, index: usize, payload: &[u8]) -> Option<u32> {
        self.call(index, |replica, _, host| replica.propose(payload, host).ok())?
    }

    /// Asks the leader `index` to replace the voter on node `old_index`, and returns whether it accepts.
    pub fn replace_member(&mut self, index: usize, old_index: usize, new_index: usize) -> bool {
        let new = self.get_member(new_index);
        let replace = |replica: &mut Replica, now_us, host: &mut TestHost| {
            let old_id = replica.get_members().find(|member| get_node_index(member.id) == old_index)?.id;
            replica.replace_member(now_us, old_id, new, host).ok()
        };
        self.call(index, replace).flatten().is_some()
    }

    pub fn deliver(&mut self, packet: &Packet) {
        let (sender_index, recipient_index) = packet.get_link();
        let sender = create_member(sender_index, packet.sender_id.boot_id.0);
        self.update_node(recipient_index, |node| node.receive(&sender, packet.recipient_id, &packet.bytes));
    }

    /// Makes the node's first `record_count` records durable.
    pub fn sync(&mut self, index: usize, record_count: usize) {
        self.update_node(index, |node| node.host.synced_count = record_count);
        if self.find_replica(index).is_some_and(Replica::is_waiting_for_sync) {
            self.advance(index);
        }
    }

    /// Sets a node's clock, which is no part of its hash.
    pub fn set_time(&mut self, index: usize, now_us: u64) {
        Arc::make_mut(&mut self.nodes[index].node).now_us = now_us;
    }

    /// Returns the new conclusion of the failure detector of `observer`, if it has one. `is_in_contact` selects the nodes
    /// that it has heard recently, and `is_running` those whose heartbeats arrive now.
    pub fn detect_liveness(
        &self,
        observer: usize,
        is_in_contact: impl Fn(usize) -> bool,
        is_running: impl Fn(usize) -> bool,
    ) -> Option<Liveness> {
        let host = &self.get_node(observer).host;
        let mut liveness = (host.is_silent, host.known_boots);
        for index in 0..self.nodes.len() {
            liveness.0[index] = index != observer && !is_in_contact(index);
            if index == observer || is_running(index) {
                liveness.1[index] = self.get_member(index).id.boot_id.0;
            }
        }
        (liveness != (host.is_silent, host.known_boots)).then_some(liveness)
    }

    pub fn set_liveness(&mut self, observer: usize, liveness: Liveness) {
        self.update_node(observer, |node| (node.host.is_silent, node.host.known_boots) = liveness);
        self.call(observer, |replica, now_us, host| replica.handle_liveness_change(now_us, host));
        self.update_node(observer, Node::notify_former_members);
    }

    /// Tells `observer` that the disk of node `index` is destroyed.
    pub fn forget_node(&mut self, observer: usize, index: usize) {
        self.update_node(observer, |node| node.host.is_forgotten[index] = true);
        self.advance(observer);
    }

    /// Lets the lifetime of a tombstone pass. Returns the logical time before that, and all clocks then exceed it.
    pub fn advance_logical_clocks(&mut self) -> u64 {
        let logical_time = self.get_node(0).host.logical_time;
        (0..self.nodes.len()).for_each(|index| self.update_node(index, |node| node.host.logical_time += 1));
        logical_time
    }

    /// Has the node discard its log, if it has one, and delete its tombstone unless that is permanent.
    pub fn expire_room(&mut self, index: usize) {
        let logical_time = self.advance_logical_clocks();
        self.update_node(index, |node| {
            node.retire(false);
            if node.has_deletable_tombstone() {
                node.delete_room(logical_time);
            }
        });
    }

    /// Has the node delete the tombstone of another room, which it has made just now.
    pub fn expire_other_room(&mut self, index: usize) {
        let logical_time = self.advance_logical_clocks();
        self.update_node(index, |node| node.raise_watermark(logical_time));
    }

    /// Connects a player, whose receipt proves `prefix`, to the node if that has no leader.
    pub fn connect_player(&mut self, index: usize, prefix: ProvenPrefix) {
        let is_news = |replica: &Replica| {
            !replica.has_client_contact()
                || (replica.lacks_prefix(prefix) && replica.find_missing_prefix() != Some(prefix))
        };
        if self.find_replica(index).is_some_and(|replica| replica.get_leader().is_none() && is_news(replica)) {
            self.call(index, |replica, now_us, host| {
                replica.note_client_contact();
                replica.require_prefix(now_us, prefix, host);
            });
        }
    }

    /// Returns the verdict of the first node that reports the room as lost.
    pub fn find_loss(&self) -> Option<Loss> {
        (0..self.nodes.len()).find_map(|index| self.find_replica(index)?.get_loss())
    }
}

/// Which nodes are silent, and the newest known boot of each.
pub type Liveness = ([bool; MAX_NODE_COUNT], [u64; MAX_NODE_COUNT]);

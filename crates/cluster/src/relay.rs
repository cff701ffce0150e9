//! Repeats unanswered control messages through a third node, and returns the replies the same way.
//!
//! Gossip lists a node as running while any other can reach it, and the directory waits for every running node. So each
//! must be able to answer without a direct link.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::SocketAddr;

use framelog_protocol::{Member, MemberId, NodeId};
use serde::{Deserialize, Serialize};

use crate::NodeState;
use crate::membership::MembershipMessage;
use crate::message::{Context, Destination, Message};
use crate::publisher::PublicationMessage;
use crate::round_trip::MAX_ROUND_TRIP_US;
use crate::view::{View, hash_member_id, mix_bits};

/// The longest message that fits a [`RelayMessage`].
const MAX_RELAYED_BYTES: usize = crate::MAX_MESSAGE_BYTES - 24;
const ROUTE_LIFETIME_US: u64 = 60_000_000;
/// Replies are relayed for this long after a relayed request. It exceeds the life of any coordinator.
const REPLY_DURATION_US: u64 = 4_000_000;
/// The random relays that one repetition tries.
const TRIED_RELAY_COUNT: usize = 3;
/// A node tries at most 20 random relays a second, after a burst of 60, because congestion also leaves messages unanswered.
const TRIAL_COST_US: u64 = 50_000;
const TRIAL_BURST_US: u64 = 3_000_000;
/// No other relay is tried for this long after one has delivered a message.
const PROVEN_ROUTE_US: u64 = 100_000;
/// A relay forwards one message in this time, for each node of the cluster, to a target that does not answer through it.
/// So all relays together add at most 200 messages a second to a node that is silent because it is overloaded.
const FORWARDING_INTERVAL_PER_NODE_US: u64 = 5000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RelayMessage {
    ToRelay { target_id: NodeId, bytes: Vec<u8> },
    FromRelay { origin_id: MemberId, bytes: Vec<u8> },
}

/// The relay that has last delivered a message of one node.
#[derive(Clone, Copy)]
struct Route {
    target_id: NodeId,
    relay: Destination,
    contact_time_us: u64,
    reply_deadline_us: u64,
}

#[derive(Default)]
pub(crate) struct Routes {
    /// By the peer address of the target.
    routes: BTreeMap<SocketAddr, Route>,
    /// When the trials so far will have been paid for.
    trials_until_us: u64,
    /// The origins and targets of the messages that the local node was recently asked to forward, each with its expiry.
    recent_pairs: BTreeMap<(NodeId, NodeId), u64>,
    /// The targets that had not answered, each with the time before which nothing more is forwarded to it.
    silent_nodes: BTreeMap<NodeId, u64>,
}

impl Routes {
    pub fn remove_expired(&mut self, now_us: u64) {
        self.routes.retain(|_, route| now_us < route.contact_time_us + ROUTE_LIFETIME_US);
        self.recent_pairs.retain(|_, expiry_us| now_us < *expiry_us);
        self.silent_nodes.retain(|_, expiry_us| now_us < *expiry_us);
    }
}

/// Member records are both: a suspect is sent its own, and answers with a newer one.
fn is_request(message: &Message) -> bool {
    matches!(
        message,
        Message::Request(..)
            | Message::Publication(PublicationMessage::Batch { .. })
            | Message::Membership(MembershipMessage::Records(_))
    )
}

fn is_reply(message: &Message) -> bool {
    matches!(
        message,
        Message::Reply(..)
            | Message::Publication(PublicationMessage::Acknowledgement { .. })
            | Message::Membership(MembershipMessage::Records(_))
    )
}

impl Context<'_> {
    fn send_through_relay(&mut self, relay: Destination, target_id: NodeId, message: &Message) {
        if let Ok(bytes) = postcard::to_slice(message, &mut [0; MAX_RELAYED_BYTES]) {
            return self
                .send_message(relay, Message::Relay(RelayMessage::ToRelay { target_id, bytes: bytes.to_vec() }));
        }
        for fragment in crate::fragments::split_message(message, self.outbox.sent_total as u32) {
            self.send_through_relay(relay, target_id, &fragment);
        }
    }

    /// Returns whether a relay has delivered a message of `target` in the last seconds.
    pub fn has_working_relay(&self, target: &Member) -> bool {
        let route = self.outbox.routes.routes.get(&target.peer_address);
        route.is_some_and(|route| self.now_us < route.contact_time_us + REPLY_DURATION_US)
    }

    /// Sends a copy of `message` through a relay, if it is a reply and requests from `peer_address` come through one.
    pub fn relay_reply(&mut self, peer_address: SocketAddr, message: &Message) {
        if let Some(&route) = self.outbox.routes.routes.get(&peer_address)
            && self.now_us < route.reply_deadline_us
            && is_reply(message)
        {
            self.send_through_relay(route.relay, route.target_id, message);
        }
    }

    /// Sends copies of an unanswered `message` through the relay that has last reached `target`, and through random ones
    /// if `is_overdue`.
    pub fn relay_request(&mut self, view: &View, target: &Member, message: &Message, is_overdue: bool) {
        let target_id = target.id.node_id;
        let route = self.outbox.routes.routes.get(&target.peer_address).copied();
        if let Some(route) = route {
            self.send_through_relay(route.relay, target_id, message);
        }
        let is_proven = route.is_some_and(|route| self.now_us < route.contact_time_us + PROVEN_ROUTE_US);
        if is_overdue && !is_proven {
            self.try_random_relays(view, target_id, message);
        }
    }

    /// Sends copies of `message` through random relays, as far as the budget allows.
    pub fn try_random_relays(&mut self, view: &View, target_id: NodeId, message: &Message) {
        let is_running = view.get_entry(target_id).is_some_and(|entry| entry.state != NodeState::Down);
        if !is_running || self.round_trip_us >= MAX_ROUND_TRIP_US {
            return;
        }
        let (entries, end_ids) = (view.get_entries(), [target_id.server_id, self.local.id.node_id.server_id]);
        let mut until_us = self.outbox.routes.trials_until_us.max(self.now_us);
        let (earlier, later) =
            entries.split_at(mix_bits(hash_member_id(self.local.id) ^ until_us) as usize % entries.len());
        let mut previous_server_id = None;
        let relays = later.iter().chain(earlier).filter(|entry| {
            let server_id = entry.member.id.node_id.server_id;
            entry.state != NodeState::Down
                && !end_ids.contains(&server_id)
                && previous_server_id.replace(server_id) != Some(server_id)
        });
        for relay in relays.take(TRIED_RELAY_COUNT) {
            if until_us < self.now_us + TRIAL_BURST_US {
                until_us += TRIAL_COST_US;
                self.send_through_relay(Destination::from(&*relay.member), target_id, message);
            }
        }
        self.outbox.routes.trials_until_us = until_us;
    }

    /// Returns the relayed message and its origin, if the local node is the target.
    pub fn handle_relay_message(
        &mut self,
        view: &View,
        sender: &Member,
        message: RelayMessage,
    ) -> Option<(Member, Message)> {
        match message {
            RelayMessage::ToRelay { target_id, bytes } => {
                let Routes { recent_pairs, silent_nodes, .. } = &mut self.outbox.routes;
                recent_pairs.insert((sender.id.node_id, target_id), self.now_us + REPLY_DURATION_US);
                if !recent_pairs.contains_key(&(target_id, sender.id.node_id)) {
                    let Entry::Vacant(entry) = silent_nodes.entry(target_id) else { return None };
                    entry.insert(self.now_us + view.get_entries().len() as u64 * FORWARDING_INTERVAL_PER_NODE_US);
                }
                let message = Message::Relay(RelayMessage::FromRelay { origin_id: sender.id, bytes });
                self.send_message(&*view.get_entry(target_id)?.member, message);
                None
            }
            RelayMessage::FromRelay { origin_id, bytes } => {
                let origin = *view.get_entry(origin_id.node_id).filter(|entry| entry.member.id == origin_id)?.member;
                let message = match postcard::from_bytes(&bytes).ok()? {
                    Message::Fragment(fragment) => self.outbox.incomplete_messages.add_fragment(origin_id, &fragment),
                    message => Some(message),
                };
                let message = message
                    .filter(|inner| is_request(inner) || is_reply(inner) || matches!(inner, Message::Registry(_)))?;
                let routes = &mut self.outbox.routes.routes;
                let reply_deadline_us = match is_request(&message) {
                    true => self.now_us + REPLY_DURATION_US,
                    false => routes.get(&origin.peer_address).map_or(0, |route| route.reply_deadline_us),
                };
                let route = Route {
                    target_id: origin_id.node_id,
                    relay: sender.into(),
                    contact_time_us: self.now_us,
                    reply_deadline_us,
                };
                routes.insert(origin.peer_address, route);
                Some((origin, message))
            }
        }
    }
}

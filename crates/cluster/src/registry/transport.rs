//! Carries the group's datagrams between the threads 0 of two servers, and through a third where that link is broken.

use std::collections::BTreeMap;

use framelog_metadata::Destination;
use framelog_protocol::{Member, NodeId, ServerId};
use serde::{Deserialize, Serialize};

use super::RegistryCommand;
use crate::handshake::Handshake;
use crate::membership::Membership;
use crate::message::{Context, Message};
use crate::view::View;

/// Every exchange of the group has an answer. A link counts as broken once this many datagrams have had none for this long.
const MIN_UNANSWERED_COUNT: u32 = 3;
/// A request's third attempt is later than this, and so is relayed.
const ANSWER_TIMEOUT_US: u64 = 250_000;
/// It exceeds the interval of a server's reports to the leader.
const RECENT_US: u64 = 2_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RegistryMessage {
    datagram: Vec<u8>,
    /// The receiver's latest datagrams have reached the sender without a relay, and no answer is overdue.
    has_direct_link: bool,
    /// The sender hears no answer on any path.
    is_unanswered: bool,
}

/// The datagrams since the latest answer.
#[derive(Default)]
struct Unanswered {
    first_sent_us: u64,
    count: u32,
}

impl Unanswered {
    /// Returns whether the answer is overdue.
    fn add_datagram(&mut self, context: &Context) -> bool {
        if self.count == 0 {
            self.first_sent_us = context.now_us;
        }
        self.count = self.count.saturating_add(1);
        self.count >= MIN_UNANSWERED_COUNT
            && context.now_us >= self.first_sent_us + context.round_trip_us + ANSWER_TIMEOUT_US
    }
}

#[derive(Default)]
struct Path {
    /// The latest sender and its time, without and with a relay.
    direct: Option<(Member, u64)>,
    relayed_us: Option<u64>,
    /// The `has_direct_link` of the latest message.
    has_direct_contact: bool,
    /// Its `is_unanswered`, until the next datagram is sent.
    needs_other_relay: bool,
    unanswered: Unanswered,
    /// Only a message with `has_direct_link` answers these.
    unconfirmed: Unanswered,
    used_us: u64,
}

#[derive(Default)]
pub(crate) struct RegistryTransport {
    paths: BTreeMap<ServerId, Path>,
}

impl RegistryTransport {
    pub fn send_datagram(
        &mut self,
        context: &mut Context,
        membership: &Membership,
        destination: Destination,
        datagram: Vec<u8>,
    ) {
        let source = context.local.peer_address;
        match destination {
            Destination::Address(address) if address == source => {
                context.outbox.registry.send_command(RegistryCommand::Datagram { source, datagram })
            }
            Destination::Address(address) => {
                let greeting = membership.affiliation.build_greeting(source, datagram);
                context.outbox.sent_total += 1;
                context.host.send_handshake(address, &Handshake::Greeting(greeting).encode())
            }
            Destination::Server(server_id) => self.send_to_server(context, membership.get_view(), server_id, datagram),
        }
    }

    fn send_to_server(&mut self, context: &mut Context, view: &View, server_id: ServerId, datagram: Vec<u8>) {
        let (now_us, path) = (context.now_us, self.paths.entry(server_id).or_default());
        let observed_member = path.direct.filter(|(_, time_us)| now_us < time_us + RECENT_US).map(|(member, _)| member);
        let listed_member = || Some(*view.get_entry(NodeId { server_id, thread_index: 0 })?.member);
        let Some(target) = observed_member.or_else(listed_member) else { return };
        path.used_us = now_us;
        let (is_silent, is_unconfirmed) =
            (path.unanswered.add_datagram(context), path.unconfirmed.add_datagram(context));
        // A copy through a relay follows its original by less than this, unless the original is lost.
        let max_lag_us = context.round_trip_us + ANSWER_TIMEOUT_US / 2;
        let is_only_relayed = path.relayed_us > path.direct.map(|(_, time_us)| time_us + max_lag_us);
        let has_direct_link = observed_member.is_some() && !is_silent && !is_only_relayed;
        let message = Message::Registry(RegistryMessage { datagram, has_direct_link, is_unanswered: is_silent });
        let is_relayed = path.relayed_us.is_some_and(|time_us| now_us < time_us + RECENT_US);
        // A relay forwards at the full rate only between two nodes that both use it.
        if std::mem::take(&mut path.needs_other_relay) {
            // The relay that delivers the target's datagrams may work in that direction only.
            context.relay_request(view, &target, &message, false);
            context.try_random_relays(view, target.id.node_id, &message);
        } else if is_unconfirmed || is_relayed && !(has_direct_link && path.has_direct_contact) {
            context.relay_request(view, &target, &message, is_silent || !is_relayed);
        }
        context.send_message(&target, message);
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        sender: &Member,
        message: RegistryMessage,
        is_direct: bool,
    ) {
        let path = self.paths.entry(sender.id.node_id.server_id).or_default();
        (path.used_us, path.unanswered) = (context.now_us, Unanswered::default());
        if is_direct {
            path.direct = Some((*sender, context.now_us));
        } else {
            path.relayed_us = Some(context.now_us);
        }
        (path.has_direct_contact, path.needs_other_relay) = (message.has_direct_link, message.is_unanswered);
        if message.has_direct_link {
            path.unconfirmed = Unanswered::default();
        }
        let command = RegistryCommand::Datagram { source: sender.peer_address, datagram: message.datagram };
        context.outbox.registry.send_command(command);
    }

    pub fn remove_expired(&mut self, now_us: u64) {
        self.paths.retain(|_, path| now_us < path.used_us + RECENT_US);
    }
}

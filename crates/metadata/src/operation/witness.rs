//! Listens for the servers that an operator is about to forget, on behalf of the operator's server.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::ServerId;
use rand::seq::IteratorRandom;

use super::PHASE_US;
use crate::context::Context;
use crate::message::Message;
use crate::timing::RETRY_INTERVAL_US;

/// How many of the named servers one probe makes a witness ask.
const MAX_INQUIRY_COUNT: usize = 4;

struct Watch {
    /// The operator's server, or one that relays for it.
    requester_id: ServerId,
    server_ids: BTreeSet<ServerId>,
    end_us: u64,
    next_liveness_report_us: u64,
}

/// The watch of each operator's server.
#[derive(Default)]
pub(crate) struct Witness(BTreeMap<ServerId, Watch>);

impl Witness {
    /// The probe goes on to `leader_id`, which hears every server that takes part in the group.
    pub fn handle_probe(
        &mut self,
        context: &mut Context,
        (origin_id, requester_id): (ServerId, ServerId),
        server_ids: BTreeSet<ServerId>,
        leader_id: Option<ServerId>,
    ) {
        for server_id in server_ids.iter().choose_multiple(&mut context.random, MAX_INQUIRY_COUNT) {
            context.send_message(*server_id, Message::Inquiry);
        }
        let own_id = context.config.server_id;
        if let Some(leader_id) =
            leader_id.filter(|id| requester_id == origin_id && origin_id != own_id && *id != own_id)
        {
            context.send_message(leader_id, Message::Probe { origin_id, server_ids: server_ids.clone() });
        }
        let watch = Watch { requester_id, server_ids, end_us: context.now_us + PHASE_US, next_liveness_report_us: 0 };
        self.0.insert(origin_id, watch);
    }

    /// This server has heard `server_id`.
    pub fn observe_server(&mut self, context: &mut Context, server_id: ServerId) {
        self.0.retain(|_, watch| context.now_us < watch.end_us);
        for watch in self.0.values_mut() {
            if watch.server_ids.contains(&server_id) && context.now_us >= watch.next_liveness_report_us {
                watch.next_liveness_report_us = context.now_us + RETRY_INTERVAL_US;
                context.send_message(watch.requester_id, Message::Objection { server_id, is_relayed: false });
            }
        }
    }

    pub fn relay_liveness_report(&self, context: &mut Context, server_id: ServerId) {
        let own_id = context.config.server_id;
        for (origin_id, watch) in &self.0 {
            if *origin_id == watch.requester_id && *origin_id != own_id && watch.server_ids.contains(&server_id) {
                context.send_message(*origin_id, Message::Objection { server_id, is_relayed: true });
            }
        }
    }
}

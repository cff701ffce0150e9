//! A node that has started, or was cut off, may lack directory records and replicas that others count on it to have.
//! It has caught up once every node has confirmed that all of its rooms are published to the current owners.

use std::collections::BTreeSet;

use framelog_protocol::MemberId;
use serde::{Deserialize, Serialize};

use crate::NodeState;
use crate::message::{Context, Message};
use crate::view::View;

/// How long a node waits for confirmations. It exceeds the detection of a failure and the handover that follows.
const TIMEOUT_US: u64 = 15_000_000;
/// The requests in one call of [`CatchUp::advance`].
const BATCH_SIZE: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CatchUpMessage {
    /// `node_count` is the length of the sender's member list.
    Request {
        attempt_id: u64,
        node_count: u32,
    },
    Confirmation {
        attempt_id: u64,
    },
}

struct Attempt {
    attempt_id: u64,
    deadline_us: u64,
    confirmed_members: BTreeSet<MemberId>,
    /// The index in the member list at which the next batch of requests starts.
    next_index: usize,
}

pub(crate) struct CatchUp {
    /// `None` once the node has caught up.
    attempt: Option<Attempt>,
    /// The local node's gossip generation, which rises when others have listed it as down.
    generation: u32,
}

impl CatchUp {
    pub fn new(now_us: u64, attempt_id: u64, generation: u32) -> Self {
        let attempt =
            Attempt { attempt_id, deadline_us: now_us + TIMEOUT_US, confirmed_members: BTreeSet::new(), next_index: 0 };
        Self { attempt: Some(attempt), generation }
    }

    pub fn is_complete(&self) -> bool {
        self.attempt.is_none()
    }

    /// Returns whether the local node is or was cut off, so that earlier confirmations are void.
    pub fn is_outdated(&self, view: &View, generation: u32) -> bool {
        generation != self.generation || !view.is_settled || !view.has_majority
    }

    pub fn handle_confirmation(&mut self, sender_id: MemberId, attempt_id: u64) {
        if let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.attempt_id == attempt_id) {
            attempt.confirmed_members.insert(sender_id);
        }
    }

    pub fn advance(&mut self, context: &mut Context, view: &View) {
        let Some(attempt) = &mut self.attempt else { return };
        if view.has_mass_failure {
            attempt.deadline_us = context.now_us + TIMEOUT_US;
        }
        let (entries, local_id) = (view.get_entries(), context.local.id);
        let first_index = attempt.next_index.min(entries.len());
        let mut unconfirmed = (first_index..entries.len())
            .chain(0..first_index)
            .map(|index| (index, &entries[index]))
            .filter(|(_, entry)| entry.may_have_unpublished_rooms() && entry.member.id != local_id)
            .filter(|(_, entry)| !attempt.confirmed_members.contains(&entry.member.id))
            .peekable();
        if unconfirmed.peek().is_none() || context.now_us >= attempt.deadline_us {
            self.attempt = None;
            return;
        }
        let request = CatchUpMessage::Request { attempt_id: attempt.attempt_id, node_count: entries.len() as u32 };
        for (index, entry) in unconfirmed.filter(|(_, entry)| entry.state != NodeState::Down).take(BATCH_SIZE) {
            context.send_message(entry.member.peer_address, Message::CatchUp(request.clone()));
            attempt.next_index = index + 1;
        }
    }
}

//! Keeps a second server with the id of a running one out of the cluster.
//!
//! An id that appears at a new address is either a restart or a duplicate. A node that sees it tells both servers of
//! each other, and ignores the new one for a moment. If they reach each other, both are running, and the later one
//! yields: it stays out of gossip and takes no rooms until the other has gone silent.

use std::collections::BTreeMap;

use framelog_protocol::{Member, MemberId};
use serde::{Deserialize, Serialize};

use crate::NodeState;
use crate::message::{Context, Message};
use crate::view::{View, get_server_address};

/// How long a known id at a new address is ignored. It covers two round trips of 250 ms, with retransmissions.
const QUARANTINE_US: u64 = 1_000_000;
const CLAIM_INTERVAL_US: u64 = 100_000;
/// A server that is silent for this long has given up its id. It exceeds a pause of 2 s.
const SILENCE_TIMEOUT_US: u64 = 4_000_000;
/// Start times that differ by less cannot be ordered across the network, and the addresses decide.
const UPTIME_TOLERANCE_US: u64 = 300_000;
const ERROR_INTERVAL_US: u64 = 10_000_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    has_joined: bool,
    uptime_us: u64,
    is_yielding: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DuplicateIdMessage {
    /// This member has the receiver's server id and another address.
    Conflict(Box<Member>),
    Claim(Claim),
    Reply(Claim),
}

/// Another server with the local server's id.
struct Conflict {
    member: Member,
    expiry_us: u64,
    next_claim_us: u64,
}

pub(crate) struct DuplicateIdGuard {
    started_us: u64,
    conflict: Option<Conflict>,
    is_yielding: bool,
    next_error_us: u64,
    /// When each sender whose id is listed at another address was first heard.
    quarantined_senders: BTreeMap<MemberId, u64>,
}

fn is_conflict(left: &Member, right: &Member) -> bool {
    left.id.node_id.server_id == right.id.node_id.server_id && get_server_address(left) != get_server_address(right)
}

impl DuplicateIdGuard {
    pub fn new(now_us: u64) -> Self {
        let quarantined_senders = BTreeMap::new();
        Self { started_us: now_us, conflict: None, is_yielding: false, next_error_us: 0, quarantined_senders }
    }

    pub fn is_yielding(&self) -> bool {
        self.is_yielding
    }

    /// Notes the sender of any control message, and returns whether the message may be handled.
    pub fn admit_sender(&mut self, context: &mut Context, view: &View, sender: &Member) -> bool {
        if is_conflict(sender, &context.local) {
            self.record_conflict(context, sender);
            return false;
        }
        let entries = view.get_server_entries(sender.id.node_id.server_id).iter();
        let mut running = entries.filter(|entry| entry.state != NodeState::Down).map(|entry| &*entry.member);
        let Some(listed) = running.find(|member| is_conflict(member, sender)) else { return !self.is_yielding };
        for (receiver, other) in [(sender, listed), (listed, sender)] {
            context.send_message(receiver, Message::DuplicateId(DuplicateIdMessage::Conflict(Box::new(*other))));
        }
        let first_contact_time_us = *self.quarantined_senders.entry(sender.id).or_insert(context.now_us);
        !self.is_yielding && context.now_us >= first_contact_time_us + QUARANTINE_US
    }

    fn record_conflict(&mut self, context: &Context, member: &Member) {
        let expiry_us = context.now_us + SILENCE_TIMEOUT_US;
        if !self.is_yielding && self.conflict.as_ref().is_none_or(|conflict| conflict.member != *member) {
            self.conflict = Some(Conflict { member: *member, expiry_us, next_claim_us: 0 });
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, view: &View, sender: &Member, message: DuplicateIdMessage) {
        match message {
            DuplicateIdMessage::Conflict(member) if is_conflict(&member, &context.local) => {
                self.record_conflict(context, &member)
            }
            DuplicateIdMessage::Claim(claim) if is_conflict(sender, &context.local) => {
                self.handle_claim(context, view, sender, claim);
                let reply = DuplicateIdMessage::Reply(self.build_claim(context, view));
                context.send_message(sender, Message::DuplicateId(reply));
            }
            DuplicateIdMessage::Reply(claim) if is_conflict(sender, &context.local) => {
                self.handle_claim(context, view, sender, claim)
            }
            _ => {}
        }
    }

    fn build_claim(&self, context: &Context, view: &View) -> Claim {
        Claim {
            has_joined: view.is_settled,
            uptime_us: context.now_us - self.started_us,
            is_yielding: self.is_yielding,
        }
    }

    fn handle_claim(&mut self, context: &Context, view: &View, sender: &Member, other: Claim) {
        let (now_us, own) = (context.now_us, self.build_claim(context, view));
        let loses_tie = get_server_address(sender) < get_server_address(&context.local);
        self.is_yielding = match (own.is_yielding, other.is_yielding) {
            (true, true) => loses_tie,
            (false, false) if own.has_joined != other.has_joined => other.has_joined,
            (false, false) => {
                own.uptime_us < other.uptime_us.saturating_add(u64::from(loses_tie) * UPTIME_TOLERANCE_US)
            }
            (is_yielding, _) => is_yielding,
        };
        let (expiry_us, next_claim_us) = (now_us + SILENCE_TIMEOUT_US, now_us + CLAIM_INTERVAL_US);
        self.conflict =
            (self.is_yielding || !other.is_yielding).then_some(Conflict { member: *sender, expiry_us, next_claim_us });
        if self.is_yielding && now_us >= self.next_error_us {
            self.next_error_us = now_us + ERROR_INTERVAL_US;
            tracing::error!(
                server_id = sender.id.node_id.server_id.0,
                other_address = %sender.peer_address,
                "another running server has this --id; this one takes no rooms until that one stops, so give it a \
                 unique --id"
            );
        }
    }

    pub fn advance(&mut self, context: &mut Context, view: &View) {
        let (now_us, claim) = (context.now_us, self.build_claim(context, view));
        self.quarantined_senders
            .retain(|_, first_contact_time_us| now_us < *first_contact_time_us + SILENCE_TIMEOUT_US);
        self.conflict.take_if(|conflict| now_us >= conflict.expiry_us);
        self.is_yielding &= self.conflict.is_some();
        if let Some(conflict) = self.conflict.as_mut().filter(|conflict| now_us >= conflict.next_claim_us) {
            conflict.next_claim_us = now_us + CLAIM_INTERVAL_US;
            context.send_message(&conflict.member, Message::DuplicateId(DuplicateIdMessage::Claim(claim)));
        }
    }
}

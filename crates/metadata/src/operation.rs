//! An operator's `server forget` or `recover`. Both work without a leader.

use std::collections::BTreeSet;

use framelog_protocol::ServerId;

use crate::api::{MemberState, RequestError, RequestId, RequestResult, Response};
use crate::context::Context;
use crate::identity::ForgottenDisk;
use crate::ids::{DiskId, Epoch};
use crate::message::Message;
use crate::recovery::Mandate;
use crate::timing::{ELECTION_TIMEOUT_US, LOSS_TIMEOUT_US, SILENCE_TIMEOUT_US};

/// How long the named servers have to object, and the members to store the statement.
const PHASE_US: u64 = SILENCE_TIMEOUT_US / 2;

enum Phase {
    /// Any message from a named server refuses the operation.
    Probing,
    /// The server has no cluster yet, so it founds one.
    Joining,
    Storing {
        disks: Vec<ForgottenDisk>,
        unconfirmed_ids: BTreeSet<ServerId>,
    },
    /// Waits for a leader of at least this epoch.
    Recovering(Epoch),
}

pub(crate) struct Operation {
    pub request_id: RequestId,
    server_ids: BTreeSet<ServerId>,
    /// [`Mandate::None`] for `server forget`.
    mandate: Mandate,
    phase: Phase,
    phase_end_us: u64,
    next_send_us: u64,
    refusal: Option<RequestError>,
}

/// What the server must do for an operation.
pub(crate) enum Step {
    Wait,
    FoundCluster,
    SetMandate(Mandate),
    /// The operation has timed out, for the reason that a request would get.
    Fail,
    Finish(RequestResult),
}

impl Operation {
    pub fn new(context: &Context, request_id: RequestId, server_ids: &[ServerId], mandate: Mandate) -> Self {
        let (server_ids, phase_end_us) = (server_ids.iter().copied().collect(), context.now_us + PHASE_US);
        Self { request_id, server_ids, mandate, phase: Phase::Probing, phase_end_us, next_send_us: 0, refusal: None }
    }

    pub fn observe_sender(&mut self, sender_id: ServerId) {
        if matches!(self.phase, Phase::Probing) && self.server_ids.contains(&sender_id) {
            self.refusal = Some(RequestError::ServerIsRunning(sender_id));
        }
    }

    pub fn handle_confirmation(&mut self, sender_id: ServerId, stored_disks: &[ForgottenDisk]) {
        if let Phase::Storing { disks, unconfirmed_ids } = &mut self.phase
            && disks == stored_disks
        {
            unconfirmed_ids.remove(&sender_id);
        }
    }

    /// The copy of the member table and the view can name different disks, if one of them is stale.
    fn list_disks(&self, context: &Context) -> Result<Vec<ForgottenDisk>, RequestError> {
        let mut disks = BTreeSet::new();
        for &server_id in &self.server_ids {
            let voters = context.get_view().configuration.iter_voters().filter(|voter| voter.server_id == server_id);
            let row = context.members.get_row(server_id);
            let mut disk_ids = Vec::from_iter(voters.map(|voter| voter.disk_id).chain(row.map(|row| row.info.disk_id)));
            if disk_ids.is_empty() && self.mandate == Mandate::None {
                return Err(RequestError::UnknownServer(server_id));
            }
            // An import may come to expect the server.
            disk_ids.extend((self.mandate != Mandate::None).then(DiskId::default));
            disks.extend(disk_ids.into_iter().map(|disk_id| (server_id, disk_id)));
        }
        Ok(disks.into_iter().collect())
    }

    fn enter_phase(&mut self, context: &Context, phase: Phase, duration_us: u64) {
        (self.phase, self.phase_end_us, self.next_send_us) = (phase, context.now_us + duration_us, 0);
    }

    /// `leader_epoch` is that of the leader that this server hears.
    pub fn run_tick(&mut self, context: &mut Context, leader_epoch: Option<Epoch>) -> Step {
        let (has_ended, is_joined) =
            (context.now_us >= self.phase_end_us, context.get_identity().get_cluster_id().is_some());
        let should_send = context.now_us >= self.next_send_us;
        if should_send {
            self.next_send_us = context.now_us + ELECTION_TIMEOUT_US;
        }
        match &self.phase {
            _ if self.refusal.is_some() => {
                return Step::Finish(Err(self.refusal.take().expect("the guard has seen it")));
            }
            Phase::Probing if has_ended => self.enter_phase(context, Phase::Joining, PHASE_US),
            Phase::Probing if should_send => {
                self.server_ids.iter().for_each(|id| context.send_message(*id, Message::Inquiry))
            }
            Phase::Probing => {}
            Phase::Joining if !is_joined => {
                return if has_ended || self.mandate == Mandate::None { Step::Fail } else { Step::FoundCluster };
            }
            Phase::Joining => {
                let disks = match self.list_disks(context) {
                    Ok(disks) => disks,
                    Err(error) => return Step::Finish(Err(error)),
                };
                let members = context.members.iter_rows().map(|row| row.info);
                let members = members.filter(|info| !matches!(info.state, MemberState::Left | MemberState::Forgotten));
                let voter_ids = context.get_view().configuration.iter_voters().map(|voter| voter.server_id);
                let server_ids = members.map(|info| info.server_id).chain(voter_ids).chain([context.config.server_id]);
                let unconfirmed_ids = server_ids.filter(|server_id| !self.server_ids.contains(server_id)).collect();
                self.enter_phase(context, Phase::Storing { disks, unconfirmed_ids }, PHASE_US);
            }
            Phase::Storing { unconfirmed_ids, .. } if has_ended || unconfirmed_ids.is_empty() => {
                if unconfirmed_ids.contains(&context.config.server_id) {
                    return Step::Finish(Err(RequestError::Timeout));
                } else if self.mandate == Mandate::None {
                    return Step::Finish(Ok(Response::Forgotten {
                        unconfirmed_servers: unconfirmed_ids.iter().copied().collect(),
                    }));
                }
                let promise = context.get_identity().promise;
                let is_discarding = self.mandate == Mandate::DiscardLogs;
                let min_epoch = if is_discarding { promise.get_min_successor() } else { Epoch::default() };
                self.enter_phase(context, Phase::Recovering(min_epoch), LOSS_TIMEOUT_US / 2);
                return Step::SetMandate(self.mandate);
            }
            Phase::Storing { disks, unconfirmed_ids } => {
                let receiver_ids = unconfirmed_ids.iter().filter(|_| should_send);
                receiver_ids.for_each(|server_id| context.send_message(*server_id, Message::Forget(disks.clone())));
            }
            Phase::Recovering(min_epoch) if leader_epoch >= Some(*min_epoch) => {
                return Step::Finish(Ok(Response::Done));
            }
            Phase::Recovering(_) if has_ended => return Step::Fail,
            Phase::Recovering(_) => {}
        }
        Step::Wait
    }
}

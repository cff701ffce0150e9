//! An operator's `server forget` or `recover`. Both work without a leader.

mod witness;

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::ServerId;
use rand::seq::IteratorRandom;

pub(crate) use self::witness::Witness;
use crate::api::{MemberState, RequestError, RequestId, RequestResult, Response};
use crate::configuration::Peer;
use crate::context::Context;
use crate::identity::ForgottenDisk;
use crate::ids::DiskId;
use crate::message::Message;
use crate::recovery::{Mandate, get_recovery_quorum};
use crate::timing::{ELECTION_TIMEOUT_US, LOSS_TIMEOUT_US, SILENCE_TIMEOUT_US};

/// How long the named servers have to object, and the members to store the statement.
const PHASE_US: u64 = SILENCE_TIMEOUT_US / 2;
const FOUNDING_TIMEOUT_US: u64 = LOSS_TIMEOUT_US / 4;
/// Besides the voters, how many of the members that have answered a probe get the next one.
const MAX_REPEATED_PROBE_COUNT: usize = 16;

enum Phase {
    /// The operation is refused if this server, one that it reaches, or the leader of one hears a named server.
    Probing,
    /// The server has no cluster yet, so it asks the seeds to found one without the named servers.
    Joining,
    Storing {
        disks: Vec<ForgottenDisk>,
        unconfirmed_ids: BTreeSet<ServerId>,
    },
    Recovering,
}

pub(crate) struct Operation {
    pub request_id: RequestId,
    pub server_ids: BTreeSet<ServerId>,
    /// [`Mandate::None`] for `server forget`.
    mandate: Mandate,
    phase: Phase,
    phase_end_us: u64,
    next_send_us: u64,
    refusal: Option<RequestError>,
    /// The members that were heard while probing, each with whether it has a leader.
    reached_servers: BTreeMap<ServerId, bool>,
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
        Self {
            request_id,
            server_ids,
            mandate,
            phase: Phase::Probing,
            phase_end_us,
            next_send_us: 0,
            refusal: None,
            reached_servers: BTreeMap::new(),
        }
    }

    /// `is_member` says that the server is of this cluster, and was heard here.
    pub fn observe_server(&mut self, server_id: ServerId, is_member: bool) {
        if matches!(self.phase, Phase::Probing) && self.server_ids.contains(&server_id) {
            self.refusal = Some(RequestError::ServerIsRunning(server_id));
        } else if is_member {
            self.reached_servers.entry(server_id).or_default();
        }
    }

    pub fn handle_probe_reply(&mut self, sender_id: ServerId, has_leader: bool) {
        self.reached_servers.insert(sender_id, has_leader);
    }

    /// A statement cannot be revoked, so an error after it says that it stays.
    pub fn extend_error(&self, error: RequestError) -> RequestError {
        if !matches!(self.phase, Phase::Storing { .. } | Phase::Recovering) || self.server_ids.is_empty() {
            return error;
        }
        let forgotten_servers = self.server_ids.iter().copied().collect();
        RequestError::RecoveryFailed { cause: error.to_string(), forgotten_servers }
    }

    /// Returns this server, the voters and the members that are not named.
    fn list_survivors(&self, context: &Context) -> BTreeSet<ServerId> {
        let members = context.members.iter_rows().filter(|row| !row.has_departed()).map(|row| row.info.server_id);
        let voter_ids = context.get_view().configuration.iter_voters().map(|voter| voter.server_id);
        let server_ids = members.chain(voter_ids).chain([context.config.server_id]);
        server_ids.filter(|server_id| !self.server_ids.contains(server_id)).collect()
    }

    fn send_probes(&self, context: &mut Context) {
        self.server_ids.iter().for_each(|server_id| context.send_message(*server_id, Message::Inquiry));
        let origin_id = context.config.server_id;
        let (repeated_ids, server_ids): (Vec<_>, Vec<_>) = self.list_survivors(context).into_iter().partition(|id| {
            *id != origin_id
                && self.reached_servers.contains_key(id)
                && !context.get_view().configuration.has_voter_on(*id)
        });
        let repeated_ids = repeated_ids.into_iter().choose_multiple(&mut context.random, MAX_REPEATED_PROBE_COUNT);
        for server_id in server_ids.into_iter().chain(repeated_ids) {
            context.send_message(server_id, Message::Probe { origin_id, server_ids: self.server_ids.clone() });
        }
    }

    /// Fails if the recovery would lack servers even with the statement. This server may then be the one that is cut off.
    fn check_reached_servers(&self, context: &Context) -> Result<(), RequestError> {
        if self.reached_servers.values().any(|has_leader| *has_leader) {
            return Ok(());
        }
        let is_forgotten = |server_id, disk_id| {
            self.server_ids.contains(&server_id) || context.get_identity().is_forgotten(server_id, disk_id)
        };
        let (mut missing_ids, mut needs_sweep) = (BTreeSet::new(), self.mandate == Mandate::DiscardLogs);
        for half in context.get_view().configuration.iter_halves() {
            let voters = Vec::from_iter(half.iter().filter(|voter| !is_forgotten(voter.server_id, voter.disk_id)));
            needs_sweep |= 2 * voters.len() <= half.len();
            let silent = Vec::<&Peer>::from_iter(
                voters.into_iter().filter(|voter| !self.reached_servers.contains_key(&voter.server_id)),
            );
            if needs_sweep || half.len() - silent.len() < get_recovery_quorum(half.len()) {
                missing_ids.extend(silent.iter().map(|voter| voter.server_id));
            }
        }
        let members = context.members.iter_rows().map(|row| row.info).filter(|info| {
            matches!(info.state, MemberState::Running | MemberState::Down)
                && !is_forgotten(info.server_id, info.disk_id)
        });
        let (reached_ids, silent_ids): (Vec<_>, Vec<_>) =
            members.map(|info| info.server_id).partition(|server_id| self.reached_servers.contains_key(server_id));
        if needs_sweep && silent_ids.len() >= reached_ids.len() {
            missing_ids.extend(silent_ids);
        }
        match (missing_ids.is_empty(), self.reached_servers.len()) {
            (false, _) => Err(RequestError::NoLeader { missing_servers: missing_ids.into_iter().collect() }),
            (true, 0 | 1) => Err(RequestError::NoSecondServer),
            (true, _) => Ok(()),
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

    /// `is_recovered` says that this server hears a leader, and that the logs are discarded if they were to be.
    pub fn run_tick(&mut self, context: &mut Context, is_recovered: bool) -> Step {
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
            Phase::Probing if has_ended => {
                let needs_check = is_joined && self.mandate != Mandate::None && !self.server_ids.is_empty();
                if needs_check && let Err(error) = self.check_reached_servers(context) {
                    return Step::Finish(Err(error));
                }
                self.enter_phase(context, Phase::Joining, FOUNDING_TIMEOUT_US)
            }
            Phase::Probing if should_send => self.send_probes(context),
            Phase::Probing => {}
            Phase::Joining if !is_joined => {
                return if has_ended || self.mandate == Mandate::None { Step::Fail } else { Step::FoundCluster };
            }
            Phase::Joining => {
                let disks = match self.list_disks(context) {
                    Ok(disks) => disks,
                    Err(error) => return Step::Finish(Err(error)),
                };
                let unconfirmed_ids = self.list_survivors(context);
                self.enter_phase(context, Phase::Storing { disks, unconfirmed_ids }, PHASE_US);
            }
            Phase::Storing { unconfirmed_ids, .. } if has_ended || unconfirmed_ids.is_empty() => {
                if unconfirmed_ids.contains(&context.config.server_id) {
                    return Step::Finish(Err(self.extend_error(RequestError::Timeout)));
                } else if self.mandate == Mandate::None {
                    return Step::Finish(Ok(Response::Forgotten {
                        unconfirmed_servers: unconfirmed_ids.iter().copied().collect(),
                    }));
                }
                self.enter_phase(context, Phase::Recovering, LOSS_TIMEOUT_US / 2);
                return Step::SetMandate(self.mandate);
            }
            Phase::Storing { disks, unconfirmed_ids } => {
                let receiver_ids = unconfirmed_ids.iter().filter(|_| should_send);
                receiver_ids.for_each(|server_id| context.send_message(*server_id, Message::Forget(disks.clone())));
            }
            Phase::Recovering if is_recovered => {
                return Step::Finish(Ok(Response::Done));
            }
            Phase::Recovering if has_ended => return Step::Fail,
            Phase::Recovering => {}
        }
        Step::Wait
    }
}

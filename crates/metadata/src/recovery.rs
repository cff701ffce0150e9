//! Starts a new epoch when no majority of the voters has a proof of its disk.
//!
//! A server without a leader polls the voters. If the answers permit a recovery and its own log is the best, it asks for
//! promises and decides again on those. Its log then becomes the first snapshot of the epoch, which the other voters download.

mod decision;

use std::collections::BTreeSet;

use framelog_protocol::ServerId;
use rand::Rng;

pub(crate) use self::decision::get_recovery_quorum;
use self::decision::{Answers, Poll};
pub use self::decision::{Decision, VoterAnswer, decide_recovery, needs_audit};
use crate::configuration::View;
use crate::context::Context;
use crate::host::Destination;
use crate::identity::ForgottenDisk;
use crate::ids::{Epoch, LineageId, Position};
use crate::log::{Snapshot, SnapshotHeader};
use crate::members::MemberTable;
use crate::message::{Message, VoterStatus};
use crate::replica::Replica;
use crate::timing::{ELECTION_TIMEOUT_US, REPORT_INTERVAL_US, SILENCE_TIMEOUT_US};
use crate::voter::Voter;

/// What an operator has asked of this server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Mandate {
    #[default]
    None,
    /// To coordinate even without a vote or a log.
    Recover,
    /// To start an epoch without any log.
    DiscardLogs,
}

struct Attempt {
    epoch: Epoch,
    /// Every promise has stored these.
    forgotten_disks: Vec<ForgottenDisk>,
    promises: Answers,
}

#[derive(Default)]
pub(crate) struct Recovery {
    mandate: Mandate,
    /// The lineage that this server has last started under `mandate`. A higher epoch may void it.
    started_lineage_id: Option<LineageId>,
    /// The highest epoch that a server has entered or promised without the voters. The group must start a higher one.
    pub excluded_epoch: Epoch,
    /// `None` while the server has no reason to poll.
    next_poll_us: Option<u64>,
    /// The latest answers, and for each server when its answer came.
    answers: Answers,
    answer_times_us: std::collections::BTreeMap<ServerId, u64>,
    /// The voters' answers call for a sweep, so all members are asked.
    needs_members: bool,
    /// The servers that have searched for a leader here. Those that joined without one are in no member table.
    searcher_ids: BTreeSet<ServerId>,
    attempt: Option<Attempt>,
    next_attempt_us: u64,
}

fn get_required_view<'a>(context: &'a Context, voter: &'a Voter) -> &'a View {
    let applied = voter.replica.as_ref().map(Replica::get_view);
    applied.filter(|applied| applied.is_later_than(context.get_view())).unwrap_or(context.get_view())
}

/// Returns the later of the log's member table and the local copy.
fn get_members<'a>(context: &'a Context, voter: &'a Voter) -> &'a MemberTable {
    let (copy, logged) = (&context.members, voter.replica.as_ref().map(|replica| &replica.state.registry.members));
    logged.filter(|logged| logged.get_version().version >= copy.get_version().version).unwrap_or(copy)
}

fn list_members(context: &Context, voter: &Voter, forgotten_disks: &[ForgottenDisk]) -> Vec<ServerId> {
    let members = get_members(context, voter);
    let is_forgotten =
        |id: &ServerId| members.get_row(*id).is_some_and(|row| forgotten_disks.contains(&(*id, row.info.disk_id)));
    members.iter_recent_server_ids().filter(|server_id| !is_forgotten(server_id)).collect()
}

impl Recovery {
    /// Returns the servers whose answers a recovery lacks, as far as this server knows.
    pub fn list_missing_servers(&self, context: &Context, voter: &Voter) -> BTreeSet<ServerId> {
        let (view, forgotten_disks) = (get_required_view(context, voter), &context.get_identity().forgotten_disks);
        let mut server_ids = Poll { view, answers: &self.answers, forgotten_disks }.list_missing_voters();
        if self.needs_members {
            server_ids.extend(
                list_members(context, voter, forgotten_disks).into_iter().filter(|id| !self.answers.contains_key(id)),
            );
        }
        server_ids
    }

    pub fn set_mandate(&mut self, mandate: Mandate) {
        (self.mandate, self.started_lineage_id) = (mandate, None);
    }

    pub fn is_active(&self) -> bool {
        self.next_poll_us.is_some() || self.attempt.is_some()
    }

    pub fn has_mandate(&self) -> bool {
        self.mandate != Mandate::None
    }

    /// Returns whether the mandate is to discard the logs, and `view` does not follow from that.
    pub fn must_discard_logs(&self, view: &View) -> bool {
        self.mandate == Mandate::DiscardLogs
            && !view.sweeps.iter().any(|sweep| Some(sweep.lineage_id) == self.started_lineage_id)
    }

    pub fn observe_searcher(&mut self, server_id: ServerId) {
        self.searcher_ids.extend(self.needs_members.then_some(server_id));
    }

    pub fn handle_prepare(
        &mut self,
        context: &mut Context,
        voter: &Voter,
        sender_id: ServerId,
        epoch: Epoch,
        forgotten_disks: Vec<ForgottenDisk>,
    ) {
        context.forget_disks(forgotten_disks);
        if epoch > context.get_identity().promise {
            context.update_identity(|identity| identity.promise = epoch);
        }
        if epoch == context.get_identity().promise {
            self.next_attempt_us = context.draw_deadline_us(2 * REPORT_INTERVAL_US);
        }
        context.send_when_synced(Destination::Server(sender_id), Message::Status(voter.get_status(context, true)));
    }

    pub fn handle_status(&mut self, context: &mut Context, mut status: VoterStatus) {
        context.observe_view(&status.view);
        status.position.take_if(|_| status.view.overlooks(context.get_view()));
        let server_id = status.peer.server_id;
        match &mut self.attempt {
            Some(attempt) if status.promise > attempt.epoch => self.attempt = None,
            Some(attempt) if status.promise == attempt.epoch && status.is_promise => {
                attempt.promises.insert(server_id, status.clone());
            }
            _ => {}
        }
        self.answer_times_us.insert(server_id, context.now_us);
        self.answers.insert(server_id, status);
    }

    /// `should_poll` says that the group seems to have no leader, or that a server cannot take part in its epoch.
    pub fn run_tick(&mut self, context: &mut Context, voter: &mut Voter, should_poll: bool, may_coordinate: bool) {
        self.attempt.take_if(|attempt| {
            attempt.epoch != context.get_identity().promise || attempt.epoch <= context.get_view().position.epoch
        });
        if !should_poll && self.attempt.is_none() && !self.must_discard_logs(context.get_view()) {
            let Self { mandate, started_lineage_id, next_attempt_us, .. } = *self;
            *self = Self { mandate, started_lineage_id, next_attempt_us, ..Self::default() };
            return;
        }
        self.answer_times_us.retain(|_, answer_us| context.now_us < *answer_us + SILENCE_TIMEOUT_US / 2);
        self.answers.retain(|server_id, _| self.answer_times_us.contains_key(server_id));
        if context.get_competing_epoch().is_some() && self.is_group_lost(context, voter) {
            return context.accept_competing_view();
        }
        if may_coordinate && !voter.is_installing() {
            if self.attempt.is_some() {
                self.finish_attempt(context, voter)
            } else {
                self.start_attempt(context, voter)
            }
        }
        if context.now_us >= *self.next_poll_us.get_or_insert(context.now_us) {
            self.next_poll_us =
                Some(context.draw_deadline_us(if may_coordinate { ELECTION_TIMEOUT_US } else { REPORT_INTERVAL_US }));
            self.send_requests(context, voter);
        }
    }

    fn is_group_lost(&self, context: &Context, voter: &Voter) -> bool {
        let (view, forgotten_disks) = (get_required_view(context, voter), &context.get_identity().forgotten_disks);
        let poll = Poll { view, answers: &self.answers, forgotten_disks };
        // A zone's reboot loses no log, as far as anybody knows.
        poll.has_lost_majority() || poll.decide(false) == Decision::Sweep
    }

    fn send_requests(&self, context: &mut Context, voter: &Voter) {
        let view = get_required_view(context, voter);
        let voter_ids = BTreeSet::from_iter(view.configuration.iter_voters().map(|voter| voter.server_id));
        // No leader exists yet that would make the voters download a new epoch's snapshot.
        let offer = view.is_later_than(context.get_view()).then_some(view.position);
        let members = if self.needs_members {
            [list_members(context, voter, &[]), Vec::from_iter(self.searcher_ids.iter().copied())].concat()
        } else {
            Vec::new()
        };
        for server_id in BTreeSet::from_iter(voter_ids.iter().copied().chain(members).chain([context.config.server_id]))
        {
            match &self.attempt {
                Some(attempt) if attempt.promises.contains_key(&server_id) => {}
                Some(Attempt { epoch, forgotten_disks, .. }) => {
                    context.send_message(
                        server_id,
                        Message::Prepare { epoch: *epoch, forgotten_disks: forgotten_disks.clone() },
                    );
                }
                None => context.send_message(server_id, Message::Inquiry),
            }
            if let Some(position) = offer.filter(|_| voter_ids.contains(&server_id)) {
                context.send_message(server_id, Message::Offer(position));
            }
        }
    }

    /// Returns [`Decision::Wait`] for a sweep until most members have answered. Otherwise a server that has missed its
    /// removal could take the empty disks of its former peers for the group. If its member table is stale too, only the
    /// current leader can tell it, so a server that has just started waits for that.
    fn decide(&mut self, context: &Context, voter: &Voter, poll: &Poll) -> Decision {
        let decision = match poll.decide(get_members(context, voter).has_three_zones()) {
            Decision::KeepLog if self.must_discard_logs(poll.view) || voter.has_lost_commits() => Decision::Sweep,
            decision => decision,
        };
        self.needs_members = decision == Decision::Sweep;
        let has_most_members = || {
            let members = list_members(context, voter, poll.forgotten_disks);
            let answer_count = members.iter().filter(|server_id| poll.answers.contains_key(server_id)).count();
            poll.answers.len() > 1
                && (2 * answer_count > members.len() || members.is_empty() && self.mandate != Mandate::None)
        };
        let is_new_boot =
            self.mandate == Mandate::None && context.now_us < REPORT_INTERVAL_US + context.config.founding_delay_us;
        if self.needs_members && (is_new_boot || !has_most_members()) { Decision::Wait } else { decision }
    }

    fn start_attempt(&mut self, context: &mut Context, voter: &Voter) {
        let (own_id, mut answers) = (context.config.server_id, std::mem::take(&mut self.answers));
        answers.insert(own_id, voter.get_status(context, false));
        self.answer_times_us.insert(own_id, context.now_us);
        let forgotten_disks = context.get_identity().forgotten_disks.clone();
        let poll =
            Poll { view: get_required_view(context, voter), answers: &answers, forgotten_disks: &forgotten_disks };
        // Any server with a log polls, and of the others only the voters and one with a mandate.
        let get_priority = |status: &VoterStatus| {
            let server_id = status.peer.server_id;
            let has_mandate = server_id == own_id && self.mandate != Mandate::None;
            (
                status.position,
                has_mandate,
                poll.view.configuration.has_voter_on(server_id),
                std::cmp::Reverse(server_id),
            )
        };
        let is_best = answers.values().map(get_priority).max() == Some(get_priority(&answers[&own_id]));
        let needs_recovery =
            poll.needs_recovery() || voter.has_lost_commits() || self.excluded_epoch > poll.view.position.epoch;
        let is_due = is_best && needs_recovery || self.must_discard_logs(poll.view);
        self.needs_members = false;
        if is_due && self.decide(context, voter, &poll) != Decision::Wait && context.now_us >= self.next_attempt_us {
            let max_promise = answers.values().map(|status| status.promise).fold(self.excluded_epoch, Epoch::max);
            let epoch = max_promise.draw_successor(&mut context.random);
            context.update_identity(|identity| identity.promise = epoch);
            (self.attempt, self.next_poll_us) =
                (Some(Attempt { epoch, forgotten_disks, promises: Answers::new() }), None);
        }
        self.answers = answers;
    }

    fn finish_attempt(&mut self, context: &mut Context, voter: &mut Voter) {
        let Some(attempt) = self.attempt.take() else { return };
        let view = &get_required_view(context, voter).clone();
        let poll = Poll { view, answers: &attempt.promises, forgotten_disks: &attempt.forgotten_disks };
        let discards_logs = self.must_discard_logs(view);
        let replica = voter.replica.as_ref().filter(|_| !discards_logs);
        let own_position = replica.map(Replica::get_last_position);
        if poll.get_best_position() > own_position && !discards_logs {
            // The server with the better log sees the promises, and takes over.
            return;
        }
        let (decision, own_id) = (self.decide(context, voter, &poll), context.config.server_id);
        if decision == Decision::Wait || !attempt.promises.contains_key(&own_id) {
            self.attempt = Some(attempt);
            return;
        }
        let configuration =
            if decision == Decision::KeepLog { poll.substitute_runs() } else { poll.choose_new_voters(own_id) };
        // An uncommitted entry may contradict a lost commit, so a sweep starts from the applied state.
        let get_state = |replica: &Replica| match decision {
            Decision::KeepLog => replica.build_final_registry(),
            _ => replica.state.registry.clone(),
        };
        let mut registry = replica.map(get_state).unwrap_or_default();
        let mut sweeps = view.sweeps.clone();
        if decision == Decision::Sweep {
            let members = get_members(context, voter).clone();
            registry.start_sweep(LineageId::draw(&mut context.random), &members);
            sweeps = view.extend_sweeps(registry.get_lineage_id());
            self.started_lineage_id = Some(registry.get_lineage_id());
            attempt.promises.values().for_each(|status| registry.await_server(status.peer.server_id, status.peer.zone));
        } else if needs_audit(&poll.classify_halves()) {
            tracing::warn!("an old disk could hide commits of the registry, so every server reports its rooms");
            let copy = Some(&context.members)
                .filter(|copy| copy.get_version().version > registry.members.get_version().version);
            let members = copy.unwrap_or(&registry.members).clone();
            registry.start_audit(context.random.random_range(1..1 << 63), &members);
        } else {
            registry.restart_ids(context.random.random_range(1..1 << 63));
        }
        let index = own_position.map_or(0, |position| position.index) + 1;
        let position = Position { epoch: attempt.epoch, term: Position::FIRST_TERM, index };
        tracing::warn!(epoch_number = attempt.epoch.number, ?decision, "the registry starts a new epoch");
        voter.start_epoch(
            context,
            Snapshot { header: SnapshotHeader { position, view: View { position, configuration, sweeps } }, registry },
        );
        (self.needs_members, self.next_poll_us) = (false, None);
    }
}

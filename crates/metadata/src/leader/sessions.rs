//! What the leader knows from the servers' reports: who has failed, who may vote and who is ready.
//!
//! A server is ready once every running server has answered a survey with a member table that shows the server's boot and the
//! latest failure, and none of the answers names it. That takes two messages a second for each server, however many start.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::{BootId, ServerId};

use super::voter_plan::{Candidate, Fitness};
use crate::api::{MemberInfo, MemberState, ReadinessObstacle, SweepStage};
use crate::configuration::Peer;
use crate::context::Context;
use crate::ids::Epoch;
use crate::members::{MemberRow, SweepState};
use crate::message::{Leadership, Message, Report, ReportReply};
use crate::registry::{Command, Registry};
use crate::replica::Replica;
use crate::timing::{LOSS_TIMEOUT_US, SILENCE_TIMEOUT_US};

struct Session {
    boot_id: BootId,
    report: Report,
    reported_us: u64,
    is_ready: bool,
    vote: VoteState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum VoteState {
    Needed,
    /// The other voters must store an entry after `leave_index`. The first `Request::Leave` since the release sets it.
    Released {
        leave_index: Option<u64>,
    },
    /// The leader has accepted the server's `Request::Leave`.
    Leaving,
}

#[derive(Default)]
pub(super) struct Sessions {
    sessions: BTreeMap<ServerId, Session>,
    started_us: u64,
    has_starting_servers: bool,
    /// Why each registered server was not ready at the latest pass.
    obstacles: BTreeMap<ServerId, ReadinessObstacle>,
    /// The failure version with which all servers were last asked for a survey. `None` while no server starts.
    announced_failure_version: Option<u64>,
    /// The log's last index at the latest two passes, the older one first.
    recent_indices: [u64; 2],
    pub max_promise: Epoch,
}

impl Sessions {
    pub fn new(started_us: u64) -> Self {
        Self { started_us, ..Self::default() }
    }

    /// Returns the command that brings the member table in line with the report.
    pub fn record_report(
        &mut self,
        context: &mut Context,
        registry: &Registry,
        boot_id: BootId,
        report: Report,
    ) -> Option<Command> {
        let Peer { server_id, zone, disk_id, .. } = report.peer;
        context.forget_disks(report.forgotten_disks.iter().copied());
        self.has_starting_servers |= !report.is_ready && !report.is_draining;
        let previous = self.sessions.get(&server_id).filter(|session| session.boot_id == boot_id);
        let is_ready = report.is_ready || previous.is_some_and(|session| session.is_ready);
        let vote = previous.map_or(VoteState::Needed, |session| session.vote);
        let omitted_rows = report.omitted_members.iter().filter(|row| registry.members.must_await(row));
        let omitted_rows = Vec::from_iter(omitted_rows.copied());
        self.sessions.insert(server_id, Session { boot_id, report, reported_us: context.now_us, is_ready, vote });

        let info = MemberInfo { server_id, zone, disk_id, boot_id, state: MemberState::Running };
        let registered = registry.members.get_row(server_id).map(|row| row.info);
        let has_left = registered == Some(MemberInfo { state: MemberState::Left, ..info });
        if !omitted_rows.is_empty() {
            return Some(Command::AwaitMembers(omitted_rows));
        }
        (registered != Some(info) && !has_left).then_some(Command::RegisterMember(info))
    }

    pub fn send_reply(&self, context: &mut Context, registry: &Registry, leader: Leadership, server_id: ServerId) {
        let Some(session) = self.sessions.get(&server_id) else { return };
        let view = context.get_view();
        let row = registry.members.get_row(server_id).filter(|row| row.info.boot_id == session.boot_id);
        let reply = ReportReply {
            boot_id: session.boot_id,
            leader,
            view: (view.position.get_commit_order() > session.report.view_position.get_commit_order())
                .then(|| view.clone()),
            members: registry.members.read_page(session.report.member_version),
            sweep: row.map(|row| (registry.get_lineage_id(), row.sweep_state)),
            expiry_token: registry.get_min_ended_at_s(),
            has_starting_servers: self.has_starting_servers,
            is_ready: session.is_ready,
            readiness_obstacle: self.obstacles.get(&server_id).cloned(),
            is_vote_released: session.vote != VoteState::Needed,
        };
        context.send_message(server_id, Message::ReportReply(reply));
    }

    /// Returns whether the leader may log the server's `Request::Leave`. The server repeats one that is dropped.
    pub fn accept_leave(&mut self, now_us: u64, replica: &Replica, server_id: ServerId) -> bool {
        let Some(session) = self.sessions.get_mut(&server_id) else { return false };
        let VoteState::Released { leave_index } = &mut session.vote else { return session.vote == VoteState::Leaving };
        let leave_index = *leave_index.get_or_insert(self.recent_indices[0]);
        let is_accepted = self.is_vote_dispensable(now_us, replica, server_id, leave_index + 1);
        if let Some(session) = self.sessions.get_mut(&server_id).filter(|_| is_accepted) {
            session.vote = VoteState::Leaving;
        }
        is_accepted
    }

    pub fn find_released_voter(&self, replica: &Replica) -> Option<ServerId> {
        let mut voter_ids = replica.get_configuration().iter_voters().map(|voter| voter.server_id);
        voter_ids
            .find(|id| self.sessions.get(id).is_some_and(|session| matches!(session.vote, VoteState::Released { .. })))
    }

    fn get_silence_us(&self, now_us: u64, server_id: ServerId) -> u64 {
        now_us - self.sessions.get(&server_id).map_or(self.started_us, |session| session.reported_us)
    }

    /// Returns the session of the boot that `row` lists as running.
    fn find_session(&self, now_us: u64, row: &MemberRow) -> Option<&Session> {
        let session = self.sessions.get(&row.info.server_id).filter(|session| session.boot_id == row.info.boot_id)?;
        (row.info.state == MemberState::Running && now_us < session.reported_us + SILENCE_TIMEOUT_US).then_some(session)
    }

    /// Returns the commands for the members that have fallen silent or were forgotten.
    pub fn detect_failures(&mut self, context: &Context, registry: &Registry) -> Vec<(ServerId, Command)> {
        let now_us = context.now_us;
        self.sessions.retain(|_, session| now_us < session.reported_us + LOSS_TIMEOUT_US + SILENCE_TIMEOUT_US);
        let detect_failure = |row: &MemberRow| {
            let MemberInfo { server_id, boot_id, disk_id, .. } = row.info;
            let state = match (row.info.state, self.get_silence_us(now_us, server_id)) {
                (MemberState::Forgotten, _) => return None,
                _ if context.get_identity().is_forgotten(server_id, disk_id) => {
                    return Some((server_id, Command::ForgetDisk { server_id, disk_id }));
                }
                (MemberState::Running, SILENCE_TIMEOUT_US..) => MemberState::Down,
                (MemberState::Down, LOSS_TIMEOUT_US..) => MemberState::Lost,
                _ => return None,
            };
            Some((server_id, Command::SetMemberState { server_id, boot_id, state }))
        };
        registry.members.iter_rows().filter_map(detect_failure).collect()
    }

    /// Returns `None` until every running member has reported or failed.
    pub fn list_candidates(&mut self, now_us: u64, replica: &Replica) -> Option<Vec<Candidate>> {
        let (members, epoch) = (&replica.state.registry.members, replica.get_applied_position().epoch);
        let (mut candidates, mut max_promise) = (BTreeMap::new(), epoch);
        for row in members.iter_rows().filter(|row| row.info.state == MemberState::Running) {
            let report = &self.find_session(now_us, row)?.report;
            max_promise = max_promise.max(report.promise).max(report.competing_epoch.unwrap_or_default());
            if !report.is_impaired && report.promise <= epoch {
                let fitness = if report.is_draining { Fitness::Draining } else { Fitness::Healthy };
                candidates.insert(row.info.server_id, Candidate { peer: report.peer, fitness });
            }
        }
        self.max_promise = max_promise;
        for &peer in &replica.get_configuration().voters {
            let silence_us = self.get_silence_us(now_us, peer.server_id);
            match members.get_row(peer.server_id).map(|row| row.info.state) {
                // A founder may not have registered yet.
                None if silence_us < SILENCE_TIMEOUT_US => return None,
                Some(MemberState::Forgotten) => {}
                _ if silence_us >= LOSS_TIMEOUT_US => {}
                _ => {
                    _ = candidates
                        .entry(peer.server_id)
                        .or_insert(Candidate { peer, fitness: Fitness::Failed { silence_us } })
                }
            }
        }
        Some(candidates.into_values().collect())
    }

    /// Returns whether the server has no vote, or the other voters that have not left are a majority, each of which runs
    /// and has stored the log up to `min_index`.
    fn is_vote_dispensable(&self, now_us: u64, replica: &Replica, server_id: ServerId, min_index: u64) -> bool {
        let (members, configuration) = (&replica.state.registry.members, replica.get_configuration());
        let is_remaining = |voter: &&Peer| {
            let session = members.get_row(voter.server_id).and_then(|row| self.find_session(now_us, row));
            voter.server_id != server_id
                && replica.get_matched_index(voter) >= min_index
                && session.is_some_and(|Session { report, vote, .. }| {
                    report.peer == **voter && !report.is_impaired && *vote != VoteState::Leaving
                })
        };
        // A proposed change may be about to give a learner a vote.
        !configuration.has_peer_on(server_id)
            || configuration.iter_halves().all(|half| 2 * half.iter().filter(is_remaining).count() > half.len())
    }

    /// Returns the servers that have become ready, owe a survey, or have gained or lost the release of their votes.
    /// `is_settled` says that the voters are as planned.
    pub fn update_verdicts(&mut self, context: &Context, replica: &Replica, is_settled: bool) -> BTreeSet<ServerId> {
        let (now_us, registry) = (context.now_us, &replica.state.registry);
        let verdicts = if self.has_starting_servers {
            self.classify_starting_servers(now_us, registry, is_settled)
        } else {
            Vec::new()
        };
        let ready_server_ids =
            verdicts.iter().filter(|(_, obstacle)| obstacle.is_none()).map(|(server_id, _)| *server_id);
        let mut changed_server_ids = BTreeSet::from_iter(ready_server_ids);
        self.obstacles =
            verdicts.into_iter().filter_map(|(server_id, obstacle)| Some((server_id, obstacle?))).collect();
        self.has_starting_servers = false;
        self.recent_indices = [self.recent_indices[1], replica.get_last_position().index];
        let is_released = |server_id: &ServerId| {
            !replica.get_configuration().has_peer_on(*server_id)
                || is_settled && self.is_vote_dispensable(now_us, replica, *server_id, 0)
        };
        let draining = self.sessions.iter().filter(|(_, session)| session.report.is_draining);
        let released_ids = BTreeSet::from_iter(draining.map(|(server_id, _)| *server_id).filter(is_released));
        for (server_id, session) in &mut self.sessions {
            session.is_ready |= changed_server_ids.contains(server_id);
            let is_running = now_us < session.reported_us + SILENCE_TIMEOUT_US;
            self.has_starting_servers |= is_running && !session.is_ready && !session.report.is_draining;
            session.vote = match (session.vote, released_ids.contains(server_id)) {
                (VoteState::Needed, true) => VoteState::Released { leave_index: None },
                (VoteState::Released { .. }, false) => VoteState::Needed,
                _ => continue,
            };
            changed_server_ids.insert(*server_id);
        }
        // The others would learn of a starting server, or of a failure beside it, only with their next reports.
        let failure_version = (!self.obstacles.is_empty()).then_some(registry.get_failure_version());
        if std::mem::replace(&mut self.announced_failure_version, failure_version) < failure_version
            && !context.is_cluster_large()
        {
            let running = self.sessions.iter().filter(|(_, session)| now_us < session.reported_us + SILENCE_TIMEOUT_US);
            changed_server_ids.extend(running.map(|(server_id, _)| *server_id));
        }
        changed_server_ids
    }

    /// Returns each registered server that was not ready, with `None` if it is now.
    fn classify_starting_servers(
        &self,
        now_us: u64,
        registry: &Registry,
        is_settled: bool,
    ) -> Vec<(ServerId, Option<ReadinessObstacle>)> {
        // The oldest survey, and the first server that waits for each server, each zone and all servers.
        let (mut oldest_survey, mut starting_rows) = ((u64::MAX, ServerId(0)), Vec::<&MemberRow>::new());
        let (mut server_waiters, mut zone_waiters, mut common_waiter) = (BTreeMap::new(), BTreeMap::new(), None);
        for row in registry.members.iter_rows().filter(|row| row.info.state == MemberState::Running) {
            let (server_id, session) = (row.info.server_id, self.find_session(now_us, row));
            starting_rows.extend(session.filter(|session| !session.is_ready).map(|_| row));
            let survey = session.map(|session| &session.report.survey);
            let survey = survey.filter(|(version, _)| version.table_id == registry.members.table_id);
            oldest_survey = oldest_survey.min((survey.map_or(0, |(version, _)| version.version), server_id));
            let Some((_, waits)) = survey else { continue };
            let waiter = (server_id, &waits.cause);
            waits.server_ids.iter().for_each(|id| _ = server_waiters.entry(*id).or_insert(waiter));
            waits.zones.iter().for_each(|zone| _ = zone_waiters.entry(*zone).or_insert(waiter));
            common_waiter = common_waiter.or(waits.includes_all_servers.then_some(waiter));
        }
        let find_obstacle = |row: &MemberRow| {
            let is_full = self.sessions.get(&row.info.server_id).is_some_and(|session| session.report.is_full);
            let zone_waiter = zone_waiters.get(&row.info.zone).filter(|_| !is_full);
            let waiter = server_waiters.get(&row.info.server_id).or(zone_waiter).copied();
            if let Some((server_id, cause)) = waiter.or(common_waiter) {
                Some(ReadinessObstacle::Waiting { server_id, cause: cause.clone() })
            } else if oldest_survey.0 < row.version.max(registry.get_failure_version()) {
                Some(ReadinessObstacle::NoSurvey(oldest_survey.1))
            } else if !matches!(row.sweep_state, SweepState::Done | SweepState::Awaited(SweepStage::Results)) {
                Some(ReadinessObstacle::Sweep)
            } else {
                (!is_settled).then_some(ReadinessObstacle::Voters)
            }
        };
        starting_rows.into_iter().map(|row| (row.info.server_id, find_obstacle(row))).collect()
    }
}

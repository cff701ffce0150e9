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
    /// When the first report of the current drain arrived.
    draining_since_us: Option<u64>,
    is_ready: bool,
    is_vote_released: bool,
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
        let is_vote_released = previous.is_some_and(|session| session.is_vote_released);
        let reported_us = context.now_us;
        let draining_since_us =
            report.is_draining.then(|| previous.and_then(|session| session.draining_since_us).unwrap_or(reported_us));
        let omitted_rows = report.omitted_members.iter().filter(|row| registry.members.must_await(row));
        let omitted_rows = Vec::from_iter(omitted_rows.copied());
        self.sessions
            .insert(server_id, Session { boot_id, report, reported_us, draining_since_us, is_ready, is_vote_released });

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
            is_vote_released: session.is_vote_released,
        };
        context.send_message(server_id, Message::ReportReply(reply));
    }

    pub fn is_vote_released(&self, server_id: ServerId) -> bool {
        self.sessions.get(&server_id).is_some_and(|session| session.is_vote_released)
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

    /// Returns whether draining servers may exit with their votes: the healthy voters are a majority, or no failed server
    /// can return to make them one. A server that has not reported since `since_us` may have failed.
    fn can_release_voters(&self, now_us: u64, replica: &Replica, since_us: u64) -> bool {
        let (members, voters) = (&replica.state.registry.members, &replica.get_configuration().voters);
        let find_report = |row: &MemberRow| {
            let is_current = |session: &&Session| session.reported_us >= since_us || session.report.is_draining;
            self.find_session(now_us, row).filter(is_current).map(|session| &session.report)
        };
        let is_healthy = |voter: &&Peer| {
            let report = members.get_row(voter.server_id).and_then(find_report);
            report.is_some_and(|report| report.peer == **voter && !report.is_draining && !report.is_impaired)
        };
        let has_failed = |row: &MemberRow| {
            matches!(row.info.state, MemberState::Running | MemberState::Down)
                && find_report(row).is_none_or(|report| report.is_impaired && !report.is_draining)
        };
        2 * voters.iter().filter(is_healthy).count() > voters.len() || !members.iter_rows().any(has_failed)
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
        let find_drain_start = |voter: &Peer| self.sessions.get(&voter.server_id)?.draining_since_us;
        let latest_drain_us = replica.get_configuration().voters.iter().filter_map(find_drain_start).max();
        let can_release_voters = is_settled && self.can_release_voters(now_us, replica, latest_drain_us.unwrap_or(0));
        for (server_id, session) in &mut self.sessions {
            session.is_ready |= changed_server_ids.contains(server_id);
            let is_running = now_us < session.reported_us + SILENCE_TIMEOUT_US;
            self.has_starting_servers |= is_running && !session.is_ready && !session.report.is_draining;
            if session.report.is_draining {
                let has_left = (registry.members.get_row(*server_id))
                    .is_some_and(|row| row.info.state == MemberState::Left && row.info.boot_id == session.boot_id);
                // A proposed change may be about to give a learner a vote.
                let has_no_vote = !replica.get_configuration().has_peer_on(*server_id);
                let is_released = has_left || has_no_vote || can_release_voters;
                if std::mem::replace(&mut session.is_vote_released, is_released) != is_released {
                    changed_server_ids.insert(*server_id);
                }
            }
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

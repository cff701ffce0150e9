//! The part that every server runs: it finds the leader, sends it requests and reports, and follows the member table.

mod member_copy;
mod request_queue;

use framelog_protocol::ServerId;
use rand::seq::IteratorRandom;

use self::member_copy::MemberCopy;
use self::request_queue::RequestQueue;
use crate::api::{
    MAX_CAUSE_BYTES, MemberState, ReadinessObstacle, Request, RequestError, RequestId, RequestResult, SweepStage, Waits,
};
use crate::context::Context;
use crate::host::Output;
use crate::identity::ForgottenDisk;
use crate::ids::LineageId;
use crate::members::{MemberPage, SweepState, TableVersion};
use crate::message::{Leadership, Message, Report, ReportReply};
use crate::timing::{REPORT_INTERVAL_US, RETRY_INTERVAL_US, SILENCE_TIMEOUT_US, TICK_US, get_backoff_us};

/// Longer lists of an answer to a survey count as all servers.
const MAX_WAIT_COUNT: usize = 64;
const MAX_REPORTED_ROW_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Client {
    pub requests: RequestQueue,
    member_copy: MemberCopy,
    /// The latest leader of which the server has heard.
    leader: Option<Leadership>,
    /// When the first message went out to which the leader has not answered.
    unanswered_since_us: Option<u64>,
    searched_us: Option<u64>,
    next_search_us: u64,
    search_count: u32,
    last_report: Option<Report>,
    reported_us: u64,
    next_report_us: u64,
    /// Follows a hang of the disk.
    impaired_until_us: u64,
    survey: (TableVersion, Waits),
    requested_survey: (TableVersion, u64),
    requested_sweep: Option<LineageId>,
    expiry_token: u32,
    next_member_request_us: u64,
    pub readiness_obstacle: Option<ReadinessObstacle>,
    pub is_full: bool,
    pub is_draining: bool,
    /// A view has listed the server during its drain.
    has_voted_in_drain: bool,
    /// From the leader's latest reply.
    is_vote_released: bool,
    /// The leader has confirmed [`Request::Leave`].
    has_left: bool,
}

impl Client {
    fn get_silence_us(&self, now_us: u64) -> u64 {
        self.unanswered_since_us.map_or(0, |since_us| now_us - since_us)
    }

    /// Returns the leader, unless it has left a message unanswered for a second.
    pub fn find_leader(&self, context: &Context) -> Option<Leadership> {
        let is_current = |leader: &Leadership| leader.epoch >= context.get_view().position.epoch;
        self.leader.filter(is_current).filter(|_| self.get_silence_us(context.now_us) < REPORT_INTERVAL_US)
    }

    /// A server gets a vote only after it has been a learner.
    fn is_listed(context: &Context) -> bool {
        context.get_view().configuration.has_peer_on(context.config.server_id)
    }

    /// Only an entry after a voter's removal shows that most other voters have stored that removal as committed.
    pub fn needs_leave_confirmation(&self, context: &Context) -> bool {
        !self.has_left && (self.has_voted_in_drain || Self::is_listed(context))
    }

    pub fn is_vote_released(&self, context: &Context) -> bool {
        self.has_left
            || match self.find_leader(context) {
                Some(_) => self.is_vote_released,
                None => self.is_draining && !self.needs_leave_confirmation(context),
            }
    }

    /// A leader names itself when it begins to serve. It has dropped what was sent to it before.
    pub fn handle_hint(&mut self, context: &Context, sender_id: ServerId, leader: Leadership) {
        if Some(leader) > self.leader || Some(leader) == self.leader && leader.server_id == sender_id {
            if !(context.is_ready && context.is_cluster_large()) {
                self.next_report_us = 0;
            }
            (self.leader, self.unanswered_since_us, self.search_count) = (Some(leader), None, 0);
            self.requests.requeue_requests();
        }
    }

    pub fn handle_results(
        &mut self,
        context: &mut Context,
        sender_id: ServerId,
        results: Vec<(RequestId, RequestResult)>,
    ) {
        self.record_answer(sender_id);
        for (request_id, result) in results {
            let request = self.requests.handle_result(context, request_id, result);
            self.has_left |= matches!(request, Some(Request::Leave));
            if let Some(Request::FinishSweep { lineage_id, stage: SweepStage::Results }) = request {
                // A delayed report of an earlier disk can make the sweep due again.
                self.requested_sweep.take_if(|requested_id| *requested_id == lineage_id);
                if context.get_identity().get_lineage_id() == Some(lineage_id) {
                    context.update_identity(|identity| identity.has_reported_rooms = true);
                }
            }
        }
    }

    fn record_answer(&mut self, sender_id: ServerId) {
        if self.leader.is_some_and(|leader| leader.server_id == sender_id) {
            (self.unanswered_since_us, self.search_count) = (None, 0);
        }
    }

    pub fn answer_survey(&mut self, version: TableVersion, mut waits: Waits) {
        if waits.server_ids.len() + waits.zones.len() > MAX_WAIT_COUNT {
            waits = Waits { includes_all_servers: true, cause: waits.cause, ..Waits::default() };
        }
        waits.cause.truncate(MAX_CAUSE_BYTES);
        self.survey = (version, waits);
    }

    pub fn handle_member_page(&mut self, context: &mut Context, sender_id: ServerId, page: MemberPage) {
        if self.find_leader(context).is_none() && context.members.len() == 0 {
            self.member_copy.apply_page(context, &page);
            if page.has_more {
                context.send_message(sender_id, Message::ReadMembers(self.member_copy.get_version(context)));
            }
        }
    }

    /// A new disk gets the member table from any server, because a recovery may need it before there is a leader.
    pub fn request_members(&mut self, context: &mut Context, server_id: ServerId) {
        let is_due = context.now_us >= self.next_member_request_us;
        if is_due && self.find_leader(context).is_none() && context.members.len() == 0 {
            // In a small cluster every server is asked, because only one may have the table.
            let interval_us = (4 * context.get_min_retry_interval_us()).saturating_sub(RETRY_INTERVAL_US);
            self.next_member_request_us = context.now_us + interval_us;
            context.send_message(server_id, Message::ReadMembers(self.member_copy.get_version(context)));
        }
    }

    pub fn handle_report_reply(&mut self, context: &mut Context, reply: ReportReply) {
        reply.view.iter().for_each(|view| context.observe_view(view));
        if reply.leader.epoch > context.get_view().position.epoch
            || Some(reply.leader) < self.leader
            || reply.boot_id != context.config.boot_id
        {
            return;
        }
        self.leader = Some(reply.leader);
        self.record_answer(reply.leader.server_id);
        self.next_report_us = self.next_report_us.max(self.reported_us + REPORT_INTERVAL_US);
        context.is_ready |= reply.is_ready;
        self.readiness_obstacle = reply.readiness_obstacle.filter(|_| !context.is_ready);
        self.is_vote_released = reply.is_vote_released;
        if std::mem::replace(&mut self.expiry_token, reply.expiry_token) != reply.expiry_token {
            context.outputs.push(Output::ResultsExpired);
        }
        self.member_copy.apply_page(context, &reply.members);
        if reply.members.has_more {
            self.next_report_us = 0;
            return;
        }
        // The sweep could end with this server's report.
        let is_member_omitted = !context.get_identity().omitted_members.is_empty();
        // A server that was in a rival lineage has rooms from there, although its row says that it is done.
        let is_due = |state| state != SweepState::Done || !context.get_identity().has_reported_rooms;
        if let Some((lineage_id, state)) = reply.sweep
            && is_due(state)
            && Some(lineage_id) != self.requested_sweep
            && !is_member_omitted
        {
            self.requested_sweep = Some(lineage_id);
            context.outputs.push(Output::SweepRequested(lineage_id));
        }
        let (version, (requested_version, requested_us)) = (context.members.get_version(), self.requested_survey);
        if reply.has_starting_servers
            && (version != requested_version || context.now_us >= requested_us + REPORT_INTERVAL_US / 2)
        {
            self.requested_survey = (version, context.now_us);
            context.outputs.push(Output::SurveyRequested(version));
        }
    }

    fn build_report(&self, context: &Context) -> Report {
        let identity = context.get_identity();
        let is_unlisted = |&(server_id, disk_id): &ForgottenDisk| {
            let info = context.members.get_row(server_id).map(|row| row.info);
            info.is_some_and(|info| info.disk_id == disk_id && info.state != MemberState::Forgotten)
        };
        Report {
            peer: context.get_peer(),
            promise: identity.promise,
            competing_epoch: context.get_competing_epoch(),
            view_position: identity.view.position,
            member_version: self.member_copy.get_version(context),
            is_ready: context.is_ready,
            is_draining: self.is_draining,
            is_full: self.is_full,
            has_overdue_request: self.requests.has_overdue_request(),
            is_impaired: context.now_us < self.impaired_until_us,
            survey: self.survey.clone(),
            forgotten_disks: identity
                .forgotten_disks
                .iter()
                .copied()
                .filter(is_unlisted)
                .take(MAX_WAIT_COUNT)
                .collect(),
            omitted_members: identity.omitted_members.iter().take(MAX_REPORTED_ROW_COUNT).copied().collect(),
        }
    }

    /// Reports are due once a second, and sooner if something has changed on which the leader acts.
    fn get_report_deadline_us(&self, context: &Context) -> u64 {
        let has_changed = self.last_report.as_ref().is_none_or(|last| {
            let report = self.build_report(context);
            let Report { view_position, member_version, is_ready, has_overdue_request, .. } = report;
            report != Report { view_position, member_version, is_ready, has_overdue_request, ..last.clone() }
        });
        let change_us = self.reported_us + RETRY_INTERVAL_US.max(context.get_min_retry_interval_us());
        if has_changed { self.next_report_us.min(change_us) } else { self.next_report_us }
    }

    fn send_report(&mut self, context: &mut Context, leader_id: ServerId) {
        if context.now_us >= self.get_report_deadline_us(context) {
            let interval_us = self.get_silence_us(context.now_us).max(context.get_min_retry_interval_us());
            // The reply puts this off to the regular interval.
            self.next_report_us = context.now_us + interval_us.clamp(3 * RETRY_INTERVAL_US, REPORT_INTERVAL_US);
            let report = self.build_report(context);
            (self.last_report, self.reported_us) = (Some(report.clone()), context.now_us);
            self.unanswered_since_us.get_or_insert(context.now_us);
            // Reports would keep a server running in the member table, although it can neither vote nor answer a survey.
            let is_leader_silent = self.get_silence_us(context.now_us) >= SILENCE_TIMEOUT_US;
            context
                .send_message(leader_id, if is_leader_silent { Message::FindLeader } else { Message::Report(report) });
        }
    }

    /// A new leader tells every member, so only a server with a waiting caller searches at the full rate.
    fn get_search_deadline_us(&self, context: &Context) -> u64 {
        let min_interval_us = if self.requests.has_caller() { 0 } else { context.get_min_retry_interval_us() };
        let silence_end_us = match self.unanswered_since_us {
            _ if self.leader.is_none_or(|leader| leader.epoch < context.get_view().position.epoch) => 0,
            Some(since_us) => since_us + min_interval_us.max(2 * RETRY_INTERVAL_US),
            None => u64::MAX,
        };
        silence_end_us.max(self.next_search_us).max(self.searched_us.map_or(0, |time_us| time_us + min_interval_us))
    }

    /// Returns when a tick next has work.
    pub fn get_deadline_us(&self, context: &Context) -> u64 {
        match self.leader {
            _ if !self.requests.is_empty() => 0,
            _ if context.get_identity().get_cluster_id().is_none() => u64::MAX,
            Some(_) => self.get_search_deadline_us(context).min(self.get_report_deadline_us(context)),
            None => self.get_search_deadline_us(context),
        }
    }

    /// Asks a random voter, and every third time a random member, in case all known voters are gone.
    fn search_leader(&mut self, context: &mut Context) {
        if context.now_us < self.get_search_deadline_us(context) {
            return;
        }
        self.searched_us = Some(context.now_us);
        let voter_ids = Vec::from_iter(context.get_view().configuration.iter_voters().map(|voter| voter.server_id));
        let member_ids =
            (self.search_count % 3 == 2).then(|| context.members.iter_recent_server_ids()).into_iter().flatten();
        let target_id =
            member_ids.choose(&mut context.random).or_else(|| voter_ids.into_iter().choose(&mut context.random));
        self.next_search_us = context.draw_deadline_us(get_backoff_us(2 * TICK_US, self.search_count));
        self.search_count += 1;
        target_id.into_iter().for_each(|server_id| context.send_message(server_id, Message::FindLeader));
    }

    pub fn run_tick(&mut self, context: &mut Context, get_error: impl Fn(&Context) -> RequestError) {
        if context.writer.get_sync_delay_us(context.now_us) >= SILENCE_TIMEOUT_US {
            self.impaired_until_us = context.now_us + SILENCE_TIMEOUT_US;
        }
        self.requests.expire_requests(context, get_error);
    }

    pub fn poll(&mut self, context: &mut Context, has_ticked: bool) {
        self.has_voted_in_drain |= self.is_draining && Self::is_listed(context);
        if has_ticked {
            self.search_leader(context);
        }
        if let Some(leader) = self.leader.filter(|_| has_ticked || self.next_report_us == 0) {
            self.send_report(context, leader.server_id);
        }
        if let Some(leader) = self.find_leader(context)
            && self.requests.send_requests(context, leader.server_id)
        {
            self.unanswered_since_us.get_or_insert(context.now_us);
        }
    }
}

//! The leader's service. It lives for one term, and stores nothing.

mod requests;
mod sessions;
mod size_probes;
mod voter_changes;
mod voter_plan;

use framelog_protocol::BootId;
use rand::seq::IteratorRandom;

use self::requests::Requests;
use self::sessions::Sessions;
use self::size_probes::SizeProbes;
use self::voter_changes::VoterChanges;
use crate::api::{MemberState, Request, RequestId};
use crate::context::Context;
use crate::ids::Epoch;
use crate::message::{Leadership, Message, Report, Sender};
use crate::registry::Command;
use crate::replica::Replica;
use crate::timing::{REPORT_INTERVAL_US, RETRY_INTERVAL_US, SILENCE_TIMEOUT_US};

/// The absent members that get a hint each second.
const MAX_HINT_COUNT: usize = 64;

pub(crate) struct Leader {
    pub leadership: Leadership,
    requests: Requests,
    sessions: Sessions,
    pub size_probes: SizeProbes,
    voter_changes: VoterChanges,
    /// The leader has committed a block of ids, and has told all members.
    is_serving: bool,
    next_pass_us: u64,
    next_hint_us: u64,
}

impl Leader {
    pub fn new(context: &Context, leadership: Leadership) -> Self {
        Self {
            leadership,
            requests: Requests::new(context.now_us),
            sessions: Sessions::new(context.now_us),
            size_probes: SizeProbes::default(),
            voter_changes: VoterChanges::default(),
            is_serving: false,
            next_pass_us: 0,
            next_hint_us: 0,
        }
    }

    pub fn is_serving(&self) -> bool {
        self.is_serving
    }

    /// Returns the highest epoch that a running server has promised, or has seen in a rival view.
    pub fn get_max_promise(&self) -> Epoch {
        self.sessions.max_promise
    }

    pub fn get_deadline_us(&self) -> Option<u64> {
        self.requests.get_deadline_us()
    }

    pub fn handle_requests(
        &mut self,
        context: &Context,
        replica: &Replica,
        sender: Sender,
        has_reported_rooms: bool,
        requests: Vec<(RequestId, Request)>,
    ) {
        for (request_id, request) in requests {
            if matches!(request, Request::Leave)
                && !self.sessions.accept_leave(context.now_us, replica, sender.server_id)
            {
                continue;
            }
            let origin = requests::Origin {
                server_id: sender.server_id,
                boot_id: BootId(sender.boot_id),
                request_id,
                has_reported_rooms,
            };
            self.requests.handle_request(context.now_us, &replica.state.registry, origin, request);
        }
    }

    pub fn handle_report(&mut self, context: &mut Context, replica: &Replica, sender: Sender, report: Report) {
        let registry = &replica.state.registry;
        if let Some(command) = self.sessions.record_report(context, registry, BootId(sender.boot_id), report) {
            self.requests.add_member_command(sender.server_id, command);
        }
        self.sessions.send_reply(context, registry, self.leadership, sender.server_id);
    }

    pub fn poll(&mut self, context: &mut Context, replica: &mut Replica, has_ticked: bool) {
        for server_id in self.requests.handle_progress(context.now_us, replica) {
            // The server learns of its row, and of a sweep, without waiting for its next report.
            self.sessions.send_reply(context, &replica.state.registry, self.leadership, server_id);
        }
        if !self.is_serving && self.requests.has_ids() {
            self.is_serving = true;
            let members = replica.state.registry.members.iter_recent_server_ids();
            let voters = replica.get_configuration().iter_voters().map(|voter| voter.server_id);
            for server_id in std::collections::BTreeSet::from_iter(members.chain(voters)) {
                context.send_message(
                    server_id,
                    Message::Hint { view: context.get_view().clone(), leader: Some(self.leadership) },
                );
            }
        }
        if has_ticked && context.now_us >= self.next_pass_us {
            self.next_pass_us = context.now_us + RETRY_INTERVAL_US;
            if !self.size_probes.run_pass(context, replica) && context.now_us >= context.next_resignation_us {
                tracing::warn!("large datagrams do not reach most voters, so this server stops leading the registry");
                context.next_resignation_us = context.now_us + SILENCE_TIMEOUT_US;
                return replica.resign_leadership(context);
            }
            replica.offer_snapshots(context);
            if self.is_serving {
                self.visit_members(context, replica);
            }
        }
        self.requests.flush_batches(context, replica);
    }

    /// A server that returns after a long time may know no current member, and would sweep with its former peers.
    fn send_hints_to_absent_members(&self, context: &mut Context, replica: &Replica) {
        let members = replica.state.registry.members.iter_rows().map(|row| row.info);
        let absent = members.filter(|info| matches!(info.state, MemberState::Lost | MemberState::Left));
        for info in absent.choose_multiple(&mut context.random, MAX_HINT_COUNT) {
            let view = context.get_view().clone();
            context.send_message(info.server_id, Message::Hint { view, leader: Some(self.leadership) });
        }
    }

    fn visit_members(&mut self, context: &mut Context, replica: &mut Replica) {
        if context.now_us >= self.next_hint_us {
            self.next_hint_us = context.now_us + REPORT_INTERVAL_US;
            self.send_hints_to_absent_members(context, replica);
        }
        for (server_id, command) in self.sessions.detect_failures(context, &replica.state.registry) {
            self.requests.add_member_command(server_id, command);
        }
        let candidates = self.sessions.list_candidates(context.now_us, replica);
        let is_settled = self.voter_changes.advance_change(context, replica, candidates);
        for server_id in self.sessions.update_verdicts(context, replica, is_settled) {
            self.sessions.send_reply(context, &replica.state.registry, self.leadership, server_id);
        }
        if let Some(server_id) = self.sessions.find_released_voter(replica) {
            // Its `Request::Leave` needs a recent entry, by which the other voters show that they run.
            self.requests.add_member_command(server_id, Command::NONE);
        }
    }
}

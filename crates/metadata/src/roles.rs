//! Routes messages and ticks to the roles of one server.

use std::net::SocketAddr;

use framelog_protocol::ServerId;

use crate::api::RequestError;
use crate::client::Client;
use crate::context::Context;
use crate::founding::Founding;
use crate::host::{Destination, Output};
use crate::leader::Leader;
use crate::message::{Leadership, Message, Sender};
use crate::operation::{Operation, Step, Witness};
use crate::recovery::{Mandate, Recovery};
use crate::timing::{ELECTION_TIMEOUT_US, MAX_IDLE_US, RETRY_INTERVAL_US, TICK_US};
use crate::voter::Voter;

#[derive(Default)]
pub(crate) struct Roles {
    pub founding: Founding,
    pub client: Client,
    pub voter: Voter,
    pub leader: Option<Leader>,
    pub recovery: Recovery,
    pub operation: Option<Operation>,
    witness: Witness,
    next_tick_us: u64,
    /// When the server last had no reason to poll the voters.
    leader_known_us: u64,
}

fn explain_failure(context: &Context, has_leader: bool, recovery: &Recovery, voter: &Voter) -> RequestError {
    if context.is_own_disk_forgotten() {
        RequestError::DiskForgotten
    } else if context.get_identity().get_cluster_id().is_none() {
        RequestError::NotJoined
    } else {
        match recovery.list_missing_servers(context, voter) {
            _ if has_leader => RequestError::Timeout,
            server_ids if server_ids.is_empty() && context.members.len() == 0 => RequestError::MembersUnknown,
            server_ids if server_ids.is_empty() => RequestError::Timeout,
            server_ids => RequestError::NoLeader { missing_servers: server_ids.into_iter().collect() },
        }
    }
}

impl Roles {
    /// Returns the leader that serves requests, as far as this server has heard it itself.
    fn find_leader(&self, context: &Context) -> Option<Leadership> {
        let other = match (&self.leader, &self.voter.replica) {
            (Some(leader), _) => return leader.is_serving().then_some(leader.leadership),
            (None, Some(replica)) => replica.find_leader(context),
            (None, None) => self.client.find_leader(context),
        };
        other.filter(|leader| leader.server_id != context.config.server_id)
    }

    fn send_hint(&self, context: &mut Context, server_id: ServerId) {
        context.send_message(
            server_id,
            Message::Hint { view: context.get_view().clone(), leader: self.find_leader(context) },
        );
    }

    /// `source` is `None` for a message from this server itself.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        source: Option<SocketAddr>,
        sender: Sender,
        message: Message,
    ) {
        let sender_id = sender.server_id;
        self.witness.observe_server(context, sender_id);
        let identity = context.get_identity();
        let is_same_cluster = sender.cluster_id.is_some() && sender.cluster_id == identity.get_cluster_id();
        self.operation.iter_mut().for_each(|operation| operation.observe_server(sender_id, is_same_cluster));
        if context.is_own_disk_forgotten() {
            return;
        } else if is_same_cluster && identity.is_forgotten(sender_id, sender.disk_id) {
            let destination = source.map_or(Destination::Server(sender_id), Destination::Address);
            return context.send_when_synced(destination, Message::Forget(vec![(sender_id, sender.disk_id)]));
        }
        if is_same_cluster && matches!(message, Message::Greeting(_) | Message::FindLeader) {
            self.recovery.observe_searcher(sender_id);
        }
        match message {
            Message::Greeting(greeting) => {
                let source = source.expect("a greeting goes to an address");
                self.founding.handle_greeting(context, &mut self.voter, source, greeting);
                if sender.cluster_id.is_some() && sender.cluster_id == context.get_identity().get_cluster_id() {
                    self.client.request_members(context, sender_id);
                }
            }
            message if is_same_cluster => self.handle_member_message(context, sender, message),
            _ => {}
        }
        self.follow_replica(context);
    }

    fn handle_member_message(&mut self, context: &mut Context, sender: Sender, message: Message) {
        let sender_id = sender.server_id;
        self.leader.iter_mut().for_each(|leader| leader.size_probes.record_message(sender_id, &message));
        let service = self.leader.as_mut().filter(|leader| leader.is_serving()).zip(self.voter.replica.as_ref());
        match (message, service) {
            (Message::Report(report), Some((leader, replica))) => {
                if report.view_position.epoch > leader.leadership.epoch {
                    // The answer shows this leader that it is stale.
                    return context.send_message(sender_id, Message::FindLeader);
                }
                leader.handle_report(context, replica, sender, report);
            }
            (Message::Requests { has_reported_rooms, requests }, Some((leader, replica))) => {
                leader.handle_requests(context, replica, sender, has_reported_rooms, requests)
            }
            (Message::FindLeader | Message::Report(_) | Message::Requests { .. }, _) => {
                self.send_hint(context, sender_id)
            }
            (Message::Hint { view, leader }, _) => {
                context.observe_view(&view);
                if context.get_view().sweeps != view.sweeps && context.get_view().is_later_than(&view) {
                    // The sender may be in a group that a sweep has overlooked.
                    self.send_hint(context, sender_id);
                }
                let leader = leader.filter(|leader| leader.epoch <= context.get_view().position.epoch);
                leader.into_iter().for_each(|leader| self.client.handle_hint(context, sender_id, leader));
                self.client.request_members(context, sender_id);
            }
            (Message::ReportReply(reply), _) => self.client.handle_report_reply(context, reply),
            (Message::ReadMembers(version), _) => {
                context.send_message(sender_id, Message::Members(context.members.read_page(version)))
            }
            (Message::Members(page), _) => self.client.handle_member_page(context, sender_id, page),
            (Message::Responses { boot_id, results }, _) => {
                if boot_id == context.config.boot_id {
                    self.client.handle_results(context, sender_id, results);
                }
            }
            (Message::Raft(message), _) => self.voter.handle_raft_message(context, sender_id, message),
            (Message::Gap { run_id, indices }, _) => {
                let replica = self.voter.replica.as_mut().filter(|_| self.leader.is_some());
                replica.into_iter().for_each(|replica| replica.repeat_appends(context, run_id, indices.clone()));
            }
            (Message::Offer(position), _) => self.voter.handle_offer(context, sender_id, position),
            (Message::RequestChunks { transfer_id, first_index, indices }, _) => {
                self.voter.handle_chunk_request(context, sender_id, (transfer_id, first_index, &indices));
            }
            (Message::Chunk(chunk), _) => self.voter.handle_chunk(context, chunk),
            (Message::Inquiry, _) => {
                context.send_message(sender_id, Message::Status(self.voter.get_status(context, false)))
            }
            (Message::Prepare { epoch, forgotten_disks }, _) => {
                self.recovery.handle_prepare(context, &self.voter, sender_id, epoch, forgotten_disks);
            }
            (Message::Status(status), _) => self.recovery.handle_status(context, status),
            (Message::Forget(disks), _) => {
                context.forget_disks(disks.iter().copied());
                if !context.is_own_disk_forgotten() {
                    context.send_when_synced(Destination::Server(sender_id), Message::ForgetStored(disks));
                }
            }
            (Message::ForgetStored(disks), _) => {
                self.operation.iter_mut().for_each(|operation| operation.handle_confirmation(sender_id, &disks));
            }
            (Message::Probe { origin_id, server_ids }, _) => {
                let leader_id = self.find_leader(context).map(|leader| leader.server_id);
                self.witness.handle_probe(context, (origin_id, sender_id), server_ids, leader_id);
                // A server without a log notices the loss of its leader only seconds later.
                let has_leader = leader_id.is_some() && self.voter.replica.is_some();
                context.send_message(sender_id, Message::ProbeReply { view: context.get_view().clone(), has_leader });
            }
            (Message::ProbeReply { view, has_leader }, _) => {
                context.observe_view(&view);
                self.operation.iter_mut().for_each(|operation| operation.handle_probe_reply(sender_id, has_leader));
            }
            (Message::Objection { server_id, is_relayed }, _) => {
                self.operation.iter_mut().for_each(|operation| operation.observe_server(server_id, false));
                if !is_relayed {
                    self.witness.relay_liveness_report(context, server_id);
                }
            }
            (Message::SizeProbe { is_reply: false, padding }, _) => {
                context.send_message(sender_id, Message::SizeProbe { is_reply: true, padding })
            }
            (Message::SizeProbe { is_reply: true, .. }, _) => {}
            (Message::Greeting(_), _) => unreachable!("`handle_message` takes greetings"),
        }
    }

    /// Starts and ends the leader's service with the replica's leadership.
    pub fn follow_replica(&mut self, context: &mut Context) {
        self.voter.follow_view(context);
        let replica = self.voter.replica.as_mut();
        let leadership = replica.as_ref().and_then(|replica| replica.get_own_leadership(context));
        if self.leader.as_ref().map(|leader| leader.leadership) != leadership {
            self.leader = leadership.map(|leadership| Leader::new(context, leadership));
            replica.into_iter().for_each(|replica| replica.progress.clear());
        }
    }

    fn run_recovery(&mut self, context: &mut Context) {
        let (has_client_leader, own_id) = (self.client.find_leader(context).is_some(), context.config.server_id);
        let has_leader =
            self.voter.replica.as_ref().map_or(has_client_leader, |replica| replica.find_leader(context).is_some());
        let max_promise = self.leader.as_ref().map(Leader::get_max_promise);
        self.recovery.excluded_epoch = max_promise.max(context.get_competing_epoch()).unwrap_or_default();
        let has_excluded_server =
            self.leader.as_ref().is_some_and(|leader| self.recovery.excluded_epoch > leader.leadership.epoch);
        if has_leader && !has_excluded_server && !(self.leader.is_some() && self.voter.has_lost_commits()) {
            self.leader_known_us = context.now_us;
        }
        let is_involved = self.voter.replica.is_some() || context.get_view().configuration.has_voter_on(own_id);
        let may_coordinate = is_involved || self.recovery.has_mandate();
        // Other servers poll only to name the missing voters in the errors of their requests, or to judge a rival view.
        let should_poll =
            (may_coordinate || context.get_competing_epoch().is_some() || self.client.requests.has_deadline())
                && context.now_us >= self.leader_known_us + ELECTION_TIMEOUT_US;
        self.recovery.run_tick(context, &mut self.voter, should_poll, may_coordinate);
    }

    fn run_operation(&mut self, context: &mut Context) {
        let Some(operation) = &mut self.operation else { return };
        let is_recovered =
            self.client.find_leader(context).is_some() && !self.recovery.must_discard_logs(context.get_view());
        let result = match operation.run_tick(context, is_recovered) {
            Step::Wait => return,
            Step::FoundCluster => {
                self.founding.lost_server_ids.clone_from(&operation.server_ids);
                return self.founding.resolve_competing_records(context);
            }
            Step::SetMandate(mandate) => return self.recovery.set_mandate(mandate),
            Step::Fail => Err(operation.extend_error(explain_failure(context, false, &self.recovery, &self.voter))),
            Step::Finish(result) => result,
        };
        context.outputs.push(Output::Response { request_id: operation.request_id, result });
        self.operation = None;
        self.founding.lost_server_ids.clear();
        self.recovery.set_mandate(Mandate::None);
    }

    /// In a large cluster, whose servers may share few cores, one without a part in the group skips the ticks that have no work.
    pub fn get_tick_deadline_us(&self, context: &Context) -> u64 {
        let is_involved = self.voter.replica.is_some()
            || self.voter.has_task()
            || self.operation.is_some()
            || self.recovery.is_active()
            || context.get_competing_epoch().is_some()
            || context.get_view().configuration.has_voter_on(context.config.server_id);
        if is_involved || context.get_min_retry_interval_us() <= RETRY_INTERVAL_US {
            return self.next_tick_us;
        }
        let greeting_us = self.founding.get_deadline_us(context, self.client.find_leader(context).is_none());
        let deadline_us = greeting_us.min(self.client.get_deadline_us(context));
        deadline_us.clamp(self.next_tick_us, self.next_tick_us + MAX_IDLE_US)
    }

    pub fn poll(&mut self, context: &mut Context) {
        let has_ticked = context.now_us >= self.next_tick_us;
        let has_leader = self.client.find_leader(context).is_some();
        if has_ticked {
            // A pause counts as one tick.
            self.next_tick_us = (self.next_tick_us + TICK_US).max(context.now_us + TICK_US / 2);
            self.client.run_tick(context, |context| explain_failure(context, has_leader, &self.recovery, &self.voter));
            self.run_operation(context);
        }
        if context.is_own_disk_forgotten() {
            return self.leader = None;
        } else if has_ticked {
            let is_urgent = !has_leader || self.voter.replica.is_some();
            self.founding.run_tick(context, &mut self.voter, is_urgent);
        }
        if context.get_identity().get_cluster_id().is_none() {
            return;
        } else if has_ticked {
            self.voter.run_tick(context);
            self.run_recovery(context);
        }
        self.voter.write_checkpoint(context, has_ticked);
        self.follow_replica(context);
        self.client.poll(context, has_ticked);
        if let Some((leader, replica)) = self.leader.as_mut().zip(self.voter.replica.as_mut()) {
            leader.poll(context, replica, has_ticked);
            self.follow_replica(context);
        }
    }
}

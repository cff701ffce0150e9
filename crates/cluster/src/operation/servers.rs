//! Lists the servers with their capacity and reports, or passes a drain request to one of them.

use std::collections::BTreeMap;

use framelog_metadata::MemberState;
use framelog_protocol::{Member, ServerId};

use super::{Operation, Outcome, Round};
use crate::message::{Context, Reply, Request};
use crate::view::View;
use crate::{ApiResponse, NodeState, ServerList, ServerState, ServerSummary};

const REPLY_TIMEOUT_US: u64 = 500_000;

pub(crate) struct ServerQuery {
    request_id: u64,
    servers: BTreeMap<ServerId, ServerSummary>,
    /// The nodes to ask, in call order.
    targets: Vec<Member>,
    drain_request: Option<bool>,
}

impl ServerQuery {
    /// With `drain_request`, the response lists only that server.
    pub fn new(request_id: u64, context: &Context, view: &View, drain_request: Option<(ServerId, bool)>) -> Self {
        let is_selected = |server_id| drain_request.is_none_or(|(target_id, _)| target_id == server_id);
        let create_summary =
            |server_id, zone, state| ServerSummary { server_id, zone, state, nodes: Vec::new(), report: None };
        // A removed thread counts as handed over too, whatever becomes of its server.
        let has_handed_over = |server_id| view.get_server_entries(server_id).iter().all(|entry| entry.has_handed_over);
        let (mut servers, mut targets) = (BTreeMap::new(), Vec::new());
        for member in context.outbox.registry.iter_members().filter(|member| is_selected(member.server_id)) {
            let state = match member.state {
                MemberState::Running | MemberState::Down => ServerState::Down,
                MemberState::Lost => ServerState::Lost,
                MemberState::Left => ServerState::Drained,
                MemberState::Forgotten => ServerState::Forgotten,
            };
            servers.insert(member.server_id, create_summary(member.server_id, member.zone, state));
        }
        for entry in view.get_entries().iter().filter(|entry| is_selected(entry.member.id.node_id.server_id)) {
            let (server_id, zone) = (entry.member.id.node_id.server_id, entry.member.zone);
            let server = servers.entry(server_id).or_insert_with(|| create_summary(server_id, zone, ServerState::Down));
            server.state = match (entry.state, server.state) {
                (NodeState::Draining, _) | (NodeState::Alive, ServerState::Draining) => ServerState::Draining,
                (NodeState::Alive, _) => ServerState::Running,
                // Gossip has the end of a drain before the registry does.
                (NodeState::Down, ServerState::Down | ServerState::Lost) if has_handed_over(server_id) => {
                    ServerState::Drained
                }
                (NodeState::Down, state) => state,
            };
            targets.extend((entry.state != NodeState::Down).then_some(*entry.member));
        }
        Self { request_id, servers, targets, drain_request: drain_request.map(|(_, is_draining)| is_draining) }
    }
}

impl Operation for ServerQuery {
    fn poll(&mut self, round: &mut Round, context: &mut Context, _view: &View) -> Option<Outcome> {
        for &target in self.targets.iter().take(round.get_paced_call_count(context)).skip(round.calls.len()) {
            let drain_request = self.drain_request.map(|is_draining| (target.id.boot_id, is_draining));
            round.send_request(context, target, Request::DescribeNode { drain_request });
        }
        if round.calls.len() < self.targets.len() || !round.is_settled(context, REPLY_TIMEOUT_US) {
            return None;
        }
        for call in &round.calls {
            let Some(server) = self.servers.get_mut(&call.target.id.node_id.server_id) else { continue };
            if let Some(Reply::Node { capacity, server_report }) = &call.reply {
                server.nodes.push(Some(*capacity));
                server.report.get_or_insert_with(|| server_report.clone());
            } else {
                server.nodes.push(None);
            }
        }
        let servers = ServerList(std::mem::take(&mut self.servers).into_values().collect());
        Some(Outcome::Response { request_id: self.request_id, response: ApiResponse::Servers(servers) })
    }
}

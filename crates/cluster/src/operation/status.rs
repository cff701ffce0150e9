//! Collects the load of every running node for a status request.

use super::{Operation, Outcome, Round};
use crate::message::{Context, Reply, Request};
use crate::view::View;
use crate::{ApiResponse, ClusterStatus, NodeState};

const REPLY_TIMEOUT_US: u64 = 300_000;

pub(crate) struct StatusQuery {
    request_id: u64,
    status: ClusterStatus,
    /// The indices in `status.nodes` of the nodes to ask, in call order.
    node_indices: Vec<usize>,
}

impl StatusQuery {
    pub fn new(request_id: u64, status: ClusterStatus) -> Self {
        let node_indices = (0..status.nodes.len()).filter(|&index| status.nodes[index].state != NodeState::Down);
        Self { request_id, node_indices: node_indices.collect(), status }
    }
}

impl Operation for StatusQuery {
    fn poll(&mut self, round: &mut Round, context: &mut Context, _view: &View) -> Option<Outcome> {
        for &index in self.node_indices.iter().take(round.get_paced_call_count(context)).skip(round.calls.len()) {
            round.send_request(context, self.status.nodes[index].member, Request::GetLoad);
        }
        if round.calls.len() < self.node_indices.len() || !round.is_settled(context, REPLY_TIMEOUT_US) {
            return None;
        }
        for (call, &index) in round.calls.iter().zip(&self.node_indices) {
            if let Some(Reply::Load(load)) = call.reply {
                self.status.nodes[index].load = Some(load);
            }
        }
        let response = ApiResponse::Status(Box::new(self.status.clone()));
        Some(Outcome::Response { request_id: self.request_id, response })
    }
}

//! An operator's `server forget` or `recover`, which the server's part of the metadata group carries out.

use framelog_metadata::{RequestError, Response, ServerList};

use super::{Operation, Outcome, Round};
use crate::message::Context;
use crate::registry::RegistryCall;
use crate::view::View;
use crate::{ApiError, ApiResponse, OPERATOR_COMMAND_TIMEOUT_US, UnavailableReason};

pub(crate) struct OperatorCommand {
    pub request_id: u64,
    /// `None` once it is submitted.
    pub call: Option<RegistryCall>,
}

impl Operation for OperatorCommand {
    fn poll(&mut self, round: &mut Round, context: &mut Context, _: &View) -> Option<Outcome> {
        self.call.take().into_iter().for_each(|call| round.call_registry(context, call));
        let is_overdue = context.now_us >= round.started_us + OPERATOR_COMMAND_TIMEOUT_US;
        let response = match round.take_registry_result().or(is_overdue.then_some(Err(RequestError::Timeout)))? {
            Ok(Response::Forgotten { unconfirmed_servers }) => ApiResponse::Forgotten { unconfirmed_servers },
            Ok(_) => ApiResponse::Forgotten { unconfirmed_servers: ServerList::default() },
            Err(error @ RequestError::UnknownServer(_)) => ApiResponse::Error(ApiError::UnknownServer(error)),
            Err(error @ RequestError::ServerIsRunning(_)) => ApiResponse::Error(ApiError::ServerRunning(error)),
            Err(error) => ApiResponse::Error(UnavailableReason::from(error).into()),
        };
        Some(Outcome::Response { request_id: self.request_id, response })
    }
}

//! An operator's request to close results before the end of their retention.

use framelog_metadata::Request;

use super::room_page::PageDeadlines;
use super::{Operation, Outcome, Round};
use crate::ApiResponse;
use crate::message::Context;
use crate::view::View;

pub(crate) struct ExpiryRequest {
    request_id: u64,
    deadlines: PageDeadlines,
    /// `None` once it has been submitted.
    request: Option<Request>,
}

impl ExpiryRequest {
    pub fn new(now_us: u64, request_id: u64, min_age_s: u32) -> Self {
        Self { request_id, deadlines: PageDeadlines::new(now_us), request: Some(Request::ExpireResults { min_age_s }) }
    }
}

impl Operation for ExpiryRequest {
    fn poll(&mut self, round: &mut Round, context: &mut Context, _view: &View) -> Option<Outcome> {
        if let Some(request) = self.request.take() {
            round.ask_registry(context, request, self.deadlines.registry_us);
        }
        let result = self.deadlines.poll_registry(round, context)?;
        let response = result.map_or_else(ApiResponse::Error, |_| ApiResponse::ResultsExpired);
        Some(Outcome::Response { request_id: self.request_id, response })
    }
}

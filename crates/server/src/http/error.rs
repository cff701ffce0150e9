//! Error responses.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use framelog_cluster::{ApiError, UnavailableReason};
use framelog_metadata::RequestError;
use framelog_protocol::ControlError;

use crate::api::{ErrorDetail, ErrorResponse};

#[derive(Debug, thiserror::Error)]
#[error("{}", detail.message)]
pub(crate) struct HttpError {
    status: StatusCode,
    detail: ErrorDetail,
    retry_after_s: Option<u32>,
}

impl HttpError {
    pub fn new(status: StatusCode, code: &str, message: impl ToString) -> Self {
        let detail = ErrorDetail { code: code.to_owned(), message: message.to_string(), field: None };
        Self { status, detail, retry_after_s: None }
    }

    pub fn from_invalid_field(field: &str, message: impl ToString) -> Self {
        let mut error = Self::new(StatusCode::BAD_REQUEST, "invalid_request", message);
        error.detail.field = Some(field.to_owned());
        error
    }

    /// Returns whether the error says that the room has no result, and will have none.
    pub fn denies_result(&self) -> bool {
        [StatusCode::NOT_FOUND, StatusCode::GONE].contains(&self.status)
    }

    /// Returns whether the room may have ended, although the cluster cannot show that.
    pub fn may_hide_result(&self) -> bool {
        self.denies_result() || self.status == StatusCode::SERVICE_UNAVAILABLE
    }

    pub fn from_unavailable(code: &str, message: impl ToString, retry_after_s: u32) -> Self {
        Self { retry_after_s: Some(retry_after_s), ..Self::new(StatusCode::SERVICE_UNAVAILABLE, code, message) }
    }
}

impl From<ApiError> for HttpError {
    fn from(error: ApiError) -> Self {
        match &error {
            ApiError::InvalidRequest { field, message } => Self::from_invalid_field(field, message),
            ApiError::RoomNotFound => Self::new(StatusCode::NOT_FOUND, "room_not_found", error),
            ApiError::IdempotencyConflict => Self::new(StatusCode::CONFLICT, "idempotency_conflict", error),
            ApiError::RoomNotEnded => Self::new(StatusCode::CONFLICT, "room_not_ended", error),
            ApiError::RoomLost { .. } => Self::new(StatusCode::GONE, "room_lost", error),
            ApiError::RoomNotLost => Self::new(StatusCode::CONFLICT, "room_not_lost", error),
            ApiError::UnknownServer(_) => Self::new(StatusCode::NOT_FOUND, "unknown_server", error),
            ApiError::ServerRunning(_) => Self::new(StatusCode::CONFLICT, "server_running", error),
            ApiError::QuotaExceeded => {
                Self { retry_after_s: Some(1), ..Self::new(StatusCode::TOO_MANY_REQUESTS, "quota_exceeded", error) }
            }
            ApiError::Control(control_error) => {
                let code = match control_error {
                    ControlError::RateLimited => {
                        return Self {
                            retry_after_s: Some(1),
                            ..Self::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", error)
                        };
                    }
                    ControlError::UnknownSeat => return Self::from_invalid_field("generation", error),
                    ControlError::UnconfirmedFrame { .. } => return Self::from_invalid_field("frame", error),
                    ControlError::PauseLimit => "pause_limit",
                    ControlError::VerdictConflict => "verdict_conflict",
                    ControlError::FeatureDisabled(_) => "feature_disabled",
                    ControlError::RoomEnded => "room_ended",
                    ControlError::SeatOpen => "seat_open",
                    ControlError::SeatClosed => "seat_closed",
                    ControlError::TooManyBackfills => "too_many_backfills",
                    ControlError::CommandConflict => "idempotency_conflict",
                };
                Self::new(StatusCode::CONFLICT, code, error)
            }
            ApiError::Unavailable { reason, retry_after_s } => {
                let code = match reason {
                    UnavailableReason::AtCapacity | UnavailableReason::NotAcceptingRooms => "at_capacity",
                    UnavailableReason::TooFewServers
                    | UnavailableReason::UnusableServers
                    | UnavailableReason::Registry(RequestError::NotJoined) => "too_few_servers",
                    UnavailableReason::Timeout | UnavailableReason::PausedRoom { .. } => "timeout",
                    UnavailableReason::TooManyRequests => "too_many_requests",
                    UnavailableReason::DuplicateServerId => "duplicate_server_id",
                    UnavailableReason::UnreachableServer | UnavailableReason::Registry(_) => "unreachable_server",
                };
                Self::from_unavailable(code, reason, *retry_after_s)
            }
        }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(ErrorResponse { error: self.detail })).into_response();
        if let Some(retry_after_s) = self.retry_after_s {
            response.headers_mut().insert(header::RETRY_AFTER, retry_after_s.into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

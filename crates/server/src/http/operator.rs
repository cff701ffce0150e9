//! The handlers of `framelog server forget` and `framelog recover`.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, PathRejection};
use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_protocol::ServerId;

use super::ApiState;
use super::error::HttpError;
use super::request::{NoFields, decode_body};
use super::rooms::convert_to_error;
use crate::api::{ForgetResponse, RecoverRequest};

async fn run_command(state: &ApiState, request: ApiRequest) -> Response {
    match state.choose_thread().call_api(request).await {
        ApiResponse::Forgotten { unconfirmed_servers } => Json(ForgetResponse {
            unconfirmed_server_count: unconfirmed_servers.server_count,
            unconfirmed_server_ids: unconfirmed_servers.first_server_ids.iter().map(|id| id.0).collect(),
        })
        .into_response(),
        response => convert_to_error(response).into_response(),
    }
}

pub(super) async fn forget_server(
    State(state): State<Arc<ApiState>>,
    path: Result<Path<u32>, PathRejection>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, HttpError> {
    let Path(id) = path.map_err(|_| HttpError::from_invalid_field("server_id", "server_id must be a server's id"))?;
    let NoFields {} = decode_body(body)?;
    Ok(run_command(&state, ApiRequest::ForgetServer { server_id: ServerId(id) }).await)
}

pub(super) async fn recover_registry(
    State(state): State<Arc<ApiState>>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, HttpError> {
    let RecoverRequest { lost_server_ids, discard_logs: discards_logs } = decode_body(body)?;
    let lost_server_ids = lost_server_ids.into_iter().map(ServerId).collect();
    Ok(run_command(&state, ApiRequest::RecoverRegistry { lost_server_ids, discards_logs }).await)
}

//! The handlers for operators and autoscalers: the list of servers, drains and the capacity.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, PathRejection};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use framelog_cluster::{ApiRequest, ApiResponse, ServerList};
use framelog_protocol::ServerId;
use tokio::time::{Instant, sleep};

use super::ApiState;
use super::error::HttpError;
use super::request::{NoFields, decode_body};
use super::rooms::convert_to_error;
use crate::api::{CapacityResponse, DrainRequest, DrainResponse, ServerResponse, ServerState, ServersResponse};
use crate::problems::list_cluster_problems;

/// How long and how often a drain request checks that the drain has begun, so that the caller's next request sees it.
const DRAIN_START_TIMEOUT: Duration = Duration::from_secs(2);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

type ServerPath = Result<Path<String>, PathRejection>;

fn parse_server_id(path: ServerPath) -> Result<ServerId, HttpError> {
    let server_id = path.ok().and_then(|Path(text)| text.parse().ok()).map(ServerId);
    server_id.ok_or_else(|| HttpError::from_invalid_field("server_id", "server_id must be a server's numeric id"))
}

async fn request_servers(state: &ApiState, request: ApiRequest) -> Result<ServerList, HttpError> {
    if state.lifecycle.is_drained() {
        let message = "this server has drained and left the cluster, so it answers only for its own id";
        return Err(HttpError::from_unavailable("not_ready", message, 1));
    }
    match state.choose_thread().call_api(request).await {
        ApiResponse::Servers(servers) => Ok(servers),
        response => Err(convert_to_error(response)),
    }
}

fn find_server(servers: &ServerList, server_id: ServerId) -> Result<ServerResponse, HttpError> {
    let message = format!("the cluster has no server with the id {}", server_id.0);
    let server = servers.find_server(server_id).map(ServerResponse::from);
    server.ok_or_else(|| HttpError::new(StatusCode::NOT_FOUND, "server_not_found", message))
}

/// Returns the server as it was before it got the request.
async fn request_drain(state: &ApiState, server_id: ServerId, is_draining: bool) -> Result<ServerResponse, HttpError> {
    let servers = request_servers(state, ApiRequest::SetDrain { server_id, is_draining }).await?;
    let server = find_server(&servers, server_id)?;
    let has_answered = servers.0.iter().any(|server| server.report.is_some());
    match server.state {
        ServerState::Running | ServerState::Draining if !has_answered => {
            Err(HttpError::from_unavailable("timeout", format!("server {} did not answer", server_id.0), 1))
        }
        _ => Ok(server),
    }
}

fn build_conflict(code: &str, server: &ServerResponse, problem: impl std::fmt::Display) -> HttpError {
    HttpError::new(StatusCode::CONFLICT, code, format!("server {} {problem}", server.server_id))
}

pub(super) async fn describe_servers(state: &ApiState) -> Result<ServersResponse, HttpError> {
    let list = request_servers(state, ApiRequest::ListServers).await?;
    let servers = Vec::from_iter(list.0.iter().map(ServerResponse::from));
    Ok(ServersResponse { problems: list_cluster_problems(&servers, list.count_admissible_rooms()), servers })
}

pub(super) async fn list_servers(State(state): State<Arc<ApiState>>) -> Result<Json<ServersResponse>, HttpError> {
    describe_servers(&state).await.map(Json)
}

pub(super) async fn get_server(
    State(state): State<Arc<ApiState>>,
    path: ServerPath,
) -> Result<Json<ServerResponse>, HttpError> {
    let server_id = parse_server_id(path)?;
    if let Some(server) = state.lifecycle.describe_drained_server(server_id) {
        return Ok(Json(server));
    }
    find_server(&request_servers(&state, ApiRequest::ListServers).await?, server_id).map(Json)
}

pub(super) async fn get_capacity(State(state): State<Arc<ApiState>>) -> Result<Json<CapacityResponse>, HttpError> {
    Ok(Json(CapacityResponse::from(&request_servers(&state, ApiRequest::ListServers).await?)))
}

pub(super) async fn drain_server(
    State(state): State<Arc<ApiState>>,
    path: ServerPath,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<DrainResponse>, HttpError> {
    let (server_id, DrainRequest { dry_run, force }) = (parse_server_id(path)?, decode_body(body)?);
    if let Some(server) = state.lifecycle.describe_drained_server(server_id) {
        return Ok(Json(DrainResponse { server, admissible_rooms_after: None }));
    }
    let servers = request_servers(&state, ApiRequest::ListServers).await?;
    let mut server = find_server(&servers, server_id)?;
    let admissible_rooms_after = match (server.state, servers.check_removal(server_id)) {
        (ServerState::Running, Ok(room_count)) => Some(room_count),
        (ServerState::Running, Err(error)) if !force => {
            return Err(build_conflict(
                "server_needed",
                &server,
                format_args!("is needed: {error}; force overrides this"),
            ));
        }
        (ServerState::Running | ServerState::Draining | ServerState::Drained, _) => None,
        _ => {
            return Err(build_conflict(
                "server_not_running",
                &server,
                "is not running, so it cannot hand anything over",
            ));
        }
    };
    if !dry_run && server.state == ServerState::Running {
        let state = &state;
        let poll_server = |should_send_request| async move {
            match state.lifecycle.describe_drained_server(server_id) {
                Some(server) => Ok(server),
                None if should_send_request => request_drain(state, server_id, true).await,
                None => find_server(&request_servers(state, ApiRequest::ListServers).await?, server_id),
            }
        };
        server = wait_for_drain_start(server_id, poll_server).await?;
    }
    Ok(Json(DrainResponse { server, admissible_rooms_after }))
}

/// Calls `poll_server` until the server is no longer running. Its argument says whether to send the drain request.
async fn wait_for_drain_start<F: Future<Output = Result<ServerResponse, HttpError>>>(
    server_id: ServerId,
    mut poll_server: impl FnMut(bool) -> F,
) -> Result<ServerResponse, HttpError> {
    let (deadline, mut should_send_request) = (Instant::now() + DRAIN_START_TIMEOUT, true);
    let mut result = Ok(poll_server(should_send_request).await?);
    loop {
        sleep(DRAIN_POLL_INTERVAL).await;
        match result {
            Ok(server) if server.state != ServerState::Running => return Ok(server),
            Ok(_) => {}
            // The server has the request, and an idle one completes its drain and falls silent between two polls. A
            // further request could reach the run that an undrain has started.
            Err(_) => should_send_request = false,
        }
        if Instant::now() > deadline {
            let message = format!("server {} has not begun to drain", server_id.0);
            return Err(HttpError::from_unavailable("timeout", message, 1));
        }
        result = poll_server(should_send_request).await;
    }
}

pub(super) async fn undrain_server(
    State(state): State<Arc<ApiState>>,
    path: ServerPath,
    body: Result<Bytes, BytesRejection>,
) -> Result<(StatusCode, Json<ServerResponse>), HttpError> {
    let (server_id, NoFields {}) = (parse_server_id(path)?, decode_body(body)?);
    if let Some(server) = state.lifecycle.describe_drained_server(server_id) {
        state.lifecycle.request_drain(false);
        return Ok((StatusCode::ACCEPTED, Json(server)));
    }
    let server = request_drain(&state, server_id, false).await?;
    match server.state {
        ServerState::Draining if server.report.is_stopping => {
            Err(build_conflict("server_stopping", &server, "has got a signal, so it exits after its drain"))
        }
        ServerState::Running | ServerState::Draining => Ok((StatusCode::ACCEPTED, Json(server))),
        _ => Err(build_conflict(
            "server_not_running",
            &server,
            "has left the cluster; send this request to its own API, or start it",
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::ServerReport;

    /// Each poll gets the next of `states`, where `None` is a timeout. Returns the final state and each poll's argument.
    async fn run_polls(states: &[Option<ServerState>]) -> (Option<ServerState>, Vec<bool>) {
        let mut arguments = Vec::new();
        let build_server = |state| {
            let (zone, report) = (String::new(), ServerReport::default());
            ServerResponse { server_id: 4, zone, state, led_rooms: 0, followed_rooms: 0, report }
        };
        let poll_server = |should_send_request| {
            let state = states[arguments.len().min(states.len() - 1)];
            arguments.push(should_send_request);
            std::future::ready(state.map(build_server).ok_or_else(|| HttpError::from_unavailable("timeout", "", 1)))
        };
        (wait_for_drain_start(ServerId(4), poll_server).await.ok().map(|server| server.state), arguments)
    }

    #[tokio::test(start_paused = true)]
    async fn a_drain_succeeds_if_the_server_completes_it_between_two_polls() {
        let (running, drained) = (Some(ServerState::Running), Some(ServerState::Drained));
        assert_eq!(run_polls(&[running, None, drained]).await, (drained, vec![true, true, false]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_drain_fails_if_the_server_never_answers_or_keeps_running() {
        assert_eq!(run_polls(&[None]).await, (None, vec![true]));
        assert_eq!(run_polls(&[Some(ServerState::Running)]).await.0, None);
        assert_eq!(run_polls(&[Some(ServerState::Running), None]).await.0, None);
    }
}

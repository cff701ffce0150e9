//! The HTTP API: routes, authentication, and the endpoints for monitoring.

mod connections;
mod controls;
mod error;
mod pages;
mod request;
mod rooms;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use framelog_node::ReadinessError;
use subtle::ConstantTimeEq;

pub(crate) use self::connections::{MAX_CONNECTION_COUNT, serve_connections};
use self::error::HttpError;
use crate::Secret;
use crate::metrics::{DiskMetrics, HttpMetrics, ThreadSnapshot, encode_metrics};
use crate::thread_handle::ThreadHandle;

const MAX_BODY_BYTES: usize = 16 << 10;
const OPENAPI_DOCUMENT: &str = include_str!("../../openapi.json");

/// Who sent an authenticated request, for the log.
#[derive(Clone, Copy)]
struct Caller {
    address: SocketAddr,
    /// The position of its key in `--api-key`.
    api_key_index: usize,
}

struct ApiState {
    threads: Vec<ThreadHandle>,
    api_keys: Vec<Secret>,
    request_count: AtomicUsize,
    metrics: HttpMetrics,
    disk_metrics: DiskMetrics,
}

impl ApiState {
    /// Any node answers for the whole cluster, so the threads take turns.
    fn choose_thread(&self) -> &ThreadHandle {
        self.find_running_thread(self.request_count.fetch_add(1, Ordering::Relaxed) % self.threads.len())
    }

    /// Returns the first thread from `start_index` on that has not finished its drain, if there is one.
    fn find_running_thread(&self, start_index: usize) -> &ThreadHandle {
        let mut threads = self.threads[start_index..].iter().chain(&self.threads);
        threads.find(|thread| !thread.has_ended()).unwrap_or(&self.threads[start_index])
    }

    /// Returns an element for each thread, which is `None` if the thread has finished its drain.
    async fn collect_snapshots(&self) -> Result<Vec<Option<ThreadSnapshot>>, HttpError> {
        let mut snapshots = Vec::new();
        for (thread_index, thread) in self.threads.iter().enumerate() {
            snapshots.push(request_snapshot(thread_index, thread).await?);
        }
        Ok(snapshots)
    }

    async fn check_readiness(&self) -> Result<(), HttpError> {
        let snapshots = self.collect_snapshots().await?;
        if let Some(blocker) = snapshots.iter().flatten().find_map(|snapshot| snapshot.drain_blocker) {
            return Err(HttpError::from_unavailable("not_ready", blocker, 1));
        }
        let readiness = snapshots
            .into_iter()
            .try_for_each(|snapshot| snapshot.map_or(Err(ReadinessError::Draining), |snapshot| snapshot.readiness));
        readiness.map_err(|error| HttpError::from_unavailable("not_ready", error.to_string(), 1))
    }
}

async fn request_snapshot(thread_index: usize, thread: &ThreadHandle) -> Result<Option<ThreadSnapshot>, HttpError> {
    let snapshot = thread.take_snapshot().await;
    if snapshot.is_none() && !thread.has_ended() {
        let cause = if thread.is_restoring() { "is still reading its WAL and archive" } else { "does not respond" };
        return Err(HttpError::from_unavailable(
            "timeout",
            format!("the event loop of thread {thread_index} {cause}"),
            1,
        ));
    }
    Ok(snapshot)
}

pub(crate) fn build_router(threads: Vec<ThreadHandle>, api_keys: Vec<Secret>, disk_metrics: DiskMetrics) -> Router {
    let state = Arc::new(ApiState {
        threads,
        api_keys,
        request_count: AtomicUsize::new(0),
        metrics: HttpMetrics::default(),
        disk_metrics,
    });
    Router::new()
        .route("/v1/rooms", post(rooms::create_room).get(pages::list_rooms))
        .route("/v1/rooms/{room_id}", get(rooms::inspect_room))
        .route("/v1/rooms/{room_id}/end", post(rooms::end_room))
        .route("/v1/rooms/{room_id}/spectator-tokens", post(rooms::create_spectator_token))
        .route("/v1/rooms/{room_id}/commands", post(controls::send_command))
        .route("/v1/rooms/{room_id}/seats/{seat}/kick", post(controls::kick_seat))
        .route("/v1/rooms/{room_id}/seats/{seat}/tokens", post(controls::create_seat_token))
        .route("/v1/rooms/{room_id}/result", get(rooms::get_result))
        .route("/v1/rooms/{room_id}/replay", get(rooms::download_replay))
        .route("/v1/rooms/{room_id}/partial-replay", get(rooms::download_partial_replay))
        .route("/v1/results/read", post(pages::read_results).layer(DefaultBodyLimit::max(pages::MAX_FEED_BODY_BYTES)))
        .route("/v1/status", get(rooms::get_status))
        .route_layer(middleware::from_fn(request::refuse_unused_parameters))
        .route_layer(middleware::from_fn_with_state(state.clone(), authenticate_and_count))
        .route("/healthz", get(check_health))
        .route("/readyz", get(check_readiness))
        .route("/metrics", get(get_metrics))
        .route("/openapi.json", get(async || ([(header::CONTENT_TYPE, "application/json")], OPENAPI_DOCUMENT)))
        .fallback(async || HttpError::new(StatusCode::NOT_FOUND, "unknown_path", "no such path; see /openapi.json"))
        .method_not_allowed_fallback(async || {
            HttpError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "method_not_allowed",
                "wrong method for this path; see /openapi.json",
            )
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(state)
}

async fn authenticate_and_count(
    State(state): State<Arc<ApiState>>,
    Extension(address): Extension<SocketAddr>,
    mut request: Request,
    next: Next,
) -> Response {
    let credentials =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.as_bytes().split_at_checked(7));
    let api_key_index =
        credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case(b"bearer ")).and_then(|(_, key)| {
            state.api_keys.iter().position(|known| known.get_text().as_bytes().ct_eq(key.trim_ascii()).into())
        });
    let response = if let Some(api_key_index) = api_key_index {
        request.extensions_mut().insert(Caller { address, api_key_index });
        next.run(request).await
    } else {
        let message = "the Authorization header must be `Bearer` followed by the server's API key";
        HttpError::new(StatusCode::UNAUTHORIZED, "unauthorized", message).into_response()
    };
    state.metrics.count_response(response.status().as_u16());
    response
}

async fn check_health(State(state): State<Arc<ApiState>>) -> Result<&'static str, HttpError> {
    // A restart would only begin the restoration again.
    for (thread_index, thread) in state.threads.iter().enumerate().filter(|(_, thread)| !thread.is_restoring()) {
        request_snapshot(thread_index, thread).await?;
    }
    Ok("ok\n")
}

async fn check_readiness(State(state): State<Arc<ApiState>>) -> Result<&'static str, HttpError> {
    state.check_readiness().await.map(|()| "ready\n")
}

async fn get_metrics(State(state): State<Arc<ApiState>>) -> Result<impl IntoResponse, HttpError> {
    let text = encode_metrics(state.collect_snapshots().await?, &state.metrics, &state.disk_metrics);
    Ok(([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

#[cfg(test)]
mod tests {
    use framelog_cluster::ApiRequest;

    use super::*;
    use crate::thread_handle::Command;

    #[tokio::test]
    async fn a_drained_thread_fails_only_readiness_and_gets_no_requests() {
        let [(drained_thread, drained_commands), (thread, mut commands)] =
            [(); 2].map(|()| ThreadHandle::create_channel().unwrap());
        drop(drained_commands);
        let state = Arc::new(ApiState {
            threads: vec![drained_thread, thread],
            api_keys: Vec::new(),
            request_count: AtomicUsize::new(0),
            metrics: HttpMetrics::default(),
            disk_metrics: DiskMetrics::default(),
        });
        assert!(check_health(State(state.clone())).await.is_err(), "thread 1 is stuck");
        let event_loop = tokio::spawn(async move {
            let mut request_count = 0;
            while let Some(command) = commands.recv().await {
                match command {
                    Command::TakeSnapshot(sender) => {
                        let (node, event_loop, wal) = Default::default();
                        _ = sender.send(ThreadSnapshot {
                            readiness: Ok(()),
                            is_overloaded: false,
                            drain_blocker: None,
                            node,
                            event_loop,
                            wal,
                        });
                    }
                    _ => request_count += 1,
                }
            }
            request_count
        });
        assert!(check_health(State(state.clone())).await.is_ok());
        assert!(check_readiness(State(state.clone())).await.is_err());
        let text = encode_metrics(state.collect_snapshots().await.ok().unwrap(), &state.metrics, &state.disk_metrics);
        assert!(text.contains("framelog_ready{thread=\"1\"}") && !text.contains("thread=\"0\""), "{text}");
        for _ in 0..2 {
            state.choose_thread().call_api(ApiRequest::GetStatus).await;
        }
        drop(state);
        assert_eq!(event_loop.await.unwrap(), 2);
    }
}

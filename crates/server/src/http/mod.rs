//! The HTTP API: routes, authentication, and the endpoints for monitoring.

mod access;
mod archived;
mod connections;
mod controls;
mod error;
mod namespaces;
mod openapi;
mod operator;
mod pages;
mod request;
mod rooms;
mod routes;
mod segments;
mod servers;
mod supervision;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware;
use axum::response::IntoResponse;
use axum::routing::get;
use framelog_node::ReadinessError;

pub(crate) use self::connections::{MAX_CONNECTION_COUNT, serve_connections};
use self::error::HttpError;
use crate::api_keys::Scope;
use crate::bucket::Bucket;
use crate::credentials::CredentialStore;
use crate::lifecycle::Lifecycle;
use crate::metrics::{DiskMetrics, HttpMetrics, ThreadSnapshot, encode_metrics};
use crate::thread_handle::ThreadHandle;

const MAX_BODY_BYTES: usize = 16 << 10;

struct ApiState {
    threads: Vec<ThreadHandle>,
    credentials: Arc<CredentialStore>,
    request_count: AtomicUsize,
    metrics: HttpMetrics,
    disk_metrics: DiskMetrics,
    lifecycle: Arc<Lifecycle>,
    bucket: Option<Bucket>,
    segments: segments::SegmentService,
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

pub(crate) fn build_router(
    threads: Vec<ThreadHandle>,
    credentials: Arc<CredentialStore>,
    disk_metrics: DiskMetrics,
    lifecycle: Arc<Lifecycle>,
    bucket: Option<Bucket>,
) -> Router {
    let state = Arc::new(ApiState {
        threads,
        credentials,
        request_count: AtomicUsize::new(0),
        metrics: HttpMetrics::default(),
        disk_metrics,
        lifecycle,
        bucket,
        segments: Default::default(),
    });
    let mut api = openapi::Endpoints::new();
    routes::add_feed_endpoint(&mut api);
    api.map_router(|router| router.route_layer(DefaultBodyLimit::max(pages::MAX_FEED_BODY_BYTES)));
    routes::add_room_endpoints(&mut api);
    routes::add_operator_endpoints(&mut api);
    api.map_router(|router| {
        router
            .route_layer(middleware::from_fn(request::refuse_unused_parameters))
            .route_layer(middleware::from_fn_with_state(state.clone(), access::authorize_request))
    });
    routes::add_segment_endpoint(&mut api);
    routes::add_monitoring_endpoints(&mut api);
    let (router, document) = api.finish();
    let document = ([(header::CONTENT_TYPE, "application/json")], axum::body::Bytes::from(document));
    router
        .route("/openapi.json", get(document))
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

async fn get_metrics(State(state): State<Arc<ApiState>>, headers: HeaderMap) -> Result<impl IntoResponse, HttpError> {
    let credentials = state.credentials.get_current();
    // An API with TLS has no proxy in front of it that could keep this path private.
    if credentials.api_certificate.is_some() {
        access::check_scope(access::find_api_key(&credentials, &headers)?, Scope::Monitor)?;
    }
    let text =
        encode_metrics(state.collect_snapshots().await?, &state.metrics, &state.disk_metrics, &state.credentials);
    Ok(([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text))
}

#[cfg(test)]
mod tests {
    use framelog_cluster::ApiRequest;

    use super::*;
    use crate::credentials::create_test_store;
    use crate::thread_handle::Command;

    #[tokio::test]
    async fn a_drained_thread_fails_only_readiness_and_gets_no_requests() {
        let [(drained_thread, drained_commands), (thread, mut commands)] =
            [(); 2].map(|()| ThreadHandle::create_channel().unwrap());
        drop(drained_commands);
        let state = Arc::new(ApiState {
            threads: vec![drained_thread, thread],
            credentials: Arc::new(create_test_store()),
            request_count: AtomicUsize::new(0),
            metrics: HttpMetrics::default(),
            disk_metrics: DiskMetrics::default(),
            lifecycle: Arc::new(Lifecycle::new(framelog_protocol::ServerId(1), Default::default())),
            bucket: None,
            segments: Default::default(),
        });
        assert!(check_health(State(state.clone())).await.is_err(), "thread 1 is stuck");
        let event_loop = tokio::spawn(async move {
            let mut request_count = 0;
            while let Some(command) = commands.recv().await {
                match command {
                    Command::TakeSnapshot(sender) => {
                        let (node, event_loop, wal) = Default::default();
                        _ = sender.send(ThreadSnapshot {
                            registry: None,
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
        let text = encode_metrics(
            state.collect_snapshots().await.ok().unwrap(),
            &state.metrics,
            &state.disk_metrics,
            &state.credentials,
        );
        assert!(text.contains("framelog_ready{thread=\"1\"}") && !text.contains("thread=\"0\""), "{text}");
        for _ in 0..2 {
            state.choose_thread().call_api(ApiRequest::GetStatus).await;
        }
        drop(state);
        assert_eq!(event_loop.await.unwrap(), 2);
    }
}

//! The page's files and the `/demo` endpoints.

use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::{Path, Request, State};
use axum::http::header::{HOST, ORIGIN};
use axum::http::{Method, StatusCode};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use framelog_runner::ApiClient;
use framelog_server::api::CreateRoomRequest;
use serde_json::{Value, json};
use tower_http::services::ServeDir;

use crate::{SERVER_COUNT, SharedPlayground, bots};

const SEAT_COUNT: usize = 4;
const TICK_HZ: u32 = 60;

pub(crate) fn build_router(playground: SharedPlayground, site_directory: PathBuf) -> Router {
    Router::new()
        .route("/demo/servers", get(list_servers))
        .route("/demo/servers/{index}/kill", post(kill_server))
        .route("/demo/matches", post(create_match))
        .route("/demo/matches/{room_id}/bot-hashes", get(list_bot_hashes))
        .fallback_service(ServeDir::new(site_directory))
        .layer(from_fn(refuse_other_sites))
        .with_state(playground)
}

/// Keeps other web sites in the user's browser away from the endpoints, including one whose name resolves to loopback.
async fn refuse_other_sites(request: Request, next: Next) -> Response {
    let [host, origin] = [HOST, ORIGIN].map(|name| request.headers().get(name).and_then(|value| value.to_str().ok()));
    let is_loopback = matches!(host.and_then(|host| host.split(':').next()), Some("127.0.0.1" | "localhost"));
    let is_same_origin = origin.and_then(|origin| origin.strip_prefix("http://")) == host;
    if is_loopback && (is_same_origin || request.method() == Method::GET) {
        next.run(request).await
    } else {
        (StatusCode::FORBIDDEN, "only the demo page may call this").into_response()
    }
}

async fn list_servers(State(playground): State<SharedPlayground>) -> Json<Vec<Value>> {
    let cluster = &playground.lock().cluster;
    let describe_server = |index| {
        json!({
            "clientAddress": cluster.get_client_addresses(index)[0],
            "gatewayUrl": format!("http://{}", cluster.get_gateway_address(index)),
            "isRunning": cluster.is_running(index),
        })
    };
    Json((0..SERVER_COUNT).map(describe_server).collect())
}

async fn kill_server(State(playground): State<SharedPlayground>, Path(index): Path<usize>) -> StatusCode {
    if index >= SERVER_COUNT {
        return StatusCode::NOT_FOUND;
    }
    playground.lock().kill_server(index);
    StatusCode::NO_CONTENT
}

async fn create_match(State(playground): State<SharedPlayground>) -> Result<Json<Value>, (StatusCode, String)> {
    let build_error = |message: String| (StatusCode::SERVICE_UNAVAILABLE, message);
    let (api_client, frame_limit) = {
        let playground = playground.lock();
        let cluster = &playground.cluster;
        let index = (0..SERVER_COUNT).find(|index| cluster.is_running(*index));
        let address = cluster.get_api_address(index.ok_or_else(|| build_error("all servers are down".into()))?);
        (ApiClient::new(address, cluster.get_api_key()), playground.match_duration_s * TICK_HZ)
    };
    let request = CreateRoomRequest {
        seat_count: SEAT_COUNT,
        tick_hz: TICK_HZ,
        input_bytes: 1,
        join_timeout_ms: None,
        max_wait_ms: None,
        frame_limit: Some(frame_limit),
        seat_groups: Vec::new(),
        ..Default::default()
    };
    let room = tokio::task::spawn_blocking(move || api_client.create_room(&request, None)).await;
    let room = room.expect("the API client does not panic").map_err(|error| build_error(error.to_string()))?;
    for token in &room.tokens[1..] {
        // A bot must not keep the cluster alive past the end of the demo, so its reference is weak.
        let (token, room_id, playground) = (token.clone(), room.room_id.clone(), Arc::downgrade(&playground.0));
        std::thread::spawn(move || match (bots::play_match(&token), playground.upgrade()) {
            (Ok(hash), Some(shared)) => {
                SharedPlayground(shared).lock().bot_hashes.entry(room_id).or_default().extend(hash)
            }
            (Ok(_), None) => {}
            (Err(error), _) => eprintln!("a bot could not join: {error:#}"),
        });
    }
    Ok(Json(json!({ "roomId": room.room_id, "token": room.tokens[0], "frameLimit": frame_limit })))
}

async fn list_bot_hashes(State(playground): State<SharedPlayground>, Path(room_id): Path<String>) -> Json<Vec<String>> {
    Json(playground.lock().bot_hashes.get(&room_id).into_iter().flatten().map(|hash| format!("{hash:016x}")).collect())
}

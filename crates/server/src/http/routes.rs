//! The endpoints of the API, each with its handler and its entry in the OpenAPI document.

use axum::http::Method;

use super::openapi::Endpoints;
use super::{
    check_health, check_readiness, controls, get_metrics, operator, pages, rooms, segments, servers, supervision,
};
use crate::api::*;

const GET: Method = Method::GET;
const POST: Method = Method::POST;
const BINARY: &str = "application/octet-stream";

pub(super) fn add_feed_endpoint(api: &mut Endpoints) {
    api.add(POST, "/v1/results/read", pages::read_results, "Read a page of the feed of ended and lost rooms")
        .with_body::<ReadResultsRequest>()
        .with_response::<ReadResultsResponse>(200);
}

pub(super) fn add_room_endpoints(api: &mut Endpoints) {
    api.add(POST, "/v1/rooms", rooms::create_room, "Create a room, and get one token for each seat")
        .with_idempotency_key()
        .with_body::<CreateRoomRequest>()
        .with_response::<CreateRoomResponse>(201)
        .with_errors([409, 429]);
    api.add(GET, "/v1/rooms", pages::list_rooms, "List a page of rooms, ordered by id")
        .with_query::<ListRoomsRequest>()
        .with_response::<ListRoomsResponse>(200);
    api.add(GET, "/v1/rooms/{room_id}", rooms::inspect_room, "Get a room's committed state")
        .with_response::<RoomResponse>(200);
    api.add(POST, "/v1/rooms/{room_id}/end", rooms::end_room, "End a room; ending an ended room succeeds")
        .with_response::<RoomResponse>(200);
    api.add(POST, "/v1/rooms/{room_id}/spectator-tokens", rooms::create_spectator_token, "Get a token for watching")
        .with_body::<SpectatorTokenRequest>()
        .with_response::<SpectatorTokenResponse>(201);
    api.add(POST, "/v1/rooms/{room_id}/commands", controls::send_command, "Add up to 512 bytes to the next frame")
        .with_idempotency_key()
        .with_body::<CommandRequest>()
        .with_response::<CommandResponse>(201)
        .with_errors([409, 429]);
    api.add(POST, "/v1/rooms/{room_id}/seats/{seat}/kick", controls::kick_seat, "Close the seats of a seat's token")
        .with_body::<KickRequest>()
        .with_response::<RoomResponse>(200)
        .with_errors([409]);
    api.add(POST, "/v1/rooms/{room_id}/seats/{seat}/tokens", controls::create_seat_token, "Get a token, or backfill")
        .with_body::<SeatTokenRequest>()
        .with_response::<SeatTokenResponse>(201)
        .with_errors([409]);
    api.add(POST, "/v1/rooms/{room_id}/pause", supervision::pause_room, "Stop the frames and the seats' expiry")
        .with_response::<RoomResponse>(200)
        .with_errors([409]);
    api.add(POST, "/v1/rooms/{room_id}/resume", supervision::resume_room, "Continue a paused room")
        .with_response::<RoomResponse>(200)
        .with_errors([409]);
    api.add(
        POST,
        "/v1/rooms/{room_id}/referee-tokens",
        supervision::create_referee_token,
        "Make a room await a verdict",
    )
    .with_response::<RefereeTokenResponse>(201)
    .with_errors([409]);
    api.add(POST, supervision::VERDICT_ROUTE, supervision::record_verdict, "End a room with the deciding outcome")
        .with_body::<VerdictRequest>()
        .with_response::<OutcomeResponse>(200)
        .with_errors([409]);
    api.add(GET, "/v1/rooms/{room_id}/result", rooms::get_result, "Get an ended room's result")
        .with_response::<ResultResponse>(200)
        .with_errors([409]);
    api.add(GET, "/v1/rooms/{room_id}/timeline", rooms::get_timeline, "Get a room's events and its seats' quality")
        .with_response::<TimelineResponse>(200);
    api.add(GET, "/v1/rooms/{room_id}/replay", rooms::download_replay, "Download an ended room's replay file")
        .with_media_type(BINARY)
        .with_errors([409]);
    api.add(GET, "/v1/rooms/{room_id}/partial-replay", rooms::download_partial_replay, "Download a lost room's frames")
        .with_media_type(BINARY)
        .with_errors([409]);
}

pub(super) fn add_operator_endpoints(api: &mut Endpoints) {
    api.add(GET, "/v1/status", rooms::get_status, "List the cluster's nodes and their load")
        .with_response::<StatusResponse>(200);
    api.add(GET, "/v1/capacity", servers::get_capacity, "Get what the cluster can admit or do without")
        .with_response::<CapacityResponse>(200);
    api.add(GET, "/v1/servers", servers::list_servers, "List the servers and their problems")
        .with_response::<ServersResponse>(200);
    api.add(GET, "/v1/servers/{server_id}", servers::get_server, "Get one server").with_response::<ServerResponse>(200);
    api.add(POST, "/v1/servers/{server_id}/drain", servers::drain_server, "Drain a server")
        .with_body::<DrainRequest>()
        .with_response::<DrainResponse>(200)
        .with_errors([409]);
    api.add(POST, "/v1/servers/{server_id}/undrain", servers::undrain_server, "Return a server to service")
        .with_response::<ServerResponse>(202)
        .with_errors([409]);
    api.add(POST, "/v1/servers/{server_id}/forget", operator::forget_server, "Declare a server's disk destroyed")
        .with_response::<ForgetResponse>(200)
        .with_errors([409]);
    api.add(POST, "/v1/registry/recover", operator::recover_registry, "Forget lost servers, and wait for a leader")
        .with_body::<RecoverRequest>()
        .with_response::<ForgetResponse>(200)
        .with_errors([409]);
    api.add(
        POST,
        "/v1/results/expire",
        pages::expire_results,
        "Delete results and replays before their retention ends",
    )
    .with_body::<ExpireResultsRequest>()
    .with_response::<ExpireResultsRequest>(200);
}

pub(super) fn add_segment_endpoint(api: &mut Endpoints) {
    let path = "/segments/{room_id}/{delay_ms}/{token}/{index}";
    api.add(
        GET,
        path,
        segments::download_segment,
        "Download a segment; the path is a spectator token's `segment_path`",
    )
    .with_media_type(BINARY);
}

pub(super) fn add_monitoring_endpoints(api: &mut Endpoints) {
    api.add(GET, "/healthz", check_health, "Check that every event loop responds").with_media_type("text/plain");
    api.add(GET, "/readyz", check_readiness, "Check that the server can create rooms, and has its copies")
        .with_media_type("text/plain");
    api.add(GET, "/metrics", get_metrics, "Get Prometheus metrics; with TLS, that needs the scope monitor")
        .with_media_type("application/openmetrics-text");
}

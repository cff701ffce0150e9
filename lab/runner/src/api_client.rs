//! A blocking client of the room API.

use std::net::SocketAddr;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use framelog_protocol::RoomId;
use framelog_server::api::{
    CommandRequest, CommandResponse, CreateRoomRequest, CreateRoomResponse, ErrorDetail, ErrorResponse, KickRequest,
    ListRoomsRequest, ListRoomsResponse, ReadResultsRequest, ReadResultsResponse, RoomResponse, SeatTokenRequest,
    SeatTokenResponse, SpectatorTokenRequest, SpectatorTokenResponse, StatusResponse,
};
use serde::de::DeserializeOwned;
use ureq::http::Response;
use ureq::{Agent, Body};

/// A server answers every request within 4 s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum ApiCallError {
    #[error("the API request failed: {0}")]
    Transport(#[from] ureq::Error),
    #[error("the API answered with status {status}: {}", detail.message)]
    Refused { status: u16, detail: ErrorDetail, retry_after_s: Option<u32> },
}

/// The room API of one server. Clones share their connections.
#[derive(Clone)]
pub struct ApiClient {
    agent: Agent,
    base_url: String,
    authorization: String,
}

impl ApiClient {
    pub fn new(address: SocketAddr, api_key: &str) -> Self {
        Self::with_timeout(address, api_key, Some(REQUEST_TIMEOUT))
    }

    /// With a `timeout`, `ureq` starts a thread for each request, which limits a process to a few thousand a second.
    pub fn with_timeout(address: SocketAddr, api_key: &str, timeout: Option<Duration>) -> Self {
        let config = Agent::config_builder()
            .timeout_global(timeout)
            .http_status_as_error(false)
            .proxy(None)
            .input_buffer_size(16 << 10)
            .output_buffer_size(16 << 10)
            .build();
        Self { agent: config.into(), base_url: format!("http://{address}"), authorization: format!("Bearer {api_key}") }
    }

    pub fn get_base_url(&self) -> &str {
        &self.base_url
    }

    pub fn create_room(
        &self,
        request: &CreateRoomRequest,
        idempotency_key: Option<&str>,
    ) -> Result<CreateRoomResponse, ApiCallError> {
        let mut builder = self.build_post("/v1/rooms");
        if let Some(key) = idempotency_key {
            builder = builder.header("Idempotency-Key", key);
        }
        parse_response(builder.send_json(request)?)
    }

    pub fn create_spectator_token(&self, room_id: RoomId, delay_ms: u32) -> Result<String, ApiCallError> {
        let builder = self.build_post(&format!("/v1/rooms/{room_id}/spectator-tokens"));
        let response: SpectatorTokenResponse = parse_response(builder.send_json(SpectatorTokenRequest { delay_ms })?)?;
        Ok(response.token)
    }

    /// Returns the frame that carries the command.
    pub fn send_command(&self, room_id: RoomId, payload: &[u8], idempotency_key: &str) -> Result<u32, ApiCallError> {
        let builder =
            self.build_post(&format!("/v1/rooms/{room_id}/commands")).header("Idempotency-Key", idempotency_key);
        let request = CommandRequest { payload: None, payload_base64: Some(STANDARD.encode(payload)) };
        Ok(parse_response::<CommandResponse>(builder.send_json(request)?)?.frame)
    }

    pub fn kick_seat(
        &self,
        room_id: RoomId,
        seat: usize,
        generation: Option<u8>,
    ) -> Result<RoomResponse, ApiCallError> {
        parse_response(
            self.build_post(&format!("/v1/rooms/{room_id}/seats/{seat}/kick")).send_json(KickRequest { generation })?,
        )
    }

    pub fn create_seat_token(
        &self,
        room_id: RoomId,
        seat: usize,
        backfill: bool,
    ) -> Result<SeatTokenResponse, ApiCallError> {
        parse_response(
            self.build_post(&format!("/v1/rooms/{room_id}/seats/{seat}/tokens"))
                .send_json(SeatTokenRequest { backfill, players: Vec::new() })?,
        )
    }

    pub fn inspect_room(&self, room_id: &str) -> Result<RoomResponse, ApiCallError> {
        self.fetch_json(&format!("/v1/rooms/{room_id}"))
    }

    pub fn end_room(&self, room_id: &str) -> Result<RoomResponse, ApiCallError> {
        parse_response(self.build_post(&format!("/v1/rooms/{room_id}/end")).send_empty()?)
    }

    pub fn download_replay(&self, room_id: &str) -> Result<Vec<u8>, ApiCallError> {
        Ok(self.fetch_body(&format!("/v1/rooms/{room_id}/replay"))?.read_to_vec()?)
    }

    pub fn download_partial_replay(&self, room_id: &str) -> Result<Vec<u8>, ApiCallError> {
        Ok(self.fetch_body(&format!("/v1/rooms/{room_id}/partial-replay"))?.read_to_vec()?)
    }

    pub fn list_rooms(&self, request: &ListRoomsRequest) -> Result<ListRoomsResponse, ApiCallError> {
        let query = serde_urlencoded::to_string(request).expect("the request has only scalar fields");
        self.fetch_json(&format!("/v1/rooms?{query}"))
    }

    pub fn read_results(&self, request: &ReadResultsRequest) -> Result<ReadResultsResponse, ApiCallError> {
        parse_response(self.build_post("/v1/results/read").send_json(request)?)
    }

    pub fn fetch_status(&self) -> Result<StatusResponse, ApiCallError> {
        self.fetch_json("/v1/status")
    }

    /// Returns whether the server reports that it can create rooms.
    pub fn is_ready(&self) -> bool {
        self.agent.get(format!("{}/readyz", self.base_url)).call().is_ok_and(|response| response.status().is_success())
    }

    /// Returns the server's metrics in the Prometheus text format.
    pub fn fetch_metrics(&self) -> Result<String, ApiCallError> {
        Ok(self.agent.get(format!("{}/metrics", self.base_url)).call()?.body_mut().read_to_string()?)
    }

    pub fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ApiCallError> {
        Ok(self.fetch_body(path)?.read_json()?)
    }

    fn fetch_body(&self, path: &str) -> Result<Body, ApiCallError> {
        let builder = self.agent.get(format!("{}{path}", self.base_url));
        check_status(builder.header("Authorization", &self.authorization).call()?)
    }

    fn build_post(&self, path: &str) -> ureq::RequestBuilder<ureq::typestate::WithBody> {
        self.agent.post(format!("{}{path}", self.base_url)).header("Authorization", &self.authorization)
    }
}

fn parse_response<T: DeserializeOwned>(response: Response<Body>) -> Result<T, ApiCallError> {
    Ok(check_status(response)?.read_json()?)
}

fn check_status(mut response: Response<Body>) -> Result<Body, ApiCallError> {
    if response.status().is_success() {
        return Ok(response.into_body());
    }
    let retry_after_s = response.headers().get("Retry-After").and_then(|value| value.to_str().ok()?.parse().ok());
    let detail = response.body_mut().read_json::<ErrorResponse>()?.error;
    Err(ApiCallError::Refused { status: response.status().as_u16(), detail, retry_after_s })
}

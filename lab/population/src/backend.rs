//! What a game's backend does to one live room: it sends commands, kicks a player and backfills the seat.

use framelog_cluster::{ApiError, ApiRequest, ApiResponse};
use framelog_protocol::{ControlError, MAX_COMMAND_BYTES, RoomId};
use framelog_record::BackendEvent;
use framelog_scenario::{Kick, RandomStream, RoomPlan};
use rand::RngCore;

const RETRY_INTERVAL_US: u64 = 400_000;
/// Half of the backfills wait for up to this long, in which only the kick bars the old token.
const MAX_BACKFILL_DELAY_US: u64 = 2_000_000;

/// Draws commands at random times. Each starts with 8 random bytes, which identify it.
#[derive(Debug)]
pub(crate) struct CommandSource {
    stream: RandomStream,
    mean_interval_us: u64,
    next_us: u64,
}

impl CommandSource {
    pub fn new(now_us: u64, commands_per_s: f64, stream: RandomStream) -> Option<Self> {
        (commands_per_s > 0.0).then(|| Self {
            stream,
            mean_interval_us: (1e6 / commands_per_s) as u64,
            next_us: now_us,
        })
    }

    pub fn poll_command(&mut self, now_us: u64) -> Option<Vec<u8>> {
        (now_us >= self.next_us).then(|| {
            self.next_us = now_us.saturating_add(self.stream.draw_below(self.mean_interval_us.saturating_mul(2)));
            let mut payload = vec![0; if self.stream.draw_bool(0.1) { MAX_COMMAND_BYTES } else { 8 }];
            self.stream.fill_bytes(&mut payload);
            payload
        })
    }
}

/// A request that is repeated until any of its copies is answered.
struct PendingRequest {
    request: ApiRequest,
    request_ids: Vec<u64>,
    send_us: u64,
}

pub(crate) struct Backend {
    room_id: RoomId,
    commands: Option<CommandSource>,
    kick: Option<Kick>,
    backfill_delay_us: u64,
    pending_requests: Vec<PendingRequest>,
}

impl Backend {
    pub fn new(now_us: u64, room_id: RoomId, plan: &RoomPlan) -> Self {
        let commands = CommandSource::new(now_us, plan.commands_per_s, plan.clients[0].stream.derive("backend", 0));
        let mut stream = plan.clients[0].stream.derive("backfill", 0);
        let backfill_delay_us = if stream.draw_bool(0.5) { stream.draw_below(MAX_BACKFILL_DELAY_US) } else { 0 };
        Self { room_id, commands, kick: plan.kick, backfill_delay_us, pending_requests: Vec::new() }
    }

    fn has_pending_command(&self) -> bool {
        self.pending_requests.iter().any(|pending| matches!(pending.request, ApiRequest::SendCommand { .. }))
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        let command_us = self.commands.as_ref().filter(|_| !self.has_pending_command()).map(|source| source.next_us);
        let send_times_us = self.pending_requests.iter().map(|pending| pending.send_us);
        send_times_us.chain(command_us).chain(self.kick.map(|kick| kick.time_us)).min().unwrap_or(u64::MAX)
    }

    fn begin_request(&mut self, send_us: u64, request: ApiRequest) {
        self.pending_requests.push(PendingRequest { request, request_ids: Vec::new(), send_us });
    }

    /// Returns a request that is due, to be sent as `request_id`.
    pub fn poll_request(
        &mut self,
        now_us: u64,
        request_id: u64,
        mut record_event: impl FnMut(BackendEvent),
    ) -> Option<ApiRequest> {
        let room_id = self.room_id;
        if !self.has_pending_command()
            && let Some(payload) = self.commands.as_mut().and_then(|source| source.poll_command(now_us))
        {
            record_event(BackendEvent::CommandSent { payload: &payload });
            let idempotency_key = Some(request_id.to_string());
            self.begin_request(now_us, ApiRequest::SendCommand { room_id, payload, idempotency_key });
        }
        if let Some(Kick { seat, .. }) = self.kick.take_if(|kick| kick.time_us <= now_us) {
            record_event(BackendEvent::KickRequested { seat });
            self.begin_request(now_us, ApiRequest::KickSeat { room_id, seat, generation: Some(0) });
        }
        let pending = self.pending_requests.iter_mut().find(|pending| pending.send_us <= now_us)?;
        pending.request_ids.push(request_id);
        pending.send_us = now_us + RETRY_INTERVAL_US * pending.request_ids.len().min(5) as u64;
        Some(pending.request.clone())
    }

    /// Returns the seat and the token of a backfill.
    pub fn handle_response(
        &mut self,
        now_us: u64,
        request_id: u64,
        response: ApiResponse,
        mut record_event: impl FnMut(BackendEvent),
    ) -> Option<(usize, String)> {
        let index = self.pending_requests.iter().position(|pending| pending.request_ids.contains(&request_id))?;
        if let ApiResponse::Error(ApiError::Unavailable { .. } | ApiError::Control(ControlError::RateLimited)) =
            response
        {
            return None;
        }
        match (self.pending_requests.remove(index).request, response) {
            (ApiRequest::SendCommand { payload, .. }, ApiResponse::CommandConfirmed { frame }) => {
                record_event(BackendEvent::CommandConfirmed { frame, payload: &payload });
            }
            (ApiRequest::KickSeat { room_id, seat, .. }, ApiResponse::Room(_)) => {
                record_event(BackendEvent::KickConfirmed { seat });
                let send_us = now_us + self.backfill_delay_us;
                self.begin_request(
                    send_us,
                    ApiRequest::CreateSeatToken { room_id, seat, is_backfill: true, players: Vec::new() },
                );
            }
            (ApiRequest::CreateSeatToken { seat, .. }, ApiResponse::SeatToken { token, .. }) => {
                return Some((seat, token));
            }
            // The record judges whether the room may have ended or been lost.
            (
                _,
                ApiResponse::Error(
                    ApiError::RoomNotFound | ApiError::RoomLost { .. } | ApiError::Control(ControlError::RoomEnded),
                ),
            ) => {
                (self.commands, self.kick) = (None, None);
            }
            (request, response) => panic!("the room API answered {request:?} with {response:?}"),
        }
        None
    }
}

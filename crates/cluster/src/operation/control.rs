//! The requests that change a live room: what each asks of the leader, and its response once that is done.

use framelog_protocol::{Control, ControlError, Grant, MAX_COMMAND_BYTES, MAX_OUTCOME_BYTES, SeatSet, Verdict};

use crate::creation_request::hash_idempotency_key;
use crate::host::{list_client_addresses, list_token_addresses};
use crate::players::{check_backfilled_players, validate_players};
use crate::{ApiError, ApiResponse, Host, RoomInfo, SeatStatus};

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum ControlRequest {
    Command { id: u64, payload: Vec<u8> },
    Kick { seat: usize, generation: Option<u8> },
    SeatToken { seat: usize, is_backfill: bool, players: Vec<Box<str>> },
    SetPaused { is_paused: bool },
    AddReferee,
    Decide(Verdict),
}

fn find_seat_group(info: &RoomInfo, seat: usize) -> SeatSet {
    info.seat_groups.iter().copied().find(|group| group.contains(seat)).unwrap_or_default()
}

impl ControlRequest {
    /// `random_id` stands in for a missing `idempotency_key`.
    pub fn from_command(payload: Vec<u8>, idempotency_key: Option<&str>, random_id: u64) -> Result<Self, ApiError> {
        if payload.len() > MAX_COMMAND_BYTES {
            let message = format!("payload must have at most {MAX_COMMAND_BYTES} bytes, but has {}", payload.len());
            return Err(ApiError::InvalidRequest { field: "payload", message });
        }
        let hash = idempotency_key.map(hash_idempotency_key).transpose()?;
        Ok(Self::Command { id: hash.map_or(random_id, |hash| hash as u64), payload })
    }

    pub fn from_verdict(verdict: Verdict) -> Result<Self, ApiError> {
        match verdict.outcome.text.len() {
            ..=MAX_OUTCOME_BYTES => Ok(Self::Decide(verdict)),
            byte_count => {
                let message = format!("text must have at most {MAX_OUTCOME_BYTES} bytes, but has {byte_count}");
                Err(ApiError::InvalidRequest { field: "text", message })
            }
        }
    }

    /// Returns what the leader of the room `info` must have logged, if anything. The result names the seat's generation,
    /// so that a repetition cannot affect a later player.
    pub fn plan_control(&self, info: &RoomInfo) -> Result<Option<Control>, ApiError> {
        let find_generation = |seat: usize| {
            info.generations.get(seat).copied().ok_or_else(|| ApiError::InvalidRequest {
                field: "seat",
                message: format!("seat must be below seat_count = {}, but is {seat}", info.settings.seat_count),
            })
        };
        Ok(Some(match *self {
            Self::Command { id, ref payload } => Control::Command { id, payload: payload.clone() },
            Self::Kick { seat, generation } => {
                Control::Kick { seat, generation: generation.unwrap_or(find_generation(seat)?) }
            }
            Self::SetPaused { .. } | Self::AddReferee if info.has_ended() => Err(ControlError::RoomEnded)?,
            Self::SetPaused { is_paused } if is_paused == info.is_paused() => return Ok(None),
            Self::SetPaused { .. } => {
                let pause_change_count = info.supervision.as_ref().map_or(0, |state| state.pause_change_count);
                Control::TogglePause { pause_change_count }
            }
            Self::AddReferee => Control::AddReferee,
            Self::Decide(ref verdict) => Control::Decide(verdict.clone()),
            Self::SeatToken { seat, is_backfill, ref players } => {
                let generation = find_generation(seat)?;
                validate_players(players, find_seat_group(info, seat).len(), 0)?;
                let players = players.clone();
                match (generation, info.seats.get(seat), is_backfill) {
                    // An earlier request has reopened the seat, and its entry may not be committed yet.
                    (generation @ 1.., Some(SeatStatus::Unclaimed), _) => {
                        Control::Reopen { seat, generation: generation - 1, players }
                    }
                    (_, Some(SeatStatus::Unclaimed | SeatStatus::Claimed), false) => return Ok(None),
                    (_, Some(SeatStatus::Unclaimed | SeatStatus::Claimed), true) => Err(ControlError::SeatOpen)?,
                    (_, _, false) => Err(ControlError::SeatClosed)?,
                    (generation, _, true) => Control::Reopen { seat, generation, players },
                }
            }
        }))
    }

    /// Returns the response once `control` is done and `info` shows it. `frame` carries a command.
    pub fn build_response(
        &self,
        control: Option<&Control>,
        frame: u32,
        info: Box<RoomInfo>,
        host: &dyn Host,
    ) -> ApiResponse {
        match *self {
            Self::Command { .. } => ApiResponse::CommandConfirmed { frame },
            Self::Kick { .. } | Self::SetPaused { .. } | Self::AddReferee | Self::Decide(_) => ApiResponse::Room(info),
            Self::SeatToken { seat, ref players, .. } => {
                let generation = match control {
                    Some(Control::Reopen { generation, .. }) => generation + 1,
                    _ => info.generations[seat],
                };
                let seats = find_seat_group(&info, seat);
                if let Some(Err(error)) =
                    info.report.as_ref().map(|report| check_backfilled_players(report, seats, players))
                {
                    return ApiResponse::Error(error);
                }
                let addresses =
                    list_token_addresses(&list_client_addresses(&info.replicas, info.leader), &info.replicas);
                let token =
                    host.issue_token(info.room_id, Grant::Player { seats, generation }, &info.settings, &addresses);
                ApiResponse::SeatToken { token, generation }
            }
        }
    }
}

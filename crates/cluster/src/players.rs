//! The backend's ids for the players of a room.

use framelog_protocol::{MAX_CREATION_TEXT_BYTES, MAX_PLAYER_ID_BYTES, MatchReport, RoomId, SeatSet};

use crate::ApiError;

/// A player is logged who has missed this share of the inputs while connected, or made others wait for this share of the time.
const LOGGED_PERCENT: u64 = 5;

/// Checks that `players` is empty or has an id for each of `seat_count` seats, and fits beside `metadata_bytes`.
pub(crate) fn validate_players(players: &[Box<str>], seat_count: usize, metadata_bytes: usize) -> Result<(), ApiError> {
    let invalid_id = players.iter().enumerate().find(|(_, id)| !(1..=MAX_PLAYER_ID_BYTES).contains(&id.len()));
    let text_bytes = metadata_bytes + players.iter().map(|id| id.len()).sum::<usize>();
    let message = if !players.is_empty() && players.len() != seat_count {
        format!("players must have one id for each of the {seat_count} seats, but has {}", players.len())
    } else if let Some((index, id)) = invalid_id {
        format!("players[{index}] must have 1 to {MAX_PLAYER_ID_BYTES} bytes, but has {}", id.len())
    } else if text_bytes > MAX_CREATION_TEXT_BYTES {
        format!(
            "players and metadata must have at most {MAX_CREATION_TEXT_BYTES} bytes together, but have {text_bytes}"
        )
    } else {
        return Ok(());
    };
    Err(ApiError::InvalidRequest { field: "players", message })
}

/// Checks that the backfill of `seats` that `report` shows is the one for `players`, and not that of another request.
pub(crate) fn check_backfilled_players(
    report: &MatchReport,
    seats: SeatSet,
    players: &[Box<str>],
) -> Result<(), ApiError> {
    let logged_ids = seats.iter().map(|seat| report.seats.get(seat)?.player_id.as_ref());
    if players.is_empty() || logged_ids.eq(players.iter().map(Some)) {
        return Ok(());
    }
    let message = "players differs from that of the backfill that has already opened the seat; kick the seat first";
    Err(ApiError::InvalidRequest { field: "players", message: message.to_owned() })
}

/// Logs the seats of an ended match whose links were bad.
pub(crate) fn log_lagging_players(room_id: RoomId, tick_hz: u32, report: &MatchReport) {
    for (seat, quality) in report.seats.iter().enumerate().filter(|(_, quality)| quality.frame_count >= tick_hz) {
        let wait_frame_count = u64::from(quality.link.wait_ms) * u64::from(tick_hz) / 1000;
        if 100 * wait_frame_count.max(quality.late_input_count.into())
            >= LOGGED_PERCENT * u64::from(quality.frame_count)
        {
            tracing::info!(
                %room_id,
                seat,
                player = quality.player_id.as_deref(),
                frames = quality.frame_count,
                late_inputs = quality.late_input_count,
                wait_ms = quality.link.wait_ms,
                round_trip_ms = quality.link.get_mean_round_trip_ms(),
                "a player lagged"
            );
        }
    }
}

//! Whether a player's session is served, still waits for its claim, or is refused. Only committed entries decide
//! who holds a seat.

use framelog_protocol::{Entry, History, RECONNECT_WINDOW_MS, Refusal, SeatSet, SessionId};
use framelog_replication::Log;

use crate::seats::{HANDSHAKE_GRACE_US, Player, Seats, get_presence_timeout_us};

const RECONNECT_WINDOW_US: u64 = RECONNECT_WINDOW_MS as u64 * 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Pending,
    Seated,
    Refused(Refusal),
}

/// Returns the standing of `session_id` after the committed `history`.
///
/// An ended log takes no claim, yet a player who was away at the end still needs the last frames, even from a
/// relaunched app. So a token stays valid within its reconnect window, until one session's game has had the end.
#[inline]
pub(crate) fn get_access(
    now_us: u64,
    history: &History,
    table: &Seats,
    seats: SeatSet,
    session_id: SessionId,
) -> Access {
    if let Some(refusal) = history.get_refusal(seats, session_id) {
        return Access::Refused(refusal);
    }
    let holder = history.get_group_state(seats).and_then(|state| state.session_id);
    if !history.has_ended() {
        return if holder == Some(session_id) { Access::Seated } else { Access::Pending };
    }
    let is_admitted = |player: &Player| {
        let has_finished = player.has_finished || history.has_finished(seats);
        let is_owed_frames = holder == Some(session_id) || (holder.is_some() && !has_finished);
        player.seats == seats && now_us < player.access_deadline_us.max(player.handshake_until_us) && is_owed_frames
    };
    if table.players.iter().any(is_admitted) { Access::Seated } else { Access::Refused(Refusal::RoomEnded) }
}

/// Starts the rest of each player's reconnect window when the end of `history` is committed.
pub(crate) fn start_access_deadlines(now_us: u64, history: &History, log: &Log, table: &mut Seats) {
    let settings = history.get_settings();
    table.initialize(history);
    table.inputs = None;
    for player in &mut table.players {
        let absence_us = match history.get_group_state(player.seats).map_or(0, |state| state.absent_frame_count) {
            0 => 0,
            frame_count => settings.get_frame_time_us(frame_count - 1) + get_presence_timeout_us(settings),
        };
        player.access_deadline_us = now_us + RECONNECT_WINDOW_US.saturating_sub(absence_us);
        // After a restart these entries may not be known to be committed, but what they state is true anyway.
        let finished = Ok(Entry::Finished { seats: player.seats });
        let mut later_payloads = log.get_payloads(history.get_length(), log.get_length());
        player.has_finished |= later_payloads.any(|payload| Entry::decode(payload) == finished);
    }
}

/// Notes a hello with the token of `seats`, which is a first attempt to return if it comes within the reconnect window.
pub(crate) fn note_handshake(now_us: u64, history: &History, table: &mut Seats, seats: SeatSet) {
    if let Some(player) = table.find_player(history, seats)
        && (!history.has_ended() || now_us < player.access_deadline_us)
    {
        player.handshake_until_us = now_us + HANDSHAKE_GRACE_US;
    }
}

/// Notes a message from a seated player of an ended room.
pub(crate) fn extend_access(now_us: u64, player: &mut Player) {
    player.access_deadline_us = now_us + RECONNECT_WINDOW_US;
}

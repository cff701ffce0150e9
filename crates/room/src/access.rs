//! Whether a player's session is served, still waits for its claim, or is refused. Only committed entries decide
//! who holds a seat.

use framelog_protocol::{Entry, History, Refusal, SeatSet, SessionId};
use framelog_replication::Log;

use crate::Host;
use crate::contact::RECONNECT_WINDOW_US;
use crate::seats::{Player, Seats, get_presence_timeout_us};

/// A backlog on the client socket postpones an expiry by at most this long, so that overload keeps no room forever.
const MAX_EXPIRY_DELAY_US: u64 = 5_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Pending,
    Seated,
    Refused(Refusal),
}

/// Returns how long an expiry is postponed, because a timely return may be in the client socket's queue.
#[inline]
pub(crate) fn get_expiry_delay_us(host: &impl Host) -> u64 {
    host.get_client_queue_delay_us().min(MAX_EXPIRY_DELAY_US)
}

/// Returns how long `seats` had been silent at the newest frame of `history`. The presence timeout had passed by their
/// first absent frame.
#[inline]
pub(crate) fn get_logged_absence_us(history: &History, seats: SeatSet) -> u64 {
    let settings = history.get_settings();
    match history.get_group_state(seats).map_or(0, |state| state.absent_frame_count) {
        0 => 0,
        frame_count => settings.get_frame_time_us(frame_count - 1) + get_presence_timeout_us(settings),
    }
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
    host: &impl Host,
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
        let deadline_us = player.access_deadline_us.max(player.contact.get_deadline_us());
        player.seats == seats && now_us < deadline_us + get_expiry_delay_us(host) && is_owed_frames
    };
    if table.players.iter().any(is_admitted) { Access::Seated } else { Access::Refused(Refusal::RoomEnded) }
}

/// Starts the rest of each player's reconnect window when the end of `history` is committed. If `is_replay`, the match
/// may have ended long ago. The log shows no return since then, so the whole window starts.
pub(crate) fn start_access_deadlines(now_us: u64, is_replay: bool, history: &History, log: &Log, table: &mut Seats) {
    table.initialize(history);
    table.inputs = None;
    for player in &mut table.players {
        let absence_us = if is_replay { 0 } else { get_logged_absence_us(history, player.seats) };
        let absence_us = absence_us.min(player.contact.get_restored_age_us(history));
        player.access_deadline_us = now_us + RECONNECT_WINDOW_US.saturating_sub(absence_us);
        // After a restart these entries may not be known to be committed, but what they state is true anyway.
        let finished = Ok(Entry::Finished { seats: player.seats });
        let mut later_payloads = log.get_payloads(history.get_length(), log.get_length());
        player.has_finished |= later_payloads.any(|payload| Entry::decode(payload) == finished);
    }
}

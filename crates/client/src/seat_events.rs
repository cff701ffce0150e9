//! Reports how the seats have changed since the game last asked.

use framelog_protocol::{History, SeatSet, SeatState, SeatStatus};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum SeatChange {
    /// A player has taken the seat: its first, or a new one after a backfill.
    Joined,
    /// The player's game has called [`Session::set_ready`](crate::Session::set_ready).
    Ready,
    /// The player is not heard, and may return.
    Dropped,
    Returned,
    /// The player left, expired or was kicked.
    Left,
    /// In a room with snapshots: a new session holds the seat, and its game does not play yet.
    CatchingUp,
    /// That game has reached the live frames.
    CaughtUp,
}

#[derive(Clone, Copy, Debug, Default)]
struct ReportedPlayer {
    generation: u8,
    is_ready: bool,
    is_absent: bool,
    is_catching_up: bool,
    /// The frames up to here may precede the claim, so their absence is no drop.
    join_frame_count: u32,
}

#[derive(Debug, Default)]
pub(crate) struct SeatEvents {
    players: Vec<Option<ReportedPlayer>>,
}

impl SeatEvents {
    /// Returns the first difference from `history`, and records it as reported.
    pub fn poll_change(&mut self, history: &History) -> Option<(usize, SeatChange)> {
        self.players.resize(history.get_seats().len(), None);
        let mut seats = self.players.iter_mut().zip(history.get_seats()).enumerate();
        seats.find_map(|(seat, (reported, state))| {
            let change = update_player(reported, state, history.get_frame_count()).or_else(|| {
                let is_catching_up = history.is_catching_up(SeatSet::from_seat(seat));
                let was_catching_up = std::mem::replace(&mut reported.as_mut()?.is_catching_up, is_catching_up);
                (is_catching_up != was_catching_up).then_some(if is_catching_up {
                    SeatChange::CatchingUp
                } else {
                    SeatChange::CaughtUp
                })
            });
            Some((seat, change?))
        })
    }
}

fn update_player(reported: &mut Option<ReportedPlayer>, state: &SeatState, frame_count: u32) -> Option<SeatChange> {
    let is_held = state.status == SeatStatus::Claimed;
    let Some(player) = reported else {
        let player =
            ReportedPlayer { generation: state.generation, join_frame_count: frame_count, ..Default::default() };
        *reported = is_held.then_some(player);
        return is_held.then_some(SeatChange::Joined);
    };
    let is_absent = state.absent_frame_count > 0 && frame_count > player.join_frame_count;
    let was_ready = std::mem::replace(&mut player.is_ready, state.is_ready);
    if !is_held || player.generation != state.generation {
        *reported = None;
        Some(SeatChange::Left)
    } else if state.is_ready && !was_ready {
        Some(SeatChange::Ready)
    } else {
        let was_absent = std::mem::replace(&mut player.is_absent, is_absent);
        (is_absent != was_absent).then_some(if is_absent { SeatChange::Dropped } else { SeatChange::Returned })
    }
}

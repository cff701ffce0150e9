//! How a sequencer continues after a pause.
//!
//! Clients keep sampling inputs for the first part of a pause. Playing those frames at the tick rate would leave the
//! games frozen for as long again, and closing frames on the old schedule would mark the rest of the pause as missed.
//! So the sequencer waits for the players to return, closes the frames that they have queued at once, and then moves
//! the schedule to the first frame that nobody has sampled.

use framelog_protocol::SeatSet;

/// A frame that is this far overdue follows a pause.
const PAUSE_THRESHOLD_US: u64 = 400_000;
/// How long the players get to reconnect, which after a restart takes a handshake.
const RETURN_TIMEOUT_US: u64 = 450_000;
/// The same if only the schedule is behind, and the players have had frames. It covers the interval of their probes.
pub(super) const RESEND_TIMEOUT_US: u64 = 100_000;
/// The old schedule is kept if the queued inputs bring the room this close to it.
const MAX_REMAINING_DELAY_US: u64 = 100_000;

/// What to do with the next frame, which is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ResumptionStep {
    /// There is no pause, and the deadline policy decides.
    ApplyDeadline,
    WaitUntil(u64),
    Close,
    Rebase,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Resumption {
    #[default]
    Running,
    AwaitingPlayers {
        deadline_us: u64,
    },
    /// Frames close for as long as all these seats, which returned in time, have queued inputs.
    Draining {
        seats: SeatSet,
    },
}

impl Resumption {
    /// Notes a pause if the next frame is far overdue. Returns the time until which its players count as present.
    /// `get_idle_us` returns how long the room has committed no frame, besides a tick and a failover. The wait for resends
    /// counts from `wait_start_us`, so that it does not add to the time for which the frame has already awaited its inputs.
    #[inline]
    pub fn detect_pause(
        &mut self,
        now_us: u64,
        overdue_us: u64,
        wait_start_us: u64,
        get_idle_us: impl FnOnce() -> u64,
    ) -> Option<u64> {
        (overdue_us > PAUSE_THRESHOLD_US && *self == Self::Running).then(|| {
            let deadline_us = match get_idle_us() > PAUSE_THRESHOLD_US {
                true => now_us + RETURN_TIMEOUT_US,
                false => now_us.max(wait_start_us + RESEND_TIMEOUT_US),
            };
            *self = Self::AwaitingPlayers { deadline_us };
            deadline_us
        })
    }

    /// Decides on a frame that has the inputs of `received` and lacks those of `awaited`.
    #[inline]
    pub fn take_step(&mut self, now_us: u64, overdue_us: u64, received: SeatSet, awaited: SeatSet) -> ResumptionStep {
        let seats = match *self {
            Self::Running => return ResumptionStep::ApplyDeadline,
            Self::AwaitingPlayers { deadline_us } if now_us < deadline_us && !awaited.is_empty() => {
                return ResumptionStep::WaitUntil(deadline_us);
            }
            Self::AwaitingPlayers { .. } => received,
            Self::Draining { seats } => seats,
        };
        let (state, step) = if overdue_us <= MAX_REMAINING_DELAY_US {
            (Self::Running, ResumptionStep::ApplyDeadline)
        } else if !seats.is_empty() && seats.is_subset(received) {
            (Self::Draining { seats }, ResumptionStep::Close)
        } else {
            (Self::Running, ResumptionStep::Rebase)
        };
        *self = state;
        step
    }
}

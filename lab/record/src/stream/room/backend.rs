//! The checks of commands and kicks.

use super::{RoomChecker, StreamContext};
use crate::ViolationKind::*;
use crate::summary::Seconds;
use crate::{BackendEvent, FrameInputs, Role};

/// A client that is at most this many frames behind the newest receipt plays live.
const LIVE_LAG_FRAME_COUNT: u32 = 32;

/// The backend's kick of a seat's first player.
pub(super) struct Kick {
    seat: usize,
    confirmed_us: Option<u64>,
}

impl RoomChecker {
    pub fn handle_backend_event(&mut self, context: &mut StreamContext, now_us: u64, event: BackendEvent) {
        match event {
            BackendEvent::CommandSent { payload } => self.commands.add_sent(None, payload),
            BackendEvent::CommandConfirmed { frame, payload } => {
                if let Err(detail) = self.commands.check_confirmation(frame, payload) {
                    let (label, time) = (self.summary.get_label(None), Seconds(now_us));
                    context.totals.violations.add(CommandViolations, format_args!("{label}, at {time}: {detail}"));
                }
            }
            BackendEvent::KickRequested { seat } => {
                self.kicks.push(Kick { seat, confirmed_us: None });
                // As after a requested end, the wait for the answer is no stall.
                for client in self.clients.iter_mut().filter(|client| client.role.get_seat() == Some(seat)) {
                    client.player.handle_end_request(now_us);
                }
            }
            BackendEvent::KickConfirmed { seat } => self.kicks.push(Kick { seat, confirmed_us: Some(now_us) }),
        }
    }

    #[inline]
    pub(super) fn check_commands(
        &mut self,
        context: &mut StreamContext,
        now_us: u64,
        index: usize,
        frame: u32,
        inputs: &FrameInputs,
    ) {
        let client = &mut self.clients[index];
        let mut result = self.commands.check_frame(frame, &mut client.commands);
        if client.role.get_seat().is_some_and(|seat| inputs.get_missed_mask() >> seat & 1 == 0)
            && frame.saturating_add(LIVE_LAG_FRAME_COUNT) >= self.summary.frame_count
            && !client.player.summary.info.is_faulty
        {
            result = result.and(self.commands.check_progress(now_us, &mut client.commands));
        }
        if let Err(detail) = result {
            self.report(context, now_us, index, CommandViolations, format_args!("{detail}"));
        }
    }

    fn iter_kicks(&self, index: usize) -> impl Iterator<Item = &Kick> {
        let role = self.clients[index].role;
        self.kicks
            .iter()
            .filter(move |kick| role.get_seat() == Some(kick.seat) && !matches!(role, Role::Backfill { .. }))
    }

    /// Returns whether the room API had confirmed a kick of the client's token before `time_us`.
    #[inline]
    pub(super) fn was_kicked_before(&self, index: usize, time_us: u64) -> bool {
        self.iter_kicks(index).any(|kick| kick.confirmed_us.is_some_and(|confirmed_us| confirmed_us < time_us))
    }

    pub(super) fn check_kick_refusal(&self, context: &mut StreamContext, now_us: u64, index: usize) {
        if self.iter_kicks(index).next().is_none() {
            self.report(context, now_us, index, SeatViolations, format_args!("was kicked without a request"));
        }
    }
}

//! The leader's part in the backend's pauses, and in the wait for a referee's verdict.

use framelog_protocol::{MAX_PAUSED_MS, Phase, SUPERVISION_INTERVAL_MS, Supervision, VERDICT_TIMEOUT_MS};
use framelog_replication::Replica;

use super::{ClockReading, Sequencer, SequencerContext};
use crate::Host;

const SUPERVISION_INTERVAL_US: u64 = SUPERVISION_INTERVAL_MS as u64 * 1000;

impl Sequencer {
    /// Appends `supervision`, and moves the schedule past a pause that it ends.
    pub(super) fn append_supervision(
        &mut self,
        context: &mut SequencerContext,
        supervision: &Supervision,
        host: &mut impl Host,
    ) {
        let was_paused = self.tail.is_paused();
        if !self.tail.annotate_supervision(context.replica, supervision, host) {
            return;
        }
        self.supervision_due_us = Some(context.now_us + SUPERVISION_INTERVAL_US);
        if was_paused && !self.tail.is_paused() && self.tail.get_phase() == Phase::Running {
            self.resumed_at = ClockReading::before_next_frame(context.now_us, &self.tail);
            self.frames.resume_match(context, &self.tail, host);
        }
    }

    /// Logs the time that a pause or the wait for a verdict has taken, or returns when that is due.
    #[cold]
    pub(super) fn advance_supervision(&mut self, context: &mut SequencerContext, host: &mut impl Host) -> Option<u64> {
        self.frames.handle_stall();
        self.expiry_check = None;
        let due_us = *self.supervision_due_us.get_or_insert(context.now_us + SUPERVISION_INTERVAL_US);
        if context.now_us < due_us {
            return Some(due_us);
        }
        let state = self.tail.get_supervision()?;
        let next_state = if !self.tail.is_paused() {
            Supervision { verdict_wait_ms: state.verdict_wait_ms + SUPERVISION_INTERVAL_MS, ..state.clone() }
        } else if state.paused_ms < MAX_PAUSED_MS {
            Supervision { paused_ms: state.paused_ms + SUPERVISION_INTERVAL_MS, ..state.clone() }
        } else {
            state.toggle_pause(self.tail.get_frame_count())
        };
        self.append_supervision(context, &next_state, host);
        None
    }

    /// Lets the match end without a verdict.
    pub(super) fn cancel_verdict_wait(&mut self, replica: &mut Replica, host: &mut impl Host) {
        if let Some(state) = self.tail.get_supervision().filter(|_| self.tail.is_awaiting_verdict()) {
            let next_state = Supervision { verdict_wait_ms: VERDICT_TIMEOUT_MS, ..state.clone() };
            self.tail.annotate_supervision(replica, &next_state, host);
        }
    }
}

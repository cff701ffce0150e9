//! The leader's part in the backend's pauses, and in the wait for a referee's verdict.

use framelog_protocol::{
    Entry, FrameDelta, MAX_PAUSED_MS, Phase, SUPERVISION_INTERVAL_MS, SeatSet, SeatStatus, SlotKind, SlotKinds,
    Supervision, VERDICT_TIMEOUT_MS,
};
use framelog_replication::Replica;

use super::report_writer::has_backend_pause;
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

    /// Call it before the match stops. A command in a pause is answered before its frame exists, so this appends that
    /// frame. It has no inputs, because the players sample none in a pause.
    pub(super) fn append_command_frame(&mut self, replica: &mut Replica, host: &mut impl Host) {
        let (tail, frame_count) = (&self.tail, self.tail.get_frame_count());
        let has_answered_command = tail.has_pending_backend_command() && has_backend_pause(tail, frame_count);
        if !has_answered_command || frame_count >= tail.get_settings().frame_limit {
            return;
        }
        let mut kinds = SlotKinds::default();
        for (seat, state) in tail.get_seats().iter().enumerate() {
            let kind = match state.status {
                _ if state.is_closed() || tail.has_former_player_commands(SeatSet::from_seat(seat)) => SlotKind::Left,
                SeatStatus::Claimed if state.absent_frame_count == 0 => SlotKind::Late,
                _ => SlotKind::Absent,
            };
            kinds.set(seat, kind);
        }
        let kinds = (kinds != tail.get_slot_kinds()).then_some(kinds);
        let frame = FrameDelta { kinds, changed_seats: SeatSet::EMPTY, changed_inputs: &[] };
        self.tail.propose(replica, Entry::Frame(frame), host);
    }

    /// Lets the match end without a verdict.
    pub(super) fn cancel_verdict_wait(&mut self, replica: &mut Replica, host: &mut impl Host) {
        if let Some(state) = self.tail.get_supervision().filter(|_| self.tail.is_awaiting_verdict()) {
            let next_state = Supervision { verdict_wait_ms: VERDICT_TIMEOUT_MS, ..state.clone() };
            self.tail.annotate_supervision(replica, &next_state, host);
        }
    }
}

//! The [`Supervision`] of a history. No snapshot has it, because clients of all releases must compute equal digests.

use super::History;
use crate::{EndReason, Supervision, VERDICT_TIMEOUT_MS, Verdict};

impl History {
    /// Returns `None` if the room has had no pause, referee or verdict.
    pub fn get_supervision(&self) -> Option<&Supervision> {
        self.cold.supervision.as_deref()
    }

    /// Returns whether the backend has paused the match, so that no frame follows until it resumes.
    #[inline]
    pub fn is_paused(&self) -> bool {
        self.is_paused && !self.has_all_frames()
    }

    #[inline]
    pub fn get_verdict(&self) -> Option<&Verdict> {
        if self.has_verdict { self.get_supervision()?.verdict.as_ref() } else { None }
    }

    /// Returns whether the match has had its last frame, and must not end before its referee has had time to decide.
    pub fn is_awaiting_verdict(&self) -> bool {
        self.stop_reason.is_some_and(|reason| reason != EndReason::Requested)
            && !self.has_verdict
            && self
                .get_supervision()
                .is_some_and(|state| state.has_referee && state.verdict_wait_ms < VERDICT_TIMEOUT_MS)
    }

    pub(super) fn apply_supervision(&mut self, supervision: Supervision) {
        let cold = &mut *self.cold;
        if let Some(report) = &mut cold.report {
            report.apply_supervision(&cold.creation, self.frame_count, self.is_paused, &supervision);
        }
        self.set_supervision(supervision);
    }

    pub(super) fn set_supervision(&mut self, supervision: Supervision) {
        (self.is_paused, self.has_verdict) = (supervision.is_paused(), supervision.verdict.is_some());
        self.cold.supervision = Some(Box::new(supervision));
    }
}

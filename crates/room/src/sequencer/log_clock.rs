//! Keeps the log's clock close to the leader's, by logging a [`FrameTiming`] whenever they differ by too much. The
//! entry precedes the frames that it shifts, so no replica can commit a burst without it.

use framelog_protocol::{Annotation, FrameTiming, History};

use super::tail::Tail;
use super::{MAX_UNCOMMITTED_US, SequencerContext};
use crate::Host;

/// A smaller difference is the jitter of inputs and commits.
const MAX_ERROR_US: i64 = 100_000;

#[derive(Debug)]
pub(super) struct LogClock {
    /// The local time of frame 0 on the log's clock, with the shift of the newest frame.
    origin_us: i64,
    /// The frames before this count are logged with up to this origin, which covers their commits too.
    peak: (u32, i64),
    /// The committed frames at the previous [`Self::log_late_commit`].
    committed_frame_count: u32,
    /// When the newest of those was committed, or `None` before this leader's first commit.
    commit_us: Option<u64>,
}

fn get_origin_us(history: &History, frame: u32, time_us: u64) -> i64 {
    time_us as i64 - history.get_settings().get_frame_time_us(frame) as i64
}

impl LogClock {
    /// A new leader knows only lower bounds of the time since the newest frame of `tail`, and counts at most a tick of it.
    pub fn new(context: &SequencerContext, tail: &History) -> Self {
        let committed_frame_count = context.committed_frame_count;
        let origin_us = get_origin_us(tail, tail.get_frame_count(), context.now_us).max(get_origin_us(
            tail,
            committed_frame_count.saturating_sub(1),
            context.frame_commit_us,
        ));
        Self { origin_us, peak: (0, origin_us), committed_frame_count, commit_us: None }
    }

    /// Call it before the frame after `tail` closes.
    #[inline]
    pub fn log_next_frame(&mut self, context: &mut SequencerContext, tail: &mut Tail, host: &mut impl Host) {
        let shift_us = get_origin_us(tail, tail.get_frame_count(), context.now_us) - self.origin_us;
        if tail.get_frame_count() == 0 {
            self.origin_us += shift_us;
        } else if shift_us.abs() > MAX_ERROR_US {
            self.append_timing(shift_us, 0, context, tail, host);
        }
    }

    /// Logs the frames that were closed in time, but committed after a stall.
    #[inline]
    pub fn log_late_commit(&mut self, context: &mut SequencerContext, tail: &mut Tail, host: &mut impl Host) {
        let (frame_count, commit_us) = (context.committed_frame_count, context.frame_commit_us);
        if frame_count == self.committed_frame_count {
            return;
        }
        let old_frame_count = std::mem::replace(&mut self.committed_frame_count, frame_count);
        let max_gap_us = tail.get_settings().get_frame_time_us(1) + MAX_ERROR_US as u64;
        if self.commit_us.replace(commit_us).is_some_and(|old_us| commit_us <= old_us + max_gap_us) {
            return;
        }
        // An earlier leader has committed any older frames.
        let max_frame_count = tail.get_settings().count_frames(MAX_UNCOMMITTED_US) + 1;
        let first_frame = old_frame_count.max(frame_count.saturating_sub(max_frame_count));
        let late_origin_us = get_origin_us(tail, first_frame, commit_us);
        let logged_origin_us = if first_frame < self.peak.0 { self.peak.1.max(self.origin_us) } else { self.origin_us };
        if late_origin_us - logged_origin_us > MAX_ERROR_US {
            let shift_us = (get_origin_us(tail, tail.get_frame_count() - 1, commit_us) - self.origin_us).max(0);
            self.append_timing(shift_us, late_origin_us - self.origin_us - shift_us, context, tail, host);
        }
    }

    #[cold]
    fn append_timing(
        &mut self,
        shift_us: i64,
        commit_delay_us: i64,
        context: &mut SequencerContext,
        tail: &mut Tail,
        host: &mut impl Host,
    ) {
        let shift_ms = (shift_us / 1000).clamp(i32::MIN.into(), i32::MAX.into()) as i32;
        let timing = FrameTiming { shift_ms, commit_delay_ms: (commit_delay_us / 1000) as u32 };
        if tail.annotate(context.replica, Annotation::FrameTiming(timing), host) {
            let peak_origin_us = self.origin_us + (shift_us + commit_delay_us).max(0);
            if self.peak.0 <= self.committed_frame_count || self.peak.1 <= peak_origin_us {
                self.peak = (tail.get_frame_count(), peak_origin_us);
            }
            self.origin_us += i64::from(shift_ms) * 1000;
        }
    }
}

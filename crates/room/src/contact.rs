//! When a token's holder last reached any replica. The log records only what a sequencing leader hears, so a return
//! that reaches a follower, falls into a pause or follows the end is kept here and reported to the other replicas.
//! See `journal/reconnect-window.md`.

use framelog_protocol::{Hello, History, MAX_CLAIM_COUNT, RECONNECT_WINDOW_MS, SessionId};

pub(crate) const RECONNECT_WINDOW_US: u64 = RECONNECT_WINDOW_MS as u64 * 1000;
/// The frames that players queued before a contact in a pause are confirmed after it, at once (see `resumption`). This
/// much of them does not count as silence.
const QUEUED_FRAMES_GRACE_US: u64 = 700_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct Contact {
    /// The end of the reconnect window that this replica's latest datagram from the player started.
    pub local_deadline_us: u64,
    /// The frames that this replica knew to be confirmed at that datagram.
    pub frame_count: u32,
    /// As `local_deadline_us`, for the other replicas' reports. It is not reported again, because each hop would add its delay.
    pub reported_deadline_us: u64,
    /// The newest `frame_count` that any replica has restored from its disk, or 0. It is not converted to a time, because
    /// that replica's log may be behind.
    pub restored_frame_count: u32,
    /// The confirmed frames and the time when this replica last committed a recovery as the leader, whose log is current.
    pub recovery: Option<(u32, u64)>,
    /// The highest [`Hello::sequence`] of each session.
    hello_sequences: Vec<(SessionId, u32)>,
}

impl Contact {
    /// Returns the time before which the seat must not expire.
    #[inline]
    pub fn get_deadline_us(&self) -> u64 {
        self.local_deadline_us.max(self.reported_deadline_us)
    }

    /// Returns the silence that `history` shows since `restored_frame_count`, or `u64::MAX` if that is 0.
    #[inline]
    pub fn get_restored_age_us(&self, history: &History) -> u64 {
        if self.restored_frame_count == 0 {
            return u64::MAX;
        }
        let frame_count = history.get_frame_count().saturating_sub(self.restored_frame_count);
        history.get_settings().get_frame_time_us(frame_count).saturating_sub(QUEUED_FRAMES_GRACE_US)
    }

    /// Raises `restored_frame_count` to `frame_count`, but not beyond the end of `history`.
    pub fn restore(&mut self, frame_count: u32, history: &History) {
        self.restored_frame_count = self.restored_frame_count.max(frame_count.min(history.get_frame_count()));
        // A long prediction window queues more frames than `QUEUED_FRAMES_GRACE_US` covers.
        if let Some((recovery_frame_count, recovery_us)) = self.recovery {
            let age_us = history.get_settings().get_frame_time_us(recovery_frame_count.saturating_sub(frame_count));
            let deadline_us = (recovery_us + RECONNECT_WINDOW_US).saturating_sub(age_us);
            self.reported_deadline_us = self.reported_deadline_us.max(deadline_us);
        }
    }

    /// Returns whether `hello` is newer than all earlier ones of its session, and so is not a replay to this replica.
    pub fn accept_hello(&mut self, hello: &Hello) -> bool {
        let is_full = self.hello_sequences.len() >= usize::from(MAX_CLAIM_COUNT);
        match self.hello_sequences.iter_mut().find(|(session_id, _)| *session_id == hello.session_id) {
            Some((_, sequence)) if hello.sequence > *sequence => *sequence = hello.sequence,
            None if !is_full => self.hello_sequences.push((hello.session_id, hello.sequence)),
            _ => return false,
        }
        true
    }
}

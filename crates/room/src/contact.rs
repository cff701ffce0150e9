//! When a token's holder last reached any replica. The log records only what a sequencing leader hears, so a return
//! that reaches a follower, falls into a pause or follows the end is kept here and reported to the other replicas.
//! See `journal/reconnect-window.md`.

use framelog_protocol::{Hello, MAX_CLAIM_COUNT, RECONNECT_WINDOW_MS, SessionId};

pub(crate) const RECONNECT_WINDOW_US: u64 = RECONNECT_WINDOW_MS as u64 * 1000;

#[derive(Clone, Debug, Default)]
pub(crate) struct Contact {
    /// The end of the reconnect window that this replica's latest datagram from the player started.
    pub local_deadline_us: u64,
    /// The frames that this replica knew to be confirmed at that datagram.
    pub frame_count: u32,
    /// As `local_deadline_us`, for the other replicas' reports. It is not reported again, because each hop would add its delay.
    pub reported_deadline_us: u64,
    /// The highest [`Hello::sequence`] of each session.
    hello_sequences: Vec<(SessionId, u32)>,
}

impl Contact {
    /// Returns the time before which the seat must not expire.
    #[inline]
    pub fn get_deadline_us(&self) -> u64 {
        self.local_deadline_us.max(self.reported_deadline_us)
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

//! How much of the log a spectator may see, and when a replica streams it without a request.
//!
//! A spectator is no witness, so it gets only the stable prefix. A token's delay holds back that many further frames.

use super::connection::Connection;
use crate::committed::CommittedLog;

/// Covers a spectator's silence timeout and the time that its request then takes to arrive.
const TAKEOVER_DURATION_US: u64 = 600_000;
/// The spectator may lack the frames of this time: a batch, and the detection of its server's failure.
const TAKEOVER_OVERLAP_US: u64 = 200_000;
/// A spectator of another replica sends a keepalive every 3 s.
const KEEPALIVE_TIMEOUT_US: u64 = 4_000_000;

/// The stream to the spectators of a replica that has failed or left. Waiting for their requests would add a silence
/// timeout and a round trip to their stall. See `journal/stalls-in-seeds.md`.
#[derive(Debug, Default)]
pub(super) struct SpectatorTakeover {
    end_us: u64,
}

impl SpectatorTakeover {
    pub fn new(now_us: u64) -> Self {
        Self { end_us: now_us + TAKEOVER_DURATION_US }
    }

    /// Returns whether `connection` is idle and due a stream.
    pub fn is_stream_due(&self, now_us: u64, connection: &Connection) -> bool {
        now_us < self.end_us
            && connection.is_established()
            && !connection.wants_entries(now_us)
            && now_us < connection.get_last_received_us() + KEEPALIVE_TIMEOUT_US
    }

    pub fn start_stream(
        &self,
        now_us: u64,
        connection: &mut Connection,
        committed: &CommittedLog,
        visible_length: u32,
    ) {
        if let Some(history) = committed.get_history().filter(|history| !history.has_ended()) {
            // The frames of the overlap are rounded up, and a membership change puts two entries among them.
            let overlap_count = history.get_settings().count_frames(TAKEOVER_OVERLAP_US) + 3;
            connection.start_stream(now_us, self.end_us, visible_length.saturating_sub(overlap_count));
        }
    }
}

pub(super) fn get_visible_length(now_us: u64, committed: &CommittedLog, stable_length: u32, delay_ms: u32) -> u32 {
    let Some(history) = committed.get_history() else { return 0 };
    let length = committed.get_deliverable_length();
    let released_length = stable_length.min(length);
    let ended_duration_us = committed.get_ended_us().map_or(0, |ended_us| now_us - ended_us);
    let delay_us = (u64::from(delay_ms) * 1000).saturating_sub(ended_duration_us);
    match committed.get_started_length() {
        Some(started_length) if delay_us > 0 => {
            // At most this many of the withheld entries are not frames.
            let other_entry_count = length - started_length - history.get_frame_count();
            let withheld_count = history.get_settings().count_frames(delay_us).saturating_add(other_entry_count + 1);
            released_length.saturating_sub(withheld_count).max(started_length.min(released_length))
        }
        _ => released_length,
    }
}

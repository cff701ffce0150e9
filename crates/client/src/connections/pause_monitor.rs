//! What the replicas without a leader have sent: entries, and notices of a recovery that is about to finish.

use framelog_protocol::Downstream;

/// This many entries can be on their way when all servers stop.
const MAX_IN_FLIGHT_COUNT: u32 = 8;
/// A history check counts as running for this long after its latest notice, which covers a change of the coordinator.
const HISTORY_CHECK_NOTICE_US: u64 = 3_000_000;
/// The history checks of one pause extend the pause timeout by at most this much.
const MAX_HISTORY_CHECK_US: u64 = 30_000_000;

#[derive(Debug, Default)]
pub(super) struct PauseMonitor {
    length: u32,
    /// The length after the latest round in which only replicas with a leader extended the log.
    live_length: Option<u32>,
    has_leaderless_entries: bool,
    history_check_end_us: u64,
    /// The time that notices have covered since the log last grew under a leader.
    history_check_us: u64,
}

impl PauseMonitor {
    pub fn handle_leaderless_message(&mut self, now_us: u64, message: &Downstream<'_>) {
        self.has_leaderless_entries |= message.entries.is_some();
        if message.is_checking_history {
            let start_us = self.history_check_end_us.max(now_us);
            self.history_check_end_us = start_us.max(now_us + HISTORY_CHECK_NOTICE_US);
            self.history_check_us += self.history_check_end_us - start_us;
        }
    }

    /// Records the log's `length` at the start of a round. That of the first round is from a checkpoint.
    pub fn handle_round(&mut self, length: u32) {
        let has_grown = std::mem::replace(&mut self.length, length) != length;
        let is_live = !std::mem::take(&mut self.has_leaderless_entries) && has_grown;
        if is_live {
            (self.history_check_us, self.history_check_end_us) = (0, 0);
        }
        self.live_length = Some(self.live_length.map_or(0, |live_length| if is_live { length } else { live_length }));
    }

    pub fn has_live_history(&self) -> bool {
        self.length.saturating_sub(self.live_length.unwrap_or(0)) <= MAX_IN_FLIGHT_COUNT
    }

    pub fn get_history_check_ms(&self) -> u32 {
        (self.history_check_us.min(MAX_HISTORY_CHECK_US) / 1000) as u32
    }
}

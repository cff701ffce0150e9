//! What the replicas without a leader have sent: entries, and notices of a recovery that is about to finish.

use framelog_protocol::Downstream;

/// A history check counts as running for this long after its latest notice, which covers a change of the coordinator.
const HISTORY_CHECK_NOTICE_US: u64 = 3_000_000;
/// The history checks of one pause extend the pause timeout by at most this much. Each power loss starts another.
const MAX_HISTORY_CHECK_US: u64 = 300_000_000;

#[derive(Debug, Default)]
pub(super) struct PauseMonitor {
    length: u32,
    has_leaderless_entries: bool,
    history_check_end_us: u64,
    /// The time that notices have covered since the log last grew under a leader.
    history_check_us: u64,
    /// The length of the pause before the first of those notices.
    outage_us: Option<u64>,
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

    /// Records the log's `length` at the start of a round.
    pub fn handle_round(&mut self, length: u32) {
        let has_grown = std::mem::replace(&mut self.length, length) != length;
        let is_live = !std::mem::take(&mut self.has_leaderless_entries) && has_grown;
        if is_live {
            (self.history_check_us, self.history_check_end_us, self.outage_us) = (0, 0, None);
        }
    }

    /// Returns how much of a pause of `paused_us` does not count toward the timeout: a recovery's wait for the players, and
    /// the outage before it, after which the room could otherwise have resumed.
    pub fn update_timeout_extension_ms(&mut self, paused_us: u64) -> u32 {
        let outage_us = if self.history_check_us > 0 { *self.outage_us.get_or_insert(paused_us) } else { 0 };
        u32::try_from((outage_us + self.history_check_us.min(MAX_HISTORY_CHECK_US)) / 1000).unwrap_or(u32::MAX)
    }
}

//! Which messages to one replica may omit the [`LinkState`].

use framelog_protocol::LinkState;

/// A changed state is sent in this many consecutive messages, in case some are lost.
const COPY_COUNT: u32 = 2;
/// One in this many messages has the state in any case. That is about as often as one has checksums at 60 Hz.
const REFRESH_INTERVAL_COUNT: u32 = 16;
/// The wait tolerance is an estimate that moves with every sample. A change counts from this fraction of it.
const TOLERANCE_PRECISION_DIVISOR: u8 = 16;

#[derive(Debug, Default)]
pub(crate) struct LinkStateReports {
    sent_state: LinkState,
    /// The number of messages that have had `sent_state` or a state close to it.
    copy_count: u32,
    omitted_count: u32,
}

impl LinkStateReports {
    /// Notes a message with `state`, and returns whether it omits the state. Only one that `is_steady` can.
    pub fn take_omission(&mut self, state: LinkState, is_steady: bool) -> bool {
        let sent_tolerance_2ms = self.sent_state.wait_tolerance_2ms;
        if (LinkState { wait_tolerance_2ms: sent_tolerance_2ms, ..state }) != self.sent_state
            || state.wait_tolerance_2ms.abs_diff(sent_tolerance_2ms) > sent_tolerance_2ms / TOLERANCE_PRECISION_DIVISOR
        {
            self.copy_count = 0;
        }
        self.omitted_count += 1;
        let is_omitted = is_steady && self.copy_count >= COPY_COUNT && self.omitted_count < REFRESH_INTERVAL_COUNT;
        if !is_omitted {
            *self = Self { sent_state: state, copy_count: self.copy_count.saturating_add(1), omitted_count: 0 };
        }
        is_omitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_is_sent_after_a_change_and_periodically() {
        let mut reports = LinkStateReports::default();
        let steps: [(u8, u8, &[u32]); 4] =
            [(200, 0, &[0, 1, 17]), (195, 0, &[15]), (180, 0, &[0, 1, 17]), (180, 1, &[0, 1, 17])];
        for (wait_tolerance_2ms, loss_run_length, expected_indices) in steps {
            let state = LinkState { wait_tolerance_2ms, loss_run_length, ..LinkState::default() };
            let sent_indices: Vec<u32> = (0..18).filter(|_| !reports.take_omission(state, true)).collect();
            assert_eq!(sent_indices, expected_indices);
        }
    }
}

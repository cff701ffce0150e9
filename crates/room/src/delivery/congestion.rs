//! Detects a full link that all of a room's players share, although their leader's own link and CPU keep up.
//! The room then sends [frames in groups](crate::Host::get_group_duration_us). See `journal/scale/frame-groups.md`.

use framelog_protocol::History;

const CHECK_INTERVAL_US: u64 = 250_000;
/// The groups halve after this many checks without congestion.
const CLEAR_CHECK_COUNT: u8 = 4;
/// For this many checks after the groups have ended, a queue starts them again without waiting for loss.
const MEMORY_CHECK_COUNT: u8 = 40;
/// Groups of 133 ms, as on an overloaded node.
const MAX_EXPONENT: u8 = 3;
/// Groups of 67 ms quarter the datagrams, and with a wait for the next group stay far below the stall limit.
const EXPECTED_EXPONENT: u8 = 2;
const BASE_INTERVAL_US: u64 = 16_700;
/// One player's narrow link is that player's matter.
const MIN_PLAYER_COUNT: usize = 2;

/// A player is delayed if it has not acknowledged the frames of this time, or at a slow tick this many entries.
const MAX_LAG_US: u64 = 500_000;
const MIN_LAG_ENTRY_COUNT: u32 = 4;

/// Returns the length that a player who is not delayed has acknowledged.
pub(super) fn get_due_length(history: &History) -> u32 {
    history.get_length().saturating_sub(history.get_settings().count_frames(MAX_LAG_US).max(MIN_LAG_ENTRY_COUNT))
}

/// Groups save only headers, which are a small part of larger frames.
pub(super) const MAX_GROUPED_INPUT_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QueueState {
    Empty,
    /// A standing queue, or for some seconds a longer route.
    Standing,
    /// A standing queue that overflows.
    Overflowing,
}

#[derive(Debug, Default)]
pub(super) struct SharedCongestion {
    next_check_us: u64,
    exponent: u8,
    clear_count: u8,
    /// For this many further checks, a queue counts as congestion without loss.
    memory_count: u8,
}

impl SharedCongestion {
    #[inline]
    pub fn get_group_duration_us(&self) -> u64 {
        if self.exponent == 0 { 0 } else { BASE_INTERVAL_US << self.exponent }
    }

    /// Starts groups before a queue forms, because the players have just moved to a link that may not carry them.
    pub fn expect_congestion(&mut self) {
        (self.exponent, self.clear_count) = (self.exponent.max(EXPECTED_EXPONENT), 0);
    }

    #[inline]
    pub fn is_check_due(&self, now_us: u64) -> bool {
        now_us >= self.next_check_us
    }

    /// Returns the state that all of `player_links` have at least, if there are several.
    pub fn find_shared_state(player_links: impl Iterator<Item = QueueState>) -> QueueState {
        let (count, state) =
            player_links.fold((0, QueueState::Overflowing), |(count, min), state| (count + 1, state.min(min)));
        if count >= MIN_PLAYER_COUNT { state } else { QueueState::Empty }
    }

    /// Takes in the `state` of the shared link. Without `may_shrink`, the groups keep at least their size.
    pub fn record_check(&mut self, now_us: u64, state: QueueState, may_shrink: bool) {
        self.next_check_us = now_us + CHECK_INTERVAL_US;
        // Groups end the loss long before the queue, and a link that was full fills again when they end.
        let is_congested = state == QueueState::Overflowing || (state == QueueState::Standing && self.memory_count > 0);
        (self.exponent, self.clear_count) = match self.clear_count + 1 {
            _ if is_congested => ((self.exponent + 1).min(MAX_EXPONENT), 0),
            _ if !may_shrink => (self.exponent, 0),
            CLEAR_CHECK_COUNT => (self.exponent.saturating_sub(1), 0),
            clear_count => (self.exponent, clear_count),
        };
        self.memory_count = if self.exponent > 0 { MEMORY_CHECK_COUNT } else { self.memory_count.saturating_sub(1) };
    }
}

#[cfg(test)]
mod tests {
    use super::QueueState::{Empty, Overflowing, Standing};
    use super::*;

    /// Returns the duration of a group in ms after `check_count` checks.
    fn record_checks(congestion: &mut SharedCongestion, check_count: u8, state: QueueState, may_shrink: bool) -> u64 {
        (0..check_count).for_each(|_| congestion.record_check(0, state, may_shrink));
        congestion.get_group_duration_us() / 1000
    }

    #[test]
    fn groups_grow_only_while_all_of_several_players_are_congested_and_end_within_three_seconds() {
        for (states, expected_ms) in [
            (&[Overflowing, Overflowing][..], 133),
            (&[Overflowing, Overflowing, Standing], 0),
            (&[Overflowing, Overflowing, Empty], 0),
            (&[Overflowing], 0),
        ] {
            let congestion = &mut SharedCongestion::default();
            let state = SharedCongestion::find_shared_state(states.iter().copied());
            assert_eq!(record_checks(congestion, 4, state, true), expected_ms, "{states:?}");
            assert_eq!(record_checks(congestion, 12, Empty, true), 0);
        }
    }

    #[test]
    fn a_queue_without_loss_counts_only_soon_after_groups() {
        for (clear_check_count, expected_ms) in [(12, 133), (8 + MEMORY_CHECK_COUNT, 0)] {
            let congestion = &mut SharedCongestion::default();
            congestion.expect_congestion();
            assert_eq!(record_checks(congestion, 20, Empty, false), 66);
            assert_eq!(record_checks(congestion, clear_check_count, Empty, true), 0);
            assert_eq!(record_checks(congestion, 3, Standing, true), expected_ms);
        }
    }
}

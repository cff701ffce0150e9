//! What a node gives up when its CPU or its link cannot carry its rooms. See `journal/scale/frame-groups.md`.
//!
//! Nearly all work and most bytes are spent per datagram, so a room that closes and sends its frames in groups costs a
//! fraction, in both directions. The *level* says how far that goes: at level `n` every room exchanges datagrams
//! `2^n` times less often than at 60 Hz, and between two levels that share of the rooms is at the higher one.

use framelog_protocol::RoomId;

/// Groups of 133 ms. With longer ones, a single lost datagram would exceed the stall limit.
const MAX_LEVEL: f32 = 3.0;
const BASE_INTERVAL_US: u64 = 16_700;
/// Above this utilization a loop falls behind, and below the other it has time to spare.
const SATURATED_UTILIZATION: f64 = 0.96;
const RELAXED_UTILIZATION: f64 = 0.9;
/// One pause, and the backlog after it, fill fewer windows.
const MIN_SATURATED_WINDOW_COUNT: u32 = 3;
/// A refusal ends a spectator's session, so it takes more saturated windows than a few pauses in a row fill.
const MIN_REFUSING_WINDOW_COUNT: u32 = 8;
const LEVEL_INCREASE: f32 = 0.25;
/// A loop that has not emptied its client socket for two windows falls behind fast, and rises by a whole level, as it
/// does for a full link. The players must hear of the groups before they take the node for silent.
const MAX_BACKLOG_DURATION_US: u64 = 200_000;
/// Groups save work, so they do not help a loop that has a backlog and is idle for most of the time.
const MIN_BACKLOG_UTILIZATION: f64 = 0.5;
/// A saturated node's client socket holds what it reads in this time. With a longer queue the players would take the node
/// for silent, and their probes alone would keep it saturated.
const QUEUE_DURATION_US: u64 = 100_000;
const MIN_QUEUE_DATAGRAM_COUNT: usize = 256;
/// The `n`th relaxed window in a row lowers the level by `n` times this, so the highest level ends within 2 s.
const LEVEL_DECREASE: f32 = 1.0 / 64.0;
/// A node with less traffic is not what congests its link.
const MIN_CONGESTING_DATAGRAMS_PER_S: f32 = 5000.0;
/// An overloaded link's queue overflows or drains. A delay that lasts this many windows at the highest level is a route's.
const MAX_QUEUE_WINDOW_COUNT: u32 = 20;

/// The state that the links to all live peers share, and that is therefore that of the node's own link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LinkCongestion {
    #[default]
    None,
    Queue,
    Loss,
}

/// The measurements of one window of the event loop.
#[derive(Clone, Copy, Debug, Default)]
pub struct WindowLoad {
    pub utilization: f64,
    /// Received and sent, at a recent peak.
    pub datagrams_per_s: f32,
    pub received_per_s: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Degradation {
    level: f32,
    is_congested: bool,
    client_queue_limit: Option<usize>,
    /// Each of these counts consecutive windows.
    saturated_count: u32,
    relaxed_count: u32,
    queue_count: u32,
    /// The windows that the node's own load has saturated since the level was last 0.
    overloaded_count: u32,
    has_led_room: bool,
}

impl Degradation {
    pub fn get_level(&self) -> f32 {
        self.level
    }

    /// Returns how many datagrams may wait in the client socket, unless its whole buffer may fill.
    pub fn get_client_queue_limit(&self) -> Option<usize> {
        self.client_queue_limit
    }

    /// Call it when the node leads a room. The load before the first is that of restoring rooms and sessions, which groups
    /// do not lower. See `journal/recovery/groups-after-a-power-loss.md`.
    pub fn record_leadership(&mut self) {
        if !self.has_led_room {
            *self = Self { has_led_room: true, ..Self::default() };
        }
    }

    /// `backlog_us` is the time since the client socket was last empty.
    pub fn record_window(&mut self, load: WindowLoad, backlog_us: u64, congestion: LinkCongestion) {
        self.queue_count = match congestion {
            LinkCongestion::Queue => self.queue_count.saturating_add(u32::from(self.level == MAX_LEVEL)),
            LinkCongestion::None | LinkCongestion::Loss => 0,
        };
        let is_congested = congestion != LinkCongestion::None
            && self.queue_count < MAX_QUEUE_WINDOW_COUNT
            && (self.level > 0.0 || load.datagrams_per_s >= MIN_CONGESTING_DATAGRAMS_PER_S);
        self.is_congested = is_congested;
        // The utilization leaves out a wait for the CPU between two turns.
        let is_behind =
            is_congested || backlog_us >= MAX_BACKLOG_DURATION_US && load.utilization > MIN_BACKLOG_UTILIZATION;
        let is_saturated = is_behind || load.utilization > SATURATED_UTILIZATION;
        let is_relaxed = !is_behind && load.utilization < RELAXED_UTILIZATION;
        self.saturated_count = if is_saturated { self.saturated_count.saturating_add(1) } else { 0 };
        self.relaxed_count = if is_relaxed { self.relaxed_count.saturating_add(1) } else { 0 };
        if self.saturated_count >= 2 && is_behind {
            self.level = (self.level + 1.0).min(MAX_LEVEL);
        } else if is_saturated && (self.level > 0.0 || self.saturated_count >= MIN_SATURATED_WINDOW_COUNT) {
            self.level = (self.level + LEVEL_INCREASE).min(MAX_LEVEL);
        }
        if self.level > 0.0 {
            tracing::debug!(level = self.level, load.utilization, backlog_us, ?congestion, "frames are grouped");
        }
        self.level = (self.level - LEVEL_DECREASE * self.relaxed_count as f32).max(0.0);
        let datagram_count = (load.received_per_s * QUEUE_DURATION_US / 1_000_000) as usize;
        self.client_queue_limit = (self.level > 0.0 && load.utilization > SATURATED_UTILIZATION)
            .then_some(datagram_count.max(MIN_QUEUE_DATAGRAM_COUNT));
    }

    /// Call it after [`Self::record_window`]. A node that `is_nearly_idle` is saturated only by the stalls of its machine.
    pub fn record_cause(&mut self, is_nearly_idle: bool) {
        self.overloaded_count = match self.level > 0.0 {
            true => self.overloaded_count.saturating_add(u32::from(self.saturated_count > 0 && !is_nearly_idle)),
            false => 0,
        };
    }

    pub fn refuses_spectators(&self) -> bool {
        self.is_severe() && self.overloaded_count >= MIN_REFUSING_WINDOW_COUNT
    }

    /// Groups all rooms' frames, so that their players do not hedge in each of the node's pauses.
    pub fn apply_pause_level(&mut self) {
        self.level = self.level.max(1.0);
    }

    /// Returns the longest time that a group of the room's frames may span, or 0. The same rooms always go first, so that
    /// a mild overload affects few matches.
    #[inline]
    pub fn get_group_duration_us(&self, room_id: RoomId) -> u64 {
        if self.level == 0.0 {
            return 0;
        }
        let rank = f32::from(room_id.0 as u8) / 256.0;
        match (self.level + rank) as u32 {
            0 => 0,
            exponent => BASE_INTERVAL_US << exponent,
        }
    }

    /// Returns how many tokens of a budget one datagram costs. The budgets assume the configured capacity, which the node
    /// has turned out to lack.
    #[inline]
    pub fn get_token_cost(&self) -> u64 {
        1 << self.level.ceil() as u32
    }

    pub fn is_link_full(&self) -> bool {
        self.is_congested && self.is_severe()
    }

    /// Returns whether all rooms are degraded.
    pub fn is_severe(&self) -> bool {
        self.level >= 1.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: WindowLoad = WindowLoad { utilization: 0.5, datagrams_per_s: 100_000.0, received_per_s: 50_000 };
    const SATURATED: WindowLoad = WindowLoad { utilization: 1.0, ..BUSY };

    fn run_windows(degradation: &mut Degradation, count: usize, load: WindowLoad, congestion: LinkCongestion) -> f32 {
        (0..count).for_each(|_| degradation.record_window(load, 0, congestion));
        degradation.get_level()
    }

    #[test]
    fn lasting_saturation_raises_the_level_and_its_end_clears_it_within_two_seconds() {
        let degradation = &mut Degradation::default();
        assert_eq!(run_windows(degradation, 2, SATURATED, LinkCongestion::None), 0.0);
        assert_eq!(degradation.get_client_queue_limit(), None);
        assert_eq!(run_windows(degradation, 12, SATURATED, LinkCongestion::None), MAX_LEVEL);
        assert_eq!((degradation.get_client_queue_limit(), degradation.get_token_cost()), (Some(5000), 8));
        assert_eq!(
            run_windows(degradation, 50, WindowLoad { utilization: 0.93, ..BUSY }, LinkCongestion::None),
            MAX_LEVEL
        );
        assert_eq!(run_windows(degradation, 20, BUSY, LinkCongestion::None), 0.0);
        assert_eq!((degradation.get_client_queue_limit(), degradation.get_token_cost()), (None, 1));
    }

    #[test]
    fn a_growing_backlog_raises_the_level_at_once_and_a_single_pause_does_not() {
        let mut degradation = Degradation::default();
        let levels = [2_000_000, 2_100_000].map(|backlog_us| {
            degradation.record_window(SATURATED, backlog_us, LinkCongestion::None);
            degradation.get_level()
        });
        assert_eq!(levels, [0.0, 1.0]);
    }

    #[test]
    fn a_window_with_a_backlog_is_saturated_at_a_lower_utilization() {
        let mut degradation = Degradation::default();
        let levels = [(1.0, 140_000), (0.92, 260_000), (0.8, 380_000)].map(|(utilization, backlog_us)| {
            degradation.record_window(WindowLoad { utilization, ..BUSY }, backlog_us, LinkCongestion::None);
            degradation.get_level()
        });
        assert_eq!(levels, [0.0, 1.0, 2.0]);
    }

    #[test]
    fn the_load_of_a_start_groups_no_frames_and_later_leaderships_keep_the_level() {
        let degradation = &mut Degradation::default();
        for expected_level in [0.0, MAX_LEVEL] {
            assert_eq!(run_windows(degradation, 14, SATURATED, LinkCongestion::None), MAX_LEVEL);
            degradation.record_leadership();
            assert_eq!(degradation.get_level(), expected_level);
        }
    }

    #[test]
    fn congestion_degrades_a_busy_node_unless_it_is_a_longer_route() {
        let quiet = WindowLoad { datagrams_per_s: 1000.0, ..BUSY };
        for (load, congestion, expected_levels) in [
            (BUSY, LinkCongestion::Loss, [MAX_LEVEL, MAX_LEVEL]),
            (BUSY, LinkCongestion::Queue, [MAX_LEVEL, 0.0]),
            (quiet, LinkCongestion::Loss, [0.0, 0.0]),
        ] {
            let degradation = &mut Degradation::default();
            assert_eq!([20, 40].map(|count| run_windows(degradation, count, load, congestion)), expected_levels);
        }
    }

    #[test]
    fn a_fractional_level_splits_the_rooms_between_two_group_sizes() {
        let degradation = Degradation { level: 1.25, ..Degradation::default() };
        let count_rooms =
            |duration_us| (0..256).filter(|id| degradation.get_group_duration_us(RoomId(*id)) == duration_us).count();
        assert_eq!([0, 33_400, 66_800].map(count_rooms), [0, 192, 64]);
    }
}

//! A node's diagnosis of itself. An unhealthy node hands its rooms to healthy peers, before it has to be suspected.

use std::collections::BTreeMap;

use framelog_protocol::Zone;

use crate::failure_detector::{FailureDetector, MIN_QUEUE_DELAY_US, Peer};
use crate::pause_history::PauseHistory;
use crate::transport::PeerTransport;

/// Lateness beyond this is a stall; less is ordinary scheduling and batching.
const STALL_THRESHOLD_US: u64 = 15_000;
const WINDOW_US: u64 = 500_000;
/// A window is bad if this much of it was stalled, or spent in slow syncs.
const BAD_DURATION_US: u64 = WINDOW_US / 4;
const SLOW_SYNC_US: u64 = 40_000;
const STALLING_SYNC_US: u64 = 150_000;
const SLOW_ROUND_TRIP_US: u64 = 30_000;
/// A slow round trip within this of the shortest one to its zone is the distance between the zones, and no fault.
const MAX_DISTANCE_EXCESS_US: u64 = SLOW_ROUND_TRIP_US / 2;
/// This many consecutive bad windows make a node unhealthy, so that one pause does not.
const BAD_WINDOW_LIMIT: u32 = 3;
/// The paths to the players are congested after this many consecutive reports, a second apart. The node advertises the
/// first, so that it knows by the second whether its peers' players are as late.
const CONGESTED_REPORT_LIMIT: u32 = 2;
/// A sync that spans this many windows hangs. By then the node has been unhealthy long enough to hand over its rooms.
const HUNG_WINDOW_COUNT: u32 = 2 * BAD_WINDOW_LIMIT;
/// A node stays unhealthy this long after its last bad window, so that rooms do not oscillate.
const RECOVERY_DELAY_US: u64 = 5_000_000;
/// A node no longer counts as stalling once it has run without a stall for this long.
const STALL_FREE_DURATION_US: u64 = WINDOW_US / 2;

#[derive(Debug, Default)]
struct Symptom {
    bad_window_count: u32,
    present_until_us: u64,
}

impl Symptom {
    fn add_window(&mut self, now_us: u64, is_bad: bool) {
        self.bad_window_count = if is_bad { self.bad_window_count + 1 } else { 0 };
        if self.bad_window_count >= BAD_WINDOW_LIMIT {
            self.present_until_us = now_us + RECOVERY_DELAY_US;
        }
    }
}

#[derive(Debug, Default)]
pub struct Health {
    /// Players cannot reach the node.
    has_unusable_address: bool,
    is_low_on_disk_space: bool,
    /// Handing rooms over would add to this machine's load, so stalls, slow syncs and bad links are no ill health.
    has_colocated_players: bool,
    window_end_us: u64,
    stalled_us: u64,
    max_lateness_us: u64,
    /// Whether a stall has ended since the latest [`Health::advance`].
    has_stalled: bool,
    last_stall_us: u64,
    slow_sync_us: u64,
    /// A moving average over about eight syncs.
    sync_duration_us: u64,
    /// When the batch that is being written was handed to the disk.
    sync_start_us: Option<u64>,
    /// The windows that have ended during that sync. A pause of the whole process adds only one.
    sync_window_count: u32,
    bad_links_since_us: Option<u64>,
    /// The shortest of the peers' latest round trips when the links became bad, and by how much it has grown since.
    first_bad_round_trip_us: u64,
    queue_growth_us: u64,
    /// The shortest round trip to each other zone since this node started.
    min_round_trips_us: BTreeMap<Zone, u64>,
    pauses: PauseHistory,
    stalls: Symptom,
    slow_io: Symptom,
    congested_report_count: u32,
    congested_until_us: u64,
}

impl Health {
    /// Notes that the node runs `lateness_us` after its deadline, and returns the part that is a stall.
    #[inline]
    pub fn add_lateness(&mut self, lateness_us: u64) -> u64 {
        self.stalled_us += if lateness_us > STALL_THRESHOLD_US { lateness_us } else { 0 };
        self.max_lateness_us = self.max_lateness_us.max(lateness_us);
        self.has_stalled |= lateness_us > STALL_THRESHOLD_US;
        lateness_us.saturating_sub(STALL_THRESHOLD_US)
    }

    /// Notes a stall of `stall_us` that has ended at `now_us`.
    pub fn record_stall(&mut self, now_us: u64, stall_us: u64) {
        self.pauses.record_gap(now_us, stall_us + STALL_THRESHOLD_US);
    }

    /// Returns whether the node pauses again and again, and keeps its rooms only because its players are colocated.
    pub fn is_pausing_with_local_players(&self, now_us: u64) -> bool {
        self.has_colocated_players && self.pauses.is_pausing_often(now_us)
    }

    /// Returns the greatest lateness since the previous call.
    pub fn take_max_lateness_us(&mut self) -> u64 {
        std::mem::take(&mut self.max_lateness_us)
    }

    pub fn start_sync(&mut self, now_us: u64) {
        self.sync_start_us.get_or_insert(now_us);
    }

    pub fn finish_sync(&mut self, now_us: u64) {
        let duration_us = self.sync_start_us.take().map_or(0, |start_us| now_us.saturating_sub(start_us));
        self.sync_window_count = 0;
        self.sync_duration_us = (7 * self.sync_duration_us + duration_us) / 8;
        self.slow_sync_us += if duration_us > SLOW_SYNC_US { duration_us } else { 0 };
    }

    /// Takes in whether the players of most led rooms have been delayed in the last second.
    pub fn record_player_paths(&mut self, now_us: u64, is_congested: bool) {
        self.congested_report_count =
            if is_congested && !self.has_colocated_players { self.congested_report_count.saturating_add(1) } else { 0 };
        if self.congested_report_count >= CONGESTED_REPORT_LIMIT {
            tracing::warn!("the players of most rooms that this node leads get their frames late");
            self.congested_until_us = now_us + RECOVERY_DELAY_US;
        }
    }

    /// Returns whether the node's only symptom is a first report of congested paths to its players.
    pub fn has_unconfirmed_congestion(&self, now_us: u64) -> bool {
        self.congested_report_count > 0 && !self.is_unhealthy(now_us) && !self.has_bad_links(now_us)
    }

    /// Returns whether the links to the peers or the paths to the players are full, which ends as soon as the rooms have left.
    pub fn is_congested(&self, now_us: u64) -> bool {
        now_us < self.congested_until_us || self.has_bad_links(now_us) && self.queue_growth_us > MIN_QUEUE_DELAY_US
    }

    pub fn set_unusable_address(&mut self, has_unusable_address: bool) {
        self.has_unusable_address = has_unusable_address;
    }

    pub fn set_low_disk_space(&mut self, is_low_on_disk_space: bool) {
        self.is_low_on_disk_space = is_low_on_disk_space;
    }

    /// Updates the diagnosis, and tells `detector` and `transport` whether the disk hangs.
    pub fn advance(&mut self, now_us: u64, detector: &mut FailureDetector, transport: &mut PeerTransport) {
        self.has_colocated_players = transport.has_colocated_players();
        self.check_links(now_us, detector, transport);
        self.advance_window(now_us);
        let has_hung_disk = self.has_hung_disk();
        detector.set_hung_disk(has_hung_disk);
        if std::mem::replace(&mut transport.condition.has_hung_disk, has_hung_disk) != has_hung_disk {
            tracing::error!(has_hung_disk, "a WAL sync hangs, or has completed at last; a hung node counts as failed");
        }
    }

    fn advance_window(&mut self, now_us: u64) {
        if std::mem::take(&mut self.has_stalled) {
            self.last_stall_us = now_us;
        }
        if now_us < self.window_end_us {
            return;
        }
        self.window_end_us = now_us + WINDOW_US;
        let is_sync_stuck = self.sync_start_us.is_some_and(|start_us| now_us > start_us + BAD_DURATION_US);
        self.sync_window_count += u32::from(is_sync_stuck);
        let has_slow_disk = std::mem::take(&mut self.slow_sync_us) > BAD_DURATION_US || is_sync_stuck;
        self.slow_io
            .add_window(now_us, has_slow_disk && !self.has_colocated_players || self.bad_links_since_us.is_some());
        let has_stalled = std::mem::take(&mut self.stalled_us) > BAD_DURATION_US;
        self.stalls.add_window(now_us, has_stalled && !self.has_colocated_players);
    }

    fn check_links(&mut self, now_us: u64, detector: &FailureDetector, transport: &mut PeerTransport) {
        // One bad link may be the peer's fault. All of them are this node's, unless the peers have no good link either.
        let is_bad =
            |peer: &Peer| peer.round_trip_us > SLOW_ROUND_TRIP_US || transport.is_lossy(peer.member.peer_address);
        let mut live_peers = detector.get_peers().filter(|peer| peer.has_echoed && peer.suspected_since_us.is_none());
        // A link inside a zone says nothing about how far the zones are apart.
        let is_remote = |peer: &&Peer| peer.member.zone != transport.get_local().zone;
        let has_remote_peer = live_peers.clone().any(|peer| is_remote(&peer));
        let has_good_link = !live_peers.clone().filter(|peer| is_remote(peer) == has_remote_peer).all(is_bad);
        let mut is_only_distant = false;
        for peer in live_peers.clone().filter(is_remote) {
            let min_us = self.min_round_trips_us.entry(peer.member.zone).or_insert(u64::MAX);
            *min_us = peer.round_trip_us.min(*min_us);
            is_only_distant |=
                peer.round_trip_us <= *min_us + MAX_DISTANCE_EXCESS_US && !transport.is_lossy(peer.member.peer_address);
        }
        let has_bad_links = !has_good_link
            && !is_only_distant
            && !self.has_colocated_players
            && live_peers.any(|peer| peer.has_good_link);
        let samples_us = detector.get_peers().filter(|peer| peer.is_staying()).map(|peer| peer.latest_round_trip_us);
        let sample_us = samples_us.min().unwrap_or(0);
        if self.bad_links_since_us.is_none() {
            (self.first_bad_round_trip_us, self.queue_growth_us) = (sample_us, 0);
        }
        self.queue_growth_us = self.queue_growth_us.max(sample_us.saturating_sub(self.first_bad_round_trip_us));
        transport.has_good_link = has_good_link;
        self.bad_links_since_us = has_bad_links.then_some(self.bad_links_since_us.unwrap_or(now_us));
    }

    /// Returns whether the node hands over its leadership without waiting for bad windows. Unlike a slow disk, bad links delay
    /// each of a leader's commits.
    pub fn has_bad_links(&self, now_us: u64) -> bool {
        // If all links fill at once, the peers' reports of that are queued too.
        let delay_us = BAD_DURATION_US + if self.queue_growth_us > MIN_QUEUE_DELAY_US { WINDOW_US } else { 0 };
        self.bad_links_since_us.is_some_and(|since_us| now_us >= since_us + delay_us)
    }

    /// Returns whether the sync in progress has taken over a second.
    pub fn is_sync_overdue(&self) -> bool {
        self.sync_window_count >= BAD_WINDOW_LIMIT
    }

    /// Returns whether the sync in progress has taken half of the stall limit.
    pub fn is_sync_stalling(&self, now_us: u64) -> bool {
        self.sync_start_us.is_some_and(|start_us| now_us >= start_us + STALLING_SYNC_US)
    }

    #[inline]
    pub fn get_sync_duration_us(&self) -> u64 {
        self.sync_duration_us
    }

    pub fn is_low_on_disk_space(&self) -> bool {
        self.is_low_on_disk_space
    }

    pub fn has_hung_disk(&self) -> bool {
        self.sync_window_count >= HUNG_WINDOW_COUNT
    }

    /// Returns whether the node still stalls, whether its load or its machine is the cause.
    pub fn is_overloaded(&self, now_us: u64) -> bool {
        self.was_recently_overloaded(now_us) && now_us < self.last_stall_us + STALL_FREE_DURATION_US
    }

    pub fn can_accept_rooms(&self) -> bool {
        !(self.has_hung_disk() || self.is_low_on_disk_space || self.has_unusable_address)
    }

    pub fn was_recently_overloaded(&self, now_us: u64) -> bool {
        now_us < self.stalls.present_until_us
    }

    /// Returns whether the node's CPU, disk or links have recently been too slow, which more rooms can cause in any node.
    pub fn is_slow(&self, now_us: u64) -> bool {
        self.was_recently_overloaded(now_us) || self.had_slow_io(now_us) || self.has_bad_links(now_us)
    }

    pub fn is_unhealthy(&self, now_us: u64) -> bool {
        self.was_recently_overloaded(now_us) || self.had_slow_io(now_us) || self.has_unusable_address
    }

    fn had_slow_io(&self, now_us: u64) -> bool {
        now_us < self.slow_io.present_until_us.max(self.congested_until_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_ends_with_the_stalls_and_ill_health_later() {
        let mut health = Health::default();
        let mut run_steps = |steps: std::ops::RangeInclusive<u64>, lateness_us| {
            let end_us = steps.end() * 100_000;
            for step in steps {
                health.add_lateness(lateness_us);
                health.advance_window(step * 100_000);
            }
            (health.is_overloaded(end_us), health.is_unhealthy(end_us))
        };
        assert_eq!(run_steps(0..=5, 50_000), (false, false));
        assert_eq!(run_steps(6..=20, 50_000), (true, true));
        assert_eq!(run_steps(21..=23, 0), (false, true));
        assert_eq!(run_steps(24..=24, 50_000), (true, true));
        assert_eq!(run_steps(25..=70, 0), (false, false));
    }
}

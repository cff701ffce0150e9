//! The timeouts between the replicas of a room. Each is a margin for scheduling and loss, plus the measured time of
//! the exchange that it waits for. See journal/failover/timeouts-from-round-trips.md.

use framelog_protocol::{MAX_TICK_HZ, MemberId};

use crate::{Host, MAX_PAYLOAD_BYTES};

/// The longest supported round trip between two servers of a room.
pub const MAX_ROUND_TRIP_US: u64 = 250_000;
/// A leader with colocated players keeps its rooms through this much silence, unless one of them asks for another.
pub const MACHINE_PAUSE_TIMEOUT_US: u64 = 1_000_000;
/// A slower disk is faulty, and must not slow down the timers that route around it.
const MAX_SYNC_US: u64 = 100_000;

/// The first interval between repetitions of a poll or a vote request. They are harmless, so it ignores the round trip.
const RETRY_INTERVAL_US: u64 = 15_000;
const MAX_BACKOFF_EXPONENT: u32 = 4;
const CAMPAIGN_MARGIN_US: u64 = 100_000;
/// Lets a node with a slow disk or a lossy link answer before a rival starts again.
const PROMISE_MARGIN_US: u64 = 2_000_000;
/// Exceeds a tick at 30 Hz, so that a running room's commit length travels with its next entry.
const REPLY_MARGIN_US: u64 = 40_000;
/// The same while commits depend on one follower. It exceeds a tick at 60 Hz.
const DEGRADED_REPLY_MARGIN_US: u64 = 20_000;
/// The intervals between probes for entries that no voter has acknowledged. They are shorter than that of heartbeats, so
/// that probes pass a link which is not suspected, and they differ, so that a periodic outage does not hit all of them.
pub(crate) const URGENT_PROBE_INTERVALS_US: [u64; 3] = [9_000, 6_000, 7_000];
/// How many entries a peer that counts as caught up may lack, besides those in flight.
const LAG_MARGIN: u32 = 16;
const MIN_WINDOW_BYTES: usize = 16 * 1024;
/// The window of the slowest supported link and disk, rounded up.
pub(crate) const MAX_WINDOW_BYTES: usize = 144 * 1024;

const _: () = assert!(2 * RETRY_INTERVAL_US < CAMPAIGN_MARGIN_US && CAMPAIGN_MARGIN_US < PROMISE_MARGIN_US);

/// The one backoff rule: `base_us`, doubled for each of `failure_count` failures, up to 16 times `base_us`.
#[inline]
pub(crate) fn apply_backoff(base_us: u64, failure_count: u32) -> u64 {
    base_us << failure_count.min(MAX_BACKOFF_EXPONENT)
}

/// The repetitions of a poll or a vote request.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub(crate) struct Retries {
    count: u32,
}

impl Retries {
    /// Counts one transmission, and returns the time until the next.
    pub fn take_interval_us(&mut self) -> u64 {
        let interval_us = apply_backoff(RETRY_INTERVAL_US, self.count);
        self.count = (self.count + 1).min(MAX_BACKOFF_EXPONENT);
        interval_us
    }
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub(crate) struct Timeouts {
    round_trip_us: u64,
    sync_us: u64,
}

impl Timeouts {
    /// Returns the timeouts for the most distant of `member_ids` that is live. The local disk stands in for theirs.
    pub fn measure(member_ids: impl IntoIterator<Item = MemberId>, host: &impl Host) -> Self {
        let live_ids = member_ids.into_iter().filter(|member_id| !host.is_suspected(*member_id));
        let round_trip_us = live_ids.map(|member_id| host.get_round_trip_us(member_id)).max().unwrap_or(0);
        Self {
            round_trip_us: round_trip_us.min(MAX_ROUND_TRIP_US),
            sync_us: host.get_sync_duration_us().min(MAX_SYNC_US),
        }
    }

    /// Returns the time from a request to a reply that waits for the peer's disk, with half as much again for jitter.
    pub fn get_exchange_us(self) -> u64 {
        (self.round_trip_us + self.sync_us) * 3 / 2
    }

    /// Returns how long a peer may take to sync an entry that has arrived.
    pub fn get_sync_margin_us(self) -> u64 {
        self.sync_us * 3 / 2
    }

    /// Returns how long a leader waits for an acknowledgement, or for the vote request of a transfer's target.
    pub fn get_reply_timeout_us(self) -> u64 {
        REPLY_MARGIN_US + self.get_exchange_us()
    }

    /// Returns how long a leader waits for an acknowledgement without which nothing commits.
    pub fn get_degraded_reply_timeout_us(self) -> u64 {
        DEGRADED_REPLY_MARGIN_US + self.get_exchange_us()
    }

    /// Returns how long a replica waits for another's campaign, which takes a poll and a vote.
    pub fn get_campaign_timeout_us(self) -> u64 {
        CAMPAIGN_MARGIN_US + 2 * self.get_exchange_us()
    }

    /// Returns how long a replica lets the candidate of a recovery by all nodes collect the other promises.
    pub fn get_promise_timeout_us(self) -> u64 {
        PROMISE_MARGIN_US + 2 * self.get_exchange_us()
    }

    /// Returns the wait after a lost campaign or leadership: long enough for the winner's first append to arrive, plus a
    /// random part that separates rivals. `failure_count` earlier ballots have committed nothing.
    pub fn get_backoff_us(self, failure_count: u32, random: u64) -> u64 {
        self.round_trip_us + random % apply_backoff(RETRY_INTERVAL_US + self.round_trip_us / 2, failure_count) + 1
    }

    /// Returns how many bytes may be unacknowledged: twice what the largest room appends in one exchange, so a peer catches up.
    pub fn get_window_bytes(self) -> usize {
        (2 * (self.get_max_lag() - LAG_MARGIN) as usize * MAX_PAYLOAD_BYTES).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    /// Returns how many entries a peer that keeps up can have unacknowledged.
    pub fn get_max_lag(self) -> u32 {
        LAG_MARGIN + (self.get_exchange_us() * u64::from(MAX_TICK_HZ) / 1_000_000) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backoff_outlasts_a_round_trip_and_its_range_doubles_four_times() {
        let timeouts = Timeouts { round_trip_us: 10_000, sync_us: 0 };
        for (failure_count, range_us) in [(0, 20_000), (1, 40_000), (4, 320_000), (u32::MAX, 320_000)] {
            assert_eq!(timeouts.get_backoff_us(failure_count, range_us - 1), 10_000 + range_us);
            assert_eq!(timeouts.get_backoff_us(failure_count, range_us), 10_001);
        }
    }
}

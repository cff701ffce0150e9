//! How long a peer may be silent, from the silences that its link has shown. See `journal/failover-levers.md`.

use crate::transport::HEARTBEAT_INTERVAL_US;

const MIN_TIMEOUT_US: u64 = 3 * HEARTBEAT_INTERVAL_US;
/// With a tick, an election and two slow syncs, this keeps a failover under 300 ms.
const MAX_TIMEOUT_US: u64 = 120_000;
/// The timeout is this share of the longest recent silence, but exceeds the second longest by at most the margin:
/// a single outlier predicts little, and a raised timeout delays the next real failover.
const TIMEOUT_PERCENT: u64 = 250;
const MAX_MARGIN_US: u64 = 40_000;
/// A new link is assumed to have lost one heartbeat, which is forgotten within a few seconds.
const INITIAL_SILENCE_US: u64 = 2 * HEARTBEAT_INTERVAL_US;
const INITIAL_DURATION_US: u64 = 3_000_000;
/// A longer silence is an outage, and says nothing about the link's jitter.
pub(crate) const MAX_SILENCE_US: u64 = 300_000;
/// The time in which a recorded silence decays to zero.
const DECAY_DURATION_US: u64 = 60_000_000;

#[derive(Clone, Copy, Debug, Default)]
struct Silence {
    duration_us: u64,
    end_us: u64,
}

impl Silence {
    fn get_decayed_us(self, now_us: u64) -> u64 {
        self.duration_us * (self.end_us + DECAY_DURATION_US).saturating_sub(now_us) / DECAY_DURATION_US
    }
}

/// The local node's stalls count as silences too, so both ends of a link have about the same timeout.
#[derive(Debug)]
pub(crate) struct SuspicionTimeout {
    created_us: u64,
    last_heard_us: Option<u64>,
    longest: Silence,
    second_longest: Silence,
}

impl SuspicionTimeout {
    pub fn new(now_us: u64) -> Self {
        Self {
            created_us: now_us,
            last_heard_us: None,
            longest: Silence::default(),
            second_longest: Silence::default(),
        }
    }

    #[inline]
    pub fn handle_heartbeat(&mut self, now_us: u64) {
        let duration_us = self.last_heard_us.replace(now_us).map_or(0, |heard_us| now_us.saturating_sub(heard_us));
        if !(HEARTBEAT_INTERVAL_US..MAX_SILENCE_US).contains(&duration_us) {
            return;
        }
        let mut silences = [self.longest, self.second_longest, Silence { duration_us, end_us: now_us }];
        silences.sort_unstable_by_key(|silence| silence.get_decayed_us(now_us));
        [_, self.second_longest, self.longest] = silences;
    }

    pub fn get_timeout_us(&self, now_us: u64) -> u64 {
        let [first_us, second_us] = [self.longest, self.second_longest].map(|silence| silence.get_decayed_us(now_us));
        let assumed_us = if now_us < self.created_us + INITIAL_DURATION_US { INITIAL_SILENCE_US } else { 0 };
        let scaled_us = first_us.max(second_us).max(assumed_us) * TIMEOUT_PERCENT / 100;
        let repeated_us = first_us.min(second_us).max(HEARTBEAT_INTERVAL_US);
        scaled_us.min(repeated_us + MAX_MARGIN_US).clamp(MIN_TIMEOUT_US, MAX_TIMEOUT_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_follows_the_recent_silences() {
        for (silences_ms, expected_ms) in
            [(&[10][..], 30), (&[16], 40), (&[120], 50), (&[40, 40], 79), (&[200, 200], 120), (&[2000, 2000], 30)]
        {
            let (mut timeout, mut now_us) = (SuspicionTimeout::new(0), 0);
            assert_eq!(timeout.get_timeout_us(now_us), 50_000);
            for silence_ms in [10; 400].iter().chain(silences_ms) {
                now_us += silence_ms * 1000;
                timeout.handle_heartbeat(now_us);
            }
            assert_eq!(timeout.get_timeout_us(now_us) / 1000, expected_ms, "{silences_ms:?}");
            assert_eq!(timeout.get_timeout_us(now_us + DECAY_DURATION_US), MIN_TIMEOUT_US);
        }
    }
}

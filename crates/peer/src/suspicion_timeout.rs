//! How long a peer may be silent, from the silences that its link has shown. See `journal/failover-levers.md` and
//! `journal/hiding-pauses.md`.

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
/// The times in which a recorded silence decays to zero.
const LONG_DECAY_US: u64 = 60_000_000;
const SHORT_DECAY_US: u64 = 1_000_000;
/// The timeout of a new link, and the most that a single silence raises it to.
pub(crate) const MAX_STEADY_TIMEOUT_US: u64 = HEARTBEAT_INTERVAL_US + MAX_MARGIN_US;

#[derive(Clone, Copy, Debug, Default)]
struct Silence {
    duration_us: u64,
    end_us: u64,
}

/// The two longest silences, each of which decays to zero in `DECAY_US`.
#[derive(Debug, Default)]
struct LongestSilences<const DECAY_US: u64>([Silence; 2]);

impl<const DECAY_US: u64> LongestSilences<DECAY_US> {
    fn get_decayed_us(silence: Silence, now_us: u64) -> u64 {
        silence.duration_us * (silence.end_us + DECAY_US).saturating_sub(now_us) / DECAY_US
    }

    #[inline]
    fn add_silence(&mut self, silence: Silence) {
        let mut silences = [self.0[0], self.0[1], silence];
        silences.sort_unstable_by_key(|other| Self::get_decayed_us(*other, silence.end_us));
        [_, self.0[0], self.0[1]] = silences;
    }

    /// `assumed_us` is a lower bound on the longest silence.
    fn get_timeout_us(&self, now_us: u64, assumed_us: u64) -> u64 {
        let [first_us, second_us] = self.0.map(|silence| Self::get_decayed_us(silence, now_us));
        let scaled_us = first_us.max(second_us).max(assumed_us) * TIMEOUT_PERCENT / 100;
        let repeated_us = first_us.min(second_us).max(HEARTBEAT_INTERVAL_US);
        scaled_us.min(repeated_us + MAX_MARGIN_US).clamp(MIN_TIMEOUT_US, MAX_TIMEOUT_US)
    }
}

/// The local node's stalls count as silences too, so both ends of a link have about the same timeout.
#[derive(Debug)]
pub(crate) struct SuspicionTimeout {
    created_us: u64,
    last_heard_us: Option<u64>,
    last_minute: LongestSilences<LONG_DECAY_US>,
    last_second: LongestSilences<SHORT_DECAY_US>,
}

impl SuspicionTimeout {
    pub fn new(now_us: u64) -> Self {
        Self {
            created_us: now_us,
            last_heard_us: None,
            last_minute: LongestSilences::default(),
            last_second: LongestSilences::default(),
        }
    }

    #[inline]
    pub fn handle_heartbeat(&mut self, now_us: u64) {
        let duration_us = self.last_heard_us.replace(now_us).map_or(0, |heard_us| now_us.saturating_sub(heard_us));
        if (HEARTBEAT_INTERVAL_US..MAX_SILENCE_US).contains(&duration_us) {
            let silence = Silence { duration_us, end_us: now_us };
            self.last_minute.add_silence(silence);
            self.last_second.add_silence(silence);
        }
    }

    /// A failover hides a peer's occasional pause from the players. So a node that `can_take_over` waits longer than
    /// `MAX_STEADY_TIMEOUT_US` only for a peer that falls silent several times a second.
    pub fn get_timeout_us(&self, now_us: u64, can_take_over: bool) -> u64 {
        let assumed_us = if now_us < self.created_us + INITIAL_DURATION_US { INITIAL_SILENCE_US } else { 0 };
        let limit_us = if can_take_over { self.last_second.get_timeout_us(now_us, 0) } else { MAX_TIMEOUT_US };
        self.last_minute.get_timeout_us(now_us, assumed_us).min(limit_us.max(MAX_STEADY_TIMEOUT_US))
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
            assert_eq!(timeout.get_timeout_us(now_us, false), 50_000);
            for silence_ms in [10; 400].iter().chain(silences_ms) {
                now_us += silence_ms * 1000;
                timeout.handle_heartbeat(now_us);
            }
            assert_eq!(timeout.get_timeout_us(now_us, false) / 1000, expected_ms, "{silences_ms:?}");
            assert_eq!(timeout.get_timeout_us(now_us + LONG_DECAY_US, false), MIN_TIMEOUT_US);
        }
    }

    #[test]
    fn only_frequent_silences_raise_the_timeout_of_a_node_that_can_take_over() {
        for (heartbeat_count, expected_ms) in [(2, [120, 120]), (100, [50, 120])] {
            let (mut timeout, mut now_us) = (SuspicionTimeout::new(0), 0);
            for silence_ms in [vec![100], vec![10; heartbeat_count]].concat().repeat(4) {
                now_us += silence_ms * 1000;
                timeout.handle_heartbeat(now_us);
            }
            assert_eq!(
                [true, false].map(|can_take_over| timeout.get_timeout_us(now_us, can_take_over) / 1000),
                expected_ms
            );
        }
    }
}

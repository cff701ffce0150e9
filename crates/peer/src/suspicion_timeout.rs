//! How long a peer may be silent, from the silences that its link has shown. See `journal/failover/failover-levers.md`
//! and `journal/failover/hiding-pauses.md`.

use crate::transport::HEARTBEAT_INTERVAL_US;

const MIN_TIMEOUT_US: u64 = 3 * HEARTBEAT_INTERVAL_US;
/// With a tick, an election and two slow syncs, this keeps a failover under 300 ms.
pub(crate) const MAX_TIMEOUT_US: u64 = 120_000;
/// The timeout is this share of the longest recent silence, but exceeds the second longest by at most the margin:
/// a single outlier predicts little, and a raised timeout delays the next real failover.
const TIMEOUT_PERCENT: u64 = 250;
const MAX_MARGIN_US: u64 = 40_000;
/// For this long a link is new.
const INITIAL_DURATION_US: u64 = 3_000_000;
/// A longer silence is an outage, and says nothing about the link's jitter.
pub(crate) const MAX_SILENCE_US: u64 = 300_000;
/// A shorter silence is a late or a lost heartbeat, and a longer one a pause.
pub(crate) const MAX_JITTER_US: u64 = 5 * HEARTBEAT_INTERVAL_US / 2;
/// The times in which a recorded silence decays to zero.
const LONG_DECAY_US: u64 = 60_000_000;
const JITTER_DECAY_US: u64 = 10_000_000;
const SHORT_DECAY_US: u64 = 1_000_000;
/// The timeout of a new link, the most that a single silence raises it to, and the most while a failover is cheap.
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

    /// Returns the second longest silence.
    fn get_repeated_us(&self, now_us: u64) -> u64 {
        let [first_us, second_us] = self.0.map(|silence| Self::get_decayed_us(silence, now_us));
        first_us.min(second_us)
    }

    fn get_timeout_us(&self, now_us: u64) -> u64 {
        let [first_us, second_us] = self.0.map(|silence| Self::get_decayed_us(silence, now_us));
        let repeated_us = self.get_repeated_us(now_us).max(HEARTBEAT_INTERVAL_US);
        scale_silence(first_us.max(second_us)).min(repeated_us + MAX_MARGIN_US).min(MAX_TIMEOUT_US)
    }
}

/// What speaks against a failover that would only hide a pause of the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FailoverCost {
    /// Nothing, so the timeout covers only the link's lost heartbeats.
    Low,
    /// The local node or most of its peers fall silent several times a second, so a new leader would be no better. Or the
    /// link is lossy, and its silences are not the peer's.
    Noise,
    /// The local node has no time for further rooms.
    Overload,
    /// The peer's players would all cross its machine's link.
    ColocatedPlayers,
}

/// The local node's stalls count as silences too, so both ends of a link have about the same timeout.
#[derive(Debug)]
pub(crate) struct SuspicionTimeout {
    created_us: u64,
    last_contact_time_us: Option<u64>,
    last_minute: LongestSilences<LONG_DECAY_US>,
    last_second: LongestSilences<SHORT_DECAY_US>,
    /// Only the silences below `MAX_JITTER_US`.
    jitter: LongestSilences<JITTER_DECAY_US>,
}

impl SuspicionTimeout {
    pub fn new(now_us: u64) -> Self {
        Self {
            created_us: now_us,
            last_contact_time_us: None,
            last_minute: LongestSilences::default(),
            last_second: LongestSilences::default(),
            jitter: LongestSilences::default(),
        }
    }

    #[inline]
    pub fn handle_heartbeat(&mut self, now_us: u64) {
        let duration_us = self
            .last_contact_time_us
            .replace(now_us)
            .map_or(0, |contact_time_us| now_us.saturating_sub(contact_time_us));
        if (HEARTBEAT_INTERVAL_US..MAX_SILENCE_US).contains(&duration_us) {
            let silence = Silence { duration_us, end_us: now_us };
            self.last_minute.add_silence(silence);
            self.last_second.add_silence(silence);
            if duration_us < MAX_JITTER_US {
                self.jitter.add_silence(silence);
            }
        }
    }

    /// Returns whether the peer has fallen silent several times in the last second.
    pub fn is_noisy(&self, now_us: u64) -> bool {
        self.last_second.get_timeout_us(now_us) > MAX_STEADY_TIMEOUT_US
    }

    pub fn get_timeout_us(&self, now_us: u64, cost: FailoverCost) -> u64 {
        let timeout_us = match cost {
            FailoverCost::Low => scale_silence(self.jitter.get_repeated_us(now_us)).min(MAX_STEADY_TIMEOUT_US),
            FailoverCost::Noise => self.last_second.get_timeout_us(now_us).max(MAX_STEADY_TIMEOUT_US),
            FailoverCost::Overload => self.last_minute.get_timeout_us(now_us),
            FailoverCost::ColocatedPlayers => MAX_TIMEOUT_US,
        };
        timeout_us.max(if now_us < self.created_us + INITIAL_DURATION_US {
            MAX_STEADY_TIMEOUT_US
        } else {
            MIN_TIMEOUT_US
        })
    }
}

fn scale_silence(silence_us: u64) -> u64 {
    silence_us * TIMEOUT_PERCENT / 100
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the timeout of a link that has had 4 s of punctual heartbeats and then `silences_ms`, and the time.
    fn record_silences(silences_ms: &[u64]) -> (SuspicionTimeout, u64) {
        let (mut timeout, mut now_us) = (SuspicionTimeout::new(0), 0);
        for silence_ms in [10; 400].iter().chain(silences_ms) {
            now_us += silence_ms * 1000;
            timeout.handle_heartbeat(now_us);
        }
        (timeout, now_us)
    }

    #[test]
    fn timeout_follows_the_recent_silences() {
        assert_eq!(SuspicionTimeout::new(0).get_timeout_us(0, FailoverCost::Overload), 50_000);
        for (silences_ms, expected_ms) in
            [(&[10][..], 30), (&[16], 40), (&[120], 50), (&[40, 40], 79), (&[200, 200], 120), (&[2000, 2000], 30)]
        {
            let (timeout, now_us) = record_silences(silences_ms);
            assert_eq!(timeout.get_timeout_us(now_us, FailoverCost::Overload) / 1000, expected_ms, "{silences_ms:?}");
            assert_eq!(timeout.get_timeout_us(now_us + LONG_DECAY_US, FailoverCost::Overload), MIN_TIMEOUT_US);
        }
    }

    #[test]
    fn repeatedly_lost_heartbeats_raise_the_timeout_of_a_cheap_failover() {
        let timeouts_ms = [&[20][..], &[20, 10, 20]].map(|silences_ms| {
            let (timeout, now_us) = record_silences(silences_ms);
            timeout.get_timeout_us(now_us, FailoverCost::Low) / 1000
        });
        assert_eq!(timeouts_ms, [30, 49]);
    }

    #[test]
    fn pauses_raise_the_timeout_only_as_far_as_a_failover_has_a_cost() {
        use FailoverCost::*;
        for (heartbeat_count, expected_ms) in [(2, [30, 120, 120, 120]), (100, [30, 50, 120, 120])] {
            let (timeout, now_us) = record_silences(&[vec![100], vec![10; heartbeat_count]].concat().repeat(4));
            let costs = [Low, Noise, Overload, ColocatedPlayers];
            assert_eq!(costs.map(|cost| timeout.get_timeout_us(now_us, cost) / 1000), expected_ms);
            assert_eq!(timeout.is_noisy(now_us), heartbeat_count == 2);
        }
    }
}

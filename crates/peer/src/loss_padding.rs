//! When the datagrams of a lossy peer link are padded to the full size.
//!
//! Padding makes a path that drops only large datagrams fail completely, so that it does not look alive through its
//! heartbeats. It also multiplies the link's bytes, which sustains a congestion. It therefore pauses as soon as a padded
//! datagram has arrived, and stops while the link has a queue. See journal/scale/overload-cascade.md.

use crate::failure_detector::MIN_QUEUE_DELAY_US;

/// Padding lasts about one round trip, and a pause this many, within the bounds below.
const PAUSE_ROUND_TRIP_COUNT: u64 = 16;
/// A size limit that begins during a pause is detected after it.
const MIN_PAUSE_US: u64 = 100_000;
const MAX_PAUSE_US: u64 = 5_000_000;

#[derive(Clone, Copy, Debug, Default)]
enum Phase {
    #[default]
    Idle,
    /// The heartbeats from `first_sequence` on are in padded datagrams.
    Active {
        first_sequence: u64,
    },
    Paused {
        end_us: u64,
    },
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LossPadding {
    phase: Phase,
    min_round_trip_us: Option<u64>,
}

impl LossPadding {
    /// Takes in a heartbeat of the peer, which has received the local heartbeat `received_sequence` of `sent_sequence`.
    #[inline]
    pub fn handle_report(
        &mut self,
        now_us: u64,
        round_trip_us: u64,
        reports_loss: bool,
        (received_sequence, sent_sequence): (u64, u64),
    ) {
        // A heartbeat without an echo has a round trip of 0.
        if round_trip_us > 0 && self.min_round_trip_us.is_none_or(|min_us| round_trip_us < min_us) {
            self.min_round_trip_us = Some(round_trip_us);
        }
        let has_queue = self.min_round_trip_us.is_some_and(|min_us| round_trip_us > min_us + MIN_QUEUE_DELAY_US);
        self.phase = match self.phase {
            Phase::Paused { end_us } if now_us < end_us => return,
            Phase::Active { first_sequence } if received_sequence >= first_sequence => Phase::Paused {
                end_us: now_us + (PAUSE_ROUND_TRIP_COUNT * round_trip_us).clamp(MIN_PAUSE_US, MAX_PAUSE_US),
            },
            _ if !reports_loss || has_queue => Phase::Idle,
            Phase::Active { .. } => return,
            _ => Phase::Active { first_sequence: sent_sequence + 1 },
        };
    }

    #[inline]
    pub fn is_active(self) -> bool {
        matches!(self.phase, Phase::Active { .. })
    }

    /// Returns whether a full-size datagram has recently arrived despite the loss.
    pub fn is_paused(self) -> bool {
        matches!(self.phase, Phase::Paused { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 1,000 heartbeats are padded. They are 10 ms apart, and each report shows loss.
    fn count_padded_heartbeats(round_trip_us: u64, get_received_sequence: impl Fn(u64) -> u64) -> usize {
        let mut padding = LossPadding::default();
        let is_padded = |sequence: &u64| {
            padding.handle_report(
                sequence * 10_000,
                round_trip_us,
                true,
                (get_received_sequence(*sequence), *sequence),
            );
            padding.is_active()
        };
        (100..1100).filter(is_padded).count()
    }

    #[test]
    fn padding_lasts_only_while_no_padded_datagram_arrives() {
        assert_eq!(count_padded_heartbeats(0, |_| 100), 1000);
        for in_flight_count in [0, 5, 30] {
            let padded_count =
                count_padded_heartbeats((in_flight_count + 1) * 10_000, |sequence| sequence - in_flight_count);
            assert!((40..=70).contains(&padded_count), "{padded_count} with in_flight_count = {in_flight_count}");
        }
    }
}

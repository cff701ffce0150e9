//! Measures the loss on one connection's uplink, from the gaps in its sequence numbers.

use framelog_protocol::LinkSample;

#[derive(Debug, Default)]
pub(super) struct LinkMeter {
    /// The sequence numbers below the highest that have not arrived.
    missing_count: u32,
    sampled_missing_count: u32,
    sampled_sequence: u32,
}

impl LinkMeter {
    /// Notes the arrival of `sequence`, which does not directly follow `highest_sequence` and is no duplicate.
    #[cold]
    pub fn handle_irregular_arrival(&mut self, sequence: u32, highest_sequence: u32) {
        self.missing_count = match sequence.checked_sub(highest_sequence) {
            Some(distance) => self.missing_count.saturating_add(distance.saturating_sub(1)),
            None => self.missing_count.saturating_sub(1),
        };
    }

    /// Returns the measurements since the previous call, unless nothing has arrived since.
    pub fn take_sample(&mut self, highest_sequence: u32, round_trip_us: Option<u64>) -> Option<LinkSample> {
        let datagram_count = highest_sequence - std::mem::replace(&mut self.sampled_sequence, highest_sequence);
        // A datagram that was only reordered cancels a later loss.
        let lost_datagram_count = self.missing_count.saturating_sub(self.sampled_missing_count);
        self.sampled_missing_count += lost_datagram_count;
        let round_trip_ms = round_trip_us.map(|round_trip_us| (round_trip_us / 1000) as u32);
        (datagram_count > 0).then(|| LinkSample {
            round_trip_count: round_trip_ms.is_some().into(),
            round_trip_sum_ms: round_trip_ms.unwrap_or(0),
            max_round_trip_ms: round_trip_ms.unwrap_or(0),
            datagram_count,
            lost_datagram_count,
            wait_ms: 0,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reordering_is_no_loss() {
        let mut meter = LinkMeter::default();
        let take_counts = |meter: &mut LinkMeter, highest_sequence| {
            meter.take_sample(highest_sequence, None).map(|sample| (sample.datagram_count, sample.lost_datagram_count))
        };
        meter.handle_irregular_arrival(5, 1);
        meter.handle_irregular_arrival(3, 5);
        assert_eq!(take_counts(&mut meter, 5), Some((5, 2)));
        assert_eq!(take_counts(&mut meter, 5), None);
        meter.handle_irregular_arrival(4, 5);
        meter.handle_irregular_arrival(8, 5);
        assert_eq!(take_counts(&mut meter, 8), Some((3, 1)));
    }
}

//! Measures the downlink's share of the queueing delay, from the room times in the primary's timing reports.

use framelog_protocol::Timing;

/// A downlink is narrow if it has delayed every report by this much for `STANDING_DURATION_US`. The datagrams that a
/// spike has held arrive together, so they do not count.
const STANDING_DELAY_US: u64 = 30_000;
const STANDING_DURATION_US: u64 = 200_000;
/// For this long after a standing queue the downlink counts as narrow.
const NARROW_DURATION_US: u64 = 30_000_000;
/// The base delay rises by this fraction of the elapsed time, to follow clock drift and a longer route.
const BASE_RISE_DIVISOR: u64 = 256;

#[derive(Debug, Default)]
pub(crate) struct DownlinkQueue {
    /// A schedule's id, and the least difference between a report's receipt time and its send time on that schedule.
    base: Option<(u8, i64)>,
    last_report_us: u64,
    delayed_since_us: Option<u64>,
    narrow_until_us: u64,
}

impl DownlinkQueue {
    /// Returns how long the datagram with `timing` waited in the downlink.
    pub fn handle_timing(&mut self, now_us: u64, timing: &Timing) -> u64 {
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.last_report_us, now_us));
        let sent_us = timing.arrival_room_time_us.saturating_add_unsigned(timing.hold_time_us);
        let offset_us = now_us.cast_signed().saturating_sub(sent_us);
        let base_us = self.base.filter(|(id, _)| *id == timing.schedule_id).map_or(offset_us, |(_, base_us)| {
            base_us.saturating_add_unsigned(elapsed_us / BASE_RISE_DIVISOR).min(offset_us)
        });
        self.base = Some((timing.schedule_id, base_us));
        let delay_us = offset_us.abs_diff(base_us);
        self.delayed_since_us = (delay_us > STANDING_DELAY_US).then(|| self.delayed_since_us.unwrap_or(now_us));
        if self.delayed_since_us.is_some_and(|since_us| now_us >= since_us + STANDING_DURATION_US) {
            self.narrow_until_us = now_us + NARROW_DURATION_US;
        }
        delay_us
    }

    /// Returns whether the latest report has waited in a narrow downlink.
    pub fn has_queue(&self, now_us: u64) -> bool {
        self.delayed_since_us.is_some() && self.is_narrow(now_us)
    }

    pub fn is_narrow(&self, now_us: u64) -> bool {
        now_us < self.narrow_until_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_delay_that_lasts_on_one_schedule_shows_a_narrow_downlink() {
        let get_spike_delay_ms: fn(u64) -> u64 = |index: u64| 400_u64.saturating_sub(index * 16);
        let cases = [(get_spike_delay_ms, 0, false), (|index| index * 4, 0, true), (|_| 400, 1, false)];
        for (get_delay_ms, schedule_id, expected) in cases {
            let mut queue = DownlinkQueue::default();
            let timing = Timing { echoed_sequence: 0, schedule_id: 0, arrival_room_time_us: 0, hold_time_us: 0 };
            queue.handle_timing(0, &timing);
            for index in 0..40 {
                let timing = Timing { schedule_id, arrival_room_time_us: index as i64 * 16_000, ..timing };
                queue.handle_timing(index * 16_000 + get_delay_ms(index) * 1000, &timing);
            }
            assert_eq!([2_000_000, 32_000_000].map(|now_us| queue.is_narrow(now_us)), [expected, false]);
        }
    }
}

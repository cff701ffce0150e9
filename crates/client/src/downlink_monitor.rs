//! Detects a downlink that is slower than the room's stream: entries keep arriving, and the backlog grows all the same.

const PERIOD_US: u64 = 4_000_000;
/// The downlink is too slow once the backlog has kept growing through this many periods in which the server was sending.
const MAX_GROWTH_COUNT: u8 = 3;
/// A longer time without a span is an outage, after which the backlog says nothing about the bandwidth.
const MAX_SPAN_INTERVAL_US: u64 = 2_000_000;
/// A smaller backlog occurs in normal play.
const MIN_BACKLOG_COUNT: u32 = 16;

#[derive(Clone, Copy, Debug)]
struct Period {
    end_us: u64,
    start_backlog_count: u32,
    start_length: u32,
    span_count: u32,
    lost_datagram_count: u32,
    /// The number of periods in which the backlog grew while the server was sending, since the last one without growth.
    growth_count: u8,
}

#[derive(Debug, Default)]
pub(crate) struct DownlinkMonitor {
    period: Option<Period>,
    last_span_us: u64,
    /// A period has ended with a larger backlog, which the path from the serving replica may have caused.
    needs_other_replica: bool,
}

impl DownlinkMonitor {
    /// Discards the evidence, because the server limits the stream.
    pub fn reset(&mut self) {
        self.period = None;
    }

    /// Returns whether another replica should serve the next period, once for each.
    pub fn take_replica_change(&mut self) -> bool {
        std::mem::take(&mut self.needs_other_replica)
    }

    /// Returns whether the backlog has grown through a period, or by `max_growth_count` entries in the current one.
    #[cfg(feature = "udp")]
    pub fn is_falling_behind(&self, backlog_count: u32, max_growth_count: u32) -> bool {
        self.period.is_some_and(|period| {
            let growth_count = backlog_count.saturating_sub(period.start_backlog_count);
            (period.growth_count > 0 && growth_count > 0) || growth_count >= max_growth_count.max(MIN_BACKLOG_COUNT)
        })
    }

    /// Excludes `stall_us` in which the game did not run, and the `frame_count` frames that the room confirmed in it.
    pub fn discount_stall(&mut self, stall_us: u64, frame_count: u32) {
        if let Some(period) = &mut self.period {
            period.end_us = period.end_us.saturating_add(stall_us);
            period.start_backlog_count = period.start_backlog_count.saturating_add(frame_count);
        }
    }

    /// Takes in the log's length and backlog after a span that follows `lost_count` lost datagrams, and returns whether
    /// the downlink is too slow.
    pub fn handle_span(&mut self, now_us: u64, length: u32, backlog_count: u32, lost_count: u32) -> bool {
        let previous_us = std::mem::replace(&mut self.last_span_us, now_us);
        if backlog_count < MIN_BACKLOG_COUNT || now_us > previous_us + MAX_SPAN_INTERVAL_US {
            self.period = None;
            return false;
        }
        let next = Period {
            end_us: now_us + PERIOD_US,
            start_backlog_count: backlog_count,
            start_length: length,
            span_count: 0,
            lost_datagram_count: 0,
            growth_count: 0,
        };
        let period = self.period.get_or_insert(next);
        period.span_count = period.span_count.saturating_add(1);
        period.lost_datagram_count = period.lost_datagram_count.saturating_add(lost_count);
        if now_us >= period.end_us {
            // A link that drops over a third of the datagrams may deliver no entry that extends the log.
            let was_sending = length > period.start_length || period.lost_datagram_count > period.span_count / 2;
            let growth_count = period.growth_count.saturating_add(u8::from(was_sending));
            let has_grown = backlog_count > period.start_backlog_count;
            self.needs_other_replica = has_grown && was_sending;
            *period = if has_grown { Period { growth_count, ..next } } else { next };
        }
        period.growth_count >= MAX_GROWTH_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second in which a client fails that gets `entries_per_s` of 60, in one span every `interval_s`.
    fn find_failure_s(entries_per_s: u32, interval_s: usize) -> Option<u32> {
        let mut monitor = DownlinkMonitor::default();
        (0..60).step_by(interval_s).find(|&time_s| {
            let length = entries_per_s * time_s;
            monitor.handle_span(u64::from(time_s) * 1_000_000, length, 1000 + 60 * time_s - length, 0)
        })
    }

    #[test]
    #[cfg(feature = "udp")]
    fn stream_falls_behind_long_before_it_is_too_slow_but_not_in_a_catch_up() {
        for (entries_per_s, expected_s) in [(0, Some(1)), (30, Some(2)), (55, Some(5)), (60, None), (70, None)] {
            let mut monitor = DownlinkMonitor::default();
            let behind_s = (0..60).find(|&time_s| {
                let backlog_count = 1000 + 60 * time_s - entries_per_s * time_s;
                monitor.handle_span(u64::from(time_s) * 1_000_000, entries_per_s * time_s, backlog_count, 0);
                monitor.is_falling_behind(backlog_count, 60)
            });
            assert_eq!(behind_s, expected_s, "entries_per_s = {entries_per_s}");
        }
    }

    #[test]
    fn stream_that_stalls_after_some_entries_is_not_a_slow_downlink() {
        let mut monitor = DownlinkMonitor::default();
        for time_s in 0..60 {
            let length = 60 * time_s.min(2);
            assert!(!monitor.handle_span(u64::from(time_s) * 1_000_000, length, 1000 + 60 * time_s - length, 0));
        }
    }

    #[test]
    fn only_a_backlog_that_grows_while_entries_arrive_is_a_slow_downlink() {
        assert_eq!(find_failure_s(59, 1), Some(12));
        assert_eq!([find_failure_s(61, 1), find_failure_s(0, 1), find_failure_s(30, 3)], [None; 3]);
    }
}

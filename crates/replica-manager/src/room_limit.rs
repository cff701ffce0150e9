//! How many rooms a node may lead after its link was full or flapping. Only rooms show whether that has ended, so the node
//! gets them back gradually. See journal/failover/congested-player-path.md.

/// The node gets no room for this long, like a leader that its players did not reach.
const DELAY_US: u64 = 30_000_000;
/// The limit then doubles at this interval, which exceeds the time to diagnose a full link.
const DOUBLING_INTERVAL_US: u64 = 4_000_000;
const MAX_EXPONENT: u64 = 12;

#[derive(Debug, Default)]
pub(crate) struct RoomLimit {
    start_us: Option<u64>,
}

impl RoomLimit {
    /// Returns the limit, if there is one.
    pub fn update(&mut self, now_us: u64, has_symptom: bool) -> Option<u32> {
        if has_symptom {
            self.start_us = Some(now_us + DELAY_US);
        }
        let Some(elapsed_us) = now_us.checked_sub(self.start_us?) else { return Some(0) };
        let exponent = elapsed_us / DOUBLING_INTERVAL_US;
        (exponent <= MAX_EXPONENT).then(|| 1 << exponent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_doubles_from_30_s_after_the_congestion_until_it_ends() {
        let mut limit = RoomLimit::default();
        let limits = [0, 1, 30, 31, 35, 39, 82, 83].map(|time_s| limit.update(time_s * 1_000_000, time_s == 1));
        assert_eq!(limits, [None, Some(0), Some(0), Some(1), Some(2), Some(4), Some(4096), None]);
    }
}

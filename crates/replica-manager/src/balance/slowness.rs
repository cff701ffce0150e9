//! Whether a node is persistently slower than its peers, and for how long it then gets no rooms back.
//! See journal/failover/slow-servers.md.

const WINDOW_US: u64 = 1_000_000;
const WINDOW_COUNT: usize = 4;
/// Half of the silence after which a node is suspected. A shorter delay is not worth a move.
const MIN_SLOW_LATENESS_US: u32 = 25_000;
/// A slow node's best window is this many times later than a faster peer's worst.
const MIN_SLOW_RATIO: u32 = 2;
const MIN_HOLD_DOWN_US: u64 = 10_000_000;
const MAX_HOLD_DOWN_US: u64 = 320_000_000;

/// The event loop's greatest lateness in each of the last windows.
#[derive(Debug, Default)]
pub(super) struct LatenessWindows {
    finished_us: [u32; WINDOW_COUNT],
    current_us: u32,
    window_end_us: u64,
}

impl LatenessWindows {
    pub fn add_lateness(&mut self, now_us: u64, lateness_us: u64) {
        self.current_us = self.current_us.max(lateness_us.try_into().unwrap_or(u32::MAX));
        if now_us >= self.window_end_us {
            self.finished_us.rotate_right(1);
            (self.finished_us[0], self.window_end_us) = (std::mem::take(&mut self.current_us), now_us + WINDOW_US);
        }
    }

    /// Returns the value that peers compare theirs with.
    pub fn get_max_us(&self) -> u32 {
        self.finished_us.into_iter().fold(self.current_us, u32::max)
    }

    /// Returns whether over two thirds of the peers are markedly faster, which cannot hold for equally busy nodes.
    pub fn is_slower_than(&self, peer_max_us: impl Iterator<Item = u32> + Clone) -> bool {
        let min_us = self.finished_us.into_iter().fold(u32::MAX, u32::min);
        min_us >= MIN_SLOW_LATENESS_US
            && 3 * peer_max_us.clone().filter(|max_us| *max_us <= min_us / MIN_SLOW_RATIO).count()
                > 2 * peer_max_us.count()
    }
}

/// The time after a symptom in which a node gets no rooms back. Without its rooms it looks healthy, so each relapse
/// doubles that time.
#[derive(Debug, Default)]
pub(super) struct HoldDown {
    duration_us: u64,
    end_us: u64,
}

impl HoldDown {
    /// Returns whether the hold-down is in force.
    pub fn update(&mut self, now_us: u64, has_symptom: bool) -> bool {
        if has_symptom {
            if now_us >= self.end_us {
                let doubled_us = if now_us < self.end_us + MAX_HOLD_DOWN_US { 2 * self.duration_us } else { 0 };
                self.duration_us = doubled_us.clamp(MIN_HOLD_DOWN_US, MAX_HOLD_DOWN_US);
            }
            self.end_us = now_us + self.duration_us;
        }
        now_us < self.end_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_slow(local_ms: [u64; 4], peer_ms: &[u32]) -> bool {
        let mut windows = LatenessWindows::default();
        (0..)
            .zip(local_ms)
            .for_each(|(index, lateness_ms)| windows.add_lateness(index * WINDOW_US, lateness_ms * 1000));
        windows.is_slower_than(peer_ms.iter().map(|lateness_ms| lateness_ms * 1000))
    }

    #[test]
    fn only_a_lasting_and_exceptional_lateness_is_slow() {
        assert!(is_slow([30, 40, 35, 30], &[2, 15, 3, 90]));
        assert!(!is_slow([30, 2000, 1, 30], &[2, 2, 2, 2]));
        assert!(!is_slow([20; 4], &[1, 1, 1, 1]));
        assert!(!is_slow([60; 4], &[40, 35, 2, 2]));
        assert!(!is_slow([60; 4], &[]));
    }

    #[test]
    fn a_relapse_doubles_the_hold_down_until_it_is_forgotten() {
        let mut hold_down = HoldDown::default();
        let durations_s = [0, 15, 40, 1000].map(|start_s: u64| {
            (start_s..).take_while(|time_s| hold_down.update(time_s * 1_000_000, *time_s == start_s)).count()
        });
        assert_eq!(durations_s, [10, 20, 40, 10]);
    }
}

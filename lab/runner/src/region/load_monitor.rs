//! Notices during a run that this machine's load has failed.

use std::collections::VecDeque;

use framelog_scenario::Scenario;

use crate::LoadProgress;

/// The load has collapsed if the players get under `MIN_FRAME_SHARE` of their frames in this time.
const WINDOW_US: u64 = 10_000_000;
const MIN_FRAME_SHARE: f64 = 0.5;

pub(super) struct LoadMonitor {
    /// The frames a second that a client gets at least, on average over all clients, while the client events act.
    frame_rate: f64,
    end_us: u64,
    /// The samples of the last `WINDOW_US`, and one before them.
    samples: VecDeque<LoadProgress>,
}

impl LoadMonitor {
    pub fn new(scenario: &Scenario) -> Self {
        let tick_hz =
            scenario.room_classes.iter().map(|class| class.tick_hz.get_bounds().0).reduce(f64::min).unwrap_or(0.0);
        let online_share: f64 =
            scenario.client_events.iter().map(|event| 1.0 - event.fraction.unwrap_or(1.0)).product();
        Self { frame_rate: tick_hz * online_share, end_us: scenario.get_measurement_end_us(), samples: VecDeque::new() }
    }

    pub fn find_failure(&mut self, progress: LoadProgress) -> Option<String> {
        if progress.violation_count > 0 {
            return Some(format!("its players saw {} violations", progress.violation_count));
        }
        self.samples.push_back(progress);
        while self.samples.get(1).is_some_and(|sample| sample.time_us + WINDOW_US <= progress.time_us) {
            self.samples.pop_front();
        }
        let first = self.samples.front().filter(|first| first.time_us + WINDOW_US <= progress.time_us)?;
        // A room that is not admitted has no clients.
        let client_count = self.samples.iter().map(|sample| sample.client_count.max(sample.live_room_count)).min()?;
        let expected_count = client_count as f64 * self.frame_rate * (progress.time_us - first.time_us) as f64 / 1e6;
        let frame_count = progress.delivered_frame_count - first.delivered_frame_count;
        (progress.time_us <= self.end_us && (frame_count as f64) < MIN_FRAME_SHARE * expected_count).then(|| {
            format!(
                "its players got {frame_count} of {expected_count:.0} frames in the {} s until {} s",
                WINDOW_US / 1_000_000,
                progress.time_us / 1_000_000
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::region::plan::tests::SCENARIO;

    /// Returns the first second with a failure, if each of 10 rooms gets `frame_rate` frames a second from second 20 on.
    fn find_failure_s(client_count: u64, frame_rate: u64) -> Option<u64> {
        let mut monitor = LoadMonitor::new(&Scenario::parse(SCENARIO).unwrap());
        let mut progress = LoadProgress { live_room_count: 10, client_count, ..LoadProgress::default() };
        (1..100).find(|second| {
            progress.time_us = second * 1_000_000;
            progress.delivered_frame_count += 10 * if *second <= 20 { 240 } else { frame_rate };
            monitor.find_failure(progress).is_some()
        })
    }

    #[test]
    fn a_collapse_and_refused_rooms_are_failures_and_the_scripted_outage_is_none() {
        assert_eq!([find_failure_s(40, 180), find_failure_s(40, 60), find_failure_s(0, 0)], [None, Some(29), Some(30)]);
    }
}

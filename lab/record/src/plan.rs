//! The times that a scenario fixes in advance.

use framelog_scenario::{ClientEvent, ClientEventKind, Distribution, Scenario, convert_s_to_us};

use crate::Timeline;
use crate::series::Interval;

/// The length of the baseline with which latency after a disturbance is compared.
pub(crate) const BASELINE_US: u64 = 10_000_000;
const DRIFT_WINDOW_US: u64 = 300_000_000;

pub(crate) struct Plan {
    pub measured_time: Interval,
    pub events: Vec<EventPlan>,
}

/// The times of a client event. Durations that are drawn for each client count with their mean.
pub(crate) struct EventPlan {
    pub start_us: u64,
    /// When the selected clients come back, if the event takes them offline.
    pub return_us: Option<u64>,
    /// When the event stops acting on their links.
    pub end_us: u64,
}

impl Plan {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            measured_time: Interval::new(scenario.get_warmup_end_us(), scenario.get_measurement_end_us()),
            events: scenario.client_events.iter().map(|event| plan_event(scenario, event)).collect(),
        }
    }

    /// Returns the time before the first fault or client event.
    pub fn get_baseline_time(&self, timeline: &Timeline) -> Interval {
        let fault_times = timeline.faults.iter().map(|fault| fault.start_us);
        let end_us = fault_times.chain(self.events.iter().map(|event| event.start_us)).min().unwrap_or(0);
        Interval::new(end_us.saturating_sub(BASELINE_US), end_us)
    }

    /// Returns minutes 5 to 10 and the last 5 minutes, if the run is long enough to keep them apart.
    pub fn get_drift_times(&self) -> Option<[Interval; 2]> {
        let Interval { start_us, end_us } = self.measured_time;
        (end_us >= start_us + 3 * DRIFT_WINDOW_US).then(|| {
            [start_us + DRIFT_WINDOW_US, end_us - DRIFT_WINDOW_US]
                .map(|start_us| Interval::new(start_us, start_us + DRIFT_WINDOW_US))
        })
    }
}

fn plan_event(scenario: &Scenario, event: &ClientEvent) -> EventPlan {
    let get_mean_us = |seconds: &Distribution| convert_s_to_us(seconds.get_mean());
    let (absence_us, impairment_us) = match &event.kind {
        ClientEventKind::Outage { absence_s, loss_after_s, .. } => {
            // Extra loss follows the absence, and no client may still suffer it when the window ends.
            let longest_s = Some(loss_after_s.get_bounds().1).filter(|seconds| seconds.is_finite());
            (Some(get_mean_us(absence_s)), longest_s.map_or_else(|| get_mean_us(loss_after_s), convert_s_to_us))
        }
        ClientEventKind::DownlinkOutage { absence_s } => (Some(get_mean_us(absence_s)), 0),
        ClientEventKind::RouteChange { duration_s, .. } => {
            (None, duration_s.as_ref().map_or(scenario.get_drain_end_us(), get_mean_us))
        }
        ClientEventKind::NatRebind {} | ClientEventKind::SecondPath { .. } | ClientEventKind::SpectatorJoin {} => {
            (None, 0)
        }
    };
    let start_us = scenario.get_time_us(event.at_s);
    let return_us = absence_us.map(|absence_us| start_us + absence_us);
    EventPlan { start_us, return_us, end_us: return_us.unwrap_or(start_us) + impairment_us }
}

//! Polls the server's readiness and metrics on a thread, because a paused server does not answer.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use super::counters::Counters;
use super::series::{GAUGE_PREFIX, TimeSeries};
use crate::ApiClient;
use crate::scenario_clock::ScenarioClock;

const READINESS_INTERVAL: Duration = Duration::from_millis(100);
const SCRAPE_INTERVAL_US: u64 = 1_000_000;
/// Each is the server's metric `framelog_NAME_total`.
const COUNTER_NAMES: [&str; 14] = [
    "peer_sent_datagrams",
    "peer_sent_bytes",
    "peer_received_datagrams",
    "client_sent_datagrams",
    "client_sent_bytes",
    "client_received_datagrams",
    "client_received_bytes",
    "suspicions",
    "false_suspicions",
    "leadership_transfers",
    "replica_replacements",
    "refused_rooms",
    "grouped_frames",
    "deferred_deliveries",
];
/// Each is the server's metric `framelog_NAME`.
const GAUGE_NAMES: [&str; 7] =
    ["led_rooms", "live_replicas", "paused_rooms", "peers", "overloaded", "unhealthy", "alive_nodes"];

/// Returns the name in the series and the factor of the metric `framelog_{metric_name}`.
fn find_column(metric_name: &str) -> Option<(String, f64)> {
    match (metric_name, metric_name.strip_suffix("_total")) {
        ("wal_sync_duration_seconds_sum", _) => Some(("node_syncing_ms".into(), 1000.0)),
        ("wal_sync_duration_seconds_count", _) => Some(("node_syncs".into(), 1.0)),
        (_, Some(name)) => COUNTER_NAMES.contains(&name).then(|| (name.into(), 1.0)),
        (name, None) => GAUGE_NAMES.contains(&name).then(|| (format!("{GAUGE_PREFIX}{name}"), 1.0)),
    }
}

/// Sums the threads' metrics, and continues the counters across restarts and scrapes that miss a thread.
#[derive(Default)]
struct MetricSums {
    /// By the metric's name and labels.
    latest_values: BTreeMap<String, u64>,
    counters: Counters,
}

impl MetricSums {
    fn add_scrape(&mut self, text: &str) -> Counters {
        let mut sample = Counters::default();
        for (key, value) in text.lines().filter_map(|line| line.strip_prefix("framelog_")?.rsplit_once(' ')) {
            let Some((name, factor)) = key.split('{').next().and_then(find_column) else { continue };
            let value = (value.parse().unwrap_or(0.0) * factor) as u64;
            if name.starts_with(GAUGE_PREFIX) {
                sample.add(&name, value);
            } else {
                let previous_value = self.latest_values.insert(key.into(), value).unwrap_or(0);
                self.counters.add(&name, value.checked_sub(previous_value).unwrap_or(value));
            }
        }
        sample.merge(&self.counters);
        sample
    }
}

pub(super) struct ServerScraper {
    ready_us: Arc<OnceLock<u64>>,
    stop_sender: Sender<()>,
    thread: JoinHandle<TimeSeries>,
}

impl ServerScraper {
    /// Keeps the latest metrics in `metrics_path`.
    pub fn start(client: ApiClient, clock: ScenarioClock, metrics_path: PathBuf) -> Self {
        let ((stop_sender, stop_receiver), ready_us) = (channel(), Arc::new(OnceLock::new()));
        let shared_ready_us = ready_us.clone();
        let thread = std::thread::spawn(move || {
            let (mut series, mut sums, mut scrape_us) = (TimeSeries::default(), MetricSums::default(), 0);
            while stop_receiver.recv_timeout(READINESS_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                if shared_ready_us.get().is_none() && client.is_ready() {
                    _ = shared_ready_us.set(clock.get_time_us());
                }
                if clock.get_time_us() >= scrape_us {
                    if let Ok(text) = client.fetch_metrics() {
                        series.push_sample(clock.get_time_us(), &sums.add_scrape(&text));
                        _ = std::fs::write(&metrics_path, text);
                    }
                    scrape_us = clock.get_time_us().next_multiple_of(SCRAPE_INTERVAL_US);
                }
            }
            series
        });
        Self { ready_us, stop_sender, thread }
    }

    /// Returns when the server was first ready.
    pub fn get_ready_us(&self) -> Option<u64> {
        self.ready_us.get().copied()
    }

    pub fn finish(self) -> TimeSeries {
        drop(self.stop_sender);
        self.thread.join().expect("the scraper does not panic")
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_counter_continues_across_a_missing_thread_and_a_restart() {
        let mut sums = super::MetricSums::default();
        let totals = [&[5, 7][..], &[6], &[6, 8], &[1, 0]].map(|values| {
            let format_lines = |(thread, value)| {
                format!("framelog_suspicions_total{{thread=\"{thread}\"}} {value}\nframelog_peers{{thread=\"{thread}\"}} 4\n")
            };
            let sample = sums.add_scrape(&String::from_iter(values.iter().enumerate().map(format_lines)));
            (sample.get("suspicions"), sample.get("current_peers"))
        });
        assert_eq!(totals, [(12, 8), (13, 4), (14, 8), (15, 8)]);
    }
}

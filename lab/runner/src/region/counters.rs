//! Named counters of one machine: CPU time, traffic and the server's metrics.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::ApiClient;
use crate::fault_injector::counter_scraper::{compute_increase, sum_series};
use crate::scenario_clock::ScenarioClock;

/// The counters of an interface are this prefix, its name, and `.sent_packets` or `.sent_bytes`.
pub(super) const INTERFACE_PREFIX: &str = "interface.";
const SCRAPE_INTERVAL_US: usize = 2_000_000;
/// Each is the server's metric `framelog_NAME_total`.
const SERVER_COUNTER_NAMES: [&str; 10] = [
    "peer_sent_datagrams",
    "peer_sent_bytes",
    "client_sent_datagrams",
    "client_sent_bytes",
    "client_received_datagrams",
    "client_received_bytes",
    "false_suspicions",
    "leadership_transfers",
    "replica_replacements",
    "refused_rooms",
];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Counters(BTreeMap<String, u64>);

impl Counters {
    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub fn add(&mut self, name: &str, value: u64) {
        *self.0.entry(name.into()).or_default() += value;
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, value)| self.add(name, *value));
    }

    pub fn subtract(mut self, earlier: &Self) -> Self {
        self.0.iter_mut().for_each(|(name, value)| *value = value.saturating_sub(earlier.get(name)));
        self
    }

    pub fn iter_interface_names(&self) -> impl Iterator<Item = &str> {
        let names = self.0.iter().filter(|(_, value)| **value > 0).map(|(name, _)| name);
        names.filter_map(|name| name.strip_prefix(INTERFACE_PREFIX)?.strip_suffix(".sent_packets"))
    }

    /// Reads the kernel's CPU times, and what each interface but the loopback has sent.
    pub fn read_kernel_counters() -> Result<Self> {
        let read_file = |path| fs::read_to_string(path).with_context(|| format!("cannot read {path}"));
        let parse_numbers =
            |text: &str| Vec::from_iter(text.split_whitespace().filter_map(|field| field.parse::<u64>().ok()));
        let mut counters = Self::default();
        let ticks = parse_numbers(read_file("/proc/stat")?.lines().next().unwrap_or_default());
        let &[user, nice, system, idle, io_wait, irq, soft_irq, steal] =
            ticks.first_chunk().context("/proc/stat has no CPU times")?;
        let busy = user + nice + system + irq + soft_irq;
        for (name, tick_count) in
            [("machine_cpu_us", busy), ("steal_cpu_us", steal), ("total_cpu_us", busy + steal + idle + io_wait)]
        {
            counters.add(name, tick_count * (1_000_000 / rustix::param::clock_ticks_per_second()));
        }
        for (name, fields) in read_file("/proc/net/dev")?.lines().filter_map(|line| line.trim().split_once(':')) {
            if let Some(&[byte_count, packet_count]) = parse_numbers(fields).get(8..10).filter(|_| name != "lo") {
                counters.add(&format!("{INTERFACE_PREFIX}{name}.sent_bytes"), byte_count);
                counters.add(&format!("{INTERFACE_PREFIX}{name}.sent_packets"), packet_count);
            }
        }
        Ok(counters)
    }
}

/// Returns the increase of the server's counters from `start_us` to `end_us`, and keeps the latest metrics in
/// `metrics_path`. It has its own thread, because a paused server does not answer.
pub(super) fn spawn_scraper(
    client: ApiClient,
    clock: ScenarioClock,
    start_us: u64,
    end_us: u64,
    metrics_path: PathBuf,
) -> JoinHandle<Counters> {
    std::thread::spawn(move || {
        let mut samples = SERVER_COUNTER_NAMES.map(|name| (name, Vec::new()));
        for time_us in (start_us..end_us).step_by(SCRAPE_INTERVAL_US).chain([end_us]) {
            if clock.get_time_us() > time_us + SCRAPE_INTERVAL_US as u64 {
                continue;
            }
            clock.sleep_until(time_us);
            let Ok(text) = client.fetch_metrics() else { continue };
            samples
                .iter_mut()
                .for_each(|(name, values)| values.extend(sum_series(&text, &format!("framelog_{name}_total"))));
            let _ = fs::write(&metrics_path, text);
        }
        let mut counters = Counters::default();
        for (name, values) in samples {
            counters.add(name, compute_increase(&values).map_or(0, |total| total - values[0]));
        }
        counters
    })
}

//! The counters and gauges of one machine over time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::counters::Counters;

/// Samples of named values. A value is 0 before its first sample.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Differences", into = "Differences")]
pub(super) struct TimeSeries {
    times_ms: Vec<i64>,
    columns: BTreeMap<String, Vec<i64>>,
}

/// The stored form, in which each number is the difference to the previous one, and compresses to about a byte.
#[derive(Serialize, Deserialize)]
struct Differences(Vec<i64>, BTreeMap<String, Vec<i64>>);

impl From<TimeSeries> for Differences {
    fn from(TimeSeries { mut times_ms, mut columns }: TimeSeries) -> Self {
        for values in columns.values_mut().chain([&mut times_ms]) {
            (1..values.len()).rev().for_each(|index| values[index] -= values[index - 1]);
        }
        Self(times_ms, columns)
    }
}

impl From<Differences> for TimeSeries {
    fn from(Differences(mut times_ms, mut columns): Differences) -> Self {
        for values in columns.values_mut().chain([&mut times_ms]) {
            (1..values.len()).for_each(|index| values[index] += values[index - 1]);
        }
        Self { times_ms, columns }
    }
}

impl TimeSeries {
    pub fn push_sample(&mut self, time_us: u64, sample: &Counters) {
        for (name, _) in sample.iter() {
            self.columns.entry(name.into()).or_insert_with(|| vec![0; self.times_ms.len()]);
        }
        self.columns.iter_mut().for_each(|(name, values)| values.push(sample.get(name) as i64));
        self.times_ms.push(time_us as i64 / 1000);
    }

    /// Interpolates linearly. Outside the samples, the value is that of the nearest.
    fn find_value(&self, name: &str, time_s: f64) -> Option<f64> {
        let (values, time_ms) = (self.columns.get(name)?, time_s * 1000.0);
        let index = self.times_ms.partition_point(|sample_ms| *sample_ms as f64 <= time_ms);
        let (earlier, later) = (index.saturating_sub(1), index.min(self.times_ms.len() - 1));
        let interval_ms = (self.times_ms[later] - self.times_ms[earlier]).max(1) as f64;
        let fraction = (time_ms - self.times_ms[earlier] as f64) / interval_ms;
        Some(*values.get(earlier)? as f64 + fraction * (values.get(later)? - values[earlier]) as f64)
    }
}

/// A time from `start_s` to `end_s`, in seconds since the start of the load.
#[derive(Clone, Copy, Debug)]
pub(super) struct Window {
    pub start_s: f64,
    pub end_s: f64,
}

impl Window {
    pub fn from_us(start_us: u64, end_us: u64) -> Self {
        Self { start_s: start_us as f64 / 1e6, end_s: end_us as f64 / 1e6 }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct MachineSeries {
    /// What the kernel and the load generator count.
    pub system: TimeSeries,
    /// The server's metrics. A server that does not answer has no samples.
    pub server: TimeSeries,
}

impl MachineSeries {
    pub fn shift_times(&mut self, offset_s: f64) {
        let times_ms = self.system.times_ms.iter_mut().chain(&mut self.server.times_ms);
        times_ms.for_each(|time_ms| *time_ms += (offset_s * 1000.0) as i64);
    }

    pub fn get_end_s(&self) -> f64 {
        self.system.times_ms.last().map_or(0.0, |time_ms| *time_ms as f64 / 1000.0)
    }

    pub fn get_value(&self, name: &str, time_s: f64) -> f64 {
        self.system.find_value(name, time_s).or_else(|| self.server.find_value(name, time_s)).unwrap_or(0.0)
    }

    pub fn get_max(&self, name: &str) -> u64 {
        self.system.columns.get(name).into_iter().flatten().max().map_or(0, |value| *value as u64)
    }

    pub fn get_increase(&self, name: &str, window: Window) -> f64 {
        self.get_value(name, window.end_s) - self.get_value(name, window.start_s)
    }

    /// Returns the increase per second.
    pub fn get_rate(&self, name: &str, window: Window) -> f64 {
        self.get_increase(name, window) / (window.end_s - window.start_s).max(f64::EPSILON)
    }

    /// Returns the CPU time of `names`, which lack their suffix `_ms`, as a share of that of all the machine's CPUs.
    pub fn get_cpu_share(&self, names: &[&str], window: Window) -> f64 {
        let sum_times =
            |names: &[&str]| names.iter().map(|name| self.get_increase(&format!("{name}_ms"), window)).sum::<f64>();
        sum_times(names) / sum_times(&["machine_user", "machine_kernel", "machine_stolen", "machine_idle"]).max(1.0)
    }

    /// Returns the share of the machine's CPU time in `mode`, "user" or "kernel", outside the server and the generator.
    pub fn get_rest_share(&self, mode: &str, window: Window) -> f64 {
        let get_share = |group: &str| self.get_cpu_share(&[&format!("{group}_{mode}")], window);
        (get_share("machine") - get_share("server") - get_share("generator")).max(0.0)
    }

    /// Returns the increases of all counters. Gauges, which `is_gauge` selects, are left out.
    pub fn compute_totals(&self, window: Window) -> Counters {
        let mut totals = Counters::default();
        for name in self.system.columns.keys().chain(self.server.columns.keys()).filter(|name| !is_gauge(name)) {
            totals.add(name, self.get_increase(name, window).round() as u64);
        }
        totals
    }
}

/// The name of a gauge begins with this. All other values are counters.
pub(super) const GAUGE_PREFIX: &str = "current_";

fn is_gauge(name: &str) -> bool {
    name.starts_with(GAUGE_PREFIX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_series_interpolates_between_its_samples() {
        let mut series = MachineSeries::default();
        for (time_us, name, value) in [(0, "other", 1), (1_000_000, "sent", 10), (3_000_000, "sent", 50)] {
            let mut sample = Counters::default();
            sample.add(name, value);
            series.system.push_sample(time_us, &sample);
        }
        series.shift_times(-1.0);
        let series: MachineSeries = serde_json::from_str(&serde_json::to_string(&series).unwrap()).unwrap();
        assert_eq!(
            [-9.0, -0.5, 0.0, 0.5, 9.0].map(|time_s| series.get_value("sent", time_s)),
            [0.0, 5.0, 10.0, 20.0, 50.0]
        );
        assert_eq!(series.get_rate("sent", Window { start_s: 0.5, end_s: 1.0 }), 20.0);
    }
}

//! A server's JSON log, with repeated events counted.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

/// Events with the same message and subject within this time of the first are one burst.
const BURST_DURATION_S: f64 = 1.0;
/// These bound the size of a machine's file.
const MAX_BURSTS_PER_MESSAGE: usize = 200;
const MAX_MESSAGE_COUNT: usize = 50;
const OTHER_MESSAGES: &str = "(other messages)";

#[derive(Deserialize)]
struct LogLine {
    timestamp: String,
    message: String,
    /// The node that the event is about, as `server.thread`.
    #[serde(alias = "node_id")]
    peer: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Burst {
    /// In milliseconds since the start of the load.
    pub start_ms: i64,
    pub count: u64,
    /// The server that the events are about.
    pub subject_index: Option<usize>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LogEvents {
    pub count: u64,
    pub last_ms: i64,
    /// The first ones.
    pub bursts: Vec<Burst>,
}

/// The events by message.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LogSummary(pub BTreeMap<String, LogEvents>);

impl LogSummary {
    /// Skips lines that are no events, such as the error before an exit, which the report has from the exit.
    pub fn parse(text: &str, load_start_unix_us: u64) -> Self {
        let mut summary = Self::default();
        for line in text.lines().filter_map(|line| serde_json::from_str::<LogLine>(line).ok()) {
            let time = humantime::parse_rfc3339(&line.timestamp).ok();
            let Some(unix_time) = time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok()) else {
                continue;
            };
            let time_ms = (unix_time.as_micros() as i64 - load_start_unix_us as i64) / 1000;
            let subject_index = line.peer.and_then(|node_id| node_id.split('.').next()?.parse().ok());
            let is_listed = summary.0.len() < MAX_MESSAGE_COUNT || summary.0.contains_key(&line.message);
            let message = if is_listed { line.message } else { OTHER_MESSAGES.into() };
            summary.0.entry(message).or_default().add_event(time_ms, subject_index);
        }
        summary
    }

    /// Returns when the server first suspected one of `targets` from `start_s` on.
    pub fn find_suspicion_s(&self, targets: &[usize], start_s: f64) -> Option<f64> {
        let bursts = self.0.get("suspecting a silent peer")?.bursts.iter();
        let bursts = bursts.filter(|burst| burst.subject_index.is_some_and(|index| targets.contains(&index)));
        bursts.map(|burst| burst.start_ms as f64 / 1000.0).find(|time_s| *time_s >= start_s)
    }
}

impl LogEvents {
    fn add_event(&mut self, time_ms: i64, subject_index: Option<usize>) {
        (self.count, self.last_ms) = (self.count + 1, time_ms);
        let is_open = |burst: &&mut Burst| ((time_ms - burst.start_ms) as f64) < BURST_DURATION_S * 1000.0;
        let has_space = self.bursts.len() < MAX_BURSTS_PER_MESSAGE;
        match self.bursts.iter_mut().rev().take_while(is_open).find(|burst| burst.subject_index == subject_index) {
            Some(burst) => burst.count += 1,
            None if has_space => self.bursts.push(Burst { start_ms: time_ms, count: 1, subject_index }),
            None => {}
        }
    }
}

/// Returns a line for each message of `logs`, which are indexed by machine. The most frequent is first.
pub(super) fn describe_logs<'a>(logs: impl Iterator<Item = (usize, &'a LogSummary)>) -> Vec<String> {
    let mut messages: BTreeMap<&str, Vec<(usize, &LogEvents)>> = BTreeMap::new();
    for (index, log) in logs {
        log.0.iter().for_each(|(message, events)| messages.entry(message).or_default().push((index, events)));
    }
    let describe_message = |(message, machines): (&str, Vec<(usize, &LogEvents)>)| {
        let count: u64 = machines.iter().map(|(_, events)| events.count).sum();
        let bursts = || machines.iter().flat_map(|(_, events)| &events.bursts);
        let first_s = bursts().map(|burst| burst.start_ms).min()? as f64 / 1000.0;
        let last_s = machines.iter().map(|(_, events)| events.last_ms).max()? as f64 / 1000.0;
        let (max_index, max_events) = machines.iter().max_by_key(|(_, events)| events.count)?;
        let mut line = format!(
            "{count} x {message:?} on {} machines from {first_s:.1} to {last_s:.1} s, {} on machine {max_index}",
            machines.len(),
            max_events.count
        );
        let mut subject_counts = BTreeMap::<usize, u64>::new();
        for (index, count) in bursts().filter_map(|burst| Some((burst.subject_index?, burst.count))) {
            *subject_counts.entry(index).or_default() += count;
        }
        let mut subject_counts = Vec::from_iter(subject_counts);
        subject_counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        let subjects = Vec::from_iter(subject_counts.iter().take(5).map(|(index, count)| format!("{index} ({count})")));
        if !subjects.is_empty() {
            line += &format!("; most about servers {}", subjects.join(", "));
        }
        Some((count, line))
    };
    let mut lines = Vec::from_iter(messages.into_iter().filter_map(describe_message));
    lines.sort_by_key(|(count, _)| std::cmp::Reverse(*count));
    lines.into_iter().map(|(_, line)| line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_events_become_bursts_for_each_subject() {
        let format_line = |(time, peer)| {
            format!(
                r#"{{"timestamp":"1970-01-01T00:00:{time}Z","message":"suspecting a silent peer","peer":"{peer}"}}"#
            )
        };
        let lines = [("11.000", "7.0"), ("11.200", "8.0"), ("11.900", "7.1"), ("12.500", "7.0")].map(format_line);
        let summary = LogSummary::parse(&(lines.join("\n") + "\nError: no JSON\n"), 10_000_000);
        assert_eq!(
            [0.0, 1.5, 3.0].map(|start_s| summary.find_suspicion_s(&[7], start_s)),
            [Some(1.0), Some(2.5), None]
        );
        let expected = "4 x \"suspecting a silent peer\" on 1 machines from 1.0 to 2.5 s, 4 on machine 3; most about servers 7 (3), 8 (1)";
        assert_eq!(describe_logs([(3, &summary)].into_iter()), [expected]);
    }
}

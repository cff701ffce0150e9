//! Named counters, and those that the kernel keeps of a machine and its processes.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::child_process::read_task_usage;

/// The counters of an interface are this prefix, its name, and `.sent_packets` or `.sent_kilobytes`.
pub(super) const INTERFACE_PREFIX: &str = "interface.";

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
        other.iter().for_each(|(name, value)| self.add(name, value));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().map(|(name, value)| (name.as_str(), *value))
    }

    pub fn iter_interface_names(&self) -> impl Iterator<Item = &str> {
        let names = self.0.iter().filter(|(_, value)| **value > 0).map(|(name, _)| name);
        names.filter_map(|name| name.strip_prefix(INTERFACE_PREFIX)?.strip_suffix(".sent_packets"))
    }

    /// Reads the machine's CPU times, what each interface but the loopback has sent, and the UDP datagrams that a full
    /// socket buffer has dropped.
    pub fn read_kernel_counters() -> Result<Self> {
        let read_file = |path| fs::read_to_string(path).with_context(|| format!("cannot read {path}"));
        let mut counters = Self::default();
        let ticks = parse_numbers(read_file("/proc/stat")?.lines().next().unwrap_or_default());
        let &[user, nice, system, idle, io_wait, irq, soft_irq, steal] =
            ticks.first_chunk().context("/proc/stat has no CPU times")?;
        for (name, tick_count) in [
            ("machine_user_ms", user + nice),
            ("machine_kernel_ms", system + irq + soft_irq),
            ("machine_stolen_ms", steal),
            ("machine_idle_ms", idle + io_wait),
        ] {
            counters.add(name, tick_count * 1000 / rustix::param::clock_ticks_per_second());
        }
        for (name, fields) in read_file("/proc/net/dev")?.lines().filter_map(|line| line.trim().split_once(':')) {
            if let Some(&[byte_count, packet_count]) = parse_numbers(fields).get(8..10).filter(|_| name != "lo") {
                counters.add(&format!("{INTERFACE_PREFIX}{name}.sent_kilobytes"), byte_count / 1000);
                counters.add(&format!("{INTERFACE_PREFIX}{name}.sent_packets"), packet_count);
            }
        }
        // The line of values is `Udp: InDatagrams NoPorts InErrors OutDatagrams RcvbufErrors ...`.
        let udp_values = read_file("/proc/net/snmp")?.lines().rfind(|line| line.starts_with("Udp:")).map(parse_numbers);
        counters.add(
            "udp_overflows",
            *udp_values.unwrap_or_default().get(4).context("/proc/net/snmp has no RcvbufErrors")?,
        );
        Ok(counters)
    }
}

fn parse_numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().filter_map(|field| field.parse().ok()).collect()
}

/// The CPU times of the server and the load generator. A process that has exited keeps its last reading.
#[derive(Default)]
pub(super) struct ProcessCounters(BTreeMap<(u32, String), Counters>);

impl ProcessCounters {
    /// Adds the counters `{group}_user_ms` and `{group}_kernel_ms`, and returns the process's resident memory.
    pub fn read_process(&mut self, group: &str, process_id: u32) -> u64 {
        self.read_task(group, process_id, Path::new(&format!("/proc/{process_id}"))).unwrap_or(0)
    }

    /// Reads the server's event loops as the group `node`, and the threads of its WAL and its registry. These groups
    /// also have `{group}_runnable_ms`, the time in which a thread waited for a CPU.
    pub fn read_server_threads(&mut self, process_id: u32) {
        for entry in fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten().flatten() {
            let name = fs::read_to_string(entry.path().join("comm")).unwrap_or_default();
            let Some(group) = ["node", "wal", "registry"].into_iter().find(|group| name.starts_with(group)) else {
                continue;
            };
            let Ok(thread_id) = entry.file_name().to_string_lossy().parse() else { continue };
            if self.read_task(group, thread_id, &entry.path()).is_some()
                && let Ok(text) = fs::read_to_string(entry.path().join("schedstat"))
                && let Some(runnable_ns) = parse_numbers(&text).get(1)
            {
                self.set_value(group, thread_id, "runnable_ms", runnable_ns / 1_000_000);
            }
        }
    }

    fn read_task(&mut self, group: &str, task_id: u32, directory: &Path) -> Option<u64> {
        let usage = read_task_usage(directory)?;
        self.set_value(group, task_id, "user_ms", (usage.cpu_time_us - usage.kernel_time_us) / 1000);
        self.set_value(group, task_id, "kernel_ms", usage.kernel_time_us / 1000);
        Some(usage.resident_bytes)
    }

    fn set_value(&mut self, group: &str, task_id: u32, suffix: &str, value: u64) {
        self.0.entry((task_id, group.into())).or_default().0.insert(format!("{group}_{suffix}"), value);
    }

    pub fn add_sums(&self, counters: &mut Counters) {
        self.0.values().for_each(|task_counters| counters.merge(task_counters));
    }
}

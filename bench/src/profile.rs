//! A `perf` profile of the first server's cores, and its division into the parts of the roofline.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use framelog_runner::ChildProcess;

/// A kernel sample belongs to the first part that names a function of its stack.
const KERNEL_PARTS: [(&str, &[&str]); 7] = [
    ("wal", &["fdatasync", "pwrite", "blk_", "virtblk", "iomap", "ext4"]),
    ("receiver's stack", &["process_backlog"]),
    ("receive", &["napi_threaded_poll", "napi_busy_loop", "sys_recv", "net_rx_action"]),
    // The machine's own BPF programs. Some hosts run one for each datagram that a socket sends.
    ("bpf hooks", &["bpf_prog", "htab_"]),
    ("send", &["sys_sendm", "sys_sendto", "net_tx_action"]),
    ("waking", &["schedule", "sys_ppoll", "nanosleep", "futex", "hrtimer", "sysvec", "eventfd"]),
    ("other kernel", &[""]),
];

pub fn start_profiler(path: &Path, cpus: &[usize], duration: Duration) -> Result<ChildProcess> {
    let cpu_list = cpus.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
    let mut command = Command::new("perf");
    command.args(["record", "-q", "-g", "-F", "2999", "-C", &cpu_list, "-o"]).arg(path);
    command.args(["--", "sleep", &duration.as_secs().to_string()]);
    ChildProcess::spawn(command, &[]).context("cannot start perf")
}

/// Returns `None` for an idle core. `sample` is the thread's name, and then a line for each frame of the stack.
fn classify_sample(sample: &str) -> Option<&'static str> {
    let (thread_name, stack) = sample.trim().split_once('\n')?;
    match thread_name {
        _ if thread_name.starts_with("swapper") => None,
        _ if thread_name.starts_with("wal") => Some("wal"),
        _ if !stack.trim_start().starts_with("ffff") => Some("user"),
        _ => KERNEL_PARTS.iter().find(|(_, names)| names.iter().any(|name| stack.contains(name))).map(|part| part.0),
    }
}

/// Divides `total_us` among the parts, by their shares of the samples in `path`.
pub fn format_parts(path: &Path, total_us: f64) -> Result<String> {
    let output = Command::new("perf").args(["script", "-F", "comm,ip,sym", "--no-inline", "-i"]).arg(path).output()?;
    ensure!(output.status.success(), "perf script failed: {}", String::from_utf8_lossy(&output.stderr));
    let parts = Vec::from_iter(String::from_utf8_lossy(&output.stdout).split("\n\n").filter_map(classify_sample));
    let format_part = |name| {
        let sample_count = parts.iter().filter(|part| **part == name).count();
        (sample_count > 0).then(|| format!("{name} {:.1}", total_us * sample_count as f64 / parts.len() as f64))
    };
    let names = KERNEL_PARTS.iter().map(|(name, _)| *name).chain(["user"]);
    Ok(Vec::from_iter(names.filter_map(format_part)).join(", "))
}

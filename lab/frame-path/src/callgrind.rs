//! Counts each stage's instructions and cache misses under valgrind, which a busy machine does not disturb.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::stages::STAGE_FUNCTIONS;

/// The hidden option that makes this program the one that is counted.
pub const COUNTED_PROCESS_OPTION: &str = "counted-process";
/// The simulated caches. The last level stands for a core's L2 cache. Valgrind ignores prefetches.
const CACHE_OPTIONS: [&str; 4] = ["--cache-sim=yes", "--I1=32768,8,64", "--D1=32768,8,64", "--LL=1048576,16,64"];

/// The counts of one stage for one room-frame.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StageCounts {
    pub instruction_count: f64,
    pub l1_miss_count: f64,
    pub l2_miss_count: f64,
}

/// Makes valgrind, which runs this process, start counting.
pub fn start_instrumentation() -> Result<()> {
    let mut command = Command::new("callgrind_control");
    command.args(["--instr=on", &std::process::id().to_string()]).stdout(Stdio::null()).stderr(Stdio::null());
    let mut child = command.spawn().context("cannot run callgrind_control")?;
    // Valgrind reads commands only while this process runs.
    while child.try_wait()?.is_none() {}
    Ok(())
}

/// Runs this program again under valgrind, which writes `profile_path`, and returns the counts of each stage.
pub fn count_stages(profile_path: &std::path::Path) -> Result<Vec<StageCounts>> {
    let frame_count = read_output(
        Command::new("valgrind")
            .args(["--tool=callgrind", "--quiet", "--instr-atstart=no"])
            .args(CACHE_OPTIONS)
            .arg(format!("--callgrind-out-file={}", profile_path.display()))
            .arg(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .arg(format!("--{COUNTED_PROCESS_OPTION}")),
    )?;
    let options =
        ["--inclusive=yes", "--threshold=100", "--auto=no", "--show-percs=no", "--show=Ir,D1mr,D1mw,DLmr,DLmw"];
    let table = read_output(Command::new("callgrind_annotate").args(options).arg(profile_path))?;
    let frame_count: f64 = frame_count.trim().parse().context("the counted process printed no frame count")?;
    STAGE_FUNCTIONS.iter().map(|(function_name, _)| parse_counts(&table, function_name, frame_count)).collect()
}

fn read_output(command: &mut Command) -> Result<String> {
    let program = command.get_program().to_owned();
    let output = command.stderr(Stdio::inherit()).output().with_context(|| format!("cannot run {program:?}"))?;
    ensure!(output.status.success(), "{program:?} failed with {}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}

fn parse_counts(table: &str, function_name: &str, frame_count: f64) -> Result<StageCounts> {
    let row = table.lines().find(|row| row.contains(function_name));
    let row = row.with_context(|| format!("the profile has no function {function_name}"))?;
    // A zero is printed as a dot.
    let mut counts = row.split_whitespace().map(|cell| cell.replace(',', "").parse().unwrap_or(0.0) / frame_count);
    let mut sum_columns = |column_count| counts.by_ref().take(column_count).sum();
    Ok(StageCounts { instruction_count: sum_columns(1), l1_miss_count: sum_columns(2), l2_miss_count: sum_columns(2) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_sum_read_and_write_misses() {
        let table = "9,000 1 1 1 1  a.rs:other\n4,000 1,000 200 60 .  a.rs:run_stage [program]\n";
        let expected = StageCounts { instruction_count: 2000.0, l1_miss_count: 600.0, l2_miss_count: 30.0 };
        assert_eq!(parse_counts(table, "run_stage", 2.0).unwrap(), expected);
        assert!(parse_counts(table, "missing_function", 2.0).is_err());
    }
}

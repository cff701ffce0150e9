//! `framelog simulate`.

use std::io::IsTerminal;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Context;
use framelog_scenario::{Scenario, SizeName};
use framelog_simulator::{RunOptions, draw_scenario, enable_trace, run_scenario, run_seeds};

use crate::options::check_output_directory;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario file.
    #[arg(required_unless_present = "seeds")]
    scenario: Option<PathBuf>,
    /// The size table of the scenario: single_machine or cluster.
    #[arg(long, default_value = "single_machine")]
    size: SizeName,
    /// Write the JSON report to this file.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write each server's CPU time, traffic and room counts to this JSON file.
    #[arg(long, value_name = "FILE", conflicts_with = "seeds")]
    server_report: Option<PathBuf>,
    /// Save the clients' record in this directory, for `framelog check`.
    #[arg(long, value_name = "DIRECTORY")]
    record: Option<PathBuf>,
    /// Run random clusters and faults instead of a scenario: the seeds from A up to but excluding B, or one seed.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, conflicts_with_all = ["scenario", "size", "report", "record"])]
    seeds: Option<Range<u64>>,
    /// Stop after this many seeds have failed.
    #[arg(long, value_name = "COUNT", default_value = "20", conflicts_with = "scenario")]
    max_failures: NonZeroUsize,
    /// The number of threads, which does not change the result [default: all cores]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Print faults and the servers' log events in virtual time. FILTER has the syntax of RUST_LOG.
    #[arg(long, value_name = "FILTER", num_args = 0..=1, require_equals = true, default_missing_value = "debug")]
    trace: Option<String>,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse().ok().zip(end.parse().ok()),
        None => text.parse().ok().and_then(|seed: u64| Some((seed, seed.checked_add(1)?))),
    };
    let seeds = seeds.map(|(start, end)| start..end).filter(|seeds| !seeds.is_empty());
    seeds.ok_or_else(|| "expected a number, or A..B with A less than B".into())
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    check_output_directory("report", arguments.report.as_deref())?;
    check_output_directory("server-report", arguments.server_report.as_deref())?;
    let mut thread_count = arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    if let Some(filter) = &arguments.trace {
        enable_trace(filter).with_context(|| format!("invalid --trace filter `{filter}`"))?;
        thread_count = 1;
    }
    let start = Instant::now();
    let has_passed = match &arguments.scenario {
        Some(path) => simulate_scenario(path, &arguments, thread_count)?,
        None => simulate_seeds(&arguments, thread_count),
    };
    println!("Simulated in {:.1} s of real time.", start.elapsed().as_secs_f64());
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn show_progress(arguments: &Arguments, line: std::fmt::Arguments) {
    if arguments.trace.is_none() && std::io::stderr().is_terminal() {
        eprint!("\x1b[K{line}\r");
    }
}

fn simulate_scenario(path: &Path, arguments: &Arguments, thread_count: usize) -> anyhow::Result<bool> {
    let scenario = Scenario::load(path).with_context(|| format!("invalid scenario {}", path.display()))?;
    let options = RunOptions {
        size_name: arguments.size,
        record_directory: arguments.record.clone(),
        thread_count: Some(thread_count),
        ..RunOptions::default()
    };
    let report_progress = |now_us: u64, room_count: u64| {
        show_progress(arguments, format_args!("{:.1} s of virtual time, {room_count} rooms", now_us as f64 / 1e6));
    };
    let outcome = run_scenario(&scenario, &options, report_progress).context("cannot run the simulation")?;
    show_progress(arguments, format_args!(""));

    if let Some(path) = &arguments.report {
        outcome.report.write_json(path)?;
    }
    if let Some(path) = &arguments.server_report {
        let text = serde_json::to_string_pretty(&outcome.servers)? + "\n";
        std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    println!("{}\n{}", outcome.servers, outcome.report);
    Ok(outcome.report.passed)
}

fn simulate_seeds(arguments: &Arguments, thread_count: usize) -> bool {
    let seeds = arguments.seeds.clone().expect("clap requires a scenario or --seeds");
    let seed_count = seeds.end - seeds.start;
    if arguments.trace.is_some() && seed_count == 1 {
        println!("{}", draw_scenario(seeds.start).to_toml());
    }
    let summary = run_seeds(seeds, thread_count, arguments.max_failures.get(), |outcome, done_count| {
        if let Some(failure) = &outcome.failure {
            println!("seed {} FAILED: {failure}", outcome.seed);
        }
        show_progress(arguments, format_args!("{done_count} of {seed_count} seeds"));
    });
    print!("{summary}");
    if let Some(seed) = summary.failures.keys().next() {
        println!("Replay the first failure with: framelog simulate --seeds {seed} --trace");
    }
    summary.failures.is_empty()
}

//! Records real clients and the HTTP API while `framelog serve` processes fail, and checks the record against the
//! promises. `journal/reviews/promise-check.md` lists the promises and their rules.

mod api;
mod cases;
mod client;
mod cluster;
mod feed;
mod record;
mod room;
mod rules;

use std::collections::BTreeMap;
use std::fs;
use std::num::{NonZeroU8, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use clap::builder::PossibleValuesParser;

use crate::cases::{CASES, Case};
use crate::record::{Record, sleep_ms};

/// Enables loopback, and moves the local routing table behind the rules of `Cluster::block_links`.
const NAMESPACE_SCRIPT: &str =
    r#"ip link set lo up && ip rule add pref 2 table local && ip rule del pref 0 && exec "$@""#;

/// Checks framelog's promises on real processes. Cases run in parallel, each in its own network namespace.
#[derive(Parser)]
struct Arguments {
    /// The `framelog` binary.
    binary: PathBuf,
    /// Gets a subdirectory for each case, with its server logs and violations, and its record if it fails.
    output_directory: PathBuf,
    /// Runs only this case.
    #[arg(long, value_parser = PossibleValuesParser::new(CASES.iter().map(|case| case.name)))]
    case: Option<String>,
    /// Splits the cases into this many parts, of which only the one with `--shard-index` runs.
    #[arg(long, default_value = "1")]
    shard_count: NonZeroUsize,
    #[arg(long, default_value_t = 0, requires = "shard_count")]
    shard_index: usize,
    /// How many cases run at once. Each needs two idle cores.
    #[arg(long, default_value = "4")]
    jobs: NonZeroU8,
    /// The time between two new rooms of a case.
    #[arg(long, default_value_t = 700)]
    room_interval_ms: u64,
    /// Also writes the record of a case that passes.
    #[arg(long)]
    keep_record: bool,
    /// Set for the child process inside a case's namespace.
    #[arg(long, hide = true)]
    child_case_index: Option<usize>,
}

fn record_case(case: &Case, arguments: &Arguments, log_directory: &Path) -> Result<Record> {
    let (api, are_faults_finished) = (&api::LoadBalancer::default(), &AtomicBool::new(false));
    let mut cluster = cluster::Cluster::new(&arguments.binary, log_directory, api, case.bootstrap_server_id)?;
    cluster.start_servers(1..=case.server_count)?;
    cluster.wait_until_ready()?;
    let are_rooms_finished = &AtomicBool::new(false);
    let (rooms, feed, script_result) = std::thread::scope(|scope| {
        let feed_thread = scope.spawn(|| feed::follow_feed(api, are_rooms_finished));
        let script_thread = scope.spawn(|| {
            for (delay_s, inject_fault) in case.steps {
                sleep_ms(delay_s * 1000);
                let start_ms = record::get_now_ms();
                inject_fault(&mut cluster)?;
                cluster.wait_until_ready()?;
                println!("{}: fault at {start_ms} ms, all ready at {} ms", case.name, record::get_now_ms());
            }
            sleep_ms(4000);
            Ok(())
        });
        let mut room_threads = Vec::new();
        while !script_thread.is_finished() {
            let index = room_threads.len();
            room_threads.push(scope.spawn(move || room::run_room(index, api, are_faults_finished)));
            sleep_ms(arguments.room_interval_ms);
        }
        are_faults_finished.store(true, Ordering::Relaxed);
        let rooms = room_threads.into_iter().map(|thread| thread.join().expect("a room thread panicked"));
        let rooms = Vec::from_iter(rooms);
        are_rooms_finished.store(true, Ordering::Relaxed);
        let feed = feed_thread.join().expect("the feed thread panicked");
        (rooms.into_iter().collect::<Result<_>>(), feed, script_thread.join().expect("the fault script panicked"))
    });
    Ok(Record { rooms: rooms?, feed: feed?, faults: cluster.into_record(script_result) })
}

/// Returns whether the case passed.
fn run_case(case: &Case, arguments: &Arguments) -> Result<bool> {
    let directory = arguments.output_directory.join(case.name);
    fs::create_dir_all(&directory)?;
    let record = record_case(case, arguments, &directory)?;
    let report = rules::check_record(&record);
    let mut messages = BTreeMap::<_, Vec<_>>::new();
    for (promise, message) in &report.violations {
        messages.entry(promise).or_default().push(message);
    }
    println!("{}: {}, {:?}", case.name, if messages.is_empty() { "passed" } else { "FAILED" }, report.totals);
    for (promise, messages) in &messages {
        println!("{}: {promise}: {} violations, the first: {}", case.name, messages.len(), messages[0]);
    }
    fs::write(directory.join("violations.json"), serde_json::to_vec_pretty(&messages)?)?;
    if !messages.is_empty() || arguments.keep_record {
        fs::write(directory.join("record.json"), serde_json::to_vec(&record)?)?;
    }
    Ok(messages.is_empty())
}

/// Returns whether all selected cases passed.
fn run_child_processes(arguments: &Arguments) -> Result<bool> {
    let Arguments { case, shard_count, shard_index, .. } = arguments;
    ensure!(*shard_index < shard_count.get(), "--shard-index {shard_index} is not below --shard-count {shard_count}");
    let is_selected = |index: &usize| {
        *index % *shard_count == *shard_index && case.as_ref().is_none_or(|name| name == CASES[*index].name)
    };
    // The last cases take longest, so they start first.
    let pending_indices = Mutex::new((0..CASES.len()).rev().filter(is_selected));
    let run_worker = || -> Result<bool> {
        std::iter::from_fn(|| pending_indices.lock().unwrap().next()).try_fold(true, |has_passed, index| {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--net", "sh", "-c", NAMESPACE_SCRIPT, "sh"]);
            command.args(std::env::args_os()).arg(format!("--child-case-index={index}"));
            Ok(command.status().context("cannot run unshare")?.success() && has_passed)
        })
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..arguments.jobs.get()).map(|_| scope.spawn(run_worker)).collect();
        workers
            .into_iter()
            .try_fold(true, |has_passed, worker| Ok(worker.join().expect("a worker panicked")? && has_passed))
    })
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let has_passed = match arguments.child_case_index {
        Some(index) => run_case(&CASES[index], &arguments).context(CASES[index].name)?,
        None => run_child_processes(&arguments)?,
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

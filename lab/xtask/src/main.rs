//! `cargo xtask`: the commands that check this workspace. CONTRIBUTING.md says when to run each.

mod journal_index;
mod links;

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};

/// A nextest filter that excludes the packages whose tests use real sockets and real time.
const VIRTUAL_TIME_FILTER: &str = "not package(/^framelog(-server|-gateway|-net|-promise-check)?$/)";

#[derive(Parser)]
#[command(bin_name = "cargo xtask", about)]
enum Task {
    /// Run rustfmt and clippy
    Check,
    /// Run the tests on virtual time, with cargo-nextest
    Test {
        /// Run only the tests whose names contain one of these
        name_filters: Vec<String>,
    },
    /// Run everything that a change must pass. Needs root
    Ci,
    /// Check the relative links and anchors of the Markdown files
    CheckLinks,
    /// Regenerate the list of entries in journal/README.md
    IndexJournal,
    /// Replay a simulator seed, and print its faults and the servers' log events
    Seed { seed: u64 },
    /// Run the checks that take too long for CI
    Soak {
        /// [default: all]
        subjects: Vec<SoakSubject>,
        /// The first simulator seed [default: derived from the time, so that each run has new seeds]
        #[arg(long)]
        first_seed: Option<u64>,
        /// The number of simulator seeds
        #[arg(long, default_value_t = 10_000)]
        seed_count: u64,
    },
}

#[derive(Clone, Copy, ValueEnum)]
enum SoakSubject {
    /// The tests named deep_*, which include the large models
    Deep,
    /// Random clusters and faults in the simulator
    Seeds,
    /// The patches of lab/planted-bugs, each of which a check must find
    PlantedBugs,
}

fn main() -> Result<()> {
    match Task::parse() {
        Task::Check => {
            run_cargo("fmt --all --check", &[])?;
            run_cargo("clippy --workspace --all-targets --locked -- -D warnings", &[])
        }
        Task::Test { name_filters } => {
            let arguments = [vec![VIRTUAL_TIME_FILTER.to_owned()], name_filters].concat();
            run_cargo("nextest run --workspace --filterset", &arguments)
        }
        Task::Ci => run_program("bash", [".ci/run"]),
        Task::CheckLinks => {
            let broken_links = links::find_broken_links(&get_root_directory())?;
            ensure!(broken_links.is_empty(), "these links do not resolve:\n{}", broken_links.join("\n"));
            Ok(())
        }
        Task::IndexJournal => journal_index::write_index(&get_root_directory().join("journal")),
        Task::Seed { seed } => run_cargo("run --release -- simulate --trace --seeds", &[seed.to_string()]),
        Task::Soak { subjects, first_seed, seed_count } => {
            let subjects = if subjects.is_empty() { SoakSubject::value_variants() } else { &subjects };
            subjects.iter().try_for_each(|&subject| run_soak(subject, first_seed, seed_count))
        }
    }
}

fn run_soak(subject: SoakSubject, first_seed: Option<u64>, seed_count: u64) -> Result<()> {
    match subject {
        // Each of these tests uses all cores.
        SoakSubject::Deep => {
            run_cargo("test --workspace --release --no-fail-fast -- --ignored --test-threads 1 deep_", &[])
        }
        SoakSubject::Seeds => {
            let first_seed = first_seed.unwrap_or(SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64);
            let seeds = format!("{first_seed}..{}", first_seed.saturating_add(seed_count));
            run_cargo("run --release -- simulate --seeds", &[seeds])
        }
        SoakSubject::PlantedBugs => {
            run_program("bash", ["lab/planted-bugs/run.sh"])?;
            run_program("bash", ["lab/planted-bugs/run-scenarios.sh"])
        }
    }
}

/// Runs Cargo with the space-separated `fixed_arguments`, followed by `extra_arguments`.
fn run_cargo(fixed_arguments: &str, extra_arguments: &[String]) -> Result<()> {
    run_program("cargo", fixed_arguments.split(' ').chain(extra_arguments.iter().map(String::as_str)))
}

/// Runs `program` in the workspace's root directory, and fails unless it exits with status 0.
fn run_program(program: &str, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Result<()> {
    let mut command = Command::new(program);
    command.args(arguments);
    let description = format!("{command:?}");
    eprintln!("running {description}");
    command.current_dir(get_root_directory());
    let status = command.status().with_context(|| format!("cannot start {description}"))?;
    ensure!(status.success(), "{description} failed with {status}");
    Ok(())
}

/// Returns the workspace's root directory. Cargo sets the variable at run time too, which holds after a checkout moves.
fn get_root_directory() -> PathBuf {
    let manifest_directory = std::env::var("CARGO_MANIFEST_DIR").unwrap_or(env!("CARGO_MANIFEST_DIR").to_owned());
    Path::new(&manifest_directory).join("../..")
}

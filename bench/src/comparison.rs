//! The search for each contender's load, and the alternating measurements.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use crate::entry::{ClusterSize, Contender, Entry, get_name};
use crate::measurement::{Measurement, Setup, measure_entry};
use crate::profile::format_parts;
use crate::rig::{CpuAssignment, DEFAULT_SERVER_COUNT, RigKind};
use crate::table::{Row, format_comparison};

/// A load that every contender carries.
const FIRST_ROOMS_PER_THREAD: usize = 80;
/// The search aims at this utilization of the servers' cores.
const TARGET_UTILIZATION: f64 = 0.85;
const MAX_SEARCH_STEP_COUNT: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// Networks to measure on
    #[arg(long, value_delimiter = ',', default_value = "switched")]
    rigs: Vec<RigKind>,
    /// Entries of the form [BASELINE:]CONTENDER[+VARIANT]...[@SERVERSxTHREADS][=ROOMS_PER_THREAD], as in framelog+pairs@16x1=400.
    /// framelog's variants are every-frame, pairs, analog and light [default: all contenders]
    #[arg(long, value_delimiter = ',', value_parser = Entry::parse)]
    contenders: Vec<Entry>,
    /// Threads of each of the three servers, for the entries without a size
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=16))]
    threads: u16,
    /// Measured time of each run
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(3..))]
    duration_s: u64,
    /// Runs of each contender at its load
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    repeats: u64,
    /// The framelog binary [default: the one beside this program]
    #[arg(long)]
    framelog: Option<PathBuf>,
    /// The binary that runs the players of --framelog, if that lacks the test tools
    #[arg(long, value_name = "PATH")]
    load_generator: Option<PathBuf>,
    /// A further framelog binary, for the entries that start with `NAME:`
    #[arg(long = "baseline", value_name = "NAME=PATH", value_parser = parse_baseline)]
    baselines: Vec<(String, PathBuf)>,
    /// Write a `perf record` profile of the first server's cores for each entry to this directory, and print its parts
    #[arg(long, value_name = "DIRECTORY")]
    profile: Option<PathBuf>,
}

fn parse_baseline(text: &str) -> Result<(String, PathBuf)> {
    let (name, path) = text.split_once('=').context("expected NAME=PATH")?;
    Ok((name.to_owned(), std::fs::canonicalize(path)?))
}

impl Arguments {
    fn build_setup(&self, rig_kind: RigKind, entry: &Entry) -> Result<Setup> {
        let size = entry
            .cluster_size
            .unwrap_or(ClusterSize { server_count: DEFAULT_SERVER_COUNT, thread_count: self.threads });
        let framelog_path = match &entry.baseline {
            Some(name) => {
                let baseline = self.baselines.iter().find(|(baseline_name, _)| baseline_name == name);
                baseline.with_context(|| format!("{} needs --baseline {name}=PATH", entry.name))?.1.clone()
            }
            None => self.framelog.clone().unwrap_or(std::env::current_exe()?.with_file_name("framelog")),
        };
        Ok(Setup {
            entry: entry.clone(),
            rig_kind,
            size,
            cpus: CpuAssignment::from_allowed_cpus(size, rig_kind)?,
            duration_s: self.duration_s,
            load_generator_path: self
                .load_generator
                .clone()
                .filter(|_| entry.baseline.is_none())
                .unwrap_or(framelog_path.clone()),
            framelog_path,
            profile_path: self.profile.as_ref().map(|directory| directory.join(format!("{}.perf", entry.name))),
        })
    }
}

pub fn compare_contenders(arguments: &Arguments) -> Result<()> {
    framelog_runner::install_signal_handlers()?;
    let needs_root = arguments.rigs.contains(&RigKind::Switched);
    ensure!(
        !needs_root || rustix::process::geteuid().is_root(),
        "the switched rig needs root; or pass --rigs loopback"
    );
    arguments.profile.iter().try_for_each(std::fs::create_dir_all)?;
    let mut entries = arguments.contenders.clone();
    if entries.is_empty() {
        let names = Contender::value_variants().iter().map(get_name);
        entries = names.map(|name| Entry::parse(&name).expect("a contender's name is an entry")).collect();
    }
    let mut tables = String::new();
    for &rig_kind in &arguments.rigs {
        let entries = entries.iter().filter(|entry| rig_kind == RigKind::Switched || !entry.contender.uses_xdp());
        let setups = entries.map(|entry| arguments.build_setup(rig_kind, entry)).collect::<Result<Vec<_>>>()?;
        let mut rows = Vec::new();
        for setup in &setups {
            let rooms_per_thread = setup.entry.rooms_per_thread.map_or_else(|| search_load(setup), Ok)?;
            rows.push(Row { entry: setup.entry.clone(), rooms_per_thread, runs: Vec::new() });
        }
        for seed in 1..=arguments.repeats {
            for (setup, row) in setups.iter().zip(&mut rows) {
                row.runs.push(measure_and_print(setup, row.rooms_per_thread, seed)?);
            }
        }
        tables += &format_comparison(&get_name(&rig_kind), &rows);
    }
    print!("{tables}");
    Ok(())
}

fn measure_and_print(setup: &Setup, rooms_per_thread: usize, seed: u64) -> Result<Measurement> {
    let run = measure_entry(setup, rooms_per_thread, seed)?;
    let (usage, quality) = (&run.usage, &run.quality);
    eprintln!(
        "{} {} at {rooms_per_thread}: {:.1} µs, user {:.1}; cores {:.2} + receive {:.2} + disk {:.2}; p50 +{:.1} ms, \
         p99 +{:.1} ms, of all frames +{:.1} ms; missed {:.4}%; queued {:.1}%; players {:.0}% busy, {:.1} ms late; \
         switch {:.0}% busy; {:.2} cores stolen{}",
        get_name(&setup.rig_kind),
        setup.entry.name,
        run.get_time_us(usage.get_total_cores()),
        run.get_time_us(usage.user_cores),
        usage.process_cores,
        usage.receive_cores,
        usage.disk_cores,
        quality.added_latency_p50_ms,
        quality.undeferred_latency_p99_ms,
        quality.added_latency_p99_ms,
        100.0 * quality.missed_share,
        100.0 * run.queued_share,
        100.0 * usage.player_utilization,
        quality.tick_lateness_p99_ms,
        100.0 * usage.switch_utilization,
        usage.stolen_cores,
        quality.find_defect().map_or(String::new(), |defect| format!("; INVALID: {defect}"))
    );
    if let Some(path) = &setup.profile_path {
        eprintln!("  µs: {}", format_parts(path, run.get_time_us(usage.process_cores + usage.receive_cores))?);
    }
    Ok(run)
}

/// Returns the highest load found, up to the target utilization, at which the service level holds.
fn search_load(setup: &Setup) -> Result<usize> {
    let (mut load, mut valid_load, mut invalid_load) = (FIRST_ROOMS_PER_THREAD, FIRST_ROOMS_PER_THREAD, usize::MAX);
    for _ in 0..MAX_SEARCH_STEP_COUNT {
        let run = measure_and_print(setup, load, 0)?;
        match run.quality.find_defect() {
            Some(_) if load > FIRST_ROOMS_PER_THREAD => invalid_load = load,
            _ => valid_load = load,
        }
        let busy_cores = run.usage.process_cores + run.usage.receive_cores;
        let target_load = TARGET_UTILIZATION * run.quality.served_room_count / busy_cores;
        load = (target_load as usize).min(valid_load.midpoint(invalid_load));
        if load <= valid_load + valid_load / 20 {
            break;
        }
    }
    Ok(valid_load)
}

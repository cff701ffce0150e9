//! The search for each contender's load, the alternating measurements, and the table.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::ValueEnum;

use crate::measurement::{Contender, Measurement, Setup, measure_contender};
use crate::rig::{CpuAssignment, RigKind};

/// A load that every contender carries.
const FIRST_ROOMS_PER_THREAD: usize = 80;
/// The search aims at this utilization of the servers' cores. Above 0.9, framelog refuses new rooms.
const TARGET_UTILIZATION: f64 = 0.85;
const MAX_SEARCH_STEP_COUNT: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// Networks to measure on; veth needs root, iproute2 and ethtool
    #[arg(long, value_delimiter = ',', default_value = "loopback,veth")]
    rigs: Vec<RigKind>,
    /// Contenders, each optionally with fixed rooms per server thread, as in framelog=400 [default: all]
    #[arg(long, value_delimiter = ',', value_parser = parse_entry)]
    contenders: Vec<(Contender, Option<usize>)>,
    /// Threads of each of the three servers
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
    /// Write a `perf record` profile of the first server's cores in each run to this file
    #[arg(long, value_name = "FILE")]
    profile: Option<PathBuf>,
}

fn parse_entry(text: &str) -> Result<(Contender, Option<usize>), String> {
    let (name, room_count) = text.split_once('=').map_or((text, None), |(name, room_count)| (name, Some(room_count)));
    let names: Vec<_> = Contender::value_variants().iter().map(get_name).collect();
    let contender = Contender::from_str(name, false).map_err(|_| format!("expected one of {}", names.join(", ")))?;
    let room_count = room_count.map(str::parse::<std::num::NonZeroUsize>).transpose();
    Ok((contender, room_count.map_err(|error| error.to_string())?.map(usize::from)))
}

fn get_name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is skipped").get_name().to_owned()
}

pub fn compare_contenders(arguments: &Arguments) -> Result<()> {
    framelog_runner::install_signal_handlers()?;
    let needs_root = arguments.rigs.contains(&RigKind::Veth);
    ensure!(!needs_root || rustix::process::geteuid().is_root(), "the veth rig needs root; or pass --rigs loopback");
    let mut entries = arguments.contenders.clone();
    if entries.is_empty() {
        entries = Contender::value_variants().iter().map(|contender| (*contender, None)).collect();
    }
    let mut tables = String::new();
    for &rig_kind in &arguments.rigs {
        let setup = Setup {
            rig_kind,
            cpus: CpuAssignment::from_allowed_cpus(arguments.threads.into(), rig_kind)?,
            thread_count: arguments.threads,
            duration_s: arguments.duration_s,
            framelog_path: arguments.framelog.clone().unwrap_or(std::env::current_exe()?.with_file_name("framelog")),
            profile_path: arguments.profile.clone(),
        };
        let mut rows = Vec::new();
        for &(contender, load) in
            entries.iter().filter(|(contender, _)| rig_kind == RigKind::Veth || !contender.uses_xdp())
        {
            rows.push((contender, load.map_or_else(|| search_load(&setup, contender), Ok)?, Vec::new()));
        }
        for seed in 1..=arguments.repeats {
            for (contender, rooms_per_thread, runs) in &mut rows {
                runs.push(measure_and_print(&setup, *contender, *rooms_per_thread, seed)?);
            }
        }
        tables += &format_table(&setup, &mut rows);
    }
    print!("{tables}");
    Ok(())
}

fn measure_and_print(setup: &Setup, contender: Contender, rooms_per_thread: usize, seed: u64) -> Result<Measurement> {
    let run = measure_contender(setup, contender, rooms_per_thread, seed)?;
    let (usage, quality) = (&run.usage, &run.quality);
    eprintln!(
        "{} {} at {rooms_per_thread}: {:.0} rooms/core; cores {:.2} + receive {:.2} + disk {:.2}; p99 +{:.1} ms; missed {:.4}%; \
         players {:.0}% busy; {:.2} cores stolen{}",
        get_name(&setup.rig_kind),
        get_name(&contender),
        run.get_rooms_per_core(),
        usage.process_cores,
        usage.receive_cores,
        usage.disk_cores,
        quality.get_undeferred_latency_p99_ms(),
        100.0 * quality.missed_share,
        100.0 * usage.player_utilization,
        usage.stolen_cores,
        quality.find_defect().map_or(String::new(), |defect| format!("; INVALID: {defect}"))
    );
    Ok(run)
}

/// Returns the highest load found, up to the target utilization, at which the service level holds.
fn search_load(setup: &Setup, contender: Contender) -> Result<usize> {
    let (mut load, mut valid_load, mut invalid_load) = (FIRST_ROOMS_PER_THREAD, FIRST_ROOMS_PER_THREAD, usize::MAX);
    for _ in 0..MAX_SEARCH_STEP_COUNT {
        let run = measure_and_print(setup, contender, load, 0)?;
        match run.quality.find_defect() {
            Some(_) if load > FIRST_ROOMS_PER_THREAD => invalid_load = load,
            _ => valid_load = load,
        }
        let target_load = TARGET_UTILIZATION * run.quality.served_room_count / run.usage.process_cores;
        load = (target_load as usize).min(valid_load.midpoint(invalid_load));
        if load <= valid_load + valid_load / 20 {
            break;
        }
    }
    Ok(valid_load)
}

/// A row's figure is the median of its valid runs. The list has all runs, and marks the invalid ones.
fn format_table(setup: &Setup, rows: &mut [(Contender, usize, Vec<Measurement>)]) -> String {
    let find_median = |runs: &[Measurement]| {
        let valid_runs = runs.iter().filter(|run| run.quality.find_defect().is_none());
        let mut values: Vec<f64> = valid_runs.map(Measurement::get_rooms_per_core).collect();
        values.sort_by(f64::total_cmp);
        values.get(values.len().saturating_sub(1) / 2).copied()
    };
    let references = [Contender::Echo, Contender::Enet, Contender::Renet]
        .map(|reference| rows.iter().find(|row| row.0 == reference).and_then(|row| find_median(&row.2)));
    let mut table = format!("\n{}, 3 servers of {} threads\n", get_name(&setup.rig_kind), setup.thread_count);
    table += "contender     load rooms/core  /echo  /enet /renet worst p99  runs (! = invalid)\n";
    for (contender, load, runs) in rows {
        let median = find_median(runs);
        table += &format!(
            "{:12} {load:5} {:>10}",
            get_name(contender),
            median.map_or("-".into(), |median| format!("{median:.0}"))
        );
        for reference in references {
            table += &median
                .zip(reference)
                .map_or("      -".into(), |(median, reference)| format!(" {:6.2}", median / reference));
        }
        table += &format!(" {:6.1} ms ", runs.iter().map(|run| run.quality.get_undeferred_latency_p99_ms()).fold(0.0, f64::max));
        for run in runs {
            table += &format!(
                " {:.0}{}",
                run.get_rooms_per_core(),
                if run.quality.find_defect().is_some() { "!" } else { "" }
            );
        }
        table += "\n";
    }
    table
}

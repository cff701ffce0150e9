//! Simulates a scenario at another cluster size, and measures each server's heap. `docs/internals/fleet.md` has its
//! results.

use std::path::PathBuf;

use clap::Parser;
use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, ServerFigures, run_scenario};

#[derive(Parser)]
struct Arguments {
    scenario: PathBuf,
    #[arg(long)]
    servers: usize,
    #[arg(long)]
    rooms_per_server: usize,
    #[arg(long)]
    threads: Option<usize>,
    /// Replaces the scenario's `warmup_s`.
    #[arg(long)]
    warmup_s: Option<f64>,
    /// Replaces the scenario's `duration_s`.
    #[arg(long)]
    duration_s: Option<f64>,
    /// Also run without the scenario's faults, and print the largest gain in rooms that they cause on one server.
    #[arg(long)]
    compare: bool,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let mut scenario = Scenario::load(&arguments.scenario)?;
    scenario.size.single_machine.servers = arguments.servers;
    scenario.size.single_machine.rooms = arguments.servers * arguments.rooms_per_server;
    scenario.warmup_s = arguments.warmup_s.unwrap_or(scenario.warmup_s);
    scenario.duration_s = arguments.duration_s.unwrap_or(scenario.duration_s);
    // Its counters are per thread. Shared ones would make the threads contend at every allocation.
    let measure_heap_bytes = |nodes| -allocation_counter::measure(|| drop(nodes)).bytes_current as usize;
    let options = RunOptions {
        measure_heap_bytes: Some(measure_heap_bytes),
        thread_count: arguments.threads,
        ..RunOptions::default()
    };
    let outcome = run_scenario(&scenario, &options, |_, _| {})?;
    println!("{}\n{}", outcome.servers, outcome.report);
    if arguments.compare {
        scenario.faults.clear();
        let baseline = run_scenario(&scenario, &options, |_, _| {})?.servers;
        println!("Without faults:\n{baseline}");
        let get_largest_gain = |get_count: fn(&ServerFigures) -> usize| {
            let pairs = outcome.servers.0.iter().zip(&baseline.0);
            pairs
                .map(|(after, before)| 100.0 * (get_count(after) as f64 / get_count(before) as f64 - 1.0))
                .fold(0.0, f64::max)
        };
        println!("Largest gain in led rooms: {:.1}%", get_largest_gain(|server| server.led_room_count));
        println!("Largest gain in replicas: {:.1}%", get_largest_gain(|server| server.replica_count));
    }
    anyhow::ensure!(outcome.report.passed, "a gate was missed");
    Ok(())
}

//! Measures each stage of the frame path against its budget. `docs/internals/performance.md` has the method and the
//! results.

mod callgrind;
mod measured_node;
mod recording;
mod replay;
mod stages;

use std::array::from_fn;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use framelog_scenario::Scenario;

use self::callgrind::{COUNTED_PROCESS_OPTION, count_stages, start_instrumentation};
use self::recording::{NodeRecording, Recording, Traffic, record_scenario};
use self::replay::Replay;
use self::stages::{BUDGETS, STAGE_COUNT, StageDurations, exclude_nested_stages};

/// The server's allocator, which decides how a room lies in memory.
#[global_allocator]
static ALLOCATOR: framelog_heap::Allocator = framelog_heap::Allocator;

/// Measures each stage of the frame path against its budget, on nodes without I/O
#[derive(Parser)]
struct Arguments {
    /// The rooms and the players' links [default: those of bench/run]
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..))]
    servers: u8,
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u16).range(1..))]
    rooms_per_server: u16,
    /// Virtual time in which the rooms are created. The measurement starts 3 s later
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    warmup_s: u8,
    /// Measured virtual time
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    duration_s: u8,
    /// Replays of each node. Each stage of each turn counts with its shortest duration
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    repeats: u8,
    /// Count the first node's instructions and cache misses under valgrind, which writes its profile to this file
    #[arg(long, value_name = "FILE")]
    callgrind: Option<PathBuf>,
    #[arg(long = COUNTED_PROCESS_OPTION, hide = true)]
    is_counted_process: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    framelog_heap::start_huge_page_pool()?;
    framelog_heap::start_log_pool()?;
    if let Some(profile_path) = arguments.callgrind.as_ref().filter(|_| !arguments.is_counted_process) {
        let counts = count_stages(profile_path)?;
        let columns = [
            exclude_nested_stages(from_fn(|index| counts[index].instruction_count)),
            exclude_nested_stages(from_fn(|index| counts[index].l1_miss_count)),
            exclude_nested_stages(from_fn(|index| counts[index].l2_miss_count)),
            BUDGETS.map(|budget| budget.line_count),
        ];
        print_table(["instructions", "L1 misses", "L2 misses", "budget"], build_stage_rows(columns), 1);
        return Ok(());
    }
    let Recording { nodes, traffic } = record_scenario(load_scenario(&arguments)?);
    let frame_count: u64 = nodes.iter().map(|node| node.frame_count).sum();
    ensure!(frame_count > 0, "no frame was sequenced in the measured time; raise --warmup-s");
    if arguments.is_counted_process {
        let mut replay = Replay::new(&nodes[0]);
        start_instrumentation()?;
        replay.measure_turns()?;
        println!("{}", nodes[0].frame_count);
        return Ok(());
    }
    let turn_count: usize = nodes.iter().map(|node| node.measured_turns.len()).sum();
    let late_input_count: u64 = nodes.iter().map(|node| node.late_input_count).sum();
    println!("{frame_count} room-frames in {turn_count} turns, with {late_input_count} late inputs");
    let buffered_append_count: u64 = nodes.iter().map(|node| node.buffered_append_count).sum();
    let output_hash = nodes.iter().fold(0, |hash, node| hash ^ node.output_hash);
    println!(
        "Followers buffered {:.1}% of the frames. The hash of all output is {output_hash:016x}",
        buffered_append_count as f64 / (2 * frame_count) as f64 * 100.0
    );
    print_traffic(traffic, frame_count as f64);
    print_durations(&nodes, arguments.repeats, frame_count as f64)
}

fn load_scenario(arguments: &Arguments) -> Result<Scenario> {
    let mut scenario = match &arguments.scenario {
        Some(path) => Scenario::load(path)?,
        None => Scenario::parse(include_str!("../../../bench/scenario.toml"))?,
    };
    scenario.size.single_machine.servers = arguments.servers.into();
    scenario.size.single_machine.rooms = usize::from(arguments.servers) * usize::from(arguments.rooms_per_server);
    (scenario.warmup_s, scenario.duration_s) = (arguments.warmup_s.into(), arguments.duration_s.into());
    Ok(scenario)
}

/// Returns the durations of all nodes' measured turns. Those run in threads named `measured`, for `perf report --comms`.
fn replay_nodes(nodes: &[NodeRecording]) -> Result<Vec<StageDurations>> {
    let mut durations = Vec::new();
    for mut replay in nodes.iter().map(Replay::new) {
        durations.extend(std::thread::scope(|scope| {
            let builder = std::thread::Builder::new().name("measured".into());
            builder.spawn_scoped(scope, || replay.measure_turns())?.join().expect("the replay does not panic")
        })?);
    }
    Ok(durations)
}

fn print_durations(nodes: &[NodeRecording], repeat_count: u8, frame_count: f64) -> Result<()> {
    let runs: Vec<_> = (0..repeat_count).map(|_| replay_nodes(nodes)).collect::<Result<_>>()?;
    let convert_to_us = |total: Duration| total.as_secs_f64() * 1e6 / frame_count;
    let durations_us = exclude_nested_stages(from_fn(|stage_index| {
        let find_shortest = |turn_index: usize| runs.iter().map(|run| run[turn_index][stage_index]).min();
        convert_to_us((0..runs[0].len()).filter_map(find_shortest).sum())
    }));
    print_table(["µs", "budget"], build_stage_rows([durations_us, BUDGETS.map(|budget| budget.duration_us)]), 2);
    let sum_stages = |run: &Vec<StageDurations>| {
        exclude_nested_stages(from_fn(|index| convert_to_us(run.iter().map(|turn| turn[index]).sum()))).iter().sum()
    };
    let totals_us: Vec<f64> = runs.iter().map(sum_stages).collect();
    println!("Whole replays, with interruptions: {totals_us:.2?} µs");
    Ok(())
}

fn print_traffic(Traffic { from_players, to_players, between_peers, wal }: Traffic, frame_count: f64) {
    let volumes =
        [("from players", from_players), ("to players", to_players), ("between peers", between_peers), ("WAL", wal)];
    let rows = volumes.map(|(name, volume)| {
        (name, [volume.message_count, volume.byte_count].map(|total| total as f64 / frame_count))
    });
    print_table(["sends, syncs", "payload bytes"], rows, 3);
}

fn build_stage_rows<const N: usize>(columns: [[f64; STAGE_COUNT]; N]) -> [(&'static str, [f64; N]); STAGE_COUNT] {
    from_fn(|index| (BUDGETS[index].stage_name, columns.map(|column| column[index])))
}

/// Prints `rows` and their sum.
fn print_table<const N: usize>(
    headers: [&str; N],
    rows: impl IntoIterator<Item = (&'static str, [f64; N])>,
    precision: usize,
) {
    let mut rows = Vec::from_iter(rows);
    rows.push(("total", from_fn(|index| rows.iter().map(|(_, values)| values[index]).sum())));
    println!("\n{:16}{}", "Per room-frame", headers.map(|header| format!("{header:>15}")).concat());
    for (name, values) in rows {
        println!("{name:16}{}", values.map(|value| format!("{value:15.precision$}")).concat());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replay_repeats_the_recorded_matches_and_detects_other_output() {
        let arguments = Arguments::parse_from(["framelog-frame-path", "--rooms-per-server=2"]);
        let Recording { mut nodes, traffic } = record_scenario(load_scenario(&arguments).unwrap());
        let frame_count: u64 = nodes.iter().map(|node| node.frame_count).sum();
        assert!(frame_count >= 240, "{frame_count} frames");
        assert!(traffic.to_players.message_count > frame_count && traffic.wal.byte_count > 3 * frame_count);
        assert!(replay_nodes(&nodes).unwrap().len() >= 3000);
        nodes[0].measured_turns.truncate(500);
        assert!(replay_nodes(&nodes).unwrap_err().to_string().contains("node 0"));
    }
}

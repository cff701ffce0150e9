//! Simulates a scenario under a counting allocator, which adds each server's heap to the per-server figures.
//!
//! `cargo run --release -p framelog-simulator --example measure_heap -- SCENARIO.toml [single_machine|cluster]`

use std::alloc::System;

use anyhow::Context;
use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, run_scenario};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

fn get_heap_bytes() -> usize {
    let statistics = ALLOCATOR.stats();
    statistics.bytes_allocated - statistics.bytes_deallocated
}

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let scenario = Scenario::load(arguments.next().context("expected the path of a scenario file")?)?;
    let size_name = arguments.next().map_or(Ok(Default::default()), |name| name.parse()).map_err(anyhow::Error::msg)?;
    let options = RunOptions { size_name, get_heap_bytes: Some(get_heap_bytes), ..RunOptions::default() };
    let outcome = run_scenario(&scenario, &options, |_, _| {})?;
    println!("{}\n{}", outcome.servers, outcome.report);
    Ok(())
}

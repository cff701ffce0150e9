//! `framelog demo`: matches that survive the death of their leader.

use std::process::ExitCode;

use framelog_record::Report;
use framelog_runner::{RunOptions, run_scenario};
use framelog_scenario::Scenario;

use crate::progress::ProgressDisplay;

#[derive(clap::Args)]
pub struct Arguments {}

pub fn execute_command(Arguments {}: Arguments) -> anyhow::Result<ExitCode> {
    let scenario = Scenario::parse(include_str!("demo.toml"))?;
    framelog_runner::install_signal_handlers()?;
    println!("Starting three server processes. {}", scenario.description);
    let mut display = ProgressDisplay::new(&scenario);
    let options = RunOptions::new(std::env::current_exe()?, scenario);
    let report = run_scenario(&options, move |event| display.show_event(event))?;
    print_summary(&report);
    if !report.passed || report.violation_count > 0 {
        println!("\n{report}");
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

fn print_summary(report: &Report) {
    let format_figure = |value: Option<f64>| value.map_or("unknown".into(), |value| format!("{value:.0}"));
    let get_metric = |name| format_figure(report.metrics.get(name));
    let affected_room_count = report.faults.first().and_then(|fault| fault.metrics.get("affected_rooms"));
    println!();
    println!("Matches:    {} of {} played to the end", get_metric("completed_matches"), get_metric("requested_rooms"));
    println!("Failover:   {} rooms were in touch with the server that died", format_figure(affected_room_count));
    println!("Stall:      {} ms at most between two frames, on clean links", get_metric("probe_stall_max_ms"));
    println!("            {} frozen frames", get_metric("failover_freeze_count"));
    println!("            {} missed inputs", get_metric("failover_missed_count"));
    println!("Knockouts:  {}", get_metric("knockouts"));
    let (receipts, hashes) = (get_metric("checked_frame_receipts"), get_metric("checked_state_hashes"));
    match report.violation_count {
        0 if report.passed => {
            println!("Histories:  all agree ({receipts} received frames and {hashes} game states checked)")
        }
        violation_count => println!("Histories:  CHECK FAILED, with {violation_count} violations"),
    }
}

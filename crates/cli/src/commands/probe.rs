//! `framelog probe`

use std::io::Write;
use std::process::ExitCode;

use anyhow::Context;

#[derive(clap::Args)]
pub struct Arguments {
    /// The port for players of any server of each region
    #[arg(required = true, value_name = "HOST:PORT")]
    addresses: Vec<String>,
}

/// Exits with status 1 if no region answers.
pub fn execute_command(Arguments { addresses }: Arguments) -> anyhow::Result<ExitCode> {
    let results = addresses.iter().zip(framelog_client::probe_regions(&addresses));
    let reports =
        results.map(|(address, result)| Ok((address, result.with_context(|| format!("cannot probe {address:?}"))?)));
    let mut reports = reports.collect::<anyhow::Result<Vec<_>>>()?;
    reports.sort_by_key(|(_, report)| report.rtt_us.unwrap_or(u64::MAX));
    let width = addresses.iter().map(String::len).max().unwrap_or(0);
    for (address, report) in &reports {
        let text = report.rtt_us.map_or("no answer over UDP".into(), |rtt_us| {
            format!("{:.1} ms, {}% lost", rtt_us as f64 / 1000.0, report.loss_percent)
        });
        // A closed pipe, as with `| head`, is not an error.
        _ = writeln!(std::io::stdout(), "{address:width$}  {text}");
    }
    Ok(ExitCode::from(u8::from(!reports[0].1.is_udp_working())))
}

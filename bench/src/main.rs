//! Measures rooms per core of framelog and of plain room relays on the same cores. See docs/internals/performance.md.

mod comparison;
mod costs;
mod cpu_time;
mod entry;
mod measurement;
mod paths;
mod profile;
mod relay;
mod rig;
mod table;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Find each contender's load, then measure all of them in turn.
    Compare(comparison::Arguments),
    /// Measure room creation, joining, the client, memory and a restart on a loaded cluster.
    Paths(paths::Arguments),
    #[command(hide = true)]
    RelayServer { job: String },
    #[command(hide = true)]
    RelayPlayers { job: String },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Compare(arguments) => comparison::compare_contenders(&arguments),
        Command::Paths(arguments) => paths::measure_paths(&arguments),
        Command::RelayServer { job } => relay::run_server(&serde_json::from_str(&job)?),
        Command::RelayPlayers { job } => relay::run_players(&serde_json::from_str(&job)?),
    }
}

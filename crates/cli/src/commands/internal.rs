//! Hidden entry points for the runner's child processes. Their parent controls them through standard input.

use std::process::ExitCode;

use framelog_server::ServeOptions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// A server with fault injection.
    #[command(hide = true)]
    TestServer(Box<ServeOptions>),
    /// A load generator shard.
    #[command(hide = true)]
    TestShard,
}

pub fn execute_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::TestServer(options) => {
            crate::allocator::configure_for_small_pages();
            crate::allocator::start_pools();
            framelog_runner::run_test_server(*options)?;
        }
        Command::TestShard => {
            crate::allocator::disable_purging();
            framelog_runner::run_child_shard()?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

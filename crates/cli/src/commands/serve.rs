//! `framelog serve`

mod resource_limits;

use std::process::ExitCode;
use std::sync::Arc;

pub use framelog_server::ServeOptions as Arguments;
use framelog_server::{DirectIo, ServerSignals};

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let signals = ServerSignals::register()?;
    crate::allocator::configure_for_small_pages();
    resource_limits::raise_resource_limits()?;
    let config = arguments.resolve()?;
    // Stretching a passphrase has used 19 MiB.
    crate::allocator::release_freed_memory();
    crate::allocator::start_pools();
    framelog_server::run(config, Arc::new(DirectIo), signals)?;
    Ok(ExitCode::SUCCESS)
}

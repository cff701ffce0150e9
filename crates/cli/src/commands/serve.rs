//! `framelog serve`

use std::process::ExitCode;
use std::sync::Arc;

use framelog_server::DirectIo;
pub use framelog_server::ServeOptions as Arguments;

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    crate::allocator::configure_for_small_pages();
    let config = arguments.resolve()?;
    // Stretching a passphrase has used 19 MiB.
    crate::allocator::release_freed_memory();
    framelog_server::run(config, Arc::new(DirectIo))?;
    Ok(ExitCode::SUCCESS)
}

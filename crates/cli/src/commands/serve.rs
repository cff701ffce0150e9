//! `framelog serve`

use std::process::ExitCode;
use std::sync::Arc;

use framelog_server::DirectIo;
pub use framelog_server::ServeOptions as Arguments;

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    crate::allocator::configure_for_small_pages();
    framelog_server::run(arguments.resolve()?, Arc::new(DirectIo))?;
    Ok(ExitCode::SUCCESS)
}

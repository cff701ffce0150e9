//! A framelog server: one event loop per thread around a node, their WALs, and the HTTP API.

mod config;
mod io_factory;

pub use config::{IoBackend, LogFormat, Secret, ServeOptions, ServerConfig};
pub use io_factory::{DirectIo, IoFactory, SocketRole};

/// Runs a server until SIGTERM or SIGINT has drained it, or until a socket or a disk fails.
pub fn run(_config: ServerConfig, _io_factory: std::sync::Arc<dyn IoFactory>) -> anyhow::Result<()> {
    anyhow::bail!("the event loop is not implemented yet")
}

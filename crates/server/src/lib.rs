//! A framelog server: one event loop per thread around a node, their WALs, and the HTTP API.

pub mod api;
mod archive;
mod capacity;
mod config;
mod data_directory;
mod event_loop;
mod gateway_config;
mod http;
mod io_factory;
mod metrics;
mod scheduling;
mod secrets;
mod startup;
mod supervisor;
mod thread_handle;
mod wal_writer;

pub use config::{IoBackend, LogFormat, ServeOptions, ServerConfig};
pub use io_factory::{DirectIo, IoFactory, SocketRole};
pub use secrets::{Secret, read_secrets};
pub use supervisor::{run, serve};

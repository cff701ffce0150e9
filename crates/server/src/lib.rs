//! A framelog server: one event loop per thread around a node, their WALs, and the HTTP API.

mod advertised_address;
pub mod api;
mod capacity;
mod config;
mod data_directory;
mod disk_monitor;
mod drain;
mod event_loop;
mod full_disk;
mod gateway_config;
mod http;
mod io_factory;
mod logging;
mod marker_file;
mod metrics;
mod option_text;
mod quarantine;
mod scheduling;
mod secrets;
mod seeds;
mod signals;
mod startup;
mod supervisor;
mod thread_handle;
mod wal_replay;
mod wal_writer;

pub use config::{IoBackend, LogFormat, ServeOptions, ServerConfig};
pub use io_factory::{DirectIo, IoFactory, SocketRole};
pub use logging::print_error_line;
pub use option_text::trim_option_value;
pub use secrets::{Secret, read_secrets};
pub use supervisor::{run, serve};

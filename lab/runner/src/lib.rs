//! Runs scenarios on real server processes, sockets and disks.
//!
//! [`LocalCluster`] starts servers and does faults to them. [`run_scenario`] adds load generator shards and a fault
//! plan, and returns the checker's report. On many machines, each runs [`run_shard`], and [`ShardFile`] merges their
//! outputs. [`run_machine`] runs a server too, with the players of its rooms.

mod api_client;
mod child_process;
mod cluster_options;
mod disk;
mod fault_injector;
mod interruption;
mod json_lines;
mod load;
mod local_cluster;
mod port_block;
mod region;
mod scenario_clock;
mod scenario_run;
mod scratch_directory;
mod server_process;
mod shard_file;
mod shard_processes;
mod test_server;
mod timeline_file;
mod undo_log;

pub use api_client::{ApiCallError, ApiClient};
pub use child_process::{ChildProcess, ResourceUsage, get_allowed_cpus};
pub use cluster_options::{ClusterOptions, Emulation};
pub use disk::make_sector_unreadable;
pub use interruption::{check_interruption, install_signal_handlers};
pub use load::{ClientSockets, LoadProgress, PlayerNetwork, ReceivedDatagrams, RemoteTraffic, ShardConfig, run_shard};
pub use local_cluster::LocalCluster;
pub use region::stall_probes::{MachineStalls, StallProbes};
pub use region::{MachineOptions, RegionOptions, RegionPlan, RegionReport, run_machine};
pub use scenario_clock::{ScenarioClock, get_unix_time_us};
pub use scenario_run::{ExternalCluster, RunEvent, RunOptions, run_scenario, run_scenario_on_external_cluster};
pub use scratch_directory::ScratchDirectory;
pub use shard_file::{RunDescription, ShardFile};
pub use shard_processes::run_child_shard;
pub use test_server::run_test_server;
pub use timeline_file::TimelineFile;

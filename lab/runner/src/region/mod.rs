//! A test on many machines, each of which runs one server and the players of the rooms that this server leads.
//!
//! The machines share a [`RegionPlan`], and a coordinator that decides when the run starts and ends. Each runs [`run_machine`], and [`RegionReport`] merges
//! their files. See journal/scale/region-test.md.

mod attribution;
mod coordination;
mod counters;
mod load_monitor;
mod log_summary;
mod machine;
mod machine_result;
mod phase_table;
mod plan;
mod plot;
mod report;
mod room_assignment;
mod series;
mod server;
mod server_scraper;
pub(crate) mod stall_probes;

pub use machine::{MachineOptions, run_machine};
pub use plan::{RegionOptions, RegionPlan};
pub use report::RegionReport;

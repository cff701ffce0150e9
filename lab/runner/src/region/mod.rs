//! A test on many machines, each of which runs one server and the players of the rooms that this server leads.
//!
//! The machines share only a [`RegionPlan`] and the wall clock. Each runs [`run_machine`], and [`RegionReport`] merges
//! their files. See journal/region-test.md.

mod attribution;
mod counters;
mod machine;
mod machine_result;
mod plan;
mod report;
mod room_assignment;
mod server;
mod stall_probes;

pub use machine::{MachineOptions, run_machine};
pub use plan::{RegionOptions, RegionPlan};
pub use report::RegionReport;

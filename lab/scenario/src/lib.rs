//! Scenario files and everything that follows from a scenario and its seed: room arrivals, each client's scripted
//! actions, and the emulated links. All times are microseconds of scenario time, which is 0 at the start of warm-up.

mod actions;
mod arrivals;
mod client_script;
mod distribution;
mod environment;
mod fault_plan;
mod faults;
mod link;
mod pass;
mod random;
mod room_plan;
mod scenario;
mod simulated_machines;
mod validation;

pub use actions::{Action, ActionKind};
pub use arrivals::{Arrivals, RoomArrival};
pub use client_script::{Behavior, BehaviorKind, ClientEvent, ClientEventKind, InvalidInputVariant, Selector};
pub use distribution::Distribution;
pub use environment::{
    ArrivalProcess, ClientSettings, GilbertElliott, Infrastructure, InputModel, Profile, RoomClass, Rooms, Size,
    SizeName, Sizes, Spike, SpikeMode,
};
pub use fault_plan::{
    CpuQuota, FaultAction, FaultOccurrence, FaultPlan, Impairment, Impairments, Noise, NoiseEvent, NoiseKind,
    NoiseSource, PacketEffect, Remote, RemoteSet, RestartDisk, ServerAction,
};
pub use faults::{DiskState, Errno, Expectation, Fault, FaultDirection, FaultKind, FaultPeer, FaultTarget};
pub use link::{Delivery, Direction, IP_UDP_HEADER_BYTES, Link};
pub use pass::{METRIC_NAMES, Pass};
pub use random::RandomStream;
pub use room_plan::{ClientPlan, ClientRole, JOIN_TIMEOUT_MARGIN_US, Kick, Quit, RoomPlan};
pub use scenario::{DRAIN_US, PROBE_PROFILE, SCHEMA_VERSION, Scenario, ScenarioError};
pub use simulated_machines::{LinkLimit, SimulatedMachines};

/// Converts seconds to microseconds. Negative values become 0.
pub fn convert_s_to_us(seconds: f64) -> u64 {
    (seconds * 1e6).round() as u64
}

/// Converts milliseconds to microseconds. Negative values become 0.
pub fn convert_ms_to_us(milliseconds: f64) -> u64 {
    (milliseconds * 1e3 + 0.5) as u64
}

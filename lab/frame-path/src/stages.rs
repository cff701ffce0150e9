//! The stages of a turn with their budgets, and the time spent in each. journal/performance/frame-path.md derives the
//! budgets.

use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug)]
pub enum Stage {
    ClientInput,
    PeerInput,
    Sequence,
    Replicate,
    Deliver,
    /// All of `Node::advance`. The three stages before it run inside it.
    Advance,
}

/// What a stage may cost for one room-frame of four players, over all three replicas.
pub struct Budget {
    pub stage_name: &'static str,
    pub duration_us: f64,
    /// The cache lines that come from beyond the L2 cache.
    pub line_count: f64,
}

pub const STAGE_COUNT: usize = 6;
/// In the order of [`Stage`].
pub const BUDGETS: [Budget; STAGE_COUNT] = [
    Budget { stage_name: "client input", duration_us: 1.2, line_count: 22.0 },
    Budget { stage_name: "peer input", duration_us: 0.7, line_count: 14.0 },
    Budget { stage_name: "sequence", duration_us: 0.3, line_count: 6.0 },
    Budget { stage_name: "replicate", duration_us: 0.35, line_count: 8.0 },
    Budget { stage_name: "deliver", duration_us: 1.0, line_count: 12.0 },
    Budget { stage_name: "timers, the rest", duration_us: 0.15, line_count: 2.0 },
];

/// Subtracts the costs of the stages inside [`Stage::Advance`] from its own.
pub fn exclude_nested_stages(mut costs: [f64; STAGE_COUNT]) -> [f64; STAGE_COUNT] {
    costs[Stage::Advance as usize] -= costs[Stage::Sequence as usize..Stage::Advance as usize].iter().sum::<f64>();
    costs
}

pub type StageDurations = [Duration; STAGE_COUNT];

/// Calls `run` through the function of `stage`, and returns its duration.
pub fn measure_stage(stage: Stage, run: &mut dyn FnMut()) -> Duration {
    let start = Instant::now();
    STAGE_FUNCTIONS[stage as usize].1(run);
    start.elapsed()
}

type StageFunction = fn(&mut dyn FnMut());

macro_rules! define_stage_functions {
    ($($name:ident),*) => {
        $(#[inline(never)]
        fn $name(run: &mut dyn FnMut()) {
            run();
            // Prevents a tail call, and the merging of identical functions.
            std::hint::black_box(stringify!($name));
        })*

        /// Each stage runs below a function of its own, by whose name a profiler attributes costs to it.
        pub const STAGE_FUNCTIONS: [(&str, StageFunction); STAGE_COUNT] = [$((stringify!($name), $name)),*];
    };
}

define_stage_functions!(
    run_client_input_stage,
    run_peer_input_stage,
    run_sequence_stage,
    run_replicate_stage,
    run_deliver_stage,
    run_advance_stage
);

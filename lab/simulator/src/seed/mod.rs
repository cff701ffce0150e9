//! One randomized run: a phase of faults under the invariants, a heal, the liveness checks and the clients' record.

mod backend;
mod backend_phases;
mod damage;
mod episodes;
mod faults;
mod health;
mod liveness;
mod majority;
mod page_reader;
mod random;
mod registry_history;
mod restored_disks;
mod shape;
mod stalls;
mod summary;
mod variation;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use framelog_record::ViolationKind;
use framelog_scenario::{Scenario, SizeName, convert_ms_to_us};

pub(crate) use self::backend::Backend;
use self::faults::FaultGenerator;
use self::majority::MajorityTracker;
use self::shape::Shape;
use self::stalls::{Phases, describe_recent_faults};
pub use self::summary::{SeedSummary, run_seeds};
pub use self::variation::FIRST_VARIED_SEED;
use self::variation::Variation;
use crate::coverage::Coverage;
use crate::simulation::Simulation;
use crate::trace::format_trace_context;

/// How often the fault generator looks at the rooms if nothing else happens.
const GENERATOR_INTERVAL_US: u64 = 50_000;
/// The faults that end with the heal have certainly been lifted this much later.
const HEAL_MARGIN_US: u64 = 2_000;

/// The result of one seed. Two runs of a seed have equal results.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SeedOutcome {
    pub seed: u64,
    /// The first broken invariant, liveness check or promise, or the message of a panic.
    pub failure: Option<String>,
    pub coverage: Coverage,
    pub duration_us: u64,
    /// From the heal until the slowest room confirmed a frame.
    pub resume_us: Option<u64>,
    /// From then until every room had three current voters.
    pub redundancy_us: Option<u64>,
    /// From then until every player had caught up.
    pub catch_up_us: Option<u64>,
    /// From the permanent loss of a server, or the return of a second one, until the slowest room confirmed a frame.
    pub resume_after_loss_us: Option<u64>,
    /// The longest stall of any client outside the faults that permit a pause.
    pub stall_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ending {
    Finished,
    /// The run stopped while matches were still running.
    Interrupted,
}

/// Returns the cluster, rooms and players of `seed`. Its faults depend on the course of the run and are not included.
pub fn draw_scenario(seed: u64) -> Scenario {
    Shape::draw(seed, &Variation::draw(seed)).scenario
}

pub fn run_seed(seed: u64) -> SeedOutcome {
    let mut outcome = SeedOutcome { seed, ..SeedOutcome::default() };
    outcome.failure = match catch_unwind(AssertUnwindSafe(|| check_seed(&mut outcome))) {
        Ok(result) => result.err(),
        Err(payload) => {
            let message =
                payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
            Some(format!("{}: panic: {}", format_trace_context(), message.unwrap_or("no message")))
        }
    };
    outcome
}

fn check_seed(outcome: &mut SeedOutcome) -> Result<(), String> {
    let variation = Variation::draw(outcome.seed);
    let Shape { scenario, thread_counts, settings, heal_us, has_reliable_players } =
        Shape::draw(outcome.seed, &variation);
    scenario.validate().map_err(|error| format!("the drawn scenario is invalid: {error}"))?;
    tracing::info!(
           ?thread_counts,
    ?variation,
    ?scenario.infrastructure,
    ?scenario.room_classes,
           heal_us,
           has_reliable_players,
           settings.min_turn_interval_us,
           "seed {}",
           outcome.seed
       );
    let size = scenario.get_size(SizeName::SingleMachine);
    let mut simulation =
        Simulation::new(Arc::new(scenario), size, &thread_counts, settings, None).map_err(|error| error.to_string())?;
    let mut phases = Phases::default();
    let result = run_phases(&mut simulation, &variation, heal_us, has_reliable_players, &mut phases, outcome);
    (outcome.coverage, outcome.duration_us) = (simulation.get_coverage(), simulation.now_us);
    let ending = result?;
    let faults = simulation.plan.get_occurrences().to_vec();
    let report = simulation.into_report(None).map_err(|error| error.to_string())?;
    outcome
        .coverage
        .add_count("client.checked_frame_receipts", report.metrics.get("checked_frame_receipts").unwrap_or(0.0) as u64);
    outcome.stall_us = report.metrics.get("stall_max_ms").map(convert_ms_to_us);
    tracing::info!("longest stalls: {:?}", report.longest_stalls);
    // A run that stops after the wipe leaves clients waiting, which excuses nothing else.
    let is_excused = |kind: &ViolationKind, message: &str| {
        let is_waiting = *kind == ViolationKind::UnexplainedRoomLosses
            || (*kind == ViolationKind::UnansweredJoins && message.contains("got no answer"));
        ending != Ending::Finished && is_waiting
    };
    let mut violations =
        report.violations.iter().flat_map(|(kind, list)| list.messages.iter().map(move |message| (kind, message)));
    if let Some((kind, message)) = violations.find(|(kind, message)| !is_excused(kind, message)) {
        return Err(format!("{kind:?}: {message}"));
    }
    let is_applied = |name: &str| ["creation_max_ms", "missed_run_max_ms"].contains(&name);
    if let Some(gate) = report.missed_gates.iter().find(|gate| is_applied(&gate.name)) {
        return Err(format!("a default gate is missed: {gate:?}"));
    }
    match report.stalls.iter().find(|stall| stall.duration_us > stall.limit_us) {
        Some(stall) => {
            let (limit_ms, phase) = (stall.limit_us / 1000, phases.find_phase(stall.start_us));
            let recent_faults = describe_recent_faults(&faults, stall);
            Err(format!(
                "a stall exceeds {limit_ms} ms in the phase {phase}: {}; faults: {recent_faults}",
                stall.description
            ))
        }
        None => Ok(()),
    }
}

fn run_phases(
    simulation: &mut Simulation,
    variation: &Variation,
    heal_us: u64,
    has_reliable_players: bool,
    phases: &mut Phases,
    outcome: &mut SeedOutcome,
) -> Result<Ending, String> {
    simulation.boot_cluster(0);
    variation.get_names().for_each(|name| simulation.get_invariants_mut().coverage.add_count(name, 1));
    if variation.has_backend {
        let max_rtt_us = convert_ms_to_us(simulation.scenario.infrastructure.inter_zone_rtt_ms.get_bounds().1);
        let [random, page_random] = [0, 1].map(|index| simulation.scenario.derive_stream("backend", index));
        simulation.backend = Some(Backend::new(random, page_random, max_rtt_us));
    }
    simulation.fill_archive(variation.archived_room_count);
    if variation.is_at_capacity {
        simulation.fill_capacity(simulation.scenario.get_warmup_end_us())?;
    }
    let mut generator = FaultGenerator::new(simulation, heal_us);
    let mut majorities = MajorityTracker::default();
    while simulation.now_us < heal_us {
        generator.advance(simulation);
        majorities.update_rooms(simulation);
        simulation.run_checked(
            generator.get_next_deadline_us().min(simulation.now_us + GENERATOR_INTERVAL_US).min(heal_us),
        )?;
    }
    simulation.get_invariants_mut().transitions = None;
    simulation.run_checked(heal_us + HEAL_MARGIN_US)?;
    tracing::info!("HEALED");
    phases.begin_phase(heal_us, "heal");
    outcome.resume_us = Some(simulation.wait_for_resumption()?);
    outcome.redundancy_us = Some(simulation.wait_for_redundancy()?);
    if has_reliable_players {
        outcome.catch_up_us = Some(simulation.wait_for_players()?);
    }
    let mut random = simulation.scenario.derive_stream("episodes", 0);
    for episode in &variation.episodes {
        simulation.run_episode(*episode, &mut random, phases)?;
    }
    simulation.majority_times_us = majorities.into_times_us(simulation.now_us);
    tracing::info!("times with a healthy majority: {:?}", simulation.majority_times_us);
    let mut random = simulation.scenario.derive_stream("ending", 0);
    phases.begin_phase(simulation.now_us, "last_loss");
    if random.draw_bool(0.03) {
        simulation.wipe_majority()?;
        return simulation.check_served_results().map(|()| Ending::Interrupted);
    }
    // The backend's checks of keys and results assume one damaged disk.
    let mut restore_random = simulation.scenario.derive_stream("restored_disks", 0);
    if !variation.has_backend && restore_random.draw_bool(0.06) {
        return simulation.restore_disks(&mut restore_random).map(|()| Ending::Interrupted);
    }
    if random.draw_bool(0.4) {
        outcome.resume_after_loss_us = simulation.lose_server()?;
    }
    tracing::info!("ENDING the matches");
    phases.begin_phase(simulation.now_us, "end");
    simulation.finish_matches()?;
    simulation.audit_archive()?;
    simulation.audit_result_feed().map(|()| Ending::Finished)
}

//! Running many seeds in parallel, and their totals.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use super::{SeedOutcome, run_seed};
use crate::coverage::Coverage;

/// The totals of a range of seeds. It displays as a report.
#[derive(Clone, Debug, Default)]
pub struct SeedSummary {
    pub seed_count: u64,
    /// The failure of each failed seed.
    pub failures: BTreeMap<u64, String>,
    pub coverage: Coverage,
    /// For each event, the number of seeds in which it happened.
    pub covering_seed_counts: Coverage,
    pub duration_us: u64,
    /// The samples of each duration, with their seeds.
    durations_us: BTreeMap<&'static str, Vec<(u64, u64)>>,
}

impl SeedSummary {
    fn add_outcome(&mut self, outcome: SeedOutcome) {
        self.seed_count += 1;
        self.failures.extend(outcome.failure.map(|failure| (outcome.seed, failure)));
        self.coverage.merge(&outcome.coverage);
        outcome.coverage.iter().for_each(|(name, _)| self.covering_seed_counts.add_count(name, 1));
        self.duration_us += outcome.duration_us;
        for (name, duration_us) in [
            ("heal to confirmation", outcome.resume_us),
            ("confirmation to redundancy", outcome.redundancy_us),
            ("redundancy to catch-up", outcome.catch_up_us),
            ("lost server to confirmation", outcome.resume_after_loss_us),
            ("stall outside pauses", outcome.stall_us),
        ] {
            self.durations_us
                .entry(name)
                .or_default()
                .extend(duration_us.map(|duration_us| (duration_us, outcome.seed)));
        }
    }
}

/// Runs `seeds` in ascending order on `thread_count` threads, and starts no more once `max_failure_count` have failed.
/// `report_outcome` gets each outcome with the number of seeds that are done.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    max_failure_count: usize,
    report_outcome: impl Fn(&SeedOutcome, u64) + Sync,
) -> SeedSummary {
    let (next_seed, summary) = (AtomicU64::new(seeds.start), Mutex::new(SeedSummary::default()));
    let take_seed =
        || next_seed.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |seed| (seed < seeds.end).then(|| seed + 1));
    let run_worker = || {
        while let Ok(seed) = take_seed() {
            let outcome = run_seed(seed);
            let mut summary = summary.lock().expect("report_outcome does not panic");
            report_outcome(&outcome, summary.seed_count + 1);
            summary.add_outcome(outcome);
            if summary.failures.len() >= max_failure_count {
                next_seed.store(seeds.end, Ordering::Relaxed);
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_worker))));
    summary.into_inner().expect("report_outcome does not panic")
}

impl fmt::Display for SeedSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<36}{:>14}{:>10}", "Coverage", "events", "seeds")?;
        for (name, count) in self.coverage.iter() {
            writeln!(formatter, "  {name:<34}{count:>14}{:>10}", self.covering_seed_counts.get_count(name))?;
        }
        writeln!(
            formatter,
            "{:<36}{:>8}{:>8}{:>8}{:>8}  slowest seeds",
            "Slowest room of a seed, ms", "p50", "p99", "p99.9", "max"
        )?;
        for (name, samples) in self.durations_us.iter().filter(|(_, samples)| !samples.is_empty()) {
            let mut samples = samples.clone();
            samples.sort_unstable();
            write!(formatter, "  {name:<34}")?;
            for quantile in [0.5, 0.99, 0.999, 1.0] {
                write!(formatter, "{:>8}", samples[((samples.len() - 1) as f64 * quantile).ceil() as usize].0 / 1000)?;
            }
            writeln!(formatter, "  {:?}", Vec::from_iter(samples.iter().rev().take(4).map(|(_, seed)| seed)))?;
        }
        let (seed_count, failure_count) = (self.seed_count, self.failures.len());
        writeln!(
            formatter,
            "{seed_count} seeds, {} simulated seconds, {failure_count} failed",
            self.duration_us / 1_000_000
        )
    }
}

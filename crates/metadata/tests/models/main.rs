//! Exhaustive models of the group's rules, each with planted bugs that it must find. `docs/internals/metadata.md` has the rules.

mod epoch_cases;
mod epochs;
mod founding;
mod sweeps;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

const SAFETY: &str = "safety";
const PROGRESS: &str = "progress";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    /// No state violates safety, and the goal is reachable.
    Safe,
    /// No state violates safety, and the goal is unreachable.
    Blocked,
    Forked,
}

fn assert_outcome<M>(expected: Outcome, model: M)
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Hash + Send + Sync + Clone + PartialEq + Debug,
    M::Action: Debug + Clone + PartialEq + Send + Sync,
{
    let description = format!("{model:?}");
    let builder = model.checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
    // Breadth-first search finds a short trace sooner, and depth-first search needs less memory for the whole space.
    let (trace, has_progress, state_count) = if expected == Outcome::Forked {
        summarize_run(builder.spawn_bfs().join())
    } else {
        summarize_run(builder.spawn_dfs().join())
    };
    let outcome = match (&trace, has_progress) {
        (Some(_), _) => Outcome::Forked,
        (None, true) => Outcome::Safe,
        (None, false) => Outcome::Blocked,
    };
    println!("{outcome:?} in {state_count} states: {description}, trace {trace:?}");
    assert_eq!(outcome, expected);
}

fn summarize_run<M: Model>(checker: impl Checker<M>) -> (Option<Vec<M::Action>>, bool, usize)
where
    M::State: Clone + PartialEq + Debug,
    M::Action: Clone + PartialEq + Debug,
{
    let trace = checker.discovery(SAFETY).map(|path| path.into_actions());
    (trace, checker.discovery(PROGRESS).is_some(), checker.unique_state_count())
}

fn require_condition(condition: bool) -> Option<()> {
    condition.then_some(())
}

//! Deploys and changes of cluster size, with the production nodes and clients on virtual time.

use framelog_protocol::KeyRing;
use framelog_scenario::Scenario;
use framelog_simulator::{RunOptions, RunOutcome, run_scenario};

const OLD_SECRET: &str = "the old secret of this cluster";
const NEW_SECRET: &str = "the new secret of this cluster";

/// Returns the rolling restart scenario at a small size, with other faults.
fn build_scenario(server_count: usize, spare_count: usize, duration_s: f64, faults: &str) -> Scenario {
    let text = include_str!("../../../scenarios/rolling-restart.toml");
    let (start, end) = (text.find("[[faults]]").unwrap(), text.find("[pass.gate]").unwrap());
    let mut scenario = Scenario::parse(&format!("{}{faults}\n{}", &text[..start], &text[end..])).unwrap();
    let size = &mut scenario.size.single_machine;
    (size.servers, size.spare_servers, size.rooms) = (server_count, spare_count, 36);
    scenario.duration_s = duration_s;
    scenario
}

fn run_rolling_restarts(server_count: usize, secret_lists: &[&[&str]]) -> RunOutcome {
    let format_restart = |at_s: usize| {
        format!(
            "[[faults]]\nat_s = {at_s}\nkind = 'rolling_restart'\ntarget = 'all'\nexpect = 'failover'\n\
             batch_fraction = 0.1\nbatch_interval_s = 3\ngrace_s = 10\ndisk = 'empty'\n"
        )
    };
    let faults = format_restart(1) + &format_restart(13);
    let key_rings = secret_lists.iter().map(|secrets| KeyRing::new(*secrets).unwrap()).collect();
    let options = RunOptions { key_rings, ..RunOptions::default() };
    run_scenario(&build_scenario(server_count, 0, 25.0, &faults), &options, |_, _| {}).unwrap()
}

#[test]
fn rotating_the_secret_by_rolling_restarts_with_empty_disks_disturbs_no_match() {
    for server_count in [3, 4] {
        let outcome =
            run_rolling_restarts(server_count, &[&[OLD_SECRET], &[OLD_SECRET, NEW_SECRET], &[NEW_SECRET, OLD_SECRET]]);
        assert!(outcome.report.passed && outcome.report.missed_targets.is_empty(), "{}", outcome.report);
        assert!(outcome.servers.0.iter().all(|server| server.drain_s.is_some_and(|drain_s| drain_s < 2.0)));
    }
}

#[test]
fn replacing_the_secret_without_an_overlap_fails() {
    assert!(!run_rolling_restarts(3, &[&[OLD_SECRET], &[NEW_SECRET]]).report.passed);
}

//! A quick, fixed range of random clusters and faults.

use framelog_simulator::run_seeds;

#[test]
fn the_first_seeds_pass_and_reach_every_recovery_rule() {
    let summary = run_seeds(0..300, 2, 3, |_, _| {});
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    for event in [
        "disk.corrupted",
        "disk.emptied",
        "disk.restored_from_snapshot",
        "log.joint_configurations",
        "log.truncations",
        "node.leadership_transfers",
        "node.replacements",
        "room.recoveries_by_all_replicas",
        "room.recoveries_by_witnesses",
    ] {
        assert!(summary.covering_seed_counts.get_count(event) >= 15, "too few seeds reach {event}:\n{summary}");
    }
}

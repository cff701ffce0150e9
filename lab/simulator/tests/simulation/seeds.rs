//! A quick, fixed range of random clusters and faults.

use framelog_simulator::{FIRST_VARIED_SEED, run_seed, run_seeds};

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
        "node.buffered_appends",
        "node.leadership_transfers",
        "node.replacements",
        "room.recoveries_by_all_replicas",
        "room.recoveries_by_majority",
    ] {
        assert!(summary.covering_seed_counts.get_count(event) >= 15, "too few seeds reach {event}:\n{summary}");
    }
}

#[test]
fn the_first_varied_seeds_pass_and_check_their_presses() {
    let summary = run_seeds(FIRST_VARIED_SEED..FIRST_VARIED_SEED + 16, 2, 3, |_, _| {});
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    for event in [
        "client.confirmed_presses",
        "client.missed_presses",
        "shape.automatic_input_delay",
        "client.delivered_commands",
        "client.backfills",
    ] {
        assert!(summary.covering_seed_counts.get_count(event) > 0, "no seed reaches {event}:\n{summary}");
    }
}

#[test]
fn seeds_that_once_failed_pass() {
    for seed in [10154, 4001702, 51000712] {
        assert_eq!(run_seed(seed).failure, None, "seed {seed}");
    }
}

#[test]
fn a_player_at_a_replica_with_a_hung_disk_does_not_restart_the_wait_of_its_replacement() {
    let outcome = framelog_simulator::run_seed(13011210);
    assert!(outcome.failure.is_none(), "{:?}", outcome.failure);
}

/// These stalls have no directed test: see journal/testing/varied-seeds.md. A change of any message can alter a seed's
/// course.
#[test]
fn seeds_that_have_had_stalls_of_other_causes_pass() {
    for seed in
        [63001607, 63002535, 63003725, 63004987, 62001568, 62001814, 62005871, 60017028, 60021244, 60021528, 72000516]
    {
        assert_eq!(run_seed(seed).failure, None, "seed {seed}");
    }
}

#[test]
fn a_room_whose_only_player_relaunches_survives_a_death_30_s_after_a_disk_has_hung() {
    assert_eq!(run_seed(70000349).failure, None);
}

/// These have failed on slow readiness, creations, drains and joins: see journal/reviews/final-checks.md,
/// replay-without-a-copy-blocks-readiness.md and slow-creation-beside-a-sick-server.md. Their courses have changed
/// since, so they may not reach those causes.
#[test]
fn seeds_with_slow_readiness_creations_drains_and_joins_pass() {
    for seed in [70014666, 70002036, 70016794, 70022477, 70037307, 70041578, 70072662] {
        assert_eq!(run_seed(seed).failure, None, "seed {seed}");
    }
}

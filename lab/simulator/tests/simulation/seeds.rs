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
        "node.leadership_transfers",
        "node.replacements",
        "room.recoveries_by_all_replicas",
        "room.recoveries_by_witnesses",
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

/// These stalls have no directed test: see journal/varied-seeds.md. A change of any message can alter a seed's course.
#[test]
#[should_panic(expected = "a stall exceeds")]
fn known_issue_seeds_with_stalls_of_other_causes_pass() {
    for seed in [63001607, 63002535, 63003725, 63004987, 62001568, 62001814, 62005871, 60017028, 60021244, 60021528] {
        assert_eq!(run_seed(seed).failure, None, "seed {seed}");
    }
}

/// See journal/relaunch-beside-a-hung-disk-delays-move.md. A change of any message can alter the seed's course.
#[test]
#[should_panic(expected = "GrayFailure(HungDisk): no confirmation within 5 s")]
fn known_issue_a_room_whose_only_player_relaunches_survives_a_death_30_s_after_a_disk_has_hung() {
    assert_eq!(run_seed(70000349).failure, None);
}

/// See journal/replay-without-a-copy-blocks-readiness.md. A change of any message can alter the seed's course.
#[test]
#[should_panic(expected = "is not ready within 30 s")]
fn known_issue_servers_become_ready_after_overlapping_restarts_around_the_end_of_a_room() {
    assert_eq!(run_seed(70014666).failure, None);
}

/// See journal/slow-creation-beside-a-sick-server.md. A change of any message can alter a seed's course.
#[test]
#[should_panic(expected = "creation on a healthy server takes too long")]
fn known_issue_a_sick_server_delays_no_creation_with_a_key() {
    for seed in [70002036, 70016794, 70022477] {
        assert_eq!(run_seed(seed).failure, None, "seed {seed}");
    }
}

/// See journal/final-checks.md for this test and the next two. A change of any message can alter a seed's course.
#[test]
#[should_panic(expected = "the drains do not complete within 30 s")]
fn known_issue_the_drains_of_a_scale_in_complete() {
    assert_eq!(run_seed(70037307).failure, None);
}

#[test]
#[should_panic(expected = "UnansweredJoins")]
fn known_issue_a_join_during_faults_gets_an_answer() {
    assert_eq!(run_seed(70041578).failure, None);
}

#[test]
#[should_panic(expected = "missed_run_max_ms")]
fn known_issue_an_online_player_at_1_hz_misses_no_four_inputs_in_a_row() {
    assert_eq!(run_seed(70072662).failure, None);
}

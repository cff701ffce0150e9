//! The budgets in which the model of epochs is checked.

use crate::Outcome::{Blocked, Forked, Safe};
use crate::assert_outcome;
use crate::epochs::Fault::*;
use crate::epochs::{Budget, Bug};

const THREE: Budget = Budget {
    bug: None,
    server_count: 3,
    voter_count: 3,
    zones: "abcd",
    faults: &[Kill, Reboot, EmptyDisk, OldDisk],
    fault_count: 1,
    faulty_servers: 0xff,
    damaged_count: 1,
    old_disk_servers: 0xff,
    dead_servers: 0,
    initiators: 0xff,
    campaign_count: 1,
    epoch_count: 1,
    change_count: 0,
    allows_shrinking: false,
    allows_sweep: false,
    sweeps_after_audit: false,
    has_former_voters: false,
    learns_every_view: false,
};
const COMPETITORS: Budget = Budget { epoch_count: 2, faults: &[OldDisk], initiators: 0b110, ..THREE };
const EARLIER_DISK: Budget = Budget { faults: &[SwitchDisk, ReturnToDisk], fault_count: 2, ..THREE };
const FORGOTTEN_DISK: Budget = Budget { faults: &[Reboot, ForgetRunning], fault_count: 2, ..THREE };
const SPARE: Budget = Budget { server_count: 4, change_count: 1, campaign_count: 0, faults: &[EmptyDisk], ..THREE };
const WIPED_LEADER: Budget = Budget { faulty_servers: 0b0001, initiators: 0b0100, ..SPARE };
const SHRINKING: Budget = Budget { change_count: 1, campaign_count: 0, allows_shrinking: true, ..THREE };
const TWO_DAMAGED: Budget =
    Budget { faults: &[EmptyDisk], fault_count: 2, damaged_count: 2, allows_sweep: true, ..THREE };
/// Only the leader's disk can be old.
const OLD_AND_EMPTY: Budget =
    Budget { faults: &[OldDisk, EmptyDisk], campaign_count: 0, old_disk_servers: 0b001, ..TWO_DAMAGED };
const FORMER_VOTERS: Budget = Budget {
    server_count: 6,
    zones: "abcabc",
    fault_count: 0,
    faults: &[],
    initiators: 0b001001,
    epoch_count: 2,
    allows_sweep: true,
    has_former_voters: true,
    ..THREE
};
/// Zone c is down, so zone a has most voters.
const ZONE_MAJORITY: Budget =
    Budget { zones: "aab", faults: &[OldDisk], faulty_servers: 0b011, campaign_count: 0, ..TWO_DAMAGED };
const ZONE_OF_FIVE: Budget = Budget {
    server_count: 5,
    voter_count: 5,
    zones: "aabbc",
    faults: &[OldDisk],
    fault_count: 2,
    faulty_servers: 0b00011,
    damaged_count: 2,
    initiators: 0b01000,
    campaign_count: 0,
    ..THREE
};

macro_rules! define_cases {
    ($($(#[$attribute:meta])* $name:ident: $expected:expr, $budget:expr;)*) => {
        $(#[test] $(#[$attribute])* fn $name() { assert_outcome($expected, $budget); })*
    };
}

const fn plant_bug(bug: Bug, budget: Budget) -> Budget {
    Budget { bug: Some(bug), ..budget }
}

define_cases! {
    one_restart_is_safe: Safe, THREE;
    two_restarts_are_safe: Safe, Budget { fault_count: 2, campaign_count: 0, ..THREE };
    competing_recoveries_are_safe: Safe, COMPETITORS;
    return_to_an_earlier_disk_is_safe: Safe, EARLIER_DISK;
    return_of_a_forgotten_disk_is_safe: Safe, FORGOTTEN_DISK;
    replacement_by_a_spare_is_safe: Safe, WIPED_LEADER;
    listed_voters_that_learn_views_are_safe: Safe, Budget { learns_every_view: true, ..WIPED_LEADER };
    the_current_group_outlasts_former_voters: Safe, FORMER_VOTERS;
    shrinking_to_two_voters_is_safe: Safe, SHRINKING;
    old_disks_of_a_zone_are_safe: Safe, ZONE_OF_FIVE;
    old_disks_of_a_majority_zone_lose_commits_only_with_a_sweep: Safe, ZONE_MAJORITY;
    two_exposed_disks_lose_commits_only_with_a_sweep: Safe, TWO_DAMAGED;
    an_old_and_an_empty_disk_lose_commits_only_with_an_audit: Safe, Budget { sweeps_after_audit: true, ..OLD_AND_EMPTY };
    two_forgotten_voters_lose_commits_only_with_a_sweep:
        Safe, Budget { server_count: 4, faults: &[ForgetDead], ..TWO_DAMAGED };

    reboot_beside_a_dead_voter_blocks: Blocked, Budget { faults: &[Reboot], dead_servers: 0b100, ..THREE };
    reboot_beside_a_removed_voter_recovers: Safe, Budget { faults: &[Reboot], dead_servers: 0b100, campaign_count: 1, ..SHRINKING };
    two_old_disks_of_three_fork: Forked, Budget { faults: &[OldDisk], campaign_count: 0, ..TWO_DAMAGED };
    an_old_and_an_empty_disk_fork_without_an_audit: Forked, OLD_AND_EMPTY;
    two_forgotten_voters_that_run_fork: Forked, Budget { server_count: 4, faults: &[ForgetRunning], ..TWO_DAMAGED };

    finds_trusted_disk: Forked, plant_bug(Bug::TrustedDisk, THREE);
    finds_voters_named_by_disk: Forked, plant_bug(Bug::VotersNamedByDisk, Budget { epoch_count: 0, ..EARLIER_DISK });
    finds_two_answers_of_three: Forked, plant_bug(Bug::OneAnswerFewer, THREE);
    finds_four_answers_of_five: Forked, plant_bug(Bug::OneAnswerFewer, ZONE_OF_FIVE);
    finds_ignored_promise: Forked, plant_bug(Bug::PromiseIgnored, THREE);
    finds_coordinator_without_best_log: Forked, plant_bug(Bug::CoordinatorWithoutBestLog, THREE);
    finds_ignored_outgoing_half: Forked, plant_bug(Bug::OutgoingHalfIgnored, Budget { faulty_servers: 0b0010, ..WIPED_LEADER });
    #[ignore = "takes half a minute"]
    finds_ignored_incoming_half: Forked, plant_bug(Bug::IncomingHalfIgnored, Budget { change_count: 2, ..WIPED_LEADER });
    finds_ignored_view: Forked, plant_bug(Bug::ViewIgnored, WIPED_LEADER);
    finds_empty_disk_as_log: Forked, plant_bug(Bug::EmptyDiskIsLog, TWO_DAMAGED);
    finds_outdated_disk_as_log: Forked, plant_bug(Bug::OutdatedDiskIsLog, Budget { faults: &[OutdatedDisk], campaign_count: 0, ..TWO_DAMAGED });
    finds_snapshot_that_replaces_any_log: Forked, plant_bug(Bug::SnapshotReplacesAnyLog, THREE);
    finds_snapshot_that_ignores_a_promise: Forked, plant_bug(Bug::SnapshotIgnoresPromise, COMPETITORS);
    finds_ignored_zones: Forked, plant_bug(Bug::ZonesIgnored, ZONE_MAJORITY);
    finds_later_epoch_that_always_wins: Forked, plant_bug(Bug::LaterEpochWins, FORMER_VOTERS);
    finds_missing_joint_quorum: Forked, plant_bug(Bug::NoJointQuorum, Budget { fault_count: 0, epoch_count: 0, campaign_count: 1, ..SPARE });

    #[ignore = "takes minutes"] deep_two_restarts: Safe, Budget { fault_count: 2, ..THREE };
    #[ignore = "takes minutes"] deep_competing_recoveries: Safe, Budget { faults: THREE.faults, initiators: 0xff, ..COMPETITORS };
    #[ignore = "takes minutes"] deep_earlier_disk_and_competitors: Safe, Budget { epoch_count: 2, initiators: 0b110, ..EARLIER_DISK };
    #[ignore = "takes minutes"] deep_earlier_disk_and_change: Safe, Budget { change_count: 1, faulty_servers: 0b011, ..EARLIER_DISK };
    #[ignore = "takes minutes"] deep_forgotten_disk_and_competitors: Safe, Budget { epoch_count: 2, ..FORGOTTEN_DISK };
    #[ignore = "takes minutes"] deep_spare: Safe, Budget { faults: &[EmptyDisk, OldDisk], ..SPARE };
    #[ignore = "takes minutes"] deep_spare_and_campaign: Safe, Budget { campaign_count: 1, ..WIPED_LEADER };
    #[ignore = "takes minutes"] deep_shrinking: Safe, Budget { campaign_count: 1, faults: &[OldDisk], initiators: 0b100, ..SHRINKING };
    #[ignore = "takes minutes"] deep_shrinking_and_earlier_disk: Safe, Budget { change_count: 1, allows_shrinking: true, campaign_count: 0, ..EARLIER_DISK };
    #[ignore = "takes minutes"] deep_zone_of_five: Safe, Budget { faults: &[EmptyDisk, OldDisk], campaign_count: 1, ..ZONE_OF_FIVE };
    #[ignore = "takes minutes"] deep_two_exposed_disks: Safe, Budget { faults: &[EmptyDisk, OutdatedDisk], ..TWO_DAMAGED };
}

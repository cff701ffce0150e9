//! Restarts on a host whose marker proves that the disk is complete, or shows that it is not.

use framelog_replication::{DISK_BOOT_COUNT, RecoveryRule};

use crate::node::Node;
use crate::simulation::Simulation;

#[test]
fn two_nodes_resume_after_process_restarts_without_the_third_or_a_player() {
    for (dead_index, restart_mask) in (0..3).flat_map(|index| (1..4).map(move |mask| (index, mask))) {
        let mut simulation = Simulation::start(3);
        simulation.is_player_connected = false;
        simulation.isolate(dead_index);
        let survivors = [1, 2].map(|offset| (dead_index + offset) % 3);
        for index in (0..2).filter(|index| restart_mask >> index & 1 == 1) {
            (0..3).for_each(|_| simulation.kill(survivors[index]));
        }
        assert!(simulation.wait_for_commit() < 200, "node {dead_index} is dead, restart_mask = {restart_mask}");
        assert_eq!(simulation.get_recovery_rule(survivors[0]), Some(RecoveryRule::Majority));
        simulation.reconnect(dead_index);
        simulation.wait_until_settled();
    }
}

#[test]
fn one_process_restart_needs_no_new_epoch() {
    for index in 0..3 {
        let mut simulation = Simulation::start(3);
        simulation.kill(index);
        let leader = simulation.wait_until_settled();
        assert_eq!(simulation.get_recovery_rule(leader), None);
    }
}

#[test]
fn a_process_restart_after_a_reboot_proves_nothing_about_the_boot_before_it() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    simulation.cut_power(1);
    simulation.kill(1);
    simulation.assert_paused(&[1, 2]);
}

#[test]
fn two_successors_do_not_wait_for_a_third_whose_disk_hangs() {
    for hung_index in 0..3 {
        let mut simulation = Simulation::start(3);
        simulation.sync_duration_ms[hung_index] = 60_000;
        (0..3).for_each(|index| simulation.kill(index));
        assert!(simulation.wait_for_commit() < 500, "the disk of node {hung_index} hangs");
    }
}

#[test]
fn two_successors_resume_although_one_has_slow_syncs() {
    for slow_index in 0..2 {
        let mut simulation = Simulation::start(3);
        simulation.isolate(2);
        simulation.sync_duration_ms[slow_index] = 2500;
        (0..2).for_each(|index| simulation.kill(index));
        assert!(simulation.wait_for_commit() < 8000, "node {slow_index} is slow");
    }
}

#[test]
fn a_recovery_whose_supporter_has_died_starts_again_with_the_third_node() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(1);
    simulation.play_frames(5);
    (0..3).for_each(|index| simulation.kill(index));
    simulation.wait_until(|simulation| simulation.get_replica(0).get_ballot().epoch > 0);
    simulation.isolate(2);
    simulation.set_link_down(0, 1, false);
    assert!(simulation.wait_for_commit() < 300);
}

#[test]
fn a_better_log_that_cannot_lead_does_not_veto_two_successors() {
    for (unreachable_index, is_one_way) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut simulation = Simulation::start(3);
        simulation.isolate(1);
        simulation.play_frames(5);
        simulation.isolate(2);
        simulation.play_frames(2);
        simulation.cut_power(0);
        (1..3).for_each(|index| simulation.kill(index));
        simulation.is_link_down = Default::default();
        simulation.is_link_down[unreachable_index][0] = true;
        simulation.is_link_down[0][unreachable_index] = !is_one_way;
        assert!(simulation.wait_for_commit() < 300, "node {unreachable_index}, is_one_way = {is_one_way}");
        simulation.reconnect(0);
        simulation.wait_until_settled();
    }
}

#[test]
fn a_log_with_further_committed_entries_vetoes_two_successors() {
    let mut simulation = Simulation::start(3);
    let record_counts = commit_without_node_1(&mut simulation);
    simulation.cut_power(0);
    simulation.kill(1);
    // A marker that is restored with its disk, as from a memory snapshot, verifies that disk.
    simulation.world.update_node(2, |node| node.host.synced_count = record_counts[2]);
    simulation.kill(2);
    simulation.reconnect(1);
    (1..3).for_each(|index| simulation.is_link_down[index][0] = true);
    simulation.assert_paused(&[1, 2]);
}

/// Commits five frames without node 1. Returns the record counts from before them.
fn commit_without_node_1(simulation: &mut Simulation) -> [usize; 3] {
    let record_counts = [0, 1, 2].map(|index| simulation.get_record_count(index));
    simulation.is_player_connected = false;
    simulation.isolate(1);
    simulation.play_frames(5);
    record_counts
}

#[test]
fn one_outdated_disk_is_an_answer_and_two_only_pause_the_room() {
    for outdated_indices in [&[0][..], &[0, 2], &[0, 1, 2]] {
        let mut simulation = Simulation::start(3);
        let record_counts = commit_without_node_1(&mut simulation);
        (0..3).for_each(|index| simulation.kill(index));
        for &index in outdated_indices {
            simulation.restart_with(index, |node| node.restart_process(record_counts[index] - 1));
            // The verdict outlasts further restarts of the process.
            simulation.kill(index);
        }
        simulation.isolate(2);
        simulation.set_link_down(0, 1, false);
        simulation.assert_paused(&[0, 1, 2]);
        simulation.reconnect(2);
        if outdated_indices.len() == 1 {
            simulation.wait_until_settled();
        } else {
            simulation.assert_paused(&[0, 1, 2]);
        }
    }
}

#[test]
fn a_node_with_an_outdated_disk_has_a_successor_once_it_has_rejoined() {
    let mut simulation = Simulation::start(3);
    simulation.restart_with(1, |node| node.restart_process(5));
    simulation.wait_until_settled();
    simulation.isolate(0);
    simulation.kill(1);
    assert!(simulation.wait_for_commit() < 200);
}

/// Returns a room whose node 0 has the best log and has just started on a second host, with a copy of its disk.
pub fn relocate_leader() -> Simulation {
    let mut simulation = Simulation::start(3);
    simulation.is_player_connected = false;
    simulation.isolate(0);
    simulation.propose_frame(7);
    simulation.run_for(3);
    simulation.reconnect(0);
    simulation.restart_with(0, |node| node.relocate(node.host.synced_count));
    simulation
}

/// Lets node 0 win and commit what it can with node 1 alone. It then returns to its first disk, and hears only node 2.
fn return_to_first_disk(simulation: &mut Simulation) {
    simulation.wait_until(|simulation| simulation.get_replica(0).is_leader());
    simulation.isolate(2);
    simulation.play_frames(5);
    simulation.isolate(1);
    simulation.restart_with(0, Node::return_to_former_disk);
    simulation.set_link_down(0, 2, false);
    simulation.play_frames(200);
    simulation.reconnect(1);
    simulation.wait_until_settled();
}

#[test]
fn a_majority_admits_no_unverified_boot_whose_node_could_return_to_its_first_disk() {
    let mut simulation = relocate_leader();
    (1..3).for_each(|index| simulation.kill(index));
    return_to_first_disk(&mut simulation);
}

#[test]
fn the_promises_of_a_recovery_by_all_refuse_a_node_that_returns_to_its_first_disk() {
    let mut simulation = relocate_leader();
    simulation.cut_power(1);
    return_to_first_disk(&mut simulation);
}

/// Node 2 elects node 1 while node 0 is paused, and forgets that vote in a restart before it has an entry of node 1.
fn forget_vote() -> Simulation {
    let mut simulation = Simulation::start(3);
    simulation.is_player_connected = false;
    simulation.is_paused[0] = true;
    simulation.wait_until(|simulation| simulation.get_replica(1).is_leader());
    simulation.isolate(1);
    simulation.kill(2);
    simulation
}

#[test]
fn a_successor_acknowledges_nothing_for_the_voter_that_has_deposed_the_leader() {
    let mut simulation = forget_vote();
    simulation.is_paused[0] = false;
    simulation.play_frames(20);
    assert_eq!(simulation.get_recovery_rule(0), Some(RecoveryRule::Majority));
}

#[test]
fn a_successor_does_not_vote_again_in_the_term_of_its_forgotten_vote() {
    let mut simulation = forget_vote();
    simulation.is_paused[0] = false;
    simulation.kill(0);
    simulation.wait_for_commit();
    assert_eq!(simulation.get_recovery_rule(0), Some(RecoveryRule::Majority));
}

#[test]
fn a_successor_recovers_after_more_restarts_than_a_status_names() {
    for restart_count in [DISK_BOOT_COUNT + 1, 3 * DISK_BOOT_COUNT] {
        let mut simulation = Simulation::start(3);
        simulation.isolate(0);
        (0..restart_count).for_each(|_| simulation.kill(1));
        simulation.wait_for_commit();
    }
}

/// Returns a room in which node 0 has become a voter on a copy of its disk, and has committed a frame without node 1.
pub fn commit_on_copy() -> Simulation {
    let mut simulation = Simulation::new(3, 0);
    simulation.is_player_connected = false;
    simulation.wait_until_settled();
    simulation.restart_with(0, |node| node.relocate(node.host.synced_count - 1));
    simulation.wait_until_settled();
    simulation.isolate(1);
    simulation.run_for(500);
    simulation.play_frames(1);
    simulation
}

#[test]
fn a_diverged_disk_is_no_log_for_a_voter_that_ran_on_its_copy() {
    let mut simulation = commit_on_copy();
    simulation.restart_with(0, Node::mount_former_disk);
    simulation.restart(2, 0);
    simulation.reconnect(1);
    simulation.assert_paused(&[0, 1, 2]);
    assert!(simulation.world.find_loss().is_some());
}

#[test]
fn two_diverged_disks_are_logs_if_their_copies_never_voted() {
    let mut simulation = Simulation::start(3);
    let record_counts = commit_without_node_1(&mut simulation);
    simulation.cut_power(1);
    [0, 2].into_iter().for_each(|index| simulation.restart_with(index, |node| node.relocate(record_counts[index])));
    simulation.assert_paused(&[0, 2]);
    [0, 2].into_iter().for_each(|index| simulation.restart_with(index, Node::mount_former_disk));
    simulation.reconnect(1);
    simulation.wait_until_settled();
}

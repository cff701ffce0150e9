//! Restarts that lose the marker, with intact, old and empty disks.

use framelog_protocol::BootId;
use framelog_replication::{DISK_BOOT_COUNT, RecoveryRule};

use crate::node::{Node, Slot};
use crate::simulation::Simulation;
use crate::world::World;

/// Commits five frames on nodes 0 and 2 only. Then node 0 restarts without them, and reaches node 1 but not node 2.
fn create_old_disk_and_lagging_follower(is_player_connected: bool) -> Simulation {
    let mut simulation = Simulation::start(3);
    let record_count = simulation.get_record_count(0);
    simulation.is_player_connected = is_player_connected;
    simulation.isolate(1);
    simulation.play_frames(5);
    simulation.isolate(2);
    simulation.restart(0, record_count);
    simulation.set_link_down(0, 1, false);
    simulation
}

#[test]
fn a_restarted_follower_rejoins_and_reuses_its_log() {
    let mut simulation = Simulation::start(3);
    simulation.play_frames(500);
    simulation.cut_power(1);
    let record_count = simulation.get_record_count(1);
    assert!(simulation.wait_until(|simulation| simulation.get_replica(0).get_commit_length() == 513) < 20);
    assert_eq!(simulation.wait_until_settled(), 0);
    assert_eq!(simulation.get_record_count(1) - record_count, 2, "only the two configurations are written");
    assert_eq!(simulation.get_recovery_rule(0), None);
}

#[test]
fn any_node_rejoins_an_idle_room_with_any_old_disk() {
    for (index, record_count) in (0..3).flat_map(|index| (0..13).map(move |record_count| (index, record_count))) {
        let mut simulation = Simulation::start(3);
        simulation.restart(index, record_count);
        let leader = simulation.wait_until_settled();
        assert_ne!(leader, index);
        assert_eq!(simulation.get_recovery_rule(leader), None);
    }
}

#[test]
fn a_total_power_loss_with_any_one_old_or_empty_disk_keeps_every_frame() {
    for (index, record_count) in (0..3).flat_map(|index| (0..13).map(move |record_count| (index, record_count))) {
        let mut simulation = Simulation::start(3);
        simulation.is_player_connected = false;
        simulation.isolate(1);
        simulation.play_frames(5);
        (0..3).for_each(|index| simulation.cut_power(index));
        simulation.restart(index, record_count);
        simulation.reconnect(1);
        assert!(simulation.wait_until(|simulation| simulation.world.get_leaders().next().is_some()) < 800);
        let leader = simulation.wait_until_settled();
        assert_eq!(simulation.get_replica(leader).get_commit_length(), 17);
        assert_eq!(simulation.get_recovery_rule(leader), Some(RecoveryRule::AllNodes));
    }
}

#[test]
fn a_recovery_by_all_counts_an_intact_disk_that_never_received_the_room() {
    let mut simulation = Simulation::new(3, 0);
    simulation.isolate(2);
    simulation.play_frames(5);
    (0..3).for_each(|index| simulation.cut_power(index));
    simulation.restart(1, 0);
    simulation.reconnect(2);
    assert_eq!(simulation.wait_until_settled(), 0);
    assert_eq!(simulation.get_replica(0).get_commit_length(), 7);
    assert_eq!(simulation.get_recovery_rule(0), Some(RecoveryRule::AllNodes));
}

#[test]
fn a_recovery_by_all_counts_the_node_of_a_voter_that_never_ran() {
    let mut simulation = Simulation::new(3, 0);
    simulation.world = World::with_boots(3, [1, 1, BootId::UNKNOWN.0]);
    simulation.isolate(2);
    simulation.play_frames(5);
    simulation.restart(0, 0);
    simulation.reconnect(2);
    assert_eq!(simulation.wait_until_settled(), 1);
    assert_eq!(simulation.get_recovery_rule(1), Some(RecoveryRule::AllNodes));
}

/// Returns a room whose node 2 is named with an unknown boot, and has just been reconnected beside a rebooted node 0.
fn start_unknown_voter_beside_rebooted_node() -> Simulation {
    let mut simulation = Simulation::new(3, 0);
    simulation.world = World::with_boots(3, [1, 1, BootId::UNKNOWN.0]);
    simulation.is_player_connected = false;
    simulation.isolate(2);
    simulation.play_frames(5);
    simulation.cut_power(0);
    simulation.reconnect(2);
    simulation
}

/// Wipes all nodes but `index`, whose log still names the unknown boot.
fn assert_lost_after_two_wipes(simulation: &mut Simulation, index: usize) {
    assert!(simulation.world.checker.get_commit_length() > simulation.get_replica(index).get_log().get_length());
    (0..3).filter(|other| *other != index).for_each(|other| simulation.restart(other, 0));
    simulation.reconnect(index);
    simulation.assert_paused(&[index]);
    assert!(simulation.world.find_loss().is_some());
}

#[test]
fn an_unknown_voter_is_no_log_after_a_promise_to_a_recovery_that_may_have_admitted_it() {
    for is_restarted in [false, true] {
        let mut simulation = start_unknown_voter_beside_rebooted_node();
        simulation.wait_until(|simulation| simulation.get_replica(1).is_leader());
        simulation.isolate(0);
        simulation.play_frames(5);
        if is_restarted {
            simulation.cut_power(0);
        }
        assert_lost_after_two_wipes(&mut simulation, 0);
    }
}

#[test]
fn an_unknown_voter_is_no_log_for_a_candidate_that_has_lost_its_unsynced_recovery_entry() {
    let mut simulation = start_unknown_voter_beside_rebooted_node();
    simulation.wait_until(|simulation| simulation.get_replica(1).is_leader());
    simulation.restart_with(1, |_| ());
    simulation.sync_duration_ms[1] = 60_000;
    simulation.play_frames(5);
    simulation.isolate(1);
    simulation.cut_power(1);
    simulation.sync_duration_ms[1] = 1;
    assert_lost_after_two_wipes(&mut simulation, 1);
}

#[test]
fn an_unknown_voter_still_counts_after_a_failed_attempt_of_the_same_candidate() {
    let mut simulation = start_unknown_voter_beside_rebooted_node();
    simulation.restart(0, 0);
    simulation.wait_until(|simulation| simulation.get_replica(1).get_ballot().epoch > 0);
    let first_ballot = simulation.get_replica(1).get_ballot();
    simulation.cut_power(2);
    assert_eq!(simulation.wait_until_settled(), 1);
    assert!(simulation.get_replica(1).get_ballot() > first_ballot);
}

#[test]
fn an_uncommitted_move_does_not_replace_two_empty_disks() {
    let mut simulation = Simulation::start(4);
    (1..3).for_each(|index| simulation.set_link_down(0, index, true));
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.run_for(20);
    assert!(simulation.get_replica(3).is_changing_membership());
    simulation.isolate(3);
    simulation.play_frames(20);
    assert!(simulation.get_replica(1).get_commit_length() > simulation.get_replica(0).get_log().get_length());
    simulation.is_player_connected = false;
    (1..3).for_each(|index| simulation.restart(index, 0));
    simulation.is_link_down = Default::default();
    simulation.assert_paused(&[0, 3]);
}

#[test]
fn a_recovery_by_all_finishes_although_a_former_member_that_its_coordinator_does_not_know_campaigns() {
    let mut simulation = Simulation::start(5);
    // Node 2 has its removal in its log, but does not learn that it is committed, and no other node records that.
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.wait_until(|simulation| !simulation.get_replica(2).is_voter(simulation.world.get_member(2).id));
    simulation.isolate(2);
    let record_counts = [0, 1, 2, 3].map(|index| simulation.get_record_count(index));
    // Only node 4 keeps the next joint configuration.
    simulation.run_for(10);
    simulation.is_player_connected = false;
    (simulation.sync_duration_ms[0], simulation.is_link_down[0][1], simulation.is_link_down[0][3]) = (1000, true, true);
    assert!(simulation.world.replace_member(0, 1, 4));
    simulation.run_for(20);
    assert_eq!(simulation.get_replica(4).get_members().count(), 4);
    (0..4).for_each(|index| simulation.restart(index, record_counts[index]));
    simulation.cut_power(4);
    (simulation.is_link_down, simulation.sync_duration_ms[0]) = (Default::default(), 1);
    assert!(simulation.wait_until(|simulation| simulation.world.get_leaders().next().is_some()) < 1500);
}

/// The learners have the whole log, and never poll each other. See journal/failover/duelling-leaders.md.
#[test]
fn abandoned_learners_do_not_interrupt_a_slow_promise() {
    for delay_ms in (0..480).step_by(20) {
        // No member's disk shows that entry 0 is committed, so none can tell the learners that they are not needed.
        let mut simulation = Simulation::new(5, 0);
        simulation.wait_until_settled();
        for learner_index in [3, 4] {
            assert!(simulation.world.replace_member(0, 2, learner_index));
            simulation.wait_until(|simulation| {
                simulation.world.find_replica(learner_index).is_some_and(|replica| replica.get_log().get_length() == 1)
            });
            simulation.isolate(learner_index);
            simulation.run_for(5);
        }
        simulation.sync_duration_ms[2] = 750;
        (0..3).for_each(|index| simulation.cut_power(index));
        simulation.run_for(delay_ms);
        simulation.is_link_down = Default::default();
        let duration_ms = simulation.wait_until(|simulation| simulation.world.get_leaders().next().is_some());
        // Each learner campaigns once, and the second promise waits for the sync of the first.
        assert!(duration_ms < 2 * 750 + 200, "recovery took {duration_ms} ms after a delay of {delay_ms} ms");
    }
}

#[test]
fn a_recovery_by_all_with_a_wiped_and_an_old_disk_stops_for_good_once_the_player_shows_a_receipt() {
    let mut simulation = create_old_disk_and_lagging_follower(true);
    simulation.restart(2, 0);
    simulation.cut_power(1);
    simulation.reconnect(2);
    simulation.assert_paused(&[0, 1]);
    simulation.is_player_connected = false;
    (0..3).for_each(|index| simulation.cut_power(index));
    simulation.assert_paused(&[0, 1]);
}

#[test]
fn a_voter_and_an_unverified_boot_wait_for_the_third_node_whatever_the_player_shows() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    simulation.cut_power(1);
    simulation.assert_paused(&[1, 2]);
    simulation.restart(0, 0);
    simulation.reconnect(0);
    assert!(simulation.wait_for_commit() < 300);
    assert_eq!(simulation.get_recovery_rule(2), Some(RecoveryRule::AllNodes));
}

#[test]
fn an_old_disk_and_a_lagging_voter_drop_no_committed_entry_with_or_without_a_player() {
    for is_player_connected in [false, true] {
        let mut simulation = create_old_disk_and_lagging_follower(is_player_connected);
        simulation.assert_paused(&[0, 1]);
        simulation.reconnect(2);
        assert_eq!(simulation.wait_until_settled(), 2);
        assert_eq!(simulation.get_replica(2).get_commit_length(), 19);
    }
}

/// Returns a room in which all hosts have restarted, and node 0 has just asked for promises.
fn start_recovery_by_all_nodes() -> Simulation {
    let mut simulation = Simulation::start(3);
    (0..3).for_each(|index| simulation.cut_power(index));
    simulation.wait_until(|simulation| simulation.get_replica(0).get_ballot().epoch > 0);
    simulation
}

#[test]
fn a_recovery_by_all_starts_again_when_a_node_restarts_after_an_unheard_promise() {
    let mut simulation = start_recovery_by_all_nodes();
    simulation.is_link_down[2][0] = true;
    simulation.run_for(5);
    simulation.cut_power(2);
    simulation.reconnect(2);
    assert!(simulation.wait_until(|simulation| simulation.world.find_settled_leader().is_some()) < 300);
    assert_eq!(simulation.get_recovery_rule(0), Some(RecoveryRule::AllNodes));
}

#[test]
fn a_recovery_by_all_keeps_the_promise_of_a_node_that_is_then_suspected() {
    let mut simulation = start_recovery_by_all_nodes();
    let ballot = simulation.get_replica(0).get_ballot();
    simulation.sync_duration_ms[2] = 500;
    simulation.run_for(10);
    simulation.isolate(1);
    simulation.wait_until(|simulation| simulation.get_replica(0).is_current_leader());
    assert_eq!(simulation.get_replica(0).get_ballot(), ballot);
}

#[test]
fn a_recovery_by_all_outlasts_syncs_that_are_longer_than_the_first_wait_of_a_competitor() {
    for slow_index in 0..3 {
        let mut simulation = Simulation::start(3);
        simulation.sync_duration_ms[slow_index] = 2500;
        (0..3).for_each(|index| simulation.cut_power(index));
        assert!(simulation.wait_for_commit() < 8000, "node {slow_index} is slow");
    }
}

#[test]
fn a_recovery_by_all_gives_players_750_ms_to_show_a_receipt() {
    for (delay_ms, is_stopped) in [(700, true), (800, false)] {
        let mut simulation = Simulation::start(3);
        let record_counts = [0, 1, 2].map(|index| simulation.get_record_count(index));
        simulation.play_frames(5);
        let prefix = simulation.world.checker.get_committed_prefix();
        simulation.is_player_connected = false;
        (0..3).for_each(|index| simulation.restart(index, record_counts[index]));
        // Three old disks are outside the fault model, so the checker may find a fork.
        (0..delay_ms).for_each(|_| simulation.step());
        simulation.world.connect_player(2, prefix);
        (0..3000).for_each(|_| simulation.step());
        assert_eq!(simulation.world.get_leaders().next().is_none(), is_stopped);
        assert_eq!(simulation.world.checker.violation.is_none(), is_stopped);
    }
}

#[test]
fn a_recovery_by_all_waits_for_most_of_the_cluster_and_then_as_long_again_up_to_3_s() {
    for (isolation_ms, expected_ms) in [(1750, 500..1100), (9000, 2700..3100)] {
        let mut simulation = Simulation::start(3);
        simulation.set_cluster_discovered(false);
        simulation.isolate(2);
        (0..3).for_each(|index| simulation.cut_power(index));
        simulation.run_for(750);
        simulation.reconnect(2);
        simulation.run_for(isolation_ms - 750);
        assert_eq!(simulation.world.get_leaders().next(), None);
        simulation.set_cluster_discovered(true);
        let duration_ms = simulation.wait_for_commit();
        assert!(expected_ms.contains(&duration_ms), "{duration_ms} ms after an isolation of {isolation_ms} ms");
    }
}

#[test]
fn two_running_voters_resume_after_an_unfinished_recovery() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    simulation.kill(1);
    simulation.wait_until(|simulation| simulation.get_replica(2).get_ballot().epoch > 0);
    simulation.isolate(1);
    simulation.set_link_down(0, 2, false);
    simulation.wait_until(|simulation| simulation.get_replica(2).get_commit_length() == 12);
    assert_eq!(simulation.get_recovery_rule(2), Some(RecoveryRule::Majority));
}

#[test]
fn a_running_voter_is_not_enough_beside_two_empty_disks() {
    for is_lagging in [false, true] {
        let mut simulation = Simulation::start(3);
        simulation.is_link_down[0][2] = is_lagging;
        simulation.play_frames(5);
        (0..2).for_each(|index| simulation.restart(index, 0));
        simulation.reconnect(2);
        simulation.assert_paused(&[0, 1, 2]);
    }
}

#[test]
fn one_restored_log_is_not_enough() {
    let mut simulation = Simulation::start(3);
    simulation.cut_power(2);
    simulation.restart(0, 0);
    simulation.restart(1, 0);
    simulation.assert_paused(&[0, 2]);
}

#[test]
fn a_partial_copy_on_a_wiped_disk_is_not_a_log() {
    let mut simulation = Simulation::start(3);
    (0..50).for_each(|_| simulation.propose_frame(1000));
    simulation.wait_until_settled();
    simulation.world.update_node(0, |node| node.host.catch_up_budget_bytes = Some(5000));
    simulation.restart(1, 0);
    simulation.run_for(100);
    assert!(simulation.get_replica(1).get_log().get_length() > 11);
    simulation.restart(0, 0);
    simulation.is_player_connected = false;
    simulation.assert_paused(&[1, 2]);
    simulation.cut_power(2);
    simulation.is_player_connected = true;
    simulation.assert_paused(&[1, 2]);
}

#[test]
fn a_tombstone_vetoes_recovery_under_the_older_configuration() {
    let mut simulation = Simulation::start(4);
    let record_count = simulation.get_record_count(0);
    simulation.isolate(1);
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.play_frames(10);
    assert!(matches!(simulation.world.get_node(2).slot, Slot::Tombstone(_)));
    simulation.is_player_connected = false;
    simulation.reconnect(1);
    simulation.isolate(3);
    simulation.restart(0, record_count);
    simulation.cut_power(2);
    simulation.assert_paused(&[0, 1]);
    simulation.reconnect(3);
    assert_eq!(simulation.wait_until_settled(), 3);
}

#[test]
fn nodes_that_missed_a_move_do_not_run_beside_those_that_made_it() {
    let mut simulation = Simulation::start(4);
    let record_count = simulation.get_record_count(2);
    simulation.is_player_connected = false;
    simulation.isolate(1);
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.play_frames(10);
    simulation.isolate(2);
    simulation.restart(2, record_count);
    simulation.set_link_down(1, 2, false);
    simulation.assert_paused(&[1, 2]);
    simulation.propose_frame(7);
    simulation.wait_for_commit();
}

/// Moves the room from nodes 0, 1 and 2 to nodes 3, 4 and 5. Returns the record counts of the first three before that.
fn move_to_other_nodes(simulation: &mut Simulation) -> [usize; 3] {
    let record_counts = [0, 1, 2].map(|index| simulation.get_record_count(index));
    for index in 0..3 {
        let leader = simulation.wait_until_settled();
        assert!(simulation.world.replace_member(leader, index, index + 3));
        simulation.wait_until(|simulation| matches!(simulation.world.get_node(index).slot, Slot::Tombstone(_)));
    }
    simulation.play_frames(10);
    record_counts
}

/// Wipes node 0 and later restores nodes 1 and 2 to before the move, cut off from the current members and the player.
fn assert_former_members_do_not_recover(simulation: &mut Simulation, record_counts: [usize; 3]) {
    simulation.is_player_connected = false;
    simulation.restart(0, 0);
    simulation.run_for(10);
    (3..6).for_each(|current| (0..3).for_each(|former| simulation.set_link_down(current, former, true)));
    (1..3).for_each(|index| simulation.restart(index, record_counts[index]));
    simulation.run_for(3000);
    assert!((0..3).all(|index| matches!(simulation.world.get_node(index).slot, Slot::Tombstone(_))));
}

#[test]
fn a_wiped_former_member_gets_its_tombstone_back() {
    let mut simulation = Simulation::start(6);
    let record_counts = move_to_other_nodes(&mut simulation);
    assert_former_members_do_not_recover(&mut simulation, record_counts);
}

#[test]
fn the_tombstones_of_an_ended_room_repair_those_of_its_former_members_after_a_restart() {
    let mut simulation = Simulation::start(6);
    let record_counts = move_to_other_nodes(&mut simulation);
    for index in 3..6 {
        simulation.world.update_node(index, |node| node.retire(true));
        simulation.restart(index, simulation.get_record_count(index));
    }
    assert_former_members_do_not_recover(&mut simulation, record_counts);
}

#[test]
fn a_former_member_is_notified_until_it_acknowledges() {
    let mut simulation = Simulation::start(6);
    move_to_other_nodes(&mut simulation);
    simulation.loss_probability = 1.0;
    simulation.restart(0, 0);
    simulation.run_for(10);
    simulation.loss_probability = 0.0;
    assert!(matches!(simulation.world.get_node(0).slot, Slot::Empty));
    simulation.run_for(1010);
    assert!(matches!(simulation.world.get_node(0).slot, Slot::Tombstone(_)));
    simulation.world.update_node(3, Node::notify_former_members);
    assert!(simulation.world.packets.iter().all(|packet| packet.get_link().1 >= 3));
}

#[test]
fn an_ended_room_is_not_revived_by_an_old_disk() {
    let mut simulation = Simulation::start(3);
    let record_count = simulation.get_record_count(0);
    (0..3).for_each(|index| simulation.world.update_node(index, |node| node.retire(true)));
    simulation.restart(0, record_count);
    simulation.cut_power(1);
    simulation.wait_until(
        |simulation| matches!(&simulation.world.get_node(0).slot, Slot::Tombstone(tombstone) if tombstone.is_ended()),
    );
}

/// The deposed leader appends the readmission of a wiped node, but cannot commit it.
#[test]
fn a_wiped_disk_that_a_deposed_leader_readmits_is_not_a_log() {
    let mut simulation = Simulation::start(3);
    simulation.is_paused[0] = true;
    simulation.isolate(0);
    simulation.play_frames(30);
    assert!(simulation.get_replica(1).get_commit_length() > simulation.get_replica(0).get_log().get_length());
    simulation.is_player_connected = false;
    (1..3).for_each(|index| simulation.restart(index, 0));
    (simulation.is_link_down, simulation.is_paused) = Default::default();
    simulation.wait_until(|simulation| simulation.get_replica(0).get_members().count() == 4);
    simulation.run_for(3000);
    assert_eq!(simulation.world.get_leaders().next(), None);
}

#[test]
fn all_nodes_recover_an_uncommitted_creation_after_the_disks_have_forgotten_its_boots() {
    let mut simulation = Simulation::new(3, 0);
    simulation.isolate(2);
    simulation.run_for(10);
    (0..=DISK_BOOT_COUNT).for_each(|_| (0..3).for_each(|index| simulation.cut_power(index)));
    simulation.reconnect(2);
    simulation.wait_until_settled();
}

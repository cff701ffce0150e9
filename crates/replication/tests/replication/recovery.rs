//! Restarts with intact, old and empty disks.

use framelog_protocol::BootId;
use framelog_replication::{MAX_DISK_BOOT_COUNT, RecoveryRule, WitnessOutcome};

use crate::node::{Node, Slot};
use crate::simulation::Simulation;
use crate::world::World;

fn get_rule(simulation: &Simulation, index: usize) -> Option<RecoveryRule> {
    simulation.get_replica(index).get_last_recovery().map(|recovery| recovery.rule)
}

fn assert_paused(simulation: &mut Simulation, indices: [usize; 2]) {
    simulation.run_for(3000);
    assert!(simulation.world.get_leaders().all(|leader| !indices.contains(&leader)), "{}", simulation.world.describe());
}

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
fn rule_1_a_restarted_follower_rejoins_and_reuses_its_log() {
    let mut simulation = Simulation::start(3);
    simulation.play_frames(500);
    simulation.cut_power(1);
    let record_count = simulation.get_record_count(1);
    assert!(simulation.wait_until(|simulation| simulation.get_replica(0).get_commit_length() == 513) < 20);
    assert_eq!(simulation.wait_until_settled(), 0);
    assert_eq!(simulation.get_record_count(1) - record_count, 2, "only the two configurations are written");
    assert_eq!(get_rule(&simulation, 0), None);
}

#[test]
fn rule_1_any_node_rejoins_an_idle_room_with_any_old_disk() {
    for (index, record_count) in (0..3).flat_map(|index| (0..13).map(move |record_count| (index, record_count))) {
        let mut simulation = Simulation::start(3);
        simulation.restart(index, record_count);
        let leader = simulation.wait_until_settled();
        assert_ne!(leader, index);
        assert_eq!(get_rule(&simulation, leader), None);
    }
}

#[test]
fn rule_2_total_power_loss_with_any_one_old_or_empty_disk_keeps_every_frame() {
    for (index, record_count) in (0..3).flat_map(|index| (0..13).map(move |record_count| (index, record_count))) {
        let mut simulation = Simulation::start(3);
        simulation.is_player_connected = false;
        simulation.isolate(1);
        simulation.play_frames(5);
        (0..3).for_each(|index| simulation.cut_power(index));
        simulation.restart(index, record_count);
        simulation.reconnect(1);
        assert!(simulation.wait_until(|simulation| simulation.world.get_leaders().next().is_some()) < 50);
        let leader = simulation.wait_until_settled();
        assert_eq!(simulation.get_replica(leader).get_commit_length(), 17);
        assert_eq!(get_rule(&simulation, leader), Some(RecoveryRule::AllNodes));
    }
}

#[test]
fn rule_2_counts_an_intact_disk_that_never_received_the_room() {
    let mut simulation = Simulation::new(3, 0);
    simulation.isolate(2);
    simulation.play_frames(5);
    (0..3).for_each(|index| simulation.cut_power(index));
    simulation.restart(1, 0);
    simulation.reconnect(2);
    assert_eq!(simulation.wait_until_settled(), 0);
    assert_eq!(simulation.get_replica(0).get_commit_length(), 7);
    assert_eq!(get_rule(&simulation, 0), Some(RecoveryRule::AllNodes));
}

#[test]
fn rule_2_counts_the_node_of_a_voter_that_never_ran() {
    let mut simulation = Simulation::new(3, 0);
    simulation.world = World::with_boots(3, [1, 1, BootId::UNKNOWN.0]);
    simulation.isolate(2);
    simulation.play_frames(5);
    simulation.restart(0, 0);
    simulation.reconnect(2);
    assert_eq!(simulation.wait_until_settled(), 1);
    assert_eq!(get_rule(&simulation, 1), Some(RecoveryRule::AllNodes));
}

#[test]
fn rule_4_an_uncommitted_move_does_not_replace_two_empty_disks() {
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
    assert_paused(&mut simulation, [0, 3]);
}

#[test]
fn rule_2_finishes_although_a_former_member_that_its_coordinator_does_not_know_campaigns() {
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
    simulation.history_check_duration_ms = 750;
    assert!(simulation.wait_until(|simulation| simulation.world.get_leaders().next().is_some()) < 1500);
}

/// The learners have the whole log, and never poll each other. See journal/duelling-leaders.md.
#[test]
fn rule_2_abandoned_learners_do_not_interrupt_the_history_check() {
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
        simulation.history_check_duration_ms = 1500;
        (0..3).for_each(|index| simulation.cut_power(index));
        simulation.run_for(delay_ms);
        simulation.is_link_down = Default::default();
        let duration_ms = simulation.wait_until(|simulation| simulation.world.get_leaders().next().is_some());
        assert!(duration_ms < 1600, "recovery took {duration_ms} ms after a delay of {delay_ms} ms");
    }
}

#[test]
fn rule_2_with_a_wiped_and_an_old_disk_stops_for_good_once_the_player_objects() {
    let mut simulation = create_old_disk_and_lagging_follower(true);
    simulation.restart(2, 0);
    simulation.cut_power(1);
    simulation.reconnect(2);
    assert_paused(&mut simulation, [0, 1]);
    simulation.is_player_connected = false;
    (0..3).for_each(|index| simulation.cut_power(index));
    assert_paused(&mut simulation, [0, 1]);
}

#[test]
fn rule_3_two_logs_recover_only_once_the_player_testifies() {
    let mut simulation = Simulation::start(3);
    simulation.is_player_connected = false;
    simulation.isolate(0);
    simulation.cut_power(1);
    assert_paused(&mut simulation, [1, 2]);
    simulation.is_player_connected = true;
    assert!(simulation.wait_until(|simulation| simulation.world.checker.player.length == 12) < 10);
    assert_eq!(get_rule(&simulation, 1), Some(RecoveryRule::Witnesses));
    simulation.reconnect(0);
    simulation.wait_until_settled();
}

#[test]
fn rule_3_a_restarted_node_does_not_vote_away_frames_that_the_player_has() {
    let mut simulation = create_old_disk_and_lagging_follower(true);
    assert_paused(&mut simulation, [0, 1]);
    simulation.wait_until(|simulation| simulation.get_replica(1).get_witness_request().is_some());
    assert_eq!(simulation.world.testify(1), Some(WitnessOutcome::HistoryMissing));
    simulation.reconnect(2);
    assert_eq!(simulation.wait_until_settled(), 2);
    assert_eq!(simulation.get_replica(2).get_commit_length(), 17);
}

#[test]
fn rule_3_drops_committed_entries_that_no_player_received_also_at_the_third_node() {
    let mut simulation = create_old_disk_and_lagging_follower(false);
    simulation.wait_until(|simulation| simulation.get_replica(1).get_witness_request().is_some());
    simulation.world.assert_testimony_accepted(1);
    simulation.is_player_connected = true;
    simulation.run_for(100);
    assert_eq!(simulation.get_replica(2).get_commit_length(), 15);
    assert_eq!(simulation.world.checker.player.length, 12);
    simulation.reconnect(2);
    simulation.wait_until_settled();
    assert_eq!(simulation.get_replica(2).get_commit_length(), 12);
}

#[test]
fn rule_3_gives_slow_witnesses_two_seconds_at_each_node() {
    let mut simulation = Simulation::start(3);
    simulation.is_player_connected = false;
    simulation.isolate(0);
    simulation.cut_power(1);
    simulation.wait_until(|simulation| simulation.get_replica(2).get_witness_request().is_some());
    let request = simulation.get_replica(2).get_witness_request();
    assert!(simulation.wait_until(|simulation| simulation.get_replica(2).get_witness_request() != request) >= 2000);
    assert!(simulation.wait_until(|simulation| simulation.get_replica(1).get_witness_request().is_some()) < 10);
}

#[test]
fn rule_2_replaces_rule_3_when_the_third_node_restarts_after_an_unheard_promise() {
    let mut simulation = Simulation::start(3);
    simulation.is_player_connected = false;
    simulation.isolate(0);
    (0..2).for_each(|index| simulation.cut_power(index));
    simulation.wait_until(|simulation| simulation.get_replica(2).get_witness_request().is_some());
    simulation.is_link_down[2][0] = false;
    simulation.wait_until(|simulation| simulation.get_replica(0).get_ballot().epoch > 0);
    simulation.run_for(5);
    simulation.cut_power(0);
    simulation.reconnect(0);
    assert!(simulation.wait_until(|simulation| simulation.world.find_settled_leader().is_some()) < 300);
    assert_eq!(get_rule(&simulation, 0), Some(RecoveryRule::AllNodes));
}

#[test]
fn a_new_epoch_exceeds_one_that_only_the_witness_remembers() {
    let mut simulation = Simulation::start(3);
    let forgotten_epoch = 7 << 32;
    simulation.world.checker.player.testify(forgotten_epoch);
    simulation.isolate(0);
    simulation.cut_power(1);
    simulation.wait_until(|simulation| simulation.world.checker.player.length == 12);
    assert!(simulation.get_replica(2).get_ballot().epoch > forgotten_epoch);
}

#[test]
fn two_running_voters_resume_without_witnesses_after_an_unfinished_recovery() {
    let mut simulation = Simulation::start(3);
    simulation.is_player_connected = false;
    simulation.isolate(0);
    simulation.cut_power(1);
    simulation.wait_until(|simulation| simulation.get_replica(2).get_witness_request().is_some());
    simulation.isolate(1);
    simulation.set_link_down(0, 2, false);
    simulation.wait_until(|simulation| simulation.get_replica(2).get_commit_length() == 12);
    assert_eq!(get_rule(&simulation, 2), Some(RecoveryRule::Majority));
}

#[test]
fn rule_3_a_running_voter_and_two_empty_disks_recover_only_once_the_player_testifies() {
    let mut simulation = Simulation::start(3);
    simulation.is_player_connected = false;
    simulation.restart(0, 0);
    simulation.restart(1, 0);
    assert_paused(&mut simulation, [0, 2]);
    simulation.is_player_connected = true;
    assert_eq!(simulation.wait_until_settled(), 2);
    assert_eq!(get_rule(&simulation, 2), Some(RecoveryRule::Witnesses));
}

#[test]
fn rule_3_a_running_voter_that_lacks_received_frames_does_not_recover_with_two_empty_disks() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(2);
    simulation.play_frames(5);
    simulation.restart(0, 0);
    simulation.restart(1, 0);
    simulation.reconnect(2);
    assert_paused(&mut simulation, [0, 2]);
    simulation.wait_until(|simulation| simulation.get_replica(2).get_witness_request().is_some());
    assert_eq!(simulation.world.testify(2), Some(WitnessOutcome::HistoryMissing));
}

#[test]
fn rule_4_one_restored_log_is_not_enough() {
    let mut simulation = Simulation::start(3);
    simulation.cut_power(2);
    simulation.restart(0, 0);
    simulation.restart(1, 0);
    assert_paused(&mut simulation, [0, 2]);
}

#[test]
fn rule_4_a_partial_copy_on_a_wiped_disk_is_not_a_log() {
    let mut simulation = Simulation::start(3);
    (0..50).for_each(|_| simulation.propose_frame(1000));
    simulation.wait_until_settled();
    simulation.world.update_node(0, |node| node.host.catch_up_budget_bytes = Some(5000));
    simulation.restart(1, 0);
    simulation.run_for(100);
    assert!(simulation.get_replica(1).get_log().get_length() > 11);
    simulation.restart(0, 0);
    // As a log it would permit rule 2, which needs no player.
    simulation.is_player_connected = false;
    assert_paused(&mut simulation, [1, 2]);
    simulation.cut_power(2);
    simulation.is_player_connected = true;
    assert_paused(&mut simulation, [1, 2]);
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
    assert_paused(&mut simulation, [0, 1]);
    simulation.reconnect(3);
    assert_eq!(simulation.wait_until_settled(), 3);
}

/// The model check found this trace. Without the receipt of the joint configuration both pairs of nodes commit.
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
    simulation.wait_until(|simulation| simulation.get_replica(1).get_witness_request().is_some());
    simulation.world.assert_testimony_accepted(1);
    simulation.play_frames(20);
    assert_eq!(simulation.world.get_leaders().collect::<Vec<_>>(), [1]);
}

#[test]
fn a_player_that_testified_to_former_members_receives_frames_again() {
    let mut simulation = Simulation::start(4);
    let record_count = simulation.get_record_count(2);
    simulation.isolate(1);
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.play_frames(30);
    simulation.isolate(2);
    simulation.restart(2, record_count);
    simulation.set_link_down(1, 2, false);
    simulation.wait_until(|simulation| simulation.world.checker.player.highest_epoch > 0);
    let length = simulation.world.checker.player.length;
    simulation.run_for(10);
    simulation.play_frames(10);
    assert_eq!(simulation.world.checker.player.length, length + 11);
    assert_eq!(get_rule(&simulation, 0), Some(RecoveryRule::Majority));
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
fn rule_4_a_wiped_disk_that_a_deposed_leader_readmits_is_not_a_log() {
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
fn rule_2_recovers_an_uncommitted_creation_after_the_disks_have_forgotten_its_boots() {
    let mut simulation = Simulation::new(3, 0);
    simulation.isolate(2);
    simulation.run_for(10);
    (0..=MAX_DISK_BOOT_COUNT).for_each(|_| (0..3).for_each(|index| simulation.cut_power(index)));
    simulation.reconnect(2);
    simulation.wait_until_settled();
}

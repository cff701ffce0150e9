//! Replacing voters.

use framelog_replication::{MembershipError, Role};

use crate::node::{Slot, TestHost, get_node_index};
use crate::simulation::Simulation;

fn get_voters(simulation: &Simulation, index: usize) -> Vec<usize> {
    simulation.get_replica(index).get_members().map(|member| get_node_index(member.id)).collect()
}

fn is_tombstone(simulation: &Simulation, index: usize) -> bool {
    matches!(simulation.world.get_node(index).slot, Slot::Tombstone(_))
}

/// Returns a room whose move from node 2, which is cut off, to node 3 is committed as joint. Only node 0, which is now cut
/// off too, knows that.
fn start_move_without_outgoing_node() -> Simulation {
    let mut simulation = Simulation::start(4);
    simulation.is_player_connected = false;
    simulation.isolate(2);
    simulation.run_for(100);
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.wait_until(|simulation| get_voters(simulation, 0) == [0, 1, 3]);
    simulation.isolate(0);
    assert_eq!(get_voters(&simulation, 1), [0, 1, 3, 2]);
    simulation
}

#[test]
fn a_follower_is_replaced_without_delaying_a_frame() {
    let mut simulation = Simulation::start(4);
    assert!(simulation.world.replace_member(0, 1, 3));
    for _ in 0..20 {
        let length = simulation.world.propose(0, b"frame").expect("node 0 leads");
        assert!(simulation.wait_until(|simulation| simulation.get_replica(0).get_commit_length() >= length) <= 4);
    }
    assert_eq!(simulation.wait_until_settled(), 0);
    assert_eq!(get_voters(&simulation, 0), [0, 3, 2]);
    assert!(is_tombstone(&simulation, 1));
}

#[test]
fn a_leader_that_replaces_itself_hands_over_and_retires() {
    let mut simulation = Simulation::start(4);
    assert!(simulation.world.replace_member(0, 0, 3));
    simulation.wait_until(|simulation| is_tombstone(simulation, 0));
    let leader = simulation.wait_until_settled();
    assert_eq!(get_voters(&simulation, leader), [3, 1, 2]);
}

#[test]
fn a_dead_learner_is_never_promoted_and_can_be_retargeted() {
    let mut simulation = Simulation::start(5);
    simulation.isolate(3);
    assert!(simulation.world.replace_member(0, 1, 3));
    simulation.play_frames(30);
    assert_eq!(get_voters(&simulation, 0), [0, 1, 2]);
    assert!(simulation.world.replace_member(0, 1, 4));
    simulation.wait_until_settled();
    assert_eq!(get_voters(&simulation, 0), [0, 4, 2]);
}

#[test]
fn an_abandoned_learner_and_a_member_removed_in_its_absence_retire() {
    let mut simulation = Simulation::start(5);
    simulation.isolate(1);
    assert!(simulation.world.replace_member(0, 1, 3));
    simulation.wait_until(|simulation| simulation.get_role(3) == Some(Role::Follower));
    assert!(simulation.world.replace_member(0, 1, 4));
    simulation.wait_until_settled();
    simulation.reconnect(1);
    simulation.wait_until(|simulation| is_tombstone(simulation, 1) && is_tombstone(simulation, 3));
    assert_eq!(simulation.get_replica(0).get_ballot().term, 1);
}

#[test]
fn a_removed_node_can_be_added_again() {
    let mut simulation = Simulation::start(4);
    for (old, new) in [(1, 3), (3, 1)] {
        assert!(simulation.world.replace_member(0, old, new));
        simulation.wait_until_settled();
    }
    assert_eq!(get_voters(&simulation, 1), [0, 1, 2]);
}

#[test]
fn membership_does_not_change_before_the_new_leader_has_committed_in_its_term() {
    let mut simulation = Simulation::start(4);
    simulation.isolate(0);
    simulation.sync_duration_ms[2] = 300;
    simulation.wait_until(|simulation| simulation.get_replica(1).is_leader());
    assert!(simulation.world.replace_member(1, 0, 3));
    simulation.run_for(250);
    assert_eq!(simulation.get_replica(1).get_peer_lag(simulation.world.get_member(3).id), Some(0));
    assert_eq!(get_voters(&simulation, 1), [0, 1, 2]);
    simulation.wait_until_settled();
    assert_eq!(get_voters(&simulation, 1), [3, 1, 2]);
}

#[test]
fn a_promoted_learner_that_has_no_notice_of_its_promotion_votes() {
    let mut simulation = Simulation::start(4);
    simulation.isolate(2);
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.wait_until(|simulation| get_voters(simulation, 0).len() == 4);
    simulation.set_link_down(0, 3, true);
    simulation.wait_until(|simulation| get_voters(simulation, 1) == [0, 1, 3]);
    assert_eq!(get_voters(&simulation, 3), [0, 1, 2]);
    simulation.isolate(0);
    simulation.wait_until(|simulation| simulation.get_replica(1).is_leader());
    assert_eq!(simulation.get_replica(1).get_ballot().epoch, 0);
}

#[test]
fn a_move_needs_neither_a_player_nor_the_outgoing_node() {
    let mut simulation = Simulation::start(4);
    simulation.is_player_connected = false;
    simulation.isolate(2);
    assert!(simulation.world.replace_member(0, 2, 3));
    assert!(simulation.wait_until(|simulation| simulation.world.find_settled_leader().is_some()) < 100);
    assert_eq!(get_voters(&simulation, 0), [0, 1, 3]);
}

#[test]
fn the_incoming_half_does_not_decide_alone_while_the_commit_of_the_move_is_unknown() {
    let mut simulation = start_move_without_outgoing_node();
    simulation.assert_paused(&[1, 3]);
    simulation.set_link_down(1, 2, false);
    simulation.wait_until(|simulation| get_voters(simulation, 1) == [0, 1, 3]);
}

#[test]
fn the_incoming_half_completes_a_committed_move_alone() {
    let mut simulation = start_move_without_outgoing_node();
    // The leader's commit length survives, but its final configuration was never synced.
    let record_count = simulation.get_record_count(0) - 1;
    simulation.world.call(0, |replica, _, host| {
        host.records.truncate(record_count);
        replica.write_commit_length(host);
    });
    simulation.restart_with(0, |node| node.restart_process(record_count + 1));
    assert_eq!(get_voters(&simulation, 0), [0, 1, 3, 2]);
    simulation.isolate(1);
    simulation.set_link_down(0, 3, false);
    simulation.wait_for_commit();
    assert_eq!(get_voters(&simulation, 3), [0, 1, 3]);
}

#[test]
fn a_committed_move_survives_two_empty_disks_in_its_outgoing_half() {
    for is_outgoing_node_back in [true, false] {
        let mut simulation = start_move_without_outgoing_node();
        let length = simulation.get_replica(0).get_commit_length();
        (1..3).for_each(|index| simulation.restart(index, 0));
        simulation.is_link_down = Default::default();
        if !is_outgoing_node_back {
            simulation.isolate(2);
        }
        let leader = simulation.wait_until_settled();
        assert_eq!(get_voters(&simulation, leader), [0, 1, 3]);
        assert!(simulation.get_replica(leader).get_commit_length() > length);
    }
}

#[test]
fn a_joint_configuration_needs_a_majority_of_each_half() {
    for isolated in [2, 3] {
        let mut simulation = Simulation::start(4);
        simulation.is_player_connected = false;
        assert!(simulation.world.replace_member(0, 2, 3));
        // Node 1 never gets the joint configuration, which therefore needs both nodes 2 and 3.
        simulation.isolate(1);
        simulation.wait_until(|simulation| get_voters(simulation, 0) == [0, 1, 3, 2]);
        let length = simulation.get_replica(0).get_commit_length();
        simulation.isolate(isolated);
        simulation.play_frames(2);
        assert_eq!(simulation.get_replica(0).get_commit_length(), length);
    }
}

#[test]
fn invalid_replacements_are_refused() {
    let mut simulation = Simulation::start(5);
    let replace = |simulation: &mut Simulation, index, old, new| {
        let (old_id, new) = (simulation.world.get_member(old).id, simulation.world.get_member(new));
        let call = |replica: &mut framelog_replication::Replica, now_us, host: &mut TestHost| {
            replica.replace_member(now_us, old_id, new, host)
        };
        simulation.world.call(index, call).expect("the node has a replica")
    };
    assert_eq!(replace(&mut simulation, 1, 2, 3), Err(MembershipError::NotLeader));
    assert_eq!(replace(&mut simulation, 0, 4, 3), Err(MembershipError::NotVoter));
    assert_eq!(replace(&mut simulation, 0, 1, 2), Err(MembershipError::ServerInUse));
    assert_eq!(replace(&mut simulation, 0, 1, 3), Ok(()));
    simulation.wait_until(|simulation| get_voters(simulation, 0).len() == 4);
    assert_eq!(replace(&mut simulation, 0, 1, 3), Ok(()));
    assert_eq!(replace(&mut simulation, 0, 2, 4), Err(MembershipError::ChangeInProgress));
}

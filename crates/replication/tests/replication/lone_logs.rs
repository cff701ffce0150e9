//! One node has the log, and the other two have nothing of the room.

use framelog_protocol::BootId;
use framelog_replication::{LossCause, Recoverability, Role};

use crate::node::CREATION_TIME;
use crate::simulation::Simulation;
use crate::world::World;

/// Has the node delete a tombstone that its current boot made at `logical_time`, and keep nothing of the room.
fn delete_tombstone(simulation: &mut Simulation, index: usize, logical_time: u64) {
    simulation.world.advance_logical_clocks();
    simulation.world.update_node(index, |node| node.delete_room(logical_time));
}

/// Node 2 never receives the room, but deletes the tombstone of an older one. Node 1 is wiped and node 0 restarts.
fn leave_one_log(third_boot_id: BootId) -> Simulation {
    let mut simulation = Simulation::new(3, 0);
    simulation.world = World::with_boots(3, [1, 1, third_boot_id.0]);
    simulation.isolate(2);
    simulation.play_frames(10);
    simulation.is_player_connected = false;
    delete_tombstone(&mut simulation, 2, CREATION_TIME - 1);
    simulation.restart(1, 0);
    [0, 2].into_iter().for_each(|index| simulation.cut_power(index));
    simulation.reconnect(2);
    simulation
}

#[test]
fn a_single_log_recovers_without_a_client_if_only_older_tombstones_were_deleted() {
    assert_eq!(leave_one_log(BootId(1)).wait_until_settled(), 0);
}

#[test]
fn a_single_log_recovers_without_a_client_beside_an_undated_node_that_has_deleted_tombstones() {
    assert_eq!(leave_one_log(BootId::UNKNOWN).wait_until_settled(), 0);
}

/// As in the previous test, but the room has gone on without node 0, and the tombstone of node 2 has expired.
#[test]
fn an_undated_single_log_does_not_revive_a_room_that_went_on_without_it() {
    let mut simulation = Simulation::new(3, 0);
    simulation.world = World::create_room(3, [1; 3], std::array::from_fn(|index| index == 2));
    simulation.isolate(2);
    simulation.play_frames(10);
    simulation.reconnect(2);
    simulation.isolate(0);
    simulation.wait_until(|simulation| simulation.get_role(1) == Some(Role::Leader));
    simulation.play_frames(10);
    assert!(simulation.get_replica(2).get_commit_length() > simulation.get_replica(0).get_log().get_length());
    simulation.is_player_connected = false;
    simulation.world.expire_room(2);
    simulation.restart(1, 0);
    simulation.restart(2, simulation.get_record_count(2));
    simulation.cut_power(0);
    simulation.reconnect(0);
    simulation.assert_paused(&[0, 1, 2]);
    assert_eq!(simulation.get_replica(0).get_recoverability(), Some(Recoverability::Unrecoverable));
}

#[test]
fn a_restarted_or_paused_node_does_not_revive_a_room_whose_tombstones_have_expired() {
    for (is_player_connected, restarted_nodes) in [(false, 0..1), (true, 0..1), (true, 0..3), (false, 0..0)] {
        let mut simulation = Simulation::start(3);
        simulation.is_player_connected = is_player_connected;
        simulation.isolate(0);
        (1..3).for_each(|index| delete_tombstone(&mut simulation, index, CREATION_TIME));
        simulation.run_for(500);
        restarted_nodes.for_each(|index| simulation.cut_power(index));
        simulation.reconnect(0);
        simulation.run_for(3000);
        assert_eq!([0, 1, 2].map(|index| simulation.get_role(index)), [Some(Role::Candidate), None, None]);
        assert_eq!(simulation.get_replica(0).get_recoverability(), Some(Recoverability::Unrecoverable));
        assert_eq!(simulation.world.find_loss().map(|loss| loss.cause), Some(LossCause::PossiblyDeleted));
    }
}

#[test]
fn a_leader_that_was_paused_before_its_first_acknowledgement_does_not_revive_a_deleted_room() {
    for leader in [0, 1] {
        let mut simulation = if leader == 0 { Simulation::new(3, 0) } else { Simulation::start(3) };
        simulation.world.call(0, |replica, now_us, host| replica.transfer_leadership(now_us, None, host));
        simulation.wait_until(|simulation| simulation.get_role(leader) == Some(Role::Leader));
        simulation.is_paused[leader] = true;
        simulation.isolate(leader);
        simulation.run_for(500);
        let followers = [1, 2].map(|offset| (leader + offset) % 3);
        followers.iter().for_each(|&index| delete_tombstone(&mut simulation, index, CREATION_TIME));
        simulation.is_paused[leader] = false;
        simulation.reconnect(leader);
        simulation.run_for(3000);
        assert_eq!(followers.map(|index| simulation.get_role(index)), [None; 2]);
    }
}

#[test]
fn a_voter_that_was_cut_off_for_the_lifetime_of_a_tombstone_gets_a_live_room() {
    let mut simulation = Simulation::new(3, 0);
    simulation.isolate(2);
    simulation.play_frames(10);
    delete_tombstone(&mut simulation, 2, CREATION_TIME);
    simulation.reconnect(2);
    assert!(simulation.wait_until_settled() < 200);
}

#[test]
fn a_log_stays_unrecoverable_when_the_other_nodes_fall_silent() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    simulation.play_frames(30);
    (1..3).for_each(|index| simulation.restart(index, 0));
    simulation.reconnect(0);
    simulation.run_for(500);
    simulation.isolate(0);
    simulation.run_for(500);
    assert_eq!(simulation.get_replica(0).get_recoverability(), Some(Recoverability::Unrecoverable));
}

#[test]
fn a_paused_leader_does_not_revive_a_deleted_room_on_nodes_that_have_restarted() {
    for (restarted_nodes, is_wiped) in [(1..2, false), (1..3, false), (0..0, true), (2..3, true)] {
        let mut simulation = Simulation::start(3);
        simulation.is_paused[0] = true;
        simulation.isolate(0);
        simulation.run_for(500);
        (1..3).for_each(|index| delete_tombstone(&mut simulation, index, CREATION_TIME));
        restarted_nodes.for_each(|index| simulation.cut_power(index));
        if is_wiped {
            simulation.restart(1, 0);
        }
        (simulation.is_paused[0], simulation.is_player_connected) = (false, false);
        simulation.reconnect(0);
        simulation.run_for(3000);
        assert_eq!(simulation.world.get_leaders().count(), 0, "is_wiped = {is_wiped}");
    }
}

#[test]
fn a_restarted_node_has_the_last_log_if_one_member_has_departed_and_the_other_is_empty() {
    for is_wiped in [true, false] {
        let mut simulation = Simulation::start(3);
        simulation.is_player_connected = false;
        simulation.isolate(2);
        simulation.restart(1, if is_wiped { 0 } else { simulation.get_record_count(1) });
        simulation.cut_power(0);
        simulation.run_for(500);
        let [local_id, departed_id] = [0, 2].map(|index| simulation.world.get_node(index).host.local.id.node_id);
        let replica = simulation.get_replica(0);
        assert_eq!(replica.is_last_log(local_id, |node_id| node_id == departed_id), is_wiped);
        assert!(!replica.is_last_log(local_id, |_| false));
    }
}

/// What happens to a member while node 0 is cut off.
#[derive(Clone, Copy, Debug, PartialEq)]
enum MemberFate {
    KeepsLog,
    RestartsWithLog,
    /// Its disk may return with the log, here and in the next case.
    RestartsOnEmptyVolume,
    DeletesTombstoneOnEmptyVolume,
    DeletesTombstone,
    DeletesTombstoneAndRestarts,
    StaysSilent,
}

#[test]
fn a_log_is_obsolete_only_if_the_boots_of_both_other_members_have_deleted_the_room() {
    use MemberFate::*;
    const FATES: [MemberFate; 7] = [
        KeepsLog,
        RestartsWithLog,
        RestartsOnEmptyVolume,
        DeletesTombstoneOnEmptyVolume,
        DeletesTombstone,
        DeletesTombstoneAndRestarts,
        StaysSilent,
    ];
    let all_fates = FATES.into_iter().flat_map(|first| FATES.map(|second| [first, second]));
    for (fates, is_restarted) in all_fates.flat_map(|fates| [(fates, false), (fates, true)]) {
        let mut simulation = Simulation::start(3);
        simulation.play_frames(10);
        simulation.is_player_connected = false;
        (0..3).for_each(|index| simulation.isolate(index));
        simulation.run_for(500);
        for (index, fate) in (1..).zip(fates) {
            if matches!(fate, RestartsOnEmptyVolume | DeletesTombstoneOnEmptyVolume) {
                simulation.restart(index, 0);
            }
            if matches!(fate, DeletesTombstoneOnEmptyVolume | DeletesTombstone | DeletesTombstoneAndRestarts) {
                delete_tombstone(&mut simulation, index, CREATION_TIME);
            }
            if matches!(fate, RestartsWithLog | DeletesTombstoneAndRestarts) {
                simulation.cut_power(index);
            }
        }
        if is_restarted {
            simulation.cut_power(0);
        }
        (0..3).for_each(|index| simulation.reconnect(index));
        (1..).zip(fates).filter(|(_, fate)| *fate == StaysSilent).for_each(|(index, _)| simulation.isolate(index));
        let local_id = simulation.world.get_node(0).host.local.id.node_id;
        let mut was_obsolete = false;
        for _ in 0..300 {
            simulation.run_for(10);
            was_obsolete |= simulation.get_replica(0).is_log_obsolete(local_id);
        }
        assert_eq!(was_obsolete, fates == [DeletesTombstone; 2], "fates = {fates:?}, is_restarted = {is_restarted}");
    }
}

#[test]
fn a_log_is_not_obsolete_if_the_other_members_never_received_the_room() {
    let mut simulation = Simulation::new(3, 0);
    simulation.isolate(0);
    simulation.run_for(500);
    simulation.cut_power(0);
    simulation.reconnect(0);
    let local_id = simulation.world.get_node(0).host.local.id.node_id;
    for _ in 0..300 {
        simulation.run_for(10);
        assert!(!simulation.get_replica(0).is_log_obsolete(local_id));
    }
    simulation.wait_until_settled();
}

#[test]
fn a_single_log_whose_other_members_have_drained_may_be_of_a_room_that_has_moved() {
    for (have_left, is_player_connected, expected) in [
        (false, false, LossCause::DamagedDisks),
        (false, true, LossCause::MissingPrefix),
        (true, false, LossCause::PossiblyDeleted),
        (true, true, LossCause::PossiblyDeleted),
    ] {
        let mut simulation = Simulation::start(3);
        simulation.play_frames(10);
        simulation.is_player_connected = is_player_connected;
        simulation.isolate(0);
        simulation.run_for(1000);
        simulation.world.update_node(0, |node| node.host.have_forgotten_nodes_left = have_left);
        [1, 2].into_iter().for_each(|index| simulation.world.forget_node(0, index));
        simulation.run_for(3000);
        assert_eq!(simulation.get_replica(0).get_loss().map(|loss| loss.cause), Some(expected));
    }
}

//! The verdict that every member has answered, and that no recovery is possible.

use framelog_replication::{Loss, LossCause};

use crate::node::Node;
use crate::simulation::Simulation;

/// Returns the verdict of each of three nodes after 2 s.
fn collect_losses(simulation: &mut Simulation) -> [Option<Loss>; 3] {
    simulation.run_for(2000);
    [0, 1, 2].map(|index| simulation.world.find_replica(index)?.get_loss())
}

fn create_loss(simulation: &Simulation, cause: LossCause, holder_index: usize, commit_length: u32) -> Option<Loss> {
    Some(Loss { cause, holder_id: simulation.world.get_member(holder_index).id, commit_length })
}

#[test]
fn silence_never_makes_a_room_lost_and_ends_the_verdict() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    (0..2).for_each(|index| simulation.restart(index, 0));
    assert_eq!(collect_losses(&mut simulation), [None; 3]);
    simulation.reconnect(0);
    assert_eq!(collect_losses(&mut simulation)[2], create_loss(&simulation, LossCause::DamagedDisks, 2, 11));
    simulation.isolate(0);
    assert_eq!(collect_losses(&mut simulation), [None; 3]);
}

#[test]
fn a_lost_room_recovers_when_a_member_returns_with_its_disk() {
    let mut simulation = Simulation::start(3);
    (0..2).for_each(|index| simulation.restart_with(index, |node| node.relocate(0)));
    assert!(collect_losses(&mut simulation)[2].is_some());
    simulation.restart_with(0, Node::return_to_former_disk);
    simulation.wait_until_settled();
    assert_eq!(simulation.world.find_loss(), None);
}

#[test]
fn all_replicas_name_the_longest_committed_prefix_although_another_log_is_better() {
    let mut simulation = Simulation::start(3);
    simulation.is_player_connected = false;
    simulation.play_frames(5);
    simulation.wait_until_settled();
    simulation.isolate(2);
    simulation.propose_frame(7);
    simulation.run_for(10);
    // The record of the last entry has the commit length 16. Node 2 has no such record, but stays up.
    simulation.restart_with(0, |node| node.restart_process(node.host.synced_count - 1));
    simulation.restart_with(1, |node| node.restart_process(node.host.synced_count - 5));
    simulation.reconnect(2);
    let expected = create_loss(&simulation, LossCause::DamagedDisks, 2, 16);
    assert_eq!(collect_losses(&mut simulation), [expected; 3]);
}

#[test]
fn one_receipt_for_a_prefix_that_all_members_lack_makes_the_room_lost_even_after_restarts() {
    for player_index in 0..3 {
        let mut simulation = Simulation::start(3);
        let record_counts = [0, 1, 2].map(|index| simulation.get_record_count(index) - index);
        simulation.play_frames(5);
        simulation.is_player_connected = false;
        (0..3).for_each(|index| simulation.restart(index, record_counts[index]));
        simulation.world.connect_player(player_index, simulation.world.checker.get_committed_prefix());
        for _ in 0..2 {
            let expected = create_loss(&simulation, LossCause::MissingPrefix, 0, 10);
            assert_eq!(collect_losses(&mut simulation), [expected; 3]);
            assert!((0..3).all(|index| simulation.get_replica(index).is_log_ruled_out()));
            (0..3).for_each(|index| simulation.cut_power(index));
        }
    }
}

#[test]
fn a_former_member_does_not_report_a_room_that_has_moved_as_lost() {
    let mut simulation = Simulation::start(5);
    simulation.isolate(2);
    for (old_index, new_index) in [(1, 3), (0, 4)] {
        assert!(simulation.world.replace_member(0, old_index, new_index));
        simulation.play_frames(20);
    }
    (0..2).for_each(|index| simulation.set_link_down(index, 2, false));
    assert_eq!(collect_losses(&mut simulation), [None; 3]);
}

/// The model check found this trace. The log of node 1 does not name node 3, which is a member.
#[test]
fn a_member_that_missed_a_move_reports_the_loss_once_the_new_member_has_answered() {
    let mut simulation = Simulation::start(4);
    simulation.is_player_connected = false;
    simulation.isolate(1);
    assert!(simulation.world.replace_member(0, 0, 3));
    simulation.play_frames(20);
    (2..4).for_each(|index| simulation.restart(index, 0));
    simulation.reconnect(1);
    simulation.isolate(3);
    assert_eq!(collect_losses(&mut simulation), [None; 3]);
    simulation.reconnect(3);
    assert_eq!(collect_losses(&mut simulation)[1], create_loss(&simulation, LossCause::DamagedDisks, 1, 11));
}

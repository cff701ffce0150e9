//! Logs whose old entries have left memory.

use framelog_replication::MAX_PAYLOAD_BYTES;

use crate::simulation::Simulation;

/// Commits `entry_count` entries of the largest size, and flushes them on `node_indices`.
fn grow_and_flush(simulation: &mut Simulation, entry_count: usize, node_indices: &[usize]) {
    for _ in 0..entry_count {
        simulation.propose_frame(MAX_PAYLOAD_BYTES);
        simulation.run_for(1);
    }
    simulation.play_frames(5);
    simulation.run_for(100);
    for &index in node_indices {
        simulation.world.flush(index);
        let log = simulation.get_replica(index).get_log();
        assert!(log.get_length() - log.get_tail_start() < 48);
    }
    simulation.run_for(5);
}

/// Returns a simulation in which nodes 0, 1 and 2 have checkpoints, and no node fetches a prefix.
fn start_with_checkpoints(node_count: usize) -> Simulation {
    let mut simulation = Simulation::start(node_count);
    grow_and_flush(&mut simulation, 500, &[0, 1, 2]);
    simulation.fetch_interval_ms = u64::MAX;
    simulation
}

fn is_voter(simulation: &Simulation, index: usize) -> bool {
    simulation.get_replica(0).is_voter(simulation.world.get_member(index).id)
}

#[test]
fn the_replacement_of_a_dead_voter_votes_with_the_checkpoint_and_the_tail() {
    let mut simulation = start_with_checkpoints(4);
    simulation.isolate(2);
    simulation.play_frames(5);
    simulation.world.update_node(0, |node| node.host.catch_up_budget_bytes = Some(60_000));
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.play_frames(10);
    assert!(is_voter(&simulation, 3) && !simulation.get_replica(0).is_changing_membership());
    assert!(!simulation.get_replica(0).is_prefix_replicated());

    simulation.isolate(0);
    let length = simulation.world.checker.get_commit_length();
    simulation.play_frames(15);
    assert!(simulation.world.checker.get_commit_length() > length + 5);
}

#[test]
fn a_live_voter_stays_until_its_replacement_has_the_prefix() {
    let mut simulation = start_with_checkpoints(4);
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.play_frames(50);
    assert!(!is_voter(&simulation, 3));
    simulation.fetch_interval_ms = 1;
    simulation.wait_until_settled();
    assert!(is_voter(&simulation, 3) && simulation.get_replica(0).is_prefix_replicated());
}

#[test]
fn an_expedited_replacement_votes_without_the_prefix_unless_it_replaces_the_last_copy() {
    let mut simulation = start_with_checkpoints(6);
    for (old_index, new_index) in [(2, 3), (1, 4), (0, 5)] {
        assert!(simulation.world.replace_member(0, old_index, new_index));
        simulation.play_frames(30);
        assert!(!is_voter(&simulation, new_index));
        simulation.world.call(0, |replica, _, _| replica.expedite_replacement());
        simulation.play_frames(30);
        assert_eq!(is_voter(&simulation, new_index), old_index != 0);
    }
}

#[test]
fn the_last_voter_with_the_prefix_is_not_replaced_while_it_is_down() {
    let mut simulation = start_with_checkpoints(6);
    for (old_index, new_index) in [(2, 3), (1, 4), (0, 5)] {
        simulation.isolate(old_index);
        simulation.play_frames(30);
        let leader = simulation.world.get_leaders().next().unwrap();
        assert!(simulation.world.replace_member(leader, old_index, new_index));
        simulation.play_frames(30);
        let is_replaced = simulation.get_replica(leader).is_voter(simulation.world.get_member(new_index).id);
        assert_eq!(is_replaced, old_index != 0);
    }
}

#[test]
fn only_a_follower_far_behind_the_tail_gets_the_checkpoint_and_it_keeps_its_files() {
    for (entry_count, has_prefix) in [(150, true), (1000, false)] {
        let mut simulation = start_with_checkpoints(3);
        let generation = simulation.get_replica(2).get_log().get_prefix_generation();
        simulation.isolate(2);
        grow_and_flush(&mut simulation, entry_count, &[0, 1]);
        simulation.reconnect(2);
        simulation.wait_until_settled();
        assert_eq!(simulation.get_replica(2).has_prefix(), has_prefix);
        assert_eq!(simulation.get_replica(2).get_log().get_prefix_generation(), generation);
    }
}

#[test]
fn a_snapshot_has_only_the_checkpoint_and_the_tail() {
    let mut simulation = start_with_checkpoints(3);
    let record_count = simulation.get_record_count(1);
    simulation.world.call(1, |replica, _, host| replica.write_snapshot(usize::MAX, host));
    let mut node = simulation.world.get_node(1).clone();
    assert!(node.host.records.len() - record_count < 50);
    node.host.deleted_count = record_count;
    node.restart(node.host.records.len());
    let (restored, expected) = (node.get_replica().unwrap(), simulation.get_replica(1));
    let length = expected.get_log().get_length();
    assert_eq!(restored.get_log().get_hash(length), expected.get_log().get_hash(length));
    assert_eq!(restored.get_log().get_prefix_generation(), expected.get_log().get_prefix_generation());
    assert!(restored.get_members().eq(expected.get_members()) && !restored.has_prefix());
}

#[test]
fn a_prefix_that_two_old_disks_lack_is_restored_from_the_third() {
    let mut simulation = Simulation::start(3);
    let record_counts = [0, 1].map(|index| simulation.get_record_count(index));
    simulation.is_player_connected = false;
    grow_and_flush(&mut simulation, 100, &[2]);
    simulation.is_paused[2] = true;
    (0..2).for_each(|index| simulation.restart(index, record_counts[index]));
    simulation.assert_paused(&[0, 1]);
    simulation.is_paused[2] = false;
    assert_eq!(simulation.wait_until_settled(), 2);
}

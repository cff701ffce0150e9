//! Appending and committing under one leader.

use framelog_replication::{MAX_PAYLOAD_BYTES, ProposeError, Replica};

use crate::node::{TestHost, create_member};
use crate::simulation::Simulation;

/// Proposes a frame at node 0 and returns how many milliseconds it takes to commit there.
fn measure_commit_ms(simulation: &mut Simulation) -> u64 {
    let length = simulation.world.propose(0, b"frame").expect("node 0 leads");
    simulation.wait_until(|simulation| simulation.get_replica(0).get_commit_length() >= length)
}

#[test]
fn a_room_is_created_with_one_member_down_and_that_member_catches_up() {
    let mut simulation = Simulation::new(3, 0);
    simulation.isolate(2);
    simulation.play_frames(20);
    assert_eq!(simulation.get_replica(0).get_commit_length(), 21);
    assert_eq!(simulation.get_role(2), None);
    simulation.reconnect(2);
    assert_eq!(simulation.wait_until_settled(), 0);
}

#[test]
fn an_entry_is_not_committed_before_two_replicas_have_synced_it() {
    let mut simulation = Simulation::start(3);
    simulation.sync_duration_ms[1] = 200;
    simulation.sync_duration_ms[2] = 300;
    assert_eq!(measure_commit_ms(&mut simulation), 202);
}

#[test]
fn the_leader_counts_only_after_its_own_sync() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(2);
    simulation.sync_duration_ms[0] = 200;
    assert_eq!(measure_commit_ms(&mut simulation), 201);
}

#[test]
fn entries_that_replace_a_durable_tail_are_acknowledged_only_after_their_own_sync() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    (0..50).for_each(|_| simulation.propose_frame(7));
    simulation.play_frames(10);
    simulation.sync_duration_ms[0] = 200;
    simulation.reconnect(0);
    simulation.isolate(2);
    let length = simulation.world.propose(1, b"frame").expect("node 1 leads");
    assert!(simulation.wait_until(|simulation| simulation.get_replica(1).get_commit_length() >= length) >= 200);
}

#[test]
fn any_one_slow_disk_is_hidden() {
    for index in 0..3 {
        let mut simulation = Simulation::start(3);
        simulation.sync_duration_ms[index] = 500;
        assert_eq!(measure_commit_ms(&mut simulation), 3, "slow disk on node {index}");
    }
}

#[test]
fn a_lost_append_is_repaired_by_the_next_one_without_a_round_trip() {
    let mut simulation = Simulation::start(3);
    simulation.propose_frame(7);
    simulation.world.packets.clear();
    simulation.run_for(16);
    assert_eq!(measure_commit_ms(&mut simulation), 3);
}

#[test]
fn the_last_entry_and_its_commit_reach_the_followers_despite_loss() {
    let mut simulation = Simulation::start(3);
    simulation.loss_probability = 0.5;
    simulation.propose_frame(MAX_PAYLOAD_BYTES);
    simulation.wait_until(|simulation| (0..3).all(|index| simulation.get_replica(index).get_commit_length() == 12));
}

#[test]
fn a_frame_costs_four_messages_and_three_records() {
    let mut simulation = Simulation::start(3);
    simulation.run_for(10);
    let count_records = |simulation: &Simulation| (0..3).map(|index| simulation.get_record_count(index)).sum::<usize>();
    let (sent_count, record_count) = (simulation.sent_count, count_records(&simulation));
    simulation.play_frames(300);
    assert_eq!(simulation.sent_count - sent_count, 4 * 300);
    assert_eq!(count_records(&simulation) - record_count, 3 * 300);
}

#[test]
fn catch_up_waits_for_its_budget_and_does_not_delay_commits() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(2);
    for _ in 0..200 {
        simulation.propose_frame(500);
        simulation.run_for(5);
    }
    simulation.world.update_node(0, |node| node.host.catch_up_budget_bytes = Some(10_000));
    simulation.reconnect(2);
    simulation.run_for(500);
    let byte_count = simulation.get_replica(2).get_log().get_byte_count();
    assert!((9_000..10_200).contains(&byte_count), "the follower has {byte_count} bytes");
    assert_eq!(measure_commit_ms(&mut simulation), 3);

    // Now commits depend on that follower, so its catch-up is live traffic.
    simulation.isolate(1);
    assert!(measure_commit_ms(&mut simulation) < 100);
}

#[test]
fn invalid_proposals_and_members_are_refused() {
    let mut simulation = Simulation::start(3);
    let mut propose =
        |index, payload: &[u8]| simulation.world.call(index, |replica, _, host| replica.propose(payload, host));
    assert_eq!(propose(1, b"frame"), Some(Err(ProposeError::NotLeader)));
    assert_eq!(propose(0, b""), Some(Err(ProposeError::InvalidPayload)));
    assert_eq!(propose(0, &[1; MAX_PAYLOAD_BYTES + 1]), Some(Err(ProposeError::InvalidPayload)));
    for indices in [[0, 1, 1], [1, 2, 3]] {
        let (members, host) = (indices.map(|index| create_member(index, 1)), &mut TestHost::new(create_member(0, 1)));
        assert_eq!(Replica::create(0, members, b"room", host).err(), Some(ProposeError::InvalidMembers));
    }
}

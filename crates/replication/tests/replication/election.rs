//! Failover, partitions and pauses.

use framelog_replication::{MAX_PAYLOAD_BYTES, ProposeError, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::simulation::{SUSPICION_TIMEOUT_MS, Simulation};

#[test]
fn the_ranked_successor_commits_within_three_round_trips_of_suspicion() {
    let mut simulation = Simulation::start(3);
    assert_eq!(simulation.get_replica(2).get_successor(), Some(&simulation.world.get_member(1)));
    simulation.isolate(0);
    let duration_ms = simulation.wait_until(|simulation| simulation.get_replica(1).get_commit_length() == 12);
    assert!(duration_ms <= SUSPICION_TIMEOUT_MS + 6, "failover took {duration_ms} ms");
    assert_eq!(simulation.get_replica(1).get_ballot().term, 2);
    assert!(simulation.get_replica(1).is_leader());
}

#[test]
fn a_longer_log_wins_over_rank_without_delay() {
    let mut simulation = Simulation::start(3);
    simulation.set_link_down(0, 1, true);
    simulation.play_frames(1);
    simulation.isolate(0);
    let duration_ms = simulation.wait_until(|simulation| simulation.get_replica(2).get_commit_length() == 13);
    assert!(duration_ms <= SUSPICION_TIMEOUT_MS + 6, "failover took {duration_ms} ms");
}

#[test]
fn a_later_term_wins_over_a_longer_log() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    (0..50).for_each(|_| simulation.propose_frame(7));
    simulation.play_frames(10);
    simulation.isolate(1);
    simulation.set_link_down(0, 2, false);
    simulation.play_frames(30);
    assert!(simulation.get_replica(2).is_leader());
}

#[test]
fn a_follower_that_never_heard_of_the_room_votes() {
    let mut simulation = Simulation::new(3, 0);
    simulation.isolate(2);
    simulation.play_frames(5);
    simulation.reconnect(2);
    simulation.isolate(0);
    simulation.wait_until(|simulation| simulation.get_replica(1).get_commit_length() == 7);
}

#[test]
fn an_isolated_leader_commits_nothing_steps_down_and_loses_its_tail() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    simulation.play_frames(10);
    assert_eq!(simulation.get_role(0), Some(Role::Candidate));
    assert_eq!(simulation.get_replica(0).get_commit_length(), 11);
    assert!(simulation.get_replica(0).get_log().get_length() > 11);
    simulation.reconnect(0);
    assert_eq!(simulation.wait_until_settled(), 1);
}

#[test]
fn a_paused_leader_commits_nothing_after_it_wakes() {
    let mut simulation = Simulation::start(3);
    simulation.is_paused[0] = true;
    simulation.run_for(2000);
    simulation.is_paused[0] = false;
    // The stale leader proposes before it reads its socket, as one that expires a seat by its own clock would.
    let length = simulation.world.propose(0, b"expire").expect("node 0 believes that it leads");
    assert_eq!(simulation.wait_until_settled(), 1);
    assert!(simulation.get_replica(0).get_log().get_payloads(0, length).all(|payload| payload != b"expire"));
}

#[track_caller]
fn assert_settled_by_term(simulation: &Simulation, max_term: u32, seed: u64) {
    let term = (0..3).map(|index| simulation.get_replica(index).get_ballot().term).max().unwrap();
    assert!(term <= max_term && simulation.world.find_settled_leader().is_some(), "seed {seed} reached term {term}");
}

/// Constant delays keep two candidates in phase. See journal/failover/duelling-leaders.md.
#[test]
fn a_leader_that_returns_during_an_election_does_not_duel_with_its_successor() {
    for seed in 0..2000 {
        let (mut simulation, mut random) = (Simulation::start(3), SmallRng::seed_from_u64(seed));
        simulation.link_delay_ms.as_flattened_mut().fill_with(|| random.random_range(0..8));
        simulation.isolate(0);
        simulation.propose_frame(7);
        simulation.run_for(random.random_range(SUSPICION_TIMEOUT_MS..SUSPICION_TIMEOUT_MS + 25));
        simulation.reconnect(0);
        simulation.run_for(200);
        assert_settled_by_term(&simulation, 5, seed);
    }
}

/// A backoff of at most 15 ms seldom changes the order of arrival on these links.
#[test]
fn a_duel_ends_when_link_delays_exceed_the_first_backoff() {
    for seed in 0..500 {
        let mut simulation = Simulation::start(3);
        for (index, delays_ms) in [[0, 20, 28], [19, 0, 21], [16, 38, 0]].iter().enumerate() {
            simulation.link_delay_ms[index][..3].copy_from_slice(delays_ms);
            simulation.world.update_node(index, |node| node.host.random_seed = Some(seed * 3 + index as u64));
        }
        simulation.isolate(0);
        simulation.propose_frame(7);
        simulation.run_for(89);
        simulation.reconnect(0);
        simulation.run_for(1000);
        assert_settled_by_term(&simulation, 12, seed);
    }
}

#[test]
fn a_paused_follower_that_fires_its_timers_before_reading_its_socket_disturbs_nothing() {
    let mut simulation = Simulation::start(3);
    simulation.is_paused[1] = true;
    simulation.play_frames(125);
    simulation.world.set_time(1, simulation.now_ms * 1000);
    let liveness = simulation.world.detect_liveness(1, |_| false, |_| false).expect("the node suspects everyone");
    simulation.world.set_liveness(1, liveness);
    assert_eq!(simulation.get_role(1), Some(Role::Candidate));
    simulation.is_paused[1] = false;
    assert_eq!(simulation.wait_until_settled(), 0);
    assert_eq!(simulation.get_replica(0).get_ballot().term, 1);
}

#[test]
fn every_send_only_and_receive_only_partition_resumes_within_150_ms() {
    for (index, is_outbound_down) in (0..3).flat_map(|index| [(index, false), (index, true)]) {
        let mut simulation = Simulation::start(3);
        for other in 0..3 {
            let (sender, recipient) = if is_outbound_down { (index, other) } else { (other, index) };
            simulation.is_link_down[sender][recipient] = true;
        }
        simulation.play_frames(9);
        let length = simulation.world.checker.get_commit_length();
        simulation.play_frames(100);
        assert_eq!(
            simulation.world.checker.get_commit_length(),
            length + 100,
            "node {index}, outbound {is_outbound_down}"
        );
        let highest_term = (0..3).map(|index| simulation.get_replica(index).get_ballot().term).max();
        assert_eq!(highest_term, Some(if index == 0 { 2 } else { 1 }));
    }
}

#[test]
fn one_follower_alone_cannot_depose_the_leader() {
    let mut simulation = Simulation::start(3);
    simulation.set_link_down(0, 1, true);
    simulation.play_frames(200);
    assert_eq!(simulation.get_replica(0).get_commit_length(), 211);
    assert_eq!(simulation.get_replica(1).get_ballot().term, 1);
}

/// Figure 8 of the Raft paper. Large entries travel apart from the new leader's first entry.
#[test]
fn an_older_terms_entry_is_not_committed_by_counting_copies() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(0);
    simulation.propose_frame(MAX_PAYLOAD_BYTES);
    simulation.wait_until(|simulation| simulation.get_replica(1).is_leader());
    simulation.isolate(1);
    simulation.set_link_down(0, 2, false);
    simulation.wait_until(|simulation| {
        simulation.get_replica(0).get_ballot().term == 3 && simulation.get_replica(0).is_leader()
    });
    simulation.world.packets.retain(|packet| packet.bytes.len() > MAX_PAYLOAD_BYTES);
    simulation.run_for(10);
    assert_eq!(simulation.get_replica(0).get_peer_lag(simulation.world.get_member(2).id), Some(1));
    assert_eq!(simulation.get_replica(0).get_commit_length(), 11);

    // Node 1's entry of term 2 replaces the one that was on two nodes.
    simulation.isolate(0);
    simulation.set_link_down(1, 2, false);
    simulation.wait_until(|simulation| simulation.get_replica(2).get_commit_length() == 13);
    assert_eq!(simulation.get_replica(2).get_log().get_ballot(12).term, 2);
}

#[test]
fn a_transfer_blocks_proposals_for_two_round_trips() {
    let mut simulation = Simulation::start(3);
    let target_id = Some(simulation.world.get_member(2).id);
    let result = simulation.world.call(0, |replica, now_us, host| {
        replica.transfer_leadership(now_us, target_id, host).expect("node 2 is caught up");
        replica.propose(b"frame", host)
    });
    assert_eq!(result, Some(Err(ProposeError::Transferring)));
    assert!(simulation.wait_until(|simulation| simulation.get_replica(2).can_propose()) <= 4);
    assert_eq!(simulation.wait_until_settled(), 2);
}

#[test]
fn a_transfer_to_an_unreachable_target_times_out() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(1);
    simulation.world.call(0, |replica, now_us, host| replica.transfer_leadership(now_us, None, host));
    assert_eq!(simulation.wait_until(|simulation| simulation.get_replica(0).can_propose()), 40);
}

#[test]
fn followers_notice_a_running_leader_that_has_dropped_the_room() {
    let mut simulation = Simulation::start(3);
    simulation.world.update_node(0, |node| node.retire(false));
    simulation.world.packets.clear();
    assert!(simulation.wait_until(|simulation| simulation.get_replica(1).is_leader()) <= 2100);
    assert_eq!(simulation.wait_until_settled(), 1);
}

/// A node whose disk hangs and its peers suspect each other, although their messages arrive.
#[test]
fn a_poll_and_an_append_between_suspected_nodes_do_not_trigger_each_other() {
    let mut world = Simulation::start(3).world;
    for observer in 0..3 {
        let is_in_contact = |peer: usize| observer != 2 && peer != 2;
        world.set_liveness(observer, world.detect_liveness(observer, is_in_contact, is_in_contact).unwrap());
    }
    for _ in 0..20 {
        std::mem::take(&mut world.packets).iter().for_each(|packet| world.deliver(packet));
    }
    assert_eq!(world.packets.len(), 0);
}

#[test]
fn a_transfer_survives_a_lost_vote_request_or_its_targets_death_without_the_campaign_timeout() {
    for is_request_lost in [true, false] {
        let mut simulation = Simulation::start(3);
        simulation.is_link_down[1] = [is_request_lost; _];
        simulation.world.call(0, |replica, now_us, host| replica.transfer_leadership(now_us, None, host));
        let candidate = usize::from(is_request_lost);
        simulation.wait_until(|simulation| simulation.get_role(candidate) == Some(Role::Candidate));
        if is_request_lost {
            simulation.run_for(3);
            simulation.reconnect(1);
            assert!(simulation.wait_until(|simulation| simulation.get_role(1) == Some(Role::Leader)) < 30);
        } else {
            simulation.isolate(1);
            let has_leader = |simulation: &Simulation| simulation.world.get_leaders().any(|index| index != 1);
            assert!(simulation.wait_until(has_leader) < 70);
        }
    }
}

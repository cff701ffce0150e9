//! When the leader releases the vote of a draining server.

use framelog_metadata::{MemberState, Request, Response};

use crate::harness::{Harness, MS, SECOND};

/// Returns three servers, of which server 2 drains and has had its vote released.
fn start_cluster_with_released_vote() -> Harness {
    let mut harness = Harness::start_cluster(3, 1);
    harness.call_server(2, |metadata| metadata.start_drain());
    harness.wait_until(3 * SECOND, |harness| harness.get_status(2).is_vote_released);
    harness
}

#[test]
fn a_released_vote_is_needed_again_until_a_failed_voter_has_its_own_back() {
    let mut harness = start_cluster_with_released_vote();
    harness.cut_power([1]);
    harness.run_for(6 * SECOND);
    assert!(!harness.get_status(2).is_vote_released);
    assert!(harness.run_request(2, Request::Leave).is_err());
    assert_eq!(harness.get_member_state(0, 2), Some(MemberState::Running));
    harness.start_servers([1]);
    harness.drain_server(2);
    harness.create_room(0, 0).unwrap();
}

#[test]
fn a_voter_without_a_leader_has_no_release_unless_it_has_left() {
    for has_left in [false, true] {
        let mut harness = start_cluster_with_released_vote();
        if has_left {
            assert_eq!(harness.run_request(2, Request::Leave), Ok(Response::Done));
        }
        harness.servers[2].side = 1;
        harness.run_for(3 * SECOND);
        assert_eq!(harness.get_status(2).is_vote_released, has_left);
    }
}

#[test]
fn a_voter_with_a_hung_disk_does_not_count_for_a_release() {
    let mut harness = start_cluster_with_released_vote();
    harness.servers[1].sync_us = 3600 * SECOND;
    harness.run_for(8 * SECOND);
    assert!(!harness.get_status(2).is_vote_released);
}

#[test]
fn a_leader_that_drains_just_after_the_death_of_a_follower_keeps_committing() {
    for (seed, offset) in (0..4).flat_map(|seed| (1..3).map(move |offset| (seed, offset))) {
        let mut harness = Harness::start_cluster(3, seed);
        harness.run_for(2 * SECOND + seed * 250 * MS);
        let leader_index = harness.find_leader();
        harness.kill_servers([(leader_index + offset) % 3]);
        harness.call_server(leader_index, |metadata| metadata.start_drain());
        harness.run_for(300 * MS);
        let started_us = harness.now_us;
        harness.create_room(leader_index, 0).unwrap();
        let duration_us = harness.now_us - started_us;
        assert!(duration_us < SECOND, "seed {seed}, offset {offset}: {duration_us} µs");
    }
}

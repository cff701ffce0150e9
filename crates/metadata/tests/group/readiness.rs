//! Readiness from the servers' surveys, and the copies of the member table.

use framelog_metadata::{MemberState, ReadinessObstacle, Request, Waits};

use crate::harness::{Harness, SECOND, get_id, get_zone};

#[test]
fn a_server_is_ready_only_once_no_other_waits_for_it() {
    let all_waits = [
        Waits { server_ids: vec![get_id(4)], ..Waits::default() },
        Waits { zones: vec![get_zone(4)], ..Waits::default() },
        Waits { includes_all_servers: true, ..Waits::default() },
    ];
    for waits in all_waits {
        let mut harness = Harness::start_cluster(12, 1);
        // The answer that server 11 gave at the first start names nobody, and must not count.
        harness.servers[11].waits = Waits { cause: vec![7; 40], ..waits.clone() };
        harness.kill_servers([4, 5]);
        harness.start_servers([4, 5]);
        harness.run_for(10 * SECOND);
        assert_eq!([4, 5].map(|index| harness.get_status(index).is_ready), [false, !waits.includes_all_servers]);
        let obstacle = ReadinessObstacle::Waiting { server_id: get_id(11), cause: vec![7; 32] };
        assert_eq!(harness.get_status(4).readiness_obstacle, Some(obstacle));
        harness.servers[11].waits = Waits::default();
        harness.wait_until_ready(2 * SECOND);
        assert_eq!(harness.get_status(4).readiness_obstacle, None);
    }
}

#[test]
fn a_restarted_server_does_not_wait_for_the_regular_reports() {
    let mut harness = Harness::start_cluster(12, 1);
    for step in 0..10 {
        harness.run_for(2 * SECOND + step * SECOND / 10);
        harness.kill_servers([11]);
        harness.start_servers([11]);
        harness.wait_until_ready(SECOND / 2);
    }
}

#[test]
fn a_failure_makes_every_server_answer_again() {
    let mut harness = Harness::start_cluster(12, 1);
    let [waiting, failing] = [10, 11];
    assert!(harness.find_leader() < 4);
    harness.servers[failing].waits.server_ids = vec![get_id(4)];
    harness.kill_servers([4]);
    harness.start_servers([4]);
    harness.run_for(3 * SECOND);
    harness.kill_servers([failing]);
    harness.run_for(2 * SECOND);
    // This server has answered that it waits for nobody, and misses the news of the failure that changes its answer.
    harness.servers[waiting].paused_until_us = harness.now_us + 5 * SECOND / 2;
    harness.servers[waiting].waits.server_ids = vec![get_id(4)];
    harness.run_for(10 * SECOND);
    assert_eq!(
        (harness.get_member_state(4, failing), harness.get_status(4).is_ready),
        (Some(MemberState::Down), false)
    );
}

#[test]
fn no_server_becomes_ready_in_a_minority_and_a_ready_one_stays_so() {
    let mut harness = Harness::start_cluster(5, 1);
    harness.kill_servers([0]);
    [0, 1].into_iter().for_each(|index| harness.servers[index].side = 1);
    harness.start_servers([0]);
    harness.run_for(700 * SECOND);
    assert_eq!([0, 1].map(|index| harness.get_status(index).is_ready), [false, true]);
}

#[test]
fn the_rows_of_drained_servers_do_not_accumulate() {
    let mut harness = Harness::start_cluster(3, 1);
    for _ in 0..100 {
        let index = harness.add_server();
        harness.start_servers([index]);
        harness.wait_until_ready(4 * SECOND);
        harness.drain_server(index);
    }
    harness.run_for(2 * SECOND);
    harness.kill_servers(0..3);
    harness.start_servers([1]);
    let states = Vec::from_iter(harness.get_metadata(1).iter_members().map(|info| info.state));
    assert!(states.len() < 40 && states[..3] == [MemberState::Running; 3], "{states:?}");
    assert!(states[3..].iter().all(|state| *state == MemberState::Left));
}

#[test]
fn a_distant_server_gets_its_vote_and_becomes_ready_while_the_log_keeps_growing() {
    let mut harness = Harness::start_cluster(4, 1);
    let index = harness.add_server();
    harness.extra_latencies_us.insert(index, SECOND / 8);
    harness.start_servers([index]);
    for _ in 0..500 {
        harness.submit_request(0, Request::ReadFeed { cursor: None, limit: 1 });
        harness.run_for(SECOND / 50);
    }
    assert!(harness.is_every_server_ready() && harness.list_voters().len() == 5, "{}", harness.describe_servers());
}

//! Failures and deploys that leave a majority of the voters with a proof of their disks.

use std::collections::BTreeMap;

use framelog_metadata::{MemberState, Request, RequestError, Response, RoomStatus};

use crate::backend::RETENTION;
use crate::harness::{Harness, MS, SECOND, get_id, list_seeds};
use crate::server::Disk;

/// Creates rooms one after the other, and returns the time of the slowest.
#[track_caller]
fn measure_creations(harness: &mut Harness, index: usize, duration_us: u64) -> u64 {
    let (end_us, mut max_duration_us) = (harness.now_us + duration_us, 0);
    while harness.now_us < end_us {
        let started_us = harness.now_us;
        harness.create_room(index, started_us).unwrap();
        max_duration_us = max_duration_us.max(harness.now_us - started_us);
        harness.run_for(20 * MS);
    }
    max_duration_us
}

fn count_voters_by_zone(harness: &Harness) -> Vec<usize> {
    (0..3).map(|zone| harness.list_voters().iter().filter(|index| *index % 3 == zone).count()).collect()
}

#[test]
fn no_creation_takes_a_second_when_any_of_twelve_servers_dies() {
    let mut durations_us = BTreeMap::<bool, Vec<u64>>::new();
    for seed in 0..48 {
        let mut harness = Harness::start_cluster(12, seed);
        harness.run_for(seed * 37 * MS);
        let dead_index = if seed < 12 { seed as usize } else { harness.find_leader() };
        let was_leader = dead_index == harness.find_leader();
        harness.kill_servers([dead_index]);
        durations_us.entry(was_leader).or_default().push(measure_creations(
            &mut harness,
            (dead_index + 1) % 12,
            6 * SECOND,
        ));
        assert_eq!(count_voters_by_zone(&harness), [3, 3, 3]);
        assert!(
            !harness.list_voters().contains(&dead_index) && harness.read_feed((dead_index + 1) % 12, None).is_complete
        );
    }
    for (was_leader, mut durations_us) in durations_us {
        durations_us.sort_unstable();
        println!(
            "leader {was_leader}: median {} µs, maximum {:?} µs",
            durations_us[durations_us.len() / 2],
            durations_us.last()
        );
        assert!(durations_us.last() < Some(if was_leader { &SECOND } else { &(20 * MS) }));
    }
}

#[test]
fn the_loss_of_a_zone_stops_nothing_and_its_return_restores_the_spread() {
    for (server_count, spread) in [(3, [1, 1, 1]), (9, [3, 3, 3]), (12, [3, 3, 3])] {
        let mut harness = Harness::start_cluster(server_count, 1);
        let zone = harness.find_leader() % 3;
        harness.cut_power((zone..server_count).step_by(3));
        assert!(measure_creations(&mut harness, (zone + 1) % 3, 70 * SECOND) < SECOND);
        assert_eq!(count_voters_by_zone(&harness)[zone], 0);
        assert_eq!(harness.get_member_state((zone + 1) % 3, zone), Some(MemberState::Lost));
        harness.start_servers((zone..server_count).step_by(3));
        harness.wait_until_ready(5 * SECOND);
        assert_eq!((count_voters_by_zone(&harness), harness.get_status(0).epoch_number), (spread.to_vec(), 1));
    }
}

#[test]
fn a_rolling_deploy_with_empty_disks_loses_nothing() {
    for (server_count, has_new_ids) in [(3, false), (3, true), (12, false), (12, true)] {
        let mut harness = Harness::start_cluster(server_count, 1);
        let (room_ids, cursor) = (harness.create_rooms(0, 20), harness.read_feed(0, None).cursor);
        for index in 0..server_count {
            harness.drain_server(index);
            let other_index = harness.list_running()[0];
            assert!(measure_creations(&mut harness, other_index, 200 * MS) < 150 * MS);
            let new_index = if has_new_ids { harness.add_server() } else { index };
            harness.servers[new_index].seeds = list_seeds([other_index]);
            harness.restart_with_disk(new_index, Disk::default());
            harness.wait_until_ready(4 * SECOND);
        }
        let index = harness.list_running()[0];
        harness.assert_rooms_survived(index, &room_ids, cursor);
        assert_eq!((harness.list_voters().len(), harness.get_status(index).epoch_number), (server_count.min(9), 1));
        assert_eq!(
            harness.get_member_state(index, 0),
            Some(if has_new_ids { MemberState::Left } else { MemberState::Running })
        );
    }
}

#[test]
fn killed_servers_go_on_with_a_bare_majority() {
    for (server_count, returning_count) in [(3, 2), (5, 3), (9, 5)] {
        let mut harness = Harness::start_cluster(server_count, 1);
        let (room_ids, cursor) = (harness.create_rooms(0, 5), harness.read_feed(0, None).cursor);
        harness.kill_servers(0..server_count);
        harness.start_servers(0..returning_count);
        assert!(measure_creations(&mut harness, 0, SECOND) < SECOND);
        harness.assert_rooms_survived(0, &room_ids, cursor);
        assert_eq!(harness.get_status(0).epoch_number, 1);
    }
}

#[test]
fn a_leader_with_a_hung_disk_gives_way_and_loses_its_vote() {
    let mut harness = Harness::start_cluster(4, 1);
    let leader = harness.find_leader();
    harness.servers[leader].sync_us = 3600 * SECOND;
    assert!(measure_creations(&mut harness, leader, 8 * SECOND) < SECOND);
    assert!(!harness.list_voters().contains(&leader));
}

#[test]
fn a_voter_that_does_not_hear_the_leader_is_replaced() {
    let mut harness = Harness::start_cluster(4, 1);
    let leader = harness.find_leader();
    let follower = harness.list_voters().into_iter().find(|index| *index != leader).unwrap();
    harness.cut_links.insert((leader, follower));
    assert!(measure_creations(&mut harness, leader, 12 * SECOND) < 20 * MS);
    assert!(!harness.list_voters().contains(&follower));
}

#[test]
fn a_voter_that_receives_nothing_loses_its_vote_and_keeps_no_server_unready() {
    let mut harness = Harness::start_cluster(4, 1);
    let leader = harness.find_leader();
    let follower = harness.list_voters().into_iter().find(|index| *index != leader).unwrap();
    harness.cut_links.extend((0..5).map(|sender| (sender, follower)));
    harness.run_for(12 * SECOND);
    assert!(!harness.list_voters().contains(&follower));
    let index = harness.add_server();
    harness.start_servers([index]);
    harness.wait_until_ready(4 * SECOND);
    harness.cut_links.clear();
    harness.wait_until(3 * SECOND, |harness| harness.get_member_state(leader, follower) == Some(MemberState::Running));
}

#[test]
#[should_panic(expected = "two of three servers run, and create no room")]
fn known_issue_a_third_server_that_returns_after_a_minute_restores_the_majority() {
    let mut harness = Harness::start_cluster(3, 1);
    harness.kill_servers([2]);
    harness.run_for(70 * SECOND);
    harness.kill_servers([1]);
    harness.start_servers([2]);
    harness.run_for(10 * SECOND);
    harness.create_room(0, 0).expect("two of three servers run, and create no room");
}

#[test]
fn distant_zones_and_slow_disks_still_elect_a_leader() {
    for (latency_us, sync_us, timeout_us) in [(125 * MS, MS, 4 * SECOND), (MS, 1500 * MS, 40 * SECOND)] {
        for seed in 0..10 {
            let mut harness = Harness::start_cluster(5, seed);
            harness.latency_us = latency_us - 100..latency_us;
            harness.servers.iter_mut().for_each(|server| server.sync_us = sync_us);
            let leader = harness.find_leader();
            harness.kill_servers([leader]);
            let ticket = harness.start_call((leader + 1) % 5, |metadata| {
                metadata.submit_request(Request::ExpireResults { min_age_s: 1 }, None)
            });
            harness.wait_until(timeout_us, |harness| harness.results.contains_key(&ticket));
        }
    }
}

#[test]
fn a_minority_answers_nothing_and_its_ends_reach_the_feed_afterwards() {
    let mut harness = Harness::start_cluster(5, 1);
    let leader = harness.find_leader();
    let (other, room_ids) = ((leader + 1) % 5, harness.create_rooms(0, 2));
    harness.servers[leader].side = 1;
    let end = Request::EndRoom { room_id: room_ids[0], retention: RETENTION };
    let (ticket, read) = (
        harness.start_call(leader, |metadata| metadata.submit_request(end, None)),
        harness.get_room(leader, room_ids[1]),
    );
    let missing_servers = (0..5).filter(|index| *index != leader).map(get_id).collect();
    assert_eq!(read, Err(RequestError::NoLeader { missing_servers }));
    harness.end_room(other, room_ids[1]);
    harness.run_for(100 * SECOND);
    harness.servers[leader].side = 0;
    assert_eq!(harness.wait_for_result(ticket), Ok(Response::Done));
    assert_eq!(harness.read_feed(other, None).ended_rooms, [room_ids[1], room_ids[0]]);
}

#[test]
fn an_id_that_is_not_registered_in_time_closes() {
    let mut harness = Harness::start_cluster(3, 1);
    for _ in 0..10 {
        let Ok(Response::NewRoomId(room_id)) = harness.run_request(0, Request::BeginCreation { key_hash: None }) else {
            panic!()
        };
        harness.run_for(30 * SECOND);
        assert_eq!(harness.get_room(0, room_id), Ok(RoomStatus::Unregistered));
        harness.run_for(33 * SECOND);
        assert_eq!(harness.get_room(0, room_id), Ok(RoomStatus::Closed));
        assert_eq!(harness.run_request(0, Request::RegisterRoom { room_id, key: None }), Ok(Response::RoomIdClosed));
    }
}

#[test]
fn a_request_past_a_limit_is_refused_at_once() {
    let mut harness = Harness::start_cluster(3, 1);
    let error = harness.run_request(0, Request::ExpectServers(vec![(get_id(9), Default::default()); 257])).unwrap_err();
    assert_eq!(error.to_string(), "ExpectServers has 257 items, and may have 256");
}

#[test]
fn every_server_hears_once_of_expired_results_also_if_it_was_down() {
    let mut harness = Harness::start_cluster(4, 1);
    let room_id = harness.create_room(0, 0).unwrap();
    harness.end_room(0, room_id);
    harness.kill_servers([3]);
    harness.run_for(20 * SECOND);
    assert_eq!(harness.run_request(0, Request::ExpireResults { min_age_s: 10 }), Ok(Response::Done));
    harness.start_servers([3]);
    harness.run_for(10 * SECOND);
    assert_eq!(Vec::from_iter(harness.servers.iter().map(|server| server.expiry_notice_count)), [1; 4]);
    assert_eq!(harness.get_room(3, room_id), Ok(RoomStatus::Closed));
}

#[test]
fn twelve_servers_that_stop_and_return_need_no_particular_one() {
    let intervals = [(true, 0), (true, 500 * MS), (false, SECOND), (false, 5 * SECOND)];
    for ((drains, interval_us), down_index) in
        intervals.into_iter().flat_map(|interval| (0..12).map(move |index| (interval, index)))
    {
        let mut harness = Harness::start_cluster(12, 1);
        let (room_ids, cursor) = (harness.create_rooms(0, 5), harness.read_feed(0, None).cursor);
        for index in 0..12 {
            if drains {
                harness.call_server(index, |metadata| metadata.start_drain());
            } else {
                harness.cut_power([index]);
            }
            harness.run_for(interval_us);
        }
        harness.wait_until(3 * SECOND, |harness| {
            harness.list_running().into_iter().all(|index| harness.get_status(index).is_vote_released)
        });
        harness.cut_power(0..12);
        harness.start_servers((0..12).filter(|index| *index != down_index));
        harness.wait_until_ready(15 * SECOND);
        harness.assert_rooms_survived((down_index + 1) % 12, &room_ids, cursor);
    }
}

#[test]
fn a_drain_of_most_servers_at_once_leaves_the_others_a_majority() {
    for remaining_count in [2, 3, 6] {
        let mut harness = Harness::start_cluster(12, 1);
        (remaining_count..12).for_each(|index| harness.call_server(index, |metadata| metadata.start_drain()));
        while harness.list_running().len() > remaining_count {
            harness.run_for(10 * MS);
            let released =
                harness.list_running().into_iter().filter(|index| harness.get_status(*index).is_vote_released);
            harness.cut_power(Vec::from_iter(released));
            assert!(harness.now_us < 20 * SECOND);
        }
        assert!(measure_creations(&mut harness, 0, SECOND) < SECOND);
    }
}

#[test]
fn a_page_of_the_feed_shows_an_end_that_was_submitted_before_it() {
    let mut harness = Harness::start_cluster(3, 1);
    let room_id = harness.create_room(0, 0).unwrap();
    harness.servers.iter_mut().for_each(|server| server.sync_us = 20 * MS);
    harness.submit_request(1, Request::EndRoom { room_id, retention: RETENTION });
    harness.run_for(MS);
    assert_eq!(harness.read_feed(2, None).ended_rooms, [room_id]);
}

#[test]
fn a_growing_queue_on_the_leaders_links_does_not_depose_it() {
    for seed in 0..8 {
        let mut harness = Harness::start_cluster(5, seed);
        let leader_index = harness.find_leader();
        let mut tickets = Vec::new();
        for step_index in 0..300 {
            // The round trip grows to 600 ms, without a silence. The log is idle at times, so the probes start anew.
            harness.extra_latencies_us.insert(leader_index, 2000 * step_index.min(150));
            if step_index % 75 == 0 {
                tickets.push(harness.submit_request(leader_index, Request::ReadFeed { cursor: None, limit: 1 }));
            }
            harness.run_for(SECOND / 50);
            assert_eq!(
                harness.get_status(leader_index).leader_id,
                Some(get_id(leader_index)),
                "seed {seed}, step {step_index}"
            );
        }
        assert!(tickets.into_iter().all(|ticket| harness.wait_for_result(ticket).is_ok()));
    }
}

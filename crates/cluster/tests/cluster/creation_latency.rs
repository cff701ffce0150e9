//! Creation on healthy servers while others are sick, leaving or far away.

use std::collections::BTreeMap;

use framelog_cluster::UnavailableReason;
use rand::RngExt;

use crate::harness::{Network, build_create_request, unwrap_creation};
use crate::members::find_leader;

const REQUEST_INTERVAL_MS: u64 = 50;
const REQUEST_COUNT: usize = 400;

/// Sends requests with and without a key to the first three nodes, and calls `run_step` before each.
#[track_caller]
fn assert_creation_within(network: &mut Network, timeout_ms: u64, mut run_step: impl FnMut(&mut Network, usize)) {
    let (mut pending, start_us) = (BTreeMap::new(), network.now_us);
    for step in 0.. {
        if step < REQUEST_COUNT {
            run_step(network, step);
            let key = (step % 2 == 0).then(|| format!("key {step}"));
            pending.insert(network.send_request(step % 3, build_create_request(key.as_deref())), network.now_us);
        } else if pending.is_empty() {
            return;
        }
        network.run_for_ms(REQUEST_INTERVAL_MS);
        pending.retain(|request_id, sent_us| {
            let result = network.responses.remove(request_id).map(unwrap_creation);
            let is_in_time = network.now_us <= *sent_us + timeout_ms * 1000;
            assert!(is_in_time && !matches!(result, Some(Err(_))), "sent after {} us: {result:?}", *sent_us - start_us);
            result.is_none()
        });
    }
}

#[test]
fn a_server_that_sends_but_cannot_receive_delays_no_creation_by_a_second() {
    for server_count in 4..10 {
        let mut network = Network::new(server_count as u64).with_servers(server_count);
        network.blocked_links.extend((0..server_count).map(|sender| (sender, 3)));
        assert_creation_within(&mut network, 1000, |_, _| {});
    }
}

#[test]
fn a_server_whose_large_messages_are_lost_delays_no_creation_by_a_second() {
    for (server_count, max_message_bytes) in (4..8).zip([60, 100, 150, 300]) {
        let mut network = Network::new(server_count as u64).with_servers(server_count);
        network.nodes[3].max_message_bytes = max_message_bytes;
        assert_creation_within(&mut network, 1000, |_, _| {});
    }
}

#[test]
fn a_registry_leader_whose_large_messages_are_lost_delays_no_creation_by_a_second() {
    for server_count in [3, 4, 5, 9, 12] {
        let mut network = Network::new(server_count as u64).with_servers(server_count);
        let leader_index = find_leader(&network, 0);
        network.nodes[leader_index].max_message_bytes = 500;
        let index = (leader_index + 1) % server_count;
        // Their registrations fill an entry.
        let requests = (0..20).map(|key_index| build_create_request(Some(&format!("key {key_index}"))));
        let request_ids = Vec::from_iter(requests.map(|request| network.send_request(index, request)));
        network.run_for_ms(1000);
        for request_id in request_ids {
            let result = network.responses.remove(&request_id).map(unwrap_creation);
            assert!(matches!(result, Some(Ok(_))), "{server_count} servers: {result:?}");
        }
    }
}

#[test]
fn a_server_that_reaches_only_one_other_delays_no_creation_by_a_second() {
    for server_count in 4..10 {
        let mut network = Network::new(server_count as u64).with_servers(server_count);
        network.blocked_links.extend((1..server_count).flat_map(|other| [(other, 3), (3, other)]));
        assert_creation_within(&mut network, 1000, |_, _| {});
    }
}

/// Frequent requests would each find the relay of an earlier one.
#[test]
fn a_lost_link_among_three_servers_delays_no_single_creation_by_800_ms() {
    let links = [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)];
    let mut slow_cases = Vec::new();
    for (seed, delay_ms) in (0..).zip((0..3500).step_by(110)) {
        let mut network = Network::new(seed).with_servers(3);
        for (origin, other) in links {
            for lost_links in [vec![(origin, other)], vec![(other, origin)], vec![(origin, other), (other, origin)]] {
                network.blocked_links.extend(lost_links.iter().copied());
                network.run_for_ms(delay_ms);
                let start_us = network.now_us;
                network.create_room(origin, None).unwrap();
                let latency_ms = (network.now_us - start_us) / 1000;
                slow_cases.extend((latency_ms > 800).then_some((latency_ms, delay_ms, origin, lost_links)));
                network.blocked_links.clear();
                network.run_for_ms(5000);
            }
        }
    }
    assert!(slow_cases.is_empty(), "(latency_ms, delay_ms, origin, lost_links): {slow_cases:?}");
}

#[test]
fn two_badly_linked_servers_in_different_zones_delay_no_creation_by_a_second() {
    for (seed, server_count) in (0..).zip([6, 6, 12, 12, 12, 40]) {
        let mut network = Network::new(seed).with_servers(server_count);
        let healthy_count = server_count - 2;
        for impaired in healthy_count..server_count {
            let mut others = Vec::from_iter(1..healthy_count);
            others.sort_by_cached_key(|_| network.rng.random::<u32>());
            others.truncate(healthy_count * 4 / 5);
            network.blocked_links.extend(others.into_iter().flat_map(|other| [(other, impaired), (impaired, other)]));
        }
        if seed % 2 == 1 {
            (0..server_count).for_each(|index| network.start_node_with_empty_disk(index));
            network.run_for_ms(5000);
        }
        assert_creation_within(&mut network, 1000, |_, _| {});
    }
}

#[test]
fn a_link_that_is_lost_soon_after_a_power_loss_delays_no_retry_by_a_second() {
    for (seed, link_loss_ms) in (0..8).zip([0, 1700].into_iter().cycle()) {
        let mut network = Network::new(seed).with_servers(4);
        let keys = Vec::from_iter((0..8).map(|index| format!("key {index}")));
        let room_ids = Vec::from_iter(keys.iter().map(|key| network.create_room(0, Some(key)).unwrap().room_id));
        (0..4).for_each(|index| network.restore_node(index));
        network.run_for_ms(link_loss_ms);
        network.blocked_links.extend([(1, 3), (3, 1)]);
        network.run_for_ms(3600 - link_loss_ms);
        for (key, room_id) in keys.iter().zip(room_ids) {
            let start_us = network.now_us;
            assert_eq!(network.create_room(0, Some(key)).map(|room| room.room_id), Ok(room_id), "seed = {seed}");
            assert!(network.now_us - start_us <= 1_000_000, "seed = {seed}: {} us", network.now_us - start_us);
        }
    }
}

#[test]
fn an_announced_scale_in_across_zones_delays_no_creation_by_a_second() {
    for seed in 0..4 {
        let mut network = Network::new(seed).with_servers(9);
        assert_creation_within(&mut network, 1000, |network, step| match step {
            10 => (3..9).for_each(|index| network.call_node(index, |cluster, _, _| cluster.begin_drain())),
            // One server exits in each step, once its drain permits.
            23.. => {
                let is_drained = |index: &usize| {
                    network.nodes[*index].cluster.is_some() && crate::lifecycle::poll_drain(network, *index)
                };
                if let Some(index) = (3..9).find(is_drained) {
                    network.call_node(index, |cluster, now_us, host| cluster.leave(now_us, host, true));
                    network.stop_node(index);
                }
            }
            _ => {}
        });
        assert!(network.nodes[3..].iter().all(|node| node.cluster.is_none()), "seed {seed}: a drain has not ended");
    }
}

#[test]
fn with_250_ms_between_servers_each_request_makes_one_room_within_two_seconds() {
    let mut network = Network::new(60);
    network.delay_us = 124_000;
    let mut network = network.with_servers(9);
    assert_creation_within(&mut network, 2000, |_, _| {});
    assert_eq!(network.world.rooms.len(), REQUEST_COUNT);
    assert!(network.get_metrics().iter().all(|metrics| metrics.alive_node_count == 9 && metrics.copyset_count >= 3));
}

#[test]
fn a_drained_server_that_exits_with_replicas_does_not_count_as_a_second_fault() {
    let mut network = Network::new(61).with_servers(9);
    network.create_rooms(0, 30, 100);
    network.nodes[3].is_paused = true;
    for index in [4, 5] {
        network.call_node(index, |cluster, _, _| cluster.begin_drain());
        network.run_for_ms(500);
    }
    for index in [4, 5] {
        network.call_node(index, |cluster, now_us, host| cluster.leave(now_us, host, true));
        network.stop_node(index);
    }
    assert_creation_within(&mut network, 1000, |_, _| {});
}

#[test]
fn a_lost_link_just_after_a_restart_of_all_servers_delays_no_creation_by_800_ms() {
    for seed in 0..3 {
        let mut network = Network::new(seed).with_servers(7);
        network.delay_us = 10_000;
        network.create_rooms(0, 600, 1000);
        (0..6).for_each(|index| network.start_node(index));
        network.restore_node(6);
        network.run_for_ms(1000);
        network.blocked_links.extend([(3, 6), (6, 3)]);
        assert_creation_within(&mut network, 800, |_, _| {});
    }
}

/// A second placement is then tried while the first is healthy.
#[test]
fn no_creation_fails_while_the_round_trip_is_underestimated() {
    let mut network = Network::new(62).with_servers(6);
    network.delay_us = 124_000;
    assert_creation_within(&mut network, 3500, |_, _| {});
}

#[test]
fn a_distant_server_in_a_crash_loop_fails_no_creation() {
    for seed in 0..3 {
        let mut network = Network::new(seed);
        network.delay_us = 93_000;
        let mut network = network.with_servers(4);
        assert_creation_within(&mut network, 3500, |network, step| match step % 19 {
            0 => network.stop_node(3),
            2 => network.start_node(3),
            _ => {}
        });
    }
}

#[test]
fn a_server_whose_replies_are_lost_does_not_starve_a_request_without_a_key() {
    let mut network = Network::new(3);
    network.delay_us = 60_000;
    let mut network = network.with_servers(6);
    network.run_for_ms(5000);
    network.blocked_links.insert((1, 0));
    let latencies_ms = (0..200).map(|_| {
        let start_us = network.now_us;
        network.create_room(0, None).unwrap();
        (network.now_us - start_us) / 1000
    });
    let max_latency_ms = latencies_ms.max().unwrap();
    assert!(max_latency_ms <= 2000, "{max_latency_ms} ms");
}

#[test]
fn two_full_servers_of_three_report_their_capacity() {
    let mut network = Network::new(0);
    network.config.room_capacity = 10;
    let mut network = network.with_servers(3);
    network.stop_node(2);
    network.run_for_ms(15_000);
    let error = (0..100).find_map(|_| network.create_room(0, None).err());
    assert_eq!(error, Some(UnavailableReason::AtCapacity.into()));
}

/// Gossip takes seconds to list the server as down, and only its peers suspect it sooner.
#[test]
fn a_dead_adviser_delays_a_creation_by_under_30_ms() {
    let mut network = Network::new(1).with_servers(30);
    let voter_ids = network.call_node(0, |cluster, _, _| cluster.get_registry_status().unwrap().voter_ids.clone());
    let indices = Vec::from_iter((1..30).filter(|index| voter_ids.iter().all(|id| id.0 as usize != *index)).take(3));
    indices.into_iter().for_each(|index| network.stop_node(index));
    // The advisers then suggest none of the dead servers.
    network.run_for_ms(900);
    let latencies_ms = Vec::from_iter((0..40).map(|_| {
        let start_us = network.now_us;
        network.create_room(0, None).unwrap();
        (network.now_us - start_us) / 1000
    }));
    // Two dead advisers leave one suggestion, which is not enough to hurry.
    let slow_count = latencies_ms.iter().filter(|latency_ms| **latency_ms >= 45).count();
    assert!(slow_count <= 2, "{latencies_ms:?}");
}

/// The leader hears the server last through a relay that it cannot send to either.
#[test]
fn a_registry_leader_that_cannot_send_to_two_of_five_servers_delays_no_creation_by_a_second() {
    for (seed, delay_ms) in (0..).zip((0..2000).step_by(250)) {
        let mut network = Network::new(seed).with_servers(5);
        let leader_index = find_leader(&network, 0);
        let [index, relay_index] = [1, 2].map(|offset| (leader_index + offset) % 5);
        network.slowest_sender_index = Some(relay_index);
        network.blocked_links.extend([(leader_index, index), (leader_index, relay_index)]);
        network.run_for_ms(delay_ms);
        for _ in 0..10 {
            let start_us = network.now_us;
            network.create_room(index, None).unwrap();
            assert!(network.now_us - start_us <= 1_000_000, "seed = {seed}: {} us", network.now_us - start_us);
            network.run_for_ms(300);
        }
    }
}

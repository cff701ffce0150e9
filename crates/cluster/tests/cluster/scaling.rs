//! Planned changes of many servers. Each exits as soon as its drain allows, and keys must keep working.

use framelog_cluster::ApiResponse;
use rand::RngExt;

use crate::harness::{Network, build_create_request};
use crate::lifecycle::poll_drain;

const STEP_MS: u64 = 10;

/// Drains `indices`, of which each begins at a random time within `spread_ms`. Calls `run_step` for each `STEP_MS`.
fn remove_servers(network: &mut Network, indices: &[usize], spread_ms: u64, mut run_step: impl FnMut(&mut Network)) {
    let mut drains = Vec::from_iter(indices.iter().map(|index| (*index, network.rng.random_range(0..=spread_ms))));
    for elapsed_ms in (0..30_000).step_by(STEP_MS as usize) {
        drains.retain(|&(index, start_ms)| {
            let has_left = elapsed_ms >= start_ms && {
                network.call_node(index, |cluster, _, _| cluster.begin_drain());
                poll_drain(network, index)
            };
            has_left.then(|| network.call_node(index, |cluster, now_us, host| cluster.leave(now_us, host, true)));
            has_left.then(|| network.stop_node(index)).is_none()
        });
        if drains.is_empty() {
            return;
        }
        run_step(network);
    }
    panic!("the drains {drains:?} do not end");
}

#[test]
fn a_scale_in_of_most_servers_leaves_a_majority() {
    for (server_count, seed_count) in [(9, 24), (60, 6)] {
        for seed in 0..seed_count {
            let mut network = Network::new(seed).with_servers(server_count);
            let spread_ms = [0, 200, 500, 2000][seed as usize % 4];
            network.loss_probability = [0.0, 0.0, 0.05][seed as usize % 3];
            let first_index = if seed % 5 < 2 { 0 } else { 3 };
            let indices = Vec::from_iter(first_index..first_index + server_count - 3);
            remove_servers(&mut network, &indices, spread_ms, |network| network.run_for_ms(STEP_MS));
            network.loss_probability = 0.0;
            network.run_for_ms(20_000);
            let result = network.create_room((first_index + server_count - 3) % server_count, Some("key"));
            assert!(result.is_ok(), "{server_count} servers, seed {seed}: {result:?}");
        }
    }
}

#[test]
fn servers_that_drain_while_they_become_voters_leave_a_majority() {
    let is_key_refused = |&delay_ms: &u64| {
        let mut network = Network::new(0);
        network.delay_us = 40_000;
        let mut network = network.with_servers(3);
        (0..6).for_each(|index| network.add_server(index % 3, 1));
        network.run_for_ms(delay_ms);
        remove_servers(&mut network, &Vec::from_iter(3..9), 0, |network| network.run_for_ms(STEP_MS));
        network.run_for_ms(20_000);
        network.create_room(0, Some("key")).is_err()
    };
    assert_eq!(Vec::from_iter((200..1500).step_by(20).filter(is_key_refused)), [0; 0], "delays of the drain");
}

#[test]
fn a_crash_a_scale_out_a_deploy_and_a_scale_in_refuse_no_key() {
    for seed in 0..4 {
        let mut network = Network::new(seed).with_servers(6);
        let mut request_ids = Vec::new();
        let mut run_step = |network: &mut Network| {
            if network.now_us.is_multiple_of(10_000 * STEP_MS) {
                let request = build_create_request(Some(&format!("key {}", network.now_us)));
                request_ids.push((network.now_us, network.send_request(0, request)));
            }
            network.run_for_ms(STEP_MS);
        };
        network.stop_node(5);
        (0..1600).for_each(|_| run_step(&mut network));
        (0..6).for_each(|index| network.add_server(index % 3, 1));
        (0..200).for_each(|_| run_step(&mut network));
        for index in (1..12).filter(|index| *index != 5) {
            remove_servers(&mut network, &[index], 0, &mut run_step);
            network.start_node_with_empty_disk(index);
            while !network.call_node(index, |cluster, _, _| cluster.is_ready()) {
                run_step(&mut network);
            }
        }
        remove_servers(&mut network, &Vec::from_iter(6..12), 0, &mut run_step);
        (0..300).for_each(|_| run_step(&mut network));
        for (sent_us, request_id) in request_ids {
            let response = network.wait_for_response(request_id);
            assert!(matches!(response, ApiResponse::Created(_)), "seed {seed}, sent at {sent_us} us: {response:?}");
        }
    }
}

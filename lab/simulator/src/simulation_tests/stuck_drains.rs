//! Drains with a room that cannot move.

use std::collections::BTreeSet;

use framelog_node::DrainError;
use framelog_scenario::{DiskState, FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, ServerAction};

use super::readiness::start_long_matches;
use super::{SECOND_US, SMALL_ROOM, start_cluster, start_edited_cluster};
use crate::simulation::Simulation;

const DRAIN_TIMEOUT_US: u64 = 25 * SECOND_US;

fn drop_inbound_packets(simulation: &mut Simulation, server: usize, remotes: RemoteSet) {
    let (direction, effect) = (FaultDirection::Inbound, PacketEffect::Drop { probability: 1.0 });
    let impairments = Impairments(vec![Impairment::Network { remotes, direction, effect }]);
    simulation.execute_action(server, ServerAction::SetImpairments(impairments));
}

fn has_uncommitted_room(simulation: &Simulation, server: usize, is_leader: bool) -> bool {
    let mut replicas = simulation.servers[server].threads[0].node.get_rooms().map(|(_, room)| room.get_replica());
    replicas.any(|replica| replica.get_commit_length() == 0 && replica.is_leader() == is_leader)
}

/// Creates a room whose third voter has drained, and drops its follower's acknowledgement of entry 0. Then a new server
/// starts, and the room's creator drains.
fn check_drain_after_failed_creation(has_restart: bool) {
    let mut simulation = start_cluster(3, 1, &format!("{SMALL_ROOM}, match_length_s = 4, start_at_warmup = true"));
    simulation.run_for_s(2);
    simulation.drain_server(2, 30);
    // The simulator starts a server again after an exit that the scenario has not planned.
    simulation.cut_links(2, &[0, 1, 3]);
    assert!(simulation.poll_until(2, |simulation| !simulation.servers[2].threads.is_empty()));
    simulation.kill_servers(&[2]);
    let find_creator = |simulation: &Simulation| (0..2).find(|server| has_uncommitted_room(simulation, *server, true));
    assert!(simulation.poll_until(10, |simulation| find_creator(simulation).is_some()));
    let creator = find_creator(&simulation).unwrap();
    drop_inbound_packets(&mut simulation, creator, RemoteSet::Servers(vec![1 - creator]));
    simulation.run_until(simulation.now_us + 20_000);
    assert!(has_uncommitted_room(&simulation, creator, true) && has_uncommitted_room(&simulation, 1 - creator, false));
    if has_restart {
        simulation.kill_servers(&[creator]);
        simulation.start_server(creator, DiskState::Intact);
    }
    simulation.execute_action(creator, ServerAction::SetImpairments(Impairments::default()));
    simulation.start_server(3, DiskState::Empty);
    simulation.run_for_s(30);
    assert!(simulation.servers[2].threads.is_empty());
    simulation.execute_action(creator, ServerAction::Terminate);
    if !simulation.poll_until(120, |simulation| simulation.servers[creator].threads.is_empty()) {
        let error = simulation.servers[creator].threads[0].node.get_drain_interruption();
        assert!(has_uncommitted_room(&simulation, creator, false), "{error:?}");
        panic!("a room that was never admitted blocks the drain: {error:?}");
    }
}

#[test]
fn an_interrupted_creation_beside_a_removed_server_does_not_block_a_drain() {
    check_drain_after_failed_creation(false);
}

#[test]
fn a_creation_that_a_restart_interrupts_beside_a_removed_server_does_not_block_a_drain() {
    check_drain_after_failed_creation(true);
}

/// Drains a server of the only room, while its player's packets to `blocked_count` other servers are dropped.
fn start_drain_with_blocked_servers(server_count: usize, blocked_count: usize) -> (Simulation, usize) {
    let mut simulation = start_long_matches(server_count, 1);
    let has_room = |server: &usize| simulation.servers[*server].threads[0].node.get_rooms().next().is_some();
    let drained_server = (0..server_count).find(has_room).unwrap();
    for server in (0..server_count).filter(|server| *server != drained_server).take(blocked_count) {
        drop_inbound_packets(&mut simulation, server, RemoteSet::Clients { fraction: 1.0, salt: 0 });
    }
    simulation.run_for_s(3);
    simulation.execute_action(drained_server, ServerAction::Terminate);
    (simulation, drained_server)
}

fn find_drain_failure(simulation: &Simulation, server: usize) -> Option<DrainError> {
    simulation.servers[server].threads[0].node.find_drain_failure(DRAIN_TIMEOUT_US)
}

#[test]
fn a_drain_ends_if_the_players_reach_one_other_server() {
    let (mut simulation, server) = start_drain_with_blocked_servers(3, 1);
    assert!(simulation.poll_until(70, |simulation| simulation.servers[server].threads.is_empty()));
}

#[test]
fn the_only_server_that_players_reach_reports_its_blocked_drain_and_keeps_serving() {
    for server_count in [3, 4] {
        let (mut simulation, server) = start_drain_with_blocked_servers(server_count, server_count - 1);
        let has_exited = |simulation: &mut Simulation| simulation.servers[server].threads.is_empty();
        assert!(!simulation.poll_until(70, has_exited), "server_count = {server_count}");
        let error = find_drain_failure(&simulation, server).expect("the drain is reported as blocked");
        assert!(!error.requires_exit() && error.to_string().contains("live rooms"), "{error}");
        let count_frames = |simulation: &Simulation| {
            let (_, room) = simulation.servers[server].threads[0].node.get_rooms().next().unwrap();
            room.get_history().unwrap().get_frame_count()
        };
        assert!(count_frames(&simulation) > 600, "{} frames at 10 Hz", count_frames(&simulation));
        let takeover_count = simulation.get_coverage().get_count("room.takeovers");
        assert!(takeover_count <= 4, "the leader changed {takeover_count} times with server_count = {server_count}");
    }
}

#[test]
fn servers_with_live_rooms_exit_once_all_drain_and_not_while_one_is_silent() {
    for has_silent_server in [false, true] {
        let mut simulation = start_cluster(3, 20, &format!("{SMALL_ROOM}, match_length_s = 100"));
        simulation.run_for_s(6);
        if has_silent_server {
            simulation.cut_links(2, &[0, 1]);
        }
        let servers = if has_silent_server { 0..2 } else { 0..3 };
        servers.clone().for_each(|server| simulation.execute_action(server, ServerAction::Terminate));
        simulation.run_for_s(if has_silent_server { 60 } else { 3 });
        for server in servers {
            let exit = simulation.get_first_exit(server).cloned();
            assert_eq!(exit.is_none(), has_silent_server, "{exit:?}");
            let error = exit.or_else(|| Some(find_drain_failure(&simulation, server)?.to_string()));
            assert!(error.as_ref().is_some_and(|error| error.contains("live rooms")), "{error:?}");
        }
    }
}

#[test]
fn a_drain_beside_a_dead_server_ends_while_rooms_are_created() {
    let mut simulation = start_cluster(4, 200, &format!("{SMALL_ROOM}, match_length_s = 2"));
    simulation.run_for_s(5);
    simulation.execute_action(3, ServerAction::Kill);
    simulation.run_for_s(10);
    simulation.drain_server(1, 20);
}

#[test]
fn a_draining_server_takes_no_new_room_after_another_has_restarted() {
    let mut simulation = start_cluster(3, 100, &format!("{SMALL_ROOM}, match_length_s = 2"));
    simulation.run_for_s(6);
    simulation.drain_server(0, 20);
    simulation.start_server(0, DiskState::Intact);
    assert!(simulation.poll_readiness(0, 20), "{}", simulation.get_readiness_message(0));
    simulation.run_for_s(1);
    simulation.execute_action(1, ServerAction::Terminate);
    let list_rooms = |simulation: &Simulation, server: usize| {
        let threads = simulation.servers[server].threads.iter();
        BTreeSet::from_iter(threads.flat_map(|thread| thread.node.get_rooms().map(|(room_id, _)| room_id)))
    };
    simulation.run_until(simulation.now_us + 200_000);
    let earlier_room_ids = list_rooms(&simulation, 2);
    simulation.run_until(simulation.now_us + 700_000);
    let new_room_ids = &list_rooms(&simulation, 2) - &earlier_room_ids;
    assert!(!new_room_ids.is_empty() && !simulation.servers[1].threads.is_empty());
    assert_eq!(&list_rooms(&simulation, 1) & &new_room_ids, BTreeSet::new());
}

#[test]
fn a_server_exits_if_others_return_after_only_its_first_thread_has_given_up() {
    check_return_after_a_thread_has_given_up(0);
}

#[test]
fn a_server_exits_if_others_return_after_only_its_second_thread_has_given_up() {
    check_return_after_a_thread_has_given_up(1);
}

fn check_return_after_a_thread_has_given_up(thread_index: usize) {
    let mut simulation = start_edited_cluster(3, 1, &format!("{SMALL_ROOM}, match_length_s = 1"), |scenario| {
        scenario.size.single_machine.cores_per_server = Some(2)
    });
    simulation.run_for_s(6);
    (1..3).for_each(|server| simulation.execute_action(server, ServerAction::Terminate));
    simulation.servers[0].begin_thread_drain(thread_index, simulation.now_us);
    simulation.run_until(simulation.now_us + 700_000);
    simulation.execute_action(0, ServerAction::Terminate);
    assert!(simulation.poll_until(3, |simulation| {
        simulation.servers[0].threads.get(thread_index).is_none_or(|thread| thread.exit.is_some())
    }));
    for server in 1..3 {
        simulation.execute_action(server, ServerAction::Kill);
        simulation.start_server(server, DiskState::Intact);
    }
    assert!(simulation.poll_until(30, |simulation| simulation.servers[0].threads.is_empty()), "the drain never ends");
}

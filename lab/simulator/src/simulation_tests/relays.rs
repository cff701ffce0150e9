//! Players who reach only one of their room's servers, beside roommates who reach all.

use framelog_cluster::{ApiRequest, ClientAddressState};
use framelog_protocol::{LeaderPreference, SeatStatus, ServerId, Slot};
use framelog_scenario::{DiskState, FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, ServerAction};

use super::{start_cluster, start_configured_cluster};
use crate::simulation::Simulation;

const ROOM_CLASS: &str =
    "players = 8, tick_hz = 10, input_bytes = 1, input_changes_per_s = 1, match_length_s = 100, start_at_warmup = true";
const SOME_CLIENTS: RemoteSet = RemoteSet::Clients { fraction: 0.25, salt: 0 };

fn block_remotes(simulation: &mut Simulation, server: usize, remote_sets: &[RemoteSet]) {
    let (direction, effect) = (FaultDirection::Both, PacketEffect::Drop { probability: 1.0 });
    let impairments =
        remote_sets.iter().cloned().map(|remotes| Impairment::Network { remotes, direction, effect: effect.clone() });
    simulation.execute_action(server, ServerAction::SetImpairments(Impairments(impairments.collect())));
}

fn prefer_server(simulation: &mut Simulation, running_count: usize, server_id: u32) {
    simulation.edit_creation_request(running_count, |request| {
        let ApiRequest::CreateRoom { leader_preference, .. } = request else { return };
        *leader_preference = Some(LeaderPreference::Server(ServerId(server_id)));
    });
}

#[track_caller]
fn assert_all_seats_play(simulation: &Simulation) {
    let threads = simulation.servers.iter().flat_map(|server| &server.threads);
    let (_, room) =
        threads.flat_map(|thread| thread.node.get_rooms()).find(|(_, room)| room.get_replica().is_leader()).unwrap();
    let history = room.get_history().unwrap();
    for (seat, state) in history.get_seats().iter().enumerate() {
        assert_eq!(state.status, SeatStatus::Claimed, "seat {seat}");
        assert!(matches!(history.get_slot(seat), Slot::Input(_)), "seat {seat} has no input");
    }
}

#[test]
fn a_preferred_server_does_not_take_the_only_replica_that_a_player_reaches() {
    let mut simulation = start_cluster(3, 1, ROOM_CLASS);
    (1..3).for_each(|server| block_remotes(&mut simulation, server, &[SOME_CLIENTS]));
    prefer_server(&mut simulation, 3, 3);
    simulation.run_for_s(5);
    assert_all_seats_play(&simulation);
    simulation.start_server(3, DiskState::Empty);
    block_remotes(&mut simulation, 3, &[SOME_CLIENTS]);
    simulation.run_for_s(40);
    assert_all_seats_play(&simulation);
}

#[test]
fn a_player_joins_through_a_voter_that_has_had_no_link_to_the_leader_since_the_creation() {
    let mut simulation = start_cluster(3, 1, ROOM_CLASS);
    block_remotes(&mut simulation, 0, &[SOME_CLIENTS, RemoteSet::Servers(vec![1])]);
    block_remotes(&mut simulation, 2, &[SOME_CLIENTS]);
    prefer_server(&mut simulation, 3, 0);
    simulation.run_for_s(15);
    assert_all_seats_play(&simulation);
}

#[test]
fn a_returning_zone_takes_the_replica_that_no_player_depends_on() {
    for (reached_server, leader_id) in [(0, 1), (3, 1), (0, 3), (3, 0)] {
        let mut simulation = start_cluster(4, 1, ROOM_CLASS);
        prefer_server(&mut simulation, 4, leader_id);
        simulation.run_for_s(3);
        simulation.execute_action(2, ServerAction::Kill);
        // The room gets a second replica in one zone.
        simulation.run_for_s(25);
        for server in (0..4).filter(|server| *server != reached_server) {
            block_remotes(&mut simulation, server, &[SOME_CLIENTS]);
        }
        simulation.run_for_s(3);
        simulation.start_server(2, DiskState::Intact);
        assert!(simulation.poll_readiness(2, 30), "{}", simulation.get_readiness_message(2));
        simulation.run_for_s(5);
        assert_all_seats_play(&simulation);
    }
}

#[test]
fn a_follower_keeps_a_leader_whose_other_link_is_good() {
    let mut simulation = start_cluster(3, 1, &ROOM_CLASS.replace("tick_hz = 10", "tick_hz = 60"));
    prefer_server(&mut simulation, 3, 0);
    simulation.run_for_s(3);
    let (remotes, effect) = (RemoteSet::Servers(vec![1]), PacketEffect::Drop { probability: 0.45 });
    let loss = Impairment::Network { remotes, direction: FaultDirection::Outbound, effect };
    simulation.execute_action(0, ServerAction::SetImpairments(Impairments(vec![loss])));
    simulation.run_for_s(2);
    let is_leaderless = |_: &u32| {
        simulation.run_until(simulation.now_us + 3000);
        simulation.servers[1].threads[0].node.get_rooms().all(|(_, room)| room.get_replica().get_leader().is_none())
    };
    let count = (0..1000).filter(is_leaderless).count();
    assert!(count <= 30, "the follower had no leader to relay to in {count} of 1000 samples");
}

#[test]
fn a_server_that_restarts_with_the_client_address_of_another_has_no_replica_after_30_s() {
    for disk in [DiskState::Intact, DiskState::Empty] {
        let mut simulation = start_cluster(4, 4, ROOM_CLASS);
        simulation.run_for_s(8);
        let has_replica = |simulation: &Simulation| simulation.servers[1].threads[0].node.get_rooms().next().is_some();
        assert!(has_replica(&simulation));
        simulation.execute_action(1, ServerAction::Kill);
        simulation.servers[1].advertised_server = Some(2);
        simulation.start_server(1, disk);
        simulation.run_for_s(30);
        assert!(!has_replica(&simulation), "disk = {disk:?}");
        assert_eq!(simulation.sum_metric(|metrics| metrics.under_replicated_room_count), 0, "disk = {disk:?}");
    }
}

#[test]
fn a_new_leader_does_not_restart_the_wait_for_the_zone_of_a_voter_without_a_link() {
    let mut simulation = start_cluster(4, 8, ROOM_CLASS);
    simulation.run_for_s(3);
    // Servers 1 and 2 are the only ones of their zones.
    simulation.cut_links(1, &[2]);
    simulation.run_for_s(12);
    simulation.execute_action(1, ServerAction::Pause { freeze_monotonic_clock: false });
    simulation.run_until(simulation.now_us + 300_000);
    simulation.execute_action(1, ServerAction::Resume);
    simulation.run_for_s(11);
    // New rooms still get one replica in each zone, and move within 2 s.
    let room_ids = Vec::from_iter(simulation.servers[2].threads[0].node.get_rooms().map(|(room_id, _)| room_id));
    assert!(!room_ids.is_empty());
    simulation.run_for_s(2);
    let rooms = simulation.servers[2].threads[0].node.get_rooms().filter(|(room_id, _)| room_ids.contains(room_id));
    let members = rooms.flat_map(|(_, room)| room.get_replica().get_members());
    assert_eq!(
        members.filter(|member| member.id.node_id.server_id == ServerId(1)).count(),
        0,
        "rooms have not moved 25 s after the loss of their link"
    );
}

#[test]
fn a_follower_that_misses_only_the_players_of_one_other_machine_does_not_report_its_address() {
    let mut simulation = start_configured_cluster(3, 1, ROOM_CLASS, |scenario, settings| {
        (scenario.simulated_machines.colocated_players, settings.has_colocated_players) = (true, true);
    });
    simulation.run_for_s(4);
    let is_follower = |server: &usize| simulation.servers[*server].threads[0].node.get_metrics().led_room_count == 0;
    let follower = (0..3).find(is_follower).unwrap();
    block_remotes(&mut simulation, follower, &[RemoteSet::Clients { fraction: 1.0, salt: 0 }]);
    let is_reported = |simulation: &mut Simulation| {
        simulation.sum_metric(|metrics| usize::from(metrics.client_address_state != ClientAddressState::Usable)) > 0
    };
    assert!(!simulation.poll_until(15, is_reported));
    assert_all_seats_play(&simulation);
}

//! A zone is not ready while rooms have two replicas in another, whose wipe would lose them.

use std::collections::BTreeSet;
use std::sync::Arc;

use framelog_scenario::{DiskState, Impairment, Impairments, ServerAction};

use super::readiness::start_long_matches;
use super::{SMALL_ROOM, start_cluster};
use crate::server::ServerSettings;
use crate::simulation::Simulation;

fn count_doubled_replicas(simulation: &Simulation) -> usize {
    let threads = simulation.servers.iter().flat_map(|server| &server.threads);
    let rooms = threads.flat_map(|thread| thread.node.get_rooms());
    let zones = rooms.map(|(_, room)| BTreeSet::from_iter(room.get_replica().get_members().map(|voter| voter.zone)));
    zones.filter(|zones| zones.len() == 2).count()
}

#[test]
fn a_zone_that_kept_crashing_is_ready_only_once_no_room_lacks_it() {
    for (room_count, has_full_server) in [(8, false), (30, true)] {
        let mut simulation =
            start_cluster(4, room_count, &format!("{SMALL_ROOM}, match_length_s = 200, start_at_warmup = true"));
        if has_full_server {
            simulation.servers[4].settings = Arc::new(ServerSettings { room_capacity: 1, ..ServerSettings::new(4) });
            simulation.start_server(4, DiskState::Empty);
        }
        for downtime_s in [2, 2, 25] {
            simulation.run_for_s(4);
            simulation.execute_action(1, ServerAction::Kill);
            simulation.run_for_s(downtime_s);
            simulation.start_server(1, DiskState::Intact);
        }
        assert!(simulation.poll_readiness(1, 30), "{}", simulation.get_readiness_message(1));
        assert_eq!(count_doubled_replicas(&simulation), 0, "a zone that kept crashing is ready while rooms lack it");
    }
}

#[test]
fn a_returning_zone_is_not_ready_while_rooms_have_two_replicas_in_another() {
    let mut simulation = start_cluster(6, 600, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    simulation.run_for_s(3);
    [0, 3].into_iter().for_each(|server| simulation.execute_action(server, ServerAction::Kill));
    simulation.run_for_s(25);
    assert!(count_doubled_replicas(&simulation) >= 1000);
    [0, 3].into_iter().for_each(|server| simulation.start_server(server, DiskState::Empty));
    assert!([0, 3].into_iter().all(|server| simulation.poll_readiness(server, 30)));
    assert_eq!(count_doubled_replicas(&simulation), 0);
}

#[test]
fn a_zone_with_a_low_disk_is_ready_only_once_it_has_space_for_the_rooms_that_lack_it() {
    let mut simulation = start_long_matches(4, 8);
    simulation.fill_disk_to_reserve(1);
    simulation.kill_servers(&[1]);
    simulation.run_for_s(25);
    simulation.start_server(1, DiskState::Intact);
    assert!(!simulation.poll_readiness(1, 30), "a zone is ready while rooms lack it");
    assert_ne!(count_doubled_replicas(&simulation), 0);
    let message = simulation.get_readiness_message(1);
    assert!(message.contains("has two replicas in one zone") && message.contains("disk space"), "{message}");
    simulation.free_disk(1);
    assert!(simulation.poll_readiness(1, 30), "{}", simulation.get_readiness_message(1));
    assert_eq!(count_doubled_replicas(&simulation), 0);
}

#[test]
fn a_server_that_lacks_the_space_for_a_running_rooms_history_names_its_disk() {
    let mut simulation = start_cluster(3, 1, super::storage::LARGE_ROOM);
    simulation.run_for_s(3);
    simulation.fill_disk_to_reserve(1);
    simulation.kill_servers(&[1]);
    simulation.run_for_s(40);
    simulation.start_server(1, DiskState::Intact);
    assert!(!simulation.poll_readiness(1, 8));
    let message = simulation.get_readiness_message(1);
    assert!(message.contains("disk space"), "{message}");
}

#[test]
fn a_full_server_is_ready_and_the_next_one_of_its_zone_awaits_the_other_rooms() {
    let mut simulation = start_long_matches(4, 20);
    simulation.kill_servers(&[1]);
    simulation.run_for_s(25);
    simulation.servers[1].settings = Arc::new(ServerSettings { room_capacity: 1, ..ServerSettings::new(4) });
    simulation.start_server(1, DiskState::Empty);
    assert!(simulation.poll_readiness(1, 30), "{}", simulation.get_readiness_message(1));
    assert_ne!(count_doubled_replicas(&simulation), 0);
    simulation.start_server(4, DiskState::Empty);
    assert!([1, 4].into_iter().all(|server| simulation.poll_readiness(server, 30)));
    assert_eq!(count_doubled_replicas(&simulation), 0);
}

#[test]
fn rooms_move_back_to_a_zone_whose_only_server_is_slow() {
    let mut simulation = start_long_matches(4, 200);
    simulation.kill_servers(&[1]);
    simulation.run_for_s(25);
    let impairments = Impairments(vec![Impairment::SlowDisk { fsync_ms: 100.0.into() }]);
    simulation.execute_action(1, ServerAction::SetImpairments(impairments));
    simulation.start_server(1, DiskState::Empty);
    assert!(simulation.poll_readiness(1, 30), "{}", simulation.get_readiness_message(1));
    let has_doubled_room = simulation.poll_until(15, |simulation| count_doubled_replicas(simulation) > 0);
    assert!(!has_doubled_room, "a room lacks the slow zone");
}

#[test]
fn rooms_move_back_to_a_zone_although_their_servers_have_slow_disks() {
    for slow_servers in [&[0, 3][..], &[0, 1, 2, 3]] {
        let mut simulation = start_long_matches(4, 8);
        for &server in slow_servers {
            let impairments = Impairments(vec![Impairment::SlowDisk { fsync_ms: 60.0.into() }]);
            simulation.execute_action(server, ServerAction::SetImpairments(impairments));
        }
        simulation.kill_servers(&[2]);
        simulation.run_for_s(25);
        assert_ne!(count_doubled_replicas(&simulation), 0);
        simulation.start_server(2, DiskState::Intact);
        assert!(simulation.poll_readiness(2, 30), "{}", simulation.get_readiness_message(2));
        assert_eq!(count_doubled_replicas(&simulation), 0);
    }
}

#[test]
fn a_returning_zone_relieves_the_doubled_zone_and_not_a_slow_one() {
    let mut simulation = start_long_matches(4, 40);
    let impairments = Impairments(vec![Impairment::SlowDisk { fsync_ms: 60.0.into() }]);
    simulation.execute_action(1, ServerAction::SetImpairments(impairments));
    simulation.run_for_s(15);
    simulation.drain_server(2, 60);
    simulation.run_for_s(5);
    simulation.start_server(2, DiskState::Intact);
    assert!(simulation.poll_readiness(2, 30), "{}", simulation.get_readiness_message(2));
    assert_eq!(count_doubled_replicas(&simulation), 0);
}

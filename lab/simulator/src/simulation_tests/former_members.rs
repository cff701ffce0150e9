//! Three servers that get disks from before their room moved away.

use super::*;

fn has_replica(simulation: &Simulation, server: usize) -> bool {
    simulation.servers[server].threads.iter().any(|thread| thread.node.get_rooms().next().is_some())
}

fn has_leader(simulation: &Simulation, servers: &[usize]) -> bool {
    let mut threads = servers.iter().flat_map(|server| &simulation.servers[*server].threads);
    threads.any(|thread| thread.node.get_rooms().any(|(_, room)| room.get_replica().is_leader()))
}

/// Returns six servers, the three of their only room, and the others.
fn start_room_on_half_of_the_servers() -> (Simulation, Vec<usize>, Vec<usize>) {
    start_edited_room_on_half_of_the_servers(|_| {})
}

fn start_edited_room_on_half_of_the_servers(edit: impl FnOnce(&mut Scenario)) -> (Simulation, Vec<usize>, Vec<usize>) {
    let room_class = format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true");
    let mut simulation = start_edited_cluster(6, 1, &room_class, edit);
    simulation.run_for_s(8);
    let (room_servers, other_servers): (Vec<_>, _) = (0..6).partition(|server| has_replica(&simulation, *server));
    assert_eq!(room_servers.len(), 3);
    (simulation, room_servers, other_servers)
}

#[test]
fn former_members_with_old_disks_wait_for_the_rest_of_their_cluster() {
    let (mut simulation, former_servers, current_servers) = start_room_on_half_of_the_servers();
    for &server in &former_servers {
        simulation.execute_action(server, ServerAction::SnapshotDisk { snapshot_id: 0 });
    }
    for &server in &former_servers {
        simulation.execute_action(server, ServerAction::PowerOff);
        simulation.run_for_s(5);
    }
    for &server in &current_servers {
        assert!(has_replica(&simulation, server));
        simulation.execute_action(server, ServerAction::Pause { freeze_monotonic_clock: false });
    }
    lobbies::disconnect_clients(&mut simulation, 6);
    former_servers.iter().for_each(|server| simulation.start_server(*server, DiskState::Snapshot));
    let has_second_leader = |simulation: &mut Simulation| has_leader(simulation, &former_servers);
    assert!(!simulation.poll_until(30, has_second_leader), "the former members run a second history");

    current_servers.iter().for_each(|server| simulation.execute_action(*server, ServerAction::Resume));
    assert!(
        simulation.poll_until(10, |simulation| !former_servers.iter().any(|server| has_replica(simulation, *server)))
    );
}

#[test]
fn only_servers_that_have_kept_their_markers_recover_a_room_without_the_rest_of_its_cluster() {
    for (action, expected_count) in [(ServerAction::Kill, 1), (ServerAction::PowerOff, 0)] {
        let (mut simulation, room_servers, other_servers) = start_room_on_half_of_the_servers();
        (0..6).for_each(|server| simulation.execute_action(server, action.clone()));
        room_servers.iter().for_each(|server| simulation.start_server(*server, DiskState::Intact));
        simulation.run_for_s(if expected_count == 1 { 1 } else { 25 });
        assert_eq!(simulation.sum_metric(|metrics| metrics.led_room_count), expected_count, "{action:?}");
        other_servers.iter().for_each(|server| simulation.start_server(*server, DiskState::Intact));
        assert!(simulation.poll_until(6, |simulation| has_leader(simulation, &room_servers)), "{action:?}");
    }
}

/// Drains the room's servers while its player is offline, and restores their disks. Only they and the player then run.
fn assert_former_members_wait_beside_player(edit: impl FnOnce(&mut Scenario)) {
    let (mut simulation, former_servers, current_servers) = start_edited_room_on_half_of_the_servers(edit);
    lobbies::disconnect_clients(&mut simulation, 6);
    simulation.run_for_s(1);
    for &server in &former_servers {
        simulation.execute_action(server, ServerAction::SnapshotDisk { snapshot_id: 0 });
    }
    for &server in &former_servers {
        simulation.execute_action(server, ServerAction::Terminate);
        assert!(simulation.poll_until(5, |simulation| !has_replica(simulation, server)));
        simulation.execute_action(server, ServerAction::PowerOff);
    }
    for &server in &current_servers {
        assert!(has_replica(&simulation, server));
        simulation.execute_action(server, ServerAction::Pause { freeze_monotonic_clock: false });
    }
    for &server in &former_servers {
        simulation.execute_action(server, ServerAction::SetImpairments(Default::default()));
        simulation.start_server(server, DiskState::Snapshot);
    }
    let has_second_leader = |simulation: &mut Simulation| has_leader(simulation, &former_servers);
    assert!(!simulation.poll_until(30, has_second_leader), "the former members run a second history");
}

#[test]
fn former_members_wait_for_their_cluster_although_they_hear_a_relaunched_app() {
    // With snapshots, a relaunched app has no checkpoint.
    for snapshot_bytes in [None, Some(100)] {
        assert_former_members_wait_beside_player(|scenario| {
            (scenario.rooms.probe_fraction, scenario.rooms.snapshot_bytes) = (0.0, snapshot_bytes);
            let behavior = "kind = 'app_restart'\nfraction = 1\ninterval_s = 3\nabsence_s = 0.1\nack_rewind_frames = 0";
            scenario.behaviors = vec![toml::from_str(behavior).unwrap()];
        });
    }
}

/// Outside the fault model: three disks are damaged.
#[test]
fn former_members_wait_for_their_cluster_although_their_last_session_confirms_them() {
    assert_former_members_wait_beside_player(|_| {});
}

//! Three servers that get disks from before their room moved away.

use super::*;

#[test]
fn former_members_with_old_disks_wait_for_the_rest_of_their_cluster() {
    let mut simulation = start_cluster(6, 1, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    simulation.run_for_s(8);
    let has_replica = |simulation: &Simulation, server: usize| {
        simulation.servers[server].threads.iter().any(|thread| thread.node.get_rooms().next().is_some())
    };
    let (former_servers, current_servers): (Vec<_>, Vec<_>) =
        (0..6).partition(|server| has_replica(&simulation, *server));
    assert_eq!(former_servers.len(), 3);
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
    let has_second_leader = |simulation: &mut Simulation| {
        let mut threads = former_servers.iter().flat_map(|server| &simulation.servers[*server].threads);
        threads.any(|thread| thread.node.get_rooms().any(|(_, room)| room.get_replica().is_leader()))
    };
    assert!(!simulation.poll_until(30, has_second_leader), "the former members run a second history");

    current_servers.iter().for_each(|server| simulation.execute_action(*server, ServerAction::Resume));
    assert!(
        simulation.poll_until(10, |simulation| !former_servers.iter().any(|server| has_replica(simulation, *server)))
    );
}

//! Readiness and drains end by evidence and not by a timeout, and name what they wait for.

use framelog_scenario::{DiskState, FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, ServerAction};

use super::{SMALL_ROOM, start_cluster, start_configured_cluster};
use crate::simulation::Simulation;

pub(super) fn start_long_matches(server_count: usize, room_count: usize) -> Simulation {
    let room_class = format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true");
    let mut simulation = start_cluster(server_count, room_count, &room_class);
    simulation.run_for_s(3);
    simulation
}

impl Simulation {
    pub(super) fn get_readiness_message(&self, server: usize) -> String {
        self.servers[server].threads[0].node.check_readiness().unwrap_err().to_string()
    }

    pub(super) fn cut_links(&mut self, server: usize, remote_servers: &[usize]) {
        let remotes = RemoteSet::Servers(remote_servers.to_vec());
        let (direction, effect) = (FaultDirection::Both, PacketEffect::Drop { probability: 1.0 });
        let impairments = Impairments(vec![Impairment::Network { remotes, direction, effect }]);
        self.execute_action(server, ServerAction::SetImpairments(impairments));
    }

    pub(super) fn kill_servers(&mut self, servers: &[usize]) {
        servers.iter().for_each(|server| self.execute_action(*server, ServerAction::Kill));
    }
}

#[test]
fn an_empty_disk_is_not_ready_while_a_paused_room_waits_for_another_server() {
    // The registry keeps its majority.
    let mut simulation = start_long_matches(5, 12);
    simulation.kill_servers(&[1, 2]);
    simulation.start_server(1, DiskState::Empty);
    assert!(!simulation.poll_readiness(1, 70), "the server is ready while rooms lack its copy");
    let message = simulation.get_readiness_message(1);
    assert!(message.contains("has no leader, and waits for node"), "{message}");
    simulation.start_server(2, DiskState::Intact);
    assert!(simulation.poll_readiness(1, 30), "{}", simulation.get_readiness_message(1));
}

#[test]
fn an_empty_disk_is_not_ready_beside_one_other_server_although_the_registry_has_a_leader() {
    let room_class = format!("{SMALL_ROOM}, match_length_s = 2, start_at_warmup = true");
    let mut simulation = super::start_edited_cluster(3, 4, &room_class, |scenario| {
        scenario.rooms.load_curve = vec![(0.0, 1.0), (0.001, 0.0)]
    });
    simulation.run_for_s(10);
    simulation.kill_servers(&[2]);
    // The registry then has two voters.
    simulation.run_for_s(65);
    simulation.kill_servers(&[1]);
    simulation.start_server(1, DiskState::Empty);
    assert!(!simulation.poll_readiness(1, 10), "the next step of a deploy would leave one copy");
    let message = simulation.get_readiness_message(1);
    assert!(message.contains("third running server"), "{message}");
}

#[test]
fn all_servers_of_a_full_stop_exit_once_a_dead_one_is_lost() {
    let mut simulation = start_long_matches(4, 4);
    simulation.kill_servers(&[3]);
    simulation.run_for_s(36);
    (0..3).for_each(|server| simulation.execute_action(server, ServerAction::Terminate));
    let has_exited = |simulation: &mut Simulation| {
        (0..3)
            .all(|server| simulation.get_first_exit(server).is_some() || simulation.servers[server].threads.is_empty())
    };
    assert!(simulation.poll_until(70, has_exited));
}

#[test]
fn a_server_without_one_of_its_links_becomes_ready() {
    let mut simulation = start_long_matches(9, 1);
    let has_no_room = |server: &usize| simulation.servers[*server].threads[0].node.get_rooms().next().is_none();
    let servers = Vec::from_iter((0..9).filter(has_no_room));
    simulation.cut_links(servers[0], &[servers[1]]);
    simulation.kill_servers(&servers[..1]);
    simulation.start_server(servers[0], DiskState::Intact);
    assert!(simulation.poll_readiness(servers[0], 30), "{}", simulation.get_readiness_message(servers[0]));
}

#[test]
fn a_server_that_starts_beside_a_running_minority_is_not_ready() {
    for (server_count, minority_count, disk) in [(6, 2, DiskState::Intact), (7, 3, DiskState::Empty)] {
        let mut simulation = start_long_matches(server_count, 1);
        let has_no_room = |server: &usize| simulation.servers[*server].threads[0].node.get_rooms().next().is_none();
        let minority = Vec::from_iter((0..server_count).filter(has_no_room).take(minority_count));
        let majority = Vec::from_iter((0..server_count).filter(|server| !minority.contains(server)));
        minority.iter().for_each(|server| simulation.cut_links(*server, &majority));
        simulation.run_for_s(15);
        simulation.kill_servers(&minority[..1]);
        simulation.start_server(minority[0], disk);
        assert!(!simulation.poll_readiness(minority[0], 70), "a server is ready behind a partition");
        let message = simulation.get_readiness_message(minority[0]);
        // Three of seven servers can have most of the five voters.
        let causes = ["the registry has no leader", "most servers have failed or are cut off"];
        assert!(causes.iter().any(|cause| message.contains(cause)), "{message}");
        minority.iter().for_each(|server| simulation.cut_links(*server, &[]));
        assert!(simulation.poll_readiness(minority[0], 20), "{}", simulation.get_readiness_message(minority[0]));
    }
}

#[test]
fn a_server_that_was_never_ready_drains_while_rooms_are_created() {
    let mut simulation = start_cluster(3, 300, &format!("{SMALL_ROOM}, match_length_s = 6"));
    simulation.run_for_s(9);
    simulation.kill_servers(&[0]);
    simulation.start_server(0, DiskState::Intact);
    assert!(simulation.poll_until(5, |simulation| simulation.servers[0].threads[0].node.get_cluster().is_ready()));
    assert!(!simulation.servers[0].is_ready());
    simulation.drain_server(0, 8);
}

#[test]
fn a_returning_server_discards_the_replicas_of_rooms_that_are_archived() {
    let mut simulation = start_cluster(5, 10, &format!("{SMALL_ROOM}, match_length_s = 10, start_at_warmup = true"));
    simulation.run_for_s(3);
    let room_ids = Vec::from_iter(simulation.servers[4].threads[0].node.get_rooms().map(|(room_id, _)| room_id));
    assert!(!room_ids.is_empty());
    simulation.kill_servers(&[4]);
    simulation.run_for_s(15);
    for server in 0..4 {
        simulation.kill_servers(&[server]);
        simulation.start_server(server, DiskState::Empty);
        assert!(simulation.poll_readiness(server, 30), "{}", simulation.get_readiness_message(server));
    }
    simulation.start_server(4, DiskState::Intact);
    simulation.run_for_s(10);
    let node = &simulation.servers[4].threads[0].node;
    assert!(room_ids.iter().all(|room_id| node.get_room(*room_id).is_none()), "a finished room is paused");
    simulation.drain_server(4, 30);
}

/// Removes one of four servers just after the rooms have ended, and deploys the others with empty disks. Server 1 gets
/// only the start of some logs from server 2, which has no majority for them. If `are_logs_flushed`, they are
/// in history files by then, and their tails arrive whole.
fn check_deploy_after_scale_in(has_record_expired: bool, are_logs_flushed: bool) {
    let has_met_case = |seed| run_deploy_after_scale_in(seed, has_record_expired, are_logs_flushed);
    assert!((1..=64).any(has_met_case), "no seed has left server 1 with a partial log");
}

/// Returns false, without the remaining checks, if server 1 has not got the expected partial log. That is a race.
fn run_deploy_after_scale_in(seed: u64, has_record_expired: bool, are_logs_flushed: bool) -> bool {
    let room_class = "players = 2, tick_hz = 60, input_bytes = 64, input_changes_per_s = 60, match_length_s = 10, \
                      start_at_warmup = true";
    let mut simulation = start_configured_cluster(4, 12, room_class, |scenario, settings| {
        scenario.seed = seed;
        settings.replay_retention_s = if has_record_expired { 60 } else { 3600 };
        if !are_logs_flushed {
            settings.flush_threshold_bytes = usize::MAX;
        }
    });
    simulation.run_for_s(19);
    simulation.drain_server(3, 60);
    // The simulator restarts a server after its exit.
    simulation.cut_links(3, &[0, 1, 2, 3]);
    simulation.run_for_s(21);
    let count_paused_rooms = |simulation: &Simulation| -> usize {
        simulation.servers[..3].iter().map(|server| server.threads[0].node.get_metrics().paused_room_count).sum()
    };
    simulation.run_until(simulation.now_us + (seed - 1) * 37_000);
    for server in 0..3 {
        if server == 2 {
            simulation.run_for_s(1);
            if !are_logs_flushed && simulation.servers[1].threads[0].node.get_metrics().paused_room_count == 0 {
                return false;
            }
        }
        if has_record_expired && server == 2 {
            // The ended replicas then outlive the records of the other servers.
            simulation.kill_servers(&[2]);
            simulation.start_server(2, DiskState::Intact);
            simulation.run_for_s(45);
        }
        simulation.drain_server(server, 60);
        simulation.start_server(server, DiskState::Empty);
        assert!(simulation.poll_readiness(server, 30), "{}", simulation.get_readiness_message(server));
    }
    simulation.run_for_s(10);
    assert_eq!(count_paused_rooms(&simulation), 0, "an ended room is paused");
    true
}

#[test]
fn a_deploy_after_a_scale_in_leaves_no_partial_replica_of_an_archived_room() {
    check_deploy_after_scale_in(false, false);
    check_deploy_after_scale_in(false, true);
}

#[test]
fn a_deploy_after_a_scale_in_leaves_no_partial_replica_of_an_expired_room() {
    check_deploy_after_scale_in(true, false);
    check_deploy_after_scale_in(true, true);
}

#[test]
fn a_drain_of_all_servers_at_one_instant_fails_on_each() {
    let mut simulation = start_cluster(3, 4, &format!("{SMALL_ROOM}, match_length_s = 2"));
    simulation.run_for_s(8);
    (0..3).for_each(|server| simulation.execute_action(server, ServerAction::Terminate));
    simulation.run_for_s(40);
    for server in 0..3 {
        let exit = simulation.get_first_exit(server).expect("the server has exited");
        assert!(exit.contains("the drain is incomplete") && exit.contains("results and replays"), "{exit}");
    }
}

#[test]
fn the_last_replica_of_an_ended_room_ends_its_reconnect_windows_after_the_others_have_drained() {
    let mut simulation = start_cluster(5, 1, &format!("{SMALL_ROOM}, match_length_s = 4, start_at_warmup = true"));
    simulation.run_for_s(3);
    let threads = simulation.servers.iter().flat_map(|server| &server.threads);
    let room_id = threads.flat_map(|thread| thread.node.get_rooms()).next().unwrap().0;
    let has_replica = |server: &usize| simulation.servers[*server].threads[0].node.get_room(room_id).is_some();
    let servers = Vec::from_iter((0..5).filter(has_replica));
    let remotes = RemoteSet::Clients { fraction: 1.0, salt: 0 };
    let (direction, effect) = (FaultDirection::Both, PacketEffect::Drop { probability: 1.0 });
    let impairments = Impairments(vec![Impairment::Network { remotes, direction, effect }]);
    (0..5).for_each(|server| simulation.execute_action(server, ServerAction::SetImpairments(impairments.clone())));
    simulation.run_for_s(5);
    for &server in &servers[1..] {
        simulation.drain_server(server, 40);
        // The simulator restarts a server after its exit.
        simulation.cut_links(server, &[0, 1, 2, 3, 4]);
    }
    // A replica stays for as long as it refuses no late player.
    let is_retired =
        |simulation: &mut Simulation| simulation.servers[servers[0]].threads[0].node.get_room(room_id).is_none();
    assert!(simulation.poll_until(65, is_retired), "the replica awaits reports of servers that have drained");
}

//! Rooms that no recovery can continue.

use std::collections::BTreeSet;
use std::path::Path;

use framelog_fs::FileSystem;
use framelog_protocol::RoomId;
use framelog_replication::LossCause;
use framelog_scenario::{DiskState, FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, ServerAction};

use super::storage::LARGE_ROOM;
use super::{SMALL_ROOM, start_cluster, start_edited_cluster};
use crate::disk::HISTORY_DIRECTORY;
use crate::simulation::Simulation;

impl Simulation {
    fn list_lost_rooms(&self, server: usize, cause: LossCause) -> Vec<RoomId> {
        let rooms = self.servers[server].threads[0].node.get_rooms();
        let lost_rooms = rooms.filter(|(_, room)| {
            room.get_ended_us().is_none()
                && room.get_replica().get_loss().is_some_and(|loss| loss.cause == cause && loss.commit_length > 0)
        });
        lost_rooms.map(|(room_id, _)| room_id).collect()
    }

    fn has_partial_replays(&mut self, server: usize, room_ids: &[RoomId]) -> bool {
        let cluster = self.servers[server].threads[0].node.get_cluster();
        room_ids.iter().all(|room_id| cluster.find_kept_length(*room_id) > Some(0))
    }

    fn count_lost_rooms(&self) -> usize {
        self.sum_metric(|metrics| metrics.cluster.lost_room_total as usize)
    }

    /// Kills servers 0 and 1, and restarts them with empty disks.
    fn wipe_two_servers(&mut self) {
        self.kill_servers(&[0, 1]);
        (0..2).for_each(|server| self.start_server(server, DiskState::Empty));
    }
}

#[test]
fn a_single_log_recovers_without_a_client_beside_an_undated_server_that_has_deleted_tombstones() {
    let room_class = format!("{SMALL_ROOM}, match_length_s = 4");
    let mut simulation = start_edited_cluster(3, 2, &room_class, |scenario| scenario.duration_s = 3000.0);
    // Server 2 deletes tombstones, and the creator of the next rooms has not heard its clock.
    simulation.run_for_s(1900);
    simulation.kill_servers(&[2]);
    simulation.run_for_s(30);
    simulation.kill_servers(&[0, 1]);
    (0..2).for_each(|server| simulation.start_server(server, DiskState::Intact));
    assert!(simulation.poll_until(60, |simulation| {
        simulation.sum_metric(|metrics| metrics.cluster.created_room_total as usize) >= 4
    }));
    simulation.run_for_s(2);
    let (remotes, effect) = (RemoteSet::Clients { fraction: 1.0, salt: 0 }, PacketEffect::Drop { probability: 1.0 });
    let impairments = Impairments(vec![Impairment::Network { remotes, direction: FaultDirection::Inbound, effect }]);
    // The other servers would forward a hello.
    (0..3).for_each(|server| simulation.execute_action(server, ServerAction::SetImpairments(impairments.clone())));
    simulation.kill_servers(&[0, 1]);
    for (server, state) in [DiskState::Intact, DiskState::Empty, DiskState::Intact].into_iter().enumerate() {
        simulation.start_server(server, state);
    }
    simulation.run_for_s(3);
    let rooms = Vec::from_iter(simulation.servers[0].threads[0].node.get_rooms().map(|(_, room)| room.get_replica()));
    assert!(rooms.iter().any(|replica| replica.get_last_recovery().is_some()));
    assert!(rooms.iter().all(|replica| replica.get_leader().is_some()));
    assert!((0..3).all(|server| simulation.poll_readiness(server, 10)));
    assert_eq!(simulation.count_lost_rooms(), 0);
    simulation.drain_server(0, 10);
}

#[test]
fn no_room_is_lost_while_a_member_is_silent() {
    let mut simulation = start_cluster(3, 4, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    simulation.run_for_s(4);
    simulation.wipe_two_servers();
    simulation.kill_servers(&[1]);
    simulation.run_for_s(40);
    assert_eq!(simulation.count_lost_rooms(), 0);
    simulation.start_server(1, DiskState::Empty);
    assert!(simulation.poll_until(5, |simulation| simulation.count_lost_rooms() == 4));
}

/// The clients' own timeout for a pause is 60 s.
#[test]
fn matches_that_lose_two_disks_in_a_large_cluster_end_for_their_players_and_the_others_go_on() {
    let (server_count, room_class) = (30, format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    let mut simulation = start_cluster(server_count, 60, &room_class);
    simulation.run_for_s(4);
    let list_held_rooms = |server: usize| {
        BTreeSet::from_iter(simulation.servers[server].threads[0].node.get_rooms().map(|(room_id, _)| room_id))
    };
    let list_played_rooms = |simulation: &Simulation| {
        let sessions = simulation.shards.iter().flat_map(|shard| shard.population.get_sessions());
        BTreeSet::from_iter(sessions.map(|session| session.get_room_id()))
    };
    let shared_rooms = (1..server_count).map(|server| (server, &list_held_rooms(0) & &list_held_rooms(server)));
    let (second_server, lost_ids) = shared_rooms.max_by_key(|(_, room_ids)| room_ids.len()).unwrap();
    let played_ids = list_played_rooms(&simulation);
    assert!(!lost_ids.is_empty() && lost_ids.is_subset(&played_ids));
    simulation.kill_servers(&[0, second_server]);
    simulation.run_for_s(2);
    [0, second_server].into_iter().for_each(|server| simulation.start_server(server, DiskState::Empty));
    simulation.run_for_s(10);
    assert_eq!(&played_ids - &list_played_rooms(&simulation), lost_ids);
    assert_eq!(simulation.count_lost_rooms(), lost_ids.len());
    assert!([0, second_server].into_iter().all(|server| simulation.poll_readiness(server, 10)));
}

#[test]
fn a_scale_in_hands_over_the_partial_replay_of_a_room_with_history_files() {
    let room_class = "players = 8, tick_hz = 120, input_bytes = 128, input_changes_per_s = 600, match_length_s = 100, \
                      start_at_warmup = true";
    let mut simulation = start_cluster(3, 1, room_class);
    simulation.run_for_s(10);
    let has_history_files = |simulation: &Simulation| {
        simulation.servers[2].threads[0]
            .node
            .get_rooms()
            .any(|(_, room)| room.get_replica().get_log().get_tail_start() > 0)
    };
    assert!(has_history_files(&simulation));
    simulation.wipe_two_servers();
    simulation.start_server(3, DiskState::Empty);
    simulation.run_for_s(2);
    let room_ids = simulation.list_lost_rooms(2, LossCause::DamagedDisks);
    assert_eq!(room_ids.len(), 1);
    simulation.drain_server(2, 30);
    let copy_count = [0, 1, 3].into_iter().filter(|server| simulation.has_partial_replays(*server, &room_ids)).count();
    assert!(copy_count >= 2, "{copy_count}");
}

#[test]
fn a_lost_match_with_unreadable_history_files_blocks_no_drain() {
    // A restart finds the damage before the partial replay is begun, and otherwise its write does.
    for is_restarted in [false, true] {
        let mut simulation = start_cluster(3, 1, LARGE_ROOM);
        simulation.run_for_s(10);
        let disk = simulation.get_disk(2).clone();
        let names = simulation.list_files(2, HISTORY_DIRECTORY);
        assert!(!names.is_empty());
        simulation.wipe_two_servers();
        names.iter().for_each(|name| disk.remove_file(&Path::new(HISTORY_DIRECTORY).join(name)).unwrap());
        if is_restarted {
            simulation.restart_server(2, DiskState::Intact);
        }
        simulation.start_server(3, DiskState::Empty);
        simulation.run_for_s(2);
        simulation.drain_server(2, 30);
    }
}

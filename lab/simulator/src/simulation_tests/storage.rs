//! Low disks, long outages and restarts, after which no log or history file may be missing or left over.

use std::path::Path;
use std::sync::Arc;

use framelog_cluster::ApiRequest;
use framelog_fs::{FileSystem, MemoryFileSystem};
use framelog_protocol::RoomId;
use framelog_replication::Replica;
use framelog_scenario::{DiskState, FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, ServerAction};

use super::{SMALL_ROOM, start_cluster, start_cluster_with_retention};
use crate::disk::{HISTORY_DIRECTORY, WAL_DIRECTORY};
use crate::simulation::Simulation;

/// Its log grows by 123 KB a second.
pub(super) const LARGE_ROOM: &str = "players = 8, tick_hz = 120, input_bytes = 128, input_changes_per_s = 600, \
                          match_length_s = 100, start_at_warmup = true";
const FILLER_PATH: &str = "/filler";
const FILLER_BYTES: usize = 100 << 20;

impl Simulation {
    pub(super) fn get_disk(&self, server: usize) -> &MemoryFileSystem {
        &self.servers[server].threads[0].file_system
    }

    /// Leaves 9% of the disk available, so that the server writes only its WAL.
    pub(super) fn fill_disk_to_reserve(&self, server: usize) {
        let disk = self.get_disk(server);
        disk.create_file(Path::new(FILLER_PATH)).unwrap().append(&vec![0; FILLER_BYTES]).unwrap();
        disk.set_capacity_bytes(disk.get_used_bytes() * 100 / 91);
    }

    /// Leaves 4% of the disk available, which is too little for the tail of a removed replica.
    fn fill_half_of_reserve(&self, server: usize) {
        self.fill_disk_to_reserve(server);
        self.get_disk(server).set_capacity_bytes(self.get_disk(server).get_used_bytes() * 100 / 96);
    }

    pub(super) fn free_disk(&self, server: usize) {
        self.get_disk(server).remove_file(Path::new(FILLER_PATH)).unwrap();
    }

    /// Cuts `server` off from the other servers for `duration_s`.
    fn partition_server(&mut self, server: usize, duration_s: u64) {
        let remotes = RemoteSet::Servers((0..self.servers.len()).collect());
        let (direction, effect) = (FaultDirection::Both, PacketEffect::Drop { probability: 1.0 });
        let impairments = Impairments(vec![Impairment::Network { remotes, direction, effect }]);
        self.execute_action(server, ServerAction::SetImpairments(impairments));
        self.run_for_s(duration_s);
        self.execute_action(server, ServerAction::SetImpairments(Impairments::default()));
    }

    pub(super) fn restart_server(&mut self, server: usize, state: DiskState) {
        self.execute_action(server, ServerAction::Kill);
        self.start_server(server, state);
    }

    fn find_replica(&self, server: usize) -> Option<&Replica> {
        Some(self.servers[server].threads.first()?.node.get_rooms().next()?.1.get_replica())
    }

    /// Returns the servers of the only room, its leader first.
    fn list_room_servers(&self) -> [usize; 3] {
        let mut servers = [0, 1, 2];
        servers.sort_by_key(|server| !self.find_replica(*server).unwrap().is_leader());
        servers
    }

    fn list_room_ids(&self, server: usize) -> Vec<RoomId> {
        self.servers[server].threads[0].node.get_rooms().map(|(room_id, _)| room_id).collect()
    }

    pub(super) fn list_files(&self, server: usize, directory: &str) -> Vec<String> {
        self.get_disk(server).list_directory(Path::new(directory)).unwrap()
    }

    /// Returns the size of the largest history file.
    fn get_history_bytes(&self, server: usize) -> u64 {
        let files = self.get_disk(server).list_files().into_iter();
        files.filter(|(path, _)| path.starts_with(HISTORY_DIRECTORY)).map(|(_, length)| length).max().unwrap_or(0)
    }

    fn count_stored_records(&mut self, server: usize, room_ids: &[RoomId]) -> usize {
        let cluster = self.servers[server].threads[0].node.get_cluster();
        room_ids.iter().filter(|room_id| cluster.has_result(**room_id) && !cluster.needs_entries(**room_id)).count()
    }
}

#[test]
fn followers_that_cannot_store_a_prefix_do_not_both_discard_their_tails() {
    let mut simulation = start_cluster(3, 1, LARGE_ROOM);
    simulation.run_for_s(4);
    let [leader, followers @ ..] = simulation.list_room_servers();
    followers.iter().for_each(|server| simulation.fill_disk_to_reserve(*server));
    for server in followers {
        simulation.run_for_s(3);
        simulation.partition_server(server, 25);
    }
    simulation.run_for_s(4);
    simulation.restart_server(leader, DiskState::Empty);
    followers.iter().for_each(|server| simulation.free_disk(*server));
    let has_prefixes = |simulation: &mut Simulation| {
        (0..3).all(|server| simulation.find_replica(server).is_some_and(Replica::has_prefix))
    };
    assert!(simulation.poll_until(15, has_prefixes), "one empty disk has lost confirmed entries");
}

#[test]
fn ended_rooms_keep_their_logs_until_their_records_are_stored() {
    let mut simulation = start_cluster(3, 8, &format!("{SMALL_ROOM}, match_length_s = 6, start_at_warmup = true"));
    simulation.run_for_s(3);
    let room_ids = simulation.list_room_ids(2);
    (0..2).for_each(|server| simulation.fill_disk_to_reserve(server));
    simulation.run_for_s(80);
    assert_eq!(simulation.count_stored_records(2, &room_ids), room_ids.len());
    assert_eq!(simulation.list_room_ids(2), room_ids, "the only server with a record has discarded a log");
    simulation.restart_server(2, DiskState::Empty);
    (0..2).for_each(|server| simulation.free_disk(server));
    let has_all_records = |simulation: &mut Simulation| {
        (0..3).all(|server| simulation.count_stored_records(server, &room_ids) == room_ids.len())
    };
    assert!(simulation.poll_until(20, has_all_records), "one empty disk has lost a replay");
}

#[test]
fn the_tombstones_of_two_servers_do_not_remove_the_log_of_an_unstored_record() {
    let mut simulation = start_cluster(3, 8, &format!("{SMALL_ROOM}, match_length_s = 6, start_at_warmup = true"));
    simulation.run_for_s(3);
    let room_ids = simulation.list_room_ids(0);
    simulation.fill_disk_to_reserve(0);
    simulation.run_for_s(80);
    let count_logs = |simulation: &Simulation, server| {
        simulation.list_room_ids(server).iter().filter(|room_id| room_ids.contains(room_id)).count()
    };
    assert_eq!([0, 1, 2].map(|server| count_logs(&simulation, server)), [room_ids.len(), 0, 0]);
    simulation.free_disk(0);
    assert!(simulation.poll_until(5, |simulation| count_logs(simulation, 0) == 0));
    assert_eq!(simulation.count_stored_records(0, &room_ids), room_ids.len());
}

/// Returns a cluster with a retention of 60 s whose servers have restarted in turn about 40 s after its first rooms
/// ended, and those rooms. It returns about 50 s after their end.
fn restart_before_expiry() -> (Simulation, Vec<RoomId>) {
    let room_class = format!("{SMALL_ROOM}, match_length_s = 6, start_at_warmup = true");
    let mut simulation = start_cluster_with_retention(3, 4, &room_class, 60);
    simulation.run_for_s(3);
    let room_ids = simulation.list_room_ids(0);
    assert!(simulation.poll_until(20, |simulation| simulation.count_stored_records(0, &room_ids) == room_ids.len()));
    simulation.run_for_s(38);
    for server in 0..3 {
        simulation.restart_server(server, DiskState::Intact);
        simulation.run_for_s(4);
    }
    assert_eq!(simulation.count_stored_records(0, &room_ids), 4);
    (simulation, room_ids)
}

#[test]
fn an_empty_disk_does_not_archive_an_expired_room_again() {
    let (mut simulation, room_ids) = restart_before_expiry();
    simulation.run_for_s(14);
    assert!((0..3).all(|server| simulation.count_stored_records(server, &room_ids) == 0));
    simulation.restart_server(2, DiskState::Empty);
    let has_record =
        |simulation: &mut Simulation| (0..3).any(|server| simulation.count_stored_records(server, &room_ids) > 0);
    assert!(!simulation.poll_until(15, has_record), "an expired room has a record again");
}

#[test]
fn an_empty_disk_does_not_restart_the_retention_of_an_ended_replica() {
    let (mut simulation, room_ids) = restart_before_expiry();
    simulation.restart_server(2, DiskState::Empty);
    simulation.run_for_s(25);
    assert_eq!(simulation.count_stored_records(2, &room_ids), 0, "a record has outlived its retention");
}

#[test]
fn a_replica_that_learns_of_the_end_late_does_not_restart_the_retention() {
    for is_restarted in [false, true] {
        let room_class = format!("{SMALL_ROOM}, match_length_s = 12, start_at_warmup = true");
        let mut simulation = start_cluster_with_retention(3, 4, &room_class, 60);
        simulation.run_for_s(6);
        let room_ids = simulation.list_room_ids(2);
        simulation.partition_server(2, 50);
        if is_restarted {
            simulation.restart_server(2, DiskState::Intact);
        }
        simulation.run_for_s(5);
        assert!(!room_ids.is_empty());
        assert_eq!(simulation.count_stored_records(2, &room_ids), room_ids.len(), "is_restarted = {is_restarted}");
        simulation.run_for_s(25);
        assert_eq!(simulation.count_stored_records(2, &room_ids), 0, "is_restarted = {is_restarted}");
    }
}

/// Checks that server 2, which has just started, has replicas of `room_ids`, and none of them 10 s later.
fn assert_restored_replicas_are_discarded(simulation: &mut Simulation, room_ids: &[RoomId]) {
    simulation.run_for_s(1);
    let has_replica =
        |simulation: &Simulation| simulation.list_room_ids(2).iter().any(|room_id| room_ids.contains(room_id));
    assert!(has_replica(simulation));
    simulation.run_for_s(10);
    assert!(!has_replica(simulation), "an expired room is paused");
}

/// Server 2 returns after its rooms have ended and expired, and the other disks have been emptied.
#[test]
fn a_returning_server_discards_the_replicas_of_expired_rooms() {
    let room_class = format!("{SMALL_ROOM}, match_length_s = 30, start_at_warmup = true");
    let mut simulation = start_cluster_with_retention(3, 2, &room_class, 60);
    simulation.run_for_s(3);
    let room_ids = simulation.list_room_ids(2);
    // A drain of one of three servers leaves the same replicas, and the simulator would restart it after its exit.
    simulation.execute_action(2, ServerAction::Kill);
    simulation.start_server(3, DiskState::Empty);
    simulation.run_for_s(100);
    for server in [0, 1, 3] {
        simulation.restart_server(server, DiskState::Empty);
        assert!(simulation.poll_readiness(server, 30));
    }
    simulation.start_server(2, DiskState::Intact);
    assert_restored_replicas_are_discarded(&mut simulation, &room_ids);
}

#[test]
fn a_server_that_returns_in_a_rebuild_reports_no_expired_room_as_lost() {
    let room_class = format!("{SMALL_ROOM}, match_length_s = 30, start_at_warmup = true");
    let mut simulation = start_cluster_with_retention(3, 2, &room_class, 60);
    simulation.run_for_s(3);
    simulation.execute_action(2, ServerAction::Kill);
    simulation.start_server(3, DiskState::Empty);
    simulation.run_for_s(100);
    for server in [0, 1, 3] {
        simulation.restart_server(server, DiskState::Empty);
        assert!(simulation.poll_readiness(server, 30));
    }
    let request = ApiRequest::RecoverRegistry { lost_server_ids: Vec::new(), discards_logs: true };
    simulation.shards[0].send_backend_request(&simulation.network, simulation.now_us, 0, 1, request);
    simulation.run_for_s(10);
    simulation.start_server(2, DiskState::Intact);
    simulation.run_for_s(1);
    let room_ids = simulation.list_room_ids(2);
    simulation.run_for_s(39);
    let lost_room_count = simulation.sum_metric(|metrics| metrics.cluster.lost_room_total as usize);
    assert_eq!(lost_room_count, 0, "finished matches are reported as lost");
    assert!(!room_ids.is_empty() && simulation.list_room_ids(2).iter().all(|room_id| !room_ids.contains(room_id)));
}

#[test]
fn a_crashed_server_discards_the_replicas_that_the_running_members_have_deleted() {
    let mut simulation = start_cluster(3, 2, &format!("{SMALL_ROOM}, match_length_s = 30, start_at_warmup = true"));
    simulation.run_for_s(3);
    let room_ids = simulation.list_room_ids(2);
    simulation.execute_action(2, ServerAction::Kill);
    // The tombstones last for 30 minutes, and the records for an hour.
    simulation.run_for_s(3700);
    simulation.start_server(2, DiskState::Intact);
    assert_restored_replicas_are_discarded(&mut simulation, &room_ids);
}

#[test]
fn a_full_stop_shorter_than_the_retention_discards_no_log_beside_two_empty_disks() {
    check_log_survives_full_stop(50, 2);
}

#[test]
fn a_full_stop_longer_than_the_retention_discards_no_log_beside_one_empty_disk() {
    check_log_survives_full_stop(100, 1);
}

#[test]
fn a_full_stop_longer_than_the_retention_discards_no_log_beside_two_empty_disks() {
    check_log_survives_full_stop(100, 2);
}

/// Stops all servers of a match that has outlasted their retention of 60 s, for `downtime_s`.
fn check_log_survives_full_stop(downtime_s: u64, empty_disk_count: usize) {
    let mut simulation = start_cluster(3, 1, &format!("{SMALL_ROOM}, match_length_s = 200, start_at_warmup = true"));
    for server in 0..3 {
        simulation.run_for_s(3);
        Arc::make_mut(&mut simulation.servers[server].settings).replay_retention_s = 60;
        simulation.restart_server(server, DiskState::Intact);
    }
    simulation.run_for_s(70);
    let room_id = simulation.list_room_ids(2)[0];
    (0..3).for_each(|server| simulation.execute_action(server, ServerAction::Kill));
    simulation.run_for_s(downtime_s);
    for server in 0..3 {
        simulation.start_server(server, if server < empty_disk_count { DiskState::Empty } else { DiskState::Intact });
    }
    simulation.run_for_s(15);
    assert!(simulation.list_room_ids(2).contains(&room_id));
}

/// Returns a cluster in which the followers of the only room have been down for 15.2 minutes, and the room's servers.
fn start_long_outage() -> (Simulation, [usize; 3]) {
    let mut simulation = start_cluster(3, 1, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    simulation.run_for_s(4);
    let servers = simulation.list_room_servers();
    servers[1..].iter().for_each(|server| simulation.execute_action(*server, ServerAction::Kill));
    simulation.run_for_s(912);
    (simulation, servers)
}

#[test]
fn a_room_is_archived_after_its_majority_was_down_for_15_minutes() {
    let (mut simulation, servers) = start_long_outage();
    servers[1..].iter().for_each(|server| simulation.start_server(*server, DiskState::Intact));
    simulation.run_for_s(1);
    let room_ids = simulation.list_room_ids(servers[1]);
    let is_archived =
        |simulation: &mut Simulation| (0..3).all(|server| simulation.count_stored_records(server, &room_ids) == 1);
    assert!(simulation.poll_until(70, is_archived), "the room has not recovered from three intact disks");
}

#[test]
fn the_log_of_a_lost_match_is_discarded_once_the_retention_has_passed_since_the_verdict() {
    let (mut simulation, servers) = start_long_outage();
    servers[1..].iter().for_each(|server| simulation.start_server(*server, DiskState::Empty));
    let is_given_up = |simulation: &mut Simulation| {
        simulation.sum_metric(|metrics| metrics.counters.abandoned_replica_total as usize) == 1
    };
    assert!(!simulation.poll_until(3595, is_given_up));
    assert!(simulation.poll_until(15, is_given_up));
}

#[test]
fn a_leader_without_the_prefix_hands_over_to_a_voter_that_has_it() {
    let mut simulation = start_cluster(3, 1, LARGE_ROOM);
    simulation.run_for_s(4);
    let [leader, ..] = simulation.list_room_servers();
    let successor = simulation.find_replica(leader).unwrap().get_successor().unwrap().id.node_id.server_id.0 as usize;
    simulation.fill_disk_to_reserve(successor);
    simulation.partition_server(successor, 25);
    simulation.run_for_s(4);
    assert!(!simulation.find_replica(successor).unwrap().has_prefix());
    simulation.execute_action(leader, ServerAction::Kill);
    let is_leading = |simulation: &mut Simulation| simulation.find_replica(successor).unwrap().is_leader();
    assert!(simulation.poll_until(1, is_leading));
    assert!(simulation.poll_until(3, |simulation| !is_leading(simulation)), "the leader cannot serve entry 0");
    assert!(!simulation.poll_until(5, is_leading));
}

#[test]
fn a_refused_flush_does_not_restart_the_verification_of_the_prefix() {
    let mut simulation = start_cluster(3, 1, LARGE_ROOM);
    simulation.run_for_s(20);
    let [_, follower, _] = simulation.list_room_servers();
    simulation.fill_disk_to_reserve(follower);
    simulation.run_for_s(3);
    // A flush that was in progress may have released WAL segments.
    let disk = simulation.get_disk(follower);
    disk.set_capacity_bytes(disk.get_used_bytes() * 100 / 91);
    // File jobs take 0.25 s each, so that the verification spans several flushes.
    simulation.restart_server(follower, DiskState::Intact);
    let node = &mut simulation.servers[follower].threads[0];
    node.file_job_latency_us = 250_000;
    let has_prefix = |simulation: &mut Simulation| simulation.find_replica(follower).is_some_and(Replica::has_prefix);
    assert!(simulation.poll_until(15, has_prefix), "the verification of intact files does not finish");
    assert!(simulation.sum_metric(|metrics| metrics.history_counters.error_total as usize) > 1);
}

#[test]
fn a_server_that_restarts_on_a_full_disk_deletes_its_expired_replays() {
    let mut simulation = start_cluster(3, 8, &format!("{SMALL_ROOM}, match_length_s = 2, start_at_warmup = true"));
    simulation.run_for_s(10);
    (0..3).for_each(|server| simulation.execute_action(server, ServerAction::Kill));
    let impairments = Impairments(vec![Impairment::DiskError { errno: 28 }]);
    simulation.execute_action(0, ServerAction::SetImpairments(impairments));
    simulation.start_server(0, DiskState::Intact);
    let has_packs =
        |simulation: &mut Simulation| simulation.list_files(0, "/replays").iter().any(|name| name.ends_with(".pack"));
    simulation.run_for_s(3500);
    assert!(has_packs(&mut simulation));
    simulation.run_for_s(200);
    assert!(!has_packs(&mut simulation), "the retention has ended, but the packs remain");
    assert_eq!(simulation.servers[0].threads[0].io.synced_sequence, 0);
}

#[test]
fn history_files_that_a_damaged_wal_named_are_deleted_once_they_are_not_needed() {
    let mut simulation = start_cluster(3, 1, LARGE_ROOM);
    simulation.run_for_s(8);
    let [_, follower, _] = simulation.list_room_servers();
    let (disk, old_names) = (simulation.get_disk(follower).clone(), simulation.list_files(follower, HISTORY_DIRECTORY));
    for name in simulation.list_files(follower, WAL_DIRECTORY) {
        disk.remove_file(&Path::new(WAL_DIRECTORY).join(name)).unwrap();
    }
    let unknown_name = format!("{}-0000000000000001.entries", RoomId(7));
    disk.create_file(&Path::new(HISTORY_DIRECTORY).join(&unknown_name)).unwrap();
    simulation.restart_server(follower, DiskState::Intact);
    simulation.servers[follower].threads[0].node.keep_unknown_history_files();
    simulation.run_for_s(5);
    let names = simulation.list_files(follower, HISTORY_DIRECTORY);
    assert!(!old_names.is_empty() && old_names.iter().all(|name| !names.contains(name)), "{names:?}");
    assert!(names.contains(&unknown_name));
    simulation.servers[follower].threads[0].node.release_unknown_history_files();
    simulation.run_for_s(1);
    assert!(!simulation.list_files(follower, HISTORY_DIRECTORY).contains(&unknown_name));
}

/// Returns a cluster in which a replaced follower is about to learn of its removal, that follower, and the size of its
/// log. Another voter cannot store the prefix, so the follower's files stay needed.
fn start_removal() -> (Simulation, usize, u64) {
    let mut simulation = start_cluster(3, 1, LARGE_ROOM);
    simulation.run_for_s(4);
    let [_, follower, incomplete_follower] = simulation.list_room_servers();
    simulation.fill_disk_to_reserve(incomplete_follower);
    simulation.partition_server(incomplete_follower, 25);
    simulation.run_for_s(4);
    simulation.start_server(3, DiskState::Empty);
    simulation.partition_server(follower, 10);
    let log = simulation.find_replica(follower).unwrap().get_log();
    let (byte_count, tail_byte_count) = (log.get_byte_count(), log.get_tail_byte_count());
    assert!(tail_byte_count > 100_000);
    // The last entries fill no block.
    (simulation, follower, byte_count as u64 - 20_000)
}

/// Waits for the removal of the replica of `follower`, and then requests the release of its WAL records for up to 15 s.
fn is_removed_log_released(simulation: &mut Simulation, follower: usize) -> bool {
    let log_sequence = simulation.servers[follower].threads[0].io.synced_sequence;
    assert!(simulation.poll_until(10, |simulation| simulation.find_replica(follower).is_none()));
    simulation.poll_until(15, |simulation| {
        let node = &mut simulation.servers[follower].threads[0].node;
        node.request_wal_release(log_sequence);
        node.get_wal_release_sequence() >= log_sequence
    })
}

#[test]
fn the_tail_of_a_removed_replica_survives_a_power_loss_after_its_tombstone() {
    let (mut simulation, follower, byte_count) = start_removal();
    simulation.servers[follower].threads[0].file_job_latency_us = 5_000_000;
    assert!(simulation.poll_until(10, |simulation| simulation.find_replica(follower).is_none()));
    simulation.run_for_s(2);
    assert!(simulation.get_history_bytes(follower) < byte_count);
    simulation.execute_action(follower, ServerAction::PowerOff);
    simulation.start_server(follower, DiskState::Intact);
    assert!(simulation.poll_until(2, |simulation| simulation.get_history_bytes(follower) >= byte_count));
}

#[test]
fn the_tail_of_a_removed_replica_is_written_once_the_disk_has_space() {
    let (mut simulation, follower, byte_count) = start_removal();
    simulation.fill_half_of_reserve(follower);
    assert!(simulation.poll_until(10, |simulation| simulation.find_replica(follower).is_none()));
    simulation.run_for_s(2);
    simulation.free_disk(follower);
    assert!(simulation.poll_until(10, |simulation| simulation.get_history_bytes(follower) >= byte_count));
}

#[test]
fn the_tail_of_a_removed_replica_moves_from_the_wal_to_its_files_on_a_low_disk() {
    let (mut simulation, follower, byte_count) = start_removal();
    simulation.fill_disk_to_reserve(follower);
    assert!(is_removed_log_released(&mut simulation, follower));
    assert!(simulation.get_history_bytes(follower) >= byte_count, "the WAL has released a tail that is only in memory");
}

#[test]
fn the_wal_keeps_the_tail_of_a_removed_replica_while_its_write_fails() {
    let (mut simulation, follower, byte_count) = start_removal();
    simulation.fill_half_of_reserve(follower);
    assert!(!is_removed_log_released(&mut simulation, follower), "the WAL has released a tail that is only in memory");
    assert!(simulation.get_history_bytes(follower) < byte_count);
}

#[test]
fn retired_files_do_not_expire_while_their_successors_are_down() {
    let (mut simulation, follower, byte_count) = start_removal();
    assert!(simulation.poll_until(10, |simulation| simulation.get_history_bytes(follower) >= byte_count));
    (0..4)
        .filter(|server| *server != follower)
        .for_each(|server| simulation.execute_action(server, ServerAction::Kill));
    simulation.run_for_s(1900);
    assert!(simulation.get_history_bytes(follower) >= byte_count);
}

#[test]
fn a_restart_releases_the_wal_up_to_the_snapshots_of_the_previous_run() {
    let room_class = "players = 1, tick_hz = 120, input_bytes = 1, input_changes_per_s = 1, match_length_s = 100, \
                      start_at_warmup = true";
    let mut simulation = start_cluster(3, 4, room_class);
    let get_release_sequence =
        |simulation: &mut Simulation| simulation.servers[0].threads[0].node.get_wal_release_sequence();
    simulation.run_for_s(3);
    let first_sequence = get_release_sequence(&mut simulation);
    assert!(simulation.poll_until(60, |simulation| get_release_sequence(simulation) > first_sequence + 500));
    let sequence = get_release_sequence(&mut simulation);
    simulation.restart_server(0, DiskState::Intact);
    // A node writes no snapshot in its first second.
    simulation.run_until(simulation.now_us + 500_000);
    assert!(get_release_sequence(&mut simulation) >= sequence);
}

#[test]
fn a_server_with_a_new_id_is_not_ready_before_it_has_the_replays_of_its_predecessor() {
    let mut simulation = start_cluster(3, 4, &format!("{SMALL_ROOM}, match_length_s = 2"));
    simulation.run_for_s(15);
    let count_replays = |simulation: &Simulation, server: usize| {
        simulation.servers[server].threads[0].node.get_metrics().cluster.archived_room_count
    };
    let replay_count = count_replays(&simulation, 0);
    simulation.execute_action(0, ServerAction::Kill);
    simulation.start_server(3, DiskState::Empty);
    assert!(replay_count > 0 && simulation.poll_readiness(3, 40));
    assert_eq!(simulation.sum_metric(|metrics| metrics.cluster.under_replicated_replay_count), 0);
    assert!(count_replays(&simulation, 3) >= replay_count);
}

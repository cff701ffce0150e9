//! Readiness, drains and placement follow from evidence: of copies that count, of capacity, and of players.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread::{JoinHandle, sleep};
use std::time::{Duration, Instant};

use framelog_client::{Event, Request, RequestSource, SessionConfig, UdpSession};
use framelog_runner::{ApiCallError, ClusterOptions, Emulation, LocalCluster};
use framelog_scenario::{DiskState, Impairment, Impairments, RestartDisk};
use framelog_server::api::{ClientAddressState, CreateRoomRequest, CreateRoomResponse};

use crate::support::{PROGRAM, wait_until};

#[derive(Default)]
struct PlayerState {
    confirmed_frame_count: AtomicU32,
    is_suspended: AtomicBool,
}

/// A player on a thread of its own, which ends with the match or when this value is dropped.
struct Player {
    state: Arc<PlayerState>,
    thread: JoinHandle<Option<Event>>,
}

impl Player {
    fn start(token: &str) -> Self {
        let mut session = UdpSession::connect(token, SessionConfig::default()).unwrap();
        let state = Arc::new(PlayerState::default());
        let weak_state = Arc::downgrade(&state);
        let thread = std::thread::spawn(move || {
            let mut last_event = None;
            while let Some(state) = weak_state.upgrade().filter(|_| !session.is_closed()) {
                sleep(Duration::from_millis(4));
                if state.is_suspended.load(Relaxed) {
                    continue;
                }
                session.get_local_seats().iter().for_each(|seat| session.add_local_input(seat, &[1]).unwrap());
                session.advance();
                while let Some(request) = session.poll_request() {
                    state
                        .confirmed_frame_count
                        .fetch_add(matches!(request, Request::ConfirmFrame { .. }).into(), Relaxed);
                }
                last_event = std::iter::from_fn(|| session.poll_event()).last().or(last_event);
            }
            last_event
        });
        Self { state, thread }
    }

    fn wait_for_frames(&self) {
        let frame_count = self.state.confirmed_frame_count.load(Relaxed) + 30;
        wait_until("frames are confirmed", || self.state.confirmed_frame_count.load(Relaxed) >= frame_count);
    }
}

fn start_emulated_cluster() -> LocalCluster {
    let options = ClusterOptions { emulation: Some(Emulation::default()), ..ClusterOptions::new(PROGRAM, 3) };
    LocalCluster::start(options).unwrap()
}

fn create_request(seat_count: usize, tick_hz: u32) -> CreateRoomRequest {
    CreateRoomRequest { seat_count, tick_hz, input_bytes: 1, join_timeout_ms: Some(600_000), ..Default::default() }
}

fn create_room(cluster: &LocalCluster, seat_count: usize) -> CreateRoomResponse {
    cluster.get_api_client(0).create_room(&create_request(seat_count, 60), None).unwrap()
}

fn read_gauge(cluster: &LocalCluster, index: usize, name: &str) -> usize {
    let (metrics, prefix) = (cluster.get_api_client(index).fetch_metrics().unwrap(), format!("framelog_{name}{{"));
    let line = metrics.lines().find(|line| line.starts_with(&prefix)).unwrap();
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

#[test]
fn a_deploy_with_empty_disks_that_follows_readyz_loses_no_match_catch_up_or_replay() {
    let mut cluster = start_emulated_cluster();
    let api = cluster.get_api_client(0).clone();
    let results = Vec::from_iter((0..100).map(|_| api.end_room(&create_room(&cluster, 1).room_id).unwrap()));
    let live_player = Player::start(&create_room(&cluster, 1).tokens[0]);
    let ended_room = create_room(&cluster, 2);
    let [absent_player, roommate] = [0, 1].map(|seat| Player::start(&ended_room.tokens[seat]));
    absent_player.wait_for_frames();
    absent_player.state.is_suspended.store(true, Relaxed);
    // By the end, the leader has stopped sending frames to the absent player's socket.
    (0..4).for_each(|_| roommate.wait_for_frames());
    let frame_count = api.end_room(&ended_room.room_id).unwrap().frame_count;

    std::thread::scope(|scope| {
        scope.spawn(|| {
            sleep(Duration::from_secs(3));
            absent_player.state.is_suspended.store(false, Relaxed);
        });
        for index in 0..3 {
            // A slow disk keeps the copies incomplete for longer than the server needs to join the cluster.
            cluster.set_impairments(index, Impairments(vec![Impairment::SlowDisk { fsync_ms: 500.0.into() }]));
            let mut join_time = None;
            cluster.start_server(index, RestartDisk { state: DiskState::Empty, snapshot_id: 0 }).unwrap();
            wait_until("the wiped server is ready", || {
                let has_joined =
                    cluster.get_api_client(index).fetch_status().is_ok_and(|status| status.nodes.len() == 3);
                // The member list settles for 300 ms, and the disk stays slow for a second more.
                if has_joined && join_time.get_or_insert_with(Instant::now).elapsed() > Duration::from_millis(1300) {
                    cluster.set_impairments(index, Impairments::default());
                }
                cluster.get_api_client(index).is_ready()
            });
        }
    });

    live_player.wait_for_frames();
    assert_eq!(absent_player.thread.join().unwrap(), Some(Event::Ended { frame_count }));
    for expected in results {
        let mut room = None;
        wait_until("the result is served", || {
            room = api.inspect_room(&expected.room_id).ok();
            room.is_some()
        });
        assert_eq!(room.unwrap().result, expected.result);
    }
}

#[test]
#[ignore = "waits for three repairs in real time"]
fn slow_an_ended_room_that_owes_frames_outlives_its_three_servers() {
    let options = ClusterOptions { spare_server_count: 3, ..ClusterOptions::new(PROGRAM, 3) };
    let mut cluster = LocalCluster::start(options).unwrap();
    cluster.add_server_argument(format!("--bootstrap-address={}", cluster.get_client_addresses(5)[0]));
    for index in 0..3 {
        cluster.start_server(index, RestartDisk::default()).unwrap();
        cluster.wait_until_ready().unwrap();
    }
    let request = CreateRoomRequest { reconnect_window_ms: Some(600_000), ..create_request(2, 60) };
    let room = cluster.get_api_client(0).create_room(&request, None).unwrap();
    let [absent_player, roommate] = [0, 1].map(|seat| Player::start(&room.tokens[seat]));
    absent_player.wait_for_frames();
    absent_player.state.is_suspended.store(true, Relaxed);
    (0..4).for_each(|_| roommate.wait_for_frames());
    let frame_count = cluster.get_api_client(0).end_room(&room.room_id).unwrap().frame_count;

    (3..6).for_each(|index| cluster.start_server(index, RestartDisk::default()).unwrap());
    cluster.wait_until_ready().unwrap();
    for index in 0..3 {
        cluster.kill_server(index);
        wait_until("the dead server's replica is replaced", || {
            cluster.get_api_client(5).inspect_room(&room.room_id).is_ok_and(|room| {
                room.replicas.len() == 3 && room.replicas.iter().all(|replica| replica.server_id as usize > index)
            })
        });
    }
    absent_player.state.is_suspended.store(false, Relaxed);
    wait_until("the player's session ends", || absent_player.thread.is_finished());
    assert_eq!(absent_player.thread.join().unwrap(), Some(Event::Ended { frame_count }));
}

/// Starts six servers and a spare one, and ends a room that has a spectator with a delay of 10 minutes.
fn start_ended_room_with_spectator() -> (LocalCluster, String, Player) {
    let options = ClusterOptions { spare_server_count: 1, ..ClusterOptions::new(PROGRAM, 6) };
    let mut cluster = LocalCluster::start(options).unwrap();
    cluster.add_server_argument(format!("--bootstrap-address={}", cluster.get_client_addresses(0)[0]));
    for index in 0..6 {
        cluster.start_server(index, RestartDisk::default()).unwrap();
        cluster.wait_until_ready().unwrap();
    }
    let (room, api) = (create_room(&cluster, 1), cluster.get_api_client(0).clone());
    let spectator = Player::start(&api.create_spectator_token(room.room_id.parse().unwrap(), 600_000).unwrap());
    let player = Player::start(&room.tokens[0]);
    (0..4).for_each(|_| player.wait_for_frames());
    api.end_room(&room.room_id).unwrap();
    wait_until("the player's session ends", || player.thread.is_finished());
    (cluster, room.room_id, spectator)
}

/// Asks a server that holds a replica, because another one may answer from its archive.
fn list_replica_indexes(cluster: &LocalCluster, room_id: &str) -> Vec<usize> {
    let list_at_server = |index: usize| {
        let replicas = cluster.get_api_client(index).inspect_room(room_id).ok()?.replicas;
        let indexes = Vec::from_iter(replicas.iter().map(|replica| replica.server_id as usize));
        indexes.contains(&index).then_some(indexes)
    };
    (0..6).filter(|index| cluster.is_running(*index)).find_map(list_at_server).unwrap_or_default()
}

fn drain_servers(cluster: &mut LocalCluster, indexes: &[usize]) {
    indexes.iter().for_each(|index| cluster.terminate_server(*index));
    for _ in indexes {
        wait_until("a server has drained", || cluster.poll_exit().inspect(|exit| assert!(exit.1.success())).is_some());
    }
}

#[test]
#[ignore = "restarts six servers in real time"]
fn slow_an_ended_room_that_owes_frames_moves_back_to_a_returning_zone() {
    let (mut cluster, room_id, _spectator) = start_ended_room_with_spectator();
    let wait_for_zones = |cluster: &LocalCluster, zone_count: usize| {
        wait_until(&format!("the room is in {zone_count} zones"), || {
            let indexes = list_replica_indexes(cluster, &room_id);
            indexes.len() == 3 && BTreeSet::from_iter(indexes.iter().map(|index| index % 3)).len() == zone_count
        })
    };
    drain_servers(&mut cluster, &[2, 5]);
    wait_for_zones(&cluster, 2);
    [2, 5].into_iter().for_each(|index| cluster.start_server(index, RestartDisk::default()).unwrap());
    cluster.wait_until_ready().unwrap();
    wait_for_zones(&cluster, 3);
}

#[test]
#[ignore = "restarts six servers in real time"]
fn slow_an_ended_room_that_owes_frames_keeps_a_majority_when_two_replicas_drain() {
    let (mut cluster, room_id, _spectator) = start_ended_room_with_spectator();
    let indexes = list_replica_indexes(&cluster, &room_id);
    drain_servers(&mut cluster, &indexes[..2]);
    wait_until("three running servers hold the room", || {
        list_replica_indexes(&cluster, &room_id).iter().filter(|index| cluster.is_running(**index)).count() == 3
    });
}

#[test]
#[ignore = "restarts six servers in real time"]
fn slow_an_ended_room_without_a_majority_does_not_keep_a_new_server_unready() {
    let (mut cluster, room_id, _spectator) = start_ended_room_with_spectator();
    let indexes = list_replica_indexes(&cluster, &room_id);
    indexes[..2].iter().for_each(|index| cluster.kill_server(*index));
    sleep(Duration::from_secs(10));
    cluster.start_server(6, RestartDisk::default()).unwrap();
    wait_until("the new server is ready", || cluster.get_api_client(6).is_ready());
}

#[test]
fn a_hung_disk_fails_readiness_blocks_a_drain_and_does_not_block_recovery() {
    let mut cluster = start_emulated_cluster();
    let player = Player::start(&create_room(&cluster, 1).tokens[0]);
    player.wait_for_frames();
    wait_until("server 0 is ready", || cluster.get_api_client(0).is_ready());
    cluster.set_impairments(0, Impairments(vec![Impairment::SlowDisk { fsync_ms: 600_000.0.into() }]));
    wait_until("the hung server is not ready", || !cluster.get_api_client(0).is_ready());
    wait_until("the room is under-replicated", || {
        (1..3).any(|index| read_gauge(&cluster, index, "under_replicated_rooms") == 1)
    });

    cluster.terminate_server(1);
    (0..5).for_each(|_| player.wait_for_frames());
    assert_eq!(cluster.poll_exit(), None, "the drain waits while the room needs server 1");

    cluster.kill_server(1);
    wait_until("the room counts as paused", || read_gauge(&cluster, 2, "paused_rooms") == 1);
    cluster.start_server(1, RestartDisk::default()).unwrap();
    player.wait_for_frames();
}

/// Adds a fourth server that advertises `address`, and waits until it reports `expected_state` and has lost its rooms.
fn assert_server_gets_no_rooms(
    get_address: impl FnOnce(&LocalCluster) -> std::net::SocketAddr,
    expected_state: ClientAddressState,
    gauge_name: &str,
) {
    let options = ClusterOptions { spare_server_count: 1, ..ClusterOptions::new(PROGRAM, 3) };
    let mut cluster = LocalCluster::start(options).unwrap();
    cluster.add_server_argument(format!("--advertise={}", get_address(&cluster)));
    cluster.start_server(3, RestartDisk::default()).unwrap();
    cluster.wait_until_ready().unwrap();
    let mut players = Vec::new();
    wait_until("server 3 reports its address", || {
        if read_gauge(&cluster, 3, "live_replicas") == 0 && players.len() < 80 {
            players.extend(create_room(&cluster, 2).tokens.iter().map(|token| Player::start(token)));
            sleep(Duration::from_millis(100));
        }
        read_gauge(&cluster, 3, gauge_name) == 1
    });
    // Peers learn of it with the next load report.
    sleep(Duration::from_secs(1));
    let nodes = cluster.get_api_client(0).fetch_status().unwrap().nodes;
    let states = Vec::from_iter(nodes.iter().map(|node| node.load.unwrap().client_address_state));
    let usable = ClientAddressState::Usable;
    assert_eq!(states, [usable, usable, usable, expected_state]);
    assert!(std::fs::read_to_string(cluster.get_log_path(3)).unwrap().contains("gets no rooms; check --advertise"));
    for _ in 0..40 {
        let room = cluster.get_api_client(0).inspect_room(&create_room(&cluster, 1).room_id).unwrap();
        assert!(room.replicas.iter().all(|replica| replica.server_id != 3), "{room:?}");
    }
    players.iter().take(1).for_each(Player::wait_for_frames);
}

#[test]
fn a_server_that_players_cannot_reach_says_so_and_gets_no_rooms() {
    let silent_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = silent_socket.local_addr().unwrap();
    assert_server_gets_no_rooms(|_| address, ClientAddressState::Unreachable, "client_address_unreachable");
}

#[test]
fn a_server_that_advertises_the_address_of_another_says_so_and_gets_no_rooms() {
    let get_address = |cluster: &LocalCluster| cluster.get_client_addresses(1)[0];
    assert_server_gets_no_rooms(get_address, ClientAddressState::Duplicate, "client_address_duplicate");
}

#[test]
fn a_match_survives_a_death_beside_as_many_idle_rooms_as_are_admitted() {
    let server_arguments = vec!["--max-rooms-per-thread=340".to_owned()];
    let mut cluster =
        LocalCluster::start(ClusterOptions { server_arguments, ..ClusterOptions::new(PROGRAM, 3) }).unwrap();
    let room = create_room(&cluster, 1);
    let player = Player::start(&room.tokens[0]);
    let is_at_capacity = |_: &usize| {
        let result = cluster.get_api_client(0).create_room(&create_request(2, 1), None);
        matches!(result, Err(ApiCallError::Refused { detail, .. }) if detail.code == "at_capacity")
    };
    let admitted_count = (0..2800).find(is_at_capacity).expect("at most 3 * 340 * 2/3 * 4 rooms are admitted");
    let leader_index = cluster.find_leader(&room.room_id).unwrap();
    cluster.kill_server(leader_index);
    let start = Instant::now();
    player.wait_for_frames();
    let frames_duration = start.elapsed();
    wait_until("every room has a leader again", || {
        (0..3).filter(|index| *index != leader_index).all(|index| read_gauge(&cluster, index, "paused_rooms") == 0)
    });
    println!("{admitted_count} idle rooms: 30 frames took {frames_duration:?}, all elections {:?}", start.elapsed());
}

#[test]
fn the_first_server_of_a_drained_zone_keeps_its_limit_and_does_not_stop_admission() {
    const MAX_REPLICA_COUNT: usize = 3 * 4 * 10;
    let server_arguments = vec!["--max-rooms-per-thread=10".to_owned()];
    let mut cluster =
        LocalCluster::start(ClusterOptions { server_arguments, ..ClusterOptions::new(PROGRAM, 12) }).unwrap();
    let api = cluster.get_api_client(0).clone();
    let create_rooms =
        |room_count| (0..room_count).for_each(|_| _ = api.create_room(&create_request(2, 1), None).unwrap());
    create_rooms(230);
    let zone = [2, 5, 8, 11];
    zone.into_iter().for_each(|index| cluster.terminate_server(index));
    wait_until("the zone has drained", || {
        cluster.poll_exit();
        zone.iter().all(|index| !cluster.is_running(*index))
    });
    cluster.start_server(2, RestartDisk::default()).unwrap();
    cluster.wait_until_ready().unwrap();
    let count_replicas = || read_gauge(&cluster, 2, "live_replicas");
    wait_until("rooms have moved to the returned server", || count_replicas() >= MAX_REPLICA_COUNT * 8 / 10);
    for _ in 0..20 {
        create_rooms(1);
        sleep(Duration::from_millis(100));
        assert!(count_replicas() <= MAX_REPLICA_COUNT, "{} replicas", count_replicas());
    }
}

#[test]
fn a_room_is_created_as_soon_as_the_servers_have_stopped_stalling() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    wait_until("all servers are overloaded", || {
        (0..3).for_each(|index| cluster.pause_server(index, false));
        sleep(Duration::from_millis(40));
        (0..3).for_each(|index| cluster.resume_server(index));
        (0..3).all(|index| std::fs::read_to_string(cluster.get_log_path(index)).unwrap().contains("is_overloaded=true"))
    });
    create_room(&cluster, 1);
}

#[test]
fn an_empty_cluster_creates_rooms_while_two_of_three_servers_stall() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let (api, log_paths) = (cluster.get_api_client(2).clone(), [0, 1].map(|index| cluster.get_log_path(index)));
    std::thread::scope(|scope| {
        let backend = scope.spawn(|| {
            wait_until("both servers report stalls", || {
                log_paths.iter().all(|path| std::fs::read_to_string(path).unwrap().contains("is_overloaded=true"))
            });
            (0..10).for_each(|_| _ = api.create_room(&create_request(2, 60), None).unwrap());
        });
        while !backend.is_finished() {
            (0..2).for_each(|index| cluster.pause_server(index, false));
            sleep(Duration::from_millis(30));
            (0..2).for_each(|index| cluster.resume_server(index));
            sleep(Duration::from_millis(30));
        }
    });
}

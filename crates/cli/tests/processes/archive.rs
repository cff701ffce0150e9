//! Results and replays through scale-ins, deploys, clock steps and large histories.

mod object_store;
mod pages;

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use framelog_client::{Request, RequestSource, SessionConfig, UdpSession};
use framelog_protocol::Replay;
use framelog_runner::{ApiClient, ClusterOptions, Emulation, LocalCluster};
use framelog_scenario::{DiskState, RestartDisk};
use framelog_server::api::CreateRoomResponse;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde_json::{Value, json};

use crate::support::{PROGRAM, wait_until};

/// What the API served for an ended room.
#[derive(PartialEq)]
struct EndedRoom {
    room_id: String,
    result: Vec<u8>,
    replay: Vec<u8>,
}

/// The API of all servers, for use from several threads.
struct Api {
    clients: Vec<ApiClient>,
    key: String,
}

impl Api {
    fn new(cluster: &LocalCluster) -> Self {
        let clients = (0..cluster.get_server_count()).map(|index| cluster.get_api_client(index).clone()).collect();
        Self { clients, key: cluster.get_api_key().to_owned() }
    }

    fn get_client(&self, index: usize) -> &ApiClient {
        &self.clients[index % self.clients.len()]
    }
}

fn start_servers(server_count: usize) -> LocalCluster {
    let server_arguments = ["--max-rooms-per-thread", "20000"].map(str::to_owned).into();
    LocalCluster::start(ClusterOptions { server_arguments, ..ClusterOptions::new(PROGRAM, server_count) }).unwrap()
}

/// Calls `compute` for each index on 32 threads.
fn map_in_parallel<T: Send>(count: usize, compute: impl Fn(usize) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let compute = &compute;
        let spawn_thread =
            |first_index| scope.spawn(move || Vec::from_iter((first_index..count).step_by(32).map(compute)));
        Vec::from_iter((0..32).map(spawn_thread)).into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

/// Repeats the request while the status is 503, and fails on any other but 200.
fn fetch_body(api: &Api, index: usize, path: &str) -> Vec<u8> {
    thread_local! {
        static AGENT: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    }
    let url = format!("{}{path}", api.get_client(index).get_base_url());
    let mut body = None;
    wait_until(&format!("{path} is available"), || {
        let request = AGENT.with(|agent| agent.get(&url));
        body = match request.header("Authorization", format!("Bearer {}", api.key)).call() {
            Ok(mut response) => Some(response.body_mut().with_config().read_to_vec().unwrap()),
            Err(ureq::Error::StatusCode(503)) => None,
            Err(error) => panic!("GET {path} on server {index}: {error}"),
        };
        body.is_some()
    });
    body.unwrap()
}

fn fetch_ended_room(api: &Api, index: usize, room_id: &str) -> EndedRoom {
    let [result, replay] =
        ["result", "replay"].map(|part| fetch_body(api, index, &format!("/v1/rooms/{room_id}/{part}")));
    assert_eq!(Replay::decode(&replay).unwrap().room_id.to_string(), room_id);
    EndedRoom { room_id: room_id.to_owned(), result, replay }
}

fn create_room(api: &Api, index: usize, request: Value) -> CreateRoomResponse {
    let (request, mut room) = (serde_json::from_value(request).unwrap(), None);
    wait_until("a room is created", || {
        room = api.get_client(index).create_room(&request, None).ok();
        room.is_some()
    });
    room.unwrap()
}

fn end_room(api: &Api, index: usize, room_id: &str) {
    let api_client = api.get_client(index);
    wait_until("a room ends", || api_client.end_room(room_id).is_ok());
}

fn create_ended_rooms(cluster: &LocalCluster, room_count: usize) -> Vec<EndedRoom> {
    let api = &Api::new(cluster);
    map_in_parallel(room_count, |index| create_ended_room(api, index))
}

fn create_ended_room(api: &Api, index: usize) -> EndedRoom {
    let room_id = create_room(api, index, json!({"seat_count": 2, "tick_hz": 60, "input_bytes": 4})).room_id;
    end_room(api, index, &room_id);
    fetch_ended_room(api, index, &room_id)
}

fn assert_served(cluster: &LocalCluster, indices: &[usize], rooms: &[EndedRoom]) {
    let api = &Api::new(cluster);
    map_in_parallel(rooms.len(), |index| {
        let room = &rooms[index];
        assert!(fetch_ended_room(api, indices[index % indices.len()], &room.room_id) == *room, "{}", room.room_id);
    });
}

/// Sends SIGTERM to the servers at once, and returns how each has exited.
fn drain_servers(cluster: &mut LocalCluster, indices: &[usize]) -> BTreeMap<usize, ExitStatus> {
    let (start, mut statuses) = (Instant::now(), BTreeMap::new());
    indices.iter().for_each(|&index| cluster.terminate_server(index));
    wait_until("the drained servers exit", || {
        statuses.extend(cluster.poll_exit());
        statuses.len() == indices.len()
    });
    println!("servers {indices:?} drained in {:?}", start.elapsed());
    statuses
}

fn check_scale_in(room_count: usize, staying_indices: [usize; 3]) {
    let mut cluster = start_servers(9);
    let rooms = create_ended_rooms(&cluster, room_count);
    let leaving_indices = Vec::from_iter((0..9).filter(|index| !staying_indices.contains(index)));
    for (index, status) in drain_servers(&mut cluster, &leaving_indices) {
        assert!(status.success(), "server {index} ended with {status}: {}", cluster.read_log_tail(index));
    }
    assert_served(&cluster, &staying_indices, &rooms);
    // Each result has two copies.
    cluster.kill_server(staying_indices[0]);
    assert_served(&cluster, &staying_indices[1..], &rooms[..room_count.min(200)]);
}

#[test]
fn six_of_nine_servers_drain_at_once_and_lose_no_result() {
    check_scale_in(600, [6, 7, 8]);
}

#[test]
#[ignore = "takes over a minute"]
fn six_of_nine_servers_drain_a_full_archive() {
    check_scale_in(40_000, [6, 7, 8]);
    check_scale_in(40_000, [0, 3, 6]);
}

#[test]
fn a_drain_with_no_server_that_stays_fails_and_keeps_the_results_on_disk() {
    let mut cluster = start_servers(3);
    let rooms = create_ended_rooms(&cluster, 5);
    // A server that acts on its signal 100 ms before the others hands its results to them, and may lose its disk.
    let statuses = drain_servers(&mut cluster, &[0, 1, 2]);
    assert!(statuses.values().any(|status| !status.success()), "no server has kept the results");
    for (index, status) in statuses {
        let log_tail = cluster.read_log_tail(index);
        assert!(status.success() || log_tail.contains("5 results"), "server {index} ended with {status}: {log_tail}");
        let state = if status.success() { DiskState::Empty } else { DiskState::Intact };
        cluster.start_server(index, RestartDisk { state, ..RestartDisk::default() }).unwrap();
    }
    cluster.wait_until_ready().unwrap();
    assert_served(&cluster, &[0, 1, 2], &rooms);
}

fn deploy_with_empty_disks(cluster: &mut LocalCluster, indices: Range<usize>) {
    for index in indices {
        let start = Instant::now();
        cluster.start_server(index, RestartDisk { state: DiskState::Empty, snapshot_id: 0 }).unwrap();
        wait_until("the wiped server is ready", || cluster.get_api_client(index).is_ready());
        println!("server {index} was ready after {:?}", start.elapsed());
    }
}

#[test]
fn a_deploy_with_empty_disks_that_follows_readiness_loses_no_replay() {
    let mut cluster = start_servers(3);
    let rooms = create_ended_rooms(&cluster, 300);
    deploy_with_empty_disks(&mut cluster, 0..3);
    assert_served(&cluster, &[0, 1, 2], &rooms);
}

#[test]
fn old_file_times_and_a_wall_clock_step_do_not_end_retention() {
    let options = ClusterOptions { emulation: Some(Emulation::default()), ..ClusterOptions::new(PROGRAM, 3) };
    let mut cluster = LocalCluster::start(options).unwrap();
    let rooms = create_ended_rooms(&cluster, 3);
    // Only the archive has the rooms afterwards, and no WAL can write them again.
    deploy_with_empty_disks(&mut cluster, 0..3);
    let step = Duration::from_secs(7200);
    for index in 0..3 {
        cluster.kill_server(index);
        cluster.step_wall_clock(index, step.as_micros() as i64).unwrap();
    }
    (0..3).for_each(|index| cluster.start_server(index, RestartDisk::default()).unwrap());
    cluster.wait_until_ready().unwrap();
    assert_served(&cluster, &[0, 1, 2], &rooms);
}

/// A room whose seats are all played by one session, with random inputs.
struct Match {
    room_id: String,
    session: UdpSession,
    input: Vec<u8>,
    random: SmallRng,
    confirmation_time: Option<Instant>,
    longest_gap: Duration,
}

impl Match {
    fn start(api: &Api, index: usize, [seat_count, tick_hz, input_bytes]: [usize; 3]) -> Self {
        let seat_groups = [Vec::from_iter(0..seat_count)];
        let request = json!({"seat_count": seat_count, "tick_hz": tick_hz, "input_bytes": input_bytes, "seat_groups": seat_groups});
        let room = create_room(api, index, request);
        Self {
            session: UdpSession::connect(&room.tokens[0], SessionConfig::default()).unwrap(),
            room_id: room.room_id,
            input: vec![0; input_bytes],
            random: SmallRng::seed_from_u64(index as u64),
            confirmation_time: None,
            longest_gap: Duration::ZERO,
        }
    }

    fn play_for(&mut self, duration: Duration) {
        let end = Instant::now() + duration;
        while Instant::now() < end {
            for seat in self.session.get_local_seats().iter() {
                self.random.fill_bytes(&mut self.input);
                self.session.add_local_input(seat, &self.input).unwrap();
            }
            self.session.advance();
            self.longest_gap =
                self.longest_gap.max(self.confirmation_time.map_or(Duration::ZERO, |time| time.elapsed()));
            while let Some(request) = self.session.poll_request() {
                if matches!(request, Request::ConfirmFrame { .. }) {
                    self.confirmation_time = Some(Instant::now());
                }
            }
            std::thread::sleep(Duration::from_millis(4));
        }
    }
}

/// Returns the number of turns of all event loops that took longer than 64 ms.
fn count_long_turns(cluster: &LocalCluster) -> u64 {
    let count_on_server = |index| {
        let metrics = cluster.get_api_client(index).fetch_metrics().unwrap();
        let [all_count, short_count] = [r#"le="+Inf""#, r#"le="0.064""#].map(|bucket| {
            let is_bucket = |line: &&str| line.starts_with("framelog_turn_duration_seconds") && line.contains(bucket);
            metrics.lines().find(is_bucket).unwrap().rsplit(' ').next().unwrap().parse::<u64>().unwrap()
        });
        all_count - short_count
    };
    (0..cluster.get_server_count()).map(count_on_server).sum()
}

fn check_large_replays(room_count: usize, duration_s: u64) {
    let mut cluster = start_servers(3);
    let api = &Api::new(&cluster);
    let room_ids = map_in_parallel(room_count, |index| {
        let mut large_match = Match::start(api, index, [8, 120, 128]);
        large_match.play_for(Duration::from_secs(duration_s));
        large_match.room_id
    });
    let (long_turn_count, start) = (count_long_turns(&cluster), Instant::now());
    let rooms = map_in_parallel(room_count, |index| {
        end_room(api, index, &room_ids[index]);
        fetch_ended_room(api, index, &room_ids[index])
    });
    let byte_count: usize = rooms.iter().map(|room| room.replay.len()).sum();
    println!("{byte_count} bytes of replays were archived and downloaded in {:?}", start.elapsed());
    assert!(byte_count as u64 > room_count as u64 * duration_s * 100_000);
    assert_eq!(count_long_turns(&cluster), long_turn_count);
    deploy_with_empty_disks(&mut cluster, 0..3);
    assert_served(&cluster, &[0, 1, 2], &rooms);
}

#[test]
#[ignore = "takes over two minutes, and asserts real time"]
fn many_large_matches_end_together_and_keep_their_replays() {
    check_large_replays(24, 100);
}

#[test]
#[ignore = "takes over five minutes, and asserts real time"]
fn long_matches_end_without_stalling_an_event_loop() {
    check_large_replays(4, 300);
}

#[test]
#[ignore = "takes a minute, and asserts real time"]
fn a_death_and_a_restart_among_15000_ended_rooms_do_not_stall_live_matches() {
    let mut cluster = start_servers(3);
    let start = Instant::now();
    let api = &Api::new(&cluster);
    // Each room takes several syncs in a row, so with fewer callers the disk's latency would set the pace.
    map_in_parallel(4, |_| map_in_parallel(15_000 / 4, |index| create_ended_room(api, index)));
    println!("the rooms were created and ended in {:?}", start.elapsed());
    assert!(start.elapsed() < Duration::from_secs(45), "the first rooms would be retired before the fault");
    let mut matches = map_in_parallel(20, |index| Match::start(api, index, [4, 60, 8]));
    std::thread::scope(|scope| {
        matches.iter_mut().for_each(|live_match| drop(scope.spawn(|| live_match.play_for(Duration::from_secs(20)))));
        std::thread::sleep(Duration::from_secs(2));
        cluster.kill_server(0);
        std::thread::sleep(Duration::from_secs(8));
        cluster.start_server(0, RestartDisk::default()).unwrap();
    });
    assert!(matches.iter().all(|live_match| live_match.confirmation_time.is_some()));
    let longest_gap = matches.iter().map(|live_match| live_match.longest_gap).max().unwrap();
    println!("the longest gap between two confirmed frames was {longest_gap:?}");
    assert!(longest_gap < Duration::from_millis(300));
}

//! The room API while servers join, leave or are sick.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use framelog_runner::{ApiCallError, ApiClient, ClusterOptions, Emulation, LocalCluster};
use framelog_scenario::{
    Distribution, FaultDirection, Impairment, Impairments, Infrastructure, PacketEffect, RemoteSet, RestartDisk,
};
use framelog_server::api::CreateRoomRequest;
use serde_json::json;

use crate::support::PROGRAM;

const REQUEST_INTERVAL: Duration = Duration::from_millis(50);

pub fn build_room_request() -> CreateRoomRequest {
    let request = json!({"seat_count": 2, "tick_hz": 10, "input_bytes": 1, "join_timeout_ms": 300_000});
    serde_json::from_value(request).unwrap()
}

/// Returns `None` for 503, which is always a valid answer, and panics on any other error.
#[track_caller]
fn filter_unavailable<T>(result: Result<T, ApiCallError>) -> Option<T> {
    match result {
        Err(ApiCallError::Refused { status: 503, .. }) => None,
        result => Some(result.unwrap()),
    }
}

fn retry_request<T>(send_request: impl Fn() -> Result<T, ApiCallError>) -> T {
    let attempt = |_| filter_unavailable(send_request().inspect_err(|_| sleep(Duration::from_millis(200))));
    (0..500).find_map(attempt).expect("the request succeeds within 500 attempts")
}

/// Returns the key and the id of each room.
fn create_rooms(cluster: &LocalCluster, room_count: usize, should_end: bool) -> Vec<(String, String)> {
    let next_index = AtomicUsize::new(0);
    let create_until_done = |client: &ApiClient| {
        let indices = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        Vec::from_iter(indices.take_while(|index| *index < room_count).map(|index| {
            let key = format!("key {should_end} {index}");
            let room_id = retry_request(|| client.create_room(&build_room_request(), Some(&key))).room_id;
            if should_end {
                retry_request(|| client.end_room(&room_id));
            }
            (key, room_id)
        }))
    };
    scope(|scope| {
        let clients = (0..15).map(|index| cluster.get_api_client(index % 3));
        let threads = Vec::from_iter(clients.map(|client| scope.spawn(|| create_until_done(client))));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

fn check_scale_out(result_count: usize, duration: Duration) {
    let options = ClusterOptions { spare_server_count: 9, ..ClusterOptions::new(PROGRAM, 3) };
    let mut cluster = LocalCluster::start(options).unwrap();
    let (results, live_rooms) = (create_rooms(&cluster, result_count, true), create_rooms(&cluster, 60, false));
    (3..12).for_each(|index| cluster.start_server(index, RestartDisk::default()).unwrap());
    cluster.wait_until_ready().unwrap();
    let (start, mut request_count, mut unavailable_count) = (Instant::now(), 0, 0);
    for index in (0..).take_while(|_| start.elapsed() < duration) {
        let (client, (key, room_id)) = (cluster.get_api_client(index % 11), &live_rooms[index % live_rooms.len()]);
        let result_id = &results[index * 7919 % results.len()].1;
        for (answer, expected_id) in [
            (client.inspect_room(room_id).map(|room| room.room_id), room_id),
            (client.create_room(&build_room_request(), Some(key)).map(|room| room.room_id), room_id),
            (client.inspect_room(result_id).map(|room| room.room_id), result_id),
        ] {
            request_count += 1;
            match filter_unavailable(answer) {
                Some(room_id) => assert_eq!(room_id, *expected_id, "after {:?}", start.elapsed()),
                None => unavailable_count += 1,
            }
        }
    }
    println!("{unavailable_count} of {request_count} requests got 503");
    assert!(unavailable_count <= request_count / 100);
}

#[test]
fn rooms_and_keys_are_found_while_three_servers_become_twelve() {
    check_scale_out(100, Duration::from_secs(1));
}

#[test]
#[ignore = "creating the results takes minutes"]
fn rooms_and_keys_are_found_while_three_servers_with_40000_results_become_twelve() {
    check_scale_out(40_000, Duration::from_secs(30));
}

/// Sends requests with and without a key to the first three servers for 20 s. All must succeed within `max_latency`.
fn check_creation(cluster: &LocalCluster, max_latency: Duration) {
    let mut latencies = scope(|scope| {
        let threads = Vec::from_iter((0..400).map(|index| {
            sleep(REQUEST_INTERVAL);
            let (client, key) = (cluster.get_api_client(index % 3), (index % 2 == 0).then(|| format!("key {index}")));
            scope.spawn(move || {
                let start = Instant::now();
                filter_unavailable(client.create_room(&build_room_request(), key.as_deref())).map(|_| start.elapsed())
            })
        }));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    latencies.sort();
    let (failed_count, longest) = (latencies.partition_point(Option::is_none), latencies[latencies.len() - 1]);
    println!("{failed_count} of 400 requests failed; median {:?}, longest {longest:?}", latencies[200]);
    assert!(failed_count == 0 && longest < Some(max_latency));
}

fn start_emulated_cluster(server_count: usize, inter_zone_rtt_ms: f64) -> LocalCluster {
    let inter_zone_rtt_ms: Distribution = serde_json::from_value(json!(inter_zone_rtt_ms)).unwrap();
    let infrastructure = Infrastructure { zones: 3, inter_zone_rtt_ms, ..Infrastructure::default() };
    let emulation = Some(Emulation { infrastructure, ..Emulation::default() });
    let cluster = LocalCluster::start(ClusterOptions { emulation, ..ClusterOptions::new(PROGRAM, server_count) });
    sleep(Duration::from_secs(3));
    cluster.unwrap()
}

fn check_creation_with_faulty_server(direction: FaultDirection, effect: PacketEffect) {
    let (mut cluster, remotes) = (start_emulated_cluster(6, 1.0), RemoteSet::Servers(Vec::from_iter(0..5)));
    cluster.set_impairments(5, Impairments(vec![Impairment::Network { remotes, direction, effect }]));
    check_creation(&cluster, Duration::from_secs(1));
}

#[test]
#[ignore = "asserts real time for 20 s"]
fn creation_goes_on_beside_a_server_that_cannot_receive() {
    check_creation_with_faulty_server(FaultDirection::Inbound, PacketEffect::Drop { probability: 1.0 });
}

#[test]
#[ignore = "asserts real time for 20 s"]
fn creation_goes_on_beside_a_server_that_loses_large_packets() {
    check_creation_with_faulty_server(FaultDirection::Both, PacketEffect::DropAbove { mtu_bytes: 1000 });
}

#[test]
#[ignore = "asserts real time for 20 s"]
fn creation_goes_on_through_a_scale_in_across_zones() {
    let mut cluster = start_emulated_cluster(9, 1.0);
    (3..9).for_each(|index| cluster.terminate_server(index));
    check_creation(&cluster, Duration::from_secs(1));
}

#[test]
#[ignore = "asserts real time for 20 s"]
fn creation_goes_on_with_250_ms_between_zones() {
    check_creation(&start_emulated_cluster(6, 250.0), Duration::from_secs(2));
}

#[test]
#[ignore = "the partition lasts 90 s"]
fn a_room_behind_a_long_partition_is_unavailable_and_not_missing() {
    let mut cluster = start_emulated_cluster(7, 1.0);
    let request = CreateRoomRequest { join_timeout_ms: Some(600_000), ..build_room_request() };
    let room_id = retry_request(|| cluster.get_api_client(6).create_room(&request, None)).room_id;
    let replicas = retry_request(|| cluster.get_api_client(6).inspect_room(&room_id)).replicas;
    let (holders, others): (Vec<_>, Vec<_>) =
        (0..7).partition(|index| replicas.iter().any(|replica| replica.server_id as usize == *index));
    let (remotes, effect) = (RemoteSet::Servers(others.clone()), PacketEffect::Drop { probability: 1.0 });
    let partition = Impairments(vec![Impairment::Network { remotes, direction: FaultDirection::Both, effect }]);
    holders.iter().for_each(|index| cluster.set_impairments(*index, partition.clone()));
    sleep(Duration::from_secs(90));
    let get_error_code = |cluster: &LocalCluster, room_id| match cluster.get_api_client(others[0]).inspect_room(room_id)
    {
        Err(ApiCallError::Refused { detail, .. }) => detail.code,
        result => panic!("room {room_id} got {result:?}"),
    };
    assert_eq!(get_error_code(&cluster, &room_id), "unreachable_server");
    holders.iter().for_each(|index| cluster.set_impairments(*index, Impairments::default()));
    retry_request(|| cluster.get_api_client(others[0]).inspect_room(&room_id));
    sleep(Duration::from_secs(10));
    assert_eq!(get_error_code(&cluster, "0123456789abcdef"), "room_not_found");
}

//! Results and replays in a real S3 service. It needs SeaweedFS's `weed` on the path, and a network namespace of its own.

use std::fs::File;
use std::path::Path;
use std::process::{Command, Stdio};

use framelog_runner::ChildProcess;

use super::*;
use crate::support::read_metric_sum;

const ENDPOINT: &str = "http://127.0.0.1:8333";
const ACCESS_KEY_ID: &str = "test-access-key";
const SECRET_ACCESS_KEY: &str = "test-secret-key";
const RETENTION: Duration = Duration::from_secs(60);

/// Returns a lock that a test must hold while it has a store. `weed` binds Unix sockets at fixed paths in `/tmp`, which
/// network namespaces share.
fn lock_store() -> File {
    let file = File::create("/tmp/framelog-weed.lock").unwrap();
    file.lock().unwrap();
    file
}

/// The first upload creates the bucket.
fn start_store(directory: &Path) -> ChildProcess {
    let credentials = json!([{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]);
    let config = json!({"identities": [{"name": "test", "credentials": credentials, "actions": ["Admin"]}]});
    std::fs::write(directory.join("s3.json"), config.to_string()).unwrap();
    let mut command = Command::new("weed");
    command.args(["server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-dir=."]);
    command.args(["-s3.config=s3.json", "-master.volumeSizeLimitMB=64", "-volume.max=64", "-volume.minFreeSpace=1MiB"]);
    command.current_dir(directory).stdout(Stdio::null()).stderr(Stdio::null());
    ChildProcess::spawn(command, &[]).expect("weed is on the path")
}

fn start_servers_with_store(server_count: usize) -> LocalCluster {
    let server_arguments =
        vec!["--archive-url=s3://replays/eu".into(), format!("--retention-s={}", RETENTION.as_secs())];
    let variables = [
        ("AWS_ENDPOINT", ENDPOINT),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID),
        ("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY),
        ("NO_PROXY", "127.0.0.1"),
    ];
    let server_variables = variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
    LocalCluster::start(ClusterOptions {
        server_arguments,
        server_variables,
        ..ClusterOptions::new(PROGRAM, server_count)
    })
    .unwrap()
}

fn wait_for_exports(cluster: &LocalCluster, record_count: usize) {
    let start = Instant::now();
    wait_until("every server has the records, and has exported them", || {
        (0..3).all(|index| {
            read_metric_sum(cluster, index, "archived_rooms") >= record_count as f64
                && read_metric_sum(cluster, index, "unexported_replays") == 0.0
        })
    });
    println!("{record_count} records were exported after {:?}", start.elapsed());
}

fn get_error_code(cluster: &LocalCluster, room_id: &str) -> Value {
    crate::support::call_api(cluster, 0, &format!("/v1/rooms/{room_id}/result"), None).1["error"]["code"].take()
}

#[test]
#[ignore = "takes two minutes, and needs weed"]
fn store_is_down_for_longer_than_the_retention_and_then_all_servers_are_wiped() {
    let (_lock, directory) = (lock_store(), tempfile::tempdir().unwrap());
    let store = start_store(directory.path());
    let mut cluster = start_servers_with_store(3);
    let mut rooms = create_ended_rooms(&cluster, 10);
    wait_for_exports(&cluster, 10);
    assert_eq!(get_error_code(&cluster, "00000000000000ff"), "room_not_found");

    drop(store);
    let mut late_rooms = create_ended_rooms(&cluster, 200);
    let api = Api::new(&cluster);
    let mut large_match = Match::start(&api, 0, [8, 120, 128]);
    large_match.play_for(RETENTION + Duration::from_secs(10));
    end_room(&api, 0, &large_match.room_id);
    late_rooms.push(fetch_ended_room(&api, 0, &large_match.room_id));
    assert_eq!(get_error_code(&cluster, &rooms[0].room_id), "archive_unavailable");
    assert_served(&cluster, &[0, 1, 2], &late_rooms);
    // Records that have outlived their retention must still be copied.
    deploy_with_empty_disks(&mut cluster, 0..3);
    assert_served(&cluster, &[0, 1, 2], &late_rooms);
    assert!(read_metric_sum(&cluster, 0, "export_failures") > 0.0);

    let _store = start_store(directory.path());
    wait_for_exports(&cluster, 1);
    wait_until("the exported records expire", || read_metric_sum(&cluster, 0, "archived_rooms") <= 1.0);
    (0..3).for_each(|index| cluster.kill_server(index));
    let empty_disk = RestartDisk { state: DiskState::Empty, snapshot_id: 0 };
    (0..3).for_each(|index| cluster.start_server(index, empty_disk).unwrap());
    cluster.wait_until_ready().unwrap();
    rooms.extend(late_rooms);
    let start = Instant::now();
    assert_served(&cluster, &[0, 1, 2], &rooms);
    println!("{} rooms were served from the bucket in {:?}", rooms.len(), start.elapsed());
    let timeline: Value =
        serde_json::from_slice(&fetch_body(&api, 1, &format!("/v1/rooms/{}/timeline", large_match.room_id))).unwrap();
    assert_eq!(timeline["events"][0]["type"], "created");
    assert_eq!(read_metric_sum(&cluster, 0, "archived_rooms"), 0.0);
}

#[test]
#[ignore = "needs weed"]
fn the_feed_delivers_an_exported_result_whose_three_disks_are_lost() {
    let (_lock, directory) = (lock_store(), tempfile::tempdir().unwrap());
    let store = start_store(directory.path());
    let mut cluster = start_servers_with_store(6);
    let api = Api::new(&cluster);
    let room_id = create_room(&api, 0, json!({"seat_count": 2, "tick_hz": 60, "input_bytes": 4})).room_id;
    end_room(&api, 0, &room_id);
    let room = fetch_ended_room(&api, 0, &room_id);
    let count_records = |name| Vec::from_iter((0..6).map(|index| read_metric_sum(&cluster, index, name)));
    wait_until("three servers have the record, and have exported it", || {
        count_records("archived_rooms").iter().sum::<f64>() >= 3.0 && count_records("unexported_replays") == [0.0; 6]
    });
    let record_counts = count_records("archived_rooms");
    let holder_indices = Vec::from_iter((0..6).filter(|&index| record_counts[index] > 0.0));
    holder_indices.iter().for_each(|&index| cluster.kill_server(index));
    let empty_disk = RestartDisk { state: DiskState::Empty, snapshot_id: 0 };
    holder_indices.iter().for_each(|&index| cluster.start_server(index, empty_disk).unwrap());
    cluster.wait_until_ready().unwrap();

    let read_feed = || crate::support::call_api(&cluster, 0, "/v1/results/read", Some(json!({}))).1;
    let mut page = Value::Null;
    wait_until("the feed is complete", || {
        page = read_feed();
        page["is_complete"] == true
    });
    assert_eq!((&page["lost_rooms"], &page["has_gap"]), (&json!([]), &json!(false)));
    assert_eq!(page["rooms"][0]["room_id"], room_id);
    assert_served(&cluster, &[0], &[room]);

    drop(store);
    wait_until("the room and the feed name the store's outage", || {
        let page = read_feed();
        let codes = [get_error_code(&cluster, &room_id), page["error"]["code"].clone()];
        assert!(codes[0] != "room_lost" && page["lost_rooms"][0].is_null(), "{codes:?}, {page}");
        codes == ["archive_unavailable"; 2]
    });
}

//! The result feed and the room listing through a killed server, a drain and a restart of all servers.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::{Duration, Instant};

use framelog_runner::{ApiCallError, ApiClient, ClusterOptions, LocalCluster};
use framelog_scenario::{DiskState, RestartDisk};
use framelog_server::api::{CreateRoomRequest, ListRoomsRequest, ReadResultsRequest, ResultResponse, RoomPhase};

use crate::drains::wait_for_successful_exit;
use crate::sessions::{Client, create_room, play_until};
use crate::support::{PROGRAM, wait_until};

type Results = BTreeMap<String, ResultResponse>;

/// A backend that learns of results only from the feed.
struct FeedReader {
    cursor: Option<String>,
    results: Results,
    page_limit: usize,
    /// The rooms of all pages, with repetitions.
    entry_count: usize,
}

impl FeedReader {
    fn new(page_limit: usize) -> Self {
        Self { cursor: None, results: Results::new(), page_limit, entry_count: 0 }
    }

    /// Reads until `has_more` is false, and returns that page's `is_complete`.
    fn read_pages(&mut self, api: &ApiClient) -> bool {
        loop {
            let request = ReadResultsRequest { cursor: self.cursor.take(), limit: Some(self.page_limit) };
            let page = api.read_results(&request).unwrap();
            assert!(page.rooms.len() <= self.page_limit && !page.has_gap);
            self.entry_count += page.rooms.len();
            self.results.extend(page.rooms.into_iter().map(|room| (room.room_id, room.result.unwrap())));
            self.cursor = Some(page.next_cursor);
            if !page.has_more {
                return page.is_complete;
            }
        }
    }
}

fn create_ended_rooms(api: &ApiClient, room_count: usize) -> Results {
    let request = CreateRoomRequest {
        seat_count: 2,
        tick_hz: 60,
        input_bytes: 4,
        join_timeout_ms: Some(600_000),
        ..CreateRoomRequest::default()
    };
    let create_ended_room = |_| {
        let (mut room_id, mut result) = (None, None);
        wait_until("a room is created and ended", || {
            room_id = room_id.take().or_else(|| Some(api.create_room(&request, None).ok()?.room_id));
            result = room_id.as_ref().and_then(|room_id| api.end_room(room_id).ok()?.result);
            result.is_some()
        });
        room_id.zip(result).unwrap()
    };
    (0..room_count).map(create_ended_room).collect()
}

/// Returns the room ids of all pages, or `None` if a page has status 503.
fn list_rooms(api: &ApiClient, state: Option<RoomPhase>, limit: usize, allow_partial: bool) -> Option<Vec<String>> {
    let mut request = ListRoomsRequest { cursor: None, state, limit: Some(limit), allow_partial };
    let mut room_ids = Vec::new();
    loop {
        let page = match api.list_rooms(&request) {
            Err(ApiCallError::Refused { status: 503, .. }) => return None,
            response => response.unwrap(),
        };
        room_ids.extend(page.rooms.into_iter().map(|room| room.room_id));
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            assert!(room_ids.is_sorted_by(|left, right| left < right));
            return Some(room_ids);
        }
    }
}

/// Checks the first listing and the first page of the feed that claim to be complete.
#[track_caller]
fn assert_all_reported(api: &ApiClient, reader: &mut FeedReader, expected: &Results) {
    wait_until("the feed is complete", || reader.read_pages(api));
    let mut room_ids = None;
    wait_until("a listing succeeds", || {
        room_ids = list_rooms(api, Some(RoomPhase::Ended), reader.page_limit, false);
        room_ids.is_some()
    });
    for (room_id, result) in expected {
        assert_eq!(reader.results.get(room_id), Some(result), "room {room_id} in the feed");
        assert!(room_ids.as_ref().unwrap().contains(room_id), "room {room_id} is not listed");
    }
}

#[test]
fn every_ended_match_is_reported_and_listed_through_a_kill_a_drain_and_a_restart() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 4)).unwrap();
    let (api, mut reader) = (&cluster.get_api_client(0).clone(), FeedReader::new(7));
    let mut expected = create_ended_rooms(api, 20);
    assert_all_reported(api, &mut reader, &expected);

    let room = create_room(&cluster, 100_000, vec![vec![1, 2, 3]]);
    let mut clients = [0, 1].map(|seat| Client::connect(&room.tokens[seat]));
    play_until(&mut clients, "the match runs", |client| client.confirmed_state.get_frame() >= 10);
    assert!(list_rooms(api, Some(RoomPhase::Running), 7, true).unwrap().contains(&room.room_id));
    assert!(!list_rooms(api, Some(RoomPhase::Ended), 7, true).unwrap().contains(&room.room_id));

    // The server dies with unread results, and the match ends without an API request.
    expected.extend(create_ended_rooms(api, 10));
    cluster.kill_server(1);
    clients.iter_mut().for_each(|client| client.session.leave());
    play_until(&mut clients, "the players have left", |client| client.session.is_closed());
    wait_until("the feed has the results while a server is down", || {
        reader.read_pages(api)
            && expected.keys().chain([&room.room_id]).all(|room_id| reader.results.contains_key(room_id))
    });
    assert!(reader.results[&room.room_id].last_frame >= Some(9));
    let room_ids = list_rooms(api, None, 7, false).unwrap();
    assert!(expected.keys().all(|room_id| room_ids.contains(room_id)));
    cluster.start_server(1, RestartDisk { state: DiskState::Empty, ..RestartDisk::default() }).unwrap();
    cluster.wait_until_ready().unwrap();
    assert_all_reported(cluster.get_api_client(1), &mut reader, &expected);

    expected.extend(create_ended_rooms(api, 10));
    cluster.terminate_server(2);
    assert_all_reported(api, &mut reader, &expected);
    expected.extend(create_ended_rooms(api, 10));
    wait_for_successful_exit(&mut cluster);
    assert_all_reported(api, &mut reader, &expected);

    // The backend is down while all servers restart.
    expected.extend(create_ended_rooms(api, 10));
    for index in [0, 1, 3] {
        cluster.kill_server(index);
        cluster.start_server(index, RestartDisk::default()).unwrap();
        wait_until("the server is ready", || cluster.get_api_client(index).is_ready());
    }
    assert_all_reported(cluster.get_api_client(3), &mut reader, &expected);
}

#[test]
fn the_expire_command_deletes_older_results_on_every_server() {
    let cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let api = cluster.get_api_client(0);
    let expire_results = |age| {
        let mut command = Command::new(PROGRAM);
        command.args(["results", "expire", "--url", api.get_base_url(), "--api-key", cluster.get_api_key()]);
        command.args(["--older-than", age]).output().unwrap().status.code()
    };
    let room_ids = Vec::from_iter(create_ended_rooms(api, 5).into_keys());
    std::thread::sleep(Duration::from_millis(3500));
    assert_eq!(["", "-1s", "soon", "200years", "1h"].map(expire_results), [2, 2, 2, 2, 0].map(Some));
    assert_eq!(list_rooms(api, None, 10, false).as_ref(), Some(&room_ids));
    assert_eq!(expire_results("1s"), Some(0));
    assert_eq!(list_rooms(api, None, 10, false), Some(Vec::new()));
    wait_until("every server has deleted the results", || {
        let is_denied =
            |room_id: &String| matches!(api.inspect_room(room_id), Err(ApiCallError::Refused { status: 404, .. }));
        let is_empty = |index| {
            cluster.get_api_client(index).fetch_metrics().unwrap().contains("framelog_archived_rooms{thread=\"0\"} 0")
        };
        room_ids.iter().all(is_denied) && (0..3).all(is_empty)
    });
}

#[test]
#[ignore = "takes 30 s"]
fn a_reader_follows_20000_ends_through_a_kill_and_a_drain() {
    let server_arguments = ["--max-rooms-per-thread", "20000"].map(str::to_owned).into();
    let mut cluster =
        LocalCluster::start(ClusterOptions { server_arguments, ..ClusterOptions::new(PROGRAM, 6) }).unwrap();
    let (api, mut reader) = (&cluster.get_api_client(0).clone(), FeedReader::new(1000));
    let start = Instant::now();
    let expected: Results = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..100).map(|_| scope.spawn(|| create_ended_rooms(api, 200))));
        let mut read_results = |result_count| {
            wait_until("the feed has the results", || {
                reader.read_pages(api);
                reader.results.len() >= result_count
            })
        };
        read_results(4000);
        cluster.kill_server(1);
        read_results(8000);
        cluster.start_server(1, RestartDisk::default()).unwrap();
        read_results(12_000);
        cluster.terminate_server(4);
        read_results(20_000);
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    println!("{} results in {} entries and {:?}", reader.results.len(), reader.entry_count, start.elapsed());
    assert_all_reported(api, &mut reader, &expected);
    println!("complete after {:?}", start.elapsed());

    let (start, mut reader) = (Instant::now(), FeedReader::new(1000));
    reader.read_pages(api);
    println!("without a cursor: {} entries in {:?}", reader.entry_count, start.elapsed());
    assert_all_reported(api, &mut reader, &expected);
}

//! A backend that creates matches, plays them with real clients and follows the result feed, through any running server.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use framelog_client::{ReplaySession, Request, RequestSource, SessionConfig, SessionState, UdpSession};
use framelog_runner::{ApiCallError, ApiClient};
use framelog_server::api::{CreateRoomResponse, ReadResultsRequest, RoomResponse};
use rand::seq::IteratorRandom;
use serde_json::json;

use crate::support::wait_until;

const REQUEST_INTERVAL: Duration = Duration::from_millis(250);

/// The inputs of each confirmed frame.
type Frames = Vec<Vec<u8>>;

#[derive(Default)]
pub struct Backend {
    /// The servers that run, by host.
    pub clients: Mutex<BTreeMap<u8, ApiClient>>,
    pub is_stopping: AtomicBool,
    /// The matches that were requested and have not ended.
    open_indices: Mutex<BTreeSet<usize>>,
}

fn take_frames(source: &mut impl RequestSource, frames: &mut Frames) {
    while let Some(request) = source.poll_request() {
        if let Request::ConfirmFrame { inputs, .. } = request {
            frames.push(inputs.get_bytes().to_vec());
        }
    }
}

/// Returns the frames on which all players agree.
fn play_match(room: &CreateRoomResponse) -> Frames {
    let connect = |token: &String| (UdpSession::connect(token, SessionConfig::default()).unwrap(), Frames::new());
    let mut players = Vec::from_iter(room.tokens.iter().map(connect));
    wait_until(&format!("the match in room {} ends", room.room_id), || {
        for (session, frames) in &mut players {
            // A session that has ended takes no input.
            session.get_local_seats().iter().for_each(|seat| _ = session.add_local_input(seat, &[rand::random()]));
            session.advance();
            take_frames(session, frames);
        }
        players.iter().all(|(session, _)| session.is_closed())
    });
    for (session, frames) in &players {
        assert_eq!(session.get_state(), SessionState::Ended, "room {}", room.room_id);
        assert!(*frames == players[0].1, "the players of room {} have different frames", room.room_id);
    }
    players.swap_remove(0).1
}

impl Backend {
    /// Repeats `call` on random servers after a 503 or a broken connection.
    fn call_api<T>(&self, description: &str, call: impl Fn(&ApiClient) -> Result<T, ApiCallError>) -> T {
        let mut response = None;
        wait_until(description, || {
            let client = self.clients.lock().unwrap().values().choose(&mut rand::rng()).cloned();
            match client.as_ref().map(&call) {
                Some(Ok(value)) => response = Some(value),
                None | Some(Err(ApiCallError::Transport(_) | ApiCallError::Refused { status: 503, .. })) => {
                    sleep(REQUEST_INTERVAL)
                }
                Some(Err(error)) => panic!("waiting until {description}: {error}"),
            }
            response.is_some()
        });
        response.unwrap()
    }

    pub fn wait_for_earlier_matches(&self) {
        let earlier_indices = self.open_indices.lock().unwrap().clone();
        wait_until("the earlier matches end", || self.open_indices.lock().unwrap().is_disjoint(&earlier_indices));
    }

    /// Creates and plays one match, and returns its room id and the players' frame count. Nobody joins every fifth.
    fn run_match(&self, index: usize) -> (String, Option<u32>) {
        let (key, has_players) = (format!("match-{index}"), !index.is_multiple_of(5));
        let (frame_limit, join_timeout_ms) = (30 + index as u32 * 37 % 300, if has_players { 120_000 } else { 500 });
        let request = json!({
            "seat_count": 2, "tick_hz": 30, "input_bytes": 1, "metadata": key,
            "frame_limit": frame_limit, "join_timeout_ms": join_timeout_ms,
        });
        let request = serde_json::from_value(request).unwrap();
        let create_room = || self.call_api(&format!("{key} has a room"), |api| api.create_room(&request, Some(&key)));
        self.open_indices.lock().unwrap().insert(index);
        let room = create_room();
        let frames = has_players.then(|| play_match(&room));
        self.open_indices.lock().unwrap().remove(&index);
        assert_eq!(create_room().room_id, room.room_id, "{key} has a second room");
        self.call_api(&format!("room {} is found", room.room_id), |api| api.inspect_room(&room.room_id));
        let Some(frames) = frames else { return (room.room_id, None) };
        assert_eq!(frames.len(), frame_limit as usize, "room {}", room.room_id);
        let mut file = None;
        wait_until(&format!("room {} has a replay", room.room_id), || {
            // The players can hear of the end before the result is final.
            file = self.call_api("a replay request is answered", |api| match api.download_replay(&room.room_id) {
                Err(ApiCallError::Refused { status: 409, .. }) => Ok(None),
                result => result.map(Some),
            });
            file.is_some()
        });
        let (mut replay, mut replay_frames) = (ReplaySession::new(&file.unwrap()).unwrap(), Frames::new());
        replay.advance(u32::MAX);
        take_frames(&mut replay, &mut replay_frames);
        assert!(replay_frames == frames, "the replay of room {} differs from the players' frames", room.room_id);
        (room.room_id, Some(frame_limit))
    }

    /// Reads a page of the feed. No operation destroys a needed disk, so no room may be lost.
    fn read_feed(&self, cursor: &mut Option<String>, rooms: &mut BTreeMap<String, RoomResponse>) {
        let request = ReadResultsRequest { cursor: cursor.clone(), limit: Some(10_000) };
        let page = self.call_api("the feed answers", |api| api.read_results(&request));
        assert_eq!((page.lost_rooms, page.has_gap), (Vec::new(), false), "lost_rooms and has_gap");
        for room in page.rooms {
            let get_hash = |room: &RoomResponse| room.result.as_ref().unwrap().history_hash.clone();
            let hash = get_hash(&room);
            assert_eq!(get_hash(rooms.entry(room.room_id.clone()).or_insert(room)), hash, "a room has two results");
        }
        *cursor = Some(page.next_cursor);
    }

    /// Runs until `is_stopping`, and checks that the feed has exactly the created rooms. Returns their number.
    pub fn run(&self) -> usize {
        let (mut cursor, mut rooms) = (None, BTreeMap::new());
        let frame_counts: BTreeMap<String, Option<u32>> = std::thread::scope(|scope| {
            let mut matches = Vec::new();
            while !self.is_stopping.load(Ordering::Relaxed) {
                let index = matches.len();
                matches.push(scope.spawn(move || self.run_match(index)));
                self.read_feed(&mut cursor, &mut rooms);
                sleep(REQUEST_INTERVAL);
            }
            matches.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        wait_until("the feed has every room", || {
            self.read_feed(&mut cursor, &mut rooms);
            frame_counts.keys().all(|room_id| rooms.contains_key(room_id))
        });
        for room in rooms.values() {
            let frame_count = room.result.as_ref().unwrap().last_frame.map_or(0, |frame| frame + 1);
            let expected_count = frame_counts.get(&room.room_id).unwrap_or_else(|| panic!("no request got {room:?}"));
            assert!(expected_count.is_none_or(|count| count == frame_count), "{room:?}");
        }
        // Every result has also outlasted the later operations, and no other room is left.
        let listed_room_ids = self.call_api("the listing answers", |api| {
            let page = api.list_rooms(&serde_json::from_value(json!({"limit": 10_000})).unwrap())?;
            Ok(BTreeSet::from_iter(page.rooms.into_iter().map(|room| room.room_id)))
        });
        assert_eq!(listed_room_ids, frame_counts.keys().cloned().collect());
        for room_id in frame_counts.keys() {
            self.call_api(&format!("room {room_id} has a replay"), |api| api.download_replay(room_id));
        }
        frame_counts.len()
    }
}

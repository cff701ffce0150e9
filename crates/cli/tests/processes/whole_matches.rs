//! Four-player matches of real clients that play to their last frame, on a thread of their own.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use framelog_client::{ReplaySession, Request, RequestSource, SessionConfig, SessionState, UdpSession};
use framelog_runner::{ApiClient, LocalCluster};

use crate::support::wait_until;

pub const SEAT_COUNT: usize = 4;
const FRAME_COUNT: usize = 480;
const LOOP_INTERVAL: Duration = Duration::from_millis(4);
/// More frames than can be committed without any player knowing, so that these show a room that confirms again.
const RESUMPTION_FRAME_COUNT: usize = 6;

/// The inputs of one frame, with each seat's missed marker.
type Frame = String;

struct Player {
    session: UdpSession,
    /// Each confirmed frame with its arrival.
    frames: Vec<(Frame, Instant)>,
    /// An offline player neither sends nor reads.
    is_online: bool,
}

impl Player {
    fn advance(&mut self) {
        for seat in self.session.get_local_seats().iter() {
            // A session that has ended takes no input.
            _ = self.session.add_local_input(seat, &rand::random::<[u8; 4]>());
        }
        self.session.advance();
        self.frames.extend(take_confirmed_frames(&mut self.session).into_iter().map(|frame| (frame, Instant::now())));
    }
}

fn take_confirmed_frames(source: &mut impl RequestSource) -> Vec<Frame> {
    let mut frames = Vec::new();
    while let Some(request) = source.poll_request() {
        if let Request::ConfirmFrame { inputs, .. } = request {
            frames.push(format!("{:?}", Vec::from_iter(inputs.iter())));
        }
    }
    frames
}

pub struct WholeMatches {
    pub room_ids: Vec<String>,
    /// Ordered by room and seat. The thread ends once this is dropped.
    players: Arc<Mutex<Vec<Player>>>,
}

impl WholeMatches {
    /// Returns once every player has confirmed frames.
    pub fn start(cluster: &LocalCluster, room_count: usize) -> Self {
        let request =
            serde_json::json!({"seat_count": SEAT_COUNT, "tick_hz": 60, "input_bytes": 4, "frame_limit": FRAME_COUNT});
        let request = serde_json::from_value(request).unwrap();
        let rooms = (0..room_count).map(|_| cluster.get_api_client(0).create_room(&request, None).unwrap());
        let (room_ids, tokens): (Vec<_>, Vec<_>) = rooms.map(|room| (room.room_id, room.tokens)).unzip();
        let connect = |token: &String| Player {
            session: UdpSession::connect(token, SessionConfig::default()).unwrap(),
            frames: Vec::new(),
            is_online: true,
        };
        let players = Arc::new(Mutex::new(Vec::from_iter(tokens.iter().flatten().map(connect))));
        let weak_players = Arc::downgrade(&players);
        std::thread::spawn(move || {
            while let Some(players) = weak_players.upgrade() {
                players.lock().unwrap().iter_mut().filter(|player| player.is_online).for_each(Player::advance);
                drop(players);
                std::thread::sleep(LOOP_INTERVAL);
            }
        });
        let matches = Self { room_ids, players };
        matches.wait_for_frames(30);
        matches
    }

    /// `is_online` is given each player's index.
    pub fn set_online(&self, is_online: impl Fn(usize) -> bool) {
        self.players
            .lock()
            .unwrap()
            .iter_mut()
            .enumerate()
            .for_each(|(index, player)| player.is_online = is_online(index));
    }

    /// Returns the most frames that a player of each room has.
    pub fn count_frames(&self) -> Vec<usize> {
        let count_room_frames = |room: &[Player]| room.iter().map(|player| player.frames.len()).max().unwrap();
        self.players.lock().unwrap().chunks(SEAT_COUNT).map(count_room_frames).collect()
    }

    /// Waits until each online player has `frame_count` more frames than its room has now.
    pub fn wait_for_frames(&self, frame_count: usize) {
        self.wait_for_frames_after(&self.count_frames(), frame_count);
    }

    /// Returns when the last online player got the frame that is `frame_count` past its room's element of `counts`.
    fn wait_for_frames_after(&self, counts: &[usize], frame_count: usize) -> Instant {
        let mut arrivals = None;
        wait_until("all players have further frames", || {
            let players = self.players.lock().unwrap();
            let online_players = players.iter().enumerate().filter(|(_, player)| player.is_online);
            arrivals = online_players
                .map(|(index, player)| Some(player.frames.get(counts[index / SEAT_COUNT] + frame_count - 1)?.1))
                .collect::<Option<Vec<_>>>();
            arrivals.is_some()
        });
        arrivals.into_iter().flatten().max().unwrap()
    }

    /// Returns the time from the call of `start_servers` until every online player has new frames.
    pub fn measure_resumption(&self, start_servers: impl FnOnce()) -> Duration {
        let (counts, start) = (self.count_frames(), Instant::now());
        start_servers();
        self.wait_for_frames_after(&counts, RESUMPTION_FRAME_COUNT) - start
    }

    /// Waits until the session of each online player is over, and asserts that it is `expected`.
    pub fn wait_for_final_state(&self, expected: SessionState) {
        wait_until("all sessions are over", || {
            let players = self.players.lock().unwrap();
            players.iter().filter(|player| player.is_online).all(|player| {
                let state = player.session.get_state();
                assert!(
                    state == expected || !matches!(state, SessionState::Ended | SessionState::Failed(_)),
                    "{state:?}"
                );
                state == expected
            })
        });
    }

    /// Asserts that the matches end for every online player, and that every player's frames are those of the replay.
    pub fn finish(&self, api_client: &ApiClient) {
        self.wait_for_final_state(SessionState::Ended);
        assert_eq!(self.compare_with_replays(|room_id| api_client.download_replay(room_id).ok()), self.count_frames());
        assert!(self.count_frames().iter().all(|frame_count| *frame_count == FRAME_COUNT));
    }

    /// Asserts that no player has a frame that differs from that of its room's replay, and returns the replays' lengths.
    pub fn compare_with_replays(&self, download_replay: impl Fn(&str) -> Option<Vec<u8>>) -> Vec<usize> {
        let compare_room = |(room_index, room_id): (usize, &String)| {
            let mut file = None;
            wait_until("the replay is served", || {
                file = download_replay(room_id);
                file.is_some()
            });
            let mut replay = ReplaySession::from_partial_file(&file.unwrap()).unwrap();
            assert_eq!(replay.get_room_id().to_string(), *room_id);
            replay.advance(u32::MAX);
            let expected_frames = take_confirmed_frames(&mut replay);
            for player in &self.players.lock().unwrap()[room_index * SEAT_COUNT..][..SEAT_COUNT] {
                for (index, ((frame, _), expected)) in player.frames.iter().zip(&expected_frames).enumerate() {
                    assert_eq!(frame, expected, "frame {index} of room {room_id}");
                }
            }
            expected_frames.len()
        };
        self.room_ids.iter().enumerate().map(compare_room).collect()
    }
}

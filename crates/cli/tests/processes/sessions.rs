//! The client's features over real sockets: couch play, a spectator, a relaunch and desync detection, in one match.

mod changing_links;
mod checksums;
mod max_wait;
mod reconnect_window;

use std::time::Duration;

use framelog_arena::{Arena, ArenaGame, choose_buttons};
use framelog_client::{Checkpoint, Event, Request, RequestSource, SeatSet, SessionConfig, UdpSession};
use framelog_runner::{ClusterOptions, LocalCluster};
use framelog_server::api::{CreateRoomRequest, CreateRoomResponse};

use crate::support::{PROGRAM, wait_until};

const FRAME_LIMIT: u32 = 480;
const DESYNC_FRAME: u32 = 300;
const SEAT_COUNT: usize = 4;

/// Maps a frame and its true checksum to the one that the game reports, if any.
pub type ChecksumMapping = fn(u32, u64) -> Option<u64>;

pub struct Client {
    pub session: UdpSession,
    game: ArenaGame,
    pub confirmed_state: Arena,
    pub map_checksum: ChecksumMapping,
    pub events: Vec<Event>,
}

struct ChecksumFilter<'a>(&'a mut UdpSession, ChecksumMapping);

impl RequestSource for ChecksumFilter<'_> {
    fn poll_request(&mut self) -> Option<Request<'_>> {
        self.0.poll_request()
    }

    fn report_checksum(&mut self, frame: u32, checksum: u64) {
        if let Some(checksum) = self.1(frame, checksum) {
            self.0.report_checksum(frame, checksum);
        }
    }
}

impl Client {
    fn new(session: UdpSession, state: Arena) -> Self {
        let game = ArenaGame::new(state.clone(), session.get_config().get_slot_count());
        Self { session, game, confirmed_state: state, map_checksum: |_, checksum| Some(checksum), events: Vec::new() }
    }

    pub fn connect(token: &str) -> Self {
        Self::new(UdpSession::connect(token, SessionConfig::default()).unwrap(), Arena::new(SEAT_COUNT))
    }

    pub fn play(&mut self) {
        for seat in self.session.get_local_seats().iter() {
            self.session.add_local_input(seat, &[choose_buttons(self.game.get_state(), seat, 1)]).unwrap();
        }
        self.session.advance();
        let source = &mut ChecksumFilter(&mut self.session, self.map_checksum);
        self.game.handle_requests(source, |_, _, state| self.confirmed_state.clone_from(state));
        self.events.extend(std::iter::from_fn(|| self.session.poll_event()));
    }
}

pub fn play_until(clients: &mut [Client], description: &str, is_done: impl Fn(&Client) -> bool) {
    wait_until(description, || {
        for _ in 0..5 {
            clients.iter_mut().for_each(Client::play);
            std::thread::sleep(Duration::from_millis(4));
        }
        clients.iter().all(&is_done)
    });
}

pub fn create_room(cluster: &LocalCluster, frame_limit: u32, seat_groups: Vec<Vec<usize>>) -> CreateRoomResponse {
    let request = CreateRoomRequest {
        seat_count: SEAT_COUNT,
        tick_hz: 60,
        input_bytes: 1,
        join_timeout_ms: None,
        max_wait_ms: None,
        frame_limit: Some(frame_limit),
        seat_groups,
        ..Default::default()
    };
    cluster.get_api_client(0).create_room(&request, None).unwrap()
}

#[test]
fn couch_players_a_spectator_and_a_relaunched_app_finish_a_match_through_a_failover() {
    let mut cluster = LocalCluster::start(ClusterOptions::new(PROGRAM, 3)).unwrap();
    let room = create_room(&cluster, FRAME_LIMIT, vec![vec![0, 1]]);
    let spectator_token = cluster.get_api_client(1).create_spectator_token(room.room_id.parse().unwrap(), 500).unwrap();
    let mut clients =
        [&room.tokens[0], &room.tokens[2], &room.tokens[3], &spectator_token].map(|token| Client::connect(token));
    clients[2].map_checksum = |frame, checksum| Some(checksum ^ u64::from(frame >= DESYNC_FRAME));
    play_until(&mut clients, "the match runs", |client| client.confirmed_state.get_frame() >= 30);

    let checkpoint = Checkpoint::from_bytes(&clients[1].session.create_checkpoint().to_bytes()).unwrap();
    let session = UdpSession::resume(&room.tokens[2], &checkpoint, SessionConfig::default()).unwrap();
    clients[1] = Client::new(session, clients[1].confirmed_state.clone());
    let leader = cluster.find_leader(&room.room_id).unwrap();
    cluster.kill_server(leader);
    play_until(&mut clients, "the match ends", |client| client.session.is_closed());

    for client in &clients {
        assert_eq!(client.events.last(), Some(&Event::Ended { frame_count: FRAME_LIMIT }));
        assert_eq!(client.confirmed_state, clients[0].confirmed_state);
        let desync = Event::Desync { frame: DESYNC_FRAME, minority_seats: SeatSet::from_seat(3) };
        assert!(client.events.contains(&desync), "{:?}", client.events);
    }
    let desync = cluster.get_api_client((leader + 1) % 3).inspect_room(&room.room_id).unwrap().desync.unwrap();
    assert_eq!((desync.frame, desync.minority_seats), (DESYNC_FRAME, vec![3]));
}

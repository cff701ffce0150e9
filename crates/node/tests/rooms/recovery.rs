//! A committed entry is final, and a room resumes exactly when the disks that answer prove that they have all of them.

mod closures;
mod damaged_disks;
mod finality;
mod memory_snapshots;
mod old_disk;
mod receipts;
mod restarts;

use framelog_client::{Event, Feature, RoomSettings, SessionConfig, SessionState};
use framelog_cluster::{ApiRequest, ApiResponse, RoomInfo};
use framelog_testkit::{Player, Restart, SETTINGS, World};

/// Each pair of different nodes, in both orders.
const NODE_PAIRS: [(usize, usize); 6] = [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)];

/// A match with backfill that has run for 1.5 s, and the roles of its nodes at that time.
struct Match {
    world: World,
    leader: usize,
    /// The follower that a test stops, so that it misses entries.
    lagging: usize,
    follower: usize,
    /// The length of each node's WAL at the latest [`Self::copy_disks`].
    batch_counts: [usize; 3],
}

impl Match {
    fn new(settings: RoomSettings) -> Self {
        Self::from_world(World::with_players(settings.with_features([Feature::Backfill].into()), Default::default()))
    }

    fn from_world(mut world: World) -> Self {
        world.run_for_ms(1500);
        let leader = world.get_leader();
        let (lagging, follower) = ((leader + 1) % 3, (leader + 2) % 3);
        let mut game = Self { world, leader, lagging, follower, batch_counts: [0; 3] };
        game.copy_disks();
        game
    }

    fn copy_disks(&mut self) {
        self.batch_counts = [0, 1, 2].map(|node| self.world.get_batch_count(node));
    }

    /// Restarts `node` with the copy of its disk.
    fn restore_disk(&mut self, node: usize, restart: Restart) {
        self.world.disks[node].truncate(self.batch_counts[node]);
        self.world.start_nodes([node], restart);
    }

    fn stop_lagging_node(&mut self) {
        self.world.run_for_ms(200);
        self.world.is_running[self.lagging] = false;
    }

    /// Stops the lagging node, and runs `play`. All nodes then restart without what that has added, with no player online.
    fn lose_entries<T>(&mut self, restart: Restart, play: impl FnOnce(&mut Self) -> T) -> T {
        self.copy_disks();
        self.world.is_running[self.lagging] = false;
        let result = play(self);
        self.set_links_up(false);
        (0..3).for_each(|node| self.restore_disk(node, restart));
        result
    }

    fn set_links_up(&mut self, is_up: bool) {
        self.world.players.iter_mut().for_each(|player| player.set_link_up(is_up));
    }

    fn call_room_api(&mut self, request: ApiRequest) -> Option<Box<RoomInfo>> {
        if let ApiResponse::Room(info) = self.world.call_api(request) { Some(info) } else { None }
    }

    fn inspect_room(&mut self) -> Option<Box<RoomInfo>> {
        self.call_room_api(ApiRequest::InspectRoom { room_id: self.world.get_room().room_id })
    }

    /// Returns the frame count of the result.
    #[track_caller]
    fn end_room(&mut self) -> u32 {
        let request = ApiRequest::EndRoom { room_id: self.world.get_room().room_id };
        self.call_room_api(request).expect("the API serves the result").frame_count
    }

    #[track_caller]
    fn kick_seat(&mut self, seat: usize) {
        let request = ApiRequest::KickSeat { room_id: self.world.get_room().room_id, seat, generation: None };
        self.call_room_api(request).expect("the API confirms the kick");
    }

    /// Kicks seat 0, and returns the token of its next player.
    fn backfill_first_seat(&mut self) -> String {
        self.kick_seat(0);
        let request = ApiRequest::CreateSeatToken {
            room_id: self.world.get_room().room_id,
            seat: 0,
            is_backfill: true,
            players: Vec::new(),
        };
        let ApiResponse::SeatToken { token, .. } = self.world.call_api(request) else { panic!("no backfill token") };
        token
    }

    /// Starts a session, has it play for 2 s, and returns its index.
    #[track_caller]
    fn play_new_session(&mut self, token: &str) -> usize {
        let index = self.world.add_player(token, SessionConfig::default());
        self.world.run_for_ms(2000);
        assert_eq!(self.world.players[index].session.get_state(), SessionState::Playing);
        index
    }

    /// Asserts that no running node leads the room at any time in `duration_ms`, and that the API then has no answer.
    #[track_caller]
    fn assert_paused_for_ms(&mut self, duration_ms: u64) {
        assert!(!self.world.wait_for_leader(duration_ms), "the room continues without proof that its log is complete");
        assert_eq!(self.inspect_room(), None, "the API answers for a paused room");
    }

    /// Asserts that the player `index` gets frames beyond those of the running nodes' logs within `timeout_ms`.
    #[track_caller]
    fn assert_resumes(&mut self, index: usize, timeout_ms: u64, case: impl std::fmt::Debug) {
        let world = &mut self.world;
        let start_us = world.now_us;
        assert!(world.wait_for_leader(timeout_ms), "no leader within {timeout_ms} ms for {case:?}");
        let leader = world.find_leading_node().unwrap();
        let room_id = world.get_room().room_id;
        let length = world.get_node(leader).get_room(room_id).unwrap().get_replica().get_log().get_length();
        // The entries after the new leader's first one are new frames.
        while world.players[index].session.get_history().is_none_or(|history| history.get_length() < length + 5) {
            assert!(world.now_us < start_us + timeout_ms * 1000, "no new frame within {timeout_ms} ms for {case:?}");
            world.run_for_ms(1);
        }
        world.assert_histories_agree();
    }
}

fn has_ended(player: &Player) -> bool {
    player.events.iter().any(|event| matches!(event, Event::Ended { .. }))
}

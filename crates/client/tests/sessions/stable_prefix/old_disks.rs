//! Whatever a player or the room API was told survives a recovery with an old disk.

use framelog_client::{Checkpoint, Event, Feature, Refusal, RoomSettings, SessionConfig, SessionError, SessionState};
use framelog_cluster::{ApiRequest, ApiResponse, RoomInfo};

use crate::player::{Execution, Player};
use crate::world::{SETTINGS, World};

/// A running match with backfill, and the length of an old copy of its leader's disk.
struct Match {
    world: World,
    leader: usize,
    lagging: usize,
    follower: usize,
    batch_count: usize,
}

impl Match {
    fn new(settings: RoomSettings) -> Self {
        Self::from_world(World::with_players(settings.with_features([Feature::Backfill].into()), Default::default()))
    }

    fn from_world(mut world: World) -> Self {
        world.run_for_ms(1500);
        let leader = world.get_leader();
        let batch_count = world.get_batch_count(leader);
        Self { world, leader, lagging: (leader + 1) % 3, follower: (leader + 2) % 3, batch_count }
    }

    fn stop_lagging_node(&mut self) {
        self.world.run_for_ms(200);
        self.world.is_running[self.lagging] = false;
    }

    fn set_links_up(&mut self, is_up: bool) {
        self.world.players.iter_mut().for_each(|player| player.set_link_up(is_up));
    }

    /// Leaves only the two nodes that lack everything since `stop_lagging_node`.
    fn restore_old_disk(&mut self) {
        (self.world.is_running[self.lagging], self.world.is_running[self.follower]) = (true, false);
        self.world.restart_node_with_old_disk(self.leader, self.batch_count);
    }

    fn recover_with_all_players(&mut self) {
        self.restore_old_disk();
        self.set_links_up(true);
        self.world.run_for_ms(3000);
    }

    fn kick_seat(&mut self, seat: usize) -> bool {
        let request = ApiRequest::KickSeat { room_id: self.world.get_room().room_id, seat, generation: None };
        matches!(self.world.call_api(request), ApiResponse::Room(_))
    }

    fn reopen_first_seat(&mut self) -> String {
        let request =
            ApiRequest::CreateSeatToken { room_id: self.world.get_room().room_id, seat: 0, is_backfill: true };
        let ApiResponse::SeatToken { token, .. } = self.world.call_api(request) else { panic!("no backfill token") };
        token
    }

    /// Starts a session, has it play for 2 s, and returns its index.
    fn play_new_session(&mut self, token: &str) -> usize {
        let index = self.world.add_player(token, SessionConfig::default());
        self.world.run_for_ms(2000);
        assert_eq!(self.world.players[index].session.get_state(), SessionState::Playing);
        index
    }

    fn inspect_room(&mut self) -> Option<Box<RoomInfo>> {
        match self.world.call_api(ApiRequest::InspectRoom { room_id: self.world.get_room().room_id }) {
            ApiResponse::Room(info) => Some(info),
            _ => None,
        }
    }

    /// Kicks the only player while it is offline, and checks that a recovery from the present disk undoes no confirmed kick.
    #[track_caller]
    fn assert_confirmed_kick_survives(&mut self) {
        self.set_links_up(false);
        self.batch_count = self.world.get_batch_count(self.leader);
        let is_confirmed = self.kick_seat(0);
        self.recover_with_all_players();
        assert!(!is_confirmed || self.inspect_room().is_none(), "the kick was undone");
    }

    #[track_caller]
    fn assert_paused(&mut self) {
        assert!(self.inspect_room().is_none(), "the room continued from a log that lacks served entries");
    }
}

#[test]
fn a_backfilled_player_keeps_its_confirmed_frames() {
    let mut game = Match::new(SETTINGS);
    assert!(game.kick_seat(0));
    let token = game.reopen_first_seat();
    assert!(game.kick_seat(1));
    game.stop_lagging_node();
    let index = game.play_new_session(&token);
    game.set_links_up(false);
    game.restore_old_disk();
    game.assert_paused();

    game.set_links_up(true);
    game.world.is_running = [true; 3];
    game.world.measure_for_ms(4000);
    assert!(game.world.players[index].stats.confirmed_frame_count > 60);
}

#[test]
fn a_newer_session_keeps_its_confirmed_frames() {
    for (play_ms, is_connected) in [(2000, true), (2000, false), (22_000, true), (22_000, false)] {
        let mut game = Match::new(SETTINGS.with_reconnect_window_ms(60_000));
        game.set_links_up(false);
        game.stop_lagging_node();
        let index = game.world.add_player(&game.world.get_token(0), SessionConfig::default());
        game.world.run_for_ms(play_ms);
        assert!(play_ms < 20_000 || game.world.players[index].get_confirmed_frame_count() > 1200);
        game.restore_old_disk();
        game.set_links_up(true);
        game.world.players[index].set_link_up(is_connected);
        game.world.run_for_ms(3000);
        game.world.is_running = [true; 3];
        game.world.measure_for_ms(5000);
        assert!(game.world.players[1].stats.confirmed_frame_count > 60);
        game.world.assert_histories_agree();
    }
}

#[test]
fn a_connected_newer_session_objects_although_the_old_sessions_clock_has_stopped() {
    let mut game = Match::new(SETTINGS.with_seat_count(1));
    game.set_links_up(false);
    game.stop_lagging_node();
    let index = game.world.add_player(&game.world.get_token(0), SessionConfig::default());
    game.world.players[0].execution = Execution::Suspended;
    game.world.run_for_ms(22_000);
    assert!(game.world.players[index].get_confirmed_frame_count() > 1200);
    game.world.players[0].execution = Execution::Running;
    game.recover_with_all_players();
    game.assert_paused();
}

#[test]
fn a_confirmed_kick_of_the_last_player_is_not_undone() {
    for (is_connected, retry_count) in [(true, 0), (false, 0), (false, 8)] {
        let mut game = Match::new(SETTINGS.with_seat_count(1).with_reconnect_window_ms(60_000));
        game.set_links_up(is_connected);
        game.stop_lagging_node();
        let is_confirmed = (0..=retry_count).any(|_| game.kick_seat(0));
        assert_eq!(is_confirmed, is_connected || retry_count > 0);
        game.world.run_for_ms(200);
        game.recover_with_all_players();
        assert_eq!(game.inspect_room().is_none(), is_confirmed);

        game.world.is_running = [true; 3];
        game.world.run_for_ms(3000);
        let state = game.world.players[0].session.get_state();
        assert_eq!(state == SessionState::Failed(SessionError::Refused(Refusal::Kicked)), is_confirmed, "{state:?}");
        assert_eq!(game.inspect_room().map(|info| info.has_ended()), Some(is_confirmed));
    }
}

#[test]
fn players_who_were_offline_during_a_release_do_not_discard_the_result() {
    let mut game = Match::new(SETTINGS);
    game.set_links_up(false);
    game.stop_lagging_node();
    assert_eq!(super::end_room(&mut game.world), None);
    game.world.run_for_ms(17_000);
    let frame_count = super::end_room(&mut game.world).expect("the result is released after 20 s");
    game.recover_with_all_players();
    game.assert_paused();

    game.world.is_running = [true; 3];
    game.world.run_for_ms(3000);
    assert_eq!(super::end_room(&mut game.world), Some(frame_count));
}

#[test]
fn connected_players_stay_current_witnesses() {
    let mut game = Match::new(SETTINGS);
    game.world.run_for_ms(25_000);
    game.world.is_running = [0, 1, 2].map(|node| node == game.lagging);
    game.world.run_for_ms(15_000);
    game.world.restart_node(game.leader);
    game.world.is_running[game.leader] = true;
    game.world.measure_for_ms(3000);
    assert!(game.world.players[0].stats.confirmed_frame_count > 60);
}

#[test]
fn the_room_api_reports_no_frame_or_expiry_that_a_recovery_discards() {
    for window_ms in [3000, 20_000] {
        let mut game = Match::new(SETTINGS.with_reconnect_window_ms(window_ms));
        game.world.players[0].set_link_up(false);
        game.world.players[1].downlink.is_blocked = [true; 3];
        game.stop_lagging_node();
        game.world.run_for_ms(6000);
        let earlier = game.inspect_room().expect("two servers are running");
        game.recover_with_all_players();
        let later = game.inspect_room().expect("the room has recovered");
        assert!(earlier.frame_count <= later.frame_count && earlier.seats == later.seats);
    }
}

#[test]
fn a_resumed_follower_refuses_no_session_for_a_discarded_expiry() {
    let mut game = Match::new(SETTINGS.with_reconnect_window_ms(3000));
    game.world.players[0].set_link_up(false);
    game.world.players[1].downlink.is_blocked = [true; 3];
    game.stop_lagging_node();
    game.world.run_for_ms(6000);
    game.recover_with_all_players();
    (game.world.is_running, game.world.has_peer_link) = ([false; 3], [false; 3]);
    game.world.is_running[game.follower] = true;
    let index = game.world.add_player(&game.world.get_token(0), SessionConfig::default());
    game.world.players[index].set_rtt_ms(2);
    game.world.run_for_ms(1000);
    assert!(!game.world.players[index].session.is_closed());
}

#[test]
fn a_backfilled_player_objects_to_a_short_log() {
    let mut game = Match::new(SETTINGS);
    assert!(game.kick_seat(0));
    game.stop_lagging_node();
    let token = game.reopen_first_seat();
    game.play_new_session(&token);
    game.world.players[1].set_link_up(false);
    game.restore_old_disk();
    game.world.wipe_node(game.follower);
    game.world.restart_node(game.lagging);
    game.world.is_running = [true; 3];
    game.world.run_for_ms(3000);
    game.assert_paused();
}

/// Returns `checkpoint` with a receipt that no server has signed.
fn forge_receipt(checkpoint: &Checkpoint) -> Checkpoint {
    const TAG_OFFSET: usize = 22;
    let mut bytes = checkpoint.to_bytes();
    bytes[TAG_OFFSET] ^= 1;
    let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
    *checksum = framelog_protocol::extend_chain_hash(0, content).to_le_bytes();
    Checkpoint::from_bytes(&bytes).unwrap()
}

/// Restarts all servers while one session reports a longer history, and returns whether its roommate plays on. That
/// history is from a world with the same secret and room id, so its receipt is valid until `edit_checkpoint` changes it.
fn restart_with_longer_history(is_disk_lost: bool, edit_checkpoint: fn(&Checkpoint) -> Checkpoint) -> bool {
    let mut other = Match::new(SETTINGS).world;
    other.run_for_ms(5000);
    let checkpoint =
        (edit_checkpoint(&other.players[0].session.create_checkpoint()), other.players[0].confirmed_state.clone());
    let mut game = Match::new(SETTINGS);
    game.set_links_up(false);
    let world = &mut game.world;
    if is_disk_lost {
        world.wipe_node(0)
    } else {
        world.restart_node(0)
    }
    (1..3).for_each(|node| world.restart_node(node));
    world.players.push(Player::new(2, &world.get_token(0), SessionConfig::default(), Some(checkpoint), world.now_us));
    world.run_for_ms(4000);
    world.players[1].set_link_up(true);
    world.measure_for_ms(3000);
    world.players[1].stats.confirmed_frame_count > 60
}

#[test]
fn one_invented_history_does_not_end_a_match_that_three_disks_hold() {
    assert!(restart_with_longer_history(false, forge_receipt));
}

#[test]
fn one_invented_history_does_not_end_a_match_that_two_disks_hold() {
    assert!(restart_with_longer_history(true, forge_receipt));
}

#[test]
fn the_receipt_in_a_stored_checkpoint_stops_a_short_log() {
    assert!(!restart_with_longer_history(false, |checkpoint| Checkpoint::from_bytes(&checkpoint.to_bytes()).unwrap()));
}

#[test]
fn players_in_a_long_lobby_stay_current_witnesses() {
    let settings = SETTINGS.with_join_timeout_ms(120_000).with_features([Feature::ReadySignal].into());
    let mut world = World::with_players(settings, SessionConfig::default());
    world.run_for_ms(22_000);
    let leader = world.get_leader();
    world.is_running[leader] = false;
    world.restart_node((leader + 1) % 3);
    world.players.iter_mut().for_each(|player| player.session.set_ready());
    world.measure_for_ms(4000);
    assert!(world.players[0].stats.confirmed_frame_count > 60);
}

#[test]
fn a_session_that_has_not_received_its_claim_is_no_current_witness() {
    let mut game = Match::new(SETTINGS.with_reconnect_window_ms(60_000));
    game.set_links_up(false);
    game.stop_lagging_node();
    game.world.run_for_ms(19_000);
    let index = game.world.add_player(&game.world.get_token(0), SessionConfig::default());
    while !game.world.players[index].events.contains(&Event::Joined) {
        game.world.run_for_ms(1);
    }
    game.set_links_up(false);
    game.world.run_for_ms(100);
    game.batch_count = game.world.get_batch_count(game.leader);
    game.world.run_for_ms(2000);
    assert!(game.inspect_room().is_some_and(|info| info.frame_count > 1250));
    game.recover_with_all_players();
    game.assert_paused();
}

#[test]
fn a_session_that_gets_its_claim_by_a_release_is_awaited_again() {
    let mut game = Match::new(SETTINGS.with_seat_count(1).with_reconnect_window_ms(60_000));
    game.set_links_up(false);
    game.stop_lagging_node();
    game.world.run_for_ms(15_000);
    let index = game.world.add_player(&game.world.get_token(0), SessionConfig::default());
    let has_claim = |player: &Player| player.session.get_history().is_some_and(|h| h.get_seats()[0].claim_count == 2);
    while !has_claim(&game.world.players[index]) {
        game.world.run_step(250);
    }
    game.assert_confirmed_kick_survives();
}

#[test]
fn a_player_who_returns_to_a_lobby_after_a_release_is_awaited_again() {
    let features = [Feature::ReadySignal, Feature::Commands].into();
    let settings = SETTINGS.with_seat_count(1).with_join_timeout_ms(120_000).with_features(features);
    let mut game = Match::from_world(World::with_players(settings, SessionConfig::default()));
    game.set_links_up(false);
    game.stop_lagging_node();
    let room_id = game.world.get_room().room_id;
    game.world.call_api(ApiRequest::SendCommand { room_id, payload: vec![1], idempotency_key: None });
    game.world.run_for_ms(19_000);
    game.set_links_up(true);
    game.world.run_for_ms(4000);
    game.assert_confirmed_kick_survives();
}

/// Damages two disks, so that only player 0 has the last frames. Its roommate and the third node stop `lag_ms` after the
/// disks were copied, and the roommate confirms the short log if it `is_roommate_connected`.
fn assert_returning_player_objects(is_disk_lost: bool, lag_ms: u64, is_roommate_connected: bool, absence_ms: u64) {
    let mut game = Match::new(SETTINGS);
    let follower_batch_count = if is_disk_lost { 0 } else { game.world.get_batch_count(game.follower) };
    game.world.run_for_ms(lag_ms);
    game.world.players[1].set_link_up(false);
    game.world.is_running[game.lagging] = false;
    game.world.run_for_ms(1000);
    game.set_links_up(false);
    game.restore_old_disk();
    game.world.restart_node_with_old_disk(game.follower, follower_batch_count);
    game.world.restart_node(game.lagging);
    game.world.is_running = [true; 3];
    game.world.players[1].set_link_up(is_roommate_connected);
    game.world.run_for_ms(absence_ms);
    game.set_links_up(true);
    game.world.run_for_ms(3000);
    game.assert_paused();
}

#[test]
fn a_player_who_returns_within_its_window_objects_to_a_short_log() {
    for (is_disk_lost, lag_ms, is_roommate_connected) in
        [(true, 200, false), (true, 0, true), (false, 1000, true), (false, 300, false)]
    {
        assert_returning_player_objects(is_disk_lost, lag_ms, is_roommate_connected, 19_500);
    }
}

#[test]
fn an_absent_player_delays_a_recovery_with_an_empty_disk_by_its_window_each_time() {
    let mut world = Match::new(SETTINGS.with_reconnect_window_ms(60_000)).world;
    world.players[0].set_link_up(false);
    for wiped_node in [0, 1] {
        (0..3).for_each(|node| if node == wiped_node { world.wipe_node(node) } else { world.restart_node(node) });
        world.run_for_ms(100);
        world.measure_for_ms(20_000);
        assert_eq!(world.players[1].stats.confirmed_frame_count, 0);
        world.measure_for_ms(6000);
        assert!(world.players[1].stats.confirmed_frame_count > 60);
    }
}

#[test]
fn one_connected_player_outweighs_three_short_logs() {
    assert_returning_player_objects(false, 0, false, 300);
}

/// Outside the fault model: two disks are damaged.
#[test]
#[should_panic(expected = "the room continued from a log that lacks served entries")]
fn known_issue_a_returning_player_objects_to_short_logs_that_end_together() {
    assert_returning_player_objects(false, 0, true, 5000);
}

#[test]
fn players_are_current_witnesses_as_soon_as_a_long_pause_ends() {
    for is_restarted in [true, false] {
        let Match { mut world, leader, lagging, .. } = Match::new(SETTINGS);
        (world.is_running, world.has_peer_link) = ([!is_restarted; 3], [false; 3]);
        world.run_for_ms(22_000);
        if is_restarted {
            [leader, lagging].into_iter().for_each(|node| world.restart_node(node));
        }
        (world.is_running, world.has_peer_link) = ([true; 3], [true; 3]);
        world.measure_for_ms(800);
        assert!(world.players[0].stats.confirmed_frame_count > 0);
        world.is_running[leader] = false;
        world.restart_node((leader + 2) % 3);
        world.measure_for_ms(3000);
        assert!(world.players[0].stats.confirmed_frame_count > 60, "is_restarted = {is_restarted}");
    }
}

#[test]
fn restarted_voters_do_not_show_the_api_that_a_deposed_leader_is_current() {
    for step_count in (0..400).step_by(20) {
        let Match { mut world, leader, lagging, follower, .. } = Match::new(SETTINGS);
        world.is_running[leader] = false;
        assert!(super::end_room(&mut world).is_some());
        world.players.clear();
        [lagging, follower].into_iter().for_each(|node| world.wipe_node(node));
        (0..step_count).for_each(|_| world.run_step(250));
        world.is_running[leader] = true;
        let request = ApiRequest::InspectRoom { room_id: world.get_room().room_id };
        for _ in 0..300 {
            let now_us = world.now_us;
            world.get_node(leader).handle_api_request(now_us, now_us, request.clone());
            world.run_for_ms(1);
            while let Some((_, response)) = world.get_node(leader).poll_api_response() {
                assert!(!matches!(&response, ApiResponse::Room(info) if !info.has_ended()), "{response:?}");
            }
        }
    }
}

/// Outside the fault model: one disk is restored twice.
#[test]
fn a_player_objects_to_an_end_that_a_recovery_has_discarded() {
    for absence_ms in [0, 19_000] {
        let mut game = Match::new(SETTINGS);
        game.set_links_up(false);
        game.stop_lagging_node();
        assert_eq!(super::end_room(&mut game.world), None);
        let ended_disk = game.world.disks[game.leader].clone();
        game.recover_with_all_players();
        assert!(game.inspect_room().is_some_and(|info| !info.has_ended()));

        game.set_links_up(false);
        game.world.disks[game.leader] = ended_disk;
        game.world.is_running = [0, 1, 2].map(|node| node != game.lagging);
        [game.leader, game.follower].into_iter().for_each(|node| game.world.restart_node(node));
        game.world.run_for_ms(absence_ms);
        game.set_links_up(true);
        game.world.run_for_ms(25_000);
        game.assert_paused();

        game.world.is_running = [true; 3];
        game.world.measure_for_ms(4000);
        assert!(game.world.players[0].stats.confirmed_frame_count > 60);
    }
}

//! Whatever a player or the room API was told survives a recovery with an old disk.

mod discarded_frames;
mod false_reports;
mod fast_clocks;
mod memory_snapshots;
mod objections;
mod seat_waits;

use framelog_client::{Event, Feature, Refusal, RoomSettings, SessionConfig, SessionError, SessionState};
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

    /// Makes the players report as clients of `c8de75d` do, which have neither receipts nor leases.
    fn remove_receipts_and_leases(&mut self) {
        for player in &mut self.world.players {
            player.edit_upstream = Box::new(|message| (message.receipt_tag, message.lease_status) = Default::default());
        }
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
        // No lease shows that the restarted nodes have released nothing to a newer session.
        is_restarted.then(|| world.run_seat_wait());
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
        game.world.run_seat_wait();
        game.world.measure_for_ms(4000);
        assert!(game.world.players[0].stats.confirmed_frame_count > 60);
    }
}

#[test]
fn slow_witnesses_complete_a_recovery_from_two_equal_logs() {
    for rtt_ms in [1100, 1800] {
        let mut world = Match::new(SETTINGS).world;
        world.players.iter_mut().for_each(|player| player.set_rtt_ms(rtt_ms));
        world.run_for_ms(5000);
        world.is_running[world.get_leader()] = false;
        (0..3).for_each(|node| world.restart_node(node));
        world.run_for_ms(2000);
        world.measure_for_ms(13_000);
        assert!(world.players[0].stats.confirmed_frame_count > 60, "rtt_ms = {rtt_ms}");
    }
}

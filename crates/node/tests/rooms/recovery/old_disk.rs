//! One old disk beside a server that has missed entries. The room pauses, whatever its players and clocks do, and has
//! everything that anyone was told once the third server returns.

use framelog_client::{Refusal, SessionError};
use framelog_cluster::SeatStatus;
use framelog_protocol::INITIAL_CHAIN_HASH;
use framelog_testkit::Execution;

use super::*;
use crate::delayed_spectators::record_receipt_times;

/// Exceeds the default reconnect window.
const PAUSE_MS: u64 = 25_000;

impl Match {
    /// Leaves only the two nodes that lack everything since `stop_lagging_node`.
    fn restore_leader_beside_lagging_node(&mut self, restart: Restart) {
        (self.world.is_running[self.lagging], self.world.is_running[self.follower]) = (true, false);
        self.restore_disk(self.leader, restart);
    }

    /// Asserts that the room pauses with the leader's old disk, and then reports no less than before.
    #[track_caller]
    fn assert_reported_state_survives(&mut self, restart: Restart, start_pause: impl FnOnce(&mut Self)) {
        let earlier = self.inspect_room().expect("two servers are running");
        self.restore_leader_beside_lagging_node(restart);
        start_pause(self);
        self.assert_paused_for_ms(PAUSE_MS);
        self.world.is_running = [true; 3];
        self.world.run_for_ms(2000);
        let later = self.inspect_room().expect("three servers are running");
        assert_eq!((later.has_ended(), &later.seats), (earlier.has_ended(), &earlier.seats), "{restart:?}");
        match earlier.has_ended() {
            true => assert_eq!(later.frame_count, earlier.frame_count, "{restart:?}"),
            false => assert!(later.frame_count > earlier.frame_count, "{restart:?}: {later:?}"),
        }
        self.world.assert_histories_agree();
    }
}

/// Returns a match whose players went offline before its lagging node stopped.
fn start_match_without_players(settings: RoomSettings) -> Match {
    let mut game = Match::new(settings);
    game.set_links_up(false);
    game.stop_lagging_node();
    game
}

#[test]
fn frames_that_only_a_spectator_and_the_api_have_survive() {
    for restart in Restart::ALL {
        let mut game = start_match_without_players(SETTINGS);
        let spectator = game.world.add_spectator(0);
        game.world.run_for_ms(3000);
        assert!(game.world.players[spectator].get_confirmed_frame_count() > 200);
        game.assert_reported_state_survives(restart, |game| game.set_links_up(true));
    }
}

#[test]
fn a_result_that_no_player_has_received_survives() {
    for restart in Restart::ALL {
        let mut game = start_match_without_players(SETTINGS);
        game.end_room();
        game.assert_reported_state_survives(restart, |game| game.set_links_up(true));
        assert!(game.world.players.iter().all(has_ended));
    }
}

#[test]
fn a_kick_of_the_last_player_survives() {
    for (restart, is_connected) in Restart::ALL.into_iter().flat_map(|restart| [(restart, true), (restart, false)]) {
        let mut game = Match::new(SETTINGS.with_seat_count(1));
        game.set_links_up(is_connected);
        game.stop_lagging_node();
        game.kick_seat(0);
        game.world.run_for_ms(200);
        game.assert_reported_state_survives(restart, |game| game.set_links_up(true));
        assert_eq!(
            game.world.players[0].session.get_state(),
            SessionState::Failed(SessionError::Refused(Refusal::Kicked))
        );
    }
}

#[test]
fn an_expiry_survives() {
    for restart in Restart::ALL {
        let mut game = Match::new(SETTINGS.with_reconnect_window_ms(3000));
        game.world.players[0].set_link_up(false);
        game.world.players[1].downlink.is_blocked = [true; 3];
        game.stop_lagging_node();
        game.world.run_for_ms(6000);
        assert_eq!(game.inspect_room().unwrap().seats[0], SeatStatus::Expired);
        game.assert_reported_state_survives(restart, |game| game.set_links_up(true));
        let expected = SessionState::Failed(SessionError::Refused(Refusal::SeatExpired));
        assert_eq!(game.world.players[0].session.get_state(), expected);
    }
}

#[test]
fn the_frames_of_a_newer_session_or_a_backfilled_player_survive() {
    for restart in Restart::ALL {
        for (is_backfill, is_connected) in [(false, false), (false, true), (true, false), (true, true)] {
            let mut game = start_match_without_players(SETTINGS);
            let token = if is_backfill { game.backfill_first_seat() } else { game.world.get_token(0) };
            let index = game.play_new_session(&token);
            game.assert_reported_state_survives(restart, |game| {
                game.set_links_up(true);
                game.world.players[index].set_link_up(is_connected);
            });
            game.set_links_up(true);
            game.assert_resumes(index, 1000, (restart, is_backfill, is_connected));
        }
    }
}

#[test]
fn a_player_who_denies_its_acknowledgements_discards_no_frame() {
    for restart in Restart::ALL {
        let mut game = Match::new(SETTINGS);
        game.world.players[1].set_link_up(false);
        game.stop_lagging_node();
        game.world.run_for_ms(2000);
        game.assert_reported_state_survives(restart, |game| {
            game.world.players[0].edit_upstream = Box::new(|message| {
                message
                    .prefix_report
                    .iter_mut()
                    .for_each(|report| (report.length, report.hash) = (0, INITIAL_CHAIN_HASH));
                (message.receipt_tag, message.acknowledged_length) = (None, 0);
            });
            game.set_links_up(true);
        });
    }
}

#[test]
fn a_player_whose_clock_has_stopped_discards_no_result() {
    for restart in Restart::ALL {
        let mut game = start_match_without_players(SETTINGS);
        game.world.players[0].execution = Execution::Suspended;
        game.end_room();
        game.assert_reported_state_survives(restart, |game| {
            game.world.players[0].execution = Execution::Running;
            game.world.start_nodes([game.lagging], restart);
            game.set_links_up(true);
        });
    }
}

#[test]
fn fast_or_stepped_server_clocks_discard_no_result() {
    for restart in Restart::ALL {
        let mut game = start_match_without_players(SETTINGS);
        game.world.clock_drift_percent[game.leader] = 100;
        game.end_room();
        game.assert_reported_state_survives(restart, |game| {
            game.world.clock_drift_percent[game.lagging] = 100;
            game.world.run_for_ms(1000);
            // The players' clocks do not follow this step.
            game.world.now_us += 9_000_000;
            game.set_links_up(true);
        });
    }
}

#[test]
fn a_session_whose_claim_is_uncommitted_gets_no_frame_of_the_short_log() {
    for restart in Restart::ALL {
        let mut game = Match::new(SETTINGS.with_seat_count(1));
        let (leader, first, second, world) = (game.leader, game.lagging, game.follower, &mut game.world);
        (world.is_running[first], world.is_running[second]) = (false, false);
        let index = world.add_player(&world.get_token(0), SessionConfig::default());
        world.players[index].set_rtt_ms(2);
        world.run_for_ms(90);

        world.players[index].set_link_up(false);
        world.is_running = [0, 1, 2].map(|node| node != leader);
        world.measure_for_ms(1000);
        assert!(world.players[0].stats.confirmed_frame_count > 30);

        world.players[0].set_link_up(false);
        world.players[index].set_link_up(true);
        world.is_running = [0, 1, 2].map(|node| node != second);
        game.restore_disk(first, restart);
        let world = &mut game.world;
        world.run_for_ms(3000);
        assert_eq!(world.players[index].get_confirmed_frame_count(), 0);

        world.is_running[second] = true;
        world.run_for_ms(5000);
        assert!(world.players[index].get_confirmed_frame_count() > world.players[0].get_confirmed_frame_count());
        world.assert_histories_agree();
    }
}

#[test]
fn the_last_frame_keeps_a_spectators_delay() {
    const DELAY_MS: u64 = 8000;
    // The match ends before the old disk is restored, or after the room has resumed.
    for frame_limit in [420, 900] {
        let mut game = Match::new(SETTINGS.with_seat_count(1).with_frame_limit(frame_limit));
        game.world.add_spectator(DELAY_MS as u32);
        let mut times_us = Default::default();
        game.world.run_for_ms(1500);
        game.stop_lagging_node();
        record_receipt_times(&mut game.world, 10_000, &mut times_us);
        game.restore_leader_beside_lagging_node(Restart::Process);
        game.world.restart_node(game.lagging);
        record_receipt_times(&mut game.world, 2500, &mut times_us);
        game.world.start_nodes([game.follower], Restart::Process);
        record_receipt_times(&mut game.world, 22_000, &mut times_us);
        let last_frame = frame_limit as usize - 1;
        let delay_ms = (times_us[1][last_frame] - times_us[0][last_frame]) / 1000;
        // A server does not count its downtime toward the delay.
        let expected_ms = DELAY_MS - 500..DELAY_MS + if frame_limit == 420 { 4000 } else { 500 };
        assert!(expected_ms.contains(&delay_ms), "the delay is {delay_ms} ms for frame_limit = {frame_limit}");
    }
}

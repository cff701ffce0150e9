//! With one server down, spectators, new sessions, results and the API wait for no player.

use framelog_client::{Refusal, SessionError};
use framelog_testkit::Execution;

use super::*;

#[test]
fn a_result_is_served_without_any_player() {
    for dead in 0..3 {
        let mut game = Match::new(SETTINGS);
        let spectator = game.world.add_spectator(0);
        game.world.is_running[dead] = false;
        game.world.players[..spectator].iter_mut().for_each(|player| player.set_link_up(false));
        game.world.run_for_ms(1000);
        let frame_count = game.end_room();
        game.world.run_for_ms(300);
        let spectator = &game.world.players[spectator];
        assert!(has_ended(spectator) && spectator.get_confirmed_frame_count() == frame_count, "dead = {dead}");
    }
}

#[test]
fn a_new_session_gets_its_claim_without_any_other_player() {
    // The old session that is connected, and whether it receives.
    for case @ (connected_index, has_downlink) in [(Some(1), true), (Some(0), true), (None, false), (Some(1), false)] {
        let Match { mut world, lagging, .. } = Match::new(SETTINGS);
        world.is_running[lagging] = false;
        for (index, player) in world.players.iter_mut().enumerate() {
            player.set_link_up(Some(index) == connected_index);
            player.downlink.is_blocked = [!has_downlink || Some(index) != connected_index; 3];
        }
        world.run_for_ms(500);
        let index = world.add_player(&world.get_token(0), SessionConfig::default());
        world.run_for_ms(400);
        let claim_count = world.players[index].session.get_history().map(|history| history.get_seats()[0].claim_count);
        assert_eq!(claim_count, Some(2), "{case:?}");
        world.run_for_ms(3000);
        world.measure_for_ms(500);
        let stats = &world.players[index].stats;
        assert!(stats.confirmed_frame_count >= 25 && stats.missed_count == 0, "{case:?}: {stats:?}");
    }
}

#[test]
fn the_only_player_plays_again_after_a_relaunch_and_a_failover() {
    let Match { mut world, leader, .. } = Match::new(SETTINGS.with_seat_count(1).with_reconnect_window_ms(3000));
    world.is_running[leader] = false;
    world.players[0].set_link_up(false);
    world.run_for_ms(2000);
    let index = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(3000);
    world.measure_for_ms(500);
    world.players[index].assert_plays_cleanly(30);
}

#[test]
fn a_relaunched_app_gets_an_end_that_only_two_replicas_have() {
    let mut game = Match::new(SETTINGS.with_seat_count(1));
    game.stop_lagging_node();
    game.set_links_up(false);
    let frame_count = game.end_room();
    let index = game.world.add_player(&game.world.get_token(0), SessionConfig::default());
    game.world.run_for_ms(1000);
    assert!(has_ended(&game.world.players[index]));
    assert_eq!(game.world.players[index].get_confirmed_frame_count(), frame_count);
}

#[test]
fn a_relaunched_app_gets_the_end_from_two_restarted_servers() {
    for restart in Restart::ALL {
        let mut game = Match::new(SETTINGS.with_seat_count(1));
        game.set_links_up(false);
        game.end_room();
        game.world.run_for_ms(200);
        game.world.is_running[game.leader] = false;
        game.world.start_nodes([game.lagging, game.follower], restart);
        let index = game.world.add_player(&game.world.get_token(0), SessionConfig::default());
        game.world.run_for_ms(3000);
        assert!(has_ended(&game.world.players[index]), "{restart:?}");
    }
}

#[test]
fn a_result_survives_a_crash_of_all_servers_at_the_moment_of_its_commit() {
    for (restart, lost_index) in Restart::ALL.into_iter().flat_map(|restart| [0, 1, 2].map(|node| (restart, node))) {
        let mut game = Match::new(SETTINGS);
        let world = &mut game.world;
        let (room_id, now_us) = (world.get_room().room_id, world.now_us);
        world.get_node(lost_index).handle_api_request(now_us, u64::MAX, ApiRequest::EndRoom { room_id });
        while (0..3).all(|index| world.get_node(index).get_room(room_id).unwrap().get_ended_us().is_none()) {
            assert!(world.now_us < now_us + 3_000_000, "the room has not ended within 3 s");
            world.run_step(250);
        }
        world.is_running = [false; 3];
        world.run_for_ms(500);
        assert!(has_ended(&world.players[0]));
        let frame_count = world.players[0].get_confirmed_frame_count();
        world.players.clear();
        // After reboots all ids must run, but the lost one needs no disk.
        world.disks[lost_index].clear();
        world.start_nodes((0..3).filter(|node| restart == Restart::Reboot || *node != lost_index), restart);
        world.run_for_ms(2000);
        let result = game.inspect_room().map(|info| (info.has_ended(), info.frame_count));
        assert_eq!(result, Some((true, frame_count)), "{restart:?} without {lost_index}");
    }
}

#[test]
fn players_who_receive_nothing_delay_neither_spectators_nor_the_api() {
    let mut game = Match::new(SETTINGS);
    let spectator = game.world.add_spectator(0);
    game.world.is_running[game.lagging] = false;
    game.world.players[..spectator].iter_mut().for_each(|player| player.downlink.is_blocked = [true; 3]);
    game.world.run_for_ms(3000);
    let frame_count = game.inspect_room().unwrap().frame_count;
    assert!(frame_count > game.world.players[0].get_confirmed_frame_count() + 150, "the API has {frame_count} frames");
    let received_count = game.world.players[spectator].session.get_history().unwrap().get_frame_count();
    assert!(received_count + 10 > frame_count, "the spectator has {received_count} of {frame_count} frames");
}

#[test]
fn a_spectator_gets_a_frame_whose_only_acknowledgement_went_to_a_dead_leader() {
    for delay_ms in 0..50 {
        let Match { mut world, leader, .. } = Match::new(SETTINGS.with_seat_count(1));
        let spectator = world.add_spectator(0);
        // The followers learn of a commit a tick later, and only a nearby player has the frame before then.
        world.players[0].set_rtt_ms(2);
        world.run_for_ms(2000 + delay_ms);
        world.is_running[leader] = false;
        let frame_count = world.players[0].get_confirmed_frame_count();
        // The player sends one more round, and goes offline before it hedges.
        let datagram_count = world.players[0].uplink.datagram_counts[leader];
        world.run_for_ms(17);
        assert!(world.players[0].uplink.datagram_counts[leader] > datagram_count, "the player has sent nothing");
        world.players[0].set_link_up(false);
        world.run_for_ms(1000);
        let received_count = world.players[spectator].get_confirmed_frame_count();
        assert!(received_count >= frame_count, "the spectator lacks an acknowledged frame, with delay_ms = {delay_ms}");
    }
}

#[test]
fn a_spectator_whose_delay_has_risen_still_gets_entries_in_answer_to_its_hedges() {
    let Match { mut world, lagging, follower: unreachable, .. } = Match::new(SETTINGS);
    let spectator = world.add_spectator(0);
    world.players[spectator].uplink.is_blocked[unreachable] = true;
    world.run_for_ms(1000);
    world.players[spectator].downlink.delay_us += 50_000;
    world.run_for_ms(1000);
    world.is_running[lagging] = false;
    world.measure_for_ms(1500);
    let gap_us = world.players[spectator].stats.max_receipt_gap_us;
    assert!((1..300_000).contains(&gap_us), "{gap_us} us");
}

#[test]
fn a_followers_death_starts_no_stream_to_a_suspended_player() {
    for offset in [1, 2] {
        let mut game = Match::new(SETTINGS.with_seat_count(1));
        game.world.players[0].execution = Execution::Suspended;
        game.world.run_for_ms(2000);
        let datagram_count = game.world.players[0].downlink.datagram_counts[game.leader];
        game.world.is_running[(game.leader + offset) % 3] = false;
        game.world.run_for_ms(3000);
        assert_eq!(game.world.players[0].downlink.datagram_counts[game.leader], datagram_count);
    }
}

#[test]
fn a_session_that_loses_its_seat_is_told_in_place_of_its_next_frame() {
    let mut world = World::start_match();
    world.players[0].uplink.is_blocked = [true; 3];
    world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(250);
    assert!(world.players[0].session.is_closed());
}

#[test]
fn a_session_that_has_reached_only_a_paused_lobby_gets_its_refusal() {
    let mut world = World::with_room(SETTINGS, Vec::new());
    world.is_running[2] = false;
    world.start_nodes(0..2, Restart::Reboot);
    world.add_player(&world.get_token(0), SessionConfig::default());
    assert!(!world.wait_for_leader(3000));
    world.players[0].set_link_up(false);
    world.is_running[2] = true;
    world.run_for_ms(30_000);
    world.players[0].set_link_up(true);
    world.run_for_ms(3000);
    let state = world.players[0].session.get_state();
    let is_final = |refusal| matches!(refusal, Refusal::RoomEnded | Refusal::SeatExpired);
    assert!(matches!(state, SessionState::Failed(SessionError::Refused(refusal)) if is_final(refusal)), "{state:?}");
}

#[test]
fn restarted_voters_do_not_show_the_api_that_a_deposed_leader_is_current() {
    for step_count in (0..400).step_by(20) {
        let mut game = Match::new(SETTINGS);
        game.world.is_running[game.leader] = false;
        game.end_room();
        let Match { mut world, leader, lagging, follower, .. } = game;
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

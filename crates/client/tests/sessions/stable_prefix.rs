//! What spectators, the room API and new sessions may see while a recovery could still discard it.

mod closures;
mod leases;
mod old_disks;

use framelog_client::{Event, SessionConfig, SessionState};
use framelog_cluster::{ApiRequest, ApiResponse};

use crate::player::{Execution, Player};
use crate::world::{SETTINGS, World};

/// Returns a running match and its nodes, the leader first.
fn start_match(seat_count: usize) -> (World, [usize; 3]) {
    let mut world = World::with_players(SETTINGS.with_seat_count(seat_count), SessionConfig::default());
    world.run_for_ms(1500);
    let leader = world.get_leader();
    (world, [0, 1, 2].map(|offset| (leader + offset) % 3))
}

/// Returns the frame count of the result, if the API serves one.
fn end_room(world: &mut World) -> Option<u32> {
    match world.call_api(ApiRequest::EndRoom { room_id: world.get_room().room_id }) {
        ApiResponse::Room(info) => Some(info.frame_count),
        _ => None,
    }
}

fn add_spectator(world: &mut World) -> usize {
    let request = ApiRequest::CreateSpectatorToken { room_id: world.get_room().room_id, delay_ms: 0 };
    let ApiResponse::SpectatorToken(token) = world.call_api(request) else { panic!("no spectator token") };
    world.add_player(&token, SessionConfig::default())
}

fn has_ended(world: &World, player_index: usize) -> bool {
    world.players[player_index].events.iter().any(|event| matches!(event, Event::Ended { .. }))
}

#[test]
fn no_spectator_or_api_call_sees_an_end_that_a_recovery_discards() {
    let (mut world, [leader, lagging, follower]) = start_match(2);
    world.players.iter_mut().for_each(|player| player.set_link_up(false));
    let spectator = add_spectator(&mut world);
    world.run_for_ms(100);
    let batch_count = world.get_batch_count(leader);
    world.is_running[lagging] = false;
    assert_eq!(end_room(&mut world), None);
    assert!(!has_ended(&world, spectator));

    (world.is_running[lagging], world.is_running[follower]) = (true, false);
    world.restart_node_with_old_disk(leader, batch_count);
    world.players.iter_mut().for_each(|player| player.set_link_up(true));
    world.measure_for_ms(4000);
    assert!(world.players.iter().all(|player| player.stats.confirmed_frame_count > 60));
    world.assert_histories_agree();
}

/// Returns a match that has recovered without an end that one isolated node has committed, its spectator, and which
/// node that is.
fn discard_committed_end() -> (World, usize, [bool; 3]) {
    let (mut world, [leader, lagging, isolated]) = start_match(2);
    let spectator = add_spectator(&mut world);
    world.run_for_ms(500);
    world.players.iter_mut().for_each(|player| player.set_link_up(false));
    world.run_for_ms(100);
    let batch_count = world.get_batch_count(leader);
    world.is_running[lagging] = false;
    world.run_for_ms(6000);
    assert_eq!(end_room(&mut world), None);

    let is_isolated = [0, 1, 2].map(|node| node == isolated);
    (world.is_running[lagging], world.has_peer_link[isolated]) = (true, false);
    world.restart_node_with_old_disk(leader, batch_count);
    for player in &mut world.players[..spectator] {
        (player.uplink.is_blocked, player.downlink.is_blocked) = (is_isolated, is_isolated);
    }
    world.measure_for_ms(3000);
    assert!(world.players[0].stats.confirmed_frame_count > 60);
    (world, spectator, is_isolated)
}

#[test]
fn a_replica_with_a_discarded_end_refuses_no_relaunched_app() {
    let (mut world, _, is_isolated) = discard_committed_end();
    world.run_for_ms(20_000);
    world.players[0].set_link_up(false);
    let index = world.add_player(&world.get_token(0), SessionConfig::default());
    world.players[index].uplink.is_blocked = is_isolated.map(|is_isolated| !is_isolated);
    world.run_for_ms(1000);
    world.players[index].set_link_up(true);
    world.run_for_ms(4000);
    assert_eq!(world.players[index].session.get_state(), SessionState::Playing);
}

#[test]
fn a_checkpoint_of_a_later_epoch_does_not_make_discarded_entries_stable() {
    let (mut world, spectator, is_isolated) = discard_committed_end();
    let checkpoint = (world.players[0].session.create_checkpoint(), world.players[0].confirmed_state.clone());
    world.players.push(Player::new(3, &world.get_token(0), SessionConfig::default(), Some(checkpoint), world.now_us));
    for player in &mut world.players[spectator..] {
        player.set_link_up(true);
        player.uplink.is_blocked = is_isolated.map(|is_isolated| !is_isolated);
    }
    world.run_for_ms(3000);
    world.assert_histories_agree();
}

#[test]
fn a_result_waits_for_one_player_or_at_most_until_the_seats_expire() {
    for does_player_return in [true, false] {
        let (mut world, [_, dead, _]) = start_match(2);
        world.is_running[dead] = false;
        world.players.iter_mut().for_each(|player| player.set_link_up(false));
        assert_eq!(end_room(&mut world), None);
        world.players[0].set_link_up(does_player_return);
        world.run_for_ms(if does_player_return { 0 } else { 17_000 });
        assert!(end_room(&mut world).is_some());
    }
}

#[test]
fn a_new_session_waits_for_one_acknowledgement_or_until_the_leases_expire() {
    // The old session that is connected, whether it receives, and the range of the new session's wait.
    for (connected_index, has_downlink, expected_ms) in [
        (Some(1), true, 0..400),
        (Some(0), true, 0..400),
        (None, false, 19_400..19_900),
        (Some(1), false, 19_400..19_900),
    ] {
        let (mut world, [_, dead, _]) = start_match(2);
        world.is_running[dead] = false;
        for (index, player) in world.players.iter_mut().enumerate() {
            player.set_link_up(Some(index) == connected_index);
            player.downlink.is_blocked = [!has_downlink || Some(index) != connected_index; 3];
        }
        world.run_for_ms(500);
        let index = world.add_player(&world.get_token(0), SessionConfig::default());
        let wait_ms = (0..21_000).find(|_| {
            world.run_for_ms(1);
            world.players[index].session.get_history().is_some_and(|history| history.get_seats()[0].claim_count == 2)
        });
        assert!(wait_ms.is_some_and(|wait_ms| expected_ms.contains(&wait_ms)), "{wait_ms:?} is not in {expected_ms:?}");
        world.run_for_ms(3000);
        world.measure_for_ms(500);
        let stats = &world.players[index].stats;
        assert!(stats.confirmed_frame_count >= 25 && stats.missed_count == 0, "{connected_index:?}: {stats:?}");
    }
}

#[test]
fn a_lone_relaunched_app_keeps_its_seat_while_it_waits_longer_than_the_reconnect_window() {
    let mut world = World::with_players(SETTINGS.with_seat_count(1).with_reconnect_window_ms(3000), Default::default());
    world.run_for_ms(1500);
    let leader = world.get_leader();
    world.is_running[leader] = false;
    world.players[0].set_link_up(false);
    world.run_for_ms(2000);
    let index = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(22_000);
    world.measure_for_ms(500);
    world.players[index].assert_plays_cleanly(30);
}

#[test]
fn a_lone_relaunched_app_gets_an_end_that_only_two_replicas_have() {
    let (mut world, [_, dead, _]) = start_match(1);
    world.is_running[dead] = false;
    world.players[0].set_link_up(false);
    assert_eq!(end_room(&mut world), None);
    let index = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(16_000);
    assert!(!has_ended(&world, index));
    world.run_for_ms(2500);
    assert!(has_ended(&world, index));
    assert_eq!(end_room(&mut world), Some(world.players[index].get_confirmed_frame_count()));
}

#[test]
fn a_session_whose_claim_is_uncommitted_does_not_report_for_its_seat_alone() {
    let (mut world, [leader, first, second]) = start_match(1);
    let batch_count = world.get_batch_count(first);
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
    world.restart_node_with_old_disk(first, batch_count);
    world.run_for_ms(3000);
    assert_eq!(world.players[index].get_confirmed_frame_count(), 0);

    world.is_running[second] = true;
    world.run_for_ms(5000);
    assert!(world.players[index].get_confirmed_frame_count() > world.players[0].get_confirmed_frame_count());
    world.assert_histories_agree();
}

#[test]
fn a_session_that_has_recorded_an_epoch_that_never_began_gets_its_refusal() {
    let mut world = World::with_room(SETTINGS, Vec::new());
    world.is_running[2] = false;
    (0..2).for_each(|node| world.restart_node(node));
    // The unclaimed seats block this recovery.
    world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(3000);
    world.players[0].set_link_up(false);
    world.is_running[2] = true;
    world.run_seat_wait();
    world.run_for_ms(30_000);
    world.players[0].set_link_up(true);
    world.run_for_ms(3000);
    let state = world.players[0].session.get_state();
    assert!(
        matches!(state, framelog_client::SessionState::Failed(framelog_client::SessionError::Refused(_))),
        "{state:?}"
    );
}

#[test]
fn a_relaunched_app_gets_the_end_from_two_restarted_servers() {
    let (mut world, [dead, first, second]) = start_match(1);
    world.players[0].set_link_up(false);
    assert!(end_room(&mut world).is_some());
    world.run_for_ms(200);
    world.is_running[dead] = false;
    [first, second].into_iter().for_each(|node| world.restart_node(node));
    let index = world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(3000);
    assert!(has_ended(&world, index));
}

#[test]
fn players_who_keep_their_seats_but_receive_nothing_delay_the_stable_prefix_by_at_most_20_s() {
    let (mut world, [_, dead, _]) = start_match(2);
    let spectator = add_spectator(&mut world);
    world.is_running[dead] = false;
    world.players[..spectator].iter_mut().for_each(|player| player.downlink.is_blocked = [true; 3]);
    world.run_for_ms(19_000);
    assert!(world.players[spectator].get_confirmed_frame_count() < 100);
    world.run_for_ms(4000);
    assert!(world.players[spectator].get_confirmed_frame_count() > 1000);
}

#[test]
fn a_followers_death_starts_no_stream_to_a_suspended_player_whose_room_then_recovers() {
    for lagging_offset in [1, 2] {
        let (mut world, nodes) = start_match(1);
        let (leader, lagging, follower) = (nodes[0], nodes[lagging_offset], nodes[3 - lagging_offset]);
        world.players[0].execution = Execution::Suspended;
        world.run_for_ms(2000);
        let (batch_count, datagram_count) =
            (world.get_batch_count(leader), world.players[0].downlink.datagram_counts[leader]);
        world.is_running[lagging] = false;
        assert_eq!(end_room(&mut world), None);
        assert_eq!(world.players[0].downlink.datagram_counts[leader], datagram_count);

        (world.is_running[lagging], world.is_running[follower]) = (true, false);
        world.restart_node_with_old_disk(leader, batch_count);
        world.players[0].execution = Execution::Running;
        world.measure_for_ms(3000);
        assert!(world.players[0].stats.confirmed_frame_count > 200);
    }
}

#[test]
fn a_session_that_loses_its_seat_is_told_in_place_of_its_next_frame() {
    let (mut world, _) = start_match(2);
    world.players[0].uplink.is_blocked = [true; 3];
    world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(250);
    assert!(world.players[0].session.is_closed());
}

#[test]
fn a_spectator_whose_delay_has_risen_still_gets_entries_in_answer_to_its_hedges() {
    let (mut world, [_, follower, unreachable]) = start_match(2);
    let spectator = add_spectator(&mut world);
    world.players[spectator].uplink.is_blocked[unreachable] = true;
    world.run_for_ms(1000);
    world.players[spectator].downlink.delay_us += 50_000;
    world.run_for_ms(1000);
    world.is_running[follower] = false;
    world.measure_for_ms(1500);
    let gap_us = world.players[spectator].stats.max_receipt_gap_us;
    assert!((1..300_000).contains(&gap_us), "{gap_us} us");
}

#[test]
#[should_panic(expected = "the spectator lacks an acknowledged frame")]
fn known_issue_a_spectator_gets_a_frame_whose_only_acknowledgement_went_to_a_dead_leader() {
    for delay_ms in 0..50 {
        let (mut world, [leader, ..]) = start_match(1);
        let spectator = add_spectator(&mut world);
        // The followers learn that a frame is stable a tick later, and only a nearby player has it before then.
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

//! The reconnect window while the replicas reach each other only in part.

use super::*;

#[test]
fn player_who_reaches_only_a_follower_that_is_cut_off_from_the_leader_plays_on() {
    for (is_blocked_to_leader, is_blocked_from_leader) in [(true, true), (true, false), (false, true)] {
        for affected_count in [1, 2] {
            let mut world = World::start_match();
            let (leader, follower) = (world.get_leader(), (world.get_leader() + 1) % 3);
            world.is_peer_link_blocked[follower][leader] = is_blocked_to_leader;
            world.is_peer_link_blocked[leader][follower] = is_blocked_from_leader;
            world.run_for_ms(1000);
            for player in &mut world.players[..affected_count] {
                let is_blocked = std::array::from_fn(|index| index != follower);
                (player.uplink.is_blocked, player.downlink.is_blocked) = (is_blocked, is_blocked);
            }
            world.run_for_ms(5000);
            world.measure_for_ms(20_000);
            world.players.iter().for_each(|player| player.assert_plays_cleanly(1200));
        }
    }
}

#[test]
fn player_who_hears_only_a_follower_that_is_cut_off_from_the_leader_plays_on() {
    for blocked_offset in [None, Some(0), Some(2)] {
        let mut world = World::start_match();
        let (leader, follower) = (world.get_leader(), (world.get_leader() + 1) % 3);
        (world.is_peer_link_blocked[follower][leader], world.is_peer_link_blocked[leader][follower]) = (true, true);
        world.run_for_ms(10_000);
        assert_eq!(world.get_leader(), leader, "keepalives alone cause a transfer");
        let blocked_index = blocked_offset.map(|offset| (leader + offset) % 3);
        world.players[0].uplink.is_blocked = std::array::from_fn(|index| Some(index) == blocked_index);
        world.players[0].downlink.is_blocked = std::array::from_fn(|index| index != follower);
        world.run_for_ms(5000);
        world.measure_for_ms(5000);
        world.players.iter().for_each(|player| player.assert_plays_cleanly(300));
    }
}

/// Returns an ended match whose player 0 has been offline for `absence_ms`, and a follower that has just been cut off.
fn isolate_follower_after_the_end(absence_ms: u64) -> (World, usize) {
    let mut world = World::with_players(SETTINGS.with_frame_limit(300), SessionConfig::default());
    world.run_for_ms(1500);
    let follower = (world.get_leader() + 1) % 3;
    world.players[0].set_link_up(false);
    world.run_for_ms(absence_ms);
    world.has_peer_link[follower] = false;
    (world, follower)
}

#[test]
fn isolated_replica_of_an_ended_room_does_not_refuse_a_player_whom_the_others_have_heard() {
    let (mut world, follower) = isolate_follower_after_the_end(17_000);
    world.players[0].uplink.is_blocked = std::array::from_fn(|index| index == follower);
    world.run_for_ms(4500);
    world.players[0].uplink.is_blocked = [false; 3];
    world.players[0].downlink.is_blocked[follower] = false;
    world.run_for_ms(1000);
    world.has_peer_link[follower] = true;
    world.run_for_ms(1000);
    assert_eq!(reconnect_after(&mut world, 0), SessionState::Ended);
}

#[test]
fn replica_of_an_ended_room_refuses_a_late_player_once_it_hears_another() {
    let (mut world, follower) = isolate_follower_after_the_end(21_000);
    world.is_running[(follower + 1) % 3] = false;
    world.run_for_ms(1000);
    world.players[0].uplink.is_blocked[follower] = false;
    world.players[0].downlink.is_blocked[follower] = false;
    world.run_for_ms(1000);
    assert_eq!(world.players[0].session.get_state(), SessionState::Interrupted);
    world.has_peer_link[follower] = true;
    world.run_for_ms(2000);
    assert_eq!(world.players[0].session.get_state(), SessionState::Failed(SessionError::Refused(Refusal::RoomEnded)));
}

#[test]
fn player_plays_on_if_the_paths_from_one_or_two_replicas_drop_large_datagrams() {
    for offsets in [&[0][..], &[0, 1], &[0, 2]] {
        let mut world = World::with_players(SETTINGS.with_seat_count(3).with_input_bytes(64), SessionConfig::default());
        // Some frames are small enough to arrive, so the replica does not fall silent.
        world.players.iter_mut().for_each(|player| player.change_probability = 0.3);
        world.run_for_ms(1500);
        let leader = world.get_leader();
        offsets.iter().for_each(|offset| world.players[0].downlink.mtu_bytes[(leader + offset) % 3] = Some(150));
        world.run_for_ms(8000);
        world.measure_for_ms(10_000);
        world.players[0].assert_plays_cleanly(600);
    }
}

#[test]
fn isolated_replica_of_an_ended_room_refuses_a_player_who_never_joined() {
    let mut world = World::with_room(SETTINGS.with_frame_limit(60), Vec::new());
    world.add_player(&world.get_token(0), SessionConfig::default());
    world.run_for_ms(10_000);
    assert_eq!(world.players[0].session.get_state(), SessionState::Ended);
    world.is_running = [true, false, false];
    world.run_for_ms(1000);
    let index = world.add_player(&world.get_token(1), SessionConfig::default());
    world.run_for_ms(2000);
    assert_eq!(
        world.players[index].session.get_state(),
        SessionState::Failed(SessionError::Refused(Refusal::RoomEnded))
    );
}

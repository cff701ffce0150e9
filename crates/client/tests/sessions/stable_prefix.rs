//! What spectators, the room API and new sessions may see while a recovery could still discard it.

use framelog_client::{RoomSettings, SessionConfig};

use crate::world::{SETTINGS, World};

/// Returns a running match and its nodes, the leader first.
fn start_match(seat_count: usize) -> (World, [usize; 3]) {
    let mut world = World::with_players(RoomSettings { seat_count, ..SETTINGS }, SessionConfig::default());
    world.run_for_ms(1500);
    let leader = world.get_leader();
    (world, [0, 1, 2].map(|offset| (leader + offset) % 3))
}

#[test]
fn a_new_session_waits_for_a_connected_roommate_only_and_for_at_most_a_second() {
    // Whether the roommate's uplink and downlink work, and the range of the new session's wait.
    for (has_uplink, has_downlink, expected_ms) in
        [(true, true, 0..400), (false, false, 0..400), (true, false, 1000..1400)]
    {
        let (mut world, [_, dead, _]) = start_match(2);
        world.is_running[dead] = false;
        world.players[0].set_link_up(false);
        (world.players[1].uplink.is_blocked, world.players[1].downlink.is_blocked) =
            ([!has_uplink; 3], [!has_downlink; 3]);
        world.run_for_ms(500);
        let index = world.add_player(&world.get_token(0), SessionConfig::default());
        let wait_ms = (0..2000).find(|_| {
            world.run_for_ms(1);
            world.players[index].session.get_history().is_some_and(|history| history.get_seats()[0].claim_count == 2)
        });
        assert!(wait_ms.is_some_and(|wait_ms| expected_ms.contains(&wait_ms)), "{wait_ms:?} is not in {expected_ms:?}");
    }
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

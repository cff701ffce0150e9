//! How a new leader renews the witness leases that expired in a pause.

use super::*;

#[test]
fn players_who_lose_the_first_datagrams_of_a_new_leader_are_current_witnesses() {
    let (mut world, _) = start_match(2);
    world.has_peer_link = [false; 3];
    world.run_for_ms(22_000);
    world.has_peer_link = [true; 3];
    let (room_id, deadline_us) = (world.get_room().room_id, world.now_us + 3_000_000);
    while !(0..3).any(|node| world.get_node(node).get_room(room_id).is_some_and(|room| room.get_replica().is_leader()))
    {
        assert!(world.now_us < deadline_us, "the room has no leader");
        world.run_step(250);
    }
    world.players.iter_mut().for_each(|player| player.downlink.is_blocked = [true; 3]);
    world.run_for_ms(200);
    world.players.iter_mut().for_each(|player| player.downlink.is_blocked = [false; 3]);
    world.measure_for_ms(600);
    assert!(world.players[0].stats.confirmed_frame_count > 0, "the new leader has sent no frame");

    let leader = world.get_leader();
    world.is_running[leader] = false;
    world.restart_node((leader + 1) % 3);
    world.measure_for_ms(3000);
    assert!(world.players[0].stats.confirmed_frame_count > 60, "the recovery waits for the dead server");
    world.assert_histories_agree();
}

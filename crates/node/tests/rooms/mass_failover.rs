//! The failover of more rooms than one turn has time for.

use framelog_cluster::ApiRequest;
use framelog_protocol::RoomSettings;
use framelog_testkit::{SETTINGS, World};

#[test]
fn no_turn_starts_the_elections_of_all_rooms_of_a_dead_leader() {
    let mut world = World::with_room(SETTINGS, Vec::new());
    for _ in 0..2100 {
        let (players, metadata, seat_groups, idempotency_key, leader_preference) = Default::default();
        let settings = RoomSettings::new(1, 1, 8).with_join_timeout_ms(600_000);
        world.send_api_request(ApiRequest::CreateRoom {
            players,
            metadata,
            settings,
            seat_groups,
            idempotency_key,
            leader_preference,
        });
        world.run_for_ms(1);
    }
    world.run_for_ms(500);
    let led_counts = [0, 1, 2].map(|index| world.get_node(index).get_metrics().led_room_count);
    assert!(led_counts[0] > 600, "{led_counts:?}");
    world.is_running[0] = false;
    let count_leaderless_rooms = |world: &mut World| world.get_node(1).get_metrics().leaderless_room_count;
    while count_leaderless_rooms(&mut world) == 0 {
        world.run_step(250);
    }
    let first_count = count_leaderless_rooms(&mut world);
    assert!(first_count <= 256, "one turn has started {first_count} elections");
    world.run_for_ms(50);
    let led_count: usize = [1, 2].map(|index| world.get_node(index).get_metrics().led_room_count).iter().sum();
    assert_eq!(led_count, led_counts.iter().sum::<usize>());
}

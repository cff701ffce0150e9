//! The result of a match whose servers fail just as its players get the end.

use framelog_client::Event;
use framelog_cluster::{ApiRequest, ApiResponse};

use crate::world::World;

#[test]
fn a_result_survives_a_lost_server_and_a_power_loss_at_the_moment_that_a_player_gets_the_end() {
    for lost_index in 0..3 {
        let mut world = World::start_match();
        let (room_id, now_us) = (world.get_room().room_id, world.now_us);
        world.get_node(lost_index).handle_api_request(now_us, 0, ApiRequest::EndRoom { room_id });
        let has_ended = |world: &mut World, index| {
            world.get_node(index).get_room(room_id).unwrap().get_history().unwrap().has_ended()
        };
        while !(0..3).any(|index| has_ended(&mut world, index)) {
            assert!(world.now_us < now_us + 3_000_000, "the room has not ended within 3 s");
            world.run_for_ms(1);
        }
        world.is_running = [false; 3];
        world.run_for_ms(500);
        assert!(world.players[0].events.iter().any(|event| matches!(event, Event::Ended { .. })));
        world.players.clear();
        for index in (0..3).filter(|index| *index != lost_index) {
            world.restart_node(index);
            world.is_running[index] = true;
        }
        // With no third replica and no acknowledgement, the end becomes stable after 20 s.
        world.run_for_ms(22_000);
        let response = world.call_api(ApiRequest::InspectRoom { room_id });
        assert!(matches!(&response, ApiResponse::Room(info) if info.has_ended()), "without {lost_index}: {response:?}");
    }
}

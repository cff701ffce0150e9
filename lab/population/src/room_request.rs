//! A room that a shard will ask for.

use framelog_protocol::{LeaderPreference, ServerId, Zone};
use framelog_scenario::{RoomArrival, Scenario, Size};

#[derive(Clone, Copy, Debug)]
pub struct RoomRequest {
    pub arrival: RoomArrival,
    pub leader_preference: Option<LeaderPreference>,
}

impl RoomRequest {
    /// Draws a preference with `rooms.leader_preference_probability`: a random server, spares included, or its zone.
    pub(crate) fn draw(scenario: &Scenario, size: &Size, arrival: RoomArrival) -> Self {
        let mut stream = scenario.derive_stream("leader_preference", arrival.room_index);
        let leader_preference = stream.draw_bool(scenario.rooms.leader_preference_probability).then(|| {
            let server_index = stream.draw_below((size.servers + size.spare_servers) as u64);
            let zone = format!("zone-{}", server_index as usize % scenario.infrastructure.zones);
            match stream.draw_bool(0.5) {
                true => LeaderPreference::Server(ServerId(server_index as u32)),
                false => LeaderPreference::Zone(Zone::from(&zone).expect("the zone name is short")),
            }
        });
        Self { arrival, leader_preference }
    }
}

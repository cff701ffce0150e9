//! The reconnect window in rooms whose presence timeout exceeds the window's margin of 0.5 s.

use framelog_client::{RoomSettings, SessionConfig, SessionState};

use crate::world::World;

const SLOW_SETTINGS: RoomSettings = RoomSettings::new(2, 1, 8);

#[test]
fn contact_after_the_last_frame_counts_on_every_replica() {
    let mut world = World::with_players(SLOW_SETTINGS.with_frame_limit(2), SessionConfig::default());
    // The end waits for this player's last checksum.
    world.players[1].has_checksum = |_| false;
    while world.players[0].get_confirmed_frame_count() < 2 {
        world.run_for_ms(10);
    }
    let leader = world.get_leader();
    world.players[0].uplink.is_blocked = [0, 1, 2].map(|index| index != leader);
    world.players[0].downlink.is_blocked = [true; 3];
    world.run_for_ms(1200);
    world.players[0].set_link_up(false);
    world.run_for_ms(19_400);
    world.is_running[leader] = false;
    world.players[0].set_link_up(true);
    world.run_for_ms(2000);
    assert_eq!(world.players[0].session.get_state(), SessionState::Ended);
}

#[test]
fn contact_with_a_follower_counts_if_the_log_still_shows_the_player_as_present() {
    let mut world = World::with_players(SLOW_SETTINGS, SessionConfig::default());
    world.run_for_ms(4000);
    let leader = world.get_leader();
    world.players[0].set_link_up(false);
    world.run_for_ms(2200);
    let relaunched = world.add_player(&world.get_token(0), SessionConfig::default());
    world.players[relaunched].uplink.is_blocked[leader] = true;
    world.players[relaunched].downlink.is_blocked = [true; 3];
    world.run_for_ms(50);
    world.players[relaunched].set_link_up(false);
    world.run_for_ms(19_150);
    world.players[relaunched].set_link_up(true);
    world.run_for_ms(4000);
    assert_eq!(world.players[relaunched].session.get_state(), SessionState::Playing);
}

//! The load generator's clients join from snapshots, and the checker compares the states that follow.

use crate::{create_scenario, simulate_scenario};

#[test]
fn relaunched_players_and_late_spectators_use_snapshots_through_a_power_loss() {
    let mut scenario =
        create_scenario(3, 5, r#"{ at_s = 2.1, kind = "power_loss", target = "busiest", expect = "failover" }"#);
    scenario.rooms.snapshot_bytes = Some(65_536);
    scenario.rooms.probe_fraction = 0.0;
    scenario.room_classes[0].spectators = true;
    scenario.size.single_machine.spectators_per_room = 2;
    scenario.client_events.push(toml::from_str("at_s = 2\nkind = 'spectator_join'\nselect = 'rooms'").unwrap());
    let restart = "kind = 'app_restart'\nfraction = 0.3\ninterval_s = 3\nabsence_s = 0.5\nack_rewind_frames = 0";
    scenario.behaviors.push(toml::from_str(restart).unwrap());
    let coverage = simulate_scenario(&scenario).coverage;
    assert_eq!(coverage.get_count("client.spectator_snapshots"), 8);
    assert!(coverage.get_count("client.player_snapshots") >= 3, "{coverage:?}");
}

//! A restart of all three servers, of which one is degraded, while each room has an absent player.

use framelog_scenario::{DiskState, FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, ServerAction};

use super::start_edited_cluster;

const ROOM_COUNT: usize = 6;
const ROOM_CLASS: &str =
    "players = 2, tick_hz = 20, input_bytes = 1, input_changes_per_s = 1, match_length_s = 100, start_at_warmup = true";

/// Applies `impairment` to server 0 from 2 s before the restart. The wait for the absent players takes 21 s.
fn assert_rooms_resume(impairment: Impairment, timeout_s: u64) {
    let mut simulation = start_edited_cluster(3, ROOM_COUNT, ROOM_CLASS, |scenario| {
        scenario.infrastructure.inter_zone_rtt_ms = 1.0.into();
        scenario.rooms.load_curve = vec![(0.0, 1.0), (0.001, 0.0)];
        let outage = "at_s = 1\nkind = 'outage'\nselect = 'seats:1'\nabsence_s = 500";
        scenario.client_events.push(toml::from_str(outage).unwrap());
    });
    simulation.run_for_s(5);
    assert_eq!(simulation.sum_metric(|metrics| metrics.led_room_count), ROOM_COUNT);
    simulation.execute_action(0, ServerAction::SetImpairments(Impairments(vec![impairment])));
    simulation.run_for_s(2);
    simulation.kill_servers(&[0, 1, 2]);
    (0..3).for_each(|server| simulation.start_server(server, DiskState::Intact));
    let have_leaders = simulation
        .poll_until(timeout_s, |simulation| simulation.sum_metric(|metrics| metrics.led_room_count) == ROOM_COUNT);
    assert!(have_leaders, "rooms are still paused after {timeout_s} s");
}

fn create_peer_loss(probability: f64) -> Impairment {
    let (remotes, effect) = (RemoteSet::Servers(vec![1, 2]), PacketEffect::Drop { probability });
    Impairment::Network { remotes, direction: FaultDirection::Both, effect }
}

#[test]
fn rooms_recover_beside_a_server_with_50_percent_loss() {
    assert_rooms_resume(create_peer_loss(0.5), 26);
}

#[test]
#[should_panic(expected = "rooms are still paused")]
fn known_issue_rooms_recover_beside_a_server_with_85_percent_loss() {
    assert_rooms_resume(create_peer_loss(0.85), 60);
}

#[test]
fn rooms_recover_beside_a_server_with_syncs_of_900_ms() {
    assert_rooms_resume(Impairment::SlowDisk { fsync_ms: 900.0.into() }, 26);
}

#[test]
#[should_panic(expected = "rooms are still paused")]
fn known_issue_rooms_recover_beside_a_server_with_syncs_of_2500_ms() {
    assert_rooms_resume(Impairment::SlowDisk { fsync_ms: 2500.0.into() }, 60);
}

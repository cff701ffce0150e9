//! A restart of all three servers, of which one is degraded, while each room has an absent player.

use framelog_scenario::{DiskState, FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, ServerAction};

use super::start_edited_cluster;

const ROOM_COUNT: usize = 6;
const ROOM_CLASS: &str =
    "players = 2, tick_hz = 20, input_bytes = 1, input_changes_per_s = 1, match_length_s = 100, start_at_warmup = true";

/// Applies `impairment` to server 0 from 2 s before the restart.
fn assert_rooms_resume(impairment: Impairment, stop_action: ServerAction, timeout_s: u64) {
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
    (0..3).for_each(|server| simulation.execute_action(server, stop_action.clone()));
    (0..3).for_each(|server| simulation.start_server(server, DiskState::Intact));
    let have_leaders = simulation
        .poll_until(timeout_s, |simulation| simulation.sum_metric(|metrics| metrics.led_room_count) == ROOM_COUNT);
    assert!(have_leaders, "rooms are still paused after {timeout_s} s");
}

fn create_peer_loss(probability: f64) -> Impairment {
    let (remotes, effect) = (RemoteSet::Servers(vec![1, 2]), PacketEffect::Drop { probability });
    Impairment::Network { remotes, direction: FaultDirection::Both, effect }
}

fn create_slow_disk(fsync_ms: f64) -> Impairment {
    Impairment::SlowDisk { fsync_ms: fsync_ms.into() }
}

#[test]
fn restarted_processes_recover_without_a_degraded_server() {
    for impairment in [create_peer_loss(0.5), create_peer_loss(0.85), create_slow_disk(900.0), create_slow_disk(2500.0)]
    {
        assert_rooms_resume(impairment, ServerAction::Kill, 2);
    }
}

#[test]
fn rebooted_servers_recover_beside_one_with_heavy_loss() {
    assert_rooms_resume(create_peer_loss(0.5), ServerAction::PowerOff, 5);
    assert_rooms_resume(create_peer_loss(0.85), ServerAction::PowerOff, 10);
}

#[test]
fn rebooted_servers_recover_beside_one_with_slow_syncs() {
    assert_rooms_resume(create_slow_disk(900.0), ServerAction::PowerOff, 5);
    assert_rooms_resume(create_slow_disk(2500.0), ServerAction::PowerOff, 10);
}

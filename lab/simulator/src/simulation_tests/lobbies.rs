//! The repair of a room that waits for its ready signal, which no scenario has.

use framelog_cluster::ApiRequest;
use framelog_protocol::{Feature, MAX_JOIN_TIMEOUT_MS, Phase, SeatStatus};
use framelog_scenario::{FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, ServerAction};

use super::{SMALL_ROOM, start_cluster};
use crate::server::Server;
use crate::simulation::Simulation;

/// Returns the phase and the status of the first seat in each replica of the cluster's only room.
fn list_room_states(simulation: &Simulation) -> Vec<(Phase, SeatStatus)> {
    let threads = simulation.servers.iter().flat_map(|server| &server.threads);
    let histories = threads.flat_map(|thread| thread.node.get_rooms()).filter_map(|(_, room)| room.get_history());
    histories.map(|history| (history.get_phase(), history.get_seats()[0].status)).collect()
}

pub(super) fn disconnect_clients(simulation: &mut Simulation, server_count: usize) {
    let remotes = RemoteSet::Clients { fraction: 1.0, salt: 0 };
    let (direction, effect) = (FaultDirection::Both, PacketEffect::Drop { probability: 1.0 });
    let impairments = Impairments(vec![Impairment::Network { remotes, direction, effect }]);
    (0..server_count)
        .for_each(|server| simulation.execute_action(server, ServerAction::SetImpairments(impairments.clone())));
}

/// Returns four servers with a `ready_signal` lobby whose only player has claimed its seat and then gone offline.
fn start_offline_lobby() -> Simulation {
    let mut simulation = start_cluster(4, 1, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    simulation.edit_creation_request(4, |request| {
        let ApiRequest::CreateRoom { settings, .. } = request else { return };
        *settings = settings.with_features([Feature::ReadySignal].into()).with_join_timeout_ms(MAX_JOIN_TIMEOUT_MS);
    });
    let is_claimed = |(_, status): &(Phase, SeatStatus)| *status == SeatStatus::Claimed;
    assert!(simulation.poll_until(3, |simulation| list_room_states(simulation).iter().any(is_claimed)));
    disconnect_clients(&mut simulation, 4);
    simulation.run_for_s(2);
    assert_eq!(list_room_states(&simulation), [(Phase::Waiting, SeatStatus::Claimed); 3]);
    simulation
}

#[test]
fn a_lobby_with_offline_players_is_repaired_within_30_s_of_the_loss_of_a_zone() {
    let count_leaders = |delay_s| {
        let mut simulation = start_offline_lobby();
        // Servers 1 and 2 are the only ones of their zones.
        simulation.execute_action(2, ServerAction::Kill);
        simulation.run_for_s(delay_s);
        simulation.execute_action(1, ServerAction::Kill);
        simulation.run_for_s(3);
        simulation.sum_metric(|metrics| metrics.led_room_count)
    };
    assert_eq!(count_leaders(42), 1, "the repair takes over 42 s");
    assert_eq!(count_leaders(32), 1, "a second death after 32 s pauses the lobby");
}

#[test]
fn an_unhealthy_leader_does_not_delay_the_repair_of_an_offline_lobby() {
    let mut simulation = start_offline_lobby();
    simulation.execute_action(2, ServerAction::Kill);
    simulation.run_for_s(14);
    let is_leader = |server: &Server| server.threads.iter().any(|thread| thread.node.get_metrics().led_room_count > 0);
    let leader = simulation.servers.iter().position(is_leader).unwrap();
    // These stalls make the leader unhealthy, and are too short for a failover.
    for _ in 0..60 {
        simulation.execute_action(leader, ServerAction::Pause { freeze_monotonic_clock: false });
        simulation.run_until(simulation.now_us + 24_000);
        simulation.execute_action(leader, ServerAction::Resume);
        simulation.run_until(simulation.now_us + 26_000);
    }
    simulation.run_for_s(13);
    assert_eq!(simulation.sum_metric(|metrics| metrics.led_room_count), 1);
    assert_eq!(simulation.sum_metric(|metrics| metrics.under_replicated_room_count), 0);
}

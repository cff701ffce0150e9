//! Open bugs that need room settings which no scenario has. Each test asserts the promise, and is expected to fail.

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

/// Returns four servers with a `ready_signal` lobby whose only player has claimed its seat and then gone offline.
fn start_offline_lobby() -> Simulation {
    let mut simulation = start_cluster(4, 1, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    // The population's creation request waits in a paused server, where its settings can be edited.
    let pause = ServerAction::Pause { freeze_monotonic_clock: true };
    (0..4).for_each(|server| simulation.execute_action(server, pause.clone()));
    let has_request = |server: &Server| server.threads.iter().any(|thread| !thread.api_requests.is_empty());
    assert!(simulation.poll_until(3, |simulation| simulation.servers.iter().any(has_request)));
    let threads = simulation.servers.iter_mut().flat_map(|server| &mut server.threads);
    for (_, request) in threads.flat_map(|thread| &mut thread.api_requests) {
        let ApiRequest::CreateRoom { settings, .. } = request else { continue };
        *settings = settings.with_features([Feature::ReadySignal].into()).with_join_timeout_ms(MAX_JOIN_TIMEOUT_MS);
    }
    (0..4).for_each(|server| simulation.execute_action(server, ServerAction::Resume));
    let is_claimed = |(_, status): &(Phase, SeatStatus)| *status == SeatStatus::Claimed;
    assert!(simulation.poll_until(3, |simulation| list_room_states(simulation).iter().any(is_claimed)));
    let remotes = RemoteSet::Clients { fraction: 1.0, salt: 0 };
    let (direction, effect) = (FaultDirection::Both, PacketEffect::Drop { probability: 1.0 });
    let impairments = Impairments(vec![Impairment::Network { remotes, direction, effect }]);
    (0..4).for_each(|server| simulation.execute_action(server, ServerAction::SetImpairments(impairments.clone())));
    simulation.run_for_s(2);
    assert_eq!(list_room_states(&simulation), [(Phase::Waiting, SeatStatus::Claimed); 3]);
    simulation
}

#[test]
#[should_panic(expected = "a second death after 32 s pauses the lobby")]
fn known_issue_a_lobby_with_offline_players_is_repaired_within_30_s_of_the_loss_of_a_zone() {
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

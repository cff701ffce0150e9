//! Open bugs that need room settings which no scenario has. Each test asserts the promise, and is expected to fail.

use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_protocol::{Feature, MAX_JOIN_TIMEOUT_MS, Phase, RoomSettings, SeatStatus};
use framelog_scenario::{FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, ServerAction};

use super::{SMALL_ROOM, start_cluster};
use crate::server::Server;
use crate::simulation::Simulation;

#[test]
#[should_panic(expected = "every server in the room's tokens has exited")]
fn known_issue_a_removed_server_redirects_for_the_whole_reconnect_window() {
    let mut simulation = start_cluster(6, 1, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    simulation.run_for_s(3);
    // The match starts by its join timeout, so both players are absent.
    let settings = RoomSettings::new(2, 10, 1).with_frame_limit(6000).with_join_timeout_ms(1000);
    let request = ApiRequest::CreateRoom {
        metadata: String::new(),
        settings: settings.with_reconnect_window_ms(120_000),
        seat_groups: Vec::new(),
        idempotency_key: None,
        leader_preference: None,
    };
    simulation.shards[0].send_backend_request(&simulation.network, simulation.now_us, 0, 1, request);
    simulation.run_for_s(2);
    let response = simulation.shards[0].backend_responses.pop();
    let Some((_, Some(ApiResponse::Created(room)))) = response else { panic!("no room was created: {response:?}") };
    let has_replica = |server: &usize| simulation.servers[*server].threads[0].node.get_room(room.room_id).is_some();
    let servers = Vec::from_iter((0..6).filter(has_replica));
    assert_eq!(servers.len(), 3);

    servers.iter().for_each(|server| simulation.execute_action(*server, ServerAction::Terminate));
    // The simulator restarts a server after its exit, so only a draining one counts as still running.
    let is_drain_over = |simulation: &mut Simulation| simulation.sum_metric(|metrics| metrics.is_draining.into()) == 0;
    assert!(!simulation.poll_until(20, is_drain_over), "the default window is not covered");
    let has_exited = simulation.poll_until(80, is_drain_over);
    let threads = simulation.servers.iter().flat_map(|server| &server.threads);
    let mut histories = threads.filter_map(|thread| thread.node.get_room(room.room_id)?.get_history());
    assert!(histories.any(|history| history.get_phase() == Phase::Running));
    assert!(
        !has_exited,
        "every server in the room's tokens has exited within 100 s, but reconnect_window_ms is 120000"
    );
}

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

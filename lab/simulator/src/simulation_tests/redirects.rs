//! Redirects of absent players during a scale-in.

use framelog_cluster::{ApiRequest, ApiResponse};
use framelog_protocol::{Phase, RoomSettings};
use framelog_scenario::ServerAction;

use super::{SMALL_ROOM, start_cluster};
use crate::simulation::Simulation;

#[test]
fn a_removed_server_redirects_for_the_whole_reconnect_window() {
    let mut simulation = start_cluster(6, 1, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    simulation.run_for_s(3);
    // The match starts by its join timeout, so both players are absent.
    let settings = RoomSettings::new(2, 10, 1).with_frame_limit(6000).with_join_timeout_ms(1000);
    let request = ApiRequest::CreateRoom {
        players: Vec::new(),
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

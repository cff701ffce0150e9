//! Live matches while the metadata group exchanges no datagram.

use framelog_scenario::{DiskState, ServerAction};

use super::start_cluster;
use crate::simulation::Simulation;

const ROOM_COUNT: usize = 12;

impl Simulation {
    fn set_group_stopped(&mut self, is_stopped: bool) {
        self.servers.iter_mut().for_each(|server| server.is_group_stopped = is_stopped);
    }

    /// Returns whether every room has a leader, three copies and both of its players.
    fn is_every_room_whole(&mut self) -> bool {
        let rooms = self.servers.iter().flat_map(|server| &server.threads).flat_map(|thread| thread.node.get_rooms());
        let led_rooms = rooms.filter(|(_, room)| room.get_replica().is_leader() && room.get_ended_us().is_none());
        led_rooms.filter(|(_, room)| room.get_connection_count() >= 2).count() == ROOM_COUNT
            && self.sum_metric(|metrics| metrics.under_replicated_room_count + metrics.paused_room_count) == 0
    }
}

#[test]
fn matches_fail_over_repair_reconnect_and_end_without_the_group() {
    let room_class = "players = 2, tick_hz = 20, input_bytes = 1, input_changes_per_s = 1, match_length_s = 70, start_at_warmup = true";
    let mut simulation = start_cluster(6, ROOM_COUNT, room_class);
    assert!(simulation.poll_until(10, Simulation::is_every_room_whole));
    simulation.set_group_stopped(true);
    simulation.run_for_s(3);

    simulation.execute_action(3, ServerAction::Kill);
    simulation.run_for_s(1);
    assert!(simulation.poll_until(10, Simulation::is_every_room_whole), "after a crash");
    simulation.start_server(3, DiskState::Empty);
    simulation.run_for_s(3);
    simulation.execute_action(0, ServerAction::Kill);
    simulation.run_for_s(1);
    assert!(simulation.poll_until(10, Simulation::is_every_room_whole), "after a repair on an empty disk");
    (1..6).for_each(|server| simulation.execute_action(server, ServerAction::PowerOff));
    (0..6).for_each(|server| simulation.start_server(server, DiskState::Intact));
    assert!(simulation.poll_until(10, Simulation::is_every_room_whole), "after a power loss");

    let count_results =
        |simulation: &mut Simulation| simulation.sum_metric(|metrics| metrics.cluster.archived_room_count);
    assert!(
        simulation.poll_until(80, |simulation| count_results(simulation) >= 3 * ROOM_COUNT),
        "the matches have not ended"
    );
    let list_statuses = |simulation: &Simulation| {
        Vec::from_iter(
            simulation.servers.iter().filter_map(|server| Some(server.registry.as_ref()?.registry.driver.get_status())),
        )
    };
    assert!(list_statuses(&simulation).iter().all(|status| status.leader_id.is_none()), "the group has run");

    simulation.set_group_stopped(false);
    let has_all_results = |simulation: &mut Simulation| {
        list_statuses(simulation)
            .iter()
            .any(|status| status.registry_size.is_some_and(|size| size.ended_room_count >= ROOM_COUNT))
    };
    assert!(simulation.poll_until(15, has_all_results), "the results have not reached the feed");
}

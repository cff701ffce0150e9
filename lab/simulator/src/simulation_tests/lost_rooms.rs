//! Rooms that no recovery can continue.

use framelog_protocol::RoomId;
use framelog_replication::LossCause;
use framelog_scenario::{DiskState, FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet, ServerAction};

use super::{SMALL_ROOM, start_cluster, start_edited_cluster};
use crate::simulation::Simulation;

impl Simulation {
    fn list_lost_rooms(&self, server: usize, cause: LossCause) -> Vec<RoomId> {
        let rooms = self.servers[server].threads[0].node.get_rooms();
        let lost_rooms = rooms.filter(|(_, room)| {
            room.get_ended_us().is_none()
                && room.get_replica().get_loss().is_some_and(|loss| loss.cause == cause && loss.commit_length > 0)
        });
        lost_rooms.map(|(room_id, _)| room_id).collect()
    }

    fn has_partial_replays(&mut self, server: usize, room_ids: &[RoomId]) -> bool {
        let cluster = self.servers[server].threads[0].node.get_cluster();
        room_ids.iter().all(|room_id| cluster.find_kept_length(*room_id) > Some(0))
    }

    fn count_lost_rooms(&self) -> usize {
        self.sum_metric(|metrics| metrics.cluster.lost_room_total as usize)
    }

    /// Kills servers 0 and 1, and restarts them with empty disks.
    fn wipe_two_servers(&mut self) {
        self.kill_servers(&[0, 1]);
        (0..2).for_each(|server| self.start_server(server, DiskState::Empty));
    }
}

#[test]
fn a_lone_log_that_needs_a_client_is_reported_and_blocks_neither_readiness_nor_a_drain() {
    let room_class = format!("{SMALL_ROOM}, match_length_s = 4");
    let mut simulation = start_edited_cluster(3, 2, &room_class, |scenario| scenario.duration_s = 3000.0);
    // Server 2 deletes tombstones, and the creator of the next rooms has not heard its clock.
    simulation.run_for_s(1900);
    simulation.kill_servers(&[2]);
    simulation.run_for_s(30);
    simulation.kill_servers(&[0, 1]);
    (0..2).for_each(|server| simulation.start_server(server, DiskState::Intact));
    assert!(simulation.poll_until(60, |simulation| {
        simulation.sum_metric(|metrics| metrics.cluster.created_room_total as usize) >= 4
    }));
    simulation.run_for_s(2);
    let (remotes, effect) = (RemoteSet::Clients { fraction: 1.0, salt: 0 }, PacketEffect::Drop { probability: 1.0 });
    let impairments = Impairments(vec![Impairment::Network { remotes, direction: FaultDirection::Inbound, effect }]);
    // The other servers would forward a hello.
    (0..3).for_each(|server| simulation.execute_action(server, ServerAction::SetImpairments(impairments.clone())));
    simulation.kill_servers(&[0, 1]);
    for (server, state) in [DiskState::Intact, DiskState::Empty, DiskState::Intact].into_iter().enumerate() {
        simulation.start_server(server, state);
    }
    simulation.run_for_s(2);
    let room_ids = simulation.list_lost_rooms(0, LossCause::NeedsClient);
    assert!(!room_ids.is_empty());
    assert!((0..3).all(|server| simulation.poll_readiness(server, 10)));
    assert_eq!(simulation.list_lost_rooms(0, LossCause::NeedsClient), room_ids);
    simulation.drain_server(0, 10);
    assert!((1..3).all(|server| simulation.has_partial_replays(server, &room_ids)));
}

#[test]
fn no_room_is_lost_while_a_member_is_silent() {
    let mut simulation = start_cluster(3, 4, &format!("{SMALL_ROOM}, match_length_s = 100, start_at_warmup = true"));
    simulation.run_for_s(4);
    simulation.wipe_two_servers();
    simulation.kill_servers(&[1]);
    simulation.run_for_s(40);
    assert_eq!(simulation.count_lost_rooms(), 0);
    simulation.start_server(1, DiskState::Empty);
    assert!(simulation.poll_until(5, |simulation| simulation.count_lost_rooms() == 4));
}

#[test]
fn a_scale_in_hands_over_the_partial_replay_of_a_room_with_history_files() {
    let room_class = "players = 8, tick_hz = 120, input_bytes = 128, input_changes_per_s = 600, match_length_s = 100, \
                      start_at_warmup = true";
    let mut simulation = start_cluster(3, 1, room_class);
    simulation.run_for_s(10);
    let has_history_files = |simulation: &Simulation| {
        simulation.servers[2].threads[0]
            .node
            .get_rooms()
            .any(|(_, room)| room.get_replica().get_log().get_tail_start() > 0)
    };
    assert!(has_history_files(&simulation));
    simulation.wipe_two_servers();
    simulation.start_server(3, DiskState::Empty);
    simulation.run_for_s(2);
    let room_ids = simulation.list_lost_rooms(2, LossCause::DamagedDisks);
    assert_eq!(room_ids.len(), 1);
    simulation.drain_server(2, 30);
    let copy_count = [0, 1, 3].into_iter().filter(|server| simulation.has_partial_replays(*server, &room_ids)).count();
    assert!(copy_count >= 2, "{copy_count}");
}

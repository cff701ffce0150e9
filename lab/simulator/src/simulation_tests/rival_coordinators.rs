//! A recovery during a move, in which three replicas with equal logs take turns as its coordinator.

use std::collections::BTreeMap;

use framelog_protocol::RoomId;
use framelog_scenario::DiskState;

use super::start_edited_cluster;
use crate::simulation::Simulation;

const ROOM_COUNT: usize = 8;
const FRAME_COUNT: u32 = 220;
const ROOM_CLASS: &str =
    "players = 1, tick_hz = 20, input_bytes = 1, input_changes_per_s = 1, match_length_s = 11, start_at_warmup = true";
const DEAD_SERVER: usize = 2;
const RESTARTED_SERVER: usize = 1;

/// The players go offline, one server dies, the matches end while its replicas move, and a second server restarts.
fn restart_server_during_moves() -> Simulation {
    let mut simulation = start_edited_cluster(4, ROOM_COUNT, ROOM_CLASS, |scenario| {
        scenario.infrastructure.zones = 5;
        scenario.infrastructure.inter_zone_rtt_ms = 1.0.into();
        scenario.rooms.load_curve = vec![(0.0, 1.0), (0.001, 0.0)];
        let outage = "at_s = 1\nkind = 'outage'\nselect = 'seats:0'\nabsence_s = 500";
        scenario.client_events.push(toml::from_str(outage).unwrap());
    });
    simulation.run_for_s(4);
    simulation.kill_servers(&[DEAD_SERVER]);
    simulation.run_for_s(10);
    simulation.kill_servers(&[RESTARTED_SERVER]);
    simulation.run_for_s(1);
    simulation.start_server(RESTARTED_SERVER, DiskState::Intact);
    simulation
}

/// Runs for `duration_s`, and adds the frame count of each result that a leader can report to `frame_counts`.
fn collect_results(simulation: &mut Simulation, duration_s: u64, frame_counts: &mut BTreeMap<RoomId, u32>) {
    for _ in 0..duration_s {
        simulation.run_for_s(1);
        let threads = simulation.servers.iter().flat_map(|server| &server.threads);
        for (room_id, room) in threads.flat_map(|thread| thread.node.get_rooms()) {
            if let Some(history) =
                room.get_history().filter(|history| history.has_ended() && room.get_replica().is_current_leader())
            {
                frame_counts.insert(room_id, history.get_frame_count());
            }
        }
    }
}

#[test]
fn ended_rooms_have_complete_results_3_s_after_the_restart() {
    let (mut simulation, mut frame_counts) = (restart_server_during_moves(), BTreeMap::new());
    collect_results(&mut simulation, 3, &mut frame_counts);
    assert_eq!(Vec::from_iter(frame_counts.into_values()), [FRAME_COUNT; ROOM_COUNT]);
}

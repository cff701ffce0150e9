//! Moves to a server that cannot write history files.

use framelog_fs::FileSystem;
use framelog_scenario::{DiskState, ServerAction};

use super::start_cluster;
use crate::disk::HISTORY_DIRECTORY;
use crate::simulation::Simulation;

const SPARE: usize = 3;

/// Returns three servers whose rooms all have a prefix. The spare is in the zone of server 0.
fn start_rooms_with_prefixes(room_count: usize) -> Simulation {
    let room_class = "players = 8, tick_hz = 120, input_bytes = 128, input_changes_per_s = 600, match_length_s = 100, \
                      start_at_warmup = true";
    let mut simulation = start_cluster(3, room_count, room_class);
    simulation.run_for_s(8);
    let rooms = simulation.servers[0].threads[0].node.get_rooms();
    assert_eq!(rooms.filter(|(_, room)| room.get_replica().get_log().get_tail_start() > 0).count(), room_count);
    simulation
}

fn start_spare_without_history_directory(simulation: &mut Simulation) {
    simulation.start_server(SPARE, DiskState::Empty);
    simulation.servers[SPARE].threads[0].file_system.create_file(HISTORY_DIRECTORY.as_ref()).unwrap();
}

fn is_voter(simulation: &Simulation, server: usize) -> bool {
    let thread = &simulation.servers[server].threads[0];
    thread.node.get_rooms().any(|(_, room)| room.get_replica().is_voter(thread.member.id))
}

#[test]
fn a_drain_waits_for_a_move_that_starts_after_its_confirmation() {
    let mut simulation = start_rooms_with_prefixes(6);
    simulation.execute_action(0, ServerAction::Terminate);
    // The leaders find no free server, and confirm the drain. It completes after a second, unless a move starts.
    simulation.run_until(simulation.now_us + 600_000);
    start_spare_without_history_directory(&mut simulation);
    simulation.run_until(simulation.now_us + 380_000);
    assert!(simulation.sum_metric(|metrics| metrics.counters.replacement_total as usize) > 0);
    let has_exited = simulation.poll_until(4, |simulation| simulation.servers[0].threads.is_empty());
    assert!(!has_exited, "the drain has ended before the learner has the prefix");
}

#[test]
fn a_voter_that_cannot_store_the_prefix_is_replaced() {
    let mut simulation = start_rooms_with_prefixes(1);
    start_spare_without_history_directory(&mut simulation);
    simulation.execute_action(0, ServerAction::Kill);
    assert!(simulation.poll_until(10, |simulation| is_voter(simulation, SPARE)));
    simulation.start_server(0, DiskState::Empty);
    assert!(simulation.poll_readiness(0, 30), "the room keeps a voter without the prefix");
    assert!(is_voter(&simulation, 0) && !is_voter(&simulation, SPARE));
    assert_eq!(simulation.sum_metric(|metrics| metrics.incomplete_history_count), 0);
}

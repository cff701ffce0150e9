//! Condition 4: a recovery counts only the boots that its candidate had heard before it asked for promises.

use crate::simulation::Simulation;

/// Runs the nodes `indices` for 2 s without their failure detectors, and drops the packets for all other nodes.
fn run_without_suspicion(simulation: &mut Simulation, indices: &[usize]) {
    let world = &mut simulation.world;
    indices.iter().for_each(|&index| world.update_node(index, |node| node.host.is_silent = Default::default()));
    for time_ms in simulation.now_ms..simulation.now_ms + 2000 {
        for &index in indices {
            world.set_time(index, time_ms * 1000);
            world.advance(index);
            world.sync(index, world.get_node(index).host.records.len());
        }
        for packet in std::mem::take(&mut world.packets) {
            if indices.contains(&packet.get_link().1) {
                world.deliver(&packet);
            }
        }
    }
}

/// Returns a room in which node 0 has just asked all four nodes of an uncommitted move for promises. Nodes 1 and 2 have not
/// restarted, have no joint configuration and do not hear each other.
pub fn start_recovery_of_uncommitted_move() -> Simulation {
    let mut simulation = Simulation::start(4);
    simulation.is_player_connected = false;
    (1..3).for_each(|index| simulation.isolate(index));
    assert!(simulation.world.replace_member(0, 2, 3));
    simulation.run_for(200);
    [0, 3].into_iter().for_each(|index| simulation.cut_power(index));
    simulation.reconnect(0);
    simulation.wait_until(|simulation| simulation.get_replica(0).get_ballot().epoch > 0);
    simulation
}

#[test]
fn a_boot_that_started_after_the_request_does_not_complete_a_recovery() {
    let mut simulation = start_recovery_of_uncommitted_move();
    simulation.isolate(2);
    simulation.run_for(10);
    // Node 1 has promised the epoch of node 0. It now commits frames with node 2, which then loses its disk.
    simulation.is_paused[0] = true;
    (0..4).for_each(|index| simulation.isolate(index));
    simulation.set_link_down(1, 2, false);
    simulation.wait_for_commit();
    simulation.play_frames(5);
    simulation.restart(2, 0);
    run_without_suspicion(&mut simulation, &[0, 2, 3]);
    assert_eq!(simulation.world.checker.violation, None, "{}", simulation.world.describe());
    assert!(!simulation.get_replica(0).is_leader());
}

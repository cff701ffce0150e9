//! Open bugs of the replicated log. Each test asserts the promise, and is expected to fail.

use framelog_protocol::BootId;

use crate::forgotten_epochs::hide_epoch_after_failed_recovery;
use crate::lone_logs::leave_one_log;
use crate::simulation::Simulation;

#[test]
#[should_panic(expected = "the only log does not recover without a client")]
fn known_issue_an_undated_lone_log_recovers_without_a_client() {
    let mut simulation = leave_one_log(BootId::UNKNOWN);
    simulation.run_for(10_000);
    assert!(simulation.world.find_settled_leader().is_some(), "the only log does not recover without a client");
}

fn set_random_low_bits(simulation: &mut Simulation, bits: u32) {
    (0..3).for_each(|index| simulation.world.update_node(index, |node| node.host.random_low_bits = Some(bits)));
}

#[test]
#[should_panic(expected = "a hidden epoch outranks the one that the player has witnessed")]
fn known_issue_a_witness_discards_a_hidden_epoch_whatever_the_random_bits() {
    let mut simulation = Simulation::start(3);
    // The first recovery by witnesses draws a low half that two small steps carry into the high half.
    set_random_low_bits(&mut simulation, u32::MAX - 0x100);
    simulation.isolate(2);
    simulation.cut_power(1);
    simulation.wait_until(|simulation| simulation.get_replica(0).get_committed_epoch() > 0);
    simulation.reconnect(2);
    simulation.play_frames(3);
    simulation.wait_until_settled();
    let first_epoch = simulation.world.checker.player.highest_epoch;

    let mut simulation = hide_epoch_after_failed_recovery(simulation, 2);
    set_random_low_bits(&mut simulation, 0);
    simulation.wait_until(|simulation| simulation.world.checker.player.highest_epoch > first_epoch);
    let is_accepted = simulation.world.checker.player.can_receive(simulation.get_replica(0));
    assert!(!is_accepted, "a hidden epoch outranks the one that the player has witnessed");
}

//! An epoch of two running voters that one old disk has hidden from a later recovery with a lower number.

use framelog_replication::{RecoveryRule, WitnessOutcome};

use crate::checker::Player;
use crate::simulation::Simulation;

/// No large step leads to a lower epoch.
const FIRST_WITNESSED_EPOCH: u64 = 1 << 32;

/// Nodes 0 and 2 start an epoch. Node 0 is then cut off and gets `stop_node`, and node 2 recovers with node 1 from an
/// old disk. The player receives five more frames, and leaves.
fn hide_epoch(stop_node: fn(&mut Simulation)) -> Simulation {
    let mut simulation = Simulation::start(3);
    let record_count = simulation.get_record_count(2);
    simulation.is_player_connected = false;
    simulation.isolate(1);
    simulation.run_for(300);
    let is_started = simulation.world.call(0, |replica, now_us, host| replica.exceed_epoch(now_us, 7 << 32, host));
    assert_eq!(is_started, Some(true));
    simulation.wait_until(|simulation| {
        simulation.get_replica(0).get_last_recovery().is_some_and(|recovery| recovery.rule == RecoveryRule::Majority)
    });
    simulation.isolate(0);
    simulation.run_for(10);
    simulation.restart(2, record_count);
    simulation.set_link_down(1, 2, false);
    stop_node(&mut simulation);
    simulation.is_player_connected = true;
    simulation.wait_until(|simulation| simulation.world.checker.player.length == 12);
    simulation.play_frames(5);
    assert!(simulation.get_replica(1).get_ballot().epoch < simulation.get_replica(0).get_ballot().epoch);
    simulation.is_player_connected = false;
    simulation
}

/// Node 0 returns to both other nodes, or first to only one.
fn assert_frames_are_kept(stop_node: fn(&mut Simulation)) {
    for first_peers in [1..3, 1..2, 2..3] {
        let mut simulation = hide_epoch(stop_node);
        simulation.is_paused[0] = false;
        first_peers.for_each(|peer| simulation.set_link_down(0, peer, false));
        simulation.run_for(1000);
        simulation.reconnect(0);
        let leader = simulation.wait_until_settled();
        assert!(simulation.get_replica(leader).get_commit_length() > 17);
    }
}

#[test]
fn a_restarted_node_does_not_replace_a_later_epoch_with_a_lower_number() {
    assert_frames_are_kept(|simulation| simulation.cut_power(0));
}

#[test]
fn a_running_voter_does_not_replace_a_later_epoch_with_a_lower_number() {
    assert_frames_are_kept(|_| {});
}

#[test]
fn a_paused_leader_does_not_replace_a_later_epoch_with_a_lower_number() {
    assert_frames_are_kept(|simulation| simulation.is_paused[0] = true);
}

/// Node 0 fails to recover with the restarted node 1, which never hears of it, and then commits an epoch with node 2.
/// After `epoch_count` such epochs node 0 is paused, and node 2 returns with an old disk. No player has heard of any.
fn hide_epoch_after_failed_recovery(simulation: Simulation, epoch_count: usize) -> Simulation {
    let record_count = simulation.get_record_count(2);
    hide_epochs_since(simulation, epoch_count, record_count)
}

/// The same, with the first `record_count` records as the old disk.
fn hide_epochs_since(mut simulation: Simulation, epoch_count: usize, record_count: usize) -> Simulation {
    let initial_epoch = simulation.get_replica(1).get_ballot().epoch;
    simulation.is_player_connected = false;
    for _ in 0..epoch_count {
        let previous_epoch = simulation.get_replica(0).get_ballot().epoch;
        simulation.isolate(2);
        (simulation.is_link_down[0][1], simulation.is_link_down[1][0]) = (true, false);
        simulation.cut_power(1);
        simulation.wait_until(|simulation| simulation.get_replica(0).get_ballot().epoch > previous_epoch);
        simulation.reconnect(2);
        simulation.isolate(1);
        simulation.wait_until(|simulation| simulation.get_replica(0).get_committed_epoch() > previous_epoch);
        simulation.play_frames(3);
    }
    assert_eq!(simulation.get_replica(1).get_ballot().epoch, initial_epoch);
    simulation.is_paused[0] = true;
    simulation.isolate(0);
    simulation.run_for(10);
    simulation.restart(2, record_count);
    simulation.set_link_down(1, 2, false);
    simulation.is_player_connected = true;
    simulation
}

#[test]
fn a_hidden_epoch_replaces_no_frame_whenever_the_second_fault_strikes() {
    for (delay_ms, restarted_nodes) in (0..30).flat_map(|delay_ms| [(delay_ms, 0..0), (delay_ms, 1..3)]) {
        let mut simulation = hide_epoch_after_failed_recovery(Simulation::start(3), 1);
        simulation.wait_until(|simulation| simulation.world.checker.player.highest_epoch >= FIRST_WITNESSED_EPOCH);
        for _ in 0..delay_ms {
            simulation.propose_frame(7);
            simulation.run_for(1);
        }
        simulation.is_player_connected = false;
        restarted_nodes.for_each(|index| simulation.cut_power(index));
        simulation.is_paused[0] = false;
        simulation.reconnect(0);
        simulation.wait_until_settled();
    }
}

/// A roommate may receive the first entries of the recovery at the same moment.
#[test]
fn a_witness_discards_the_committed_entries_of_a_hidden_epoch() {
    let mut simulation = hide_epoch_after_failed_recovery(Simulation::start(3), 1);
    simulation.wait_until(|simulation| simulation.world.checker.player.highest_epoch >= FIRST_WITNESSED_EPOCH);
    assert!(!simulation.world.checker.player.can_receive(simulation.get_replica(0)));
}

fn set_random_low_bits(simulation: &mut Simulation, bits: u32) {
    (0..3).for_each(|index| simulation.world.update_node(index, |node| node.host.random_low_bits = Some(bits)));
}

/// Node 0 and `partner` recover by witnesses, and `epoch_count` epochs follow. With node 2 as the partner, its old disk
/// also hides that recovery.
fn hide_epochs_after_witnessed_recovery(random_bits: u32, partner: usize, epoch_count: usize) -> Simulation {
    let mut simulation = Simulation::start(3);
    let record_count = simulation.get_record_count(2);
    set_random_low_bits(&mut simulation, random_bits);
    simulation.isolate(3 - partner);
    simulation.cut_power(partner);
    simulation.wait_until(|simulation| simulation.get_replica(0).get_committed_epoch() > 0);
    if partner == 2 {
        return hide_epochs_since(simulation, epoch_count, record_count);
    }
    simulation.reconnect(2);
    simulation.play_frames(3);
    simulation.wait_until_settled();
    hide_epoch_after_failed_recovery(simulation, epoch_count)
}

#[test]
fn a_recovery_by_witnesses_exceeds_a_hidden_epoch_whatever_the_random_bits() {
    // Equal and nearly equal draws, and those that small steps carry into a higher bit.
    const RANDOM_BITS: [u32; 6] = [0, 1, (1 << 31) - 1, 1 << 31, u32::MAX - 0x100, u32::MAX];
    let mut failures = Vec::new();
    for (first_bits, second_bits) in RANDOM_BITS.into_iter().flat_map(|bits| RANDOM_BITS.map(|next| (bits, next))) {
        for (partner, epoch_count) in [(1, 1), (1, 2), (2, 0), (2, 1), (2, 2)] {
            let mut simulation = hide_epochs_after_witnessed_recovery(first_bits, partner, epoch_count);
            // The player has recorded the first recovery's epoch, and has received none of its entries.
            let mut player = Player::default();
            player.testify(simulation.world.checker.player.highest_epoch);
            simulation.is_player_connected = false;
            set_random_low_bits(&mut simulation, second_bits);
            if get_accepted_epoch(&mut simulation, player) <= simulation.get_replica(0).get_ballot().epoch {
                failures.push((first_bits, second_bits, partner, epoch_count));
            }
        }
    }
    assert_eq!(failures, []);
}

/// Has `player` answer the requests of nodes 1 and 2, and returns the epoch for which its report is accepted.
fn get_accepted_epoch(simulation: &mut Simulation, mut player: Player) -> u64 {
    let find_request = |simulation: &Simulation| {
        (1..3).find_map(|index| Some((index, simulation.get_replica(index).get_witness_request()?)))
    };
    for _ in 0..10 {
        simulation.wait_until(|simulation| find_request(simulation).is_some());
        let (index, epoch) = find_request(simulation).unwrap();
        let reports = [player.testify(epoch)];
        let outcome = simulation
            .world
            .call(index, |replica, now_us, host| replica.submit_witness_reports(now_us, epoch, &reports, host));
        if outcome == Some(WitnessOutcome::Accepted) {
            return epoch;
        }
    }
    panic!("no report was accepted in 10 requests");
}

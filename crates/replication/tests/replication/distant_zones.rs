//! Elections, transfers and recoveries with up to 250 ms between the nodes.

use framelog_replication::{Ballot, MAX_ROUND_TRIP_US};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::simulation::{SUSPICION_TIMEOUT_MS, Simulation};

const SEED_COUNT: u64 = 200;

/// Returns a settled room whose nodes have measured their links and disks. In every other seed all links are the longest.
fn start_distant_room(seed: u64, random: &mut SmallRng) -> Simulation {
    let mut simulation = Simulation::start(3);
    let (max_delay_ms, sync_ms) = (MAX_ROUND_TRIP_US / 2000, random.random_range(1..40));
    for (first, second) in [(0, 1), (0, 2), (1, 2)] {
        let delay_ms = if seed.is_multiple_of(2) { max_delay_ms } else { random.random_range(1..=max_delay_ms) };
        for (sender, recipient) in [(first, second), (second, first)] {
            (simulation.link_delay_ms[sender][recipient], simulation.sync_duration_ms[sender]) =
                (delay_ms - 1, sync_ms);
            simulation.world.update_node(sender, |node| {
                (node.host.round_trips_us[recipient], node.host.sync_duration_us) = (delay_ms * 2000, sync_ms * 1000);
                node.host.random_seed = Some(random.random());
            });
        }
    }
    simulation
}

/// Asserts that after `inject_fault` every seed settles for good, within `max_ballot_count` ballots and `max_duration_ms`.
#[track_caller]
fn assert_settles(max_ballot_count: u32, max_duration_ms: u64, inject_fault: impl Fn(&mut Simulation, &mut SmallRng)) {
    let mut highest = (0, 0);
    for seed in 0..SEED_COUNT {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut simulation = start_distant_room(seed, random);
        inject_fault(&mut simulation, random);
        let duration_ms = simulation.wait_until(|simulation| simulation.world.find_settled_leader().is_some());
        simulation.run_for(2500);
        let Ballot { epoch, term } = simulation.get_replica(0).get_ballot();
        let ballot_count =
            if epoch == 0 { term - 1 } else { (if epoch >> 32 == 0 { epoch >> 8 } else { epoch >> 32 }) as u32 + term };
        highest = (highest.0.max(ballot_count), highest.1.max(duration_ms));
    }
    println!("at most {} ballots and {} ms", highest.0, highest.1);
    assert!(highest.0 <= max_ballot_count && highest.1 <= max_duration_ms, "{} ballots, {} ms", highest.0, highest.1);
}

#[test]
fn a_transfer_during_a_match_takes_one_ballot() {
    assert_settles(1, 1500, |simulation, _| {
        simulation.play_frames(40);
        let result = simulation.world.call(0, |replica, now_us, host| replica.transfer_leadership(now_us, None, host));
        assert_eq!(result, Some(Ok(())));
        simulation.play_frames(40);
        assert!(simulation.get_replica(1).is_leader());
    });
}

#[test]
fn a_leader_that_returns_during_the_election_causes_few_ballots() {
    assert_settles(4, 3000, |simulation, random| {
        simulation.isolate(0);
        simulation.propose_frame(7);
        simulation.run_for(SUSPICION_TIMEOUT_MS + random.random_range(0..750));
        simulation.reconnect(0);
    });
}

#[test]
fn a_recovery_by_all_nodes_takes_few_epochs() {
    assert_settles(4, 5000, |simulation, random| {
        // The recovery thus ends after the last restart, and no election follows it.
        simulation.set_cluster_discovered(false);
        for index in 0..3 {
            simulation.cut_power(index);
            simulation.run_for(random.random_range(0..300));
        }
        simulation.set_cluster_discovered(true);
    });
}

#[test]
fn a_recovery_by_successors_takes_few_epochs() {
    assert_settles(4, 5000, |simulation, random| {
        for index in 0..3 {
            simulation.kill(index);
            simulation.run_for(random.random_range(0..300));
        }
    });
}

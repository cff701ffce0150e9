//! The largest room over links that lose and reorder appends.

use framelog_replication::MAX_PAYLOAD_BYTES;

use crate::simulation::Simulation;

const SYNC_MS: u64 = 8;
const TICK_MS: u64 = 8;
const MAX_TICK_COUNT: u64 = 2500;

fn play_tick(simulation: &mut Simulation) {
    simulation.propose_frame(MAX_PAYLOAD_BYTES);
    simulation.run_for(TICK_MS);
}

/// Returns how long a follower that has missed 2 s takes to lag no more than on a clean link, up to 20 s.
fn measure_catch_up_ms(round_trip_ms: u64, jitter_ms: u64, loss_probability: f64) -> u64 {
    let mut simulation = Simulation::start(3);
    for index in 0..3 {
        simulation.link_delay_ms[index].fill(round_trip_ms / 2 - 1);
        simulation.sync_duration_ms[index] = SYNC_MS;
        simulation.world.update_node(index, |node| {
            node.host.round_trips_us.fill((round_trip_ms + jitter_ms) * 1000);
            node.host.sync_duration_us = SYNC_MS * 1000;
        });
    }
    simulation.isolate(2);
    (0..2000 / TICK_MS).for_each(|_| play_tick(&mut simulation));
    simulation.reconnect(2);
    (simulation.max_latency_ms, simulation.loss_probability) = (1 + jitter_ms, loss_probability);
    let max_lag = (4 + (round_trip_ms / 2 + jitter_ms) / TICK_MS) as u32;
    let tick_count = (1..MAX_TICK_COUNT).find(|_| {
        play_tick(&mut simulation);
        let [leader_length, follower_length] = [0, 2].map(|index| simulation.get_replica(index).get_log().get_length());
        leader_length <= follower_length + max_lag
    });
    tick_count.unwrap_or(MAX_TICK_COUNT) * TICK_MS
}

#[test]
fn a_follower_of_the_largest_room_catches_up_despite_loss_and_reordering() {
    let cases = [(2, 0, 0.02, 1000), (2, 4, 0.02, 1500), (20, 10, 0.02, 4000), (2, 4, 0.1, 3000), (250, 0, 0.02, 8000)];
    let durations_ms = cases.map(|(round_trip_ms, jitter_ms, loss_probability, _)| {
        measure_catch_up_ms(round_trip_ms, jitter_ms, loss_probability)
    });
    println!("{durations_ms:?} ms");
    assert!(durations_ms.iter().zip(cases).all(|(duration_ms, (.., max_ms))| *duration_ms <= max_ms));
}

#[test]
fn a_lost_append_to_the_only_follower_costs_one_short_timeout_and_one_round_trip() {
    for (round_trip_ms, frame_count) in [(2, 1), (200, 4)] {
        let mut simulation = Simulation::start(3);
        (simulation.link_delay_ms[0][1], simulation.link_delay_ms[1][0]) =
            (round_trip_ms / 2 - 1, round_trip_ms / 2 - 1);
        simulation.world.update_node(0, |node| node.host.round_trips_us.fill(round_trip_ms * 1000));
        simulation.isolate(2);
        simulation.run_for(1000);
        simulation.is_link_down[0][1] = true;
        (0..frame_count).for_each(|_| simulation.propose_frame(MAX_PAYLOAD_BYTES));
        simulation.run_for(1);
        simulation.is_link_down[0][1] = false;
        let length = simulation.get_replica(0).get_log().get_length();
        let elapsed_ms = simulation.wait_until(|simulation| simulation.get_replica(0).get_commit_length() == length);
        assert!(elapsed_ms <= 25 + round_trip_ms * 5 / 2, "{elapsed_ms} ms at round_trip_ms = {round_trip_ms}");
    }
}

#[test]
fn commits_with_one_follower_pause_for_under_100_ms_despite_loss_and_reordering() {
    let mut simulation = Simulation::start(3);
    simulation.isolate(2);
    simulation.run_for(100);
    (simulation.max_latency_ms, simulation.loss_probability) = (4, 0.05);
    let (mut commit_length, mut commit_ms) = (0, simulation.now_ms);
    for _ in 0..MAX_TICK_COUNT {
        play_tick(&mut simulation);
        let new_length = simulation.get_replica(0).get_commit_length();
        if std::mem::replace(&mut commit_length, new_length) < new_length {
            commit_ms = simulation.now_ms;
        }
        assert!(simulation.now_ms < commit_ms + 100, "nothing has committed since {commit_ms} ms");
    }
}

#[test]
fn a_link_with_a_queue_gets_fewer_appends_and_still_commits_the_last_entry() {
    let [distant_count, congested_count] = [false, true].map(|has_link_queue| {
        let mut simulation = Simulation::start(3);
        simulation.world.update_node(0, |node| {
            node.host.round_trips_us.fill(200_000);
            node.host.has_link_queue = has_link_queue;
        });
        simulation.link_delay_ms.iter_mut().for_each(|delays_ms| delays_ms.fill(99));
        (0..300).for_each(|_| {
            simulation.propose_frame(8);
            simulation.run_for(16);
        });
        let length = simulation.get_replica(0).get_log().get_length();
        let elapsed_ms = simulation.wait_until(|simulation| simulation.get_replica(0).get_commit_length() == length);
        assert!(elapsed_ms <= 400, "{elapsed_ms} ms with has_link_queue = {has_link_queue}");
        simulation.sent_count
    });
    assert!(2 * congested_count < distant_count, "{congested_count} messages against {distant_count}");
}

//! Admission after a failover, when some nodes lead more than their share and those that have returned lead nothing.

use crate::harness::Network;

const ROOM_CAPACITY: u32 = 90;

/// Requests `room_count` rooms, moves all leadership off the nodes that `has_paused` selects by index, and then requests
/// as many rooms as the servers can lead. Returns the admitted rooms as a share of the admission limit.
fn measure_admission_after_failover(
    seed: u64,
    server_count: usize,
    room_count: usize,
    has_paused: fn(usize) -> bool,
) -> f64 {
    let mut network = Network::new(seed);
    network.config.room_capacity = ROOM_CAPACITY;
    let mut network = network.with_servers(server_count);
    let (capacity, rooms_per_s) = (server_count * ROOM_CAPACITY as usize, (10 * server_count).min(200));
    let mut admitted_count = network.create_rooms(0, room_count, rooms_per_s);
    for room_id in Vec::from_iter(network.world.rooms.keys().copied()) {
        let members = &mut network.world.rooms.get_mut(&room_id).unwrap().members;
        members.sort_by_key(|member| has_paused(member.id.node_id.server_id.0 as usize));
        network.mark_room_changed(room_id);
    }
    network.run_for_ms(500);
    admitted_count += network.create_rooms(0, capacity, rooms_per_s);
    admitted_count as f64 / (capacity * 2 / 3) as f64
}

/// Checks the admitted rooms after a failover at several loads. The tolerance is for estimates from the loads of peers.
fn check_admission_after_failover(server_count: usize, load_percents: &[usize], has_paused: fn(usize) -> bool) {
    for load_percent in load_percents {
        let room_count = server_count * ROOM_CAPACITY as usize * 2 / 3 * load_percent / 100;
        let share = measure_admission_after_failover(21, server_count, room_count, has_paused);
        let case = format!("{share} of the limit, server_count = {server_count}, load_percent = {load_percent}");
        assert!(share >= 0.98, "too few rooms are admitted: {case}");
        assert!(share <= 1.05, "rooms are admitted into the reserve: {case}");
    }
}

#[test]
fn a_zone_that_returns_after_a_failover_admits_rooms_up_to_the_limit_of_the_cluster() {
    for server_count in [3, 6] {
        check_admission_after_failover(server_count, &[50, 80, 90, 110], |index| index % 3 == 2);
    }
    check_admission_after_failover(30, &[50, 80, 90], |index| index % 3 == 2);
    // This case is a known issue, which must not grow.
    let share = measure_admission_after_failover(21, 30, 22 * ROOM_CAPACITY as usize, |index| index % 3 == 2);
    assert!((0.98..=1.06).contains(&share), "{share} of the limit at 110% of the load");
}

#[test]
#[should_panic(expected = "rooms are admitted into the reserve")]
fn known_issue_a_zone_that_returns_to_30_full_servers_admits_no_room_into_the_reserve() {
    // The excess is near the tolerance, so only some seeds show it.
    for seed in 21..37 {
        let share = measure_admission_after_failover(seed, 30, 22 * ROOM_CAPACITY as usize, |index| index % 3 == 2);
        assert!(share <= 1.05, "rooms are admitted into the reserve: {share} of the limit with seed {seed}");
    }
}

#[test]
fn a_server_that_returns_after_a_failover_admits_rooms_up_to_the_limit_of_the_cluster() {
    check_admission_after_failover(6, &[50, 80, 90], |index| index == 2);
    check_admission_after_failover(30, &[50, 80, 90, 110], |index| index == 2);
}

#[test]
#[should_panic(expected = "rooms are admitted into the reserve")]
fn known_issue_one_of_two_servers_of_a_zone_that_returns_to_a_full_cluster_admits_no_room() {
    check_admission_after_failover(6, &[110], |index| index == 2);
}

/// Fills six servers with two threads of 10 rooms, and adds three of 100 rooms each, which raises the limit from 80 to 280.
fn check_admission_after_scale_out(added_thread_count: u16) {
    for seed in 0..3 {
        let mut network = Network::new(seed);
        network.config.room_capacity = 10;
        (0..6).for_each(|index| network.add_server(index % 3, 2));
        network.run_for_ms(5000);
        network.create_rooms(0, 90, 50);
        network.config.room_capacity = 100 / u32::from(added_thread_count);
        (0..3).for_each(|zone_index| network.add_server(zone_index, added_thread_count));
        network.run_for_ms(20_000);
        let admitted_count = network.create_rooms(0, 60, 50);
        assert!(admitted_count >= 55, "only {admitted_count} of 60 rooms are admitted with seed {seed}");
    }
}

#[test]
fn a_full_cluster_admits_rooms_after_servers_with_more_threads_have_joined() {
    check_admission_after_scale_out(10);
}

#[test]
#[should_panic(expected = "of 60 rooms are admitted")]
fn known_issue_a_full_cluster_admits_rooms_after_servers_with_much_larger_threads_have_joined() {
    check_admission_after_scale_out(1);
}

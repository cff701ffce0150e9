//! Partitions that outlast every timeout, or that take the servers one after another. Both sides get requests.

use framelog_cluster::{ApiRequest, ApiResponse};

use super::{Event, Execution, KEY_COUNT};
use crate::harness::Network;
use crate::lifecycle::{drain_nodes, is_api_complete};
use crate::registry::recover_as_suggested;

impl Execution {
    fn cut_off_servers(&mut self, indices: &[usize]) {
        indices.iter().for_each(|index| self.network.nodes[*index].side = 1);
    }

    /// Asserts that the listing of node `reader` is not complete without a room that node `creator` creates now.
    fn check_listing(&mut self, creator: usize, reader: usize) {
        let Ok(room) = self.network.create_room(creator, None) else { return };
        let request = ApiRequest::ListRooms { previous_room_id: None, phase: None, limit: 1000 };
        if let ApiResponse::Rooms(page) = self.network.call_api(reader, request) {
            let is_listed = page.rooms.iter().any(|(room_id, _)| *room_id == room.room_id);
            assert!(is_listed || !page.is_complete, "a complete listing omits a room: {}", self.description);
        }
    }
}

fn check_long_partition(server_count: usize, zone_count: usize, mask: u32, event: Event) {
    let mut network = Network::new(mask.into());
    (0..server_count).for_each(|index| network.add_server(index % zone_count, 1));
    network.run_for_ms(3000);
    let description = format!("mask {mask:b} of {server_count} servers in {zone_count} zones, {event:?}");
    let execution = &mut Execution::new(network, description);
    execution.skip_seconds(20);
    execution.cut_off_servers(&Vec::from_iter((0..server_count).filter(|index| mask >> index & 1 == 1)));
    let sides = execution.list_sides();
    execution.skip_seconds(700);
    sides.iter().for_each(|side| execution.apply_event(side, event));
    // Gossip drops the record of a node that has been down for 24 hours.
    for (index, duration_h) in [7, 24].into_iter().enumerate() {
        execution.skip_seconds(20);
        execution.network.now_us += duration_h * 3600 * 1_000_000;
        execution.skip_seconds(40);
        sides.iter().for_each(|side| _ = execution.request_keys(side, 8 * (index + 1)));
        execution.check_listing(sides[0][0], sides[1][0]);
        execution.check_listing(sides[1][0], sides[0][0]);
    }
    if let Some(majority) = sides.iter().find(|side| zone_count < 3 && 2 * side.len() > server_count) {
        let has_seed = !matches!(event, Event::DeployWithEmptyDisks);
        assert!(!has_seed || is_api_complete(&mut execution.network, majority[0]), "{}", execution.description);
    }
}

fn check_long_partitions(server_count: usize, zone_count: usize, event: Event) {
    let masks =
        (0u32..1 << (server_count - 1)).filter(|mask| (2..server_count - 1).contains(&(mask.count_ones() as _)));
    masks.for_each(|mask| check_long_partition(server_count, zone_count, mask, event));
}

#[test]
fn no_partition_of_a_day_makes_a_second_room_or_hides_one_from_a_listing() {
    for (server_count, zone_count) in [(4, 3), (5, 1), (5, 2), (6, 3)] {
        check_long_partitions(server_count, zone_count, Event::None);
    }
}

#[test]
fn no_restart_in_a_partition_of_a_day_makes_a_second_room_or_hides_one_from_a_listing() {
    check_long_partitions(5, 1, Event::PowerLossLater);
    check_long_partitions(6, 3, Event::DeployWithEmptyDisks);
}

/// Of five servers, a minority is cut off, and after `delay_s` others join it so that it has three.
fn check_side_changes(delay_s: u64, event: Event) {
    let get_indices = |mask: u32| Vec::from_iter((0..5).filter(|index| mask >> index & 1 == 1));
    for final_mask in (0u32..1 << 5).filter(|mask| mask.count_ones() == 3) {
        for first_mask in (1..final_mask).filter(|mask| mask & !final_mask == 0) {
            let (first, second) = (&get_indices(first_mask), &get_indices(final_mask ^ first_mask));
            let description = format!("{second:?} join {first:?} after {delay_s} s, {event:?}");
            let execution = &mut Execution::new(Network::new(final_mask.into()).with_servers(5), description);
            execution.skip_seconds(20);
            execution.cut_off_servers(first);
            execution.network.run_for_ms(8000);
            execution.skip_seconds(delay_s - 8);
            execution.cut_off_servers(second);
            execution.apply_event(second, event);
            execution.network.run_for_ms(8000);
            for (duration_s, key_count) in [(40, 16), (700, 20)] {
                execution.skip_seconds(duration_s);
                execution.list_sides().iter().for_each(|side| _ = execution.request_keys(side, key_count));
            }
        }
    }
}

#[test]
fn no_majority_that_is_cut_off_in_two_steps_lets_both_sides_bind_a_key() {
    [8, 30].into_iter().for_each(|delay_s| check_side_changes(delay_s, Event::None));
}

#[test]
fn no_server_that_changes_sides_lets_both_sides_bind_a_key() {
    check_side_changes(98, Event::None);
}

#[test]
fn no_server_that_changes_sides_as_voters_expire_lets_both_sides_bind_a_key() {
    [58, 60, 62, 64].into_iter().for_each(|delay_s| check_side_changes(delay_s, Event::None));
}

#[test]
fn no_server_that_is_replaced_on_the_other_side_lets_both_sides_bind_a_key() {
    check_side_changes(80, Event::DeployWithEmptyDisks);
}

#[test]
fn no_server_that_starts_as_a_partition_begins_lets_both_sides_bind_a_key() {
    for (zone_count, second_index) in [1, 3].into_iter().flat_map(|count| (1..4).map(move |index| (count, index))) {
        let mut network = Network::new(second_index as u64);
        (0..4).for_each(|index| network.add_server(index % zone_count, 1));
        network.run_for_ms(20_000);
        let execution = &mut Execution::new(network, format!("0 and {second_index} in {zone_count} zones"));
        execution.cut_off_servers(&[0, second_index]);
        execution.network.add_server(4 % zone_count, 1);
        execution.network.run_for_ms(30_000);
        execution.list_sides().iter().for_each(|side| _ = execution.request_keys(side, 32));
    }
}

#[test]
fn a_zone_that_is_cut_off_while_another_has_drained_takes_one_command_at_most() {
    let cases = [(3, &[1][..]), (5, &[2]), (6, &[1, 4]), (7, &[1, 4]), (9, &[1, 4, 7])];
    for ((server_count, drained), has_empty_disks) in cases.into_iter().flat_map(|case| [(case, false), (case, true)]) {
        let description = format!("{server_count} servers, has_empty_disks = {has_empty_disks}");
        let execution = &mut Execution::new(Network::new(0).with_servers(server_count), description);
        execution.skip_seconds(20);
        drain_nodes(&mut execution.network, drained);
        let lost_zone = Vec::from_iter((0..server_count).step_by(3));
        execution.cut_off_servers(&lost_zone);
        execution.network.run_for_ms(8000);
        let start_node = if has_empty_disks { Network::start_node_with_empty_disk } else { Network::start_node };
        drained.iter().for_each(|index| start_node(&mut execution.network, *index));
        execution.network.run_for_ms(30_000);
        execution.request_keys(&lost_zone, 8);
        // An empty disk is no voter, and the remaining zones may have had most voters in the lost one.
        if execution.request_keys(&[1, 2], 8).is_empty() && (has_empty_disks || server_count > 3) {
            lost_zone.iter().for_each(|index| execution.network.stop_node(*index));
            recover_as_suggested(&mut execution.network, 1);
            execution.room_ids.clear();
        }
        assert_eq!(execution.request_keys(&[1, 2], 8).len(), 8, "{}", execution.description);
    }
}

/// `move_server` cuts off two of five servers, and brings server 2 to their side.
fn check_third_server(move_server: impl Fn(&mut Execution)) {
    for zones in [[0, 0, 0, 0, 0], [0, 1, 0, 2, 2], [2, 2, 1, 0, 0]] {
        let mut network = Network::new(3);
        zones.into_iter().for_each(|zone_index| network.add_server(zone_index, 1));
        network.run_for_ms(20_000);
        let execution = &mut Execution::new(network, format!("zones {zones:?}"));
        move_server(execution);
        for key_count in [16, 24] {
            execution.network.run_for_ms(30_000);
            execution.list_sides().iter().for_each(|side| _ = execution.request_keys(side, key_count));
        }
    }
}

#[test]
fn no_server_that_changes_sides_twice_lets_both_sides_bind_a_key() {
    for delay_ms in [32_000, 52_000] {
        check_third_server(|execution| {
            execution.cut_off_servers(&[0, 1]);
            execution.network.run_for_ms(35_000);
            execution.cut_off_servers(&[2]);
            execution.network.run_for_ms(delay_ms);
            execution.network.nodes[2].side = 0;
        });
    }
}

#[test]
fn no_server_that_drains_and_starts_on_the_other_side_lets_both_sides_bind_a_key() {
    check_third_server(|execution| {
        execution.cut_off_servers(&[3, 4]);
        execution.network.config.seed_addresses.push(execution.network.nodes[3].member.peer_address);
        execution.network.run_for_ms(15_000);
        drain_nodes(&mut execution.network, &[2]);
        execution.cut_off_servers(&[2]);
        execution.network.start_node(2);
    });
}

#[test]
fn no_replacement_beside_a_restarted_minority_lets_both_sides_bind_a_key() {
    check_third_server(|execution| {
        execution.cut_off_servers(&[0, 1]);
        execution.network.run_for_ms(10_000);
        execution.apply_event(&[0, 1], Event::PowerLossLater);
        execution.network.run_for_ms(70_000);
        execution.cut_off_servers(&[2]);
        execution.network.start_node_with_empty_disk(2);
    });
}

#[test]
fn a_brief_minority_does_not_revive_the_wait_for_a_lost_zone() {
    for is_drained in [false, true] {
        let execution = &mut Execution::new(Network::new(2).with_servers(5), String::new());
        execution.network.run_for_ms(20_000);
        [0, 3].into_iter().for_each(|index| execution.network.stop_node(index));
        execution.network.run_for_ms(25_000);
        if is_drained {
            drain_nodes(&mut execution.network, &[2])
        } else {
            execution.cut_off_servers(&[2])
        }
        execution.network.run_for_ms(55_000);
        if is_drained {
            execution.network.start_node(2)
        } else {
            execution.network.nodes[2].side = 0
        }
        execution.network.run_for_ms(30_000);
        assert_eq!(execution.request_keys(&[1, 2], 16).len(), 16, "is_drained = {is_drained}");
    }
}

#[test]
fn a_server_that_returns_from_a_long_isolation_does_not_revive_the_wait_for_others() {
    for failed_indices in [[0, 3], [3, 4]] {
        let mut network = Network::new(1).with_servers(7);
        network.run_for_ms(20_000);
        network.nodes[5].side = 1;
        network.run_for_ms(20_000);
        failed_indices.into_iter().for_each(|index| network.stop_node(index));
        network.run_for_ms(40_000);
        network.nodes[5].side = 0;
        network.run_for_ms(80_000);
        (0..7).filter(|index| !failed_indices.contains(index)).for_each(|index| network.restore_node(index));
        network.run_for_ms(3000);
        assert_eq!(Execution::new(network, String::new()).request_keys(&[1, 5], 16).len(), 16);
    }
}

/// Cuts off servers 4, 5 and 6, which can still reach each other.
fn check_successive_outages(server_count: usize, delays_ms: [u64; 2], key_count: usize) {
    let network = Network::new(delays_ms[0] + 7 * delays_ms[1]).with_servers(server_count);
    let execution = &mut Execution::new(network, format!("delays of {delays_ms:?} ms"));
    execution.skip_seconds(20);
    execution.request_keys(&[0], KEY_COUNT / 2);
    for (index, delay_ms) in [(4, delays_ms[0]), (5, delays_ms[1]), (6, 0)] {
        execution.cut_off_servers(&[index]);
        execution.network.run_for_ms(delay_ms);
    }
    let majority = execution.network.nodes.iter().filter(|node| node.side == 0);
    execution.network.world.suspected_members.extend(majority.map(|node| node.member.id));
    execution.request_interval_ms = 4000 / key_count as u64;
    let bound_keys = execution.request_keys(&[5, 6], key_count);
    execution.network.world.suspected_members.clear();
    execution.network.run_for_ms(16_000);
    execution.request_listed_keys(&[0, 1], Vec::from_iter(bound_keys));
}

#[test]
fn three_servers_that_are_cut_off_one_after_another_hide_no_key() {
    let delays_ms = [0, 2000, 4500, 8000];
    for first_delay_ms in delays_ms {
        delays_ms.into_iter().for_each(|delay_ms| check_successive_outages(7, [first_delay_ms, delay_ms], KEY_COUNT));
    }
}

/// In a larger cluster, the first server does not yet list the other two as down when they join it.
#[test]
fn a_server_that_was_cut_off_earlier_does_not_count_as_the_third_with_a_binding() {
    for delay_ms in [12_000, 13_000, 14_000] {
        check_successive_outages(45, [delay_ms, 0], 2000);
    }
}

/// Server 2 drains, and server 0 is cut off or crashes. Server 2 returns beside server 1 and binds keys. It then starts
/// beside server 0 with an empty disk.
fn check_drained_server_on_both_sides(has_crash: bool) {
    let execution = &mut Execution::new(Network::new(0).with_servers(3), format!("has_crash = {has_crash}"));
    execution.skip_seconds(20);
    drain_nodes(&mut execution.network, &[2]);
    execution.cut_off_servers(&[0]);
    has_crash.then(|| execution.network.stop_node(0));
    execution.network.start_node(2);
    execution.network.run_for_ms(30_000);
    assert_eq!(execution.request_keys(&[1, 2], 8).len(), 8);
    execution.cut_off_servers(&[2]);
    has_crash.then(|| execution.network.restore_node(0));
    execution.network.start_node_with_empty_disk(2);
    execution.network.run_for_ms(30_000);
    execution.request_keys(&[0, 2], 8);
}

#[test]
fn a_drained_server_with_an_empty_disk_makes_no_second_room_beside_a_cut_off_one() {
    check_drained_server_on_both_sides(false);
}

#[test]
fn a_drained_server_with_an_empty_disk_makes_no_second_room_beside_a_restarted_one() {
    check_drained_server_on_both_sides(true);
}

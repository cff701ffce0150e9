use std::collections::BTreeSet;

use framelog_cluster::{ApiError, ApiRequest, CpuLoad, MoveRequest, UnavailableReason};
use framelog_protocol::{Member, RoomId};

use crate::harness::{Network, SETTINGS, build_create_request, get_node_index, unwrap_creation};

fn count_zones(members: &[Member; 3]) -> usize {
    BTreeSet::from(members.map(|member| member.zone)).len()
}

fn create_move_request(room_id: RoomId, members: &[Member]) -> MoveRequest<'_> {
    MoveRequest { room_id, cost: framelog_cluster::get_room_cost(&SETTINGS), members, is_excluded: &|_| false }
}

fn get_imbalance(room_counts: &[usize]) -> f64 {
    (room_counts.iter().max().unwrap() * room_counts.len()) as f64 / room_counts.iter().sum::<usize>() as f64
}

fn check_cluster_of_size(server_count: usize, rooms_per_server: usize) {
    let mut network = Network::new(5).with_servers(server_count);
    let convergence_ms = 5000 + network.wait_until_converged(10_000);
    network.run_for_ms(10_000);
    let before = network.get_metrics();
    network.run_for_ms(2000);
    let after = network.get_metrics();
    let peer_counts = BTreeSet::from_iter(after.iter().map(|metrics| metrics.peer_count));
    let sent_count: u64 =
        after.iter().zip(&before).map(|(new, old)| new.sent_message_total - old.sent_message_total).sum();
    let idle_messages_per_s = sent_count as f64 / 2.0 / server_count as f64;

    let room_count = server_count * rooms_per_server;
    assert_eq!(network.create_rooms(4, room_count, server_count * 10), room_count);
    assert_eq!(network.world.rooms.len(), room_count);
    assert!(network.world.rooms.values().all(|room| count_zones(&room.members) == 3));
    let imbalance = get_imbalance(&network.count_led_rooms());
    println!(
        "{server_count} servers: converged within {convergence_ms} ms, peer counts {peer_counts:?}, \
         {idle_messages_per_s:.0} idle messages/s each, busiest leader {imbalance:.3} of the mean"
    );
    assert!(peer_counts.iter().all(|count| (10..=16).contains(count)), "{peer_counts:?}");
    assert!(idle_messages_per_s < 70.0);
    assert!(imbalance <= 1.2, "{:?}", network.count_led_rooms());
}

#[test]
fn ninety_servers_have_few_peers_and_even_load() {
    check_cluster_of_size(90, 100);
}

#[test]
#[ignore = "takes minutes; it prints the figures of docs/internals/placement.md"]
fn large_clusters_have_few_peers_and_even_load() {
    check_cluster_of_size(300, 100);
    check_cluster_of_size(1000, 100);
}

#[test]
fn threads_of_one_server_have_fewer_peers_and_even_load() {
    let mut network = Network::new(5);
    (0..24).for_each(|index| network.add_server(index % 3, 3));
    network.run_for_ms(10_000);
    let (node_count, metrics) = (network.nodes.len(), network.get_metrics());
    let mean_peer_count = metrics.iter().map(|metrics| metrics.peer_count).sum::<usize>() as f64 / node_count as f64;
    assert_eq!(network.create_rooms(4, node_count * 100, node_count * 10), node_count * 100);
    let mut replica_counts = vec![0; node_count];
    let members = network.world.rooms.values().flat_map(|room| &room.members);
    members.for_each(|member| replica_counts[get_node_index(member)] += 1);
    let imbalances = [network.count_led_rooms(), replica_counts].map(|counts| get_imbalance(&counts));
    println!("{mean_peer_count:.1} peers; the most led rooms and replicas are {imbalances:.3?} of the mean");
    assert!(mean_peer_count < 9.0 && imbalances.iter().all(|imbalance| *imbalance <= 1.2));
}

#[test]
fn new_servers_catch_up_with_the_others() {
    let mut network = Network::new(6).with_servers(12);
    assert_eq!(network.create_rooms(0, 1200, 200), 1200);
    let mut network = network.with_servers(3);
    assert_eq!(network.create_rooms(0, 600, 100), 600);
    let room_counts = network.count_led_rooms();
    assert!(get_imbalance(&room_counts) <= 1.2, "{room_counts:?}");
}

#[test]
fn only_well_loaded_leaders_move_replicas_and_only_to_an_empty_node_of_the_same_zone() {
    for (room_capacity, expects_moves) in [(160, true), (450, false)] {
        let mut network = Network::new(14);
        network.config.room_capacity = room_capacity;
        let mut network = network.with_servers(6);
        assert_eq!(network.create_rooms(0, 600, 200), 600);
        let choose_moves = |network: &mut Network| -> Vec<(Member, Member)> {
            let rooms = Vec::from_iter(network.world.rooms.iter().map(|(room_id, room)| (*room_id, room.members)));
            let choose_move = |(room_id, members): (_, [Member; 3])| {
                network.call_node(get_node_index(&members[0]), |cluster, _, host| {
                    cluster.choose_emptier_member(host, &create_move_request(room_id, &members))
                })
            };
            rooms.into_iter().filter_map(choose_move).collect()
        };
        assert_eq!(choose_moves(&mut network), []);
        let mut network = network.with_servers(1);
        let moves = choose_moves(&mut network);
        assert_eq!(!moves.is_empty(), expects_moves);
        assert!(moves.iter().all(|(old, new)| *new == network.nodes[6].member && old.zone == new.zone));
    }
}

#[test]
fn any_zones_and_thread_counts_carry_rooms() {
    let shapes: [&[(usize, u16)]; 5] = [
        &[(0, 1), (0, 1), (0, 1)],
        &[(0, 2), (1, 2), (0, 2), (1, 2)],
        &[(0, 1), (1, 1), (2, 16)],
        &[(0, 4), (1, 2), (2, 8), (0, 1), (1, 4), (2, 1)],
        &[(0, 1), (1, 1), (2, 1), (3, 1), (4, 1)],
    ];
    for shape in shapes {
        let mut network = Network::new(7);
        shape.iter().for_each(|&(zone_index, thread_count)| network.add_server(zone_index, thread_count));
        network.run_for_ms(10_000);
        assert!(network.get_metrics().iter().all(|metrics| metrics.copyset_count > 0), "{shape:?}");
        assert_eq!(network.create_rooms(0, 600, 200), 600, "{shape:?}");
        let zone_count = BTreeSet::from_iter(shape.iter().map(|server| server.0)).len().min(3);
        assert!(network.world.rooms.values().all(|room| count_zones(&room.members) == zone_count), "{shape:?}");
    }
}

#[test]
fn three_servers_create_rooms_with_one_down_but_not_with_two() {
    let mut network = Network::new(8).with_servers(3);
    network.stop_node(2);
    for _ in 0..40 {
        network.create_room(0, None).unwrap();
        network.run_for_ms(200);
    }
    network.start_node(1);
    network.run_for_ms(2000);
    network.create_room(1, None).unwrap();
    network.stop_node(1);
    assert!(matches!(network.create_room(0, None), Err(ApiError::Unavailable { .. })));
    network.run_for_ms(6000);
    let error = network.create_room(0, None).unwrap_err().to_string();
    assert!(error.contains("needs servers 1,2"), "{error}");
}

#[test]
fn creation_continues_through_a_zone_loss_and_uses_the_zone_after_its_return() {
    let mut network = Network::new(9).with_servers(30);
    (2..30).step_by(3).for_each(|index| network.stop_node(index));
    assert_eq!(network.create_rooms(0, 1000, 100), 1000);
    (2..30).step_by(3).for_each(|index| network.start_node(index));
    network.run_for_ms(5000);
    for _ in 0..200 {
        let room_id = network.create_room(0, None).unwrap().room_id;
        assert_eq!(count_zones(&network.world.rooms[&room_id].members), 3);
    }
}

#[test]
fn admission_reserves_a_zone_and_refuses_quickly() {
    let mut network = Network::new(10);
    network.config.room_capacity = 90;
    let mut network = network.with_servers(6);
    network.create_room(0, Some("first")).unwrap();
    let admitted_count = 1 + network.create_rooms(0, 500, 50);
    assert!((340..=365).contains(&admitted_count), "{admitted_count} of 6 * 90 * 2/3 rooms");
    let start_us = network.now_us;
    assert_eq!(network.create_room(1, None), Err(UnavailableReason::AtCapacity.into()));
    assert!(network.now_us - start_us <= 20_000);
    assert!(network.create_room(1, Some("first")).is_ok(), "a retry is answered at capacity too");
}

#[test]
fn a_lost_zone_releases_the_reserve_even_if_it_has_under_a_third_of_the_peers() {
    let mut network = Network::new(15);
    network.config.room_capacity = 50;
    (0..20).for_each(|index| network.add_server(index % 5, 1));
    network.run_for_ms(5000);
    network.create_rooms(0, 1200, 400);
    assert_eq!(network.create_rooms(0, 50, 100), 0, "the cluster is at its admission share");
    let mut crash_nodes = |indices: &[usize]| {
        for &index in indices {
            network.stop_node(index);
            network.world.suspected_members.insert(network.nodes[index].member.id);
        }
        network.create_rooms(0, 50, 100)
    };
    assert_eq!(crash_nodes(&[4]), 0, "one server is no zone");
    assert_eq!(crash_nodes(&[9, 14, 19]), 50);
}

#[test]
fn a_new_room_names_a_stopped_server_rather_than_a_drained_one() {
    let mut network = Network::new(25).with_servers(12);
    crate::lifecycle::drain_nodes(&mut network, &Vec::from_iter(3..12));
    network.run_for_ms(5000);
    network.stop_node(2);
    network.run_for_ms(8000);
    assert_eq!(network.create_rooms(0, 20, 20), 20);
    let members = network.world.rooms.values().flat_map(|room| &room.members);
    assert_eq!(BTreeSet::from_iter(members.map(get_node_index)), [0, 1, 2].into());
}

#[test]
fn a_large_room_costs_more_capacity() {
    let mut network = Network::new(11);
    network.config.room_capacity = 120;
    let mut network = network.with_servers(3);
    let settings = SETTINGS.with_seat_count(16).with_tick_hz(120);
    let request = ApiRequest::CreateRoom {
        players: Vec::new(),
        metadata: String::new(),
        settings,
        seat_groups: Vec::new(),
        idempotency_key: None,
        leader_preference: None,
    };
    let admitted_count = (0..60).filter(|_| unwrap_creation(network.call_api(0, request.clone())).is_ok()).count();
    assert!((27..=31).contains(&admitted_count), "{admitted_count} of 3 * 80 / 8 rooms");
}

#[test]
fn overloaded_and_draining_nodes_get_no_rooms() {
    let mut network = Network::new(12).with_servers(9);
    network.set_overloaded(3, true);
    network.call_node(4, |cluster, _, _| cluster.begin_drain());
    network.run_for_ms(500);
    assert_eq!(network.create_rooms(4, 200, 200), 200);
    let mut members = network.world.rooms.values().flat_map(|room| room.members);
    assert!(members.all(|member| ![3, 4].contains(&get_node_index(&member))));
    (0..9).for_each(|index| network.set_overloaded(index, true));
    assert_eq!(network.create_room(0, None), Err(UnavailableReason::AtCapacity.into()));
}

#[test]
fn replacements_keep_three_zones_spread_out_and_prefer_a_restarted_node() {
    let mut network = Network::new(13).with_servers(60);
    assert_eq!(network.create_rooms(0, 6000, 1000), 6000);
    let leaving = network.nodes[10].member;
    let rooms = network.world.rooms.iter().filter(|(_, room)| room.members[1..].contains(&leaving));
    let rooms: Vec<_> = rooms.map(|(room_id, room)| (*room_id, room.members)).collect();
    let choose_replacement = |network: &mut Network, &(room_id, members): &(_, [Member; 3])| {
        let leader_index = get_node_index(&members[0]);
        network.call_node(leader_index, |cluster, _, host| {
            cluster.choose_replacement(host, &create_move_request(room_id, &members), &leaving, Some(0))
        })
    };
    network.stop_node(10);
    network.run_for_ms(3000);
    let mut added_counts = [0; 60];
    for room in &rooms {
        let replacement = choose_replacement(&mut network, room).unwrap();
        assert!(replacement.zone == leaving.zone && replacement != leaving);
        added_counts[get_node_index(&replacement)] += 1;
    }
    assert!(added_counts.iter().all(|count| *count <= 60), "over 20% of 300 replicas: {added_counts:?}");
    network.start_node(10);
    network.wait_until_converged(3000);
    assert_eq!(choose_replacement(&mut network, &rooms[0]), Some(network.nodes[10].member));
}

#[test]
fn a_doubled_room_does_not_exchange_its_other_zone_for_a_third() {
    for (server_count, waited_us, expected_index) in [(4, None, None), (4, Some(0), Some(2)), (6, Some(0), Some(4))] {
        let mut network = Network::new(13).with_servers(server_count);
        let members = [0, 3, 1].map(|index| network.nodes[index].member);
        for room_id in (0..20).map(RoomId) {
            let replacement = network.call_node(0, |cluster, _, host| {
                cluster.choose_replacement(host, &create_move_request(room_id, &members), &members[2], waited_us)
            });
            assert_eq!(replacement.as_ref().map(get_node_index), expected_index);
        }
    }
}

#[test]
fn a_node_leads_no_more_waiting_rooms_than_its_measured_cpu_cost_allows() {
    for (slow_node_count, expected_count) in [(3, 60), (1, 150)] {
        let mut network = Network::new(13).with_servers(3);
        for index in 0..slow_node_count {
            // The twentieth room of 560 datagrams a second exceeds 80% of a core.
            let cpu_load = CpuLoad { datagram_cost_ns: 73_000.0, datagrams_per_s: 0.0 };
            network.call_node(index, |cluster, _, _| cluster.get_node_report().cpu_load = cpu_load);
        }
        assert_eq!(network.create_rooms(0, 150, 100), expected_count);
        assert_eq!(network.count_led_rooms()[0], 20);
    }
}

#[test]
fn a_creation_outlasts_an_overload_that_ends_within_400_ms() {
    let mut network = Network::new(12).with_servers(4);
    (0..4).for_each(|index| network.set_overloaded(index, true));
    network.run_for_ms(500);
    let request_id = network.send_request(0, build_create_request(None));
    network.run_for_ms(400);
    for index in 0..4 {
        network.call_node(index, |cluster, _, _| {
            cluster.set_overloaded(false);
            cluster.get_node_report().is_slow = true;
        });
    }
    unwrap_creation(network.wait_for_response(request_id)).unwrap();
}

/// Asserts that the cluster admits `expected_count` rooms, less what the rounding on each node costs.
#[track_caller]
fn assert_admitted_count(network: &mut Network, expected_count: usize) {
    network.create_rooms(0, 2 * expected_count, 200);
    let room_count = network.world.rooms.len();
    assert!((expected_count * 97 / 100..=expected_count).contains(&room_count), "{room_count} rooms were admitted");
}

#[test]
fn a_smaller_server_does_not_lower_admission() {
    let mut network = Network::new(21);
    network.config.room_capacity = 375;
    let mut network = network.with_servers(3);
    network.config.room_capacity = 100;
    assert_admitted_count(&mut network.with_servers(1), 750);
}

#[test]
fn the_reserve_returns_once_failed_servers_are_replaced_in_any_zone() {
    for zone_offset in [0, 2] {
        let mut network = Network::new(22);
        network.config.room_capacity = 100;
        let mut network = network.with_servers(3);
        for index in [1, 2] {
            network.stop_node(index);
            network.run_for_ms(10_000);
            assert_eq!(network.call_node(0, |cluster, _, host| cluster.get_admission_share(host)), 1.0);
            network.add_server(index + zone_offset, 1);
            network.run_for_ms(10_000);
        }
        network.run_for_ms(70_000);
        assert_admitted_count(&mut network, 200);
    }
}

#[test]
fn no_room_is_placed_only_on_new_servers_that_no_player_has_reached() {
    let mut network = Network::new(23).with_servers(3);
    assert_eq!(network.create_rooms(0, 150, 200), 150);
    let mut network = network.with_servers(3);
    (3..6).for_each(|index| {
        network.call_node(index, |cluster, _, _| cluster.get_node_report().is_address_unproven = true)
    });
    network.run_for_ms(1000);
    assert_eq!(network.create_rooms(0, 150, 200), 150);
    let count_new_members = |members: &[Member; 3]| members.iter().filter(|member| get_node_index(member) >= 3).count();
    assert_eq!(network.world.rooms.values().map(|room| count_new_members(&room.members)).max(), Some(2));
}

#[test]
fn no_room_is_placed_only_on_unreached_servers_while_the_others_are_full() {
    let mut network = Network::new(23);
    network.config.room_capacity = 5;
    let mut network = network.with_servers(3);
    assert!(network.create_rooms(0, 50, 200) < 50, "the first three servers are not full");
    network.config.room_capacity = 100;
    let mut network = network.with_servers(3);
    for index in 3..6 {
        network.call_node(index, |cluster, _, _| cluster.get_node_report().is_address_unproven = true);
    }
    network.run_for_ms(1000);
    network.create_rooms(0, 60, 200);
    for room in network.world.rooms.values() {
        let has_reached_replica = room.members.iter().any(|member| get_node_index(member) < 3);
        assert!(has_reached_replica, "a room has only replicas that no player has reached");
    }
}

#[test]
fn a_rolling_restart_of_three_servers_does_not_lower_admission() {
    let mut network = Network::new(19);
    network.config.room_capacity = 90;
    let mut network = network.with_servers(3);
    crate::lifecycle::drain_nodes(&mut network, &[2]);
    network.run_for_ms(5000);
    assert_admitted_count(&mut network, 180);
}

#[test]
fn two_servers_of_one_zone_create_rooms_after_a_recovery_from_the_loss_of_both_other_zones() {
    let mut network = Network::new(24).with_servers(4);
    [1, 2].into_iter().for_each(|index| network.stop_node(index));
    assert!(crate::registry::recover_registry(&mut network, 0, &[1, 2]).is_ok());
    assert_eq!(network.create_rooms(0, 20, 200), 20);
}

/// A room that names an earlier boot treats a disk that was replaced before its creation as damaged.
#[test]
fn new_rooms_name_the_newest_boot_of_an_unreachable_server() {
    for (seed, running_ms) in (0..8).flat_map(|seed| [(seed, 1000), (seed, 4000)]) {
        let mut network = Network::new(seed).with_servers(3);
        network.stop_node(2);
        network.start_node_with_empty_disk(2);
        network.run_for_ms(running_ms);
        let newest_id = network.nodes[2].member.id;
        network.stop_node(2);
        network.world.suspected_members.insert(newest_id);
        network.run_for_ms(500);
        assert_eq!(network.create_rooms(0, 20, 200), 20);
        for room in network.world.rooms.values() {
            let member = room.members.iter().find(|member| get_node_index(member) == 2).unwrap();
            assert_eq!(member.id, newest_id, "seed = {seed}, running_ms = {running_ms}");
        }
    }
}

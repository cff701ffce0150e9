//! First starts, joins and imports.

use std::collections::BTreeSet;

use framelog_metadata::{
    AdoptedRoom, ClusterId, Request, RequestError, Response, Retention, RoomStatus, Seeds, SweepStage,
};
use framelog_protocol::RoomId;

use crate::backend::{RETENTION, build_room};
use crate::harness::{Harness, SECOND, get_id, get_zone, list_seeds};
use crate::server::Disk;

fn list_cluster_ids(harness: &Harness) -> BTreeSet<Option<ClusterId>> {
    harness.list_running().into_iter().map(|index| harness.get_status(index).cluster_id).collect()
}

#[track_caller]
fn assert_nothing_is_founded(harness: &mut Harness) {
    harness.run_for(20 * SECOND);
    assert_eq!(list_cluster_ids(harness), [None].into());
    assert_eq!(harness.create_room(0, 0), Err(RequestError::NotJoined));
}

#[test]
fn every_usual_form_of_seed_lists_founds_one_cluster() {
    type GetSeeds = fn(usize) -> Seeds;
    let forms: [(&str, GetSeeds); 6] = [
        ("three seeds", |_| list_seeds(0..3)),
        ("one seed", |_| list_seeds([3])),
        ("a first server without seeds", |index| list_seeds((index != 3).then_some(3))),
        ("all others", |index| list_seeds((0..8).filter(|other| *other != index))),
        ("a chain", |index| list_seeds((index < 7).then_some(index + 1))),
        ("a ring", |index| list_seeds([(index + 1) % 8])),
    ];
    for (name, get_seeds) in forms {
        let mut harness = Harness::new(8, 1);
        (0..8).for_each(|index| harness.servers[index].seeds = get_seeds(index));
        harness.start_servers(0..8);
        let duration_us = harness.wait_until_ready(6 * SECOND);
        println!("{name}: ready after {} ms", duration_us / 1000);
        assert_eq!((list_cluster_ids(&harness).len(), harness.list_voters().len()), (1, 5), "{name}");
    }
}

#[test]
fn a_founding_needs_every_seed_and_three_servers() {
    let mut harness = Harness::new(5, 1);
    harness.start_servers([0, 1, 3, 4]);
    assert_nothing_is_founded(&mut harness);
    harness.start_servers([2]);
    harness.wait_until_ready(8 * SECOND);

    let mut harness = Harness::new(3, 1);
    harness.servers.iter_mut().for_each(|server| server.seeds = list_seeds([0]));
    harness.start_servers(0..2);
    assert_nothing_is_founded(&mut harness);
}

#[test]
fn an_unresolved_name_prevents_a_founding() {
    let mut harness = Harness::new(3, 1);
    harness.servers.iter_mut().for_each(|server| server.seeds.has_unresolved_name = true);
    harness.start_servers(0..3);
    assert_nothing_is_founded(&mut harness);
    (0..3).for_each(|index| harness.call_server(index, |metadata| metadata.set_seeds(list_seeds(0..3))));
    harness.wait_until_ready(8 * SECOND);
}

#[test]
fn wiped_seeds_rejoin_and_with_bootstrap_never_also_after_a_partition() {
    for is_partitioned in [false, true] {
        let mut harness = Harness::start_cluster(12, 1);
        let cluster_ids = list_cluster_ids(&harness);
        for index in 0..3 {
            (harness.servers[index].side, harness.servers[index].config.may_found_cluster) =
                (is_partitioned.into(), !is_partitioned);
            harness.restart_with_disk(index, Disk::default());
        }
        harness.run_for(20 * SECOND);
        assert_eq!(harness.get_status(0).cluster_id.is_none(), is_partitioned);
        harness.servers.iter_mut().for_each(|server| server.side = 0);
        harness.wait_until_ready(8 * SECOND);
        assert_eq!(list_cluster_ids(&harness), cluster_ids);
    }
}

#[test]
fn a_founding_survives_the_wipe_of_any_seed_at_any_time() {
    for (wiped_index, step) in (0..3).flat_map(|index| (0..30).map(move |step| (index, step))) {
        let mut harness = Harness::new(4, step);
        harness.start_servers(0..4);
        harness.run_for(2 * SECOND + step * SECOND / 40);
        harness.restart_with_disk(wiped_index, Disk::default());
        harness.wait_until_ready(12 * SECOND);
        assert_eq!(list_cluster_ids(&harness).len(), 1);
    }
}

#[test]
fn two_clusters_stay_apart_when_one_reuses_a_seed_address_of_the_other() {
    let mut harness = Harness::new(7, 1);
    (4..7).for_each(|index| harness.servers[index].seeds = list_seeds(4..7));
    harness.start_servers(0..7);
    harness.wait_until_ready(8 * SECOND);
    harness.servers[0].seeds = list_seeds(4..7);
    harness.restart_with_disk(0, Disk::default());
    harness.wait_until_ready(8 * SECOND);
    harness.run_for(10 * SECOND);
    let get_cluster_id = |index| harness.get_status(index).cluster_id;
    assert_eq!((get_cluster_id(0), list_cluster_ids(&harness).len()), (get_cluster_id(4), 2));
    assert_ne!(harness.create_room(0, 0).unwrap(), harness.create_room(1, 0).unwrap());
}

#[test]
fn a_server_joins_while_the_group_is_down() {
    let mut harness = Harness::start_cluster(3, 1);
    harness.kill_servers([1, 2]);
    let index = harness.add_server();
    harness.start_servers([index]);
    harness.wait_until(SECOND, |harness| harness.get_metadata(index).iter_members().count() == 3);
    assert_eq!(list_cluster_ids(&harness).len(), 1);
}

/// Six stopped servers of an earlier release. Room `index` has key `index`, and is on server `index` alone.
fn build_earlier_cluster() -> Harness {
    let mut harness = Harness::new(6, 1);
    for (index, server) in harness.servers.iter_mut().enumerate() {
        server.config.has_earlier_data = true;
        // Only the next server is listed, so the import must follow every file.
        server.former_servers = Vec::from_iter((index < 5).then(|| (get_id(index + 1), get_zone(index + 1))));
        let room = AdoptedRoom {
            retention: (index % 2 == 0).then_some(RETENTION),
            ..build_room(RoomId(index as u64), index as u64)
        };
        server.rooms.insert(room.room_id, room);
    }
    harness
}

#[test]
fn an_import_waits_for_every_server_that_any_file_lists() {
    let mut harness = build_earlier_cluster();
    harness.start_servers(0..5);
    harness.run_for(70 * SECOND);
    let error = RequestError::Sweeping { awaited_servers: [get_id(5)].into_iter().collect() };
    assert_eq!([4, 5].map(|key_index| harness.create_room(0, key_index)), [Err(error.clone()), Err(error.clone())]);
    assert_eq!([3, 5].map(|id| harness.get_room(0, RoomId(id))), [Ok(RoomStatus::Live), Err(error)]);
    assert!(!harness.read_feed(0, None).is_complete);
    assert!(matches!(harness.run_request(0, Request::BeginCreation { key_hash: None }), Ok(Response::NewRoomId(_))));

    harness.start_servers([5]);
    harness.wait_until_ready(5 * SECOND);
    assert_eq!(harness.create_rooms(0, 6), Vec::from_iter((0..6).map(RoomId)));
    let page = harness.read_feed(0, None);
    assert_eq!((BTreeSet::from_iter(page.ended_rooms), page.is_complete), ([0, 2, 4].map(RoomId).into(), true));
    assert_eq!(harness.get_room(0, RoomId(6)), Ok(RoomStatus::Closed));
}

#[test]
fn keys_and_readiness_do_not_wait_for_old_results() {
    let mut harness = build_earlier_cluster();
    harness.servers[0].former_servers = (1..6).map(|index| (get_id(index), get_zone(index))).collect();
    harness.servers[0].last_sweep_stage = SweepStage::Keys;
    harness.start_servers(0..6);
    harness.wait_until_ready(8 * SECOND);
    assert_eq!(harness.create_rooms(1, 7)[..6], Vec::from_iter((0..6).map(RoomId)));
    let awaited_servers = [get_id(0)].into_iter().collect();
    assert_eq!(harness.get_room(1, RoomId(9)), Err(RequestError::Sweeping { awaited_servers }));
    assert!(!harness.read_feed(1, None).is_complete);
}

#[test]
fn one_command_imports_a_cluster_whose_seed_is_gone_and_its_late_disk_revives_nothing() {
    let mut harness = build_earlier_cluster();
    harness.servers[0].former_servers.push((get_id(2), get_zone(2)));
    harness.start_servers([0, 2, 3, 4, 5]);
    assert_nothing_is_founded(&mut harness);
    assert_eq!(harness.run_call(0, |metadata| metadata.recover_group(&[get_id(1)], false)), Ok(Response::Done));
    harness.wait_until_ready(5 * SECOND);
    assert!(harness.read_feed(3, None).is_complete);

    let build_result =
        |id, age_s| AdoptedRoom { retention: Some(Retention { age_s, ..RETENTION }), ..build_room(RoomId(id), id) };
    harness.servers[1].rooms.extend([build_result(10, 3601), build_result(11, 100)].map(|room| (room.room_id, room)));
    harness.start_servers([1]);
    harness.wait_until_ready(5 * SECOND);
    let statuses = [1, 10, 11].map(|id| harness.get_room(3, RoomId(id)).unwrap());
    assert!(matches!(statuses, [RoomStatus::Closed, RoomStatus::Closed, RoomStatus::Ended { .. }]), "{statuses:?}");
}

/// Runs `recover` on the servers `indices` at once, and asserts that all running servers end in one cluster.
#[track_caller]
fn assert_commands_found_one_cluster(harness: &mut Harness, indices: &[usize], lost_indices: &[usize]) {
    let lost_ids = Vec::from_iter(lost_indices.iter().copied().map(get_id));
    let tickets = Vec::from_iter(
        indices.iter().map(|index| harness.start_call(*index, |metadata| metadata.recover_group(&lost_ids, false))),
    );
    let results = Vec::from_iter(tickets.into_iter().map(|ticket| harness.wait_for_result(ticket)));
    harness.run_for(5 * SECOND);
    assert_eq!((list_cluster_ids(harness).len(), results), (1, vec![Ok(Response::Done); indices.len()]));
    harness.wait_until_ready(8 * SECOND);
}

#[test]
fn commands_on_any_servers_found_one_cluster_without_a_seed() {
    for indices in [&[1, 2][..], &[2], &[5], &[1, 2, 3, 4, 5]] {
        let mut harness = Harness::new(6, 1);
        harness.start_servers(1..6);
        harness.run_for(20 * SECOND);
        assert_commands_found_one_cluster(&mut harness, indices, &[0]);
    }
}

#[test]
fn a_command_founds_nothing_with_bootstrap_never_or_with_more_silent_seeds_than_it_names() {
    for (may_found_cluster, first_index) in [(false, 1), (true, 2)] {
        let mut harness = Harness::new(6, 1);
        harness.servers.iter_mut().for_each(|server| server.config.may_found_cluster = may_found_cluster);
        harness.start_servers(first_index..6);
        let result = harness.run_call(2, |metadata| metadata.recover_group(&[get_id(0)], false));
        assert_eq!((result, list_cluster_ids(&harness)), (Err(RequestError::NotJoined), [None].into()));
    }
}

#[test]
fn competing_foundings_block_each_other_until_a_command_restarts_them() {
    for indices in [&[0][..], &[4], &[0, 3]] {
        let mut harness = Harness::new(6, 1);
        (3..6).for_each(|index| harness.servers[index].seeds = list_seeds(3..6));
        harness.start_servers(0..6);
        harness.run_for(3 * SECOND / 2);
        // Servers 0 and 3 each propose a record, which no other server gets before the seed lists are joined.
        (0..6).for_each(|index| harness.servers[index].side = index as u8);
        harness.run_for(3 * SECOND / 2);
        for index in 0..6 {
            harness.servers[index].side = 0;
            harness.call_server(index, |metadata| metadata.set_seeds(list_seeds(0..6)));
        }
        assert_nothing_is_founded(&mut harness);
        assert_commands_found_one_cluster(&mut harness, indices, &[]);
    }
}

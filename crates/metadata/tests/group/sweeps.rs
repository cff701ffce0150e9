//! Sweeps that start from a stale log or a stale member table, or beside silent servers.

use framelog_metadata::{AdoptedRoom, RequestError, Response, RoomStatus};
use framelog_protocol::RoomId;

use crate::backend::build_room;
use crate::harness::{Harness, SECOND, get_id, get_zone, list_seeds};
use crate::server::Disk;

/// Leaves the room on the servers `indices` alone.
fn move_room(harness: &mut Harness, room: AdoptedRoom, indices: &[usize]) {
    harness.servers.iter_mut().for_each(|server| _ = server.rooms.remove(&room.room_id));
    indices.iter().for_each(|index| _ = harness.servers[*index].rooms.insert(room.room_id, room.clone()));
}

/// Asserts that the room of key 0 is neither denied nor replaced while `holders` are silent, and is found afterwards.
#[track_caller]
fn assert_sweep_awaits(harness: &mut Harness, index: usize, room_id: RoomId, holders: &[usize]) {
    harness.run_for(70 * SECOND);
    let error = RequestError::Sweeping { awaited_servers: holders.iter().copied().map(get_id).collect() };
    assert_eq!((harness.create_room(index, 0), harness.get_room(index, room_id)), (Err(error.clone()), Err(error)));
    assert!(!harness.read_feed(index, None).is_complete);
    harness.start_servers(holders.iter().copied());
    harness.wait_until_ready(8 * SECOND);
    assert_eq!((harness.create_room(index, 0), harness.get_room(index, room_id)), (Ok(room_id), Ok(RoomStatus::Live)));
}

#[test]
fn a_sweep_awaits_a_single_silent_server() {
    let mut harness = Harness::start_cluster(4, 1);
    harness.servers[2].side = 1;
    let room_id = harness.create_room(0, 0).unwrap();
    move_room(&mut harness, build_room(room_id, 0), &[3]);
    harness.kill_servers([3]);
    harness.servers[2].side = 0;
    (0..2).for_each(|index| harness.restart_with_disk(index, Disk::default()));
    assert_sweep_awaits(&mut harness, 2, room_id, &[3]);
}

#[test]
fn a_sweep_without_a_log_awaits_the_lost_servers() {
    let mut harness = Harness::start_cluster(12, 1);
    let room_id = harness.create_room(0, 0).unwrap();
    move_room(&mut harness, build_room(room_id, 0), &[9, 10, 11]);
    harness.cut_power(9..12);
    harness.run_for(70 * SECOND);
    assert_eq!(harness.run_call(0, |metadata| metadata.recover_group(&[], true)), Ok(Response::Done));
    assert_sweep_awaits(&mut harness, 0, room_id, &[9, 10, 11]);
}

#[test]
fn a_sweep_awaits_a_server_that_only_another_copy_of_the_member_table_shows_as_running() {
    for was_lost in [false, true] {
        let mut harness = Harness::new(5, 1);
        // With two zones of one server there are three voters.
        harness.servers[4].config.zone = get_zone(0);
        harness.start_servers(0..4 + usize::from(was_lost));
        harness.wait_until_ready(10 * SECOND);
        harness.kill_servers([4]);
        harness.run_for(70 * SECOND);
        harness.servers[2].side = 1;
        harness.start_servers([4]);
        harness.run_for(5 * SECOND / 2);
        let room_id = harness.create_room(4, 0).unwrap();
        move_room(&mut harness, build_room(room_id, 0), &[4]);
        harness.kill_servers([4]);
        harness.servers[2].side = 0;
        (0..2).for_each(|index| harness.restart_with_disk(index, Disk::default()));
        assert_sweep_awaits(&mut harness, 2, room_id, &[4]);
    }
}

/// Servers 3 to 11 replace the founders. Founder 0 then starts with its stale disk, and the other two with empty ones.
fn start_former_voters(side: u8) -> (Harness, Vec<RoomId>, framelog_metadata::FeedCursor) {
    let mut harness = Harness::start_cluster(3, 1);
    harness.run_for(2 * SECOND);
    harness.kill_servers([0]);
    (3..12).for_each(|_| _ = harness.add_server());
    harness.start_servers(3..12);
    harness.wait_until_ready(10 * SECOND);
    (1..3).for_each(|index| harness.drain_server(index));
    for index in 3..12 {
        harness.servers[index].seeds = list_seeds(3..6);
        harness.call_server(index, |metadata| metadata.set_seeds(list_seeds(3..6)));
    }
    harness.run_for(70 * SECOND);
    let (room_ids, cursor) = (harness.create_rooms(3, 5), harness.read_feed(3, None).cursor);
    for server in &mut harness.servers[..3] {
        (server.side, server.seeds) = (side, list_seeds([0]));
        server.rooms.clear();
    }
    (1..3).for_each(|index| harness.restart_with_disk(index, Disk::default()));
    harness.start_servers([0]);
    harness.run_for(10 * SECOND);
    (harness, room_ids, cursor)
}

#[test]
fn former_voters_with_other_seeds_join_the_current_group() {
    let (mut harness, room_ids, cursor) = start_former_voters(0);
    harness.assert_rooms_survived(0, &room_ids, cursor);
    assert_eq!(harness.get_status(0).epoch_number, 1);
}

#[test]
fn the_current_group_outlasts_a_sweep_of_former_voters_and_adopts_their_results() {
    for has_power_loss in [false, true] {
        let (mut harness, room_ids, cursor) = start_former_voters(1);
        let room_id = harness.create_room(0, 50).unwrap();
        move_room(&mut harness, build_room(room_id, 50), &[0, 1]);
        harness.end_room(0, room_id);
        if has_power_loss {
            harness.cut_power(3..12);
            harness.start_servers(3..12);
        }
        harness.servers.iter_mut().for_each(|server| server.side = 0);
        harness.call_server(2, |metadata| metadata.set_seeds(list_seeds(3..6)));
        for _ in 0..1000 {
            assert_eq!(harness.get_room(3, room_ids[0]), Ok(RoomStatus::Live));
            // A holder would delete the result on this answer.
            assert_ne!(harness.get_room(1, room_id), Ok(RoomStatus::Closed));
        }
        harness.run_for(5 * SECOND);
        (0..12).for_each(|index| harness.assert_rooms_survived(index, &room_ids, cursor));
        assert_eq!((harness.read_feed(0, None).ended_rooms, harness.create_room(3, 50)), (vec![room_id], Ok(room_id)));
    }
}

#[test]
fn a_server_with_later_voters_follows_a_sweep_that_has_most_of_them() {
    let mut harness = Harness::start_cluster(4, 1);
    harness.kill_servers([2]);
    harness.run_for(8 * SECOND);
    assert_eq!(harness.list_voters(), [0, 1, 3]);
    let room_id = harness.create_room(0, 0).unwrap();
    move_room(&mut harness, build_room(room_id, 0), &[3]);
    harness.kill_servers([3]);
    (0..2).for_each(|index| harness.restart_with_disk(index, Disk::default()));
    harness.start_servers([2]);
    assert_sweep_awaits(&mut harness, 2, room_id, &[3]);
}

#[test]
fn two_disks_that_return_after_their_copies_lose_no_key() {
    let mut harness = Harness::start_cluster(3, 1);
    let originals = [0, 1].map(|index| {
        let copy = harness.servers[index].disk.without_marker();
        harness.create_room(2, 10 + index as u64).unwrap();
        harness.run_for(SECOND);
        harness.cut_power([index]);
        let original = harness.servers[index].disk.clone();
        harness.restart_with_disk(index, copy);
        harness.wait_until_ready(10 * SECOND);
        original
    });
    harness.servers[2].side = 1;
    harness.run_for(SECOND);
    let room_id = harness.create_room(0, 0).unwrap();
    harness.kill_servers(0..2);
    harness.servers[2].side = 0;
    for (index, original) in originals.into_iter().enumerate() {
        let markers = harness.servers[index].disk.markers.clone();
        harness.restart_with_disk(index, Disk { markers, ..original });
    }
    harness.wait_until_ready(20 * SECOND);
    assert_eq!((harness.get_room(2, room_id), harness.create_room(2, 0)), (Ok(RoomStatus::Live), Ok(room_id)));
}

//! All three voters reboot, one of them with an empty disk, so that an old disk of another could hide commits.

use framelog_metadata::{AdoptedRoom, Request, RequestError, Response, RoomStatus};
use framelog_protocol::RoomId;

use crate::backend::{RETENTION, build_key, build_room};
use crate::harness::{Harness, MS, SECOND};
use crate::server::Disk;

/// Only servers 0 and 1 store the commits of `commit`. Server 0 then has an old disk, and server 1 an empty one.
fn lose_commits<T>(harness: &mut Harness, commit: impl FnOnce(&mut Harness) -> T) -> T {
    let backup = harness.servers[0].disk.without_marker();
    harness.cut_power([2]);
    let result = commit(harness);
    harness.restart_with_disk(0, backup);
    harness.restart_with_disk(1, Disk::default());
    harness.start_servers([2]);
    result
}

#[test]
fn an_old_and_an_empty_disk_of_three_rebooted_voters_deny_no_room() {
    // After 30 s, the surviving logs lack the reservation of the ids too, which exposes rooms without players.
    for (seed, (delay_s, has_players)) in (0..12).zip([(0, true), (30, true), (30, false)].into_iter().cycle()) {
        let mut harness = Harness::start_cluster(3, seed);
        let (room_ids, cursor) = lose_commits(&mut harness, |harness| {
            harness.run_for(delay_s * SECOND);
            let room_ids = harness.create_rooms(0, 5);
            harness.end_room(0, room_ids[4]);
            let rooms = harness.servers.iter_mut().flat_map(|server| server.rooms.values_mut());
            rooms.for_each(|room| room.has_players = has_players);
            (room_ids, harness.read_feed(0, None).cursor)
        });
        let end_us = harness.now_us + 10 * SECOND;
        while harness.now_us < end_us {
            let status = harness.get_room(0, room_ids[0]);
            assert!(matches!(status, Ok(RoomStatus::Live) | Err(_)), "seed {seed}: {status:?}");
            assert!(harness.create_room(2, 1).ok().is_none_or(|room_id| room_id == room_ids[1]), "seed {seed}");
            harness.run_for(10 * MS);
        }
        assert_eq!(harness.get_room(0, room_ids[0]), Ok(RoomStatus::Live), "seed {seed}");
        assert_eq!(harness.create_rooms(0, 5), room_ids, "seed {seed}");
        let page = harness.read_feed(0, Some(cursor));
        assert_eq!((page.ended_rooms, page.has_gap), (vec![room_ids[4]], true), "seed {seed}");
    }
}

#[test]
fn a_cursor_beyond_lost_ends_misses_no_later_one() {
    let mut harness = Harness::start_cluster(3, 1);
    let mut room_ids = harness.create_rooms(0, 6);
    harness.run_for(2 * SECOND);
    let cursor = lose_commits(&mut harness, |harness| {
        room_ids[..3].iter().for_each(|room_id| harness.end_room(0, *room_id));
        harness.read_feed(0, None).cursor
    });
    for (key_index, room_id) in (0..).zip(&room_ids) {
        harness.store_room(AdoptedRoom { retention: Some(RETENTION), ..build_room(*room_id, key_index) });
    }
    harness.wait_until_ready(10 * SECOND);
    let mut page = harness.read_feed(0, Some(cursor));
    page.ended_rooms.sort_unstable();
    room_ids.sort_unstable();
    assert_eq!((page.ended_rooms, page.has_gap), (room_ids, false));
}

#[test]
fn an_audit_awaits_every_member_and_adopts_no_room_without_tokens() {
    let mut harness = Harness::start_cluster(4, 1);
    assert_eq!(harness.list_voters(), [0, 1, 2]);
    let (room_ids, cursor) = (harness.create_rooms(0, 5), harness.read_feed(0, None).cursor);
    let request = Request::BeginCreation { key_hash: Some(build_key(9).key_hash) };
    let Ok(Response::NewRoomId(unregistered_id)) = harness.run_request(0, request) else { panic!("no id") };
    harness.store_room(AdoptedRoom { has_players: false, ..build_room(unregistered_id, 9) });
    harness.cut_power(0..4);
    harness.servers[1].disk = Disk::default();
    harness.start_servers(0..3);
    harness.wait_until_ready(10 * SECOND);
    assert_eq!(harness.get_room(0, room_ids[0]), Ok(RoomStatus::Live));
    let requests = [unregistered_id, RoomId(1)].map(|room_id| Request::GetRoom { room_id });
    for request in requests.into_iter().chain([Request::ReadFeed { cursor: None, limit: 1 }]) {
        assert!(matches!(harness.run_request(0, request), Err(RequestError::Sweeping { .. })));
    }
    harness.start_servers([3]);
    harness.wait_until_ready(10 * SECOND);
    harness.assert_rooms_survived(0, &room_ids, cursor);
    assert_eq!(harness.get_room(0, unregistered_id), Ok(RoomStatus::Closed));
}

//! Failures that leave no majority of the voters with a proof of their disks, and the operator's commands.

use framelog_metadata::{MemberState, RequestError, Response, RoomStatus, ServerList};
use framelog_protocol::RoomId;

use crate::harness::{Harness, SECOND, get_id, get_zone, list_seeds};
use crate::server::Disk;

fn list_servers(indices: impl IntoIterator<Item = usize>) -> ServerList {
    indices.into_iter().map(get_id).collect()
}

#[test]
fn a_power_loss_needs_three_of_three_five_of_five_or_eight_of_nine() {
    for (server_count, quorum) in [(3, 3), (5, 5), (9, 8)] {
        let mut harness = Harness::start_cluster(server_count, 1);
        let (room_ids, cursor) = (harness.create_rooms(0, 5), harness.read_feed(0, None).cursor);
        harness.cut_power(0..server_count);
        harness.start_servers(0..quorum - 1);
        harness.run_for(100 * SECOND);
        assert_eq!(
            harness.create_room(0, 9),
            Err(RequestError::NoLeader { missing_servers: list_servers(quorum - 1..server_count) })
        );
        harness.start_servers([quorum - 1]);
        let started_us = harness.now_us;
        harness.assert_rooms_survived(0, &room_ids, cursor);
        println!("{quorum} of {server_count}: first answers after {} ms", (harness.now_us - started_us) / 1000);
        assert!(harness.now_us < started_us + 2 * SECOND);
    }
}

#[test]
fn a_server_that_does_not_vote_names_the_missing_voters() {
    let mut harness = Harness::start_cluster(4, 1);
    let voters = harness.list_voters();
    let other = (0..4).find(|index| !voters.contains(index)).unwrap();
    harness.kill_servers(voters[1..].iter().copied());
    let error = harness.create_room(other, 0).unwrap_err().to_string();
    assert!(
        error.contains(&format!("needs servers {},{};", voters[1], voters[2])) && error.contains("framelog recover"),
        "{error}"
    );
}

#[test]
fn the_old_disks_of_a_zone_hide_no_commit() {
    for server_count in [3, 5, 9] {
        let mut harness = Harness::start_cluster(server_count, 1);
        let (backups, cursor) = (
            Vec::from_iter(harness.servers.iter().map(|server| server.disk.without_marker())),
            harness.read_feed(0, None).cursor,
        );
        // The commits are on a bare majority that includes zone 0.
        let mut indices = Vec::from_iter(0..server_count);
        indices.sort_by_key(|index| index % 3);
        harness.cut_power(indices[server_count / 2 + 1..].iter().copied());
        let room_ids = harness.create_rooms(0, 5);
        harness.cut_power(0..server_count);
        (0..server_count).step_by(3).for_each(|index| harness.servers[index].disk = backups[index].clone());
        // The servers with the commits return last.
        let (holders, others): (Vec<_>, Vec<_>) =
            (0..server_count).partition(|index| index % 3 > 0 && indices[..=server_count / 2].contains(index));
        harness.start_servers(others);
        harness.run_for(20 * SECOND);
        assert!(matches!(harness.get_room(0, room_ids[0]), Err(RequestError::NoLeader { .. })));
        harness.start_servers([holders[0]]);
        harness.assert_rooms_survived(0, &room_ids, cursor);
    }
}

#[test]
fn a_return_to_an_earlier_disk_with_its_marker_gives_no_second_vote() {
    let mut harness = Harness::start_cluster(3, 1);
    let cursor = harness.read_feed(0, None).cursor;
    harness.kill_servers([0]);
    let earlier_disk = harness.servers[0].disk.clone();
    harness.restart_with_disk(0, earlier_disk.without_marker());
    harness.wait_until_ready(5 * SECOND);
    harness.servers[2].side = 1;
    let room_ids = harness.create_rooms(0, 5);
    harness.servers[0].side = 1;
    harness.restart_with_disk(0, earlier_disk);
    harness.run_for(20 * SECOND);
    assert!(matches!(harness.get_room(0, room_ids[0]), Err(RequestError::NoLeader { .. })));
    harness.servers[1].side = 1;
    harness.assert_rooms_survived(0, &room_ids, cursor);
}

#[test]
fn beside_a_lost_server_a_reboot_of_a_second_stops_nothing_for_good() {
    for has_empty_disk in [false, true] {
        let mut harness = Harness::start_cluster(3, 1);
        harness.cut_power([2]);
        harness.run_for(65 * SECOND);
        let (room_ids, cursor) = (harness.create_rooms(0, 5), harness.read_feed(0, None).cursor);
        assert_eq!(harness.list_voters(), [0, 1]);
        harness.cut_power([1]);
        harness.restart_with_disk(1, if has_empty_disk { Disk::default() } else { harness.servers[1].disk.clone() });
        harness.assert_rooms_survived(0, &room_ids, cursor);
        harness.start_servers([2]);
        harness.wait_until_ready(5 * SECOND);
        assert_eq!(harness.list_voters(), [0, 1, 2]);
    }
}

#[test]
fn forgetting_a_server_ends_the_wait_for_it_and_bars_its_disk() {
    let mut harness = Harness::start_cluster(3, 1);
    let (room_ids, cursor) = (harness.create_rooms(0, 5), harness.read_feed(0, None).cursor);
    assert_eq!(
        harness.run_call(0, |metadata| metadata.forget_server(get_id(2))),
        Err(RequestError::ServerIsRunning(get_id(2)))
    );
    assert_eq!(
        harness.run_call(0, |metadata| metadata.forget_server(get_id(0))),
        Err(RequestError::ServerIsRunning(get_id(0)))
    );
    assert_eq!(
        harness.run_call(0, |metadata| metadata.forget_server(get_id(7))),
        Err(RequestError::UnknownServer(get_id(7)))
    );

    harness.kill_servers([2]);
    harness.cut_power([0, 1]);
    harness.start_servers([0]);
    let ticket = harness.start_call(0, |metadata| metadata.forget_server(get_id(2)));
    assert_eq!(
        harness.run_call(0, |metadata| metadata.forget_server(get_id(2))),
        Err(RequestError::OperationInProgress)
    );
    assert_eq!(harness.wait_for_result(ticket), Ok(Response::Forgotten { unconfirmed_servers: list_servers([1]) }));
    harness.cut_power([0]);
    harness.start_servers([0, 1]);
    harness.assert_rooms_survived(1, &room_ids, cursor);
    assert_eq!(harness.get_member_state(1, 2), Some(MemberState::Forgotten));

    harness.start_servers([2]);
    harness.run_for(5 * SECOND);
    assert_eq!((harness.create_room(2, 0), harness.list_voters()), (Err(RequestError::DiskForgotten), vec![0, 1]));
    harness.restart_with_disk(2, Disk::default());
    harness.wait_until_ready(5 * SECOND);
    assert_eq!((harness.get_member_state(2, 2), harness.list_voters()), (Some(MemberState::Running), vec![0, 1, 2]));
}

#[test]
fn a_server_that_was_down_learns_of_a_forgotten_disk_from_the_group() {
    let mut harness = Harness::start_cluster(5, 1);
    harness.kill_servers([3, 4]);
    let result = harness.run_call(0, |metadata| metadata.forget_server(get_id(4)));
    assert_eq!(result, Ok(Response::Forgotten { unconfirmed_servers: list_servers([3]) }));
    harness.start_servers([3]);
    harness.wait_until_ready(5 * SECOND);
    assert_eq!(harness.get_member_state(3, 4), Some(MemberState::Forgotten));
}

/// Returns rooms of which the surviving logs have at most the first five. Every other one has ended.
fn create_rooms_without(harness: &mut Harness, absent_index: usize) -> Vec<RoomId> {
    let index = (absent_index + 1) % 3;
    harness.create_rooms(index, 5);
    harness.servers[absent_index].side = 1;
    let room_ids = harness.create_rooms(index, 10);
    room_ids.iter().step_by(2).for_each(|room_id| harness.end_room(index, *room_id));
    room_ids
}

#[track_caller]
fn assert_rooms_were_swept(
    harness: &mut Harness,
    index: usize,
    room_ids: &[RoomId],
    cursor: framelog_metadata::FeedCursor,
) {
    harness.run_for(3 * SECOND);
    assert_eq!(harness.create_rooms(index, 10), room_ids);
    let mut page = harness.read_feed(index, Some(cursor));
    page.ended_rooms.sort_by_key(|room_id| room_ids.iter().position(|other| other == room_id));
    assert_eq!(
        (page.ended_rooms, page.has_gap, page.is_complete),
        (room_ids.iter().copied().step_by(2).collect(), true, true)
    );
    assert_eq!(
        [harness.get_room(index, room_ids[9]), harness.get_room(index, RoomId(1))],
        [Ok(RoomStatus::Live), Ok(RoomStatus::Closed)]
    );
    assert!(!room_ids.contains(&harness.create_room(index, 10).unwrap()));
}

#[test]
fn two_empty_disks_of_three_start_a_sweep_by_themselves() {
    let mut harness = Harness::start_cluster(3, 1);
    let room_ids = create_rooms_without(&mut harness, 2);
    let cursor = harness.read_feed(0, None).cursor;
    harness.servers[2].side = 0;
    (0..2).for_each(|index| harness.restart_with_disk(index, Disk::default()));
    assert_rooms_were_swept(&mut harness, 0, &room_ids, cursor);
}

#[test]
fn the_empty_disks_of_all_voters_start_a_sweep_by_themselves() {
    let mut harness = Harness::start_cluster(4, 1);
    let (room_ids, voters) = (create_rooms_without(&mut harness, 3), harness.list_voters());
    let cursor = harness.read_feed(0, None).cursor;
    assert_eq!(voters, [0, 1, 2]);
    harness.servers[3].side = 0;
    voters.into_iter().for_each(|index| harness.restart_with_disk(index, Disk::default()));
    harness.wait_until_ready(8 * SECOND);
    assert_rooms_were_swept(&mut harness, 0, &room_ids, cursor);
}

#[test]
fn a_server_that_missed_its_removal_sweeps_nothing_with_the_empty_disks_of_its_former_peers() {
    let mut harness = Harness::start_cluster(3, 1);
    // With two zones of one server there are three voters.
    for _ in 0..4 {
        let index = harness.add_server();
        harness.servers[index].config.zone = get_zone(0);
    }
    harness.start_servers(3..7);
    harness.wait_until_ready(5 * SECOND);
    assert_eq!(harness.list_voters(), [0, 1, 2]);
    harness.run_for(2 * SECOND);
    harness.servers[0].side = 1;
    for index in 1..3 {
        harness.run_for(6 * SECOND);
        harness.kill_servers([index]);
    }
    harness.run_for(6 * SECOND);
    let (room_ids, cursor) = (harness.create_rooms(3, 5), harness.read_feed(3, None).cursor);
    for index in 1..3 {
        (harness.servers[index].side, harness.servers[index].seeds) = (1, list_seeds([0]));
        harness.restart_with_disk(index, Disk::default());
    }
    harness.run_for(20 * SECOND);
    assert!(matches!(harness.get_room(0, room_ids[0]), Err(RequestError::NoLeader { .. })));
    harness.servers.iter_mut().for_each(|server| server.side = 0);
    harness.wait_until_ready(8 * SECOND);
    harness.assert_rooms_survived(0, &room_ids, cursor);
}

#[test]
fn one_command_ends_the_loss_of_most_or_all_voters() {
    for lost_indices in [&[0, 1][..], &[0, 1, 2]] {
        let mut harness = Harness::start_cluster(4, 1);
        assert_eq!(harness.list_voters(), [0, 1, 2]);
        let room_ids = create_rooms_without(&mut harness, 2);
        let cursor = harness.read_feed(0, None).cursor;
        harness.servers[3].rooms = harness.servers[2].rooms.clone();
        harness.servers[2].side = 0;
        harness.kill_servers(lost_indices.iter().copied());
        let new_index = harness.add_server();
        harness.servers[new_index].seeds = list_seeds([3]);
        harness.start_servers([new_index]);
        let lost_ids = Vec::from_iter(lost_indices.iter().copied().map(get_id));
        let result = harness.run_call(3, |metadata| metadata.recover_group(&lost_ids[1..], false));
        assert_eq!(result, Err(RequestError::NoLeader { missing_servers: list_servers([0]) }));
        assert_eq!(harness.run_call(3, |metadata| metadata.recover_group(&lost_ids, false)), Ok(Response::Done));
        assert_rooms_were_swept(&mut harness, 3, &room_ids, cursor);
        harness.wait_until_ready(5 * SECOND);
    }
}

#[test]
fn an_operator_can_rebuild_the_registry_from_the_rooms_alone() {
    let mut harness = Harness::start_cluster(12, 1);
    let (room_ids, cursor) = (create_rooms_without(&mut harness, 11), harness.read_feed(0, None).cursor);
    let unstored_room_id = harness.create_room(0, 99).unwrap();
    harness.servers.iter_mut().for_each(|server| (server.side, _) = (0, server.rooms.remove(&unstored_room_id)));
    assert_eq!(harness.run_call(5, |metadata| metadata.recover_group(&[], true)), Ok(Response::Done));
    assert_rooms_were_swept(&mut harness, 0, &room_ids, cursor);
    assert_eq!(harness.get_room(0, unstored_room_id), Ok(RoomStatus::Closed));
}

#[test]
fn a_sweep_denies_no_room_while_a_recent_server_is_silent() {
    let mut harness = Harness::start_cluster(12, 1);
    let spares = Vec::from_iter((0..12).filter(|index| !harness.list_voters().contains(index)));
    let index = harness.find_leader();
    let ticket = harness.start_call(index, |metadata| metadata.recover_group(&[], true));
    harness.run_for(SECOND);
    harness.kill_servers(spares[..2].iter().copied());
    assert_eq!(harness.wait_for_result(ticket), Ok(Response::Done));
    harness.run_for(100 * SECOND);
    for (offset, spare) in spares[..2].iter().enumerate() {
        let error = RequestError::Sweeping { awaited_servers: list_servers(spares[offset..2].iter().copied()) };
        assert_eq!(
            (harness.create_room(index, 0), harness.get_room(index, RoomId(1))),
            (Err(error.clone()), Err(error))
        );
        harness.start_servers([*spare]);
        harness.wait_until_ready(5 * SECOND);
    }
    harness.create_room(index, 0).unwrap();
    assert_eq!(harness.get_room(index, RoomId(1)), Ok(RoomStatus::Closed));
}

#[test]
fn without_any_member_table_only_an_operator_starts_a_sweep() {
    let mut harness = Harness::start_cluster(3, 1);
    harness.kill_servers([0]);
    (1..3).for_each(|index| harness.restart_with_disk(index, Disk::default()));
    // Server 0 tells the others the cluster id, and is wiped before their requests for the table reach it.
    harness.latency_us = 100_000..100_001;
    harness.start_servers([0]);
    harness.wait_until(5 * SECOND, |harness| harness.get_status(1).cluster_id.is_some());
    harness.restart_with_disk(0, Disk::default());
    harness.run_for(20 * SECOND);
    assert_eq!(harness.create_room(1, 0), Err(RequestError::MembersUnknown));
    assert_eq!(harness.run_call(2, |metadata| metadata.recover_group(&[], false)), Ok(Response::Done));
    harness.wait_until_ready(10 * SECOND);
}

#[test]
fn the_old_disks_of_a_zone_with_most_voters_start_a_sweep() {
    let mut harness = Harness::start_cluster(12, 1);
    harness.cut_power((2..12).step_by(3));
    harness.run_for(70 * SECOND);
    let voters = harness.list_voters();
    let zone = (0..2).find(|zone| voters.iter().filter(|index| *index % 3 == *zone).count() == 3).unwrap();
    let backups = Vec::from_iter(harness.servers.iter().map(|server| server.disk.without_marker()));
    (zone..12).step_by(3).for_each(|index| harness.servers[index].side = 1);
    let room_ids = harness.create_rooms(zone, 5);
    for index in (zone..12).step_by(3) {
        harness.servers[index].side = 0;
        harness.restart_with_disk(index, backups[index].clone());
    }
    harness.wait_until_ready(10 * SECOND);
    assert_eq!(harness.create_room(zone, 4), Ok(room_ids[4]));
    assert!(!room_ids.contains(&harness.create_room(zone, 5).unwrap()));
}

#[test]
fn no_id_repeats_even_if_old_disks_hide_its_reservation() {
    let mut harness = Harness::start_cluster(3, 1);
    harness.kill_servers(0..3);
    let backups = Vec::from_iter(harness.servers.iter().map(|server| server.disk.without_marker()));
    harness.start_servers(0..3);
    let room_ids = harness.create_rooms(0, 5);
    backups.into_iter().enumerate().for_each(|(index, backup)| harness.restart_with_disk(index, backup));
    assert!(!room_ids.contains(&harness.create_room(0, 5).unwrap()));
}

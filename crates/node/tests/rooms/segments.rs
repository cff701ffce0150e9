//! The segments of a live room: the same bytes from every replica, and none before its delay.

use framelog_client::SessionConfig;
use framelog_cluster::{ApiRequest, ApiResponse, SegmentStatus};
use framelog_protocol::{Entry, Replay, split_entries};
use framelog_testkit::{SETTINGS, World};

fn read_segment(world: &mut World, index: u32, delay_ms: u32) -> SegmentStatus {
    match world.call_api(ApiRequest::ReadSegment { room_id: world.get_room().room_id, index, delay_ms }) {
        ApiResponse::Segment(status) => status,
        response => panic!("segment {index}: {response:?}"),
    }
}

/// Returns the concatenated entries of the first `segment_count` segments.
fn read_segments(world: &mut World, segment_count: u32) -> Vec<u8> {
    let read_stream = |index| match read_segment(world, index, 0) {
        SegmentStatus::Ready(stream) => stream,
        status => panic!("segment {index}: {status:?}"),
    };
    (0..segment_count).flat_map(read_stream).collect()
}

#[test]
fn segments_are_the_same_from_each_replica_after_a_failover_and_in_the_replay() {
    // The large room's older entries are in history files, and each of its segments takes several reads.
    for settings in [SETTINGS, SETTINGS.with_seat_count(4).with_tick_hz(120).with_input_bytes(128)] {
        let mut world = World::with_players(settings, SessionConfig::default());
        world.players.iter_mut().for_each(|player| player.change_probability = 1.0);
        world.run_for_ms(11_000);
        let expected = read_segments(&mut world, 5);
        assert_eq!(split_entries(&expected).count() as u32, 5 * 2 * settings.tick_hz);

        let leader = world.get_leader();
        for index in [(leader + 1) % 3, (leader + 2) % 3, leader] {
            world.is_running[index] = false;
            assert!(read_segments(&mut world, 5) == expected, "node {index} has just stopped");
            world.run_for_ms(1000);
            assert!(read_segments(&mut world, 5) == expected, "node {index} is down");
            world.is_running[index] = true;
            world.run_for_ms(2000);
        }

        let room_id = world.get_room().room_id;
        world.call_api(ApiRequest::EndRoom { room_id });
        assert_eq!(read_segment(&mut world, 0, 0), SegmentStatus::Archived);
        let mut file = Vec::new();
        while file.len() < Replay::HEADER_BYTES + expected.len() {
            let response = world.call_api(ApiRequest::ReadReplay { room_id, offset: file.len() as u64 });
            let ApiResponse::ReplayChunk { bytes, .. } = response else { panic!("{response:?}") };
            file.extend(bytes);
        }
        assert!(file[Replay::HEADER_BYTES..].starts_with(&expected));
    }
}

#[test]
fn segment_is_withheld_until_its_last_frame_has_passed_the_delay() {
    let mut world = World::start_match();
    let mut frame_count = 0;
    for index in 0..3 {
        let stream = loop {
            match read_segment(&mut world, index, 5000) {
                SegmentStatus::Ready(stream) => break stream,
                SegmentStatus::Pending { wait_us } => world.run_for_ms((wait_us / 1000).min(20)),
                SegmentStatus::Archived => panic!("the room has ended"),
            }
        };
        frame_count += split_entries(&stream).flatten().filter(|payload| Entry::is_frame(payload)).count() as u32;
        let withheld_count = world.players[0].get_confirmed_frame_count() - frame_count;
        assert!((299..=310).contains(&withheld_count), "segment {index} is {withheld_count} frames behind");
    }
    assert!(matches!(read_segment(&mut world, u32::MAX, 0), SegmentStatus::Pending { wait_us: 1_000_000_000.. }));
}

//! Seeks in a replay, and a replay that grows by segments.

use framelog_arena::{Arena, ArenaGame, choose_buttons};
use framelog_client::{
    Feature, ReplaySession, Request, RequestSource, RoomId, RoomSettings, SeekError, SegmentError, Session,
    SessionConfig,
};
use framelog_protocol::{Replay, Segment, Writer, split_entries};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SETTINGS: RoomSettings = RoomSettings::new(4, 60, 1);

/// Returns the replay of a match of bots, with a command every 7 frames.
fn record_match(frame_count: u32) -> Vec<u8> {
    let settings = SETTINGS.with_frame_limit(frame_count).with_features([Feature::Commands].into());
    let mut session = Session::new_local(settings, "ring", SessionConfig::default()).unwrap();
    let mut game = ArenaGame::new(Arena::new(4), session.get_config().get_slot_count());
    for index in (0..frame_count + 2).map(u64::from) {
        (0..4).for_each(|seat| session.add_local_input(seat, &[choose_buttons(game.get_state(), seat, 1)]).unwrap());
        if index % 7 == 0 {
            _ = session.send_command(0, &index.to_le_bytes());
        }
        session.advance(index * 16_667);
        game.handle_requests(&mut session, |_, _, _| {});
    }
    session.export_replay().unwrap()
}

/// Returns the state hash and the commands of each of the next `frame_count` frames.
fn play_frames(replay: &mut ReplaySession, game: &mut ArenaGame, frame_count: u32) -> Vec<(u64, Vec<u8>)> {
    let mut frames = Vec::new();
    replay.advance(frame_count);
    game.handle_requests(replay, |_, inputs, state| {
        frames.push((
            state.compute_hash(),
            inputs.iter_commands().flat_map(|command| command.payload.to_vec()).collect(),
        ));
    });
    frames
}

fn play_linearly(file: &[u8]) -> Vec<(u64, Vec<u8>)> {
    let (mut replay, mut game, mut frames) = (ReplaySession::new(file).unwrap(), create_game(), Vec::new());
    while !replay.has_ended() {
        frames.extend(play_frames(&mut replay, &mut game, 1000));
    }
    frames
}

fn create_game() -> ArenaGame {
    ArenaGame::new(Arena::new(4), 1)
}

/// Returns the number of frames that the seek has simulated.
fn seek_frame(replay: &mut ReplaySession, game: &mut ArenaGame, frame: u32) -> u32 {
    replay.seek(frame).unwrap();
    let mut frame_count = 0;
    while replay.is_seeking() {
        frame_count += replay.advance(1).new_frame_count;
        game.handle_requests(replay, |frame, _, _| panic!("a seek has confirmed frame {frame}"));
    }
    assert_eq!((replay.get_frame(), game.get_state().get_frame()), (frame, frame));
    assert_eq!(game.get_saved_states()[0], *game.get_state());
    frame_count
}

fn split_into_segments(file: &[u8]) -> Vec<Vec<u8>> {
    let replay = Replay::decode(file).unwrap();
    let payloads = Vec::from_iter(split_entries(replay.stream).flatten());
    let chunks = payloads.chunks(Segment::get_entry_range(&SETTINGS, 0).len()).zip(0..);
    let encode_segment = |(payloads, index): (&[&[u8]], u32)| {
        let mut stream = Vec::new();
        payloads.iter().for_each(|payload| stream.write_prefixed(payload));
        Segment { room_id: replay.room_id, index, stream: &stream }.encode()
    };
    chunks.map(encode_segment).collect()
}

#[test]
fn seek_equals_linear_play_at_100_random_frames() {
    const FRAME_COUNT: u32 = 36_000;
    let file = record_match(FRAME_COUNT);
    let expected = play_linearly(&file);
    let (mut replay, mut game) = (ReplaySession::new(&file).unwrap(), create_game());
    replay.enable_snapshots();
    let (mut rng, mut passed_count) = (SmallRng::seed_from_u64(1), 0u32);
    let random_frames = std::iter::repeat_with(|| rng.random_range(0..=FRAME_COUNT)).take(100);
    for frame in random_frames.chain([FRAME_COUNT, 0, 120, 119, 121, 121]) {
        let simulated_count = seek_frame(&mut replay, &mut game, frame);
        assert!(
            simulated_count < frame.saturating_sub(passed_count) + 120,
            "{simulated_count} frames to reach {frame}"
        );
        let expected_hash = frame.checked_sub(1).map_or(Arena::new(4).compute_hash(), |last| expected[last as usize].0);
        assert_eq!(game.get_state().compute_hash(), expected_hash, "frame {frame}");
        assert_eq!(replay.has_ended(), frame == FRAME_COUNT);
        let end_frame = (frame + 10).min(FRAME_COUNT);
        assert_eq!(play_frames(&mut replay, &mut game, 10), expected[frame as usize..end_frame as usize]);
        passed_count = passed_count.max(end_frame);
    }
}

#[test]
fn replay_without_snapshots_seeks_only_forward_and_requests_none() {
    let (mut replay, mut game) = (ReplaySession::new(&record_match(600)).unwrap(), create_game());
    assert_eq!(replay.seek(601), Err(SeekError::FrameOutOfRange { frame: 601, frame_count: 600 }));
    assert_eq!(seek_frame(&mut replay, &mut game, 300), 300);
    assert_eq!(replay.seek(299), Err(SeekError::MissingKeyframe { frame: 299 }));
    replay.advance(300);
    while let Some(request) = replay.poll_request() {
        assert!(!matches!(request, Request::SerializeState { .. }));
    }
    assert!(replay.has_ended() && replay.supply_snapshot(600, &[]).is_err());
}

#[test]
fn segments_play_and_seek_like_their_replay() {
    let file = record_match(3000);
    let (expected, segments) = (play_linearly(&file), split_into_segments(&file));
    let (mut replay, mut game) = (ReplaySession::from_first_segment(&segments[0]).unwrap(), create_game());
    replay.enable_snapshots();
    assert_eq!(replay.get_metadata(), "ring");
    let mut frames = play_frames(&mut replay, &mut game, 1000);
    while let Some(index) = replay.get_next_segment_index() {
        assert!(!replay.has_ended());
        replay.append_segment(&segments[index as usize]).unwrap();
        seek_frame(&mut replay, &mut game, index);
        seek_frame(&mut replay, &mut game, frames.len() as u32);
        frames.extend(play_frames(&mut replay, &mut game, 1000));
    }
    assert!(replay.has_ended() && frames == expected);
    assert_eq!(replay.append_segment(&segments[1]), Err(SegmentError::MatchComplete));
}

#[test]
fn wrong_or_damaged_segment_is_refused_and_changes_nothing() {
    let file = record_match(300);
    let segments = split_into_segments(&file);
    assert!(matches!(ReplaySession::from_first_segment(&file), Err(SegmentError::Invalid(_))));
    let error = ReplaySession::from_first_segment(&segments[1]).unwrap_err();
    assert_eq!(error, SegmentError::WrongIndex { index: 1, expected_index: 0 });
    let mut replay = ReplaySession::from_first_segment(&segments[0]).unwrap();
    assert_eq!(replay.append_segment(&segments[2]), Err(SegmentError::WrongIndex { index: 2, expected_index: 1 }));
    let segment = Segment::decode(&segments[1]).unwrap();
    let result = replay.append_segment(&Segment { room_id: RoomId(9), ..segment }.encode());
    assert!(matches!(result, Err(SegmentError::WrongRoom { .. })));
    for offset in 0..segments[1].len() {
        let mut damaged = segments[1].clone();
        damaged[offset] ^= 1;
        let short = Segment { stream: &segment.stream[..offset % segment.stream.len()], ..segment }.encode();
        for file in [&damaged[..], &segments[1][..offset], &short] {
            assert!(matches!(replay.append_segment(file), Err(SegmentError::Invalid(_))), "offset {offset}");
        }
    }
    segments[1..].iter().for_each(|segment| replay.append_segment(segment).unwrap());
    assert_eq!(play_frames(&mut replay, &mut create_game(), 300), play_linearly(&file));
}

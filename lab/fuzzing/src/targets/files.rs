//! Targets for stored formats: tokens, replays, checkpoints and WAL segments.

use std::convert::Infallible;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use framelog_arena::{Arena, ArenaGame};
use framelog_client::{Checkpoint, ReplaySession, Session, SessionConfig};
use framelog_cluster::ApiRequest;
use framelog_fs::{MemoryFileSystem, read_file, write_file_atomically};
use framelog_protocol::{DatagramQueue, Replay, RoomId, Token, Writer, extend_chain_hash};
use framelog_wal::Wal;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::messages::create_token;
use crate::TestCluster;

/// A token that parses also prints to the same token, and starts a session.
pub fn fuzz_token(input: &[u8]) {
    for text in [String::from_utf8_lossy(input).into_owned(), URL_SAFE_NO_PAD.encode(input)] {
        if let Ok(token) = text.parse::<Token>() {
            assert_eq!(token.to_string().parse(), Ok(token));
            run_session(Session::new(&text, SessionConfig::default(), [0; 32], 0).expect("the token is valid"));
        }
    }
}

fn run_session(mut session: Session) {
    session.advance(1_000);
    session.transmit(1_000, &mut DatagramQueue::default());
}

pub fn build_token_corpus() -> Vec<Vec<u8>> {
    let mut cluster = TestCluster::start();
    let texts = [cluster.tokens[0].to_string(), cluster.create_spectator_token().to_string()];
    texts
        .into_iter()
        .flat_map(|text| [URL_SAFE_NO_PAD.decode(&text).expect("a token is Base64"), text.into()])
        .collect()
}

/// A stream of entries that makes a valid replay also plays to its end.
pub fn fuzz_replay(input: &[u8]) {
    _ = Replay::decode(input);
    let file = Replay::encode(RoomId(1), input);
    let Ok(mut replay) = ReplaySession::new(&file) else { return };
    let mut game = ArenaGame::new(Arena::new(replay.get_settings().seat_count), 1);
    while !replay.has_ended() {
        replay.advance(100);
        game.handle_requests(&mut replay, |_, _, _| {});
    }
    assert_eq!(game.get_state().get_frame(), replay.get_frame_count());
}

pub fn build_replay_corpus() -> Vec<Vec<u8>> {
    let mut cluster = TestCluster::start();
    cluster.run_for_us(200_000);
    cluster.players[1].session.leave();
    cluster.run_for_us(200_000);
    let room_id = cluster.room_id;
    cluster.call_api(ApiRequest::EndRoom { room_id });
    let mut rooms = cluster.nodes.iter().flatten().filter_map(|node| node.get_room(room_id));
    let span =
        rooms.find_map(|room| Some(room.get_replica().get_log().get_span(0, room.get_end_length()?, usize::MAX)));
    let (_, stream) = span.expect("the room has ended");
    vec![stream.into(), Replay::encode(room_id, stream)]
}

/// A checkpoint that parses also encodes to the same checkpoint, and resumes a session or is refused.
pub fn fuzz_checkpoint(input: &[u8]) {
    let mut bytes = input.to_vec();
    bytes.write_u64(extend_chain_hash(0, input));
    let Ok(checkpoint) = Checkpoint::from_bytes(&bytes) else { return };
    assert_eq!(Checkpoint::from_bytes(&checkpoint.to_bytes()).as_ref(), Ok(&checkpoint));
    if let Ok(session) = Session::resume(&create_token().to_string(), &checkpoint, SessionConfig::default(), [0; 32], 0)
    {
        run_session(session);
    }
}

pub fn build_checkpoint_corpus() -> Vec<Vec<u8>> {
    let mut bytes = TestCluster::start().players[0].session.create_checkpoint().to_bytes();
    bytes.truncate(bytes.len() - size_of::<u64>());
    bytes[1..9].copy_from_slice(&create_token().room_id.0.to_le_bytes());
    vec![bytes]
}

const SEGMENT_BYTES: usize = 100;

/// A sequence and its bytes.
type Batch = (u64, Vec<u8>);

fn build_batch(sequence: u64) -> Vec<u8> {
    vec![sequence as u8; sequence as usize]
}

/// Returns the log and its batches, or `None` if it refuses to open.
fn open_wal(disk: &MemoryFileSystem) -> Option<(Wal, Vec<Batch>)> {
    let mut batches = Vec::new();
    let restore_batch = |sequence, batch: &[u8]| {
        batches.push((sequence, batch.to_vec()));
        Ok::<_, Infallible>(())
    };
    Some((Wal::open(Arc::new(disk.clone()), "/wal".as_ref(), SEGMENT_BYTES, restore_batch).ok()?.0, batches))
}

fn write_segments() -> MemoryFileSystem {
    let disk = MemoryFileSystem::default();
    let (mut wal, _) = open_wal(&disk).expect("an empty log opens");
    (1..=15).for_each(|sequence| wal.append(sequence, &build_batch(sequence)).expect("memory does not fail"));
    disk
}

/// With any bytes in one segment, a log yields a prefix of what was written, and keeps what is appended afterwards.
pub fn fuzz_wal_segment(input: &[u8]) {
    let Some((&selector, content)) = input.split_first() else { return };
    let disk = write_segments();
    let files = disk.list_files();
    write_file_atomically(&disk, &files[usize::from(selector) % files.len()].0, content).expect("memory does not fail");
    let Some((mut wal, mut batches)) = open_wal(&disk) else { return };
    for (expected_sequence, (sequence, batch)) in (1..).zip(&batches) {
        // libFuzzer learns checksums from comparisons, and so forges records. Damage does not.
        let checksum = xxh3_64_with_seed(batch, *sequence).to_le_bytes();
        let is_forged = content.windows(checksum.len()).any(|bytes| bytes == checksum);
        assert!(*sequence == expected_sequence && (is_forged || *batch == build_batch(*sequence)));
    }
    batches.push((wal.get_next_sequence(), b"new".into()));
    wal.append(wal.get_next_sequence(), b"new").and_then(|()| wal.sync()).expect("memory does not fail");
    assert_eq!(open_wal(&disk).expect("a repaired log opens").1, batches);
}

pub fn build_wal_segment_corpus() -> Vec<Vec<u8>> {
    let disk = write_segments();
    let segments = disk.list_files().into_iter().map(|(path, _)| read_file(&disk, &path).expect("the file exists"));
    (0..).zip(segments).map(|(index, segment)| [vec![index], segment].concat()).collect()
}

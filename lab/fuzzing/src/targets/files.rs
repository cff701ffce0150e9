//! Targets for stored formats: tokens, replays, checkpoints and WAL segments.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use framelog_arena::{Arena, ArenaGame};
use framelog_client::{Checkpoint, ReplaySession, Session, SessionConfig};
use framelog_cluster::ApiRequest;
use framelog_protocol::{DatagramQueue, Replay, RoomId, Token, Writer, extend_chain_hash};
use framelog_wal::{Storage, Wal};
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
    let file = cluster.nodes.iter().flatten().find_map(|node| node.get_room(room_id)?.encode_replay(room_id));
    let file = file.expect("the room has ended");
    vec![Replay::decode(&file).expect("the replay is valid").stream.into(), file]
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

#[derive(Default)]
struct MemoryStorage(BTreeMap<u64, Vec<u8>>);

impl Storage for MemoryStorage {
    fn list_segments(&mut self) -> io::Result<Vec<u64>> {
        Ok(self.0.keys().copied().collect())
    }

    fn read_segment(&mut self, segment_id: u64) -> io::Result<Vec<u8>> {
        Ok(self.0[&segment_id].clone())
    }

    fn append(&mut self, segment_id: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.entry(segment_id).or_default().extend(bytes);
        Ok(())
    }

    fn sync(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn remove_segment(&mut self, segment_id: u64) -> io::Result<()> {
        self.0.remove(&segment_id);
        Ok(())
    }
}

const SEGMENT_BYTES: usize = 100;

/// A sequence and its bytes.
type Batch = (u64, Vec<u8>);

fn build_batch(sequence: u64) -> Vec<u8> {
    vec![sequence as u8; sequence as usize]
}

/// Returns the log and its batches, or `None` if it refuses to open.
fn open_wal(storage: MemoryStorage) -> Option<(Wal<MemoryStorage>, Vec<Batch>)> {
    let mut batches = Vec::new();
    let restore_batch = |sequence, batch: &[u8]| {
        batches.push((sequence, batch.to_vec()));
        Ok::<_, Infallible>(())
    };
    Some((Wal::open(storage, SEGMENT_BYTES, restore_batch).ok()?.0, batches))
}

fn write_segments() -> MemoryStorage {
    let (mut wal, _) = open_wal(MemoryStorage::default()).expect("an empty log opens");
    (1..=15).for_each(|sequence| wal.append(sequence, &build_batch(sequence)).expect("memory does not fail"));
    wal.into_storage()
}

/// With any bytes in one segment, a log yields a prefix of what was written, and keeps what is appended afterwards.
pub fn fuzz_wal_segment(input: &[u8]) {
    let Some((&selector, content)) = input.split_first() else { return };
    let mut storage = write_segments();
    let segment_index = usize::from(selector) % storage.0.len();
    storage.0.values_mut().nth(segment_index).into_iter().for_each(|segment| *segment = content.into());
    let Some((mut wal, mut batches)) = open_wal(storage) else { return };
    for (expected_sequence, (sequence, batch)) in (1..).zip(&batches) {
        // libFuzzer learns checksums from comparisons, and so forges records. Damage does not.
        let checksum = xxh3_64_with_seed(batch, *sequence).to_le_bytes();
        let is_forged = content.windows(checksum.len()).any(|bytes| bytes == checksum);
        assert!(*sequence == expected_sequence && (is_forged || *batch == build_batch(*sequence)));
    }
    batches.push((wal.get_next_sequence(), b"new".into()));
    wal.append(wal.get_next_sequence(), b"new").and_then(|()| wal.sync()).expect("memory does not fail");
    assert_eq!(open_wal(wal.into_storage()).expect("a repaired log opens").1, batches);
}

pub fn build_wal_segment_corpus() -> Vec<Vec<u8>> {
    (0..).zip(write_segments().0.into_values()).map(|(index, segment)| [vec![index], segment].concat()).collect()
}

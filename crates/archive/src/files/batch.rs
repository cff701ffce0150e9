//! Records in transit, in chunks of bounded size. A chunk holds many small replays, or a part of a large one.

use std::collections::VecDeque;
use std::io::{self, Read};

use framelog_file_queue::ChunkStream;
use framelog_fs::FileSystem;
use framelog_protocol::{Replay, RoomId};
use serde::{Deserialize, Serialize};

use super::{BLOCK_BYTES, Header, build_data_error};

/// The replay bytes that one file job handles.
pub(crate) const CHUNK_BYTES: u64 = 32 * BLOCK_BYTES;

/// A part of a replay. It starts at a multiple of [`BLOCK_BYTES`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub header: Header,
    pub offset: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl Fragment {
    pub fn is_last(&self) -> bool {
        self.offset + self.bytes.len() as u64 == self.header.replay_bytes
    }
}

pub(crate) fn encode_chunk(fragments: &[Fragment]) -> Vec<u8> {
    postcard::to_stdvec(fragments).expect("fragments are serializable")
}

pub(crate) fn decode_chunk(bytes: &[u8]) -> io::Result<Vec<Fragment>> {
    postcard::from_bytes(bytes).map_err(|error| build_data_error(format!("a peer's chunk is malformed: {error}")))
}

/// A sequence of records that are read once, in order.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    sources: VecDeque<(Header, ChunkStream)>,
    /// The bytes of the first source that earlier chunks held, and those that were read beyond them.
    offset: u64,
    buffer: VecDeque<u8>,
    failed_room_ids: Vec<RoomId>,
}

impl Batch {
    pub fn push_record(&mut self, header: Header, replay: ChunkStream) {
        self.sources.push_back((Header { replay_bytes: replay.get_byte_count(), ..header }, replay));
    }

    pub fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }

    pub fn get_next_chunk_bytes(&self) -> usize {
        let total_bytes: u64 = self.sources.iter().map(|(header, _)| header.replay_bytes).sum();
        (total_bytes - self.offset).min(CHUNK_BYTES) as usize
    }

    /// Returns the rooms that were skipped since the last call, because their replays could not be read.
    pub fn take_failed_room_ids(&mut self) -> Vec<RoomId> {
        std::mem::take(&mut self.failed_room_ids)
    }

    pub fn read_chunk(&mut self, file_system: &dyn FileSystem) -> Vec<Fragment> {
        let (mut fragments, mut free_bytes) = (Vec::new(), CHUNK_BYTES);
        while free_bytes >= BLOCK_BYTES
            && let Some((header, stream)) = self.sources.front_mut()
        {
            let byte_count = (header.replay_bytes - self.offset).min(free_bytes - free_bytes % BLOCK_BYTES);
            free_bytes -= byte_count;
            match read_bytes(file_system, stream, &mut self.buffer, byte_count as usize) {
                Ok(bytes) => {
                    fragments.push(Fragment { header: header.clone(), offset: self.offset, bytes });
                    self.offset += byte_count;
                }
                Err(error) => {
                    tracing::warn!(room = %header.room_id, %error, "cannot read a replay");
                    self.failed_room_ids.push(header.room_id);
                    self.offset = header.replay_bytes;
                }
            }
            if self.offset == header.replay_bytes {
                self.sources.pop_front();
                (self.offset, self.buffer) = (0, VecDeque::new());
            }
        }
        fragments
    }
}

fn read_bytes(
    file_system: &dyn FileSystem,
    stream: &mut ChunkStream,
    buffer: &mut VecDeque<u8>,
    byte_count: usize,
) -> io::Result<Vec<u8>> {
    while buffer.len() < byte_count {
        buffer.extend(&stream.read_chunk(file_system)?.ok_or(io::ErrorKind::UnexpectedEof)?);
    }
    let mut bytes = vec![0; byte_count];
    buffer.read_exact(&mut bytes)?;
    Ok(bytes)
}

/// Returns the bytes of [`Replay::encode`] for `entries`.
pub(crate) fn open_replay_stream((room_id, mut entries): (RoomId, ChunkStream)) -> ChunkStream {
    let mut prefix = Replay::encode(room_id, &[]);
    let byte_count = prefix.len() as u64 + entries.get_byte_count();
    prefix.truncate(prefix.len() - blake3::OUT_LEN);
    let (mut prefix, mut unfinished_hasher) = (Some(prefix), Some(blake3::Hasher::new()));
    ChunkStream::new(byte_count, move |file_system| {
        let Some(hasher) = &mut unfinished_hasher else { return Ok(None) };
        let Some(chunk) = prefix.take().map_or_else(|| entries.read_chunk(file_system), |prefix| Ok(Some(prefix)))?
        else {
            return Ok(unfinished_hasher.take().map(|hasher| hasher.finalize().as_bytes().to_vec()));
        };
        hasher.update(&chunk);
        Ok(Some(chunk))
    })
}

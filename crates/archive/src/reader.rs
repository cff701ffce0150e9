//! Reads replays for the room API, one verified block at a time, through a small cache.

use std::collections::BTreeMap;

use framelog_file_queue::{ChunkStream, Cost, FileTask, Priority};
use framelog_protocol::RoomId;

use crate::Host;
use crate::files::{BLOCK_BYTES, CHUNK_BYTES, open_replay_stream};
use crate::store::Store;

const MAX_BLOCK_COUNT: usize = 128;
/// It covers the retransmission of a request for a part of the block.
const BLOCK_LIFETIME_US: u64 = 200_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadError {
    /// Repeat the call after the next [`crate::Archive::advance`].
    Pending,
    UnknownRoom,
    /// The local copy is damaged or not written yet.
    Unreadable,
}

enum Block {
    Loading {
        task: FileTask<Option<Vec<u8>>>,
        revision: u64,
    },
    /// `bytes` is `None` if the read failed.
    Loaded {
        bytes: Option<Vec<u8>>,
        loaded_us: u64,
    },
}

#[derive(Default)]
pub(crate) struct Reader {
    /// By room and offset.
    blocks: BTreeMap<(RoomId, u64), Block>,
    loading_count: usize,
}

/// Returns the replay of a room whose record is not stored, if it is small enough to be encoded again for each block.
pub(crate) fn open_unstored_replay(host: &dyn Host, room_id: RoomId) -> Option<ChunkStream> {
    host.open_entry_stream(room_id)
        .filter(|(_, entries)| entries.get_byte_count() <= CHUNK_BYTES)
        .map(open_replay_stream)
}

impl Reader {
    /// Returns the replay from `offset` to the end of its block.
    pub fn read_replay(
        &mut self,
        now_us: u64,
        host: &mut dyn Host,
        store: &Store,
        room_id: RoomId,
        offset: u64,
    ) -> Result<&[u8], ReadError> {
        let key = (room_id, offset - offset % BLOCK_BYTES);
        if !self.blocks.contains_key(&key) {
            if self.blocks.len() == MAX_BLOCK_COUNT {
                self.remove_blocks_loaded_before(now_us);
            }
            if self.blocks.len() < MAX_BLOCK_COUNT {
                self.blocks.insert(key, load_block(host, store, key).ok_or(ReadError::Unreadable)?);
                self.loading_count += 1;
            }
        }
        let Some(Block::Loaded { bytes, .. }) = self.blocks.get(&key) else { return Err(ReadError::Pending) };
        Ok(bytes.as_ref().ok_or(ReadError::Unreadable)?.get((offset % BLOCK_BYTES) as usize..).unwrap_or_default())
    }

    pub fn is_loading(&self) -> bool {
        self.loading_count > 0
    }

    pub fn advance(&mut self, now_us: u64, store: &mut Store) {
        self.remove_blocks_loaded_before(now_us.saturating_sub(BLOCK_LIFETIME_US));
        for ((room_id, _), block) in &mut self.blocks {
            if let Block::Loading { task, revision } = block
                && let Some(bytes) = task.take_result()
            {
                if bytes.is_none() {
                    store.mark_damaged(*room_id, *revision);
                }
                *block = Block::Loaded { bytes, loaded_us: now_us };
                self.loading_count -= 1;
            }
        }
    }

    fn remove_blocks_loaded_before(&mut self, time_us: u64) {
        self.blocks.retain(|_, block| !matches!(block, Block::Loaded { loaded_us, .. } if *loaded_us < time_us));
    }
}

fn load_block(host: &mut dyn Host, store: &Store, (room_id, offset): (RoomId, u64)) -> Option<Block> {
    let task = if let Some(record) = store.get_intact_record(room_id).cloned() {
        let (directory, cost) =
            (store.get_directory().clone(), Cost { byte_count: BLOCK_BYTES as usize, sync_count: 0 });
        host.get_file_queue().submit(Priority::Read, cost, move |file_system| {
            let result = record.read_blocks(file_system, &directory, offset.min(record.header.replay_bytes), 1);
            result.inspect_err(|error| tracing::warn!(room = %room_id, %error, "cannot read a replay")).ok()
        })
    } else {
        let mut stream = open_unstored_replay(host, room_id)?;
        let cost = Cost { byte_count: stream.get_byte_count() as usize, sync_count: 0 };
        host.get_file_queue().submit(Priority::Read, cost, move |file_system| {
            let mut replay = Vec::new();
            while let Some(chunk) = stream.read_chunk(file_system).ok()? {
                replay.extend(chunk);
            }
            Some(replay.chunks(BLOCK_BYTES as usize).nth((offset / BLOCK_BYTES) as usize).unwrap_or_default().to_vec())
        })
    };
    Some(Block::Loading { task, revision: store.get_revision() })
}

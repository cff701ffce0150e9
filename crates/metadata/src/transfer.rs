//! Copies a snapshot between servers. The receiver asks for a window of chunks, and for the next when the last has arrived.

use std::collections::{BTreeMap, VecDeque};

use framelog_protocol::ServerId;
use rand::Rng;

use crate::checkpoint::{OpenCheckpoint, has_write_capacity};
use crate::codec::encode_value;
use crate::context::Context;
use crate::ids::Position;
use crate::log::Snapshot;
use crate::message::{Chunk, Message};
use crate::registry::{Chunks, Registry};
use crate::timing::{REPORT_INTERVAL_US, RETRY_INTERVAL_US, SILENCE_TIMEOUT_US, TICK_US};

const WINDOW_CHUNK_COUNT: u32 = 128;

struct Upload {
    transfer_id: u64,
    position: Position,
    /// The chunks from `first_index` on that were encoded and may be requested again.
    window: VecDeque<Vec<u8>>,
    first_index: u32,
    later_chunks: Chunks,
    requested_us: u64,
}

/// At most one upload for each receiver.
#[derive(Default)]
pub(crate) struct Uploads(BTreeMap<ServerId, Upload>);

impl Uploads {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        state: &Snapshot,
        receiver_id: ServerId,
        (transfer_id, first_index, indices): (u64, u32, &[u32]),
    ) {
        if first_index == 0 && self.0.get(&receiver_id).is_none_or(|upload| upload.transfer_id != transfer_id) {
            let (position, window) = (state.header.position, [encode_value(&state.header)].into());
            let later_chunks = state.registry.clone().into_chunks();
            self.0.insert(
                receiver_id,
                Upload { transfer_id, position, window, first_index, later_chunks, requested_us: 0 },
            );
        }
        let Some(upload) = self.0.get_mut(&receiver_id).filter(|upload| upload.transfer_id == transfer_id) else {
            return;
        };
        upload.requested_us = context.now_us;
        while upload.first_index < first_index && upload.window.pop_front().is_some() {
            upload.first_index += 1;
        }
        upload.window.extend(upload.later_chunks.by_ref().take(WINDOW_CHUNK_COUNT as usize - upload.window.len()));
        let is_exhausted = upload.later_chunks.peek().is_none();
        for &index in indices {
            let offset = index.wrapping_sub(upload.first_index) as usize;
            let Some(bytes) = upload.window.get(offset).cloned() else { continue };
            let is_last = is_exhausted && offset + 1 == upload.window.len();
            let chunk = Chunk { transfer_id, position: upload.position, index, is_last, bytes };
            context.send_message(receiver_id, Message::Chunk(chunk));
        }
    }

    pub fn remove_idle_uploads(&mut self, now_us: u64) {
        self.0.retain(|_, upload| now_us < upload.requested_us + SILENCE_TIMEOUT_US);
    }
}

pub(crate) struct Download {
    source_id: ServerId,
    transfer_id: u64,
    /// Known from the first chunk that arrives.
    position: Option<Position>,
    /// Present once chunk 0 has arrived.
    content: Option<(Snapshot, OpenCheckpoint)>,
    next_index: u32,
    /// Known once the last chunk has arrived.
    end_index: Option<u32>,
    early_chunks: BTreeMap<u32, Vec<u8>>,
    last_requested_index: u32,
    requested_us: u64,
    /// The time that the latest window has taken.
    window_duration_us: u64,
    is_window_complete: bool,
    received_us: u64,
}

impl Download {
    pub fn start(context: &mut Context, source_id: ServerId) -> Self {
        let mut download = Self {
            source_id,
            transfer_id: context.random.random(),
            position: None,
            content: None,
            next_index: 0,
            end_index: None,
            early_chunks: BTreeMap::new(),
            last_requested_index: 0,
            requested_us: context.now_us,
            window_duration_us: RETRY_INTERVAL_US,
            is_window_complete: true,
            received_us: context.now_us,
        };
        download.request_chunks(context);
        download
    }

    pub fn has_timed_out(&self, context: &Context) -> bool {
        context.now_us > self.received_us + REPORT_INTERVAL_US && has_write_capacity(context)
    }

    /// Asks for the missing chunks of the window, if the previous request is answered or has timed out.
    pub fn request_chunks(&mut self, context: &mut Context) {
        let is_due =
            self.is_window_complete || context.now_us >= self.requested_us + 2 * self.window_duration_us + TICK_US;
        if !has_write_capacity(context) {
            self.received_us = context.now_us;
        } else if is_due {
            let end_index = self.end_index.unwrap_or(u32::MAX).min(self.next_index.saturating_add(WINDOW_CHUNK_COUNT));
            let indices =
                Vec::from_iter((self.next_index..end_index).filter(|index| !self.early_chunks.contains_key(index)));
            self.last_requested_index = indices.last().copied().unwrap_or(0);
            (self.requested_us, self.is_window_complete) = (context.now_us, false);
            let request =
                Message::RequestChunks { transfer_id: self.transfer_id, first_index: self.next_index, indices };
            context.send_message(self.source_id, request);
        }
    }

    /// Returns the snapshot once it is complete, and written but for the checkpoint's end.
    pub fn handle_chunk(
        &mut self,
        context: &mut Context,
        chunk: Chunk,
    ) -> postcard::Result<Option<(Snapshot, OpenCheckpoint)>> {
        if chunk.transfer_id != self.transfer_id
            || *self.position.get_or_insert(chunk.position) != chunk.position
            || chunk.index.wrapping_sub(self.next_index) >= WINDOW_CHUNK_COUNT
        {
            return Ok(None);
        }
        self.received_us = context.now_us;
        if chunk.is_last {
            self.end_index = Some(chunk.index + 1);
        }
        if chunk.is_last || chunk.index == self.last_requested_index {
            (self.window_duration_us, self.is_window_complete) = (context.now_us - self.requested_us, true);
        }
        self.early_chunks.insert(chunk.index, chunk.bytes);
        while let Some(bytes) = self.early_chunks.remove(&self.next_index) {
            self.next_index += 1;
            if let Some((snapshot, checkpoint)) = &mut self.content {
                snapshot.registry.load_chunk(&bytes)?;
                checkpoint.write_chunk(context, bytes);
            } else {
                let snapshot = Snapshot { header: postcard::from_bytes(&bytes)?, registry: Registry::default() };
                let checkpoint = OpenCheckpoint::start(context, &snapshot.header);
                self.content = Some((snapshot, checkpoint));
            }
        }
        if self.end_index == Some(self.next_index) {
            return Ok(self.content.take());
        }
        self.request_chunks(context);
        Ok(None)
    }
}

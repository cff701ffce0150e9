//! The receiving side of transfers: fetch each chunk of the requested records, and append it to a pack.

use std::io;

use framelog_file_queue::{FileTask, Priority};
use framelog_protocol::{Member, MemberId, NodeId, RoomId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::chunk_buffer::ChunkBuffer;
use super::fetch_window::FetchWindow;
use super::message::RANGE_PIECE_COUNT;
use super::{Body, MAX_TRANSFER_COUNT, Message, Offer, RoomMask, TRANSFER_TIMEOUT_US};
use crate::archive::Context;
use crate::files::{CHUNK_BYTES, PackWriter, Record, decode_chunk};

/// A chunk's replay bytes and headers.
const MAX_ENCODED_CHUNK_BYTES: u64 = 2 * CHUNK_BYTES;

struct Download {
    sender: Member,
    transfer_id: u64,
    offer: Box<Offer>,
    requested: RoomMask,
    /// The other nodes that are expected to have the records.
    holder_ids: Vec<MemberId>,
    /// The chunk that is awaited, fetched or written.
    chunk_index: u32,
    is_last_chunk: bool,
    buffer: Option<ChunkBuffer>,
    /// Exactly one of these two is set.
    writer: Option<PackWriter>,
    task: Option<FileTask<(PackWriter, io::Result<Vec<Record>>)>>,
    progress_us: u64,
    fetched_us: u64,
}

#[derive(Default)]
pub(crate) struct Downloads {
    downloads: Vec<Download>,
    /// The rooms that `downloads` have requested.
    reserved_room_ids: FxHashSet<RoomId>,
    /// The id and the completion time of recent transfers, whose last answer may have been lost.
    completions: Vec<(u64, u64)>,
    /// The recent offers whose missing rooms were all reserved, by sender and transfer id, each with the time of the answer.
    /// That answer ends the transfer, so a retransmission must not reserve a room. See
    /// journal/results/replay-without-a-copy-blocks-readiness.md.
    declined_offers: FxHashMap<(MemberId, u64), u64>,
    window: FetchWindow,
    /// What remains of [`crate::Archive::set_optional_copy_budget`], or `None` before its first call.
    optional_budget_bytes: Option<u64>,
}

fn is_optional(offer: &Offer, local_id: NodeId) -> bool {
    !offer.is_urgent
        && offer.drain_duration_ms.is_none()
        && offer.holder_ids.iter().all(|member_id| member_id.node_id != local_id)
}

impl Downloads {
    pub fn set_optional_budget(&mut self, byte_count: u64) {
        self.optional_budget_bytes = Some(byte_count);
    }

    pub fn exceeds_budget(&self, offer: &Offer, local_id: NodeId) -> bool {
        self.optional_budget_bytes == Some(0) && is_optional(offer, local_id)
    }

    pub fn is_active(&self) -> bool {
        !self.downloads.is_empty()
    }

    fn find_index(&self, sender: &Member, transfer_id: u64) -> Option<usize> {
        self.downloads
            .iter()
            .position(|download| download.transfer_id == transfer_id && download.sender.id == sender.id)
    }

    /// Returns which of the `missing` rooms the sender is asked for, or `None` if too many transfers are under way.
    pub fn accept_offer(
        &mut self,
        context: &mut Context,
        sender: &Member,
        transfer_id: u64,
        offer: Box<Offer>,
        missing: RoomMask,
    ) -> Option<RoomMask> {
        if let Some(index) = self.find_index(sender, transfer_id) {
            return Some(self.downloads[index].requested);
        } else if self.declined_offers.contains_key(&(sender.id, transfer_id)) {
            return Some(RoomMask::default());
        }
        let requested =
            offer.select_rooms(|index, room_id| missing.contains(index) && !self.reserved_room_ids.contains(&room_id));
        if requested.is_empty() {
            if !missing.is_empty() {
                self.declined_offers.insert((sender.id, transfer_id), context.now_us);
            }
            return Some(requested);
        } else if self.downloads.len() >= MAX_TRANSFER_COUNT / if offer.is_urgent { 1 } else { 2 } {
            return None;
        }
        self.reserved_room_ids.extend(offer.iter_rooms(requested));
        let holder_ids = offer.holder_ids.iter().copied().chain([sender.id]);
        self.downloads.push(Download {
            sender: *sender,
            transfer_id,
            holder_ids: holder_ids.filter(|member_id| member_id.node_id != context.local_id).collect(),
            offer,
            requested,
            chunk_index: 0,
            is_last_chunk: false,
            buffer: None,
            writer: Some(context.store.acquire_writer()),
            task: None,
            progress_us: context.now_us,
            fetched_us: 0,
        });
        Some(requested)
    }

    pub fn handle_message(&mut self, context: &mut Context, sender: &Member, message: Message) {
        let Message { transfer_id, body } = message;
        let download = self.find_index(sender, transfer_id).map(|index| &mut self.downloads[index]);
        match (body, download) {
            (Body::Chunk { chunk_index, byte_count, is_last }, download) => {
                let is_complete = self.completions.iter().any(|(completed_id, _)| *completed_id == transfer_id);
                let answer = match download {
                    Some(download) => {
                        let budget_bytes = self
                            .optional_budget_bytes
                            .as_mut()
                            .filter(|_| is_optional(&download.offer, context.local_id));
                        download.handle_chunk(context.now_us, chunk_index, byte_count, is_last, budget_bytes)
                    }
                    None if is_complete => Body::ChunkStored { chunk_index },
                    None => Body::Refusal,
                };
                context.send_message(sender, transfer_id, answer);
            }
            (Body::Piece { chunk_index, piece_index, is_last, bytes }, Some(download)) => {
                let Some(buffer) = download.buffer.as_mut().filter(|_| chunk_index == download.chunk_index) else {
                    return;
                };
                if buffer.insert_piece(piece_index as usize, &bytes) {
                    download.progress_us = context.now_us;
                }
                if is_last && let Some(fetched_us) = buffer.finish_fetch(piece_index as usize) {
                    self.window.record_answer(sender.id.node_id, context.now_us - fetched_us, self.count_fetches() + 1);
                }
            }
            _ => {}
        }
    }

    fn iter_buffers(&self) -> impl Iterator<Item = &ChunkBuffer> {
        self.downloads.iter().filter_map(|download| download.buffer.as_ref())
    }

    fn count_fetches(&self) -> usize {
        self.iter_buffers().map(ChunkBuffer::count_fetches).sum()
    }

    pub fn get_next_fetch_us(&self) -> Option<u64> {
        self.iter_buffers().find(|buffer| buffer.needs_fetch())?;
        self.window.get_next_fetch_us(self.count_fetches())
    }

    /// Calls `handle_stored` for each room that has become durable, with its other holders.
    pub fn advance(&mut self, context: &mut Context, handle_stored: &mut dyn FnMut(&Context, RoomId, &[MemberId])) {
        let now_us = context.now_us;
        self.completions.retain(|(_, completion_us)| now_us < completion_us + TRANSFER_TIMEOUT_US);
        self.declined_offers.retain(|_, answer_us| now_us < *answer_us + TRANSFER_TIMEOUT_US);
        self.downloads.retain_mut(|download| {
            let sender_id = download.sender.id.node_id;
            let expiry_us = now_us.saturating_sub(self.window.get_timeout_us(sender_id));
            if download.buffer.as_mut().is_some_and(|buffer| buffer.expire_fetches(expiry_us)) {
                self.window.record_timeout(sender_id);
            }
            let Some(is_successful) = download.advance(context, handle_stored) else { return true };
            self.completions.extend(is_successful.then_some((download.transfer_id, now_us)));
            download
                .offer
                .iter_rooms(download.requested)
                .for_each(|room_id| _ = self.reserved_room_ids.remove(&room_id));
            context.store.release_writer(download.writer.take().expect("a download does not end during a write"));
            false
        });
        if self.downloads.is_empty() && self.completions.is_empty() && self.declined_offers.is_empty() {
            *self = Self { optional_budget_bytes: self.optional_budget_bytes, ..Self::default() };
        }
        while self.get_next_fetch_us().is_some_and(|fetch_us| now_us >= fetch_us) && self.start_fetch(context).is_some()
        {
        }
    }

    /// Fetches a range of the download that has waited longest.
    fn start_fetch(&mut self, context: &mut Context) -> Option<()> {
        let needs_fetch = |download: &&mut Download| download.buffer.as_ref().is_some_and(ChunkBuffer::needs_fetch);
        let download = self.downloads.iter_mut().filter(needs_fetch).min_by_key(|download| download.fetched_us)?;
        let (range_index, piece_mask) = download.buffer.as_mut()?.start_fetch(context.now_us)?;
        download.fetched_us = context.now_us;
        let range_share = piece_mask.count_ones() as f32 / RANGE_PIECE_COUNT as f32;
        self.window.record_fetch(context.now_us, range_share, context.host.is_busy());
        let fetch = Body::Fetch { chunk_index: download.chunk_index, range_index, piece_mask };
        context.send_message(&download.sender, download.transfer_id, fetch);
        Some(())
    }
}

impl Download {
    fn handle_chunk(
        &mut self,
        now_us: u64,
        chunk_index: u32,
        byte_count: u32,
        is_last: bool,
        budget_bytes: Option<&mut u64>,
    ) -> Body {
        if chunk_index < self.chunk_index {
            return Body::ChunkStored { chunk_index };
        } else if chunk_index > self.chunk_index || u64::from(byte_count) > MAX_ENCODED_CHUNK_BYTES {
            return Body::Refusal;
        }
        if self.buffer.is_none() && self.task.is_none() {
            if let Some(budget_bytes) = budget_bytes
                && std::mem::replace(budget_bytes, budget_bytes.saturating_sub(byte_count.into())) < byte_count.into()
            {
                return Body::Refusal;
            }
            (self.is_last_chunk, self.progress_us) = (is_last, now_us);
            self.buffer = Some(ChunkBuffer::new(byte_count as usize));
        }
        Body::Wait { verified_chunk_total: None }
    }

    /// Returns whether the download has succeeded, once it has ended.
    fn advance(
        &mut self,
        context: &mut Context,
        handle_stored: &mut dyn FnMut(&Context, RoomId, &[MemberId]),
    ) -> Option<bool> {
        if let Some(buffer) = self.buffer.take_if(|buffer| buffer.is_complete()) {
            self.write_chunk(context, buffer.into_bytes());
        }
        let Some(task) = &mut self.task else {
            return (context.now_us >= self.progress_us + TRANSFER_TIMEOUT_US).then_some(false);
        };
        let (writer, result) = task.take_result()?;
        (self.writer, self.task, self.progress_us) = (Some(writer), None, context.now_us);
        let Some(room_ids) = context.store.finish_append(result) else { return Some(false) };
        room_ids.into_iter().for_each(|room_id| handle_stored(context, room_id, &self.holder_ids));
        context.send_message(&self.sender, self.transfer_id, Body::ChunkStored { chunk_index: self.chunk_index });
        self.chunk_index += 1;
        self.is_last_chunk.then_some(true)
    }

    fn write_chunk(&mut self, context: &mut Context, chunk: Vec<u8>) {
        let mut writer = self.writer.take().expect("a chunk is fetched only while none is written");
        let holder_ids: Box<[NodeId]> = self.holder_ids.iter().map(|member_id| member_id.node_id).collect();
        let (cost, clock_ms) = (writer.get_append_cost(chunk.len()), context.store.get_clock_ms());
        let priority = if self.offer.is_urgent { Priority::Read } else { Priority::Background };
        self.task = Some(context.host.get_file_queue().submit(priority, cost, move |file_system| {
            let result = decode_chunk(&chunk).and_then(|mut fragments| {
                for fragment in &mut fragments {
                    fragment.header.end_ms = clock_ms + fragment.header.end_ms.min(0);
                    fragment.header.holder_ids = holder_ids.clone();
                }
                writer.append_fragments(file_system, &fragments)
            });
            (writer, result)
        }));
    }
}

//! The sending side of transfers: offer, serve the requested records chunk by chunk, and offer them again to get
//! their acknowledgement.

use std::collections::BTreeMap;

use framelog_file_queue::{Cost, FileTask, Priority};
use framelog_protocol::{Member, RoomId};

use super::message::{PIECE_BYTES, RANGE_PIECE_COUNT};
use super::{Body, Evidence, MAX_TRANSFER_COUNT, Message, Offer, RoomMask, TRANSFER_TIMEOUT_US, Tracker};
use crate::archive::Context;
use crate::files::{Batch, Header, encode_chunk, open_replay_stream};
use crate::write_queue::WriteQueue;

const RETRANSMIT_INTERVAL_US: u64 = 40_000;

enum Step {
    Offering,
    Reading(FileTask<(Batch, Vec<u8>)>),
    Serving { batch: Batch, chunk: Vec<u8> },
}

struct Upload {
    receiver: Member,
    offer: Box<Offer>,
    /// What an acknowledgement of `offer` proves.
    evidence: Evidence,
    /// Set if the upload began during the drain.
    drain_start_us: Option<u64>,
    step: Step,
    /// The revision of the store when the requested records were opened.
    revision: u64,
    chunk_index: u32,
    sent_us: u64,
    contact_time_us: u64,
    /// From the receiver's latest `Wait`.
    verified_chunk_total: Option<u64>,
}

pub(crate) struct Uploads {
    uploads: BTreeMap<u64, Box<Upload>>,
    next_transfer_id: u64,
    /// Whether an offer may be due that the latest search did not find.
    should_search: bool,
    stored_byte_total: u64,
    verification_report_total: u64,
    /// When the first upload of the drain began.
    drain_start_us: Option<u64>,
}

impl Uploads {
    pub fn new(first_transfer_id: u64) -> Self {
        Self {
            uploads: BTreeMap::new(),
            next_transfer_id: first_transfer_id,
            should_search: false,
            stored_byte_total: 0,
            verification_report_total: 0,
            drain_start_us: None,
        }
    }

    pub fn is_active(&self) -> bool {
        !self.uploads.is_empty() || self.should_search
    }

    /// Returns the size of the chunks that receivers have stored.
    pub fn get_stored_byte_total(&self) -> u64 {
        self.stored_byte_total
    }

    /// Returns how often a receiver has reported that its verification has advanced.
    pub fn get_verification_report_total(&self) -> u64 {
        self.verification_report_total
    }

    pub fn request_search(&mut self) {
        self.should_search = true;
    }

    pub fn advance(&mut self, context: &mut Context, tracker: &mut Tracker) {
        self.uploads.retain(|transfer_id, upload| {
            if let Step::Reading(task) = &mut upload.step {
                let Some((mut batch, chunk)) = task.take_result() else { return true };
                batch
                    .take_failed_room_ids()
                    .into_iter()
                    .for_each(|room_id| context.store.mark_damaged(room_id, upload.revision));
                (upload.step, upload.contact_time_us) = (Step::Serving { batch, chunk }, context.now_us);
            } else if context.now_us < upload.sent_us + RETRANSMIT_INTERVAL_US {
                return true;
            }
            let receiver_id = upload.receiver.id;
            if context.membership.find_member(receiver_id.node_id).is_none_or(|member| member.id != receiver_id) {
                return false;
            } else if upload.sent_us >= upload.contact_time_us + TRANSFER_TIMEOUT_US {
                tracker.get_planner().record_failure(context.now_us, receiver_id);
                return false;
            }
            upload.transmit(context, *transfer_id);
            true
        });
    }

    /// Starts transfers of the rooms for which `is_due` holds, up to the limit.
    pub fn start_uploads(
        &mut self,
        context: &mut Context,
        tracker: &mut Tracker,
        write_queue: &WriteQueue,
        is_due: impl Fn(&Context, RoomId) -> bool,
    ) {
        if !std::mem::take(&mut self.should_search) {
            return;
        }
        let max_count = if context.host.is_busy() { 1 } else { MAX_TRANSFER_COUNT };
        while self.uploads.len() < max_count {
            let count_transfers =
                |member_id| self.uploads.values().filter(|upload| upload.receiver.id == member_id).count();
            let next = tracker.take_next_offer(context.now_us, count_transfers, |room_id| is_due(context, room_id));
            let Some((member_id, offer)) = next else { return };
            if let Some(&receiver) = context.membership.find_member(member_id.node_id) {
                self.start_upload(context, tracker, write_queue, receiver, Box::new(offer));
            }
        }
    }

    fn start_upload(
        &mut self,
        context: &mut Context,
        tracker: &mut Tracker,
        write_queue: &WriteQueue,
        receiver: Member,
        mut offer: Box<Offer>,
    ) {
        offer.logged = offer.select_rooms(|_, room_id| write_queue.get_unwritable_room_ids().contains(&room_id));
        offer.stored = offer.select_rooms(|_, room_id| context.store.get_intact_record(room_id).is_some());
        offer.is_verified =
            offer.stored == offer.select_rooms(|_, room_id| context.store.is_verified(room_id, i64::MIN));
        let (evidence, now_us) = (tracker.get_planner().get_required_evidence(), context.now_us);
        let drain_start_us = tracker.is_draining().then(|| *self.drain_start_us.get_or_insert(now_us));
        let step = Step::Offering;
        let mut upload = Upload {
            receiver,
            offer,
            evidence,
            drain_start_us,
            step,
            revision: 0,
            chunk_index: 0,
            sent_us: now_us,
            contact_time_us: now_us,
            verified_chunk_total: None,
        };
        self.next_transfer_id = self.next_transfer_id.wrapping_add(1);
        upload.transmit(context, self.next_transfer_id);
        self.uploads.insert(self.next_transfer_id, Box::new(upload));
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        tracker: &mut Tracker,
        write_queue: &WriteQueue,
        sender: &Member,
        message: Message,
    ) {
        let Message { transfer_id, body } = message;
        let Some(upload) = self.uploads.get_mut(&transfer_id).filter(|upload| upload.receiver.id == sender.id) else {
            return;
        };
        upload.contact_time_us = context.now_us;
        match (body, &mut upload.step) {
            (Body::Answer { stored, requested }, Step::Offering) => {
                let is_complete = upload.handle_answer(context, tracker, write_queue, stored, requested);
                if is_complete {
                    self.finish_upload(transfer_id);
                }
            }
            (Body::Fetch { chunk_index, range_index, piece_mask }, Step::Serving { chunk, .. })
                if chunk_index == upload.chunk_index =>
            {
                let pieces = chunk.chunks(PIECE_BYTES).enumerate().skip(usize::from(range_index) * RANGE_PIECE_COUNT);
                for (bit_index, (piece_index, bytes)) in (0..RANGE_PIECE_COUNT).zip(pieces) {
                    if piece_mask >> bit_index & 1 == 1 {
                        let (piece_index, is_last) = (piece_index as u32, piece_mask >> bit_index == 1);
                        let piece = Body::Piece { chunk_index, piece_index, is_last, bytes: bytes.to_vec() };
                        context.send_message(sender, transfer_id, piece);
                    }
                }
            }
            (Body::ChunkStored { chunk_index }, Step::Serving { batch, chunk })
                if chunk_index == upload.chunk_index =>
            {
                self.stored_byte_total += chunk.len() as u64;
                tracker.get_planner().record_success(sender.id);
                if !batch.is_empty() {
                    let batch = std::mem::take(batch);
                    upload.chunk_index += 1;
                    upload.read_chunk(context, batch);
                } else if let Some(upload) = self.finish_upload(transfer_id) {
                    self.start_upload(context, tracker, write_queue, upload.receiver, upload.offer);
                }
            }
            (Body::Wait { verified_chunk_total }, _) if verified_chunk_total > upload.verified_chunk_total => {
                self.verification_report_total += u64::from(upload.verified_chunk_total.is_some());
                upload.verified_chunk_total = verified_chunk_total;
            }
            (Body::Refusal, _) => {
                tracker.get_planner().record_refusal(context.now_us, sender.id);
                self.finish_upload(transfer_id);
            }
            _ => {}
        }
    }

    fn finish_upload(&mut self, transfer_id: u64) -> Option<Box<Upload>> {
        self.should_search = true;
        self.uploads.remove(&transfer_id)
    }
}

impl Upload {
    fn transmit(&mut self, context: &mut Context, transfer_id: u64) {
        let body = match &self.step {
            Step::Offering => {
                self.offer.drain_duration_ms =
                    self.drain_start_us.map(|start_us| ((context.now_us - start_us) / 1000) as u32);
                Body::Offer(self.offer.clone())
            }
            Step::Reading(_) => return,
            Step::Serving { batch, chunk } => {
                Body::Chunk { chunk_index: self.chunk_index, byte_count: chunk.len() as u32, is_last: batch.is_empty() }
            }
        };
        self.sent_us = context.now_us;
        context.send_message(&self.receiver, transfer_id, body);
    }

    /// Returns whether the transfer is complete.
    fn handle_answer(
        &mut self,
        context: &mut Context,
        tracker: &mut Tracker,
        write_queue: &WriteQueue,
        stored: RoomMask,
        requested: RoomMask,
    ) -> bool {
        let receiver_id = self.receiver.id;
        // A record whose damage was found after the offer is offered again, so that the receiver learns of it.
        let acknowledged = self.offer.select_rooms(|index, room_id| {
            let is_outdated = self.offer.stored.contains(index) && context.store.get_intact_record(room_id).is_none();
            stored.contains(index) && !is_outdated
        });
        for room_id in self.offer.iter_rooms(acknowledged) {
            tracker.set_evidence(room_id, receiver_id, self.evidence, context.membership);
        }
        if requested.is_empty() {
            if !stored.is_empty() {
                tracker.get_planner().record_success(receiver_id);
            }
            return true;
        }
        self.offer.room_ids = self.offer.iter_rooms(requested).collect();
        self.revision = context.store.get_revision();
        let mut batch = Batch::default();
        for &room_id in &self.offer.room_ids {
            if tracker.get_holders(room_id).is_some_and(|holders| holders.get_evidence(receiver_id).is_some()) {
                tracker.set_evidence(room_id, receiver_id, Evidence::None, context.membership);
            }
            let source = match context.store.get_intact_record(room_id) {
                Some(record) => Some((&record.header, record.open_stream(context.store.get_directory()))),
                None => write_queue
                    .get_header(room_id)
                    .and_then(|header| Some((header, open_replay_stream(context.host.open_entry_stream(room_id)?)))),
            };
            if let Some((header, replay)) = source {
                // Retention clocks are unrelated, so the time travels relative to the present.
                batch.push_record(
                    Header { end_ms: header.end_ms - context.store.get_clock_ms(), ..header.clone() },
                    replay,
                );
            }
        }
        self.read_chunk(context, batch);
        false
    }

    fn read_chunk(&mut self, context: &mut Context, mut batch: Batch) {
        let cost = Cost { byte_count: batch.get_next_chunk_bytes(), sync_count: 0 };
        let priority = if self.offer.is_urgent { Priority::Read } else { Priority::Background };
        self.step = Step::Reading(context.host.get_file_queue().submit(priority, cost, move |file_system| {
            let chunk = encode_chunk(&batch.read_chunk(file_system));
            (batch, chunk)
        }));
    }
}

//! The archive of one node: its interface, and the order of its work.

use std::collections::BTreeSet;
use std::collections::{BTreeMap, VecDeque};
use std::io;

use framelog_fs::FileSystem;
use framelog_protocol::{BootId, Member, MemberId, NodeId, RoomId};

use crate::compaction::Compactor;
use crate::copies::{Body, Downloads, Evidence, Holders, Offer, OfferQueue, ReceivedOffer, Tracker, Uploads};
use crate::files::Header;
use crate::reader::{Reader, open_unstored_replay};
use crate::scrubber::Scrubber;
use crate::store::Store;
use crate::write_queue::WriteQueue;
use crate::{ArchiveFiles, Host, Membership, Message, ReadError};

const MAINTENANCE_INTERVAL_US: u64 = 50_000;
/// The timer resolution during transfers.
const TICK_INTERVAL_US: u64 = 10_000;
/// The time that a room's replicas get to write their own records, before they are offered a copy.
const FIRST_OFFER_DELAY_MS: i64 = 1000;
/// How long a reported age waits for the replica that follows it.
const REPORT_LIFETIME_MS: i64 = 60_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArchiveMetrics {
    pub record_count: usize,
    /// The records that await their export, and those that must be written before it.
    pub unexported_count: usize,
    /// The records that lack two copies on other running servers or one in a running zone, plus those whose local copy
    /// is damaged.
    pub under_replicated_count: usize,
    /// Failed writes, and replays that were found to be damaged.
    pub error_total: u64,
    /// The bytes that other nodes have copied from this one and stored.
    pub uploaded_byte_total: u64,
    /// Increases whenever another node has stored a chunk from this one, or has verified one while an offer waited.
    pub handover_progress_total: u64,
}

/// When a room that has no local record ended according to another node. Both times are on the retention clock.
struct ReportedEnd {
    end_ms: i64,
    report_ms: i64,
}

/// What the transfers use besides their own state.
pub(crate) struct Context<'a> {
    pub now_us: u64,
    pub local_id: NodeId,
    pub host: &'a mut dyn Host,
    pub membership: &'a dyn Membership,
    pub store: &'a mut Store,
}

impl Context<'_> {
    pub fn send_message(&mut self, receiver: &Member, transfer_id: u64, body: Body) {
        self.host.send_message(receiver, Message { transfer_id, body });
    }
}

/// `now_us` is monotonic in every call.
pub struct Archive {
    pub(crate) local_id: NodeId,
    pub(crate) store: Store,
    write_queue: WriteQueue,
    reader: Reader,
    scrubber: Scrubber,
    compactor: Compactor,
    /// It has every room of `store` and `write_queue`.
    tracker: Tracker,
    uploads: Uploads,
    downloads: Downloads,
    offer_queue: OfferQueue,
    copied_room_ids: VecDeque<RoomId>,
    reported_ends: BTreeMap<RoomId, ReportedEnd>,
    advanced_us: u64,
    next_maintenance_us: u64,
}

impl Archive {
    pub fn new(now_us: u64, local: Member, retention_us: u64, files: ArchiveFiles) -> Self {
        let (store, mut tracker) = (Store::new(files, retention_us, now_us), Tracker::new(local));
        for header in store.iter_records(None).map(|record| &record.header) {
            let member_ids = header.holder_ids.iter().map(|&node_id| MemberId { node_id, boot_id: BootId::UNKNOWN });
            tracker.set_holders(header.room_id, Holders::from_member_ids(header.placement_key, member_ids));
        }
        Self {
            local_id: local.id.node_id,
            store,
            write_queue: WriteQueue::default(),
            reader: Reader::default(),
            scrubber: Scrubber::default(),
            compactor: Compactor::default(),
            tracker,
            uploads: Uploads::new(local.id.boot_id.0),
            downloads: Downloads::default(),
            offer_queue: OfferQueue::default(),
            copied_room_ids: VecDeque::new(),
            reported_ends: BTreeMap::new(),
            advanced_us: now_us,
            next_maintenance_us: now_us,
        }
    }

    /// Starts to archive a room that has ended with `replica_ids` as its voters, unless it is archived already. Its
    /// entries must stay available from [`Host::open_entry_stream`] while [`Self::needs_entries`] is true.
    pub fn insert_room(&mut self, now_us: u64, room_id: RoomId, result: Vec<u8>, replica_ids: &[MemberId]) {
        if self.contains_room(room_id) {
            return;
        }
        self.store.set_time(now_us);
        let placement_key = Tracker::compute_placement_key(replica_ids.iter().map(|member_id| member_id.node_id));
        let other_ids = replica_ids.iter().copied().filter(|member_id| member_id.node_id != self.local_id);
        let holders = Holders::from_member_ids(placement_key, other_ids);
        let end_ms = self.reported_ends.remove(&room_id).map_or(self.store.get_clock_ms(), |end| end.end_ms);
        let (result, holder_ids) = (result.into(), holders.iter_node_ids().collect());
        let retention_s = Some(self.store.get_local_retention_s());
        let header = Header { room_id, result, replay_bytes: 0, end_ms, placement_key, holder_ids, retention_s };
        self.write_queue.insert_room(header);
        self.tracker.set_holders(room_id, holders);
    }

    /// Makes [`Self::insert_room`] continue the retention of another node's record, which is `age_s` old.
    pub fn set_reported_age(&mut self, now_us: u64, room_id: RoomId, age_s: u32) {
        if !self.contains_room(room_id) {
            self.store.set_time(now_us);
            let report_ms = self.store.get_clock_ms();
            let known_end_ms = self.reported_ends.get(&room_id).map_or(i64::MAX, |end| end.end_ms);
            let end_ms = known_end_ms.min(report_ms - i64::from(age_s) * 1000);
            self.reported_ends.insert(room_id, ReportedEnd { end_ms, report_ms });
        }
    }

    /// Limits the optional copies until the next call to `byte_count` bytes. A copy is optional if the record has two
    /// others, its sender does not drain, and this node has not been one of its holders.
    pub fn set_optional_copy_budget(&mut self, byte_count: u64) {
        self.downloads.set_optional_budget(byte_count);
    }

    pub fn needs_entries(&self, room_id: RoomId) -> bool {
        self.write_queue.get_header(room_id).is_some()
    }

    /// Returns whether a write has just failed for lack of space.
    pub fn is_disk_full(&self) -> bool {
        self.store.is_full()
    }

    /// Returns whether the room is archived here, and no other node has acknowledged a copy.
    pub fn is_only_copy(&self, room_id: RoomId) -> bool {
        self.tracker.get_holders(room_id).is_some_and(|holders| {
            holders.iter_member_ids().all(|member_id| holders.get_evidence(member_id) < Some(Evidence::Acknowledged))
        })
    }

    pub fn contains_room(&self, room_id: RoomId) -> bool {
        self.tracker.get_holders(room_id).is_some()
    }

    /// Deletes the room's record. Nothing else does, whatever its retention.
    pub fn expire_room(&mut self, room_id: RoomId) {
        self.store.expire_room(room_id);
        self.tracker.remove_room(room_id);
        self.write_queue.expire_room(room_id);
    }

    /// Gives up a record that is not stored yet, because its entries cannot be read.
    pub fn cancel_write(&mut self, room_id: RoomId) {
        if self.store.get_record(room_id).is_none() {
            self.tracker.remove_room(room_id);
            self.write_queue.remove_room(room_id);
        }
    }

    /// Returns whether the room's record was expired, or another node has reported an age beyond the local retention. It
    /// stays true while [`Host::has_replica`] is.
    pub fn has_expired(&self, room_id: RoomId) -> bool {
        let max_end_ms = self.store.get_clock_ms() - i64::from(self.store.get_local_retention_s()) * 1000;
        !self.contains_room(room_id)
            && (self.store.is_listed_as_expired(room_id)
                || self.reported_ends.get(&room_id).is_some_and(|end| end.end_ms <= max_end_ms))
    }

    /// Returns the rooms whose records are on the disk.
    pub fn iter_stored_rooms(&self) -> impl Iterator<Item = RoomId> {
        self.store.iter_records(None).map(|record| record.header.room_id)
    }

    /// Returns a room whose record has arrived from another node.
    pub fn poll_copied_room(&mut self) -> Option<RoomId> {
        self.copied_room_ids.pop_front()
    }

    /// Returns what [`Self::insert_room`] was given, or the header of a file of release 0.1.0 without its checksum.
    pub fn get_result(&self, room_id: RoomId) -> Option<&[u8]> {
        Some(&find_header(&self.store, &self.write_queue, room_id)?.result)
    }

    /// Returns the rest of the room's retention, as of the latest call that was given the time.
    pub fn get_lifetime_us(&self, room_id: RoomId) -> Option<u64> {
        Some(self.store.get_lifetime_us(find_header(&self.store, &self.write_queue, room_id)?))
    }

    /// Returns the retention that the room's record was first stored with, on whichever node.
    pub fn get_retention_s(&self, room_id: RoomId) -> Option<u32> {
        find_header(&self.store, &self.write_queue, room_id)?.retention_s
    }

    /// Returns the retention that has passed since the room ended, as of the same call.
    pub fn get_age_us(&self, room_id: RoomId) -> Option<u64> {
        let end_ms = find_header(&self.store, &self.write_queue, room_id)?.end_ms;
        Some((self.store.get_clock_ms().saturating_sub(end_ms).max(0) as u64).saturating_mul(1000))
    }

    /// Returns the retention clock, which stands still while the node is stopped.
    pub fn get_clock_ms(&self) -> i64 {
        self.store.get_clock_ms()
    }

    pub fn set_time(&mut self, now_us: u64) {
        self.store.set_time(now_us);
    }

    /// Returns up to 32 KiB of the start of a stored replay. It blocks.
    pub fn read_first_block(&self, file_system: &dyn FileSystem, room_id: RoomId) -> io::Result<Vec<u8>> {
        let record = self.store.get_record(room_id).ok_or(io::ErrorKind::NotFound)?;
        record.read_blocks(file_system, self.store.get_directory(), 0, 1)
    }

    /// Replaces the result of a stored record for this run, and in the copies that it uploads.
    pub fn replace_result(&mut self, room_id: RoomId, result: Vec<u8>) {
        self.store.replace_result(room_id, result.into());
    }

    /// Returns `None` unless [`Self::read_replay`] is expected to succeed.
    pub fn get_replay_size(&self, host: &dyn Host, room_id: RoomId) -> Option<u64> {
        match self.store.get_intact_record(room_id) {
            Some(record) => Some(record.header.replay_bytes),
            None if self.needs_entries(room_id) => Some(open_unstored_replay(host, room_id)?.get_byte_count()),
            None => None,
        }
    }

    /// Returns whether file jobs take so long that [`Self::read_replay`] probably will too.
    pub fn has_hung_disk(&self) -> bool {
        self.store.is_hung()
    }

    /// Returns verified bytes of a replay, from `offset` to the next multiple of 32 KiB or to its end.
    pub fn read_replay(
        &mut self,
        now_us: u64,
        host: &mut dyn Host,
        room_id: RoomId,
        offset: u64,
    ) -> Result<&[u8], ReadError> {
        if !self.contains_room(room_id) {
            return Err(ReadError::UnknownRoom);
        }
        self.reader.read_replay(now_us, host, &self.store, room_id, offset)
    }

    /// Takes no further copies, and has every record verified and acknowledged again by servers that are not draining.
    pub fn begin_drain(&mut self) {
        self.tracker.begin_drain();
        self.next_maintenance_us = 0;
    }

    /// Returns the number of records that two servers that stay, or the only one, have not acknowledged since
    /// [`Self::begin_drain`]. One server suffices for a record that this node has not stored.
    pub fn count_records_to_hand_over(&self, membership: &dyn Membership) -> usize {
        self.count_other_records_to_hand_over(&BTreeSet::new(), membership)
    }

    /// Like [`Self::count_records_to_hand_over`], without the records of `exempt_ids`.
    pub fn count_other_records_to_hand_over(
        &self,
        exempt_ids: &BTreeSet<RoomId>,
        membership: &dyn Membership,
    ) -> usize {
        self.tracker.count_not_handed_over(self.iter_unstored_rooms(), exempt_ids, membership)
    }

    /// Returns the rooms whose write has failed or whose replay is damaged.
    fn iter_unstored_rooms(&self) -> impl Iterator<Item = RoomId> {
        self.iter_unreadable_rooms().chain(self.write_queue.get_unwritable_room_ids().iter().copied())
    }

    /// Returns the unstored rooms that this node cannot upload from their logs either.
    fn iter_unreadable_rooms(&self) -> impl Iterator<Item = RoomId> {
        let room_ids = self.write_queue.get_failed_room_ids().union(self.store.get_damaged_room_ids()).copied();
        room_ids.filter(|room_id| !self.write_queue.get_unwritable_room_ids().contains(room_id))
    }

    /// Returns the number of records for which a deploy must wait before it counts `member_id` as restored: those that
    /// an earlier run of its node held and neither it nor a substitute has acknowledged, and any others that lack a copy.
    /// A record that this node cannot upload does not count, because waiting would not restore it. One that is only in
    /// its log counts until another node has stored it, which then waits for the further copies.
    pub fn count_records_awaiting(&self, member_id: MemberId, membership: &dyn Membership) -> usize {
        let unwritable_ids = self.write_queue.get_unwritable_room_ids().iter().copied();
        self.tracker.count_awaiting(member_id, self.iter_unstored_rooms(), membership)
            + self.tracker.count_awaiting_first_copy(unwritable_ids, membership)
    }

    /// Returns the running members that lack a record which an earlier run of their node held, and which needs a copy.
    pub fn list_unconfirmed_holders(&self, membership: &dyn Membership) -> Vec<MemberId> {
        self.tracker.list_unconfirmed_holders(membership)
    }

    pub fn get_metrics(&self, membership: &dyn Membership) -> ArchiveMetrics {
        let damaged_count = self.store.get_damaged_room_ids().len();
        ArchiveMetrics {
            record_count: self.tracker.get_room_count(),
            unexported_count: self
                .store
                .unexported_ids
                .as_ref()
                .map_or(0, |ids| ids.len() + self.write_queue.get_room_count()),
            under_replicated_count: self.tracker.count_under_replicated(membership) + damaged_count,
            error_total: self.store.get_error_total(),
            uploaded_byte_total: self.uploads.get_stored_byte_total(),
            handover_progress_total: self.uploads.get_stored_byte_total()
                + self.uploads.get_verification_report_total(),
        }
    }

    /// Call [`Self::advance`] afterwards.
    pub fn handle_message(
        &mut self,
        now_us: u64,
        host: &mut dyn Host,
        membership: &dyn Membership,
        sender: &Member,
        message: Message,
    ) {
        self.store.set_time(now_us);
        let context = &mut Context { now_us, local_id: self.local_id, host, membership, store: &mut self.store };
        let transfer_id = message.transfer_id;
        match message.body {
            Body::Chunk { .. }
                if self.tracker.is_draining() || context.store.is_failing() || context.store.is_full() =>
            {
                context.send_message(sender, transfer_id, Body::Refusal);
            }
            Body::Offer(offer) => {
                let clock_ms = context.store.get_clock_ms();
                let min_verified_ms =
                    offer.drain_duration_ms.map_or(i64::MIN, |duration_ms| clock_ms - i64::from(duration_ms));
                let received = ReceivedOffer { sender: *sender, transfer_id, offer, min_verified_ms };
                self.answer_offer(now_us, host, membership, received);
            }
            Body::Chunk { .. } | Body::Piece { .. } => self.downloads.handle_message(context, sender, message),
            _ => self.uploads.handle_message(context, &mut self.tracker, &self.write_queue, sender, message),
        }
    }

    fn answer_offer(&mut self, now_us: u64, host: &mut dyn Host, membership: &dyn Membership, received: ReceivedOffer) {
        let context = &mut Context { now_us, local_id: self.local_id, host, membership, store: &mut self.store };
        let ReceivedOffer { sender, transfer_id, ref offer, min_verified_ms } = received;
        if self.tracker.is_draining() || context.store.is_failing() {
            return context.send_message(&sender, transfer_id, Body::Refusal);
        }
        record_offering_holder(&mut self.tracker, membership, sender.id, offer);
        if received.iter_unverified_records(context.store).next().is_some() {
            self.offer_queue.push_offer(received);
            let verified_chunk_total = Some(self.offer_queue.get_verified_chunk_total());
            return context.send_message(&sender, transfer_id, Body::Wait { verified_chunk_total });
        }
        let stored = offer.select_rooms(|_, room_id| context.store.is_verified(room_id, min_verified_ms));
        let missing = offer.select_rooms(|index, room_id| {
            let is_held = context.store.get_intact_record(room_id).is_some() || self.write_queue.is_scheduled(room_id);
            (offer.stored.contains(index) || offer.logged.contains(index)) && !is_held && !context.store.is_full()
        });
        let is_new = |room_id| self.tracker.get_holders(room_id).is_none();
        let lacks_capacity = (offer.is_fourth_copy && !context.host.has_spare_capacity())
            || self.downloads.exceeds_budget(offer, self.local_id);
        // A full disk refuses the missing records once they are offered without the stored ones.
        if context.store.is_full() && stored.is_empty() || lacks_capacity && offer.iter_rooms(missing).any(is_new) {
            return context.send_message(&sender, transfer_id, Body::Refusal);
        }
        let requested = self.downloads.accept_offer(context, &sender, transfer_id, received.offer, missing);
        let answer =
            requested.map_or(Body::Wait { verified_chunk_total: None }, |requested| Body::Answer { stored, requested });
        context.send_message(&sender, transfer_id, answer);
    }

    fn is_transferring(&self) -> bool {
        self.uploads.is_active() || self.downloads.is_active() || self.offer_queue.is_active()
    }

    /// Returns when [`Self::advance`] must run, unless it does at least every 50 ms and after each file job anyway.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let tick_us = self.is_transferring().then_some(self.advanced_us + TICK_INTERVAL_US);
        [tick_us, self.write_queue.get_next_deadline_us(), self.downloads.get_next_fetch_us()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns whether [`Self::advance`] may have anything to do.
    #[inline]
    pub fn needs_advance(&self, now_us: u64) -> bool {
        now_us >= self.next_maintenance_us
            || self.is_transferring()
            || self.write_queue.is_writing()
            || self.reader.is_loading()
            || self.write_queue.get_next_deadline_us().is_some_and(|deadline_us| now_us >= deadline_us)
    }

    /// Takes the results of file jobs, and runs due timers.
    pub fn advance(&mut self, now_us: u64, host: &mut dyn Host, membership: &dyn Membership) {
        self.advanced_us = now_us;
        self.store.set_time(now_us);
        if now_us >= self.next_maintenance_us {
            self.run_maintenance(now_us, host, membership);
        }
        let local_id = self.local_id;
        while let Some(received) =
            self.offer_queue.poll_offer(&mut Context { now_us, local_id, host, membership, store: &mut self.store })
        {
            self.answer_offer(now_us, host, membership, received);
        }
        let Self { store, write_queue, tracker, .. } = self;
        write_queue.advance(now_us, host, store);
        self.reader.advance(now_us, store);
        let context = &mut Context { now_us, local_id, host, membership, store };
        self.downloads.advance(context, &mut |context, room_id, holder_ids| {
            let record = context.store.get_record(room_id).expect("the record has just been stored");
            let holders = Holders::from_member_ids(record.header.placement_key, holder_ids.iter().copied());
            tracker.set_holders(room_id, holders);
            write_queue.remove_room(room_id);
            self.copied_room_ids.push_back(room_id);
        });
        self.uploads.advance(context, tracker);
        let latest_end_ms = context.store.get_clock_ms() - if tracker.is_draining() { 0 } else { FIRST_OFFER_DELAY_MS };
        self.uploads.start_uploads(context, tracker, write_queue, |context, room_id| {
            find_header(context.store, write_queue, room_id).is_some_and(|header| header.end_ms <= latest_end_ms)
        });
    }

    fn run_maintenance(&mut self, now_us: u64, host: &mut dyn Host, membership: &dyn Membership) {
        self.next_maintenance_us = (now_us + 1).next_multiple_of(MAINTENANCE_INTERVAL_US);
        self.write_queue.retry_failed_rooms(now_us);
        self.store.retain_expired_rooms(|room_id| host.has_replica(room_id));
        let oldest_report_ms = self.store.get_clock_ms() - REPORT_LIFETIME_MS;
        self.reported_ends.retain(|room_id, end| end.report_ms > oldest_report_ms || host.has_replica(*room_id));
        self.store.advance(host.get_file_queue());
        self.scrubber.advance(now_us, host.get_file_queue(), &mut self.store);
        self.compactor.advance(host.get_file_queue(), &mut self.store);
        for record in self.store.get_unindexed_room_ids().iter().filter_map(|room_id| self.store.get_record(*room_id)) {
            if self.write_queue.get_header(record.header.room_id).is_none() {
                self.write_queue.insert_room(record.header.clone());
            }
        }
        // The offers that follow tell the other holders that this node needs a copy.
        while let Some(room_id) = self.store.poll_damaged_room() {
            self.tracker.discard_acknowledgements(room_id);
        }
        self.tracker.update_targets(now_us, membership);
        self.uploads.request_search();
    }
}

fn find_header<'a>(store: &'a Store, write_queue: &'a WriteQueue, room_id: RoomId) -> Option<&'a Header> {
    store.get_record(room_id).map(|record| &record.header).or_else(|| write_queue.get_header(room_id))
}

/// An offer shows which records its sender holds, and of which it needs a copy. A listed holder's copy counts only
/// once that holder has verified it.
fn record_offering_holder(tracker: &mut Tracker, membership: &dyn Membership, sender_id: MemberId, offer: &Offer) {
    if membership.find_member(sender_id.node_id).is_none_or(|member| member.id != sender_id) {
        return;
    }
    for (index, &room_id) in offer.room_ids.iter().enumerate() {
        let known = tracker.get_holders(room_id).and_then(|holders| holders.get_evidence(sender_id));
        if offer.logged.contains(index) {
            tracker.set_evidence(room_id, sender_id, Evidence::Expected, membership);
        } else if !offer.stored.contains(index) {
            tracker.set_copy_needed(room_id, sender_id, membership);
        } else if known.is_none() || offer.is_verified && known < Some(Evidence::Expected) {
            tracker.set_evidence(room_id, sender_id, Evidence::Expected, membership);
        }
    }
}

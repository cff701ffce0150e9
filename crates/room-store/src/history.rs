//! The history files of a node's rooms: the entries that have left memory. See docs/internals/history.md.

mod cache;
mod files;
mod flush;
mod host;
mod message;
mod removed_tail;
mod repair;
mod retired;
mod scrub;
mod upload;

use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};

use framelog_file_queue::{ChunkStream, Cost, Priority};
use framelog_fs::{FileSystem, ignore_not_found};
use framelog_protocol::{DecodeError, Member, MemberId, NodeId, Reader, RoomId};
use framelog_replication::{Log, PrefixStatus, Replica};

use self::cache::Cache;
use self::files::{FileId, HistoryFiles};
use self::flush::Flusher;
pub use self::host::{HistoryHost, PrefixUpdate, StepOutcome};
use self::message::HistoryMessage;
use self::removed_tail::RemovedTail;
use self::repair::PrefixRepair;
use self::retired::RetiredFiles;
use self::scrub::{ScrubReplies, Scrubber};
use self::upload::Uploads;

/// The size of the runs that are verified, sent to a peer or copied to a replay.
const BULK_RUN_BYTES: usize = 128 << 10;
/// The largest run that a distant peer may request. A receipt can list the fragments of twice as much.
const MAX_FETCHED_RUN_BYTES: usize = 2 << 20;

#[derive(Clone, Debug)]
pub struct HistoryConfig {
    /// Holds this node's history files and nothing else. It is created on demand.
    pub directory: PathBuf,
    /// A log with this many bytes in memory flushes all but half as many.
    pub flush_threshold_bytes: usize,
}

impl HistoryConfig {
    /// An ordinary match, of about 75 KB, never reaches it.
    pub const DEFAULT_FLUSH_THRESHOLD_BYTES: usize = 256 << 10;

    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), flush_threshold_bytes: Self::DEFAULT_FLUSH_THRESHOLD_BYTES }
    }
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryCounters {
    pub flushed_byte_total: u64,
    /// Read back for clients and followers.
    pub loaded_byte_total: u64,
    /// Received from other members.
    pub fetched_byte_total: u64,
    /// Sent to other members.
    pub uploaded_byte_total: u64,
    /// Failed writes, and failed reads of verified entries.
    pub error_total: u64,
}

/// What the parts of a [`HistoryStore`] share during one call.
struct Environment<'a> {
    now_us: u64,
    config: &'a HistoryConfig,
    counters: &'a mut HistoryCounters,
    host: &'a mut dyn HistoryHost,
}

impl<'a> Environment<'a> {
    #[inline]
    fn new(config: &'a HistoryConfig, counters: &'a mut HistoryCounters, host: &'a mut impl HistoryHost) -> Self {
        Self { now_us: host.get_now_us(), config, counters, host }
    }

    /// Returns `id`, or an id for new files of the room.
    fn choose_file_id(&mut self, room_id: RoomId, id: Option<FileId>) -> FileId {
        id.unwrap_or_else(|| FileId { room_id, generation: self.host.get_random() })
    }

    fn find_replica(&self, room_id: RoomId) -> Option<&Replica> {
        Some(self.host.find_room(room_id)?.get_replica())
    }

    /// Returns the log whose prefix is in the files `id`, unless it has been discarded.
    fn find_log(&self, id: FileId) -> Option<&Log> {
        Some(self.find_replica(id.room_id)?.get_log()).filter(|log| FileId::from_log(id.room_id, log) == Some(id))
    }

    fn get_files(&self, id: FileId) -> HistoryFiles {
        HistoryFiles::new(&self.config.directory, id)
    }

    /// A power loss may bring back a replica whose files are deleted. It then fetches its prefix like a new one.
    fn delete_files(&mut self, id: FileId) {
        let files = self.get_files(id);
        self.host.get_file_queue().submit(Priority::Background, Cost::default(), move |file_system| {
            if let Err(error) = files.delete(file_system) {
                tracing::warn!(room = %id.room_id, %error, "cannot delete a history file until the next start");
            }
        });
    }

    /// Has the whole prefix in the files `id` verified again, and its damaged parts fetched.
    fn report_damage(&mut self, id: FileId, error: &io::Error) {
        if self.find_log(id).is_some() {
            tracing::warn!(room = %id.room_id, %error, "a history file is damaged; peers restore it");
            self.counters.error_total += 1;
            self.host.update_prefix(id.room_id, PrefixUpdate::Damaged);
        }
    }
}

/// A failed read of an entry stream.
type StreamError = (FileId, io::ErrorKind);

pub struct HistoryStore {
    config: HistoryConfig,
    counters: HistoryCounters,
    flusher: Flusher,
    cache: Cache,
    repair: PrefixRepair,
    uploads: Uploads,
    retired: RetiredFiles,
    scrubber: Scrubber,
    scrub_replies: ScrubReplies,
    stream_errors: (Sender<StreamError>, Receiver<StreamError>),
}

impl HistoryStore {
    pub fn new(config: HistoryConfig) -> Self {
        Self {
            config,
            counters: HistoryCounters::default(),
            flusher: Flusher::default(),
            cache: Cache::default(),
            repair: PrefixRepair::default(),
            uploads: Uploads::default(),
            retired: RetiredFiles::default(),
            scrubber: Scrubber::default(),
            scrub_replies: ScrubReplies::default(),
            stream_errors: mpsc::channel(),
        }
    }

    /// Starts the flush, repair or scrub that the room needs. Call it once a second, and when the room's status changes.
    pub fn inspect_room(&mut self, room_id: RoomId, host: &mut impl HistoryHost) {
        let environment = &mut Environment::new(&self.config, &mut self.counters, host);
        self.flusher.inspect_room(room_id, environment);
        self.repair.inspect_room(room_id, environment);
        self.scrubber.inspect_room(room_id, environment);
    }

    /// May move the entries of an ended room to its files. Call it once a second while the room is archived and owes
    /// no client any entries.
    pub fn inspect_idle_room(&mut self, room_id: RoomId, host: &mut impl HistoryHost) {
        self.flusher.inspect_idle_room(room_id, &mut Environment::new(&self.config, &mut self.counters, host));
    }

    /// Retires the files that no replica uses. Call it once a second.
    pub fn collect_garbage(&mut self, host: &mut impl HistoryHost) {
        let environment = &mut Environment::new(&self.config, &mut self.counters, host);
        self.stream_errors.1.try_iter().for_each(|(id, kind)| environment.report_damage(id, &kind.into()));
        self.repair.remove_expired_offers(environment.now_us);
        self.scrubber.remove_discarded_files(environment);
        self.flusher.retire_unused_files(&mut self.retired, environment);
    }

    /// Keeps the entries of a replica that is about to be retired although its room may go on.
    pub fn retain_entries(&mut self, room_id: RoomId, host: &mut impl HistoryHost) {
        let log = host.find_room(room_id).map(|room| room.get_replica().get_log());
        if let Some(log) = log.filter(|log| self.may_contain_checkpoint(log)).cloned() {
            self.retain_log(room_id, log, host);
        }
    }

    /// Keeps the entries of `log`, which a tombstone replaces.
    pub fn retain_log(&mut self, room_id: RoomId, log: Log, host: &mut impl HistoryHost) {
        if self.may_contain_checkpoint(&log) {
            let environment = &mut Environment::new(&self.config, &mut self.counters, host);
            let id = environment.choose_file_id(room_id, FileId::from_log(room_id, &log));
            self.retired.insert_tail(RemovedTail::new(id, log, environment));
        }
    }

    /// Returns false if `log` is so small that every replica has all its entries in its own tail.
    fn may_contain_checkpoint(&self, log: &Log) -> bool {
        log.get_byte_count() >= self.config.flush_threshold_bytes / 2
    }

    /// Returns whether the WAL must keep the records from before the room's tombstone, until its tail is written.
    pub fn needs_wal_records(&self, room_id: RoomId) -> bool {
        self.retired.iter_tails(room_id).next().is_some()
    }

    /// Deletes the files of the rooms for which `is_obsolete` holds, for a node that will not run. It blocks.
    pub fn delete_files_offline(
        &self,
        file_system: &dyn FileSystem,
        is_obsolete: impl Fn(RoomId) -> bool,
    ) -> io::Result<()> {
        let names = ignore_not_found(file_system.list_directory(&self.config.directory))?.unwrap_or_default();
        let mut ids = names.iter().filter_map(|name| FileId::from_file_name(name)).filter(|id| is_obsolete(id.room_id));
        ids.try_for_each(|id| HistoryFiles::new(&self.config.directory, id).delete(file_system))
    }

    /// Offers or deletes the retired files. `find_member` returns the running boot of a node, if one is known.
    pub fn advance_retired_files(
        &mut self,
        find_member: impl Fn(NodeId) -> Option<Member>,
        host: &mut impl HistoryHost,
    ) {
        self.retired.advance(find_member, &mut Environment::new(&self.config, &mut self.counters, host));
    }

    /// Returns the number of rooms whose prefix is on fewer than two voters, and may be in this node's retired files.
    pub fn count_dependent_rooms(&self) -> usize {
        self.retired.count_dependent_rooms()
    }

    /// Iterates over the rooms with retired files, each with whether [`Self::count_dependent_rooms`] counts it.
    pub fn iter_retired_rooms(&self) -> impl Iterator<Item = (RoomId, bool)> {
        self.retired.iter_rooms()
    }

    /// Iterates over the other voters that may have history files, and have not read those back for this node's drain.
    pub fn iter_unscrubbed_voters<'a>(
        &'a self,
        room_id: RoomId,
        replica: &'a Replica,
        local_id: MemberId,
    ) -> impl Iterator<Item = &'a Member> {
        let may_have_files = self.may_contain_checkpoint(replica.get_log());
        replica.get_members().filter(move |voter| {
            may_have_files && voter.id != local_id && !self.scrub_replies.is_confirmed(room_id, voter.id)
        })
    }

    /// Asks each of [`Self::iter_unscrubbed_voters`] to read its files back. Repeat it until none is left.
    pub fn request_scrubs(&self, room_id: RoomId, host: &mut impl HistoryHost) {
        let Some(replica) = host.find_room(room_id).map(|room| room.get_replica()) else { return };
        for voter in Vec::from_iter(self.iter_unscrubbed_voters(room_id, replica, host.get_local_id()).copied()) {
            HistoryMessage::ScrubRequest.send(room_id, &voter, host);
        }
    }

    /// Returns a number that grows while this node uploads prefixes, or other voters read theirs back for its drain.
    pub fn get_handover_progress_total(&self) -> u64 {
        self.counters.uploaded_byte_total + self.scrub_replies.progress_total
    }

    pub fn get_counters(&self) -> HistoryCounters {
        self.counters
    }

    pub fn keep_unknown_files(&mut self) {
        self.retired.keeps_unknown_rooms = true;
    }

    pub fn release_unknown_files(&mut self) {
        self.retired.keeps_unknown_rooms = false;
    }

    pub fn handle_message(
        &mut self,
        room_id: RoomId,
        sender: &Member,
        bytes: &[u8],
        host: &mut impl HistoryHost,
    ) -> Result<(), DecodeError> {
        let environment = &mut Environment::new(&self.config, &mut self.counters, host);
        match HistoryMessage::decode(&mut Reader::new(bytes))? {
            HistoryMessage::Request(request) => {
                self.uploads.handle_request(room_id, sender, request, &self.retired, environment);
            }
            HistoryMessage::Offer => {
                self.repair.add_offer(room_id, sender, environment);
                retired::reply_to_offer(room_id, sender, environment);
            }
            HistoryMessage::OfferReply { has_prefix } => {
                self.retired.handle_reply(environment.now_us, room_id, sender.id.node_id, has_prefix);
            }
            HistoryMessage::ScrubRequest => self.scrubber.handle_request(room_id, sender, environment),
            HistoryMessage::ScrubReply { unread_count } => {
                self.scrub_replies.handle_reply(room_id, sender.id, unread_count)
            }
            HistoryMessage::Response { end, fragment } => {
                self.repair.handle_response(room_id, sender, end, fragment, environment);
            }
        }
        Ok(())
    }

    /// Takes in finished file jobs and `entry_requests`, and sends what is due. A request is the index of a flushed entry
    /// that a room needs.
    #[inline]
    pub fn advance(&mut self, entry_requests: &mut Vec<(RoomId, u32)>, host: &mut impl HistoryHost) {
        let environment = &mut Environment::new(&self.config, &mut self.counters, host);
        self.flusher.advance(environment);
        self.cache.advance(entry_requests, environment);
        self.repair.advance(environment);
        self.uploads.advance(environment);
        self.scrubber.advance(environment);
    }

    #[inline]
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        self.repair.get_next_deadline_us().into_iter().chain(self.uploads.get_next_deadline_us()).min()
    }

    /// Returns the first `length` entries of `log`, which reach its tail, or `None` while its prefix is incomplete.
    pub fn open_entry_stream(&self, room_id: RoomId, log: &Log, length: u32) -> Option<ChunkStream> {
        let tail_start = log.get_tail_start();
        if log.get_prefix_status() != PrefixStatus::Complete {
            return None;
        }
        let tail = log.get_span(tail_start, length, usize::MAX).1.to_vec();
        let Some(id) = FileId::from_log(room_id, log) else { return Some(ChunkStream::from_bytes(tail)) };
        let byte_count = log.get_byte_count() - log.get_tail_byte_count() + tail.len();
        let (files, errors) = (HistoryFiles::new(&self.config.directory, id), self.stream_errors.0.clone());
        let (mut start, mut tail) = (0, Some(tail));
        Some(ChunkStream::new(byte_count as u64, move |file_system| {
            if start == tail_start {
                return Ok(tail.take());
            }
            let run = files.read_first_blocks(file_system, start..tail_start, 2 * BULK_RUN_BYTES);
            let run = run.inspect_err(|error| _ = errors.send((id, error.kind())))?;
            start = run.get_end();
            Ok(Some(run.into_stream()))
        }))
    }
}

//! The entries of one room, stored as the byte stream that clients receive: `varint(size) ++ payload`, back to back.
//!
//! Only the tail is in memory; see `prefix` for the rest. Its index has two levels: a ring covers the last 32 entries,
//! which is where live traffic reads, and the blocks of an [`EntryRun`] cover the others.

mod prefix;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use framelog_protocol::{
    BootId, CacheAligned, INITIAL_CHAIN_HASH, NodeId, Reader, Writer, extend_chain_hash, prefetch, prefetch_prefix,
    round_up_paged_capacity,
};

use self::prefix::Prefix;
pub use self::prefix::PrefixStatus;
use crate::ballot::Position;
use crate::configuration::{CommittedNodes, Configuration};
use crate::segment::{Control, Segment};
use crate::{Ballot, Boundary, EntryRun, MAX_LOG_BYTES, MAX_PAYLOAD_BYTES};

const RECENT_COUNT: u32 = 32;

/// The entry bytes that fit a message: the largest payload with its prefix.
const MAX_SEGMENT_BYTES: usize = MAX_PAYLOAD_BYTES + 2;
/// The entry bytes that fit a message beside the largest joint configuration.
const MAX_CONTROL_SEGMENT_BYTES: usize = 400;

/// What [`Log::merge`] did.
pub(crate) struct Merge {
    /// The index of the first appended entry, or the segment's end if the log had all of them.
    pub first_new_index: u32,
    /// Whether entries from `first_new_index` on conflicted with the segment and were removed.
    pub is_truncated: bool,
}

/// The entries of one replica. Those beyond its commit length may still be replaced.
#[derive(Clone, Debug)]
#[repr(C)]
pub struct Log {
    tail: EntryRun,
    /// The index and ballot of the last element of `controls`, kept here to spare the hot path a cache line.
    last_control_index: u32,
    last_ballot: Ballot,
    /// The boundary at each recent length of the tail, indexed by that length modulo `RECENT_COUNT`.
    recent: Box<CacheAligned<[Boundary; RECENT_COUNT as usize]>>,
    prefix: Option<Box<Prefix>>,
    /// The control entries of the prefix and the tail with their indices, in order.
    controls: Vec<(u32, Arc<Control>)>,
}

impl Default for Log {
    fn default() -> Self {
        Self {
            tail: EntryRun::new(0, Boundary::INITIAL),
            last_control_index: 0,
            last_ballot: Ballot::default(),
            prefix: None,
            controls: Vec::new(),
            recent: Box::new(CacheAligned([Boundary::INITIAL; _])),
        }
    }
}

impl Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.tail, &self.prefix, &self.controls).hash(hasher);
    }
}

impl Log {
    /// Returns the number of entries.
    #[inline]
    pub fn get_length(&self) -> u32 {
        self.tail.get_end()
    }

    /// Returns the size of all entries with their length prefixes, in memory or not.
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.tail.get_start_offset() + self.tail.bytes.len()
    }

    /// Starts to load the newest entries into the cache.
    #[inline]
    pub(crate) fn prefetch_tail(&self) {
        // The range includes the bytes that the next entry is written to.
        prefetch_prefix(&self.tail.bytes[self.tail.bytes.len().saturating_sub(32)..], 48);
        for length in [self.get_length().wrapping_sub(3), self.get_length() + 1] {
            prefetch(&self.recent.0[(length % RECENT_COUNT) as usize]);
        }
    }

    /// Returns the chain hash of the first `length` entries, or `None` if the log is shorter or that part of it is not
    /// [loaded](Self::is_loaded).
    #[inline]
    pub fn get_hash(&self, length: u32) -> Option<u64> {
        if length < self.get_tail_start() {
            let hash = self.find_cached_run(length).map(|run| run.compute_boundary(length).hash);
            return hash.or((length == 0).then_some(INITIAL_CHAIN_HASH));
        }
        (length <= self.get_length()).then(|| self.get_tail_boundary(length).hash)
    }

    /// Returns the longest run of whole entries from `start`, up to `end`, that fits `max_bytes`: its end and its
    /// length-prefixed payloads. `end` is clamped to the log's length, and `start` to `end`. Before the tail, the run
    /// ends with the cached one, and is empty unless `start` is [loaded](Self::is_loaded).
    #[inline(always)]
    pub fn get_span(&self, start: u32, end: u32, max_bytes: usize) -> (u32, &[u8]) {
        if (self.get_tail_start()..=end).contains(&start)
            && end <= self.get_length()
            && self.get_length() - start < RECENT_COUNT
        {
            let get_offset = |length: u32| self.recent.0[(length % RECENT_COUNT) as usize].offset as usize;
            let bytes = self.tail.get_bytes(get_offset(start), get_offset(end));
            if bytes.len() <= max_bytes {
                return (end, bytes);
            }
        }
        self.find_span(start, end, max_bytes)
    }

    #[inline(never)]
    fn find_span(&self, start: u32, end: u32, max_bytes: usize) -> (u32, &[u8]) {
        let mut end = end.min(self.get_length());
        let start = start.min(end);
        let bytes = if start < self.get_tail_start() {
            let Some(run) = self.find_cached_run(start) else { return (start, &[]) };
            end = end.min(run.get_end());
            run.get_bytes(run.compute_offset(start), run.compute_offset(end))
        } else {
            self.tail.get_bytes(self.get_tail_offset(start), self.get_tail_offset(end))
        };
        if bytes.len() <= max_bytes {
            return (end, bytes);
        }
        let mut reader = Reader::new(&bytes[..max_bytes]);
        let (mut span_end, mut byte_count) = (start, 0);
        while reader.read_prefixed().is_ok() {
            span_end += 1;
            byte_count = max_bytes - reader.get_remaining().len();
        }
        (span_end, &bytes[..byte_count])
    }

    /// Iterates over the payloads of the entries `start..end`, clamped as in [`Self::get_span`]. Replication's own
    /// entries start with [`INTERNAL_ENTRY_TAG`](framelog_protocol::INTERNAL_ENTRY_TAG).
    #[inline]
    pub fn get_payloads(&self, start: u32, end: u32) -> impl Iterator<Item = &[u8]> {
        iterate_payloads(self.get_span(start, end, usize::MAX).1)
    }

    /// Returns the ballot of the last of the first `length` entries.
    #[inline]
    pub fn get_ballot(&self, length: u32) -> Ballot {
        if length > self.last_control_index {
            return self.last_ballot;
        }
        self.get_controls(length).next().map_or_else(Ballot::default, |(_, control)| control.ballot)
    }

    /// Returns the size of the first `length` entries. `length` is in the tail.
    #[inline]
    pub(crate) fn get_tail_offset(&self, length: u32) -> usize {
        if self.get_length() - length < RECENT_COUNT {
            return self.recent.0[(length % RECENT_COUNT) as usize].offset as usize;
        }
        self.tail.compute_offset(length)
    }

    #[inline]
    fn get_tail_boundary(&self, length: u32) -> Boundary {
        if self.get_length() - length < RECENT_COUNT {
            return self.recent.0[(length % RECENT_COUNT) as usize];
        }
        self.tail.compute_boundary(length)
    }

    #[inline]
    pub(crate) fn get_position(&self, length: u32) -> Position {
        Position { ballot: self.get_ballot(length), length }
    }

    #[inline]
    pub(crate) fn contains(&self, position: Position) -> bool {
        position.length <= self.get_length() && self.get_ballot(position.length) == position.ballot
    }

    #[inline]
    pub(crate) fn get_last_position(&self) -> Position {
        Position { ballot: self.last_ballot, length: self.get_length() }
    }

    #[inline]
    pub(crate) fn get_last_control_index(&self) -> u32 {
        self.last_control_index
    }

    /// Iterates over the control entries among the first `length` entries, newest first, each with its position.
    pub(crate) fn get_controls(&self, length: u32) -> impl Iterator<Item = (Position, &Control)> {
        let controls = self.controls.iter().rev().filter(move |(index, _)| *index < length);
        controls.map(|(index, control)| (Position { ballot: control.ballot, length: index + 1 }, &**control))
    }

    /// Iterates over the configurations among the first `length` entries, newest first.
    pub(crate) fn get_configurations(&self, length: u32) -> impl Iterator<Item = (Position, &Configuration)> {
        self.get_controls(length).filter_map(|(position, control)| Some((position, control.configuration.as_deref()?)))
    }

    /// Returns the newest configuration, which is in force whether or not it is committed.
    pub(crate) fn get_configuration(&self) -> Option<&Configuration> {
        self.get_configurations(self.get_length()).next().map(|(_, configuration)| configuration)
    }

    /// Iterates over the admission times that the log records for `node_id`, each with the boot whose clock it is from.
    pub(crate) fn get_admission_times(&self, node_id: NodeId) -> impl Iterator<Item = (BootId, u64)> {
        let times = self.controls.iter().flat_map(|(_, control)| control.get_admission_times());
        times.filter(move |(id, time)| id.node_id == node_id && *time > 0).map(|(id, time)| (id.boot_id, time))
    }

    /// Returns the nodes of the configuration in force after the first `commit_length` entries.
    pub(crate) fn get_committed_nodes(&self, commit_length: u32) -> Option<CommittedNodes> {
        let (_, configuration) = self.get_configurations(commit_length).next()?;
        let node_ids = configuration.get_members().map(|member| member.id.node_id).collect();
        Some(CommittedNodes { position: self.get_position(commit_length), node_ids })
    }

    /// Returns an upper bound on the length of the prefix that this log shares with one that contains `position`.
    #[inline]
    pub(crate) fn get_match_bound(&self, position: Position) -> u32 {
        let mut length = self.get_length();
        if self.last_ballot > position.ballot {
            let newer = self.controls.iter().find(|(_, control)| control.ballot > position.ballot);
            length = newer.map_or(length, |(index, _)| *index);
        }
        length.min(position.length)
    }

    /// Returns the entries from `start`, which is loaded, that fit one message or record.
    #[inline(always)]
    pub(crate) fn get_segment(&self, start: u32, commit_length: u32) -> Segment<'_> {
        if start > self.last_control_index && start >= self.get_tail_start() {
            let (end, bytes) =
                (self.get_length(), self.tail.get_bytes(self.get_tail_offset(start), self.get_byte_count()));
            if bytes.len() <= MAX_SEGMENT_BYTES {
                return Segment { start, end, commit_length: commit_length.min(end), control: None, bytes };
            }
        }
        self.find_segment(start, commit_length)
    }

    #[cold]
    fn find_segment(&self, start: u32, commit_length: u32) -> Segment<'_> {
        let (mut control, mut max_bytes) = (None, MAX_SEGMENT_BYTES);
        let mut controls = self.controls.iter().skip_while(|(index, _)| *index < start).peekable();
        if let Some((_, first)) = controls.next_if(|(index, _)| *index == start) {
            control = Some(Arc::clone(first));
            max_bytes = MAX_CONTROL_SEGMENT_BYTES.max(self.get_span(start, start + 1, usize::MAX).1.len());
        }
        let end = controls.next().map_or(self.get_length(), |(index, _)| *index);
        let (end, bytes) = self.get_span(start, end, max_bytes);
        Segment { start, end, commit_length: commit_length.min(end), control, bytes }
    }

    #[inline]
    pub(crate) fn has_capacity(&self, byte_count: usize) -> bool {
        self.get_byte_count() + byte_count <= MAX_LOG_BYTES
    }

    #[inline]
    pub(crate) fn push(&mut self, payload: &[u8]) {
        self.reserve_bytes(payload.len() + 2);
        self.tail.bytes.write_prefixed(payload);
        self.index_entry(payload, self.tail.bytes.len());
    }

    pub(crate) fn push_control(&mut self, control: Arc<Control>, payload: &[u8]) {
        self.index_control(control);
        self.push(payload);
    }

    #[inline]
    fn reserve_bytes(&mut self, byte_count: usize) {
        // Doubling would leave a third of all log memory unused on average.
        let used_bytes = self.tail.bytes.len();
        if self.tail.bytes.capacity() - used_bytes < byte_count {
            let capacity = round_up_paged_capacity(used_bytes + used_bytes / 4 + byte_count);
            self.tail.bytes.reserve_exact(capacity - used_bytes);
        }
    }

    /// Counts the next entry, which has `payload` and ends after `byte_count` bytes of the tail.
    #[inline(always)]
    fn index_entry(&mut self, payload: &[u8], byte_count: usize) {
        let hash = extend_chain_hash(self.recent.0[(self.get_length() % RECENT_COUNT) as usize].hash, payload);
        let boundary = self.tail.index_entry(hash, byte_count);
        self.recent.0[(self.get_length() % RECENT_COUNT) as usize] = boundary;
    }

    /// Notes that the next entry is a control entry.
    fn index_control(&mut self, control: Arc<Control>) {
        (self.last_control_index, self.last_ballot) = (self.get_length(), control.ballot);
        self.controls.push((self.get_length(), control));
    }

    fn truncate(&mut self, length: u32) {
        self.tail.truncate(length);
        self.controls.retain(|(index, _)| *index < length);
        (self.last_control_index, self.last_ballot) =
            self.controls.last().map(|(index, control)| (*index, control.ballot)).unwrap_or_default();
        for recent_length in length.saturating_sub(RECENT_COUNT - 1).max(self.get_tail_start())..=length {
            self.recent.0[(recent_length % RECENT_COUNT) as usize] = self.tail.compute_boundary(recent_length);
        }
    }

    /// Returns the index of the first entry of `segment`, which has `ballot`, that this log lacks, or the segment's end.
    #[inline]
    fn find_first_new_index(&self, segment: &Segment, ballot: Ballot) -> u32 {
        // Entries with equal indices and ballots are equal.
        if segment.start < self.get_length() && self.get_ballot(segment.start + 1) == ballot {
            return self.get_match_bound(Position { ballot, length: segment.end });
        }
        segment.start
    }

    /// Makes the log contain `segment`, whose writer's log agrees with this one up to `segment.start`.
    ///
    /// Returns `None`, changing nothing, if the segment leaves a gap, lowers the ballot, does not fit, or conflicts
    /// with the prefix or one of the first `protected_length` entries.
    #[inline]
    pub(crate) fn merge(&mut self, segment: &Segment, protected_length: u32) -> Option<Merge> {
        let previous_ballot = self.get_ballot(segment.start);
        let ballot = segment.control.as_ref().map_or(previous_ballot, |control| control.ballot);
        if segment.start > self.get_length() || ballot < previous_ballot || !self.has_capacity(segment.bytes.len()) {
            return None;
        }
        let first_new_index = self.find_first_new_index(segment, ballot);
        if first_new_index == segment.end {
            return Some(Merge { first_new_index, is_truncated: false });
        }
        let is_truncated = first_new_index < self.get_length();
        if is_truncated {
            if first_new_index < protected_length.max(self.get_tail_start()) {
                return None;
            }
            self.truncate(first_new_index);
        }
        if let Some(control) = segment.control.as_ref().filter(|_| first_new_index == segment.start) {
            self.index_control(control.clone());
        }
        let mut reader = Reader::new(segment.bytes);
        for _ in segment.start..first_new_index {
            reader.read_prefixed().expect("a segment holds whole entries");
        }
        // One copy for all entries: a copy of each mispredicts on its size.
        self.reserve_bytes(reader.get_remaining().len());
        self.tail.bytes.extend_from_slice(reader.get_remaining());
        while !reader.is_empty() {
            let payload = reader.read_prefixed().expect("a segment holds whole entries");
            self.index_entry(payload, self.tail.bytes.len() - reader.get_remaining().len());
        }
        Some(Merge { first_new_index, is_truncated })
    }
}

#[inline]
fn iterate_payloads(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut reader = Reader::new(bytes);
    std::iter::from_fn(move || reader.read_prefixed().ok())
}

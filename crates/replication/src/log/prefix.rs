//! The part of a log that has left memory. A checkpoint stands in for it, and the replica's owner stores its entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use framelog_protocol::{CacheAligned, DecodeError, INITIAL_CHAIN_HASH, Reader, Writer};

use super::{Log, RECENT_COUNT};
use crate::segment::Control;
use crate::{BLOCK_ENTRY_COUNT, EntryRun};

/// Whether this node stores the entries before the checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PrefixStatus {
    Complete,
    /// They are probably stored, but not yet verified.
    Verifying,
    /// Some must come from other members.
    Fetching,
    /// Every other member has answered that it lacks some of them too.
    Unavailable,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Prefix {
    /// The room layer's state after the prefix.
    state: Arc<[u8]>,
    generation: u64,
    status: PrefixStatus,
    /// See [`Log::get_verified_start`].
    verified_start: (u32, u64),
    /// The runs that have been read back, by their start.
    cached_runs: BTreeMap<u32, EntryRun>,
}

impl Log {
    /// Returns the index of the first entry of the tail: the length of the checkpoint, or 0 if there is none.
    #[inline]
    pub fn get_tail_start(&self) -> u32 {
        self.tail.get_start()
    }

    /// Returns the size of the entries from [`Self::get_tail_start`] on.
    pub fn get_tail_byte_count(&self) -> usize {
        self.tail.bytes.len()
    }

    /// Returns the room layer's state after the entries before [`Self::get_tail_start`].
    pub fn get_checkpoint_state(&self) -> Option<&Arc<[u8]>> {
        self.prefix.as_ref().map(|prefix| &prefix.state)
    }

    /// Returns the number under which this node stores the prefix. It changes when a checkpoint does not extend the
    /// one before, so that no entry of a discarded history is ever read.
    pub fn get_prefix_generation(&self) -> Option<u64> {
        self.prefix.as_ref().map(|prefix| prefix.generation)
    }

    #[inline]
    pub fn get_prefix_status(&self) -> PrefixStatus {
        self.prefix.as_ref().map_or(PrefixStatus::Complete, |prefix| prefix.status)
    }

    /// Returns the length from which the stored entries are known to lead to the checkpoint, and the chain hash there.
    pub fn get_verified_start(&self) -> (u32, u64) {
        self.prefix.as_ref().map_or((0, INITIAL_CHAIN_HASH), |prefix| prefix.verified_start)
    }

    /// Returns whether this node is still verifying or fetching the prefix.
    #[inline]
    pub fn is_prefix_pending(&self) -> bool {
        matches!(self.get_prefix_status(), PrefixStatus::Verifying | PrefixStatus::Fetching)
    }

    /// Returns false if entry `index`, and the hash before it, need [`Host::request_entries`](crate::Host).
    #[inline]
    pub fn is_loaded(&self, index: u32) -> bool {
        index >= self.get_tail_start() || self.find_cached_run(index).is_some_and(|run| index < run.get_end())
    }

    /// Copies about `max_bytes` of the tail's blocks before `end`, or returns `None` if no block of it ends there.
    pub fn copy_tail_blocks(&self, end: u32, max_bytes: usize) -> Option<EntryRun> {
        (end.is_multiple_of(BLOCK_ENTRY_COUNT) && self.get_tail_start() < end && end <= self.get_length())
            .then(|| self.tail.copy_blocks_before(end, max_bytes))
    }

    /// Returns the last block boundary, up to `max_length`, that leaves the recent entries and `retained_bytes`.
    pub(crate) fn find_flush_length(&self, max_length: u32, retained_bytes: usize) -> u32 {
        let max_offset = self.get_byte_count().saturating_sub(retained_bytes);
        let block_count =
            self.tail.get_boundaries()[1..].partition_point(|boundary| boundary.offset as usize <= max_offset);
        let max_length = max_length.min(self.get_length().saturating_sub(RECENT_COUNT));
        (self.get_tail_start() + block_count as u32 * BLOCK_ENTRY_COUNT)
            .min(max_length - max_length % BLOCK_ENTRY_COUNT)
    }

    /// Returns the cached run whose `start..=end` contains `length`.
    #[cold]
    pub(super) fn find_cached_run(&self, length: u32) -> Option<&EntryRun> {
        let (_, run) = self.prefix.as_ref()?.cached_runs.range(..=length).next_back()?;
        (length <= run.get_end()).then_some(run)
    }

    pub(crate) fn cache_run(&mut self, run: EntryRun) {
        assert!(run.get_end() <= self.get_tail_start(), "a cached run ends at {}, in the tail", run.get_end());
        self.prefix.as_mut().map(|prefix| prefix.cached_runs.insert(run.get_start(), run));
    }

    pub(crate) fn evict_run(&mut self, start: u32) {
        self.prefix.as_mut().map(|prefix| prefix.cached_runs.remove(&start));
    }

    pub(crate) fn confirm_stored_run(&mut self, run: &EntryRun) {
        let is_next = |prefix: &&mut Box<Prefix>| prefix.verified_start == (run.get_end(), run.get_end_hash());
        if let Some(prefix) = self.prefix.as_mut().filter(is_next) {
            prefix.verified_start = (run.get_start(), run.get_boundaries()[0].hash);
            prefix.status = match prefix.status {
                _ if run.get_start() == 0 => PrefixStatus::Complete,
                PrefixStatus::Unavailable => PrefixStatus::Fetching,
                status => status,
            };
        }
    }

    pub(crate) fn report_missing_run(&mut self, is_refused_by_all: bool) {
        let is_pending = self.is_prefix_pending();
        if let Some(prefix) = self.prefix.as_mut().filter(|_| is_pending) {
            prefix.status = if is_refused_by_all { PrefixStatus::Unavailable } else { PrefixStatus::Fetching };
        }
    }

    pub(crate) fn reset_prefix_verification(&mut self) {
        let verified_start = (self.get_tail_start(), self.tail.get_boundaries()[0].hash);
        if let Some(prefix) = &mut self.prefix {
            (prefix.status, prefix.verified_start) = (PrefixStatus::Verifying, verified_start);
        }
    }

    /// Moves the checkpoint to the block boundary `length` of the tail.
    pub(crate) fn compact(&mut self, length: u32, state: Arc<[u8]>, generation: u64) {
        self.tail.remove_before(length);
        let (status, verified_start) = (self.get_prefix_status(), self.get_verified_start());
        let cached_runs = self.prefix.take().map(|prefix| prefix.cached_runs).unwrap_or_default();
        self.prefix = Some(Box::new(Prefix { state, generation, status, verified_start, cached_runs }));
    }

    /// Returns whether the first `length` entries of both logs are the same.
    pub(crate) fn shares_prefix(&self, other: &Self, length: u32) -> bool {
        length <= self.get_length().min(other.get_length()) && self.get_ballot(length) == other.get_ballot(length)
    }

    /// Writes the checkpoint as the rest of a message. It has all control entries of the prefix, so ballots and
    /// configurations are known at every length.
    pub(crate) fn encode_checkpoint(&self, writer: &mut impl Writer) {
        let control_count = self.controls.partition_point(|(index, _)| *index < self.get_tail_start());
        writer.write_varint(control_count as u64);
        for (index, control) in &self.controls[..control_count] {
            writer.write_varint(*index);
            control.encode(writer);
        }
        writer.write_prefixed(self.get_checkpoint_state().expect("the log has a checkpoint"));
        EntryRun::new(self.get_tail_start(), self.tail.get_boundaries()[0]).encode(writer);
    }

    /// Returns a log that has only the checkpoint. Its prefix has generation 0 until [`Self::set_prefix_generation`].
    pub(crate) fn decode_checkpoint(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut controls: Vec<(u32, Arc<Control>)> = Vec::new();
        for _ in 0..reader.read_varint::<u32>()? {
            controls.push((reader.read_varint()?, Arc::new(Control::decode(reader)?)));
        }
        let (state, tail) = (reader.read_prefixed()?.into(), EntryRun::decode(reader)?);
        let (last_control_index, last_ballot) =
            controls.last().map(|(index, control)| (*index, control.ballot)).unwrap_or_default();
        let is_valid = controls.first().is_some_and(|(index, control)| *index == 0 && control.configuration.is_some())
            && controls.is_sorted_by(|earlier, later| earlier.0 < later.0 && earlier.1.ballot <= later.1.ballot)
            && last_control_index < tail.get_start()
            && tail.bytes.is_empty();
        let (status, verified_start) = (PrefixStatus::Verifying, (tail.get_start(), tail.get_end_hash()));
        let prefix = Prefix { state, generation: 0, status, verified_start, cached_runs: BTreeMap::new() };
        let recent = Box::new(CacheAligned([tail.get_boundaries()[0]; _]));
        let log = Self { tail, last_control_index, last_ballot, recent, prefix: Some(Box::new(prefix)), controls };
        is_valid.then_some(log).ok_or(DecodeError::Invalid("checkpoint"))
    }

    pub(crate) fn set_prefix_generation(&mut self, generation: u64) {
        self.prefix.iter_mut().for_each(|prefix| prefix.generation = generation);
    }
}

//! A voter's log in memory, and the state at its start.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, EntryType, HardState};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

use crate::codec::MAX_PAYLOAD_BYTES;
use crate::configuration::{Peer, View};
use crate::ids::Position;
use crate::registry::Registry;

/// About the bytes that an entry needs besides its payload, in a message.
const ENTRY_OVERHEAD_BYTES: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: u64,
    pub is_configuration: bool,
    /// A `Configuration`, a `CommandBatch`, or nothing in a leader's first entry.
    pub payload: Vec<u8>,
}

impl LogEntry {
    /// The payload travels in `context`, because the library parses the `data` of a configuration as protobuf.
    pub fn from_raft(entry: &Entry) -> Self {
        let is_configuration = entry.entry_type != EntryType::EntryNormal;
        Self { term: entry.term, is_configuration, payload: entry.context.to_vec() }
    }

    pub fn into_raft(self, index: u64) -> Entry {
        let entry_type = if self.is_configuration { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        Entry { entry_type, term: self.term, index, context: self.payload.into(), ..Entry::default() }
    }

    fn count_bytes(&self) -> usize {
        self.payload.len() + ENTRY_OVERHEAD_BYTES
    }
}

/// Consecutive entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Entries {
    pub first_index: u64,
    pub entries: VecDeque<LogEntry>,
}

impl Entries {
    pub fn get_end_index(&self) -> u64 {
        self.first_index + self.entries.len() as u64
    }

    /// Replaces the entries from `suffix.first_index` on. If that leaves a gap, it replaces all.
    pub fn replace_suffix(&mut self, suffix: Self) {
        if (self.first_index..=self.get_end_index()).contains(&suffix.first_index) {
            self.entries.truncate((suffix.first_index - self.first_index) as usize);
            self.entries.extend(suffix.entries);
        } else {
            *self = suffix;
        }
    }

    /// Leaves the entries that follow `index` without a gap.
    pub fn remove_through(&mut self, index: u64) {
        let removed_count = (index + 1).checked_sub(self.first_index).unwrap_or(u64::MAX);
        self.entries.drain(..removed_count.min(self.entries.len() as u64) as usize);
        self.first_index = index + 1;
    }

    pub fn iter_from(&self, index: u64) -> impl Iterator<Item = &LogEntry> {
        self.entries.range((index - self.first_index) as usize..)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SnapshotHeader {
    /// The last entry that the state includes.
    pub position: Position,
    pub view: View,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Snapshot {
    pub header: SnapshotHeader,
    pub registry: Registry,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ElectionState {
    pub term: u64,
    pub vote: u64,
    /// May lag behind, but is stored with every append.
    pub commit_index: u64,
}

/// All that a voter stores.
#[derive(Debug)]
pub(crate) struct StoredLog {
    pub snapshot: Snapshot,
    pub election_state: ElectionState,
    /// They follow `snapshot`.
    pub entries: Entries,
}

pub(crate) struct Log {
    pub entries: Entries,
    /// The term of the entry before the first.
    previous_term: u64,
    /// The size of the applied entries.
    applied_bytes: usize,
    initial_state: RaftState,
}

impl Log {
    pub fn new(header: &SnapshotHeader, election_state: ElectionState, entries: Entries) -> Self {
        let list_ids = |peers: &[Peer]| Vec::from_iter(peers.iter().map(|peer| peer.run_id.0));
        let configuration = &header.view.configuration;
        let conf_state = ConfState {
            voters: list_ids(&configuration.voters),
            voters_outgoing: list_ids(&configuration.outgoing_voters),
            learners: list_ids(&configuration.learners),
            ..ConfState::default()
        };
        let ElectionState { term, vote, commit_index } = election_state;
        let commit = commit_index.clamp(header.position.index, entries.get_end_index() - 1);
        let initial_state = RaftState::new(HardState { term, vote, commit, ..HardState::default() }, conf_state);
        Self { entries, previous_term: header.position.term, applied_bytes: 0, initial_state }
    }

    /// Counts `entry` as applied, and removes the oldest applied entries beyond `retained_bytes`.
    pub fn compact_entries(&mut self, entry: &LogEntry, retained_bytes: usize) {
        self.applied_bytes += entry.count_bytes();
        while self.applied_bytes > retained_bytes.max(entry.count_bytes()) {
            let removed = self.entries.entries.pop_front().expect("`applied_bytes` counts retained entries");
            self.entries.first_index += 1;
            self.applied_bytes -= removed.count_bytes();
            self.previous_term = removed.term;
        }
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low < self.entries.first_index {
            return Err(StorageError::Compacted.into());
        }
        let (max_bytes, mut byte_count) = (max_size.into().unwrap_or(u64::MAX), 0);
        let entries = (low..high).zip(self.entries.iter_from(low)).take_while(|(index, entry)| {
            byte_count += entry.count_bytes() as u64;
            *index == low || byte_count <= max_bytes
        });
        Ok(entries.map(|(index, entry)| entry.clone().into_raft(index)).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match (index + 1).checked_sub(self.entries.first_index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.previous_term),
            Some(offset) => Ok(self.entries.entries.get(offset as usize - 1).ok_or(StorageError::Unavailable)?.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.entries.first_index)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.entries.get_end_index() - 1)
    }

    /// Snapshots travel outside Raft, in `transfer.rs`.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<raft::eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

/// The limit on the entries of one append. It admits one full batch.
pub(crate) const MAX_APPEND_BYTES: usize = MAX_PAYLOAD_BYTES + 2 * ENTRY_OVERHEAD_BYTES;

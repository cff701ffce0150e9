//! The durable format: a sequence of batches, each atomic, which the host appends to a write-ahead log.
//!
//! A checkpoint is part of that sequence. Its chunks lie between other records, and once it is complete the batches before its
//! start can be released. So one log holds everything, and the disk marker covers it.

use framelog_marker::{LogId, RestoredLog};
use framelog_protocol::BootId;
use serde::{Deserialize, Serialize};

use crate::codec::{append_value, decode_values};
use crate::identity::Identity;
use crate::ids::TableId;
use crate::log::{ElectionState, Entries, Snapshot, SnapshotHeader, StoredLog};
use crate::members::{MemberRow, MemberTable};
use crate::registry::Registry;

const FORMAT_VERSION: u8 = 1;

/// The name of the batches in the disk marker.
pub const LOG_ID: LogId = LogId(1 << 16);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Identity(Identity),
    /// Replaces the copy of the member table.
    MemberTable(TableId, Vec<MemberRow>),
    MemberRows(Vec<MemberRow>),
    ElectionState(ElectionState),
    Entries(Entries),
    /// Abandons any incomplete checkpoint. The same batch repeats all that the snapshot does not replace.
    CheckpointStart(SnapshotHeader),
    CheckpointChunk(Vec<u8>),
    /// With `replaces_log`, the snapshot is not from the stored entries, and those are void.
    CheckpointEnd {
        replaces_log: bool,
    },
    DeleteLog,
}

/// A write. The host appends batches in order, and calls [`crate::Metadata::handle_synced`] once they are durable.
#[derive(Debug)]
pub struct Batch {
    /// Consecutive, from 1 on.
    pub sequence: u64,
    pub bytes: Vec<u8>,
    /// Once this batch is durable, the batches below this sequence may be deleted.
    pub release_sequence: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the registry's batch has format version {0:?}, but this build reads version {FORMAT_VERSION}")]
    UnsupportedVersion(Option<u8>),
    #[error("the registry's batch cannot be decoded: {0}")]
    Malformed(#[from] postcard::Error),
}

/// The size of a stored log.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StoredBytes {
    /// The chunks of the latest complete checkpoint.
    pub checkpoint_bytes: usize,
    /// The batches since its end.
    pub later_bytes: usize,
}

/// What a disk holds. The default is an empty disk.
#[derive(Debug, Default)]
pub struct StoredState {
    pub(crate) identity: Option<Identity>,
    pub(crate) members: MemberTable,
    first_sequence: Option<u64>,
    pub(crate) last_sequence: u64,
    pub(crate) stored_bytes: StoredBytes,
    snapshot: Option<Snapshot>,
    incomplete_snapshot: Option<(Snapshot, usize)>,
    election_state: ElectionState,
    entries: Entries,
}

impl StoredState {
    /// Takes the retained batches in order. They may start in the middle of a released checkpoint.
    pub fn restore_batch(&mut self, sequence: u64, bytes: &[u8]) -> Result<(), RestoreError> {
        let Some((&FORMAT_VERSION, records)) = bytes.split_first() else {
            return Err(RestoreError::UnsupportedVersion(bytes.first().copied()));
        };
        self.first_sequence.get_or_insert(sequence);
        self.last_sequence = sequence;
        self.stored_bytes.later_bytes += bytes.len();
        decode_values(records)?.into_iter().try_for_each(|record| self.restore_record(record))
    }

    /// Returns what the disk marker compares.
    pub fn describe_log(&self, new_boot_id: BootId) -> RestoredLog {
        let boot_ids = self.identity.as_ref().map(|identity| identity.boot_ids.clone()).unwrap_or_default();
        let (first_sequence, last_sequence) = (self.first_sequence.unwrap_or(1), self.last_sequence);
        RestoredLog { id: LOG_ID, boot_ids, new_boot_id, first_sequence, last_sequence, is_corrupt: false }
    }

    /// Notes that batches after the restored ones are corrupt. That says nothing about the rooms' logs, so it is no matter for
    /// the marker. A run that the marker verifies stays a voter.
    pub fn record_corruption(&mut self) {
        self.identity.iter_mut().for_each(|identity| identity.is_outdated = true);
    }

    fn restore_record(&mut self, record: Record) -> Result<(), RestoreError> {
        match record {
            Record::Identity(identity) => self.identity = Some(identity),
            Record::MemberTable(table_id, rows) => self.members = MemberTable::from_rows(table_id, rows),
            Record::MemberRows(rows) => rows.into_iter().for_each(|row| self.members.insert_row(row)),
            Record::ElectionState(election_state) => self.election_state = election_state,
            Record::Entries(entries) => self.entries.replace_suffix(entries),
            Record::CheckpointStart(header) => {
                self.incomplete_snapshot = Some((Snapshot { header, registry: Registry::default() }, 0));
            }
            Record::CheckpointChunk(chunk) => {
                if let Some((snapshot, byte_count)) = &mut self.incomplete_snapshot {
                    snapshot.registry.load_chunk(&chunk)?;
                    *byte_count += chunk.len();
                }
            }
            Record::CheckpointEnd { replaces_log } => {
                let (snapshot, byte_count) = self.incomplete_snapshot.take().unzip();
                self.snapshot = snapshot;
                self.stored_bytes = StoredBytes { checkpoint_bytes: byte_count.unwrap_or(0), later_bytes: 0 };
                if replaces_log {
                    self.entries = Entries::default();
                }
            }
            Record::DeleteLog => {
                (self.snapshot, self.incomplete_snapshot, self.entries) = (None, None, Entries::default());
                self.stored_bytes = StoredBytes::default();
            }
        }
        Ok(())
    }

    pub(crate) fn take_log(&mut self) -> Option<StoredLog> {
        let (snapshot, mut entries) = (self.snapshot.take()?, std::mem::take(&mut self.entries));
        entries.remove_through(snapshot.header.position.index);
        Some(StoredLog { snapshot, election_state: self.election_state, entries })
    }
}

/// Collects records into batches.
pub(crate) struct Writer {
    open_batch: Batch,
    synced_sequence: u64,
    /// The time and the size of each batch that the host has taken and not synced.
    unsynced_batches: std::collections::VecDeque<(u64, usize)>,
    /// The time that the latest sync has taken.
    pub sync_duration_us: u64,
    pub stored_bytes: StoredBytes,
}

impl Writer {
    pub fn new(last_sequence: u64, stored_bytes: StoredBytes) -> Self {
        let open_batch = Batch { sequence: last_sequence + 1, bytes: Vec::new(), release_sequence: None };
        Self {
            open_batch,
            synced_sequence: last_sequence,
            unsynced_batches: Default::default(),
            sync_duration_us: 0,
            stored_bytes,
        }
    }

    pub fn write_record(&mut self, record: &Record) {
        if self.open_batch.bytes.is_empty() {
            self.open_batch.bytes.push(FORMAT_VERSION);
        }
        append_value(&mut self.open_batch.bytes, record);
    }

    /// Ends a checkpoint of `checkpoint_bytes` that has begun in the batch `start_sequence`.
    pub fn release_batches(&mut self, start_sequence: u64, checkpoint_bytes: usize) {
        self.open_batch.release_sequence = Some(start_sequence);
        self.stored_bytes = StoredBytes { checkpoint_bytes, later_bytes: 0 };
    }

    /// Returns the sequence of the batch that has the latest record.
    pub fn get_written_sequence(&self) -> u64 {
        self.open_batch.sequence - u64::from(self.open_batch.bytes.is_empty())
    }

    pub fn is_synced(&self, sequence: u64) -> bool {
        sequence <= self.synced_sequence
    }

    pub fn count_unsynced_bytes(&self) -> usize {
        self.open_batch.bytes.len() + self.unsynced_batches.iter().map(|(_, byte_count)| byte_count).sum::<usize>()
    }

    /// Returns for how long the oldest unsynced batch has been with the host.
    pub fn get_sync_delay_us(&self, now_us: u64) -> u64 {
        self.unsynced_batches.front().map_or(0, |(taken_us, _)| now_us - taken_us)
    }

    pub fn take_batch(&mut self, now_us: u64) -> Option<Batch> {
        if self.open_batch.bytes.is_empty() {
            return None;
        }
        let next_batch = Batch { sequence: self.open_batch.sequence + 1, bytes: Vec::new(), release_sequence: None };
        let batch = std::mem::replace(&mut self.open_batch, next_batch);
        self.unsynced_batches.push_back((now_us, batch.bytes.len()));
        if batch.release_sequence.is_none() {
            self.stored_bytes.later_bytes += batch.bytes.len();
        }
        Some(batch)
    }

    pub fn handle_synced(&mut self, now_us: u64, sequence: u64) {
        self.sync_duration_us = self.get_sync_delay_us(now_us);
        while self.synced_sequence < sequence && self.unsynced_batches.pop_front().is_some() {
            self.synced_sequence += 1;
        }
    }
}

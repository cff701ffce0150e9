//! The WAL as the node sees it: batches of room records, and the oldest batch that any room still needs.
//!
//! Each room has a base: the batch from which its records suffice to restore it. When the WAL since the oldest base
//! outgrows the state that it holds, that room is written again, so long matches do not pin old segments.

use std::collections::{BTreeSet, VecDeque};

use framelog_marker::{DiskProof, LogId, RestoredLog};
use framelog_protocol::{BootId, DecodeError, MemberId, Reader, RoomId, Writer};
use framelog_replication::{DISK_BOOT_COUNT, DeletionWatermark, is_entries_record};

use crate::wal_format::{BatchCodec, ShortIdProof};

/// The record under this id lists the boots that have used the WAL.
pub(crate) const BOOT_LIST_ID: RoomId = RoomId(u64::MAX);
/// The record under this id holds the deletion watermark. It follows each boot list, except in a WAL that predates it.
const DELETION_WATERMARK_ID: RoomId = RoomId(u64::MAX - 1);
/// The record under this id holds `WalBatches::incomplete_boot_count`. It follows each boot list of a disk that has one.
const DISK_DAMAGE_ID: RoomId = RoomId(u64::MAX - 2);
/// A disk that falls this far behind has failed.
const MAX_BATCH_BYTES: usize = 48 << 20;
/// The WAL may hold this many times the rooms' state. Rewriting then at most doubles the bytes written.
const RETAINED_SIZE_FACTOR: u64 = 2;
const MIN_RETAINED_BYTES: u64 = 64 << 10;
/// The WAL's size is sampled at this granularity.
const SAMPLE_INTERVAL_BYTES: u64 = 16 << 10;
/// Rooms repeat their full ids after this many batches, so that the intact part of a damaged WAL names them.
const SHORT_ID_LIFETIME_BATCH_COUNT: u64 = 1024;

/// Returns whether the records under `id` are a room's, and not the node's own.
pub(crate) fn is_room_id(id: RoomId) -> bool {
    ![BOOT_LIST_ID, DELETION_WATERMARK_ID, DISK_DAMAGE_ID].contains(&id)
}

#[derive(Debug)]
pub struct WalBatches {
    codec: BatchCodec,
    open_batch: Vec<u8>,
    open_sequence: u64,
    synced_sequence: u64,
    byte_total: u64,
    /// `byte_total` when the latest sync completed.
    byte_total_at_sync: u64,
    /// The sequences of some batches, each with `byte_total` before it.
    size_samples: VecDeque<(u64, u64)>,
    bases: BTreeSet<(u64, RoomId)>,
    /// A batch, and the release sequence that holds once it is durable.
    pending_release: Option<(u64, u64)>,
    release_sequence: u64,
    /// The release sequence that the other threads of the server wait for.
    requested_release_sequence: u64,
    boot_ids: Vec<BootId>,
    /// Set for good once a boot has found the disk outdated or diverged, so that a lost marker does not clear it: how many of
    /// the oldest `boot_ids` have synchronized batches that the disk may lack.
    incomplete_boot_count: Option<u32>,
    proof: DiskProof,
    first_restored_sequence: Option<u64>,
    /// The batch with the newest copy of `boot_ids`, once that includes the current boot.
    boot_list_sequence: Option<u64>,
    /// The first batch that lists the current boot.
    boot_sequence: u64,
    deletion_watermark: Option<DeletionWatermark>,
    has_unwritten_watermark: bool,
}

impl Default for WalBatches {
    fn default() -> Self {
        Self {
            codec: BatchCodec::default(),
            open_batch: Vec::new(),
            open_sequence: 1,
            synced_sequence: 0,
            byte_total: 0,
            byte_total_at_sync: 0,
            size_samples: VecDeque::new(),
            bases: BTreeSet::new(),
            pending_release: None,
            release_sequence: 0,
            requested_release_sequence: 0,
            boot_ids: Vec::new(),
            incomplete_boot_count: None,
            proof: DiskProof::UNVERIFIED,
            first_restored_sequence: None,
            boot_list_sequence: None,
            boot_sequence: u64::MAX,
            deletion_watermark: None,
            has_unwritten_watermark: false,
        }
    }
}

impl WalBatches {
    /// Continues after a batch from the disk, and gives each of its records to `restore_record`.
    pub fn restore_batch(
        &mut self,
        sequence: u64,
        bytes: &[u8],
        mut restore_record: impl FnMut(RoomId, &[u8]) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        self.first_restored_sequence.get_or_insert(sequence);
        self.open_sequence = sequence;
        self.synced_sequence = sequence;
        self.close_batch(bytes.len());
        self.codec.decode_batch(bytes, |room_id, record| {
            match room_id {
                Ok(BOOT_LIST_ID) => {
                    self.boot_ids =
                        record.as_chunks().0.iter().map(|bytes| BootId(u64::from_le_bytes(*bytes))).collect();
                    // Unless a watermark follows, these boots may have deleted any tombstone.
                    self.deletion_watermark =
                        self.boot_ids.last().map(|&boot_id| DeletionWatermark { boot_id, logical_time: u64::MAX });
                }
                Ok(DELETION_WATERMARK_ID) => {
                    self.deletion_watermark = DeletionWatermark::decode_optional(&mut Reader::new(record))?
                }
                Ok(DISK_DAMAGE_ID) => self.incomplete_boot_count = Some(Reader::new(record).read_u32()?),
                Ok(room_id) => restore_record(room_id, record)?,
                // The record precedes its room's base, so a later snapshot repeats it.
                Err(_) => {}
            }
            Ok(())
        })
    }

    pub fn get_restored_log(&self, local_id: MemberId) -> RestoredLog {
        assert!(!self.has_started(), "the restored log is read after the WAL has started");
        RestoredLog {
            id: LogId(local_id.node_id.thread_index.into()),
            boot_ids: self.boot_ids.clone(),
            new_boot_id: local_id.boot_id,
            first_sequence: self.first_restored_sequence.unwrap_or(1),
            last_sequence: self.synced_sequence,
            is_corrupt: false,
        }
    }

    pub fn set_proof(&mut self, proof: DiskProof) {
        assert!(!self.has_started(), "the disk proof is set after the WAL has started");
        self.proof = proof;
    }

    /// Returns what is known about the newest of [`Self::get_boot_ids`]. A disk that was ever damaged stays diverged: it
    /// counts as a log only for those boots.
    pub fn get_proof(&self) -> DiskProof {
        let verified_boot_count = self.proof.verified_boot_count.min(self.get_boot_ids().len());
        DiskProof { verified_boot_count, is_diverged: self.incomplete_boot_count.is_some(), ..self.proof }
    }

    #[inline]
    pub fn has_started(&self) -> bool {
        self.boot_list_sequence.is_some()
    }

    /// Records that `boot_id` continues from the restored batches.
    pub fn start(&mut self, boot_id: BootId) {
        self.codec.clear();
        self.boot_ids.push(boot_id);
        let DiskProof { verified_boot_count, is_outdated, is_diverged, boot_count_since_loss } = self.proof;
        let complete_count = is_outdated.then_some(verified_boot_count).or(boot_count_since_loss);
        let found_count = complete_count.map(|count| self.boot_ids.len().saturating_sub(count) as u32);
        let dropped_count = self.boot_ids.len().saturating_sub(DISK_BOOT_COUNT.max(verified_boot_count));
        self.boot_ids.drain(..dropped_count);
        self.incomplete_boot_count = (self.incomplete_boot_count.max(found_count).or(is_diverged.then_some(0)))
            .map(|count| count.saturating_sub(dropped_count as u32));
        self.boot_sequence = self.open_sequence;
        self.write_boot_list();
    }

    /// Until this holds no peer may learn the boot id: a voter that its own disk does not list looks like a lost disk.
    #[inline]
    pub fn is_boot_durable(&self) -> bool {
        self.synced_sequence >= self.boot_sequence
    }

    fn write_boot_list(&mut self) {
        let record: Vec<u8> = self.boot_ids.iter().flat_map(|boot_id| boot_id.0.to_le_bytes()).collect();
        self.boot_list_sequence = Some(self.write_record(BOOT_LIST_ID, &record));
        let mut record = Vec::new();
        DeletionWatermark::encode_optional(self.deletion_watermark, &mut record);
        self.write_record(DELETION_WATERMARK_ID, &record);
        self.has_unwritten_watermark = false;
        if let Some(count) = self.incomplete_boot_count {
            record.clear();
            record.write_u32(count);
            self.write_record(DISK_DAMAGE_ID, &record);
        }
    }

    /// Returns the newest boots that have used this WAL, oldest first, without those whose batches it is known to lack.
    pub fn get_boot_ids(&self) -> &[BootId] {
        self.boot_ids.get(self.incomplete_boot_count.unwrap_or(0) as usize..).unwrap_or_default()
    }

    /// Returns the bytes of all closed batches.
    pub fn get_byte_total(&self) -> u64 {
        self.byte_total
    }

    pub fn get_deletion_watermark(&self) -> Option<DeletionWatermark> {
        self.deletion_watermark
    }

    /// Notes the deletion of a tombstone that this boot made at `logical_time`. That is durable before the tombstone's
    /// batch is released.
    pub fn record_deletion(&mut self, logical_time: u64) {
        let boot_id = *self.boot_ids.last().expect("the WAL has started");
        if self.deletion_watermark.is_none_or(|old| old.boot_id != boot_id || old.logical_time < logical_time) {
            self.deletion_watermark = Some(DeletionWatermark { boot_id, logical_time });
            self.has_unwritten_watermark = true;
        }
    }

    /// Adds a record to the open batch, and returns that batch's sequence.
    #[inline]
    pub fn write_record(&mut self, room_id: RoomId, record: &[u8]) -> u64 {
        self.write_record_with_proof(room_id, &mut ShortIdProof::default(), record)
    }

    /// Like [`Self::write_record`], but faster with the `proof` that the room's previous call has left.
    #[inline]
    pub fn write_record_with_proof(&mut self, room_id: RoomId, proof: &mut ShortIdProof, record: &[u8]) -> u64 {
        let allows_short_id = is_room_id(room_id) && is_entries_record(record);
        self.codec.encode_record(&mut self.open_batch, (room_id, proof), record, allows_short_id);
        self.open_sequence
    }

    pub fn poll_batch(&mut self, buffer: &mut Vec<u8>) -> Option<u64> {
        if self.open_batch.is_empty() {
            return None;
        }
        if self.open_sequence.is_multiple_of(SHORT_ID_LIFETIME_BATCH_COUNT) {
            self.codec.clear();
        }
        buffer.clear();
        std::mem::swap(&mut self.open_batch, buffer);
        Some(self.close_batch(buffer.len()))
    }

    fn close_batch(&mut self, byte_count: usize) -> u64 {
        if self.size_samples.back().is_none_or(|(_, byte_total)| self.byte_total >= byte_total + SAMPLE_INTERVAL_BYTES)
        {
            self.size_samples.push_back((self.open_sequence, self.byte_total));
        }
        self.byte_total += byte_count as u64;
        self.open_sequence += 1;
        self.open_sequence - 1
    }

    pub fn handle_synced(&mut self, sequence: u64) {
        self.synced_sequence = self.synced_sequence.max(sequence);
        self.byte_total_at_sync = self.byte_total;
    }

    pub fn has_unsynced_batch(&self) -> bool {
        self.synced_sequence + 1 < self.open_sequence
    }

    #[inline]
    pub fn get_synced_sequence(&self) -> u64 {
        self.synced_sequence
    }

    pub fn get_open_sequence(&self) -> u64 {
        self.open_sequence
    }

    /// Returns the sequence of the batch with the newest record.
    #[inline]
    pub fn get_newest_sequence(&self) -> u64 {
        self.open_sequence - u64::from(self.open_batch.is_empty())
    }

    /// Returns the size of the open batch, and of those that were closed since the latest sync completed.
    pub fn get_backlog_bytes(&self) -> usize {
        self.open_batch.len() + (self.byte_total - self.byte_total_at_sync) as usize
    }

    pub fn has_failed(&self) -> bool {
        self.open_batch.len() > MAX_BATCH_BYTES
    }

    /// Moves the base of `room_id`. `None` stands for a room that is not, or no longer, known.
    pub fn move_base(&mut self, room_id: RoomId, old_sequence: Option<u64>, new_sequence: Option<u64>) {
        old_sequence.inspect(|sequence| _ = self.bases.remove(&(*sequence, room_id)));
        self.bases.extend(new_sequence.map(|sequence| (sequence, room_id)));
    }

    /// Returns the room to write again, if the WAL is too large for `state_bytes` of room state, or a release is requested.
    pub fn find_room_to_rewrite(&mut self, state_bytes: u64) -> Option<RoomId> {
        let oldest_sequence = self.bases.first().map_or(self.open_sequence, |(sequence, _)| *sequence);
        while self.size_samples.front().is_some_and(|(sequence, _)| *sequence < oldest_sequence) {
            self.size_samples.pop_front();
        }
        let retained_bytes = self.size_samples.front().map_or(0, |(_, byte_total)| self.byte_total - byte_total);
        let is_too_large = retained_bytes > MIN_RETAINED_BYTES + RETAINED_SIZE_FACTOR * state_bytes;
        let (_, room_id) = self.bases.first()?;
        (is_too_large || oldest_sequence < self.requested_release_sequence).then_some(*room_id)
    }

    pub fn request_release(&mut self, sequence: u64) {
        self.requested_release_sequence = sequence;
    }

    /// Advances the release sequence to the oldest base, once the records that moved that base are durable.
    pub fn advance_release(&mut self) {
        if let Some((_, sequence)) = self.pending_release.take_if(|(sequence, _)| *sequence <= self.synced_sequence) {
            self.release_sequence = self.release_sequence.max(sequence);
        }
        let newest_sequence = self.get_newest_sequence();
        let oldest_base = self.bases.first().map_or(newest_sequence, |(sequence, _)| newest_sequence.min(*sequence));
        let min_sequence = oldest_base.max(self.requested_release_sequence);
        if self.has_unwritten_watermark || self.boot_list_sequence.is_some_and(|sequence| sequence < min_sequence) {
            self.write_boot_list();
        }
        self.pending_release.get_or_insert((newest_sequence.max(self.boot_list_sequence.unwrap_or(0)), oldest_base));
    }

    pub fn get_release_sequence(&self) -> u64 {
        self.release_sequence
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn restore_watermark(wal: &mut WalBatches) -> Option<(u64, u64)> {
        let (mut batch, mut restored) = (Vec::new(), WalBatches::default());
        let sequence = wal.poll_batch(&mut batch).unwrap();
        restored.restore_batch(sequence, &batch, |_, _| unreachable!()).unwrap();
        restored.get_deletion_watermark().map(|watermark| (watermark.boot_id.0, watermark.logical_time))
    }

    /// Starts boot `boot_id` with `proof` on the next batch of `wal`. Returns whether the disk is diverged, and its boots.
    fn restart_wal(wal: &mut WalBatches, boot_id: u64, proof: DiskProof) -> (bool, Vec<u64>) {
        let (mut batch, mut restored) = (Vec::new(), WalBatches::default());
        if let Some(sequence) = wal.poll_batch(&mut batch) {
            restored.restore_batch(sequence, &batch, |_, _| unreachable!()).unwrap();
        }
        restored.set_proof(proof);
        restored.start(BootId(boot_id));
        *wal = restored;
        (wal.get_proof().is_diverged, wal.get_boot_ids().iter().map(|boot_id| boot_id.0).collect())
    }

    #[test]
    fn a_disk_stays_incomplete_for_the_boots_before_its_loss_without_any_marker() {
        let unverified = DiskProof::UNVERIFIED;
        for (proof, first_complete_boot) in [
            (DiskProof { is_outdated: true, ..unverified }, 3),
            (DiskProof { is_outdated: true, verified_boot_count: 2, ..unverified }, 2),
            (DiskProof { boot_count_since_loss: Some(2), ..unverified }, 2),
            (DiskProof { is_diverged: true, ..unverified }, 1),
        ] {
            let mut wal = WalBatches::default();
            restart_wal(&mut wal, 1, unverified);
            assert_eq!(restart_wal(&mut wal, 2, unverified), (false, vec![1, 2]));
            restart_wal(&mut wal, 3, proof);
            for boot_id in 4..300_u64 {
                let first_boot = (boot_id + 1).saturating_sub(DISK_BOOT_COUNT as u64).max(first_complete_boot);
                assert_eq!(restart_wal(&mut wal, boot_id, unverified), (true, Vec::from_iter(first_boot..=boot_id)));
            }
        }
    }

    #[test]
    fn the_newest_deletion_survives_a_restart_and_an_older_wal_may_have_deleted_anything() {
        let mut wal = WalBatches::default();
        wal.start(BootId(7));
        assert_eq!(restore_watermark(&mut wal), None);
        [20, 10].into_iter().for_each(|logical_time| wal.record_deletion(logical_time));
        wal.advance_release();
        assert_eq!(restore_watermark(&mut wal), Some((7, 20)));
        wal.write_record(BOOT_LIST_ID, &8u64.to_le_bytes());
        assert_eq!(restore_watermark(&mut wal), Some((8, u64::MAX)));
    }
}

//! Finding the longest valid prefix of a log.

use std::io;

use crate::format::{count_content_bytes, decode_header, decode_record, salvage_records};
use crate::quarantine::{DamagedLog, Quarantine};
use crate::segment_directory::SegmentDirectory;

/// Why a log cannot be opened. Damaged content is not an error: see [`RecoveryReport`].
#[derive(Debug, thiserror::Error)]
pub enum OpenError<E> {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("WAL segment {segment_id} has format version {version}, but this build reads version {expected_version}")]
    UnsupportedVersion { segment_id: u64, version: u32, expected_version: u32 },
    #[error("WAL batch {sequence} has a valid checksum but cannot be restored: {error}")]
    Restore { sequence: u64, error: E },
}

/// What opening a log found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecoveryReport {
    pub batch_count: u64,
    pub restored_bytes: u64,
    /// Bytes after the valid prefix, without trailing zeros: a torn write, or everything from a corrupt record on.
    pub discarded_bytes: u64,
    /// The size of the sectors that the disk could not read, in the segments from the end of the prefix on.
    pub unreadable_bytes: u64,
    /// More than a torn write followed the prefix, so the log as it was found is in the [`Quarantine`](crate::Quarantine)
    /// by now, or on a full disk before the first append. Every opening reports it until that append.
    pub is_quarantined: bool,
}

impl RecoveryReport {
    pub(crate) fn add(&mut self, other: Self) {
        self.batch_count += other.batch_count;
        self.restored_bytes += other.restored_bytes;
        self.discarded_bytes += other.discarded_bytes;
        self.unreadable_bytes += other.unreadable_bytes;
        self.is_quarantined |= other.is_quarantined;
    }
}

pub(crate) struct ValidPrefix {
    pub segment_ids: Vec<u64>,
    pub next_sequence: u64,
    /// It must be quarantined before any segment is created or deleted.
    pub damaged_log: Option<DamagedLog>,
}

/// Passes the segment id, sequence and payload of each record of the longest valid prefix to `restore_batch`, and deletes
/// the segments of a torn write.
pub(crate) fn recover_prefix<E>(
    directory: &SegmentDirectory,
    expected_version: u32,
    mut restore_batch: impl FnMut(u64, u64, &[u8]) -> Result<(), OpenError<E>>,
) -> Result<(ValidPrefix, RecoveryReport), OpenError<E>> {
    let mut segment_ids = directory.list_segments()?;
    if let Some(&newest_id) = segment_ids.last() {
        // The page cache may hold batches that the disk lacks: dirty ones after a crash, which the sync writes, and
        // clean ones after a failed sync, which no sync will ever write.
        let mut file = directory.open_segment(newest_id)?;
        file.sync()?;
        file.evict_cached_pages()?;
        directory.sync_names()?;
    }
    let mut report = RecoveryReport::default();
    let mut next_sequence = segment_ids.first().copied().unwrap_or(1);
    let mut valid_segment_count = 0;
    for (index, &segment_id) in segment_ids.iter().enumerate() {
        let (segment, next_segment_id) = (directory.read_segment(segment_id)?, segment_ids.get(index + 1).copied());
        if let Some(next_segment_id) = next_segment_id {
            // The disk reads while this segment is replayed. Direct writes leave nothing in the page cache.
            directory.open_segment(next_segment_id)?.start_readahead();
        }
        let mut remaining = segment.bytes.as_slice();
        match decode_header(remaining, segment_id) {
            Some((version, _)) if version != expected_version => {
                return Err(OpenError::UnsupportedVersion { segment_id, version, expected_version });
            }
            Some((_, records)) if index == valid_segment_count && segment_id == next_sequence => {
                remaining = records;
                // A later segment overrides the records that an earlier recovery discarded from this one.
                while Some(next_sequence) != next_segment_id
                    && let Some((payload, rest)) = decode_record(remaining, next_sequence)
                {
                    restore_batch(segment_id, next_sequence, payload)?;
                    report.batch_count += 1;
                    report.restored_bytes += payload.len() as u64;
                    next_sequence += 1;
                    remaining = rest;
                }
                valid_segment_count += usize::from(next_sequence > segment_id);
                if Some(next_sequence) == next_segment_id {
                    continue;
                }
            }
            _ => {}
        }
        report.discarded_bytes += count_content_bytes(remaining) as u64;
        report.unreadable_bytes += segment.unreadable_bytes;
        report.is_quarantined |= next_segment_id.is_some()
            || segment.unreadable_bytes > 0
            || salvage_records(remaining, next_sequence.max(segment_id)).next().is_some();
    }
    let discarded_ids = segment_ids.split_off(valid_segment_count);
    let damaged_log = if report.is_quarantined {
        Some(DamagedLog::new(directory, segment_ids.clone(), discarded_ids)?)
    } else {
        discarded_ids.into_iter().try_for_each(|segment_id| directory.remove_segment(segment_id))?;
        // The process that has found the damage may have ended before it stored any consequence.
        let quarantine = Quarantine::new(directory.file_system.clone(), &directory.path);
        report.is_quarantined = quarantine.has_same_end(directory, segment_ids.last().copied())?;
        None
    };
    let next_sequence = if segment_ids.is_empty() { 1 } else { next_sequence };
    Ok((ValidPrefix { segment_ids, next_sequence, damaged_log }, report))
}

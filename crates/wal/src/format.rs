//! The bytes of a segment. All integers are little-endian.
//!
//! ```text
//! segment = header record*
//! header  = "FRAMEWAL" version:u32 checksum:u64      checksum = xxh3(magic and version, seed = first sequence)
//! record  = length:u32 checksum:u64 payload          checksum = xxh3(payload, seed = sequence)
//! ```
//!
//! The sequence number is not stored. It seeds the checksum, so a record is valid only at its own position.

use std::io;

use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAGIC: &[u8; 8] = b"FRAMEWAL";
pub(crate) const FORMAT_VERSION: u32 = 2;
/// The same layout, but each thread has a log of its own, and a payload is one batch of that thread.
pub(crate) const THREAD_LOG_FORMAT_VERSION: u32 = 1;
pub(crate) const SEGMENT_HEADER_BYTES: usize = 20;
const RECORD_HEADER_BYTES: usize = 12;
/// After damage, a record is looked for only where this many lengths in a row stay within the segment.
const CONSISTENT_RECORD_COUNT: usize = 4;
/// The most bytes that failed checksums may cost a segment.
const MAX_SALVAGE_WORK_BYTES: usize = 256 << 20;

pub(crate) fn encode_header(buffer: &mut Vec<u8>, version: u32, first_sequence: u64) {
    let start = buffer.len();
    buffer.extend_from_slice(MAGIC);
    buffer.extend_from_slice(&version.to_le_bytes());
    let checksum = xxh3_64_with_seed(&buffer[start..], first_sequence);
    buffer.extend_from_slice(&checksum.to_le_bytes());
}

/// Returns the format version and the bytes after the header, or `None` if the header is damaged.
pub(crate) fn decode_header(segment: &[u8], first_sequence: u64) -> Option<(u32, &[u8])> {
    let (fields, rest) = segment.split_first_chunk::<12>()?;
    let (checksum, records) = rest.split_first_chunk()?;
    let is_valid =
        fields.starts_with(MAGIC) && u64::from_le_bytes(*checksum) == xxh3_64_with_seed(fields, first_sequence);
    is_valid.then_some((u32::from_le_bytes(*fields.last_chunk()?), records))
}

pub(crate) fn encode_record(buffer: &mut Vec<u8>, sequence: u64, payload: &[u8]) {
    let length = u32::try_from(payload.len()).expect("a WAL batch is smaller than 4 GiB");
    buffer.extend_from_slice(&length.to_le_bytes());
    buffer.extend_from_slice(&xxh3_64_with_seed(payload, sequence).to_le_bytes());
    buffer.extend_from_slice(payload);
}

/// Returns the payload of the first record and the bytes after it, or `None` if no record of `sequence` starts there.
pub(crate) fn decode_record(records: &[u8], sequence: u64) -> Option<(&[u8], &[u8])> {
    let (length, rest) = records.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (u64::from_le_bytes(*checksum) == xxh3_64_with_seed(payload, sequence)).then_some((payload, rest))
}

/// Returns the length of `bytes` without trailing zeros.
pub(crate) fn count_content_bytes(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)
}

/// Yields the payloads of the intact records among `records`, which begin with that of `sequence`, and skips damage.
/// An error means that the search was too costly, so that further records may exist.
pub(crate) fn salvage_records(mut records: &[u8], mut sequence: u64) -> impl Iterator<Item = io::Result<&[u8]>> {
    let padding_bytes = records.len() - count_content_bytes(records);
    let mut remaining_work_bytes = MAX_SALVAGE_WORK_BYTES;
    std::iter::from_fn(move || {
        // If the length of a damaged record is intact, it leads to the next record.
        let successor_offset = skip_record(records).map_or(0, |rest| records.len() - rest.len());
        let other_offsets = (1..records.len().saturating_sub(padding_bytes))
            .filter(|&offset| has_consistent_lengths(&records[offset..], padding_bytes));
        for offset in [0, successor_offset].into_iter().chain(other_offsets) {
            let candidate = &records[offset..];
            let record_bytes = skip_record(candidate).map_or(0, |rest| candidate.len() - rest.len());
            for skipped_count in 0..=(offset / RECORD_HEADER_BYTES) as u64 {
                if let Some((payload, rest)) = decode_record(candidate, sequence.wrapping_add(skipped_count)) {
                    (records, sequence) = (rest, sequence.wrapping_add(skipped_count + 1));
                    return Some(Ok(payload));
                }
                remaining_work_bytes = remaining_work_bytes.saturating_sub(record_bytes);
                if remaining_work_bytes == 0 {
                    return Some(Err(io::Error::other("a segment has too much damage to find all its records")));
                }
            }
        }
        None
    })
}

/// Returns the bytes after the first record, going by its length alone. Zeros are no record.
fn skip_record(records: &[u8]) -> Option<&[u8]> {
    let (header, rest) = records.split_first_chunk::<RECORD_HEADER_BYTES>()?;
    rest.get(u32::from_le_bytes(*header.first_chunk()?) as usize..).filter(|_| header[4..] != [0; 8])
}

/// Returns whether several records follow each other by their lengths, or fewer up to the final `padding_bytes`.
fn has_consistent_lengths(records: &[u8], padding_bytes: usize) -> bool {
    let successors = std::iter::successors(skip_record(records), |rest| skip_record(rest));
    (1..).zip(successors).any(|(count, rest)| count == CONSISTENT_RECORD_COUNT || rest.len() == padding_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_records(sequences: std::ops::Range<u64>, payload_bytes: usize) -> Vec<u8> {
        let mut records = Vec::new();
        sequences.for_each(|sequence| encode_record(&mut records, sequence, &vec![0xee; payload_bytes]));
        records
    }

    #[test]
    fn records_behind_thousands_of_lost_ones_are_found() {
        let mut records = encode_records(1..3006, 4);
        records[..3000 * (RECORD_HEADER_BYTES + 4)].fill(0);
        assert_eq!(salvage_records(&records, 1).map(Result::unwrap).filter(|payload| payload.len() == 4).count(), 5);
    }

    #[test]
    fn an_incomplete_search_is_an_error() {
        let records = encode_records(1_000_000..1_000_100, 4096);
        assert!(salvage_records(&records, 1).next().unwrap().is_err());
    }
}

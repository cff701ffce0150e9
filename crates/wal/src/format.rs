//! The bytes of a segment. All integers are little-endian.
//!
//! ```text
//! segment = header record*
//! header  = "FRAMEWAL" version:u32 checksum:u64      checksum = xxh3(magic and version, seed = first sequence)
//! record  = length:u32 checksum:u64 payload          checksum = xxh3(payload, seed = sequence)
//! ```
//!
//! The sequence number is not stored. It seeds the checksum, so a record is valid only at its own position.

use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAGIC: &[u8; 8] = b"FRAMEWAL";
pub(crate) const FORMAT_VERSION: u32 = 1;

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

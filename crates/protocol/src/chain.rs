//! The hash chain over a room's entries. It detects divergent histories; packet encryption authenticates them.

/// The chain hash of a log with no entries.
pub const INITIAL_CHAIN_HASH: u64 = 0;

/// Returns the chain hash of a log that has `previous_hash` and then one more entry with `payload`.
#[inline]
pub fn extend_chain_hash(previous_hash: u64, payload: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(payload, previous_hash)
}

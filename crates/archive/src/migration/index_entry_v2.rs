//! The index entries of `c8de75d` and `96f8036`, which have no retention.

use crate::files::Header;

pub(crate) const ENTRY_SIGNATURE: [u8; 4] = *b"FLA\x02";

/// Returns the header, and the position of the replay in its pack.
pub(crate) fn decode_payload(payload: &[u8]) -> Option<(Header, u64)> {
    let (room_id, result, replay_bytes, end_ms, placement_key, holder_ids, position) =
        postcard::from_bytes(payload).ok()?;
    Some((Header { room_id, result, replay_bytes, end_ms, placement_key, holder_ids, retention_s: None }, position))
}

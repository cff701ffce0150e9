//! A reader's position in the result feed. The reader stores it, so the cluster keeps no state for any reader.

use std::collections::VecDeque;

use framelog_protocol::RoomId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::migration::feed_cursor_v1;

const CURSOR_VERSION: u8 = 2;
/// A cursor with this many deferred results advances no further until some of them are found, lost or expired.
pub(crate) const MAX_DEFERRED_COUNT: usize = 8192;

/// Where a reader continues the result feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedCursor {
    /// `None` before the oldest retained result.
    pub(crate) position: Option<framelog_metadata::FeedCursor>,
    /// The results before `position` that no holder has supplied, in the order in which they are tried again.
    pub(crate) deferred_room_ids: VecDeque<RoomId>,
    /// The next page must report a gap.
    pub(crate) has_gap: bool,
}

impl FeedCursor {
    pub fn get_lineage_id(&self) -> Option<framelog_metadata::LineageId> {
        self.position.map(|position| position.lineage_id)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(&(CURSOR_VERSION, self)).expect("a cursor is serializable");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Returns `None` if the checksum or the version does not match. A corrupt sequence number would skip results.
    /// `now_unix_ms` dates a cursor of an earlier release.
    pub fn decode(bytes: &[u8], now_unix_ms: i64) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        match content.split_first().filter(|_| xxh3_64(content).to_le_bytes() == *checksum)? {
            (&CURSOR_VERSION, fields) => postcard::from_bytes(fields).ok(),
            (&feed_cursor_v1::CURSOR_VERSION, fields) => {
                Some(Self { has_gap: feed_cursor_v1::may_have_gap(fields, now_unix_ms), ..Self::default() })
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use framelog_metadata::LineageId;

    use super::*;

    #[test]
    fn a_truncated_or_altered_cursor_is_rejected() {
        let position =
            Some(framelog_metadata::FeedCursor { lineage_id: LineageId(7), audit_count: 0, next_sequence: 300 });
        let cursor = FeedCursor { position, deferred_room_ids: [RoomId(u64::MAX)].into(), has_gap: false };
        let bytes = cursor.encode();
        assert_eq!(FeedCursor::decode(&bytes, 0), Some(cursor));
        for index in 0..bytes.len() {
            let mut altered_bytes = bytes.clone();
            altered_bytes[index] ^= 1;
            assert_eq!(FeedCursor::decode(&altered_bytes, 0), None);
            assert_eq!(FeedCursor::decode(&bytes[..index], 0), None);
        }
    }
}

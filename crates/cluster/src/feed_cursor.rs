//! A reader's position in the result feed. The reader stores it, so the cluster keeps no state for any reader.

use framelog_protocol::MemberId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::view::hash_member_id;

const CURSOR_VERSION: u8 = 1;

/// Identifies one run of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RunId([u8; 8]);

impl From<MemberId> for RunId {
    fn from(member_id: MemberId) -> Self {
        Self(hash_member_id(member_id).to_le_bytes())
    }
}

/// An entry of one run's [`ResultLog`](crate::result_log::ResultLog).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub run_id: RunId,
    pub sequence: u64,
}

/// The last entry that a reader has consumed of each run's log, with the most recently seen runs first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedCursor(pub(crate) Vec<LogPosition>);

impl FeedCursor {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(&(CURSOR_VERSION, &self.0)).expect("a cursor is serializable");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Returns `None` if the checksum or the version does not match. A corrupt sequence number would skip results.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        let fields = content.strip_prefix(&[CURSOR_VERSION]).filter(|_| xxh3_64(content).to_le_bytes() == *checksum)?;
        postcard::from_bytes(fields).ok().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_truncated_or_altered_cursor_is_rejected() {
        let cursor = FeedCursor(vec![LogPosition { run_id: RunId([7; 8]), sequence: 300 }]);
        let bytes = cursor.encode();
        assert_eq!(FeedCursor::decode(&bytes), Some(cursor));
        for index in 0..bytes.len() {
            let mut altered_bytes = bytes.clone();
            altered_bytes[index] ^= 1;
            assert_eq!(FeedCursor::decode(&altered_bytes), None);
            assert_eq!(FeedCursor::decode(&bytes[..index]), None);
        }
    }
}

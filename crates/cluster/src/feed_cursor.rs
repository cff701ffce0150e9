//! A reader's position in the result feed. The reader stores it, so the cluster keeps no state for any reader.

mod unread_age;

use framelog_protocol::MemberId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::unread_age::{PageEvidence, RetentionReport, UnreadAge};
use crate::migration::feed_cursor_v1::deserialize_trailing_field;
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

/// How far a reader has come in one run's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReadRange {
    /// The last entry that the reader has consumed.
    pub sequence: u64,
    /// The last original entry that may have expired before the reader got to it. A copy of it can be retained still.
    pub missed_sequence: u64,
}

impl ReadRange {
    /// Returns whether the reader has been given the result whose origin is at `sequence`.
    pub fn contains_origin(self, sequence: u64) -> bool {
        self.missed_sequence < sequence && sequence <= self.sequence
    }
}

/// A reader's ranges in the logs of some runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReadPositions {
    positions: Vec<LogPosition>,
    /// One for each of `positions`.
    #[serde(deserialize_with = "deserialize_trailing_field")]
    missed_sequences: Vec<u64>,
}

impl ReadPositions {
    pub fn iter_ranges(&self) -> impl Iterator<Item = (RunId, ReadRange)> {
        self.positions.iter().enumerate().map(|(index, &LogPosition { run_id, sequence })| {
            (run_id, ReadRange { sequence, missed_sequence: self.missed_sequences.get(index).copied().unwrap_or(0) })
        })
    }

    pub fn get_range(&self, run_id: RunId) -> ReadRange {
        self.iter_ranges().find(|found| found.0 == run_id).map(|(_, range)| range).unwrap_or_default()
    }
}

impl FromIterator<(RunId, ReadRange)> for ReadPositions {
    fn from_iter<I: IntoIterator<Item = (RunId, ReadRange)>>(ranges: I) -> Self {
        let split_range = |(run_id, range): (RunId, ReadRange)| {
            (LogPosition { run_id, sequence: range.sequence }, range.missed_sequence)
        };
        let (positions, missed_sequences) = ranges.into_iter().map(split_range).unzip();
        Self { positions, missed_sequences }
    }
}

/// Where a reader continues the result feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedCursor(pub(crate) Box<CursorFields>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CursorFields {
    /// The most recently seen runs are first.
    pub positions: ReadPositions,
    #[serde(deserialize_with = "deserialize_trailing_field")]
    pub unread_age: Option<UnreadAge>,
}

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
    fn a_cursor_that_ends_after_its_positions_is_decoded() {
        let position = LogPosition { run_id: RunId([7; 8]), sequence: 300 };
        let mut bytes = postcard::to_stdvec(&(1u8, vec![position])).unwrap();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let cursor = FeedCursor::decode(&bytes).unwrap();
        assert_eq!(cursor.0.positions.get_range(position.run_id), ReadRange { sequence: 300, missed_sequence: 0 });
    }

    #[test]
    fn a_truncated_or_altered_cursor_is_rejected() {
        let positions = ReadPositions::from_iter([(RunId([7; 8]), ReadRange { sequence: 300, missed_sequence: 200 })]);
        let cursor = FeedCursor(Box::new(CursorFields { positions, unread_age: None }));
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

//! What a server keeps of the entries that have left its memory.

use crate::{DecodeError, Entry, History, Reader, Writer, split_entries};

/// The state of a room after a prefix of its log. It is stored in the WAL, and sent to new replicas.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryCheckpoint {
    pub history: History,
    /// The length that includes the `Started` entry.
    pub started_length: Option<u32>,
}

impl HistoryCheckpoint {
    /// Applies the entries of `stream` to the encoded checkpoint `previous`, and returns the encoded result. Without
    /// `previous`, `stream` starts with entry 0.
    pub fn extend(previous: Option<&[u8]>, stream: &[u8]) -> Result<Vec<u8>, DecodeError> {
        let mut payloads = split_entries(stream);
        let Self { mut history, mut started_length } = match previous {
            Some(bytes) => Self::decode(bytes)?,
            None => {
                let first_payload = payloads.next().ok_or(DecodeError::Truncated)??;
                Self { history: History::from_first_entry(first_payload)?, started_length: None }
            }
        };
        for payload in payloads {
            if history.apply(payload?)? == Entry::Started {
                started_length = Some(history.get_length());
            }
        }
        history.merge_silences();
        let mut bytes = Vec::new();
        bytes.write_varint(started_length.unwrap_or(0));
        history.encode(&mut bytes);
        Ok(bytes)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let started_length = Some(reader.read_varint()?).filter(|length| *length > 0);
        Ok(Self { history: History::decode(reader)?, started_length })
    }
}

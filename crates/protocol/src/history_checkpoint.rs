//! What a server keeps of the entries that have left its memory.

use crate::{DecodeError, Entry, History, Reader, Writer, split_entries};

/// The first byte of a checkpoint that has a report. Earlier releases began with `started_length`, which is never 1.
const REPORT_MARKER: u8 = 1;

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
                Self { history: History::from_first_entry_with_report(first_payload)?, started_length: None }
            }
        };
        for payload in payloads {
            if history.apply(payload?)? == Entry::Started {
                started_length = Some(history.get_length());
            }
        }
        history.merge_silences();
        let mut bytes = vec![REPORT_MARKER];
        bytes.write_varint(started_length.unwrap_or(0));
        history.encode_report(&mut bytes);
        history.encode(&mut bytes);
        Ok(bytes)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let fields = bytes.strip_prefix(&[REPORT_MARKER]);
        let reader = &mut Reader::new(fields.unwrap_or(bytes));
        let started_length = Some(reader.read_varint()?).filter(|length| *length > 0);
        let history = if fields.is_some() { History::decode_with_report(reader) } else { History::decode(reader) }?;
        Ok(Self { history, started_length })
    }
}

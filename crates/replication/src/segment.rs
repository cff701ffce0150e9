//! A run of entries with one ballot: the body of an append message and of a WAL record.

use std::sync::Arc;

use framelog_protocol::{DecodeError, INTERNAL_ENTRY_TAG, MemberId, Reader, Writer, get_varint_size};

use crate::configuration::Configuration;
use crate::status::read_variant;
use crate::{Ballot, MAX_FIRST_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES, RecoveryRule};

/// The content of one of replication's own entries. Every leader's first entry is one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Control {
    /// The ballot of this entry and of those that follow it, up to the next control entry.
    pub ballot: Ballot,
    pub configuration: Option<Box<Configuration>>,
    /// Set on the entry that starts an epoch.
    pub recovery_rule: Option<RecoveryRule>,
    /// The [admission time](crate::deletion) of each final voter that entry 0 or a joint configuration adds, or 0.
    pub admission_times: Option<Box<[u64; 3]>>,
}

impl Control {
    pub fn new(ballot: Ballot, configuration: Option<Configuration>) -> Self {
        Self { ballot, configuration: configuration.map(Box::new), recovery_rule: None, admission_times: None }
    }

    /// Iterates over the final voters, each with its admission time or 0.
    pub fn get_admission_times(&self) -> impl Iterator<Item = (MemberId, u64)> {
        let voters = self.configuration.iter().flat_map(|configuration| configuration.get_members());
        voters.map(|voter| voter.id).zip(self.admission_times.as_deref().copied().unwrap_or_default())
    }

    /// Returns the entry's payload, unless it is entry 0. It holds the ballot so that equal chain hashes mean equal
    /// logs: otherwise a receipt could not tell a configuration entry from another leader's first entry.
    pub fn get_payload(&self) -> Vec<u8> {
        let mut payload = vec![INTERNAL_ENTRY_TAG];
        self.ballot.encode(&mut payload);
        payload
    }

    pub fn encode(&self, writer: &mut impl Writer) {
        self.ballot.encode(writer);
        RecoveryRule::encode_optional(self.recovery_rule, writer);
        writer.write_u8(u8::from(self.configuration.is_some()) + u8::from(self.admission_times.is_some()));
        if let Some(configuration) = &self.configuration {
            configuration.encode(writer);
        }
        self.admission_times.iter().flat_map(|times| **times).for_each(|time| writer.write_varint(time));
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let ballot = Ballot::decode(reader)?;
        let recovery_rule = RecoveryRule::decode_optional(reader)?;
        let field_count = read_variant(reader, &[0, 1, 2], "control entry field count")?;
        let configuration = if field_count > 0 { Some(Box::new(Configuration::decode(reader)?)) } else { None };
        let admission_times = match field_count {
            2 => Some(Box::new([reader.read_varint()?, reader.read_varint()?, reader.read_varint()?])),
            _ => None,
        };
        Ok(Self { ballot, configuration, recovery_rule, admission_times })
    }
}

/// The entries `start..end`, of which only the first may be a control entry.
#[derive(Clone, Debug)]
pub(crate) struct Segment<'a> {
    pub start: u32,
    pub end: u32,
    /// The writer's commit length, at most `end`.
    pub commit_length: u32,
    pub control: Option<Arc<Control>>,
    /// The length-prefixed payloads.
    pub bytes: &'a [u8],
}

impl<'a> Segment<'a> {
    #[inline(always)]
    pub fn encode(&self, writer: &mut impl Writer) {
        writer.write_varint(self.start);
        writer.write_varint(u64::from(self.end - self.commit_length) << 1 | u64::from(self.control.is_some()));
        if let Some(control) = &self.control {
            control.encode(writer);
        }
        writer.write_bytes(self.bytes);
    }

    /// Returns the size of the encoding of a segment that has no control entry.
    #[inline(always)]
    pub fn get_size_without_control(&self) -> usize {
        get_varint_size(self.start.into())
            + get_varint_size(u64::from(self.end - self.commit_length) << 1)
            + self.bytes.len()
    }

    /// Reads the rest of `reader` and validates every entry.
    #[inline(always)]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let start: u32 = reader.read_varint()?;
        let header: u64 = reader.read_varint()?;
        let control = if header & 1 == 1 { Some(Arc::new(Control::decode(reader)?)) } else { None };
        let bytes = reader.get_remaining();
        let mut end = u64::from(start);
        if let Some(control) = &control {
            let payload = read_payload(reader)?;
            let is_valid_first = control.configuration.is_some() && payload.len() <= MAX_FIRST_PAYLOAD_BYTES;
            if !(if start == 0 { is_valid_first } else { payload == control.get_payload() }) {
                return Err(DecodeError::Invalid("control entry"));
            }
            end += 1;
        } else if start == 0 {
            return Err(DecodeError::Invalid("entry 0: it has no configuration"));
        }
        while !reader.is_empty() {
            if !(1..=MAX_PAYLOAD_BYTES).contains(&read_payload(reader)?.len()) {
                return Err(DecodeError::Invalid("payload size"));
            }
            end += 1;
        }
        let commit_length = end.checked_sub(header >> 1).ok_or(DecodeError::Invalid("commit length"))? as u32;
        let end = u32::try_from(end).map_err(|_| DecodeError::Invalid("log length"))?;
        Ok(Self { start, end, commit_length, control, bytes })
    }
}

/// Reads one entry. A log stores its bytes as they are, so the length prefix must have its shortest form.
#[inline(always)]
fn read_payload<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let remaining_bytes = reader.get_remaining().len();
    let byte_count: usize = reader.read_varint()?;
    if remaining_bytes - reader.get_remaining().len() != get_varint_size(byte_count as u64) {
        return Err(DecodeError::Invalid("entry length prefix"));
    }
    reader.read_bytes(byte_count)
}

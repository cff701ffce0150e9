//! The payload of one record of a [`SharedWal`](crate::SharedWal). All integers are little-endian.
//!
//! ```text
//! group = (thread_index:u16 sequence:u64 length:u32 batch)*
//! ```

use std::io;

const FULL_GROUP_BYTES: usize = 1 << 20;

/// One batch of one thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Batch<'a> {
    pub thread_index: u16,
    /// Consecutive among the batches of the thread.
    pub sequence: u64,
    pub bytes: &'a [u8],
}

/// Encoded batches, in the order in which they were added.
#[derive(Debug, Default)]
pub struct BatchGroup(Vec<u8>);

impl BatchGroup {
    pub fn push(&mut self, batch: Batch) {
        let length = u32::try_from(batch.bytes.len()).expect("a WAL batch is smaller than 4 GiB");
        self.0.extend_from_slice(&batch.thread_index.to_le_bytes());
        self.0.extend_from_slice(&batch.sequence.to_le_bytes());
        self.0.extend_from_slice(&length.to_le_bytes());
        self.0.extend_from_slice(batch.bytes);
    }

    /// Moves all batches of `other` to the end of this group.
    pub fn append(&mut self, other: &mut Self) {
        self.0.append(&mut other.0);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether a thread should keep further records to itself, where their size is limited.
    pub fn is_full(&self) -> bool {
        self.0.len() >= FULL_GROUP_BYTES
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }
}

pub(crate) fn decode_batches(mut group: &[u8]) -> impl Iterator<Item = io::Result<Batch<'_>>> {
    std::iter::from_fn(move || {
        let bytes = Some(std::mem::take(&mut group)).filter(|bytes| !bytes.is_empty())?;
        let Some((batch, rest)) = decode_batch(bytes) else {
            return Some(Err(io::Error::new(io::ErrorKind::InvalidData, "a WAL record ends within a batch")));
        };
        group = rest;
        Some(Ok(batch))
    })
}

fn decode_batch(group: &[u8]) -> Option<(Batch<'_>, &[u8])> {
    let (thread_index, rest) = group.split_first_chunk()?;
    let (sequence, rest) = rest.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (bytes, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((
        Batch { thread_index: u16::from_le_bytes(*thread_index), sequence: u64::from_le_bytes(*sequence), bytes },
        rest,
    ))
}

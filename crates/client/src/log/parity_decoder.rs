//! Recovers lost entries from the XOR parities of later spans.

use std::collections::BTreeMap;

use framelog_protocol::{EntrySpan, Reader, Writer, split_entries};

const RETAINED_ENTRY_COUNT: u32 = 64;

#[derive(Debug, Default)]
pub(super) struct ParityDecoder {
    /// Recent length-prefixed entries by index.
    entries: BTreeMap<u32, Vec<u8>>,
    /// The parities that cover more than one missing entry, by their start and end.
    parities: BTreeMap<(u32, u32), Vec<u8>>,
}

impl ParityDecoder {
    /// Takes in `span`, and returns the stream from `length` to its end if that fills a gap.
    pub fn recover_stream(&mut self, length: u32, span: &EntrySpan<'_>, end_index: u32) -> Option<Vec<u8>> {
        for (index, payload) in (span.first_index..end_index).zip(split_entries(span.stream).flatten()) {
            self.insert_entry(index, payload);
        }
        let covered = (span.first_index.saturating_sub(span.parity_count.into()), span.first_index);
        self.parities.insert(covered, span.parity.to_vec());
        while let Some(&(start, end)) =
            self.parities.keys().find(|&&(start, end)| self.iter_missing(start, end).count() <= 1)
        {
            let mut parity = self.parities.remove(&(start, end))?;
            let Some(index) = self.iter_missing(start, end).next() else { continue };
            for (_, entry) in self.entries.range(start..end) {
                parity.iter_mut().zip(entry).for_each(|(sum, byte)| *sum ^= byte);
            }
            self.insert_entry(index, Reader::new(&parity).read_prefixed().ok()?);
        }
        let oldest_index = end_index.saturating_sub(RETAINED_ENTRY_COUNT);
        self.entries = self.entries.split_off(&oldest_index);
        self.parities = self.parities.split_off(&(oldest_index, 0));
        (length < span.first_index && self.iter_missing(length, end_index).next().is_none())
            .then(|| self.entries.range(length..end_index).flat_map(|(_, entry)| entry).copied().collect())
    }

    fn iter_missing(&self, start: u32, end: u32) -> impl Iterator<Item = u32> {
        (start..end).filter(|index| !self.entries.contains_key(index))
    }

    fn insert_entry(&mut self, index: u32, payload: &[u8]) {
        let mut entry = Vec::new();
        entry.write_prefixed(payload);
        self.entries.insert(index, entry);
    }
}

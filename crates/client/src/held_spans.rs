//! Spans that arrived after a gap. They are kept, so that the server sends only the gaps again.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use framelog_protocol::EntrySpan;

/// A server's limit on unacknowledged bytes, in datagrams that are half full.
const MAX_SPAN_COUNT: usize = 512;

#[derive(Debug)]
pub(crate) struct HeldSpan {
    pub source: SocketAddr,
    pub receipt_tag: Option<u32>,
    first_index: u32,
    end_index: u32,
    end_hash: u32,
    stream: Box<[u8]>,
}

impl HeldSpan {
    pub fn as_span(&self) -> EntrySpan<'_> {
        EntrySpan { first_index: self.first_index, backlog_count: 0, end_hash: self.end_hash, stream: &self.stream }
    }
}

#[derive(Debug, Default)]
pub(crate) struct HeldSpans {
    epoch: u64,
    /// The end of the furthest span of this epoch, held or not.
    reached_length: u32,
    spans: BTreeMap<u32, HeldSpan>,
}

impl HeldSpans {
    /// Discards the spans of another epoch: the tags of their receipts are valid only with that epoch.
    #[inline]
    pub fn set_epoch(&mut self, epoch: u64) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.spans.clear();
            self.reached_length = 0;
        }
    }

    pub fn get_reached_length(&self) -> u32 {
        self.reached_length
    }

    /// Iterates over the entries from `length` on that were sent and are not held.
    pub fn iter_gaps(&self, mut length: u32) -> impl Iterator<Item = Range<u32>> {
        let held = self.spans.values().map(|span| (span.first_index, span.end_index));
        held.chain([(self.reached_length, self.reached_length)]).filter_map(move |(start, end)| {
            let gap = length..start;
            length = length.max(end);
            (!gap.is_empty()).then_some(gap)
        })
    }

    /// Keeps `span`, which ends at `end_index`, unless it is empty or a longer one with its start is held.
    pub fn insert_span(&mut self, source: SocketAddr, span: &EntrySpan<'_>, receipt_tag: Option<u32>, end_index: u32) {
        let EntrySpan { first_index, end_hash, stream, .. } = *span;
        self.reached_length = self.reached_length.max(end_index);
        if end_index > self.spans.get(&first_index).map_or(first_index, |held| held.end_index) {
            self.spans.insert(
                first_index,
                HeldSpan { source, receipt_tag, first_index, end_index, end_hash, stream: stream.into() },
            );
        }
        if self.spans.len() > MAX_SPAN_COUNT {
            self.spans.pop_last();
        }
    }

    /// Removes and returns a span that no gap separates from a log of `length` entries.
    #[inline]
    pub fn pop_connected_span(&mut self, length: u32) -> Option<HeldSpan> {
        self.spans.first_entry().filter(|entry| *entry.key() <= length).map(|entry| entry.remove())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_exclude_overlapping_spans_and_end_at_an_empty_one() {
        let mut held_spans = HeldSpans::default();
        for (first_index, end_index) in [(12, 18), (12, 13), (14, 16), (20, 21), (25, 25)] {
            let span = EntrySpan { first_index, backlog_count: 0, end_hash: 0, stream: &[] };
            held_spans.insert_span(SocketAddr::from(([192, 0, 2, 1], 1)), &span, None, end_index);
        }
        assert!(held_spans.iter_gaps(10).eq([10..12, 18..20, 21..25]));
        held_spans.set_epoch(1);
        assert_eq!(held_spans.iter_gaps(10).count(), 0);
    }
}

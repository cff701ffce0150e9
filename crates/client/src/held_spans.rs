//! Spans that arrived after a gap. Keeping them lets one resend fill all gaps of a window, and makes reordering free.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use framelog_protocol::EntrySpan;

/// A server's largest window, in datagrams.
const MAX_SPAN_COUNT: usize = 128;

#[derive(Debug)]
pub(crate) struct HeldSpan {
    pub source: SocketAddr,
    first_index: u32,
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
    spans: BTreeMap<u32, HeldSpan>,
}

impl HeldSpans {
    /// Discards the spans of another epoch: a witness has promised not to extend its history with them.
    #[inline]
    pub fn set_epoch(&mut self, epoch: u64) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.spans.clear();
        }
    }

    pub fn insert_span(&mut self, source: SocketAddr, span: &EntrySpan<'_>) {
        let EntrySpan { first_index, end_hash, stream, .. } = *span;
        self.spans.insert(first_index, HeldSpan { source, first_index, end_hash, stream: stream.into() });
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

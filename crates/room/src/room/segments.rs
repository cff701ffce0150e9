//! Reads of the committed entries for the segments that viewers get over HTTP.

use std::ops::Range;

use super::Room;
use crate::Host;
use crate::delivery::spectators::get_visible_length;

/// One read fills a few datagrams, and has space for the largest entry.
const MAX_READ_BYTES: usize = 8192;

impl Room {
    /// Returns the log length that a spectator with `delay_ms` may see and, if that covers `indices`, the stream of the
    /// first of those entries. The stream is also empty while they are loaded from the disk.
    pub fn read_visible_entries(
        &self,
        now_us: u64,
        indices: Range<u32>,
        delay_ms: u32,
        host: &mut impl Host,
    ) -> (u32, Vec<u8>) {
        let visible_length = get_visible_length(now_us, &self.committed, delay_ms);
        if visible_length < indices.end {
            return (visible_length, Vec::new());
        }
        let (_, stream) = self.replica.get_log().get_span(indices.start, indices.end, MAX_READ_BYTES);
        if stream.is_empty() {
            host.request_entries(indices.start);
        }
        (visible_length, stream.to_vec())
    }
}

//! The receiving side of a snapshot's transfer.
//!
//! One burst of chunks is in flight at a time. Its size follows the rate at which the previous burst arrived, so the
//! inputs and frames that share the link queue behind it for about `TARGET_BURST_US` at most.

use super::{CHUNK_BYTES, ChunkRequest, SnapshotDigest, SnapshotKey};

const TARGET_BURST_US: u64 = 30_000;
/// The fewest chunks that show the link's rate.
const MIN_BURST_COUNT: u64 = 2;
/// Fits a default socket buffer, and the send times that a client remembers.
const MAX_BURST_COUNT: usize = 52;
const MAX_GROWTH_FACTOR: u64 = 8;
const MIN_RETRY_TIMEOUT_US: u64 = 60_000;
const INITIAL_RETRY_TIMEOUT_US: u64 = 250_000;
const MAX_RETRY_TIMEOUT_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug)]
struct Burst {
    requested_us: u64,
    last_index: usize,
    received_count: u64,
    first_arrival_us: u64,
    last_arrival_us: u64,
}

#[derive(Debug)]
pub struct SnapshotDownload {
    digest: SnapshotDigest,
    bytes: Vec<u8>,
    is_received: Vec<bool>,
    received_count: u16,
    burst: Option<Burst>,
    initial_burst_count: u64,
    retry_timeout_us: u64,
    next_request_us: u64,
}

impl SnapshotDownload {
    pub fn new(digest: SnapshotDigest) -> Self {
        Self {
            digest,
            bytes: vec![0; digest.get_byte_count()],
            is_received: vec![false; digest.get_byte_count().div_ceil(CHUNK_BYTES)],
            received_count: 0,
            burst: None,
            initial_burst_count: MIN_BURST_COUNT,
            retry_timeout_us: INITIAL_RETRY_TIMEOUT_US,
            next_request_us: 0,
        }
    }

    /// Starts with a larger burst, for a link that carries no live frames yet.
    pub fn with_idle_link(self) -> Self {
        Self { initial_burst_count: 10, ..self }
    }

    pub fn get_digest(&self) -> SnapshotDigest {
        self.digest
    }

    pub fn get_received_count(&self) -> u16 {
        self.received_count
    }

    pub fn is_complete(&self) -> bool {
        usize::from(self.received_count) == self.is_received.len()
    }

    pub fn get_next_request_us(&self) -> u64 {
        self.next_request_us
    }

    /// Returns the next request, if the previous burst has ended or timed out.
    pub fn poll_request(&mut self, now_us: u64) -> Option<ChunkRequest> {
        if now_us < self.next_request_us {
            return None;
        }
        let first_index = self.is_received.iter().position(|is_received| !is_received)?;
        let chunk_count = match self.burst {
            Some(Burst { received_count: count @ 2.., first_arrival_us, last_arrival_us, .. }) => {
                ((count - 1) * TARGET_BURST_US / last_arrival_us.saturating_sub(first_arrival_us).max(1))
                    .clamp(1, count * MAX_GROWTH_FACTOR)
            }
            Some(Burst { received_count: 0, .. }) => {
                self.retry_timeout_us = MAX_RETRY_TIMEOUT_US.min(self.retry_timeout_us * 3 / 2);
                MIN_BURST_COUNT
            }
            Some(_) => MIN_BURST_COUNT,
            None => self.initial_burst_count,
        };
        let offsets = (0..MAX_BURST_COUNT).filter(|offset| self.is_received.get(first_index + offset) == Some(&false));
        let mask = offsets.take(chunk_count as usize).fold(0u64, |mask, offset| mask | 1 << offset);
        let last_index = first_index + mask.ilog2() as usize;
        self.burst = Some(Burst {
            requested_us: now_us,
            last_index,
            received_count: 0,
            first_arrival_us: 0,
            last_arrival_us: 0,
        });
        self.next_request_us = now_us + self.retry_timeout_us;
        Some(ChunkRequest { key: self.digest.get_key(), first_index: first_index as u16, mask })
    }

    /// Stores a chunk, and returns whether it was a missing one of this snapshot.
    pub fn insert_chunk(&mut self, now_us: u64, key: SnapshotKey, index: u16, bytes: &[u8]) -> bool {
        let index = usize::from(index);
        let (Some(chunk), Some(burst)) = (self.bytes.chunks_mut(CHUNK_BYTES).nth(index), &mut self.burst) else {
            return false;
        };
        if key != self.digest.get_key() || chunk.len() != bytes.len() || self.is_received[index] {
            return false;
        }
        chunk.copy_from_slice(bytes);
        self.is_received[index] = true;
        self.received_count += 1;
        if burst.received_count == 0 {
            burst.first_arrival_us = now_us;
            self.retry_timeout_us =
                (2 * now_us.saturating_sub(burst.requested_us)).clamp(MIN_RETRY_TIMEOUT_US, MAX_RETRY_TIMEOUT_US);
        }
        (burst.received_count, burst.last_arrival_us) = (burst.received_count + 1, now_us);
        self.next_request_us = now_us + if index == burst.last_index { 0 } else { self.retry_timeout_us };
        true
    }

    /// Returns the snapshot, unless it differs from its digest.
    pub fn into_verified_bytes(self) -> Option<Vec<u8>> {
        (SnapshotDigest::compute(self.digest.frame, &self.bytes) == self.digest).then_some(self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Transfer;

    /// Downloads `supplied` over a link that takes `chunk_us` for a chunk and loses every seventh. Returns the result
    /// and the largest burst.
    fn download_snapshot(expected: &[u8], supplied: &[u8], chunk_us: u64) -> (Option<Vec<u8>>, u32) {
        let mut download = SnapshotDownload::new(SnapshotDigest::compute(120, expected));
        let (mut sent_count, mut max_burst_count) = (0, 0);
        while !download.is_complete() {
            let mut now_us = download.get_next_request_us();
            let request = download.poll_request(now_us).unwrap();
            max_burst_count = max_burst_count.max(request.mask.count_ones());
            for message in request.iter_answers(Some(supplied)).map(|answer| answer.to_bytes()) {
                let Ok(Transfer::Chunk { key, index, bytes }) = Transfer::decode(&message) else {
                    panic!("{message:?}")
                };
                (now_us, sent_count) = (now_us + chunk_us, sent_count + 1);
                assert!(
                    !download.insert_chunk(now_us, key, index, &bytes[1..])
                        && !download.insert_chunk(now_us, key, u16::MAX, bytes)
                );
                assert!(sent_count % 7 == 0 || download.insert_chunk(now_us, key, index, bytes));
            }
        }
        (download.into_verified_bytes(), max_burst_count)
    }

    #[test]
    fn bursts_follow_the_rate_of_a_lossy_link_and_one_wrong_byte_is_rejected() {
        let snapshot: Vec<u8> = (0..100_000).map(|index| (index % 251) as u8).collect();
        for (chunk_us, expected_counts) in [(100, 16..=52), (5000, 6..=6), (70_000, 2..=2)] {
            let (result, burst_count) = download_snapshot(&snapshot, &snapshot, chunk_us);
            assert!(result.as_ref() == Some(&snapshot) && expected_counts.contains(&burst_count), "{burst_count}");
        }
        let mut altered = snapshot.clone();
        altered[99_999] ^= 1;
        assert_eq!(download_snapshot(&snapshot, &altered, 100).0, None);
    }
}

//! Asks the primary for a snapshot, and downloads it. A new primary is asked anew.

use std::net::SocketAddr;

use framelog_protocol::{SnapshotDownload, Transfer};

const QUERY_INTERVAL_US: u64 = 30_000;
/// After this long with a primary but no progress, the session replays from frame 0.
const PROGRESS_TIMEOUT_US: u64 = 3_000_000;
/// The progress of the primary's downloads, which may be for other joiners, counts for this long.
const MAX_PENDING_US: u64 = 15_000_000;
/// A server that lacks the snapshot in progress offers another. After this many, the session replays from frame 0.
const MAX_DOWNLOAD_COUNT: u32 = 3;

#[derive(Debug)]
pub(crate) enum JoinStatus {
    Waiting,
    Unavailable,
    Downloaded(Vec<u8>),
}

#[derive(Debug, Default)]
pub(crate) struct SnapshotJoin {
    primary: Option<SocketAddr>,
    /// Whether `primary` has offered the snapshot of `download`.
    has_offer: bool,
    download: Option<SnapshotDownload>,
    download_count: u32,
    pending_chunk_count: u16,
    pending_end_us: u64,
    next_query_us: u64,
    deadline_us: u64,
}

impl SnapshotJoin {
    pub fn handle_transfer(&mut self, now_us: u64, source: SocketAddr, message: Transfer<'_>) {
        let has_progress = match message {
            _ if Some(source) != self.primary => false,
            Transfer::Chunk { key, index, bytes } => {
                self.download.as_mut().is_some_and(|download| download.insert_chunk(now_us, key, index, bytes))
            }
            Transfer::Missing(_) => {
                self.has_offer = false;
                false
            }
            _ if self.has_offer => false,
            Transfer::Offer(digest) => {
                let is_first = self.download.is_none();
                self.download.take_if(|download| download.get_digest() != digest);
                self.download_count += u32::from(self.download.is_none());
                self.download.get_or_insert_with(|| SnapshotDownload::new(digest).with_idle_link());
                self.has_offer = true;
                is_first
            }
            Transfer::Pending { chunk_count } => {
                std::mem::replace(&mut self.pending_chunk_count, chunk_count) != chunk_count
                    && now_us < self.pending_end_us
            }
            Transfer::Unavailable => {
                self.deadline_us = 0;
                false
            }
            Transfer::Query | Transfer::Request(_) => false,
        };
        if has_progress {
            self.deadline_us = now_us + PROGRESS_TIMEOUT_US;
        }
    }

    /// `primary` is `None` while no replica serves the session, which could then get no entries either.
    pub fn poll_status(&mut self, now_us: u64, primary: Option<SocketAddr>) -> JoinStatus {
        if let Some(download) = self.download.take_if(|download| download.is_complete()) {
            return download.into_verified_bytes().map_or(JoinStatus::Unavailable, JoinStatus::Downloaded);
        }
        if self.primary != primary {
            (self.primary, self.has_offer) = (primary, false);
            (self.deadline_us, self.pending_end_us) = (now_us + PROGRESS_TIMEOUT_US, now_us + MAX_PENDING_US);
        }
        let has_timed_out = primary.is_some() && now_us >= self.deadline_us;
        if has_timed_out || self.download_count > MAX_DOWNLOAD_COUNT {
            JoinStatus::Unavailable
        } else {
            JoinStatus::Waiting
        }
    }

    pub fn get_next_send_us(&self) -> u64 {
        match &self.download {
            _ if self.primary.is_none() => u64::MAX,
            Some(download) if download.is_complete() => 0,
            Some(download) if self.has_offer => download.get_next_request_us(),
            _ => self.next_query_us,
        }
    }

    pub fn poll_transfer(&mut self, now_us: u64) -> Option<(SocketAddr, Transfer<'static>)> {
        let primary = self.primary.filter(|_| now_us >= self.get_next_send_us())?;
        if let Some(download) = self.download.as_mut().filter(|_| self.has_offer) {
            return Some((primary, Transfer::Request(download.poll_request(now_us)?)));
        }
        self.next_query_us = now_us + QUERY_INTERVAL_US;
        Some((primary, Transfer::Query))
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::SnapshotDigest;

    use super::*;

    #[test]
    fn join_ends_if_its_downloads_keep_being_replaced() {
        let (mut join, primary) = (SnapshotJoin::default(), SocketAddr::from(([192, 0, 2, 1], 7700)));
        for frame in 0..MAX_DOWNLOAD_COUNT + 1 {
            assert!(matches!(join.poll_status(1, Some(primary)), JoinStatus::Waiting));
            let digest = SnapshotDigest::compute(frame, &[0; 4000]);
            join.handle_transfer(1, primary, Transfer::Offer(digest));
            join.handle_transfer(1, primary, Transfer::Missing(digest.get_key()));
        }
        assert!(matches!(join.poll_status(1, Some(primary)), JoinStatus::Unavailable));
    }
}

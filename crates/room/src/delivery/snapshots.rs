//! Downloads snapshots from players, and serves them to joiners. The bytes are opaque, and never reach a disk or a peer.
//!
//! Players are connected to every replica, so the one that a joiner asks needs no other. A joiner repeats its query,
//! which drives the timeouts here.

use framelog_protocol::{ConnectionId, Grant, History, SeatSet, SnapshotDigest, SnapshotDownload, Transfer};

use super::connection_table::ConnectionTable;
use super::{Delivery, spectators};
use crate::committed::CommittedLog;
use crate::snapshot_index::SnapshotIndex;
use crate::snapshot_memory::Reservation;
use crate::{Host, TrafficClass, TrafficContent};

const MAX_CACHED_COUNT: usize = 4;
const CACHE_TIMEOUT_US: u64 = 10_000_000;
/// A supplier is replaced after this long without a new chunk.
const SUPPLIER_TIMEOUT_US: u64 = 700_000;
/// Each chunk postpones that by at most this much, so a supplier of less than 11 kB/s is replaced too.
const MAX_CHUNK_INTERVAL_US: u64 = 100_000;

#[derive(Debug)]
struct CachedSnapshot {
    digest: SnapshotDigest,
    /// `None` if no player has supplied the snapshot.
    content: Option<(Vec<u8>, Reservation)>,
    /// The frames that the room confirmed during the download.
    fetch_frame_count: u32,
    fetched_us: u64,
    used_us: u64,
    /// The shortest visible length of a joiner that got an offer. Its download can outlast the digest's retention.
    offered_length: u32,
}

/// A download from a player.
#[derive(Debug)]
struct Fetch {
    download: SnapshotDownload,
    /// The players who have not failed to supply the snapshot. The first is being asked.
    suppliers: Vec<SeatSet>,
    deadline_us: u64,
    start_frame_count: u32,
    reservation: Reservation,
}

/// The session that a message is from.
struct Requester<'a> {
    seats: SeatSet,
    visible_length: u32,
    history: &'a History,
    index: &'a SnapshotIndex,
}

impl Requester<'_> {
    /// A digest's entry follows its frame, so this also withholds what a spectator's delay does.
    fn can_use(&self, digest: SnapshotDigest) -> bool {
        self.index.is_trusted(self.history, digest, self.seats, self.visible_length)
    }

    fn iter_suppliers(&self, digest: SnapshotDigest) -> impl Iterator<Item = SeatSet> {
        self.index.iter_attesters(self.history, digest, u32::MAX).filter(|seats| {
            *seats != self.seats
                && !self.history.has_all_frames()
                && self.history.get_group_state(*seats).is_some_and(|state| state.absent_frame_count == 0)
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct SnapshotCache {
    snapshots: Vec<CachedSnapshot>,
    /// One at a time, so that joiners cannot fill the players' uplinks.
    fetch: Option<Box<Fetch>>,
}

impl SnapshotCache {
    /// Takes in `message` of a spectator or a seated player, which arrived on the connection `id`.
    pub fn handle_transfer(
        &mut self,
        now_us: u64,
        (id, message): (ConnectionId, Transfer),
        delivery: &mut Delivery,
        committed: &CommittedLog,
        host: &mut impl Host,
    ) {
        let connections = &mut delivery.connections;
        let (Some(history), Some(connection_index)) = (committed.get_history(), connections.find_index(id)) else {
            return;
        };
        let connection = connections.get(connection_index);
        let (sender, empty_index) = (connection.get_sender(), SnapshotIndex::default());
        let (class, visible_length) = match connection.get_grant() {
            Grant::Spectator { delay_ms } => {
                (TrafficClass::Spectator, spectators::get_visible_length(now_us, committed, delay_ms))
            }
            _ => (TrafficClass::CatchUp, committed.get_deliverable_length()),
        };
        let index = committed.get_snapshot_index().unwrap_or(&empty_index);
        let requester = Requester { seats: sender.seats, visible_length, history, index };
        let supplied_fetch = self.fetch.as_mut().filter(|fetch| fetch.suppliers[0] == sender.seats);
        let mut take_budget = |count| {
            connection.take_transfer_budget(now_us, count)
                && host.take_datagram_budget(class, TrafficContent::Snapshots, count)
        };
        match (message, supplied_fetch) {
            (Transfer::Query, _) if take_budget(1) => {
                connection.send_transfer(self.answer_query(now_us, &requester, host), host);
            }
            (Transfer::Request(request), _) => {
                let mut snapshots = self.snapshots.iter_mut().filter(|cached| cached.offered_length <= visible_length);
                let content = snapshots.find(|cached| cached.digest.get_key() == request.key).and_then(|cached| {
                    cached.used_us = now_us;
                    cached.content.as_ref()
                });
                let iter_answers = || request.iter_answers(content.map(|(bytes, _)| &bytes[..]));
                let answer_count = iter_answers().count() as u32;
                if take_budget(answer_count) {
                    iter_answers().for_each(|answer| connection.send_transfer(answer, host));
                }
            }
            (Transfer::Chunk { key, index, bytes }, Some(fetch)) => {
                let is_new = fetch.download.insert_chunk(now_us, key, index, bytes);
                if is_new {
                    fetch.deadline_us = (fetch.deadline_us + MAX_CHUNK_INTERVAL_US).min(now_us + SUPPLIER_TIMEOUT_US);
                }
            }
            (Transfer::Missing(key), Some(fetch)) if key == fetch.download.get_digest().get_key() => {
                fetch.deadline_us = now_us
            }
            _ => return,
        }
        self.finish_attempt(now_us, history.get_frame_count());
        self.request_chunks(now_us, connections, history, host);
    }

    fn answer_query(&mut self, now_us: u64, requester: &Requester, host: &mut impl Host) -> Transfer<'static> {
        let is_cached = |digest| self.snapshots.iter().any(|cached| cached.digest == digest);
        let is_obtainable = |digest| is_cached(digest) || requester.iter_suppliers(digest).next().is_some();
        let Some(digest) =
            requester.index.iter_digests().find(|digest| requester.can_use(*digest) && is_obtainable(*digest))
        else {
            return Transfer::Unavailable;
        };
        // A download can outlast several snapshots, and its joiners must still get it.
        let min_frame = digest.frame.saturating_sub(requester.history.get_settings().get_snapshot_interval_frames());
        let is_recent = |cached: &CachedSnapshot| {
            cached.digest == digest
                || (now_us < cached.fetched_us + SUPPLIER_TIMEOUT_US
                    && cached.digest.frame + cached.fetch_frame_count >= min_frame)
        };
        let usable = self.snapshots.iter_mut().filter(|cached| is_recent(cached) && requester.can_use(cached.digest));
        if let Some(cached) = usable.max_by_key(|cached| (cached.content.is_some(), cached.digest.frame)) {
            return match cached.content {
                Some(_) => {
                    cached.offered_length = cached.offered_length.min(requester.visible_length);
                    Transfer::Offer(cached.digest)
                }
                // Players whose apps were relaunched supply the next snapshot. A spectator misses no input by waiting.
                None if requester.seats.is_empty() && !requester.history.has_all_frames() => {
                    Transfer::Pending { chunk_count: 0 }
                }
                None => Transfer::Unavailable,
            };
        }
        // No joiner has waited for a download whose timeout is long overdue.
        if let Some(fetch) = self.fetch.as_ref().filter(|fetch| now_us < fetch.deadline_us + SUPPLIER_TIMEOUT_US) {
            return Transfer::Pending { chunk_count: fetch.download.get_received_count() };
        }
        let Some(reservation) = host.get_snapshot_memory().reserve_bytes(digest.get_byte_count()) else {
            return Transfer::Unavailable;
        };
        let mut suppliers: Vec<_> = requester.iter_suppliers(digest).collect();
        let first_index = host.get_random() as usize % suppliers.len();
        suppliers.rotate_left(first_index);
        let (download, deadline_us) = (SnapshotDownload::new(digest), now_us + SUPPLIER_TIMEOUT_US);
        let start_frame_count = requester.history.get_frame_count();
        self.fetch = Some(Box::new(Fetch { download, suppliers, deadline_us, start_frame_count, reservation }));
        Transfer::Pending { chunk_count: 0 }
    }

    /// Caches a complete snapshot. After a false one or a timeout, starts over with the next supplier.
    fn finish_attempt(&mut self, now_us: u64, frame_count: u32) {
        let Some(mut fetch) = self.fetch.take_if(|fetch| fetch.download.is_complete() || now_us >= fetch.deadline_us)
        else {
            return;
        };
        let (digest, is_complete, seats) =
            (fetch.download.get_digest(), fetch.download.is_complete(), fetch.suppliers.remove(0));
        let bytes = fetch.download.into_verified_bytes();
        if bytes.is_none() && is_complete {
            tracing::info!(?seats, frame = digest.frame, "rejected a snapshot that differs from its committed digest");
        }
        if bytes.is_none() && !fetch.suppliers.is_empty() {
            fetch.download = SnapshotDownload::new(digest);
            fetch.deadline_us = now_us + SUPPLIER_TIMEOUT_US;
            self.fetch = Some(fetch);
            return;
        }
        self.snapshots.sort_by_key(|cached| std::cmp::Reverse(cached.used_us));
        self.snapshots.truncate(MAX_CACHED_COUNT - 1);
        let fetch_frame_count = frame_count.saturating_sub(fetch.start_frame_count);
        self.snapshots.push(CachedSnapshot {
            digest,
            content: bytes.zip(Some(fetch.reservation)),
            fetch_frame_count,
            fetched_us: now_us,
            used_us: now_us,
            offered_length: u32::MAX,
        });
    }

    fn request_chunks(
        &mut self,
        now_us: u64,
        connections: &mut ConnectionTable,
        history: &History,
        host: &mut impl Host,
    ) {
        let Some(fetch) = &mut self.fetch else { return };
        let Some(request) = fetch.download.poll_request(now_us) else { return };
        let candidates = connections.get_players().iter_mut().filter(|connection| {
            let sender = connection.get_sender();
            connection.is_established() && sender.seats == fetch.suppliers[0] && sender.is_holder(history)
        });
        match candidates.max_by_key(|connection| connection.get_last_received_us()) {
            Some(connection) => connection.send_transfer(Transfer::Request(request), host),
            None => fetch.deadline_us = now_us,
        }
    }

    pub fn remove_idle_snapshots(&mut self, now_us: u64) {
        self.snapshots.retain(|cached| now_us < cached.used_us + CACHE_TIMEOUT_US);
        self.fetch.take_if(|fetch| now_us >= fetch.deadline_us + SUPPLIER_TIMEOUT_US);
    }
}

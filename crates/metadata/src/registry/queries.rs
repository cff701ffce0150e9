//! Reads. Each visits at most one page of rows.

use framelog_protocol::RoomId;

use super::Registry;
use super::room_ids::IdClass;
use crate::api::{
    Binding, FeedCursor, FeedPage, MAX_PAGE_ROOM_COUNT, Namespace, Request, RequestError, RequestResult, Response,
    RoomFilter, RoomPage, RoomStatus, SweepStage,
};

impl Registry {
    /// Fails until a sweep has all keys. Even a known key may have expired, and have a later room. Afterwards it fails
    /// rather than guess which adopted room has got tokens.
    pub fn find_binding(&self, key_hash: Option<u128>) -> Result<Option<Binding>, RequestError> {
        let Some(key_hash) = key_hash else { return Ok(None) };
        self.check_sweep(SweepStage::Keys)?;
        match self.find_key_row(key_hash) {
            Some(row) if self.uncommitted_rooms.contains_key(row.room_id) => Err(RequestError::KeyUncommitted),
            Some(_) if self.is_key_contested(key_hash.to_le_bytes()) => Err(RequestError::KeyContested),
            row => Ok(row.map(|row| row.to_binding(self.get_room_status(row.room_id) == RoomStatus::Lost))),
        }
    }

    /// `has_reported` says that the asking server has finished this lineage's sweep. Until then it may have a room that
    /// the registry has yet to adopt, and would delete that on [`RoomStatus::Closed`].
    pub fn answer_query(&self, request: &Request, has_reported: bool) -> RequestResult {
        let clamp_limit = |limit: usize| limit.clamp(1, MAX_PAGE_ROOM_COUNT);
        let is_foreign = |room_id| self.header.ids.classify_id(room_id) == IdClass::Foreign;
        let get_status = |room_id| match self.get_room_status(room_id) {
            RoomStatus::Closed if !has_reported && is_foreign(room_id) => RoomStatus::Unregistered,
            status => status,
        };
        let (namespace, request) = request.split_namespace();
        if self.is_auditing() && matches!(request, Request::ListRooms { .. } | Request::ReadFeed { .. }) {
            self.check_sweep(SweepStage::Results)?;
        }
        Ok(match *request {
            Request::GetRoom { room_id } => {
                if self.get_room_status(room_id) == RoomStatus::Unregistered
                    && self.header.ids.classify_id(room_id) != IdClass::Open
                {
                    self.check_sweep(SweepStage::Results)?;
                }
                Response::Room(match get_status(room_id) {
                    RoomStatus::Live | RoomStatus::Lost if !self.namespaces.is_visible(namespace, room_id) => {
                        RoomStatus::Unregistered
                    }
                    status => status,
                })
            }
            Request::GetRooms { ref room_ids } => {
                let describe_room = |&room_id| match (get_status(room_id), self.feed.find_row(room_id)) {
                    (status @ RoomStatus::Ended { .. }, Some((_, row))) => {
                        (status, row.expires_at_s - self.get_clock_s())
                    }
                    _ if self.uncommitted_rooms.contains_key(room_id) || self.may_have_expired(room_id) => {
                        (RoomStatus::Uncommitted, 0)
                    }
                    (status, _) => (status, 0),
                };
                Response::RoomStatuses(room_ids.iter().map(describe_room).collect())
            }
            Request::ListRooms { previous_room_id, filter, limit } => {
                Response::Rooms(self.list_rooms(namespace, previous_room_id, filter, clamp_limit(limit)))
            }
            Request::ReadFeed { cursor, limit } => {
                Response::Feed(self.read_feed(namespace, cursor, clamp_limit(limit)))
            }
            _ => unreachable!("{request:?} is no query"),
        })
    }

    fn list_rooms(
        &self,
        namespace: Option<Namespace>,
        previous_room_id: Option<RoomId>,
        filter: RoomFilter,
        limit: usize,
    ) -> RoomPage {
        let first_room_id = previous_room_id.unwrap_or(RoomId(0));
        let get_row_count = |excluding_filter| if filter == excluding_filter { 0 } else { limit + 2 };
        let live_ids = self.live_rooms.iter_from(first_room_id).take(get_row_count(RoomFilter::Ended)).map(|row| row.0);
        let ended_ids =
            self.feed.sequences.iter_from(first_room_id).take(get_row_count(RoomFilter::Live)).map(|row| row.0);
        let mut room_ids = match namespace {
            Some(namespace) => Vec::from_iter(self.namespaces.iter_rooms(namespace.id, first_room_id).take(limit + 2)),
            None => Vec::from_iter(live_ids.chain(ended_ids)),
        };
        room_ids.retain(|room_id| Some(*room_id) != previous_room_id);
        room_ids.sort_unstable();
        let last_room_id = (room_ids.len() > limit).then(|| room_ids[limit - 1]);
        let describe_room = |room_id| match self.get_room_status(room_id) {
            RoomStatus::Live if filter != RoomFilter::Ended => Some((room_id, false)),
            RoomStatus::Ended { .. } if filter != RoomFilter::Live => Some((room_id, true)),
            _ => None,
        };
        let rooms = room_ids.into_iter().take(limit).filter_map(describe_room).collect();
        RoomPage { rooms, last_room_id, is_complete: self.check_sweep(SweepStage::Results).is_ok() }
    }

    fn read_feed(&self, namespace: Option<Namespace>, cursor: Option<FeedCursor>, limit: usize) -> FeedPage {
        let lineage_id = self.get_lineage_id();
        let first_sequence = match cursor {
            Some(cursor) if cursor.lineage_id == lineage_id => cursor.next_sequence,
            Some(cursor) => {
                let ancestor = self.header.ancestors.iter().find(|(ancestor_id, _)| *ancestor_id == cursor.lineage_id);
                ancestor.map_or(0, |(_, end_sequence)| cursor.next_sequence.min(*end_sequence))
            }
            None => 0,
        };
        let audit_sequences = &self.header.audit_sequences;
        let end_sequence = cursor.and_then(|cursor| audit_sequences.get(cursor.audit_count as usize).copied());
        let first_sequence = first_sequence.min(end_sequence.unwrap_or(self.feed.header.next_sequence));
        let (mut ended_rooms, mut lost_rooms, mut retained_count) = (Vec::new(), Vec::new(), 0);
        let mut rows = self.feed.rows.iter_from(first_sequence);
        let page_rows = rows.by_ref().take(namespace.map_or(limit, |_| MAX_PAGE_ROOM_COUNT));
        for (sequence, row) in page_rows.filter(|(_, row)| !self.feed.is_expired(*row, self.get_clock_s())) {
            retained_count += 1;
            let room_ids = if self.lost_rooms.contains_key(row.room_id) { &mut lost_rooms } else { &mut ended_rooms };
            let is_current = !self.feed.superseded_sequences.contains_key(*sequence);
            room_ids.extend((is_current && self.namespaces.is_visible(namespace, row.room_id)).then_some(row.room_id));
            if ended_rooms.len() + lost_rooms.len() == limit {
                break;
            }
        }
        let next_row_sequence = rows.next().map(|(sequence, _)| *sequence);
        let next_sequence = next_row_sequence.unwrap_or(self.feed.header.next_sequence);
        let has_missed_rows = cursor
            .is_some_and(|cursor| cursor.lineage_id != lineage_id || first_sequence + retained_count < next_sequence);
        FeedPage {
            has_gap: has_missed_rows || !lost_rooms.is_empty(),
            has_missed_rows,
            ended_rooms,
            lost_rooms,
            cursor: FeedCursor { lineage_id, audit_count: audit_sequences.len() as u32, next_sequence },
            has_more: next_row_sequence.is_some(),
            is_complete: self.check_sweep(SweepStage::Results).is_ok(),
        }
    }
}

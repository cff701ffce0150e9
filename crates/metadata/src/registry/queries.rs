//! Reads. Each visits at most one page of rows.

use framelog_protocol::RoomId;

use super::Registry;
use super::room_ids::IdClass;
use crate::api::{
    Binding, FeedCursor, FeedPage, MAX_PAGE_ROOM_COUNT, Request, RequestError, RequestResult, Response, RoomFilter,
    RoomPage, RoomStatus, SweepStage,
};

impl Registry {
    /// Fails if the key may have a room that a sweep has not reported yet.
    pub fn find_binding(&self, key_hash: Option<u128>) -> Result<Option<Binding>, RequestError> {
        let Some(key_hash) = key_hash else { return Ok(None) };
        let row = self.find_key_row(key_hash);
        if row.is_none_or(|row| row.is_provisional) {
            self.check_sweep(SweepStage::Keys)?;
        }
        Ok(row.map(|row| row.to_binding()))
    }

    pub fn answer_query(&self, request: &Request) -> RequestResult {
        let clamp_limit = |limit: usize| limit.clamp(1, MAX_PAGE_ROOM_COUNT);
        Ok(match *request {
            Request::GetRoom { room_id } => {
                let status = self.get_room_status(room_id);
                if status == RoomStatus::Unregistered && self.header.ids.classify_id(room_id) == IdClass::Foreign {
                    self.check_sweep(SweepStage::Results)?;
                }
                Response::Room(status)
            }
            Request::ListRooms { previous_room_id, filter, limit } => {
                Response::Rooms(self.list_rooms(previous_room_id, filter, clamp_limit(limit)))
            }
            Request::ReadFeed { cursor, limit } => Response::Feed(self.read_feed(cursor, clamp_limit(limit))),
            _ => unreachable!("{request:?} is no query"),
        })
    }

    fn list_rooms(&self, previous_room_id: Option<RoomId>, filter: RoomFilter, limit: usize) -> RoomPage {
        let first_room_id = previous_room_id.unwrap_or(RoomId(0));
        let get_row_count = |excluding_filter| if filter == excluding_filter { 0 } else { limit + 2 };
        let live_ids = self.live_rooms.iter_from(first_room_id).take(get_row_count(RoomFilter::Ended)).map(|row| row.0);
        let ended_ids =
            self.feed.sequences.iter_from(first_room_id).take(get_row_count(RoomFilter::Live)).map(|row| row.0);
        let mut room_ids =
            Vec::from_iter(live_ids.chain(ended_ids).filter(|room_id| Some(*room_id) != previous_room_id));
        room_ids.sort_unstable();
        let last_room_id = (room_ids.len() > limit).then(|| room_ids[limit - 1]);
        let describe_room = |room_id| match self.get_room_status(room_id) {
            RoomStatus::Live => Some((room_id, false)),
            RoomStatus::Ended { .. } => Some((room_id, true)),
            _ => None,
        };
        let rooms = room_ids.into_iter().take(limit).filter_map(describe_room).collect();
        RoomPage { rooms, last_room_id, is_complete: self.check_sweep(SweepStage::Results).is_ok() }
    }

    fn read_feed(&self, cursor: Option<FeedCursor>, limit: usize) -> FeedPage {
        let lineage_id = self.get_lineage_id();
        let first_sequence = match cursor {
            Some(cursor) if cursor.lineage_id == lineage_id => cursor.next_sequence,
            Some(cursor) => {
                let ancestor = self.header.ancestors.iter().find(|(ancestor_id, _)| *ancestor_id == cursor.lineage_id);
                ancestor.map_or(0, |(_, end_sequence)| cursor.next_sequence.min(*end_sequence))
            }
            None => 0,
        };
        let first_sequence = first_sequence.min(self.feed.header.next_sequence);
        let (mut ended_rooms, mut lost_rooms, mut retained_count) = (Vec::new(), Vec::new(), 0);
        let mut rows = self.feed.rows.iter_from(first_sequence);
        for (sequence, row) in
            rows.by_ref().take(limit).filter(|(_, row)| !self.feed.is_expired(*row, self.get_clock_s()))
        {
            retained_count += 1;
            let room_ids = if self.lost_rooms.contains_key(row.room_id) { &mut lost_rooms } else { &mut ended_rooms };
            room_ids.extend((!self.feed.superseded_sequences.contains_key(*sequence)).then_some(row.room_id));
        }
        let next_row_sequence = rows.next().map(|(sequence, _)| *sequence);
        let next_sequence = next_row_sequence.unwrap_or(self.feed.header.next_sequence);
        let has_missed_rows =
            |cursor: FeedCursor| cursor.lineage_id != lineage_id || first_sequence + retained_count < next_sequence;
        FeedPage {
            has_gap: cursor.is_some_and(has_missed_rows) || !lost_rooms.is_empty(),
            ended_rooms,
            lost_rooms,
            cursor: FeedCursor { lineage_id, next_sequence },
            has_more: next_row_sequence.is_some(),
            is_complete: self.check_sweep(SweepStage::Results).is_ok(),
        }
    }
}

//! A room's life: registered or adopted, ended or lost, and closed.

use framelog_protocol::RoomId;

use super::feed::FeedRow;
use super::keys::{KeyRow, NEVER_S};
use super::room_ids::{IdClass, get_number};
use super::{MAX_EXPIRED_ROW_COUNT, Registry};
use crate::api::{AdoptedRoom, Key, RequestResult, Response, Retention, RoomStatus};

/// How long after its end a room keeps its key.
const KEY_RETENTION_S: u32 = 300;

fn get_key_expiry_s(row: FeedRow) -> u32 {
    row.ended_at_s.saturating_add(KEY_RETENTION_S).min(row.expires_at_s)
}

impl Registry {
    pub(super) fn get_room_status(&self, room_id: RoomId) -> RoomStatus {
        if self.live_rooms.contains_key(room_id) {
            RoomStatus::Live
        } else if let Some(lost_at_s) = self.lost_rooms.get(room_id) {
            if *lost_at_s < self.feed.header.min_ended_at_s { RoomStatus::Closed } else { RoomStatus::Lost }
        } else if let Some((feed_sequence, row)) = self.feed.find_row(room_id) {
            if self.feed.is_expired(row, self.get_clock_s()) {
                RoomStatus::Closed
            } else {
                RoomStatus::Ended { feed_sequence }
            }
        } else if self.can_be_registered(room_id) && !self.closed_numbers.contains_key(get_number(room_id)) {
            RoomStatus::Unregistered
        } else {
            RoomStatus::Closed
        }
    }

    fn can_be_registered(&self, room_id: RoomId) -> bool {
        match self.header.ids.classify_id(room_id) {
            IdClass::Final => false,
            IdClass::Open | IdClass::Unreserved => true,
            IdClass::Foreign => self.is_sweeping(),
        }
    }

    pub(super) fn find_key_row(&self, key_hash: u128) -> Option<&KeyRow> {
        let row = self.keys.rows.get(key_hash.to_le_bytes())?;
        (row.expires_at_s > self.get_clock_s() && self.get_room_status(row.room_id) != RoomStatus::Closed)
            .then_some(row)
    }

    pub(super) fn register_room(&mut self, room_id: RoomId, key: Option<&Key>) -> RequestResult {
        let status = self.get_room_status(room_id);
        let is_open = self.header.ids.classify_id(room_id) == IdClass::Open;
        if let Some(binding) = self.find_binding(key.map(|key| key.key_hash))?.filter(|bound| bound.room_id != room_id)
        {
            if status == RoomStatus::Unregistered && is_open {
                self.close_id(room_id);
            }
            return Ok(Response::Bound(binding));
        }
        match status {
            RoomStatus::Unregistered if is_open => {
                self.live_rooms.insert(room_id, None);
                if let Some(key) = key {
                    self.bind_key(room_id, key, false);
                }
            }
            RoomStatus::Unregistered | RoomStatus::Closed => return Ok(Response::RoomIdClosed),
            // A sweep may have adopted the room. Its tokens are now handed out, so no rival may take its key.
            _ => key.into_iter().for_each(|key| self.bind_key(room_id, key, false)),
        }
        Ok(Response::Registered)
    }

    fn bind_key(&mut self, room_id: RoomId, key: &Key, is_provisional: bool) {
        let (key_hash, mut row) = (key.key_hash.to_le_bytes(), KeyRow::new(room_id, key, is_provisional));
        if self.live_rooms.contains_key(room_id) {
            self.live_rooms.insert(room_id, Some(key_hash));
        } else {
            row.expires_at_s = self.feed.find_row(room_id).map_or(0, |(_, feed_row)| get_key_expiry_s(feed_row));
        }
        if row.expires_at_s > self.get_clock_s() {
            self.keys.insert_row(key_hash, row);
        }
    }

    pub(super) fn adopt_room(&mut self, room: &AdoptedRoom) {
        let (room_id, id_class) = (room.room_id, self.header.ids.classify_id(room.room_id));
        let is_unknown = id_class == IdClass::Foreign
            && !self.live_rooms.contains_key(room_id)
            && !self.lost_rooms.contains_key(room_id)
            && !self.feed.sequences.contains_key(room_id)
            && !self.closed_numbers.contains_key(get_number(room_id));
        let is_current = room.retention.is_some() || room.has_leader || self.is_sweeping();
        if is_unknown && is_current {
            self.live_rooms.insert(room_id, None);
        }
        if let Some(retention) = room.retention {
            self.end_room(room_id, Retention { age_s: if is_unknown { retention.age_s } else { 0 }, ..retention });
        }
        if let Some(key) = room.key.as_ref().filter(|_| id_class == IdClass::Foreign) {
            // A key that has expired can have a later room. Of two rooms with players, that one expires later.
            let expires_at_s = self.feed.find_row(room_id).map_or(NEVER_S, |(_, row)| get_key_expiry_s(row));
            let is_preferred = self
                .find_key_row(key.key_hash)
                .is_none_or(|rival| room.has_players && (rival.is_provisional || rival.expires_at_s < expires_at_s));
            if is_preferred && matches!(self.get_room_status(room_id), RoomStatus::Live | RoomStatus::Ended { .. }) {
                self.bind_key(room_id, key, !room.has_players);
            }
        }
    }

    fn end_room(&mut self, room_id: RoomId, retention: Retention) {
        match self.get_room_status(room_id) {
            RoomStatus::Live | RoomStatus::Lost => {
                let ended_at_s = self.get_clock_s().saturating_sub(retention.age_s);
                self.lost_rooms.remove(room_id);
                self.append_feed_row(room_id, ended_at_s, retention.retention_s);
            }
            // The creation was given up. A registration that is still in flight must not revive the room.
            RoomStatus::Unregistered => self.close_id(room_id),
            RoomStatus::Ended { .. } | RoomStatus::Closed => {}
        }
    }

    fn append_feed_row(&mut self, room_id: RoomId, ended_at_s: u32, retention_s: u32) {
        let row = FeedRow { room_id, ended_at_s, expires_at_s: ended_at_s.saturating_add(retention_s) };
        if let Some(key_hash) = self.live_rooms.remove(room_id).flatten() {
            self.keys.set_expiry(key_hash, room_id, get_key_expiry_s(row));
        }
        // An adopted result that has expired is no news, so it must not show as a gap.
        if ended_at_s == self.get_clock_s() || !self.feed.is_expired(row, self.get_clock_s()) {
            self.feed.append_row(row);
        } else {
            self.close_id(room_id);
        }
    }

    pub(super) fn mark_room_lost(
        &mut self,
        room_id: RoomId,
        searched_status: RoomStatus,
        retention_s: u32,
    ) -> RoomStatus {
        let status = self.get_room_status(room_id);
        if status == searched_status && matches!(status, RoomStatus::Live | RoomStatus::Ended { .. }) {
            self.lost_rooms.insert(room_id, self.get_clock_s());
            self.append_feed_row(room_id, self.get_clock_s(), retention_s);
        }
        self.get_room_status(room_id)
    }

    fn close_id(&mut self, room_id: RoomId) {
        if self.can_be_registered(room_id) {
            self.closed_numbers.insert(get_number(room_id), ());
        }
    }

    pub(super) fn expire_results(&mut self, min_age_s: u32) {
        self.feed.expire_before(self.get_clock_s().saturating_sub(min_age_s));
        self.header.purged_lost_room_id = Some(RoomId(0));
    }

    pub(super) fn remove_expired_rows(&mut self) {
        let clock_s = self.get_clock_s();
        self.header.ids.close_blocks(clock_s);
        self.keys.remove_expired_rows(clock_s, MAX_EXPIRED_ROW_COUNT);
        let mut closed_room_ids = self.feed.remove_expired_rows(clock_s, MAX_EXPIRED_ROW_COUNT);
        if let Some(first_room_id) = self.header.purged_lost_room_id {
            let mut rows = self.lost_rooms.iter_from(first_room_id);
            let expired =
                rows.by_ref().take(MAX_EXPIRED_ROW_COUNT).filter(|row| row.1 < self.feed.header.min_ended_at_s);
            let expired_room_ids = Vec::from_iter(expired.map(|(room_id, _)| *room_id));
            self.header.purged_lost_room_id = rows.next().map(|(room_id, _)| *room_id);
            drop(rows);
            expired_room_ids.iter().for_each(|room_id| _ = self.lost_rooms.remove(*room_id));
            closed_room_ids.extend(expired_room_ids);
        }
        closed_room_ids.into_iter().for_each(|room_id| self.close_id(room_id));

        let final_numbers = self.closed_numbers.iter_from(self.get_lineage_id().0).map(|(number, ())| *number);
        let final_numbers = final_numbers.take_while(|number| *number < self.header.ids.watermark);
        for number in Vec::from_iter(final_numbers.take(MAX_EXPIRED_ROW_COUNT)) {
            self.closed_numbers.remove(number);
        }
    }
}

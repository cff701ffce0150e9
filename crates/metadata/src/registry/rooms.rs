//! A room's life: registered, ended or lost, and closed.

use framelog_protocol::RoomId;

use super::feed::FeedRow;
use super::keys::{KeyHash, KeyRow, NEVER_S};
use super::room_ids::{IdClass, get_number};
use super::{MAX_EXPIRED_ROW_COUNT, Registry};
use crate::api::{Key, RequestResult, Response, Retention, RoomStatus, SweepStage};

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
            IdClass::Open | IdClass::Audited => true,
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
        // Its entry 0 is committed.
        self.uncommitted_rooms.remove(room_id);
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
                    self.bind_key(key.key_hash.to_le_bytes(), KeyRow::new(room_id, key, false));
                }
            }
            RoomStatus::Unregistered | RoomStatus::Closed => return Ok(Response::RoomIdClosed),
            // A sweep may have adopted the room. Its tokens are now handed out, so no rival may take its key.
            _ => key
                .into_iter()
                .for_each(|key| self.bind_key(key.key_hash.to_le_bytes(), KeyRow::new(room_id, key, false))),
        }
        Ok(Response::Registered)
    }

    pub(super) fn get_key_expiry_s(&self, room_id: RoomId) -> u32 {
        match self.live_rooms.contains_key(room_id) {
            true => NEVER_S,
            false => self.feed.find_row(room_id).map_or(0, |(_, row)| get_key_expiry_s(row)),
        }
    }

    pub(super) fn bind_key(&mut self, key_hash: KeyHash, mut row: KeyRow) {
        row.expires_at_s = self.get_key_expiry_s(row.room_id);
        if row.expires_at_s == NEVER_S {
            self.live_rooms.insert(row.room_id, Some(key_hash));
        }
        if row.expires_at_s > self.get_clock_s() {
            self.keys.insert_row(key_hash, row);
        }
    }

    pub(super) fn close_unregistered_id(&mut self, room_id: RoomId) -> Response {
        match self.get_room_status(room_id) {
            RoomStatus::Unregistered | RoomStatus::Closed
                if self.header.ids.classify_id(room_id) != IdClass::Foreign =>
            {
                self.close_id(room_id);
                Response::RoomIdClosed
            }
            status => Response::Room(status),
        }
    }

    pub(super) fn end_room(&mut self, room_id: RoomId, retention: Retention) {
        match self.get_room_status(room_id) {
            RoomStatus::Live | RoomStatus::Uncommitted | RoomStatus::Lost => {
                self.lost_rooms.remove(room_id);
                self.append_feed_row(room_id, retention);
            }
            // The creation was given up. A registration that is still in flight must not revive the room.
            RoomStatus::Unregistered => self.close_id(room_id),
            RoomStatus::Ended { .. } | RoomStatus::Closed => {}
        }
    }

    pub(super) fn append_feed_row(&mut self, room_id: RoomId, Retention { age_s, retention_s }: Retention) {
        let ended_at_s = self.get_clock_s().saturating_sub(age_s);
        // `age_s` is real time and the clock stops in an outage, so the room may have ended after an earlier `ExpireResults`.
        let row = FeedRow {
            room_id,
            ended_at_s: ended_at_s.max(self.feed.header.min_ended_at_s),
            expires_at_s: ended_at_s.saturating_add(retention_s),
        };
        debug_assert!(!self.uncommitted_rooms.contains_key(room_id), "the uncommitted room {room_id} enters the feed");
        self.single_log_rooms.remove(room_id);
        if let Some(key_hash) = self.live_rooms.remove(room_id).flatten() {
            self.keys.set_expiry(key_hash, room_id, get_key_expiry_s(row));
        }
        // An adopted result that has expired is no news, so it must not show as a gap.
        if age_s == 0 || !self.feed.is_expired(row, self.get_clock_s()) {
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
        if self.uncommitted_rooms.contains_key(room_id) {
            // The id is not closed, because a disk that turns up may recover the room.
            if searched_status == RoomStatus::Uncommitted {
                self.remove_adopted_room(room_id);
            }
        } else if self.may_have_expired(room_id) {
            if self.check_sweep(SweepStage::Keys).is_ok() {
                self.remove_adopted_room(room_id);
            }
        } else if status == searched_status && matches!(status, RoomStatus::Live | RoomStatus::Ended { .. }) {
            self.lost_rooms.insert(room_id, self.get_clock_s());
            self.append_feed_row(room_id, Retention { age_s: 0, retention_s });
        }
        self.get_room_status(room_id)
    }

    /// The room's row in the feed is superseded.
    pub(super) fn revive_room(&mut self, room_id: RoomId, key: Option<&Key>) -> RoomStatus {
        if self.get_room_status(room_id) == RoomStatus::Lost {
            self.lost_rooms.remove(room_id);
            self.feed.supersede_row(room_id);
            self.live_rooms.insert(room_id, None);
            if let Some(key) =
                key.filter(|key| self.find_key_row(key.key_hash).is_none_or(|row| row.room_id == room_id))
            {
                self.bind_key(key.key_hash.to_le_bytes(), KeyRow::new(room_id, key, false));
            }
        }
        self.get_room_status(room_id)
    }

    pub(super) fn close_id(&mut self, room_id: RoomId) {
        if self.can_be_registered(room_id) {
            self.closed_numbers.insert(get_number(room_id), ());
        }
    }

    /// Closes the open ids and goes on at `first_number`. Even if old disks hide a reservation, no id is issued twice.
    pub fn restart_ids(&mut self, first_number: u64) {
        self.header.ids.close_blocks(u32::MAX);
        self.remove_final_numbers(usize::MAX);
        self.header.ids.start_range(first_number);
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
        for room_id in closed_room_ids {
            self.close_id(room_id);
            self.update_namespace(room_id, None);
        }
        self.remove_final_numbers(MAX_EXPIRED_ROW_COUNT);
        if self.competing_keys.len() > 0 && !self.is_sweeping() {
            self.remove_settled_competitors(MAX_EXPIRED_ROW_COUNT);
        }
    }

    fn remove_final_numbers(&mut self, max_count: usize) {
        let final_numbers = self.closed_numbers.iter_from(self.header.ids.first_number).map(|(number, ())| *number);
        let final_numbers = final_numbers.take_while(|number| *number < self.header.ids.watermark);
        for number in Vec::from_iter(final_numbers.take(max_count)) {
            self.closed_numbers.remove(number);
        }
    }
}

//! Rebuilds rooms and keys from their holders' reports, which may come in any order.

use framelog_protocol::{RoomId, ServerId};

use super::Registry;
use super::keys::{KeyHash, KeyRow};
use super::room_ids::{IdClass, get_number};
use crate::api::{AdoptedRoom, Key, Response, Retention, RoomStatus};

impl Registry {
    fn is_unknown(&self, room_id: RoomId) -> bool {
        self.header.ids.classify_id(room_id) == IdClass::Foreign
            && !self.live_rooms.contains_key(room_id)
            && !self.lost_rooms.contains_key(room_id)
            && !self.feed.sequences.contains_key(room_id)
            && !self.closed_numbers.contains_key(get_number(room_id))
    }

    /// A key that has expired can have a later room. Of two rooms with players, that one expires later.
    fn offer_key(&mut self, key_hash: KeyHash, row: KeyRow) {
        if matches!(self.get_room_status(row.room_id), RoomStatus::Unregistered | RoomStatus::Closed) {
            return;
        }
        let bound = self.find_key_row(u128::from_le_bytes(key_hash)).cloned();
        let expires_at_s = self.get_key_expiry_s(row.room_id);
        let is_preferred = (bound.as_ref())
            .is_none_or(|bound| (!row.is_provisional, expires_at_s) > (!bound.is_provisional, bound.expires_at_s));
        let keeps_loser = self.is_sweeping() || self.iter_competitors(key_hash).next().is_some();
        let is_competitor = bound.as_ref().is_some_and(|bound| bound.room_id != row.room_id);
        if is_preferred {
            self.bind_key(key_hash, row.clone());
        }
        // The winner may be reported later as ended or discarded.
        let loser = if is_preferred { bound } else { Some(row) };
        if let Some(loser) = loser.filter(|_| is_competitor && keeps_loser) {
            let rival = (key_hash, loser.room_id);
            if self.competing_keys.get(rival).is_none_or(|known| known.is_provisional) {
                self.competing_keys.insert(rival, loser);
            }
        }
    }

    fn offer_reported_key(&mut self, room: &AdoptedRoom) {
        if let Some(key) = room.key.as_ref().filter(|_| self.header.ids.classify_id(room.room_id) == IdClass::Foreign) {
            self.offer_key(key.key_hash.to_le_bytes(), KeyRow::new(room.room_id, key, !room.has_players));
        }
    }

    fn iter_competitors(&self, key_hash: KeyHash) -> impl Iterator<Item = &KeyRow> {
        let rivals = self.competing_keys.iter_from((key_hash, RoomId(0))).take_while(move |(key, _)| key.0 == key_hash);
        rivals.map(|(_, row)| row)
    }

    fn offer_key_to_competitors(&mut self, key_hash: KeyHash) {
        for row in Vec::from_iter(self.iter_competitors(key_hash).cloned()) {
            self.offer_key(key_hash, row);
        }
    }

    /// Returns whether the key has several rooms, and nothing shows which of them has got tokens.
    pub(super) fn is_key_contested(&self, key_hash: KeyHash) -> bool {
        self.find_key_row(u128::from_le_bytes(key_hash)).is_some_and(|bound| {
            let is_contender =
                |row: &KeyRow| row.room_id != bound.room_id && self.get_key_expiry_s(row.room_id) > self.get_clock_s();
            bound.is_provisional && self.iter_competitors(key_hash).any(is_contender)
        })
    }

    /// Removes those of the first `max_row_count` rivals whose keys are not contested.
    pub(super) fn remove_settled_competitors(&mut self, max_row_count: usize) {
        let rivals = self.competing_keys.iter_from(([0; 16], RoomId(0))).take(max_row_count).map(|(rival, _)| *rival);
        for rival in Vec::from_iter(rivals.filter(|(key_hash, _)| !self.is_key_contested(*key_hash))) {
            self.competing_keys.remove(rival);
        }
    }

    pub(super) fn report_end(&mut self, room_id: RoomId, retention: Retention) {
        let retention = Some(retention);
        self.adopt_room(&AdoptedRoom { room_id, key: None, has_players: false, has_leader: false, retention });
    }

    /// Like [`Self::adopt_room`]. After a sweep, an unknown result is from a disk that has missed it, and whose clock has
    /// stood still. It counts as at least as old as the lineage, so that one which the sweep has adopted and the registry
    /// has since deleted does not return.
    pub(super) fn adopt_reported_room(&mut self, server_id: ServerId, mut room: AdoptedRoom) {
        if room.has_leader || self.single_log_rooms.get(room.room_id).is_some_and(|holder_id| *holder_id != server_id) {
            self.single_log_rooms.remove(room.room_id);
        } else if room.retention.is_none() && self.is_unknown(room.room_id) && self.is_sweeping() {
            self.single_log_rooms.insert(room.room_id, server_id);
        }
        if let Some(retention) =
            room.retention.as_mut().filter(|_| self.is_unknown(room.room_id) && !self.is_sweeping())
        {
            retention.age_s = retention.age_s.max(self.get_clock_s() - self.header.lineage_started_at_s);
            if self.get_clock_s().saturating_sub(retention.age_s) < self.get_min_ended_at_s() {
                return;
            }
        }
        self.adopt_room(&room);
    }

    /// Returns whether the only sign of a live room is the replica of a server that had been absent.
    pub(super) fn may_have_expired(&self, room_id: RoomId) -> bool {
        self.single_log_rooms.get(room_id).is_some_and(|server_id| self.members.may_have_been_absent(*server_id))
    }

    fn adopt_room(&mut self, room: &AdoptedRoom) {
        let (room_id, is_unknown) = (room.room_id, self.is_unknown(room.room_id));
        let is_current = room.retention.is_some() || room.has_leader || self.is_sweeping();
        self.uncommitted_rooms.remove(room_id);
        if is_unknown && is_current {
            self.live_rooms.insert(room_id, None);
        } else if room.has_leader {
            // Another server may have reported a partial replay from before the room's recovery.
            // `offer_reported_key` decides on a key that the room no longer has.
            let is_bound = |key: &&Key| self.find_key_row(key.key_hash).is_some_and(|row| row.room_id == room_id);
            self.revive_room(room_id, room.key.as_ref().filter(is_bound));
        }
        let live_key_hash = self.live_rooms.get(room_id).copied().flatten();
        if let Some(Retention { age_s, retention_s }) = room.retention {
            // The retention starts now, because `age_s` includes time in which the feed could not be read. A sweep needs
            // the true age, which orders the rooms of a key.
            let retention = match (is_unknown, self.is_sweeping()) {
                (true, false) => Retention { age_s, retention_s },
                (_, true) => Retention { age_s, retention_s: retention_s.saturating_add(age_s) },
                (false, false) => Retention { age_s: 0, retention_s },
            };
            self.end_room(room_id, retention);
            live_key_hash.into_iter().for_each(|key_hash| self.offer_key_to_competitors(key_hash));
        }
        self.offer_reported_key(room);
    }

    pub(super) fn adopt_uncommitted_room(&mut self, room: &AdoptedRoom) {
        if self.is_unknown(room.room_id) && self.is_sweeping() {
            self.live_rooms.insert(room.room_id, None);
            self.uncommitted_rooms.insert(room.room_id, ());
        }
        self.offer_reported_key(room);
    }

    /// A room that another server has reported as live stays so, because it may have recovered since.
    pub(super) fn adopt_lost_room(&mut self, room: &AdoptedRoom) {
        self.uncommitted_rooms.remove(room.room_id);
        if let Some(retention) = room.retention.filter(|_| self.is_unknown(room.room_id) && self.is_sweeping()) {
            self.lost_rooms.insert(room.room_id, self.get_clock_s());
            self.append_feed_row(room.room_id, retention);
        }
        self.offer_reported_key(room);
    }

    fn find_bound_hash(&self, room_id: RoomId) -> Option<KeyHash> {
        let key_hash = self.live_rooms.get(room_id).copied().flatten();
        key_hash.filter(|hash| self.keys.rows.get(*hash).is_some_and(|row| row.room_id == room_id))
    }

    /// Returns whether a request with the room's key gets the room.
    fn may_have_tokens(&self, room_id: RoomId) -> bool {
        self.find_bound_hash(room_id).is_some_and(|hash| self.find_binding(Some(u128::from_le_bytes(hash))).is_ok())
    }

    pub(super) fn withdraw_room(&mut self, room_id: RoomId) -> Response {
        if self.header.ids.classify_id(room_id) != IdClass::Foreign {
            return self.close_unregistered_id(room_id);
        }
        let status = self.get_room_status(room_id);
        if self.may_have_tokens(room_id) || matches!(status, RoomStatus::Ended { .. } | RoomStatus::Lost) {
            return Response::Room(status);
        }
        // Also after the sweep, because a replica that regains a leader is reported again.
        self.closed_numbers.insert(get_number(room_id), ());
        self.remove_adopted_room(room_id);
        Response::RoomIdClosed
    }

    pub(super) fn discard_room(&mut self, room_id: RoomId, retention: Retention) {
        if self.may_have_tokens(room_id) || self.lost_rooms.contains_key(room_id) {
            return self.report_end(room_id, retention);
        }
        self.close_id(room_id);
        self.remove_adopted_room(room_id);
    }

    /// Removes a live room without a trace in the feed, and passes its key on to any rival.
    pub(super) fn remove_adopted_room(&mut self, room_id: RoomId) {
        let bound_hash = self.find_bound_hash(room_id);
        self.live_rooms.remove(room_id);
        self.single_log_rooms.remove(room_id);
        self.uncommitted_rooms.remove(room_id);
        if let Some(key_hash) = bound_hash {
            self.keys.set_expiry(key_hash, room_id, 0);
            self.offer_key_to_competitors(key_hash);
        }
    }
}

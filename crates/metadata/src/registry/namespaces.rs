//! The namespace of each room that has one, and the number of live rooms in each namespace.

use framelog_protocol::{RoomId, ServerId};

use super::Registry;
use super::paged_map::PagedMap;
use crate::api::{AdoptedRoom, Namespace, Request, RequestResult, Response, RoomStatus};

#[derive(Clone, Debug, Default)]
pub(crate) struct Namespaces {
    /// The namespace's id, and whether the room is live. The other tables are indexes.
    pub(super) rows: PagedMap<RoomId, (u64, bool)>,
    room_ids: PagedMap<(u64, RoomId), ()>,
    live_counts: PagedMap<u64, u32>,
}

impl Namespaces {
    pub fn is_full(&self, namespace: Option<Namespace>) -> bool {
        let Some(Namespace { id, max_live_room_count: Some(max_count) }) = namespace else { return false };
        self.count_live_rooms(id) >= max_count
    }

    fn count_live_rooms(&self, namespace_id: u64) -> u32 {
        self.live_counts.get(namespace_id).copied().unwrap_or(0)
    }

    /// A request without a namespace sees every room.
    pub(super) fn is_visible(&self, namespace: Option<Namespace>, room_id: RoomId) -> bool {
        namespace.is_none_or(|namespace| self.room_ids.contains_key((namespace.id, room_id)))
    }

    pub(super) fn iter_rooms(&self, namespace_id: u64, first_room_id: RoomId) -> impl Iterator<Item = RoomId> {
        let keys = self.room_ids.iter_from((namespace_id, first_room_id)).map(|(key, ())| *key);
        keys.take_while(move |key| key.0 == namespace_id).map(|key| key.1)
    }

    pub(super) fn insert_row(&mut self, room_id: RoomId, namespace_id: u64, is_live: bool) {
        self.rows.insert(room_id, (namespace_id, is_live));
        self.room_ids.insert((namespace_id, room_id), ());
        self.live_counts.insert(namespace_id, self.count_live_rooms(namespace_id) + u32::from(is_live));
    }

    fn remove_row(&mut self, room_id: RoomId) -> Option<u64> {
        let (namespace_id, is_live) = self.rows.remove(room_id)?;
        self.room_ids.remove((namespace_id, room_id));
        self.live_counts.insert(namespace_id, self.count_live_rooms(namespace_id) - u32::from(is_live));
        Some(namespace_id)
    }
}

impl Registry {
    pub(super) fn apply_in_namespace(&mut self, server_id: ServerId, request: &Request) -> RequestResult {
        let (namespace, request) = request.split_namespace();
        let room_id = match *request {
            Request::RegisterRoom { room_id, ref key }
                if self.namespaces.is_full(namespace)
                    && self.get_room_status(room_id) == RoomStatus::Unregistered
                    && self.find_binding(key.as_ref().map(|key| key.key_hash))?.is_none() =>
            {
                self.close_id(room_id);
                return Ok(Response::QuotaExceeded);
            }
            Request::RegisterRoom { room_id, .. }
            | Request::EndRoom { room_id, .. }
            | Request::MarkRoomLost { room_id, .. }
            | Request::ReviveRoom { room_id, .. }
            | Request::WithdrawRoom { room_id }
            | Request::DiscardRoom { room_id, .. }
            | Request::AdoptLostRoom(AdoptedRoom { room_id, .. })
            | Request::AdoptUncommittedRoom(AdoptedRoom { room_id, .. })
            | Request::AdoptRoom(AdoptedRoom { room_id, .. }) => Some(room_id),
            _ => None,
        };
        let result = self.apply_request(server_id, request.clone());
        room_id.into_iter().for_each(|room_id| self.update_namespace(room_id, namespace));
        result
    }

    /// Call it after each change of the room's rows. Without `namespace`, the room keeps the one that it has.
    pub(super) fn update_namespace(&mut self, room_id: RoomId, namespace: Option<Namespace>) {
        let Some(namespace_id) = self.namespaces.remove_row(room_id).or(namespace.map(|namespace| namespace.id)) else {
            return;
        };
        let is_live = self.live_rooms.contains_key(room_id);
        if is_live || self.feed.sequences.contains_key(room_id) || self.lost_rooms.contains_key(room_id) {
            self.namespaces.insert_row(room_id, namespace_id, is_live);
        }
    }
}

//! The requests of a room's life, one at a time.

use framelog_metadata::{
    AdoptedRoom, FeedCursor, FeedPage, Key, MemberState, Request, RequestError, Response, Retention, RoomStatus,
};
use framelog_protocol::{RoomId, ServerAddress};

use crate::harness::{Harness, SECOND, get_id};

pub const RETENTION: Retention = Retention { age_s: 0, retention_s: 3600 };

pub fn build_key(key_index: u64) -> Key {
    let token_addresses = vec![ServerAddress::V4("10.0.0.1:7902".parse().unwrap()); 4];
    let key_hash = u128::from(key_index + 1).wrapping_mul(0x2d35_8dcc_aa6c_78a5_8bb8_4b93_962e_acc9);
    Key { key_hash, request_digest: key_hash as u64, token_addresses }
}

pub fn build_room(room_id: RoomId, key_index: u64) -> AdoptedRoom {
    AdoptedRoom { room_id, key: Some(build_key(key_index)), has_players: true, has_leader: false, retention: None }
}

impl Harness {
    /// Stores the room on three consecutive servers, which are in three zones.
    pub fn store_room(&mut self, room: AdoptedRoom) {
        let first_index = room.room_id.0 as usize % (self.servers.len() - 2);
        self.servers[first_index..][..3]
            .iter_mut()
            .for_each(|server| _ = server.rooms.insert(room.room_id, room.clone()));
    }

    #[track_caller]
    pub fn create_room(&mut self, index: usize, key_index: u64) -> Result<RoomId, RequestError> {
        let key = build_key(key_index);
        let room_id = match self.run_request(index, Request::BeginCreation { key_hash: Some(key.key_hash) })? {
            Response::NewRoomId(room_id) => room_id,
            Response::Bound(binding) => return Ok(binding.room_id),
            response => panic!("unexpected {response:?}"),
        };
        assert_eq!(self.run_request(index, Request::RegisterRoom { room_id, key: Some(key) })?, Response::Registered);
        self.store_room(build_room(room_id, key_index));
        Ok(room_id)
    }

    /// Returns the rooms of keys `0..room_count`.
    #[track_caller]
    pub fn create_rooms(&mut self, index: usize, room_count: u64) -> Vec<RoomId> {
        (0..room_count).map(|key_index| self.create_room(index, key_index).unwrap()).collect()
    }

    #[track_caller]
    pub fn end_room(&mut self, index: usize, room_id: RoomId) {
        let stored_rooms = self.servers.iter_mut().filter_map(|server| server.rooms.get_mut(&room_id));
        stored_rooms.for_each(|room| room.retention = Some(RETENTION));
        assert_eq!(self.run_request(index, Request::EndRoom { room_id, retention: RETENTION }), Ok(Response::Done));
    }

    #[track_caller]
    pub fn get_room(&mut self, index: usize, room_id: RoomId) -> Result<RoomStatus, RequestError> {
        let Response::Room(status) = self.run_request(index, Request::GetRoom { room_id })? else {
            panic!("not a room")
        };
        Ok(status)
    }

    #[track_caller]
    pub fn read_feed(&mut self, index: usize, cursor: Option<FeedCursor>) -> FeedPage {
        let result = self.run_request(index, Request::ReadFeed { cursor, limit: usize::MAX });
        let Ok(Response::Feed(page)) = result else { panic!("unexpected {result:?}") };
        page
    }

    /// Asserts that the registry has every room without a sweep, which could hide a lost commit.
    #[track_caller]
    pub fn assert_rooms_survived(&mut self, index: usize, room_ids: &[RoomId], cursor: FeedCursor) {
        assert_eq!(self.read_feed(index, Some(cursor)).cursor.lineage_id, cursor.lineage_id);
        assert_eq!(self.create_rooms(index, room_ids.len() as u64), room_ids);
    }

    pub fn get_member_state(&self, index: usize, member_index: usize) -> Option<MemberState> {
        self.get_metadata(index)
            .iter_members()
            .find(|info| info.server_id == get_id(member_index))
            .map(|info| info.state)
    }

    #[track_caller]
    pub fn drain_server(&mut self, index: usize) {
        self.call_server(index, |metadata| metadata.start_drain());
        self.wait_until(3 * SECOND, |harness| harness.get_status(index).is_vote_released);
        assert_eq!(self.run_request(index, Request::Leave), Ok(Response::Done));
        self.kill_servers([index]);
    }
}

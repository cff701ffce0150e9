//! The node as its control plane sees it.

use std::net::SocketAddr;
use std::ops::Range;

use framelog_cluster::{LocalRoom, StuckReplica};
use framelog_file_queue::{ChunkStream, FileQueue};
use framelog_peer::PeerMessage;
use framelog_protocol::{
    BootId, Control, ControlError, Creation, EndReason, Entry, Grant, History, LinkId, Member, MemberId, RoomId,
    RoomSettings, ServerAddress,
};
use framelog_replica_manager::describe_stuck_replica;
use framelog_replication::Replica;
use framelog_room::Room;
use framelog_room_store::HistoryStore;

use crate::context::Context;
use crate::room_table::RoomTable;

pub(crate) struct ClusterHost<'a> {
    pub context: &'a mut Context,
    pub rooms: &'a mut RoomTable,
    pub history: &'a HistoryStore,
}

impl framelog_cluster::Host for ClusterHost<'_> {
    fn send_message(&mut self, peer_address: SocketAddr, boot_id: BootId, message: &[u8]) {
        self.context.transport.send_untargeted(
            self.context.now_us,
            peer_address,
            boot_id,
            PeerMessage::Cluster(message),
        );
    }

    fn send_handshake(&mut self, peer_address: SocketAddr, message: &[u8]) {
        self.context.transport.send_handshake(peer_address, LinkId::default(), message);
    }

    fn create_room(&mut self, room_id: RoomId, members: [Member; 3], creation: &Creation) {
        if self.rooms.is_full()
            || self.rooms.find_index(room_id).is_some()
            || self.rooms.tombstones.contains_key(&room_id)
        {
            return;
        }
        let mut payload = Vec::new();
        Entry::Created(creation.clone()).encode(&mut payload);
        let (now_us, base_sequence) = (self.context.now_us, self.context.wal.get_open_sequence());
        match Replica::create(now_us, members, &payload, &mut self.context.get_host(room_id)) {
            Ok(replica) => self.rooms.insert_room(self.context, room_id, replica, base_sequence),
            Err(error) => tracing::error!(room = %room_id, %error, "could not create the room's log"),
        }
    }

    fn get_room(&self, room_id: RoomId) -> Option<LocalRoom<'_>> {
        let room = self.rooms.find_room(room_id)?;
        let replica = room.get_replica();
        Some(LocalRoom {
            history: room.get_history()?,
            replicas: replica.get_members().copied().collect(),
            leader: replica.get_leader().map(|leader| leader.id),
            is_current: replica.is_current_leader(),
        })
    }

    fn list_replicas(&self) -> Vec<RoomId> {
        self.rooms.iter().map(|slot| slot.room_id).collect()
    }

    fn get_first_entry(&self, room_id: RoomId) -> Option<(Creation, Vec<Member>)> {
        let room = self.rooms.find_room(room_id)?;
        let log = room.get_replica().get_log();
        let creation = match room.get_history() {
            Some(history) => history.get_creation().clone(),
            None => History::from_first_entry(log.get_payloads(0, log.get_length().min(1)).next()?)
                .ok()?
                .get_creation()
                .clone(),
        };
        Some((creation, room.get_replica().get_members().copied().collect()))
    }

    fn has_replica(&self, room_id: RoomId) -> bool {
        self.rooms.find_index(room_id).is_some()
    }

    fn lacks_leader_and_end(&self, room_id: RoomId) -> bool {
        self.rooms.find_room(room_id).is_some_and(Room::lacks_leader_and_end)
    }

    fn has_uncommitted_discard(&self, room_id: RoomId) -> bool {
        let Some(replica) = self.rooms.find_room(room_id).map(Room::get_replica) else { return false };
        let mut payloads = replica.get_log().get_payloads(replica.get_commit_length(), replica.get_log().get_length());
        payloads.any(
            |payload| matches!(Entry::decode(payload), Ok(Entry::Ended(end)) if end.reason == EndReason::Discarded),
        )
    }

    fn list_uncommitted_rooms(&self) -> Vec<RoomId> {
        self.rooms.list_uncommitted_rooms()
    }

    fn end_room(&mut self, room_id: RoomId, reason: EndReason) {
        self.rooms.apply_event(room_id, self.context, |room, host| room.end(reason, host));
    }

    fn control_room(&mut self, room_id: RoomId, control: &Control) -> Result<Option<u32>, ControlError> {
        let now_us = self.context.now_us;
        self.rooms
            .apply_event(room_id, self.context, |room, host| room.handle_control(now_us, control, host))
            .unwrap_or(Ok(None))
    }

    fn read_visible_entries(&mut self, room_id: RoomId, indices: Range<u32>, delay_ms: u32) -> Option<(u32, Vec<u8>)> {
        let now_us = self.context.now_us;
        self.rooms
            .apply_event(room_id, self.context, |room, host| room.read_visible_entries(now_us, indices, delay_ms, host))
    }

    fn open_entry_stream(&self, room_id: RoomId) -> Option<ChunkStream> {
        let room = self.rooms.find_room(room_id)?;
        self.history.open_entry_stream(room_id, room.get_replica().get_log(), room.get_end_length()?)
    }

    fn open_committed_stream(&self, room_id: RoomId) -> Option<ChunkStream> {
        let replica = self.rooms.find_room(room_id)?.get_replica();
        self.history.open_entry_stream(room_id, replica.get_log(), replica.get_commit_length())
    }

    fn get_stuck_replica(&self, room_id: RoomId) -> Option<StuckReplica> {
        describe_stuck_replica(self.context.now_us, self.context.get_local().id, self.rooms.find_room(room_id)?)
    }

    fn get_file_queue(&mut self) -> &mut FileQueue {
        &mut self.context.file_queue
    }

    fn issue_token(
        &self,
        room_id: RoomId,
        grant: Grant,
        settings: &RoomSettings,
        addresses: &[ServerAddress],
    ) -> String {
        let mut token = self.context.key_ring.issue_token(room_id, grant, *settings, addresses.iter().copied());
        token.gateway_ports = self.context.gateway_ports;
        token.with_bootstrap_address(self.context.bootstrap_address.as_ref()).to_string()
    }
}

impl framelog_cluster::PlacementHost for ClusterHost<'_> {
    fn is_suspected(&self, member_id: MemberId) -> bool {
        self.context.detector.is_suspected(member_id)
    }

    fn can_accept_rooms(&self) -> bool {
        self.context.health.can_accept_rooms()
    }
}

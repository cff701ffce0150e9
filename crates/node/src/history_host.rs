//! The node as its history store sees it.

use framelog_file_queue::FileQueue;
use framelog_peer::{FailureDetector, PeerMessage};
use framelog_protocol::{Member, MemberId, RoomId};
use framelog_replica_manager::RepairMessage;
use framelog_replication::{Replica, Tombstone};
use framelog_room::Room;
use framelog_room_store::{PrefixUpdate, StepOutcome};
use rand::Rng;

use crate::context::Context;
use crate::room_table::RoomTable;

pub(crate) struct HistoryHost<'a> {
    pub context: &'a mut Context,
    pub rooms: &'a mut RoomTable,
}

impl framelog_room_store::HistoryHost for HistoryHost<'_> {
    #[inline]
    fn get_now_us(&self) -> u64 {
        self.context.now_us
    }

    fn get_local_id(&self) -> MemberId {
        self.context.get_local().id
    }

    fn get_detector(&self) -> &FailureDetector {
        &self.context.detector
    }

    fn find_room(&self, room_id: RoomId) -> Option<&Room> {
        self.rooms.find_room(room_id)
    }

    fn find_tombstone(&self, room_id: RoomId) -> Option<&Tombstone> {
        self.rooms.tombstones.get_unexpired(&room_id).map(|slot| &slot.tombstone)
    }

    fn update_prefix(&mut self, room_id: RoomId, update: PrefixUpdate) {
        let now_us = self.context.now_us;
        self.rooms.apply_event(room_id, self.context, |room, host| update.apply(now_us, room, host));
    }

    fn get_file_queue(&mut self) -> &mut FileQueue {
        &mut self.context.file_queue
    }

    fn send_message(&mut self, room_id: RoomId, recipient: &Member, bytes: &[u8]) {
        self.context.send_message(recipient, PeerMessage::History(room_id, bytes));
    }

    fn report_prefix_step(&mut self, room_id: RoomId, outcome: StepOutcome) {
        let replica = self.rooms.find_room(room_id).map(Room::get_replica).filter(|replica| !replica.is_leader());
        let Some(leader) = replica.and_then(Replica::get_leader) else { return };
        let message = match outcome {
            StepOutcome::Stored { missing_count } => RepairMessage::PrefixProgress { room_id, missing_count },
            StepOutcome::WriteFailed => RepairMessage::PrefixFailure { room_id },
        };
        self.context.send_repair_message(leader, message);
    }

    fn take_upload_budget(&mut self, byte_count: usize) -> bool {
        self.context.take_prefix_budget(byte_count)
    }

    fn get_random(&mut self) -> u64 {
        self.context.random.random()
    }
}

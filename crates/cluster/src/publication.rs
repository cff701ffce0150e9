//! Connects the local rooms and the local part of the directory to the [`Publisher`](crate::publisher::Publisher).

use framelog_archive::Membership;
use framelog_protocol::{Member, RoomId};

use crate::message::{Context, Message};
use crate::publisher::{Publication, PublicationMessage};
use crate::state::State;
use crate::view::{Shard, hash_members};

/// Finding a record's owners takes one hash for each node. This many are about 0.5 ms of work.
pub(crate) const OWNER_HASHES_PER_TICK: usize = 1 << 15;
const MAX_RECORDS_PER_TICK: usize = 1024;

impl State {
    /// Returns how many records one tick may find the owners of.
    pub fn get_record_budget(&self) -> usize {
        (OWNER_HASHES_PER_TICK / self.membership.get_view().get_entries().len()).clamp(1, MAX_RECORDS_PER_TICK)
    }

    /// Enqueues the room's current state for its owners.
    pub fn publish_room(&mut self, room_id: RoomId) {
        let owners = self.membership.get_view().get_owners(Shard::from_room_id(room_id));
        let record_id = self.local_rooms.mark_published(self.now_us, room_id, hash_members(&owners));
        self.publisher.enqueue_record(record_id, &owners);
    }

    /// Checks some of the records, live rooms first, and enqueues those whose owners have changed.
    pub fn scan_owners(&mut self) {
        for _ in 0..self.get_record_budget() {
            let view = self.membership.get_view();
            let next_record =
                self.local_rooms.poll_scanned_live_room().or_else(|| self.local_rooms.poll_scanned_ended_room());
            let Some((record_id, owners_hash)) = next_record else {
                return self.publisher.remove_departed_owners(view);
            };
            if owners_hash != hash_members(&view.get_owners(record_id.get_shard())) {
                self.publish_room(record_id.get_room_id());
            }
        }
    }

    pub fn send_publications(&mut self, context: &mut Context) {
        let (now_us, view) = (context.now_us, self.membership.get_view());
        self.publisher
            .send_batches(context, view, |room_id| self.local_rooms.get_publication_lifetime_s(now_us, room_id));
    }

    pub fn handle_publication_message(&mut self, context: &mut Context, sender: &Member, message: PublicationMessage) {
        match message {
            PublicationMessage::Batch { batch_id, publications } => {
                let is_staying = |node_id| self.membership.get_view().find_member(node_id).is_some();
                for Publication { room_id, lifetime_s } in publications {
                    self.directory.publish_holder(self.now_us, room_id, sender.id.node_id, lifetime_s, is_staying);
                }
                context.send_message(sender, Message::Publication(PublicationMessage::Acknowledgement { batch_id }));
            }
            PublicationMessage::Acknowledgement { batch_id } => {
                let delay_us = self.publisher.handle_acknowledgement(context.now_us, sender.id, batch_id);
                // A delay includes retransmissions, so it can only show that the estimate is too long.
                let is_sample = |delay_us: &u64| {
                    sender.id.node_id.server_id != self.local.id.node_id.server_id
                        && *delay_us < context.round_trip_us * 5 / 4
                };
                delay_us
                    .filter(is_sample)
                    .into_iter()
                    .for_each(|delay_us| self.membership.add_round_trip_sample(delay_us));
            }
        }
    }

    /// Returns whether every local room is known to two of its current owners.
    pub fn is_directory_handed_over(&self) -> bool {
        let mut pending_records = self.publisher.iter_pending_records(self.local.id.node_id.server_id);
        !self.local_rooms.has_unqueued_rooms() && pending_records.next().is_none()
    }
}

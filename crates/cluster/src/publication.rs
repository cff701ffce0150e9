//! Connects the local rooms and the local part of the directory to the [`Publisher`](crate::publisher::Publisher), and
//! tells other nodes how far it has come.

use std::collections::BTreeSet;

use framelog_protocol::{Member, RoomId};

use crate::Host;
use crate::completeness::{CompletenessMessage, MAX_PENDING_SHARD_COUNT};
use crate::directory::{KeyBinding, PUBLICATION_LIFETIME_S, StalledRooms, has_key};
use crate::failure_reports::{FailureKnowledge, MAX_FAILED_NODE_COUNT};
use crate::membership::MembershipMessage;
use crate::message::{Context, Message};
use crate::publisher::{Publication, PublicationMessage, RecordId};
use crate::state::State;
use crate::view::{Shard, hash_members};

/// Finding a record's owners takes one hash for each node. This many are about 0.5 ms of work.
const OWNER_HASHES_PER_TICK: usize = 1 << 15;
const MAX_RECORDS_PER_TICK: usize = 1024;
/// A node that fails earlier after it has joined a majority is listed as down while the previous failures are still awaited.
pub(crate) const RECOVERY_CHECK_INTERVAL_US: u64 = 3_000_000;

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

    /// Call it whenever the alive nodes change.
    pub fn restart_owner_scans(&mut self) {
        self.local_rooms.restart_owner_scans();
        self.directory.restart_owner_scan();
    }

    pub fn has_unqueued_records(&self) -> bool {
        self.local_rooms.has_unqueued_rooms() || self.directory.is_scanning_owners()
    }

    /// Checks some of the records, live rooms first, and enqueues those whose owners have changed.
    pub fn scan_owners(&mut self) {
        for _ in 0..self.get_record_budget() {
            let view = self.membership.get_view();
            let next_record = (self.local_rooms.poll_scanned_live_room())
                .or_else(|| self.directory.poll_scanned_key())
                .or_else(|| self.local_rooms.poll_scanned_ended_room());
            let Some((record_id, owners_hash)) = next_record else {
                return self.publisher.remove_departed_owners(view);
            };
            match record_id {
                _ if owners_hash == hash_members(&view.get_owners(record_id.get_shard())) => {}
                RecordId::LiveRoom(room_id) | RecordId::EndedRoom(room_id) => self.publish_room(room_id),
                RecordId::Key(idempotency_hash) => self.forward_key(idempotency_hash),
            }
        }
    }

    fn forward_key(&mut self, idempotency_hash: u128) {
        let owners = self.membership.get_view().get_owners(Shard::from_idempotency_hash(idempotency_hash));
        self.directory.set_owners_hash(idempotency_hash, hash_members(&owners));
        if self.directory.describe_key(self.now_us, idempotency_hash).is_some() {
            self.publisher.enqueue_record(RecordId::Key(idempotency_hash), &owners);
        }
    }

    /// Notes the owners of a binding that has just been stored. If the local node is not one of them, the sender's
    /// member list was outdated, and the binding is forwarded.
    pub fn register_new_binding(&mut self, idempotency_hash: u128) {
        let owners = self.membership.get_view().get_owners(Shard::from_idempotency_hash(idempotency_hash));
        match owners.contains(&self.local) {
            true => self.directory.set_owners_hash(idempotency_hash, hash_members(&owners)),
            false => self.forward_key(idempotency_hash),
        }
    }

    pub fn send_publications(&mut self, context: &mut Context) {
        let (now_us, view) = (context.now_us, self.membership.get_view());
        self.publisher.send_batches(context, view, self.config.get_retention_s(), |host, record_id| match record_id {
            RecordId::LiveRoom(room_id) | RecordId::EndedRoom(room_id) => {
                let binding = self.local_rooms.find_binding(host, &self.archive, &self.local, room_id);
                let binding = binding.filter(|binding| {
                    has_key(binding.creation.idempotency_hash) || !self.local_rooms.has_ended(room_id)
                });
                let lifetime_s = self.local_rooms.get_publication_lifetime_s(now_us, room_id);
                Some(Publication::Room { room_id, lifetime_s, binding: binding.map(Box::new) })
            }
            RecordId::Key(idempotency_hash) => self.directory.describe_key(now_us, idempotency_hash),
        });
    }

    pub fn handle_publication_message(&mut self, context: &mut Context, sender: &Member, message: PublicationMessage) {
        match message {
            PublicationMessage::Batch { batch_id, publications, retention_s } => {
                let excess_retention_s = retention_s.saturating_sub(self.config.get_retention_s());
                publications
                    .into_iter()
                    .for_each(|publication| self.store_publication(sender, publication, excess_retention_s));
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

    fn store_publication(&mut self, sender: &Member, publication: Publication, excess_retention_s: u32) {
        match publication {
            Publication::Room { room_id, lifetime_s, binding } => {
                self.directory.publish_holder(self.now_us, room_id, sender.id, lifetime_s, excess_retention_s);
                binding.into_iter().for_each(|binding| self.store_binding(binding, PUBLICATION_LIFETIME_S));
            }
            Publication::Key { idempotency_hash, lifetime_s, binding, is_chosen, stalled_room_ids } => {
                for room_id in stalled_room_ids {
                    self.store_stalled_room(idempotency_hash, room_id, lifetime_s);
                }
                if let Some(binding) = binding {
                    self.store_binding(binding.clone(), lifetime_s);
                    if is_chosen {
                        self.directory.mark_chosen(binding);
                    }
                }
            }
        }
    }

    /// A room without a leader cannot be moved, and a draining node may have its last replica. The owners then go on
    /// answering "unavailable" for the room and its key.
    pub fn publish_stalled_rooms(&mut self, stalled_rooms: StalledRooms) {
        for (room_id, idempotency_hash) in stalled_rooms {
            self.store_stalled_room(idempotency_hash, room_id, PUBLICATION_LIFETIME_S);
        }
    }

    /// Has the owners store the keys of the rooms that have had no leader since the start, or whose other replicas are
    /// down or have restarted. The wait for those ends, so the local node's failure would count as the only one.
    pub fn publish_unrecovered_rooms(&mut self, host: &dyn Host) {
        let view = self.membership.get_view();
        let is_due = self.now_us >= self.next_recovery_check_us;
        if is_due || !view.is_settled || !view.has_majority {
            self.next_recovery_check_us = self.now_us + RECOVERY_CHECK_INTERVAL_US;
        }
        if !is_due
            || !view.has_majority
            || self.completeness.get_unconfirmed_nodes().iter_absent_nodes(view).next().is_none()
        {
            return;
        }
        let mut rooms = host.list_stalled_rooms();
        rooms.retain(|(room_id, _)| !self.completeness.has_caught_up(Shard::from_room_id(*room_id)));
        // A later run of a member's node may have an empty disk.
        let is_running = |member: &&Member| view.is_running(member.id);
        rooms.extend(self.local_rooms.iter_live_rooms(..).filter_map(|room_id| {
            let room = host.get_room(room_id).filter(|room| room.replicas.iter().filter(is_running).count() < 2)?;
            Some((room_id, room.history.get_creation().idempotency_hash))
        }));
        for (room_id, idempotency_hash) in rooms {
            if has_key(idempotency_hash)
                && self.directory.insert_stalled_room(self.now_us, idempotency_hash, room_id, PUBLICATION_LIFETIME_S)
            {
                self.forward_key(idempotency_hash);
            }
        }
    }

    fn store_stalled_room(&mut self, idempotency_hash: u128, room_id: RoomId, lifetime_s: u32) {
        if self.directory.insert_stalled_room(self.now_us, idempotency_hash, room_id, lifetime_s) {
            self.register_new_binding(idempotency_hash);
        }
    }

    fn store_binding(&mut self, binding: Box<KeyBinding>, lifetime_s: u32) {
        let idempotency_hash = binding.creation.idempotency_hash;
        let is_new = !self.directory.has_lasting_binding(self.now_us, idempotency_hash);
        // A node that is unconfirmed or has just arrived can bring rooms from before the local node was established.
        let is_established = is_new
            && self.is_established_owner(idempotency_hash)
            && !self.completeness.is_awaiting_arrivals()
            && !self.completeness.get_unconfirmed_nodes().may_hold_rooms(self.now_us);
        self.directory.publish_binding(self.now_us, binding, lifetime_s, is_established);
        // Two nodes with different member lists must not pass a short-lived binding back and forth.
        if is_new && self.directory.has_lasting_binding(self.now_us, idempotency_hash) {
            self.register_new_binding(idempotency_hash);
        }
    }

    pub fn handle_completeness_message(
        &mut self,
        context: &mut Context,
        sender: &Member,
        message: CompletenessMessage,
    ) {
        match message {
            CompletenessMessage::Request { round_id, running_fingerprint, page_request } => {
                if running_fingerprint != self.membership.get_view().running_fingerprint {
                    self.membership.request_sync(sender);
                }
                let pending_shards = self.list_pending_shards(context, sender, running_fingerprint);
                let view = self.membership.get_view();
                let failed = view.iter_awaited_failures();
                let is_majority = view.is_awaiting_former_majority();
                let failed_node_ids = failed.map(|entry| entry.member.id.node_id).take(MAX_FAILED_NODE_COUNT).collect();
                let unconfirmed_nodes = self.completeness.get_unconfirmed_nodes();
                let page = unconfirmed_nodes.build_page(self.now_us, view, page_request);
                let knowledge = self.completeness.get_failure_knowledge(view, self.local.id);
                let reply = CompletenessMessage::Reply {
                    round_id,
                    pending_shards,
                    failed_node_ids,
                    page,
                    knowledge,
                    is_majority,
                    has_empty_disk: self.completeness.has_empty_disk,
                };
                context.send_message(sender, Message::Completeness(reply));
            }
            CompletenessMessage::Reply {
                round_id,
                pending_shards,
                failed_node_ids,
                page,
                knowledge,
                is_majority,
                has_empty_disk,
            } => {
                if has_empty_disk {
                    self.await_failures_beside_lost_disk(sender);
                }
                let pending_shards = pending_shards.filter(|_| page.get_continuation().is_none());
                // A node that starts from an old disk takes for new the failures that established nodes have accounted for.
                let is_sender_behind = knowledge == FailureKnowledge::Incomplete && self.completeness.is_established();
                let is_outdated = |node_id, generation| {
                    is_sender_behind && self.membership.get_departures().has_later_failure(node_id, generation)
                };
                self.completeness.handle_page(context, self.membership.get_view(), sender, round_id, page, is_outdated);
                let has_unknown_failures =
                    failed_node_ids.iter().any(|node_id| self.membership.get_view().get_entry(*node_id).is_none());
                if let Some(pending_shards) = &pending_shards
                    && round_id <= self.now_us
                    && self.membership.get_view().iter_awaited_failures().next().is_some()
                {
                    let awaited_ids = (knowledge == FailureKnowledge::Complete).then(|| failed_node_ids.clone());
                    self.completeness.failure_reports.insert_report(sender.id, round_id, awaited_ids);
                    // A node that was cut off has not seen the majority shrink to the nodes that are still missing.
                    if is_majority && !self.completeness.is_established() {
                        self.membership.add_missing_majority(&failed_node_ids);
                    }
                    if pending_shards.is_empty() {
                        self.membership.record_confirmation(sender.id, round_id);
                    }
                }
                // The last page has brought their ages, by which the wait for them ends.
                if has_unknown_failures && pending_shards.is_some() {
                    context
                        .send_message(sender, Message::Membership(MembershipMessage::OverdueRequest(failed_node_ids)));
                }
                self.completeness.handle_reply(sender.id, round_id, pending_shards, has_unknown_failures);
            }
        }
    }

    /// A key in two zones can have been only on the lost disk of `member` and in a zone that has failed.
    fn await_failures_beside_lost_disk(&mut self, member: &Member) {
        let view = self.membership.get_view();
        let entry = view.get_entry(member.id.node_id).filter(|entry| entry.member.id == member.id);
        if !entry.is_some_and(|entry| entry.has_earlier_failure) {
            return;
        }
        self.completeness.record_empty_disk(member.id);
        if !self.completeness.has_confirmed_three_zones() {
            let failed = view.iter_awaited_failures().filter(|entry| entry.member.zone != member.zone);
            self.membership.add_missing_majority(&Vec::from_iter(failed.map(|entry| entry.member.id.node_id)));
        }
    }

    /// Returns the shards in which the owners may lack a local record, or `None` if that could be any.
    fn list_pending_shards(&self, context: &Context, owner: &Member, running_fingerprint: u64) -> Option<Vec<Shard>> {
        let view = self.membership.get_view();
        let is_listed = view.get_entry(owner.id.node_id).is_some_and(|entry| *entry.member == *owner);
        if !is_listed || running_fingerprint != view.running_fingerprint || self.has_unqueued_records() {
            return None;
        }
        let unindexed_rooms = self.changed_rooms.iter().copied().filter(|id| !self.local_rooms.contains_room(*id));
        let room_ids = context.host.list_uncommitted_rooms().into_iter().chain(unindexed_rooms);
        let records = self.publisher.iter_pending_records(owner.id.node_id.server_id);
        let mut shards = BTreeSet::new();
        for shard in room_ids.map(Shard::from_room_id).chain(records.map(RecordId::get_shard)) {
            shards.insert(shard);
            if shards.len() > MAX_PENDING_SHARD_COUNT {
                return None;
            }
        }
        Some(Vec::from_iter(shards))
    }

    /// Returns whether every local room and key is known to two of its current owners.
    pub fn is_directory_handed_over(&self) -> bool {
        let mut pending_records = self.publisher.iter_pending_records(self.local.id.node_id.server_id);
        !self.has_unqueued_records() && pending_records.next().is_none()
    }
}

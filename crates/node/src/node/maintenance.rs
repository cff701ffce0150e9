//! Periodic work, spread over many turns. Each step visits a share of the rooms, updates the node's health, runs the
//! replica manager on that health, and reclaims WAL space.

mod expiry;

use framelog_cluster::MeasuredLoad;
use framelog_protocol::RoomId;
use framelog_replica_manager::ReplicaManager;
use framelog_replica_manager::must_refuse_clients;

pub(super) use self::expiry::ENDED_ROOM_LIFETIME_US;
use super::Node;
use crate::history_host::HistoryHost;
use crate::room_activity::{FIXED_STATE_BYTES, RoomTotals, STEPS_PER_CYCLE};
use crate::room_table::SlotIndex;

const STEP_INTERVAL_US: u64 = 20_000;
/// The room state that one step writes again, and the WAL backlog above which it writes none.
const REWRITE_STEP_BYTES: usize = 128 << 10;
/// The idle rooms that one step visits, and the tombstones that it deletes: 10,000 a second.
const MAX_EXPIRY_STEP_COUNT: usize = 200;

#[derive(Debug, Default)]
pub(super) struct Maintenance {
    next_step_us: u64,
    next_offline_cycle_us: Option<u64>,
    step_index: u32,
    cycle_start_us: u64,
    /// The size of all rooms' state, as of the previous cycle.
    state_bytes: Option<u64>,
    /// The same for the rooms that have stayed active at their visit in this cycle.
    visited_state_bytes: u64,
    visited_load: MeasuredLoad,
    disk_growth_bytes: u64,
    /// The cluster's member list at the previous step.
    view_fingerprint: u64,
}

impl Maintenance {
    /// Returns the disk space that the live rooms of all of this server's threads will soon need.
    pub fn get_disk_growth_bytes(&self) -> u64 {
        self.disk_growth_bytes
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        self.next_step_us
    }
}

impl Node {
    #[inline]
    pub(super) fn run_maintenance(&mut self) {
        let now_us = self.context.now_us;
        if now_us < self.maintenance.next_step_us {
            return;
        }
        self.maintenance.next_step_us = now_us + STEP_INTERVAL_US;
        self.context.has_rejoined_cluster =
            self.context.has_rejoined_cluster || self.cluster.has_discovered_most_servers();
        self.context.departed_nodes.remove_returned_servers(&self.cluster);
        self.visit_rooms();
        // A former member that has restarted with an old disk may be about to recover its old configuration.
        let fingerprint = self.cluster.get_view_fingerprint();
        if std::mem::replace(&mut self.maintenance.view_fingerprint, fingerprint) != fingerprint {
            self.context.departed_nodes = self.cluster.list_departed_nodes();
            for index in self.rooms.list_active_indices() {
                if !self.rooms.scheduler.is_background(index) {
                    self.contact_restarted_nodes(index);
                }
            }
            self.check_for_duplicate_address();
        }
        self.maintenance.step_index = (self.maintenance.step_index + 1) % STEPS_PER_CYCLE;
        if self.maintenance.step_index == 0 {
            self.context.departed_nodes = self.cluster.list_departed_nodes();
            self.postpone_tombstone_expiries();
            self.finish_cycle();
            self.history.collect_garbage(&mut HistoryHost { context: &mut self.context, rooms: &mut self.rooms });
            self.notify_former_members_of_ended_rooms();
        }
        self.delete_expired_tombstones();
        self.context.transport.remove_idle_links(now_us);
        self.update_client_address_state();
        self.update_condition();
        self.run_manager(ReplicaManager::repair_rooms);
        self.manager.update_drain_progress(self.context.create_view(&self.rooms, &self.history), &mut self.cluster);
        self.run_manager(ReplicaManager::advance_replacements);
        let find_member = |node_id| self.cluster.get_member(node_id);
        self.history.advance_retired_files(
            find_member,
            &mut HistoryHost { context: &mut self.context, rooms: &mut self.rooms },
        );
        self.run_manager(ReplicaManager::exchange_reports);
        self.locations.forward_hellos(&mut self.context, &self.cluster);
        self.run_manager(ReplicaManager::check_leaderless_rooms);
        self.rooms.update_uncommitted_rooms();
        self.run_manager(ReplicaManager::advance_readiness);
        let lateness_us = self.context.health.take_max_lateness_us();
        self.run_manager(|manager, view, cluster| manager.balance_leadership(view, cluster, lateness_us));
        self.context.transport.set_utilization(self.manager.get_advertised_utilization());
        self.wake_background_rooms();
        self.reclaim_wal();
    }

    /// The part of a cycle that frees disk space and sends nothing. A replica keeps the pack of its expired record.
    pub(super) fn run_offline_maintenance(&mut self) {
        let next_cycle_us = self.context.now_us + u64::from(STEPS_PER_CYCLE) * STEP_INTERVAL_US;
        if self.context.now_us < *self.maintenance.next_offline_cycle_us.get_or_insert(next_cycle_us) {
            return;
        }
        self.maintenance.next_offline_cycle_us = Some(next_cycle_us);
        self.apply_restored_logs();
        self.cluster.delete_overdue_records(self.context.now_us);
        (0..self.rooms.get_index_limit()).for_each(|index| self.retire_expired_room(index));
        self.history.collect_garbage(&mut HistoryHost { context: &mut self.context, rooms: &mut self.rooms });
        self.history
            .advance_retired_files(|_| None, &mut HistoryHost { context: &mut self.context, rooms: &mut self.rooms });
    }

    fn visit_rooms(&mut self) {
        for index in self.rooms.activity.list_active_in_step(self.maintenance.step_index) {
            self.visit_room(index);
            self.measure_room(index);
        }
        for _ in 0..MAX_EXPIRY_STEP_COUNT {
            let Some(index) = self.rooms.activity.find_due_room(self.context.now_us) else { break };
            self.rooms.activate_room(index);
            self.visit_room(index);
        }
    }

    fn visit_room(&mut self, index: SlotIndex) {
        self.maintain_room(index);
        self.inspect_history(index);
        if let Some(room_id) = self.rooms.get_slot(index).map(|slot| slot.room_id) {
            self.run_manager(|manager, view, cluster| manager.move_misplaced_replica(view, cluster, room_id));
        }
        self.check_player_contact(index);
        self.contact_restarted_nodes(index);
        self.update_room_priority(index);
        if let Some(room_id) =
            self.rooms.get_slot(index).map(|slot| slot.room_id).filter(|_| self.rooms.activity.is_idle(index))
        {
            self.history
                .inspect_idle_room(room_id, &mut HistoryHost { context: &mut self.context, rooms: &mut self.rooms });
        }
    }

    /// Adds the room to the cycle's load and state size, unless it is idle.
    fn measure_room(&mut self, index: SlotIndex) {
        let Some(room) = self.rooms.get_room(index).filter(|_| !self.rooms.activity.is_idle(index)) else { return };
        if let Some(history) = room.get_history() {
            let other_count = room.get_connection_count().saturating_sub(history.get_seats().len());
            let spectator_count = if room.has_active_spectators() { other_count } else { 0 };
            self.maintenance.visited_load.add_replica(history, room.get_replica().is_leader(), spectator_count);
        }
        self.maintenance.visited_state_bytes += RoomTotals::from_room(room).get_state_bytes();
    }

    fn maintain_room(&mut self, index: SlotIndex) {
        let now_us = self.context.now_us;
        let Some(slot) = self.rooms.get_slot(index) else { return };
        slot.length_samples.add_sample(slot.room.get_replica().get_log().get_length());
        let room = &mut slot.room;
        if must_refuse_clients(now_us, &self.cluster, slot.room_id, room) {
            // Every client version repeats its handshake then, and reads the refusal.
            room.remove_all_connections();
        }
        room.remove_idle_connections(now_us);
        room.discard_old_checksums();
        room.discount_clock_drift(now_us, &self.context.get_host(slot.room_id));
        let is_local_or_departed =
            |node_id| node_id == self.context.get_local().id.node_id || self.cluster.has_node_departed(node_id);
        room.set_last_replica(
            room.get_ended_us().is_some()
                && room.get_replica().get_members().all(|member| is_local_or_departed(member.id.node_id)),
        );
        self.context.monitor_contacts(room.get_replica());
        self.retire_expired_room(index);
    }

    /// Only the end of a cycle postpones expiries, so a tombstone is deleted once it was due by then.
    fn delete_expired_tombstones(&mut self) {
        let expired = std::iter::from_fn(|| self.rooms.tombstones.pop_expired(self.maintenance.cycle_start_us));
        for (room_id, slot) in expired.take(MAX_EXPIRY_STEP_COUNT) {
            self.context.wal.record_deletion(slot.logical_time);
            self.context.wal.move_base(room_id, Some(slot.wal_base_sequence), None);
        }
    }

    fn finish_cycle(&mut self) {
        self.maintenance.cycle_start_us = self.context.now_us;
        let (context, idle_totals) = (&mut self.context, self.rooms.activity.get_idle_totals());
        self.maintenance.visited_load.add_ended_replicas(idle_totals.room_count);
        context.transport.release_unused_memory(context.now_us);
        self.manager.remove_expired_records(context.now_us);
        self.locations.finish_cycle(context.now_us);
        self.reachability.finish_cycle(context.now_us);
        context.health.record_player_paths(context.now_us, self.player_paths.finish_cycle());
        let (load, server_id) =
            (std::mem::take(&mut self.maintenance.visited_load), context.get_local().id.node_id.server_id);
        let threads = self.cluster.iter_running_members().filter(|member| member.id.node_id.server_id == server_id);
        self.maintenance.disk_growth_bytes = load.get_disk_growth_bytes() * threads.count() as u64;
        self.cluster.get_node_report().measured_load = load;
        let tombstone_bytes = self.rooms.tombstones.len() as u64 * FIXED_STATE_BYTES;
        self.maintenance.state_bytes = Some(
            std::mem::take(&mut self.maintenance.visited_state_bytes) + idle_totals.get_state_bytes() + tombstone_bytes,
        );
    }

    fn update_condition(&mut self) {
        let context = &mut self.context;
        context.health.advance(context.now_us, &mut context.detector, &mut context.transport);
        context.detector.set_overloaded(self.cluster.is_overloaded());
        // If all nodes are slow, that is the norm.
        let has_better_peers = context.detector.get_peers().filter(|peer| peer.is_available()).count() >= 2;
        self.cluster.get_node_report().is_slow =
            context.health.is_unhealthy(context.now_us) && has_better_peers || self.manager.was_recently_slow();
        // A node that hands its rooms away must say so, or two such nodes pass them back and forth.
        let is_unhealthy = context.health.is_unhealthy(context.now_us)
            || context.health.has_bad_links(context.now_us)
            || context.health.has_unconfirmed_congestion(context.now_us)
            || self.cluster.has_duplicate_id();
        if context.transport.set_unhealthy(is_unhealthy) {
            let is_overloaded = context.health.is_overloaded(context.now_us);
            tracing::warn!(is_unhealthy, is_overloaded, "this node's health changed");
        }
    }

    fn reclaim_wal(&mut self) {
        while let Some(budget_bytes) = REWRITE_STEP_BYTES.checked_sub(self.context.wal.get_backlog_bytes())
            && let Some(state_bytes) = self.maintenance.state_bytes
            && let Some(room_id) = self.context.wal.find_room_to_rewrite(state_bytes)
            && !self.history.needs_wal_records(room_id)
            && self.rewrite_room(room_id, budget_bytes)
        {}
        self.context.wal.advance_release();
    }

    /// Writes about `budget_bytes` of a room's state again. Returns whether that completed it and moved its base.
    pub(super) fn rewrite_room(&mut self, room_id: RoomId, budget_bytes: usize) -> bool {
        let now_us = self.context.now_us;
        let host = &mut self.context.get_host(room_id);
        let (base_sequence, new_sequence) = if let Some(slot) = self.rooms.tombstones.get_mut(&room_id) {
            (&mut slot.wal_base_sequence, Some(slot.tombstone.write_snapshot(host)))
        } else {
            let slot = self.rooms.find_index(room_id).and_then(|index| self.rooms.get_slot(index));
            let slot = slot.expect("every WAL base belongs to a room or a tombstone");
            let new_sequence =
                slot.room.update_replica(now_us, host, |replica, host| replica.write_snapshot(budget_bytes, host));
            (&mut slot.wal_base_sequence, new_sequence)
        };
        let Some(new_sequence) = new_sequence else { return false };
        let old_sequence = std::mem::replace(base_sequence, new_sequence);
        self.context.wal.move_base(room_id, Some(old_sequence), Some(new_sequence));
        new_sequence > old_sequence
    }
}

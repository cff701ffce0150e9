//! The node's interface to its driver.

mod background_rooms;
mod client_address;
mod client_input;
mod handshake;
mod liveness;
mod locations;
mod maintenance;
mod migration;
mod offline;
mod peer_input;
mod record_ages;
mod replica_management;
mod restarts;
mod turn;
mod wal_io;

use framelog_cluster::{ApiRequest, ApiResponse, Cluster, ClusterConfig, RegistryCommand, RegistryEvent};
use framelog_file_queue::FileJob;
use framelog_protocol::{DatagramQueue, DecodeError, KeyRing, Member, RoomId};
use framelog_replica_manager::ReplicaManager;
use framelog_replication::{AppendBuffer, Restorer};
use framelog_room::Room;
use framelog_room_store::{HistoryConfig, HistoryStore, is_legacy_batch};
use rand::Rng;
use rustc_hash::FxHashMap;

pub(crate) use self::background_rooms::is_serving_clients;
use self::locations::RoomLocations;
use self::maintenance::Maintenance;
use self::migration::batch_v3::Version3Import;
use crate::NodeMetrics;
use crate::cluster_host::ClusterHost;
use crate::context::Context;
use crate::failure::NodeFailure;
use crate::history_host::HistoryHost;
use crate::player_paths::PlayerPaths;
use crate::reachability::Reachability;
use crate::room_activity::RoomTotals;
use crate::room_table::{RoomTable, SlotIndex};

/// A shorter stall is within the tolerance of the rooms' timeouts, and not worth a pass over all rooms.
const MAX_UNDISCOUNTED_STALL_US: u64 = 100_000;

/// The deadline of a node that is waiting for its first sync, which wakes it anyway.
const BOOT_POLL_INTERVAL_US: u64 = 10_000;

#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// This node, with a boot id that is new for every start.
    pub local: Member,
    pub key_ring: KeyRing,
    /// The seed of all nonces and ids. Outside a simulation it must come from the operating system.
    pub random_seed: [u8; 32],
    pub cluster: ClusterConfig,
    pub history: HistoryConfig,
}

/// One server thread. `now_us` is monotonic in every call.
///
/// A [`Driver`](crate::Driver) makes the calls of each turn.
pub struct Node {
    context: Context,
    rooms: RoomTable,
    history: HistoryStore,
    cluster: Cluster,
    manager: ReplicaManager,
    /// The rooms in the WAL, each with its first batch, until the first call after [`Node::restore_batch`].
    restorers: FxHashMap<RoomId, (u64, Restorer)>,
    version_3_import: Version3Import,
    locations: RoomLocations,
    reachability: Reachability,
    player_paths: PlayerPaths,
    maintenance: Maintenance,
    liveness_pacing: liveness::LivenessPacing,
    /// The deadline that the previous `advance` left, against which stalls are measured.
    expected_advance_us: u64,
    /// The same, or the end of a later stall that the rooms have discounted.
    stall_start_us: u64,
}

impl Node {
    pub fn new(config: NodeConfig, now_us: u64) -> Self {
        let mut context = Context::new(&config, now_us);
        Self {
            cluster: Cluster::new(config.cluster, config.local, context.random.random(), now_us),
            reachability: Reachability::new(context.random.random()),
            player_paths: PlayerPaths::default(),
            context,
            rooms: RoomTable::default(),
            history: HistoryStore::new(config.history),
            manager: ReplicaManager::default(),
            restorers: FxHashMap::default(),
            version_3_import: Version3Import::default(),
            locations: RoomLocations::default(),
            maintenance: Maintenance::default(),
            liveness_pacing: Default::default(),
            expected_advance_us: u64::MAX,
            stall_start_us: u64::MAX,
        }
    }

    /// Reads one durable WAL batch. All of them are given in order, before any other call.
    pub fn restore_batch(&mut self, sequence: u64, bytes: &[u8]) -> Result<(), DecodeError> {
        self.inspect_version_3_batch(bytes);
        let apply_record = if is_legacy_batch(bytes) { Restorer::apply_legacy_record } else { Restorer::apply_record };
        self.context.wal.restore_batch(sequence, bytes, |room_id, record| {
            let (_, restorer) = self.restorers.entry(room_id).or_insert_with(|| (sequence, Restorer::default()));
            restorer.set_sequence(sequence);
            apply_record(restorer, record)
        })
    }

    /// Keeps the history files of the rooms that are unknown here. A damaged part of the WAL may name them.
    pub fn keep_unknown_history_files(&mut self) {
        self.history.keep_unknown_files();
    }

    #[inline]
    fn begin_call(&mut self, now_us: u64) {
        self.context.now_us = now_us;
        if !self.context.wal.has_started() {
            self.finish_restore();
        }
        if now_us.saturating_sub(self.stall_start_us) > MAX_UNDISCOUNTED_STALL_US {
            self.discount_stall(now_us);
        }
    }

    /// It precedes the first input after the stall, which may start timeouts that the stall must not prolong.
    #[cold]
    fn discount_stall(&mut self, now_us: u64) {
        let stall_us = now_us - std::mem::replace(&mut self.stall_start_us, now_us);
        for index in self.rooms.list_active_indices() {
            self.rooms.get_slot(index).into_iter().for_each(|slot| slot.room.discount_stall(now_us, stall_us));
        }
    }

    #[cold]
    fn finish_restore(&mut self) {
        let Self { context, rooms, .. } = self;
        context.wal.start(context.get_local().id.boot_id);
        for (room_id, (first_sequence, mut restorer)) in std::mem::take(&mut self.restorers) {
            let base_sequence = restorer.get_base_sequence().unwrap_or(first_sequence);
            if let Some(log) = restorer.take_removed_log() {
                self.history.retain_log(room_id, log, &mut HistoryHost { context, rooms });
            }
            if let Some(state) = restorer.finish(context.now_us) {
                rooms.insert_state(context, room_id, state, base_sequence);
            }
        }
        self.date_version_3_rooms();
        self.defer_restored_rooms();
    }

    pub fn handle_api_request(&mut self, now_us: u64, request_id: u64, request: ApiRequest) {
        self.begin_call(now_us);
        let (cluster, mut host) = self.split_cluster();
        cluster.handle_api_request(now_us, &mut host, request_id, request);
    }

    pub fn handle_registry_event(&mut self, now_us: u64, event: RegistryEvent) {
        self.begin_call(now_us);
        if self.has_peer_contact() || !matches!(event, RegistryEvent::Send { .. }) {
            let (cluster, mut host) = self.split_cluster();
            cluster.handle_registry_event(now_us, &mut host, event);
        }
    }

    /// Returns the commands for the server's registry driver. They wait while the node could send none of its datagrams.
    pub fn take_registry_commands(&mut self) -> Vec<RegistryCommand> {
        if self.has_peer_contact() { self.cluster.take_registry_commands() } else { Vec::new() }
    }

    #[inline]
    fn has_peer_contact(&self) -> bool {
        self.context.wal.is_boot_durable() && !self.context.transport.is_rolled_back()
    }

    pub fn poll_api_response(&mut self) -> Option<(u64, ApiResponse)> {
        self.cluster.poll_api_response()
    }

    /// Returns when [`Node::advance`] must run next if nothing arrives. It is later than the latest call.
    pub fn get_next_deadline_us(&self) -> u64 {
        if self.context.wal.has_started() && !self.context.wal.is_boot_durable() {
            return self.context.now_us + BOOT_POLL_INTERVAL_US;
        }
        // The nodes of a large cluster may share few cores. Without rooms and peers, the maintenance wakes no thread itself.
        let is_dormant = self.rooms.is_empty()
            && self.cluster.is_large()
            && self.context.detector.get_next_deadline_us() == u64::MAX
            && !self.context.transport.get_condition().is_draining;
        let deadlines_us = [
            self.rooms.scheduler.get_next_deadline_us(),
            self.context.detector.get_next_deadline_us(),
            self.context.batches.deadline_us.unwrap_or(u64::MAX),
            self.cluster.get_next_deadline_us(),
            if is_dormant { u64::MAX } else { self.maintenance.get_next_deadline_us() },
            self.history.get_next_deadline_us().unwrap_or(u64::MAX),
            self.context.file_queue.get_next_deadline_us().unwrap_or(u64::MAX),
        ];
        deadlines_us.into_iter().fold(u64::MAX, u64::min).max(self.context.now_us + 1)
    }

    fn report_room_change(&mut self, index: SlotIndex) {
        let Some(slot) = self.rooms.get_slot(index) else { return };
        let status_version = Some(slot.room.get_status_version());
        if slot.reported_status_version != status_version {
            slot.reported_status_version = status_version;
            self.cluster.mark_room_changed(slot.room_id);
            self.context.monitor_contacts(slot.room.get_replica());
            if slot.room.get_replica().is_leader() {
                self.context.degradation.record_leadership();
            }
            // The first replica of an archived room to expire removes the others. That is no move.
            let is_archived = || self.cluster.has_result(slot.room_id) && !self.cluster.needs_entries(slot.room_id);
            let has_moved = slot.room.get_replica().is_removed() && !is_archived();
            self.manager.handle_room_change(self.context.now_us, index, slot.get_summary(), has_moved);
            let corruption = slot.room.get_corruption();
            corruption.inspect(
                |error| tracing::error!(room = %slot.room_id, %error, "discarding a log with an invalid entry"),
            );
            // `retire_expired_room` retires it once its record is stored.
            let is_awaiting_record = has_moved && slot.room.get_ended_us().is_some();
            if corruption.is_some() || slot.room.get_replica().is_removed() && !is_awaiting_record {
                if has_moved {
                    let room_id = slot.room_id;
                    self.manager.handle_moved_replica(self.context.now_us);
                    self.retain_entries(room_id);
                }
                self.rooms.retire(&mut self.context, index);
            }
            self.inspect_history(index);
            self.apply_reported_record_age(index);
        }
    }

    /// Retires the replica of `room_id`, which is in slot `index`, although its room may go on.
    fn abandon_replica(&mut self, index: SlotIndex, room_id: RoomId) {
        self.retain_entries(room_id);
        self.cluster.mark_room_changed(room_id);
        self.rooms.retire(&mut self.context, index);
    }

    fn retain_entries(&mut self, room_id: RoomId) {
        let (history, mut host) = self.split_history();
        history.retain_entries(room_id, &mut host);
    }

    /// Starts the flush or the prefix repair that the room in slot `index` needs.
    fn inspect_history(&mut self, index: SlotIndex) {
        let Some(room_id) = self.rooms.get_slot(index).map(|slot| slot.room_id) else { return };
        let (history, mut host) = self.split_history();
        history.inspect_room(room_id, &mut host);
    }

    #[inline]
    fn advance_history(&mut self) {
        let mut entry_requests = std::mem::take(&mut self.context.entry_requests);
        let (history, mut host) = self.split_history();
        history.advance(&mut entry_requests, &mut host);
    }

    #[inline]
    fn split_history(&mut self) -> (&mut HistoryStore, HistoryHost<'_>) {
        (&mut self.history, HistoryHost { context: &mut self.context, rooms: &mut self.rooms })
    }

    fn split_cluster(&mut self) -> (&mut Cluster, ClusterHost<'_>) {
        (&mut self.cluster, ClusterHost { context: &mut self.context, rooms: &mut self.rooms, history: &self.history })
    }

    /// Returns the datagrams for the client socket. The driver sends and clears them.
    pub fn get_client_datagrams(&mut self) -> &mut DatagramQueue {
        &mut self.context.client_datagrams
    }

    /// Returns the datagrams for the peer socket. The driver sends and clears them.
    pub fn get_peer_datagrams(&mut self) -> &mut DatagramQueue {
        self.context.transport.get_datagrams_mut()
    }

    /// Returns a job to run off the event loop. Call [`Node::advance`] once it has run.
    pub fn poll_file_job(&mut self) -> Option<FileJob> {
        self.context.file_queue.poll_job(self.context.now_us)
    }

    /// The node takes no new replicas while the space is low, or will be once its live rooms have grown.
    pub fn set_disk_space(&mut self, mut space: framelog_fs::DiskSpace) {
        space.available_bytes = space.available_bytes.saturating_sub(self.maintenance.get_disk_growth_bytes());
        self.context.health.set_low_disk_space(!space.can_take_rooms());
        self.cluster.set_optional_copy_budget(space.get_spare_bytes());
    }

    /// Returns why the process must exit, if it must.
    pub fn get_failure(&self) -> Option<NodeFailure> {
        if self.context.transport.is_rolled_back() {
            return Some(NodeFailure::MemoryRollback);
        }
        if self.cluster.get_registry_status().is_some_and(|status| status.is_disk_forgotten) {
            return Some(NodeFailure::ForgottenDisk);
        }
        self.context.wal.has_failed().then_some(NodeFailure::SlowDisk)
    }

    /// Returns the control plane, for its archive requests and readiness.
    /// Replaces the cluster secrets. The clients' open connections stay.
    pub fn set_key_ring(&mut self, key_ring: KeyRing) {
        self.context.transport.set_key_ring(self.context.now_us, key_ring.clone());
        self.context.key_ring = key_ring;
    }

    /// Sets the wall clock at a monotonic time of 0, for the times in matches' reports.
    pub fn set_clock_origin(&mut self, unix_ms: i64) {
        self.context.clock_origin_unix_ms = unix_ms;
    }

    pub fn get_cluster(&mut self) -> &mut Cluster {
        &mut self.cluster
    }

    /// Turns the dense path on or off, whatever the number of rooms. That changes only the cost, which tests verify with it.
    pub fn force_dense_path(&mut self, is_enabled: bool) {
        self.rooms.forced_dense_path = Some(is_enabled);
    }

    /// On a node with many rooms, a follower may lack its newest frames.
    pub fn get_rooms(&self) -> impl Iterator<Item = (RoomId, &Room)> {
        self.rooms.iter().map(|slot| (slot.room_id, &slot.room))
    }

    /// Like [`Node::get_rooms`], with the frames that each follower lacks.
    pub fn get_rooms_with_buffers(&self) -> impl Iterator<Item = (RoomId, &Room, Option<&AppendBuffer>)> {
        self.rooms.iter_with_buffers().map(|(slot, buffer)| (slot.room_id, &slot.room, buffer))
    }

    pub fn get_room(&self, room_id: RoomId) -> Option<&Room> {
        self.rooms.find_room(room_id)
    }

    /// Visits all active rooms, so it is meant for a scrape and not for every turn.
    pub fn get_metrics(&self) -> NodeMetrics {
        let Context { detector, transport, wal, counters, room_counters, .. } = &self.context;
        let mut metrics = NodeMetrics {
            tombstone_count: self.rooms.tombstones.len(),
            monitored_peer_count: detector.get_peers().count(),
            suspected_peer_count: detector.get_peers().filter(|peer| peer.suspected_since_us.is_some()).count(),
            is_unhealthy: transport.get_condition().is_unhealthy,
            client_address_state: self.reachability.get_state(),
            is_draining: transport.get_condition().is_draining,
            counters: crate::NodeCounters {
                wal_byte_total: wal.get_byte_total(),
                suspicion_total: detector.get_counters().suspicion_total,
                false_suspicion_total: detector.get_counters().false_suspicion_total,
                ..*counters
            },
            room_counters: *room_counters,
            history_counters: self.history.get_counters(),
            cluster: self.cluster.get_metrics(),
            ..NodeMetrics::default()
        };
        let mut totals = self.rooms.activity.get_idle_totals();
        (metrics.ended_room_count, metrics.idle_room_count) = (totals.room_count, totals.room_count);
        for slot in self.rooms.iter_active() {
            let (room, replica) = (&slot.room, slot.room.get_replica());
            totals = totals.combine(RoomTotals::from_room(room), usize::wrapping_add);
            let has_suspected_voter = || replica.get_members().any(|member| detector.is_suspected(member.id));
            if room.get_ended_us().is_some() {
                metrics.ended_room_count += 1;
                // Most ended rooms' replicas do not move, so a deploy has to wait until its clients are served.
                metrics.under_replicated_room_count +=
                    usize::from(has_suspected_voter() && room.has_undelivered_frames(self.context.now_us));
                continue;
            }
            metrics.live_replica_count += 1;
            metrics.led_room_count += usize::from(replica.is_leader());
            metrics.leaderless_room_count += usize::from(replica.get_leader().is_none());
            metrics.paused_room_count += usize::from(slot.get_summary().is_paused());
            metrics.under_replicated_room_count += usize::from(
                replica.is_leader() && !self.manager.is_fully_replicated(self.create_view(), slot.get_summary()),
            );
        }
        let RoomTotals { connection_count, log_byte_count, incomplete_history_count, .. } = totals;
        NodeMetrics { connection_count, log_byte_count, incomplete_history_count, ..metrics }
    }
}

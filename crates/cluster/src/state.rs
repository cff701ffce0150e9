//! The state of one node's control plane: dispatch of messages, timers, operations and changes of local rooms.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use framelog_archive::{Archive, ArchiveFiles};
use framelog_protocol::{Member, RoomId};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use crate::admission::is_reserve_in_use;
use crate::archive_link::PendingReads;
use crate::audit::Audit;
use crate::copysets::Copysets;
use crate::creation_queue::WindowInputs;
use crate::directory::Directory;
use crate::duplicate_id::DuplicateIdGuard;
use crate::local_room_index::{DueWork, LocalRoomIndex};
use crate::lost_rooms::LostRooms;
use crate::membership::Membership;
use crate::message::{Caller, Context, Message};
use crate::new_rooms::NewRooms;
use crate::operation::{Operation, Outcome, QueryKind, RoomQuery, Round};
use crate::peer_file::PeerFile;
use crate::placement::Planner;
use crate::publisher::Publisher;
use crate::registry::{ClosedRooms, RegistryTransport, Sweep};
use crate::result_checks::ResultChecks;
use crate::room_batches::RecentRemovals;
use crate::{ApiError, ApiResponse, ClusterConfig, NodeLoad, PlacementHost, UnavailableReason};

const MAINTENANCE_INTERVAL_US: u64 = 50_000;
/// While the node reports slowly. Each change of the member list costs a pass over it, so this also batches those.
const SLOW_MAINTENANCE_INTERVAL_US: u64 = 4 * MAINTENANCE_INTERVAL_US;
/// The timer resolution while operations or publications are pending.
const TICK_INTERVAL_US: u64 = 10_000;
/// How many expired publications one tick may renew.
const EXPIRY_BATCH_SIZE: usize = 16;
/// The changed rooms that one `advance` handles, about 1 ms of work. A start changes all of them.
const MAX_SYNCHRONIZED_ROOM_COUNT: usize = 512;
const MAX_LOCATING_ROOM_COUNT: usize = 256;
pub(crate) const MAX_OPERATION_COUNT: usize = 4096;

pub(crate) struct State {
    pub config: ClusterConfig,
    pub local: Member,
    /// The time of the latest call that was given one.
    pub now_us: u64,
    pub is_overloaded: bool,
    pub is_moving_live_rooms: bool,
    pub node_report: crate::NodeReport,
    pub rng: StdRng,
    pub membership: Membership,
    pub registry_transport: RegistryTransport,
    pub peer_file: PeerFile,
    pub duplicate_id_guard: DuplicateIdGuard,
    pub publisher: Publisher,
    /// The fingerprint of the view for which the owner scans were started.
    scanned_fingerprint: u64,
    pub view_changed_us: u64,
    pub copysets: Copysets,
    pub directory: Directory,
    pub local_rooms: LocalRoomIndex,
    pub archive: Archive,
    pub result_checks: ResultChecks,
    pub audit: Audit,
    pub server_link: crate::server_list::ServerLink,
    pub lost_rooms: LostRooms,
    pub recent_removals: RecentRemovals,
    pub pending_reads: PendingReads,
    pub new_rooms: NewRooms,
    /// The smoothed time from an order to its commit, over the creations that this node has been asked for.
    pub commit_latency_us: u64,
    pub sweep: Sweep,
    pub closed_rooms: ClosedRooms,
    pub operations: BTreeMap<u64, (Round, Box<dyn Operation>)>,
    next_operation_id: u64,
    pub changed_rooms: BTreeSet<RoomId>,
    /// The rooms being located for clients, and those among them whose query has not started.
    pub locating_rooms: BTreeSet<RoomId>,
    pub unstarted_locations: Vec<RoomId>,
    pub archived_room_ids: Vec<RoomId>,
    pub room_locations: VecDeque<(RoomId, crate::RoomLocation)>,
    pub api_responses: VecDeque<(u64, ApiResponse)>,
    pub created_room_total: u64,
    pub refused_room_total: u64,
    next_maintenance_us: u64,
    next_tick_us: u64,
}

impl State {
    pub fn new(config: ClusterConfig, local: Member, random_seed: [u8; 32], now_us: u64) -> Self {
        let mut rng = StdRng::from_seed(random_seed);
        Self {
            membership: Membership::new(local, config.thread_count, rng.next_u64(), now_us),
            // Random, so that a late reply to an earlier run matches no operation.
            next_operation_id: rng.random_range(0..1 << 48),
            publisher: Publisher::new(rng.random_range(0..1 << 48)),
            server_link: Default::default(),
            archive: Archive::new(
                now_us,
                local,
                config.get_retention_us(),
                ArchiveFiles::from_empty_directory("/".as_ref()),
            ),
            config,
            local,
            now_us,
            is_overloaded: false,
            is_moving_live_rooms: false,
            node_report: crate::NodeReport::default(),
            rng,
            registry_transport: RegistryTransport::default(),
            peer_file: PeerFile::default(),
            duplicate_id_guard: DuplicateIdGuard::new(now_us),
            scanned_fingerprint: 0,
            view_changed_us: now_us,
            copysets: Copysets::default(),
            directory: Directory::default(),
            local_rooms: LocalRoomIndex::default(),
            result_checks: ResultChecks::default(),
            audit: Audit::default(),
            lost_rooms: LostRooms::default(),
            recent_removals: RecentRemovals::default(),
            pending_reads: PendingReads::new(),
            new_rooms: NewRooms::default(),
            commit_latency_us: 0,
            sweep: Sweep::default(),
            closed_rooms: ClosedRooms::default(),
            operations: BTreeMap::new(),
            changed_rooms: BTreeSet::new(),
            locating_rooms: BTreeSet::new(),
            unstarted_locations: Vec::new(),
            archived_room_ids: Vec::new(),
            room_locations: VecDeque::new(),
            api_responses: VecDeque::new(),
            created_room_total: 0,
            refused_room_total: 0,
            next_maintenance_us: now_us,
            next_tick_us: now_us,
        }
    }

    /// Also true while another running server has the local server's id.
    pub fn is_draining(&self) -> bool {
        self.duplicate_id_guard.is_yielding() || self.membership.get_view().is_departed(self.local.id)
    }

    pub fn get_load(&self, host: &dyn PlacementHost) -> NodeLoad {
        // A machine has more work for its players' rooms when another leads them, so a busy CPU is no reason to refuse one.
        let is_cpu_a_limit = !self.config.has_colocated_players;
        let NodeLoad { led_room_count, followed_room_count, .. } = self.local_rooms.load;
        // Without a room, it is probably one of many servers that start on shared cores.
        let has_starved_rooms = self.node_report.is_starved && led_room_count + followed_room_count > 0;
        let lacks_cpu_time =
            is_cpu_a_limit && (has_starved_rooms || self.node_report.lacks_cpu_time(self.is_overloaded));
        let load = self.node_report.complete_load(NodeLoad {
            led_cost: self.local_rooms.load.led_cost + self.new_rooms.get_uncommitted_cost(),
            room_capacity: self.config.room_capacity,
            is_accepting_rooms: !self.is_draining() && !lacks_cpu_time && host.can_accept_rooms(),
            is_slow: is_cpu_a_limit && self.is_overloaded,
            lacks_cpu_time,
            ..self.local_rooms.load
        });
        if is_cpu_a_limit { load } else { NodeLoad { is_cpu_reserved: false, is_cpu_busy: false, ..load } }
    }

    /// The reserve is released as soon as the peers suggest a zone loss, because gossip takes seconds to confirm it.
    pub fn get_admission_share(&self, host: &dyn PlacementHost) -> f32 {
        let is_zone_lost = self.copysets.suspects_zone_loss(self.now_us, host);
        let view = self.membership.get_view();
        if is_zone_lost {
            1.0
        } else {
            (self.copysets.admission.get_share() / self.copysets.stability.get_stable_share(view)).min(1.0)
        }
    }

    /// Returns the share of its capacity up to which a node may lead a new room.
    fn get_creation_share(&self, host: &dyn PlacementHost, local_load: NodeLoad) -> f32 {
        let peer_loads = self.copysets.peers.values().map(|peer| {
            // The rooms of a silent peer have failed over, and count in the loads of their new leaders.
            let is_silent = !peer.is_reporting(self.now_us) || host.is_suspected(peer.member.id);
            (&peer.member, NodeLoad { led_cost: if is_silent { 0 } else { peer.load.led_cost }, ..peer.load })
        });
        let (share, loads) = (self.get_admission_share(host), peer_loads.chain([(&self.local, local_load)]));
        if is_reserve_in_use(self.membership.get_view(), share, loads) { 0.0 } else { share }
    }

    pub fn create_planner<'a>(&'a mut self, host: &'a dyn PlacementHost) -> Planner<'a> {
        let local_load = self.get_load(host);
        let (view, admission_share) = (self.membership.get_view(), self.get_creation_share(host, local_load));
        Planner {
            admission_share,
            now_us: self.now_us,
            local: self.local,
            local_load,
            view,
            copysets: &mut self.copysets,
            host,
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, sender: &Member, message: Message) {
        match message {
            Message::Membership(message) => self.membership.handle_message(context, sender, message),
            Message::Copyset(_) if self.is_draining() => {}
            Message::Copyset(message) => {
                let load = self.get_load(context.host);
                self.copysets.handle_message(context, sender, message, load);
            }
            Message::Publication(message) => self.handle_publication_message(context, sender, message),
            Message::DuplicateId(message) => {
                self.duplicate_id_guard.handle_message(context, self.membership.get_view(), sender, message)
            }
            Message::Archive(message) => {
                self.archive.handle_message(context.now_us, context, self.membership.get_view(), sender, message)
            }
            Message::Fragment(fragment) => {
                if let Some(inner) = context.outbox.incomplete_messages.add_fragment(sender.id, &fragment) {
                    self.handle_message(context, sender, inner);
                }
            }
            Message::Relay(message) => {
                match context.handle_relay_message(self.membership.get_view(), sender, message) {
                    Some((origin, Message::Registry(inner))) => {
                        self.registry_transport.handle_message(context, &origin, inner, false)
                    }
                    Some((origin, inner)) => self.handle_message(context, &origin, inner),
                    None => {}
                }
            }
            Message::Registry(message) => self.registry_transport.handle_message(context, sender, message, true),
            Message::Request(call_id, request) => {
                tracing::trace!(sender = %sender.id.node_id, call_id.operation_id, ?request, "received a request");
                let caller = Caller { destination: sender.into(), call_id };
                if let Some(reply) = self.serve_request(context, caller, request) {
                    context.send_reply(caller, reply);
                }
            }
            Message::Reply(call_id, reply) => {
                tracing::trace!(sender = %sender.id.node_id, call_id.operation_id, ?reply, "received a reply");
                if let Some((round, _)) = self.operations.get_mut(&call_id.operation_id) {
                    round.handle_reply(context.now_us, sender, call_id.call_index, reply);
                    self.poll_operation(context, call_id.operation_id);
                }
            }
        }
    }

    /// Call it after anything that can change the view.
    pub fn handle_view(&mut self) {
        let view = self.membership.get_view();
        if self.scanned_fingerprint != view.fingerprint {
            (self.scanned_fingerprint, self.view_changed_us) = (view.fingerprint, self.now_us);
            self.local_rooms.restart_owner_scans();
        }
    }

    fn advance_membership(&mut self, context: &mut Context) {
        self.duplicate_id_guard.advance(context, self.membership.get_view());
        if self.duplicate_id_guard.is_yielding() || !self.membership.affiliation.can_identify_peers() {
            return;
        }
        self.membership.advance(context);
        self.handle_view();
        let (view, registry) = (self.membership.get_view(), &context.outbox.registry);
        self.peer_file.advance(context.now_us, context.host.get_file_queue(), view, registry);
    }

    pub fn start_operation(&mut self, context: &mut Context, operation: impl Operation + 'static) {
        self.start_operation_in_namespace(context, operation, None);
    }

    pub fn start_operation_in_namespace(
        &mut self,
        context: &mut Context,
        operation: impl Operation + 'static,
        namespace: Option<framelog_metadata::Namespace>,
    ) {
        let operation_id = self.next_operation_id;
        self.next_operation_id += 1;
        self.operations
            .insert(operation_id, (Round::new(operation_id, context.now_us, namespace), Box::new(operation)));
        self.next_tick_us = self.next_tick_us.min(context.now_us + TICK_INTERVAL_US);
        self.poll_operation(context, operation_id);
    }

    pub fn get_window_inputs(&self, context: &Context) -> WindowInputs {
        // A room's commit takes the same round trips and syncs as a registration, on other servers.
        let base_latency_us = self.commit_latency_us.max(2 * context.round_trip_us);
        WindowInputs { base_latency_us, node_count: self.membership.get_view().iter_alive().len() }
    }

    /// Refuses the queued creations that have waited too long, and starts those that the window allows.
    pub fn start_queued_creations(&mut self, context: &mut Context) {
        while let Some((creation, _)) = context.outbox.creation_queue.pop_refused_request(context.now_us) {
            self.refused_room_total += 1;
            self.api_responses
                .push_back((creation.request_id, ApiResponse::Error(UnavailableReason::TooManyRequests.into())));
        }
        let inputs = self.get_window_inputs(context);
        while let Some((mut creation, namespace)) =
            context.outbox.creation_queue.pop_admitted_request(context.now_us, inputs)
        {
            creation.started_us = context.now_us;
            self.start_operation_in_namespace(context, creation, namespace);
        }
    }

    pub fn poll_operation(&mut self, context: &mut Context, operation_id: u64) {
        let Some((round, operation)) = self.operations.get_mut(&operation_id) else { return };
        let view = self.membership.get_view();
        let Some(outcome) = operation.poll(round, context, view) else { return round.relay_new_calls(context, view) };
        self.operations.remove(&operation_id);
        match outcome {
            Outcome::Response { request_id, response } => self.api_responses.push_back((request_id, response)),
            Outcome::Created { request_id, response, commit_latency_us } => {
                self.refused_room_total +=
                    u64::from(matches!(response, ApiResponse::Error(ApiError::Unavailable { .. })));
                self.commit_latency_us =
                    (7 * self.commit_latency_us + commit_latency_us.unwrap_or(self.commit_latency_us)) / 8;
                self.api_responses.push_back((request_id, response));
            }
            Outcome::ResponseWithMissingRooms { request_id, response, missing_room_ids } => {
                self.audit.add_missing_rooms(missing_room_ids);
                self.api_responses.push_back((request_id, response));
            }
            Outcome::Audit(outcome) => self.handle_audit_outcome(context, outcome),
            Outcome::Lost { room_id, location, replay, abandoned_length } => {
                self.record_loss(context, room_id, replay, abandoned_length);
                self.locating_rooms.remove(&room_id);
                self.room_locations.push_back((room_id, location));
            }
            Outcome::Located { room_id, location, is_archived } => {
                self.archived_room_ids.extend(is_archived.then_some(room_id));
                self.locating_rooms.remove(&room_id);
                self.room_locations.extend(location.map(|location| (room_id, location)));
            }
        }
    }

    pub fn locate_room(&mut self, room_id: RoomId) {
        if self.locating_rooms.len() < MAX_LOCATING_ROOM_COUNT && self.locating_rooms.insert(room_id) {
            self.unstarted_locations.push(room_id);
        }
    }

    /// Makes the next call of [`Self::advance`] run all timers.
    pub fn schedule_maintenance(&mut self) {
        (self.next_maintenance_us, self.next_tick_us) = (self.now_us, self.now_us);
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        let has_work = !self.changed_rooms.is_empty() || !self.unstarted_locations.is_empty();
        let deadline_us = if has_work { self.now_us } else { self.next_tick_us };
        deadline_us.min(self.archive.get_next_deadline_us().unwrap_or(u64::MAX))
    }

    pub fn advance(&mut self, context: &mut Context) {
        let now_us = context.now_us;
        for _ in 0..MAX_SYNCHRONIZED_ROOM_COUNT {
            let Some(room_id) = self.changed_rooms.pop_first() else { break };
            self.synchronize_room(context, room_id);
        }
        while let Some(room_id) = self.unstarted_locations.pop() {
            self.audit_stuck_replica(context, room_id);
            self.start_operation(context, RoomQuery::new(now_us, 0, room_id, QueryKind::Locate));
        }
        self.advance_archive(context);
        if now_us < self.next_tick_us {
            return self.send_publications(context);
        }
        if now_us >= self.next_maintenance_us {
            let is_slow = self.copysets.is_reporting_slowly();
            self.next_maintenance_us =
                now_us + if is_slow { SLOW_MAINTENANCE_INTERVAL_US } else { MAINTENANCE_INTERVAL_US };
            self.advance_membership(context);
            let load = self.get_load(context.host);
            self.copysets.advance(context, self.membership.get_view(), &mut self.rng, load);
            self.closed_rooms.send_requests(context);
            self.start_result_check(context, true);
            self.advance_audit(context);
            self.directory.remove_expired(now_us);
            self.new_rooms.remove_expired(now_us);
            context.outbox.routes.remove_expired(now_us);
            self.registry_transport.remove_expired(now_us);
        }
        for operation_id in self.operations.keys().copied().collect::<Vec<_>>() {
            self.poll_operation(context, operation_id);
            if let Some((round, _)) = self.operations.get_mut(&operation_id) {
                round.retransmit_requests(context, self.membership.get_view());
            }
        }
        self.start_queued_creations(context);
        self.maintain_local_rooms(context);
        self.send_publications(context);
        self.advance_sweep(context);
        let has_backlog = self.sweep.is_active()
            || self.local_rooms.has_unqueued_rooms()
            || self.local_rooms.get_due_work(now_us).is_some();
        let is_idle = self.operations.is_empty() && self.publisher.is_idle() && !has_backlog;
        self.next_tick_us = if is_idle { self.next_maintenance_us } else { now_us + TICK_INTERVAL_US };
    }

    fn maintain_local_rooms(&mut self, context: &mut Context) {
        self.scan_owners();
        let mut expired_count = 0;
        for _ in 0..self.get_record_budget() {
            match self.local_rooms.get_due_work(context.now_us) {
                Some(DueWork::Publish(room_id)) => self.publish_room(room_id),
                Some(DueWork::Expire(room_id)) if expired_count < EXPIRY_BATCH_SIZE => {
                    expired_count += 1;
                    self.schedule_publication(room_id);
                }
                _ => break,
            }
        }
    }

    /// Brings the load, the archive and the directory up to date with a local replica.
    pub fn synchronize_room(&mut self, context: &mut Context, room_id: RoomId) {
        self.track_leaderless_room(context, room_id);
        // A replica can outlive its result, and then counts as removed.
        self.archive.set_time(context.now_us);
        let needs_publication = match context.host.get_room(room_id).filter(|_| !self.archive.has_expired(room_id)) {
            _ if self.local_rooms.has_ended(room_id) => false,
            Some(room) if room.history.has_ended() => {
                let is_leader = room.leader == Some(self.local.id);
                self.archive_room(room_id, room);
                if is_leader {
                    self.report_end(context, room_id);
                }
                true
            }
            Some(room) => {
                if room.leader == Some(self.local.id) && !room.has_players() {
                    self.result_checks.add_unclaimed_room(context.now_us, room_id);
                }
                self.local_rooms.update_live_room(room_id, &room, self.local.id)
            }
            None => {
                let was_held = self.local_rooms.contains_room(room_id);
                self.local_rooms.remove_room(room_id);
                if was_held {
                    self.recent_removals.insert_room(context.now_us, room_id);
                }
                was_held
            }
        };
        if needs_publication {
            self.publish_room(room_id);
        }
        self.complete_creation(context, room_id);
        self.report_recovered_room(context, room_id);
    }
}

//! The state of one node's control plane: dispatch of messages, timers, operations and changes of local rooms.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use framelog_archive::{Archive, ArchiveFiles};
use framelog_protocol::{Member, NodeId, RoomId};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use rustc_hash::FxHashMap;

use crate::admission::is_reserve_in_use;
use crate::archive_link::PendingReads;
use crate::archived_result::find_archived_evidence;
use crate::completeness::Completeness;
use crate::copysets::Copysets;
use crate::directory::{Directory, StalledRooms};
use crate::duplicate_id::DuplicateIdGuard;
use crate::lease::Lease;
use crate::local_room_index::{DueWork, LocalRoomIndex};
use crate::lost_rooms::LostRooms;
use crate::member_file::{Annotations, MemberFile};
use crate::membership::{Membership, MembershipMessage};
use crate::message::{Caller, Context, Message, Reply};
use crate::operation::{Operation, Outcome, QueryKind, RoomQuery, Round};
use crate::placement::Planner;
use crate::publication::RECOVERY_CHECK_INTERVAL_US;
use crate::publisher::Publisher;
use crate::result_log::ResultLog;
use crate::room_listing::RecentRemovals;
use crate::service::RecentCreations;
use crate::voters::VoterAgreement;
use crate::{ApiResponse, ClusterConfig, NodeLoad, PlacementHost};

const MAINTENANCE_INTERVAL_US: u64 = 50_000;
/// The timer resolution while operations or publications are pending.
const TICK_INTERVAL_US: u64 = 10_000;
/// How many ended rooms one tick may expire.
const EXPIRY_BATCH_SIZE: usize = 16;
/// The changed rooms that one `advance` handles, about 1 ms of work. A start changes all of them.
const MAX_SYNCHRONIZED_ROOM_COUNT: usize = 512;
/// A member file with more winners of contested keys is too large to be written at once for each further one.
const MAX_URGENT_WINNER_COUNT: usize = 1024;
const MAX_LOCATING_ROOM_COUNT: usize = 256;
/// It leaves most searches to clients.
const MAX_LOCATING_STALLED_ROOM_COUNT: usize = 32;
/// The searches for stalled rooms that start in each `MAINTENANCE_INTERVAL_US`.
const STALLED_ROOM_BATCH_SIZE: usize = 8;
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
    pub member_file: MemberFile,
    pub voter_agreement: VoterAgreement,
    pub duplicate_id_guard: DuplicateIdGuard,
    pub completeness: Completeness,
    pub lease: Lease,
    pub publisher: Publisher,
    /// The fingerprint of the view for which the owner scans were started.
    scanned_fingerprint: u64,
    pub copysets: Copysets,
    pub directory: Directory,
    pub local_rooms: LocalRoomIndex,
    pub archive: Archive,
    pub result_log: ResultLog,
    pub lost_rooms: LostRooms,
    pub recent_removals: RecentRemovals,
    pub pending_reads: PendingReads,
    pub recent_creations: RecentCreations,
    pub operations: BTreeMap<u64, (Round, Box<dyn Operation>)>,
    next_operation_id: u64,
    /// The operation id of each idempotency hash's local coordinator, and the callers that wait for it.
    pub coordination_callers: FxHashMap<u128, (u64, Vec<Caller>)>,
    pub changed_rooms: BTreeSet<RoomId>,
    /// The rooms being located for clients, and those among them whose query has not started.
    pub locating_rooms: BTreeSet<RoomId>,
    pub unstarted_locations: Vec<RoomId>,
    /// The rest of the current pass over the directory's stalled rooms.
    unlocated_stalled_rooms: StalledRooms,
    pub archived_room_ids: Vec<RoomId>,
    pub room_locations: VecDeque<(RoomId, crate::RoomLocation)>,
    pub api_responses: VecDeque<(u64, ApiResponse)>,
    pub created_room_total: u64,
    pub refused_room_total: u64,
    /// Until when the node waits for a receipt of its handover; 0 if it does not.
    pub receipt_deadline_us: u64,
    pub next_recovery_check_us: u64,
    next_maintenance_us: u64,
    next_tick_us: u64,
}

impl State {
    pub fn new(mut config: ClusterConfig, local: Member, random_seed: [u8; 32], now_us: u64) -> Self {
        let mut rng = StdRng::from_seed(random_seed);
        Self {
            membership: Membership::new(local, &mut config, rng.next_u64(), now_us),
            // Random, so that a late reply to an earlier run matches no operation.
            next_operation_id: rng.random_range(0..1 << 48),
            publisher: Publisher::new(rng.random_range(0..1 << 48)),
            archive: Archive::new(
                now_us,
                local,
                config.get_retention_us(),
                ArchiveFiles::from_empty_directory("/".as_ref()),
            ),
            completeness: Completeness::new(config.get_retention_us()),
            lease: Lease::new(local.id.node_id.server_id, now_us),
            config,
            local,
            now_us,
            is_overloaded: false,
            is_moving_live_rooms: false,
            node_report: crate::NodeReport::default(),
            rng,
            member_file: MemberFile::default(),
            voter_agreement: VoterAgreement::new(now_us, &local),
            duplicate_id_guard: DuplicateIdGuard::new(now_us),
            scanned_fingerprint: 0,
            copysets: Copysets::default(),
            directory: Directory::default(),
            local_rooms: LocalRoomIndex::default(),
            result_log: ResultLog::new(local.id.into(), now_us),
            lost_rooms: LostRooms::default(),
            recent_removals: RecentRemovals::default(),
            pending_reads: PendingReads::new(),
            recent_creations: RecentCreations::default(),
            operations: BTreeMap::new(),
            coordination_callers: FxHashMap::default(),
            changed_rooms: BTreeSet::new(),
            locating_rooms: BTreeSet::new(),
            unstarted_locations: Vec::new(),
            unlocated_stalled_rooms: StalledRooms::new(),
            archived_room_ids: Vec::new(),
            room_locations: VecDeque::new(),
            api_responses: VecDeque::new(),
            created_room_total: 0,
            refused_room_total: 0,
            receipt_deadline_us: 0,
            next_recovery_check_us: now_us + RECOVERY_CHECK_INTERVAL_US,
            next_maintenance_us: now_us,
            next_tick_us: now_us,
        }
    }

    /// Also true while another running server has the local server's id.
    pub fn is_draining(&self) -> bool {
        self.duplicate_id_guard.is_yielding() || self.membership.get_view().is_departed(self.local.id)
    }

    pub fn get_load(&self, host: &dyn PlacementHost) -> NodeLoad {
        self.node_report.complete_load(NodeLoad {
            led_cost: self.local_rooms.load.led_cost + self.recent_creations.uncommitted_cost,
            room_capacity: self.config.room_capacity,
            is_accepting_rooms: !self.is_draining() && !self.is_overloaded && host.can_accept_rooms(),
            ..self.local_rooms.load
        })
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
        let winning_room_count = self.directory.count_winning_rooms();
        match message {
            Message::Membership(message) => {
                if let MembershipMessage::Digest { voter_version: version, .. } = message {
                    self.voter_agreement.handle_version(context, self.membership.get_view(), sender, version);
                }
                self.membership.handle_message(context, sender, message)
            }
            Message::Voter(message) => {
                self.voter_agreement.handle_message(context, self.membership.get_view_mut(), sender, message)
            }
            Message::Copyset(_) if self.is_draining() => {}
            Message::Copyset(message) => {
                let load = self.get_load(context.host);
                self.copysets.handle_message(context, sender, message, load);
            }
            Message::Publication(message) => self.handle_publication_message(context, sender, message),
            Message::Completeness(message) => self.handle_completeness_message(context, sender, message),
            Message::DuplicateId(message) => {
                self.duplicate_id_guard.handle_message(context, self.membership.get_view(), sender, message)
            }
            Message::Archive(message) => {
                self.archive.handle_message(context.now_us, context, self.membership.get_view(), sender, message)
            }
            Message::Receipt(message) => self.handle_receipt_message(context, sender, message),
            Message::Relay(message) => {
                if let Some((origin, inner)) = context.handle_relay_message(self.membership.get_view(), sender, message)
                {
                    self.handle_message(context, &origin, inner);
                }
            }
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
                    if round.needs_poll_after_reply() {
                        self.poll_operation(context, call_id.operation_id);
                    }
                }
            }
        }
        if (winning_room_count + 1..=MAX_URGENT_WINNER_COUNT).contains(&self.directory.count_winning_rooms()) {
            self.member_file.skip_write_delay();
            self.advance_member_file(context);
        }
    }

    /// Call it after anything that can change the view.
    pub fn handle_view(&mut self) {
        let departed_members = self.membership.take_departed_members();
        self.completeness.add_arrivals(self.membership.take_arrived_node_ids());
        let (view, generation) = (self.membership.get_view(), self.membership.get_generation());
        let departures = self.membership.get_departures();
        self.completeness.handle_view(self.now_us, view, departures, generation, &departed_members);
        self.result_log.handle_view(self.now_us, view);
        if self.scanned_fingerprint != view.fingerprint {
            self.scanned_fingerprint = view.fingerprint;
            self.restart_owner_scans();
        }
    }

    fn advance_membership(&mut self, context: &mut Context) {
        self.duplicate_id_guard.advance(context, self.membership.get_view());
        if self.duplicate_id_guard.is_yielding() {
            return;
        }
        self.retire_removed_threads();
        self.membership.advance(context);
        self.handle_view();
        let released_ids = self.completeness.take_released_nodes(
            context.now_us,
            self.membership.get_view(),
            self.membership.get_departures(),
        );
        self.membership.release_nodes(&released_ids);
        let survivors = self.membership.poll_survivors(context.now_us);
        let view = self.membership.get_view();
        self.lease.advance(context.now_us, view);
        if self.lease.is_valid(context.now_us) {
            self.completeness.advance(context, view);
            self.completeness.request_confirmations(context, view, &survivors);
        }
        let (has_lease, has_caught_up) =
            (self.lease.is_valid(context.now_us), self.completeness.has_finished_first_round());
        self.voter_agreement.advance(context, self.membership.get_view_mut(), has_lease, has_caught_up);
        self.advance_member_file(context);
    }

    fn advance_member_file(&mut self, context: &mut Context) {
        let (view, identity) = (self.membership.get_view(), self.membership.cluster_identity.get_shared());
        let (file_queue, unconfirmed_nodes) =
            (context.host.get_file_queue(), self.completeness.get_unconfirmed_nodes());
        self.member_file.advance(context.now_us, file_queue, view, self.membership.get_departures(), || {
            Annotations::new(context.now_us, view, identity, &self.directory, unconfirmed_nodes)
        });
    }

    /// Hands over for the threads that the server no longer runs, and whose replays the local node has adopted, once the
    /// owners know those. The server does not start if such a thread has live rooms.
    fn retire_removed_threads(&mut self) {
        let (view, local_id) = (self.membership.get_view(), self.local.id.node_id);
        let is_adopted = |(node_id, _): &(NodeId, u32)| {
            node_id.server_id == local_id.server_id
                && node_id.thread_index >= self.config.thread_count
                && node_id.thread_index.checked_rem(self.config.thread_count) == Some(local_id.thread_index)
        };
        let nodes =
            Vec::from_iter(self.completeness.get_unconfirmed_nodes().iter_absent_nodes(view).filter(is_adopted));
        if !nodes.is_empty() && view.is_settled && self.is_directory_handed_over() {
            nodes.into_iter().for_each(|(node_id, generation)| self.membership.retire_node(node_id, generation));
        }
    }

    pub fn get_next_operation_id(&self) -> u64 {
        self.next_operation_id
    }

    pub fn start_operation(&mut self, context: &mut Context, operation: impl Operation + 'static) {
        let operation_id = self.next_operation_id;
        self.next_operation_id += 1;
        self.operations.insert(operation_id, (Round::new(operation_id, context.now_us), Box::new(operation)));
        self.next_tick_us = self.next_tick_us.min(context.now_us + TICK_INTERVAL_US);
        self.poll_operation(context, operation_id);
    }

    fn poll_operation(&mut self, context: &mut Context, operation_id: u64) {
        let Some((round, operation)) = self.operations.get_mut(&operation_id) else { return };
        let Some(outcome) = operation.poll(round, context, self.membership.get_view()) else { return };
        self.operations.remove(&operation_id);
        match outcome {
            Outcome::Response { request_id, response } => self.api_responses.push_back((request_id, response)),
            Outcome::Coordinated { idempotency_hash, result } => {
                self.refused_room_total += u64::from(result.is_err());
                let reply = result.map_or_else(Reply::Refused, Reply::Bound);
                for caller in self.coordination_callers.remove(&idempotency_hash).unwrap_or_default().1 {
                    context.send_reply(caller, reply.clone());
                }
            }
            Outcome::Lost { room_id, location, replay } => {
                self.record_loss(context, room_id, replay);
                self.locating_rooms.remove(&room_id);
                self.room_locations.push_back((room_id, location));
            }
            Outcome::Located { room_id, location, has_replay, is_archived } => {
                if has_replay {
                    self.directory.remove_stalled_room(room_id);
                }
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

    /// A stalled room may have recovered and ended since. Its holders do not know which nodes have recorded it.
    fn locate_stalled_rooms(&mut self) {
        if self.unlocated_stalled_rooms.is_empty() && self.directory.is_sweep_due(self.now_us) {
            self.unlocated_stalled_rooms = self.directory.list_stalled_rooms();
        }
        for _ in
            0..MAX_LOCATING_STALLED_ROOM_COUNT.saturating_sub(self.locating_rooms.len()).min(STALLED_ROOM_BATCH_SIZE)
        {
            let Some((room_id, _)) = self.unlocated_stalled_rooms.pop() else { break };
            self.locate_room(room_id);
        }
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
            self.start_operation(context, RoomQuery::new(now_us, 0, room_id, QueryKind::Locate));
        }
        self.advance_archive(context);
        if now_us < self.next_tick_us {
            return self.send_publications(context);
        }
        if now_us >= self.next_maintenance_us {
            self.next_maintenance_us = now_us + MAINTENANCE_INTERVAL_US;
            self.advance_membership(context);
            self.publish_unrecovered_rooms(context.host);
            self.request_handover_receipt(context);
            let load = self.get_load(context.host);
            self.copysets.advance(context, self.membership.get_view(), &mut self.rng, load);
            if self.directory.is_sweep_due(now_us) && self.completeness.get_unconfirmed_nodes().may_hold_rooms(now_us) {
                let orphaned_rooms = self.directory.list_orphaned_rooms(self.membership.get_view(), &self.local);
                self.publish_stalled_rooms(orphaned_rooms);
            }
            self.locate_stalled_rooms();
            self.directory.remove_expired(now_us);
            self.recent_creations.remove_expired(now_us);
            context.outbox.routes.remove_expired(now_us);
        }
        for operation_id in self.operations.keys().copied().collect::<Vec<_>>() {
            self.poll_operation(context, operation_id);
            if let Some((round, _)) = self.operations.get_mut(&operation_id) {
                round.retransmit_requests(context, self.membership.get_view());
            }
        }
        self.maintain_local_rooms(context);
        self.send_publications(context);
        let has_backlog = self.has_unqueued_records() || self.local_rooms.get_due_work(now_us).is_some();
        let is_idle = self.operations.is_empty() && self.publisher.is_idle() && !has_backlog;
        self.next_tick_us = if is_idle { self.next_maintenance_us } else { now_us + TICK_INTERVAL_US };
    }

    fn maintain_local_rooms(&mut self, context: &mut Context) {
        if self.is_draining() {
            self.publish_stalled_rooms(context.host.list_stalled_rooms());
        }
        self.scan_owners();
        let mut expired_count = 0;
        for _ in 0..self.get_record_budget() {
            match self.local_rooms.get_due_work(context.now_us) {
                Some(DueWork::Publish(room_id)) => self.publish_room(room_id),
                Some(DueWork::Expire(room_id)) if expired_count < EXPIRY_BATCH_SIZE => {
                    expired_count += 1;
                    self.local_rooms.remove_room(room_id);
                }
                _ => break,
            }
        }
    }

    /// Brings the load, the archive and the directory up to date with a local replica.
    pub fn synchronize_room(&mut self, context: &mut Context, room_id: RoomId) {
        self.forget_past_loss(context, room_id);
        // A replica can outlive its result, and then counts as removed.
        self.archive.set_time(context.now_us);
        let needs_publication = match context.host.get_room(room_id).filter(|_| !self.archive.has_expired(room_id)) {
            room if self.local_rooms.has_ended(room_id) => {
                room.is_some() && find_archived_evidence(&self.archive, &self.local, room_id).is_none()
            }
            Some(room) if room.history.has_ended() => {
                self.archive_room(room_id, room);
                true
            }
            Some(room) => {
                let is_new = self.local_rooms.update_live_room(room_id, &room, self.local.id);
                if is_new
                    && let Some(address) =
                        self.create_planner(context.host).choose_fallback_address(room_id, &room.replicas)
                {
                    self.local_rooms.set_fallback_address(room_id, address);
                }
                is_new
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
        if let Some(binding) = self.local_rooms.find_binding(context.host, &self.archive, &self.local, room_id) {
            self.recent_creations.complete_creation(context, &binding);
        }
    }
}

//! The interface between a node and its control plane.

mod drain;
mod exports;
mod moves;
mod readiness;
mod storage;

use std::io;
use std::path::Path;

use framelog_fs::FileSystem;
use framelog_metadata::Seeds;
use framelog_protocol::{BootId, Member, NodeId, RoomId};
use rand::RngExt;

pub use self::exports::ExportBatch;
use crate::creation_request::validate_creation;
use crate::handshake::{Greeting, Handshake};
use crate::message::{Context, Message, Outbox};
use crate::migration::earlier_cluster::EarlierCluster;
use crate::migration::upgrade_time::UpgradeTime;
use crate::operation::{
    ControlRequest, ExpiryRequest, OperatorCommand, QueryKind, ResultPageQuery, RoomCreation, RoomPageQuery, RoomQuery,
    SegmentRead, ServerQuery, StatusQuery,
};
use crate::state::{MAX_OPERATION_COUNT, State};
use crate::{
    ApiError, ApiRequest, ApiResponse, ClusterConfig, ClusterStatus, Host, MAX_PAGE_LIMIT, MAX_SPECTATOR_DELAY_MS,
    NodeLoad, NodeState, NodeStatus, RegistryCall, RegistryCommand, RegistryEvent, RoomLocation, UnavailableReason,
};

/// Gauges and counters of one node's control plane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClusterMetrics {
    /// Nodes that are neither down nor draining, the local one included.
    pub alive_node_count: usize,
    pub down_node_count: usize,
    pub copyset_count: usize,
    /// Nodes that share a copyset with the local one.
    pub peer_count: usize,
    pub directory_record_count: usize,
    pub archived_room_count: usize,
    /// The records that this run has not yet seen in the object store.
    pub unexported_replay_count: usize,
    /// Local replays that are damaged, or not known to have two copies on other running servers.
    pub under_replicated_replay_count: usize,
    /// Rooms of which the local node was the first leader.
    pub created_room_total: u64,
    /// The live rooms in this node's share of the audit that no reachable node holds.
    pub unreachable_room_count: usize,
    /// The rooms that this node has entered into the feed as lost.
    pub lost_room_total: u64,
    /// Creation requests that the local node answered as unavailable.
    pub refused_room_total: u64,
    pub archive_error_total: u64,
    /// Increases whenever other nodes copy or verify results and replays for this one.
    pub archive_progress_total: u64,
    pub sent_message_total: u64,
}

/// The control plane of one node.
pub struct Cluster {
    state: State,
    outbox: Outbox,
}

impl Cluster {
    pub fn new(mut config: ClusterConfig, local: Member, random_seed: [u8; 32], now_us: u64) -> Self {
        let addresses = std::mem::take(&mut config.seed_addresses);
        let mut cluster = Self { state: State::new(config, local, random_seed, now_us), outbox: Outbox::default() };
        if !addresses.is_empty() {
            cluster.set_seeds(Seeds { addresses, has_unresolved_name: false });
        }
        cluster
    }

    /// Runs `action`, and then the messages that the node sends to itself.
    fn run_action(&mut self, now_us: u64, host: &mut dyn Host, action: impl FnOnce(&mut State, &mut Context)) {
        let local = self.state.local;
        let round_trip_us = self.state.membership.get_round_trip_us();
        let is_busy = self.state.is_overloaded || self.state.is_moving_live_rooms;
        let mut context = Context { now_us, local, round_trip_us, is_busy, host, outbox: &mut self.outbox };
        self.state.now_us = now_us;
        action(&mut self.state, &mut context);
        while let Some(message) = context.outbox.loopback.pop_front() {
            self.state.handle_message(&mut context, &local, message);
        }
    }

    /// Handles what `sender` passed to [`Host::send_message`].
    pub fn handle_message(&mut self, now_us: u64, host: &mut dyn Host, sender: &Member, bytes: &[u8]) {
        match postcard::from_bytes(bytes) {
            Ok(_) if !self.state.membership.affiliation.can_identify_peers() => {}
            Ok(message) => self.run_action(now_us, host, |state, context| {
                if matches!(message, Message::DuplicateId(_)) {
                    return state.handle_message(context, sender, message);
                }
                let is_admitted = state.duplicate_id_guard.admit_sender(context, state.membership.get_view(), sender);
                if is_admitted {
                    state.membership.observe_sender(sender);
                    state.handle_message(context, sender, message);
                }
            }),
            Err(error) => tracing::debug!(%error, sender = %sender.id.node_id, "a control message is malformed"),
        }
    }

    /// Returns the handshake message that answers a datagram which does not name this node's boot id.
    pub fn encode_introduction(&self) -> Vec<u8> {
        let introduction = self.state.membership.affiliation.build_introduction(&self.state.local);
        Handshake::Introduction(introduction).encode()
    }

    /// Handles a message from outside any link. If it introduces a node of this cluster, returns that node's boot id.
    pub fn handle_handshake(&mut self, now_us: u64, bytes: &[u8]) -> Option<BootId> {
        match postcard::from_bytes(bytes).ok()? {
            Handshake::Introduction(other) => self.state.membership.affiliation.check_introduction(now_us, other),
            Handshake::Greeting(greeting) => {
                if self.state.membership.affiliation.admit_greeting(now_us, &greeting) {
                    let Greeting { source, datagram, .. } = greeting;
                    self.outbox.registry.send_command(RegistryCommand::Datagram { source, datagram });
                }
                None
            }
        }
    }

    /// Returns whether another running server has this server's id, so that this one must hold no rooms.
    pub fn has_duplicate_id(&self) -> bool {
        self.state.duplicate_id_guard.is_yielding()
    }

    /// Starts `request`. [`Self::poll_api_response`] later returns its response with `request_id`.
    pub fn handle_api_request(&mut self, now_us: u64, host: &mut dyn Host, request_id: u64, request: ApiRequest) {
        self.run_action(now_us, host, |state, context| {
            if let Err(error) = state.start_api_request(context, request_id, request, None) {
                state.api_responses.push_back((request_id, ApiResponse::Error(error)));
            }
        });
    }

    pub(crate) fn get_server_link(&mut self) -> &mut crate::server_list::ServerLink {
        &mut self.state.server_link
    }

    pub fn poll_api_response(&mut self) -> Option<(u64, ApiResponse)> {
        self.state.api_responses.pop_front()
    }

    pub fn handle_registry_event(&mut self, now_us: u64, host: &mut dyn Host, event: RegistryEvent) {
        self.run_action(now_us, host, |state, context| state.handle_registry_event(context, event));
    }

    /// Returns the commands for the server's registry driver, which must get them in order.
    pub fn take_registry_commands(&mut self) -> Vec<RegistryCommand> {
        self.outbox.registry.take_commands()
    }

    /// Returns `None` until the server's registry driver has started.
    pub fn get_registry_status(&self) -> Option<&framelog_metadata::Status> {
        self.outbox.registry.get_status()
    }

    /// Runs due timers and queued work. Call it at [`Self::get_next_deadline_us`] and after each file job.
    pub fn advance(&mut self, now_us: u64, host: &mut dyn Host) {
        if self.state.archive.needs_advance(now_us) || now_us >= self.get_next_deadline_us() {
            self.run_action(now_us, host, State::advance);
        }
    }

    /// Returns a time in the past while work is queued.
    pub fn get_next_deadline_us(&self) -> u64 {
        self.state.get_next_deadline_us()
    }

    /// Notes that a local replica committed entry 0, changed leader or members, ended or was dropped.
    pub fn mark_room_changed(&mut self, room_id: RoomId) {
        self.state.changed_rooms.insert(room_id);
    }

    /// Returns the current run of a node that gossip reports as running.
    pub fn get_member(&self, node_id: NodeId) -> Option<Member> {
        let entry = self.state.membership.get_view().get_entry(node_id)?;
        (entry.state != NodeState::Down).then_some(*entry.member)
    }

    pub fn is_large(&self) -> bool {
        self.state.membership.get_view().is_large()
    }

    /// Returns a value that changes when a node joins, leaves or restarts.
    pub fn get_view_fingerprint(&self) -> u64 {
        self.state.membership.get_view().fingerprint
    }

    /// Starts a search for a room's replicas. Repeated calls are coalesced and bounded.
    pub fn locate_room(&mut self, room_id: RoomId) {
        self.state.locate_room(room_id);
    }

    /// Returns the result of a search. A failed search yields nothing.
    pub fn poll_room_location(&mut self) -> Option<(RoomId, RoomLocation)> {
        self.state.room_locations.pop_front()
    }

    /// Returns a room for which a search has found a replay, and no replica that has the room's end.
    pub fn poll_archived_room(&mut self) -> Option<RoomId> {
        self.state.archived_room_ids.pop()
    }

    /// Replaces [`ClusterConfig::seed_addresses`], as when their host names resolve differently.
    pub fn set_seeds(&mut self, seeds: Seeds) {
        self.state.membership.affiliation.set_seed_addresses(seeds.addresses.iter().copied().collect());
        if self.state.local.id.node_id.thread_index == 0 {
            self.outbox.registry.send_command(RegistryCommand::SetSeeds(seeds));
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.state.is_overloaded
    }

    /// While `is_overloaded`, the node takes no new rooms, whatever its configured capacity, unless it is nearly idle or has
    /// colocated players.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.state.is_overloaded = is_overloaded;
    }

    /// While live rooms are leaving this node, it copies replays slowly.
    pub fn set_moving_live_rooms(&mut self, is_moving: bool) {
        self.state.is_moving_live_rooms = is_moving;
    }

    pub fn has_bootstrap_address(&self) -> bool {
        self.state.config.bootstrap_address.is_some()
    }

    /// Returns whether the archive has the room's result, which shows that the room has ended.
    pub fn has_result(&self, room_id: RoomId) -> bool {
        self.state.archive.contains_room(room_id)
    }

    /// Asks the registry whether the room of a replica without a leader still exists. Repeated calls are coalesced.
    pub fn check_registration(&mut self, room_id: RoomId) {
        self.state.closed_rooms.check_room(self.state.now_us, room_id);
    }

    /// Returns a checked room that has expired, or was never registered and never will be.
    pub fn poll_closed_room(&mut self) -> Option<RoomId> {
        self.state.closed_rooms.poll_closed_room()
    }

    /// Returns whether an ended room must keep its entries, because its replay is not on the disk yet.
    pub fn needs_entries(&self, room_id: RoomId) -> bool {
        self.state.archive.needs_entries(room_id)
    }

    /// Returns the number of servers that are neither down nor draining.
    pub fn count_staying_servers(&self) -> usize {
        self.state.membership.get_view().alive_server_count
    }

    /// Returns the cost of the local live replicas as a share of [`ClusterConfig::room_capacity`].
    pub fn get_utilization(&self) -> f32 {
        NodeLoad { room_capacity: self.state.config.room_capacity, ..self.state.local_rooms.load }.get_utilization()
    }

    pub fn get_metrics(&self) -> ClusterMetrics {
        let state = &self.state;
        let view = state.membership.get_view();
        let archive = state.archive.get_metrics(view);
        ClusterMetrics {
            alive_node_count: view.iter_alive().len(),
            down_node_count: view.get_entries().iter().filter(|entry| entry.state == NodeState::Down).count(),
            copyset_count: state.copysets.get_copyset_count(),
            peer_count: state.copysets.get_peer_members().len(),
            directory_record_count: state.directory.get_record_count(),
            unexported_replay_count: archive.unexported_count,
            archived_room_count: archive.record_count,
            under_replicated_replay_count: archive.under_replicated_count,
            created_room_total: state.created_room_total,
            unreachable_room_count: state.audit.unreachable_room_count,
            lost_room_total: state.audit.lost_room_total,
            refused_room_total: state.refused_room_total,
            archive_error_total: archive.error_total,
            archive_progress_total: archive.handover_progress_total,
            sent_message_total: self.outbox.sent_total,
        }
    }

    /// Reads the archive and the peer file in `directory`. It blocks. Call it before any other method.
    pub fn open_files(&mut self, now_us: u64, file_system: &dyn FileSystem, directory: &Path) -> io::Result<()> {
        self.state.now_us = now_us;
        self.state.open_archive(file_system, directory)?;
        self.state.sweep.earlier_cluster = EarlierCluster::open(file_system, directory)?;
        let earlier_cluster_id = self.state.sweep.earlier_cluster.as_ref().map(|cluster| cluster.cluster_id);
        self.state.membership.affiliation.set_earlier_cluster_id(earlier_cluster_id);
        let first_clock_ms = earlier_cluster_id.map(|_| self.state.archive.get_clock_ms());
        self.state.sweep.upgrade_time = UpgradeTime::open(file_system, directory, first_clock_ms)?;
        let earlier_members = self.state.sweep.earlier_cluster.as_ref().map(|cluster| cluster.members.clone());
        self.state
            .membership
            .expect_servers(earlier_members.iter().flatten().map(|member| member.id.node_id.server_id));
        let members = self.state.peer_file.open(file_system, directory)?.or(earlier_members);
        self.state.membership.restore_members(now_us, members.unwrap_or_default());
        Ok(())
    }
}

impl State {
    fn is_ready(&self) -> bool {
        let view = self.membership.get_view();
        !self.is_draining() && view.alive_server_count >= 2 && view.is_settled
    }

    fn start_api_request(
        &mut self,
        context: &mut Context,
        request_id: u64,
        request: ApiRequest,
        namespace: Option<crate::Namespace>,
    ) -> Result<(), ApiError> {
        let registry_namespace = namespace.as_ref().map(crate::Namespace::to_registry_namespace);
        if self.duplicate_id_guard.is_yielding() {
            return Err(UnavailableReason::DuplicateServerId.into());
        }
        // The requests that wait for a registry without a leader must not keep an operator from recovering it.
        if self.operations.len() + context.outbox.creation_queue.get_request_count()
            >= if request.is_operator_command() { MAX_OPERATION_COUNT } else { MAX_OPERATION_COUNT / 2 }
        {
            return Err(UnavailableReason::TooManyRequests.into());
        }
        let (room_id, kind) = match request {
            ApiRequest::InNamespace { namespace, request } => {
                return self.start_api_request(context, request_id, *request, Some(namespace));
            }
            ApiRequest::CreateRoom { settings, seat_groups, idempotency_key, leader_preference, metadata, players } => {
                let mut creation = validate_creation(
                    settings,
                    seat_groups,
                    metadata,
                    players,
                    idempotency_key.as_deref(),
                    self.rng.random(),
                )?;
                namespace.iter().try_for_each(|namespace| namespace.apply_to_creation(&mut creation))?;
                let (latency_us, view) = (self.commit_latency_us, self.membership.get_view());
                let creation =
                    RoomCreation::new(self.now_us, request_id, creation, leader_preference, latency_us, view);
                context.outbox.creation_queue.add_request(self.now_us, (creation, registry_namespace));
                self.start_queued_creations(context);
                return Ok(());
            }
            ApiRequest::ListServers | ApiRequest::SetDrain { .. } => {
                let drain_request = match request {
                    ApiRequest::SetDrain { server_id, is_draining } => Some((server_id, is_draining)),
                    _ => None,
                };
                let query = ServerQuery::new(request_id, context, self.membership.get_view(), drain_request);
                self.start_operation(context, query);
                return Ok(());
            }
            ApiRequest::GetStatus | ApiRequest::GetLocalStatus => {
                let has_nodes = matches!(request, ApiRequest::GetStatus);
                let entries = self.membership.get_view().get_entries().iter().filter(|_| has_nodes);
                let nodes = entries.map(|entry| NodeStatus { member: *entry.member, state: entry.state, load: None });
                let status = ClusterStatus { local: self.local, is_ready: self.is_ready(), nodes: nodes.collect() };
                self.start_operation(context, StatusQuery::new(request_id, status));
                return Ok(());
            }
            ApiRequest::ListRooms { limit, .. } | ApiRequest::ReadResults { limit, .. }
                if !(1..=MAX_PAGE_LIMIT).contains(&limit) =>
            {
                let message = format!("limit must be between 1 and {MAX_PAGE_LIMIT}, but is {limit}");
                return Err(ApiError::InvalidRequest { field: "limit", message });
            }
            ApiRequest::ListRooms { previous_room_id, phase, limit } => {
                let query = RoomPageQuery::new(self.now_us, request_id, previous_room_id, phase, limit);
                self.start_operation_in_namespace(context, query, registry_namespace);
                return Ok(());
            }
            ApiRequest::ReadResults { cursor, limit } => {
                let query = ResultPageQuery::new(self.now_us, request_id, cursor, limit);
                self.start_operation_in_namespace(context, query, registry_namespace);
                return Ok(());
            }
            ApiRequest::ExpireResults { min_age_s } => {
                self.start_operation(context, ExpiryRequest::new(self.now_us, request_id, min_age_s));
                return Ok(());
            }
            ApiRequest::ForgetServer { server_id } => {
                self.start_operation(
                    context,
                    OperatorCommand { request_id, call: Some(RegistryCall::Forget(server_id)) },
                );
                return Ok(());
            }
            ApiRequest::RecoverRegistry { lost_server_ids, discards_logs } => {
                let call = Some(RegistryCall::Recover { lost_server_ids, discards_logs });
                self.start_operation(context, OperatorCommand { request_id, call });
                return Ok(());
            }
            ApiRequest::InspectRoom { room_id } => (room_id, QueryKind::Inspect),
            ApiRequest::EndRoom { room_id } => (room_id, QueryKind::End),
            ApiRequest::SendCommand { room_id, payload, idempotency_key } => {
                let request = ControlRequest::from_command(payload, idempotency_key.as_deref(), self.rng.random())?;
                (room_id, QueryKind::Control(request))
            }
            ApiRequest::KickSeat { room_id, seat, generation } => {
                (room_id, QueryKind::Control(ControlRequest::Kick { seat, generation }))
            }
            ApiRequest::CreateSeatToken { room_id, seat, is_backfill, players } => {
                (room_id, QueryKind::Control(ControlRequest::SeatToken { seat, is_backfill, players }))
            }
            ApiRequest::SetPaused { room_id, is_paused } => {
                (room_id, QueryKind::Control(ControlRequest::SetPaused { is_paused }))
            }
            ApiRequest::AddReferee { room_id } => (room_id, QueryKind::Control(ControlRequest::AddReferee)),
            ApiRequest::RecordVerdict { room_id, verdict } => {
                (room_id, QueryKind::Control(ControlRequest::from_verdict(verdict)?))
            }
            ApiRequest::ReadReplay { room_id, offset } => (room_id, QueryKind::Replay { offset }),
            ApiRequest::ReadSegment { room_id, index, delay_ms } => {
                (room_id, QueryKind::Segment(SegmentRead::new(index, delay_ms)))
            }
            ApiRequest::ReadPartialReplay { room_id, offset } => (room_id, QueryKind::PartialReplay { offset }),
            ApiRequest::CreateSpectatorToken { delay_ms, .. } if delay_ms > MAX_SPECTATOR_DELAY_MS => {
                let message = format!("delay_ms must be at most {MAX_SPECTATOR_DELAY_MS}, but is {delay_ms}");
                return Err(ApiError::InvalidRequest { field: "delay_ms", message });
            }
            ApiRequest::CreateSpectatorToken { room_id, delay_ms } => (room_id, QueryKind::SpectatorToken { delay_ms }),
        };
        let query = RoomQuery::new(context.now_us, request_id, room_id, kind);
        self.start_operation_in_namespace(context, query, registry_namespace);
        Ok(())
    }
}

//! The interface between a node and its control plane.

mod moves;
mod storage;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::path::Path;

use framelog_fs::FileSystem;
use framelog_protocol::{BootId, Member, MemberId, NodeId, RoomId, ServerId};
use rand::RngExt;

use crate::cluster_identity::Handshake;
use crate::member_file::{Annotations, Content, decode_member_file};
use crate::message::{Context, Message, Outbox};
use crate::operation::{
    ControlRequest, CreationRequest, QueryKind, ResultPageBuilder, RoomPageBuilder, RoomQuery, Scan, StatusQuery,
    validate_creation,
};
use crate::state::{MAX_OPERATION_COUNT, State};
use crate::{
    ApiError, ApiRequest, ApiResponse, ClusterConfig, ClusterStatus, FirstServerIds, Host, MAX_PAGE_LIMIT,
    MAX_SPECTATOR_DELAY_MS, NodeLoad, NodeState, NodeStatus, RoomLocation, UnavailableReason,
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
    /// Local replays that are damaged, or not known to have two copies on other running servers.
    pub under_replicated_replay_count: usize,
    /// Rooms of which the local node was the first leader.
    pub created_room_total: u64,
    /// The lost rooms whose first partial replay this node has stored.
    pub lost_room_total: u64,
    /// Creation requests that the local node coordinated and refused.
    pub refused_room_total: u64,
    pub archive_error_total: u64,
    /// Increases whenever other nodes copy or verify results and replays for this one.
    pub archive_progress_total: u64,
    pub sent_message_total: u64,
}

/// What a node does about another's introduction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HandshakeOutcome {
    /// It belongs to this cluster, and has this boot id.
    Accepted(BootId),
    /// It belongs to another cluster, and is sent this handshake message.
    Rejected(Vec<u8>),
}

fn encode_handshake(handshake: &Handshake) -> Vec<u8> {
    postcard::to_stdvec(handshake).expect("a handshake message is serializable")
}

/// The control plane of one node.
pub struct Cluster {
    state: State,
    outbox: Outbox,
    /// [`View::has_heard_of_most_servers`](crate::view::View::has_heard_of_most_servers) has held since the start. Until
    /// then the others may list this node as handed over, and would deny a room that it created.
    has_joined_majority: bool,
    /// The voters of the member file. They count for `has_joined_majority` even after they have ceased to be voters.
    restored_server_ids: BTreeSet<ServerId>,
}

impl Cluster {
    pub fn new(config: ClusterConfig, local: Member, random_seed: [u8; 32], now_us: u64) -> Self {
        Self {
            state: State::new(config, local, random_seed, now_us),
            outbox: Outbox::default(),
            has_joined_majority: false,
            restored_server_ids: BTreeSet::new(),
        }
    }

    /// Runs `action`, and then the messages that the node sends to itself.
    fn run_action(&mut self, now_us: u64, host: &mut dyn Host, action: impl FnOnce(&mut State, &mut Context)) {
        let local = self.state.local;
        let round_trip_us = self.state.membership.get_round_trip_us();
        let is_busy = self.state.is_overloaded || self.state.is_moving_live_rooms;
        let mut context = Context { now_us, local, round_trip_us, is_busy, host, outbox: &mut self.outbox };
        self.state.now_us = now_us;
        if !self.state.lease.is_valid(now_us) {
            self.state.completeness.discard_confirmations();
        }
        action(&mut self.state, &mut context);
        while let Some(message) = context.outbox.loopback.pop_front() {
            self.state.handle_message(&mut context, &local, message);
        }
        self.has_joined_majority = self.state.membership.get_view().is_settled && !self.is_isolated_since_start();
    }

    fn is_isolated_since_start(&self) -> bool {
        let view = self.state.membership.get_view();
        !self.has_joined_majority && (!view.has_heard_of_most_servers() || self.find_unheard_server().is_some())
    }

    /// Returns why the node creates no room, if the other servers might deny one that it created.
    fn find_minority_refusal(&self, now_us: u64) -> Option<UnavailableReason> {
        let view = self.state.membership.get_view();
        let may_be_denied = !self.state.completeness.is_established() && view.voters.may_majority_deny_rooms();
        if self.state.voter_agreement.has_minority_timed_out(now_us)
            || may_be_denied && view.iter_overdue_voters().next().is_some()
        {
            let server_ids = view.list_overdue_servers();
            let (server_count, server_ids) = (server_ids.len() as u16, FirstServerIds::new(&server_ids));
            return Some(UnavailableReason::MissingMajority { server_count, server_ids });
        }
        (may_be_denied || self.is_isolated_since_start()).then_some(UnavailableReason::TooFewServers)
    }

    /// Returns a voter of the member file of which no run is known, until the known servers have outnumbered those.
    pub fn find_unheard_server(&self) -> Option<ServerId> {
        if self.has_joined_majority || self.restored_server_ids.is_empty() {
            return None;
        }
        let (mut unheard_ids, mut known_ids) = (self.restored_server_ids.clone(), BTreeSet::new());
        for entry in self.state.membership.get_view().get_entries() {
            let MemberId { node_id, boot_id } = entry.member.id;
            if entry.has_handed_over || boot_id != BootId::UNKNOWN {
                unheard_ids.remove(&node_id.server_id);
                known_ids.extend(Some(node_id.server_id).filter(|_| !entry.has_handed_over));
            }
        }
        unheard_ids.first().copied().filter(|_| unheard_ids.len() >= known_ids.len())
    }

    /// Handles what `sender` passed to [`Host::send_message`].
    pub fn handle_message(&mut self, now_us: u64, host: &mut dyn Host, sender: &Member, bytes: &[u8]) {
        match postcard::from_bytes(bytes) {
            Ok(message) => self.run_action(now_us, host, |state, context| {
                if matches!(message, Message::DuplicateId(_)) {
                    return state.handle_message(context, sender, message);
                }
                let is_admitted = state.duplicate_id_guard.admit_sender(context, state.membership.get_view(), sender);
                if is_admitted {
                    state.membership.observe_sender(sender);
                    context.observe_direct_message(sender, &message);
                    state.lease.record_contact(sender.id.node_id.server_id);
                    state.handle_message(context, sender, message);
                }
            }),
            Err(error) => tracing::debug!(%error, sender = %sender.id.node_id, "a control message is malformed"),
        }
    }

    /// Returns the handshake message that answers a datagram which does not name this node's boot id.
    pub fn encode_introduction(&self, now_us: u64) -> Vec<u8> {
        let introduction = self.state.membership.cluster_identity.build_introduction(now_us);
        encode_handshake(&Handshake::Introduction(Box::new(introduction)))
    }

    /// Handles a handshake message. `link_address` is the destination of the open link that it answers, if any.
    pub fn handle_handshake(
        &mut self,
        now_us: u64,
        link_address: Option<SocketAddr>,
        bytes: &[u8],
    ) -> Option<HandshakeOutcome> {
        let introduction = match postcard::from_bytes(bytes).ok()? {
            Handshake::Introduction(introduction) => *introduction,
            Handshake::Rejection(rejection) => {
                self.state.membership.cluster_identity.handle_rejection(now_us, &rejection);
                return None;
            }
        };
        let (address, member) = (link_address?, introduction.member);
        let entry = self.state.membership.get_view().get_entry(member.id.node_id);
        let is_listed = entry.is_some_and(|entry| entry.member.id == member.id);
        let has_listed_address = entry.is_some_and(|entry| entry.member.peer_address == member.peer_address);
        let identity = &mut self.state.membership.cluster_identity;
        if is_listed
            || identity.is_same_cluster(&introduction)
            || identity.may_adopt(&introduction, has_listed_address)
            || identity.may_join(now_us, address, &introduction)
        {
            identity.accept_introduction(now_us, introduction);
            return Some(HandshakeOutcome::Accepted(member.id.boot_id));
        }
        let rejection = identity.reject_introduction(now_us, address, &introduction)?;
        Some(HandshakeOutcome::Rejected(encode_handshake(&Handshake::Rejection(rejection))))
    }

    /// Returns whether this node has just started and counts as a failure in a search for an idempotency key, although
    /// running nodes could end that, or is about to become a voter.
    pub fn is_catching_up(&self) -> bool {
        self.state.completeness.is_awaiting_running_nodes(self.state.membership.get_view())
            || self.state.voter_agreement.is_awaiting_admission(self.state.now_us)
    }

    /// Returns whether another running server has this server's id, so that this one must hold no rooms.
    pub fn has_duplicate_id(&self) -> bool {
        self.state.duplicate_id_guard.is_yielding()
    }

    /// Starts `request`. [`Self::poll_api_response`] later returns its response with `request_id`.
    pub fn handle_api_request(&mut self, now_us: u64, host: &mut dyn Host, request_id: u64, request: ApiRequest) {
        // A creation with a key needs a majority anyway, and its retry must find an existing room.
        if matches!(request, ApiRequest::CreateRoom { idempotency_key: None, .. })
            && let Some(reason) = self.find_minority_refusal(now_us)
        {
            return self.state.api_responses.push_back((request_id, ApiResponse::Error(reason.into())));
        }
        self.run_action(now_us, host, |state, context| {
            if let Err(error) = state.start_api_request(context, request_id, request) {
                state.api_responses.push_back((request_id, ApiResponse::Error(error)));
            }
        });
    }

    pub fn poll_api_response(&mut self) -> Option<(u64, ApiResponse)> {
        self.state.api_responses.pop_front()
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

    /// Replaces [`ClusterConfig::seed_addresses`], as when their host names resolve differently. `unresolved_seeds` have
    /// no address yet.
    pub fn set_seed_addresses(&mut self, seed_addresses: Vec<SocketAddr>, unresolved_seeds: &BTreeSet<String>) {
        self.state.membership.cluster_identity.set_seed_addresses(seed_addresses, unresolved_seeds);
    }

    pub fn is_overloaded(&self) -> bool {
        self.state.is_overloaded
    }

    /// While `is_overloaded`, the node takes no new rooms, whatever its configured capacity.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.state.is_overloaded = is_overloaded;
    }

    /// While live rooms are leaving this node, it copies replays slowly.
    pub fn set_moving_live_rooms(&mut self, is_moving: bool) {
        self.state.is_moving_live_rooms = is_moving;
    }

    /// Tells the cluster to put no more replicas or replays on this node.
    pub fn begin_drain(&mut self) {
        self.state.membership.begin_drain(self.state.now_us);
        self.state.archive.begin_drain();
        self.state.handle_view();
    }

    /// Returns the number of results and replays that the servers that stay have not acknowledged during the drain.
    pub fn count_replays_to_hand_over(&self) -> usize {
        self.state.archive.count_records_to_hand_over(self.state.membership.get_view())
    }

    /// Returns the publications that a drain waits for, or `None` while the records are still being enumerated.
    pub fn count_pending_publications(&self) -> Option<usize> {
        let records = self.state.publisher.iter_pending_records(self.state.local.id.node_id.server_id);
        (!self.state.has_unqueued_records()).then(|| records.count())
    }

    /// Iterates over the nodes that are neither down nor draining.
    pub fn iter_staying_members(&self) -> impl Iterator<Item = &Member> {
        self.state.membership.get_view().iter_alive()
    }

    pub fn has_bootstrap_address(&self) -> bool {
        self.state.config.bootstrap_address.is_some()
    }

    /// Returns whether no results or replays are left to hand over.
    pub fn is_archive_handed_over(&self) -> bool {
        self.count_replays_to_hand_over() == 0
    }

    /// Returns whether all other servers are draining or have left, so that none can take anything over.
    pub fn is_whole_cluster_leaving(&self) -> bool {
        let view = self.state.membership.get_view();
        view.alive_server_count == 0 && !view.get_entries().iter().any(|entry| entry.has_failed && entry.is_voter)
    }

    /// Returns the number of local replays that must be copied before a deploy may count `member_id` as restored.
    pub fn count_replays_awaiting(&self, member_id: MemberId) -> usize {
        self.state.archive.count_records_awaiting(member_id, self.state.membership.get_view())
    }

    /// Returns whether the archive has the room's result, which shows that the room has ended.
    pub fn has_result(&self, room_id: RoomId) -> bool {
        self.state.archive.contains_room(room_id)
    }

    /// Returns whether the local part of the directory binds an idempotency key to the room.
    pub fn has_binding(&self, room_id: RoomId) -> bool {
        self.state.directory.has_binding(room_id)
    }

    /// Returns whether an ended room must keep its entries, because its replay is not on the disk yet.
    pub fn needs_entries(&self, room_id: RoomId) -> bool {
        self.state.archive.needs_entries(room_id)
    }

    /// Returns whether this node's rooms and idempotency keys are known to the directory owners that stay, and those
    /// have a majority without it.
    pub fn is_directory_handed_over(&self) -> bool {
        let (state, view) = (&self.state, self.state.membership.get_view());
        !view.has_majority
            || self.has_duplicate_id()
            || state.is_directory_handed_over()
                && !state.voter_agreement.is_awaiting_removal(state.now_us, view, &state.local)
    }

    /// Announces that this node is about to exit. `is_drained` says that no room needs a replica that is still here.
    pub fn leave(&mut self, now_us: u64, host: &mut dyn Host, is_drained: bool) {
        self.begin_drain();
        let view = self.state.membership.get_view();
        let has_successors = view.has_majority && view.alive_server_count >= 1;
        // A drain that is cut short leaves too, with its live rooms.
        let load = self.state.local_rooms.load;
        let has_live_rooms = !is_drained && load.led_room_count + load.followed_room_count > 0;
        let has_handed_over =
            !has_live_rooms && has_successors && self.is_archive_handed_over() && self.state.is_directory_handed_over();
        if !self.has_duplicate_id() {
            self.run_action(now_us, host, |state, context| {
                state.membership.leave(context, has_handed_over);
                if has_handed_over {
                    state.await_handover_receipt(context);
                }
            });
        }
    }

    /// Returns whether the node should go on running after [`Self::leave`], because no server has stored its handover yet.
    pub fn is_awaiting_handover_receipt(&self, now_us: u64) -> bool {
        now_us < self.state.receipt_deadline_us
    }

    /// Returns whether this node knows enough running servers to create rooms and is not draining.
    pub fn is_ready(&self) -> bool {
        self.state.is_ready() && self.has_joined_majority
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
            archived_room_count: archive.record_count,
            under_replicated_replay_count: archive.under_replicated_count,
            created_room_total: state.created_room_total,
            lost_room_total: state.lost_rooms.lost_room_total,
            refused_room_total: state.refused_room_total,
            archive_error_total: archive.error_total,
            archive_progress_total: archive.handover_progress_total,
            sent_message_total: self.outbox.sent_total,
        }
    }

    /// Reads the archive and the member file in `directory`. It blocks. Call it before any other method.
    pub fn open_files(&mut self, now_us: u64, file_system: &dyn FileSystem, directory: &Path) -> io::Result<()> {
        self.state.now_us = now_us;
        self.state.open_archive(file_system, directory)?;
        let member_bytes = self.state.member_file.open(file_system, directory)?;
        let configuration = self.state.voter_agreement.open_file(now_us, file_system, directory)?;
        self.state.voter_agreement.adopt_configuration(now_us, self.state.membership.get_view_mut(), configuration);
        self.state.completeness.has_empty_disk = member_bytes.is_none();
        if let Some(bytes) = member_bytes {
            self.restore_members(now_us, &bytes);
        }
        Ok(())
    }

    fn restore_members(&mut self, now_us: u64, bytes: &[u8]) {
        match decode_member_file(bytes) {
            Some(Content { members, annotations, departures }) => {
                let Annotations { identity, stalled_rooms, unconfirmed_nodes, winning_rooms } = annotations;
                self.state.directory.restore_winning_rooms(now_us, winning_rooms);
                self.state.membership.cluster_identity.handle_gossip(now_us, (identity, u64::MAX));
                let voters = members.iter().filter(|stored| stored.standing.is_voter());
                self.restored_server_ids = voters.map(|stored| stored.member.id.node_id.server_id).collect();
                self.state.membership.restore_members(now_us, members, departures);
                self.state.publish_stalled_rooms(stalled_rooms);
                let view = self.state.membership.get_view();
                self.state.completeness.restore_unconfirmed_nodes(now_us, view, unconfirmed_nodes);
            }
            None => tracing::warn!("the member file has a wrong checksum or version, and is ignored"),
        }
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
    ) -> Result<(), ApiError> {
        if self.duplicate_id_guard.is_yielding() {
            return Err(UnavailableReason::DuplicateServerId.into());
        }
        // Half of the operations are left to other nodes' requests and to publications.
        if self.operations.len() >= MAX_OPERATION_COUNT / 2 {
            return Err(UnavailableReason::TooManyRequests.into());
        }
        let (room_id, kind) = match request {
            ApiRequest::CreateRoom { settings, seat_groups, idempotency_key, leader_preference, metadata } => {
                let creation =
                    validate_creation(settings, seat_groups, metadata, idempotency_key.as_deref(), self.rng.random())?;
                self.start_operation(context, CreationRequest { request_id, creation, leader_preference });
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
                let builder = RoomPageBuilder::new(previous_room_id, phase, limit, self.membership.get_view());
                self.start_operation(context, Scan::new(self.now_us, request_id, self.membership.get_view(), builder));
                return Ok(());
            }
            ApiRequest::ReadResults { cursor, limit } => {
                let builder = ResultPageBuilder::new(cursor, limit, self.membership.get_view());
                self.start_operation(context, Scan::new(self.now_us, request_id, self.membership.get_view(), builder));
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
            ApiRequest::CreateSeatToken { room_id, seat, is_backfill } => {
                (room_id, QueryKind::Control(ControlRequest::SeatToken { seat, is_backfill }))
            }
            ApiRequest::ReadReplay { room_id, offset } => (room_id, QueryKind::Replay { offset }),
            ApiRequest::ReadPartialReplay { room_id, offset } => (room_id, QueryKind::PartialReplay { offset }),
            ApiRequest::CreateSpectatorToken { delay_ms, .. } if delay_ms > MAX_SPECTATOR_DELAY_MS => {
                let message = format!("delay_ms must be at most {MAX_SPECTATOR_DELAY_MS}, but is {delay_ms}");
                return Err(ApiError::InvalidRequest { field: "delay_ms", message });
            }
            ApiRequest::CreateSpectatorToken { room_id, delay_ms } => (room_id, QueryKind::SpectatorToken { delay_ms }),
        };
        self.start_operation(context, RoomQuery::new(context.now_us, request_id, room_id, kind));
        Ok(())
    }
}

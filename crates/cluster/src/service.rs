//! Answers to other nodes' requests, in the roles of coordinator, directory owner, first leader and holder.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::{Creation, LeaderPreference, Member, RoomId};
use rand::Rng;

use crate::archived_result::find_archived_evidence;
use crate::directory::{Ballot, KeyBinding, KeyEvidence};
use crate::load::{NodeLoad, STANDARD_ROOM_COST, get_room_cost};
use crate::lost_rooms::iter_related_ids;
use crate::message::{Batch, Caller, Context, OwnerDetails, Reply, Request, SearchDetails};
use crate::operation::Coordination;
use crate::state::{MAX_OPERATION_COUNT, State};
use crate::view::Shard;
use crate::{Host, RoomInfo, UnavailableReason};

/// How long a first leader maps repeated requests to the same room. It exceeds the life of any coordinator.
const CREATION_LIFETIME_US: u64 = 5_000_000;
const MAX_CALLER_COUNT: usize = 64;
/// Odd, so that a run repeats no serial of a room id.
const SERIAL_STEP: u32 = 0x9e37_79b9;

struct RecentCreation {
    room_id: RoomId,
    expiry_us: u64,
    acceptors_hash: u64,
    /// The room's cost and the waiting callers, until entry 0 is committed.
    uncommitted: Option<(u32, Vec<Caller>)>,
}

/// The rooms that the local node has minted in the last seconds, by idempotency hash.
#[derive(Default)]
pub(crate) struct RecentCreations {
    creations: BTreeMap<u128, RecentCreation>,
    pub uncommitted_cost: u32,
    last_serial: Option<u32>,
}

impl RecentCreations {
    /// Answers the callers that wait for the room of `binding`, if there are any.
    pub fn complete_creation(&mut self, context: &mut Context, binding: &KeyBinding) {
        let creation = self.creations.get_mut(&binding.creation.idempotency_hash);
        let creation = creation.filter(|creation| creation.room_id == binding.room_id);
        if let Some((cost, callers)) = creation.and_then(|creation| creation.uncommitted.take()) {
            self.uncommitted_cost -= cost;
            for caller in callers {
                context.send_reply(caller, Reply::Bound(binding.clone()));
            }
        }
    }

    /// Returns whether the local node has minted `room_id` and awaits the commit of its entry 0.
    pub fn is_creating(&self, room_id: RoomId) -> bool {
        let mut creations = self.creations.range(Shard::from_room_id(room_id).get_hash_range());
        creations.any(|(_, creation)| creation.room_id == room_id && creation.uncommitted.is_some())
    }

    pub fn remove_expired(&mut self, now_us: u64) {
        self.creations.retain(|_, creation| now_us < creation.expiry_us);
        let costs = self.creations.values().filter_map(|creation| Some(creation.uncommitted.as_ref()?.0));
        self.uncommitted_cost = costs.sum();
    }
}

/// A caller that does not fit gets its answer by retransmitting.
fn add_caller(callers: &mut Vec<Caller>, caller: Caller) -> Reply {
    if callers.len() < MAX_CALLER_COUNT && !callers.contains(&caller) {
        callers.push(caller);
    }
    Reply::InProgress
}

fn is_valid_creation(creation: &Creation) -> bool {
    creation.settings.validate().is_ok() && creation.has_valid_seat_groups()
}

impl State {
    /// Returns the reply, unless it is sent later.
    pub fn serve_request(&mut self, context: &mut Context, caller: Caller, request: Request) -> Option<Reply> {
        let now_us = context.now_us;
        Some(match request {
            Request::Coordinate(creation, ..) | Request::CreateRoom { creation, .. }
                if !is_valid_creation(&creation) =>
            {
                return None;
            }
            Request::Coordinate(.., boot_id) if boot_id != self.local.id.boot_id => return None,
            Request::Coordinate(creation, preference, _) => {
                return self.coordinate_creation(context, caller, creation, preference);
            }
            Request::CreateRoom { creation, leader_preference, members, acceptors_hash } => {
                let creation = Creation { leader_preference: leader_preference.map(Box::new), ..creation };
                return self.create_room(context, caller, creation, members.map(|members| *members), acceptors_hash);
            }
            Request::Prepare { idempotency_hash, ballot, cost } => {
                match self.directory.promise_ballot(now_us, idempotency_hash, ballot) {
                    Ok(accepted) => {
                        let salt = self.rng.next_u64();
                        let placement = self.create_planner(context.host).suggest_placement(cost, salt);
                        let details = self.describe_ownership(idempotency_hash);
                        Reply::Promised { accepted, placement: placement.map(Box::new), details }
                    }
                    Err(promised) => Reply::Preempted(promised),
                }
            }
            Request::Accept { ballot, binding, is_substitute, is_contested } => {
                if is_contested {
                    self.directory.record_interrupted_attempt(binding.creation.idempotency_hash);
                }
                self.accept_binding(ballot, binding, is_substitute)
            }
            Request::MarkChosen(binding) => {
                self.directory.mark_chosen(Box::new(binding));
                return None;
            }
            Request::FindHolders(room_id) => self.find_holders(room_id),
            Request::DescribeRoom { room_id, should_end } => self.describe_room(context, room_id, should_end),
            Request::ReadReplay { room_id, offset } => {
                return self.read_replay_piece(context, caller, room_id, offset);
            }
            Request::SearchKey { idempotency_hash, ballot } => {
                match self.directory.promise_ballot(now_us, idempotency_hash, ballot) {
                    Ok(_) => self.search_key(context.host, idempotency_hash),
                    Err(promised) => Reply::Preempted(promised),
                }
            }
            Request::ControlRoom(room_id, control) => {
                let result = context.host.control_room(room_id, &control);
                let describe_room = || Some(Box::new(RoomInfo::new(room_id, context.host.get_room(room_id)?)));
                Reply::Controlled(result.map(|frame| Some((frame?, describe_room()?))))
            }
            Request::GetLoad => {
                let planner = self.create_planner(context.host);
                let is_accepting_rooms = planner.local_load.can_lead(STANDARD_ROOM_COST, planner.admission_share);
                Reply::Load(NodeLoad { is_accepting_rooms, ..planner.local_load })
            }
            Request::ListRooms(request) => {
                self.build_scan_reply(Batch::Rooms(self.list_local_rooms(context.host, request)))
            }
            Request::ReadResults(positions) => {
                let batch = self.read_results(&positions);
                self.build_scan_reply(Batch::Results(batch))
            }
        })
    }

    fn build_scan_reply(&self, batch: Batch) -> Reply {
        let knows_all_holders = self.completeness.knows_all_holders(self.now_us);
        let running_fingerprint = knows_all_holders.then_some(self.membership.get_view().running_fingerprint);
        Reply::Scanned { run_id: self.local.id.into(), running_fingerprint, batch }
    }

    fn has_all_records(&self, shard: Shard) -> bool {
        self.completeness.has_all_records(self.membership.get_view(), &self.local, shard)
    }

    fn find_holders(&self, room_id: RoomId) -> Reply {
        let view = self.membership.get_view();
        let mut node_ids = self.directory.find_holders(self.now_us, room_id, view);
        for node_id in iter_related_ids(room_id).flat_map(|id| self.directory.find_holders(self.now_us, id, view)) {
            if !node_ids.contains(&node_id) && !node_ids.is_full() {
                node_ids.push(node_id);
            }
        }
        let may_be_unreachable =
            node_ids.is_empty() && (self.membership.has_suspects() || self.completeness.is_awaiting_arrivals());
        Reply::Holders {
            node_ids,
            is_complete: self.has_all_records(Shard::from_room_id(room_id))
                && !may_be_unreachable
                && !self.directory.is_unpublished(room_id),
            has_unconfirmed_nodes: self.completeness.get_unconfirmed_nodes().may_hold_rooms(self.now_us)
                || self.membership.get_departures().may_have_minted(view, room_id),
            view_fingerprint: view.fingerprint,
            alive_node_count: view.iter_alive().len() as u32,
        }
    }

    pub fn is_established_owner(&self, idempotency_hash: u128) -> bool {
        self.has_all_records(Shard::from_idempotency_hash(idempotency_hash))
            && self.directory.find_stalled_rooms(idempotency_hash).is_empty()
    }

    fn accept_binding(&mut self, ballot: Ballot, binding: KeyBinding, is_substitute: bool) -> Reply {
        let (shard, idempotency_hash) = (Shard::from_room_id(binding.room_id), binding.creation.idempotency_hash);
        let is_owner = is_substitute || self.membership.get_view().get_recent_owners(shard).contains(&self.local);
        let is_new = !self.directory.has_lasting_binding(self.now_us, idempotency_hash);
        if let Err(promised) = self.directory.accept_binding(self.now_us, ballot, binding, is_owner) {
            return Reply::Preempted(promised);
        }
        if is_new {
            self.register_new_binding(idempotency_hash);
        }
        let node_count = self.membership.get_view().recent_node_count;
        let may_be_released = !self.completeness.is_established();
        Reply::Accepted { is_established: self.has_all_records(shard), node_count, may_be_released }
    }

    fn describe_ownership(&mut self, idempotency_hash: u128) -> OwnerDetails {
        let shard = Shard::from_idempotency_hash(idempotency_hash);
        let is_established = self.is_established_owner(idempotency_hash);
        let owners = self.membership.get_view().get_owners(shard);
        OwnerDetails {
            established_owners: owners.iter().filter(|_| is_established).map(|owner| owner.id.node_id).collect(),
            has_full_history: self.directory.update_history(idempotency_hash, is_established),
        }
    }

    fn search_key(&self, host: &dyn Host, idempotency_hash: u128) -> Reply {
        let recorded = self.directory.find_binding(idempotency_hash);
        let recorded_binding = recorded.as_ref().and_then(KeyEvidence::get_binding);
        let describe_replica = |&room_id| {
            let Some(room) = host.get_room(room_id) else { return KeyEvidence::Uncommitted };
            let binding = recorded_binding.filter(|binding| binding.room_id == room_id);
            let binding =
                binding.cloned().or_else(|| self.local_rooms.find_binding(host, &self.archive, &self.local, room_id));
            KeyEvidence::Replica {
                binding: binding.unwrap_or_else(|| KeyBinding::new(room_id, &room)),
                has_players: room.has_players(),
                has_ended: room.history.has_ended(),
            }
        };
        let mut room_ids = BTreeSet::from_iter(host.find_rooms(idempotency_hash));
        let shard = Shard::from_idempotency_hash(idempotency_hash);
        let ended_room_ids = self.local_rooms.iter_ended_rooms(shard.mint_room_id(0)..=shard.mint_room_id(u64::MAX));
        let has_same_hash = |binding: &KeyBinding| binding.creation.idempotency_hash == idempotency_hash;
        let archived = ended_room_ids.filter_map(|room_id| find_archived_evidence(&self.archive, &self.local, room_id));
        let archived = Vec::from_iter(archived.filter(|evidence| evidence.get_binding().is_some_and(has_same_hash)));
        let all_evidence =
            archived.iter().cloned().chain(room_ids.iter().map(describe_replica)).chain(recorded.clone());
        let evidence = all_evidence.max_by_key(KeyEvidence::get_rank);
        room_ids.extend(archived.iter().filter_map(KeyEvidence::get_binding).map(|binding| binding.room_id));
        room_ids.extend(recorded_binding.map(|binding| binding.room_id));
        room_ids.extend(self.directory.find_stalled_rooms(idempotency_hash));
        let view = self.membership.get_view();
        let details = SearchDetails {
            room_ids: room_ids.into_iter().take(2).collect(),
            proposal_age_us: self.directory.get_proposal_age_us(self.now_us, idempotency_hash),
            acceptors_hash: self.recent_creations.creations.get(&idempotency_hash).map(|recent| recent.acceptors_hash),
            is_catching_up: !self.completeness.has_caught_up(shard),
            node_count: view.recent_node_count,
            voter_count: view.voter_count,
        };
        Reply::Searched(evidence.unwrap_or(KeyEvidence::None), details)
    }

    fn coordinate_creation(
        &mut self,
        context: &mut Context,
        caller: Caller,
        creation: Creation,
        preference: Option<LeaderPreference>,
    ) -> Option<Reply> {
        if let Some((operation_id, callers)) = self.coordination_callers.get_mut(&creation.idempotency_hash) {
            // Silence makes the caller ask another coordinator too.
            return Some(add_caller(callers, caller)).filter(|_| self.operations[operation_id].1.has_progressed());
        }
        if self.operations.len() >= MAX_OPERATION_COUNT {
            return Some(Reply::Refused(UnavailableReason::TooManyRequests));
        }
        self.coordination_callers.insert(creation.idempotency_hash, (self.get_next_operation_id(), vec![caller]));
        let coordination = Coordination::new(context.now_us, creation, self.rng.next_u64())
            .with_leader_preference(preference, self.membership.get_view());
        self.start_operation(context, coordination);
        None
    }

    fn create_room(
        &mut self,
        context: &mut Context,
        caller: Caller,
        creation: Creation,
        members: Option<[Member; 3]>,
        acceptors_hash: u64,
    ) -> Option<Reply> {
        if let Some(recent) = self.recent_creations.creations.get_mut(&creation.idempotency_hash) {
            let binding = self.local_rooms.find_binding(context.host, &self.archive, &self.local, recent.room_id);
            return Some(match (&mut recent.uncommitted, binding) {
                (Some((_, callers)), _) => add_caller(callers, caller),
                (None, Some(binding)) => Reply::Bound(binding),
                (None, None) => Reply::Refused(UnavailableReason::Timeout),
            });
        }
        if members.is_some_and(|members| members[0].id != self.local.id) {
            // The placement names an earlier run of this node.
            return Some(Reply::Refused(UnavailableReason::Timeout));
        }
        let cost = get_room_cost(&creation.settings);
        let load = self.get_load(context.host);
        if !load.can_lead(cost, self.get_admission_share(context.host)) {
            // The owners have not yet heard that this node takes no rooms, and will suggest another.
            let reason =
                if !load.is_accepting_rooms { UnavailableReason::Timeout } else { UnavailableReason::AtCapacity };
            return Some(Reply::Refused(reason));
        }
        let salt = creation.idempotency_hash as u64 ^ (creation.idempotency_hash >> 64) as u64;
        let Some(members) = members.or_else(|| self.create_planner(context.host).place_led_room(cost, salt)) else {
            return Some(Reply::Refused(UnavailableReason::Timeout));
        };
        let serial = self
            .recent_creations
            .last_serial
            .map_or_else(|| self.rng.next_u32(), |last| last.wrapping_add(SERIAL_STEP));
        self.recent_creations.last_serial = Some(serial);
        let room_id =
            Shard::from_idempotency_hash(creation.idempotency_hash).mint_tagged_room_id(self.local.id.node_id, serial);
        let expiry_us = context.now_us + CREATION_LIFETIME_US;
        let recent = RecentCreation { room_id, expiry_us, acceptors_hash, uncommitted: Some((cost, vec![caller])) };
        self.recent_creations.creations.insert(creation.idempotency_hash, recent);
        self.recent_creations.uncommitted_cost += cost;
        self.created_room_total += 1;
        context.host.create_room(room_id, members, &creation);
        let load = self.get_load(context.host);
        self.copysets.report_load(context, load);
        None
    }

    fn describe_room(&mut self, context: &mut Context, room_id: RoomId, should_end: bool) -> Reply {
        if self.changed_rooms.remove(&room_id) {
            self.synchronize_room(context, room_id);
        }
        // After a restart, the WAL may hold an earlier state of a room than the archive does.
        if let Some(reply) =
            self.describe_archived_room(context, room_id).or_else(|| self.describe_lost_room(context, room_id))
        {
            return reply;
        }
        let Some(room) = context.host.get_room(room_id) else {
            return if context.host.has_replica(room_id) { Reply::Unreadable } else { Reply::UnknownRoom };
        };
        let (is_current, mut info) = (room.is_current, RoomInfo::new(room_id, room));
        if should_end && !info.has_ended() && info.leader == Some(self.local.id) {
            context.host.end_room(room_id);
        }
        info.replicas.truncate(crate::directory::MAX_HOLDER_COUNT);
        Reply::Room { info: Box::new(info), replay_size: None, is_current, has_hung_disk: false }
    }
}

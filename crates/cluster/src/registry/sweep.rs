//! A node's part in a sweep: it reports its replicas and results, from which the registry is rebuilt or imported.

use std::collections::BTreeSet;
use std::ops::Bound;

use framelog_metadata::{
    AdoptedRoom, LineageId, MAX_EXPECTED_SERVER_COUNT, Request, RequestResult, Retention, SweepStage,
};
use framelog_protocol::RoomId;

use super::{RegistryCommand, Requester};
use crate::archived_result::{KEY_RETENTION_US, decode_fields};
use crate::creation_request::build_key;
use crate::host::{Host, list_client_addresses, list_token_addresses};
use crate::lost_rooms::{decode_lost_origin, find_longest_record, find_lost_room_id};
use crate::message::Context;
use crate::migration::earlier_cluster::EarlierCluster;
use crate::migration::upgrade_time::UpgradeTime;
use crate::state::State;

/// The unanswered requests of one node.
const MAX_PENDING_COUNT: usize = 256;
/// The rooms that one call visits.
const BATCH_ROOM_COUNT: usize = 1024;
/// The time between two passes over `Sweep::unclaimed_room_ids`.
const CLAIM_CHECK_INTERVAL_US: u64 = 1_000_000;

/// A step begins once all requests of the one before are answered.
enum Step {
    ExpectServers,
    ConfirmServers,
    /// With the replicas that are left to report.
    Replicas(Vec<RoomId>),
    /// The results of `stage` with an id above `previous_room_id`.
    Results {
        stage: SweepStage,
        previous_room_id: Option<RoomId>,
    },
    FinishStage(SweepStage),
}

struct Progress {
    lineage_id: LineageId,
    step: Step,
    pending_count: usize,
}

#[derive(Default)]
pub(crate) struct Sweep {
    progress: Option<Progress>,
    /// What the files of an earlier release say, until that is imported.
    pub earlier_cluster: Option<EarlierCluster>,
    pub upgrade_time: Option<UpgradeTime>,
    /// The replicas that were reported without a leader, and are reported again with one. Until then the registry may
    /// take them for leftovers, and they may not know that a player has joined.
    leaderless_room_ids: BTreeSet<RoomId>,
    /// The replicas that were reported with a key and without a player, and are reported again with one. Until then
    /// their keys may be contested.
    unclaimed_room_ids: BTreeSet<RoomId>,
    next_claim_check_us: u64,
}

impl Sweep {
    pub fn is_active(&self) -> bool {
        self.progress.is_some()
    }
}

/// Tells when every thread of a server has finished a stage.
pub(super) struct SweepBarrier {
    pub lineage_id: LineageId,
    /// The latest stage of each thread.
    stages: Vec<Option<SweepStage>>,
}

impl SweepBarrier {
    pub fn new(lineage_id: LineageId, thread_count: u16) -> Self {
        Self { lineage_id, stages: vec![None; thread_count.into()] }
    }

    pub fn is_finished(&self, thread_index: u16) -> bool {
        self.stages[usize::from(thread_index)] == Some(SweepStage::Results)
    }

    /// Returns the request for the registry, if this thread was the last to finish a stage.
    pub fn record_stage(&mut self, thread_index: u16, stage: SweepStage) -> Option<Request> {
        let previous_stage = self.stages.iter().copied().min()?;
        self.stages[usize::from(thread_index)] = Some(stage);
        let stage = self.stages.iter().copied().min()?.filter(|stage| Some(*stage) > previous_stage)?;
        Some(Request::FinishSweep { lineage_id: self.lineage_id, stage })
    }
}

impl State {
    pub(super) fn start_sweep(&mut self, context: &mut Context, lineage_id: LineageId) {
        self.sweep.progress = Some(Progress { lineage_id, step: Step::ExpectServers, pending_count: 0 });
        let servers = self.sweep.earlier_cluster.as_ref().map_or_else(Vec::new, |cluster| cluster.servers.clone());
        for servers in servers.chunks(MAX_EXPECTED_SERVER_COUNT) {
            self.submit_sweep_request(context, Request::ExpectServers(servers.to_vec()));
        }
        self.advance_sweep(context);
    }

    fn submit_sweep_request(&mut self, context: &mut Context, request: Request) {
        let lineage_id = self.sweep.progress.as_mut().map(|progress| {
            progress.pending_count += 1;
            progress.lineage_id
        });
        context.submit_registry_request(Requester::Sweep(lineage_id), request, None);
    }

    pub(super) fn handle_sweep_result(
        &mut self,
        context: &mut Context,
        lineage_id: Option<LineageId>,
        result: RequestResult,
    ) {
        let Some(progress) = self.sweep.progress.as_mut().filter(|progress| Some(progress.lineage_id) == lineage_id)
        else {
            return;
        };
        progress.pending_count -= 1;
        if let Err(error) = result {
            tracing::error!(%error, "the registry refuses this server's rooms, so its part of the sweep stays unfinished");
            self.sweep.progress = None;
        } else if progress.pending_count.is_multiple_of(MAX_PENDING_COUNT / 2) {
            self.advance_sweep(context);
        }
    }

    fn report_claimed_rooms(&mut self, context: &mut Context) {
        if context.now_us < self.sweep.next_claim_check_us {
            return;
        }
        self.sweep.next_claim_check_us = context.now_us + CLAIM_CHECK_INTERVAL_US;
        let is_settled = |room_id: &RoomId| match context.host.get_room(*room_id) {
            Some(room) => room.has_players() || room.history.has_ended(),
            None => !context.host.has_replica(*room_id),
        };
        for room_id in Vec::from_iter(self.sweep.unclaimed_room_ids.iter().copied().filter(is_settled)) {
            self.sweep.unclaimed_room_ids.remove(&room_id);
            if context.host.get_room(room_id).is_some_and(|room| room.has_players()) {
                self.report_room(context, room_id);
            }
        }
    }

    pub fn advance_sweep(&mut self, context: &mut Context) {
        self.report_claimed_rooms(context);
        if let Some(upgrade_time) = &mut self.sweep.upgrade_time {
            upgrade_time.retry_write(context.host.get_file_queue());
        }
        for _ in 0..BATCH_ROOM_COUNT {
            let Some(Progress { lineage_id, step, pending_count }) = &mut self.sweep.progress else { return };
            let room_id = match step {
                _ if *pending_count >= MAX_PENDING_COUNT => return,
                Step::ExpectServers | Step::ConfirmServers | Step::FinishStage(_) if *pending_count > 0 => return,
                Step::ExpectServers => {
                    *step = Step::ConfirmServers;
                    let server_ids = self.sweep.earlier_cluster.iter().flat_map(|cluster| &cluster.running_server_ids);
                    for server_ids in Vec::from_iter(server_ids.copied()).chunks(MAX_EXPECTED_SERVER_COUNT) {
                        self.submit_sweep_request(context, Request::ConfirmServers(server_ids.to_vec()));
                    }
                    None
                }
                Step::ConfirmServers => {
                    *step = Step::Replicas(context.host.list_replicas());
                    None
                }
                Step::Replicas(room_ids) => room_ids.pop().or_else(|| {
                    *step = Step::Results { stage: SweepStage::Keys, previous_room_id: None };
                    None
                }),
                Step::Results { stage, previous_room_id } => {
                    let range = (previous_room_id.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
                    *previous_room_id = self.local_rooms.iter_ended_rooms(range).next();
                    let (stage, room_id) = (*stage, *previous_room_id);
                    if room_id.is_none() {
                        *step = Step::FinishStage(stage);
                    }
                    // A result can pass that age between the two stages, or arrive, so the second reports all.
                    let is_recent = |room_id| self.archive.get_age_us(room_id) < Some(KEY_RETENTION_US);
                    room_id.filter(|room_id| stage == SweepStage::Results || is_recent(*room_id))
                }
                &mut Step::FinishStage(stage) => {
                    context
                        .outbox
                        .registry
                        .send_command(RegistryCommand::FinishSweep { lineage_id: *lineage_id, stage });
                    *step = Step::Results { stage: SweepStage::Results, previous_room_id: None };
                    if stage == SweepStage::Results {
                        self.sweep.progress = None;
                        if let Some(upgrade_time) = &mut self.sweep.upgrade_time {
                            upgrade_time.delete_file(context.host.get_file_queue());
                        }
                    } else if let Some(earlier_cluster) = self.sweep.earlier_cluster.take() {
                        earlier_cluster.delete_files(context.host.get_file_queue());
                    }
                    None
                }
            };
            room_id.into_iter().for_each(|room_id| self.report_room(context, room_id));
        }
    }

    pub fn report_room(&mut self, context: &mut Context, record_id: RoomId) {
        // The partial replay goes first, so that a lost room is not adopted as live.
        if context.host.lacks_leader_and_end(record_id)
            && let Some((_, replay_id)) = find_longest_record(&self.archive, record_id)
        {
            self.report_record(context, replay_id);
        }
        self.report_record(context, record_id);
    }

    fn report_record(&mut self, context: &mut Context, record_id: RoomId) {
        let lost_room_id = find_lost_room_id(&self.archive, record_id);
        let room_id = lost_room_id.unwrap_or(record_id);
        let result = self.describe_result(context.host, record_id, room_id);
        let request = if self.is_discarded(context.host, record_id) {
            // Even if its result is deleted, because a replica that lacks the end may report the room as live.
            let retention = result.and_then(|room| room.retention);
            let retention = retention.unwrap_or(Retention { age_s: 0, retention_s: self.config.get_retention_s() });
            Request::DiscardRoom { room_id, retention }
        } else if self.new_rooms.is_discarding(room_id) || context.host.has_uncommitted_discard(room_id) {
            Request::WithdrawRoom { room_id }
        } else {
            let Some(mut room) = result.or_else(|| self.describe_replica(context.host, room_id)) else { return };
            let earlier_cluster = self.sweep.earlier_cluster.as_ref();
            room.has_players |= earlier_cluster.is_some_and(|cluster| cluster.winning_room_ids.contains(&room_id));
            if room.retention.is_none() && !room.has_leader {
                self.sweep.leaderless_room_ids.insert(room_id);
            }
            if room.retention.is_none() && room.key.is_some() && !room.has_players {
                self.sweep.unclaimed_room_ids.insert(room_id);
            }
            if lost_room_id.is_some() {
                Request::AdoptLostRoom(room)
            } else if room.retention.is_none() && context.host.get_room(room_id).is_none() {
                Request::AdoptUncommittedRoom(room)
            } else {
                Request::AdoptRoom(room)
            }
        };
        let namespace = self.find_namespace(context.host, record_id);
        self.submit_sweep_request(context, request.wrap_in_namespace(namespace));
    }

    /// Call it when the local replica has changed, after the archive has taken that in.
    pub fn report_recovered_room(&mut self, context: &mut Context, room_id: RoomId) {
        if !self.sweep.leaderless_room_ids.contains(&room_id) {
            return;
        }
        let has_recovered =
            context.host.get_room(room_id).is_some_and(|room| room.leader.is_some() || room.history.has_ended());
        if has_recovered || !context.host.has_replica(room_id) {
            self.sweep.leaderless_room_ids.remove(&room_id);
            self.report_room(context, room_id);
        }
    }

    /// `record_id` differs from `room_id` for a partial replay.
    fn describe_result(&self, host: &dyn Host, record_id: RoomId, room_id: RoomId) -> Option<AdoptedRoom> {
        let (age_us, retention_s) = (self.archive.get_age_us(record_id)?, self.archive.get_retention_s(record_id)?);
        let age_s = (age_us / 1_000_000) as u32;
        // A sweep renews the retention, but a pack can still have results that the earlier release had expired.
        let had_expired = |upgrade_time: &UpgradeTime| {
            let since_upgrade_ms = self.archive.get_clock_ms().saturating_sub(upgrade_time.clock_ms).max(0) as u64;
            age_us / 1000 >= u64::from(retention_s) * 1000 + since_upgrade_ms
        };
        let retention_s = if self.sweep.upgrade_time.as_ref().is_some_and(had_expired) { 0 } else { retention_s };
        // These tokens lead to the local node, which finds any replica that is left.
        let token_addresses = list_token_addresses(&[self.local.client_address], [&self.local]);
        // A result of version 1 has no origin.
        let origin = decode_fields(self.archive.get_result(record_id)?).map(|(_, origin)| origin);
        let (key, has_players) = match origin.or_else(|| decode_lost_origin(&self.archive, record_id)) {
            Some(origin) => (build_key(&origin.creation, &token_addresses), origin.has_players),
            None => self.describe_replica(host, room_id).map_or((None, false), |room| (room.key, room.has_players)),
        };
        let (key, retention) = (key.filter(|_| age_us < KEY_RETENTION_US), Some(Retention { age_s, retention_s }));
        Some(AdoptedRoom { room_id, key, has_players, has_leader: false, retention })
    }

    /// A replica that does not know whether its entry 0 is committed counts too, because the room may have tokens.
    pub fn describe_replica(&self, host: &dyn Host, room_id: RoomId) -> Option<AdoptedRoom> {
        let (creation, replicas) = host.get_first_entry(room_id).filter(|_| !self.archive.has_expired(room_id))?;
        let room = host.get_room(room_id);
        let leader = room.as_ref().and_then(|room| room.leader);
        let token_addresses = list_token_addresses(&list_client_addresses(&replicas, leader), &replicas);
        let (key, has_players) = (build_key(&creation, &token_addresses), room.is_some_and(|room| room.has_players()));
        Some(AdoptedRoom { room_id, key, has_players, has_leader: leader.is_some(), retention: None })
    }
}

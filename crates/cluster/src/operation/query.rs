//! Requests about a room: ask the directory for its holders, then the holders, and the registry if those cannot answer.

use std::collections::BTreeSet;
use std::ops::Range;

use framelog_metadata::{Request as RegistryRequest, RequestResult, Response, RoomStatus, ServerList};
use framelog_protocol::{Control, ControlError, Grant, Member, MemberId, RoomId};

use super::{ControlRequest, Operation, Outcome, Round, SILENCE_TIMEOUT_US, STRAGGLER_TIMEOUT_US, SegmentRead};
use crate::host::{list_client_addresses, list_token_addresses};
use crate::lost_rooms::PartialReplay;
use crate::message::{Context, REPLAY_PIECE_BYTES, Reply, Request};
use crate::view::{Shard, View};
use crate::{ApiError, ApiResponse, NodeState, RoomInfo, RoomLocation, SeatStatus, SegmentStatus, UnavailableReason};

const TIMEOUT_US: u64 = 3_000_000;
const RETRY_DELAY_US: u64 = 20_000;
const READ_TIMEOUT_US: u64 = 1_000_000;
const REPLAY_CHUNK_BYTES: u64 = 32 * REPLAY_PIECE_BYTES as u64;

#[derive(PartialEq, Eq)]
pub(crate) enum QueryKind {
    Inspect,
    End,
    Control(ControlRequest),
    SpectatorToken {
        delay_ms: u32,
    },
    Replay {
        offset: u64,
    },
    PartialReplay {
        offset: u64,
    },
    Segment(SegmentRead),
    /// On behalf of a client. The outcome is [`Outcome::Located`].
    Locate,
}

enum Step {
    Wait {
        until_us: u64,
    },
    FindHolders,
    Control,
    ReadSegment,
    /// `is_exhaustive`: two settled owners answered, and all of the holders in it were asked.
    Describe {
        is_exhaustive: bool,
    },
    ReadReplay {
        chunk_bytes: u64,
        total_bytes: u64,
    },
}

pub(crate) struct RoomQuery {
    request_id: u64,
    room_id: RoomId,
    kind: QueryKind,
    started_us: u64,
    step: Step,
    /// Holders from which reading the replay failed.
    failed_holders: Vec<MemberId>,
    has_asked_registry: bool,
    registry_result: Option<RequestResult>,
    /// Whether any holder has described the room.
    has_description: bool,
    /// Whether a description has had a leader or an end.
    has_recovered: bool,
    /// The voters of the latest description, if that had no current leader.
    paused_replicas: Vec<Member>,
    /// Whether two owners have answered in the latest round, and every holder that they list is running.
    are_holders_running: bool,
    /// What a [`QueryKind::Control`] asks of each leader, from the first current description on.
    control: Option<Control>,
}

impl RoomQuery {
    pub fn new(now_us: u64, request_id: u64, room_id: RoomId, kind: QueryKind) -> Self {
        let step = Step::Wait { until_us: now_us };
        Self {
            request_id,
            room_id,
            kind,
            started_us: now_us,
            step,
            failed_holders: Vec::new(),
            has_asked_registry: false,
            registry_result: None,
            has_description: false,
            has_recovered: false,
            paused_replicas: Vec::new(),
            are_holders_running: false,
            control: None,
        }
    }

    fn respond(&self, result: Result<ApiResponse, ApiError>) -> Option<Outcome> {
        Some(match self.kind {
            QueryKind::Locate => Outcome::Located { room_id: self.room_id, location: None, is_archived: false },
            _ => Outcome::Response { request_id: self.request_id, response: result.unwrap_or_else(ApiResponse::Error) },
        })
    }

    fn retry_later(&mut self, round: &mut Round, context: &Context) -> Option<Outcome> {
        round.restart(context.now_us);
        let elapsed_us = context.now_us.saturating_sub(self.started_us);
        self.step = Step::Wait { until_us: context.now_us + RETRY_DELAY_US.max(elapsed_us / 4) };
        None
    }

    fn poll_holders(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        let mut node_ids = BTreeSet::new();
        let (mut settled_reply_count, mut is_view_outdated) = (0, false);
        for (_, reply) in round.iter_replies() {
            if let Reply::Holders { node_ids: listed, is_settled, view_fingerprint, alive_node_count } = reply {
                node_ids.extend(listed.iter().copied());
                // An owner that has not heard of a new node may have been displaced by it.
                settled_reply_count += usize::from(*is_settled && *view_fingerprint == view.fingerprint);
                is_view_outdated |= *alive_node_count as usize > view.get_entries().len();
            }
        }
        let reply_count = round.iter_replies().count();
        let timeout_us = if reply_count == 0 { READ_TIMEOUT_US } else { STRAGGLER_TIMEOUT_US };
        if !(reply_count >= 2 && node_ids.len() >= 3 || round.is_settled(context, timeout_us)) {
            return None;
        }
        // A drain hands over all records, and only once no client needs its replicas, so nothing waits for that node.
        node_ids.retain(|&node_id| !view.get_entry(node_id).is_some_and(|entry| entry.has_handed_over));
        let entries = node_ids.iter().filter_map(|&node_id| view.get_entry(node_id));
        let holders: Vec<Member> = entries.filter(|e| e.state != NodeState::Down).map(|entry| *entry.member).collect();
        self.are_holders_running = reply_count >= 2 && !is_view_outdated && holders.len() == node_ids.len();
        let is_exhaustive = settled_reply_count >= 2 && self.are_holders_running;
        self.step = Step::Describe { is_exhaustive };
        let request = Request::DescribeRoom { room_id: self.room_id, should_end: self.kind == QueryKind::End };
        round.broadcast_request(context, &holders, request);
        holders.is_empty().then(|| self.consult_registry(round, context)).flatten()
    }

    /// Asks once. A client's search involves the registry only if a holder reports a loss.
    fn ask_registry(&mut self, round: &mut Round, context: &mut Context) {
        if (self.kind != QueryKind::Locate || has_loss_reply(round))
            && !std::mem::replace(&mut self.has_asked_registry, true)
        {
            // The registry's error names the missing servers, so it comes before the operation's own timeout.
            let deadline_us = self.started_us + TIMEOUT_US - STRAGGLER_TIMEOUT_US;
            round.ask_registry(context, RegistryRequest::GetRoom { room_id: self.room_id }, deadline_us);
        }
    }

    /// Continues a round in which no holder has described the room with a leader or an end. Only the registry can deny it.
    /// A stale replica also reaches a verdict on a room that has ended elsewhere, and a partial replay outlasts a recovery.
    fn consult_registry(&mut self, round: &mut Round, context: &mut Context) -> Option<Outcome> {
        self.ask_registry(round, context);
        if !self.is_lost(round) {
            return round.is_settled(context, READ_TIMEOUT_US).then(|| self.retry_later(round, context)).flatten();
        }
        // A holder may still answer with a partial replay, or with a room that has recovered.
        round.is_settled(context, SILENCE_TIMEOUT_US).then(|| self.report_loss(round, context)).flatten()
    }

    /// The audit enters a verdict on a live room within seconds.
    fn is_lost(&self, round: &Round) -> bool {
        !self.has_recovered
            && match self.registry_result {
                Some(Ok(Response::Room(RoomStatus::Lost))) => true,
                Some(Ok(Response::Room(RoomStatus::Live))) => has_verdict(round),
                _ => false,
            }
    }

    /// Returns whether the registry must say if a result has expired, because none of its holders knows. The result is
    /// served without an answer after [`READ_TIMEOUT_US`], and a download that has begun goes on.
    fn awaits_expiry_check(&self, round: &Round, context: &Context) -> bool {
        let is_checked =
            |reply: &Reply| matches!(reply, Reply::Room { info, is_current: true, .. } if info.has_ended());
        !matches!(self.kind, QueryKind::Locate | QueryKind::Replay { offset: 1.. })
            && self.registry_result.is_none()
            && context.now_us < self.started_us + READ_TIMEOUT_US
            && !round.iter_replies().any(|(_, reply)| is_checked(reply))
    }

    fn get_timeout_reason(&self, view: &View) -> UnavailableReason {
        let node_ids = self.paused_replicas.iter().map(|replica| replica.id.node_id);
        let down_ids = node_ids.filter(|id| view.get_entry(*id).is_none_or(|entry| entry.state == NodeState::Down));
        let missing_servers = ServerList::from_iter(down_ids.map(|node_id| node_id.server_id));
        match &self.registry_result {
            _ if missing_servers.server_count > 0 => UnavailableReason::PausedRoom { missing_servers },
            Some(Ok(_)) if !self.has_description => UnavailableReason::UnreachableServer,
            Some(Err(error)) if !self.has_description => error.clone().into(),
            _ => UnavailableReason::Timeout,
        }
    }

    fn poll_descriptions(&mut self, round: &mut Round, context: &mut Context, is_exhaustive: bool) -> Option<Outcome> {
        self.has_recovered |= round
            .iter_replies()
            .any(|(_, reply)| matches!(reply, Reply::Room { info, .. } if info.has_ended() || info.leader.is_some()));
        if !self.has_recovered {
            // The players of a lost room, and its partial replay, wait for no registry.
            if self.kind == QueryKind::Locate && has_verdict(round) {
                return round
                    .is_settled(context, SILENCE_TIMEOUT_US)
                    .then(|| self.report_loss(round, context))
                    .flatten();
            }
            let has_description = round.iter_replies().any(|(_, reply)| matches!(reply, Reply::Room { .. }));
            if has_verdict(round) || has_loss_reply(round) && !has_description || self.is_lost(round) {
                return self.consult_registry(round, context);
            }
        }
        // A holder with a hung disk serves a replay only once the others have had time to answer, and none can.
        let can_serve_replay = |(holder, reply): (&Member, &Reply)| {
            matches!(reply, Reply::Room { replay_size: Some(_), has_hung_disk: false, .. })
                && !self.failed_holders.contains(&holder.id)
        };
        let skips_hung_disks = matches!(self.kind, QueryKind::Replay { .. })
            && (!round.is_settled(context, SILENCE_TIMEOUT_US) || round.iter_replies().any(can_serve_replay));
        let get_descriptions = || {
            round.iter_replies().filter_map(|(holder, reply)| match reply {
                Reply::Room { info, replay_size, is_current, has_hung_disk }
                    if !(self.failed_holders.contains(&holder.id) || *has_hung_disk && skips_hung_disks) =>
                {
                    Some((*holder, info, *replay_size, *is_current))
                }
                _ => None,
            })
        };

        let best = get_descriptions().max_by_key(|(_, info, replay_size, is_current)| {
            (info.has_ended(), replay_size.is_some(), *is_current, info.frame_count, info.replicas.len())
        });
        let Some((holder, info, replay_size, is_current)) = best else {
            let is_answered = round.is_settled(context, STRAGGLER_TIMEOUT_US);
            return is_answered.then(|| self.consult_registry(round, context)).flatten();
        };
        self.has_description = true;
        self.paused_replicas = if is_current || info.has_ended() { Vec::new() } else { info.replicas.clone() };
        // A follower may lag and a leader may have been deposed, so only a current leader whom a majority of its
        // voters name shows that the room has not ended. Finding the replicas needs no such proof.
        if !info.has_ended() {
            let is_voter = |holder: &Member| info.replicas.iter().any(|voter| voter.id == holder.id);
            let supporters =
                get_descriptions().filter(|(holder, other, ..)| other.leader == info.leader && is_voter(holder));
            let is_current = 2 * supporters.count() > info.replicas.len() && is_current;
            if !round.is_settled(context, if is_current { STRAGGLER_TIMEOUT_US } else { SILENCE_TIMEOUT_US }) {
                return None;
            }
            if !is_current
                && !matches!(self.kind, QueryKind::Locate | QueryKind::SpectatorToken { .. } | QueryKind::Segment(_))
            {
                // The replicas may be leftovers of a room that has expired.
                if info.leader.is_none() {
                    self.ask_registry(round, context);
                }
                return self.retry_later(round, context);
            }
        }
        let info = info.clone();
        if info.has_ended() && self.awaits_expiry_check(round, context) {
            self.ask_registry(round, context);
            return None;
        }
        if matches!(self.kind, QueryKind::Segment(_)) && !info.has_ended() {
            let descriptions = get_descriptions().map(|(holder, other, ..)| (holder, other.frame_count)).collect();
            if let QueryKind::Segment(read) = &mut self.kind {
                read.start_attempt(round, context, &info, descriptions);
            }
            self.step = Step::ReadSegment;
            return None;
        }
        let client_addresses = list_client_addresses(&info.replicas, info.leader);
        match (&self.kind, replay_size) {
            (QueryKind::Control(request), _) => match self
                .control
                .take()
                .map_or_else(|| request.plan_control(&info), |control| Ok(Some(control)))
            {
                Err(error) => self.respond(Err(error)),
                Ok(Some(Control::Kick { seat, generation }))
                    if info.has_ended() && is_closed(&info, seat, generation) =>
                {
                    self.respond(Ok(ApiResponse::Room(info)))
                }
                Ok(Some(Control::Decide(verdict))) if info.get_verdict().is_some() => {
                    let is_repetition = info.get_verdict().is_some_and(|logged| logged.outcome == verdict.outcome);
                    let response = is_repetition.then_some(ApiResponse::Room(info));
                    self.respond(response.ok_or(ControlError::VerdictConflict.into()))
                }
                Ok(_) if info.has_ended() && info.replicas.is_empty() => {
                    self.respond(Err(ControlError::RoomEnded.into()))
                }
                Ok(None) => self.respond(Ok(request.build_response(None, 0, info, context.host))),
                Ok(Some(control)) => {
                    round.broadcast_request(context, &[holder], Request::ControlRoom(self.room_id, control.clone()));
                    (self.step, self.control) = (Step::Control, Some(control));
                    None
                }
            },
            (QueryKind::End, _) if !info.has_ended() => self.retry_later(round, context),
            (QueryKind::Inspect | QueryKind::End, _) => self.respond(Ok(ApiResponse::Room(info))),
            (QueryKind::Locate, _) => {
                let location = match client_addresses.is_empty() {
                    true => locate_ended_room(round, context, is_exhaustive)?,
                    false => RoomLocation::Nodes(client_addresses),
                };
                let is_archived = replay_size.is_some()
                    && get_descriptions().all(|(_, other, ..)| !other.has_ended() || other.replicas.is_empty());
                Some(Outcome::Located { room_id: self.room_id, location: Some(location), is_archived })
            }
            (QueryKind::SpectatorToken { .. }, _) if info.has_ended() => self.respond(Err(ApiError::InvalidRequest {
                field: "room_id",
                message: format!("room_id {} names a room that has ended; download its replay", self.room_id),
            })),
            (&QueryKind::SpectatorToken { delay_ms }, _) => {
                let grant = Grant::Spectator { delay_ms };
                let addresses = list_token_addresses(&client_addresses, &info.replicas);
                let token = context.host.issue_token(self.room_id, grant, &info.settings, &addresses);
                self.respond(Ok(ApiResponse::SpectatorToken(token)))
            }
            (QueryKind::Segment(_), _) => self.respond(Ok(ApiResponse::Segment(SegmentStatus::Archived))),
            (QueryKind::PartialReplay { .. }, _) => self.respond(Err(ApiError::RoomNotLost)),
            (QueryKind::Replay { .. }, _) if !info.has_ended() => self.respond(Err(ApiError::RoomNotEnded)),
            (QueryKind::Replay { .. }, None) => {
                round.is_settled(context, SILENCE_TIMEOUT_US).then(|| self.retry_later(round, context)).flatten()
            }
            (&QueryKind::Replay { offset }, Some(total_bytes)) => {
                self.read_chunk(round, context, holder, self.room_id, offset..total_bytes)
            }
        }
    }

    /// Asks `holder` for the first chunk of `remaining_bytes`, which end with the record `record_id`.
    fn read_chunk(
        &mut self,
        round: &mut Round,
        context: &mut Context,
        holder: Member,
        record_id: RoomId,
        remaining_bytes: Range<u64>,
    ) -> Option<Outcome> {
        let Range { start, end: total_bytes } = remaining_bytes;
        let chunk_bytes = total_bytes.saturating_sub(start).min(REPLAY_CHUNK_BYTES);
        self.step = Step::ReadReplay { chunk_bytes, total_bytes };
        round.restart(context.now_us);
        for offset in (start..start + chunk_bytes).step_by(REPLAY_PIECE_BYTES) {
            round.send_request(context, holder, Request::ReadReplay { room_id: record_id, offset });
        }
        None
    }

    fn report_loss(&mut self, round: &mut Round, context: &mut Context) -> Option<Outcome> {
        let iter_losses = || {
            round.iter_replies().filter_map(|(holder, reply)| match reply {
                Reply::Lost { replay, abandoned_length, .. } => Some((*holder, *replay, *abandoned_length)),
                _ => None,
            })
        };
        let replays = iter_losses().filter_map(|(holder, replay, _)| Some((holder, replay?)));
        let longest = replays.max_by_key(|(holder, replay)| {
            (replay.length, replay.byte_count.is_some() && !self.failed_holders.contains(&holder.id), replay.record_id)
        });
        match (&self.kind, longest) {
            (QueryKind::Locate, _) => {
                let abandoned_length = iter_losses().map(|(.., length)| length).max().unwrap_or(0);
                Some(Outcome::Lost {
                    room_id: self.room_id,
                    location: RoomLocation::Lost,
                    replay: longest.map(|(_, replay)| replay),
                    abandoned_length,
                })
            }
            (QueryKind::PartialReplay { .. }, Some((_, replay))) if replay.has_expired() => {
                self.respond(Err(ApiError::RoomNotFound))
            }
            (
                &QueryKind::PartialReplay { offset },
                Some((holder, PartialReplay { record_id, byte_count: Some(total_bytes), .. })),
            ) => self.read_chunk(round, context, holder, record_id, offset..total_bytes),
            (QueryKind::PartialReplay { .. }, None)
                if iter_losses().any(|(.., abandoned_length)| abandoned_length > 0)
                    || !has_replica_reply(round) && self.are_holders_running && round.is_complete() =>
            {
                self.respond(Err(ApiError::RoomNotFound))
            }
            (QueryKind::PartialReplay { .. }, _) => self.retry_later(round, context),
            _ => self.respond(Err(ApiError::RoomLost { room_id: self.room_id })),
        }
    }

    fn poll_control(&mut self, round: &mut Round, context: &Context) -> Option<Outcome> {
        let reply = round.iter_replies().next().map(|(_, reply)| reply.clone());
        match (reply, &self.kind) {
            (Some(Reply::Controlled(Ok(Some((frame, info))))), QueryKind::Control(request)) => {
                self.respond(Ok(request.build_response(self.control.as_ref(), frame, info, context.host)))
            }
            (Some(Reply::Controlled(Err(error))), _) => self.respond(Err(error.into())),
            _ => round.is_settled(context, SILENCE_TIMEOUT_US).then(|| self.retry_later(round, context)).flatten(),
        }
    }

    fn poll_segment(&mut self, round: &mut Round, context: &mut Context) -> Option<Outcome> {
        let QueryKind::Segment(read) = &mut self.kind else { return None };
        match read.poll_attempt(round, context).break_value()? {
            Some(status) => self.respond(Ok(ApiResponse::Segment(status))),
            None => self.retry_later(round, context),
        }
    }

    fn poll_pieces(
        &mut self,
        round: &mut Round,
        context: &Context,
        chunk_bytes: u64,
        total_bytes: u64,
    ) -> Option<Outcome> {
        if !round.is_settled(context, READ_TIMEOUT_US) {
            return None;
        }
        let mut bytes = Vec::with_capacity(chunk_bytes as usize);
        for (_, reply) in round.iter_replies() {
            if let Reply::ReplayPiece(piece) = reply {
                bytes.extend_from_slice(piece);
            }
        }
        if bytes.len() as u64 == chunk_bytes {
            return self.respond(Ok(ApiResponse::ReplayChunk { bytes, total_bytes }));
        }
        self.failed_holders.extend(round.calls.first().map(|call| call.target.id));
        self.retry_later(round, context)
    }
}

fn has_loss_reply(round: &Round) -> bool {
    round.iter_replies().any(|(_, reply)| matches!(reply, Reply::Lost { .. }))
}

fn has_verdict(round: &Round) -> bool {
    round.iter_replies().any(|(_, reply)| matches!(reply, Reply::Lost { verdict: Some(_), .. }))
}

/// Returns whether a holder has a log, which may yet become a partial replay.
fn has_replica_reply(round: &Round) -> bool {
    round.iter_replies().any(|(_, reply)| matches!(reply, Reply::Room { .. } | Reply::Lost { .. }))
}

/// Returns whether that `generation` of `seat` was left, expired or kicked.
fn is_closed(info: &RoomInfo, seat: usize, generation: u8) -> bool {
    let is_open = matches!(info.seats.get(seat), Some(SeatStatus::Unclaimed | SeatStatus::Claimed));
    info.generations.get(seat).is_some_and(|&current| generation < current || (generation == current && !is_open))
}

/// Continues a search after a holder without a replica has described the room. Returns `None` while others may answer.
fn locate_ended_room(round: &Round, context: &Context, is_exhaustive: bool) -> Option<RoomLocation> {
    let descriptions = || {
        round.iter_replies().filter_map(|(holder, reply)| match reply {
            Reply::Room { info, .. } => Some((holder, info)),
            _ => None,
        })
    };
    if let Some((_, info)) = descriptions().find(|(_, info)| info.has_ended() && !info.replicas.is_empty()) {
        return Some(RoomLocation::Nodes(list_client_addresses(&info.replicas, info.leader)));
    }
    if is_exhaustive && round.is_complete() && descriptions().all(|(_, info)| info.replicas.is_empty()) {
        return Some(RoomLocation::Archived);
    }
    // A silent holder may still owe the last frames. The others refuse the client if their tombstones rule that out.
    let addresses = descriptions().map(|(holder, _)| holder.client_address);
    round.is_settled(context, SILENCE_TIMEOUT_US).then(|| RoomLocation::Nodes(addresses.collect()))
}

impl Operation for RoomQuery {
    fn poll(&mut self, round: &mut Round, context: &mut Context, view: &View) -> Option<Outcome> {
        self.registry_result = round.take_registry_result().or(self.registry_result.take());
        let is_absent =
            matches!(self.registry_result, Some(Ok(Response::Room(RoomStatus::Unregistered | RoomStatus::Closed))));
        match self.step {
            _ if is_absent => self.respond(Err(ApiError::RoomNotFound)),
            _ if context.now_us >= self.started_us + TIMEOUT_US => match self.get_timeout_reason(view) {
                reason @ UnavailableReason::UnreachableServer if self.kind != QueryKind::Locate => {
                    Some(Outcome::ResponseWithMissingRooms {
                        request_id: self.request_id,
                        response: ApiResponse::Error(reason.into()),
                        missing_room_ids: vec![self.room_id],
                    })
                }
                reason => self.respond(Err(reason.into())),
            },
            Step::Wait { until_us } => {
                if context.now_us >= until_us {
                    let owners = view.get_recent_owners(Shard::from_room_id(self.room_id));
                    round.broadcast_request(context, &owners, Request::FindHolders(self.room_id));
                    self.step = Step::FindHolders;
                }
                None
            }
            Step::Control => self.poll_control(round, context),
            Step::ReadSegment => self.poll_segment(round, context),
            Step::FindHolders => self.poll_holders(round, context, view),
            Step::Describe { is_exhaustive } => self.poll_descriptions(round, context, is_exhaustive),
            Step::ReadReplay { chunk_bytes, total_bytes } => self.poll_pieces(round, context, chunk_bytes, total_bytes),
        }
    }
}

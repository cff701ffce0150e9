//! Finds the registered rooms that no server can supply, and enters them into the feed as lost. See
//! journal/results/registry-feed.md.
//!
//! Each node checks the live rooms in its share of the ids against the directory. A room without a holder there is a
//! *suspect*, and so is a result that a request could not find, and a replica with a verdict. All nodes are asked for the
//! suspects. Silence never makes a room lost.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use framelog_metadata::{MAX_ROOM_BATCH_COUNT, Request, RequestResult, Response, RoomStatus};
use framelog_protocol::RoomId;
use rand::RngExt;

use crate::NodeState;
use crate::message::Context;
use crate::operation::{HolderCheck, LossSearch, covers_all_servers};
use crate::registry::Requester;
use crate::state::State;

const MIN_PASS_INTERVAL_US: u64 = 10_000_000;
/// The interval grows by this much with each node, so that the registry starts 20 passes a second at most.
const PASS_INTERVAL_PER_NODE_US: u64 = 50_000;
/// The pause after a search, for each node that it has asked. A node so sends 200 requests a second at most.
const SEARCH_PAUSE_PER_NODE_US: u64 = 5000;
/// Further suspects are dropped. They are found again.
const MAX_SUSPECT_COUNT: usize = 8192;
/// An older verdict is not submitted, because a disk may have returned since.
const VERDICT_LIFETIME_US: u64 = 3_000_000;

pub(crate) enum AuditOutcome {
    Checked { missing_room_ids: Vec<RoomId>, remainder: Option<RangeInclusive<u64>> },
    Searched { lost_rooms: Vec<(RoomId, RoomStatus)> },
}

#[derive(Default)]
pub(crate) struct Audit {
    next_pass_us: Option<u64>,
    /// The ids that the current pass has yet to check.
    unchecked_range: Option<RangeInclusive<u64>>,
    is_checking: bool,
    /// The live rooms without a holder in the current pass.
    missing_count: usize,
    /// The suspects that are lost only if every server denies them, and those with a local verdict.
    missing_room_ids: BTreeSet<RoomId>,
    evaluated_room_ids: BTreeSet<RoomId>,
    /// It is `u64::MAX` during a search.
    next_search_us: u64,
    /// The live rooms without a holder in the previous pass.
    pub unreachable_room_count: usize,
    pub lost_room_total: u64,
}

impl Audit {
    /// Notes registered rooms for which the directory has led to no holder.
    pub fn add_missing_rooms(&mut self, room_ids: impl IntoIterator<Item = RoomId>) {
        let free_count = MAX_SUSPECT_COUNT - self.missing_room_ids.len();
        self.missing_room_ids.extend(room_ids.into_iter().take(free_count));
    }

    /// Notes a room whose local replica has a verdict.
    pub fn add_evaluated_room(&mut self, room_id: RoomId) {
        self.evaluated_room_ids.insert(room_id);
    }
}

impl State {
    pub fn advance_audit(&mut self, context: &mut Context) {
        self.advance_pass(context);
        let (audit, view) = (&mut self.audit, self.membership.get_view());
        if context.now_us < audit.next_search_us
            || audit.missing_room_ids.is_empty() && audit.evaluated_room_ids.is_empty()
        {
            return;
        }
        let is_running =
            |server_id| view.get_server_entries(server_id).iter().any(|entry| entry.state != NodeState::Down);
        if !covers_all_servers(context, view, is_running) {
            audit.missing_room_ids.clear();
        }
        let suspects =
            std::iter::from_fn(|| audit.evaluated_room_ids.pop_first().or_else(|| audit.missing_room_ids.pop_first()));
        let room_ids = BTreeSet::from_iter(suspects.take(MAX_ROOM_BATCH_COUNT));
        if !room_ids.is_empty() {
            audit.next_search_us = u64::MAX;
            self.start_operation(context, LossSearch::new(context.now_us, Vec::from_iter(room_ids)));
        }
    }

    fn advance_pass(&mut self, context: &mut Context) {
        let (audit, view, now_us) = (&mut self.audit, self.membership.get_view(), context.now_us);
        let node_count = view.iter_alive().len() as u64;
        let interval_us = MIN_PASS_INTERVAL_US.max(node_count * PASS_INTERVAL_PER_NODE_US);
        if audit.is_checking {
            return;
        } else if audit.unchecked_range.is_none() && audit.next_pass_us.is_none_or(|pass_us| now_us >= pass_us) {
            // The variation keeps nodes that started together apart.
            let previous_us =
                audit.next_pass_us.replace(now_us + self.rng.random_range(interval_us / 2..interval_us * 3 / 2));
            let index = previous_us.and_then(|_| view.iter_alive().position(|member| member.id == self.local.id));
            let get_start = |index: usize| ((index as u128) << 64) / u128::from(node_count);
            audit.unchecked_range = index.map(|index| get_start(index) as u64..=(get_start(index + 1) - 1) as u64);
        }
        if let Some(range) = audit.unchecked_range.take() {
            audit.is_checking = true;
            self.start_operation(context, HolderCheck::new(now_us, range));
        }
    }

    pub fn handle_audit_outcome(&mut self, context: &mut Context, outcome: AuditOutcome) {
        let audit = &mut self.audit;
        match outcome {
            AuditOutcome::Checked { missing_room_ids, remainder } => {
                audit.missing_count += missing_room_ids.len();
                audit.add_missing_rooms(missing_room_ids);
                if remainder.is_none() {
                    audit.unreachable_room_count = std::mem::take(&mut audit.missing_count);
                }
                (audit.unchecked_range, audit.is_checking) = (remainder, false);
            }
            AuditOutcome::Searched { lost_rooms } => {
                let node_count = self.membership.get_view().get_entries().len() as u64;
                audit.next_search_us = context.now_us + node_count * SEARCH_PAUSE_PER_NODE_US;
                let (retention_s, deadline_us) = (self.config.get_retention_s(), context.now_us + VERDICT_LIFETIME_US);
                for (room_id, searched_status) in lost_rooms {
                    let request = Request::MarkRoomLost { room_id, searched_status, retention_s };
                    context.submit_registry_request(Requester::Loss(room_id), request, Some(deadline_us));
                }
            }
        }
    }

    pub fn handle_loss_result(&mut self, room_id: RoomId, result: RequestResult) {
        if result == Ok(Response::Room(RoomStatus::Lost)) {
            tracing::error!(room = %room_id, "a match is lost with its disks, and the result feed reports that");
            self.audit.lost_room_total += 1;
        }
    }
}

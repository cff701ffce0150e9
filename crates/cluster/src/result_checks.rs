//! Keeps the local results in step with the registry: it reports their ends, and deletes those that the registry has closed.
//!
//! A room's leader reports the end at once. Every holder *checks* the room's status a little later, after a restart, when an
//! operator has expired results, and when the retention ends. It reports an end that the registry still lacks.
//!
//! The leader of a room that no player claims checks it too, and discards it if its creation has not registered it.

use std::collections::{BTreeSet, VecDeque};

use framelog_metadata::{MAX_ROOM_BATCH_COUNT, Request, RequestResult, Response, Retention, RoomStatus};
use framelog_protocol::{EndReason, RoomId};
use rustc_hash::FxHashSet;

use crate::archived_result::decode_result;
use crate::lost_rooms::find_lost_room_id;
use crate::message::Context;
use crate::registry::Requester;
use crate::state::State;
use crate::{Host, RoomState};

/// The time that a room's leader gets for its report, before another holder checks it.
const FIRST_CHECK_DELAY_S: u32 = 1;
/// For a room that may still be registered, or be adopted in a sweep.
const RETRY_DELAY_S: u32 = 5;

/// Rooms by a time in whole seconds, so that those of one second share a request.
type Schedule = BTreeSet<(u32, RoomId)>;

#[derive(Default)]
pub(crate) struct ResultChecks {
    schedule: Schedule,
    /// The records of earlier runs, by the end of their retention. The latest is checked first, because it is the likeliest
    /// to be unreported.
    restored: Schedule,
    /// The rooms that the local node has led without a player, each with the time at which its creation is over.
    unclaimed_rooms: VecDeque<(u32, RoomId)>,
    /// What `schedule` was when an operator expired results.
    outdated_schedules: VecDeque<Schedule>,
    /// The records of the unanswered request.
    checked_ids: Vec<RoomId>,
    /// An operator has expired results since that request was made.
    is_check_outdated: bool,
    /// The records from an earlier run or from another node, until their first check is answered.
    unchecked_ids: FxHashSet<RoomId>,
    /// The records that are deleted as soon as the object store has them.
    overdue_export_ids: BTreeSet<RoomId>,
}

fn get_due_s(now_us: u64, delay_s: u32) -> u32 {
    (now_us.div_ceil(1_000_000) as u32).saturating_add(delay_s)
}

fn pop_due_room(schedule: &mut Schedule, now_us: u64) -> Option<RoomId> {
    schedule.first().filter(|(due_s, _)| u64::from(*due_s) * 1_000_000 <= now_us)?;
    schedule.pop_first().map(|(_, room_id)| room_id)
}

impl ResultChecks {
    /// Has a new record checked, or a room that has regained a leader.
    pub fn add_room(&mut self, now_us: u64, room_id: RoomId) {
        self.schedule.insert((get_due_s(now_us, FIRST_CHECK_DELAY_S), room_id));
    }

    pub fn add_unclaimed_room(&mut self, now_us: u64, room_id: RoomId) {
        self.unclaimed_rooms.push_back((get_due_s(now_us, RETRY_DELAY_S), room_id));
    }

    pub fn add_restored_record(&mut self, now_us: u64, record_id: RoomId, lifetime_us: u64) {
        self.restored.insert((get_due_s(now_us + lifetime_us, 0), record_id));
        self.mark_unchecked(record_id);
    }

    pub fn mark_unchecked(&mut self, record_id: RoomId) {
        self.unchecked_ids.insert(record_id);
    }

    /// Returns whether the registry may have closed the room before the record's scheduled check.
    pub fn is_unchecked(&self, record_id: RoomId) -> bool {
        self.unchecked_ids.contains(&record_id) || !self.outdated_schedules.is_empty()
    }

    pub fn check_all_records(&mut self) {
        self.outdated_schedules.push_back(std::mem::take(&mut self.schedule));
        self.is_check_outdated = true;
    }

    fn pop_backlog_room(&mut self) -> Option<RoomId> {
        self.outdated_schedules.retain(|schedule| !schedule.is_empty());
        let outdated = self.outdated_schedules.front_mut().and_then(Schedule::pop_first);
        outdated.or_else(|| self.restored.pop_last()).map(|(_, room_id)| room_id)
    }
}

fn is_unclaimed_and_led(context: &Context, room_id: RoomId) -> bool {
    let room = context.host.get_room(room_id);
    room.is_some_and(|room| room.leader == Some(context.local.id) && !room.has_players() && !room.history.has_ended())
}

impl State {
    /// Returns whether the local result or replica has the end of a room that was not registered.
    pub fn is_discarded(&self, host: &dyn Host, room_id: RoomId) -> bool {
        match (host.get_room(room_id), self.archive.get_result(room_id)) {
            (Some(room), _) if room.history.has_ended() => room.is_discarded(),
            (_, result) => result.and_then(decode_result).is_some_and(
                |info| matches!(info.state, RoomState::Ended(result) if result.reason == EndReason::Discarded),
            ),
        }
    }

    /// Enters a room of the archive into the feed. The request is repeated until the registry answers.
    pub fn report_end(&mut self, context: &mut Context, room_id: RoomId) {
        if let Some((age_us, retention_s)) = self.archive.get_age_us(room_id).zip(self.archive.get_retention_s(room_id))
        {
            let retention = Retention { age_s: (age_us / 1_000_000) as u32, retention_s };
            let request = match self.is_discarded(context.host, room_id) {
                true => Request::DiscardRoom { room_id, retention },
                false => Request::EndRoom { room_id, retention },
            };
            let request = request.wrap_in_namespace(self.find_namespace(context.host, room_id));
            context.submit_registry_request(Requester::None, request, None);
        }
    }

    /// Starts the next check, unless one is under way. Only the periodic call `takes_backlog`, which limits that rate.
    pub fn start_result_check(&mut self, context: &mut Context, takes_backlog: bool) {
        let checks = &mut self.result_checks;
        let is_due = |(due_s, _): &(u32, RoomId)| u64::from(*due_s) * 1_000_000 <= context.now_us;
        let due_rooms = checks.unclaimed_rooms.drain(..checks.unclaimed_rooms.partition_point(is_due));
        checks.schedule.extend(due_rooms.filter(|(_, room_id)| is_unclaimed_and_led(context, *room_id)));
        if !checks.checked_ids.is_empty() {
            return;
        }
        let pop_room = || {
            pop_due_room(&mut checks.schedule, context.now_us)
                .or_else(|| takes_backlog.then(|| checks.pop_backlog_room())?)
        };
        (checks.checked_ids, checks.is_check_outdated) =
            (std::iter::from_fn(pop_room).take(MAX_ROOM_BATCH_COUNT).collect(), false);
        let get_room_id = |record_id: &RoomId| find_lost_room_id(&self.archive, *record_id).unwrap_or(*record_id);
        let room_ids = Vec::from_iter(checks.checked_ids.iter().map(get_room_id));
        if !room_ids.is_empty() {
            context.submit_registry_request(Requester::ResultCheck, Request::GetRooms { room_ids }, None);
        }
    }

    pub fn handle_check_result(&mut self, context: &mut Context, result: RequestResult) {
        let record_ids = std::mem::take(&mut self.result_checks.checked_ids);
        let statuses = match result {
            Ok(Response::RoomStatuses(statuses)) => {
                record_ids.iter().for_each(|record_id| _ = self.result_checks.unchecked_ids.remove(record_id));
                statuses
            }
            _ => vec![(RoomStatus::Unregistered, 0); record_ids.len()],
        };
        self.archive.set_time(context.now_us);
        for (record_id, (status, lifetime_s)) in record_ids.into_iter().zip(statuses) {
            if let Some(delay_s) = self.apply_status(context, record_id, status, lifetime_s) {
                let delay_s = if self.result_checks.is_check_outdated { 0 } else { delay_s };
                self.result_checks.schedule.insert((get_due_s(context.now_us, delay_s), record_id));
            }
        }
        self.start_result_check(context, false);
    }

    /// Returns the time until the record's next check, if it needs one.
    fn apply_status(
        &mut self,
        context: &mut Context,
        record_id: RoomId,
        status: RoomStatus,
        lifetime_s: u32,
    ) -> Option<u32> {
        if status == RoomStatus::Uncommitted {
            self.report_room(context, record_id);
        }
        let Some(local_lifetime_us) = self.archive.get_lifetime_us(record_id) else {
            let has_leader = context.host.get_room(record_id).is_some_and(|room| room.leader.is_some());
            if status == RoomStatus::Lost && has_leader {
                let key = self.describe_replica(context.host, record_id).and_then(|room| room.key);
                context.submit_registry_request(Requester::None, Request::ReviveRoom { room_id: record_id, key }, None);
            } else if matches!(status, RoomStatus::Unregistered | RoomStatus::Closed)
                && is_unclaimed_and_led(context, record_id)
            {
                let request = Request::CloseRoomId { room_id: record_id };
                context.submit_registry_request(Requester::UnregisteredRoom(record_id), request, None);
            }
            return None;
        };
        // A lost room stays in the registry, so its partial replay expires by the local clock.
        let is_partial_replay = find_lost_room_id(&self.archive, record_id).is_some();
        if status == RoomStatus::Closed || is_partial_replay && local_lifetime_us == 0 {
            self.delete_record(record_id);
            return None;
        }
        Some(match status {
            _ if is_partial_replay => local_lifetime_us.div_ceil(1_000_000) as u32,
            RoomStatus::Ended { .. } => lifetime_s,
            RoomStatus::Live | RoomStatus::Uncommitted | RoomStatus::Lost => {
                self.report_end(context, record_id);
                FIRST_CHECK_DELAY_S
            }
            RoomStatus::Unregistered | RoomStatus::Closed => RETRY_DELAY_S,
        })
    }

    pub fn mark_exported(&mut self, record_id: RoomId) {
        self.archive.mark_exported(record_id);
        if self.result_checks.overdue_export_ids.remove(&record_id) {
            self.delete_record(record_id);
        }
    }

    fn delete_record(&mut self, record_id: RoomId) {
        if self.archive.awaits_export(record_id) {
            self.result_checks.overdue_export_ids.insert(record_id);
            return;
        }
        self.archive.expire_room(record_id);
        self.local_rooms.remove_room(record_id);
    }

    /// Deletes the records of earlier runs whose retention has passed on the local clock. It is only for a node that cannot
    /// reach the registry before its disk has space.
    pub fn delete_overdue_records(&mut self) {
        while let Some(record_id) = pop_due_room(&mut self.result_checks.restored, self.now_us) {
            self.delete_record(record_id);
        }
    }
}

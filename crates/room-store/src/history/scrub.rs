//! Reading complete prefixes back, so that damage is repaired while another copy is intact: slowly and periodically, and
//! at once for a voter that is about to exit. See journal/storage/unread-history-files.md.
//!
//! Unlike a repair, a pass leaves the prefix readable. It ends at any damage, because the repair reads everything back.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use framelog_file_queue::{Cost, FileTask, Priority};
use framelog_protocol::{Member, MemberId, RoomId};
use framelog_replication::{Log, PrefixStatus};

use super::files::FileId;
use super::message::HistoryMessage;
use super::{BULK_RUN_BYTES, Environment};

const PASS_INTERVAL_US: u64 = 600_000_000;
/// One run in this time is 4 MB/s.
const PERIODIC_READ_INTERVAL_US: u64 = 32_000;

struct Schedule {
    /// The draining voters after whose first request a pass has begun.
    requester_ids: Vec<MemberId>,
    next_pass_us: u64,
}

struct Pass {
    id: FileId,
    /// A drain waits for it.
    is_requested: bool,
    /// The length at which the next run ends, and the chain hash there.
    end: (u32, u64),
    /// Yields the next value of `end`.
    task: Option<FileTask<io::Result<(u32, u64)>>>,
}

impl Pass {
    fn new(id: FileId, log: &Log, is_requested: bool) -> Self {
        let end_hash = log.get_hash(log.get_tail_start()).expect("a log has the chain hash of its checkpoint");
        Self { id, is_requested, end: (log.get_tail_start(), end_hash), task: None }
    }
}

#[derive(Default)]
pub(super) struct Scrubber {
    schedules: BTreeMap<FileId, Schedule>,
    /// Only the first one reads. The requested ones come first.
    passes: VecDeque<Pass>,
    next_periodic_read_us: u64,
}

impl Scrubber {
    fn get_schedule(&mut self, id: FileId, now_us: u64) -> &mut Schedule {
        self.schedules
            .entry(id)
            .or_insert(Schedule { requester_ids: Vec::new(), next_pass_us: now_us + PASS_INTERVAL_US })
    }

    pub fn inspect_room(&mut self, room_id: RoomId, environment: &Environment) {
        let Some(log) = environment.find_replica(room_id).map(|replica| replica.get_log()) else { return };
        let Some(id) = FileId::from_log(room_id, log) else { return };
        let schedule = self.get_schedule(id, environment.now_us);
        if schedule.next_pass_us <= environment.now_us {
            schedule.next_pass_us = environment.now_us + PASS_INTERVAL_US;
            if self.passes.iter().all(|pass| pass.id != id) {
                self.passes.push_back(Pass::new(id, log, false));
            }
        }
    }

    pub fn remove_discarded_files(&mut self, environment: &Environment) {
        self.schedules.retain(|id, _| environment.find_log(*id).is_some());
    }

    /// Starts a pass at the first request of `sender`. Returns how many entries have yet to be read back or repaired.
    fn request_pass(&mut self, now_us: u64, id: FileId, log: &Log, sender_id: MemberId) -> u32 {
        let requester_ids = &mut self.get_schedule(id, now_us).requester_ids;
        if !requester_ids.contains(&sender_id) {
            requester_ids.retain(|requester_id| requester_id.node_id != sender_id.node_id);
            requester_ids.push(sender_id);
            self.passes.retain(|pass| pass.id != id);
            self.passes.insert(self.passes.partition_point(|pass| pass.is_requested), Pass::new(id, log, true));
        }
        match log.get_prefix_status() {
            PrefixStatus::Complete => {
                self.passes.iter().find(|pass| pass.id == id && pass.is_requested).map_or(0, |pass| pass.end.0)
            }
            PrefixStatus::Verifying | PrefixStatus::Fetching => log.get_verified_start().0,
            // The sender lacks those entries too.
            PrefixStatus::Unavailable => 0,
        }
    }

    pub fn handle_request(&mut self, room_id: RoomId, sender: &Member, environment: &mut Environment) {
        let Some(log) = environment.find_replica(room_id).map(|replica| replica.get_log()) else { return };
        let unread_count =
            FileId::from_log(room_id, log).map_or(0, |id| self.request_pass(environment.now_us, id, log, sender.id));
        HistoryMessage::ScrubReply { unread_count }.send(room_id, sender, environment.host);
    }

    #[inline]
    pub fn advance(&mut self, environment: &mut Environment) {
        while !self.passes.is_empty() && self.advance_first_pass(environment) {
            self.passes.pop_front();
        }
    }

    /// Returns whether the pass is over.
    fn advance_first_pass(&mut self, environment: &mut Environment) -> bool {
        let pass = &mut self.passes[0];
        if let Some(task) = &mut pass.task {
            match task.take_result() {
                None => return false,
                Some(Ok(end)) => (pass.end, pass.task) = (end, None),
                Some(Err(error)) => {
                    environment.report_damage(pass.id, &error);
                    return true;
                }
            }
        }
        let status = environment.find_log(pass.id).map(Log::get_prefix_status);
        if pass.end.0 == 0 || status != Some(PrefixStatus::Complete) {
            return true;
        }
        if pass.is_requested || environment.now_us >= self.next_periodic_read_us {
            self.next_periodic_read_us = environment.now_us + PERIODIC_READ_INTERVAL_US;
            let (files, end) = (environment.get_files(pass.id), pass.end);
            let cost = Cost { byte_count: BULK_RUN_BYTES, sync_count: 0 };
            pass.task =
                Some(environment.host.get_file_queue().submit(Priority::Background, cost, move |file_system| {
                    let run = files.read_blocks_before(file_system, end, BULK_RUN_BYTES)?;
                    Ok((run.get_start(), run.get_boundaries()[0].hash))
                }));
        }
        false
    }
}

/// What the other voters have told this draining node of their passes.
#[derive(Default)]
pub(super) struct ScrubReplies {
    /// The lowest that each has reported.
    unread_counts: BTreeMap<(RoomId, MemberId), u32>,
    /// Grows whenever one of those falls.
    pub progress_total: u64,
}

impl ScrubReplies {
    pub fn handle_reply(&mut self, room_id: RoomId, sender_id: MemberId, unread_count: u32) {
        let lowest_count = self.unread_counts.entry((room_id, sender_id)).or_insert(u32::MAX);
        self.progress_total += u64::from(unread_count < *lowest_count);
        *lowest_count = unread_count.min(*lowest_count);
    }

    pub fn is_confirmed(&self, room_id: RoomId, voter_id: MemberId) -> bool {
        self.unread_counts.get(&(room_id, voter_id)) == Some(&0)
    }
}

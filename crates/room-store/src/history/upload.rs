//! Answering the requests of nodes that repair their prefix.

use std::collections::VecDeque;
use std::io;

use framelog_file_queue::{Cost, FileTask, Priority};
use framelog_protocol::{Member, RoomId};
use framelog_replication::{EntryRun, FragmentedValue, Replica};

use super::files::{FileId, HistoryFiles};
use super::message::{HistoryMessage, Request};
use super::retired::RetiredFiles;
use super::{BULK_RUN_BYTES, Environment};

/// Further requests are dropped, and their senders repeat them.
const MAX_UPLOAD_COUNT: usize = 16;
/// The pause after the budget has refused a fragment.
const BUDGET_RETRY_US: u64 = 1000;

enum Content {
    Reading(FileId, FileTask<io::Result<FragmentedValue>>),
    Sending { value: FragmentedValue, sent_count: usize },
    Missing,
}

struct Upload {
    room_id: RoomId,
    recipient: Member,
    request: Request,
    content: Content,
}

#[derive(Default)]
pub(super) struct Uploads {
    /// Served in order.
    uploads: VecDeque<Upload>,
    retry_us: Option<u64>,
}

impl Uploads {
    pub fn handle_request(
        &mut self,
        room_id: RoomId,
        sender: &Member,
        request: Request,
        retired: &RetiredFiles,
        environment: &mut Environment,
    ) {
        let is_repeated = |upload: &Upload| {
            (upload.room_id, upload.recipient.id, upload.request.end) == (room_id, sender.id, request.end)
        };
        if self.uploads.len() < MAX_UPLOAD_COUNT && !self.uploads.iter().any(is_repeated) {
            let content = load_content(room_id, &request, retired, environment).unwrap_or(Content::Missing);
            self.uploads.push_back(Upload { room_id, recipient: *sender, request, content });
        }
    }

    #[inline]
    pub fn advance(&mut self, environment: &mut Environment) {
        while self.uploads.front_mut().is_some_and(|upload| upload.advance(environment)) {
            self.uploads.pop_front();
        }
        let is_throttled = self.uploads.front().is_some_and(|upload| matches!(upload.content, Content::Sending { .. }));
        self.retry_us = is_throttled.then_some(environment.now_us + BUDGET_RETRY_US);
    }

    pub fn get_next_deadline_us(&self) -> Option<u64> {
        self.retry_us
    }
}

impl Upload {
    /// Returns whether the upload is finished.
    fn advance(&mut self, environment: &mut Environment) -> bool {
        let end = self.request.end;
        if let Content::Reading(id, task) = &mut self.content {
            self.content = match task.take_result() {
                None => return false,
                Some(Ok(value)) => Content::Sending { value, sent_count: 0 },
                Some(Err(error)) => {
                    if environment.find_log(*id).is_some_and(|log| log.get_verified_start().0 < end) {
                        environment.report_damage(*id, &error);
                    }
                    Content::Missing
                }
            };
        }
        let Content::Sending { value, sent_count } = &mut self.content else {
            HistoryMessage::Response { end, fragment: None }.send(self.room_id, &self.recipient, environment.host);
            return true;
        };
        for fragment in value.get_fragments(&self.request.receipt).skip(*sent_count) {
            if !environment.host.take_upload_budget(fragment.get_byte_count()) {
                return false;
            }
            HistoryMessage::Response { end, fragment: Some(fragment) }.send(
                self.room_id,
                &self.recipient,
                environment.host,
            );
            environment.counters.uploaded_byte_total += fragment.get_byte_count() as u64;
            *sent_count += 1;
        }
        true
    }
}

/// Unverified blocks are served too, because the recipient verifies them. Two damaged copies can so repair each other.
fn load_content(
    room_id: RoomId,
    request: &Request,
    retired: &RetiredFiles,
    environment: &mut Environment,
) -> Option<Content> {
    let (log, &Request { end, end_hash, run_bytes, .. }) =
        (environment.find_replica(room_id).map(Replica::get_log), request);
    let logs = log.into_iter().chain(retired.iter_tails(room_id).map(|tail| &*tail.log));
    let mut tail_runs = logs.filter_map(|log| log.copy_tail_blocks(end, BULK_RUN_BYTES));
    if let Some(run) = tail_runs.find(|run| run.get_end_hash() == end_hash) {
        return Some(Content::Sending { value: encode_run(run), sent_count: 0 });
    }
    let current_id = log.filter(|log| end <= log.get_tail_start()).and_then(|log| FileId::from_log(room_id, log));
    let mut ids = current_id.into_iter().chain(retired.iter_file_ids(room_id));
    let first_id = ids.next()?;
    let first_files = environment.get_files(first_id);
    let other_files = Vec::from_iter(ids.map(|id| environment.get_files(id)));
    let cost = Cost { byte_count: run_bytes, sync_count: 0 };
    let task = environment.host.get_file_queue().submit(Priority::Background, cost, move |file_system| {
        let read_run = |files: &HistoryFiles| files.read_blocks_before(file_system, (end, end_hash), run_bytes);
        let run = read_run(&first_files);
        run.or_else(|error| other_files.iter().find_map(|files| read_run(files).ok()).ok_or(error)).map(encode_run)
    });
    Some(Content::Reading(first_id, task))
}

fn encode_run(run: EntryRun) -> FragmentedValue {
    let mut bytes = Vec::new();
    run.encode(&mut bytes);
    FragmentedValue::new(bytes)
}

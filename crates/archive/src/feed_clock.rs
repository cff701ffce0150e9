//! The clock that measures the outage of a feed's reader if every node has restarted during it.
//!
//! It starts at the wall clock, but not below the reading on the disk or those of running nodes. So it advances by at
//! least the retention that passes, whatever the wall clock does.

use framelog_file_queue::{Cost, FileTask, Priority};
use framelog_protocol::{Member, MemberId};

use crate::copies::{Body, hash_node_id};
use crate::files::ClockFile;
use crate::{Host, Membership, Message};

const WRITE_INTERVAL_US: u64 = 1_000_000;
const REQUEST_INTERVAL_US: u64 = 250_000;
/// A new run asks until it has this many replies, because the nodes that it asks may be new too.
const REPLY_COUNT: usize = 4;

pub(crate) struct FeedClock {
    local_id: MemberId,
    /// The reading at monotonic time 0, or `None` while the clock is unused.
    origin_ms: Option<i64>,
    file: ClockFile,
    write: Option<FileTask<ClockFile>>,
    next_write_us: u64,
    /// A reader or another node may have had a later reading than the disk.
    was_read: bool,
    /// Only the nodes of a cluster that precedes this run can have a later reading than its wall clock.
    pub is_cluster_older: bool,
    request_count: u64,
    reply_count: usize,
    next_request_us: u64,
}

impl FeedClock {
    pub fn new(local_id: MemberId, file: ClockFile) -> Self {
        Self {
            local_id,
            origin_ms: None,
            file,
            write: None,
            next_write_us: 0,
            was_read: false,
            is_cluster_older: false,
            request_count: 0,
            reply_count: 0,
            next_request_us: 0,
        }
    }

    pub fn start_clock(&mut self, now_us: u64, wall_clock_ms: i64) {
        self.raise_reading(now_us, wall_clock_ms.max(self.file.get_stored_ms().unwrap_or(i64::MIN)));
    }

    fn raise_reading(&mut self, now_us: u64, clock_ms: i64) {
        self.origin_ms = self.origin_ms.max(Some(clock_ms.saturating_sub((now_us / 1000) as i64)));
    }

    fn get_reading_ms(&self, now_us: u64) -> Option<i64> {
        Some(self.origin_ms?.saturating_add((now_us / 1000) as i64))
    }

    /// Returns the reading, and has it stored soon.
    pub fn read_clock_ms(&mut self, now_us: u64) -> Option<i64> {
        self.was_read = true;
        self.get_reading_ms(now_us)
    }

    pub fn handle_message(&mut self, now_us: u64, host: &mut dyn Host, sender: &Member, clock_ms: i64, is_reply: bool) {
        self.was_read |= Some(clock_ms) > self.get_reading_ms(now_us);
        self.raise_reading(now_us, clock_ms);
        match is_reply {
            true => self.reply_count += 1,
            false => self.send_reading(now_us, host, sender, true),
        }
    }

    fn send_reading(&self, now_us: u64, host: &mut dyn Host, receiver: &Member, is_reply: bool) {
        if let Some(clock_ms) = self.get_reading_ms(now_us) {
            host.send_message(receiver, Message { transfer_id: 0, body: Body::FeedClock { clock_ms, is_reply } });
        }
    }

    pub fn advance(&mut self, now_us: u64, host: &mut dyn Host, membership: &dyn Membership, has_records: bool) {
        let Some(clock_ms) = self.get_reading_ms(now_us) else { return };
        if self.is_cluster_older && self.reply_count < REPLY_COUNT && now_us >= self.next_request_us {
            (self.next_request_us, self.request_count) = (now_us + REQUEST_INTERVAL_US, self.request_count + 1);
            let server_id = self.local_id.node_id.server_id;
            let others = membership.iter_members().filter(|member| member.id.node_id.server_id != server_id);
            let seed = self.local_id.boot_id.0.wrapping_add(self.request_count);
            if let Some(member) = others.max_by_key(|member| hash_node_id(member.id.node_id, seed)) {
                self.send_reading(now_us, host, member, false);
            }
        }
        if let Some(file) = self.write.as_mut().and_then(FileTask::take_result) {
            (self.file, self.write) = (file, None);
        }
        if self.write.is_none() && now_us >= self.next_write_us && (std::mem::take(&mut self.was_read) || has_records) {
            let mut file = self.file.clone();
            self.next_write_us = now_us + WRITE_INTERVAL_US;
            self.write = Some(host.get_file_queue().submit(Priority::Flush, Cost::default(), move |file_system| {
                if let Err(error) = file.write_reading(file_system, clock_ms) {
                    tracing::debug!(%error, "cannot store the feed clock");
                }
                file
            }));
        }
    }
}

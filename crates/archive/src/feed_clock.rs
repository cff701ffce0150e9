//! The clock that measures the outage of a feed's reader if every node has restarted during it.
//!
//! It starts at the wall clock, but not below the reading on the disk or those of running nodes. So it advances by at
//! least the retention that passes, whatever the wall clock does. It also dates the results that an earlier, shorter
//! retention may have removed.

use framelog_file_queue::{Cost, FileTask, Priority};
use framelog_protocol::{Member, MemberId};

use crate::copies::{Body, hash_node_id};
use crate::files::ClockFile;
use crate::{ArchiveFiles, Host, Membership, Message};

const WRITE_INTERVAL_US: u64 = 1_000_000;
const REQUEST_INTERVAL_US: u64 = 250_000;
/// A new run asks until it has this many replies, because the nodes that it asks may be new too.
const REPLY_COUNT: usize = 4;
/// A difference between the nodes' clocks counts as a reader's outage, so they exchange readings while they have one.
const EXCHANGE_INTERVAL_US: u64 = 1_000_000;

pub(crate) struct FeedClock {
    local_id: MemberId,
    /// The reading at monotonic time 0, or `None` while the clock is unused.
    origin_ms: Option<i64>,
    retention_ms: i64,
    /// Earlier runs or other nodes may have removed the results that ended up to this reading.
    expiry_limit_ms: Option<i64>,
    /// Those of the reading and of the expiry limit.
    files: [ClockFile; 2],
    write: Option<FileTask<[ClockFile; 2]>>,
    next_write_us: u64,
    /// A reader or another node may have had a later reading than the disk.
    was_read: bool,
    /// Only the nodes of a cluster that precedes this run can have a later reading than its wall clock.
    pub is_cluster_older: bool,
    was_read_since_request: bool,
    request_count: u64,
    reply_count: usize,
    next_request_us: u64,
}

impl FeedClock {
    pub fn new(local_id: MemberId, retention_us: u64, files: &ArchiveFiles) -> Self {
        Self {
            local_id,
            origin_ms: None,
            retention_ms: (retention_us / 1000) as i64,
            expiry_limit_ms: files.expiry_limit_file.get_stored_ms(),
            files: [files.feed_clock_file.clone(), files.expiry_limit_file.clone()],
            write: None,
            next_write_us: 0,
            was_read: false,
            is_cluster_older: false,
            was_read_since_request: false,
            request_count: 0,
            reply_count: 0,
            next_request_us: 0,
        }
    }

    pub fn start_clock(&mut self, now_us: u64, wall_clock_ms: i64) {
        self.raise_reading(now_us, wall_clock_ms.max(self.files[0].get_stored_ms().unwrap_or(i64::MIN)));
    }

    fn raise_reading(&mut self, now_us: u64, clock_ms: i64) {
        self.origin_ms = self.origin_ms.max(Some(clock_ms.saturating_sub((now_us / 1000) as i64)));
    }

    fn get_reading_ms(&self, now_us: u64) -> Option<i64> {
        Some(self.origin_ms?.saturating_add((now_us / 1000) as i64))
    }

    /// Returns the reading, and has it stored soon.
    pub fn read_clock_ms(&mut self, now_us: u64) -> Option<i64> {
        (self.was_read, self.was_read_since_request) = (true, true);
        self.get_reading_ms(now_us)
    }

    pub fn get_min_expired_age_ms(&self, now_us: u64) -> i64 {
        let readings = self.get_reading_ms(now_us).zip(self.expiry_limit_ms);
        readings.map_or(i64::MAX, |(clock_ms, limit_ms)| clock_ms.saturating_sub(limit_ms)).clamp(0, self.retention_ms)
    }

    pub fn raise_expiry_limit(&mut self, now_us: u64, age_ms: i64) {
        let limit_ms = self.get_reading_ms(now_us).map(|clock_ms| clock_ms.saturating_sub(age_ms));
        self.expiry_limit_ms = self.expiry_limit_ms.max(limit_ms);
    }

    pub fn handle_message(&mut self, now_us: u64, host: &mut dyn Host, sender: &Member, clock_ms: i64, is_reply: bool) {
        self.was_read = true;
        self.raise_reading(now_us, clock_ms);
        match is_reply {
            true => self.reply_count += 1,
            false => self.send_reading(now_us, host, sender, true),
        }
    }

    fn send_reading(&self, now_us: u64, host: &mut dyn Host, receiver: &Member, is_reply: bool) {
        if let Some(clock_ms) = self.get_reading_ms(now_us) {
            let min_expired_age_ms = self.get_min_expired_age_ms(now_us);
            let body = Body::FeedClock { clock_ms, is_reply, min_expired_age_ms };
            host.send_message(receiver, Message { transfer_id: 0, body });
        }
    }

    pub fn advance(&mut self, now_us: u64, host: &mut dyn Host, membership: &dyn Membership, has_records: bool) {
        let Some(clock_ms) = self.get_reading_ms(now_us) else { return };
        let is_joining = self.is_cluster_older && self.reply_count < REPLY_COUNT;
        if now_us >= self.next_request_us && (std::mem::take(&mut self.was_read_since_request) || is_joining) {
            let interval_us = if is_joining { REQUEST_INTERVAL_US } else { EXCHANGE_INTERVAL_US };
            (self.next_request_us, self.request_count) = (now_us + interval_us, self.request_count + 1);
            let server_id = self.local_id.node_id.server_id;
            let others = membership.iter_members().filter(|member| member.id.node_id.server_id != server_id);
            let seed = self.local_id.boot_id.0.wrapping_add(self.request_count);
            if let Some(member) = others.max_by_key(|member| hash_node_id(member.id.node_id, seed)) {
                self.send_reading(now_us, host, member, false);
            }
        }
        if let Some(files) = self.write.as_mut().and_then(FileTask::take_result) {
            (self.files, self.write) = (files, None);
        }
        if self.write.is_none() && now_us >= self.next_write_us && (std::mem::take(&mut self.was_read) || has_records) {
            let (mut files, limit_ms) = (self.files.clone(), clock_ms - self.get_min_expired_age_ms(now_us));
            self.next_write_us = now_us + WRITE_INTERVAL_US;
            self.write = Some(host.get_file_queue().submit(Priority::Flush, Cost::default(), move |file_system| {
                for (file, reading_ms) in files.iter_mut().zip([clock_ms, limit_ms]) {
                    if let Err(error) = file.write_reading(file_system, reading_ms, || true) {
                        tracing::debug!(%error, "cannot store the feed clock");
                        break;
                    }
                }
                files
            }));
        }
    }
}

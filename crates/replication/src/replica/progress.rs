//! The leader's record of one follower or learner, and the choice of what to send it.
//!
//! While little is unacknowledged, each append repeats all of it, so a lost datagram costs one tick. Beyond that,
//! appends are pipelined within a window. After a rejection or a timeout one append probes until it is acknowledged,
//! unless commits wait for the peer.
//! A peer that is far behind the tail gets the checkpoint instead of the entries before it, if two voters store them.

use framelog_protocol::Member;

use super::admission::PendingAdmission;
use crate::ballot::Position;
use crate::deadline::Deadline;
use crate::deletion::{Admission, find_admission_time};
use crate::message::Message;
use crate::segment::Segment;
use crate::timeouts::{Timeouts, URGENT_PROBE_INTERVALS_US, apply_backoff};
use crate::{Ballot, FragmentedValue, Handle, Host, Log, MAX_MESSAGE_BYTES, PrefixStatus, Receipt, ShortAppend};

/// This many timeouts of a live peer are taken for loss and cause no backoff, because commits may be waiting for it.
const LOSS_TIMEOUT_COUNT: u8 = 3;
/// This many probes follow each other quickly, and before those timeouts, if no voter has acknowledged what they repeat.
/// That covers the stall limit. See journal/failover/flapping-leader-links.md.
const MAX_URGENT_PROBE_COUNT: u8 = 32;
/// Limits the backoff, because a node that has restarted with an empty disk cannot ask for an append.
const MAX_BACKOFF_COUNT: u8 = 3;
/// While entries flow no timer fires, so the timeouts also follow the measurements once in this many entries.
const TIMEOUT_UPDATE_ENTRY_COUNT: u32 = 256;
const BUDGET_RETRY_US: u64 = 5_000;
const MAX_REPEATED_BYTES: usize = 256;
/// A learner has the whole tail to catch up on, and the timeouts do not know how slow its disk is.
const MIN_LEARNER_WINDOW_BYTES: usize = 48 * 1024;
/// See journal/scale/overload-cascade.md.
const CONGESTED_APPENDS_PER_ROUND_TRIP: u32 = 3;
/// A queue grows faster than the estimate of the round trip, and the repeats of all rooms together would fill the link.
const CONGESTED_TIMEOUT_MARGIN_US: u64 = 100_000;
/// A peer that lacks at most this many times the tail's entry count of the prefix gets them as appends, and so keeps
/// what it has. That is about 10 s of the largest room.
const MAX_APPENDED_TAIL_COUNT: u32 = 8;

/// The leader's state that an append depends on.
pub(super) struct Source<'a> {
    pub log: &'a Log,
    pub ballot: Ballot,
    pub commit_length: u32,
    /// Whether a voter is suspected, so that commits may be waiting for another voter's catch-up.
    pub is_degraded: bool,
    /// Whether two voters store all entries before the tail. A peer that installs the checkpoint discards its own tail.
    pub has_two_prefixes: bool,
}

#[derive(Clone, Debug, Hash)]
#[repr(C, align(64))] // A steady frame uses the first cache line, which ends with the id of `member`.
pub(super) struct Progress {
    /// The length of the leader's log that is durable at the peer.
    pub matched_length: u32,
    /// Where a retransmission starts: `matched_length`, or an estimate above it that is not yet confirmed.
    base_length: u32,
    sent_length: u32,
    pub acknowledged_commit_length: u32,
    /// That of `timeouts`.
    reply_timeout_us: u32,
    pub deadline: Deadline,
    /// That of the peer's latest acknowledgement, until the peer rejects it.
    pub handle: Option<Handle>,
    /// A bit for each half of the configuration in which the peer votes. 0 for a learner or a departing member.
    pub half_mask: u8,
    pub is_suspected: bool,
    /// The peer has the entries before its checkpoint, as of its latest acknowledgement.
    pub has_prefix: bool,
    is_probing: bool,
    /// Send one append, even to a suspected peer and even without entries.
    is_append_forced: bool,
    /// `deadline` is for the catch-up budget, not for an acknowledgement.
    is_throttled: bool,
    timeout_count: u8,
    pub member: Member,
    timeouts: Timeouts,
    /// The urgent probes since the latest acknowledgement. It is valid only if `timeout_count` is not 0.
    urgent_probe_count: u8,
    /// The [admission time](crate::deletion) that accompanies entry 0 and checkpoints, or 0.
    pub admission_time: u64,
    pub pending_admission: Option<PendingAdmission>,
}

const _: () = assert!(std::mem::offset_of!(Progress, member.zone) <= 64);

impl Progress {
    /// Returns the progress of a peer whose log is assumed to match `log` up to `base_length`.
    pub fn new(member: Member, log: &Log, base_length: u32) -> Self {
        Self {
            matched_length: 0,
            base_length,
            sent_length: base_length,
            acknowledged_commit_length: 0,
            deadline: Deadline::NEVER,
            handle: None,
            half_mask: 0,
            is_suspected: false,
            has_prefix: true,
            is_probing: false,
            is_append_forced: true,
            is_throttled: false,
            timeout_count: 0,
            urgent_probe_count: 0,
            reply_timeout_us: Timeouts::default().get_reply_timeout_us() as u32,
            timeouts: Timeouts::default(),
            admission_time: find_admission_time(member.id, log),
            pending_admission: None,
            member,
        }
    }

    pub fn update_timeouts(&mut self, host: &impl Host) {
        self.timeouts = Timeouts::measure([self.member.id], host);
        self.reply_timeout_us = self.timeouts.get_reply_timeout_us().try_into().unwrap_or(u32::MAX);
    }

    pub fn get_timeouts(&self) -> Timeouts {
        self.timeouts
    }

    #[inline]
    fn get_retransmit_timeout_us(&self, source: &Source) -> u64 {
        if self.is_needed(source) && self.timeout_count < LOSS_TIMEOUT_COUNT {
            return self.timeouts.get_degraded_reply_timeout_us();
        }
        if self.timeout_count == 1 && self.urgent_probe_count > 0 {
            return URGENT_PROBE_INTERVALS_US[usize::from(self.urgent_probe_count) % URGENT_PROBE_INTERVALS_US.len()];
        }
        let backoff_count = self.timeout_count.saturating_sub(if self.is_suspected { 0 } else { LOSS_TIMEOUT_COUNT });
        apply_backoff(self.reply_timeout_us.into(), backoff_count.min(MAX_BACKOFF_COUNT).into())
    }

    #[cold]
    fn count_timeout(&mut self, source: &Source, host: &impl Host) {
        let probe_count = if self.timeout_count == 0 { 0 } else { self.urgent_probe_count };
        let blocks_commits = !source.is_degraded
            && self.half_mask != 0
            && (source.commit_length..self.sent_length).contains(&self.matched_length);
        let is_urgent = blocks_commits && probe_count < MAX_URGENT_PROBE_COUNT && !host.has_link_queue(self.member.id);
        (self.timeout_count, self.urgent_probe_count) = if is_urgent {
            (1, probe_count + 1)
        } else {
            ((self.timeout_count + 1).min(LOSS_TIMEOUT_COUNT + MAX_BACKOFF_COUNT), probe_count)
        };
    }

    #[inline]
    fn get_window_bytes(&self) -> usize {
        self.timeouts.get_window_bytes().max(if self.half_mask == 0 { MIN_LEARNER_WINDOW_BYTES } else { 0 })
    }

    /// Returns whether commits wait for this peer, because another voter is suspected.
    #[inline]
    fn is_needed(&self, source: &Source) -> bool {
        source.is_degraded && self.half_mask != 0 && !self.is_suspected
    }

    /// Returns whether the peer votes, and has acknowledged that it stores all entries before the tail of `log`.
    #[inline]
    pub fn stores_prefix(&self, log: &Log) -> bool {
        self.half_mask != 0 && self.has_prefix && self.matched_length >= log.get_tail_start().max(1)
    }

    /// Returns whether the peer is live and lacks no more of the first `length` entries than can be in flight.
    pub fn is_caught_up(&self, length: u32) -> bool {
        !self.is_suspected && self.matched_length >= length.saturating_sub(self.timeouts.get_max_lag()).max(1)
    }

    #[inline]
    pub fn handle_acknowledgement(&mut self, length: u32, commit_length: u32, has_prefix: bool) {
        if length >= self.matched_length {
            self.has_prefix = has_prefix;
        }
        self.acknowledged_commit_length = self.acknowledged_commit_length.max(commit_length);
        self.matched_length = self.matched_length.max(length);
        if length >= self.base_length {
            if (self.base_length + 1..self.sent_length).contains(&length) && !self.is_throttled {
                // `replicate` starts a new timeout for the rest.
                self.deadline = Deadline::NEVER;
            }
            self.base_length = length;
            self.sent_length = self.sent_length.max(length);
            self.is_probing = false;
            self.timeout_count = 0;
        }
    }

    pub fn handle_rejection(&mut self, start: u32, hint: Position, log: &Log) {
        if start == 0 || start < self.base_length || (self.is_probing && start != self.base_length) {
            return;
        }
        let bound = log.get_match_bound(hint).min(start - 1);
        if start == self.matched_length {
            // A peer that was removed and added again has discarded entries whose acknowledgement arrived late.
            self.matched_length = bound;
            self.acknowledged_commit_length = 0;
        }
        self.probe_from(bound.max(self.matched_length));
    }

    /// Starts again from entry 0 for a peer that has no log.
    pub fn restart(&mut self) {
        if !(self.is_probing && self.base_length == 0) {
            (self.matched_length, self.acknowledged_commit_length) = (0, 0);
            self.probe_from(0);
        }
    }

    /// Like [`Self::restart`], with a later admission time. It also repeats what the peer has refused.
    pub fn admit(&mut self, admission_time: u64) {
        self.admission_time = admission_time;
        (self.matched_length, self.acknowledged_commit_length, self.timeout_count) = (0, 0, 0);
        self.probe_from(0);
    }

    /// Sends the peer an append now, unless its catch-up is waiting for the budget.
    pub fn request_append(&mut self) {
        if !self.is_throttled {
            self.timeout_count = 0;
            self.probe_from(self.base_length);
        }
    }

    fn probe_from(&mut self, length: u32) {
        (self.base_length, self.sent_length) = (length, length);
        (self.is_probing, self.is_append_forced) = (true, true);
    }

    /// Returns whether nothing is to be sent before the deadline, which is armed.
    #[inline]
    pub fn is_waiting(&self, log: &Log) -> bool {
        self.deadline.is_armed() && !self.has_work(log)
    }

    /// Sends the appends that are due.
    #[inline]
    pub fn replicate(&mut self, now_us: u64, source: &Source, host: &mut impl Host) {
        if !self.is_waiting(source.log) || self.deadline.is_due(now_us) {
            self.send_appends_and_set_deadline(now_us, source, host);
        }
    }

    #[inline]
    fn send_appends_and_set_deadline(&mut self, now_us: u64, source: &Source, host: &mut impl Host) {
        // A suspected peer is probed even in an idle room: if its node restarts with an empty disk, it cannot poll.
        let is_current = self.matched_length == source.log.get_length()
            && self.acknowledged_commit_length >= source.commit_length
            && self.has_prefix
            && !self.is_suspected;
        if self.deadline.is_due(now_us) {
            self.deadline = Deadline::NEVER;
            if !std::mem::take(&mut self.is_throttled) && !is_current {
                self.count_timeout(source, host);
                if self.matched_length < self.sent_length && !self.is_suspected {
                    host.handle_append_timeout(&self.member);
                }
                self.probe_from(self.base_length);
            }
        }
        if self.base_length < source.log.get_tail_start() {
            self.replicate_prefix(now_us, source, host);
        } else if !self.is_awaiting_batch(source.log, host) {
            while let Some(start) = self.choose_start(source) {
                self.send_append(now_us, start, source, host);
            }
        }
        if !is_current && !self.deadline.is_armed() {
            let mut timeout_us = self.get_retransmit_timeout_us(source);
            if host.has_link_queue(self.member.id) {
                timeout_us = timeout_us.max(host.get_round_trip_us(self.member.id) + CONGESTED_TIMEOUT_MARGIN_US);
            }
            self.deadline = Deadline::after(now_us, timeout_us);
        }
    }

    /// Returns whether new entries wait for further ones, or for an acknowledgement. A queue lengthens the round trip, and
    /// with it what each append repeats, so one append for each entry would keep the queue full.
    #[inline]
    fn is_awaiting_batch(&self, log: &Log, host: &impl Host) -> bool {
        let batch_count = (self.sent_length - self.base_length) / CONGESTED_APPENDS_PER_ROUND_TRIP;
        (1..batch_count).contains(&log.get_length().saturating_sub(self.sent_length))
            && !self.is_append_forced
            && host.has_link_queue(self.member.id)
    }

    #[inline]
    fn has_work(&self, log: &Log) -> bool {
        (self.is_append_forced || (self.sent_length < log.get_length() && !self.is_suspected)) && !self.is_throttled
    }

    /// Serves a peer that lacks entries before the tail.
    #[cold]
    fn replicate_prefix(&mut self, now_us: u64, source: &Source, host: &mut impl Host) {
        let (log, tail_start) = (source.log, source.log.get_tail_start());
        let is_far_behind = (tail_start - self.base_length) / MAX_APPENDED_TAIL_COUNT > log.get_length() - tail_start;
        let needs_checkpoint = self.base_length == 0
            || (is_far_behind && source.has_two_prefixes)
            || (self.base_length < log.get_verified_start().0 && log.get_prefix_status() != PrefixStatus::Verifying);
        while self.has_work(log) {
            let is_window_open = || {
                !(self.is_probing || needs_checkpoint)
                    && log.get_span(self.base_length, self.sent_length, self.timeouts.get_window_bytes()).0
                        == self.sent_length
            };
            if self.is_suspected {
                self.send_append(now_us, tail_start, source, host);
            } else if self.sent_length > self.base_length && !is_window_open() {
                return;
            } else if needs_checkpoint {
                self.send_checkpoint(now_us, source, host);
            } else if log.is_loaded(self.sent_length) {
                self.send_append(now_us, self.sent_length, source, host);
            } else {
                return host.request_entries(self.sent_length);
            }
        }
    }

    #[cold]
    fn get_admission(&self, source: &Source) -> Admission {
        Admission { time: self.admission_time, floor: source.log.get_position(source.commit_length) }
    }

    fn send_checkpoint(&mut self, now_us: u64, source: &Source, host: &mut impl Host) {
        let mut bytes = Vec::new();
        source.log.encode_checkpoint(&mut bytes);
        if self.take_catch_up_budget(now_us, bytes.len(), source, host) {
            self.is_probing = true;
            self.handle_sent(now_us, source, self.base_length, source.log.get_tail_start());
            for fragment in FragmentedValue::new(bytes).get_fragments(&Receipt::default()) {
                Message::Checkpoint { ballot: source.ballot, fragment, admission: self.get_admission(source) }
                    .send(&self.member, host);
            }
        }
    }

    #[inline]
    fn choose_start(&self, source: &Source) -> Option<u32> {
        let log = source.log;
        if !self.has_work(log) {
            return None;
        }
        if self.sent_length == self.base_length {
            return Some(self.base_length);
        }
        let base_offset = log.get_tail_offset(self.base_length);
        if log.get_byte_count() - base_offset <= MAX_REPEATED_BYTES && log.get_last_control_index() <= self.base_length
        {
            return Some(self.base_length);
        }
        let is_window_open = (!self.is_probing || self.is_needed(source))
            && log.get_tail_offset(self.sent_length) - base_offset < self.get_window_bytes();
        is_window_open.then_some(self.sent_length)
    }

    #[inline]
    fn send_append(&mut self, now_us: u64, start: u32, source: &Source, host: &mut impl Host) {
        let segment = if self.is_suspected && start > 0 {
            Segment { start, end: start, commit_length: source.commit_length.min(start), control: None, bytes: &[] }
        } else {
            source.log.get_segment(start, source.commit_length)
        };
        // Catch-up is what no commit waits for: committed entries, far from the end.
        let is_catch_up = segment.end < source.commit_length
            && (start < source.log.get_tail_start()
                || source.log.get_byte_count() - source.log.get_tail_offset(start) > MAX_MESSAGE_BYTES)
            && !self.is_suspected;
        if is_catch_up && !self.take_catch_up_budget(now_us, segment.bytes.len(), source, host) {
            return;
        }
        if segment.end / TIMEOUT_UPDATE_ENTRY_COUNT > self.sent_length / TIMEOUT_UPDATE_ENTRY_COUNT {
            self.update_timeouts(host);
        }
        // A short append repeats all that is unacknowledged, so no loss makes the peer reject it.
        let is_steady = !(self.is_probing || self.is_append_forced)
            && start == self.matched_length
            && segment.control.is_none()
            && (1..=MAX_REPEATED_BYTES).contains(&segment.bytes.len());
        self.handle_sent(now_us, source, start, segment.end);
        let previous_ballot = source.log.get_ballot(start);
        if let Some(handle) = self.handle.filter(|_| is_steady && self.has_prefix && previous_ballot == source.ballot)
            && host.send_short_append(&self.member, &ShortAppend { handle, segment: &segment })
        {
            return;
        }
        let admission = if start == 0 { self.get_admission(source) } else { Admission::default() };
        Message::Append { ballot: source.ballot, previous_ballot, segment, admission }.send(&self.member, host);
    }

    /// Returns whether `byte_count` may be sent now, and otherwise schedules a retry. A needed voter is not charged.
    fn take_catch_up_budget(&mut self, now_us: u64, byte_count: usize, source: &Source, host: &mut impl Host) -> bool {
        self.is_throttled = !self.is_needed(source) && !host.take_catch_up_budget(&self.member, byte_count);
        if self.is_throttled {
            self.deadline = Deadline::after(now_us, BUDGET_RETRY_US);
        }
        !self.is_throttled
    }

    #[inline]
    fn handle_sent(&mut self, now_us: u64, source: &Source, start: u32, end: u32) {
        self.sent_length = self.sent_length.max(end);
        self.is_append_forced = false;
        // A pipelined append repairs no loss before it, so it does not postpone the timeout.
        if start <= self.base_length || self.is_suspected {
            self.deadline = Deadline::after(now_us, self.get_retransmit_timeout_us(source));
        }
    }
}

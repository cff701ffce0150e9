//! Holds the appends that have overtaken an earlier one, and finds the ones that were lost.
//!
//! The library expects an ordered transport. It rejects each of them, and at each rejection the leader repeats its whole window.

use std::collections::BTreeMap;
use std::ops::Range;

use raft::Raft;
use raft::eraftpb::{Message, MessageType};

use crate::log::Log;
use crate::timing::{BATCH_INTERVAL_US, get_backoff_us};

/// The unacknowledged appends to one follower.
pub(crate) const MAX_INFLIGHT_COUNT: usize = 256;
/// A gap that lasts this long counts as a loss.
const REORDERING_US: u64 = BATCH_INTERVAL_US / 2;

#[derive(Default)]
pub(crate) struct AppendBuffer {
    /// By the index of the entry that each follows.
    appends: BTreeMap<u64, Message>,
    /// The first index of the latest gap.
    gap_start: u64,
    request_count: u32,
    next_request_us: u64,
}

impl AppendBuffer {
    /// Returns `message` unless it continues, after a gap, the entries that the log has from its sender.
    pub fn hold_early_append(&mut self, raft: &Raft<Log>, message: Message) -> Option<Message> {
        let is_early = message.msg_type == MessageType::MsgAppend
            && message.index > raft.raft_log.last_index()
            && [raft.term, raft.raft_log.last_term()] == [message.term; 2];
        if !is_early || self.appends.len() >= MAX_INFLIGHT_COUNT {
            return Some(message);
        }
        if !message.entries.is_empty() || !self.appends.contains_key(&message.index) {
            self.appends.insert(message.index, message);
        }
        None
    }

    pub fn take_next_append(&mut self, raft: &Raft<Log>) -> Option<Message> {
        let is_due = |message: &Message| message.index <= raft.raft_log.last_index() || message.term != raft.term;
        self.appends.first_entry().filter(|entry| is_due(entry.get())).map(|entry| entry.remove())
    }

    /// Returns the indices that are missing before the first held append, once for each interval in which they stay so.
    pub fn find_overdue_gap(&mut self, now_us: u64, raft: &Raft<Log>) -> Option<Range<u64>> {
        let gap = raft.raft_log.last_index() + 1..self.appends.first_key_value()?.0 + 1;
        if self.gap_start != gap.start {
            (self.gap_start, self.request_count, self.next_request_us) = (gap.start, 0, now_us + REORDERING_US);
        }
        if now_us < self.next_request_us {
            return None;
        }
        self.next_request_us = now_us + get_backoff_us(BATCH_INTERVAL_US, self.request_count);
        self.request_count += 1;
        Some(gap)
    }
}

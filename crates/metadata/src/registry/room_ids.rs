//! Room ids. Each is a permutation of a number, and an epoch issues consecutive numbers from a random one on.

use std::collections::VecDeque;
use std::ops::Range;

use framelog_protocol::RoomId;
use serde::{Deserialize, Serialize};

pub(crate) const BLOCK_ID_COUNT: u64 = 1 << 16;
/// How long after its reservation a block's ids can be registered.
pub(crate) const BLOCK_LIFETIME_S: u32 = 60;

const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const INVERSE_MULTIPLIER: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(MULTIPLIER.wrapping_mul(INVERSE_MULTIPLIER) == 1);

/// Spreads consecutive numbers over all bits, because the directory shards rooms by the top ones.
fn permute_bits(value: u64, multiplier: u64) -> u64 {
    let fold_halves = |value: u64| value ^ value >> 32;
    fold_halves(fold_halves(fold_halves(value).wrapping_mul(multiplier)).wrapping_mul(multiplier))
}

pub(crate) fn get_room_id(number: u64) -> RoomId {
    RoomId(permute_bits(number, MULTIPLIER))
}

pub(super) fn get_number(room_id: RoomId) -> u64 {
    permute_bits(room_id.0, INVERSE_MULTIPLIER)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum IdClass {
    /// Below a watermark: it is registered now, or never again.
    Final,
    /// In a block whose ids can be registered.
    Open,
    /// In a block that was open when an audit began. It cannot be registered, but a lost commit may have done that.
    Audited,
    /// From an earlier release, from a log that was lost, or invented.
    Foreign,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RoomIds {
    pub first_number: u64,
    pub watermark: u64,
    /// When each open block closes. They follow each other from `watermark` on.
    block_deadlines_s: VecDeque<u32>,
    /// The numbers below the watermarks of earlier epochs.
    earlier_ranges: Vec<Range<u64>>,
    audited_ranges: Vec<Range<u64>>,
}

impl RoomIds {
    /// The ids of the open blocks become foreign.
    pub fn start_range(&mut self, first_number: u64) {
        self.earlier_ranges.extend(Some(self.first_number..self.watermark).filter(|range| !range.is_empty()));
        self.block_deadlines_s.clear();
        (self.first_number, self.watermark) = (first_number, first_number);
    }

    /// The ids of the open blocks become audited.
    pub fn start_audited_range(&mut self, first_number: u64) {
        self.audited_ranges.push(self.get_open_range());
        self.start_range(first_number);
    }

    pub fn close_audited_ranges(&mut self) {
        self.earlier_ranges.append(&mut self.audited_ranges);
    }

    /// The audited ids become foreign.
    pub fn forget_audited_ranges(&mut self) {
        self.audited_ranges.clear();
    }

    pub fn get_open_range(&self) -> Range<u64> {
        self.watermark..self.watermark + self.block_deadlines_s.len() as u64 * BLOCK_ID_COUNT
    }

    pub fn reserve_block(&mut self, clock_s: u32) -> Range<u64> {
        let first_number = self.get_open_range().end;
        self.block_deadlines_s.push_back(clock_s + BLOCK_LIFETIME_S);
        first_number..first_number + BLOCK_ID_COUNT
    }

    pub fn close_blocks(&mut self, clock_s: u32) {
        let closed_count = self.block_deadlines_s.partition_point(|deadline_s| *deadline_s <= clock_s);
        self.block_deadlines_s.drain(..closed_count);
        self.watermark += closed_count as u64 * BLOCK_ID_COUNT;
    }

    pub fn classify_id(&self, room_id: RoomId) -> IdClass {
        let (number, first_number) = (get_number(room_id), self.first_number);
        if self.earlier_ranges.iter().chain([&(first_number..self.watermark)]).any(|range| range.contains(&number)) {
            IdClass::Final
        } else if self.get_open_range().contains(&number) {
            IdClass::Open
        } else if self.audited_ranges.iter().any(|range| range.contains(&number)) {
            IdClass::Audited
        } else {
            IdClass::Foreign
        }
    }
}

//! Which entries go into a client's next datagram.
//!
//! A live datagram repeats the entries of as many earlier datagrams as the link has recently lost in a row. If loss is
//! rare it repeats none for a player with slack. What is lost all the same, the client reports as a gap.
//! There is no retransmission timeout: every message tells the client how far the stream has been sent.
//! A backlog is sent within a window of bytes in flight, which shrinks when the round
//! trip shows a queue or half of it is lost, and not for lesser loss. It always admits more entries than the room
//! confirms in a round trip, so a backlog that grows is due to the link. See `journal/netcode/loss-recovery.md`.

#[cfg(test)]
mod tests;

use std::ops::Range;

use framelog_protocol::{Cadence, LossLevel, MAX_DATAGRAM_BYTES, RepeatCredit, Upstream};
use framelog_replication::Log;

use super::congestion::QueueState;
use super::gap_repairs::GapRepairs;

/// Fits the queue of a 64 kbit/s link. An 18 s absence from a four-seat room takes two round trips.
const INITIAL_WINDOW_BYTES: u32 = 3_000;
const MIN_WINDOW_BYTES: u32 = 2_000;
const MAX_WINDOW_BYTES: u32 = 128_000;
/// The limit on all unacknowledged bytes, including those that the client holds after a gap.
const MAX_UNACKNOWLEDGED_BYTES: u32 = 2 * MAX_WINDOW_BYTES;
/// The frames of this percentage of the latest round trip may be in flight, whatever their size.
const MIN_WINDOW_ROUND_TRIP_PERCENT: u64 = 150;
/// This many entries may be in flight on any round trip.
const MIN_WINDOW_ENTRY_COUNT: u32 = 32;
/// The same while the client has no backlog, so that frames continue while acknowledgements are lost.
const LIVE_WINDOW_ENTRY_COUNT: u32 = 128;
/// Fewer repaired bytes in a round trip are too small a sample to show congestion.
const MIN_CONGESTION_LOSS_BYTES: u32 = 6 * MAX_DATAGRAM_BYTES as u32;

/// All unacknowledged entries are repeated up to this size if loss is suspected, and up to half of it without slack
/// unless loss is rare.
const MAX_FULL_REPEAT_BYTES: usize = 256;
/// A datagram with more new entries is part of a backlog, and is not repeated.
const MAX_REPEATED_ENTRY_COUNT: u32 = 16;
/// Two repairs in a row must stay within the 300 ms limit on stalls, whatever the client's prediction window.
const MAX_REPAIR_TIME_US: u64 = 150_000;
const MAX_REPAIR_COPY_COUNT: u8 = 3;

const MIN_NOTICED_BACKLOG_COUNT: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SpanKind {
    /// It ends with the newest entry. Every other kind yields to live frames.
    Live,
    Backlog,
    /// Entries that the client has reported as missing.
    Repair,
    /// Repeats that did not fit the latest live datagram, and its duplicate.
    Overflow,
}

/// Consecutive entries chosen for one datagram.
#[derive(Clone, Copy, Debug)]
pub(super) struct Selection<'a> {
    pub start: u32,
    pub end: u32,
    pub stream: &'a [u8],
    pub kind: SpanKind,
}

impl<'a> Selection<'a> {
    /// Returns the longest prefix of `indices` that fits `max_bytes`, unless that is empty.
    #[inline]
    fn new(log: &'a Log, indices: Range<u32>, max_bytes: usize, kind: SpanKind) -> Option<Self> {
        let (end, stream) = log.get_span(indices.start, indices.end, max_bytes);
        (end > indices.start).then_some(Self { start: indices.start, end, stream, kind })
    }
}

/// The time from sending a new entry until the client reports that the stream has reached it.
#[derive(Clone, Copy, Debug)]
struct RoundTrip {
    start_us: u64,
    length: u32,
    sent_bytes: u32,
    repaired_bytes: u32,
    /// Whether no earlier entry was in flight at the start, so that the stream has added no queueing delay.
    is_unloaded: bool,
}

#[derive(Debug)]
pub(super) struct SendWindow {
    acknowledged_length: u32,
    /// The entries below this length have arrived or are known to be lost.
    reached_length: u32,
    sent_length: u32,
    window_bytes: u32,
    /// The number of entries that may be in flight even if they exceed `window_bytes`.
    window_entry_count: u32,
    /// Loss is suspected if the acknowledgement has not advanced by this time, or with rare loss, none has arrived.
    progress_deadline_us: u64,
    round_trip: Option<RoundTrip>,
    /// Present from a restart until a round trip has ended beyond this length. Until then an acknowledgement may answer
    /// an earlier copy, or another replica's, and so show too short a round trip.
    ambiguous_length: Option<u32>,
    /// The numbers of new entries in the latest datagrams, the newest first.
    recent_entry_counts: [u8; 8],
    loss_run_length: u8,
    /// Whether the client can wait for a repair without freezing.
    has_slack: bool,
    loss_level: LossLevel,
    has_narrow_downlink: bool,
    credit: RepeatCredit,
    overflow_indices: Range<u32>,
    repairs: GapRepairs,
}

/// Returns the end of the longest prefix of `indices` that fits `max_bytes`. Entries that are not loaded do not fit.
fn find_window_end(log: &Log, mut indices: Range<u32>, max_bytes: u32) -> u32 {
    let mut free_bytes = max_bytes as usize;
    while let Some(span) = Selection::new(log, indices.clone(), free_bytes, SpanKind::Backlog) {
        (indices.start, free_bytes) = (span.end, free_bytes - span.stream.len());
    }
    indices.start
}

impl SendWindow {
    pub fn new() -> Self {
        Self {
            acknowledged_length: 0,
            reached_length: 0,
            sent_length: 0,
            window_bytes: INITIAL_WINDOW_BYTES,
            window_entry_count: MIN_WINDOW_ENTRY_COUNT,
            progress_deadline_us: 0,
            round_trip: None,
            ambiguous_length: Some(0),
            recent_entry_counts: [0; _],
            loss_run_length: 0,
            has_slack: false,
            loss_level: LossLevel::default(),
            has_narrow_downlink: false,
            credit: RepeatCredit::default(),
            overflow_indices: 0..0,
            repairs: GapRepairs::default(),
        }
    }

    /// Counts nothing as in flight, after a silence or on a new path. The next acknowledgement sets the position.
    pub fn restart(&mut self) {
        *self = Self {
            credit: self.credit,
            ambiguous_length: self.ambiguous_length.max(Some(self.sent_length)),
            ..Self::new()
        };
    }

    /// Restarts after a silence that a message with `acknowledged_length` has ended. If that is the first acknowledgement
    /// since the previous restart and shows no loss, the silence is the interval of a slow game loop, so the window grows.
    pub fn end_silence(&mut self, acknowledged_length: u32) {
        let is_slow_loop = self.ambiguous_length.is_some() && acknowledged_length == self.sent_length;
        let sent_bytes = self.round_trip.filter(|_| is_slow_loop).map_or(0, |round_trip| round_trip.sent_bytes);
        self.restart();
        self.window_bytes = sent_bytes.saturating_mul(2).clamp(INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }

    /// Takes in the acknowledgement of the client's newest message.
    #[inline(always)]
    pub fn handle_acknowledgement(&mut self, now_us: u64, upstream: &Upstream, cadence: Cadence) {
        let tick_us = cadence.get_upstream_interval_us();
        let length = upstream.acknowledged_length;
        let reached_length = length.saturating_add(upstream.gaps.map_or(0, |report| report.reached_count));
        if reached_length < self.reached_length {
            self.restart();
        }
        // Where loss is rare, an acknowledgement mostly stalls because the room has waited. An outage silences the uplink.
        if length > self.acknowledged_length || length >= self.sent_length || upstream.loss_level == LossLevel::Rare {
            self.progress_deadline_us = now_us + tick_us + cadence.get_downstream_interval_us();
        }
        // A successor's stream starts at the newest entry, which makes a whole backlog one gap. No round trip of new
        // entries ends during its repair, so the acknowledgements open the window.
        if reached_length - length > LIVE_WINDOW_ENTRY_COUNT && self.round_trip.is_none() {
            let entry_count = self.window_entry_count.saturating_add(length.saturating_sub(self.acknowledged_length));
            self.window_entry_count = entry_count.min(LIVE_WINDOW_ENTRY_COUNT).max(self.window_entry_count);
        }
        (self.acknowledged_length, self.reached_length) = (length, reached_length);
        self.sent_length = self.sent_length.max(reached_length);
        (self.loss_run_length, self.loss_level) = (upstream.loss_run_length, upstream.loss_level);
        self.has_narrow_downlink = upstream.has_narrow_downlink;
        if let Some(round_trip) = self.round_trip.take_if(|round_trip| reached_length >= round_trip.length) {
            self.finish_round_trip(now_us, round_trip, tick_us);
        }
        // A gap is a longer run than the repeats cover. The next datagram shows it, and the client reports it a tick later.
        let repair_time_us = self.credit.get_min_round_trip_us() + (u64::from(self.loss_run_length) + 2) * tick_us;
        self.has_slack = repair_time_us <= (u64::from(upstream.wait_tolerance_2ms) * 2000).min(MAX_REPAIR_TIME_US);
        match upstream.gaps {
            Some(report) => self.repairs.handle_report(length, report, self.get_repair_copy_count()),
            None => self.repairs = GapRepairs::default(),
        }
    }

    fn get_repair_copy_count(&self) -> u8 {
        if self.credit.has_queue() || !self.credit.is_available() {
            1
        } else {
            (1 + self.loss_run_length).min(MAX_REPAIR_COPY_COUNT)
        }
    }

    /// `has_upstream_loss` is the other direction's loss.
    pub fn get_queue_state(&self, cadence: Cadence, has_upstream_loss: bool) -> QueueState {
        match self.credit.has_standing_queue(cadence.get_upstream_interval_us()) {
            false => QueueState::Empty,
            true if has_upstream_loss || self.loss_run_length > 0 => QueueState::Overflowing,
            true => QueueState::Standing,
        }
    }

    /// Returns whether the client lacks some of `due_length` entries, and reports loss. One that gets nothing reports none.
    pub fn is_delayed_by_loss(&self, due_length: u32) -> bool {
        self.acknowledged_length < due_length && (self.loss_run_length > 0 || !self.repairs.is_empty())
    }

    /// Returns the shortest recent time from sending an entry to its acknowledgement.
    pub fn find_round_trip_us(&self) -> Option<u64> {
        Some(self.credit.get_min_round_trip_us()).filter(|round_trip_us| *round_trip_us < u32::MAX.into())
    }

    pub fn find_latest_round_trip_us(&self) -> Option<u64> {
        self.find_round_trip_us().map(|_| self.credit.get_round_trip_us())
    }

    fn finish_round_trip(&mut self, now_us: u64, round_trip: RoundTrip, tick_us: u64) {
        let round_trip_us = now_us - round_trip.start_us;
        let frame_count = (round_trip_us * MIN_WINDOW_ROUND_TRIP_PERCENT / 100).checked_div(tick_us).unwrap_or(0);
        self.window_entry_count = u32::try_from(frame_count).unwrap_or(u32::MAX).max(MIN_WINDOW_ENTRY_COUNT);
        // A link that drops its excess without queueing it shows congestion by loss alone.
        let lost_bytes = round_trip.repaired_bytes / u32::from(self.get_repair_copy_count());
        let has_heavy_loss = lost_bytes > (self.window_bytes / 2).max(MIN_CONGESTION_LOSS_BYTES);
        if self.ambiguous_length.is_none() {
            if round_trip.is_unloaded && self.credit.is_minimum_suspect() {
                self.credit.reset_minimum();
            }
            self.credit.handle_round_trip(round_trip_us);
        }
        self.ambiguous_length.take_if(|length| round_trip.length > *length);
        let window_bytes = match self.credit.has_queue() || has_heavy_loss {
            true => self.window_bytes / 2,
            false => self.window_bytes.max(round_trip.sent_bytes.saturating_mul(2)),
        };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }

    /// Returns whether entries below `visible_length` are to be sent, for the first time or again.
    #[inline]
    pub fn has_due_entries(&self, visible_length: u32) -> bool {
        self.sent_length < visible_length
            || !self.get_due_overflow(visible_length).is_empty()
            || self.repairs.find_due_indices(visible_length).is_some()
    }

    /// Returns whether the client has been sent `min_length` entries, and has the bandwidth for a second stream.
    #[inline]
    pub fn can_carry_second_stream(&self, min_length: u32) -> bool {
        !self.has_narrow_downlink && !self.has_due_entries(min_length)
    }

    /// Returns the number of entries sent, unless some are to be sent again.
    #[inline]
    pub fn get_steady_sent_length(&self) -> Option<u32> {
        (self.repairs.is_empty() && self.get_due_overflow(u32::MAX).is_empty()).then_some(self.sent_length)
    }

    #[inline]
    fn get_due_overflow(&self, visible_length: u32) -> Range<u32> {
        self.overflow_indices.start.max(self.reached_length)..self.overflow_indices.end.min(visible_length)
    }

    /// Gives up the repeats that did not fit the latest live datagram, so that they hold back no backlog.
    pub fn discard_overflow(&mut self) {
        self.overflow_indices = 0..0;
    }

    /// Returns the index of the next entry to send, if that must first be read from the history file.
    #[inline]
    pub fn find_unloaded_index(&self, log: &Log, visible_length: u32) -> Option<u32> {
        let repair_index = self.find_due_repair(log, visible_length).map(|indices| indices.start);
        repair_index
            .into_iter()
            .chain([self.sent_length])
            .find(|&index| index < visible_length && !log.is_loaded(index))
    }

    /// Chooses entries below `visible_length`: a live span, or else a repair, an overflow or a part of the backlog.
    #[inline]
    pub fn select<'a>(
        &self,
        now_us: u64,
        log: &'a Log,
        visible_length: u32,
        capacity_bytes: usize,
    ) -> Option<Selection<'a>> {
        let unsent = Selection::new(log, self.sent_length..visible_length, capacity_bytes, SpanKind::Backlog);
        let unsent = unsent.filter(|span| self.is_window_open(log, span, visible_length));
        if let Some(span) = unsent.filter(|span| span.end == visible_length) {
            let repeated = self.select_with_repeats(now_us, log, visible_length, capacity_bytes);
            return repeated.or(Some(Selection { kind: SpanKind::Live, ..span }));
        }
        self.find_due_repair(log, visible_length)
            .and_then(|indices| Selection::new(log, indices, capacity_bytes, SpanKind::Repair))
            .or_else(|| Selection::new(log, self.get_due_overflow(visible_length), capacity_bytes, SpanKind::Overflow))
            .or(unsent)
    }

    #[inline]
    fn is_window_open(&self, log: &Log, unsent: &Selection, visible_length: u32) -> bool {
        let sent_length = self.sent_length;
        let fits = |start: u32, max_bytes: u32| find_window_end(log, start..sent_length, max_bytes) == sent_length;
        let is_live = unsent.end == visible_length;
        // A backlog waits until the link is empty, to tell its own queue from a longer route.
        if !is_live && self.credit.is_minimum_suspect() && !self.round_trip.is_some_and(|trip| trip.is_unloaded) {
            return sent_length == self.reached_length && fits(self.acknowledged_length, MAX_UNACKNOWLEDGED_BYTES);
        }
        let entry_limit = self.window_entry_count.max(if is_live { LIVE_WINDOW_ENTRY_COUNT } else { 0 });
        (sent_length - self.reached_length < entry_limit || fits(self.reached_length, self.window_bytes))
            && (sent_length - self.acknowledged_length < LIVE_WINDOW_ENTRY_COUNT
                || fits(self.acknowledged_length, MAX_UNACKNOWLEDGED_BYTES))
    }

    /// Returns the gap to repair next, within a window that keeps a long gap from being sent in one burst.
    #[inline]
    fn find_due_repair(&self, log: &Log, visible_length: u32) -> Option<Range<u32>> {
        if self.repairs.is_empty() {
            return None;
        }
        let window_end = find_window_end(log, self.acknowledged_length..self.reached_length, 2 * self.window_bytes);
        let window_end = window_end.max(self.acknowledged_length.saturating_add(self.window_entry_count));
        self.repairs.find_due_indices(window_end.min(visible_length))
    }

    /// Returns the unsent entries together with as many of the due repeats as fit, unless none does.
    #[inline]
    fn select_with_repeats<'a>(
        &self,
        now_us: u64,
        log: &'a Log,
        visible_length: u32,
        capacity_bytes: usize,
    ) -> Option<Selection<'a>> {
        let select_from = |start: u32, max_bytes: usize| {
            Selection::new(log, start..visible_length, max_bytes, SpanKind::Live)
                .filter(|span| span.end == visible_length)
        };
        if !self.credit.is_available() {
            return None;
        }
        let is_loss_suspected = !self.repairs.is_empty() || now_us >= self.progress_deadline_us;
        let max_bytes = MAX_FULL_REPEAT_BYTES / if is_loss_suspected { 1 } else { 2 };
        if (is_loss_suspected || !(self.has_slack || self.loss_level == LossLevel::Rare))
            && self.credit.can_afford(0, self.sent_length - self.acknowledged_length)
            && let Some(span) = select_from(self.acknowledged_length, capacity_bytes.min(max_bytes))
        {
            return Some(span);
        }
        (self.get_repeat_start()..self.sent_length).find_map(|start| select_from(start, capacity_bytes))
    }

    /// Returns the first entry that the next live datagram should repeat.
    #[inline]
    fn get_repeat_start(&self) -> u32 {
        let run_length = self.loss_run_length;
        // Without slack, a run that is longer than any seen so far must be covered too.
        let extra_count = u8::from(!self.has_slack);
        let datagram_count = match self.loss_level {
            LossLevel::Rare if self.has_slack => return self.sent_length,
            LossLevel::Rare => run_length,
            LossLevel::Ordinary => run_length + extra_count * (1 + run_length.min(1)),
            LossLevel::Severe => run_length.div_ceil(2) + extra_count,
        };
        let datagram_count = self.credit.limit_repeat_count(datagram_count.into());
        let entry_count: u32 = self.recent_entry_counts.iter().take(datagram_count).copied().map(u32::from).sum();
        self.sent_length.saturating_sub(entry_count).max(self.reached_length)
    }

    /// Returns the length that a message without entries states as sent. From it the client learns of lost entries that
    /// none follows, and of a backlog that is held back, so that it sends inputs before it has caught up.
    #[inline]
    pub fn get_noticed_length(&self, visible_length: u32) -> Option<u32> {
        let length = self.sent_length.min(visible_length);
        (self.acknowledged_length < length || visible_length - length >= MIN_NOTICED_BACKLOG_COUNT).then_some(length)
    }

    /// Notes that the datagram `sequence` carried `selection`.
    #[inline]
    pub fn handle_sent(&mut self, now_us: u64, log: &Log, selection: &Selection, sequence: u32) {
        let byte_count = selection.stream.len() as u32;
        match selection.kind {
            SpanKind::Repair => {
                self.repairs.handle_sent(selection.start..selection.end, sequence);
                self.credit.charge_bytes(RepeatCredit::DATAGRAM_OVERHEAD_BYTES + selection.stream.len());
                if let Some(round_trip) = &mut self.round_trip {
                    round_trip.repaired_bytes = round_trip.repaired_bytes.saturating_add(byte_count);
                }
            }
            SpanKind::Overflow => self.overflow_indices.start = selection.end,
            SpanKind::Backlog => self.handle_new_entries(now_us, selection.end, byte_count),
            SpanKind::Live => {
                let repeat_bytes = match selection.start < self.sent_length {
                    true => log.get_span(selection.start, self.sent_length, usize::MAX).1.len(),
                    false => 0,
                };
                let overflow_bytes = self.schedule_overflow(log, selection);
                self.credit.charge_bytes(repeat_bytes + overflow_bytes);
                self.credit.add_budget(selection.stream.len() - repeat_bytes);
                self.handle_new_entries(now_us, selection.end, byte_count - repeat_bytes as u32);
            }
        }
    }

    /// Schedules the due repeats that `live` lacks for datagrams of their own, and returns their size. With slack, a
    /// repair is cheaper than more than one such datagram for each frame.
    #[inline]
    fn schedule_overflow(&mut self, log: &Log, live: &Selection) -> usize {
        self.overflow_indices = 0..0;
        if self.loss_run_length == 0
            || (self.loss_level == LossLevel::Rare && self.has_slack)
            || !self.credit.is_available()
        {
            return 0;
        }
        let max_bytes = MAX_DATAGRAM_BYTES * if self.has_slack { 1 } else { 3 };
        let is_duplicated =
            self.loss_level == LossLevel::Severe && self.credit.can_afford(1, 2 * (live.end - live.start) - 1);
        let end = if is_duplicated { live.end } else { live.start };
        let span = (self.get_repeat_start()..end).find_map(|start| {
            Selection::new(log, start..end, max_bytes, SpanKind::Overflow).filter(|span| span.end == end)
        });
        span.inspect(|span| self.overflow_indices = span.start..span.end)
            .map_or(0, |span| RepeatCredit::DATAGRAM_OVERHEAD_BYTES + span.stream.len())
    }

    #[inline]
    fn handle_new_entries(&mut self, now_us: u64, length: u32, byte_count: u32) {
        self.recent_entry_counts = match length - self.sent_length {
            count @ ..=MAX_REPEATED_ENTRY_COUNT => {
                (u64::from_le_bytes(self.recent_entry_counts) << u8::BITS | u64::from(count)).to_le_bytes()
            }
            _ => [0; _],
        };
        let is_unloaded = std::mem::replace(&mut self.sent_length, length) == self.reached_length;
        let round_trip = RoundTrip { start_us: now_us, length, sent_bytes: 0, repaired_bytes: 0, is_unloaded };
        self.round_trip.get_or_insert(round_trip).sent_bytes += byte_count;
    }
}

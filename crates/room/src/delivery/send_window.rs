//! Which entries go into a client's next datagram.
//!
//! While a client is live, each datagram repeats everything unacknowledged, so a loss costs one tick. A larger
//! backlog is sent once, within a window of bytes in flight, and again from the acknowledgement after a timeout.
//! Repeats draw on a credit, which shrinks while the round trip shows a queue: on a thin downlink, repeating more
//! because acknowledgements are late would keep the queue full for good.

use framelog_replication::Log;

/// Fits the queue of a 64 kbit/s link. An 18 s absence from a four-seat room takes two round trips.
const INITIAL_WINDOW_BYTES: usize = 3_000;
const MIN_WINDOW_BYTES: usize = 2_000;
const MAX_WINDOW_BYTES: usize = 128_000;
/// This many entries may be in flight whatever their size. Otherwise random loss would hold a room with large frames
/// below its tick rate.
const MIN_WINDOW_ENTRY_COUNT: u32 = 128;
const INITIAL_ROUND_TRIP_US: u64 = 120_000;
const MAX_ROUND_TRIP_US: u64 = 600_000;
/// Covers the client's tick, with which it acknowledges.
const TIMEOUT_MARGIN_US: u64 = 40_000;

/// Each datagram earns the largest repeat as credit, or this fraction of it while a queue stands.
const QUEUED_CREDIT_DIVISOR: usize = 8;
const MAX_CREDIT_REPEAT_COUNT: usize = 4;
/// A round trip this far above the shortest one shows a queue.
const QUEUE_DELAY_THRESHOLD_US: u64 = 100_000;

const MIN_NOTICED_BACKLOG_COUNT: u32 = 16;

/// Consecutive entries chosen for one datagram.
#[derive(Clone, Copy, Debug)]
pub(super) struct Selection<'a> {
    pub start: u32,
    pub end: u32,
    pub stream: &'a [u8],
    /// The span is part of a backlog, and yields to live frames.
    pub is_catch_up: bool,
}

#[derive(Debug)]
pub(super) struct SendWindow {
    acknowledged_length: u32,
    sent_length: u32,
    window_bytes: usize,
    /// When the acknowledgement last advanced, or the oldest unacknowledged entry was sent.
    progress_us: u64,
    round_trip_us: u64,
    min_round_trip_us: u64,
    repeat_credit_bytes: usize,
    /// A length that was sent for the first time, and when.
    timed_length: Option<(u32, u64)>,
    highest_sent_length: u32,
}

impl SendWindow {
    pub fn new() -> Self {
        Self {
            acknowledged_length: 0,
            sent_length: 0,
            window_bytes: INITIAL_WINDOW_BYTES,
            progress_us: 0,
            round_trip_us: INITIAL_ROUND_TRIP_US,
            min_round_trip_us: MAX_ROUND_TRIP_US,
            repeat_credit_bytes: 0,
            timed_length: None,
            highest_sent_length: 0,
        }
    }

    /// Starts again from the acknowledgement, after a silence or on a new path.
    pub fn restart(&mut self, acknowledged_length: u32) {
        (self.acknowledged_length, self.sent_length) = (acknowledged_length, acknowledged_length);
        self.window_bytes = INITIAL_WINDOW_BYTES;
        self.timed_length = None;
    }

    /// Takes in the acknowledgement of the client's newest message.
    #[inline]
    pub fn handle_acknowledgement(&mut self, now_us: u64, length: u32) {
        if length > self.acknowledged_length {
            self.progress_us = now_us;
            if let Some((_, sent_us)) = self.timed_length.take_if(|(timed_length, _)| length >= *timed_length) {
                self.round_trip_us = ((3 * self.round_trip_us + now_us - sent_us) / 4).min(MAX_ROUND_TRIP_US);
                // The minimum creeps upward, so that it follows a longer route.
                self.min_round_trip_us = (self.min_round_trip_us + self.min_round_trip_us / 256).min(now_us - sent_us);
                let window_bytes = if self.has_queue() { self.window_bytes / 2 } else { self.window_bytes * 2 };
                self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
            }
        } else if now_us > self.progress_us + self.round_trip_us * 3 / 2 + TIMEOUT_MARGIN_US
            && length < self.sent_length
        {
            self.sent_length = length;
            self.window_bytes = MIN_WINDOW_BYTES;
            self.round_trip_us = (self.round_trip_us * 2).min(MAX_ROUND_TRIP_US);
            self.timed_length = None;
        }
        self.acknowledged_length = length;
        self.sent_length = self.sent_length.max(length);
    }

    #[inline]
    fn has_queue(&self) -> bool {
        self.round_trip_us > self.min_round_trip_us + QUEUE_DELAY_THRESHOLD_US
    }

    #[inline]
    pub fn has_unsent_entries(&self, visible_length: u32) -> bool {
        self.sent_length < visible_length
    }

    /// Returns the index of the next entry to send, if that must first be read from the history file.
    #[inline]
    pub fn find_unloaded_index(&self, log: &Log, visible_length: u32) -> Option<u32> {
        (self.has_unsent_entries(visible_length) && !log.is_loaded(self.sent_length)).then_some(self.sent_length)
    }

    /// Chooses entries below `visible_length`. At most `redundancy_bytes` are sent when they include repeats.
    #[inline]
    pub fn select<'a>(
        &self,
        log: &'a Log,
        visible_length: u32,
        capacity_bytes: usize,
        redundancy_bytes: usize,
    ) -> Option<Selection<'a>> {
        let (acknowledged, sent) = (self.acknowledged_length, self.sent_length.min(visible_length));
        let select_from = |start: u32, max_bytes: usize| {
            let (end, stream) = log.get_span(start, visible_length, max_bytes.min(capacity_bytes));
            (end > start).then_some(Selection { start, end, stream, is_catch_up: end < visible_length })
        };
        let select_live_from =
            |start: u32, max_bytes: usize| select_from(start, max_bytes).filter(|span| !span.is_catch_up);
        if acknowledged >= visible_length {
            return None;
        }
        select_live_from(acknowledged, redundancy_bytes.min(self.repeat_credit_bytes)).or_else(|| {
            let is_window_open = sent < acknowledged + MIN_WINDOW_ENTRY_COUNT
                || log.get_span(acknowledged, sent, self.window_bytes).0 >= sent;
            let repeat_start = sent.saturating_sub(1).max(acknowledged);
            is_window_open
                .then(|| select_live_from(repeat_start, redundancy_bytes).or_else(|| select_from(sent, usize::MAX)))?
        })
    }

    /// Returns an empty span if a backlog is being held back. It tells the client how far the room is, so that the
    /// client sends inputs before it has caught up.
    #[inline]
    pub fn select_backlog_notice(&self, visible_length: u32) -> Option<Selection<'static>> {
        let start = self.acknowledged_length;
        let has_backlog = visible_length.saturating_sub(self.sent_length) >= MIN_NOTICED_BACKLOG_COUNT;
        has_backlog.then_some(Selection { start, end: start, stream: &[], is_catch_up: true })
    }

    #[inline]
    pub fn handle_sent(&mut self, now_us: u64, selection: &Selection, redundancy_bytes: usize) {
        if selection.start == self.acknowledged_length {
            self.repeat_credit_bytes = self.repeat_credit_bytes.saturating_sub(selection.stream.len());
        }
        let earned_bytes = redundancy_bytes / if self.has_queue() { QUEUED_CREDIT_DIVISOR } else { 1 };
        self.repeat_credit_bytes =
            (self.repeat_credit_bytes + earned_bytes).min(MAX_CREDIT_REPEAT_COUNT * redundancy_bytes);
        if self.sent_length == self.acknowledged_length {
            self.progress_us = now_us;
        }
        self.sent_length = self.sent_length.max(selection.end);
        if selection.end > self.highest_sent_length {
            self.highest_sent_length = selection.end;
            self.timed_length.get_or_insert((selection.end, now_us));
        }
    }
}

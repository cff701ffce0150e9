//! The client's copy of the room's log.
//!
//! Entries are decoded twice: on receipt, to check and acknowledge them, and when the game is ready for them. In
//! between they stay delta-coded, so a backlog of minutes takes a few bytes per frame.

use std::net::SocketAddr;

use framelog_protocol::{
    DecodeError, Entry, EntrySpan, GapRanges, GapReport, History, INITIAL_CHAIN_HASH, Phase, Reader, Receipt,
    RoomSettings, SeatSet, Writer, count_predictable_frames, extend_chain_hash, split_entries,
};

use crate::held_spans::HeldSpans;
use crate::{Command, FrameInputs, Observer};

/// The capacity that the stream keeps once a backlog is consumed.
const RETAINED_STREAM_BYTES: usize = 2048;

/// Valid entries that the game has not been given yet.
#[derive(Debug, Default)]
pub(crate) struct FrameQueue {
    /// The state after the entries consumed so far. `None` before entry 0.
    history: Option<History>,
    stream: Vec<u8>,
    offset: usize,
    /// The command entries of the frame that was consumed last.
    command_stream: Vec<u8>,
    /// Consumed entries stay in `stream`, so that a position stays valid.
    is_seekable: bool,
}

/// A position in a seekable [`FrameQueue`].
#[derive(Clone, Debug)]
pub(crate) struct QueuePosition {
    history: Option<History>,
    offset: usize,
}

impl FrameQueue {
    /// `stream` must hold the valid entries that follow `history`.
    pub fn new(history: Option<History>, stream: Vec<u8>) -> Self {
        Self { history, stream, offset: 0, ..Self::default() }
    }

    /// `stream` must hold valid entries from entry 0 on.
    pub fn new_seekable(stream: Vec<u8>) -> Self {
        Self { stream, is_seekable: true, ..Self::default() }
    }

    /// `stream` must hold the valid entries that follow the queued ones.
    pub fn append_stream(&mut self, stream: &[u8]) {
        self.stream.extend_from_slice(stream);
    }

    pub fn get_position(&self) -> QueuePosition {
        debug_assert!(self.is_seekable, "a compaction would invalidate offset {}", self.offset);
        QueuePosition { history: self.history.clone(), offset: self.offset }
    }

    pub fn set_position(&mut self, position: &QueuePosition) {
        (self.history, self.offset) = (position.history.clone(), position.offset);
    }

    pub fn get_history(&self) -> Option<&History> {
        self.history.as_ref()
    }

    /// Returns how many of the next `max_count` frames change nothing but the inputs of `local_seats`.
    pub fn count_predictable_frames(&self, local_seats: SeatSet, max_count: u32) -> u32 {
        count_predictable_frames(&self.stream[self.offset..], local_seats, max_count)
    }

    /// Consumes the entries up to and including the next frame.
    #[inline]
    pub fn pop_frame(&mut self) -> Option<FrameInputs<'_>> {
        let mut is_frame = false;
        self.command_stream.clear();
        while !is_frame && self.offset < self.stream.len() {
            let mut reader = Reader::new(&self.stream[self.offset..]);
            let payload = reader.read_prefixed().expect("only whole entries are queued");
            if Command::from_entry(payload).is_some() {
                // A command stays queued until its frame arrives, so that no checkpoint falls between the two.
                if !split_entries(reader.get_remaining()).flatten().any(Entry::is_frame) {
                    break;
                }
                self.command_stream.write_prefixed(payload);
            }
            is_frame = apply_entry(&mut self.history, payload).expect("entries are validated before they are queued");
            self.offset = self.stream.len() - reader.get_remaining().len();
        }
        // Compacting at the midpoint moves each byte at most once on average.
        if self.offset >= self.stream.len() / 2 && !self.is_seekable {
            self.stream.drain(..self.offset);
            self.stream.shrink_to(RETAINED_STREAM_BYTES.max(2 * self.stream.len()));
            self.offset = 0;
        }
        let history = self.history.as_ref().filter(|_| is_frame)?;
        Some(FrameInputs::from_history(history).with_command_stream(&self.command_stream))
    }
}

/// Applies one entry and returns whether it is a frame.
#[inline]
fn apply_entry(history: &mut Option<History>, payload: &[u8]) -> Result<bool, DecodeError> {
    match history {
        Some(history) => Ok(matches!(history.apply(payload)?, Entry::Frame(_))),
        None => {
            *history = Some(History::from_first_entry(payload)?);
            Ok(false)
        }
    }
}

/// The committed entries received so far.
#[derive(Debug)]
pub(crate) struct ReceivedLog {
    history: Option<History>,
    /// The number of entries that the server had beyond the ones received, when it sent its latest span.
    backlog_count: u32,
    /// The session has waited for a snapshot, and no span has arrived since.
    is_backlog_unknown: bool,
    held_spans: HeldSpans,
    pub queue: FrameQueue,
    /// The newest receipt. That of a checkpoint may be ahead of `history`.
    pub receipt: Option<Receipt>,
}

impl ReceivedLog {
    pub fn new(history: Option<History>) -> Self {
        Self {
            queue: FrameQueue::new(history.clone(), Vec::new()),
            history,
            backlog_count: 0,
            is_backlog_unknown: false,
            held_spans: HeldSpans::default(),
            receipt: None,
        }
    }

    pub fn get_history(&self) -> Option<&History> {
        self.history.as_ref()
    }

    pub fn get_length(&self) -> u32 {
        self.history.as_ref().map_or(0, History::get_length)
    }

    pub fn prefetch(&self) {
        for history in [&self.history, &self.queue.history].into_iter().flatten() {
            framelog_protocol::prefetch(history.get_latest_inputs());
        }
        framelog_protocol::prefetch_prefix(self.queue.stream.as_slice(), 128);
    }

    pub fn get_hash(&self) -> u64 {
        self.history.as_ref().map_or(INITIAL_CHAIN_HASH, History::get_hash)
    }

    pub fn get_frame_count(&self) -> u32 {
        self.history.as_ref().map_or(0, History::get_frame_count)
    }

    pub fn get_phase(&self) -> Phase {
        self.history.as_ref().map_or(Phase::Waiting, History::get_phase)
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.get_phase(), Phase::Ended(_))
    }

    pub fn is_paused(&self) -> bool {
        self.history.as_ref().is_some_and(History::is_paused)
    }

    pub fn has_all_frames(&self) -> bool {
        self.history.as_ref().is_some_and(History::has_all_frames)
    }

    pub fn mark_backlog_unknown(&mut self) {
        self.is_backlog_unknown = true;
    }

    pub fn is_backlog_unknown(&self) -> bool {
        self.is_backlog_unknown
    }

    pub fn get_backlog_count(&self) -> u32 {
        self.backlog_count
    }

    /// Returns the length of the log at the server that sent the latest span.
    pub fn get_available_length(&self) -> u32 {
        self.get_length().saturating_add(self.backlog_count)
    }

    /// Returns the entries that were sent and have not arrived, if there are any. The link fills in the echoed sequence.
    pub fn build_gap_report<'a>(&self, ranges: &'a mut GapRanges) -> Option<GapReport<'a>> {
        let length = self.get_length();
        let reached_count = self.held_spans.get_reached_length().checked_sub(length).filter(|count| *count > 0)?;
        *ranges = GapReport::encode_ranges(length, self.held_spans.iter_gaps(length));
        Some(GapReport { echoed_sequence: 0, reached_count, ranges })
    }

    /// Appends an entry of a local room.
    pub fn append_entry(&mut self, payload: &[u8]) -> Result<(), DecodeError> {
        apply_entry(&mut self.history, payload).map(|_| self.queue.stream.write_prefixed(payload))
    }

    /// Takes in a span of a message in `epoch`, and any held spans that it connects. Returns whether the log grew.
    pub fn receive_span(
        &mut self,
        (source, epoch): (SocketAddr, u64),
        span: &EntrySpan<'_>,
        receipt_tag: Option<u32>,
        settings: &RoomSettings,
        observer: &mut impl Observer,
    ) -> bool {
        let old_length = self.get_length();
        self.held_spans.set_epoch(epoch);
        let entry_count = split_entries(span.stream).take_while(Result::is_ok).count() as u32;
        let end_index = span.first_index.saturating_add(entry_count);
        if span.first_index <= old_length {
            self.append_span((source, epoch), span, receipt_tag, settings, observer);
            while let Some(held) = self.held_spans.pop_connected_span(self.get_length()) {
                self.append_span((held.source, epoch), &held.as_span(), held.receipt_tag, settings, observer);
            }
        } else {
            observer.on_gap_detected(source, end_index);
            self.held_spans.insert_span(source, span, receipt_tag, end_index);
        }
        let available_length = end_index.saturating_add(span.backlog_count);
        self.is_backlog_unknown = false;
        self.backlog_count = available_length.saturating_sub(self.get_length());
        self.get_length() > old_length
    }

    /// Appends the new entries of `span`, which starts within the log, if they continue its hash chain.
    fn append_span(
        &mut self,
        (source, epoch): (SocketAddr, u64),
        span: &EntrySpan<'_>,
        receipt_tag: Option<u32>,
        settings: &RoomSettings,
        observer: &mut impl Observer,
    ) {
        let length = self.get_length();
        let (mut end_index, mut hash) = (span.first_index, self.get_hash());
        for payload in split_entries(span.stream) {
            let Ok(payload) = payload else { return };
            observer.on_entry_received(source, end_index, payload);
            if end_index >= length {
                hash = extend_chain_hash(hash, payload);
            }
            end_index = end_index.saturating_add(1);
        }
        if end_index > length && hash as u32 == span.end_hash {
            if self.receipt.is_none_or(|receipt| receipt.length < end_index) {
                self.receipt = receipt_tag.map(|tag| Receipt { length: end_index, hash, tag, epoch });
            }
            for payload in split_entries(span.stream).flatten().skip((length - span.first_index) as usize) {
                let Ok(is_frame) = apply_entry(&mut self.history, payload) else { break };
                // Buffers are sized by the token's settings, so a log with other settings is not this room's.
                let Some(history) = self.history.as_ref().filter(|history| history.get_settings() == settings) else {
                    self.history = None;
                    break;
                };
                self.queue.stream.write_prefixed(payload);
                if is_frame {
                    observer.on_frame_received(
                        source,
                        history.get_frame_count() - 1,
                        FrameInputs::from_history(history),
                    );
                }
            }
        }
    }
}

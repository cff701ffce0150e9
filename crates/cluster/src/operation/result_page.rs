//! A page of the result feed: the nodes' result logs, merged by expiry. The copies of a result expire at about the same
//! time, so they mostly fall into one page, which returns one of them. No guarantee depends on that order.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::RoomId;

use super::scan::{KeyedEntries, PageBuilder};
use crate::feed_cursor::{LogPosition, RunId};
use crate::message::{Batch, Request};
use crate::result_log::{ReadPositions, ResultEntry};
use crate::{ApiResponse, FeedCursor, ResultPage, RoomInfo};

/// A cursor keeps as many past runs as there are running nodes, and at least this many. Without a run's position, the
/// results that originate there are returned again when they are copied or their holder restarts.
const MIN_PAST_RUN_COUNT: usize = 64;

struct SourceState {
    /// The last entry that the page has consumed.
    consumed_sequence: u64,
    /// The last entry that was received, followed by the cursor's positions for the origins that the node has sent.
    read_positions: ReadPositions,
}

pub(crate) struct ResultPageBuilder {
    cursor: Option<FeedCursor>,
    /// The content of `cursor`.
    cursor_sequences: BTreeMap<RunId, u64>,
    limit: usize,
    sources: BTreeMap<RunId, SourceState>,
    rooms: Vec<RoomInfo>,
    room_ids: BTreeSet<RoomId>,
    has_gap: bool,
}

impl ResultPageBuilder {
    pub fn new(cursor: Option<FeedCursor>, limit: usize) -> Self {
        let positions = cursor.iter().flat_map(|cursor| &cursor.0);
        Self {
            cursor_sequences: positions.map(|position| (position.run_id, position.sequence)).collect(),
            cursor,
            limit,
            sources: BTreeMap::new(),
            rooms: Vec::new(),
            room_ids: BTreeSet::new(),
            has_gap: false,
        }
    }
}

impl PageBuilder for ResultPageBuilder {
    type Entry = ResultEntry;

    fn build_request(&mut self, run_id: RunId) -> Request {
        let source = self.sources.entry(run_id).or_insert_with(|| {
            let sequence = self.cursor_sequences.get(&run_id).copied().unwrap_or(0);
            let read_positions = ReadPositions::from_iter([LogPosition { run_id, sequence }]);
            SourceState { consumed_sequence: sequence, read_positions }
        });
        Request::ReadResults(Box::new(source.read_positions.clone()))
    }

    fn accept_batch(&mut self, run_id: RunId, sent_us: u64, batch: Batch) -> Option<KeyedEntries<Self::Entry>> {
        let Batch::Results(mut batch) = batch else { return None };
        let SourceState { consumed_sequence, read_positions } = self.sources.get_mut(&run_id)?;
        self.has_gap |= batch.has_gap && self.cursor.is_some();
        if *consumed_sequence == read_positions[0].sequence {
            *consumed_sequence = batch.previous_sequence;
        }
        for entry in &mut batch.entries {
            read_positions[0].sequence = entry.sequence;
            if let Some(origin) = entry.origin
                && let Some(&sequence) = self.cursor_sequences.get(&origin.run_id)
                && origin.sequence <= sequence
            {
                entry.room = None;
                if !read_positions.is_full() && read_positions.iter().all(|known| known.run_id != origin.run_id) {
                    read_positions.push(LogPosition { sequence, ..origin });
                }
            }
        }
        let add_key = |entry: ResultEntry| (entry.lifetime_ms.saturating_add(sent_us / 1000), entry);
        Some((batch.entries.into_iter().map(add_key).collect(), batch.has_more))
    }

    fn push_entry(&mut self, run_id: RunId, entry: Self::Entry) -> bool {
        if let Some(room) = entry.room.filter(|room| !self.room_ids.contains(&room.room_id)) {
            if self.rooms.len() == self.limit {
                return false;
            }
            self.room_ids.insert(room.room_id);
            self.rooms.push(*room);
        }
        self.sources.entry(run_id).and_modify(|source| source.consumed_sequence = entry.sequence);
        true
    }

    fn build_response(&mut self, has_more: bool, is_exhaustive: bool) -> ApiResponse {
        let positions =
            self.sources.iter().map(|(&run_id, source)| LogPosition { run_id, sequence: source.consumed_sequence });
        let past_positions = (self.cursor.take().into_iter().flat_map(|cursor| cursor.0))
            .filter(|position| !self.sources.contains_key(&position.run_id))
            .take(self.sources.len().max(MIN_PAST_RUN_COUNT));
        ApiResponse::Results(ResultPage {
            rooms: std::mem::take(&mut self.rooms),
            cursor: FeedCursor(positions.chain(past_positions).collect()),
            has_more,
            is_complete: is_exhaustive && !has_more,
            has_gap: self.has_gap,
        })
    }
}

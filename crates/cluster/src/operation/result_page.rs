//! A page of the result feed: the nodes' result logs, merged by expiry. The copies of a result expire at about the same
//! time, so they mostly fall into one page, which returns one of them. No guarantee depends on that order.

use std::collections::{BTreeMap, BTreeSet};

use framelog_protocol::RoomId;

use super::scan::{KeyedEntries, PageBuilder};
use crate::feed_cursor::{CursorFields, PageEvidence, ReadRange, RetentionReport, RunId, UnreadAge};
use crate::message::{Batch, Request};
use crate::result_log::ResultEntry;
use crate::view::View;
use crate::{ApiResponse, FeedCursor, ResultPage, RoomInfo};

/// A cursor keeps as many past runs as there are running nodes, and at least this many. Without a run's position, the
/// results that originate there are returned again when they are copied or their holder restarts.
const MIN_PAST_RUN_COUNT: usize = 64;
/// The runs whose ranges one request carries.
const MAX_REQUESTED_RANGE_COUNT: usize = 16;

struct SourceState {
    /// The entries that the page has consumed.
    consumed: ReadRange,
    /// The entries that were received, followed by the cursor's ranges for the origins that the node has sent.
    request_ranges: Vec<(RunId, ReadRange)>,
    has_answered: bool,
    report: Option<RetentionReport>,
}

pub(crate) enum PageEntry {
    Result(ResultEntry),
    /// The entries that expired before the cursor got to them, and the range that it has after them.
    Expired {
        range: ReadRange,
        /// If some are originals, the least time since these expired.
        gap_age_ms: Option<u64>,
    },
}

pub(crate) struct ResultPageBuilder {
    cursor: Option<FeedCursor>,
    /// The content of `cursor`.
    cursor_ranges: BTreeMap<RunId, ReadRange>,
    limit: usize,
    sources: BTreeMap<RunId, SourceState>,
    rooms: Vec<RoomInfo>,
    room_ids: BTreeSet<RoomId>,
    has_passed_expired_entries: bool,
    min_gap_age_ms: Option<u64>,
    /// The cursor is from `c8de75d`, so it has no age, and all runs that could report a gap may have ended since.
    has_undetectable_gap: bool,
}

impl ResultPageBuilder {
    pub fn new(cursor: Option<FeedCursor>, limit: usize, view: &View) -> Self {
        let cursor_ranges = BTreeMap::from_iter(cursor.iter().flat_map(|cursor| cursor.0.positions.iter_ranges()));
        // A result is an original in the logs of at least two failure domains.
        let new_runs = view.iter_alive().filter(|member| !cursor_ranges.contains_key(&member.id.into()));
        let alive_run_ids = BTreeSet::from_iter(view.iter_alive().map(|member| RunId::from(member.id)));
        let has_undetectable_gap = cursor.as_ref().is_some_and(|cursor| cursor.0.unread_age.is_none())
            && cursor_ranges.keys().any(|run_id| !alive_run_ids.contains(run_id))
            && !view.is_one_failure_domain(&Vec::from_iter(new_runs));
        Self {
            cursor_ranges,
            has_undetectable_gap,
            cursor,
            limit,
            sources: BTreeMap::new(),
            rooms: Vec::new(),
            room_ids: BTreeSet::new(),
            has_passed_expired_entries: false,
            min_gap_age_ms: None,
        }
    }
}

impl PageBuilder for ResultPageBuilder {
    type Entry = PageEntry;

    fn build_request(&mut self, run_id: RunId) -> Request {
        let source = self.sources.entry(run_id).or_insert_with(|| {
            let consumed = self.cursor_ranges.get(&run_id).copied().unwrap_or_default();
            SourceState { consumed, request_ranges: vec![(run_id, consumed)], has_answered: false, report: None }
        });
        Request::ReadResults(Box::new(source.request_ranges.iter().copied().collect()))
    }

    fn accept_batch(&mut self, run_id: RunId, sent_us: u64, batch: Batch) -> Option<KeyedEntries<Self::Entry>> {
        let Batch::Results(batch) = batch else { return None };
        let SourceState { request_ranges, has_answered, report, .. } = self.sources.get_mut(&run_id)?;
        (*has_answered, *report) = (true, batch.report);
        let (mut entries, received) = (Vec::new(), &mut request_ranges[0].1);
        if received.sequence != batch.previous_sequence {
            received.sequence = batch.previous_sequence;
            if batch.has_gap {
                received.missed_sequence = batch.previous_sequence;
            }
            let gap_age_ms = batch.has_gap.then_some(batch.gap_age_ms);
            entries.push((0, PageEntry::Expired { range: *received, gap_age_ms }));
        }
        for mut entry in batch.entries {
            request_ranges[0].1.sequence = entry.sequence;
            if let Some(origin) = entry.origin
                && let Some(&range) = self.cursor_ranges.get(&origin.run_id)
                && range.contains_origin(origin.sequence)
            {
                entry.room = None;
                if request_ranges.len() < MAX_REQUESTED_RANGE_COUNT
                    && request_ranges.iter().all(|known| known.0 != origin.run_id)
                {
                    request_ranges.push((origin.run_id, range));
                }
            }
            entries.push((entry.lifetime_ms.saturating_add(sent_us / 1000), PageEntry::Result(entry)));
        }
        Some((entries, batch.has_more))
    }

    fn push_entry(&mut self, run_id: RunId, entry: Self::Entry) -> bool {
        let entry = match entry {
            PageEntry::Result(entry) => entry,
            PageEntry::Expired { range, gap_age_ms } => {
                self.has_passed_expired_entries = true;
                self.min_gap_age_ms = self.min_gap_age_ms.into_iter().chain(gap_age_ms).min();
                self.sources.entry(run_id).and_modify(|source| source.consumed = range);
                return true;
            }
        };
        if let Some(room) = entry.room.filter(|room| !self.room_ids.contains(&room.room_id)) {
            if self.rooms.len() == self.limit {
                return false;
            }
            self.room_ids.insert(room.room_id);
            self.rooms.push(*room);
        }
        self.sources.entry(run_id).and_modify(|source| source.consumed.sequence = entry.sequence);
        true
    }

    fn build_response(&mut self, has_more: bool, is_exhaustive: bool) -> ApiResponse {
        let evidence = PageEvidence {
            reports: self.sources.iter().filter_map(|(run_id, source)| Some((*run_id, source.report?))).collect(),
            has_silent_nodes: self.sources.values().any(|source| !source.has_answered),
            has_more,
            is_first_page: self.cursor.is_none(),
            has_passed_expired_entries: self.has_passed_expired_entries,
        };
        let previous_age = self.cursor.as_mut().and_then(|cursor| cursor.0.unread_age.take());
        let (unread_age, may_have_gap) = evidence.update_unread_age(previous_age);
        let reader_age_ms = unread_age.as_ref().map_or(u64::MAX, UnreadAge::get_max_reader_age_ms);
        let has_missed_originals = self.min_gap_age_ms.is_some_and(|gap_age_ms| gap_age_ms <= reader_age_ms);
        // If no node has answered the first page, its cursor has no age, and must not look like one of `c8de75d`.
        let is_unread = self.cursor_ranges.is_empty() && self.sources.values().all(|source| !source.has_answered);
        let ranges = self.sources.iter().filter(|_| !is_unread).map(|(run_id, source)| (*run_id, source.consumed));
        let past_ranges = (self.cursor.iter().flat_map(|cursor| cursor.0.positions.iter_ranges()))
            .filter(|(run_id, _)| !self.sources.contains_key(run_id))
            .take(self.sources.len().max(MIN_PAST_RUN_COUNT));
        ApiResponse::Results(ResultPage {
            rooms: std::mem::take(&mut self.rooms),
            cursor: FeedCursor(Box::new(CursorFields { positions: ranges.chain(past_ranges).collect(), unread_age })),
            has_more,
            is_complete: is_exhaustive && !has_more,
            has_gap: may_have_gap || self.has_undetectable_gap || has_missed_originals && self.cursor.is_some(),
        })
    }
}

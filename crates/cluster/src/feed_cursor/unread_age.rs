//! Finds the gaps that no result log remembers, because the runs that had the result have ended.
//!
//! A cursor carries an upper bound on the age of the results that it has not returned. Below the retention, none of them
//! has expired. Otherwise only the logs can rule out a gap, and only if no node has come or gone since the previous page.

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use super::RunId;

/// The nodes answer a page at different times, up to its timeout.
const PAGE_DURATION_MS: u64 = 3000;
/// The clock readings in a cursor. They are spread over the runs, so that one of these probably outlasts a deploy step.
const CLOCK_READING_COUNT: usize = 4;

/// What a node adds to each batch of results.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RetentionReport {
    /// The run's monotonic clock.
    pub clock_ms: i64,
    pub retention_ms: u64,
    /// That of the oldest local result, or 0.
    pub max_age_ms: u64,
    /// The time since the run began, or since it last saw a node join, leave or restart.
    pub stable_duration_ms: u64,
    /// The node lists a majority as running, and no failure that could take every copy of a result.
    pub has_quorum: bool,
    /// See [`framelog_archive::Archive::read_feed_clock_ms`].
    pub feed_clock_ms: Option<i64>,
    /// See [`framelog_archive::Archive::get_min_expired_age_ms`].
    pub min_expired_age_ms: u64,
}

/// The part of a cursor that dates its page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnreadAge {
    /// No result that the cursor had not returned was older at that page.
    age_ms: u64,
    /// The shortest retention of the nodes at that page.
    retention_ms: u64,
    clock_readings: ArrayVec<(RunId, i64), CLOCK_READING_COUNT>,
    /// Servers have been unreachable since the latest gap. Their results go on expiring, so their return is another.
    is_gap_open: bool,
    /// The lowest of the nodes' readings.
    feed_clock_ms: Option<i64>,
    /// The time from the reader's first page to that page, if it is known.
    reader_age_ms: Option<u64>,
}

/// What one page has learned from the nodes.
pub(crate) struct PageEvidence {
    /// The latest report of each node that has sent one.
    pub reports: Vec<(RunId, RetentionReport)>,
    pub has_silent_nodes: bool,
    pub has_more: bool,
    pub is_first_page: bool,
    /// The cursor has passed an entry that expired before it got there. It may have returned another copy.
    pub has_passed_expired_entries: bool,
}

impl UnreadAge {
    /// A result that expired longer ago than this was never due to the reader, whichever node reports it first.
    pub fn get_max_reader_age_ms(&self) -> u64 {
        self.reader_age_ms.map_or(u64::MAX, |age_ms| age_ms.saturating_add(PAGE_DURATION_MS))
    }

    /// Returns `None` if no run of `clock_readings` has answered. A clock that was frozen shows less than the others.
    fn measure_run_time_ms(&self, reports: &[(RunId, RetentionReport)]) -> Option<u64> {
        let measure_run = |(run_id, earlier_ms): &(RunId, i64)| {
            Some(reports.iter().find(|report| report.0 == *run_id)?.1.clock_ms.abs_diff(*earlier_ms))
        };
        self.clock_readings.iter().filter_map(measure_run).max()
    }

    /// The feed clock is behind the cursor if a crash has lost its latest reading, or if the nodes that answer were
    /// frozen. Their retention has then lost as much, so the difference is only an uncertainty.
    fn measure_feed_time_ms(&self, reports: &[(RunId, RetentionReport)]) -> u64 {
        let feed_clock_ms = reports.iter().filter_map(|(_, report)| report.feed_clock_ms).max();
        feed_clock_ms.zip(self.feed_clock_ms).map_or(u64::MAX, |(later_ms, earlier_ms)| later_ms.abs_diff(earlier_ms))
    }
}

impl PageEvidence {
    /// Returns the age for the next cursor, and whether a result may have expired unread since the page of `previous`.
    pub fn update_unread_age(&self, previous: Option<UnreadAge>) -> (Option<UnreadAge>, bool) {
        let reports = || self.reports.iter().map(|(_, report)| report);
        let Some(retention_ms) = reports().map(|report| report.retention_ms).min() else {
            return (previous.map(|previous| UnreadAge { reader_age_ms: None, ..previous }), false);
        };
        let reaches_all_results = !self.has_silent_nodes && reports().all(|report| report.has_quorum);
        let max_age_ms = reports().map(|report| report.max_age_ms).max().unwrap_or(0);
        let (mut age_ms, mut has_gap) = (if self.has_more { max_age_ms } else { 0 }, false);
        let (mut is_gap_open, mut reader_age_ms) = (false, self.is_first_page.then_some(0));
        if let Some(previous) = previous {
            let run_time_ms = previous.measure_run_time_ms(&self.reports);
            let elapsed_ms = run_time_ms.unwrap_or_else(|| previous.measure_feed_time_ms(&self.reports));
            reader_age_ms =
                previous.reader_age_ms.zip(run_time_ms).map(|(age_ms, time_ms)| age_ms.saturating_add(time_ms));
            let carried_age_ms = previous.age_ms.saturating_add(elapsed_ms);
            let expired_ages_ms = reports().map(|report| report.min_expired_age_ms);
            let min_expired_age_ms = expired_ages_ms.fold(retention_ms.min(previous.retention_ms), u64::min);
            let may_have_expired = carried_age_ms.saturating_add(PAGE_DURATION_MS) >= min_expired_age_ms;
            let has_changed = reports().any(|report| report.stable_duration_ms <= elapsed_ms);
            has_gap = may_have_expired && (self.has_passed_expired_entries || has_changed || !reaches_all_results);
            has_gap |= previous.is_gap_open && reaches_all_results;
            is_gap_open = (has_gap || previous.is_gap_open) && !reaches_all_results;
            if !has_gap && !reaches_all_results && run_time_ms.is_none() {
                // An absent node may have a later feed clock, so the next page measures from the same readings.
                let retention_ms = retention_ms.min(previous.retention_ms);
                return (Some(UnreadAge { retention_ms, reader_age_ms: None, ..previous }), false);
            }
            if !has_gap {
                // `max_age_ms` omits the expired entries, which a page with `has_more` may not have reached.
                let covers_all_unread = reaches_all_results && !(may_have_expired && self.has_more);
                age_ms = if covers_all_unread { age_ms.min(carried_age_ms) } else { carried_age_ms };
            }
        }
        let reading_reports = self.reports.iter().step_by(self.reports.len().div_ceil(CLOCK_READING_COUNT));
        let clock_readings = reading_reports.map(|(run_id, report)| (*run_id, report.clock_ms)).collect();
        let feed_clock_ms = reports().filter_map(|report| report.feed_clock_ms).min();
        (Some(UnreadAge { age_ms, retention_ms, clock_readings, is_gap_open, feed_clock_ms, reader_age_ms }), has_gap)
    }
}

//! Which server delivered a room's frames when. Steady delivery takes one record, however long it lasts.

use std::net::SocketAddr;

use crate::summary::{Receipt, SourceRun};

/// A run ends when the ages of its frames differ by more than this. It bounds the error of the minority check.
const MAX_AGE_SPREAD_US: u64 = 100_000;

#[derive(Default)]
pub(super) struct SourceTracker {
    /// The newest run of each source.
    open_runs: Vec<SourceRun>,
    closed_runs: Vec<SourceRun>,
}

impl SourceTracker {
    #[inline]
    pub fn prefetch(&self) {
        framelog_protocol::prefetch(self.open_runs.as_slice());
    }

    /// Returns whether `source` has not delivered `frame` or a later one before.
    #[inline]
    pub fn is_new(&self, source: SocketAddr, frame: u32) -> bool {
        !self.open_runs.iter().any(|run| run.last.frame >= frame && run.source == source)
    }

    /// Records a receipt for which `is_new` holds. A gap over `max_gap_us` starts a new run.
    pub fn record_receipt(&mut self, source: SocketAddr, receipt: Receipt, max_gap_us: u64) {
        let age_us = receipt.sent_us.map_or(0, |sent_us| receipt.received_us.saturating_sub(sent_us));
        let new_run =
            SourceRun { source, first: receipt, last: receipt, min_age_us: age_us, max_age_us: age_us, max_gap_us: 0 };
        let Some(run) = self.open_runs.iter_mut().find(|run| run.source == source) else {
            return self.open_runs.push(new_run);
        };
        let (min_age_us, max_age_us) = (run.min_age_us.min(age_us), run.max_age_us.max(age_us));
        let gap_us = receipt.received_us.saturating_sub(run.last.received_us);
        if gap_us > max_gap_us
            || receipt.sent_us.is_some() != run.last.sent_us.is_some()
            || max_age_us - min_age_us > MAX_AGE_SPREAD_US
        {
            self.closed_runs.push(std::mem::replace(run, new_run));
        } else {
            *run = SourceRun { last: receipt, min_age_us, max_age_us, max_gap_us: run.max_gap_us.max(gap_us), ..*run };
        }
    }

    /// Returns all runs in the order of their start.
    pub fn finish(mut self) -> Vec<SourceRun> {
        self.closed_runs.append(&mut self.open_runs);
        self.closed_runs.sort_by_key(|run| run.first.received_us);
        self.closed_runs
    }
}

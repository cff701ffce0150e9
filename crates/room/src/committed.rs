//! The state of the match after the entries that this replica knows to be committed.

use std::ops::Range;

use framelog_protocol::{Action, Annotation, DecodeError, Entry, History, HistoryCheckpoint, SlotKinds};
use framelog_replication::{EntryRun, Log, Replica};

use crate::ages::{Ages, Milestone};
use crate::frame_index::{FrameIndex, LateFrames};
use crate::sequencer::MIN_PAUSE_US;
use crate::snapshot_index::SnapshotIndex;

/// For this long a new or restored replica applies old entries rather than following the match.
const REPLAY_DURATION_US: u64 = 2_000_000;

/// What newly committed entries held besides frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LogChanges {
    /// The members or the phase may have changed, or the log is corrupt.
    pub has_new_status: bool,
    /// The entries included the log's newest recovery.
    pub has_recovered: bool,
    /// A seat was left, expired or kicked, or the match has ended.
    pub has_closure: bool,
    /// The entries included entry 0.
    pub has_creation: bool,
    /// A seat's absence began in one of the frames, or with its reopening.
    pub has_new_absence: bool,
    /// The entries showed for the first time that no frame follows.
    pub stop: Option<StopAge>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StopAge {
    Recent,
    /// The replica is applying old entries, so the match may have stopped long ago.
    Unknown,
}

/// The end of the match, as committed here.
#[derive(Clone, Copy, Debug)]
struct Ending {
    length: u32,
    committed_us: u64,
}

#[derive(Debug)]
#[repr(C)] // Keeps the seats of `history` last.
pub(crate) struct CommittedLog {
    /// When `history` last gained a frame, or before the first frame, any entry.
    frame_commit_us: u64,
    /// The length that includes the start entry.
    started_length: Option<u32>,
    /// Whether [`LogChanges::stop`] has been reported for `history`.
    has_reported_stop: bool,
    ending: Option<Box<Ending>>,
    created_us: u64,
    /// The latest interval between two commits of frames that was as long as a pause.
    commit_gap_us: Option<Box<Range<u64>>>,
    /// Why an entry of the log does not decode. Only a faulty peer or disk can put one there.
    corruption: Option<Box<DecodeError>>,
    frame_index: Box<FrameIndex>,
    pub ages: Box<Ages>,
    /// Present once a digest is committed.
    snapshot_index: Option<Box<SnapshotIndex>>,
    /// Present once entry 0 is committed.
    history: Option<History>,
}

#[cold]
fn decode_checkpoint(log: &Log) -> Result<HistoryCheckpoint, DecodeError> {
    let checkpoint = HistoryCheckpoint::decode(log.get_checkpoint_state().ok_or(DecodeError::Truncated)?)?;
    let (length, hash) = (checkpoint.history.get_length(), checkpoint.history.get_hash());
    let is_matching = length == log.get_tail_start() && log.get_hash(length) == Some(hash);
    is_matching.then_some(checkpoint).ok_or(DecodeError::Invalid("checkpoint: its state is of another log"))
}

impl CommittedLog {
    /// The size of the prefix of this type that the commit of a steady frame touches.
    pub const FRAME_STATE_BYTES: usize = std::mem::offset_of!(Self, history) + History::FRAME_STATE_BYTES;

    pub fn new(now_us: u64) -> Self {
        Self {
            history: None,
            frame_commit_us: now_us,
            started_length: None,
            has_reported_stop: false,
            ending: None,
            created_us: now_us,
            commit_gap_us: None,
            corruption: None,
            frame_index: Box::default(),
            ages: Box::default(),
            snapshot_index: None,
        }
    }

    #[inline]
    pub fn get_history(&self) -> Option<&History> {
        self.history.as_ref()
    }

    #[inline]
    pub fn get_length(&self) -> u32 {
        self.history.as_ref().map_or(0, History::get_length)
    }

    #[inline]
    pub fn get_frame_count(&self) -> u32 {
        self.history.as_ref().map_or(0, History::get_frame_count)
    }

    /// Returns how many entries clients may get. Those after the end concern only the replicas.
    #[inline]
    pub fn get_deliverable_length(&self) -> u32 {
        self.ending.as_ref().map_or(self.get_length(), |ending| ending.length)
    }

    /// Returns a length with at most `frame_count` frames and, if that is 0, no command.
    pub fn find_frame_length(&self, frame_count: u32) -> u32 {
        self.frame_index
            .find_length(frame_count)
            .unwrap_or(self.started_length.unwrap_or(self.get_length()) + frame_count)
    }

    /// Takes in a verified part of the log before its checkpoint. The parts come from the newest to the oldest.
    pub fn index_prefix_run(&mut self, run: &EntryRun) {
        if let Some(history) = &self.history {
            self.frame_index.prepend_entries(run.get_start(), run.get_stream(), history);
        }
    }

    pub fn get_late_frames(&self) -> &LateFrames {
        &self.frame_index.late_frames
    }

    pub fn get_snapshot_index(&self) -> Option<&SnapshotIndex> {
        self.snapshot_index.as_deref()
    }

    /// Returns when the newest frame was committed here, or before the first frame, the newest entry.
    #[inline]
    pub fn get_frame_commit_us(&self) -> u64 {
        self.frame_commit_us
    }

    /// Returns the latest interval in which the room, or only this replica, committed no frame for as long as a pause.
    pub fn get_commit_gap_us(&self) -> Option<Range<u64>> {
        self.commit_gap_us.as_deref().cloned()
    }

    pub fn get_ended_us(&self) -> Option<u64> {
        self.ending.as_ref().map(|ending| ending.committed_us)
    }

    pub fn has_ended(&self) -> bool {
        self.ending.is_some()
    }

    pub fn get_corruption(&self) -> Option<DecodeError> {
        self.corruption.as_deref().copied()
    }

    pub fn discount_stall(&mut self, now_us: u64, stall_us: u64) {
        self.created_us = now_us.min(self.created_us + stall_us);
        self.ages.discount_stall(now_us, stall_us);
        self.ending.iter_mut().for_each(|ending| ending.committed_us = now_us.min(ending.committed_us + stall_us));
    }

    /// Applies the entries that `replica` has committed since the previous call.
    #[inline]
    pub fn update(&mut self, now_us: u64, replica: &Replica) -> LogChanges {
        let mut changes = LogChanges::default();
        let (old_length, length) = (self.get_length(), replica.get_commit_length());
        debug_assert!(old_length <= length, "commit_length has decreased from {old_length} to {length}");
        if old_length < length && self.corruption.is_none() {
            if let Err(error) = self.apply_log(now_us, replica.get_log(), length, &mut changes) {
                (self.corruption, changes.has_new_status) = (Some(Box::new(error)), true);
            }
            changes.has_recovered = changes.has_new_status
                && replica.get_last_recovery().is_some_and(|entry| (old_length + 1..=length).contains(&entry.length));
        }
        changes
    }

    /// Starts the ages of the milestones that `changes` has reached.
    pub fn start_ages(&mut self, now_us: u64, changes: LogChanges, replica: &Replica) {
        if self.ages.get_age_us(Milestone::Creation, now_us).is_none() {
            self.ages.start_age(Milestone::Creation, now_us, now_us.saturating_sub(self.created_us), replica);
        }
        if changes.stop.is_some() {
            self.ages.start_age(Milestone::LastFrame, now_us, now_us.saturating_sub(self.frame_commit_us), replica);
        }
    }

    /// Extends the history to the first `length` entries of `log`, from its checkpoint if that is ahead.
    #[inline]
    fn apply_log(&mut self, now_us: u64, log: &Log, length: u32, changes: &mut LogChanges) -> Result<(), DecodeError> {
        if self.get_length() < log.get_tail_start() {
            let HistoryCheckpoint { history, started_length } = decode_checkpoint(log)?;
            *self.frame_index = FrameIndex::from_checkpoint(&history);
            (self.history, self.started_length, changes.has_new_status) = (Some(history), started_length, true);
        }
        self.apply_entries(now_us, log.get_payloads(self.get_length(), length), changes)
    }

    /// Applies the committed `payloads` that follow the history, and adds what they held to `changes`.
    #[inline]
    pub fn apply_entries<'a>(
        &mut self,
        now_us: u64,
        mut payloads: impl Iterator<Item = &'a [u8]>,
        changes: &mut LogChanges,
    ) -> Result<(), DecodeError> {
        let history = match &mut self.history {
            Some(history) => history,
            absent => {
                (changes.has_new_status, changes.has_creation) = (true, true);
                absent.insert(History::from_first_entry_with_report(payloads.next().unwrap_or_default())?)
            }
        };
        let old_frame_count = history.get_frame_count();
        for payload in payloads {
            let entry = history.apply(payload)?;
            let is_command =
                matches!(entry, Entry::Action { action: Action::Command { .. }, .. } | Entry::BackendCommand { .. });
            match entry {
                Entry::Frame(_) => {
                    changes.has_new_absence |= history.get_slot_kinds() != SlotKinds::default()
                        && history.get_seats().iter().any(|state| state.absent_frame_count == 1);
                    continue;
                }
                Entry::Internal => match Annotation::decode(payload) {
                    Some(Annotation::FrameTiming(timing)) => {
                        self.frame_index.late_frames.append_timing(history.get_frame_count(), timing)
                    }
                    Some(Annotation::Silence { frame_count, .. }) => changes.has_new_absence |= frame_count == 1,
                    Some(Annotation::Report | Annotation::Supervision) => {}
                    None => changes.has_new_status = true,
                },
                Entry::Action { seats, action: Action::Digest(digest) } => {
                    self.snapshot_index.get_or_insert_default().insert_digest(history, seats, digest);
                }
                Entry::Left { .. } | Entry::Expired { .. } | Entry::Kicked { .. } => changes.has_closure = true,
                Entry::Reopened { .. } => changes.has_new_absence = true,
                Entry::Started => self.started_length = Some(history.get_length()),
                Entry::Ended(_) => {
                    (changes.has_new_status, changes.has_closure) = (true, true);
                    self.ending = Some(Box::new(Ending { length: history.get_length(), committed_us: now_us }));
                }
                _ => {}
            }
            self.frame_index.record_entry(history, is_command);
        }
        if history.has_all_frames() && !self.has_reported_stop {
            self.has_reported_stop = true;
            let is_replay = self.frame_commit_us < self.created_us + REPLAY_DURATION_US;
            changes.stop = Some(if is_replay { StopAge::Unknown } else { StopAge::Recent });
        }
        if history.get_frame_count() > old_frame_count || old_frame_count == 0 {
            let gap_us = std::mem::replace(&mut self.frame_commit_us, now_us)..now_us;
            let excess_us = now_us.saturating_sub(gap_us.start + MIN_PAUSE_US as u64);
            if excess_us > 0 && old_frame_count > 0 && excess_us > history.get_settings().get_round_us() {
                self.commit_gap_us = Some(Box::new(gap_us));
            }
        }
        Ok(())
    }

    /// Returns the state after the whole `log`, committed or not.
    pub fn decode_log(&self, log: &Log) -> Result<History, DecodeError> {
        let mut payloads = log.get_payloads(self.get_length(), log.get_length());
        let decode_first_entry = || History::from_first_entry_with_report(payloads.next().unwrap_or_default());
        let mut history = self.history.clone().map_or_else(decode_first_entry, Ok)?;
        for payload in payloads {
            history.apply(payload)?;
        }
        Ok(history)
    }

    /// Like [`Self::decode_log`], for a new leader. It would commit an invalid entry, so that counts as corruption.
    pub fn decode_tail(&mut self, log: &Log) -> Option<History> {
        self.decode_log(log).inspect_err(|error| self.corruption = Some(Box::new(*error))).ok()
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{End, EndReason, SlotKind};

    use super::*;
    use crate::test_support::*;

    #[test]
    fn stop_is_reported_once_and_entries_after_the_end_are_not_deliverable() {
        let end = End { reason: EndReason::Requested, last_agreed_frame: None, reporting_seats: Default::default() };
        for (now_us, expected) in [(SECOND_US, StopAge::Unknown), (10 * SECOND_US, StopAge::Recent)] {
            let mut committed = start_match();
            commit_frames(&mut committed, now_us, 10 * SECOND_US, SlotKind::Input);
            let entries = [Entry::Stopped(end.reason), Entry::Ended(end), Entry::Internal];
            assert_eq!(
                entries.map(|entry| commit_entry(&mut committed, now_us, entry).stop),
                [Some(expected), None, None]
            );
            assert_eq!(committed.get_deliverable_length(), committed.get_length() - 1);
        }
    }

    #[test]
    fn invalid_entry_in_a_leaders_tail_is_corruption() {
        let ((mut replica, mut host), mut committed) = (create_leader(), CommittedLog::new(0));
        assert!(committed.decode_tail(replica.get_log()).is_some());
        replica.propose(&[126], &mut host).unwrap();
        assert_eq!(committed.decode_tail(replica.get_log()), None);
        assert_eq!(committed.get_corruption(), Some(DecodeError::Invalid("entry tag")));
    }
}

//! The state of the match after the entries that this replica knows to be committed.

use framelog_protocol::{Action, DecodeError, Entry, History, HistoryCheckpoint, SlotKinds};
use framelog_replication::{EntryRun, Log, RecoveryRule, Replica};

use crate::ages::{Ages, Milestone};
use crate::closure_confirmation::{CLOSURE_CONFIRMATION, is_closure};
use crate::end_confirmation::has_confirmation;
use crate::frame_index::FrameIndex;
use crate::recovery::VoterLease;
use crate::release::ACKNOWLEDGEMENT_TIMEOUT_US;
use crate::snapshot_index::SnapshotIndex;
use crate::stable_history::StableHistory;
use crate::stable_prefix::{is_reported_event, is_stable_without_acknowledgement, skip_prefixes_without_witness};

/// For this long a new or restored replica applies old entries rather than following the match.
const REPLAY_DURATION_US: u64 = 2_000_000;

/// What newly committed entries held besides frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LogChanges {
    /// The members or the phase may have changed, or the log is corrupt.
    pub has_new_status: bool,
    /// The entries included the log's newest recovery.
    pub has_recovered: bool,
    /// The end has become stable.
    pub has_result: bool,
    /// A seat was left, expired or kicked, or that was confirmed.
    pub has_closure: bool,
    /// A seat's absence began in one of the frames.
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
    is_stable_without_acknowledgement: bool,
    has_unconfirmed_closure: bool,
    /// The length that includes the newest entry other than a frame, or 0 once [`Self::is_settled`].
    unsettled_length: u32,
    /// The length that includes the start entry.
    started_length: Option<u32>,
    /// Whether [`LogChanges::stop`] has been reported for `history`.
    has_reported_stop: bool,
    ending: Option<Box<Ending>>,
    /// The state before the end, from when the end is committed until it is stable.
    history_before_end: Option<Box<History>>,
    created_us: u64,
    pub voter_lease: VoterLease,
    /// When this replica learned that the end is committed, if that preceded its confirmation.
    end_withheld_us: Option<u64>,
    /// The length that includes the newest entry for which [`is_reported_event`] holds.
    event_length: u32,
    /// Present until that entry is stable.
    stable_history: Option<Box<StableHistory>>,
    /// The stable length and `unsettled_length` at the latest [`skip_prefixes_without_witness`].
    examined_lengths: (u32, u32),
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

/// Returns whether the stable prefix has the newest recovery from a restart, which resets the stable length.
fn is_restart_stable(replica: &Replica) -> bool {
    let restart = replica.get_recoveries().find(|recovery| recovery.rule != RecoveryRule::Majority);
    restart.is_none_or(|recovery| recovery.length <= replica.get_stable_length())
}

impl CommittedLog {
    /// The size of the prefix of this type that the commit of a steady frame touches.
    pub const FRAME_STATE_BYTES: usize = std::mem::offset_of!(Self, history) + History::FRAME_STATE_BYTES;

    pub fn new(now_us: u64) -> Self {
        Self {
            history: None,
            frame_commit_us: now_us,
            is_stable_without_acknowledgement: false,
            has_unconfirmed_closure: false,
            unsettled_length: 0,
            started_length: None,
            has_reported_stop: false,
            ending: None,
            history_before_end: None,
            created_us: now_us,
            voter_lease: VoterLease::default(),
            end_withheld_us: None,
            event_length: 0,
            stable_history: None,
            examined_lengths: (0, 0),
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

    /// Returns how many entries clients may get. Those after the end are replication's own, and stay here: an ended room
    /// recovers without witnesses, which may replace them.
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

    pub fn get_snapshot_index(&self) -> Option<&SnapshotIndex> {
        self.snapshot_index.as_deref()
    }

    /// Returns when the newest frame was committed here, or before the first frame, the newest entry.
    #[inline]
    pub fn get_frame_commit_us(&self) -> u64 {
        self.frame_commit_us
    }

    pub fn get_ended_us(&self) -> Option<u64> {
        self.ending.as_ref().map(|ending| ending.committed_us)
    }

    /// Returns the state that the room API may report: that of the committed entries, without an end that is not stable.
    pub fn get_reportable_history(&self) -> Option<&History> {
        self.history_before_end.as_deref().or(self.history.as_ref())
    }

    /// Returns whether the seats, phase, outcomes and desync of the history are those of the stable prefix, and that
    /// prefix is not one that a restart has shortened.
    pub fn are_events_stable(&self, replica: &Replica) -> bool {
        self.event_length <= replica.get_stable_length() && is_restart_stable(replica)
    }

    /// Returns the state without the unstable events, once a leader has waited long enough for them.
    pub fn get_overdue_history(&self, now_us: u64, replica: &Replica) -> Option<&History> {
        // A player may have received the end, and a follower of `c8de75d` reports it once all seats are closed.
        let stable_history = self.stable_history.as_ref().filter(|_| !self.has_ended());
        stable_history?.get_overdue_history(now_us, replica).filter(|_| is_restart_stable(replica))
    }

    /// Returns until when the result waits for the committed end to become stable, unless it does not wait.
    #[inline]
    pub fn get_result_deadline_us(&self) -> Option<u64> {
        self.history_before_end
            .as_ref()
            .and(self.ending.as_ref())
            .map(|ending| self.end_withheld_us.unwrap_or(ending.committed_us) + ACKNOWLEDGEMENT_TIMEOUT_US)
    }

    pub fn has_ended(&self) -> bool {
        self.ending.is_some()
    }

    /// Returns whether a committed closure lacks its confirmation. A confirmed end is one.
    #[inline]
    pub fn has_unconfirmed_closure(&self) -> bool {
        self.has_unconfirmed_closure && !self.has_ended()
    }

    /// Returns whether `replica` has committed the end, but not its confirmation, as of the latest [`Self::update`].
    #[inline]
    pub fn has_withheld_end(&self, replica: &Replica) -> bool {
        self.get_length() < replica.get_commit_length() && self.corruption.is_none()
    }

    /// Returns whether every committed entry other than a frame was applied and stable at the latest [`Self::update`].
    #[inline]
    pub fn is_settled(&self) -> bool {
        self.unsettled_length == 0
    }

    pub fn get_corruption(&self) -> Option<DecodeError> {
        self.corruption.as_deref().copied()
    }

    pub fn discount_stall(&mut self, now_us: u64, stall_us: u64) {
        self.created_us = now_us.min(self.created_us + stall_us);
        self.end_withheld_us = self.end_withheld_us.map(|withheld_us| now_us.min(withheld_us + stall_us));
        self.ages.discount_stall(now_us, stall_us);
        self.voter_lease.handle_stall(now_us, stall_us);
        self.ending.iter_mut().for_each(|ending| ending.committed_us = now_us.min(ending.committed_us + stall_us));
    }

    /// Applies the entries that `replica` has committed since the previous call.
    #[inline]
    pub fn update(&mut self, now_us: u64, replica: &mut Replica) -> LogChanges {
        let mut changes = LogChanges::default();
        let truncated_length = replica.take_truncated_length();
        if truncated_length.is_some() {
            self.end_withheld_us = None;
        }
        if truncated_length.is_some_and(|length| length < self.get_length()) {
            (self.history, self.started_length, self.ending, self.snapshot_index) = (None, None, None, None);
            (self.frame_index, self.stable_history, self.event_length, self.examined_lengths) =
                (Box::default(), None, 0, (0, 0));
            (self.history_before_end, self.has_reported_stop, changes.has_new_status) = (None, false, true);
        }
        let (old_length, length) = (self.get_length(), replica.get_commit_length());
        if old_length < length && self.corruption.is_none() {
            if let Err(error) = self.apply_log(now_us, replica.get_log(), length, &mut changes) {
                (self.corruption, changes.has_new_status) = (Some(Box::new(error)), true);
            }
            if changes.has_new_status || self.get_length() < length {
                self.unsettled_length = length;
                self.end_withheld_us = self.end_withheld_us.or(self.has_withheld_end(replica).then_some(now_us));
            }
            if self.is_stable_without_acknowledgement {
                replica.mark_stable(self.get_length());
            }
        }
        if !self.is_settled() {
            self.settle_entries(now_us, old_length, replica, &mut changes);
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

    /// Follows the entries other than frames until they are stable. `old_length` entries were applied before this update.
    #[cold]
    fn settle_entries(&mut self, now_us: u64, old_length: u32, replica: &mut Replica, changes: &mut LogChanges) {
        let lengths = (replica.get_stable_length(), self.unsettled_length);
        if let Some(history) = &self.history
            && std::mem::replace(&mut self.examined_lengths, lengths) != lengths
        {
            skip_prefixes_without_witness(replica, history);
        }
        let are_events_stable = self.are_events_stable(replica);
        self.stable_history.take_if(|history| are_events_stable || history.advance(now_us, replica).is_err());
        let new_lengths = old_length + 1..=replica.get_commit_length();
        changes.has_recovered = changes.has_new_status
            && replica.get_last_recovery().is_some_and(|recovery| new_lengths.contains(&recovery.length));
        // No further entry may come that would tell the followers of this commit.
        if changes.has_closure || self.ending.as_ref().is_some_and(|ending| ending.length > old_length) {
            replica.announce_lengths();
        }
        if self.ending.as_ref().is_some_and(|ending| ending.length <= replica.get_shared_stable_length()) {
            changes.has_result = self.history_before_end.take().is_some();
            changes.has_new_status |= changes.has_result;
        }
        if self.unsettled_length <= replica.get_stable_length().min(self.get_length())
            && self.history_before_end.is_none()
        {
            self.unsettled_length = 0;
        }
    }

    /// Extends the history to the first `length` entries of `log`, from its checkpoint if that is ahead.
    #[inline]
    fn apply_log(&mut self, now_us: u64, log: &Log, length: u32, changes: &mut LogChanges) -> Result<(), DecodeError> {
        if self.get_length() < log.get_tail_start() {
            let HistoryCheckpoint { history, started_length } = decode_checkpoint(log)?;
            self.is_stable_without_acknowledgement = is_stable_without_acknowledgement(&history);
            *self.frame_index = FrameIndex::from_checkpoint(&history);
            (self.history, self.started_length, changes.has_new_status) = (Some(history), started_length, true);
        }
        let start = self.get_length();
        let is_applicable = |payload: &&[u8]| !Entry::is_end(payload) || has_confirmation(log, start, length);
        self.apply_entries(now_us, log.get_payloads(start, length).take_while(is_applicable), changes)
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
                (changes.has_new_status, self.is_stable_without_acknowledgement) = (true, true);
                absent.insert(History::from_first_entry(payloads.next().unwrap_or_default())?)
            }
        };
        let old_frame_count = history.get_frame_count();
        for payload in payloads {
            if Entry::is_end(payload) {
                self.history_before_end = Some(Box::new(history.clone()));
            }
            if self.stable_history.is_none() {
                self.stable_history = StableHistory::before_event(now_us, history, payload);
            }
            let entry = history.apply(payload)?;
            if is_reported_event(&entry) {
                self.event_length = history.get_length();
            }
            let is_command =
                matches!(entry, Entry::Action { action: Action::Command { .. }, .. } | Entry::BackendCommand { .. });
            match entry {
                Entry::Frame(_) => {
                    changes.has_new_absence |= history.get_slot_kinds() != SlotKinds::default()
                        && history.get_seats().iter().any(|state| state.absent_frame_count == 1);
                    continue;
                }
                Entry::Internal if payload == CLOSURE_CONFIRMATION => {
                    (self.has_unconfirmed_closure, changes.has_closure) = (false, true);
                }
                Entry::Internal => changes.has_new_status = true,
                Entry::Action { seats, action: Action::Digest(digest) } => {
                    self.snapshot_index.get_or_insert_default().insert_digest(history, seats, digest);
                }
                _ if is_closure(&entry) => (self.has_unconfirmed_closure, changes.has_closure) = (true, true),
                Entry::Started => self.started_length = Some(history.get_length()),
                Entry::Ended(_) => {
                    changes.has_new_status = true;
                    self.ending = Some(Box::new(Ending { length: history.get_length(), committed_us: now_us }));
                }
                _ => {}
            }
            self.is_stable_without_acknowledgement = is_stable_without_acknowledgement(history);
            self.unsettled_length = history.get_length();
            self.frame_index.record_entry(history, is_command);
        }
        if history.has_all_frames() && !self.has_reported_stop {
            self.has_reported_stop = true;
            let is_replay = self.frame_commit_us < self.created_us + REPLAY_DURATION_US;
            changes.stop = Some(if is_replay { StopAge::Unknown } else { StopAge::Recent });
        }
        if history.get_frame_count() > old_frame_count || old_frame_count == 0 {
            self.frame_commit_us = now_us;
        }
        Ok(())
    }

    /// Returns the state after the whole `log`, committed or not.
    pub fn decode_log(&self, log: &Log) -> Result<History, DecodeError> {
        let mut payloads = log.get_payloads(self.get_length(), log.get_length());
        let decode_first_entry = || History::from_first_entry(payloads.next().unwrap_or_default());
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

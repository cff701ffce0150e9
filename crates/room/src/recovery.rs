//! The players' part in a recovery, in which a log may be an old copy.
//!
//! With two nodes, every seat that is not committed as left or expired must show that the candidate log contains its
//! history. With three, seats are asked for a limited time, and only a prefix that the log lacks stops the recovery.
//! A witness discards lower epochs from then on, so no delayed datagram can extend its history afterwards.

use framelog_protocol::{Feature, History, RECONNECT_WINDOW_MS, Refusal, SeatSet, SessionId, Upstream, Witness};
use framelog_replication::{HistoryCheck, Log, Replica, WitnessOutcome, WitnessReport};

use crate::Host;
use crate::committed::CommittedLog;
use crate::end_confirmation::has_committed_end;
use crate::message::Sender;
use crate::stable_prefix::{SessionReport, get_visible_length, is_report_optional, select_reports};

/// How long a recovery waits for silent sessions: a probe interval and four round trips of a slow link.
const HISTORY_CHECK_TIMEOUT_US: u64 = 750_000;
/// The same while no client has connected. The room may have moved away, in which case its members report that.
const UNCONTACTED_HISTORY_CHECK_TIMEOUT_US: u64 = 1_500_000;
/// How much longer it waits while the mismatches outnumber the matches, so that roommates can return and decide.
const DISPUTED_HISTORY_CHECK_TIMEOUT_US: u64 = RECONNECT_WINDOW_MS as u64 * 1000;
/// How often the flushed entries that a report needs are requested again.
const LOAD_RETRY_US: u64 = 10_000;
/// The next recovery attempt must exceed the epoch that a witness reports, so a false report could use up all epochs.
/// A witness that claims a lead of more than 4,096 attempts counts as missing.
const MAX_EPOCH_LEAD: u64 = 4096 << 32;

/// Returns whether the player has reported to a recovery that failed, and so discards the epoch of `replica`.
#[inline]
pub(crate) fn is_epoch_ahead(upstream: &Upstream, replica: &Replica) -> bool {
    (1..=MAX_EPOCH_LEAD).contains(&upstream.epoch.saturating_sub(replica.get_ballot().epoch))
}

/// Returns whether every later recovery from two nodes asks the seated `sender`, and so learns the epoch that it reports.
#[cold]
pub(crate) fn is_witness(sender: Sender, replica: &Replica, committed: &CommittedLog) -> bool {
    committed.get_history().is_some_and(|history| {
        get_visible_length(replica, history, sender.seats, sender.session_id) >= committed.get_deliverable_length()
    })
}

/// Returns whether the witness has entries that `log` lacks. It is false while that part of the log is not loaded.
fn is_prefix_mismatch(report: &WitnessReport, log: &Log) -> bool {
    log.get_hash(report.length).map_or(report.length > log.get_length(), |hash| hash != report.chain_hash)
}

/// Returns whether the log counts as complete, or `None` while the silent seats could change that.
///
/// A mismatch cannot be verified. With three logs it implies two old disks, which is less likely than a false report, so
/// the mismatches must then outnumber the seats that confirm the log, and one token of several never suffices.
fn decide_completeness(
    check: HistoryCheck,
    token_count: usize,
    match_count: usize,
    mismatch_count: usize,
    silent_count: usize,
) -> Option<bool> {
    let is_complete = |match_count: usize, mismatch_count| {
        mismatch_count <= if check.is_disk_lost { 0 } else { match_count.max((token_count > 1).into()) }
    };
    let is_complete_at_worst = is_complete(match_count, mismatch_count + silent_count);
    (is_complete_at_worst == is_complete(match_count + silent_count, mismatch_count)).then_some(is_complete_at_worst)
}

/// What the sessions of one token have told a history check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Silent,
    Abstention,
    Match,
    Mismatch,
}

/// How the whole log, committed or not, regards a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ClaimStatus {
    Holder,
    Superseded,
    /// The log neither names nor refuses it. Its claim may be among the entries that the log lacks.
    Unknown,
}

#[derive(Clone, Copy, Debug)]
struct HistoryReport {
    seats: SeatSet,
    session_id: SessionId,
    claim_status: ClaimStatus,
    is_stale: bool,
    /// The epoch that the report was asked for.
    epoch: u64,
    report: WitnessReport,
}

#[derive(Debug, Default)]
pub(crate) struct Recovery {
    /// The latest report of each session that has given one.
    history_reports: Vec<HistoryReport>,
    /// The epoch of the latest request for witnesses, and when it stops waiting for silent sessions.
    silence_deadline: Option<(u64, u64)>,
}

impl Recovery {
    pub fn discount_stall(&mut self, stall_us: u64) {
        self.silence_deadline.iter_mut().for_each(|(_, deadline_us)| *deadline_us += stall_us);
    }

    /// Keeps the report in `upstream` if its session may hold the seats. Returns whether it did.
    #[cold]
    pub fn handle_report(
        &mut self,
        sender: Sender,
        upstream: &Upstream,
        replica: &Replica,
        committed: &CommittedLog,
    ) -> bool {
        let is_plausible = |witness: &Witness| {
            replica.get_witness_request() == Some(witness.nonce)
                && upstream.epoch.saturating_sub(witness.nonce) <= MAX_EPOCH_LEAD
        };
        let Some(Witness { nonce: epoch, length, hash }) = upstream.witness.filter(is_plausible) else { return false };
        let report = WitnessReport { length, chain_hash: hash, highest_epoch: upstream.epoch };
        let (Sender { seats, session_id, .. }, log) = (sender, replica.get_log());
        let Ok(history) = committed.decode_log(log) else { return false };
        let claim_status = match sender.get_refusal(&history) {
            _ if !history.get_creation().seat_groups.contains(&seats) => return false,
            _ if sender.is_holder(&history) => ClaimStatus::Holder,
            Some(Refusal::Superseded) => ClaimStatus::Superseded,
            Some(_) => return false,
            None => ClaimStatus::Unknown,
        };
        // The unknown sessions of a token share one report, which bounds the memory.
        let is_replaced = |other: &HistoryReport| {
            (other.seats, other.claim_status) == (seats, claim_status)
                && (other.session_id == session_id || claim_status == ClaimStatus::Unknown)
        };
        self.history_reports.retain(|other| other.epoch == epoch);
        if self.history_reports.iter().any(|other| is_replaced(other) && is_prefix_mismatch(&other.report, log)) {
            return false;
        }
        self.history_reports.retain(|other| !is_replaced(other));
        self.history_reports.push(HistoryReport {
            seats,
            session_id,
            claim_status,
            is_stale: upstream.is_witness_stale,
            epoch,
            report,
        });
        true
    }

    /// Answers the replica's request for witnesses, if it has one. Returns when to call it again if nothing arrives.
    #[cold]
    pub fn advance(
        &mut self,
        now_us: u64,
        replica: &mut Replica,
        committed: &CommittedLog,
        host: &mut impl Host,
    ) -> Option<u64> {
        let epoch = replica.get_witness_request()?;
        let log = replica.get_log();
        let current_reports = self.history_reports.iter().filter(|stored| stored.epoch == epoch);
        let is_loaded = replica.load_reported_entries(current_reports.map(|stored| &stored.report), host);
        let retry_us = (!is_loaded).then_some(now_us + LOAD_RETRY_US);
        let ended_history =
            has_committed_end(replica, committed.get_length()).then(|| committed.decode_log(log).ok()).flatten();
        let first_history;
        let history = match ended_history.as_ref().or(committed.get_history()) {
            Some(history) => history,
            None => {
                first_history = History::from_first_entry(log.get_payloads(0, 1).next()?).ok()?;
                &first_history
            }
        };
        let deadline_us = self.update_silence_deadline(now_us, epoch, replica);
        let groups = history.get_creation().seat_groups.iter().filter(|_| !history.has_ended());
        let verdicts: Vec<_> = groups.map(|&seats| self.get_verdict(seats, epoch, history, log)).collect();
        if let Some(check) = replica.get_history_check() {
            let deadline_us = check_history(now_us, deadline_us, check, &verdicts, replica, host)?;
            return Some(retry_us.unwrap_or(u64::MAX).min(deadline_us));
        }
        if !is_loaded || verdicts.contains(&Verdict::Mismatch) {
            return retry_us;
        }
        // A session that the log does not name may still be connecting.
        if now_us < deadline_us && !history.has_ended() {
            return Some(deadline_us);
        }
        let reports = select_reports(log, history, |seats, session_id| {
            let is_match =
                |stored: &&HistoryReport| (stored.seats, stored.session_id, stored.epoch) == (seats, session_id, epoch);
            let stored = self.history_reports.iter().find(is_match)?;
            Some(SessionReport { report: stored.report, is_stale: stored.is_stale })
        })?;
        let outcome = replica.submit_witness_reports(now_us, epoch, &reports, host);
        tracing::debug!(epoch, ?outcome, "submitted witness reports");
        if !matches!(outcome, WitnessOutcome::Accepted) {
            self.history_reports.clear();
        }
        if outcome == WitnessOutcome::Continued {
            // The first request has already waited for sessions that the log does not name.
            self.silence_deadline = replica.get_witness_request().map(|epoch| (epoch, deadline_us));
            return Some(now_us);
        }
        None
    }

    fn get_verdict(&self, seats: SeatSet, epoch: u64, committed: &History, log: &Log) -> Verdict {
        let is_vacant = is_report_optional(committed, seats);
        // Verifying or fetching a prefix can take minutes, or fail. Until then a report that ends in it is silence.
        let is_usable =
            |stored: &&HistoryReport| (stored.seats, stored.epoch) == (seats, epoch) && stored.report.is_loaded(log);
        let closed_state = committed.get_group_state(seats).filter(|state| state.is_closed());
        let judge_report = |stored: &HistoryReport| match stored.claim_status {
            ClaimStatus::Superseded => None,
            _ if closed_state.is_some_and(|state| state.session_id == Some(stored.session_id)) => None,
            _ if is_prefix_mismatch(&stored.report, log) => Some(Verdict::Mismatch),
            ClaimStatus::Holder => Some(Verdict::Match),
            // A relaunched app may have less than its predecessor had.
            ClaimStatus::Unknown => None,
        };
        let is_awaited = !is_vacant || committed.get_settings().features.contains(Feature::Backfill);
        let verdict = self.history_reports.iter().filter(is_usable).filter_map(judge_report).max();
        verdict.unwrap_or(if is_awaited { Verdict::Silent } else { Verdict::Abstention })
    }

    fn update_silence_deadline(&mut self, now_us: u64, epoch: u64, replica: &Replica) -> u64 {
        let timeout_us =
            if replica.has_client_contact() { HISTORY_CHECK_TIMEOUT_US } else { UNCONTACTED_HISTORY_CHECK_TIMEOUT_US };
        let earlier = self.silence_deadline.filter(|(earlier_epoch, _)| *earlier_epoch == epoch);
        let deadline_us = earlier.map_or(u64::MAX, |(_, deadline_us)| deadline_us).min(now_us + timeout_us);
        self.silence_deadline = Some((epoch, deadline_us));
        deadline_us
    }
}

/// Finishes the history check, or returns until when it waits for silent seats. `verdicts` has one item for each token.
fn check_history(
    now_us: u64,
    silence_deadline_us: u64,
    check: HistoryCheck,
    verdicts: &[Verdict],
    replica: &mut Replica,
    host: &mut impl Host,
) -> Option<u64> {
    let [match_count, mismatch_count, silent_count] = [Verdict::Match, Verdict::Mismatch, Verdict::Silent]
        .map(|expected| verdicts.iter().filter(|verdict| **verdict == expected).count());
    let deadline_us =
        silence_deadline_us + if mismatch_count > match_count { DISPUTED_HISTORY_CHECK_TIMEOUT_US } else { 0 };
    let silent_count = if now_us < deadline_us { silent_count } else { 0 };
    let Some(is_log_complete) = decide_completeness(check, verdicts.len(), match_count, mismatch_count, silent_count)
    else {
        return Some(deadline_us);
    };
    if !is_log_complete {
        tracing::error!(mismatch_count, "the room is lost: players have confirmed entries that no replica has");
        host.get_counters().lost_room_total += 1;
    }
    replica.finish_history_check(now_us, is_log_complete, host);
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_mismatch_decides_only_after_a_lost_disk_and_silent_seats_are_awaited_only_if_they_matter() {
        for ((match_count, mismatch_count, silent_count), expected) in [
            ((4, 0, 0), [Some(true), Some(true)]),
            ((3, 1, 0), [Some(true), Some(false)]),
            ((2, 0, 2), [Some(true), None]),
            ((1, 2, 1), [None, Some(false)]),
            ((0, 1, 0), [Some(true), Some(false)]),
            ((0, 3, 1), [Some(false), Some(false)]),
        ] {
            let decide = |is_disk_lost| {
                decide_completeness(HistoryCheck { is_disk_lost }, 4, match_count, mismatch_count, silent_count)
            };
            assert_eq!([false, true].map(decide), expected);
        }
    }
}

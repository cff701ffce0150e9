//! The players' part in a recovery, in which a log may be an old copy.
//!
//! With two nodes, every seat that is not committed as left or expired must show that the candidate log contains its
//! history. With three, the same reports are awaited for one reconnect window, and only a prefix that the log lacks stops
//! the recovery.
//! A witness discards lower epochs from then on, so no delayed datagram can extend its history afterwards.

mod check_notices;
mod promise_times;
mod voter_lease;

use std::collections::BTreeSet;
use std::ops::Range;

use framelog_protocol::{Feature, History, LeaseStatus, RECONNECT_WINDOW_MS, Refusal, SeatSet, Upstream, Witness};
use framelog_replication::{HistoryCheck, Log, Replica, WitnessOutcome, WitnessReport};

use self::check_notices::CheckNotices;
use self::promise_times::PromiseTimes;
pub(crate) use self::voter_lease::VoterLease;
use crate::Host;
use crate::committed::CommittedLog;
use crate::end_confirmation::has_committed_end;
use crate::message::{RoomMessage, Sender};
use crate::peer_timer::PeerTimer;
use crate::stable_prefix::{SessionReport, get_visible_length, is_report_optional, select_reports};

/// How long a recovery waits for silent sessions: a probe interval and four round trips of a slow link.
const HISTORY_CHECK_TIMEOUT_US: u64 = 750_000;
/// The same while no client has connected. The room may have moved away, in which case its members report that.
const UNCONTACTED_HISTORY_CHECK_TIMEOUT_US: u64 = 1_500_000;
/// After an isolation, a check waits as long again for word from the room's members, but at most this long.
const MAX_REJOIN_DELAY_US: u64 = 3_000_000;
/// How long returning players have to acknowledge a move before they are asked to testify, and so to discard its entry.
const MOVE_RECEIPT_TIMEOUT_US: u64 = 1_000_000;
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

/// Returns whether the log counts as complete, given one of `verdicts` for each token.
///
/// A mismatch without a receipt is from a liar, or from a client of an earlier release. It decides alone only if a disk is
/// lost and no roommate shows that the game has receipts. Otherwise the mismatches must outnumber the seats that confirm
/// the log, and one token of several never suffices.
fn is_log_complete(check: HistoryCheck, verdicts: &[Verdict]) -> bool {
    let count_verdicts = |expected| verdicts.iter().filter(|verdict| **verdict == expected).count();
    let max_mismatch_count = match count_verdicts(Verdict::VerifiedMatch) {
        0 if check.is_disk_lost => 0,
        verified_count => (verified_count + count_verdicts(Verdict::Match)).max((verdicts.len() > 1).into()),
    };
    !verdicts.contains(&Verdict::VerifiedMismatch) && count_verdicts(Verdict::Mismatch) <= max_mismatch_count
}

/// Returns whether a node that supports this replica's recovery has not restarted, so that its log is no old copy.
fn has_running_voter(replica: &Replica, host: &impl Host) -> bool {
    replica.get_supporters().chain([host.get_local()]).any(|member| replica.is_voter(member.id))
}

/// Returns whether a move awaits a player's acknowledgement of an entry that this replica can send.
#[inline]
fn is_move_deliverable(replica: &Replica) -> bool {
    replica.get_awaited_receipt().is_some_and(|length| length <= replica.get_commit_length())
}

/// Returns whether `seats` can have a player in some continuation of the `committed` history.
fn may_have_player(committed: &History, seats: SeatSet) -> bool {
    !is_report_optional(committed, seats) || committed.get_settings().features.contains(Feature::Backfill)
}

/// What a replica asks of its players.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReportRequest {
    pub epoch: u64,
    pub is_history_check: bool,
    /// See [`Downstream::promise_age_ms`](framelog_protocol::Downstream::promise_age_ms).
    pub promise_age_ms: u32,
}

/// What the sessions of one token have told a history check. A verified report has a valid receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Silent,
    /// The report ends in flushed entries. Verifying or fetching those can take minutes, or fail.
    Loading,
    Abstention,
    Match,
    VerifiedMatch,
    Mismatch,
    VerifiedMismatch,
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
    sender: Sender,
    claim_status: ClaimStatus,
    lease_status: LeaseStatus,
    is_verified: bool,
    /// The epoch that the report was asked for.
    epoch: u64,
    report: WitnessReport,
}

impl HistoryReport {
    /// Returns whether the report counts in the request for `epoch`. Proof that `log` is short outlasts its request,
    /// because the player may be offline at the next one.
    fn is_valid(&self, epoch: u64, log: &Log) -> bool {
        self.epoch == epoch || self.is_verified_objection(log)
    }

    fn is_verified_objection(&self, log: &Log) -> bool {
        self.is_verified && is_prefix_mismatch(&self.report, log)
    }
}

/// The state of one pause.
#[derive(Debug, Default)]
pub(crate) struct Recovery {
    /// The latest report of each session that has given one.
    history_reports: Vec<HistoryReport>,
    /// The epoch of the latest request for witnesses, and when it stops waiting for silent sessions.
    silence_deadline: Option<(u64, u64)>,
    /// Whether the latest history check lacked a report, and so waited for the reconnect window.
    pub is_seat_awaited: bool,
    /// Whether it then waited only for other servers. That has no limit, so it counts toward the clients' timeouts.
    is_cluster_awaited: bool,
    promise_times: PromiseTimes,
    /// The same for history checks alone. Only those ask the players at every replica.
    check_times: PromiseTimes,
    /// The epoch of the latest request, and for how long every other leader had been ruled out at its latest step.
    promise_age: Option<(u64, u64)>,
    /// The same age on the local clock, and its timer on the supporters' clocks.
    promise_timer: (u64, PeerTimer),
    /// Since when this replica has run without a leader.
    start_us: Option<u64>,
    /// When checks ran before this node had heard of most of its cluster.
    isolation_us: Option<Range<u64>>,
    /// When the first player was heard while a move awaited an acknowledgement.
    move_contact_us: Option<u64>,
    /// The epoch of the latest request for which another node has reported its [`VoterLease`].
    pub peer_lease_epoch: u64,
    pub check_notices: CheckNotices,
}

impl Recovery {
    pub fn discount_stall(&mut self, stall_us: u64) {
        self.silence_deadline.iter_mut().for_each(|(_, deadline_us)| *deadline_us += stall_us);
        self.start_us.iter_mut().for_each(|start_us| *start_us += stall_us);
        self.promise_times.discount_stall(stall_us);
        self.check_times.discount_stall(stall_us);
    }

    /// Takes in that the room has a leader, which ends the pause.
    pub fn handle_leader(&mut self) {
        *self = Self::default();
    }

    /// Takes in that a player has sent a message during the pause.
    #[inline]
    pub fn handle_player_contact(&mut self, now_us: u64, replica: &Replica) {
        if is_move_deliverable(replica) {
            self.move_contact_us.get_or_insert(now_us);
        }
    }

    /// Returns what to ask of the players. One acknowledgement of a move may make a recovery by witnesses needless.
    #[cold]
    pub fn get_player_request(&self, now_us: u64, replica: &Replica) -> Option<ReportRequest> {
        let is_move_awaited = is_move_deliverable(replica)
            && self.move_contact_us.is_none_or(|contact_us| now_us < contact_us + MOVE_RECEIPT_TIMEOUT_US);
        self.get_report_request(now_us, replica).filter(|request| request.is_history_check || !is_move_awaited)
    }

    /// Returns the request of this replica's recovery, or else that of another replica's history check.
    #[cold]
    pub fn get_report_request(&self, now_us: u64, replica: &Replica) -> Option<ReportRequest> {
        let Some(epoch) = replica.get_witness_request() else {
            return Some(self.check_notices.find_current_notice(now_us)?.request);
        };
        let age_us = self.promise_age.filter(|(age_epoch, _)| *age_epoch == epoch).map_or(0, |(_, age_us)| age_us);
        // A client's clock may be slower by as much as the margin of its lease allows.
        let promise_age_ms = ((age_us - age_us / 20) / 1000) as u32;
        let is_history_check = replica.get_history_check().is_some() && !self.is_cluster_awaited;
        Some(ReportRequest { epoch, is_history_check, promise_age_ms })
    }

    /// Sends the coordinator of another replica's history check the receipts that have shown this replica's log to be short.
    pub fn forward_objections(&self, now_us: u64, replica: &Replica, host: &mut impl Host) {
        let Some(notice) = self.check_notices.find_current_notice(now_us) else { return };
        for stored in self.history_reports.iter().filter(|stored| stored.is_verified_objection(replica.get_log())) {
            let WitnessReport { length, chain_hash: hash, .. } = stored.report;
            let upstream = Upstream {
                witness: Some(Witness { nonce: notice.request.epoch, length, hash }),
                receipt_tag: Some(host.sign_receipt(length, hash, 0)),
                lease_status: stored.lease_status,
                ..Upstream::default()
            };
            RoomMessage::Relay { sender: stored.sender, upstream }.send(&notice.coordinator, host);
        }
    }

    /// Keeps the report in `upstream` if its session may hold the seats. Returns whether it did.
    #[cold]
    pub fn handle_report(
        &mut self,
        sender: Sender,
        upstream: &Upstream,
        replica: &Replica,
        committed: &CommittedLog,
        host: &impl Host,
    ) -> bool {
        let is_plausible = |witness: &Witness| {
            replica.get_witness_request() == Some(witness.nonce)
                && upstream.epoch.saturating_sub(witness.nonce) <= MAX_EPOCH_LEAD
        };
        let Some(Witness { nonce: epoch, length, hash }) = upstream.witness.filter(is_plausible) else { return false };
        let report = WitnessReport { length, chain_hash: hash, highest_epoch: upstream.epoch };
        let (Sender { seats, session_id, .. }, log) = (sender, replica.get_log());
        let Ok(history) = committed.decode_log(log) else { return false };
        let is_verified = upstream.get_receipt().is_some_and(|receipt| host.verify_receipt(receipt));
        let claim_status = match sender.get_refusal(&history) {
            _ if !history.get_creation().seat_groups.contains(&seats) => return false,
            _ if sender.is_holder(&history) => ClaimStatus::Holder,
            Some(Refusal::Superseded) => ClaimStatus::Superseded,
            Some(_) if !(is_verified && is_prefix_mismatch(&report, log)) => return false,
            _ => ClaimStatus::Unknown,
        };
        // The unknown sessions of a token share one report, which bounds the memory.
        let is_replaced = |other: &HistoryReport| {
            (other.sender.seats, other.claim_status) == (seats, claim_status)
                && (other.sender.session_id == session_id || claim_status == ClaimStatus::Unknown)
        };
        self.history_reports.retain(|other| other.is_valid(epoch, log));
        if self.history_reports.iter().any(|other| is_replaced(other) && is_prefix_mismatch(&other.report, log)) {
            return false;
        }
        self.history_reports.retain(|other| !is_replaced(other));
        self.history_reports.push(HistoryReport {
            sender,
            claim_status,
            lease_status: upstream.lease_status,
            is_verified,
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
        let deadline_us = self.answer_request(now_us, replica, committed, host);
        let request = replica.get_witness_request().and_then(|_| self.get_report_request(now_us, replica));
        let notice_us = request.map(|request| self.check_notices.send_notice(now_us, request, replica, host));
        deadline_us.into_iter().chain(notice_us).min()
    }

    fn answer_request(
        &mut self,
        now_us: u64,
        replica: &mut Replica,
        committed: &CommittedLog,
        host: &mut impl Host,
    ) -> Option<u64> {
        let start_us = *self.start_us.get_or_insert(now_us);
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
        let deadline_us = if self.move_contact_us.is_some() && self.get_player_request(now_us, replica).is_none() {
            // A session that the log does not name has the whole timeout from when it is asked. Before the first contact
            // the timeout must run, because there may be no player.
            self.silence_deadline = None;
            now_us + HISTORY_CHECK_TIMEOUT_US
        } else {
            self.update_silence_deadline(now_us, epoch, replica)
        };
        let seat_deadline_us = self.update_seat_deadline(now_us, epoch, replica, history, host).max(deadline_us);
        // Another recovery may have discarded an end that is not stable, and the third node would be the one to know.
        let is_end_final = history.has_ended()
            && (replica.get_history_check().is_some()
                || (committed.has_ended() && committed.get_result_deadline_us().is_none()));
        let groups = history.get_creation().seat_groups.iter().filter(|_| !is_end_final);
        let get_verdict = |&seats| match replica.find_missing_prefix() {
            Some(_) => Verdict::VerifiedMismatch,
            None => self.get_verdict(seats, epoch, history, log),
        };
        let verdicts: Vec<_> = groups.map(get_verdict).collect();
        // A client without a lease would count a history check's wait after every power loss toward its timeout.
        let promise_us = now_us - self.promise_age.map_or(0, |(_, age_us)| age_us);
        let accepts_unknown_leases = replica.get_history_check().is_some()
            || self.peer_lease_epoch == epoch
            || committed.voter_lease.is_valid(promise_us, replica, committed, host);
        let reports = select_reports(log, history, |seats, session_id| {
            let is_match = |stored: &&HistoryReport| {
                (stored.sender.seats, stored.sender.session_id, stored.epoch) == (seats, session_id, epoch)
            };
            let stored = self.history_reports.iter().find(is_match)?;
            let is_exempt = accepts_unknown_leases && stored.lease_status == LeaseStatus::Unknown;
            let lease_status = if is_exempt { LeaseStatus::Current } else { stored.lease_status };
            Some(SessionReport { report: stored.report, lease_status })
        });
        if let Some(check) = replica.get_history_check() {
            // Players who are joining have no claim yet, and must get an answer.
            let is_full_lobby = history.get_frame_count() == 0 && !verdicts.contains(&Verdict::Silent);
            // With these reports, any other session has only entries that a witness or all three disks have had.
            self.is_seat_awaited = reports.is_none()
                && !is_full_lobby
                && history.get_creation().seat_groups.iter().any(|&seats| may_have_player(history, seats));
            let deadline_us = match self.is_seat_awaited {
                true => seat_deadline_us,
                false if verdicts.iter().any(|verdict| *verdict <= Verdict::Loading) => deadline_us,
                false if is_end_final || has_running_voter(replica, host) => now_us,
                // All three disks may be old, and a session that they do not name may still be connecting.
                false => deadline_us.min(start_us + HISTORY_CHECK_TIMEOUT_US),
            };
            let needs_cluster = verdicts.contains(&Verdict::Silent)
                || !(is_end_final || self.has_reports_of_all_holders(epoch, history));
            let cluster_deadline_us = if needs_cluster { self.update_cluster_deadline(now_us, host) } else { 0 };
            self.is_cluster_awaited = (deadline_us..cluster_deadline_us).contains(&now_us);
            let deadline_us = deadline_us.max(cluster_deadline_us);
            if now_us >= deadline_us || verdicts.contains(&Verdict::VerifiedMismatch) {
                finish_history_check(now_us, check, &verdicts, replica, host);
                return None;
            }
            return Some(retry_us.unwrap_or(u64::MAX).min(deadline_us));
        }
        let min_blocking_verdict = if history.has_ended() { Verdict::VerifiedMismatch } else { Verdict::Mismatch };
        if !is_loaded || verdicts.iter().any(|verdict| *verdict >= min_blocking_verdict) {
            return retry_us;
        }
        // With no player to acknowledge it, the result would wait as long for its release.
        if history.has_ended() && verdicts.contains(&Verdict::Silent) && now_us < seat_deadline_us {
            return Some(seat_deadline_us);
        }
        // A session that the log does not name may still be connecting.
        if now_us < deadline_us && !history.has_ended() {
            return Some(deadline_us);
        }
        let reports = reports?;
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
        let is_usable = |stored: &&HistoryReport| stored.sender.seats == seats && stored.is_valid(epoch, log);
        let closed_state = committed.get_group_state(seats).filter(|state| state.is_closed());
        let judge_report = |stored: &HistoryReport| match stored.claim_status {
            _ if !stored.report.is_loaded(log) => Some(Verdict::Loading),
            _ if stored.is_verified && is_prefix_mismatch(&stored.report, log) => Some(Verdict::VerifiedMismatch),
            ClaimStatus::Superseded => None,
            _ if closed_state.is_some_and(|state| state.session_id == Some(stored.sender.session_id)) => None,
            _ if is_prefix_mismatch(&stored.report, log) => Some(Verdict::Mismatch),
            _ if stored.is_verified => Some(Verdict::VerifiedMatch),
            ClaimStatus::Holder if stored.report.length > 0 => Some(Verdict::Match),
            // A relaunched app may have less than its predecessor had.
            _ => Some(Verdict::Abstention),
        };
        let verdict = self.history_reports.iter().filter(is_usable).filter_map(judge_report).max();
        verdict.unwrap_or(if may_have_player(committed, seats) { Verdict::Silent } else { Verdict::Abstention })
    }

    /// Returns whether every token that may have a player has reported from the session that the log names. Any other
    /// session may have started since the room moved to other servers, and so know nothing of that.
    fn has_reports_of_all_holders(&self, epoch: u64, committed: &History) -> bool {
        let has_holder_report = |seats: SeatSet| {
            let mut reports = self.history_reports.iter().filter(|stored| stored.epoch == epoch);
            reports.any(|stored| (stored.sender.seats, stored.claim_status) == (seats, ClaimStatus::Holder))
        };
        let mut groups = committed.get_creation().seat_groups.iter();
        groups.all(|&seats| !may_have_player(committed, seats) || has_holder_report(seats))
    }

    /// Returns when the wait for absent players ends.
    fn update_seat_deadline(
        &mut self,
        now_us: u64,
        epoch: u64,
        replica: &Replica,
        committed: &History,
        host: &impl Host,
    ) -> u64 {
        let voter_ids = Vec::from_iter(replica.get_supporters().map(|voter| voter.id));
        let node_count = BTreeSet::from_iter(replica.get_members().map(|member| member.id.node_id)).len();
        let promise_us = self.promise_times.record_request(now_us, &voter_ids, node_count);
        let (age_us, (previous_age_us, peer_timer)) = (now_us - promise_us, &mut self.promise_timer);
        if age_us < std::mem::replace(previous_age_us, age_us) {
            *peer_timer = PeerTimer::default();
        }
        self.promise_age = Some((epoch, age_us.min(peer_timer.measure_limit_us(replica.get_supporters(), host))));
        let window_us = u64::from(committed.get_settings().reconnect_window_ms.min(RECONNECT_WINDOW_MS)) * 1000;
        let timeout_us = window_us + HISTORY_CHECK_TIMEOUT_US;
        if replica.get_history_check().is_none() {
            return promise_us + timeout_us;
        }
        // A peer of an earlier release reports no duration.
        let own_duration_us = now_us - self.check_times.record_request(now_us, &voter_ids, node_count);
        let shared_duration_us = self.check_notices.get_shared_duration_us(&voter_ids, node_count);
        now_us + timeout_us.saturating_sub(own_duration_us.max(shared_duration_us))
    }

    /// Returns when the other servers have had time to report that the room has moved to them since these disks were copied.
    fn update_cluster_deadline(&mut self, now_us: u64, host: &impl Host) -> u64 {
        if !host.has_rejoined_cluster() {
            self.isolation_us.get_or_insert(now_us..now_us).end = now_us;
            return u64::MAX;
        }
        self.isolation_us.as_ref().map_or(0, |Range { start, end }| end + (end - start).min(MAX_REJOIN_DELAY_US))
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

/// `verdicts` has one item for each token.
fn finish_history_check(
    now_us: u64,
    check: HistoryCheck,
    verdicts: &[Verdict],
    replica: &mut Replica,
    host: &mut impl Host,
) {
    let is_log_complete = is_log_complete(check, verdicts);
    if !is_log_complete {
        tracing::error!(?verdicts, "the room is lost: players have confirmed entries that no replica has");
        host.get_counters().lost_room_total += 1;
    }
    replica.finish_history_check(now_us, is_log_complete, host);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_verified_mismatch_decides_and_one_other_only_after_a_lost_disk_in_a_game_without_receipts() {
        use Verdict::*;
        for (verdicts, expected) in [
            ([Match; 4], [true, true]),
            ([Match, Match, Match, Mismatch], [true, false]),
            ([Match, Match, Silent, Silent], [true, true]),
            ([Match, Mismatch, Mismatch, Silent], [false, false]),
            ([Mismatch, Abstention, Abstention, Silent], [true, false]),
            ([Mismatch, Mismatch, Mismatch, Silent], [false, false]),
            ([VerifiedMatch, Mismatch, Silent, Silent], [true, true]),
            ([VerifiedMatch, Mismatch, Mismatch, Silent], [false, false]),
            ([VerifiedMatch, VerifiedMatch, VerifiedMatch, VerifiedMismatch], [false, false]),
        ] {
            let decide = |is_disk_lost| is_log_complete(HistoryCheck { is_disk_lost }, &verdicts);
            assert_eq!([false, true].map(decide), expected, "{verdicts:?}");
        }
    }
}

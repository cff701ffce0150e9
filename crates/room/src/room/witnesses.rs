//! The players' part in a recovery, in which a log may be an old copy.
//!
//! With two nodes, every seat that is not committed as left or expired must show that the candidate log contains its
//! history. With three, seats are asked for a limited time, and only their objections stop the recovery.
//! A witness discards lower epochs from then on, so no delayed datagram can extend its history afterwards.

use framelog_protocol::{History, SeatSet, SessionId, Upstream, Witness};
use framelog_replication::{HistoryCheck, WitnessOutcome, WitnessReport};

use super::client_input::MAX_EPOCH_LEAD;
use super::{Room, decode_history};
use crate::Host;

/// How long a history check waits for silent seats: a probe interval and four round trips of a slow link.
const HISTORY_CHECK_TIMEOUT_US: u64 = 750_000;
/// The same while no client has connected. The room may have moved away, in which case its members report that.
const UNCONTACTED_HISTORY_CHECK_TIMEOUT_US: u64 = 1_500_000;

impl Room {
    /// Returns the state after the whole log, whose latest claims name the witnesses, while testimony is needed.
    fn get_witness_history(&self) -> Option<History> {
        let log = self.replica.get_log();
        self.replica
            .get_witness_request()
            .and_then(|_| decode_history(log, self.committed.clone(), log.get_length()).ok())
    }

    /// Keeps the testimony of the session that the latest claim in the log names. Returns whether it did.
    pub(super) fn store_witness_report(&mut self, seats: SeatSet, session_id: SessionId, upstream: &Upstream) -> bool {
        let is_plausible = |witness: &Witness| {
            self.replica.get_witness_request() == Some(witness.nonce)
                && upstream.epoch.saturating_sub(witness.nonce) <= MAX_EPOCH_LEAD
        };
        let Some(witness) = upstream.witness.filter(is_plausible) else { return false };
        let Some(history) = self.get_witness_history() else { return false };
        let report = WitnessReport {
            length: upstream.acknowledged_length,
            chain_hash: witness.hash,
            highest_epoch: upstream.epoch,
        };
        let is_check = self.replica.get_history_check().is_some();
        // A newer session may object too: its claim may be among the missing entries.
        let is_accepted = history.get_group_state(seats).is_some_and(|state| state.session_id == Some(session_id))
            || (is_check && self.is_objection(&report) && history.get_refusal(seats, session_id).is_none());
        let Some(player) = self.seats.find_player(&history, seats).filter(|_| is_accepted) else { return false };
        if is_check && player.witness.is_some_and(|(epoch, _)| epoch == witness.nonce) {
            return false;
        }
        player.witness = Some((witness.nonce, report));
        true
    }

    /// Returns when to call it again if nothing arrives.
    #[inline]
    pub(super) fn consult_witnesses(&mut self, now_us: u64, host: &mut impl Host) -> u64 {
        let Some(epoch) = self.replica.get_witness_request() else { return u64::MAX };
        let Some(reports) = self.collect_reports(epoch) else { return u64::MAX };
        if let Some(check) = self.replica.get_history_check() {
            return self.check_history(now_us, epoch, check, &reports, host);
        }
        let Some(reports) = reports.into_iter().collect::<Option<Vec<_>>>() else { return u64::MAX };
        let outcome = self.replica.submit_witness_reports(now_us, epoch, &reports, host);
        tracing::debug!(epoch, ?outcome, "submitted witness reports");
        if !matches!(outcome, WitnessOutcome::Accepted) {
            self.seats.players.iter_mut().for_each(|player| player.witness = None);
        }
        self.follow_log(now_us, host);
        u64::MAX
    }

    /// An objection cannot be verified. With three logs it implies two old disks, which is less likely than a lie, so
    /// the objectors must then outnumber the seats that confirm the log.
    fn check_history(
        &mut self,
        now_us: u64,
        epoch: u64,
        check: HistoryCheck,
        reports: &[Option<WitnessReport>],
        host: &mut impl Host,
    ) -> u64 {
        let timeout_us = if self.replica.has_client_contact() {
            HISTORY_CHECK_TIMEOUT_US
        } else {
            UNCONTACTED_HISTORY_CHECK_TIMEOUT_US
        };
        let earlier = self.history_check.filter(|(checked_epoch, _)| *checked_epoch == epoch);
        let deadline_us = earlier.map_or(u64::MAX, |(_, deadline_us)| deadline_us).min(now_us + timeout_us);
        self.history_check = Some((epoch, deadline_us));
        let is_complete =
            |objection_count, support_count| objection_count <= if check.is_disk_lost { 0 } else { support_count };
        let objection_count = reports.iter().flatten().filter(|report| self.is_objection(report)).count();
        let support_count = reports.iter().flatten().count() - objection_count;
        let silent_count = if now_us < deadline_us { reports.len() - objection_count - support_count } else { 0 };
        let is_log_complete = is_complete(objection_count + silent_count, support_count);
        if !is_log_complete && is_complete(objection_count, support_count + silent_count) {
            return deadline_us;
        }
        if !is_log_complete && self.correct_report_lengths() {
            return now_us;
        }
        if !is_log_complete {
            tracing::error!(objection_count, "the room is lost: players have confirmed entries that no replica has");
            host.get_counters().lost_room_total += 1;
        }
        self.replica.finish_history_check(now_us, is_log_complete, host);
        self.follow_log(now_us, host);
        u64::MAX
    }

    /// The hash alone identifies a history, so a client that misreports its length need not end the match. Returns
    /// whether any report changed.
    fn correct_report_lengths(&mut self) -> bool {
        let mut has_changed = false;
        for (_, report) in self.seats.players.iter_mut().filter_map(|player| player.witness.as_mut()) {
            if let Some(length) = self.replica.get_log().find_prefix(report.chain_hash) {
                has_changed |= std::mem::replace(&mut report.length, length) != length;
            }
        }
        has_changed
    }

    /// Returns whether the witness has entries that this log lacks.
    fn is_objection(&self, report: &WitnessReport) -> bool {
        self.replica.get_log().get_hash(report.length) != Some(report.chain_hash)
    }

    /// Lets a move to another node finish once a recovery from the nodes that missed it would lack a witness.
    #[inline]
    pub(super) fn confirm_receipt(&mut self) {
        let (Some(length), Some(history)) = (self.replica.get_awaited_receipt(), &self.committed) else { return };
        // A seat that is open and unclaimed here is so in every older log, where it is a missing witness.
        let has_unclaimed_seat = history.get_seats().iter().any(|seat| seat.session_id.is_none() && !seat.is_closed());
        if self.spectator_limit.player_acknowledged_length >= length || has_unclaimed_seat || history.has_ended() {
            self.replica.confirm_receipt(length);
        }
    }

    /// Returns, for every seat that is a witness, its testimony for `epoch` if it has given one.
    fn collect_reports(&mut self, epoch: u64) -> Option<Vec<Option<WitnessReport>>> {
        if self.seats.players.is_empty() {
            let history = self.get_witness_history()?;
            self.seats.initialize(&history);
        }
        let committed = self.committed.as_ref();
        let is_excused = |seats| {
            committed.is_some_and(|history| {
                history.has_ended() || history.get_group_state(seats).is_some_and(|state| state.is_closed())
            })
        };
        let witnesses = self.seats.players.iter().filter(|player| !is_excused(player.seats));
        let testimonies = witnesses.map(|player| player.witness.filter(|(asked_epoch, _)| *asked_epoch == epoch));
        Some(testimonies.map(|testimony| Some(testimony?.1)).collect())
    }
}

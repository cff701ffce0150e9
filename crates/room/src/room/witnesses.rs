//! The players' part in a recovery from two logs, one of which may be an old copy.
//!
//! Every seat that is not committed as left or expired must show that the candidate log contains its history.
//! A witness discards lower epochs from then on, so no delayed datagram can extend its history afterwards.

use framelog_protocol::History;
use framelog_replication::{WitnessOutcome, WitnessReport};

use super::{Room, decode_history};
use crate::Host;

impl Room {
    /// Returns the state after the whole log, whose latest claims name the witnesses, while testimony is needed.
    pub(super) fn get_witness_history(&self) -> Option<History> {
        let log = self.replica.get_log();
        self.replica
            .get_witness_request()
            .and_then(|_| decode_history(log, self.committed.clone(), log.get_length()).ok())
    }

    #[inline]
    pub(super) fn consult_witnesses(&mut self, now_us: u64, host: &mut impl Host) {
        let Some(epoch) = self.replica.get_witness_request() else { return };
        let Some(reports) = self.collect_reports(epoch) else { return };
        let outcome = self.replica.submit_witness_reports(now_us, epoch, &reports, host);
        tracing::debug!(epoch, ?outcome, "submitted witness reports");
        if !matches!(outcome, WitnessOutcome::Accepted) {
            self.seats.players.iter_mut().for_each(|player| player.witness = None);
        }
        self.follow_log(now_us, host);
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

    /// Returns the testimony for `epoch` of every seat that must give one, or `None` while one is missing.
    fn collect_reports(&mut self, epoch: u64) -> Option<Vec<WitnessReport>> {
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
        witnesses
            .map(|player| player.witness.filter(|(asked_epoch, _)| *asked_epoch == epoch).map(|(_, report)| report))
            .collect()
    }
}

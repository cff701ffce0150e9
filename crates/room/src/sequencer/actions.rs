//! The entries that players and the backend ask for besides frames.

use framelog_protocol::{Action, Control, ControlError, ControlStep, Entry, Outcome, ReportAnnotation, SeatSet};
use framelog_replication::Replica;

use super::{Sequencer, SequencerContext};
use crate::Host;

impl Sequencer {
    /// Appends those of a holder's `actions` that the log accepts now. The client repeats the others.
    #[cold]
    pub(super) fn append_actions(
        &mut self,
        replica: &mut Replica,
        seats: SeatSet,
        actions: &[u8],
        host: &mut impl Host,
    ) {
        for action in Action::decode_all(actions) {
            let is_deferred = matches!(action, Action::Command { .. }) && self.tail.has_former_player_commands(seats);
            if !is_deferred
                && self.tail.can_accept_action(seats, &action)
                && !self.tail.propose(replica, Entry::Action { seats, action }, host)
                && let Action::Outcome { frame, text } = action
                && self.deferred_outcomes.iter().all(|(deferred_seats, _)| *deferred_seats != seats)
            {
                self.deferred_outcomes.push((seats, Outcome { frame, text: text.to_owned() }));
            }
        }
    }

    /// Appends those of `deferred_outcomes` that the log lacks and still accepts.
    pub(super) fn append_deferred_outcomes(&mut self, replica: &mut Replica, host: &mut impl Host) {
        for &(seats, Outcome { frame, ref text }) in &self.deferred_outcomes {
            let action = Action::Outcome { frame, text };
            if self.tail.can_accept_action(seats, &action) {
                self.tail.propose(replica, Entry::Action { seats, action }, host);
            }
        }
    }

    /// Appends the entry of `control`, unless the log has it.
    pub fn append_control(
        &mut self,
        context: &mut SequencerContext,
        control: &Control,
        host: &mut impl Host,
    ) -> Result<(), ControlError> {
        let step = control.find_next_step(&self.tail)?;
        if let ControlStep::Supervise(supervision) = &step {
            self.append_supervision(context, supervision, host);
        } else if let ControlStep::Append(entry) = step {
            let replica = &mut *context.replica;
            if let (&Entry::Reopened { seats }, Control::Reopen { players, .. }) = (&entry, control) {
                // The former player's measurements must not count for the new one.
                self.report_writer.log_samples(replica, &mut self.tail, self.frames.get_wait_meter(), host);
                self.tail.annotate_report(replica, &ReportAnnotation::NextPlayers(players.clone()), host);
                self.checksums.iter_mut().for_each(|comparer| comparer.remove_reports(seats, &self.tail));
                self.deferred_outcomes.retain(|(deferred_seats, _)| *deferred_seats != seats);
            }
            let kicked_seats = if let Entry::Kicked { seats } = entry { Some(seats) } else { None };
            self.tail.propose(replica, entry, host);
            kicked_seats.into_iter().for_each(|seats| self.decide_checksums(replica, seats, host));
        }
        Ok(())
    }
}

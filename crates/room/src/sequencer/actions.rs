//! The entries that players and the backend ask for besides frames.

use framelog_protocol::{Action, Control, ControlError, ControlStep, Entry, SeatSet};
use framelog_replication::Replica;

use super::Sequencer;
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
            if self.tail.can_accept_action(seats, &action) {
                self.tail.propose(replica, Entry::Action { seats, action }, host);
            }
        }
    }

    /// Appends the entry of `control`, unless the log has it.
    pub fn append_control(
        &mut self,
        replica: &mut Replica,
        control: &Control,
        host: &mut impl Host,
    ) -> Result<(), ControlError> {
        if let ControlStep::Append(entry) = control.find_next_step(&self.tail)? {
            if let (&Entry::Reopened { seats }, Some(comparer)) = (&entry, &mut self.checksums) {
                comparer.remove_reports(seats);
            }
            self.tail.propose(replica, entry, host);
        }
        Ok(())
    }
}

//! The session that a message came from, and its standing in the log.

use framelog_protocol::{History, Refusal, SeatSet, SeatState, SeatStatus, SessionId};

use crate::message::SessionKey;

/// The standing of a player's session, which decides the path of its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SenderClass {
    /// It holds open seats in a room that has not ended. This is every message of a steady match.
    Seated,
    /// The log names another session for its seats, or none.
    Claimant,
    /// It would displace a session that claimed the seats after its handshake. Its message may be the delayed one of a
    /// dead app. A live app repeats the handshake, at which a token of an earlier generation is refused.
    StaleClaimant,
    /// The log names it, but its claim is not committed, its seats are closed or the room has ended. Or there is no log.
    Unseated,
}

/// The client's connection that a message came on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sender {
    /// Empty for a spectator.
    pub seats: SeatSet,
    pub generation: u8,
    pub session_id: SessionId,
    /// The number of claims of the seats that the connection's replica knew of at the hello.
    pub claim_count: u8,
}

impl Sender {
    pub fn get_session_key(self) -> SessionKey {
        SessionKey { seats: self.seats, generation: self.generation, id: self.session_id }
    }

    /// Returns whether the latest claim of the seats in `history` is this session's.
    #[inline(always)]
    pub fn is_holder(self, history: &History) -> bool {
        history
            .get_group_state(self.seats)
            .is_some_and(|state| state.session_id == Some(self.session_id) && state.generation == self.generation)
    }

    /// Like [`Self::is_holder`], for seats that are not closed. This implies that `history` does not refuse the session,
    /// so a steady message needs no other check.
    #[inline(always)]
    pub fn holds_open_seats(self, history: &History) -> bool {
        self.is_holder(history)
            && history.get_group_state(self.seats).is_some_and(|state| state.status == SeatStatus::Claimed)
    }

    /// Classifies a player by the `committed` history and, on a leader, the `tail` of its whole log.
    #[inline(always)]
    pub fn classify(self, committed: Option<&History>, tail: Option<&History>) -> SenderClass {
        match tail.or(committed) {
            Some(newest) if !self.is_holder(newest) => match self.has_outdated_handshake(newest) {
                true => SenderClass::StaleClaimant,
                false => SenderClass::Claimant,
            },
            _ if committed.is_some_and(|history| self.holds_open_seats(history) && !history.has_ended()) => {
                SenderClass::Seated
            }
            _ => SenderClass::Unseated,
        }
    }

    #[cold]
    fn has_outdated_handshake(self, history: &History) -> bool {
        let is_displacing =
            |state: &SeatState| state.session_id != Some(self.session_id) && self.claim_count < state.claim_count;
        history.get_group_state(self.seats).is_some_and(|state| {
            self.generation < state.generation
                || (is_displacing(state)
                    && self.generation == state.generation
                    && !history.has_ended()
                    && self.get_refusal(history).is_none())
        })
    }

    #[inline]
    pub fn get_refusal(self, history: &History) -> Option<Refusal> {
        history.get_refusal(self.seats, self.generation, self.session_id)
    }
}

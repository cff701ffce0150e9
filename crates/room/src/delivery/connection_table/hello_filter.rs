//! Recognizes replayed hellos, which could otherwise evict each pending handshake of their token before it completes.

use std::collections::VecDeque;

use framelog_protocol::{Hello, SeatSet, SessionId};

/// The sessions remembered for one player's seats, and for all spectators together. The oldest is forgotten first.
const MAX_PLAYER_SESSION_COUNT: usize = 256;
const MAX_SPECTATOR_SESSION_COUNT: usize = 4096;

#[derive(Debug)]
struct SessionRecord {
    seats: SeatSet,
    session_id: SessionId,
    highest_sequence: u32,
}

#[derive(Debug, Default)]
pub(super) struct HelloFilter {
    sessions: VecDeque<SessionRecord>,
}

impl HelloFilter {
    /// Records `hello`, and returns whether its sequence exceeds all that its session has shown to this replica.
    pub fn record_hello(&mut self, hello: &Hello) -> bool {
        let (seats, session_id) = (hello.grant.get_seats(), hello.session_id);
        let has_same_seats = |record: &SessionRecord| record.seats == seats;
        if let Some(record) =
            self.sessions.iter_mut().find(|record| has_same_seats(record) && record.session_id == session_id)
        {
            let is_new = hello.sequence > record.highest_sequence;
            record.highest_sequence = record.highest_sequence.max(hello.sequence);
            return is_new;
        }
        let limit = if seats.is_empty() { MAX_SPECTATOR_SESSION_COUNT } else { MAX_PLAYER_SESSION_COUNT };
        if self.sessions.iter().filter(|record| has_same_seats(record)).count() >= limit
            && let Some(index) = self.sessions.iter().position(has_same_seats)
        {
            self.sessions.remove(index);
        }
        self.sessions.push_back(SessionRecord { seats, session_id, highest_sequence: hello.sequence });
        true
    }
}

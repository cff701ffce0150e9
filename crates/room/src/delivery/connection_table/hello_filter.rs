//! Recognizes replayed hellos, which could otherwise evict each pending handshake of their token before it completes.

use std::collections::VecDeque;

use framelog_protocol::{HandshakeNonce, Hello, SeatSet, SessionId};
use smallvec::SmallVec;

/// The sessions remembered for one player's seats, and for all spectators together. The oldest is forgotten first.
const MAX_PLAYER_SESSION_COUNT: usize = 1024;
const MAX_SPECTATOR_SESSION_COUNT: usize = 4096;
/// The handshakes of a session that are told apart.
const MAX_HANDSHAKE_COUNT: usize = 4;

#[derive(Debug)]
struct SessionRecord {
    seats: SeatSet,
    id: SessionId,
    /// The highest sequence and the nonce of each recent handshake.
    handshakes: SmallVec<[(u32, HandshakeNonce); 1]>,
    /// The highest sequence of all other handshakes. A live client's next hello exceeds it, and its first is 1.
    forgotten_sequence: u32,
}

impl SessionRecord {
    fn record_hello(&mut self, hello: &Hello) -> bool {
        if let Some((sequence, _)) = self.handshakes.iter_mut().find(|(_, nonce)| *nonce == hello.client_nonce) {
            return std::mem::replace(sequence, hello.sequence.max(*sequence)) < hello.sequence;
        }
        if (1..=self.forgotten_sequence).contains(&hello.sequence) {
            return false;
        }
        if self.handshakes.len() == MAX_HANDSHAKE_COUNT {
            self.handshakes.sort_unstable();
            self.forgotten_sequence = self.forgotten_sequence.max(self.handshakes.remove(0).0);
        }
        self.handshakes.push((hello.sequence, hello.client_nonce));
        true
    }
}

#[derive(Debug, Default)]
pub(super) struct HelloFilter {
    sessions: VecDeque<SessionRecord>,
}

impl HelloFilter {
    /// Records `hello`, and returns whether its sequence exceeds all that its handshake has shown to this replica.
    pub fn record_hello(&mut self, hello: &Hello) -> bool {
        let (seats, id) = (hello.grant.get_seats(), hello.session_id);
        let has_same_seats = |record: &SessionRecord| record.seats == seats;
        if let Some(record) = self.sessions.iter_mut().find(|record| has_same_seats(record) && record.id == id) {
            return record.record_hello(hello);
        }
        let limit = if seats.is_empty() { MAX_SPECTATOR_SESSION_COUNT } else { MAX_PLAYER_SESSION_COUNT };
        if self.sessions.iter().filter(|record| has_same_seats(record)).count() >= limit
            && let Some(index) = self.sessions.iter().position(has_same_seats)
        {
            self.sessions.remove(index);
        }
        let handshakes = [(hello.sequence, hello.client_nonce)].into();
        self.sessions.push_back(SessionRecord { seats, id, handshakes, forgotten_sequence: 0 });
        true
    }
}

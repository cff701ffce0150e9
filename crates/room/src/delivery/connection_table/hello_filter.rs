//! Recognizes replayed hellos, which could otherwise evict each pending handshake of their token before it completes.

use std::collections::VecDeque;

use framelog_protocol::{HandshakeNonce, Hello, SeatSet, SessionId};

/// The handshakes remembered for one player's seats, and for all spectators together. The oldest is forgotten first.
const MAX_PLAYER_HANDSHAKE_COUNT: usize = 1024;
const MAX_SPECTATOR_HANDSHAKE_COUNT: usize = 4096;

#[derive(Debug)]
struct HandshakeRecord {
    seats: SeatSet,
    id: (SessionId, HandshakeNonce),
    highest_sequence: u32,
}

#[derive(Debug, Default)]
pub(super) struct HelloFilter {
    handshakes: VecDeque<HandshakeRecord>,
}

impl HelloFilter {
    /// Records `hello`, and returns whether its sequence exceeds all that its handshake has shown to this replica.
    pub fn record_hello(&mut self, hello: &Hello) -> bool {
        let (seats, id) = (hello.grant.get_seats(), (hello.session_id, hello.client_nonce));
        let has_same_seats = |record: &HandshakeRecord| record.seats == seats;
        if let Some(record) = self.handshakes.iter_mut().find(|record| has_same_seats(record) && record.id == id) {
            let is_new = hello.sequence > record.highest_sequence;
            record.highest_sequence = record.highest_sequence.max(hello.sequence);
            return is_new;
        }
        let limit = if seats.is_empty() { MAX_SPECTATOR_HANDSHAKE_COUNT } else { MAX_PLAYER_HANDSHAKE_COUNT };
        if self.handshakes.iter().filter(|record| has_same_seats(record)).count() >= limit
            && let Some(index) = self.handshakes.iter().position(has_same_seats)
        {
            self.handshakes.remove(index);
        }
        self.handshakes.push_back(HandshakeRecord { seats, id, highest_sequence: hello.sequence });
        true
    }
}

use framelog_protocol::{Grant, KeyRing, RoomId, SeatSet};

use super::*;
use crate::test_support::*;

const HOLDER_ID: SessionId = SessionId(1);
const QUERY: ClaimVerdict = ClaimVerdict::QueryHolder(SessionKey { seats: SeatSet(1), generation: 0, id: HOLDER_ID });
const WELCOME_NONCE: HandshakeNonce = [1; 16];

fn create_hello(session_id: SessionId, age_ms: u32, client_nonce: HandshakeNonce) -> Hello {
    let grant = Grant::Player { seats: SeatSet(1), generation: 0 };
    let token = KeyRing::new([[7; 32]]).unwrap().issue_token(RoomId(1), grant, SETTINGS, []);
    let mut hello = Hello::new(&token, session_id, client_nonce);
    hello.session_age_ms = age_ms;
    hello
}

fn open_connection(sessions: &mut Sessions, now_s: u64, session_id: SessionId, age_ms: u32) {
    sessions.record_hello(now_s * SECOND_US, &create_hello(session_id, age_ms, [0; 16]), Some(WELCOME_NONCE));
}

fn complete_handshake(sessions: &mut Sessions, now_s: u64, session_id: SessionId, age_ms: u32) {
    open_connection(sessions, now_s, session_id, age_ms);
    sessions.record_hello(now_s * SECOND_US, &create_hello(session_id, age_ms, WELCOME_NONCE), None);
}

fn validate_claim(sessions: &mut Sessions, now_s: u64, session_id: SessionId) -> (ClaimVerdict, bool) {
    let (committed, sender) = (start_match(), Sender { session_id, ..create_sender(0) });
    let history = committed.get_history().unwrap();
    (
        sessions.validate_claim(now_s * SECOND_US, history, sender, Some(false)),
        sessions.precedes_holder(history, sender),
    )
}

#[test]
fn session_that_starts_while_the_local_clock_is_stopped_is_not_older() {
    let (mut sessions, newer_id, older_id) = (Sessions::default(), SessionId(98), SessionId(99));
    // The clock stops for 4 s at 6 s.
    for (now_s, session_id, age_ms) in [(5, HOLDER_ID, 0), (6, newer_id, 3000), (6, older_id, 6000)] {
        complete_handshake(&mut sessions, now_s, session_id, age_ms);
    }
    let evaluate_both = |sessions: &mut Sessions| [newer_id, older_id].map(|id| validate_claim(sessions, 6, id));
    assert_eq!(evaluate_both(&mut sessions), [(QUERY, false); 2]);
    complete_handshake(&mut sessions, 6, HOLDER_ID, 5000);
    assert_eq!(evaluate_both(&mut sessions), [(ClaimVerdict::Accept, false), (ClaimVerdict::Withhold, true)]);
}

#[test]
fn hello_that_waited_in_the_socket_does_not_date_the_holder_after_its_successor() {
    let (mut sessions, newer_id) = (Sessions::default(), SessionId(98));
    // The holder started at 3 s, and its successor at 4 s.
    open_connection(&mut sessions, 5, HOLDER_ID, 0);
    complete_handshake(&mut sessions, 11, newer_id, 7000);
    // A replay of the dead holder's hello answers no challenge.
    open_connection(&mut sessions, 11, HOLDER_ID, 0);
    let challenge = (QUERY, false);
    let verdicts = [11, 12, 13].map(|now_s| validate_claim(&mut sessions, now_s, newer_id));
    assert_eq!(verdicts, [challenge, challenge, (ClaimVerdict::Accept, false)]);
}

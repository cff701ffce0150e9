//! What hellos show about the sessions of each token: which hellos are new, and which session started first.

use framelog_protocol::{Hello, History, MAX_CLAIM_COUNT, SeatSet, SessionId};

use crate::message::Sender;

/// An estimated start is late by a hello's delay, so sessions that start closer together are ordered by their claims.
const MIN_START_DIFFERENCE_US: i64 = 500_000;

#[derive(Debug)]
struct SessionRecord {
    seats: SeatSet,
    generation: u8,
    id: SessionId,
    highest_sequence: u32,
    /// The latest local time at which the session can have started. It is negative before the clock's origin.
    start_us: i64,
    /// `start_us` at the first hello. Later hellos lower `start_us` by any stop of the local clock, so it can be compared
    /// only with that of a session which has sent a hello since.
    first_start_us: i64,
    /// The other session that has sent the latest hello, and `start_us` at that time.
    comparable_start: Option<(SessionId, i64)>,
    /// The earliest local time at which the session can have started, if a handshake has stated its age.
    earliest_start_us: Option<i64>,
}

#[derive(Debug, Default)]
pub(super) struct Sessions {
    records: Vec<SessionRecord>,
}

impl Sessions {
    /// Records a player's `hello`. Returns false if it may be a replay of one that this replica has had.
    pub fn record_hello(&mut self, now_us: u64, queue_delay_us: u64, hello: &Hello) -> bool {
        let (seats, generation, id) = (hello.grant.get_seats(), hello.grant.get_generation(), hello.session_id);
        let start_us = now_us as i64 - i64::from(hello.session_age_ms.unwrap_or(0)) * 1000;
        let has_age = hello.session_age_ms.is_some() && !hello.is_contact_only;
        let earliest_start_us = has_age.then_some(start_us - queue_delay_us as i64);
        self.records.retain(|record| record.seats != seats || record.generation >= generation);
        let has_same_token = |record: &SessionRecord| (record.seats, record.generation) == (seats, generation);
        for record in self.records.iter_mut().filter(|record| has_same_token(record) && record.id != id) {
            record.comparable_start = Some((id, record.start_us));
        }
        if let Some(record) = self.records.iter_mut().find(|record| has_same_token(record) && record.id == id) {
            let is_new = hello.sequence > record.highest_sequence;
            record.highest_sequence = record.highest_sequence.max(hello.sequence);
            record.start_us = record.start_us.min(start_us);
            record.earliest_start_us = record.earliest_start_us.max(earliest_start_us);
            return is_new;
        }
        let has_capacity = self.records.iter().filter(|record| has_same_token(record)).count() < MAX_CLAIM_COUNT.into();
        if has_capacity {
            let highest_sequence = hello.sequence;
            self.records.push(SessionRecord {
                seats,
                generation,
                id,
                highest_sequence,
                start_us,
                first_start_us: start_us,
                comparable_start: None,
                earliest_start_us,
            });
        }
        has_capacity
    }

    /// Takes in that `sender` has completed a handshake with this replica. It repeated its hello until then, so its last
    /// one had not waited long.
    #[cold]
    pub fn record_handshake(&mut self, sender: Sender) {
        let key = (sender.seats, sender.generation, sender.session_id);
        for record in self.records.iter_mut().filter(|record| (record.seats, record.generation, record.id) == key) {
            record.earliest_start_us = record.earliest_start_us.map(|_| record.start_us);
        }
    }

    /// Returns whether `sender` started before the session that holds its seats in `history`.
    #[cold]
    pub fn precedes_holder(&self, history: &History, sender: Sender) -> bool {
        let find_record = |id| {
            let key = (sender.seats, sender.generation, id);
            self.records.iter().find(|record| (record.seats, record.generation, record.id) == key)
        };
        let holder = history.get_group_state(sender.seats).and_then(|state| find_record(state.session_id?));
        holder.zip(find_record(sender.session_id)).is_some_and(|(holder, record)| {
            let comparable_start = record.comparable_start.filter(|(id, _)| *id == holder.id);
            let start_us = comparable_start.map_or(record.first_start_us, |(_, start_us)| start_us);
            holder
                .earliest_start_us
                .is_some_and(|earliest_us| start_us + MIN_START_DIFFERENCE_US < earliest_us.min(holder.start_us))
        })
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{Grant, KeyRing, RoomId};

    use super::*;
    use crate::test_support::*;

    #[test]
    fn session_that_starts_while_the_local_clock_is_stopped_is_not_older() {
        let (committed, holder, mut sessions) = (start_match(), create_sender(0), Sessions::default());
        let grant = Grant::Player { seats: holder.seats, generation: 0 };
        let token = KeyRing::new([[7; 32]]).unwrap().issue_token(RoomId(1), grant, SETTINGS, []);
        let (newer, older) = (SessionId(98), SessionId(99));
        let hellos = [(5, holder.session_id, 0), (6, newer, 0), (6, newer, 3000), (6, older, 3000)];
        for (now_s, session_id, age_ms) in hellos {
            let mut hello = Hello::new(&token, session_id, [0; 16]);
            hello.session_age_ms = Some(age_ms);
            sessions.record_hello(now_s * SECOND_US, 0, &hello);
        }
        let precedes_holder =
            |session_id| sessions.precedes_holder(committed.get_history().unwrap(), Sender { session_id, ..holder });
        assert_eq!([newer, older].map(precedes_holder), [false, true]);
    }

    #[test]
    fn hello_that_waited_in_the_socket_does_not_date_the_holder_after_its_successor() {
        let (committed, holder, mut sessions) = (start_match(), create_sender(0), Sessions::default());
        let grant = Grant::Player { seats: holder.seats, generation: 0 };
        let token = KeyRing::new([[7; 32]]).unwrap().issue_token(RoomId(1), grant, SETTINGS, []);
        let newer = Sender { session_id: SessionId(98), ..holder };
        // The holder started at 3 s, and its successor at 4 s.
        for (now_s, queue_delay_s, session_id, age_ms) in
            [(5, 2, holder.session_id, 0), (11, 0, newer.session_id, 7000)]
        {
            let mut hello = Hello::new(&token, session_id, [0; 16]);
            hello.session_age_ms = Some(age_ms);
            sessions.record_hello(now_s * SECOND_US, queue_delay_s * SECOND_US, &hello);
        }
        assert!(!sessions.precedes_holder(committed.get_history().unwrap(), newer));
        sessions.record_handshake(holder);
        assert!(sessions.precedes_holder(committed.get_history().unwrap(), newer), "a live holder's hello is recent");
    }
}

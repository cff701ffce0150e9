//! What hellos show about the sessions of each token: which hellos are new, and which session started first.
//!
//! Each welcome is a challenge, which the client answers with its age. That is at least its age at the welcome. Another
//! session's earlier hellos give at most its age at the welcome. Neither a delay nor a stop of the local clock can thus
//! make a session count as the older one. See `journal/record-older-session-supersedes-newer.md`.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use framelog_protocol::{HandshakeNonce, Hello, History, MAX_CLAIM_COUNT, SeatSet, SessionId};

use crate::message::Sender;

/// How a session that does not hold its seats compares with the one that does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClaimVerdict {
    Accept,
    /// The session is older, or may be.
    Withhold,
    /// The same, and this session, the holder, must be made to repeat its handshake.
    ChallengeHolder(SessionId),
}

#[derive(Debug)]
struct Challenge {
    nonce: HandshakeNonce,
    sent_us: i64,
    /// The `start_us` of each other session at that time.
    rival_starts_us: Vec<(SessionId, i64)>,
}

#[derive(Debug)]
struct SessionRecord {
    seats: SeatSet,
    generation: u8,
    id: SessionId,
    highest_sequence: u32,
    /// The earliest local time of the start that a hello has implied. It is late by that hello's delay, and early by any
    /// stop of the local clock. It is negative before the clock's origin.
    start_us: i64,
    has_stated_age: bool,
    challenge: Option<Box<Challenge>>,
    /// The sessions that an answered challenge has compared with this one, and whether each is proven older.
    rivals: BTreeMap<SessionId, bool>,
    /// When this session's claim first and last made this replica challenge a holder.
    holder_challenge_us: Option<(u64, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Sessions {
    records: Vec<SessionRecord>,
}

impl Sessions {
    fn iter_records(&self, seats: SeatSet, generation: u8) -> impl Iterator<Item = &SessionRecord> {
        self.records.iter().filter(move |record| (record.seats, record.generation) == (seats, generation))
    }

    fn find_index(&self, seats: SeatSet, generation: u8, id: SessionId) -> Option<usize> {
        self.records.iter().position(|record| (record.seats, record.generation, record.id) == (seats, generation, id))
    }

    /// Records a player's `hello`, and the `welcome_nonce` of a connection that it has opened. Returns false if it may be
    /// a replay of one that this replica has had.
    pub fn record_hello(&mut self, now_us: u64, hello: &Hello, welcome_nonce: Option<HandshakeNonce>) -> bool {
        let (seats, generation, id) = (hello.grant.get_seats(), hello.grant.get_generation(), hello.session_id);
        let (now_us, age_us) = (now_us as i64, i64::from(hello.session_age_ms.unwrap_or(0)) * 1000);
        self.records.retain(|record| record.seats != seats || record.generation >= generation);
        let known_index = self.find_index(seats, generation, id);
        if known_index.is_none() {
            if self.iter_records(seats, generation).count() >= MAX_CLAIM_COUNT.into() {
                return false;
            }
            self.records.push(SessionRecord {
                seats,
                generation,
                id,
                highest_sequence: 0,
                start_us: i64::MAX,
                has_stated_age: hello.session_age_ms.is_some(),
                challenge: None,
                rivals: BTreeMap::new(),
                holder_challenge_us: None,
            });
        }
        let rivals = self.iter_records(seats, generation).filter(|record| welcome_nonce.is_some() && record.id != id);
        let rival_starts_us = Vec::from_iter(rivals.map(|record| (record.id, record.start_us)));
        let index = known_index.unwrap_or(self.records.len() - 1);
        let record = &mut self.records[index];
        record.start_us = record.start_us.min(now_us - age_us);
        if let Some(nonce) = welcome_nonce.filter(|_| !rival_starts_us.is_empty()) {
            record.challenge = Some(Box::new(Challenge { nonce, sent_us: now_us, rival_starts_us }));
        } else if let Some(challenge) = record.challenge.take_if(|challenge| challenge.nonce == hello.client_nonce) {
            // The age is rounded down, and too low if the session's own clock has stopped since an earlier hello.
            let earliest_start_us = record.start_us.min(challenge.sent_us - age_us - 1000);
            for (rival_id, rival_start_us) in challenge.rival_starts_us {
                *record.rivals.entry(rival_id).or_default() |= rival_start_us < earliest_start_us;
            }
        }
        let is_new = known_index.is_none() || hello.sequence > record.highest_sequence;
        record.highest_sequence = record.highest_sequence.max(hello.sequence);
        is_new
    }

    fn find_holder(&self, history: &History, sender: Sender) -> Option<&SessionRecord> {
        let holder_id = history.get_group_state(sender.seats)?.session_id?;
        self.find_index(sender.seats, sender.generation, holder_id).map(|index| &self.records[index])
    }

    /// Returns whether `sender` is proven to have started before the session that holds its seats in `history`.
    #[cold]
    pub fn precedes_holder(&self, history: &History, sender: Sender) -> bool {
        self.find_holder(history, sender).is_some_and(|holder| holder.rivals.get(&sender.session_id) == Some(&true))
    }

    /// Returns the sessions that are proven to have started before `sender`.
    pub fn list_older_sessions(&self, sender: Sender) -> Vec<SessionId> {
        let index = self.find_index(sender.seats, sender.generation, sender.session_id);
        let rivals = index.into_iter().flat_map(|index| &self.records[index].rivals);
        rivals.filter_map(|(id, is_older)| is_older.then_some(*id)).collect()
    }

    /// Judges the claim of `sender` against the holder in `history`. A session that only seems older waits for the
    /// holder's age, which is requested twice within `timeout_us`. Without that, it waits for another replica's decision.
    pub fn judge_claim(
        &mut self,
        now_us: u64,
        history: &History,
        sender: Sender,
        timeout_us: Option<u64>,
    ) -> ClaimVerdict {
        let index = self.find_index(sender.seats, sender.generation, sender.session_id);
        let Some((holder, index)) = self.find_holder(history, sender).zip(index) else { return ClaimVerdict::Accept };
        match holder.rivals.get(&sender.session_id) {
            Some(true) => return ClaimVerdict::Withhold,
            None if holder.has_stated_age && self.records[index].start_us < holder.start_us => {}
            _ => return ClaimVerdict::Accept,
        }
        let Some(timeout_us) = timeout_us else { return ClaimVerdict::Withhold };
        let (holder_id, record) = (holder.id, &mut self.records[index]);
        match record.holder_challenge_us {
            Some((first_us, _)) if now_us >= first_us + timeout_us => ClaimVerdict::Accept,
            Some((_, last_us)) if now_us < last_us + timeout_us / 2 => ClaimVerdict::Withhold,
            times_us => {
                record.holder_challenge_us = Some((times_us.map_or(now_us, |(first_us, _)| first_us), now_us));
                ClaimVerdict::ChallengeHolder(holder_id)
            }
        }
    }
}

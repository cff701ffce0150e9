//! What hellos show about the sessions of each token: which hellos are new, and which session started first.
//!
//! Each welcome is a challenge, which the client answers with its age. That is at least its age at the welcome. Another
//! session's earlier hellos give at most its age at the welcome. Neither a delay nor a stop of the local clock can thus
//! make a session count as the older one. See `journal/record-older-session-supersedes-newer.md`.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use framelog_protocol::{HandshakeNonce, Hello, History, MAX_CLAIM_COUNT, MemberId, SeatSet, SessionId};

use crate::message::Sender;

/// The node does not discount a shorter jump of its clock.
const MAX_CLOCK_ERROR_US: i64 = 100_000;
/// A holder that is silent for this long counts as gone.
const HOLDER_TIMEOUT_US: u64 = 2_000_000;
const CHALLENGE_INTERVAL_US: u64 = 1_000_000;
/// A holder that is heard but never states its age delays a claim no longer.
const MAX_CLAIM_DELAY_US: u64 = 10_000_000;

/// How the replica that decides a claim hears the holder of its seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HolderPath {
    Silent,
    Direct,
    Relayed(MemberId),
}

/// How a session that does not hold its seats compares with the one that does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClaimVerdict {
    Accept,
    /// The session is older, or may be.
    Withhold,
    /// The same, and this session must be made to repeat its handshake: the holder, or after a stall the claimant.
    ChallengeHolder(SessionId),
    /// Only this follower, which relays the holder, can compare the two.
    AskRelay(MemberId),
}

/// A claim that waits for the holder's age.
#[derive(Debug)]
struct ClaimWait {
    start_us: u64,
    claimant_heard_us: u64,
    holder_heard_us: u64,
    next_challenge_us: u64,
}

#[derive(Debug)]
struct Challenge {
    nonce: HandshakeNonce,
    sent_us: i64,
    /// The `start_us` of each other session at that time.
    rival_starts_us: Vec<(SessionId, i64)>,
    precedes_stall: bool,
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
    /// `start_us` without the stalls that `discount_stall` has added.
    undiscounted_start_us: i64,
    /// `start_us` may be late by a stall, because the session has answered no challenge that was sent after it.
    is_start_stale: bool,
    has_stated_age: bool,
    challenge: Option<Box<Challenge>>,
    /// The sessions that an answered challenge has compared with this one, and whether each is proven older.
    rivals: BTreeMap<SessionId, bool>,
    claim_wait: Option<Box<ClaimWait>>,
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
                undiscounted_start_us: i64::MAX,
                is_start_stale: false,
                has_stated_age: hello.session_age_ms.is_some(),
                challenge: None,
                rivals: BTreeMap::new(),
                claim_wait: None,
            });
        }
        let rivals = self.iter_records(seats, generation).filter(|record| welcome_nonce.is_some() && record.id != id);
        let rival_starts_us = Vec::from_iter(rivals.map(|record| (record.id, record.start_us)));
        let index = known_index.unwrap_or(self.records.len() - 1);
        if now_us - age_us < self.records[index].start_us {
            // A comparison that proved nothing may do so now.
            self.records
                .iter_mut()
                .for_each(|other| other.rivals.retain(|rival_id, is_older| *is_older || *rival_id != id));
            if self.records[index].is_start_stale {
                for challenge in self.records.iter_mut().filter_map(|other| other.challenge.as_deref_mut()) {
                    challenge.rival_starts_us.retain(|(rival_id, _)| challenge.precedes_stall || *rival_id != id);
                }
            }
        }
        let record = &mut self.records[index];
        record.start_us = record.start_us.min(now_us - age_us);
        record.undiscounted_start_us = record.undiscounted_start_us.min(now_us - age_us);
        if let Some(nonce) = welcome_nonce.filter(|_| !rival_starts_us.is_empty()) {
            record.challenge =
                Some(Box::new(Challenge { nonce, sent_us: now_us, rival_starts_us, precedes_stall: false }));
        } else if let Some(challenge) = record.challenge.take_if(|challenge| challenge.nonce == hello.client_nonce) {
            record.is_start_stale &= challenge.precedes_stall;
            // The age is too low if the session's own clock has stopped since an earlier hello.
            let earliest_start_us = record.start_us.min(challenge.sent_us - age_us - MAX_CLOCK_ERROR_US);
            for (rival_id, rival_start_us) in challenge.rival_starts_us {
                *record.rivals.entry(rival_id).or_default() |= rival_start_us < earliest_start_us;
            }
        }
        let is_new = known_index.is_none() || hello.sequence > record.highest_sequence;
        record.highest_sequence = record.highest_sequence.max(hello.sequence);
        is_new
    }

    /// A stall looks like a jump of the clock, which would make every known session seem older.
    pub fn discount_stall(&mut self, stall_us: u64) {
        for record in &mut self.records {
            record.start_us = record.start_us.saturating_add_unsigned(stall_us);
            record.is_start_stale = record.has_stated_age;
            record.challenge.iter_mut().for_each(|challenge| challenge.precedes_stall = true);
        }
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

    /// Judges the claim of `sender` against the holder in `history`. A session that may be older waits for the holder's age.
    /// Without `holder_path`, it waits for another replica's decision.
    pub fn judge_claim(
        &mut self,
        now_us: u64,
        history: &History,
        sender: Sender,
        holder_path: Option<HolderPath>,
    ) -> ClaimVerdict {
        let holder_id = history.get_group_state(sender.seats).and_then(|state| state.session_id);
        let index = self.find_index(sender.seats, sender.generation, sender.session_id);
        let Some((holder_id, index)) = holder_id.zip(index) else { return ClaimVerdict::Accept };
        let holder = self.find_holder(history, sender);
        let claimant = &self.records[index];
        let challenged_id = match holder.map(|holder| (holder, holder.rivals.get(&sender.session_id))) {
            Some((_, Some(true))) => return ClaimVerdict::Withhold,
            Some((holder, _)) if !holder.has_stated_age => return ClaimVerdict::Accept,
            Some((holder, None)) if claimant.start_us < holder.start_us => holder_id,
            Some((holder, _))
                if claimant.is_start_stale && claimant.undiscounted_start_us < holder.undiscounted_start_us =>
            {
                claimant.id
            }
            None if matches!(holder_path, Some(HolderPath::Relayed(_))) || claimant.claim_wait.is_some() => holder_id,
            _ => return ClaimVerdict::Accept,
        };
        match holder_path {
            Some(path) => self.records[index].advance_claim_wait(now_us, challenged_id, path),
            None => ClaimVerdict::Withhold,
        }
    }

    pub fn contains_session(&self, sender: Sender) -> bool {
        self.find_index(sender.seats, sender.generation, sender.session_id).is_some()
    }
}

impl SessionRecord {
    fn advance_claim_wait(&mut self, now_us: u64, challenged_id: SessionId, holder_path: HolderPath) -> ClaimVerdict {
        self.claim_wait.take_if(|wait| now_us >= wait.claimant_heard_us + HOLDER_TIMEOUT_US);
        let wait = self.claim_wait.get_or_insert_with(|| {
            Box::new(ClaimWait {
                start_us: now_us,
                claimant_heard_us: now_us,
                holder_heard_us: now_us,
                next_challenge_us: 0,
            })
        });
        wait.claimant_heard_us = now_us;
        if holder_path != HolderPath::Silent {
            wait.holder_heard_us = now_us;
        }
        let deadline_us = (wait.holder_heard_us + HOLDER_TIMEOUT_US).min(wait.start_us + MAX_CLAIM_DELAY_US);
        match holder_path {
            _ if now_us >= deadline_us => ClaimVerdict::Accept,
            HolderPath::Relayed(relay_id) => ClaimVerdict::AskRelay(relay_id),
            _ if now_us < wait.next_challenge_us => ClaimVerdict::Withhold,
            _ => {
                wait.next_challenge_us = now_us + CHALLENGE_INTERVAL_US;
                ClaimVerdict::ChallengeHolder(challenged_id)
            }
        }
    }
}

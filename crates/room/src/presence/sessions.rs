//! What hellos show about the sessions of each token: which hellos are new, and which session started first.
//!
//! Each welcome is a challenge, which the client answers with its age. That is at least its age at the welcome. Another
//! session's earlier hellos give at most its age at the welcome. Neither a delay nor a stop of the local clock can thus
//! make a session count as the older one. If a session keeps answering too late for that proof, its hellos date it.
//!
//! A lower bound of an age and the result of a comparison hold on any replica, so replicas report them to each other.
//! See `journal/seats/record-older-session-supersedes-newer.md`.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use framelog_protocol::{HandshakeNonce, Hello, History, MAX_CLAIM_COUNT, SessionId};

use crate::message::{Sender, SessionKey, SessionReport, SessionRole};

/// The node does not discount a shorter jump of its clock.
const MAX_CLOCK_ERROR_US: i64 = 100_000;
/// A holder that is silent for this long counts as gone.
const HOLDER_TIMEOUT_US: u64 = 2_000_000;
const CHALLENGE_INTERVAL_US: u64 = 1_000_000;
/// After this many challenges without a proof, the starts that the hellos imply decide.
const MAX_CHALLENGE_COUNT: u32 = 4;
/// A holder that is heard but never states its age delays a claim no longer.
const MAX_CLAIM_DELAY_US: u64 = 10_000_000;
/// How long a claim waits for a report of a holder that this replica does not know. It exceeds a round trip between zones.
const UNKNOWN_HOLDER_TIMEOUT_US: u64 = 300_000;
const QUERY_INTERVAL_US: u64 = 50_000;
/// A report that moves a start by less is ignored, so that jitter between the replicas discards no comparison.
const REPORT_TOLERANCE_US: i64 = 10_000;

/// How a session that does not hold its seats compares with the one that does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClaimVerdict {
    Accept,
    /// The session is older, or may be.
    Withhold,
    /// The same, and the replicas must compare it with this holder.
    QueryHolder(SessionKey),
    /// The same, and it must state its own age again, because this replica has stalled.
    ChallengeClaimant,
}

/// A claim that waits for the holder's age.
#[derive(Debug)]
struct ClaimWait {
    start_us: u64,
    claimant_contact_time_us: u64,
    holder_contact_time_us: u64,
    next_query_us: u64,
}

#[derive(Debug)]
struct Challenge {
    nonce: HandshakeNonce,
    sent_us: i64,
    /// The `start_us` of each other session at that time.
    competing_starts_us: Vec<(SessionId, i64)>,
    precedes_stall: bool,
}

#[derive(Debug)]
struct SessionRecord {
    key: SessionKey,
    /// It is `None` if the session is known only from reports.
    highest_sequence: Option<u32>,
    /// This replica may have forgotten earlier hellos of the session, which has answered no challenge since.
    may_be_replayed: bool,
    /// The earliest local time of the start that a hello or a report has implied. It is late by its delay, and early by any
    /// stop of the local clock. It is negative before the clock's origin.
    start_us: i64,
    /// `start_us` without the stalls that `discount_stall` has added.
    undiscounted_start_us: i64,
    /// `start_us` may be late by a stall, because the session has answered no challenge that was sent after it.
    is_start_stale: bool,
    /// When the latest hello that is no replay arrived.
    hello_us: u64,
    challenge: Option<Box<Challenge>>,
    next_challenge_us: u64,
    /// How often the session has been made to repeat its handshake, since an inconclusive answer last counted.
    forced_challenge_count: u32,
    /// The sessions that an answered challenge has compared with this one, and whether each is proven older.
    rivals: BTreeMap<SessionId, bool>,
    claim_wait: Option<Box<ClaimWait>>,
}

#[derive(Debug, Default)]
pub(crate) struct Sessions {
    records: Vec<SessionRecord>,
}

impl From<&Hello> for SessionKey {
    fn from(hello: &Hello) -> Self {
        Self { seats: hello.grant.get_seats(), generation: hello.grant.get_generation(), id: hello.session_id }
    }
}

impl Sessions {
    /// Iterates over the sessions that have the token of `key`.
    fn iter_records(&self, key: SessionKey) -> impl Iterator<Item = &SessionRecord> {
        self.records.iter().filter(move |record| SessionKey { id: key.id, ..record.key } == key)
    }

    fn find_index(&self, key: SessionKey) -> Option<usize> {
        self.records.iter().position(|record| record.key == key)
    }

    fn is_token_full(&self, key: SessionKey) -> bool {
        self.iter_records(key).count() >= MAX_CLAIM_COUNT.into()
    }

    /// Forgets the session that the token of `key` has had for the longest time.
    fn remove_oldest_record(&mut self, key: SessionKey) {
        let Some(key) = self.iter_records(key).next().map(|record| record.key) else { return };
        self.records.retain(|record| record.key != key);
        for record in self.records.iter_mut().filter(|record| record.key.seats == key.seats) {
            record.rivals.remove(&key.id);
            record
                .challenge
                .iter_mut()
                .for_each(|challenge| challenge.competing_starts_us.retain(|(id, _)| *id != key.id));
        }
    }

    fn find_or_insert_index(&mut self, key: SessionKey) -> usize {
        self.records.retain(|record| record.key.seats != key.seats || record.key.generation >= key.generation);
        self.find_index(key).unwrap_or_else(|| {
            let may_be_replayed = self.is_token_full(key);
            if may_be_replayed {
                self.remove_oldest_record(key);
            }
            self.records.push(SessionRecord {
                key,
                highest_sequence: None,
                may_be_replayed,
                start_us: i64::MAX,
                undiscounted_start_us: i64::MAX,
                is_start_stale: false,
                hello_us: 0,
                challenge: None,
                next_challenge_us: 0,
                forced_challenge_count: 0,
                rivals: BTreeMap::new(),
                claim_wait: None,
            });
            self.records.len() - 1
        })
    }

    /// Records that the session at `index` started no later than `start_us`.
    fn limit_start(&mut self, index: usize, start_us: i64, is_reported: bool) {
        let record = &mut self.records[index];
        record.undiscounted_start_us = record.undiscounted_start_us.min(start_us);
        if start_us + if is_reported { REPORT_TOLERANCE_US } else { 0 } >= record.start_us {
            return;
        }
        record.start_us = start_us;
        let (id, is_stale) = (record.key.id, record.is_start_stale);
        // A comparison that proved nothing may do so now.
        for other in &mut self.records {
            other.rivals.retain(|competitor_id, is_older| *is_older || *competitor_id != id);
            if let Some(challenge) = other.challenge.as_mut().filter(|_| is_stale || is_reported) {
                challenge
                    .competing_starts_us
                    .retain(|(competitor_id, _)| challenge.precedes_stall || *competitor_id != id);
            }
        }
    }

    /// Records a player's `hello`, and the `welcome_nonce` of a connection that it has opened. Returns false if it may be
    /// a replay of one that this replica has had.
    pub fn record_hello(&mut self, now_us: u64, hello: &Hello, welcome_nonce: Option<HandshakeNonce>) -> bool {
        let key = SessionKey::from(hello);
        let (now_us, age_us) = (now_us as i64, i64::from(hello.session_age_ms) * 1000);
        let index = self.find_or_insert_index(key);
        let rivals = self.iter_records(key).filter(|record| welcome_nonce.is_some() && record.key != key);
        let competing_starts_us = Vec::from_iter(rivals.map(|record| (record.key.id, record.start_us)));
        self.limit_start(index, now_us - age_us, false);
        let record = &mut self.records[index];
        if let Some(nonce) = welcome_nonce.filter(|_| !competing_starts_us.is_empty()) {
            record.challenge =
                Some(Box::new(Challenge { nonce, sent_us: now_us, competing_starts_us, precedes_stall: false }));
        } else if let Some(challenge) = record.challenge.take_if(|challenge| challenge.nonce == hello.client_nonce) {
            record.is_start_stale &= challenge.precedes_stall;
            record.may_be_replayed = false;
            // The age is too low if the session's own clock has stopped since an earlier hello.
            let earliest_start_us = record.start_us.min(challenge.sent_us - age_us - MAX_CLOCK_ERROR_US);
            let is_last_attempt = record.forced_challenge_count >= MAX_CHALLENGE_COUNT && !challenge.precedes_stall;
            if is_last_attempt {
                record.forced_challenge_count = 0;
            }
            for (competitor_id, competing_start_us) in challenge.competing_starts_us {
                let seems_older = competing_start_us < record.start_us - MAX_CLOCK_ERROR_US;
                let is_older = competing_start_us < earliest_start_us || (seems_older && is_last_attempt);
                // A late answer, as after a lost welcome, leaves open what a prompt one would prove.
                if is_older || !seems_older {
                    *record.rivals.entry(competitor_id).or_default() |= is_older;
                }
            }
        }
        let is_new = Some(hello.sequence) > record.highest_sequence && !record.may_be_replayed;
        if is_new {
            record.hello_us = now_us as u64;
        }
        record.highest_sequence = record.highest_sequence.max(Some(hello.sequence));
        is_new
    }

    /// Returns when `hello` would have arrived without a wait for handshakes or in a queue, by its age and its session's
    /// start. Returns `None` if no hello or report of that session is recorded.
    pub fn estimate_arrival_us(&self, hello: &Hello) -> Option<u64> {
        let start_us = self.records[self.find_index(hello.into())?].undiscounted_start_us;
        Some((u64::from(hello.session_age_ms) * 1000).saturating_add_signed(start_us))
    }

    pub fn record_report(&mut self, now_us: u64, report: SessionReport) {
        let index = self.find_or_insert_index(report.key);
        self.limit_start(index, now_us as i64 - i64::from(report.age_ms) * 1000, true);
        if let SessionRole::Holder { claimant_id, is_in_contact, is_claimant_older } = report.role
            && let Some(claimant_index) = self.find_index(SessionKey { id: claimant_id, ..report.key })
        {
            if let Some(is_older) = is_claimant_older {
                *self.records[index].rivals.entry(claimant_id).or_default() |= is_older;
            }
            if let Some(wait) = self.records[claimant_index].claim_wait.as_mut().filter(|_| is_in_contact) {
                wait.holder_contact_time_us = now_us;
            }
        }
    }

    pub fn build_report(&self, now_us: u64, key: SessionKey, role: SessionRole) -> Option<SessionReport> {
        let record = &self.records[self.find_index(key)?];
        // One token's launches must not cause unlimited reports.
        if record.may_be_replayed && role == SessionRole::New {
            return None;
        }
        let age_ms = ((now_us as i64 - record.start_us) / 1000).clamp(0, u32::MAX.into()) as u32;
        Some(SessionReport { key, age_ms, role })
    }

    /// Returns whether `competitor_id` is proven older than the session `key`, if a challenge has compared them.
    pub fn get_comparison(&self, key: SessionKey, competitor_id: SessionId) -> Option<bool> {
        self.records[self.find_index(key)?].rivals.get(&competitor_id).copied()
    }

    /// Returns whether the session `key` may be made to repeat its handshake now, and counts that if so.
    pub fn take_due_challenge(&mut self, now_us: u64, key: SessionKey) -> bool {
        let record = self.records.iter_mut().find(|record| record.key == key && now_us >= record.next_challenge_us);
        let Some(record) = record else { return false };
        record.next_challenge_us = now_us + CHALLENGE_INTERVAL_US;
        record.forced_challenge_count += 1;
        true
    }

    /// A stall looks like a jump of the clock, which would make every known session seem older.
    pub fn discount_stall(&mut self, stall_us: u64) {
        for record in &mut self.records {
            record.start_us = record.start_us.saturating_add_unsigned(stall_us);
            record.is_start_stale = true;
            record.challenge.iter_mut().for_each(|challenge| challenge.precedes_stall = true);
        }
    }

    fn find_holder(&self, history: &History, sender: Sender) -> Option<&SessionRecord> {
        let holder_id = history.get_group_state(sender.seats)?.session_id?;
        self.find_index(SessionKey { id: holder_id, ..sender.get_session_key() }).map(|index| &self.records[index])
    }

    /// Returns whether `sender` is proven to have started before the session that holds its seats in `history`.
    #[cold]
    pub fn precedes_holder(&self, history: &History, sender: Sender) -> bool {
        self.find_holder(history, sender).is_some_and(|holder| holder.rivals.get(&sender.session_id) == Some(&true))
    }

    /// Returns the sessions that are proven to have started before `sender`.
    pub fn list_older_sessions(&self, sender: Sender) -> Vec<SessionId> {
        let index = self.find_index(sender.get_session_key());
        let rivals = index.into_iter().flat_map(|index| &self.records[index].rivals);
        rivals.filter_map(|(id, is_older)| is_older.then_some(*id)).collect()
    }

    /// Judges the claim of `sender` against the holder in `history`. A session that may be older waits for the holder's age.
    /// Without `has_holder_contact`, it waits for another replica's decision.
    pub fn validate_claim(
        &mut self,
        now_us: u64,
        history: &History,
        sender: Sender,
        has_holder_contact: Option<bool>,
    ) -> ClaimVerdict {
        let holder_id = history.get_group_state(sender.seats).and_then(|state| state.session_id);
        let index = self.find_index(sender.get_session_key());
        let Some((holder_id, index)) = holder_id.zip(index) else { return ClaimVerdict::Accept };
        let holder = self.find_holder(history, sender);
        // A challenged holder sends only hellos until its handshake is complete.
        let is_holder_connecting = holder.is_some_and(|holder| now_us < holder.hello_us + CHALLENGE_INTERVAL_US);
        let claimant = &self.records[index];
        let query = ClaimVerdict::QueryHolder(SessionKey { id: holder_id, ..claimant.key });
        let verdict = match holder.map(|holder| (holder, holder.rivals.get(&sender.session_id))) {
            None => return self.records[index].advance_claim_wait(now_us, UNKNOWN_HOLDER_TIMEOUT_US, false, query),
            Some((_, Some(true))) => return ClaimVerdict::Withhold,
            Some((holder, _))
                if claimant.is_start_stale
                    && claimant.highest_sequence.is_some()
                    && claimant.undiscounted_start_us < holder.undiscounted_start_us =>
            {
                ClaimVerdict::ChallengeClaimant
            }
            Some((holder, None)) if claimant.start_us < holder.start_us => query,
            Some(_) => return ClaimVerdict::Accept,
        };
        match has_holder_contact {
            Some(is_in_contact) => self.records[index].advance_claim_wait(
                now_us,
                MAX_CLAIM_DELAY_US,
                is_in_contact || is_holder_connecting,
                verdict,
            ),
            None => ClaimVerdict::Withhold,
        }
    }

    pub fn contains_session(&self, key: SessionKey) -> bool {
        self.find_index(key).is_some()
    }
}

impl SessionRecord {
    /// Returns `verdict` at most once in `QUERY_INTERVAL_US`, until the wait ends.
    fn advance_claim_wait(
        &mut self,
        now_us: u64,
        timeout_us: u64,
        has_holder_contact: bool,
        verdict: ClaimVerdict,
    ) -> ClaimVerdict {
        self.claim_wait.take_if(|wait| now_us >= wait.claimant_contact_time_us + HOLDER_TIMEOUT_US);
        let wait = self.claim_wait.get_or_insert_with(|| {
            Box::new(ClaimWait {
                start_us: now_us,
                claimant_contact_time_us: now_us,
                holder_contact_time_us: now_us,
                next_query_us: 0,
            })
        });
        wait.claimant_contact_time_us = now_us;
        if has_holder_contact {
            wait.holder_contact_time_us = now_us;
        }
        if now_us >= (wait.holder_contact_time_us + HOLDER_TIMEOUT_US).min(wait.start_us + timeout_us) {
            ClaimVerdict::Accept
        } else if now_us < wait.next_query_us {
            ClaimVerdict::Withhold
        } else {
            wait.next_query_us = now_us + QUERY_INTERVAL_US;
            verdict
        }
    }
}

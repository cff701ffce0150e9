//! Who may see which committed entries, and whose reports a recovery needs. See `journal/stable-prefix.md`.
//!
//! A recovery from two logs keeps only what its witnesses have. So everyone else gets only the stable prefix:
//! spectators, the room API, and a session that an old log does not name. The model check drives these functions too.

use framelog_protocol::{Action, Entry, History, LeaseStatus, Refusal, SeatSet, SeatState, SeatStatus, SessionId};
use framelog_replication::{Log, Replica, WitnessReport};

use crate::closure_confirmation::is_confirmation_pending;
use crate::committed::CommittedLog;

/// Iterates over the claims of `seats` among the entries `start..end`, each with the log length that includes it.
fn find_claims(log: &Log, start: u32, end: u32, seats: SeatSet) -> impl Iterator<Item = (u32, SessionId)> {
    (start + 1..).zip(log.get_payloads(start, end)).filter_map(move |(length, payload)| match Entry::decode(payload) {
        Ok(Entry::Claimed { seats: claimed_seats, session_id }) if claimed_seats == seats => Some((length, session_id)),
        _ => None,
    })
}

/// Returns the log length that includes the first entry from `start` on that closes `seats`.
fn find_closure(log: &Log, start: u32, seats: SeatSet) -> Option<u32> {
    let closures = [Entry::Left { seats }, Entry::Expired { seats }, Entry::Kicked { seats }];
    let is_closure = |payload| Entry::decode(payload).is_ok_and(|entry| closures.contains(&entry));
    log.get_payloads(start, log.get_length()).position(is_closure).map(|index| start + 1 + index as u32)
}

/// Returns the log length that includes the claim which supersedes `session_id`, if the stable prefix still names that
/// session as the holder of `seats`.
#[cold]
fn find_unstable_supersession(
    replica: &Replica,
    history: &History,
    seats: SeatSet,
    session_id: SessionId,
) -> Option<u32> {
    let length = history.get_length();
    let mut claims = find_claims(replica.get_log(), replica.get_stable_length().min(length), length, seats);
    let (claim_length, _) = claims.next()?;
    (history.iter_superseded_sessions(seats).nth(claims.count()) == Some(session_id)).then_some(claim_length)
}

#[inline]
fn has_first_claim(state: &SeatState) -> bool {
    (state.claim_count, state.generation) == (1, 0)
}

/// Returns how many entries of the committed `history` a session may get. It is a witness until its seats close or
/// another session claims them.
#[inline]
pub fn get_visible_length(replica: &Replica, history: &History, seats: SeatSet, session_id: SessionId) -> u32 {
    let (stable_length, length) = (replica.get_stable_length().min(history.get_length()), history.get_length());
    // A log without a seat's first claim has an unclaimed seat, which blocks its recovery.
    let is_witness = history.get_group_state(seats).is_some_and(|state| {
        state.session_id == Some(session_id)
            && (has_first_claim(state) || find_claims(replica.get_log(), stable_length, length, seats).next().is_none())
    });
    match history.get_group_state(seats) {
        _ if !is_witness => find_unstable_supersession(replica, history, seats, session_id).unwrap_or(stable_length),
        Some(state) if state.is_closed() => find_closure(replica.get_log(), stable_length, seats).unwrap_or(0),
        _ => length,
    }
}

/// Returns whether the room API or a refusal reveals `entry`, other than through the frame count.
#[inline]
pub(crate) fn is_reported_event(entry: &Entry) -> bool {
    match entry {
        Entry::Action { action, .. } => matches!(action, Action::Outcome { .. }),
        Entry::Frame(_) | Entry::Internal | Entry::BackendCommand { .. } | Entry::Finished { .. } => false,
        _ => true,
    }
}

/// Returns whether a session may be told of `refusal`. The entry behind it must be stable, because a recovery may have
/// discarded it without this replica's knowledge.
///
/// A closure must also be known to a follower as stable, and have its confirmation.
#[cold]
pub(crate) fn is_refusal_final(
    now_us: u64,
    replica: &Replica,
    committed: &CommittedLog,
    refusal: Refusal,
    seats: SeatSet,
    session_id: SessionId,
) -> bool {
    let Some(history) = committed.get_history() else { return false };
    let (log, commit_length) = (replica.get_log(), replica.get_commit_length());
    let stable_length = match refusal {
        Refusal::Superseded => return find_unstable_supersession(replica, history, seats, session_id).is_none(),
        Refusal::SeatLeft | Refusal::SeatExpired | Refusal::Kicked | Refusal::Replaced
            if is_confirmation_pending(now_us, replica, committed) =>
        {
            return false;
        }
        Refusal::RoomEnded => replica.get_stable_length(),
        _ => replica.get_shared_stable_length().max(log.get_tail_start()).min(commit_length),
    };
    !log.get_payloads(stable_length, commit_length).any(|payload| match (refusal, Entry::decode(payload)) {
        (Refusal::RoomEnded, Ok(Entry::Ended(_))) => true,
        (Refusal::SeatLeft, Ok(Entry::Left { seats: closed_seats }))
        | (Refusal::SeatExpired, Ok(Entry::Expired { seats: closed_seats }))
        | (Refusal::Kicked, Ok(Entry::Kicked { seats: closed_seats }))
        | (Refusal::Replaced, Ok(Entry::Reopened { seats: closed_seats })) => seats.is_subset(closed_seats),
        _ => false,
    })
}

/// Takes in a seated session's acknowledgement of `length` entries, and returns whether the stable prefix grew. One from
/// a later epoch, or of entries that are not committed here, is of another log.
#[inline]
pub fn handle_acknowledgement(replica: &mut Replica, epoch: u64, length: u32) -> bool {
    (replica.get_stable_length() + 1..=replica.get_commit_length()).contains(&length)
        && epoch <= replica.get_committed_epoch()
        && replica.mark_stable(length)
}

/// Returns whether the first player of a seat may still join.
#[inline]
pub(crate) fn has_unclaimed_seat(history: &History) -> bool {
    history.get_seats().iter().any(|state| state.status == SeatStatus::Unclaimed && state.generation == 0)
}

/// Returns whether the committed `history` needs no acknowledgement: an unclaimed seat blocks every recovery from a
/// shorter log, or a player is known to have the end.
#[inline]
pub fn is_stable_without_acknowledgement(history: &History) -> bool {
    let seats = history.get_seats();
    has_unclaimed_seat(history)
        || (history.has_ended() && (0..seats.len()).any(|seat| history.has_finished(SeatSet::from_seat(seat))))
}

/// Extends the stable prefix to the first prefix of the committed `history` that has a witness. No recovery from two
/// nodes continues a shorter one.
#[cold]
pub fn skip_prefixes_without_witness(replica: &mut Replica, history: &History) {
    let stable_length = replica.get_stable_length().min(history.get_length());
    let payloads = replica.get_log().get_payloads(stable_length, history.get_length());
    let entries =
        (stable_length..).zip(payloads).filter_map(|(index, bytes)| Some((index, Entry::decode(bytes).ok()?)));
    let events: Vec<_> = entries.filter(|(_, entry)| is_reported_event(entry)).collect();
    // Undoes the events of `group`, newest first.
    let find_witnessed_length = |&group: &SeatSet| {
        let state = history.get_group_state(group)?;
        let (mut has_witness, mut claim_count) = (state.status == SeatStatus::Claimed, state.claim_count);
        let mut witnessed_length = None;
        for (index, entry) in events.iter().rev() {
            witnessed_length = has_witness.then_some(index + 1).or(witnessed_length);
            match *entry {
                Entry::Claimed { seats, .. } if seats == group => {
                    claim_count = claim_count.saturating_sub(1);
                    has_witness = claim_count > 0;
                }
                Entry::Left { seats } | Entry::Expired { seats } | Entry::Kicked { seats } if seats == group => {
                    has_witness = claim_count > 0;
                }
                // The count of the previous generation is unknown.
                Entry::Reopened { seats } if seats == group => claim_count = u8::MAX,
                _ => {}
            }
        }
        has_witness.then_some(stable_length).or(witnessed_length)
    };
    let length = history.get_creation().seat_groups.iter().filter_map(find_witnessed_length).min();
    replica.mark_stable(length.unwrap_or(history.get_length()));
}

/// Returns whether a recovery of a log with the `committed` history goes ahead without the report of `seats`.
/// A backfilled seat has no witness before its claim: a shorter log shows it as closed, so that claim must be stable.
pub(crate) fn is_report_optional(committed: &History, seats: SeatSet) -> bool {
    let is_vacant = |state: &SeatState| state.is_closed() || (state.generation > 0 && state.session_id.is_none());
    committed.get_group_state(seats).is_some_and(is_vacant)
}

/// A session's answer to a recovery from two nodes.
#[derive(Clone, Copy, Debug)]
pub struct SessionReport {
    pub report: WitnessReport,
    pub lease_status: LeaseStatus,
}

impl SessionReport {
    /// Accepts the initial lease of a seat's first session. Everything before its committed claim was stable at once, so no
    /// leader began to wait for an acknowledgement before that session started.
    fn with_committed_claim(self, state: &SeatState) -> Self {
        let is_accepted = self.lease_status == LeaseStatus::Initial && has_first_claim(state);
        if is_accepted { Self { lease_status: LeaseStatus::Current, ..self } } else { self }
    }
}

/// Returns the reports that a recovery of `log` from two nodes needs, or `None` if `find_report` lacks one.
///
/// Another log may have replaced a claim beyond the `committed` history, so the seat's previous session must report too.
/// That is unnecessary if any witness has received the claim. Nor does a seat report whose closure a witness has received,
/// which proves that entry committed.
///
/// Unless the room has ended, one witness must have a claim that is known to be committed. Nobody else can tell that
/// the room did not go on. One witness must also be current, which shows that no leader has released later entries.
pub fn select_reports(
    log: &Log,
    committed: &History,
    mut find_report: impl FnMut(SeatSet, SessionId) -> Option<SessionReport>,
) -> Option<Vec<WitnessReport>> {
    // Each possible holder's report, with the length that includes the entry that supersedes it or closes its seats.
    let mut holders = Vec::new();
    // For each seat group, the received lengths at which it is known to have a witness.
    let mut witnessed_ranges = Vec::new();
    for &seats in committed.get_creation().seat_groups.iter().filter(|_| !committed.has_ended()) {
        let first_index = holders.len();
        let state = committed.get_group_state(seats)?;
        let mut report = state.session_id.and_then(|id| Some(find_report(seats, id)?.with_committed_claim(state)));
        for (length, session_id) in find_claims(log, committed.get_length(), log.get_length(), seats) {
            holders.push((std::mem::replace(&mut report, find_report(seats, session_id)), Some(length)));
        }
        let claim_length = holders[first_index..].last().and_then(|(_, length)| *length);
        let closure_length = find_closure(log, claim_length.unwrap_or(committed.get_length()), seats);
        holders.push((report, closure_length));
        if is_report_optional(committed, seats) {
            holders.remove(first_index);
            witnessed_ranges.extend(claim_length.map(|length| length..closure_length.unwrap_or(u32::MAX)));
        } else {
            witnessed_ranges.push(0..closure_length.unwrap_or(u32::MAX));
        }
    }
    let reports = holders.iter().filter_map(|(answer, _)| Some(answer.as_ref()?.report));
    let matching_reports = reports.filter(|report| log.get_hash(report.length) == Some(report.chain_hash));
    let received_length = matching_reports.map(|report| report.length).max().unwrap_or(0);
    if !committed.has_ended() && !witnessed_ranges.iter().any(|range| range.contains(&received_length)) {
        return None;
    }
    holders.retain(|(_, superseding_length)| superseding_length.is_none_or(|length| length > received_length));
    let answers: Vec<SessionReport> = holders.into_iter().map(|(answer, _)| answer).collect::<Option<_>>()?;
    (committed.has_ended() || answers.iter().any(|answer| answer.lease_status == LeaseStatus::Current))
        .then(|| answers.iter().map(|answer| answer.report).collect())
}

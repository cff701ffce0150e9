//! Who may see which committed entries, and whose reports a recovery needs. See `journal/stable-prefix.md`.
//!
//! A recovery from two logs keeps only what its witnesses have. So everyone else gets only the stable prefix:
//! spectators, the room API, and a session that an old log does not name. The model check drives these functions too.

use framelog_protocol::{Entry, History, Refusal, SeatSet, SessionId};
use framelog_replication::{Log, Replica, WitnessReport};

/// Iterates over the claims of `seats` among the entries `start..end`, each with the log length that includes it.
fn find_claims(log: &Log, start: u32, end: u32, seats: SeatSet) -> impl Iterator<Item = (u32, SessionId)> {
    (start + 1..).zip(log.get_payloads(start, end)).filter_map(move |(length, payload)| match Entry::decode(payload) {
        Ok(Entry::Claimed { seats: claimed_seats, session_id }) if claimed_seats == seats => Some((length, session_id)),
        _ => None,
    })
}

/// Returns how many entries of the committed `history` a seated session may get.
#[inline]
pub fn get_visible_length(replica: &Replica, history: &History, seats: SeatSet, session_id: SessionId) -> u32 {
    let (stable_length, length) = (replica.get_stable_length().min(history.get_length()), history.get_length());
    // A log without a seat's first claim has an unclaimed seat, which blocks its recovery.
    let is_witness = history.get_group_state(seats).is_some_and(|state| {
        state.session_id == Some(session_id)
            && (state.claim_count == 1 || find_claims(replica.get_log(), stable_length, length, seats).next().is_none())
    });
    if is_witness { length } else { stable_length }
}

/// Returns whether `seats` may be told of `refusal`. A replica without a leader may have committed an end or an expiry
/// that a recovery has discarded, so there that entry must be stable.
#[cold]
pub(crate) fn is_refusal_final(replica: &Replica, refusal: Refusal, seats: SeatSet) -> bool {
    let mut unstable_payloads =
        replica.get_log().get_payloads(replica.get_stable_length(), replica.get_commit_length());
    replica.get_leader().is_some()
        || !unstable_payloads.any(|payload| match (refusal, Entry::decode(payload)) {
            (Refusal::RoomEnded, Ok(Entry::Ended(_))) => true,
            (Refusal::SeatExpired, Ok(Entry::Expired { seats: expired_seats })) => seats.is_subset(expired_seats),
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

/// Returns whether the committed `history` needs no acknowledgement: an unclaimed seat blocks every recovery from a
/// shorter log, or a player is known to have the end, or no player is left.
#[inline]
pub fn is_stable_without_acknowledgement(history: &History) -> bool {
    let seats = history.get_seats();
    seats.iter().any(|state| state.session_id.is_none() && !state.is_closed())
        || seats.iter().all(|state| state.is_closed())
        || (history.has_ended() && (0..seats.len()).any(|seat| history.has_finished(SeatSet::from_seat(seat))))
}

/// Returns whether a recovery of a log with the `committed` history goes ahead without the report of `seats`.
pub(crate) fn is_report_optional(committed: &History, seats: SeatSet) -> bool {
    committed.has_ended() || committed.get_group_state(seats).is_some_and(|state| state.is_closed())
}

/// Returns the reports that a recovery of `log` from two nodes needs, or `None` if `find_report` lacks one.
///
/// Another log may have replaced a claim beyond the `committed` history, so the seat's previous session must report too.
/// That is unnecessary if any witness has received the claim.
pub fn select_reports(
    log: &Log,
    committed: &History,
    mut find_report: impl FnMut(SeatSet, SessionId) -> Option<WitnessReport>,
) -> Option<Vec<WitnessReport>> {
    // Each possible holder's report, with the length that includes the claim that supersedes it.
    let mut holders = Vec::new();
    for &seats in committed.get_creation().seat_groups.iter().filter(|seats| !is_report_optional(committed, **seats)) {
        let mut report = committed.get_group_state(seats)?.session_id.and_then(|id| find_report(seats, id));
        for (length, session_id) in find_claims(log, committed.get_length(), log.get_length(), seats) {
            holders.push((std::mem::replace(&mut report, find_report(seats, session_id)), Some(length)));
        }
        holders.push((report, None));
    }
    let reports = holders.iter().filter_map(|(report, _)| *report);
    let matching_reports = reports.filter(|report| log.get_hash(report.length) == Some(report.chain_hash));
    let received_length = matching_reports.map(|report| report.length).max().unwrap_or(0);
    holders.retain(|(_, superseding_length)| superseding_length.is_none_or(|length| length > received_length));
    holders.into_iter().map(|(report, _)| report).collect()
}

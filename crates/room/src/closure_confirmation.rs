//! Withholds the refusal of a closed seat until two disks show that the closure is committed.
//!
//! A refused player leaves, and a recovery from two logs needs it unless it knows of that commit. So the leader follows
//! the commit with a *confirmation*, an `Internal` entry without a ballot. Each WAL record of that has the commit length.

use framelog_protocol::{Entry, History, INTERNAL_ENTRY_TAG};
use framelog_replication::{Log, Replica, Role};

use crate::Host;
use crate::committed::CommittedLog;

pub(crate) const CLOSURE_CONFIRMATION: &[u8] = &[INTERNAL_ENTRY_TAG];
/// Exceeds what a leader leaves uncommitted.
const CONFIRMING_FRAMES_US: u64 = 500_000;
/// A confirmation is sent with the commit of its closure, and repeated many times within this.
const MAX_CONFIRMATION_DELAY_US: u64 = 1_000_000;

pub(crate) fn is_closure(entry: &Entry) -> bool {
    matches!(entry, Entry::Left { .. } | Entry::Expired { .. } | Entry::Kicked { .. })
}

/// Has a leader confirm the closures among the first `applied_length` entries. A confirmation stands for all closures
/// before it, so it waits for any later one.
#[cold]
pub(crate) fn propose_closure_confirmation(replica: &mut Replica, applied_length: u32, host: &mut impl Host) {
    let log = replica.get_log();
    let is_awaited =
        |payload| payload == CLOSURE_CONFIRMATION || Entry::decode(payload).is_ok_and(|entry| is_closure(&entry));
    if replica.can_propose()
        && !log.get_payloads(applied_length.max(log.get_tail_start()), log.get_length()).any(is_awaited)
    {
        _ = replica.propose(CLOSURE_CONFIRMATION, host);
    }
}

/// Returns whether a committed closure has a confirmation to wait for. A leader of `c8de75d` appends none.
#[cold]
pub(crate) fn is_confirmation_pending(now_us: u64, replica: &Replica, committed: &CommittedLog) -> bool {
    let Some(history) = committed.get_history().filter(|_| committed.has_unconfirmed_closure()) else { return false };
    let is_omitted_in_lobby = history.get_frame_count() == 0
        && replica.get_role() == Role::Follower
        && history.get_length() == replica.get_log().get_length()
        && now_us >= committed.get_frame_commit_us() + MAX_CONFIRMATION_DELAY_US;
    !is_omitted_in_lobby && !has_confirming_frames(replica.get_log(), history)
}

/// Returns whether so many frames follow the last closure of the committed `history` that the newest was appended after
/// that commit. It then serves as the confirmation.
fn has_confirming_frames(log: &Log, history: &History) -> bool {
    let min_count = history.get_settings().count_frames(CONFIRMING_FRAMES_US) + 3;
    let start = history.get_length().saturating_sub(4 * min_count).max(log.get_tail_start());
    count_frames_since_closure(log.get_payloads(start, history.get_length().max(start))) >= min_count
}

fn count_frames_since_closure<'a>(payloads: impl Iterator<Item = &'a [u8]>) -> u32 {
    let entries = payloads.filter_map(|payload| Entry::decode(payload).ok());
    entries.fold(
        0,
        |count, entry| if is_closure(&entry) { 0 } else { count + u32::from(matches!(entry, Entry::Frame(_))) },
    )
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{FrameDelta, Refusal, SeatSet, SessionId};

    use super::*;
    use crate::stable_prefix::is_refusal_final;
    use crate::test_support::*;

    #[test]
    fn frames_confirm_a_kick_in_a_log_without_confirmations() {
        let (mut replica, mut host) = create_leader();
        let mut append_entry = |entry: &Entry| {
            let mut payload = Vec::new();
            entry.encode(&mut payload);
            replica.propose(&payload, &mut host).unwrap();
            has_confirming_frames(replica.get_log(), &CommittedLog::new(0).decode_log(replica.get_log()).unwrap())
        };
        let frame = Entry::Frame(FrameDelta { kinds: None, changed_seats: SeatSet::EMPTY, changed_inputs: &[] });
        append_entry(&Entry::Started);
        (0..100).for_each(|_| _ = append_entry(&frame));
        assert!(!append_entry(&Entry::Kicked { seats: SeatSet::from_seat(0) }));
        assert_eq!((1..100).find(|_| append_entry(&frame)), Some(SETTINGS.count_frames(CONFIRMING_FRAMES_US) + 3));
    }

    #[test]
    fn a_follower_refuses_a_kicked_player_in_a_lobby_whose_leader_appends_no_confirmation() {
        let ((mut leader, mut host), seats) = (create_leader(), SeatSet::from_seat(0));
        let mut payload = Vec::new();
        Entry::Kicked { seats }.encode(&mut payload);
        leader.propose(&payload, &mut host).unwrap();
        let mut follower = create_current_follower(&mut leader, &mut host);
        for (replica, expected) in [(&mut leader, [false, false]), (&mut follower, [false, true])] {
            let mut committed = CommittedLog::new(0);
            committed.update(0, replica);
            assert!(committed.has_unconfirmed_closure());
            let is_final = |now_us| is_refusal_final(now_us, replica, &committed, Refusal::Kicked, seats, SessionId(1));
            assert_eq!([MAX_CONFIRMATION_DELAY_US - 1, MAX_CONFIRMATION_DELAY_US].map(is_final), expected);
        }
    }
}

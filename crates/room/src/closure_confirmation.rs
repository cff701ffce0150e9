//! Withholds the refusal of a closed seat until two disks show that the closure is committed.
//!
//! A refused player leaves, and a recovery from two logs needs it unless it knows of that commit. So the leader follows
//! the commit with a *confirmation*, an `Internal` entry without a ballot. Each WAL record of that has the commit length.

use framelog_protocol::{Entry, INTERNAL_ENTRY_TAG};
use framelog_replication::Replica;

use crate::Host;

pub(crate) const CLOSURE_CONFIRMATION: &[u8] = &[INTERNAL_ENTRY_TAG];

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

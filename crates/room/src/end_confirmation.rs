//! Withholds a committed end until two disks show that it is committed. See `journal/confirmed-end.md`.
//!
//! Players leave once they have the end, and a recovery from two logs needs them unless it knows of that commit. So the
//! leader follows the commit with a *confirmation*, a `Finished` entry without seats, and the two are applied together.

use framelog_protocol::{Entry, SeatSet};
use framelog_replication::{Log, Replica};

use crate::Host;

/// Returns whether the entries `start..end` include one that only follows a committed end.
#[cold]
pub(crate) fn has_confirmation(log: &Log, start: u32, end: u32) -> bool {
    log.get_payloads(start, end).any(|payload| matches!(Entry::decode(payload), Ok(Entry::Finished { .. })))
}

/// Returns whether the entries from `applied_length` on include an end that is known to be committed.
#[cold]
pub(crate) fn has_committed_end(replica: &Replica, applied_length: u32) -> bool {
    let log = replica.get_log();
    let start = applied_length.max(log.get_tail_start());
    log.get_payloads(start, replica.get_commit_length().max(start)).any(Entry::is_end)
        || has_confirmation(log, start, log.get_length())
}

/// Has a leader confirm the committed end that follows `applied_length`. Returns whether it appended an entry.
#[cold]
pub(crate) fn propose_confirmation(replica: &mut Replica, applied_length: u32, host: &mut impl Host) -> bool {
    let mut payload = Vec::new();
    Entry::Finished { seats: SeatSet::EMPTY }.encode(&mut payload);
    !has_confirmation(replica.get_log(), applied_length, replica.get_log().get_length())
        && replica.propose(&payload, host).is_ok()
}

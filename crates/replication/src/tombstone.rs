//! What remains of a replica after its log is discarded. Deleted is not empty: an empty node supports any candidate,
//! whereas a tombstone keeps its ballot and refuses every log that is worse than its floor.

use crate::message::Message;
use crate::persistent_state::PersistentState;
use crate::record::{RecordType, write_state};
use crate::status::{Activity, Status};
use crate::{Envelope, Host, Replica};

/// A retired replica. Keep it for as long as a past member of the room could still poll.
#[derive(Clone, Debug, Hash)]
pub struct Tombstone {
    state: Box<PersistentState>,
    is_ended: bool,
}

impl Tombstone {
    pub(crate) fn new(state: PersistentState, is_ended: bool) -> Self {
        Self { state: Box::new(state), is_ended }
    }

    /// Returns whether the room is known to have ended, rather than to have gone on without this node.
    pub fn is_ended(&self) -> bool {
        self.is_ended
    }

    /// Answers a message. Returns a replica, which replaces the tombstone, if the room needs this node again.
    pub fn handle_message(&self, now_us: u64, envelope: Envelope, host: &mut impl Host) -> Option<Replica> {
        let needs_replica = match Message::open(&envelope)? {
            Message::Append { ballot, segment, .. } => {
                envelope.is_for_this_boot && segment.start == 0 && ballot >= self.state.ballot
            }
            Message::RequestVote { ballot, position, .. } => ballot > self.state.ballot && position >= self.state.floor,
            Message::Poll(_) => false,
            _ => return None,
        };
        if self.is_ended || !needs_replica {
            Message::Status(self.get_status(host)).send(envelope.sender, host);
            return None;
        }
        let mut replica = Replica::start(now_us, (*self.state).clone(), host);
        replica.handle_message(now_us, envelope, host);
        Some(replica)
    }

    /// Writes the tombstone to the WAL again. Once the returned batch is durable, the room needs no earlier one.
    pub fn write_snapshot(&self, host: &mut impl Host) -> u64 {
        write_state(if self.is_ended { RecordType::EndedTombstone } else { RecordType::Tombstone }, &self.state, host)
    }

    pub(crate) fn get_status(&self, host: &impl Host) -> Status {
        Status::from_state(&self.state, if self.is_ended { Activity::Ended } else { Activity::Empty }, host)
    }
}

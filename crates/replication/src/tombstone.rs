//! What remains of a replica after its log is discarded. Deleted is not empty: an empty node supports any candidate,
//! whereas a tombstone keeps its ballot and refuses every log that is worse than its floor.

use framelog_protocol::{Member, NodeId};

use crate::configuration::CommittedNodes;
use crate::former_members::FormerMembers;
use crate::message::Message;
use crate::persistent_state::PersistentState;
use crate::record::{RecordType, write_state};
use crate::status::{Activity, Status};
use crate::{Envelope, Host, Replica};

/// A retired replica. Keep it until [`Host::get_deletion_watermark`] covers it, and for good unless [`Self::is_deletable`].
#[derive(Clone, Debug, Hash)]
pub struct Tombstone {
    state: Box<PersistentState>,
    is_ended: bool,
    /// Only an ended room has any.
    former_members: Option<Box<FormerMembers>>,
}

impl Tombstone {
    pub(crate) fn new(state: PersistentState, is_ended: bool, former_members: Option<Box<FormerMembers>>) -> Self {
        Self { state: Box::new(state), is_ended, former_members }
    }

    /// Returns whether the tombstone, which began with the default state, has stored anything.
    pub(crate) fn has_state(&self) -> bool {
        self.state.removal.is_some() || self.state.has_recorded_absence
    }

    /// Returns whether the room is known to have ended, rather than to have gone on without this node.
    pub fn is_ended(&self) -> bool {
        self.is_ended
    }

    /// Returns whether the deletion watermark can replace this tombstone.
    pub fn is_deletable(&self) -> bool {
        let awaits_recovery = self.state.has_recorded_absence && self.state.floor.length == 0;
        !self.state.is_undated && !awaits_recovery
    }

    /// Returns the nodes of the newest committed configuration that is known to exclude this node.
    pub fn get_successor_ids(&self) -> &[NodeId] {
        self.state.removal.as_ref().map_or(&[], |removal| &removal.node_ids)
    }

    /// Answers a message. Returns a replica, which replaces the tombstone, if the room needs this node again.
    pub fn handle_message(&mut self, now_us: u64, envelope: Envelope, host: &mut impl Host) -> Option<Replica> {
        let needs_replica = match Message::open(&envelope)? {
            message
                if self.state.get_deletion_watermark(host).is_some()
                    && message.get_admission().is_some_and(|admission| !admission.is_valid(host)) =>
            {
                false
            }
            Message::Append { ballot, segment, .. } => {
                envelope.is_for_this_boot && segment.start == 0 && ballot >= self.state.ballot
            }
            Message::Checkpoint { ballot, .. } => envelope.is_for_this_boot && ballot >= self.state.ballot,
            Message::RequestVote { ballot, position, .. } => ballot > self.state.ballot && position >= self.state.floor,
            Message::Poll(_) => false,
            Message::Removal(removal) => {
                self.handle_removal_notice(envelope.sender, &removal, host);
                return None;
            }
            Message::AcknowledgeRemoval { position } => {
                self.former_members.as_mut()?.handle_acknowledgement(envelope.sender.id, position);
                return None;
            }
            Message::RecordAbsence { admission_time } => {
                if self.state.record_absence(admission_time, host) {
                    self.write_snapshot(host);
                }
                return None;
            }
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

    /// The acknowledgement need not wait for the sync: after a restart this node is notified again.
    fn handle_removal_notice(&mut self, sender: &Member, removal: &CommittedNodes, host: &mut impl Host) {
        if removal.node_ids.contains(&host.get_local().id.node_id) {
            return;
        }
        if removal.position > self.state.floor {
            self.state.record_removal(removal);
            self.write_snapshot(host);
        }
        Message::AcknowledgeRemoval { position: removal.position }.send(sender, host);
    }

    /// Continues [`Replica::notify_former_members`] for an ended room. Returns the number of messages sent.
    pub fn notify_former_members(&self, find_member: impl Fn(NodeId) -> Option<Member>, host: &mut impl Host) -> usize {
        self.former_members.as_ref().map_or(0, |former_members| former_members.notify(find_member, host))
    }

    pub fn has_former_members(&self) -> bool {
        self.former_members.is_some()
    }

    /// Writes the tombstone to the WAL again. Once the returned batch is durable, the room needs no earlier one.
    pub fn write_snapshot(&self, host: &mut impl Host) -> u64 {
        let record_type = if self.is_ended { RecordType::EndedTombstone } else { RecordType::Tombstone };
        write_state(record_type, &self.state, self.former_members.as_deref(), &[], host)
    }

    pub(crate) fn get_status(&self, host: &impl Host) -> Status {
        let activity = if self.is_ended { Activity::Ended } else { Activity::Empty };
        Status::from_state(&self.state, activity, |_| false, host)
    }
}

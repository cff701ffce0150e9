//! How a leader gives its log to a node that may have deleted the room's tombstone. See `journal/recovery/admission-times.md`.
//!
//! The leader may have been paused while the room went on, ended and was deleted. So it reads the node's logical clock,
//! and then commits an entry. That shows that it still led after the reading, which becomes the node's admission time.

use framelog_protocol::Member;

use super::{Replica, RoleState};
use crate::deletion::{Admission, Deletion, is_admitted};
use crate::message::Message;
use crate::quorum::Answer;
use crate::segment::Control;
use crate::status::Status;
use crate::{DeletionWatermark, Host};

/// An admission time that takes effect once `length` entries are committed.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct PendingAdmission {
    time: u64,
    length: u32,
}

impl Replica {
    /// Returns whether this replica, which has no log, may handle a message with `admission`.
    #[cold]
    pub(super) fn accept_admission(&mut self, admission: Option<Admission>, host: &mut impl Host) -> bool {
        let may_have_deleted = self.state.get_deletion_watermark(host).is_some();
        let Some(admission) = admission.filter(|_| may_have_deleted) else { return true };
        if admission.is_valid(host) && admission.floor > self.state.floor {
            self.state.floor = admission.floor;
            self.write_state(host);
        }
        admission.is_valid(host)
    }

    /// While no quorum answers, has each voter that has never received the room store that. Its watermark would otherwise
    /// reach its admission time during a long pause, and veto the recovery.
    pub(super) fn request_absence_records(&self, host: &mut impl Host) {
        for answer @ Answer { member, status, .. } in self.get_answers() {
            let is_covered = |voter: &Member| voter.id.node_id == member.id.node_id && status.covers(voter.id);
            if status.position.length == 0
                && self.get_members().any(is_covered)
                && self.get_deletion(answer) == Deletion::Excluded
                && self.find_quorum(host, |_| true).is_none()
            {
                let deleted_time = status.deletion_watermark.map_or(0, |mark| mark.get_time_in_boot(member.id.boot_id));
                Message::RecordAbsence { admission_time: deleted_time.saturating_add(1) }.send(member, host);
            }
        }
    }

    /// Has this leader send its log from the start to `sender`, a peer without one, as soon as that would accept it.
    pub(super) fn admit_peer(
        &mut self,
        now_us: u64,
        sender: &Member,
        status: &Status,
        watermark: DeletionWatermark,
        host: &mut impl Host,
    ) {
        let mut voters = self.get_members().filter(|voter| voter.id.node_id == sender.id.node_id).peekable();
        let is_deletion_excluded = voters.peek().is_some()
            && voters.all(|voter| Deletion::from_status(status, voter.id, &self.log) == Deletion::Excluded);
        drop(voters);
        let RoleState::Leader(leader) = &mut self.role else { return };
        let Some(peer) = leader.find_peer(sender.id).filter(|peer| peer.pending_admission.is_none()) else { return };
        if is_admitted(peer.admission_time, sender.id.boot_id, Some(watermark)) {
            return peer.restart();
        }
        let min_time = watermark.get_time_in_boot(sender.id.boot_id).saturating_add(1);
        if is_deletion_excluded {
            return peer.admit(min_time);
        }
        // The clock is a tombstone's lifetime ahead of the watermark, which rises with each deletion.
        let time = host.get_logical_time(sender).max(min_time);
        peer.pending_admission = Some(PendingAdmission { time, length: self.log.get_length() + 1 });
        leader.needs_administration = true;
        self.append_control(Control::new(self.state.ballot, None), host);
        // The peer is no part of a quorum meanwhile.
        self.update_peer_liveness(now_us, host);
    }

    /// Completes the admissions whose entries are committed. Returns true if none is left.
    pub(super) fn advance_admissions(&mut self, now_us: u64, host: &impl Host) -> bool {
        let RoleState::Leader(leader) = &mut self.role else { return true };
        let mut has_admitted = false;
        for peer in &mut leader.peers {
            if let Some(admission) = peer.pending_admission.take_if(|pending| pending.length <= self.commit_length) {
                peer.admit(admission.time);
                has_admitted = true;
            }
        }
        let is_settled = leader.peers.iter().all(|peer| peer.pending_admission.is_none());
        if has_admitted {
            self.update_peer_liveness(now_us, host);
        }
        is_settled
    }
}

//! What a replica without a leader concludes from its answers about the future of the room.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use framelog_protocol::{Member, MemberId, NodeId};

use super::{Replica, RoleState};
use crate::ballot::Position;
use crate::quorum::Answer;
use crate::status::{Activity, Status};
use crate::{Host, Loss, LossCause, ProvenPrefix};

/// What the answers to a replica without a leader show about the room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Recoverability {
    /// A member's node has not answered.
    Unknown,
    Recoverable,
    /// All nodes have answered, and too few of them can have a log. No recovery uses this one.
    Unrecoverable,
}

impl Replica {
    /// Notes that a client has connected, which shows that the room's creation was committed.
    pub fn note_client_contact(&mut self) {
        self.has_client_contact = true;
    }

    pub fn has_client_contact(&self) -> bool {
        self.has_client_contact
    }

    /// Returns whether this replica has no leader, and has a status from `member_id`.
    pub fn has_answer(&self, member_id: MemberId) -> bool {
        self.get_answers().iter().any(|answer| answer.member.id == member_id)
    }

    /// Returns whether `member_id` has answered that its disk has all that its node has acknowledged as a member.
    pub fn has_kept_log(&self, member_id: MemberId) -> bool {
        let mut voters = self.get_members().filter(|voter| voter.id.node_id == member_id.node_id);
        let answer = self.get_answers().iter().find(|answer| answer.member.id == member_id);
        answer.is_some_and(|answer| voters.all(|voter| answer.status.covers(voter.id)))
    }

    /// Returns whether a receipt, or the floor of a node without a usable log, vetoes a recovery with this log.
    pub fn is_log_ruled_out(&self) -> bool {
        let mut statuses = self.get_answers().iter().map(|answer| &answer.status);
        statuses.any(|status| status.activity == Activity::Empty && status.position > self.log.get_last_position())
            || self.get_loss().is_some_and(|loss| loss.cause == LossCause::MissingPrefix)
    }

    /// Returns whether some member's node `has_departed`, and all others but the local one have reported no entries.
    pub fn is_last_log(&self, local_id: NodeId, has_departed: impl Fn(NodeId) -> bool) -> bool {
        let is_empty = |node_id| {
            self.get_answers()
                .iter()
                .any(|answer| answer.member.id.node_id == node_id && answer.status.position.length == 0)
        };
        let node_ids = || self.get_members().map(|member| member.id.node_id).filter(|node_id| *node_id != local_id);
        node_ids().any(&has_departed) && node_ids().all(|node_id| has_departed(node_id) || is_empty(node_id))
    }

    /// Returns whether no disk can have a second log to recover with: each other member has answered that it has nothing
    /// of the room, from the boot that the configuration names. Any later boot might run on the wrong volume.
    pub fn is_log_obsolete(&self, local_id: NodeId) -> bool {
        let has_no_state = |member: &Member| {
            self.get_answers().iter().any(|Answer { member: sender, status, .. }| {
                sender.id == member.id
                    && status.position.length == 0
                    && !status.has_joined
                    && status.committed_nodes.is_none()
            })
        };
        self.get_recoverability() == Some(Recoverability::Unrecoverable)
            && self.log.get_length() > 0
            && self.get_members().filter(|member| member.id.node_id != local_id).all(has_no_state)
    }

    /// Returns `None` while this replica has a leader.
    pub fn get_recoverability(&self) -> Option<Recoverability> {
        if let RoleState::Candidate(candidate) = &self.role { Some(candidate.recoverability) } else { None }
    }

    /// Returns a verdict while every member's node has a live answer or is forgotten, and no recovery is possible. Silence never leads to
    /// one, and ends one. So does a member that returns with another disk.
    ///
    /// The replica with the best log decides, because only it knows the newest members. The others adopt its verdict.
    pub fn get_loss(&self) -> Option<Loss> {
        let mut statuses = self.get_answers().iter().map(|answer| &answer.status);
        let position = self.log.get_last_position();
        self.get_own_loss().or_else(|| statuses.find_map(|status| status.loss.filter(|_| status.position > position)))
    }

    pub(super) fn get_own_loss(&self) -> Option<Loss> {
        if let RoleState::Candidate(candidate) = &self.role { candidate.loss } else { None }
    }

    pub(super) fn update_recoverability(&mut self, host: &mut impl Host) {
        let (recoverability, loss) = if self.has_all_answers(host) {
            (self.compute_recoverability(host), self.compute_loss(host))
        } else {
            // A node that falls silent gains no log.
            let known = self.get_recoverability().filter(|known| *known == Recoverability::Unrecoverable);
            (known.unwrap_or(Recoverability::Unknown), None)
        };
        let floor = self.get_ruled_out_floor();
        if loss.is_some_and(|loss| loss.cause == LossCause::MissingPrefix) && self.state.floor < floor {
            // The receipt is only in memory.
            self.state.floor = floor;
            self.write_state(host);
        }
        // A node that has left has taken along any tombstone that shows a move.
        let iter_node_ids = || self.get_members().map(|voter| voter.id.node_id).chain(self.iter_later_nodes());
        let loss = loss.map(|loss| match iter_node_ids().any(|node_id| host.has_left(node_id)) {
            true => Loss { cause: LossCause::PossiblyDeleted, ..loss },
            false => loss,
        });
        let candidate = self.get_candidate();
        (candidate.recoverability, candidate.loss) = (recoverability, loss);
    }

    /// Returns the floor that rules out this log and all worse ones.
    fn get_ruled_out_floor(&self) -> Position {
        Position { length: self.log.get_length() + 1, ..self.log.get_last_position() }
    }

    /// Iterates over the nodes of the committed configurations beyond this log's end that a removal has reported.
    pub(super) fn iter_later_nodes(&self) -> impl Iterator<Item = NodeId> {
        let reports = self.get_answers().iter().filter_map(|answer| answer.status.committed_nodes.as_ref());
        let later_reports =
            reports.chain(&self.state.removal).filter(|nodes| nodes.position > self.log.get_last_position());
        later_reports.flat_map(|nodes| nodes.node_ids.iter().copied())
    }

    fn iter_live_answers(&self, host: &impl Host) -> impl Iterator<Item = &Answer> {
        self.get_answers().iter().filter(|answer| !host.is_suspected(answer.member.id))
    }

    fn has_all_answers(&self, host: &impl Host) -> bool {
        self.get_members().all(|voter| {
            let mut members = self.iter_live_answers(host).map(|answer| &answer.member).chain([host.get_local()]);
            members.any(|member| member.id.node_id == voter.id.node_id) || host.is_forgotten(voter.id.node_id)
        })
    }

    fn compute_recoverability(&self, host: &impl Host) -> Recoverability {
        let is_usable = |answer: &Answer| answer.status.activity != Activity::Empty || self.is_supporter(answer);
        if self.find_quorum(host, is_usable).is_some() {
            Recoverability::Recoverable
        } else {
            Recoverability::Unrecoverable
        }
    }

    /// Returns the verdict of this replica, whose members have all answered.
    fn compute_loss(&self, host: &impl Host) -> Option<Loss> {
        let (position, own_answer) = (self.log.get_last_position(), self.create_own_answer(host));
        let answers = || self.iter_live_answers(host).chain([&own_answer]);
        let statuses = || answers().map(|answer| &answer.status);
        let has_more_information = |status: &Status| match status.activity {
            Activity::Leading | Activity::Following | Activity::Ended => true,
            Activity::Electable | Activity::Waiting => status.position > position,
            // It has ruled out a better log, or has just been removed. The floor of a removal hides no log.
            Activity::Empty => {
                status.position > self.get_effective_position()
                    && status.commit_length > 0
                    && status.committed_nodes.as_ref().is_none_or(|nodes| nodes.position < status.position)
            }
        };
        let has_answered =
            |node_id| answers().any(|answer| answer.member.id.node_id == node_id) || host.is_forgotten(node_id);
        if position.length == 0 || statuses().any(has_more_information) || !self.iter_later_nodes().all(has_answered) {
            return None;
        }
        // A status that names the prefix is newer than that prefix. An older one may show a log that has since grown.
        let is_lacked_by_all = |prefix: ProvenPrefix| {
            let is_lacked = |missing: ProvenPrefix| missing.length >= prefix.length;
            statuses().all(|status| status.missing_prefix.is_some_and(is_lacked) || status.position.length == 0)
        };
        let is_ruled_out = self.state.floor == self.get_ruled_out_floor() && self.iter_later_nodes().next().is_none();
        let quorum = self.find_quorum(host, |answer| self.is_supporter(answer));
        let cause = if self.find_missing_prefix().is_some_and(is_lacked_by_all) || is_ruled_out {
            LossCause::MissingPrefix
        } else if quorum.is_some_and(|quorum| self.can_start_election(quorum) || !self.is_recovery_vetoed(quorum)) {
            return None;
        } else if self.iter_later_nodes().next().is_some() {
            // The status of an intact log may precede that move.
            let is_damaged = |Answer { member, status, .. }: &&Answer| {
                let voter = self.get_members().filter(|voter| voter.id.node_id == member.id.node_id).last();
                let has_log =
                    voter.map_or(status.has_joined && !status.is_disk_outdated, |voter| status.covers(voter.id));
                status.position.length == 0 || !has_log
            };
            let node_ids = self.get_members().map(|voter| voter.id.node_id).chain(self.iter_later_nodes());
            let mut damaged_ids = BTreeSet::from_iter(node_ids.filter(|node_id| host.is_forgotten(*node_id)));
            damaged_ids.extend(answers().filter(is_damaged).map(|answer| answer.member.id.node_id));
            if damaged_ids.len() < 2 {
                return None;
            }
            // Entry 0 dates no member that joined after this log's end.
            let may_have_deleted = |status: &Status| status.position.length == 0 && status.deletion_watermark.is_some();
            if statuses().any(may_have_deleted) { LossCause::PossiblyDeleted } else { LossCause::DamagedDisks }
        } else if self.find_quorum_without_watermarks(host, |_| true).is_none() {
            LossCause::DamagedDisks
        } else {
            LossCause::PossiblyDeleted
        };
        let holder = answers().max_by_key(|answer| (answer.status.commit_length, Reverse(answer.member.id.node_id)))?;
        Some(Loss { cause, holder_id: holder.member.id, commit_length: holder.status.commit_length })
    }
}

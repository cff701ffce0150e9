//! Leading: proposals, replication and commit.

use framelog_protocol::{Member, MemberId};

use super::membership::{Replacement, Transfer};
use super::progress::{Progress, Source};
use super::{ProposeError, Replica, RoleState};
use crate::ballot::Position;
use crate::deadline::Deadline;
use crate::quorum::Answer;
use crate::segment::Control;
use crate::{Ballot, Host, MACHINE_PAUSE_TIMEOUT_US, MAX_PAYLOAD_BYTES, SentAppend};

/// How long a leader suspects a majority before it steps down. Followers that still hear it wait for that.
const QUORUM_LOSS_TIMEOUT_US: u64 = 50_000;
/// The same if they suspect it too. They may both have only paused, and an election would then add to the stall.
const MUTUAL_QUORUM_LOSS_TIMEOUT_US: u64 = 150_000;

/// The part of a leader's state that the hot path does not read.
#[derive(Clone, Debug, Hash)]
pub(super) struct Administration {
    pub local: Member,
    pub replacement: Option<Replacement>,
    pub transfer: Option<Transfer>,
    pub quorum_loss: Deadline,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Leader {
    /// The other voters, the learner, and until a change is committed the departing member and restarted voters.
    pub peers: Vec<Progress>,
    /// The log length that includes this leader's first entry. Nothing shorter is committed by counting copies.
    pub first_length: u32,
    /// As `Progress::half_mask`. A leader that is no voter hands over once its configuration is committed.
    pub local_half_mask: u8,
    pub half_count: u8,
    /// Whether a voter is suspected.
    is_degraded: bool,
    /// Whether an admission, a membership change, a transfer or a loss of quorum may need attention.
    pub needs_administration: bool,
    pub administration: Box<Administration>,
}

impl Leader {
    pub fn get_local(&self) -> &Member {
        &self.administration.local
    }

    #[inline]
    pub fn find_peer(&mut self, member_id: MemberId) -> Option<&mut Progress> {
        self.peers.iter_mut().find(|peer| peer.member.id == member_id)
    }

    #[inline]
    pub fn get_deadline(&self) -> Deadline {
        let mut deadline = self.peers.iter().map(|peer| peer.deadline).min().unwrap_or(Deadline::NEVER);
        if self.needs_administration {
            let transfer = self.administration.transfer.as_ref().map_or(Deadline::NEVER, Transfer::get_deadline);
            deadline = deadline.min(transfer).min(self.administration.quorum_loss);
        }
        deadline
    }

    /// Returns the greatest length that is durable on a majority of each half.
    #[inline]
    fn get_majority_length(&self, local_length: u32) -> u32 {
        let get_half_length = |half_bit: u8| {
            let (mut highest, mut second) = (if self.local_half_mask & half_bit != 0 { local_length } else { 0 }, 0);
            for peer in self.peers.iter().filter(|peer| peer.half_mask & half_bit != 0) {
                second = second.max(highest.min(peer.matched_length));
                highest = highest.max(peer.matched_length);
            }
            second
        };
        if self.half_count == 2 { get_half_length(1).min(get_half_length(2)) } else { get_half_length(1) }
    }
}

impl Replica {
    /// Returns whether [`Self::propose`] accepts entries: this replica leads and is not handing over.
    #[inline]
    pub fn can_propose(&self) -> bool {
        matches!(&self.role, RoleState::Leader(leader)
            if !leader.needs_administration || leader.administration.transfer.is_none())
    }

    /// Appends an entry and returns the new log length. The next [`Self::advance`] sends it, without waiting for the
    /// local sync. `payload` has 1 to [`MAX_PAYLOAD_BYTES`] bytes.
    #[inline]
    pub fn propose(&mut self, payload: &[u8], host: &mut impl Host) -> Result<u32, ProposeError> {
        if !self.can_propose() {
            return Err(if self.is_leader() { ProposeError::Transferring } else { ProposeError::NotLeader });
        }
        if !(1..=MAX_PAYLOAD_BYTES).contains(&payload.len()) {
            return Err(ProposeError::InvalidPayload);
        }
        // The margin leaves room for control entries, so that a full log can still change its leader.
        if !self.log.has_capacity(payload.len() + (1 << 16)) {
            return Err(ProposeError::LogFull);
        }
        self.log.push(payload);
        self.write_new_entries(self.log.get_length() - 1, host);
        Ok(self.log.get_length())
    }

    /// Takes over with `control` as the first entry. `answers` tell how much of the log each peer has.
    pub(super) fn become_leader(
        &mut self,
        now_us: u64,
        control: Control,
        payload: &[u8],
        answers: &[Answer],
        host: &mut impl Host,
    ) {
        assert_eq!(control.ballot, self.state.ballot, "a leader's first entry has its ballot");
        assert!(self.storage.is_promise_durable(), "the promise of {:?} is not durable", control.ballot);
        let (local, start) = (*host.get_local(), self.log.get_length());
        self.log.push_control(control.into(), payload);
        self.write_new_entries(start, host);
        let create_progress = |member: &Member| {
            let answer = answers.iter().find(|answer| answer.member.id == member.id);
            Progress::new(
                *member,
                &self.log,
                answer.map_or(start, |answer| self.log.get_match_bound(answer.status.position)),
            )
        };
        let administration = Administration { local, replacement: None, transfer: None, quorum_loss: Deadline::NEVER };
        self.set_role(RoleState::Leader(Leader {
            peers: self.get_members().filter(|member| member.id != local.id).map(create_progress).collect(),
            first_length: start + 1,
            local_half_mask: 0,
            half_count: 1,
            is_degraded: false,
            needs_administration: true,
            administration: Box::new(administration),
        }));
        self.apply_configuration(now_us, host);
        self.advance_leader(now_us, host);
    }

    /// Handles the answer of `sender_id` to a short append, and then advances. It ignores one for another room or ballot.
    #[inline]
    pub fn handle_append_result(
        &mut self,
        now_us: u64,
        sender_id: MemberId,
        append: &SentAppend,
        host: &mut impl Host,
    ) {
        let log_length = self.log.get_length();
        let Some(peer) = self.find_peer(sender_id).filter(|peer| peer.handle == Some(append.handle)) else { return };
        if append.is_rejected {
            peer.handle = None;
            peer.request_append();
        } else if append.length <= log_length {
            peer.handle_acknowledgement(append.length, append.commit_length, true);
        }
        self.advance(now_us, host);
    }

    /// Returns whether the log ends with `append`, and all of it is committed.
    #[inline]
    pub fn has_committed(&self, append: &SentAppend) -> bool {
        (self.commit_length, self.log.get_length()) == (append.length, append.length)
    }

    /// Like [`Self::handle_append_result`] before [`Self::get_next_deadline_us`], if the answer leaves nothing to do and changes
    /// no deadline. Otherwise it changes nothing and returns false.
    #[inline]
    pub fn record_redundant_result(&mut self, sender_id: MemberId, append: &SentAppend) -> bool {
        let is_redundant =
            self.has_committed(append) && !append.is_rejected && self.storage.get_durable_length() == append.length;
        let RoleState::Leader(leader) = &mut self.role else { return false };
        if !is_redundant || leader.needs_administration || !leader.peers.iter().all(|peer| peer.is_waiting(&self.log)) {
            return false;
        }
        let peer = leader.find_peer(sender_id).filter(|peer| peer.handle == Some(append.handle));
        peer.map(|peer| peer.handle_acknowledgement(append.length, append.commit_length, true)).is_some()
    }

    pub(super) fn handle_rejection(&mut self, sender_id: MemberId, ballot: Ballot, start: u32, hint: Position) {
        let RoleState::Leader(leader) = &mut self.role else { return };
        if let Some(peer) = leader.find_peer(sender_id).filter(|_| ballot == self.state.ballot) {
            peer.handle_rejection(start, hint, &self.log);
        }
    }

    #[inline]
    pub(super) fn find_peer(&mut self, member_id: MemberId) -> Option<&mut Progress> {
        match &mut self.role {
            RoleState::Leader(leader) => leader.find_peer(member_id),
            _ => None,
        }
    }

    #[inline]
    pub(super) fn advance_leader(&mut self, now_us: u64, host: &mut impl Host) {
        let RoleState::Leader(leader) = &self.role else { return };
        let majority_length = leader.get_majority_length(self.storage.get_durable_length());
        // Players who have not reached a new leader get its first frame from a follower, and have waited longest for it.
        let is_first_proposal_committed = (self.commit_length..majority_length).contains(&leader.first_length);
        if majority_length >= leader.first_length {
            self.commit_length = self.commit_length.max(majority_length);
        }
        let (needs_administration, is_deadline_due) =
            (leader.needs_administration, leader.get_deadline().is_due(now_us));
        if is_first_proposal_committed {
            self.announce_commit_length();
        }
        if is_deadline_due {
            self.update_peer_liveness(now_us, host);
        }
        if needs_administration {
            self.advance_reconfiguration(now_us, host);
        }
        let has_two_prefixes = self.log.get_tail_start() > 0 && self.count_stored_prefixes() >= 2;
        let RoleState::Leader(leader) = &mut self.role else { return self.advance_candidate(now_us, host) };
        let (ballot, commit_length, is_degraded) = (self.state.ballot, self.commit_length, leader.is_degraded);
        let source = Source { log: &self.log, ballot, commit_length, is_degraded, has_two_prefixes };
        for peer in &mut leader.peers {
            peer.replicate(now_us, &source, host);
        }
    }

    /// Has a leader send its commit length at once. Otherwise that waits for an entry or a retransmission.
    pub fn announce_commit_length(&mut self) {
        let RoleState::Leader(leader) = &mut self.role else { return };
        let peers = leader.peers.iter_mut().filter(|peer| peer.matched_length == self.log.get_length());
        peers.for_each(|peer| peer.request_append());
    }

    /// Returns the number of voters that this leader knows to store all entries before its tail.
    fn count_stored_prefixes(&self) -> usize {
        let RoleState::Leader(leader) = &self.role else { return 0 };
        let peer_count = leader.peers.iter().filter(|peer| peer.stores_prefix(&self.log)).count();
        peer_count + usize::from(leader.local_half_mask != 0 && self.has_prefix())
    }

    /// Returns whether this replica leads, and the voter `member_id` stores all entries before its tail.
    pub fn has_peer_prefix(&self, member_id: MemberId) -> bool {
        let RoleState::Leader(leader) = &self.role else { return false };
        leader.peers.iter().any(|peer| peer.member.id == member_id && peer.stores_prefix(&self.log))
    }

    fn advance_reconfiguration(&mut self, now_us: u64, host: &mut impl Host) {
        let are_peers_admitted = self.advance_admissions(now_us, host);
        let is_membership_settled = self.advance_membership(now_us, host);
        self.advance_transfer(now_us, host);
        let RoleState::Leader(leader) = &mut self.role else { return };
        let Administration { transfer, quorum_loss, .. } = &*leader.administration;
        if quorum_loss.is_due(now_us) {
            return self.become_candidate(now_us);
        }
        leader.needs_administration =
            !(are_peers_admitted && is_membership_settled) || transfer.is_some() || quorum_loss.is_armed();
    }

    pub(super) fn update_peer_liveness(&mut self, now_us: u64, host: &impl Host) {
        let (RoleState::Leader(leader), Some(configuration)) = (&mut self.role, self.log.get_configuration()) else {
            return;
        };
        for peer in &mut leader.peers {
            let was_suspected = std::mem::replace(&mut peer.is_suspected, host.is_suspected(peer.member.id));
            peer.update_timeouts(host);
            if was_suspected != peer.is_suspected {
                peer.request_append();
            }
        }
        leader.is_degraded = leader.peers.iter().any(|peer| peer.is_suspected && peer.half_mask != 0);
        let is_unavailable = |member_id| {
            leader
                .peers
                .iter()
                .any(|peer| peer.member.id == member_id && (peer.is_suspected || peer.pending_admission.is_some()))
        };
        let quorum_loss = &mut leader.administration.quorum_loss;
        if configuration.has_majority(|member_id| !is_unavailable(member_id)) {
            *quorum_loss = Deadline::NEVER;
        } else if !quorum_loss.is_armed() {
            let timeout_us = match host.is_suspicion_mutual() {
                _ if host.has_colocated_players(host.get_local().id) => MACHINE_PAUSE_TIMEOUT_US,
                true => MUTUAL_QUORUM_LOSS_TIMEOUT_US,
                false => QUORUM_LOSS_TIMEOUT_US,
            };
            *quorum_loss = Deadline::after(now_us, timeout_us);
            leader.needs_administration = true;
        }
    }
}

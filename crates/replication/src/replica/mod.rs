//! One node's copy of a room's log, and the dispatch of its events to the module of its role.

mod admission;
mod append_buffer;
mod attachments;
mod candidate;
mod checkpoint;
mod election;
mod follower;
mod held_appends;
mod leader;
mod membership;
mod polling;
mod progress;
mod proven_prefix;
mod recoverability;
mod recovery;
mod removal;
mod storage;
mod support;
mod voting;

use framelog_protocol::{Member, MemberId, prefetch, prefetch_prefix};

pub use self::append_buffer::AppendBuffer;
pub(crate) use self::attachments::Attachments;
use self::candidate::{Candidate, CandidateState};
use self::follower::Follower;
use self::leader::Leader;
pub use self::membership::MembershipError;
pub use self::proven_prefix::ProvenPrefix;
pub use self::recoverability::Recoverability;
pub use self::recovery::Recovery;
use self::recovery::RecoveryDelay;
use self::storage::Storage;
use crate::ballot::Position;
use crate::configuration::{Configuration, has_distinct_servers};
use crate::deadline::Deadline;
use crate::deletion::UNDATED_ADMISSION_TIME;
use crate::former_members::FormerMembers;
use crate::message::Message;
use crate::persistent_state::PersistentState;
use crate::segment::Control;
use crate::{Ballot, Envelope, Host, Log, MAX_FIRST_PAYLOAD_BYTES, Reassembly, RoomState, Tombstone};

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Leader,
    /// It has a live leader, as a voter or as a learner.
    Follower,
    /// It has no leader, and polls the other members.
    Candidate,
    /// The room has ended or gone on without this node. Call [`Replica::retire`].
    Removed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    #[error("this replica is not the leader")]
    NotLeader,
    #[error("a leadership transfer is in progress")]
    Transferring,
    #[error("the payload is empty or exceeds its size limit")]
    InvalidPayload,
    #[error("the log has reached MAX_LOG_BYTES")]
    LogFull,
    #[error("members must be on three different servers and include the local node")]
    InvalidMembers,
}

#[derive(Clone, Debug, Hash)]
#[repr(u8)] // An explicit tag is cheaper to read than a niche.
enum RoleState {
    Leader(Leader),
    Follower(Follower),
    Candidate(Box<Candidate>),
    Removed { is_ended: bool },
}

/// One node's copy of a room's log. Its hash ignores the times of its timers.
#[derive(Clone, Debug, Hash)]
#[repr(C)] // Keeps the fields of the hot path together.
pub struct Replica {
    commit_length: u32,
    storage: Storage,
    log: Log,
    state: PersistentState,
    role: RoleState,
    /// The candidate that has this replica's vote in `state.ballot`.
    voted_for: Option<MemberId>,
    /// The highest ballot that another node has reported. This replica's next campaign exceeds it.
    highest_reported_ballot: Ballot,
    /// The epoch of this boot's latest campaign that began while [`Self::is_rival_generation_excluded`] held, or 0.
    unopposed_epoch: u64,
    recovery_delay: RecoveryDelay,
    has_client_contact: bool,
    proven_prefix: ProvenPrefix,
    former_members: Option<Box<FormerMembers>>,
    /// See [`Self::set_encoded_notes`].
    notes: Vec<u8>,
    attachments: Attachments,
    incoming_checkpoint: Option<Box<Reassembly>>,
}

impl Replica {
    /// Creates a log with `first_payload` as entry 0, led by the local node, and sends that entry to the other two
    /// `members`. One of them suffices to commit. Their order is the order of succession. Call it once per room id.
    pub fn create(
        now_us: u64,
        members: [Member; 3],
        first_payload: &[u8],
        host: &mut impl Host,
    ) -> Result<Self, ProposeError> {
        let local_id = host.get_local().id;
        let configuration = Configuration::new(members);
        if !has_distinct_servers(&members) || !configuration.contains(local_id) {
            return Err(ProposeError::InvalidMembers);
        }
        if first_payload.len() > MAX_FIRST_PAYLOAD_BYTES {
            return Err(ProposeError::InvalidPayload);
        }
        let state = PersistentState { ballot: Ballot::FIRST, ..PersistentState::default() };
        let mut replica = Self::start(now_us, state, host);
        let times = members.map(|member| host.get_logical_time(&member));
        let admission_times = Some(Box::new(times.map(|time| if time == 0 { UNDATED_ADMISSION_TIME } else { time })));
        let control = Control { admission_times, ..Control::new(Ballot::FIRST, Some(configuration)) };
        replica.become_leader(now_us, control, first_payload, &[], host);
        Ok(replica)
    }

    /// Handles a message for a room of which this node has nothing. Returns the state that the node must keep, if
    /// any. A replica's log may still be empty.
    pub fn handle_unknown_room(now_us: u64, envelope: Envelope, host: &mut impl Host) -> Option<RoomState> {
        let mut tombstone = Tombstone::new(PersistentState::default(), false, None);
        match tombstone.handle_message(now_us, envelope, host) {
            Some(replica) => Some(RoomState::Replica(Box::new(replica))),
            None => tombstone.has_state().then_some(RoomState::Tombstone(tombstone)),
        }
    }

    /// Returns whether `envelope` has entries or a checkpoint, which only a leader sends.
    pub fn is_from_leader(envelope: &Envelope) -> bool {
        matches!(Message::open(envelope), Some(Message::Append { .. } | Message::Checkpoint { .. }))
    }

    /// Returns the members of the configuration that `envelope` appends, if it has one.
    pub fn list_appended_members(envelope: &Envelope) -> Option<Vec<MemberId>> {
        let Message::Append { segment, .. } = Message::open(envelope)? else { return None };
        Some(segment.control?.configuration.as_ref()?.get_members().map(|member| member.id).collect())
    }

    /// Returns the replica of a node that has just restarted.
    pub(crate) fn restore(now_us: u64, state: PersistentState, notes: Vec<u8>, log: Log, commit_length: u32) -> Self {
        let recovery_delay = RecoveryDelay::after_restart(now_us);
        Self { notes, recovery_delay, ..Self::from_parts(now_us, state, log, commit_length) }
    }

    fn from_parts(now_us: u64, mut state: PersistentState, log: Log, commit_length: u32) -> Self {
        state.ballot = state.ballot.max(log.get_last_position().ballot);
        Self {
            commit_length,
            storage: Storage::new(log.get_length()),
            role: RoleState::Candidate(Candidate::new(CandidateState::Polling, now_us)),
            log,
            state,
            voted_for: None,
            highest_reported_ballot: Ballot::default(),
            unopposed_epoch: 0,
            recovery_delay: RecoveryDelay::default(),
            has_client_contact: false,
            proven_prefix: ProvenPrefix::default(),
            former_members: None,
            notes: Vec::new(),
            attachments: Attachments::default(),
            incoming_checkpoint: None,
        }
    }

    /// Returns a replica with an empty log, having written `state`.
    pub(crate) fn start(now_us: u64, state: PersistentState, host: &mut impl Host) -> Self {
        let replica = Self::from_parts(now_us, state, Log::default(), 0);
        replica.write_state(host);
        replica
    }

    /// Handles a message from another node and then advances. Malformed messages are dropped.
    pub fn handle_message(&mut self, now_us: u64, envelope: Envelope, host: &mut impl Host) {
        let Some(message) = Message::open(&envelope).filter(|_| !self.is_removed()) else { return };
        let sender = envelope.sender;
        match message {
            _ if self.log.get_length() == 0 && !self.accept_admission(message.get_admission(), host) => {
                self.send_status(sender, host);
            }
            Message::Append { ballot, previous_ballot, segment, .. } => {
                if envelope.is_for_this_boot && ballot >= self.state.ballot {
                    if self.follow_leader(now_us, sender, ballot, host) {
                        self.handle_append(sender, previous_ballot, &segment, host);
                    }
                } else {
                    self.send_status(sender, host);
                }
            }
            Message::Acknowledge { ballot, length, commit_length, has_prefix, handle } => {
                let is_valid = ballot == self.state.ballot && length <= self.log.get_length();
                if let Some(peer) = self.find_peer(sender.id).filter(|_| is_valid) {
                    peer.handle = handle;
                    peer.handle_acknowledgement(length, commit_length, has_prefix);
                }
            }
            Message::Checkpoint { ballot, fragment, .. }
                if envelope.is_for_this_boot && ballot >= self.state.ballot =>
            {
                self.handle_checkpoint_fragment(now_us, sender, ballot, fragment, host);
            }
            Message::Checkpoint { .. } => self.send_status(sender, host),
            Message::Reject { ballot, start, hint } => self.handle_rejection(sender.id, ballot, start, hint),
            Message::Poll(status) => self.handle_poll(now_us, sender, status, host),
            Message::Status(status) => self.handle_status(now_us, sender, status, host),
            Message::RequestVote { ballot, position, is_transfer } => {
                self.handle_vote_request(now_us, sender, ballot, position, is_transfer, host);
            }
            Message::RecordAbsence { admission_time } => {
                if self.log.get_length() == 0 && self.state.record_absence(admission_time, host) {
                    self.write_state(host);
                }
            }
            Message::Transfer { position } => self.handle_transfer(now_us, position, host),
            Message::Removal(removal) => self.handle_removal_notice(sender, &removal, host),
            Message::AcknowledgeRemoval { position } => {
                self.former_members.iter_mut().for_each(|former| former.handle_acknowledgement(sender.id, position));
            }
        }
        self.advance(now_us, host);
    }

    /// Takes note of completed syncs, runs the timers that are due and sends what is pending.
    #[inline]
    pub fn advance(&mut self, now_us: u64, host: &mut impl Host) {
        self.storage.update(host.get_synced_sequence());
        match self.role {
            RoleState::Leader(_) => self.advance_leader(now_us, host),
            RoleState::Follower(_) => self.advance_follower(now_us, host),
            RoleState::Candidate(_) => self.advance_candidate(now_us, host),
            RoleState::Removed { .. } => return,
        }
        if !self.state.has_joined {
            self.record_committed_admission(host);
        }
        assert!(
            (self.log.get_tail_start()..=self.log.get_length()).contains(&self.commit_length),
            "commit_length {} is outside the tail {}..={}",
            self.commit_length,
            self.log.get_tail_start(),
            self.log.get_length()
        );
        assert!(
            self.log.get_last_position().ballot <= self.state.ballot,
            "the log ends at {:?}, above the ballot {:?}",
            self.log.get_last_position(),
            self.state.ballot
        );
    }

    fn set_role(&mut self, role: RoleState) {
        let old_role = self.get_role();
        self.role = role;
        if self.get_role() != old_role {
            let Ballot { epoch, term } = self.state.ballot;
            let (role, length, commit_length) = (self.get_role(), self.log.get_length(), self.commit_length);
            tracing::debug!(?old_role, ?role, epoch, term, length, commit_length, "the replica's role has changed");
        }
    }

    /// Reads [`Host::is_suspected`] again and then advances. [`Self::advance`] alone reads it only at timeouts.
    pub fn handle_liveness_change(&mut self, now_us: u64, host: &mut impl Host) {
        self.update_peer_liveness(now_us, host);
        self.check_leader_liveness(now_us, host);
        self.advance(now_us, host);
    }

    /// Returns when [`Self::advance`] is next due. While entries flow at 30 Hz or more, a leader's deadline keeps
    /// moving ahead of its next proposal, and a follower's comes once a second.
    #[inline]
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let deadline = match &self.role {
            RoleState::Leader(leader) => leader.get_deadline(),
            RoleState::Follower(follower) => follower.get_deadline(),
            RoleState::Candidate(candidate) => candidate.get_deadline(),
            RoleState::Removed { .. } => Deadline::NEVER,
        };
        deadline.get_time_us()
    }

    /// Starts to load the fields that a steady frame uses, without reading any.
    #[inline]
    pub fn prefetch_fields(&self) {
        prefetch_prefix(self, std::mem::offset_of!(Self, state.removal));
        // Of a follower's `leader`, only the id.
        prefetch_prefix(&self.role, size_of::<RoleState>() - size_of::<Member>() + size_of::<MemberId>());
    }

    /// Starts to load what a step reads outside the `Replica` itself into the cache.
    #[inline]
    pub fn prefetch(&self) {
        self.log.prefetch_tail();
        self.prefetch_peers();
    }

    #[inline]
    pub fn prefetch_peers(&self) {
        if let RoleState::Leader(leader) = &self.role {
            leader.peers.iter().for_each(|peer| prefetch(&peer.half_mask));
        }
    }

    #[inline]
    pub fn get_role(&self) -> Role {
        match self.role {
            RoleState::Leader(_) => Role::Leader,
            RoleState::Follower(_) => Role::Follower,
            RoleState::Candidate(_) => Role::Candidate,
            RoleState::Removed { .. } => Role::Removed,
        }
    }

    #[inline]
    pub fn is_leader(&self) -> bool {
        self.get_role() == Role::Leader
    }

    /// Returns whether this replica leads and has committed an entry of its own, and so all its predecessors' entries.
    pub fn is_current_leader(&self) -> bool {
        self.is_leader() && self.log.get_ballot(self.commit_length) == self.state.ballot
    }

    #[inline]
    pub fn is_removed(&self) -> bool {
        self.get_role() == Role::Removed
    }

    /// Returns the live leader, which is the local node if this replica leads.
    pub fn get_leader(&self) -> Option<&Member> {
        match &self.role {
            RoleState::Leader(leader) => Some(leader.get_local()),
            RoleState::Follower(follower) => Some(&follower.leader),
            _ => None,
        }
    }

    /// Returns the voter that takes over from the leader if the followers' logs are equal.
    pub fn get_successor(&self) -> Option<&Member> {
        let leader_id = self.get_leader()?.id;
        self.get_members().find(|member| member.id != leader_id)
    }

    /// Iterates over the voters of the newest configuration in rank order: three, or four during a change.
    pub fn get_members(&self) -> impl Iterator<Item = &Member> {
        self.log.get_configuration().into_iter().flat_map(Configuration::get_members)
    }

    /// Iterates over every member whose liveness matters to this replica. It may repeat some, and the local node.
    pub fn get_contacts(&self) -> impl Iterator<Item = &Member> {
        let (peers, answers): (&[_], &[_]) = match &self.role {
            RoleState::Leader(leader) => (&leader.peers, &[]),
            RoleState::Candidate(candidate) => (&[], candidate.get_answers()),
            _ => (&[], &[]),
        };
        let others = peers.iter().map(|peer| &peer.member).chain(answers.iter().map(|answer| &answer.member));
        self.get_members().chain(self.get_leader()).chain(others)
    }

    pub fn is_voter(&self, member_id: MemberId) -> bool {
        self.get_members().any(|member| member.id == member_id)
    }

    /// Returns the highest ballot that this replica has voted for or followed. A leader's is its own.
    #[inline]
    pub fn get_ballot(&self) -> Ballot {
        self.state.ballot
    }

    /// Returns the epoch of the last committed entry, which is the epoch to label committed entries with for clients.
    #[inline]
    pub fn get_committed_epoch(&self) -> u64 {
        self.log.get_ballot(self.commit_length).epoch
    }

    /// Returns the number of entries known to be committed. They are final, and it decreases only at a restart.
    #[inline]
    pub fn get_commit_length(&self) -> u32 {
        self.commit_length
    }

    #[inline]
    pub fn get_log(&self) -> &Log {
        &self.log
    }

    /// Returns the position that a candidate's log must reach to get this replica's vote.
    fn get_effective_position(&self) -> Position {
        self.log.get_last_position().max(self.state.floor)
    }
}

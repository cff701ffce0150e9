//! What this replica does for the match, and the state that exists only in that role.

use framelog_protocol::{Entry, History, LeaderChangeReason, MemberId, SeatSet};
use framelog_replication::{Ballot, RecoveryRule, Replica, Role as ReplicaRole};

use crate::Host;
use crate::progress::ScheduleEstimator;
use crate::relay::{HANDOVER_DURATION_US, RelayedPlayers};
use crate::sequencer::{Sequencer, SequencerContext};

/// How long a planned transfer waits for a frame to close. It exceeds one tick at 60 Hz.
const MAX_TRANSFER_DELAY_US: u64 = 25_000;

/// It is created anew whenever [`LeadershipState`] changes, so nothing in it outlives a term.
#[expect(clippy::large_enum_variant, reason = "a prefetch cannot follow a pointer")]
#[repr(u8)] // Puts the tag first.
pub(crate) enum Role {
    Leader(Leader),
    /// The match runs, and another replica leads or none does.
    Follower(ScheduleEstimator),
    /// The end is committed. Every replica serves clients, with or without a leader.
    Ended(Ended),
}

impl Default for Role {
    fn default() -> Self {
        Self::Follower(ScheduleEstimator::default())
    }
}

impl Role {
    #[inline]
    pub fn is_leader(&self) -> bool {
        matches!(self, Self::Leader(_))
    }

    /// Returns a leader's state after its whole log, committed or not.
    #[inline]
    pub fn get_tail(&self) -> Option<&History> {
        if let Self::Leader(leader) = self { Some(leader.sequencer.get_tail()) } else { None }
    }

    /// Appends whatever is due, and returns when it must run again, a commit or an input aside.
    #[inline]
    pub fn advance(&mut self, context: &mut SequencerContext, host: &mut impl Host) -> Option<u64> {
        match self {
            Self::Leader(leader) => return leader.sequencer.advance(context, host),
            Self::Ended(ended) => {
                ended.log_finished_seats(context.presence.get_finished_seats(), context.replica, host)
            }
            Self::Follower(_) => {}
        }
        None
    }
}

/// A change of the leader that is timed so that players do not notice it. See `journal/operations/deploys.md`.
#[derive(Clone, Copy, Debug)]
struct PlannedTransfer {
    target_id: MemberId,
    /// The frames that were closed when the transfer was planned.
    frame_count: u32,
    latest_start_us: u64,
}

#[repr(C)] // Keeps `started_us`, which each delivery reads, beside the tag of the role.
pub(crate) struct Leader {
    started_us: u64,
    pub sequencer: Sequencer,
    pub relayed_players: RelayedPlayers,
    planned_transfer: Option<Box<PlannedTransfer>>,
}

impl Leader {
    pub fn new(now_us: u64, sequencer: Sequencer) -> Self {
        Self { sequencer, relayed_players: RelayedPlayers::default(), planned_transfer: None, started_us: now_us }
    }

    pub fn is_taking_over(&self, now_us: u64) -> bool {
        now_us < self.started_us + HANDOVER_DURATION_US
    }

    /// Returns false if a transfer is already planned, or if the match has stopped: each new leader would start the
    /// wait for the final checksums again.
    pub fn can_plan_transfer(&self) -> bool {
        let tail = self.sequencer.get_tail();
        self.planned_transfer.is_none() && (tail.get_stop_reason().is_none() || tail.has_ended())
    }

    /// Returns false, and does nothing, unless [`Self::can_plan_transfer`] holds.
    pub fn plan_transfer(&mut self, now_us: u64, target_id: MemberId) -> bool {
        if !self.can_plan_transfer() {
            return false;
        }
        let (frame_count, latest_start_us) =
            (self.sequencer.get_tail().get_frame_count(), now_us + MAX_TRANSFER_DELAY_US);
        self.planned_transfer = Some(Box::new(PlannedTransfer { target_id, frame_count, latest_start_us }));
        true
    }

    /// Returns the planned transfer's target once a frame has closed, or if none will before `sequencer_deadline_us`
    /// is too late.
    #[inline]
    pub fn take_due_transfer(&mut self, sequencer_deadline_us: Option<u64>) -> Option<MemberId> {
        let is_due = |plan: &mut Box<PlannedTransfer>| {
            self.sequencer.get_tail().get_frame_count() > plan.frame_count
                || sequencer_deadline_us.is_none_or(|deadline_us| deadline_us > plan.latest_start_us)
        };
        self.planned_transfer.take_if(is_due).map(|plan| plan.target_id)
    }
}

pub(crate) struct Ended {
    /// The seats for which the log is known to have a `Finished` entry.
    logged_seats: SeatSet,
}

impl Ended {
    pub fn new(history: &History) -> Self {
        let seats = 0..history.get_settings().seat_count;
        Self { logged_seats: seats.filter(|seat| history.has_finished(SeatSet::from_seat(*seat))).collect() }
    }

    /// Logs which players have the end if this replica leads, so that a restarted replica refuses their tokens too.
    fn log_finished_seats(&mut self, finished_seats: SeatSet, replica: &mut Replica, host: &mut impl Host) {
        let seats = SeatSet(finished_seats.0 & !self.logged_seats.0);
        if !seats.is_empty() && replica.can_propose() {
            let mut payload = Vec::new();
            Entry::Finished { seats }.encode(&mut payload);
            self.logged_seats.0 |= if replica.propose(&payload, host).is_ok() { seats.0 } else { 0 };
        }
    }
}

/// The replica's view of who leads. A ballot has one leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LeadershipState {
    ballot: Ballot,
    role: ReplicaRole,
}

impl LeadershipState {
    #[inline]
    fn from_replica(replica: &Replica) -> Self {
        Self { ballot: replica.get_ballot(), role: replica.get_role() }
    }

    pub fn is_following(self) -> bool {
        self.role == ReplicaRole::Follower
    }
}

/// Follows the changes of the leader.
#[derive(Debug, Default)]
pub(crate) struct Leadership {
    /// `None` until the first update.
    state: Option<LeadershipState>,
    leaderless_since_us: Option<u64>,
    /// The latest leader other than this replica.
    previous_leader_id: Box<Option<MemberId>>,
    /// Why this replica last took over.
    takeover_reason: Option<LeaderChangeReason>,
}

impl Leadership {
    pub fn get_state(&self) -> Option<LeadershipState> {
        self.state
    }

    #[inline]
    pub fn is_outdated(&self, replica: &Replica) -> bool {
        self.state != Some(LeadershipState::from_replica(replica))
    }

    #[inline]
    pub fn is_leaderless(&self) -> bool {
        self.leaderless_since_us.is_some()
    }

    pub fn get_previous_leader_id(&self) -> Option<MemberId> {
        *self.previous_leader_id
    }

    pub fn get_takeover_reason(&self) -> Option<LeaderChangeReason> {
        self.takeover_reason
    }

    pub fn get_leaderless_since_us(&self) -> Option<u64> {
        self.leaderless_since_us
    }

    #[inline]
    pub fn get_unavailable_s(&self, now_us: u64) -> u32 {
        self.leaderless_since_us.map_or(0, |since_us| (now_us.saturating_sub(since_us) / 1_000_000) as u32)
    }

    pub fn discount_stall(&mut self, now_us: u64, stall_us: u64) {
        self.leaderless_since_us.iter_mut().for_each(|since_us| *since_us = now_us.min(*since_us + stall_us));
    }

    /// Takes in a new state of `replica`, and counts it if it is a takeover.
    pub fn update(&mut self, now_us: u64, replica: &Replica, host: &mut impl Host) {
        let (state, leader_id) = (LeadershipState::from_replica(replica), replica.get_leader().map(|leader| leader.id));
        tracing::debug!(?state, ?leader_id, commit_length = replica.get_commit_length(), "leadership changed");
        let is_first_state = self.state.replace(state).is_none();
        self.leaderless_since_us = self.leaderless_since_us.or(Some(now_us)).filter(|_| leader_id.is_none());
        if state.role != ReplicaRole::Leader {
            *self.previous_leader_id = leader_id.or(*self.previous_leader_id);
        } else if !is_first_state {
            self.count_takeover(replica, host);
        }
    }

    fn count_takeover(&mut self, replica: &Replica, host: &mut impl Host) {
        let previous_leader_id = self.previous_leader_id.take();
        let is_failover = previous_leader_id.is_some_and(|leader_id| host.is_suspected(leader_id));
        let recovery = replica.get_last_recovery().filter(|recovery| recovery.length > replica.get_commit_length());
        let rule = recovery.map(|recovery| recovery.rule);
        self.takeover_reason = Some(match rule {
            Some(_) => LeaderChangeReason::Recovery,
            None if is_failover || previous_leader_id.is_none() => LeaderChangeReason::Failover,
            None => LeaderChangeReason::Handover,
        });
        let counters = host.get_counters();
        counters.takeover_total += 1;
        counters.failover_total += u64::from(is_failover);
        counters.recovery_by_all_replicas_total += u64::from(rule == Some(RecoveryRule::AllNodes));
        counters.recovery_by_majority_total += u64::from(rule == Some(RecoveryRule::Majority));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::*;

    #[test]
    fn first_term_is_no_takeover() {
        let ((replica, mut host), mut leadership) = (create_leader(), Leadership::default());
        assert!(leadership.is_outdated(&replica));
        leadership.update(0, &replica, &mut host);
        assert!(!leadership.is_outdated(&replica) && !leadership.is_leaderless());
        assert_eq!(host.counters.takeover_total, 0);
    }

    #[test]
    fn leader_that_awaits_the_final_checksums_plans_no_transfer() {
        for is_stopped in [false, true] {
            let ((mut replica, _), (mut inputs, mut presence)) = (create_leader(), Default::default());
            let (target_id, mut committed) = (replica.get_successor().unwrap().id, start_match());
            if is_stopped {
                commit_entry(&mut committed, 0, Entry::Stopped(framelog_protocol::EndReason::Requested));
            }
            let (replica, inputs, presence, schedule) = (&mut replica, &mut inputs, &mut presence, &mut None);
            let mut context = SequencerContext {
                now_us: 0,
                replica,
                inputs,
                presence,
                schedule,
                committed_frame_count: 0,
                frame_commit_us: 0,
                group_duration_us: 0,
            };
            let sequencer = Sequencer::new(&mut context, committed.get_history().unwrap().clone(), 0);
            assert_eq!(Leader::new(0, sequencer).plan_transfer(0, target_id), !is_stopped);
        }
    }

    #[test]
    fn ended_room_logs_each_finished_seat_once() {
        let ((mut replica, mut host), mut ended) = (create_leader(), Ended::new(start_match().get_history().unwrap()));
        [0, 1, 1, 3].into_iter().for_each(|bits| ended.log_finished_seats(SeatSet(bits), &mut replica, &mut host));
        let entries = replica.get_log().get_payloads(1, replica.get_log().get_length()).map(Entry::decode);
        assert!(entries.eq([1, 2].map(|bits| Ok(Entry::Finished { seats: SeatSet(bits) }))));
    }
}

//! One replica's components, and the order in which they run: receive, sequence, replicate, deliver.

mod claims;
mod control;
mod messages;
mod prefetch;
mod receipts;
mod status;
mod transitions;

use std::net::SocketAddr;

use framelog_protocol::{ConnectionId, History, MemberId, OpenError, Upstream};
use framelog_replication::{Ballot, Replica};

use crate::ages::MIN_LATENESS_US;
use crate::agreed_frames::AgreedFrames;
use crate::closure_confirmation::propose_closure_confirmation;
use crate::committed::{CommittedLog, LogChanges};
use crate::delivery::{Delivery, Feed, Received, SnapshotCache};
use crate::epoch_budget::EpochBudget;
use crate::final_delivery::FinalDelivery;
use crate::message::Sender;
use crate::presence::{Access, Arrival, Presence};
use crate::recovery::{Recovery, is_epoch_ahead};
use crate::relay::Relay;
use crate::release::Release;
use crate::role::{Leadership, Role};
use crate::sequencer::{Inputs, Schedule, SequencerContext, Waits};
use crate::timers::{Timer, Timers};
use crate::{Host, Stage, StageSet, stable_prefix};

/// One replica of one room. After each call, run the stages that [`Room::take_due_stages`] returns.
#[repr(C)] // The fields that more stages use come first; see `prefetch`.
pub struct Room {
    replica: Replica,
    delivery: Delivery,
    timers: Timers,
    due_stages: StageSet,
    /// Changes with the leader, the members and the phase.
    status_version: u32,
    /// Until this time the frames after a late one may be committed faster than the tick rate.
    burst_end_us: u64,
    leadership: Leadership,
    committed: CommittedLog,
    relay: Relay,
    /// The leader's schedule, or a follower's estimate of it.
    schedule: Option<Schedule>,
    role: Role,
    inputs: Inputs,
    presence: Presence,
    release: Release,
    cold: Box<ColdComponents>,
}

/// The components that a steady frame does not read.
#[derive(Default)]
struct ColdComponents {
    recovery: Recovery,
    receipt_limits: receipts::ReceiptLimits,
    agreed_frames: AgreedFrames,
    epoch_budget: EpochBudget,
    /// The waits for the ballot that this replica, as the leader, has started with `exceed_epoch`.
    carried_waits: Option<(Ballot, Waits)>,
    final_delivery: FinalDelivery,
    snapshots: SnapshotCache,
}

impl Room {
    pub fn new(now_us: u64, replica: Replica) -> Self {
        Self {
            replica,
            committed: CommittedLog::new(now_us),
            leadership: Leadership::default(),
            role: Role::default(),
            inputs: Inputs::default(),
            relay: Relay::default(),
            schedule: None,
            presence: Presence::default(),
            delivery: Delivery::default(),
            release: Release::default(),
            timers: Timers::default(),
            due_stages: StageSet::default(),
            status_version: 0,
            burst_end_us: 0,
            cold: Box::default(),
        }
    }

    #[inline]
    pub fn take_due_stages(&mut self) -> StageSet {
        std::mem::take(&mut self.due_stages)
    }

    /// Returns when [`Stage::Timeout`] is due, or `u64::MAX` if never. A client's datagram that makes no stage due does
    /// not change it.
    #[inline]
    pub fn get_next_deadline_us(&self) -> u64 {
        self.timers.get_next_deadline_us().min(self.replica.get_next_deadline_us().unwrap_or(u64::MAX))
    }

    /// Takes in an upstream datagram.
    #[inline]
    pub fn handle_upstream(
        &mut self,
        now_us: u64,
        source: SocketAddr,
        connection_id: ConnectionId,
        datagram: &mut [u8],
        host: &mut impl Host,
    ) -> Result<(), OpenError> {
        let received =
            self.delivery.receive(now_us, (source, connection_id), datagram, &self.committed, &mut self.timers, host);
        // A borrow spares the copy of the message.
        let &Received { sender, ref upstream, needs_delivery } = received.as_ref().map_err(|error| *error)?;
        if upstream.is_transfer {
            self.handle_transfer(now_us, (connection_id, sender), upstream.actions, host);
            return Ok(());
        }
        if let Some(end_length) = self.get_end_length() {
            let length = upstream.acknowledged_length.min(end_length);
            self.cold.final_delivery.handle_acknowledgement(now_us, connection_id, length);
        }
        if needs_delivery || sender.seats.is_empty() {
            self.due_stages.insert(Stage::Deliver);
        }
        if sender.seats.is_empty() {
            return Ok(());
        }
        if self.is_stale_claim(sender) {
            self.delivery.remove_connection(connection_id);
            return Err(OpenError::UnknownKey);
        }
        self.handle_player_message(now_us, sender, upstream, None, host);
        self.schedule_contact_report(now_us);
        Ok(())
    }

    #[inline]
    fn schedule_contact_report(&mut self, now_us: u64) {
        if self.timers.is_due(Timer::ContactReport, now_us) {
            self.due_stages.insert(Stage::Report);
        }
    }

    /// Takes in a player's message, direct or from the follower `relay_id`.
    #[inline]
    fn handle_player_message(
        &mut self,
        now_us: u64,
        sender: Sender,
        upstream: &Upstream,
        relay_id: Option<MemberId>,
        host: &mut impl Host,
    ) {
        if self.leadership.is_leaderless() {
            self.cold.recovery.handle_player_contact(now_us, &self.replica);
        }
        if upstream.witness.is_some() {
            self.handle_witness_report(now_us, sender, upstream, host);
        }
        if self.get_newest_history().is_some_and(|history| !sender.is_holder(history))
            && !self.admit_claim(now_us, sender, upstream, relay_id, host)
        {
            return;
        }
        let old_length = self.replica.get_log().get_length();
        if let (Role::Leader(leader), mut context) = self.split_role(now_us)
            && leader.sequencer.handle_upstream(&mut context, sender, upstream, host)
        {
            let has_new_entry = self.replica.get_log().get_length() != old_length;
            self.due_stages.insert(if has_new_entry { StageSet::ALL_WORK } else { Stage::Sequence.into() });
        }
        let arrival = self.get_arrival(now_us, host);
        let Some(history) = self.committed.get_history() else { return };
        let is_seated = (sender.holds_open_seats(history) && !history.has_ended())
            || match self.presence.get_access(now_us, arrival.queue_delay_us, history, sender) {
                Access::Refused(_) => return self.handle_refused_message(arrival, sender, upstream, relay_id, host),
                access => access == Access::Seated,
            };
        if relay_id.is_none() {
            self.presence.handle_contact(arrival, sender.seats, &self.committed, &mut self.timers);
        }
        if is_seated
            && is_epoch_ahead(upstream, &self.replica)
            && self.exceed_epoch(now_us, sender, upstream.epoch, host)
        {
            return;
        }
        if !self.replica.can_propose()
            && relay_id.is_none()
            && let Some(history) = self.committed.get_history()
        {
            self.relay.forward_message(arrival, sender, upstream, history, &self.replica, host);
        }
        if is_seated {
            self.handle_acknowledgement(sender, upstream);
            match &mut self.role {
                Role::Leader(leader) => leader.relayed_players.handle_message(now_us, sender.seats, upstream, relay_id),
                Role::Follower(_) | Role::Ended(_) => self.buffer_inputs(now_us, sender, upstream),
            }
        }
    }

    /// Takes in the report in `upstream`, or passes it to the coordinator that has asked for it.
    #[cold]
    fn handle_witness_report(&mut self, now_us: u64, sender: Sender, upstream: &Upstream, host: &mut impl Host) {
        self.handle_receipt(now_us, sender.seats, upstream, host);
        let recovery = &mut self.cold.recovery;
        // A relayed report may be the only sign of a player.
        recovery.handle_player_contact(now_us, &self.replica);
        if recovery.handle_report(sender, upstream, &self.replica, &self.committed, host) {
            self.due_stages.insert(StageSet::ALL_WORK);
        } else if let Some(notice) = recovery.check_notices.find_current_notice(now_us)
            && upstream.witness.is_some_and(|witness| witness.nonce == notice.request.epoch)
        {
            self.relay.send_message(now_us, sender, upstream, &notice.coordinator, host);
        }
    }

    /// Takes in a refused session's acknowledgement of the entry that refuses it, which makes the refusal final.
    #[cold]
    fn handle_refused_message(
        &mut self,
        arrival: Arrival,
        sender: Sender,
        upstream: &Upstream,
        relay_id: Option<MemberId>,
        host: &mut impl Host,
    ) {
        let Some(history) = self.committed.get_history().filter(|_| !self.committed.is_settled()) else { return };
        let visible_length = stable_prefix::get_visible_length(&self.replica, history, sender.seats, sender.session_id);
        if visible_length <= self.replica.get_stable_length() {
            return;
        }
        if !self.replica.can_propose() && relay_id.is_none() {
            self.relay.forward_message(arrival, sender, upstream, history, &self.replica, host);
        }
        let length = upstream.acknowledged_length.min(visible_length);
        if stable_prefix::handle_acknowledgement(&mut self.replica, upstream.epoch, length) {
            self.due_stages.insert(StageSet::ALL_WORK);
        }
    }

    /// Takes in what a seated player has received. While all replicas keep up, that changes nothing before the end.
    #[inline]
    fn handle_acknowledgement(&mut self, sender: Sender, upstream: &Upstream) {
        let Some(history) = self.committed.get_history() else { return };
        let has_finished = upstream.has_finished && self.presence.mark_finished(sender.seats, sender.generation);
        // An ended room also serves sessions without a claim. Their checkpoints may be of a later epoch's log.
        let has_new_stable_entries = upstream.acknowledged_length > self.replica.get_stable_length()
            && sender.is_holder(history)
            && stable_prefix::handle_acknowledgement(&mut self.replica, upstream.epoch, upstream.acknowledged_length);
        self.release.handle_acknowledgement(upstream.acknowledged_length);
        if has_finished || has_new_stable_entries {
            self.due_stages.insert(StageSet::ALL_WORK);
        }
    }

    /// Keeps a seated player's inputs on a replica that does not lead, in case it takes over.
    fn buffer_inputs(&mut self, now_us: u64, sender: Sender, upstream: &Upstream) {
        if let Some(history) = self.committed.get_history()
            && !history.has_ended()
            && sender.is_holder(history)
        {
            self.inputs.handle_upstream(now_us, history, sender, upstream);
        }
    }

    #[inline]
    fn get_arrival(&self, now_us: u64, host: &impl Host) -> Arrival {
        Arrival {
            now_us,
            queue_delay_us: host.get_client_queue_delay_us(),
            is_at_leader: self.role.is_leader(),
            schedule: self.schedule,
        }
    }

    #[inline]
    fn get_newest_history(&self) -> Option<&History> {
        self.role.get_tail().or(self.committed.get_history())
    }

    #[inline]
    fn is_stale_claim(&self, sender: Sender) -> bool {
        self.get_newest_history().is_some_and(|history| sender.is_stale_claim(history))
    }

    #[inline(always)]
    pub fn run_stage(&mut self, now_us: u64, stage: Stage, host: &mut impl Host) {
        match stage {
            Stage::Timeout => self.handle_timeout(now_us),
            Stage::Sequence => self.sequence_entries(now_us, host),
            Stage::Replicate => self.replicate_entries(now_us, host),
            Stage::Deliver => self.deliver_entries(now_us, host),
            Stage::Report => self.send_reports(now_us, host),
        }
    }

    /// Gives the log a message or a membership change.
    #[inline]
    pub fn update_replica<H: Host, T>(
        &mut self,
        now_us: u64,
        host: &mut H,
        update: impl FnOnce(&mut Replica, &mut H) -> T,
    ) -> T {
        if self.is_in_transition() {
            self.due_stages.insert(StageSet::ALL_WORK);
        }
        let result = update(&mut self.replica, host);
        self.follow_log(now_us, host);
        result
    }

    /// Returns whether a recovery lacks a player's report, and waits for the reconnect window.
    pub fn is_awaiting_absent_seat(&self) -> bool {
        self.replica.get_history_check().is_some() && self.cold.recovery.is_seat_awaited
    }

    /// Returns whether all nodes have promised a recovery, which waits only for the players.
    pub fn is_checking_history(&self, now_us: u64) -> bool {
        self.cold.recovery.get_report_request(now_us, &self.replica).is_some_and(|request| request.is_history_check)
    }

    /// Returns whether the log has no leader, or an entry other than a frame that is not yet stable.
    #[inline]
    fn is_in_transition(&self) -> bool {
        self.leadership.is_leaderless() || !self.committed.is_settled()
    }

    fn handle_timeout(&mut self, now_us: u64) {
        self.due_stages.insert(self.timers.get_due_stages(now_us));
        if self.replica.get_next_deadline_us().is_some_and(|deadline_us| deadline_us <= now_us) {
            self.due_stages.insert(StageSet::ALL_WORK);
        }
    }

    #[inline]
    fn sequence_entries(&mut self, now_us: u64, host: &mut impl Host) {
        let (old_length, old_schedule) = (self.replica.get_log().get_length(), self.schedule);
        if self.committed.has_unconfirmed_closure() {
            propose_closure_confirmation(&mut self.replica, self.committed.get_length(), host);
        }
        let (role, mut context) = self.split_role(now_us);
        let deadline_us = role.advance(&mut context, host);
        self.timers.set(Timer::Sequencer, deadline_us);
        self.presence.schedule_reports(now_us, &mut self.timers);
        if self.replica.get_log().get_length() != old_length {
            self.release.advance(now_us, &mut self.replica, host);
            self.due_stages.insert(Stage::Replicate);
        }
        if let Role::Leader(leader) = &mut self.role
            && let Some(target_id) = leader.take_due_transfer(deadline_us)
        {
            self.start_transfer(now_us, target_id, host);
        }
        if self.schedule != old_schedule {
            // A new schedule follows the frames that were queued in a pause, which shorten the windows in the log.
            self.timers.set_earlier(Timer::ContactReport, now_us);
            self.timers.set_earlier(Timer::Progress, now_us);
        }
        if self.timers.is_due(Timer::Progress, now_us) {
            self.due_stages.insert(Stage::Report);
        }
    }

    #[inline]
    fn split_role(&mut self, now_us: u64) -> (&mut Role, SequencerContext<'_>) {
        let Self { role, replica, inputs, presence, schedule, committed, .. } = self;
        let (committed_frame_count, frame_commit_us) = (committed.get_frame_count(), committed.get_frame_commit_us());
        (role, SequencerContext { now_us, replica, inputs, presence, schedule, committed_frame_count, frame_commit_us })
    }

    #[inline]
    fn replicate_entries(&mut self, now_us: u64, host: &mut impl Host) {
        if self.is_in_transition() {
            self.advance_transition(now_us, host);
        }
        self.replica.advance(now_us, host);
        self.follow_log(now_us, host);
    }

    /// Applies newly committed entries, and makes the stages due that the replica's changes concern.
    #[inline]
    fn follow_log(&mut self, now_us: u64, host: &mut impl Host) {
        let (old_length, was_settled) = (self.committed.get_length(), self.committed.is_settled());
        let (old_frame_count, old_commit_us) = (self.committed.get_frame_count(), self.committed.get_frame_commit_us());
        let changes = self.committed.update(now_us, &mut self.replica);
        // A restarted replica does not know when its previous frame was committed.
        let commit_gap_us = if changes.has_recovered {
            u64::MAX
        } else {
            self.committed.get_frame_commit_us().saturating_sub(old_commit_us)
        };
        if commit_gap_us > MIN_LATENESS_US {
            self.report_late_frame(now_us, old_frame_count, commit_gap_us, host);
        }
        if changes != LogChanges::default() || self.leadership.is_outdated(&self.replica) {
            if !self.replica.is_leader() && self.replica.get_leader().is_some() {
                self.committed.ages.late_frames.resolve_local_frame(old_length);
            }
            self.handle_changes(now_us, changes, host);
            self.restore_carried_waits();
            if !self.leadership.is_leaderless() {
                self.cold.recovery.handle_leader();
            }
        }
        if now_us < self.burst_end_us && self.committed.get_frame_count() != old_frame_count {
            self.store_late_frames(now_us, host);
        }
        if self.committed.is_settled() != was_settled {
            self.due_stages.insert(StageSet::ALL_WORK);
        }
        if self.committed.get_length() != old_length && self.delivery.is_due(now_us, &self.timers) {
            self.due_stages.insert(Stage::Deliver);
        }
        // A sequencer without a deadline waits for the log to accept entries again.
        if self.replica.is_leader() && !self.timers.is_running(Timer::Sequencer) {
            self.due_stages.insert(Stage::Sequence);
        }
    }

    #[inline]
    fn deliver_entries(&mut self, now_us: u64, host: &mut impl Host) {
        if !self.delivery.is_due(now_us, &self.timers) {
            return;
        }
        let feed = Feed {
            replica: &self.replica,
            committed: &self.committed,
            presence: &self.presence,
            schedule: self.schedule,
            // A player's acknowledgement of a joint configuration lets its incoming half elect a leader.
            serves_players: !matches!(self.role, Role::Follower(_))
                || self.replica.get_awaited_receipt().is_some()
                || self.relay.is_handing_over(now_us),
            serves_spectators: !self.role.is_leader() || self.is_taking_over(now_us),
            status_version: self.status_version,
            unavailable_s: self.leadership.get_unavailable_s(now_us),
            report_request: match self.leadership.is_leaderless() {
                true => self.cold.recovery.get_player_request(now_us, &self.replica),
                false => None,
            },
        };
        self.delivery.deliver(now_us, &feed, &mut self.timers, host);
    }
}

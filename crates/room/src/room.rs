//! One replica's components, and the order in which they run: receive, sequence, replicate, deliver.

mod claims;
mod control;
mod frame_buffer;
mod messages;
mod players;
mod prefetch;
mod segments;
mod status;
mod transitions;

use framelog_protocol::MemberId;
use framelog_replication::{Replica, SentAppend};

pub use self::frame_buffer::FrameBuffer;
use crate::agreed_frames::AgreedFrames;
use crate::checksum_horizon::ChecksumHorizon;
use crate::colocation::HedgeSeries;
use crate::committed::{CommittedLog, LogChanges};
use crate::delivery::{Delivery, DeliveryView, SnapshotCache};
use crate::final_delivery::FinalDelivery;
use crate::presence::Presence;
use crate::receipts::ReceiptVerifier;
use crate::relay::Relay;
use crate::role::{Leadership, Role};
use crate::sequencer::{Inputs, Schedule, SequencerContext};
use crate::timers::{Timer, Timers};
use crate::{Host, Stage, StageSet};

/// One replica of one room. After each call, run the stages that [`Room::take_due_stages`] returns.
#[repr(C)] // The fields that more stages use come first; see `prefetch`.
pub struct Room {
    replica: Replica,
    delivery: Delivery,
    timers: Timers,
    due_stages: StageSet,
    /// Changes with the leader, the members and the phase.
    status_version: u32,
    leadership: Leadership,
    committed: CommittedLog,
    relay: Relay,
    /// The leader's schedule, or a follower's estimate of it.
    schedule: Option<Schedule>,
    role: Role,
    inputs: Inputs,
    presence: Presence,
    cold: Box<ColdComponents>,
}

/// The components that a steady frame does not read.
#[derive(Default)]
struct ColdComponents {
    receipts: ReceiptVerifier,
    agreed_frames: AgreedFrames,
    checksum_horizon: ChecksumHorizon,
    final_delivery: FinalDelivery,
    snapshots: SnapshotCache,
    hedges: HedgeSeries,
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
            timers: Timers::default(),
            due_stages: StageSet::default(),
            status_version: 0,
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
        if self.leadership.is_leaderless() {
            self.due_stages.insert(StageSet::ALL_WORK);
        }
        let result = update(&mut self.replica, host);
        self.apply_committed_entries(now_us, host);
        result
    }

    /// See [`Replica::record_redundant_result`]. It makes no stage due.
    #[inline]
    pub fn record_redundant_result(&mut self, sender_id: MemberId, append: &SentAppend) -> bool {
        self.replica.record_redundant_result(sender_id, append)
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
        let (role, mut context) = self.split_role(now_us);
        let deadline_us = role.advance(&mut context, host);
        self.timers.set(Timer::Sequencer, deadline_us);
        self.presence.schedule_reports(now_us, &mut self.timers);
        if self.replica.get_log().get_length() != old_length {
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
        let Self { role, replica, inputs, presence, schedule, committed, delivery, .. } = self;
        let group_duration_us = delivery.get_group_duration_us();
        let (committed_frame_count, frame_commit_us) = (committed.get_frame_count(), committed.get_frame_commit_us());
        (
            role,
            SequencerContext {
                now_us,
                replica,
                inputs,
                presence,
                schedule,
                committed_frame_count,
                frame_commit_us,
                group_duration_us,
            },
        )
    }

    #[inline]
    fn replicate_entries(&mut self, now_us: u64, host: &mut impl Host) {
        self.replica.advance(now_us, host);
        self.apply_committed_entries(now_us, host);
        if self.leadership.is_leaderless() {
            self.advance_without_leader(now_us, host);
        }
    }

    /// Applies newly committed entries, and makes the stages due that the replica's changes concern.
    #[inline]
    fn apply_committed_entries(&mut self, now_us: u64, host: &mut impl Host) {
        let old_length = self.committed.get_length();
        let changes = self.committed.update(now_us, &self.replica);
        if changes != LogChanges::default() || self.leadership.is_outdated(&self.replica) {
            self.handle_changes(now_us, changes, host);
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
        let view = DeliveryView {
            replica: &self.replica,
            committed: &self.committed,
            presence: &self.presence,
            schedule: self.schedule,
            serves_players: !matches!(self.role, Role::Follower(_)) || self.relay.is_handing_over(now_us),
            serves_spectators: !self.role.is_leader() || self.is_taking_over(now_us),
            status_version: self.status_version,
            unavailable_s: self.leadership.get_unavailable_s(now_us),
        };
        self.delivery.deliver(now_us, &view, &mut self.timers, host);
    }
}

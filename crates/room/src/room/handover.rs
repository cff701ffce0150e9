//! Planned changes of the leader, timed so that players do not notice them. See journal/deploys.md.

use framelog_protocol::{Member, MemberId};

use super::Room;
use crate::Host;

/// How long a planned transfer waits for a frame to close. It exceeds one tick at 60 Hz.
const MAX_TRANSFER_DELAY_US: u64 = 25_000;
/// How long a former leader serves and relays the players who have not yet switched.
pub(super) const HANDOVER_DURATION_US: u64 = 500_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct PlannedTransfer {
    target_id: MemberId,
    /// The frames that were closed when the transfer was planned.
    frame_count: u32,
    latest_start_us: u64,
}

impl Room {
    /// Transfers leadership to `target_id` right after the next frame closes, so that the election falls between two
    /// frames. Returns false if the target is not ready or a transfer is under way. Call [`Room::advance`] afterwards.
    pub fn plan_transfer(&mut self, now_us: u64, target_id: MemberId) -> bool {
        let is_ready = self.replica.can_propose() && self.replica.find_transfer_target(Some(target_id)).is_some();
        let sequencer = self.sequencer.as_mut().filter(|sequencer| is_ready && sequencer.planned_transfer.is_none());
        let Some(sequencer) = sequencer else { return false };
        let (frame_count, latest_start_us) = (sequencer.tail.get_frame_count(), now_us + MAX_TRANSFER_DELAY_US);
        sequencer.planned_transfer = Some(PlannedTransfer { target_id, frame_count, latest_start_us });
        true
    }

    /// Starts the planned transfer if a frame has closed, or none will before `sequencer_deadline_us` is too late.
    #[inline]
    pub(super) fn start_planned_transfer(&mut self, now_us: u64, sequencer_deadline_us: u64, host: &mut impl Host) {
        let Some(sequencer) = &mut self.sequencer else { return };
        let is_due = |plan: &mut PlannedTransfer| {
            sequencer.tail.get_frame_count() > plan.frame_count || sequencer_deadline_us > plan.latest_start_us
        };
        if let Some(plan) = sequencer.planned_transfer.take_if(is_due) {
            (self.successor_id, self.handover_until_us) = (Some(plan.target_id), now_us + HANDOVER_DURATION_US);
            // If the target has fallen behind since, the node plans another transfer.
            _ = self.replica.transfer_leadership(now_us, Some(plan.target_id), host);
        }
    }

    /// Returns the replica to which this one relays its players: the leader, or the successor until that is elected.
    #[inline]
    pub(super) fn get_relay_target(&self, now_us: u64) -> Option<&Member> {
        let leader = self.replica.get_leader().filter(|_| self.sequencer.is_none());
        let successor_id = self.successor_id.filter(|_| now_us < self.handover_until_us);
        leader.or_else(|| self.replica.get_members().find(|member| Some(member.id) == successor_id))
    }

    /// Returns whether this leader is so new that players may still reach it only through its predecessor.
    pub fn is_taking_over(&self, now_us: u64) -> bool {
        self.sequencer.as_ref().is_some_and(|sequencer| now_us < sequencer.started_us + HANDOVER_DURATION_US)
    }
}

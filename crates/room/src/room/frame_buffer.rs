//! The frames that a follower has acknowledged and not yet applied. While it serves no client, nothing waits for them.

use framelog_protocol::{Entry, History, MemberId, SlotKind};
use framelog_replication::{AppendBuffer, ReceivedAppend};

use super::Room;
use crate::committed::LogChanges;
use crate::role::Role;
use crate::timers::Timer;
use crate::{Host, StageSet};

/// [`Room::apply_buffer`] must precede every other call of its room that changes it or sends a message.
#[derive(Debug)]
pub struct FrameBuffer {
    /// The room's deadline. From then on an append is for the room itself.
    deadline_us: u64,
    /// When the commit length last grew.
    commit_us: u64,
    appends: AppendBuffer,
}

impl FrameBuffer {
    /// Returns true if it has taken the entries of `append` and written them to the WAL.
    #[inline]
    pub fn push_append(
        &mut self,
        now_us: u64,
        sender_id: MemberId,
        append: &ReceivedAppend,
        host: &mut impl Host,
    ) -> bool {
        let old_commit_length = self.appends.get_commit_length();
        let is_accepted = now_us < self.deadline_us
            && self.appends.push_append(sender_id, append, Entry::is_frame_with_same_kinds, host);
        if self.appends.get_commit_length() != old_commit_length {
            self.commit_us = now_us;
        }
        is_accepted
    }

    pub fn get_appends(&self) -> &AppendBuffer {
        &self.appends
    }

    #[inline]
    pub fn has_capacity(&self, append: &ReceivedAppend) -> bool {
        self.appends.has_capacity(append)
    }
}

/// Returns whether a frame with the slot kinds of the newest one would begin an absence, as after a backfill.
#[inline]
fn has_pending_absence(history: &History) -> bool {
    let kinds = history.get_slot_kinds();
    kinds != Default::default()
        && (history.get_seats().iter().enumerate())
            .any(|(seat, state)| kinds.get(seat) == SlotKind::Absent && state.absent_frame_count == 0)
}

impl Room {
    /// Returns a buffer for the next frames, if this is a follower in which their commits would make no stage due.
    #[inline]
    pub fn create_buffer(&self) -> Option<FrameBuffer> {
        let (history, log) = (self.committed.get_history()?, self.replica.get_log());
        let is_idle = !self.delivery.is_due(0, &self.timers)
            && !self.timers.is_running(Timer::SpectatorDelivery)
            && !self.leadership.is_outdated(&self.replica)
            && history.get_length() == self.replica.get_commit_length()
            && !history.has_all_frames()
            && !has_pending_absence(history)
            && log.get_payloads(history.get_length(), log.get_length()).all(Entry::is_frame_with_same_kinds);
        let appends = is_idle.then(|| self.replica.create_buffer())??;
        Some(FrameBuffer { deadline_us: self.get_next_deadline_us(), commit_us: 0, appends })
    }

    /// Takes in the frames of `buffer`. The room must be unchanged since [`Self::create_buffer`].
    pub fn apply_buffer(&mut self, buffer: &FrameBuffer) {
        self.replica.apply_buffer(&buffer.appends);
        if self.committed.update(buffer.commit_us, &self.replica) != LogChanges::default() {
            debug_assert!(
                self.committed.get_corruption().is_some(),
                "a valid frame with the same kinds has no changes"
            );
            // The node retires the replica when it next reports the room.
            (self.role, self.status_version) = (Role::default(), self.status_version + 1);
            self.due_stages.insert(StageSet::ALL_WORK);
        }
    }
}

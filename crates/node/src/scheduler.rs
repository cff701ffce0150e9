//! Which stages are due in which rooms. It is apart from the rooms, so that scheduling loads none into the cache.

mod timer_wheel;

use std::collections::VecDeque;

use framelog_room::{Stage, StageSet};

use self::timer_wheel::{Timer, TimerWheel};
use crate::room_table::SlotIndex;

/// What one room waits for.
#[derive(Clone, Copy)]
struct Wakeup {
    /// The room's latest deadline.
    deadline_us: u64,
    /// The earliest time for which `timers` holds this room. It is at most `deadline_us`.
    timer_us: u64,
    queued_stages: StageSet,
    /// The WAL batch that the room waits for, or `u64::MAX` if `waiting_for_sync` does not hold the room.
    awaited_sequence: u64,
    /// Timers and changes of liveness reach the room only through [`Scheduler::pop_deferred_room`].
    is_background: bool,
    is_deferred: bool,
    /// `liveness_queue` holds the room.
    has_liveness_change: bool,
}

impl Default for Wakeup {
    fn default() -> Self {
        Self {
            deadline_us: u64::MAX,
            timer_us: u64::MAX,
            queued_stages: StageSet::default(),
            awaited_sequence: u64::MAX,
            is_background: false,
            is_deferred: false,
            has_liveness_change: false,
        }
    }
}

/// Its queues may name a slot that has since been emptied or reused. A stage that is not due does nothing.
#[derive(Default)]
pub(crate) struct Scheduler {
    /// One for each slot.
    wakeups: Vec<Wakeup>,
    /// For each [`Stage`], the rooms in which it is due, longest waiting first.
    queues: [VecDeque<SlotIndex>; Stage::ALL.len()],
    /// A timer that its room has outlived does nothing.
    timers: TimerWheel,
    /// It is empty between uses.
    due_timers: Vec<Timer>,
    waiting_for_sync: Vec<SlotIndex>,
    /// The background rooms that are due, longest waiting first.
    deferred: VecDeque<SlotIndex>,
    /// The other rooms that have yet to learn of a change of a peer's liveness.
    liveness_queue: VecDeque<SlotIndex>,
}

impl Scheduler {
    /// Forgets the room that slot `index` held, if any.
    pub fn reset_slot(&mut self, index: SlotIndex) {
        self.wakeups.resize(self.wakeups.len().max(index as usize + 1), Wakeup::default());
        self.wakeups[index as usize] = Wakeup::default();
    }

    #[inline]
    pub fn prefetch_slot(&self, index: SlotIndex) {
        framelog_protocol::prefetch(&self.wakeups[index as usize]);
    }

    /// Returns whether the room is in the foreground, and has no work at `now_us`.
    #[inline]
    pub fn is_waiting(&self, now_us: u64, index: SlotIndex) -> bool {
        let wakeup = &self.wakeups[index as usize];
        now_us < wakeup.deadline_us && !wakeup.is_background && !wakeup.queued_stages.contains(Stage::Replicate)
    }

    /// Queues the room for `stages`, and returns all stages for which it is queued.
    #[inline]
    pub fn queue_stages(&mut self, index: SlotIndex, stages: impl Into<StageSet>) -> StageSet {
        let queued_stages = &mut self.wakeups[index as usize].queued_stages;
        queued_stages.insert(stages).iter().for_each(|stage| self.queues[stage as usize].push_back(index));
        *queued_stages
    }

    #[inline]
    pub fn get_queue(&self, stage: Stage) -> &VecDeque<SlotIndex> {
        &self.queues[stage as usize]
    }

    #[inline]
    pub fn pop_room(&mut self, stage: Stage) -> Option<SlotIndex> {
        let index = self.queues[stage as usize].pop_front()?;
        self.wakeups[index as usize].queued_stages.remove(stage);
        Some(index)
    }

    /// Queues the room for [`Stage::Replicate`] once the WAL batch `sequence` is durable.
    #[inline]
    pub fn wait_for_sync(&mut self, index: SlotIndex, sequence: u64) {
        if std::mem::replace(&mut self.wakeups[index as usize].awaited_sequence, sequence) == u64::MAX {
            self.waiting_for_sync.push(index);
        }
    }

    pub fn handle_wal_synced(&mut self, sequence: u64) {
        let mut indices = std::mem::take(&mut self.waiting_for_sync);
        indices.retain(|&index| {
            if self.wakeups[index as usize].awaited_sequence <= sequence {
                self.wakeups[index as usize].awaited_sequence = u64::MAX;
                self.queue_stages(index, Stage::Replicate);
            }
            self.wakeups[index as usize].awaited_sequence != u64::MAX
        });
        self.waiting_for_sync = indices;
    }

    /// Queues the room for [`Stage::Timeout`] at `deadline_us`, instead of its previous deadline.
    #[inline]
    pub fn set_deadline(&mut self, index: SlotIndex, deadline_us: u64) {
        let wakeup = &mut self.wakeups[index as usize];
        wakeup.deadline_us = deadline_us;
        if deadline_us < wakeup.timer_us {
            wakeup.timer_us = deadline_us;
            self.timers.insert((deadline_us, index));
        }
    }

    pub fn fire_timers(&mut self, now_us: u64) {
        let mut timers = std::mem::take(&mut self.due_timers);
        self.timers.take_due_timers(now_us, &mut timers);
        timers.iter().for_each(|(_, index)| self.prefetch_slot(*index));
        timers.retain(|timer| self.remove_timer(now_us, *timer));
        timers.sort_unstable();
        for (_, index) in timers.drain(..) {
            if self.is_background(index) {
                self.defer_wakeup(index)
            } else {
                _ = self.queue_stages(index, Stage::Timeout)
            }
        }
        self.due_timers = timers;
    }

    /// Takes in a due timer, and returns whether its room's deadline has come.
    #[inline]
    fn remove_timer(&mut self, now_us: u64, (timer_us, index): Timer) -> bool {
        let wakeup = &mut self.wakeups[index as usize];
        if wakeup.timer_us != timer_us {
            return false;
        }
        wakeup.timer_us = u64::MAX;
        let deadline_us = wakeup.deadline_us;
        // A frame that closed early has moved the deadline on, and the room has nothing to do yet.
        if deadline_us > now_us {
            self.set_deadline(index, deadline_us);
        }
        deadline_us <= now_us
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        let is_idle = self.queues.iter().all(VecDeque::is_empty) && self.liveness_queue.is_empty();
        if is_idle { self.timers.get_earliest_us() } else { 0 }
    }

    #[inline]
    pub fn is_background(&self, index: SlotIndex) -> bool {
        self.wakeups[index as usize].is_background
    }

    pub fn set_background(&mut self, index: SlotIndex, is_background: bool) {
        self.wakeups[index as usize].is_background = is_background;
    }

    pub fn defer_wakeup(&mut self, index: SlotIndex) {
        if !std::mem::replace(&mut self.wakeups[index as usize].is_deferred, true) {
            self.deferred.push_back(index);
        }
    }

    pub fn queue_liveness_change(&mut self, index: SlotIndex) {
        if !std::mem::replace(&mut self.wakeups[index as usize].has_liveness_change, true) {
            self.liveness_queue.push_back(index);
        }
    }

    #[inline]
    pub fn pop_liveness_change(&mut self) -> Option<SlotIndex> {
        self.liveness_queue.pop_front().inspect(|index| self.wakeups[*index as usize].has_liveness_change = false)
    }

    pub fn defer_queued_background_rooms(&mut self) {
        for stage in Stage::ALL {
            for _ in 0..self.get_queue(stage).len() {
                let index = self.pop_room(stage).expect("each iteration removes at most one room");
                if self.is_background(index) { self.defer_wakeup(index) } else { _ = self.queue_stages(index, stage) }
            }
        }
    }

    pub fn pop_deferred_room(&mut self) -> Option<SlotIndex> {
        self.deferred.pop_front().inspect(|index| self.wakeups[*index as usize].is_deferred = false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_scheduler() -> Scheduler {
        let mut scheduler = Scheduler::default();
        scheduler.reset_slot(2);
        scheduler
    }

    fn pop_rooms(scheduler: &mut Scheduler, stage: Stage) -> Vec<SlotIndex> {
        std::iter::from_fn(|| scheduler.pop_room(stage)).collect()
    }

    #[test]
    fn room_is_queued_once_for_each_stage_in_the_order_of_arrival() {
        let mut scheduler = create_scheduler();
        scheduler.queue_stages(2, Stage::Deliver);
        [0, 2].into_iter().for_each(|index| _ = scheduler.queue_stages(index, StageSet::ALL_WORK));
        assert_eq!(scheduler.get_next_deadline_us(), 0);
        let expected: [&[_]; _] = [&[], &[0, 2], &[0, 2], &[2, 0], &[0, 2]];
        assert_eq!(Stage::ALL.map(|stage| pop_rooms(&mut scheduler, stage)), expected);
        assert_eq!(scheduler.get_next_deadline_us(), u64::MAX);
    }

    #[test]
    fn sync_wakes_only_the_rooms_whose_batch_is_durable() {
        let mut scheduler = create_scheduler();
        for (index, sequence) in [(0, 6), (1, 5), (1, 5), (2, 5)] {
            scheduler.wait_for_sync(index, sequence);
        }
        scheduler.reset_slot(2);
        let woken_indices = [4, 5, 7, 8].map(|sequence| {
            scheduler.handle_wal_synced(sequence);
            pop_rooms(&mut scheduler, Stage::Replicate)
        });
        assert_eq!(woken_indices, [vec![], vec![1], vec![0], vec![]]);
        assert!(scheduler.waiting_for_sync.is_empty());
    }

    #[test]
    fn only_the_latest_deadline_fires_and_a_background_room_is_deferred() {
        let mut scheduler = create_scheduler();
        for (index, deadline_us) in [(0, 10), (0, 30), (1, 30), (1, 20), (2, 10)] {
            scheduler.set_deadline(index, deadline_us);
        }
        scheduler.set_background(2, true);
        let fired_indices = [19, 20, 29, 30, 40].map(|now_us| {
            scheduler.fire_timers(now_us);
            pop_rooms(&mut scheduler, Stage::Timeout)
        });
        assert_eq!(fired_indices, [vec![], vec![1], vec![], vec![0], vec![]]);
        assert_eq!([scheduler.pop_deferred_room(), scheduler.pop_deferred_room()], [Some(2), None]);
    }
}

//! Everything that a room does at a certain time.

use crate::{Stage, StageSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timer {
    /// A frame is due or has waited long enough, or the match starts or ends, or a seat expires.
    Sequencer,
    /// Paced entries continue to players.
    PlayerDelivery,
    SpectatorDelivery,
    /// The contacts that the log does not show are reported to the other replicas.
    ContactReport,
    /// The age of the creation or of the last frame is reported to the other replicas.
    AgeReport,
    /// The leader reports its progress. This timer wakes no room, so that the report shares a frame's datagrams.
    Progress,
}

const TIMER_COUNT: usize = Timer::Progress as usize + 1;
const STOPPED: u64 = u64::MAX;

#[derive(Debug)]
pub(crate) struct Timers {
    deadlines_us: [u64; TIMER_COUNT],
}

impl Default for Timers {
    fn default() -> Self {
        Self { deadlines_us: [STOPPED; TIMER_COUNT] }
    }
}

impl Timers {
    /// Starts `timer`, or stops it if `deadline_us` is `None`.
    #[inline]
    pub fn set(&mut self, timer: Timer, deadline_us: Option<u64>) {
        self.deadlines_us[timer as usize] = deadline_us.unwrap_or(STOPPED);
    }

    /// Makes `timer` expire no later than `deadline_us`.
    #[inline]
    pub fn set_earlier(&mut self, timer: Timer, deadline_us: u64) {
        self.deadlines_us[timer as usize] = self.deadlines_us[timer as usize].min(deadline_us);
    }

    #[inline]
    pub fn is_running(&self, timer: Timer) -> bool {
        self.deadlines_us[timer as usize] != STOPPED
    }

    #[inline]
    pub fn is_due(&self, timer: Timer, now_us: u64) -> bool {
        self.deadlines_us[timer as usize] <= now_us
    }

    /// Returns the stages that handle the timers which have expired by `now_us`.
    pub fn get_due_stages(&self, now_us: u64) -> StageSet {
        let timer_stages: [_; TIMER_COUNT] = [
            (Timer::Sequencer, Stage::Sequence),
            (Timer::PlayerDelivery, Stage::Deliver),
            (Timer::SpectatorDelivery, Stage::Deliver),
            (Timer::ContactReport, Stage::Report),
            (Timer::AgeReport, Stage::Report),
            (Timer::Progress, Stage::Report),
        ];
        let mut stages = StageSet::default();
        for (_, stage) in timer_stages.into_iter().filter(|(timer, _)| self.is_due(*timer, now_us)) {
            stages.insert(stage);
        }
        stages
    }

    /// Returns when the room must next be woken, or `u64::MAX` if never.
    #[inline]
    pub fn get_next_deadline_us(&self) -> u64 {
        self.deadlines_us[..Timer::Progress as usize].iter().copied().fold(STOPPED, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earliest_timer_other_than_progress_wakes_the_room() {
        let mut timers = Timers::default();
        timers.set(Timer::Progress, Some(5));
        assert_eq!((timers.get_next_deadline_us(), timers.is_due(Timer::Progress, 5)), (u64::MAX, true));
        timers.set(Timer::Sequencer, Some(30));
        [20, 25].into_iter().for_each(|deadline_us| timers.set_earlier(Timer::AgeReport, deadline_us));
        assert_eq!(timers.get_next_deadline_us(), 20);
        timers.set(Timer::AgeReport, None);
        assert_eq!(timers.get_next_deadline_us(), 30);
    }
}

//! The time since a room's creation and since its last frame, which the log does not show.
//!
//! Each replica counts both on its own clock. While one matters, the replica also writes it to its disk and reports it
//! to the others. Each value is a lower bound, so they merge by their maximum.

use framelog_replication::Replica;

use crate::Host;
use crate::local_state::LocalRoomState;
use crate::message::RoomMessage;

pub(crate) const AGE_REPORT_INTERVAL_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Milestone {
    /// The join timeout runs from it.
    Creation,
    /// The end of a spectator's delay runs from it.
    LastFrame,
}

#[derive(Debug, Default)]
pub(crate) struct Ages {
    /// The local time of each milestone, which can precede the start of the clock.
    times_us: [Option<i64>; 2],
}

impl Milestone {
    /// Returns the age that [`Ages::send_report`] last wrote to the disk of `replica`, or 0.
    pub fn get_stored_age_us(self, replica: &Replica) -> u64 {
        u64::from(LocalRoomState::load(replica).milestone_ages_ms[self as usize]) * 1000
    }
}

impl Ages {
    pub fn get_age_us(&self, milestone: Milestone, now_us: u64) -> Option<u64> {
        self.times_us[milestone as usize].map(|time_us| (now_us as i64).saturating_sub(time_us).max(0) as u64)
    }

    pub fn get_age_ms(&self, milestone: Milestone, now_us: u64) -> Option<u32> {
        self.get_age_us(milestone, now_us).map(|age_us| u32::try_from(age_us / 1000).unwrap_or(u32::MAX))
    }

    /// Starts the age of `milestone` at `age_us`, or at the value on the disk of `replica` if that is higher.
    pub fn start_age(&mut self, milestone: Milestone, now_us: u64, age_us: u64, replica: &Replica) {
        let stored_us = milestone.get_stored_age_us(replica);
        self.times_us[milestone as usize] = Some(now_us as i64 - age_us.max(stored_us) as i64);
    }

    /// Takes in another replica's report, unless this one has not reached `milestone`. Returns whether the age rose.
    pub fn handle_report(&mut self, milestone: Milestone, now_us: u64, age_ms: u32) -> bool {
        let reported_us = now_us as i64 - i64::from(age_ms) * 1000;
        let time_us = self.times_us[milestone as usize].as_mut().filter(|time_us| reported_us < **time_us);
        time_us.map(|time_us| *time_us = reported_us).is_some()
    }

    pub fn send_report(&self, milestone: Milestone, now_us: u64, replica: &mut Replica, host: &mut impl Host) {
        if let Some(age_ms) = self.get_age_ms(milestone, now_us)
            && u64::from(age_ms) * 1000 >= AGE_REPORT_INTERVAL_US
        {
            LocalRoomState::update(replica, host, |state| state.milestone_ages_ms[milestone as usize] = age_ms);
            RoomMessage::Age { milestone, age_ms }.broadcast(replica, host);
        }
    }

    /// A stall looks like a jump of the clock. If it was none, the next report of another replica restores the ages.
    pub fn discount_stall(&mut self, now_us: u64, stall_us: u64) {
        self.times_us
            .iter_mut()
            .flatten()
            .for_each(|time_us| *time_us = (now_us as i64).min(*time_us + stall_us as i64));
    }
}

//! Which states a game saves, and in which slots.

#[derive(Clone, Copy, Debug)]
pub(crate) struct SaveSchedule {
    pub slot_count: u32,
    pub interval_frames: u32,
    /// The intervals start anew at each multiple of this, so that every snapshot is of a saved state.
    pub period_frames: u32,
}

impl SaveSchedule {
    #[inline]
    pub fn is_saved(&self, frame: u32) -> bool {
        self.interval_frames == 1 || self.find_saved_frame(frame) == frame
    }

    /// Returns the newest frame up to `frame` whose state is saved.
    pub fn find_saved_frame(&self, frame: u32) -> u32 {
        frame - frame % self.period_frames % self.interval_frames
    }

    /// Returns the slot of that state. Consecutive saved states have consecutive slots.
    #[inline]
    pub fn get_slot(&self, frame: u32) -> usize {
        let Self { slot_count, interval_frames, period_frames } = *self;
        let index = match interval_frames {
            1 => frame,
            _ => {
                frame / period_frames * period_frames.div_ceil(interval_frames)
                    + frame % period_frames / interval_frames
            }
        };
        (index % slot_count) as usize
    }

    /// Returns a slot other than that of `frame`. A game has at least two.
    pub fn get_spare_slot(&self, frame: u32) -> usize {
        usize::from(self.get_slot(frame) == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_prediction_overwrites_the_saved_confirmed_state() {
        for (window_frames, interval_frames, period_frames) in [(1, 7, 120), (8, 9, 120), (30, 60, 2), (3, 50, 120)] {
            let schedule = SaveSchedule { slot_count: window_frames + 1, interval_frames, period_frames };
            for frame in 0..500 {
                let slot = schedule.get_slot(schedule.find_saved_frame(frame));
                let mut saved_frames = (frame + 1..=frame + window_frames).filter(|frame| schedule.is_saved(*frame));
                assert!(slot == schedule.get_slot(frame) && saved_frames.all(|frame| schedule.get_slot(frame) != slot));
            }
        }
    }
}

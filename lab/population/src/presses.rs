//! Asserts that each press of one input bit is in exactly one confirmed frame, unless it expires.
//!
//! It sees only what a game sees: its own calls, the sampled inputs and the confirmed frames. The record's check of P3
//! shows that a confirmed input was sampled for that frame, by this session or by another one of the seat.

use std::collections::VecDeque;

const PRESS_BIT: u8 = 0x80;
/// The documented lifetime of a press that no frame has taken.
const MIN_LIFETIME_US: u64 = 1_000_000;
/// At low tick rates the lifetime is 10 ticks, whose length the time synchronization varies.
const MAX_LIFETIME_TICKS: u64 = 12;
/// At low render rates it is 10 rendered frames, each as long as the shorter of the last two, and at most a second.
const LIFETIME_RENDERED_FRAMES: u64 = 10;

pub(crate) fn set_press_bit(input: &mut [u8], is_pressed: bool) {
    input[0] = input[0] & !PRESS_BIT | if is_pressed { PRESS_BIT } else { 0 };
}

pub(crate) fn has_press_bit(input: &[u8]) -> bool {
    input[0] & PRESS_BIT != 0
}

/// What became of the presses of all clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PressCounts {
    pub confirmed_count: u64,
    /// How often the frame that carried a press was confirmed without it.
    pub missed_count: u64,
    pub expired_count: u64,
}

/// Follows one group of simultaneous presses at a time.
#[derive(Debug)]
pub(crate) struct PressChecker {
    max_lifetime_us: u64,
    pressed_us: u64,
    /// When the previous rendered frame began, and the interval before it.
    previous_frame: (u64, u64),
    /// The presses that are neither confirmed nor in an unconfirmed frame.
    waiting_count: u64,
    carrying_frames: VecDeque<u32>,
}

impl PressChecker {
    pub fn new(tick_us: u64) -> Self {
        let max_lifetime_us = MIN_LIFETIME_US.max(MAX_LIFETIME_TICKS * tick_us);
        Self {
            max_lifetime_us,
            pressed_us: 0,
            previous_frame: (0, 0),
            waiting_count: 0,
            carrying_frames: VecDeque::new(),
        }
    }

    /// Call it once in each rendered frame.
    pub fn expire_presses(&mut self, now_us: u64, counts: &mut PressCounts) {
        let interval_us = now_us.saturating_sub(self.previous_frame.0).min(MIN_LIFETIME_US);
        let render_interval_us = interval_us.min(std::mem::replace(&mut self.previous_frame, (now_us, interval_us)).1);
        if now_us >= self.pressed_us + self.max_lifetime_us.max(LIFETIME_RENDERED_FRAMES * render_interval_us) {
            counts.expired_count += std::mem::take(&mut self.waiting_count);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting_count == 0 && self.carrying_frames.is_empty()
    }

    pub fn add_press(&mut self, now_us: u64) {
        self.pressed_us = now_us;
        self.waiting_count += 1;
    }

    /// # Panics
    /// If `frame` carries a press although none waits, or lacks one that waits and has not expired.
    pub fn check_sampled_input(&mut self, now_us: u64, frame: u32, is_pressed: bool) {
        let age_us = now_us - self.pressed_us;
        if is_pressed {
            assert!(self.waiting_count > 0, "frame {frame} repeats a press that is {age_us} µs old");
            self.waiting_count -= 1;
            self.carrying_frames.push_back(frame);
        } else {
            let is_lost = self.waiting_count > 0 && age_us < MIN_LIFETIME_US;
            assert!(!is_lost, "frame {frame} lacks an unconfirmed press that is {age_us} µs old");
        }
    }

    pub fn handle_confirmed_frame(&mut self, frame: u32, is_pressed: bool, counts: &mut PressCounts) {
        if self.carrying_frames.front() == Some(&frame) {
            self.carrying_frames.pop_front();
            self.waiting_count += u64::from(!is_pressed);
            counts.confirmed_count += u64::from(is_pressed);
            counts.missed_count += u64::from(!is_pressed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a checker whose only press was carried by frame 0, which is confirmed.
    fn confirm_first_frame(is_pressed: bool) -> PressChecker {
        let mut checker = PressChecker::new(16_667);
        checker.add_press(0);
        checker.check_sampled_input(0, 0, true);
        checker.check_sampled_input(16_667, 1, false);
        checker.handle_confirmed_frame(0, is_pressed, &mut PressCounts::default());
        checker
    }

    #[test]
    #[should_panic = "frame 2 repeats a press"]
    fn confirmed_press_must_not_be_sampled_again() {
        confirm_first_frame(true).check_sampled_input(33_333, 2, true);
    }

    #[test]
    #[should_panic = "frame 2 lacks an unconfirmed press"]
    fn missed_press_must_be_sampled_again() {
        confirm_first_frame(false).check_sampled_input(MIN_LIFETIME_US - 1, 2, false);
    }

    #[test]
    fn press_outlasts_two_hitches_in_a_row() {
        let mut checker = PressChecker::new(16_667);
        checker.add_press(0);
        [0, 600_000, 1_200_000]
            .into_iter()
            .for_each(|now_us| checker.expire_presses(now_us, &mut PressCounts::default()));
        checker.check_sampled_input(1_200_000, 0, true);
    }

    #[test]
    #[should_panic = "frame 3 repeats a press"]
    fn expired_press_must_not_be_sampled() {
        let mut checker = confirm_first_frame(false);
        checker.expire_presses(MIN_LIFETIME_US, &mut PressCounts::default());
        checker.check_sampled_input(MIN_LIFETIME_US, 2, false);
        checker.check_sampled_input(MIN_LIFETIME_US, 3, true);
    }
}

//! Latches the input bits that a game marks as presses, so that each press is in exactly one confirmed frame.
//!
//! A press waits until a tick binds it to a frame, and is remembered until that frame is confirmed. If the confirmed
//! frame lacks it, it waits again. It is never bound to two unconfirmed frames, so it cannot be confirmed twice.

use crate::local_inputs::LocalInputs;
use crate::{FrameInputs, InputError, Observer, SeatInput};

/// A press that is this old is not bound to a frame any more: the situation that the player reacted to is over.
const PRESS_TIMEOUT_US: u64 = 1_000_000;
/// The timeout, in ticks or in rendered frames, at rates so low that a second has hardly any.
const MIN_PRESS_TIMEOUT_TICKS: u64 = 10;
/// A game whose last two rendered frames each took longer may be too slow for the first ticks of a batch.
const LONG_INTERVAL_US: u64 = 100_000;
const MAX_PRESS_COUNT: usize = 4096;

/// The press bits of one byte of one `add_local_input` call.
#[derive(Clone, Copy, Debug)]
struct Press {
    seat: usize,
    /// The index in the concatenated inputs of the local seats.
    byte_index: usize,
    bits: u8,
    /// The unconfirmed frame that carries the press.
    frame: Option<u32>,
    /// `None` until the next `advance`, because `add_local_input` is not told the time.
    start_us: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct PressLatch {
    /// The press bits of one seat's input. Empty if the game has marked none.
    mask: Box<[u8]>,
    /// Oldest first.
    presses: Vec<Press>,
    /// A local input was confirmed as missed since the previous ticks.
    has_missed_input: bool,
    /// The time of the previous `advance`, and the interval before it.
    advance_us: u64,
    last_interval_us: u64,
    /// The shorter of the last two intervals, so that one hitch or suspension does not count as a low render rate.
    render_interval_us: u64,
}

/// Clears the bits of `mask` in each seat's part of `inputs`.
pub(crate) fn clear_press_bits(inputs: &mut [u8], mask: &[u8]) {
    if mask.is_empty() {
        return;
    }
    for input in inputs.chunks_mut(mask.len()) {
        input.iter_mut().zip(mask).for_each(|(byte, mask)| *byte &= !mask);
    }
}

impl PressLatch {
    pub fn get_mask(&self) -> &[u8] {
        &self.mask
    }

    pub fn set_mask(&mut self, mask: &[u8], input_bytes: usize) -> Result<(), InputError> {
        if mask.len() != input_bytes {
            return Err(InputError::WrongMaskSize { actual_bytes: mask.len(), expected_bytes: input_bytes });
        }
        self.mask = mask.into();
        self.presses.retain_mut(|press| {
            press.bits &= mask[press.byte_index % input_bytes];
            press.bits != 0
        });
        Ok(())
    }

    /// Makes `input` the current input of `seat`, and latches its presses. An error changes nothing.
    pub fn add_input(&mut self, inputs: &mut LocalInputs, seat: usize, input: &[u8]) -> Result<(), InputError> {
        let first_index = inputs.get_seats().iter().take_while(|local| *local < seat).count() * input.len();
        let presses = (input.iter().zip(&self.mask).map(|(byte, mask)| byte & mask).zip(first_index..))
            .filter(|(bits, _)| *bits != 0)
            .map(|(bits, byte_index)| Press { seat, byte_index, bits, frame: None, start_us: None });
        if self.presses.len() + presses.clone().count() > MAX_PRESS_COUNT {
            return Err(InputError::TooManyPresses { max_count: MAX_PRESS_COUNT });
        }
        inputs.set_current(seat, input)?;
        self.presses.extend(presses);
        Ok(())
    }

    /// Starts the timeout of the new presses, and drops the waiting ones whose timeout has passed.
    pub fn expire_presses(&mut self, now_us: u64, tick_us: u64) {
        let interval_us = now_us.saturating_sub(std::mem::replace(&mut self.advance_us, now_us)).min(PRESS_TIMEOUT_US);
        self.render_interval_us = interval_us.min(std::mem::replace(&mut self.last_interval_us, interval_us));
        let timeout_us = PRESS_TIMEOUT_US.max(MIN_PRESS_TIMEOUT_TICKS * tick_us.max(self.render_interval_us));
        self.presses
            .retain_mut(|press| now_us < *press.start_us.get_or_insert(now_us) + timeout_us || press.frame.is_some());
    }

    /// Like [`LocalInputs::sample_until`], with at most one waiting press of each bit in each frame.
    pub fn sample_until(&mut self, inputs: &mut LocalInputs, end_frame: u32, observer: &mut impl Observer) {
        // The oldest frames of a batch are due first, so in a game that misses them only the newest one takes presses.
        let is_too_slow = std::mem::take(&mut self.has_missed_input) && self.render_interval_us > LONG_INTERVAL_US;
        let first_frame = if is_too_slow { end_frame.saturating_sub(1) } else { 0 };
        for frame in inputs.get_next_frame()..end_frame {
            let current = inputs.get_current_mut();
            clear_press_bits(current, &self.mask);
            for press in self.presses.iter_mut().filter(|press| press.frame.is_none() && frame >= first_frame) {
                if current[press.byte_index] & press.bits == 0 {
                    current[press.byte_index] |= press.bits;
                    press.frame = Some(frame);
                }
            }
            inputs.sample_until(frame + 1, observer);
        }
    }

    pub fn handle_missed_input(&mut self) {
        self.has_missed_input = true;
    }

    /// Forgets the presses that `frame` delivered. Its other presses wait for a new frame.
    pub fn handle_confirmed_frame(&mut self, frame: u32, inputs: FrameInputs<'_>) {
        self.presses.retain_mut(|press| {
            if press.frame.take_if(|bound_frame| *bound_frame == frame).is_some()
                && let SeatInput::Input(bytes) = inputs.get_input(press.seat)
            {
                // The input may be that of an earlier session on the same token.
                press.bits &= !bytes[press.byte_index % bytes.len()];
            }
            press.bits != 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MissedSeats, SeatSet};

    fn create_latch() -> (PressLatch, LocalInputs) {
        let mut latch = PressLatch::default();
        latch.set_mask(&[0, 0b11], 2).unwrap();
        (latch, LocalInputs::new(SeatSet::from_iter([0, 2]), 2, 8))
    }

    fn sample_frame(latch: &mut PressLatch, inputs: &mut LocalInputs) -> Vec<u8> {
        let frame = inputs.get_next_frame();
        latch.sample_until(inputs, frame + 1, &mut ());
        inputs.get_input(frame).unwrap().to_vec()
    }

    #[test]
    fn presses_of_one_bit_take_consecutive_frames_and_other_bits_are_held() {
        let (mut latch, mut inputs) = create_latch();
        for input in [[1, 0b001], [2, 0b010], [3, 0b101]] {
            latch.add_input(&mut inputs, 2, &input).unwrap();
        }
        let frames = [(); 3].map(|()| sample_frame(&mut latch, &mut inputs));
        assert_eq!(frames, [[0, 0, 3, 0b111], [0, 0, 3, 0b101], [0, 0, 3, 0b100]]);
    }

    #[test]
    fn press_is_bound_again_only_if_its_confirmed_frame_lacks_it() {
        let late = MissedSeats { late: SeatSet::from_seat(2), ..MissedSeats::default() };
        for (confirmed_byte, missed, expected_byte) in
            [(1, MissedSeats::default(), 0), (0, MissedSeats::default(), 1), (1, late, 1)]
        {
            let (mut latch, mut inputs) = create_latch();
            latch.add_input(&mut inputs, 2, &[0, 1]).unwrap();
            sample_frame(&mut latch, &mut inputs);
            latch.handle_confirmed_frame(0, FrameInputs::new(&[0, 1, 0, 1, 0, confirmed_byte], 2, missed));
            assert_eq!(sample_frame(&mut latch, &mut inputs), [0, 0, 0, expected_byte]);
        }
    }

    #[test]
    fn invalid_calls_are_refused_and_latch_nothing() {
        let (mut latch, mut inputs) = create_latch();
        assert_eq!(latch.set_mask(&[1], 2), Err(InputError::WrongMaskSize { actual_bytes: 1, expected_bytes: 2 }));
        assert_eq!(latch.add_input(&mut inputs, 1, &[0, 1]), Err(InputError::NotLocalSeat { seat: 1 }));
        assert_eq!(sample_frame(&mut latch, &mut inputs), [0; 4]);
        (0..MAX_PRESS_COUNT).for_each(|_| latch.add_input(&mut inputs, 0, &[0, 1]).unwrap());
        let error = InputError::TooManyPresses { max_count: MAX_PRESS_COUNT };
        assert_eq!(latch.add_input(&mut inputs, 0, &[9, 1]), Err(error));
        assert_eq!(sample_frame(&mut latch, &mut inputs), [0, 1, 0, 0]);
    }
}

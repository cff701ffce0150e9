//! Inputs of the `analog_stick` model: two little-endian 16-bit axes, and then one bit for each button.

use framelog_scenario::RandomStream;

const AXIS_COUNT: usize = 2;
/// Each frame, an axis covers its distance from the target divided by this.
const APPROACH_DIVISOR: i32 = 4;
/// The amplitude of the sensor's noise, which changes nearly every frame's input.
const NOISE_AMPLITUDE: i32 = 16;

#[derive(Debug, Default)]
pub(crate) struct AnalogStick {
    positions: [i16; AXIS_COUNT],
    targets: [i16; AXIS_COUNT],
}

impl AnalogStick {
    /// Updates `input` by one frame. With `has_action`, the stick gets a new target and one button is toggled.
    pub fn update_input(&mut self, input: &mut [u8], has_action: bool, stream: &mut RandomStream) {
        let (axes, buttons) = input.split_at_mut(input.len().min(size_of_val(&self.positions)));
        if has_action {
            self.targets = std::array::from_fn(|_| stream.draw_u64() as i16);
            if !buttons.is_empty() {
                buttons[stream.draw_below(buttons.len() as u64) as usize] ^= 1 << stream.draw_below(8);
            }
        }
        for (position, target) in self.positions.iter_mut().zip(self.targets) {
            let noise = stream.draw_below(2 * NOISE_AMPLITUDE as u64 + 1) as i32 - NOISE_AMPLITUDE;
            let step = (i32::from(target) - i32::from(*position)) / APPROACH_DIVISOR + noise;
            *position = position.saturating_add(step as i16);
        }
        axes.copy_from_slice(&self.positions.map(i16::to_le_bytes).as_flattened()[..axes.len()]);
    }
}

//! Reads arbitrary bytes as a sequence of timed messages.

use framelog_protocol::{Reader, Writer};

const MAX_STEP_COUNT: usize = 64;
const DELAYS_US: [u64; 8] = [0, 0, 2_000, 4_000, 10_000, 16_000, 30_000, 120_000];

pub(super) struct Step<'a> {
    /// Three bits for the time that passes after the message, and five that the target interprets.
    control: u8,
    pub message: &'a [u8],
}

impl Step<'_> {
    pub fn get_delay_us(&self) -> u64 {
        DELAYS_US[usize::from(self.control & 7)]
    }

    pub fn get_selector(&self) -> usize {
        usize::from(self.control >> 3)
    }
}

/// Yields the steps in `input`. Messages are cut to `max_message_bytes`.
pub(super) fn read_steps(input: &[u8], max_message_bytes: usize) -> impl Iterator<Item = Step<'_>> {
    let mut reader = Reader::new(input);
    let read_step = move || {
        let (control, byte_count) = (reader.read_u8().ok()?, usize::from(reader.read_u16().ok()?));
        let message = reader.read_bytes(byte_count.min(max_message_bytes).min(reader.get_remaining().len())).ok()?;
        Some(Step { control, message })
    };
    std::iter::from_fn(read_step).take(MAX_STEP_COUNT)
}

/// Appends a step that is followed by the longest delay up to `delay_us`.
pub(super) fn write_step(input: &mut Vec<u8>, selector: usize, delay_us: u64, message: &[u8]) {
    let delay_index = DELAYS_US.iter().rposition(|&step_delay_us| step_delay_us <= delay_us).unwrap_or(0);
    input.write_u8((selector << 3 | delay_index) as u8);
    input.write_u16(message.len() as u16);
    input.write_bytes(message);
}

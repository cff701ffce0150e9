//! Random edits of valid data, for fuzzing without coverage feedback.

use rand::Rng;
use rand::seq::IndexedRandom;

/// Varints and fixed-width integers at the edges of their ranges.
const BOUNDARY_VALUES: [&[u8]; 7] = [
    &[0],
    &[0x7f],
    &[0xff, 0xff, 0x03],
    &[0xff, 0xff, 0xff, 0xff],
    &[0xff, 0xff, 0xff, 0xff, 0x07],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
];

/// Returns `original` after one to four edits.
pub fn mutate_bytes(original: &[u8], random: &mut impl Rng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..=4) {
        let start = random.random_range(0..=bytes.len());
        let end = bytes.len().min(start + random.random_range(1..=8));
        let value = *BOUNDARY_VALUES.choose(random).expect("the list is not empty");
        match random.random_range(0..8) {
            0..=2 => bytes.iter_mut().skip(start).take(1).for_each(|byte| *byte ^= 1 << random.random_range(0..8)),
            3 => random.fill(&mut bytes[start..end]),
            4 => bytes[start..].iter_mut().zip(value).for_each(|(byte, value)| *byte = *value),
            5 => _ = bytes.splice(start..end.min(start + 1), value.iter().copied()),
            6 => _ = bytes.drain(start..end),
            _ => bytes.truncate(start),
        }
    }
    bytes
}

//! Keyed random streams. A stream depends only on the seed and its keys, never on what other streams have drawn.

use rand::RngCore;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// The SplitMix64 output function.
#[inline]
fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// A SplitMix64 generator from which independent child streams can be derived. It is not cryptographic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RandomStream {
    state: u64,
}

impl RandomStream {
    pub fn new(seed: u64) -> Self {
        Self { state: mix_bits(seed.wrapping_add(GOLDEN_GAMMA)) }
    }

    /// Returns the child stream keyed by `label` and `index`, without advancing this one.
    #[must_use]
    pub fn derive(&self, label: &str, index: u64) -> Self {
        Self { state: xxh3_64_with_seed(label.as_bytes(), self.state) }.derive_index(index)
    }

    /// Returns the child stream keyed by `index` alone. It is cheap enough to call per packet.
    #[inline]
    #[must_use]
    pub fn derive_index(&self, index: u64) -> Self {
        Self { state: mix_bits(self.state ^ mix_bits(index.wrapping_add(GOLDEN_GAMMA))) }
    }

    #[inline]
    pub fn draw_u64(&mut self) -> u64 {
        self.state = self.state.wrapping_add(GOLDEN_GAMMA);
        mix_bits(self.state)
    }

    /// Draws uniformly from the open interval (0, 1).
    #[inline]
    pub fn draw_unit(&mut self) -> f64 {
        ((self.draw_u64() >> 12) as f64 + 0.5) / (1u64 << 52) as f64
    }

    #[inline]
    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.draw_unit() < probability
    }

    /// Draws uniformly from `0..count`, or returns 0 if `count` is 0.
    pub fn draw_below(&mut self, count: u64) -> u64 {
        ((u128::from(self.draw_u64()) * u128::from(count)) >> 64) as u64
    }

    pub fn draw_exponential(&mut self, mean: f64) -> f64 {
        -mean * self.draw_unit().ln()
    }

    /// Draws an index with a probability proportional to its weight.
    pub fn draw_weighted_index(&mut self, weights: impl Iterator<Item = f64> + Clone) -> usize {
        let mut remaining = self.draw_unit() * weights.clone().sum::<f64>();
        let mut chosen_index = 0;
        for (index, weight) in weights.enumerate().filter(|(_, weight)| *weight > 0.0) {
            chosen_index = index;
            remaining -= weight;
            if remaining < 0.0 {
                break;
            }
        }
        chosen_index
    }
}

impl RngCore for RandomStream {
    fn next_u32(&mut self) -> u32 {
        (self.draw_u64() >> 32) as u32
    }

    fn next_u64(&mut self) -> u64 {
        self.draw_u64()
    }

    fn fill_bytes(&mut self, destination: &mut [u8]) {
        rand::rand_core::impls::fill_bytes_via_next(self, destination);
    }
}

//! The inputs that one client has sent for frames that it has not yet received.

use std::collections::VecDeque;

use framelog_protocol::prefetch;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy)]
pub(super) struct SentInput {
    frame: u32,
    digest: u64,
    pub sent_us: u64,
    /// The value differs from the previous input's.
    pub is_changed: bool,
}

#[derive(Default)]
pub(super) struct SentInputs {
    sampled: VecDeque<SentInput>,
    /// Values sent outside the game loop, in any frame order.
    injected: Vec<SentInput>,
    last_digest: u64,
    /// The frame and time of each sampled input that the game has not simulated.
    unsimulated: VecDeque<(u32, u64)>,
}

impl SentInputs {
    #[inline]
    pub fn prefetch(&self) {
        self.prefetch_oldest();
        self.sampled.back().into_iter().for_each(prefetch);
        prefetch(self.unsimulated.as_slices().0);
    }

    #[inline]
    pub fn prefetch_oldest(&self) {
        self.sampled.iter().take(3).for_each(prefetch);
    }

    /// Adds an input of the game loop, and returns whether it differs from the previous one.
    #[inline]
    pub fn add_sampled(&mut self, sent_us: u64, frame: u32, bytes: &[u8]) -> bool {
        let digest = xxh3_64(bytes);
        let is_changed = digest != std::mem::replace(&mut self.last_digest, digest);
        self.sampled.push_back(SentInput { frame, digest, sent_us, is_changed });
        is_changed
    }

    /// Keeps the time of an input until the game simulates its frame.
    #[inline]
    pub fn add_sample_time(&mut self, frame: u32, sampled_us: u64) {
        self.unsimulated.push_back((frame, sampled_us));
    }

    /// Returns when the input of `frame`, which the game now simulates for the first time, was sampled.
    #[inline]
    pub fn take_sample_time(&mut self, frame: u32) -> Option<u64> {
        while self.unsimulated.front().is_some_and(|&(sampled_frame, _)| sampled_frame < frame) {
            self.unsimulated.pop_front();
        }
        let &(_, sampled_us) = self.unsimulated.front().filter(|&&(sampled_frame, _)| sampled_frame == frame)?;
        self.unsimulated.pop_front();
        Some(sampled_us)
    }

    pub fn add_injected(&mut self, sent_us: u64, frame: u32, bytes: &[u8]) {
        self.injected.push(SentInput { frame, digest: xxh3_64(bytes), sent_us, is_changed: true });
    }

    /// Returns when `bytes` were first sent for `frame`.
    #[inline]
    pub fn find_sent_time(&self, frame: u32, bytes: &[u8]) -> Option<u64> {
        let digest = xxh3_64(bytes);
        let is_match = |input: &&SentInput| input.frame == frame && input.digest == digest;
        let matches = self.sampled.iter().find(is_match).into_iter().chain(self.injected.iter().find(is_match));
        matches.map(|input| input.sent_us).min()
    }

    /// Forgets the inputs up to `frame`, whose confirmed value has been checked. Returns the one sampled for `frame`.
    #[inline]
    pub fn remove_through(&mut self, frame: u32) -> Option<SentInput> {
        self.injected.retain(|input| input.frame > frame);
        let mut sampled_input = None;
        while let Some(&input) = self.sampled.front().filter(|input| input.frame <= frame) {
            self.sampled.pop_front();
            sampled_input = sampled_input.or(Some(input).filter(|input| input.frame == frame));
        }
        sampled_input
    }
}

//! A rate limit with a bounded burst.

#[derive(Clone, Copy, Debug)]
pub(crate) struct TokenBucket {
    tokens_per_s: u64,
    /// The time, in nanoseconds, up to which tokens have been taken.
    spent_until_ns: u64,
}

/// Tokens accumulate for this long, which bounds the work that one turn of the event loop can start.
const BURST_NS: u64 = 2_000_000;

impl TokenBucket {
    pub fn new(tokens_per_s: u64) -> Self {
        Self { tokens_per_s, spent_until_ns: 0 }
    }

    /// Takes `token_count` tokens unless the bucket is empty. It may go into debt, so any count succeeds in time.
    #[inline]
    pub fn take(&mut self, now_us: u64, token_count: u64) -> bool {
        let now_ns = now_us * 1000;
        let is_available = self.spent_until_ns <= now_ns;
        if is_available {
            let cost_ns = token_count * 1_000_000_000 / self.tokens_per_s;
            self.spent_until_ns = self.spent_until_ns.max(now_ns.saturating_sub(BURST_NS)) + cost_ns;
        }
        is_available
    }
}

//! A rate limit with a bounded burst.

#[derive(Clone, Copy, Debug)]
pub(crate) struct TokenBucket {
    tokens_per_s: u64,
    /// Tokens accumulate for this long.
    burst_ns: u64,
    /// When the bucket is full again.
    full_ns: u64,
}

/// Bounds the work that one turn of the event loop can start.
pub(crate) const DEFAULT_BURST_US: u64 = 2000;

impl TokenBucket {
    pub fn new(tokens_per_s: u64) -> Self {
        Self::with_burst(tokens_per_s, DEFAULT_BURST_US)
    }

    /// Returns a full bucket that holds the tokens of `burst_us`.
    pub fn with_burst(tokens_per_s: u64, burst_us: u64) -> Self {
        Self { tokens_per_s, burst_ns: burst_us * 1000, full_ns: 0 }
    }

    /// Takes `token_count` tokens unless the bucket is empty. It may go into debt, so any count succeeds in time.
    #[inline]
    pub fn take(&mut self, now_us: u64, token_count: u64) -> bool {
        let now_ns = now_us * 1000;
        let is_available = self.full_ns <= now_ns + self.burst_ns;
        if is_available {
            let cost_ns = token_count * 1_000_000_000 / self.tokens_per_s;
            self.full_ns = self.full_ns.max(now_ns) + cost_ns;
        }
        is_available
    }
}

//! A rate limit that its flows share evenly, whichever asks first or most often.
//!
//! Granted tokens enter a virtual queue, which drains at the full rate and serves all flows in it equally. While that
//! queue exceeds the burst, only a flow with less than an even share of the burst gets tokens.

use std::collections::{BTreeMap, BTreeSet};

use crate::token_bucket::{DEFAULT_BURST_US, TokenBucket};

const BURST_NS: u64 = DEFAULT_BURST_US * 1000;

#[derive(Debug)]
pub(crate) struct FairBudget<Flow> {
    tokens_per_s: u64,
    /// Bounds the burst of many flows that each take their first tokens.
    peak_limit: TokenBucket,
    /// The time up to which the queue has been served, and when it is empty.
    served_until_ns: u64,
    empty_ns: u64,
    /// The service of a flow that has always been in the queue.
    virtual_time_ns: u64,
    /// The virtual time at which each flow leaves the queue.
    finish_times_ns: BTreeMap<Flow, u64>,
    flows_by_finish_time: BTreeSet<(u64, Flow)>,
}

impl<Flow: Copy + Ord> FairBudget<Flow> {
    pub fn new(tokens_per_s: u64) -> Self {
        Self {
            tokens_per_s,
            peak_limit: TokenBucket::new(2 * tokens_per_s),
            served_until_ns: 0,
            empty_ns: 0,
            virtual_time_ns: 0,
            finish_times_ns: BTreeMap::new(),
            flows_by_finish_time: BTreeSet::new(),
        }
    }

    /// Takes `token_count` tokens for `flow` unless it has had its share. It may go into debt, so any count succeeds in time.
    pub fn take_tokens(&mut self, now_us: u64, flow: Flow, token_count: u64) -> bool {
        self.serve_queue(now_us * 1000);
        let start_ns = self.finish_times_ns.get(&flow).copied().unwrap_or(self.virtual_time_ns);
        let is_available = self.empty_ns <= now_us * 1000 + BURST_NS
            || (start_ns - self.virtual_time_ns) * self.finish_times_ns.len() as u64 <= BURST_NS;
        if !is_available || !self.peak_limit.take(now_us, token_count) {
            return false;
        }
        let cost_ns = token_count * 1_000_000_000 / self.tokens_per_s;
        self.empty_ns = self.empty_ns.max(now_us * 1000) + cost_ns;
        self.finish_times_ns.insert(flow, start_ns + cost_ns);
        self.flows_by_finish_time.remove(&(start_ns, flow));
        self.flows_by_finish_time.insert((start_ns + cost_ns, flow));
        true
    }

    fn serve_queue(&mut self, now_ns: u64) {
        while let Some(&(finish_ns, flow)) = self.flows_by_finish_time.first() {
            let flow_count = self.finish_times_ns.len() as u64;
            let service_ns =
                (now_ns.saturating_sub(self.served_until_ns) / flow_count).min(finish_ns - self.virtual_time_ns);
            self.virtual_time_ns += service_ns;
            self.served_until_ns += service_ns * flow_count;
            if self.virtual_time_ns < finish_ns {
                return;
            }
            self.flows_by_finish_time.pop_first();
            self.finish_times_ns.remove(&flow);
        }
        self.served_until_ns = now_ns;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the tokens that each flow gets in 1 s. Every millisecond, in their order, the flows make `request_count`
    /// requests for `token_count` tokens.
    fn count_granted_tokens(demands: &[(u32, u64)]) -> Vec<u64> {
        let (mut budget, mut counts) = (FairBudget::new(25_000), vec![0; demands.len()]);
        for now_us in (0..1_000_000).step_by(1000) {
            for (flow, &(request_count, token_count)) in demands.iter().enumerate() {
                let granted_count =
                    (0..request_count).filter(|_| budget.take_tokens(now_us, flow, token_count)).count();
                counts[flow] += granted_count as u64 * token_count;
            }
        }
        counts
    }

    #[test]
    fn small_flow_gets_its_demand_and_large_flows_share_the_rest() {
        let counts = count_granted_tokens(&[(100, 64), (100, 1), (20, 1), (1, 1)]);
        for (count, expected_count) in counts.iter().zip([8000, 8000, 8000, 1000]) {
            assert!(count.abs_diff(expected_count) <= expected_count / 20, "counts is {counts:?}");
        }
    }

    #[test]
    fn many_flows_exceed_the_rate_by_at_most_one_request_each() {
        let total_count: u64 = count_granted_tokens(&[(1, 1); 500]).iter().sum();
        assert!((25_000..=25_550).contains(&total_count), "total_count is {total_count}");
    }
}

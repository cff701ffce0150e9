//! Paces a node that needs a confirmation from every other. After a cold start all nodes ask at once, and requests that
//! cannot succeed yet would delay the gossip that lets them succeed. See journal/cold-start-congestion.md.

use framelog_protocol::{Member, MemberId};

const MIN_BATCH_SIZE: usize = 4;
/// Each request that has got no confirmation defers the next batch by this much for each further node of the cluster.
const FAILURE_DELAY_PER_NODE_US: u64 = 300;
const MAX_DELAY_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub struct BatchPacer {
    /// The nodes of the last batch that have not confirmed.
    awaited_ids: Vec<MemberId>,
    confirmed_count: usize,
    /// The earlier batches in a row without any confirmation. Each doubles the delay, so that an overloaded node recovers.
    failed_batch_count: u32,
    last_asked_id: Option<MemberId>,
    last_batch_us: u64,
}

impl BatchPacer {
    /// A cluster of up to this many nodes is asked in one batch, without a delay.
    pub const MAX_BATCH_SIZE: usize = 32;

    pub fn record_confirmation(&mut self, member_id: MemberId) {
        self.confirmed_count += self.awaited_ids.extract_if(.., |awaited_id| *awaited_id == member_id).count();
    }

    /// Returns whether the next batch may be sent in a cluster of `node_count` nodes.
    pub fn is_batch_due(&self, now_us: u64, node_count: usize) -> bool {
        // A few failures among many confirmations come from sick nodes, and not from congestion.
        let failure_count = self.awaited_ids.len().saturating_sub(self.confirmed_count / 4);
        let delay_us =
            (failure_count * node_count.saturating_sub(Self::MAX_BATCH_SIZE)) as u64 * FAILURE_DELAY_PER_NODE_US;
        now_us
            >= self.last_batch_us
                + delay_us.saturating_mul(2u64.saturating_pow(self.failed_batch_count)).min(MAX_DELAY_US)
    }

    /// Starts a batch, and returns its part of `unconfirmed`, which is ordered by id.
    pub fn select_batch<'a>(&mut self, now_us: u64, local_id: MemberId, unconfirmed: &[&'a Member]) -> Vec<&'a Member> {
        let batch_size = match unconfirmed.len() {
            ..=Self::MAX_BATCH_SIZE => Self::MAX_BATCH_SIZE,
            _ if self.last_asked_id.is_none() => Self::MAX_BATCH_SIZE,
            _ => (4 * self.confirmed_count.saturating_sub(self.awaited_ids.len()))
                .clamp(MIN_BATCH_SIZE, Self::MAX_BATCH_SIZE),
        };
        // Each node starts after itself, so that the requests of all nodes do not arrive at the same few together.
        let last_id = self.last_asked_id.unwrap_or(local_id);
        let (earlier, later) = unconfirmed.split_at(unconfirmed.partition_point(|member| member.id <= last_id));
        let batch = Vec::from_iter(later.iter().chain(earlier).take(batch_size).copied());
        let awaited_ids = Vec::from_iter(batch.iter().map(|member| member.id));
        *self = Self {
            last_asked_id: awaited_ids.last().copied(),
            awaited_ids,
            confirmed_count: 0,
            failed_batch_count: if self.confirmed_count == 0 && !self.awaited_ids.is_empty() {
                self.failed_batch_count.saturating_add(1)
            } else {
                0
            },
            last_batch_us: now_us,
        };
        batch
    }
}

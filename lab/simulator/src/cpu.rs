//! The CPU cost model. A turn of a node's event loop occupies its thread for the sum of these costs.
//!
//! They are fitted to the event loops of real servers on UDP sockets. See `journal/testing/cost-model.md`.

use framelog_scenario::CpuQuota;

/// The sleep and the wake-up, the system calls that find nothing, and cold caches.
const TURN_COST_NS: u64 = 40_000;
const RECEIVE_COST_NS: u64 = 2_100;
const SEND_COST_NS: u64 = 4_000;
const BYTE_COST_NS: u64 = 2;
const ROOM_VISIT_COST_NS: u64 = 600;
/// Appends, acknowledgements and votes visit their rooms as they are read.
const PEER_MESSAGE_BYTE_COST_NS: u64 = 50;
const WAL_BATCH_COST_NS: u64 = 10_000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Work {
    pub turn_count: u64,
    pub received_datagram_count: u64,
    pub sent_datagram_count: u64,
    pub wal_batch_count: u64,
    /// One for each room in each stage.
    pub room_visit_count: u64,
    /// Of the datagrams received from peers.
    pub peer_message_byte_count: u64,
    /// Of datagrams and WAL batches.
    pub byte_count: u64,
}

impl Work {
    pub fn get_cost_us(&self, cost_factor: f64) -> u64 {
        let cost_ns = TURN_COST_NS * self.turn_count
            + RECEIVE_COST_NS * self.received_datagram_count
            + SEND_COST_NS * self.sent_datagram_count
            + WAL_BATCH_COST_NS * self.wal_batch_count
            + ROOM_VISIT_COST_NS * self.room_visit_count
            + PEER_MESSAGE_BYTE_COST_NS * self.peer_message_byte_count
            + BYTE_COST_NS * self.byte_count;
        ((cost_ns as f64 * cost_factor) as u64 + 500) / 1000
    }
}

/// The CPU time that a server's threads have used of their common quota.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Throttle {
    period_index: u64,
    used_us: u64,
}

impl Throttle {
    /// Charges `cost_us` at `now_us`, and returns the time before which no thread of the server may run.
    pub fn charge_time(&mut self, quota: CpuQuota, now_us: u64, cost_us: u64) -> u64 {
        let period_index = now_us / quota.period_us;
        let refill_us = period_index.saturating_sub(self.period_index).saturating_mul(quota.quota_us);
        *self = Self { period_index, used_us: self.used_us.saturating_sub(refill_us) + cost_us };
        (period_index + self.used_us / quota.quota_us) * quota.period_us
    }
}

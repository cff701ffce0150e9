//! The start and the completion of a drain.

use super::Node;

/// A draining node from which nothing has moved for this long has nowhere to move the rest. It exceeds the handover,
/// for which a new leader keeps its predecessor.
const DRAIN_SETTLE_US: u64 = 1_000_000;

impl Node {
    /// Starts to move leadership and replicas away, and takes no new rooms.
    pub fn begin_drain(&mut self, now_us: u64) {
        self.begin_call(now_us);
        if !std::mem::replace(&mut self.context.transport.condition.is_draining, true) {
            self.repair.last_move_us = now_us;
        }
        self.cluster.begin_drain();
    }

    /// Returns whether the node can exit without interrupting a match: it leads nothing, and each replica that
    /// could not move away has two other live voters, and each replay two other copies.
    pub fn is_drained(&self) -> bool {
        self.repair.is_drained
    }

    /// Announces the exit of a drained node. The driver then sends the peer datagrams.
    pub fn leave(&mut self, now_us: u64) {
        self.begin_call(now_us);
        let (cluster, mut host) = self.split_cluster();
        cluster.leave(now_us, &mut host);
        self.context.transport.flush();
    }

    pub(super) fn update_drain_progress(&mut self) {
        // A room that was placed here just before the drain began may still be on its way.
        let settle_us = if self.iter_live_rooms().next().is_none() { DRAIN_SETTLE_US / 10 } else { DRAIN_SETTLE_US };
        self.repair.is_drained = self.context.now_us >= self.repair.last_move_us + settle_us
            && self.cluster.is_archive_handed_over()
            && self.cluster.is_directory_handed_over()
            && self.are_live_rooms_handed_over();
    }
}

//! Cache hints for the events of one client. See [`crate::Recorder::prefetch`].

use framelog_protocol::prefetch;

use super::RoomChecker;

impl RoomChecker {
    #[inline]
    pub fn prefetch(&self, index: usize, depth: usize) {
        match depth {
            0 => {
                prefetch(&self.summary);
                prefetch(&self.history);
                prefetch(&self.clients);
                prefetch(&self.sources);
                prefetch(&self.seat_sessions);
            }
            1 => {
                prefetch(&self.clients[index]);
                self.history.prefetch();
            }
            _ => {
                let client = &self.clients[index];
                client.sent_inputs.prefetch();
                client.player.summary.latencies.prefetch();
                client.player.summary.change_latencies.prefetch();
            }
        }
    }

    #[inline]
    pub fn prefetch_all(&self, depth: usize) {
        let client_count = if depth == 0 { 1 } else { self.clients.len().min(self.seat_holders.len()) };
        (0..client_count).for_each(|index| self.prefetch(index, depth));
        self.prefetch_for_frame(depth);
    }

    /// Prefetches what a received frame needs in addition. If it is new, that is every seat's inputs.
    #[inline]
    pub fn prefetch_for_frame(&self, depth: usize) {
        match depth {
            0 => {
                prefetch(&self.seat_holders);
                prefetch(&self.waiting_since_us);
                prefetch(&self.min_stall_us);
                prefetch(&self.commands);
                prefetch(&self.kicks);
            }
            1 => {
                let index = self.summary.frame_count as usize;
                prefetch(&self.recent_receipts[index % super::RECENT_FRAME_COUNT]);
                prefetch(&self.recent_receipts[index.wrapping_sub(1) % super::RECENT_FRAME_COUNT]);
                self.sources.prefetch();
                self.history.prefetch_replay();
                prefetch(self.seat_sessions.as_slice());
                prefetch(self.seat_holders.as_slice());
                self.clients.iter().take(self.seat_sessions.len()).for_each(|client| prefetch(&client.sent_inputs));
            }
            _ => {
                self.seat_sessions.iter().for_each(|sessions| prefetch(sessions.as_slice()));
                self.clients
                    .iter()
                    .take(self.seat_sessions.len())
                    .for_each(|client| client.sent_inputs.prefetch_oldest());
            }
        }
    }
}

//! Cache hints for a load generator, which runs so many sessions on a thread that each is cold at every call.
//!
//! `depth` is the number of pointers from the session to the data. Prefetch the session itself, then call a method with 1
//! and 2. Do other work in between, because each call reads what the previous one requested.

use framelog_protocol::prefetch;

use super::Session;

impl Session {
    /// Prefetches what `handle_datagram` uses.
    #[doc(hidden)]
    #[inline]
    pub fn prefetch_for_datagram(&self, depth: usize) {
        if depth == 1 {
            self.connections.prefetch_links();
            self.log.prefetch();
        } else {
            self.connections.prefetch_primary_channel();
        }
    }

    /// Prefetches what `advance` and `transmit` use.
    #[doc(hidden)]
    #[inline]
    pub fn prefetch_for_tick(&self, depth: usize) {
        self.prefetch_for_datagram(depth);
        if depth == 1 {
            self.local_inputs.prefetch(self.log.get_frame_count());
            prefetch(&self.connections.get_token().settings);
            self.rollback.prefetch();
            self.checksums.prefetch();
            self.runs_writer.get_runs().iter().for_each(|runs| prefetch(runs.bytes));
        }
    }
}

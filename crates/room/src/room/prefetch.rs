//! Cache hints. Each kind of work uses a prefix of the [`Room`], and a few lines that this prefix points to.

use framelog_protocol::{ConnectionId, prefetch};

use super::Room;
use crate::Stage;

impl Room {
    /// Starts to load the fields that `stage` uses, without reading any. A client's datagram uses those of
    /// [`Stage::Sequence`], and a message of the log those of [`Stage::Replicate`].
    #[inline]
    pub fn prefetch_fields(&self, stage: Stage) {
        if stage == Stage::Replicate {
            prefetch(&self.replica);
            prefetch(&self.timers);
            prefetch(&self.leadership);
            prefetch(&self.committed);
        } else {
            prefetch(self);
        }
    }

    /// Starts to load what `stage` uses outside the room. It follows [`Room::prefetch_fields`].
    #[inline]
    pub fn prefetch_heap(&self, stage: Stage) {
        match stage {
            Stage::Sequence | Stage::Replicate => self.replica.prefetch(),
            Stage::Deliver => self.delivery.prefetch_players(),
            Stage::Timeout | Stage::Report => {}
        }
    }

    /// Like [`Room::prefetch_heap`], for a datagram on `connection_id`.
    #[inline]
    pub fn prefetch_connection(&self, connection_id: ConnectionId) {
        self.delivery.prefetch_ids();
        self.delivery.prefetch_connection(connection_id);
        if let Some(tail) = self.role.get_tail() {
            self.inputs.prefetch_frame(tail.get_frame_count());
        }
    }
}

//! Cache hints. Each kind of work uses a prefix of the [`Room`], and a few lines that this prefix points to.

use std::mem::offset_of;

use framelog_protocol::{ConnectionId, prefetch_prefix};

use super::Room;
use crate::Stage;
use crate::committed::CommittedLog;
use crate::role::Role;

/// Few shorter datagrams of a client have a batch of checksums.
const MIN_CHECKSUM_DATAGRAM_BYTES: usize = 64;

impl Room {
    /// Starts to load the fields that `stage` uses, without reading any. A client's datagram uses those of
    /// [`Stage::Sequence`], and a message of the log those of [`Stage::Replicate`].
    #[inline(always)]
    pub fn prefetch_fields(&self, stage: Stage) {
        let end_offset = match stage {
            Stage::Timeout | Stage::Replicate => offset_of!(Self, committed) + CommittedLog::FRAME_STATE_BYTES,
            Stage::Deliver => offset_of!(Self, role) + 2 * size_of::<u64>(),
            Stage::Sequence | Stage::Report => size_of::<Self>(),
        };
        self.replica.prefetch_fields();
        prefetch_prefix(&self.delivery, end_offset - offset_of!(Self, delivery));
    }

    /// Starts to load what `stage` uses outside the room. It follows [`Room::prefetch_fields`].
    #[inline(always)]
    pub fn prefetch_heap(&self, stage: Stage) {
        match stage {
            Stage::Timeout | Stage::Replicate => self.replica.prefetch(),
            Stage::Sequence => {
                self.replica.prefetch();
                // The sequencer also looks at the frame after the one that it closes.
                [0, 1].into_iter().for_each(|frame_offset| self.prefetch_inputs(frame_offset));
            }
            Stage::Deliver => self.delivery.prefetch_players(),
            Stage::Report => {}
        }
    }

    /// Like [`Room::prefetch_heap`], for a datagram of `byte_count` bytes on `connection_id`.
    #[inline]
    pub fn prefetch_connection(&self, connection_id: ConnectionId, byte_count: usize) {
        self.delivery.prefetch_connection(connection_id);
        self.prefetch_inputs(0);
        if byte_count >= MIN_CHECKSUM_DATAGRAM_BYTES
            && let Role::Leader(leader) = &self.role
        {
            leader.sequencer.prefetch_checksums();
        }
    }

    #[inline]
    fn prefetch_inputs(&self, frame_offset: u32) {
        if let Some(tail) = self.role.get_tail() {
            self.inputs.prefetch_frame(tail.get_frame_count() + frame_offset);
        }
    }
}

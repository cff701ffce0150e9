//! Connects the batches of short appends, and their acknowledgements, to the peer transport and the WAL.

use framelog_protocol::Member;
use framelog_replication::{AcknowledgementQueue, BatchSender, HandleIssuer, ShortAppend};

use super::Context;
use crate::peer_message::PeerMessage;
use crate::peer_transport::PeerTransport;
use crate::room_table::SlotIndex;

const IDLE_PEER_TIMEOUT_US: u64 = 1_000_000;

#[derive(Default)]
pub(crate) struct AppendBatches {
    pub sender: BatchSender,
    pub handles: HandleIssuer,
    pub acknowledgements: AcknowledgementQueue,
    next_cleanup_us: u64,
}

fn create_batch_sink(now_us: u64, transport: &mut PeerTransport) -> impl FnMut(&Member, &[u8]) {
    move |to, bytes| transport.send(now_us, to.peer_address, Some(to.id), PeerMessage::AppendBatch(bytes))
}

impl Context {
    #[inline]
    pub(super) fn send_short_append(&mut self, to: &Member, slot_index: SlotIndex, append: &ShortAppend) {
        self.batches.sender.add_append(to, slot_index, append, create_batch_sink(self.now_us, &mut self.transport));
    }

    /// Sends a room's `message` after its earlier short appends.
    pub(super) fn send_in_order(&mut self, to: &Member, message: PeerMessage) {
        self.batches.sender.flush_peer(to.id, create_batch_sink(self.now_us, &mut self.transport));
        self.transport.send(self.now_us, to.peer_address, Some(to.id), message);
    }

    /// Seals everything that is ready for a peer.
    pub fn flush_peer_datagrams(&mut self) {
        let (now_us, Self { batches, transport, wal, .. }) = (self.now_us, self);
        batches.acknowledgements.send_durable(wal.get_synced_sequence(), |to, bytes| {
            transport.send(now_us, to.peer_address, Some(to.id), PeerMessage::BatchAcknowledgement(bytes))
        });
        batches.sender.flush(create_batch_sink(now_us, transport));
        transport.flush();
        if now_us >= batches.next_cleanup_us {
            batches.next_cleanup_us = now_us + IDLE_PEER_TIMEOUT_US;
            batches.sender.remove_idle_peers();
        }
    }
}

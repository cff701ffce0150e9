//! Connects the batches of short appends, and their acknowledgements, to the peer transport and the WAL.

use framelog_peer::{PeerMessage, PeerTransport};
use framelog_protocol::Member;
use framelog_replication::{AcknowledgementQueue, BatchSender, HandleIssuer, ShortAppend};

use super::Context;
use crate::room_table::SlotIndex;

const IDLE_PEER_TIMEOUT_US: u64 = 1_000_000;
/// A node with fewer replicas sends every batch at once, because its datagrams cost little.
const MIN_COALESCING_REPLICA_COUNT: usize = 300;

#[derive(Default)]
pub(crate) struct AppendBatches {
    pub sender: BatchSender,
    pub handles: HandleIssuer,
    pub acknowledgements: AcknowledgementQueue,
    /// When a batch that waits for further appends is due.
    pub deadline_us: Option<u64>,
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
        self.send_message(to, message);
    }

    /// Seals everything that is ready for a peer.
    pub fn flush_peer_datagrams(&mut self) {
        let (now_us, Self { batches, transport, wal, tick_phases, .. }) = (self.now_us, self);
        batches.acknowledgements.send_durable(wal.get_synced_sequence(), |to, bytes| {
            transport.send(now_us, to.peer_address, Some(to.id), PeerMessage::BatchAcknowledgement(bytes))
        });
        let is_coalescing = tick_phases.replica_count >= MIN_COALESCING_REPLICA_COUNT;
        batches.deadline_us = batches.sender.flush(now_us, |to, bytes, may_wait| {
            let is_sent = !(may_wait && is_coalescing) || transport.has_open_datagram(to.peer_address);
            if is_sent {
                create_batch_sink(now_us, transport)(to, bytes);
            }
            is_sent
        });
        transport.flush();
        if now_us >= batches.next_cleanup_us {
            batches.next_cleanup_us = now_us + IDLE_PEER_TIMEOUT_US;
            batches.sender.remove_idle_peers();
        }
    }
}

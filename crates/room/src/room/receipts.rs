//! The receipts that players send unasked while their streams are interrupted. See `journal/memory-snapshots.md`.

use framelog_protocol::{Member, SeatSet, Upstream};
use framelog_replication::ProvenPrefix;

use super::Room;
use crate::message::RoomMessage;
use crate::{Host, StageSet};

const FORWARD_INTERVAL_US: u64 = 50_000;

#[derive(Debug, Default)]
pub(super) struct ReceiptLimits {
    /// The seats that have sent an invalid receipt. They get no second guess at a tag.
    ignored_seats: SeatSet,
    next_forward_us: u64,
}

impl Room {
    /// Takes in the receipt in `upstream`, if the log lacks its prefix.
    pub(super) fn handle_receipt(&mut self, now_us: u64, seats: SeatSet, upstream: &Upstream, host: &mut impl Host) {
        let Some(receipt) = upstream.get_receipt() else { return };
        let prefix = ProvenPrefix { length: receipt.length, chain_hash: receipt.hash, epoch: receipt.epoch };
        let limits = &mut self.cold.receipt_limits;
        if !self.replica.lacks_prefix(prefix) || seats.is_subset(limits.ignored_seats) {
            return;
        }
        if !host.verify_receipt(receipt) {
            limits.ignored_seats.0 |= seats.0;
            return;
        }
        self.require_prefix(now_us, prefix, host);
        if now_us >= self.cold.receipt_limits.next_forward_us {
            self.cold.receipt_limits.next_forward_us = now_us + FORWARD_INTERVAL_US;
            self.forward_missing_prefix(self.replica.get_leader(), host);
        }
    }

    pub(super) fn require_prefix(&mut self, now_us: u64, prefix: ProvenPrefix, host: &mut impl Host) {
        let missing_prefix = self.replica.find_missing_prefix();
        self.replica.require_prefix(now_us, prefix, host);
        if self.replica.find_missing_prefix() != missing_prefix {
            self.due_stages.insert(StageSet::ALL_WORK);
        }
        self.follow_log(now_us, host);
    }

    /// Tells `recipient`, a leader or the coordinator of a recovery, of a proven prefix that this replica lacks.
    pub(super) fn forward_missing_prefix(&self, recipient: Option<&Member>, host: &mut impl Host) {
        let recipient = recipient.filter(|recipient| recipient.id != host.get_local().id);
        if let Some((prefix, recipient)) = self.replica.find_missing_prefix().zip(recipient) {
            RoomMessage::ProvenPrefix(prefix).send(recipient, host);
        }
    }
}

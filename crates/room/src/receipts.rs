//! The receipts that players send while their streams are interrupted. See `journal/recovery/memory-snapshots.md`.
//!
//! A receipt proves that a prefix was committed. A replica that lacks that prefix supports no shorter log, so a player can
//! stop a room whose disks have lost frames. It has no other part in a recovery.

use framelog_protocol::{Receipt, SeatSet};
use framelog_replication::{ProvenPrefix, Replica};

use crate::Host;
use crate::message::RoomMessage;

const FORWARD_INTERVAL_US: u64 = 50_000;

#[derive(Debug, Default)]
pub(crate) struct ReceiptVerifier {
    /// The seats that have sent an invalid receipt. They get no second guess at a tag.
    ignored_seats: SeatSet,
    next_forward_us: u64,
}

impl ReceiptVerifier {
    /// Makes `replica` require the prefix of `receipt`, if it lacks that prefix and the tag is valid.
    pub fn handle_receipt(
        &mut self,
        now_us: u64,
        seats: SeatSet,
        receipt: Receipt,
        replica: &mut Replica,
        host: &mut impl Host,
    ) {
        let prefix = ProvenPrefix { length: receipt.length, chain_hash: receipt.hash, epoch: receipt.epoch };
        if !replica.lacks_prefix(prefix) || seats.is_subset(self.ignored_seats) {
            return;
        }
        if !host.verify_receipt(receipt) {
            self.ignored_seats.0 |= seats.0;
            return;
        }
        replica.require_prefix(now_us, prefix, host);
        if now_us >= self.next_forward_us {
            self.next_forward_us = now_us + FORWARD_INTERVAL_US;
            forward_missing_prefix(replica, host);
        }
    }
}

/// Sends the proven prefix that `replica` lacks to its leader. Replicas without one exchange it in their statuses.
pub(crate) fn forward_missing_prefix(replica: &Replica, host: &mut impl Host) {
    if let Some((prefix, leader)) = replica.find_missing_prefix().zip(replica.get_leader())
        && !replica.is_leader()
    {
        RoomMessage::ProvenPrefix(prefix).send(leader, host);
    }
}

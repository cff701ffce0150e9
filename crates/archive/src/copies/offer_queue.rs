//! The offers whose answer waits until the local copies of their records have been read back.

use std::collections::VecDeque;

use framelog_file_queue::Priority;
use framelog_protocol::Member;

use super::Offer;
use crate::archive::Context;
use crate::files::Record;
use crate::store::Store;
use crate::verification::Verification;

/// An offer that does not fit is queued when it is retransmitted.
const MAX_QUEUED_OFFER_COUNT: usize = 32;

pub(crate) struct ReceivedOffer {
    pub sender: Member,
    pub transfer_id: u64,
    pub offer: Box<Offer>,
    /// A copy that was last verified before this time on the retention clock is not acknowledged.
    pub min_verified_ms: i64,
}

impl ReceivedOffer {
    /// Returns the offered records that are neither verified nor known to be corrupt.
    pub fn iter_unverified_records<'a>(&self, store: &'a Store) -> impl Iterator<Item = &'a Record> {
        let room_ids = self.offer.room_ids.iter().copied().filter(|room_id| {
            !store.is_verified(*room_id, self.min_verified_ms) && !store.get_unindexed_room_ids().contains(room_id)
        });
        room_ids.filter_map(|room_id| store.get_intact_record(room_id))
    }
}

#[derive(Default)]
pub(crate) struct OfferQueue {
    offers: VecDeque<ReceivedOffer>,
    /// That of the first offer. Offers of the same records share it, because they wait for each other.
    verification: Verification,
    /// Includes the chunk that is being read.
    verified_chunk_total: u64,
}

impl OfferQueue {
    pub fn is_active(&self) -> bool {
        !self.offers.is_empty()
    }

    pub fn get_verified_chunk_total(&self) -> u64 {
        self.verified_chunk_total
    }

    pub fn push_offer(&mut self, received: ReceivedOffer) {
        let is_same = |queued: &ReceivedOffer| {
            (queued.sender.id, queued.transfer_id) == (received.sender.id, received.transfer_id)
        };
        if self.offers.len() < MAX_QUEUED_OFFER_COUNT && !self.offers.iter().any(is_same) {
            self.offers.push_back(received);
        }
    }

    /// Advances the verification, and returns an offer that has no unverified record left.
    pub fn poll_offer(&mut self, context: &mut Context) -> Option<ReceivedOffer> {
        let received = self.offers.front()?;
        self.verification.poll_chunk(context.store);
        if self.verification.is_complete() {
            self.verification = Verification::new(context.store, received.iter_unverified_records(context.store));
        }
        if self.verification.is_complete() {
            return self.offers.pop_front();
        } else if !self.verification.is_reading() {
            let priority = if received.offer.is_urgent { Priority::Read } else { Priority::Background };
            self.verification.read_chunk(context.host.get_file_queue(), context.store, priority);
            self.verified_chunk_total += 1;
        }
        None
    }
}

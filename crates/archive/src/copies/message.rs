//! The messages of a transfer. Its sender repeats an `Offer` or `Chunk` until it is answered.

use arrayvec::ArrayVec;
use framelog_protocol::{MemberId, RoomId};
use serde::{Deserialize, Serialize};

use super::holders::MAX_HOLDER_COUNT;

/// The most rooms with which an offer fits a message.
pub(super) const MAX_OFFERED_ROOM_COUNT: usize = 94;
/// The bits of a mask, and the most rooms of a received offer.
const ROOM_CAPACITY: usize = 96;
pub(super) const PIECE_BYTES: usize = 1024;
/// The pieces of a chunk are fetched in ranges of this many.
pub(super) const RANGE_PIECE_COUNT: usize = u32::BITS as usize;

/// A message between two archives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// Chosen by the node that offers, and unique among its runs.
    pub(crate) transfer_id: u64,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Offer(Box<Offer>),
    /// `stored` is the acknowledgement: the receiver is not draining, and has verified these records on its disk. A room
    /// that is in neither set is on its way there, or cannot be sent.
    Answer {
        stored: RoomMask,
        requested: RoomMask,
    },
    /// A chunk of the requested records can be fetched.
    Chunk {
        chunk_index: u32,
        byte_count: u32,
        is_last: bool,
    },
    Fetch {
        chunk_index: u32,
        range_index: u16,
        piece_mask: u32,
    },
    Piece {
        chunk_index: u32,
        piece_index: u32,
        /// No further piece answers the same `Fetch`.
        is_last: bool,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    ChunkStored {
        chunk_index: u32,
    },
    /// The receiver has no other answer yet.
    Wait {
        /// Set if the offer waits for a verification: the chunks that the receiver has read for all offers.
        verified_chunk_total: Option<u64>,
    },
    /// The receiver is draining, its disk is failing, or it has abandoned the transfer.
    Refusal,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub room_ids: ArrayVec<RoomId, ROOM_CAPACITY>,
    /// The rooms that the sender has intact on its disk. It needs a copy of the others.
    pub stored: RoomMask,
    /// The other holders that the sender knows of.
    pub holder_ids: ArrayVec<MemberId, MAX_HOLDER_COUNT>,
    /// The sender may have the only copy.
    pub is_urgent: bool,
    /// The records are on three servers, and the copy would only add a zone.
    pub is_fourth_copy: bool,
    /// The sender's current run has written or read back every room of `stored`.
    pub is_verified: bool,
    /// The time since the sender's drain began. The receiver acknowledges only copies that it has verified since then.
    pub drain_duration_ms: Option<u32>,
    /// The rooms whose records the sender's disk has not taken, and which it can upload from their logs.
    pub logged: RoomMask,
}

/// A subset of an offer's rooms, by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RoomMask([u8; ROOM_CAPACITY / 8]);

impl RoomMask {
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    pub fn contains(self, index: usize) -> bool {
        self.0[index / 8] >> (index % 8) & 1 == 1
    }
}

impl Offer {
    pub fn select_rooms(&self, is_selected: impl Fn(usize, RoomId) -> bool) -> RoomMask {
        let mut mask = RoomMask::default();
        for (index, room_id) in self.room_ids.iter().enumerate() {
            mask.0[index / 8] |= u8::from(is_selected(index, *room_id)) << (index % 8);
        }
        mask
    }

    pub fn iter_rooms(&self, mask: RoomMask) -> impl Iterator<Item = RoomId> {
        self.room_ids.iter().enumerate().filter(move |(index, _)| mask.contains(*index)).map(|(_, room_id)| *room_id)
    }
}

#[cfg(test)]
mod tests {
    use framelog_protocol::{BootId, NodeId, ServerId};

    use super::*;

    #[test]
    fn the_largest_messages_fit_the_documented_limit() {
        let node_id = NodeId { server_id: ServerId(u32::MAX), thread_index: u16::MAX };
        let offer = Offer {
            room_ids: [RoomId(u64::MAX); MAX_OFFERED_ROOM_COUNT].into_iter().collect(),
            stored: RoomMask::default(),
            holder_ids: [MemberId { node_id, boot_id: BootId(u64::MAX) }; MAX_HOLDER_COUNT].into(),
            is_urgent: true,
            is_fourth_copy: true,
            is_verified: true,
            drain_duration_ms: Some(u32::MAX),
            logged: RoomMask::default(),
        };
        let piece =
            Body::Piece { chunk_index: u32::MAX, piece_index: u32::MAX, is_last: true, bytes: vec![0; PIECE_BYTES] };
        for body in [Body::Offer(Box::new(offer)), piece] {
            assert!(postcard::to_stdvec(&Message { transfer_id: u64::MAX, body }).unwrap().len() <= 1090);
        }
    }
}

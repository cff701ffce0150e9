//! A player's proof that a server has sent it a prefix of a room's log. See `journal/recovery/receipts.md`.

use crate::{KeyRing, RoomId};

/// The size of a receipt's tag in a message, with its flag.
pub const RECEIPT_OVERHEAD_BYTES: usize = 6;

/// A prefix of committed entries, and a MAC of it that only servers can compute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub length: u32,
    /// The chain hash of the first `length` entries.
    pub hash: u64,
    pub tag: u32,
    /// The epoch of the message that it came in.
    pub epoch: u64,
}

#[inline]
fn compute_tag(key: &[u8; 32], room_id: RoomId, length: u32, hash: u64, epoch: u64) -> u32 {
    let message = [room_id.0, length.into(), hash, epoch].map(u64::to_le_bytes);
    // Stored checkpoints without an epoch have a tag of the first three fields.
    let message = &message[..if epoch == 0 { 3 } else { 4 }];
    let [a, b, c, d, ..] = *blake3::keyed_hash(key, message.as_flattened()).as_bytes();
    u32::from_le_bytes([a, b, c, d])
}

impl KeyRing {
    /// Returns [`Receipt::tag`] for the committed prefix with `length` and `hash`, in a message of `epoch`.
    #[inline]
    pub fn sign_receipt(&self, room_id: RoomId, length: u32, hash: u64, epoch: u64) -> u32 {
        compute_tag(&self.get_active_keys().receipt_key, room_id, length, hash, epoch)
    }

    /// Returns whether any secret of this ring has signed `receipt` for `room_id`.
    pub fn verify_receipt(&self, room_id: RoomId, receipt: Receipt) -> bool {
        let Receipt { length, hash, tag, epoch } = receipt;
        self.iter_keys().any(|keys| compute_tag(&keys.receipt_key, room_id, length, hash, epoch) == tag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_holds_for_one_prefix_of_one_room_while_its_secret_is_on_the_ring() {
        let create_ring = |bytes: &[u8]| KeyRing::new(bytes.iter().map(|byte| [*byte; 16])).unwrap();
        let receipt = Receipt { length: 5, hash: 9, tag: create_ring(&[1]).sign_receipt(RoomId(7), 5, 9, 3), epoch: 3 };
        let ring = create_ring(&[2, 1]);
        assert!(ring.verify_receipt(RoomId(7), receipt));
        assert!(!ring.verify_receipt(RoomId(8), receipt));
        assert!(!ring.verify_receipt(RoomId(7), Receipt { length: 6, ..receipt }));
        assert!(!ring.verify_receipt(RoomId(7), Receipt { hash: 10, ..receipt }));
        assert!([0, 4].iter().all(|&epoch| !ring.verify_receipt(RoomId(7), Receipt { epoch, ..receipt })));
        assert!(!create_ring(&[2]).verify_receipt(RoomId(7), receipt));
    }
}

//! A position in a room's history, from which a relaunched app continues.

use framelog_protocol::{AddressList, DecodeError, History, Reader, Receipt, RoomId, Writer, extend_chain_hash};

/// Versions 1 and 2 have no addresses, and version 3 has neither a receipt nor a snapshot.
const CHECKPOINT_VERSION: u8 = 4;
const RECEIPT_FLAG: u8 = 1;
const SNAPSHOT_FLAG: u8 = 2;
const RECEIPT_EPOCH_FLAG: u8 = 4;

/// A position in the confirmed history. With the game's state at that frame, a relaunched app continues from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub(crate) room_id: RoomId,
    pub(crate) receipt: Option<Receipt>,
    /// The replicas may have moved since the token was issued.
    pub(crate) replica_addresses: AddressList,
    pub(crate) history: Option<History>,
    /// The state of a restored snapshot that no `ConfirmFrame` has followed, so that the game has none to store.
    pub(crate) snapshot_state: Option<Box<[u8]>>,
}

impl Checkpoint {
    /// Returns the frame that the game's state must be at: the first frame that a resumed session confirms.
    pub fn get_frame(&self) -> u32 {
        self.history.as_ref().map_or(0, History::get_frame_count)
    }

    /// Returns a versioned, checksummed encoding, for storing beside the game's state.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![CHECKPOINT_VERSION];
        bytes.write_u64(self.room_id.0);
        bytes.write_u8(
            self.receipt.map_or(0, |receipt| RECEIPT_FLAG | if receipt.epoch > 0 { RECEIPT_EPOCH_FLAG } else { 0 })
                | self.snapshot_state.as_ref().map_or(0, |_| SNAPSHOT_FLAG),
        );
        if let Some(Receipt { length, hash, tag, epoch }) = self.receipt {
            bytes.write_u32(length);
            bytes.write_u64(hash);
            bytes.write_u32(tag);
            if epoch > 0 {
                bytes.write_u64(epoch);
            }
        }
        self.snapshot_state.iter().for_each(|state| bytes.write_prefixed(state));
        self.replica_addresses.encode(&mut bytes);
        if let Some(history) = &self.history {
            history.encode(&mut bytes);
        }
        bytes.write_u64(extend_chain_hash(0, &bytes));
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (content, checksum) = bytes.split_last_chunk().ok_or(DecodeError::Truncated)?;
        let reader = &mut Reader::new(content);
        let version = reader.read_stored_version("checkpoint", CHECKPOINT_VERSION)?;
        if extend_chain_hash(0, content) != u64::from_le_bytes(*checksum) {
            return Err(DecodeError::Invalid("checkpoint checksum: the data is corrupt or truncated"));
        }
        let room_id = RoomId(reader.read_u64()?);
        let flags = if version >= 4 { reader.read_u8()? } else { 0 };
        let receipt = reader.read_if(flags & RECEIPT_FLAG != 0, |reader| {
            Ok(Receipt {
                length: reader.read_u32()?,
                hash: reader.read_u64()?,
                tag: reader.read_u32()?,
                epoch: reader.read_if(flags & RECEIPT_EPOCH_FLAG != 0, Reader::read_u64)?.unwrap_or(0),
            })
        })?;
        let snapshot_state = reader.read_if(flags & SNAPSHOT_FLAG != 0, Reader::read_prefixed)?.map(Box::from);
        let replica_addresses = reader.read_if(version >= 3, AddressList::decode)?.unwrap_or_default();
        Ok(Self {
            room_id,
            receipt,
            replica_addresses,
            snapshot_state,
            history: if reader.is_empty() { None } else { Some(History::decode(reader)?) },
        })
    }
}

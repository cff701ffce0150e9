//! The bindings of idempotency keys.

use std::sync::Arc;

use framelog_protocol::RoomId;
use serde::{Deserialize, Serialize};

use super::paged_map::PagedMap;
use crate::api::{Binding, Key};
use crate::codec::encode_value;

/// A key's hash, without the alignment of `u128`.
pub(super) type KeyHash = [u8; 16];

/// The `expires_at_s` of a live room's key.
pub(super) const NEVER_S: u32 = u32::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeyRow {
    pub(super) room_id: RoomId,
    request_digest: u64,
    /// Encoded, which takes a quarter of the memory.
    token_addresses: Arc<[u8]>,
    pub(super) expires_at_s: u32,
    /// A sweep has adopted the room without a sign that its tokens were handed out.
    pub(super) is_provisional: bool,
}

impl KeyRow {
    pub(super) fn new(room_id: RoomId, key: &Key, is_provisional: bool) -> Self {
        let token_addresses = encode_value(&key.token_addresses).into();
        Self { room_id, request_digest: key.request_digest, token_addresses, expires_at_s: NEVER_S, is_provisional }
    }

    pub(super) fn to_binding(&self, is_lost: bool) -> Binding {
        let token_addresses = postcard::from_bytes(&self.token_addresses).expect("`KeyRow::new` has encoded them");
        Binding { room_id: self.room_id, is_lost, request_digest: self.request_digest, token_addresses }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Keys {
    pub rows: PagedMap<KeyHash, KeyRow>,
    expiries: PagedMap<(u32, KeyHash), ()>,
}

impl Keys {
    pub fn insert_row(&mut self, key_hash: KeyHash, row: KeyRow) {
        if row.expires_at_s != NEVER_S {
            self.expiries.insert((row.expires_at_s, key_hash), ());
        }
        if let Some(previous) = self.rows.get(key_hash).filter(|previous| previous.expires_at_s != row.expires_at_s) {
            self.expiries.remove((previous.expires_at_s, key_hash));
        }
        self.rows.insert(key_hash, row);
    }

    /// Does nothing if the key has another room.
    pub fn set_expiry(&mut self, key_hash: KeyHash, room_id: RoomId, expires_at_s: u32) {
        if let Some(row) = self.rows.get(key_hash).filter(|row| row.room_id == room_id) {
            self.insert_row(key_hash, KeyRow { expires_at_s, ..row.clone() });
        }
    }

    pub fn has_expired_rows(&self, clock_s: u32) -> bool {
        self.expiries.get_first_key().is_some_and(|(expires_at_s, _)| expires_at_s <= clock_s)
    }

    pub fn remove_expired_rows(&mut self, clock_s: u32, max_row_count: usize) {
        for _ in 0..max_row_count {
            let Some(expiry) = self.expiries.get_first_key().filter(|expiry| expiry.0 <= clock_s) else { break };
            self.expiries.remove(expiry);
            self.rows.remove(expiry.1);
        }
    }
}

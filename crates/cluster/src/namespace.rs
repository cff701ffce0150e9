//! A namespace has its own idempotency keys, listing, feed and quota. See journal/operations/namespaces.md.

use framelog_protocol::{Creation, MAX_CREATION_TEXT_BYTES, RoomId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::archived_result::decode_result;
use crate::creation_request::get_key_hash;
use crate::lost_rooms::decode_lost_origin;
use crate::state::State;
use crate::{ApiError, Host};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Namespace {
    /// Of 1 to [`framelog_protocol::MAX_NAMESPACE_BYTES`] bytes.
    pub name: Box<str>,
    pub max_live_room_count: Option<u32>,
}

impl Namespace {
    pub(crate) fn to_registry_namespace(&self) -> framelog_metadata::Namespace {
        framelog_metadata::Namespace {
            id: xxh3_64(self.name.as_bytes()),
            max_live_room_count: self.max_live_room_count,
        }
    }

    pub(crate) fn apply_to_creation(&self, creation: &mut Creation) -> Result<(), ApiError> {
        // Entry 0 has the name and two lengths.
        let max_bytes = MAX_CREATION_TEXT_BYTES - self.name.len() - 2;
        if creation.metadata.len() + creation.players.iter().map(|id| id.len()).sum::<usize>() > max_bytes {
            let message =
                format!("players and metadata must have at most {max_bytes} bytes together in this namespace");
            return Err(ApiError::InvalidRequest { field: "players", message });
        }
        creation.namespace = self.name.clone();
        if let Some(hash) = get_key_hash(creation) {
            creation.idempotency_hash = xxh3_128_with_seed(&hash.to_le_bytes(), self.to_registry_namespace().id);
        }
        Ok(())
    }
}

impl State {
    /// Returns the namespace of a local result or replica, if it has one.
    pub fn find_namespace(&self, host: &dyn Host, room_id: RoomId) -> Option<framelog_metadata::Namespace> {
        let name = match self.archive.get_result(room_id) {
            Some(result) => (decode_result(result).map(|info| info.namespace))
                .or_else(|| Some(decode_lost_origin(&self.archive, room_id)?.creation.namespace))?,
            None => host.get_first_entry(room_id)?.0.namespace.clone(),
        };
        (!name.is_empty()).then(|| Namespace { name, max_live_room_count: None }.to_registry_namespace())
    }
}

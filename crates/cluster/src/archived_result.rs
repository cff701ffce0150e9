//! What the archive stores of an ended room besides its replay: its result, and the request that created it.

use framelog_protocol::{Creation, RoomId};
use serde::{Deserialize, Serialize};

use crate::migration::{result_v1_to_v2, result_v3};
use crate::verdict::StoredChecksums;
use crate::{LocalRoom, RoomInfo, RoomState};

/// The first byte of a stored result. [`RoomInfo`] and [`Origin`] follow in postcard's encoding.
pub(crate) const RESULT_VERSION: u8 = 4;
/// How long after a room's end its idempotency key must return it.
pub(crate) const KEY_RETENTION_US: u64 = 300_000_000;

#[derive(Serialize, Deserialize)]
pub(crate) struct Origin {
    pub creation: Creation,
    pub has_players: bool,
}

pub(crate) fn encode_result(room_id: RoomId, room: LocalRoom) -> Vec<u8> {
    let origin = Origin { creation: room.history.get_creation().clone(), has_players: room.has_players() };
    let has_version_1_end = room.history.has_version_1_end();
    let mut info = RoomInfo { leader: None, replicas: Vec::new(), ..RoomInfo::new(room_id, room) };
    if let RoomState::Ended(result) = &mut info.state
        && let StoredChecksums::Final { last_agreed_frame, .. } = result.checksums
        && has_version_1_end
    {
        result.checksums = last_agreed_frame
            .map_or(StoredChecksums::Version1Unreported, |frame| StoredChecksums::Version1Agreed { frame });
    }
    encode_fields(info, origin)
}

pub(crate) fn encode_fields(info: RoomInfo, origin: Origin) -> Vec<u8> {
    postcard::to_stdvec(&(RESULT_VERSION, info, origin)).expect("a result is serializable")
}

/// Returns the room and the origin of a result of version 3 or later.
pub(crate) fn decode_fields(bytes: &[u8]) -> Option<(RoomInfo, Origin)> {
    match bytes.split_first()? {
        (&RESULT_VERSION, fields) => postcard::from_bytes(fields).ok(),
        (3, fields) => result_v3::decode_fields(fields),
        _ => None,
    }
}

pub(crate) fn decode_result(bytes: &[u8]) -> Option<RoomInfo> {
    match bytes.split_first()? {
        (&version @ (1 | 2), fields) => result_v1_to_v2::decode_result(version, fields),
        _ => Some(decode_fields(bytes)?.0),
    }
}

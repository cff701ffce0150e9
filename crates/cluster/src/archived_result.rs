//! What the archive stores of an ended room besides its replay: its result, and the request that created it.

use framelog_archive::Archive;
use framelog_protocol::{Creation, Member, RoomId};
use serde::{Deserialize, Serialize};

use crate::directory::{KeyBinding, KeyEvidence};
use crate::feed_cursor::LogPosition;
use crate::migration::result_v1_to_v2;
use crate::verdict::StoredChecksums;
use crate::{LocalRoom, RoomInfo, RoomState};

/// The first byte of a stored result. [`RoomInfo`], [`Origin`] and an optional [`LogPosition`] follow in postcard's
/// encoding.
pub(crate) const RESULT_VERSION: u8 = 3;
/// How long after a room's end its idempotency key must return it.
pub(crate) const KEY_RETENTION_US: u64 = 300_000_000;

#[derive(Serialize, Deserialize)]
pub(crate) struct Origin {
    pub creation: Creation,
    pub has_players: bool,
}

pub(crate) fn encode_result(room_id: RoomId, room: LocalRoom, position: Option<LogPosition>) -> Vec<u8> {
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
    encode_fields(info, origin, position)
}

pub(crate) fn encode_fields(info: RoomInfo, origin: Origin, position: Option<LogPosition>) -> Vec<u8> {
    postcard::to_stdvec(&(RESULT_VERSION, info, origin, position)).expect("a result is serializable")
}

/// Returns the position in a result log that [`encode_result`] was given.
pub(crate) fn decode_log_position(bytes: &[u8]) -> Option<LogPosition> {
    postcard::from_bytes::<(RoomInfo, Origin, _)>(bytes.strip_prefix(&[RESULT_VERSION])?).ok()?.2
}

pub(crate) fn decode_result(bytes: &[u8]) -> Option<RoomInfo> {
    match bytes.split_first()? {
        (&RESULT_VERSION, fields) => postcard::from_bytes(fields).ok(),
        (&version @ (1 | 2), fields) => result_v1_to_v2::decode_result(version, fields),
        _ => None,
    }
}

/// Returns `None` unless `archive` has a result of the current version for the room, and its key has not expired. The
/// binding's tokens lead to `local`, which finds any replica that is left.
pub(crate) fn find_archived_evidence(archive: &Archive, local: &Member, room_id: RoomId) -> Option<KeyEvidence> {
    archive.get_age_us(room_id).filter(|age_us| *age_us < KEY_RETENTION_US)?;
    let fields = archive.get_result(room_id)?.strip_prefix(&[RESULT_VERSION])?;
    let (_, Origin { creation, has_players }) = postcard::from_bytes::<(RoomInfo, Origin)>(fields).ok()?;
    let binding = KeyBinding { room_id, creation, client_addresses: vec![local.client_address] };
    Some(KeyEvidence::Replica { binding, has_players, has_ended: true })
}

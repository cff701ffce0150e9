//! What the archive stores of an ended room besides its replay: its result, and the request that created it.

use framelog_archive::Archive;
use framelog_fs::FileSystem;
use framelog_protocol::{Creation, MAX_WAIT_MS, Member, Replay, RoomId, RoomSettings};
use serde::{Deserialize, Serialize};

use crate::directory::{KeyBinding, KeyEvidence};
use crate::feed_cursor::LogPosition;
use crate::verdict::StoredChecksums;
use crate::{LocalRoom, RoomInfo, RoomState, SeatStatus};

/// The first byte of a stored result. [`RoomInfo`], [`Origin`] and an optional [`LogPosition`] follow in postcard's
/// encoding.
const RESULT_VERSION: u8 = 3;
/// How long after a room's end its idempotency key must return it.
const KEY_RETENTION_US: u64 = 300_000_000;

#[derive(Serialize, Deserialize)]
struct Origin {
    creation: Creation,
    has_players: bool,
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

fn encode_fields(info: RoomInfo, origin: Origin, position: Option<LogPosition>) -> Vec<u8> {
    postcard::to_stdvec(&(RESULT_VERSION, info, origin, position)).expect("a result is serializable")
}

/// Results of earlier versions have no [`Origin`]. Returns such a result in the current version, with the request from
/// its replay, unless its key has expired. It blocks.
pub(crate) fn upgrade_result(archive: &Archive, file_system: &dyn FileSystem, room_id: RoomId) -> Option<Vec<u8>> {
    archive.get_age_us(room_id).filter(|age_us| *age_us < KEY_RETENTION_US)?;
    let info = decode_result(archive.get_result(room_id).filter(|bytes| !bytes.starts_with(&[RESULT_VERSION]))?)?;
    let history = Replay::decode_first_entry(&archive.read_first_block(file_system, room_id).ok()?).ok()?;
    let has_players = info.seats.iter().any(|status| matches!(status, SeatStatus::Claimed | SeatStatus::Left));
    Some(encode_fields(info, Origin { creation: history.get_creation().clone(), has_players }, None))
}

/// Returns the position in a result log that [`encode_result`] was given.
pub(crate) fn decode_log_position(bytes: &[u8]) -> Option<LogPosition> {
    postcard::from_bytes::<(RoomInfo, Origin, _)>(bytes.strip_prefix(&[RESULT_VERSION])?).ok()?.2
}

pub(crate) fn decode_result(bytes: &[u8]) -> Option<RoomInfo> {
    match bytes.split_first()? {
        (&RESULT_VERSION, fields) => postcard::from_bytes(fields).ok(),
        (&version @ (1 | 2), fields) => {
            let ((room_id, seat_count, tick_hz, input_bytes, join_timeout_ms, frame_limit), fields) =
                postcard::take_from_bytes(fields).ok()?;
            let (max_wait_ms, fields) =
                if version == 1 { (MAX_WAIT_MS, fields) } else { postcard::take_from_bytes(fields).ok()? };
            let settings = RoomSettings::new(seat_count, tick_hz, input_bytes)
                .with_join_timeout_ms(join_timeout_ms)
                .with_frame_limit(frame_limit)
                .with_max_wait_ms(max_wait_ms);
            let (state, seats, frame_count, leader, replicas, desync) = postcard::from_bytes(fields).ok()?;
            let (generations, seat_groups) = (vec![0; Vec::len(&seats)], Vec::new());
            Some(RoomInfo {
                room_id,
                settings,
                state,
                seats,
                frame_count,
                leader,
                replicas,
                desync,
                generations,
                seat_groups,
                outcomes: None,
            })
        }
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

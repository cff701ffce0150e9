//! Stored results of versions 1 and 2 have no [`Origin`], and version 1 has no `max_wait_ms`.

use framelog_archive::Archive;
use framelog_fs::FileSystem;
use framelog_protocol::{MAX_WAIT_MS, Replay, RoomId, RoomSettings};

use crate::archived_result::{self, KEY_RETENTION_US, Origin, encode_fields};
use crate::{RoomInfo, SeatStatus};

pub(crate) fn decode_result(version: u8, fields: &[u8]) -> Option<RoomInfo> {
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
        metadata: Box::default(),
        report: None,
        namespace: Box::default(),
        supervision: None,
    })
}

/// Returns the result of `room_id` in the current version, with the request from
/// its replay, if it has version 1 or 2 and its key has not expired. It blocks.
pub(crate) fn upgrade_result(archive: &Archive, file_system: &dyn FileSystem, room_id: RoomId) -> Option<Vec<u8>> {
    archive.get_age_us(room_id).filter(|age_us| *age_us < KEY_RETENTION_US)?;
    let info = archived_result::decode_result(
        archive.get_result(room_id).filter(|bytes| matches!(bytes.first(), Some(1 | 2)))?,
    )?;
    let history = Replay::decode_first_entry(&archive.read_first_block(file_system, room_id).ok()?).ok()?;
    let has_players = info.seats.iter().any(|status| matches!(status, SeatStatus::Claimed | SeatStatus::Left));
    Some(encode_fields(info, Origin { creation: history.get_creation().clone(), has_players }))
}

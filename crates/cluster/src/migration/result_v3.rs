//! Stored results of version 3 have no report, and no players in their creation.

use framelog_protocol::Creation;

use crate::RoomInfo;
use crate::archived_result::Origin;

/// Returns the room and its origin. The position in the feed that follows them is obsolete.
pub(crate) fn decode_fields(fields: &[u8]) -> Option<(RoomInfo, Origin)> {
    let ((room_id, settings, state, seats, frame_count, leader, replicas, desync), fields) =
        postcard::take_from_bytes(fields).ok()?;
    let ((generations, seat_groups, outcomes), fields) = postcard::take_from_bytes(fields).ok()?;
    let ((requested_settings, idempotency_hash, requested_groups, metadata, has_players), _) =
        postcard::take_from_bytes(fields).ok()?;
    let creation =
        Creation { seat_groups: requested_groups, metadata, ..Creation::new(requested_settings, idempotency_hash) };
    let info = RoomInfo {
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
        outcomes,
        metadata: creation.metadata.clone(),
        report: None,
        namespace: Box::default(),
        supervision: None,
    };
    Some((info, Origin { creation, has_players }))
}

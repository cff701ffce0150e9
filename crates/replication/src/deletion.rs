//! Tells a disk that never received a room from one that has deleted the room's tombstone. See
//! `journal/recovery/lone-logs.md`.
//!
//! Each boot has a logical clock. Entry 0 records a reading of each first voter's clock, and each disk records when
//! the newest tombstone that it has deleted was made. If that was before the room's creation, it was not this room's.

use framelog_protocol::{BootId, DecodeError, MemberId, Reader, Writer};

use crate::segment::Control;
use crate::status::Status;
use crate::{Host, Log};

/// When a node made the newest tombstone that it has deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DeletionWatermark {
    pub boot_id: BootId,
    /// See [`Host::get_logical_time`](crate::Host::get_logical_time).
    pub logical_time: u64,
}

impl DeletionWatermark {
    pub fn encode_optional(watermark: Option<Self>, writer: &mut impl Writer) {
        writer.write_bool(watermark.is_some());
        if let Some(Self { boot_id, logical_time }) = watermark {
            writer.write_u64(boot_id.0);
            writer.write_varint(logical_time);
        }
    }

    pub fn decode_optional(reader: &mut Reader) -> Result<Option<Self>, DecodeError> {
        if !reader.read_bool()? {
            return Ok(None);
        }
        Ok(Some(Self { boot_id: BootId(reader.read_u64()?), logical_time: reader.read_varint()? }))
    }
}

/// Whether a disk that has nothing of a room may have deleted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Deletion {
    Excluded,
    /// The disk has deleted tombstones, and entry 0 has no reading of its node's clock.
    Undated,
    Possible,
}

/// Returns whether entry 0 with `control` names this boot, which has deleted a tombstone that it made after that entry.
pub(crate) fn may_have_deleted_room(control: &Control, host: &impl Host) -> bool {
    let local_id = host.get_local().id;
    host.get_deletion_watermark().is_some_and(|watermark| {
        let is_earlier = |(member_id, time)| member_id == local_id && (1..=watermark.logical_time).contains(&time);
        watermark.boot_id == local_id.boot_id && control.get_creation_times().any(is_earlier)
    })
}

impl Deletion {
    /// `status` is from the node of `voter_id`, a voter in the newest configuration of `log`.
    pub fn from_status(status: &Status, voter_id: MemberId, log: &Log) -> Self {
        let Some(watermark) = status.deletion_watermark else { return Self::Excluded };
        let find_boot_index = |boot_id: BootId| status.disk_boots.iter().position(|id| *id == boot_id.0 as u32);
        let creation = log.get_creation_times().find(|(member_id, _)| member_id.node_id == voter_id.node_id);
        let creation_time = creation.and_then(|(member_id, time)| Some((find_boot_index(member_id.boot_id)?, time)));
        let earliest_time = creation_time.or(find_boot_index(voter_id.boot_id).map(|index| (index, 0)));
        let deleted_time = find_boot_index(watermark.boot_id).map(|index| (index, watermark.logical_time));
        match creation {
            _ if deleted_time < earliest_time => Self::Excluded,
            Some((_, 0)) => Self::Undated,
            _ => Self::Possible,
        }
    }
}

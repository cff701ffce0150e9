//! Tells a disk that never received a room from one that has deleted the room's tombstone. See
//! `journal/recovery/admission-times.md`.
//!
//! Each boot has a logical clock, and each disk records when the newest tombstone that it has deleted was made. An
//! *admission time* is a reading of a node's clock after which the room was still live, so any earlier tombstone is obsolete.
//! The entry that first names a voter records one. A node that may have deleted a later tombstone counts in no quorum, and
//! accepts no log.

use framelog_protocol::{BootId, DecodeError, MemberId, Reader, Writer};

use crate::ballot::Position;
use crate::status::Status;
use crate::{Host, Log};

/// The admission time of a first voter whose clock the creator had not heard. Its watermark cannot replace its tombstone,
/// which it therefore keeps.
pub(crate) const UNDATED_ADMISSION_TIME: u64 = u64::MAX;

/// When a node made the newest tombstone that it has deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DeletionWatermark {
    pub boot_id: BootId,
    /// See [`Host::get_logical_time`](crate::Host::get_logical_time).
    pub logical_time: u64,
}

impl DeletionWatermark {
    /// Returns the watermark on the clock of `boot_id`, the node's running boot, which starts after all earlier deletions.
    pub(crate) fn get_time_in_boot(self, boot_id: BootId) -> u64 {
        if self.boot_id == boot_id { self.logical_time } else { 0 }
    }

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

/// What a leader sends with entry 0 and with checkpoints, for a recipient that has nothing of the room.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Admission {
    /// The recipient's admission time, or 0.
    pub time: u64,
    /// The end of the leader's committed entries. It replaces the floor of a deleted tombstone, without which a partial
    /// copy would support the stale log of a former member.
    pub floor: Position,
}

impl Admission {
    /// Returns whether the local node has deleted no tombstone since the admission time.
    pub fn is_valid(self, host: &impl Host) -> bool {
        is_admitted(self.time, host.get_local().id.boot_id, host.get_deletion_watermark())
    }

    pub fn encode(self, writer: &mut impl Writer) {
        writer.write_varint(self.time);
        self.floor.encode(writer);
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { time: reader.read_varint()?, floor: Position::decode(reader)? })
    }
}

/// Returns whether the running boot `boot_id` has deleted no tombstone since `admission_time`, which is 0 if there is none.
pub(crate) fn is_admitted(admission_time: u64, boot_id: BootId, watermark: Option<DeletionWatermark>) -> bool {
    watermark.is_none_or(|watermark| watermark.get_time_in_boot(boot_id) < admission_time)
}

/// Returns the newest admission time in `log` that is valid for the boot `member_id`, or 0.
pub(crate) fn find_admission_time(member_id: MemberId, log: &Log) -> u64 {
    let times = log.get_admission_times(member_id.node_id);
    let valid_times = times.filter(|(boot_id, time)| *boot_id == member_id.boot_id || *time == UNDATED_ADMISSION_TIME);
    valid_times.map(|(_, time)| time).max().unwrap_or(0)
}

/// Whether a disk that has nothing of a room may have deleted it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Deletion {
    Excluded,
    Possible,
}

impl Deletion {
    /// `status` is from the node of `voter_id`, a voter in the newest configuration of `log`.
    pub fn from_status(status: &Status, voter_id: MemberId, log: &Log) -> Self {
        let Some(watermark) = status.deletion_watermark else { return Self::Excluded };
        let get_times = || log.get_admission_times(voter_id.node_id);
        let find_boot_index = |boot_id: BootId| status.disk_boots.iter().position(|id| *id == boot_id.0 as u32);
        let admission_time = get_times().filter_map(|(boot_id, time)| Some((find_boot_index(boot_id)?, time))).max();
        // An earlier release may have recorded no time.
        let earliest_time = admission_time.or(find_boot_index(voter_id.boot_id).map(|index| (index, 0)));
        let deleted_time = find_boot_index(watermark.boot_id).map(|index| (index, watermark.logical_time));
        if deleted_time < earliest_time || get_times().any(|(_, time)| time == UNDATED_ADMISSION_TIME) {
            Self::Excluded
        } else {
            Self::Possible
        }
    }
}

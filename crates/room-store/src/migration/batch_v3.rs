//! The release that wrote batches of version 3 did not record that a result had expired, so its boots are the evidence.

use framelog_protocol::BootId;

use crate::wal_batches::BOOT_LIST_ID;
use crate::wal_format::BatchCodec;

const BATCH_VERSION: u8 = 3;

/// Returns the length of the boot list in `batch`, if it has one and is of version 3.
pub fn count_version_3_boots(batch: &[u8]) -> Option<usize> {
    let mut boot_count = None;
    let visit_record = |room_id, record: &[u8]| {
        boot_count = (room_id == Ok(BOOT_LIST_ID)).then_some(record.len() / size_of::<BootId>()).or(boot_count);
        Ok(())
    };
    batch.first().filter(|version| **version == BATCH_VERSION)?;
    BatchCodec::default().decode_batch(batch, visit_record).ok().and(boot_count)
}

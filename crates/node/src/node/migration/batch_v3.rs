//! The release that wrote batches of version 3 could keep an ended replica after its result had expired, and did not
//! record that. Each of its runs archived the ended replicas that it found, so one that a later run has found, and that has
//! no result, has expired. See `journal/storage/upgrade-revives-rooms-of-just-removed-threads.md`.

use framelog_protocol::RoomId;
use framelog_room_store::count_version_3_boots;

use crate::node::Node;

/// The age that such a room gets. A longer retention keeps it, because a low disk may have prevented its result.
const ASSUMED_AGE_S: u32 = 120;

#[derive(Default)]
pub(in crate::node) struct Version3Import {
    boot_count: usize,
    /// The length of each room that was known to be final when the latest run began.
    final_lengths: Vec<(RoomId, u32)>,
}

impl Node {
    /// Call it before `batch` is restored.
    pub(in crate::node) fn inspect_version_3_batch(&mut self, batch: &[u8]) {
        if let Some(boot_count) = count_version_3_boots(batch).filter(|count| *count > self.version_3_import.boot_count)
        {
            let rooms = self.restorers.iter();
            let final_lengths = rooms.map(|(room_id, (_, restorer))| (*room_id, restorer.get_recorded_commit_length()));
            self.version_3_import = Version3Import { boot_count, final_lengths: final_lengths.collect() };
        }
    }

    /// Gives the rooms that had ended before the latest run an age. It has no effect on one that still has its result.
    pub(in crate::node) fn date_version_3_rooms(&mut self) {
        let now_us = self.context.now_us;
        for (room_id, final_length) in std::mem::take(&mut self.version_3_import).final_lengths {
            let Some(index) = self.rooms.find_index(room_id) else { continue };
            self.rooms.update_room(index, &mut self.context, |room, host| {
                room.update_replica(now_us, host, |_, _| ());
                if room.get_end_length().is_some_and(|end_length| end_length <= final_length) {
                    room.store_reported_record_age(ASSUMED_AGE_S, host);
                }
            });
        }
    }
}

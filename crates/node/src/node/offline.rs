//! The file work of a node that may send nothing: its boot is not yet durable, or its thread has been removed.

use std::io;
use std::time::Duration;

use framelog_fs::FileSystem;
use framelog_protocol::{BootId, RoomId};

use super::Node;

/// The virtual time between two steps of [`Node::archive_ended_rooms`].
const STEP_INTERVAL_US: u64 = 10_000;
/// It fails after this much virtual time, plus that for verifying and copying the logs at `MIN_BYTES_PER_US`.
const MIN_TIMEOUT_US: u64 = 5_000_000;
const MIN_BYTES_PER_US: u64 = 4;

impl Node {
    /// Deletes expired replays and obsolete history files. On a full disk, that makes space for the boot record.
    #[cold]
    pub(super) fn delete_obsolete_files(&mut self) {
        self.run_offline_maintenance();
        self.advance_archive_offline();
    }

    /// Has each room read its committed entries, which it otherwise does in its first turn.
    pub(super) fn apply_restored_logs(&mut self) {
        for slot in self.rooms.iter_mut() {
            slot.room.update_replica(self.context.now_us, &mut self.context.get_host(slot.room_id), |_, _| ());
        }
    }

    fn advance_archive_offline(&mut self) {
        let now_us = self.context.now_us;
        let (cluster, mut host) = self.split_cluster();
        cluster.advance_archive_offline(now_us, &mut host);
    }

    /// Returns the number of restored rooms that have not ended.
    pub fn count_live_rooms(&mut self, now_us: u64) -> usize {
        self.begin_call(now_us);
        self.apply_restored_logs();
        self.rooms.iter().filter(|slot| slot.room.get_ended_us().is_none()).count()
    }

    pub fn get_boot_id(&self) -> BootId {
        self.context.get_local().id.boot_id
    }

    /// Returns whether `boot_id` is the latest run that the restored WAL lists.
    pub fn is_previous_boot(&mut self, now_us: u64, boot_id: BootId) -> bool {
        self.begin_call(now_us);
        self.context.wal.get_boot_ids().ends_with(&[boot_id, self.get_boot_id()])
    }

    /// Deletes the history files of a node that will not run. Unless it `has_drained`, the files of a room that has not
    /// ended here may be that room's last copy, and stay.
    pub fn delete_history_files(&self, file_system: &dyn FileSystem, has_drained: bool) -> io::Result<()> {
        let has_record = |room_id| self.cluster.has_result(room_id) || self.cluster.has_record_expired(room_id);
        let has_ended = |room_id| {
            self.rooms.tombstones.get(&room_id).is_some_and(|slot| slot.tombstone.is_ended() || has_record(room_id))
        };
        self.history.delete_files_offline(file_system, |room_id| has_drained || has_ended(room_id))
    }

    /// Discards the live rooms of a node that will not run, and whose latest run has drained. A complete drain
    /// leaves those replicas on the disk that had no other server to move to.
    pub fn retire_drained_rooms(&mut self) {
        self.apply_restored_logs();
        for index in 0..self.rooms.get_index_limit() {
            if self.rooms.get_room(index).is_some_and(|room| room.get_ended_us().is_none()) {
                self.rooms.retire(&mut self.context, index);
            }
        }
    }

    /// Stores the missing records of the ended rooms of a node that will not run, and then discards those rooms' logs.
    /// It blocks. The error is a room whose record cannot be stored without peers or on this disk. While the disk is full
    /// there is no timeout, and `wait_for_space` must sleep for each step, so that the retention passes in real time.
    pub fn archive_ended_rooms(
        &mut self,
        mut now_us: u64,
        file_system: &dyn FileSystem,
        mut wait_for_space: impl FnMut(Duration),
    ) -> Result<(), RoomId> {
        self.begin_call(now_us);
        self.apply_restored_logs();
        (0..self.rooms.get_index_limit()).for_each(|index| self.apply_reported_record_age(index));
        let mut deadline_us = now_us + MIN_TIMEOUT_US;
        for slot in self.rooms.iter().filter(|slot| slot.room.get_ended_us().is_some()) {
            self.cluster.mark_room_changed(slot.room_id);
            deadline_us +=
                STEP_INTERVAL_US + slot.room.get_replica().get_log().get_byte_count() as u64 / MIN_BYTES_PER_US;
        }
        self.advance_archive_offline();
        for index in 0..self.rooms.get_index_limit() {
            let slot = self.rooms.get_slot(index).filter(|slot| slot.room.get_ended_us().is_some());
            let Some(room_id) = slot.map(|slot| slot.room_id) else { continue };
            while self.cluster.needs_entries(room_id) {
                if self.cluster.is_archive_disk_full() {
                    self.cluster.delete_overdue_records(now_us);
                    wait_for_space(Duration::from_micros(STEP_INTERVAL_US));
                    deadline_us += STEP_INTERVAL_US;
                } else if now_us > deadline_us {
                    return Err(room_id);
                }
                now_us += STEP_INTERVAL_US;
                self.context.now_us = now_us;
                self.inspect_history(index);
                self.advance_history();
                self.advance_archive_offline();
                self.poll_file_job().into_iter().for_each(|job| job.run(file_system));
            }
            // The thread may run again while a player or a delayed spectator still needs the other replicas.
            self.rooms.replace_by_tombstone(&mut self.context, index, true);
        }
        Ok(())
    }
}

//! What the history store needs from the node that embeds it.

use std::sync::Arc;

use framelog_file_queue::FileQueue;
use framelog_peer::FailureDetector;
use framelog_protocol::{Member, MemberId, RoomId};
use framelog_replication::{EntryRun, Tombstone};
use framelog_room::Room;

pub trait HistoryHost {
    fn get_now_us(&self) -> u64;

    fn get_local_id(&self) -> MemberId;

    fn get_detector(&self) -> &FailureDetector;

    fn find_room(&self, room_id: RoomId) -> Option<&Room>;

    fn find_tombstone(&self, room_id: RoomId) -> Option<&Tombstone>;

    /// Calls [`PrefixUpdate::apply`] if the room has a local replica, and schedules the room's next step.
    fn update_prefix(&mut self, room_id: RoomId, update: PrefixUpdate);

    fn get_file_queue(&mut self) -> &mut FileQueue;

    /// Sends `bytes` to [`HistoryStore::handle_message`](crate::HistoryStore::handle_message) of `recipient`.
    fn send_message(&mut self, room_id: RoomId, recipient: &Member, bytes: &[u8]);

    /// Tells the room's leader, if that is another node, the outcome of a step of the local prefix repair.
    fn report_prefix_step(&mut self, room_id: RoomId, outcome: StepOutcome);

    /// Returns whether `byte_count` of a prefix may be sent to a peer now.
    fn take_upload_budget(&mut self, byte_count: usize) -> bool;

    fn get_random(&mut self) -> u64;
}

#[derive(Clone, Copy, Debug)]
pub enum StepOutcome {
    /// The prefix is in the files, except for `missing_count` entries.
    Stored {
        missing_count: u32,
    },
    WriteFailed,
}

/// A change to what a replica knows of the entries in its history files.
pub enum PrefixUpdate<'a> {
    /// `run` is durable in the files of `generation`, and `state` is the room's state after it.
    Flushed { run: &'a EntryRun, state: Arc<[u8]>, generation: u64 },
    /// The run has been read back for a client or a follower.
    Loaded(EntryRun),
    /// The loaded run that begins at the index `start` leaves memory.
    Evicted { start: u32 },
    /// A repair has found the run in the files, or written it there.
    Verified(&'a EntryRun),
    /// The run before the verified part is not in the files.
    Missing { is_refused_by_all: bool },
    /// Any part of the files may be damaged.
    Damaged,
}

impl PrefixUpdate<'_> {
    pub fn apply(self, now_us: u64, room: &mut Room, host: &mut impl framelog_room::Host) {
        let verified_run = if let Self::Verified(run) = self { Some(run) } else { None };
        room.update_replica(now_us, host, |replica, host| match self {
            Self::Flushed { run, state, generation } => _ = replica.compact(run, state, generation, host),
            Self::Loaded(run) => replica.cache_run(run),
            Self::Evicted { start } => replica.evict_run(start),
            Self::Verified(run) => replica.confirm_stored_run(run),
            Self::Missing { is_refused_by_all } => replica.report_missing_run(is_refused_by_all),
            Self::Damaged => replica.reset_prefix_verification(),
        });
        verified_run.inspect(|run| room.index_prefix_run(run));
    }
}

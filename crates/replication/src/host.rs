//! What a replica needs from the node that runs it.

use framelog_protocol::{BootId, Member, MemberId, NodeId};

use crate::{DeletionWatermark, ShortAppend};

/// The network, WAL and failure detector of a node, scoped to one room.
pub trait Host {
    /// Returns this node's identity, with its current boot id.
    fn get_local(&self) -> &Member;

    /// Sends at most [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES) to the node of `recipient`, whichever boot of it
    /// is running. The message may be lost, duplicated or reordered.
    fn send(&mut self, recipient: &Member, bytes: &[u8]);

    /// Passes `append` to the node's [`BatchSender`](crate::BatchSender), or returns false to have a full append sent.
    fn send_short_append(&mut self, _recipient: &Member, _append: &ShortAppend) -> bool {
        false
    }

    /// Appends a record to the WAL and returns the sequence of its batch. Sequences start at 1 and never decrease.
    fn write_record(&mut self, bytes: &[u8]) -> u64;

    /// Returns the sequence up to which all batches are durable.
    fn get_synced_sequence(&self) -> u64;

    /// Returns the boots that have used this WAL, oldest first: the newest [`DISK_BOOT_COUNT`](crate::DISK_BOOT_COUNT), and
    /// all verified ones. A boot is listed durably before any peer learns of it. They tell a node that never received a room
    /// from one that lost it with its disk.
    fn get_disk_boots(&self) -> &[BootId];

    /// Returns the length of the current run of verified boots, which are the newest of [`Self::get_disk_boots`] and
    /// include this one. Each boot of a run after the first found all synced writes of its predecessor, so the value is 1
    /// after an unverified or outdated start. It is constant during a boot, and at most the length of that list.
    fn get_verified_boot_count(&self) -> usize;

    /// Returns whether the first boot of the current run of verified boots found that the WAL lacks synced writes.
    fn is_disk_outdated(&self) -> bool;

    /// Returns whether that boot found that the node had meanwhile run on a shorter copy of the WAL.
    fn is_disk_diverged(&self) -> bool {
        false
    }

    /// Returns whether this boot has heard of most servers of its cluster. Until then it starts no recovery by all nodes,
    /// because three former servers could otherwise continue a room that has moved.
    fn has_discovered_cluster(&self) -> bool;

    /// Returns a time that the logical clock of `member` has reached, or 0 if none is known. That clock never runs back.
    fn get_logical_time(&self, _member: &Member) -> u64 {
        0
    }

    /// Returns `None` if this WAL has never deleted a tombstone. It must be durable before that deletion is.
    fn get_deletion_watermark(&self) -> Option<DeletionWatermark> {
        None
    }

    /// Returns whether `member_id` is silent or its node has restarted. A wrong answer costs only time.
    fn is_suspected(&self, member_id: MemberId) -> bool;

    /// Returns whether a running node that this one suspects soon suspects this one too, even if it still hears it.
    fn is_suspicion_mutual(&self) -> bool {
        false
    }

    /// Returns whether an operator has declared the disk of `node_id` destroyed, and no new disk of it is known, or
    /// [`Self::has_left`] holds. The node then counts as an answer without a log. A wrong `true` can lose committed entries.
    fn is_forgotten(&self, _node_id: NodeId) -> bool {
        false
    }

    /// Returns whether `node_id` has gone with a drain or with a lower thread count. Its rooms may have moved before.
    fn has_left(&self, _node_id: NodeId) -> bool {
        false
    }

    /// Returns whether the link to `member_id` has recently lost several datagrams, or is unreliable.
    fn is_link_lossy(&self, _member_id: MemberId) -> bool {
        false
    }

    /// Returns whether the link to `member_id` passes some heartbeats, but too little for timely commits. A wrong answer
    /// costs only time.
    fn is_link_unreliable(&self, _member_id: MemberId) -> bool {
        false
    }

    /// Returns whether `member_id`, which may be the local node, shares its machine with its rooms' players. If that
    /// machine or its link stands still, so do they, and no other leader could serve them.
    fn has_colocated_players(&self, _member_id: MemberId) -> bool {
        false
    }

    /// Returns whether `member_id` has been suspected for [`MACHINE_PAUSE_TIMEOUT_US`](crate::MACHINE_PAUSE_TIMEOUT_US).
    fn has_machine_failed(&self, member_id: MemberId) -> bool {
        self.is_suspected(member_id)
    }

    /// Returns the measured round trip to `member_id`, or 0 if there is no measurement.
    fn get_round_trip_us(&self, member_id: MemberId) -> u64;

    /// Returns the typical duration of a recent WAL sync.
    fn get_sync_duration_us(&self) -> u64;

    /// Charges `byte_count` for `to` to the catch-up budget. Returns false, charging nothing, if that is exhausted.
    fn take_catch_up_budget(&mut self, to: &Member, byte_count: usize) -> bool;

    /// Asks for the flushed entries from `index` on; see [`Replica::cache_run`](crate::Replica::cache_run). The request
    /// may be dropped, so the caller repeats it.
    fn request_entries(&mut self, index: u32);

    /// Returns whether the round trip to `member_id` is markedly above its minimum, as on a congested link.
    fn has_link_queue(&self, _member_id: MemberId) -> bool {
        false
    }

    /// Notes that `peer`, which is not suspected, has not acknowledged entries in time.
    fn handle_append_timeout(&mut self, _peer: &Member) {}

    /// Returns uniformly random bits.
    fn get_random(&mut self) -> u64;
}

/// A message from another node.
#[derive(Clone, Copy, Debug)]
pub struct Envelope<'a> {
    /// The authenticated sender.
    pub sender: &'a Member,
    /// Whether the sender addressed this boot of the node. Polls, vote requests and removals are for any boot, an
    /// append for another boot is answered with a status, and every other message for another boot is dropped.
    pub is_for_this_boot: bool,
    pub bytes: &'a [u8],
}

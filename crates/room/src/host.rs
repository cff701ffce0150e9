//! What a room needs from the node that holds it.

use framelog_protocol::{DatagramQueue, GatewayHeader, Member, MemberId, Receipt};

use crate::{QualityHistograms, SnapshotMemory};

/// Downstream traffic that yields to live frames, each kind under its own per-thread budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    CatchUp,
    Spectator,
}

/// Each content of each room gets an even share of its class's budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficContent {
    Entries,
    Snapshots,
}

/// Totals over all of a node's rooms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoomCounters {
    pub sequenced_frame_total: u64,
    /// Slots of connected players that were marked missed.
    pub late_input_total: u64,
    pub expired_seat_total: u64,
    pub desync_total: u64,
    pub rebase_total: u64,
    /// Frames that were closed in groups because the node was overloaded.
    pub grouped_frame_total: u64,
    pub relayed_message_total: u64,
    /// Elections won after the leader was lost or handed over; a room's first term is not counted.
    pub takeover_total: u64,
    /// Takeovers that followed a suspicion of the previous leader.
    pub failover_total: u64,
    pub recovery_by_all_replicas_total: u64,
    /// Recoveries by two voters or their verified successors.
    pub recovery_by_majority_total: u64,
    pub quality: QualityHistograms,
}

pub trait Host: framelog_replication::Host {
    /// Sends a message to [`Room::handle_room_message`](crate::Room::handle_room_message) on another replica.
    fn send_room_message(&mut self, to: &Member, bytes: &[u8]);

    fn get_client_datagrams(&mut self) -> &mut DatagramQueue;

    /// Returns how long the datagrams that are now read from the client socket may have been queued there.
    fn get_client_queue_delay_us(&self) -> u64;

    /// Returns the header with which a gateway has forwarded the current client datagram.
    fn get_gateway_header(&self) -> Option<GatewayHeader>;

    /// Returns whether the room's share of the budget of `class` covers `datagram_count` datagrams, and counts them if so.
    fn take_datagram_budget(&mut self, class: TrafficClass, content: TrafficContent, datagram_count: u32) -> bool;

    /// Returns the longest time that a group of the room's frames may span, which is 0 unless the node is overloaded.
    fn get_group_duration_us(&self) -> u64 {
        0
    }

    /// Returns whether the node's own link is full, although it has degraded all its rooms.
    fn is_link_full(&self) -> bool {
        false
    }

    /// Returns whether some peer has been suspected for longer than a pause lasts.
    fn has_lasting_suspicion(&self) -> bool {
        false
    }

    /// Returns whether the node is too overloaded to serve another spectator.
    fn refuses_spectators(&self) -> bool {
        false
    }

    /// Returns how long a successor would take to replace this node after a crash.
    fn estimate_failover_us(&self) -> u64;

    fn is_draining(&self, member_id: MemberId) -> bool;

    /// Returns whether `peer_id` has been paused for a large part of the last seconds, so that its next silence is
    /// probably another pause.
    fn is_pausing_often(&self, _peer_id: MemberId) -> bool {
        false
    }

    /// Returns when the latest heartbeat of `peer_id` arrived.
    fn get_last_contact_time_us(&self, _peer_id: MemberId) -> u64 {
        0
    }

    /// Returns the size of the jump of the local clock, once the node's latest stall has turned out to be one.
    fn get_clock_jump_us(&self) -> Option<u64> {
        None
    }

    /// Returns the low bits of the clock in the latest heartbeat of `peer_id`, unless that peer is suspected, or is a
    /// thread of this server and so has the same clock.
    fn get_peer_clock_us(&self, peer_id: MemberId) -> Option<u32>;

    /// Counts a player who has fallen silent while a roommate is still heard.
    fn record_player_silence(&mut self);

    /// Returns whether so many players have just fallen silent that they must have disconnected together.
    fn has_player_outage(&self) -> bool;

    /// Returns the tick phase for a new schedule on a replica set, below [`TICK_PHASE_COUNT`](crate::TICK_PHASE_COUNT).
    fn choose_tick_phase(&mut self, members: &[Member]) -> u32;

    /// Returns the tag of this room's [`Receipt`] for the committed prefix with `length` and `hash`, in `epoch`.
    fn sign_receipt(&self, length: u32, hash: u64, epoch: u64) -> u32;

    fn verify_receipt(&self, receipt: Receipt) -> bool;

    /// Returns the wall clock. Only the match's report uses it.
    fn get_unix_time_ms(&self) -> u64;

    fn get_snapshot_memory(&mut self) -> &mut SnapshotMemory;

    fn get_counters(&mut self) -> &mut RoomCounters;
}

//! The schemas of other crates' types, since games link those crates.
//! The API's tests compare the fields of the structures.

#![expect(dead_code, reason = "only the schemas are used")]

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// With `Serialize` a missing variant does not compile. A non-exhaustive enum permits only `Deserialize`, which finds a wrong one.
macro_rules! mirror_enum {
    ($check:ident, $name:ident = $original:literal: $($variant:ident),*) => {
        #[derive($check, JsonSchema)]
        #[serde(remote = $original, rename_all = "snake_case")]
        pub(super) enum $name { $($variant),* }
    };
}

mirror_enum!(Serialize, Agreement = "framelog_cluster::ChecksumAgreement": Unreported, Agreed, Disagreed);
mirror_enum!(Serialize, AddressState = "framelog_cluster::ClientAddressState": Usable, Unreachable, Duplicate);
mirror_enum!(Serialize, NodeState = "framelog_cluster::NodeState": Alive, Draining, Down);
mirror_enum!(Serialize, RoomPhase = "framelog_cluster::RoomPhase": Waiting, Running, Ended);
mirror_enum!(Serialize, SeatStatus = "framelog_cluster::SeatStatus": Unclaimed, Claimed, Left, Expired, Kicked);
mirror_enum!(Serialize, ServerState = "framelog_cluster::ServerState": Running, Draining, Drained, Down, Lost, Forgotten);
mirror_enum!(Deserialize, EndReason = "framelog_protocol::EndReason": FrameLimit, Requested, Abandoned, Completed, Discarded);
mirror_enum!(Deserialize, Feature = "framelog_protocol::Feature": Commands, ReadySignal, Backfill, Outcomes, SeatStats, Snapshots);
mirror_enum!(Serialize, LeaderChange = "framelog_protocol::LeaderChangeReason": Handover, Failover, Recovery);

#[derive(JsonSchema)]
pub(super) struct RoomSettings {
    seat_count: usize,
    tick_hz: u32,
    input_bytes: usize,
    join_timeout_ms: u32,
    frame_limit: u32,
    max_wait_ms: u32,
    frames_per_datagram: u32,
    reconnect_window_ms: u32,
    features: Vec<Feature>,
}

#[derive(JsonSchema)]
pub(super) struct NodeLoad {
    led_room_count: u32,
    followed_room_count: u32,
    led_cost: u32,
    followed_cost: u32,
    room_capacity: u32,
    /// Whether the node can lead another four-seat 60 Hz room.
    is_accepting_rooms: bool,
    is_slow: bool,
    max_lateness_us: u32,
    ended_room_count: u32,
    spectator_cost: u32,
    client_address_state: AddressState,
    is_cpu_reserved: bool,
}

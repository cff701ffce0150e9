//! What a room costs, and the two limits of a node: on what it leads, and on the replicas that it holds.
//! See journal/placement/admission-costs.md.

use framelog_protocol::{COMMAND_BYTES_PER_S, Feature, History, RoomSettings};
use serde::{Deserialize, Serialize};

use crate::CpuLoad;

/// The cost of a four-seat 60 Hz room with small inputs, which is the unit of `room_capacity`.
pub(crate) const STANDARD_ROOM_COST: u32 = 240;
/// Every room takes an election in a failover and a membership change in a repair, however slowly it ticks.
const MIN_ROOM_COST: u32 = STANDARD_ROOM_COST / 4;
/// A client sends a datagram at least this often, however slowly its room ticks, and each is answered.
const MIN_ROUNDS_PER_S: u32 = 20;
/// Larger inputs cost more in the WAL, on the links and in repairs than their datagrams cost in CPU.
const MAX_SMALL_INPUT_BYTES: u32 = 32;
/// A replica stays in memory for a minute or more after the end. This many fit the memory that one unit of
/// `room_capacity` stands for, which bounds the rate of very short matches.
const MAX_ENDED_REPLICAS_PER_ROOM: u32 = 200;
/// A node sends to spectators within a budget of this part of its capacity, however many there are.
const SPECTATOR_BUDGET_DIVISOR: u32 = 10;
/// The default frame limit is four hours, and reserving disk space for that would idle most servers.
const DISK_HORIZON_S: u32 = 300;
/// A node with less load than this many standard rooms, and fewer datagrams, uses under a fifth of a core. If its loop
/// is late or busy, the cause is not its load. See journal/placement/stalls-are-not-capacity.md.
const MAX_IDLE_ROOM_COUNT: u32 = 32;
const MAX_IDLE_DATAGRAMS_PER_S: f32 = 40_000.0;
/// A stalling loop that spends more of its time in turns has used up its CPU quota, or has no time to spare for stalls.
const MAX_STALLING_UTILIZATION: f64 = 0.5;
/// A loop that spends more of its time in turns or waiting for the CPU needs larger batches for further rooms.
const MAX_SPARE_CPU_DEMAND: f64 = 0.8;
/// The leader's share of a room's work. The two followers split the rest.
pub(crate) const LEADER_WEIGHT: f32 = 0.8;
pub(crate) const FOLLOWER_WEIGHT: f32 = (1.0 - LEADER_WEIGHT) / 2.0;

/// Returns the cost of the resource that the room uses most, so that a limit on the sum bounds every resource.
pub fn get_room_cost(settings: &RoomSettings) -> u32 {
    let inputs_per_s = settings.seat_count as u32 * settings.tick_hz;
    let command_sender_count =
        if settings.features.contains(Feature::Commands) { settings.seat_count as u32 + 1 } else { 0 };
    let bytes_per_s = inputs_per_s * settings.input_bytes as u32 + command_sender_count * COMMAND_BYTES_PER_S as u32;
    let byte_cost = bytes_per_s / MAX_SMALL_INPUT_BYTES;
    inputs_per_s.max(settings.seat_count as u32 * MIN_ROUNDS_PER_S).max(byte_cost).max(MIN_ROOM_COST)
}

/// Why a node is asked for another replica. A lower priority leaves the last of its capacity to the higher ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReplicaPriority {
    /// The room has three copies, and could have better ones.
    Rebalancing,
    /// The room prefers the node as its leader.
    LeaderPreference,
    Creation,
    /// The room has two replicas in one zone, and none in that of the node.
    MissingZone,
    /// The room has lost a copy, or is about to.
    Repair,
}

impl ReplicaPriority {
    fn get_max_replica_share(self) -> f32 {
        match self {
            Self::Rebalancing | Self::LeaderPreference => 0.9,
            Self::Creation | Self::MissingZone => 0.95,
            Self::Repair => 1.0,
        }
    }
}

/// Whether players can reach a node at the address that it advertises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientAddressState {
    /// Nothing suggests otherwise.
    #[default]
    Usable,
    /// Players reach the other replicas of its rooms, and none reaches this node.
    Unreachable,
    /// Another node advertises the same address, and datagrams for it do not arrive here, or it is loopback.
    Duplicate,
}

/// The load that a node sums up over its replicas once a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct MeasuredLoad {
    ended_room_count: u32,
    spectator_cost: u32,
    /// The cost of the led rooms that have had a frame and have not ended.
    started_cost: u32,
    /// The same for the rooms that the node follows.
    started_followed_cost: u32,
    disk_growth_bytes: u64,
}

impl MeasuredLoad {
    /// Returns what the live rooms add to their histories within five minutes if every input changes.
    pub fn get_disk_growth_bytes(&self) -> u64 {
        self.disk_growth_bytes
    }

    /// Returns whether this load and `datagrams_per_s` are too small to overload an event loop.
    pub fn is_nearly_idle(&self, datagrams_per_s: f32) -> bool {
        let room_cost = self.started_cost as f32 * LEADER_WEIGHT + self.started_followed_cost as f32 * FOLLOWER_WEIGHT;
        // The followers of overloaded leaders also serve their players, so no replica counts for less than a third.
        let room_cost = room_cost.max((self.started_cost as f32 + self.started_followed_cost as f32) / 3.0);
        room_cost + (self.spectator_cost as f32) < (MAX_IDLE_ROOM_COUNT * STANDARD_ROOM_COST) as f32
            && datagrams_per_s < MAX_IDLE_DATAGRAMS_PER_S
    }

    /// A spectator gets a player's frames and sends no inputs, so it costs half a seat.
    pub fn add_ended_replicas(&mut self, replica_count: usize) {
        self.ended_room_count += replica_count as u32;
    }

    pub fn add_replica(&mut self, history: &History, is_leader: bool, spectator_count: usize) {
        let settings = history.get_settings();
        let spectator_cost = spectator_count as u32 * get_room_cost(settings) / (2 * settings.seat_count as u32);
        self.spectator_cost = self.spectator_cost.saturating_add(spectator_cost);
        self.ended_room_count += u32::from(history.has_ended());
        if !history.has_ended() {
            // A paused room's load is not in the measurements either, so its capacity stays reserved like a lobby's.
            let is_playing = history.get_frame_count() > 0 && !history.is_paused();
            let total_cost = if is_leader { &mut self.started_cost } else { &mut self.started_followed_cost };
            *total_cost += if is_playing { get_room_cost(settings) } else { 0 };
            let remaining_count = settings.frame_limit.saturating_sub(history.get_frame_count());
            let frame_count = remaining_count.min(DISK_HORIZON_S * settings.tick_hz);
            self.disk_growth_bytes += u64::from(frame_count) * (settings.seat_count * settings.input_bytes) as u64;
        }
    }
}

/// What a node measures about itself for its load reports.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeReport {
    pub measured_load: MeasuredLoad,
    pub cpu_load: CpuLoad,
    /// The share of recent time that the event loop has spent in turns, including time without a CPU.
    pub loop_utilization: f64,
    /// The same with the time by which its turns have started late.
    pub cpu_demand: f64,
    /// The event loop has stalled repeatedly, and still does.
    pub is_stalling: bool,
    /// The event loop runs too rarely for any match, however few it has.
    pub is_starved: bool,
    pub is_slow: bool,
    pub max_lateness_us: u32,
    pub client_address_state: ClientAddressState,
    pub is_address_unproven: bool,
}

impl NodeReport {
    /// Returns whether more rooms would harm the node's. `is_loop_overloaded` is the event loop's own verdict.
    pub(crate) fn lacks_cpu_time(&self, is_loop_overloaded: bool) -> bool {
        (is_loop_overloaded || self.is_stalling && self.loop_utilization > MAX_STALLING_UTILIZATION)
            && !self.measured_load.is_nearly_idle(self.cpu_load.datagrams_per_s)
    }

    pub(crate) fn complete_load(&self, load: NodeLoad) -> NodeLoad {
        let MeasuredLoad { ended_room_count, spectator_cost, started_cost, .. } = self.measured_load;
        let max_spectator_cost = load.room_capacity.saturating_mul(STANDARD_ROOM_COST) / SPECTATOR_BUDGET_DIVISOR;
        let spectator_cost = spectator_cost.min(max_spectator_cost);
        let is_cpu_reserved = self.cpu_load.is_saturated_by(load.led_cost, started_cost);
        let is_nearly_idle = self.measured_load.is_nearly_idle(self.cpu_load.datagrams_per_s);
        NodeLoad {
            ended_room_count,
            spectator_cost,
            is_cpu_reserved,
            is_cpu_busy: is_cpu_reserved
                || load.lacks_cpu_time
                || self.cpu_demand > MAX_SPARE_CPU_DEMAND && !is_nearly_idle,
            is_slow: load.is_slow || self.is_slow || self.is_stalling,
            max_lateness_us: self.max_lateness_us,
            client_address_state: self.client_address_state,
            is_address_unproven: self.is_address_unproven,
            ..load
        }
    }
}

/// The rooms on one node. A four-seat 60 Hz room costs 240; see [`get_room_cost`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLoad {
    pub led_room_count: u32,
    pub followed_room_count: u32,
    pub led_cost: u32,
    pub followed_cost: u32,
    /// [`crate::ClusterConfig::room_capacity`] of the node.
    pub room_capacity: u32,
    /// False while the node is draining or overloaded, or its disk or its client address is unusable. In a cluster
    /// status, it is also false if the node is too full to lead another standard room.
    pub is_accepting_rooms: bool,
    /// Its event loop, disk or links are slower than its peers', so it gets only rooms that no other node can take.
    #[serde(default)]
    pub is_slow: bool,
    /// The longest time by which its event loop missed a deadline in the last 4 to 5 s.
    #[serde(default)]
    pub max_lateness_us: u32,
    /// The replicas of ended rooms that are still in memory.
    #[serde(default)]
    pub ended_room_count: u32,
    #[serde(default)]
    pub spectator_cost: u32,
    #[serde(default)]
    pub client_address_state: ClientAddressState,
    /// The rooms that it leads will saturate its event loop once they all run, so it leads no further one.
    #[serde(default)]
    pub is_cpu_reserved: bool,
    /// No player has reached the node since its start. Only the reports to its peers carry this.
    #[serde(skip)]
    pub is_address_unproven: bool,
    /// Its load has overloaded it, so it accepts no rooms. Only the reports to its peers carry this.
    #[serde(skip)]
    pub lacks_cpu_time: bool,
    /// Its load leaves little of its CPU time, whatever its configured capacity. Only the reports to its peers carry this.
    #[serde(skip)]
    pub is_cpu_busy: bool,
}

impl NodeLoad {
    /// Returns the load as a share of the node's capacity.
    pub fn get_utilization(&self) -> f32 {
        let room_cost = self.led_cost as f32 * LEADER_WEIGHT + self.followed_cost as f32 * FOLLOWER_WEIGHT;
        self.get_capacity_share(room_cost + self.spectator_cost as f32)
    }

    /// Returns the cost of all live replicas, as a share of three times the node's capacity.
    pub fn get_replica_share(&self) -> f32 {
        self.get_capacity_share((self.led_cost as f32 + self.followed_cost as f32) / 3.0)
    }

    /// Utilization alone would let a node lead far more than others as long as it follows less, and its crash would
    /// then hit more rooms. So the load in the role counts as well.
    pub(crate) fn get_leader_score(&self) -> f32 {
        self.get_utilization() + self.get_capacity_share(self.led_cost as f32)
    }

    pub(crate) fn get_follower_score(&self) -> f32 {
        self.get_utilization() + self.get_capacity_share(self.followed_cost as f32 / 2.0)
    }

    pub(crate) fn is_fit(&self) -> bool {
        self.is_accepting_rooms && !self.is_slow && self.has_usable_address()
    }

    pub(crate) fn has_usable_address(&self) -> bool {
        self.client_address_state == ClientAddressState::Usable
    }

    pub(crate) fn can_lead(&self, cost: u32, admission_share: f32) -> bool {
        let led_cost = self.led_cost as f32 + cost as f32 + self.spectator_cost as f32;
        self.can_follow(cost, ReplicaPriority::Creation)
            && self.get_capacity_share(led_cost) <= admission_share
            && !self.is_cpu_reserved
            && self.ended_room_count < self.room_capacity.saturating_mul(MAX_ENDED_REPLICAS_PER_ROOM)
    }

    /// A follower may use the reserve. Otherwise the survivors of a lost zone would block new rooms after its return.
    pub fn can_follow(&self, cost: u32, priority: ReplicaPriority) -> bool {
        self.is_accepting_rooms
            && !(self.is_slow && matches!(priority, ReplicaPriority::Rebalancing | ReplicaPriority::LeaderPreference))
            && self.has_replica_capacity(cost, priority)
    }

    pub(crate) fn has_replica_capacity(&self, cost: u32, priority: ReplicaPriority) -> bool {
        self.get_replica_share() + self.get_capacity_share(cost as f32 / 3.0) <= priority.get_max_replica_share()
    }

    /// Returns the cost of the largest replica for which [`Self::has_replica_capacity`] holds if its room lacks this zone.
    pub(crate) fn get_spare_cost(&self) -> u32 {
        let spare_share = ReplicaPriority::MissingZone.get_max_replica_share() - self.get_replica_share();
        // One less, so that rounding cannot promise what the node then refuses.
        ((spare_share / self.get_capacity_share(1.0 / 3.0)) as u32).saturating_sub(1)
    }

    pub(crate) fn get_capacity_share(&self, weighted_cost: f32) -> f32 {
        weighted_cost / (self.room_capacity.max(1) as f32 * STANDARD_ROOM_COST as f32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_room_costs_its_most_used_resource() {
        let get_cost =
            |seat_count, tick_hz, input_bytes| get_room_cost(&RoomSettings::new(seat_count, tick_hz, input_bytes));
        assert_eq!(get_cost(4, 60, 8), STANDARD_ROOM_COST);
        assert_eq!(get_cost(2, 1, 1), STANDARD_ROOM_COST / 4);
        assert_eq!(get_cost(12, 3, 8), STANDARD_ROOM_COST);
        assert_eq!(get_cost(16, 120, 8), 8 * STANDARD_ROOM_COST);
        assert_eq!(get_cost(8, 120, 128), 16 * STANDARD_ROOM_COST);
    }

    #[test]
    fn spectators_use_up_the_admission_share_and_ended_rooms_only_memory() {
        let idle = NodeLoad { room_capacity: 10, is_accepting_rooms: true, ..NodeLoad::default() };
        assert!(idle.can_lead(STANDARD_ROOM_COST, 0.5));
        assert!(!NodeLoad { spectator_cost: 1000, ..idle }.can_lead(STANDARD_ROOM_COST, 0.5));
        assert!(NodeLoad { ended_room_count: 1999, led_cost: 960, ..idle }.can_lead(STANDARD_ROOM_COST, 0.5));
        assert!(!NodeLoad { ended_room_count: 2000, ..idle }.can_lead(STANDARD_ROOM_COST, 0.5));
    }

    #[test]
    fn a_late_or_busy_loop_lacks_cpu_time_only_if_its_load_can_be_the_cause() {
        let lacks_cpu_time = |room_count: u32, datagrams_per_s, loop_utilization, is_loop_overloaded| {
            let measured_load = MeasuredLoad { started_cost: room_count * STANDARD_ROOM_COST, ..Default::default() };
            let cpu_load = CpuLoad { datagrams_per_s, ..Default::default() };
            let report =
                NodeReport { measured_load, cpu_load, loop_utilization, is_stalling: true, ..Default::default() };
            report.lacks_cpu_time(is_loop_overloaded)
        };
        assert!(!lacks_cpu_time(25, 15_000.0, 1.0, true), "a nearly idle loop is preempted");
        assert!(!lacks_cpu_time(100, 56_000.0, 0.4, false), "a loop with time to spare stalls");
        assert!(lacks_cpu_time(100, 56_000.0, 0.6, false), "a busy loop stalls");
        assert!(lacks_cpu_time(50, 4000.0, 1.0, true), "the rooms' frames are grouped");
        assert!(lacks_cpu_time(0, 100_000.0, 1.0, true), "other traffic overloads the loop");
    }

    #[test]
    fn a_node_that_follows_many_rooms_and_leads_none_is_not_nearly_idle() {
        let is_nearly_idle = |room_count: u32| {
            MeasuredLoad { started_followed_cost: room_count * STANDARD_ROOM_COST, ..Default::default() }
                .is_nearly_idle(0.0)
        };
        assert_eq!([30, 150].map(is_nearly_idle), [true, false]);
    }

    #[test]
    fn the_last_replica_capacity_is_left_to_repairs() {
        use ReplicaPriority::{Creation, Rebalancing, Repair};
        let get_answers = |replica_count: u32| {
            let followed_cost = replica_count * STANDARD_ROOM_COST;
            let load = NodeLoad { room_capacity: 100, is_accepting_rooms: true, followed_cost, ..NodeLoad::default() };
            [Rebalancing, Creation, Repair].map(|priority| load.can_follow(STANDARD_ROOM_COST, priority))
        };
        assert_eq!(get_answers(260), [true, true, true]);
        assert_eq!(get_answers(275), [false, true, true]);
        assert_eq!(get_answers(290), [false, false, true]);
        assert_eq!(get_answers(300), [false, false, false]);
    }
}

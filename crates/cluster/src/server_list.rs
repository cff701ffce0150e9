//! The servers of a cluster as an operator sees them, and what they can admit or do without.

use std::collections::BTreeMap;

use framelog_protocol::{ServerId, Zone};
use serde::{Deserialize, Serialize};

use crate::admission::{ZoneSize, compute_admissible_capacity};
use crate::load::STANDARD_ROOM_COST;
use crate::{Cluster, NodeLoad, ReplicaPriority};

const REPLICA_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    Running,
    Draining,
    /// It has handed everything over, and left.
    Drained,
    /// It has been silent for less than a minute.
    Down,
    /// It has been silent for longer, and may return.
    Lost,
    /// An operator has declared its disk destroyed.
    Forgotten,
}

/// What a node's server has told it, and what other nodes ask of that server.
#[derive(Default)]
pub(crate) struct ServerLink {
    /// Opaque to the cluster.
    pub report: String,
    pub drain_request: Option<bool>,
}

impl Cluster {
    /// Sets the text of [`ServerSummary::report`].
    pub fn set_server_report(&mut self, report: String) {
        self.get_server_link().report = report;
    }

    /// Returns whether the server is to drain, if an [`ApiRequest::SetDrain`](crate::ApiRequest) has said so since the last call.
    pub fn take_drain_request(&mut self) -> Option<bool> {
        self.get_server_link().drain_request.take()
    }
}

/// A node's load, and the standard rooms that it can still take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCapacity {
    pub load: NodeLoad,
    leadable_count: u32,
    followable_count: u32,
    /// The cost that it may still lead. It is negative while the node uses the reserve.
    spare_cost: i64,
}

impl NodeCapacity {
    pub(crate) fn new(load: NodeLoad, admission_share: f32) -> Self {
        let count_rooms = |can_take: &dyn Fn(u32) -> bool| {
            let mut count = 0u32;
            for bit in (0..24).rev() {
                count |= u32::from(can_take((count | 1 << bit) * STANDARD_ROOM_COST)) << bit;
            }
            count
        };
        let max_cost = (admission_share * load.room_capacity as f32 * STANDARD_ROOM_COST as f32).round();
        Self {
            load,
            leadable_count: count_rooms(&|cost| load.can_lead(cost, admission_share)),
            followable_count: count_rooms(&|cost| load.can_follow(cost, ReplicaPriority::Creation)),
            spare_cost: max_cost as i64 - i64::from(load.led_cost),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerSummary {
    pub server_id: ServerId,
    pub zone: Zone,
    pub state: ServerState,
    /// One for each thread that is not down, which is `None` if it has not answered.
    pub nodes: Vec<Option<NodeCapacity>>,
    /// What the server has given to [`Cluster::set_server_report`], if a thread has answered.
    pub report: Option<String>,
}

impl ServerSummary {
    pub fn sum_nodes<T: std::iter::Sum>(&self, get_value: impl Fn(&NodeCapacity) -> T) -> T {
        self.nodes.iter().flatten().map(get_value).sum()
    }
}

/// Ordered by id. All counts of rooms are in four-seat 60 Hz rooms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerList(pub Vec<ServerSummary>);

/// Why a server cannot be removed now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RemovalError {
    #[error("server {} is down or does not answer, so its rooms may lack copies", .0.0)]
    SilentServer(ServerId),
    #[error("a room needs three servers, and fewer would remain")]
    TooFewServers,
    #[error("it is the last server of its zone, and rooms need three zones to survive the loss of one")]
    LastOfZone,
    #[error("the other servers admit {capacity} rooms, and the cluster has {room_count}")]
    TooLittleCapacity { capacity: u64, room_count: u64 },
}

/// The capacity and the id of each server that stays, by zone.
type Zones = BTreeMap<Zone, Vec<(usize, ServerId)>>;

impl ServerList {
    pub fn find_server(&self, server_id: ServerId) -> Option<&ServerSummary> {
        self.0.iter().find(|server| server.server_id == server_id)
    }

    pub fn iter_running(&self) -> impl Iterator<Item = &ServerSummary> + Clone {
        self.0.iter().filter(|server| server.state == ServerState::Running)
    }

    /// Returns a server whose load is missing from the sums, or has not been taken over yet.
    pub fn find_silent_server(&self) -> Option<ServerId> {
        let is_silent = |server: &&ServerSummary| {
            server.state == ServerState::Down || server.state == ServerState::Running && server.nodes.contains(&None)
        };
        self.0.iter().find(is_silent).map(|server| server.server_id)
    }

    pub fn count_live_rooms(&self) -> u64 {
        let get_cost = |node: &NodeCapacity| u64::from(node.load.led_cost) + u64::from(node.load.spectator_cost);
        self.0.iter().map(|server| server.sum_nodes(get_cost)).sum::<u64>().div_ceil(STANDARD_ROOM_COST.into())
    }

    /// Returns how many further rooms the cluster admits.
    pub fn count_admissible_rooms(&self) -> u64 {
        let servers = self.iter_running();
        let leadable_count: u64 =
            servers.clone().map(|server| server.sum_nodes(|node| u64::from(node.leadable_count))).sum();
        // The rooms of a draining server will take capacity on those that stay.
        let spare_cost = self.0.iter().map(|server| match server.state {
            ServerState::Running => server.sum_nodes(|node| node.spare_cost),
            _ => -server.sum_nodes(|node| i64::from(node.load.led_cost)),
        });
        let mut count = leadable_count.min(spare_cost.sum::<i64>().max(0) as u64 / u64::from(STANDARD_ROOM_COST));
        let followable_counts = servers.map(|server| server.sum_nodes(|node| u64::from(node.followable_count)));
        count = count.min(count_replicated_rooms(followable_counts.collect()));
        count.min(self.count_rooms_led_in_zones(count))
    }

    /// Returns how many of `room_count` further rooms get a leader. Up to three zones each take a replica of every room. One
    /// that has lost servers is thus full early, and leads no further room from then on.
    fn count_rooms_led_in_zones(&self, room_count: u64) -> u64 {
        let mut zones = BTreeMap::<Zone, (u64, u64)>::new();
        for server in self.iter_running() {
            let (leadable_count, followable_count) = zones.entry(server.zone).or_default();
            *leadable_count += server.sum_nodes(|node| u64::from(node.leadable_count));
            *followable_count += server.sum_nodes(|node| u64::from(node.followable_count));
        }
        let count_led_rooms = |&(leadable_count, followable_count): &(u64, u64)| {
            let is_full_early = zones.len() <= REPLICA_COUNT && followable_count < room_count;
            if is_full_early { leadable_count * followable_count / room_count } else { leadable_count }
        };
        zones.values().map(count_led_rooms).sum()
    }

    /// Returns how many further rooms the cluster would admit without the running server `server_id`.
    pub fn check_removal(&self, server_id: ServerId) -> Result<u64, RemovalError> {
        self.find_silent_server().map(RemovalError::SilentServer).map_or(Ok(()), Err)?;
        remove_server(&mut self.list_zones(), server_id, self.count_live_rooms(), self.count_running_nodes())
    }

    /// Returns servers that can all be removed, in the order in which the zones stay equal. Each is the smallest of the
    /// largest zone, and among equals the one with the highest id.
    pub fn list_removable_servers(&self) -> Vec<ServerId> {
        let (mut zones, room_count, node_count) =
            (self.list_zones(), self.count_live_rooms(), self.count_running_nodes());
        let remove_next_server = || {
            let get_rank = |servers: &&Vec<(usize, ServerId)>| {
                (servers.iter().map(|server| server.0).sum::<usize>(), servers.iter().map(|server| server.1).max())
            };
            let largest_zone = zones.values().filter(|servers| servers.len() > 1).max_by_key(get_rank);
            let servers = largest_zone.or_else(|| zones.values().min_by_key(get_rank))?;
            let &(_, server_id) = servers.iter().min_by_key(|(capacity, id)| (*capacity, std::cmp::Reverse(*id)))?;
            remove_server(&mut zones, server_id, room_count, node_count).ok().map(|_| server_id)
        };
        if self.find_silent_server().is_some() { Vec::new() } else { std::iter::from_fn(remove_next_server).collect() }
    }

    fn count_running_nodes(&self) -> u64 {
        self.iter_running().map(|server| server.nodes.len() as u64).sum()
    }

    fn list_zones(&self) -> Zones {
        let mut zones = Zones::new();
        for server in self.iter_running() {
            let capacity = server.sum_nodes(|node| node.load.room_capacity as usize);
            zones.entry(server.zone).or_default().push((capacity, server.server_id));
        }
        zones
    }
}

/// Returns how many rooms fit on servers that each take one of `replica_counts`, and no two replicas of a room.
fn count_replicated_rooms(mut replica_counts: Vec<u64>) -> u64 {
    replica_counts.sort_unstable_by(|left, right| right.cmp(left));
    // With two running servers, the third replica is on one that is down.
    let copy_count = replica_counts.len().clamp(REPLICA_COUNT - 1, REPLICA_COUNT);
    let count_without_largest = |index| replica_counts.iter().skip(index).sum::<u64>() / (copy_count - index) as u64;
    (0..copy_count).map(count_without_largest).fold(u64::MAX, u64::min)
}

/// Removes `server_id` from `zones`, and returns how many rooms the rest admit beside `room_count`. Each of `node_count`
/// nodes may leave a fraction of a room unused.
fn remove_server(
    zones: &mut Zones,
    server_id: ServerId,
    room_count: u64,
    node_count: u64,
) -> Result<u64, RemovalError> {
    let old_zone_count = zones.len();
    zones.values_mut().for_each(|servers| servers.retain(|(_, other_id)| *other_id != server_id));
    zones.retain(|_, servers| !servers.is_empty());
    if zones.values().map(Vec::len).sum::<usize>() < REPLICA_COUNT {
        return Err(RemovalError::TooFewServers);
    }
    if zones.len() < old_zone_count.min(REPLICA_COUNT) {
        return Err(RemovalError::LastOfZone);
    }
    let sizes = Vec::from_iter(zones.values().map(|servers| ZoneSize::new(servers.iter().map(|server| server.0))));
    let count_replicas = |&(capacity, _): &(usize, ServerId)| {
        let load = NodeLoad { room_capacity: capacity as u32, is_accepting_rooms: true, ..NodeLoad::default() };
        u64::from(NodeCapacity::new(load, 1.0).followable_count)
    };
    let replicated_count = count_replicated_rooms(zones.values().flatten().map(count_replicas).collect());
    let capacity = replicated_count.min(compute_admissible_capacity(&sizes) as u64).saturating_sub(node_count);
    capacity.checked_sub(room_count).ok_or(RemovalError::TooLittleCapacity { capacity, room_count })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns servers of 300 rooms in three zones, which each lead `led_room_count`.
    fn build_list(server_count: u32, led_room_count: u32) -> ServerList {
        let led_cost = led_room_count * STANDARD_ROOM_COST;
        let load = NodeLoad { room_capacity: 300, is_accepting_rooms: true, led_cost, ..NodeLoad::default() };
        let build_server = |index| ServerSummary {
            server_id: ServerId(index),
            zone: Zone::from(&(index % 3).to_string()).unwrap(),
            state: ServerState::Running,
            nodes: vec![Some(NodeCapacity::new(NodeLoad { followed_cost: 2 * led_cost, ..load }, 2.0 / 3.0))],
            report: None,
        };
        ServerList((0..server_count).map(build_server).collect())
    }

    #[test]
    fn removal_keeps_the_reserve_the_zones_and_three_servers() {
        let list_ids = |list: ServerList| Vec::from_iter(list.list_removable_servers().iter().map(|id| id.0));
        assert_eq!(list_ids(build_list(9, 0)), [8, 7, 6, 5, 4, 3]);
        assert_eq!(list_ids(build_list(9, 130)), [8, 7, 6]);
        assert_eq!(list_ids(build_list(9, 199)), []);
        assert_eq!(build_list(3, 0).check_removal(ServerId(0)), Err(RemovalError::TooFewServers));
        assert_eq!(build_list(4, 0).check_removal(ServerId(1)), Err(RemovalError::LastOfZone));
        assert_eq!(build_list(4, 100).check_removal(ServerId(0)), Ok(196));
    }

    #[test]
    fn removal_needs_space_for_three_replicas_of_each_room_on_different_servers() {
        // Servers 0 and 3 share a zone, and each of the others has four times their threads.
        let build_uneven_list = |led_room_count| {
            let mut list = build_list(4, led_room_count);
            list.0[1..3].iter_mut().for_each(|server| server.nodes = server.nodes.repeat(4));
            list
        };
        let expected = RemovalError::TooLittleCapacity { capacity: 845, room_count: 1000 };
        assert_eq!(build_uneven_list(100).check_removal(ServerId(3)), Err(expected));
        assert_eq!(build_uneven_list(100).list_removable_servers(), []);
        assert_eq!(build_uneven_list(80).check_removal(ServerId(3)), Ok(45));
    }

    #[test]
    fn silent_server_stops_removals_and_a_draining_one_adds_only_its_rooms() {
        let mut list = build_list(6, 50);
        assert_eq!((list.count_live_rooms(), list.count_admissible_rooms()), (300, 900));
        list.0[5].state = ServerState::Draining;
        assert_eq!((list.count_live_rooms(), list.count_admissible_rooms()), (300, 700));
        list.0[4].nodes[0] = None;
        assert_eq!(list.check_removal(ServerId(3)), Err(RemovalError::SilentServer(ServerId(4))));
        assert_eq!(list.list_removable_servers(), []);
    }
}

//! Which server should lead each room, and which shard plays it.

use framelog_population::RoomRequest;
use framelog_protocol::{LeaderPreference, ServerId};
use framelog_scenario::{Arrivals, RoomArrival, Scenario};

use super::RegionPlan;

/// A fault's stalls are measured on probe rooms, so up to this part of a target's rooms are probe rooms.
const TARGET_PROBE_SHARE: f64 = 1.0 / 3.0;
const GOLDEN_RATIO_FRACTION: f64 = 0.618_033_988_749_895;

/// Yields indices in proportion to their weights, with an error of a few in any run of consecutive draws.
struct WeightedRotation {
    cumulative_weights: Vec<f64>,
    position: f64,
}

impl WeightedRotation {
    fn new(weights: impl Iterator<Item = f64>) -> Self {
        let accumulate = |sum: &mut f64, weight| {
            *sum += weight;
            Some(*sum)
        };
        Self { cumulative_weights: weights.scan(0.0, accumulate).collect(), position: 0.0 }
    }

    fn draw_index(&mut self) -> usize {
        self.position = (self.position + GOLDEN_RATIO_FRACTION).fract();
        let (total, bounds) = self.cumulative_weights.split_last().expect("a plan has hosts");
        bounds.partition_point(|bound| *bound <= self.position * total)
    }
}

struct Assignment {
    arrival: RoomArrival,
    leader_index: usize,
    shard_index: usize,
}

impl RegionPlan {
    pub(crate) fn select_rooms(&self, scenario: &Scenario, shard_index: usize) -> Vec<RoomRequest> {
        let create_request = |Assignment { arrival, leader_index, .. }| RoomRequest {
            arrival,
            leader_preference: Some(LeaderPreference::Server(ServerId(leader_index as u32))),
        };
        self.assign_rooms(scenario).filter(|room| room.shard_index == shard_index).map(create_request).collect()
    }

    /// Returns the mean number of rooms of a machine that is no fault's target.
    pub(super) fn get_untargeted_room_count(&self) -> usize {
        let target_count = self.count_fault_targets();
        (self.run.size.rooms - target_count * self.fault_target_room_count).div_ceil(self.hosts.len() - target_count)
    }

    pub(super) fn count_fault_targets(&self) -> usize {
        self.faults.iter().map(|fault| fault.targets.len()).sum()
    }

    /// Gives each fault target `target_weight`, and splits the rest of `total_weight` between the other machines.
    fn create_rotation(&self, total_weight: f64, target_weight: f64) -> WeightedRotation {
        let (host_count, target_count) = (self.hosts.len(), self.count_fault_targets());
        let other_weight =
            (total_weight - target_weight * target_count as f64).max(0.0) / (host_count - target_count) as f64;
        WeightedRotation::new(
            (0..host_count).map(|index| if self.find_fault(index).is_some() { target_weight } else { other_weight }),
        )
    }

    /// A room's players are on its leader's machine. Those of its probe rooms are on the following machines in turn.
    fn assign_rooms(&self, scenario: &Scenario) -> impl Iterator<Item = Assignment> {
        let (host_count, room_count) = (self.hosts.len(), self.run.size.rooms as f64);
        let (probe_fraction, target_room_count) = (scenario.rooms.probe_fraction, self.fault_target_room_count as f64);
        let probe_count = room_count * probe_fraction;
        let target_probe_count = (target_room_count * TARGET_PROBE_SHARE)
            .min(probe_count / 2.0 / self.count_fault_targets().max(1) as f64)
            .max(target_room_count * probe_fraction);
        let mut probe_leaders = self.create_rotation(probe_count, target_probe_count);
        let mut other_leaders = self.create_rotation(room_count - probe_count, target_room_count - target_probe_count);
        let (mut led_probe_counts, mut played_counts) = (vec![0; host_count], vec![0; host_count]);
        Arrivals::new(scenario, &self.run.size).map(move |arrival| {
            let leader_index = if arrival.is_probe { &mut probe_leaders } else { &mut other_leaders }.draw_index();
            let mut machine_index = leader_index;
            if arrival.is_probe {
                machine_index = (leader_index + 1 + led_probe_counts[leader_index] % (host_count - 1)) % host_count;
                led_probe_counts[leader_index] += 1;
            }
            played_counts[machine_index] += 1;
            let shard_index =
                machine_index * self.shards_per_machine + played_counts[machine_index] % self.shards_per_machine;
            Assignment { arrival, leader_index, shard_index }
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::region::plan::tests::{SCENARIO, build_plan};

    #[test]
    fn fault_targets_lead_few_rooms_and_only_probe_rooms_have_remote_players() {
        let plan = build_plan(SCENARIO, 12).unwrap();
        let scenario = plan.run.parse_scenario().unwrap();
        let (mut room_counts, mut probe_counts) = ([0usize; 12], [0usize; 12]);
        for room in plan.assign_rooms(&scenario).filter(|room| room.arrival.time_us < scenario.get_warmup_end_us()) {
            assert_eq!(room.shard_index / plan.shards_per_machine != room.leader_index, room.arrival.is_probe);
            room_counts[room.leader_index] += 1;
            probe_counts[room.leader_index] += usize::from(room.arrival.is_probe);
        }
        assert_eq!((room_counts.iter().sum::<usize>(), plan.get_untargeted_room_count()), (7200, 705));
        for index in 0..12 {
            let (room_count, probe_count) = if plan.find_fault(index).is_some() { (75, 18) } else { (705, 4) };
            assert!(room_counts[index].abs_diff(room_count) <= 5, "{room_counts:?}");
            assert!(probe_counts[index].abs_diff(probe_count) <= 2, "{probe_counts:?}");
        }
    }
}

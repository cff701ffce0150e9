//! The stalls and changes of leader that no fault explains, with their times and servers, so that a caller can compare
//! them with what the machines were doing.

use std::collections::BTreeSet;

use framelog_scenario::Scenario;
use serde::{Deserialize, Serialize};

use super::FAULT_AFTERMATH_US;
use super::windows::RoomWindows;
use crate::plan::Plan;
use crate::series::Interval;
use crate::summary::{MIN_KEPT_STALL_US, RoomSummary};
use crate::{ShardRecord, Timeline};

/// The cause of a change of leader lies within this time before a client learns of it.
const FAILOVER_LOOKBACK_US: u64 = 500_000;

/// One stall or change of leader of one room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incident {
    pub room_id: Option<u64>,
    pub start_us: u64,
    pub end_us: u64,
    /// The index of the server that led the room until then, if it had delivered a frame.
    pub leader_index: Option<usize>,
    /// The servers that the room's clients were sending to, which are its replicas.
    pub server_indices: BTreeSet<usize>,
    pub is_probe: bool,
    /// The load generator stopped during the incident.
    pub has_generator_stall: bool,
}

/// A room is *healthy* if it played in the measured time, no fault hit its leader and no client event its players.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Incidents {
    pub healthy_room_count: u64,
    pub healthy_probe_room_count: u64,
    /// The healthy rooms without a stall in which a player waited over 100 ms, because of a roommate's link.
    pub delayed_room_count: u64,
    /// The longest stall of each healthy room that had one: a gap between frames with over 100 ms in which no player's
    /// uplink lost or held packets. A stop of the load generator is no excuse.
    pub stalls: Vec<Incident>,
    /// The changes of leader, except those away from a fault's target and those back to it or to the first leader.
    pub failovers: Vec<Incident>,
    /// The longest gap of each room that had one over 100 ms, healthy or not, after the part that is no outage of that
    /// client's own link.
    pub gaps: Vec<(u64, Incident)>,
}

impl Incidents {
    pub fn merge(&mut self, other: Self) {
        self.healthy_room_count += other.healthy_room_count;
        self.healthy_probe_room_count += other.healthy_probe_room_count;
        self.delayed_room_count += other.delayed_room_count;
        self.stalls.extend(other.stalls);
        self.failovers.extend(other.failovers);
        self.gaps.extend(other.gaps);
    }
}

impl ShardRecord {
    pub fn find_incidents(&self, scenario: &Scenario, timeline: &Timeline) -> Incidents {
        let (plan, mut incidents) = (Plan::new(scenario), Incidents::default());
        for room in &self.rooms {
            let Some(play_time) = room.play_time.filter(|time| time.overlaps(plan.measured_time)) else { continue };
            let counted_time = play_time.intersect(plan.measured_time);
            let windows = RoomWindows::new(&plan, timeline, room);
            let longest_gap = find_longest_stall(room, play_time, &[]);
            incidents
                .gaps
                .extend(longest_gap.map(|(duration_us, gap)| (duration_us, self.describe_gap(timeline, room, gap))));
            let is_hit = windows.faults.iter().any(|fault| fault.is_affected || fault.allows_pause())
                || windows.events.iter().any(|event| event.is_affected);
            if !is_hit {
                incidents.healthy_room_count += 1;
                incidents.healthy_probe_room_count += u64::from(room.info.arrival.is_probe);
                let outages = Vec::from_iter(
                    room.iter_measured_players().flat_map(|player| &player.stalls.uplink_outages).copied(),
                );
                match find_longest_stall(room, counted_time, &outages) {
                    Some((_, gap)) => incidents.stalls.push(self.describe_gap(timeline, room, gap)),
                    None => {
                        incidents.delayed_room_count += u64::from(find_longest_stall(room, counted_time, &[]).is_some())
                    }
                }
            }
            for (change_index, &(former_leader, learned_us)) in room.leader_changes.iter().enumerate() {
                if counted_time.contains(learned_us) && !is_change_expected(timeline, room, change_index) {
                    let time = Interval::new(learned_us.saturating_sub(FAILOVER_LOOKBACK_US), learned_us);
                    let leader_index = timeline.find_server(former_leader);
                    incidents.failovers.push(self.describe_incident(timeline, room, time, leader_index));
                }
            }
        }
        incidents
    }

    /// Describes a time in which a client waited for the server that had last delivered a frame.
    pub(super) fn describe_gap(&self, timeline: &Timeline, room: &RoomSummary, gap: Interval) -> Incident {
        let runs = room.source_runs.iter().filter(|run| run.first.received_us <= gap.start_us);
        let source = runs.max_by_key(|run| run.last.received_us.min(gap.start_us)).map(|run| run.source);
        self.describe_incident(timeline, room, gap, source.and_then(|source| timeline.find_server(source)))
    }

    fn describe_incident(
        &self,
        timeline: &Timeline,
        room: &RoomSummary,
        time: Interval,
        leader_index: Option<usize>,
    ) -> Incident {
        // Clients send to a follower less often than to the leader.
        let contact_time = Interval::new(time.start_us.saturating_sub(FAULT_AFTERMATH_US), time.end_us);
        let deliveries = room.clients.iter().flat_map(|client| &client.attempts.deliveries);
        let addresses = deliveries.filter(|(_, interval)| {
            interval.start_us < contact_time.end_us && interval.end_us >= contact_time.start_us
        });
        Incident {
            room_id: room.get_room_id(),
            start_us: time.start_us,
            end_us: time.end_us,
            leader_index,
            server_indices: addresses
                .filter_map(|(address, _)| timeline.find_server(*address))
                .chain(leader_index)
                .collect(),
            is_probe: room.info.arrival.is_probe,
            has_generator_stall: self.harness_stalls.iter().any(|stall| stall.overlaps(time)),
        }
    }
}

fn find_longest_stall(
    room: &RoomSummary,
    counted_time: Interval,
    excused_times: &[Interval],
) -> Option<(u64, Interval)> {
    let stalls = room.iter_measured_players().flat_map(|player| &player.stalls.long);
    let stalls = stalls.filter(|stall| stall.gap.overlaps(counted_time));
    let (duration_us, gap) =
        stalls.map(|stall| (stall.get_duration_us(excused_times.iter().copied()), stall.gap)).max()?;
    (duration_us > MIN_KEPT_STALL_US).then_some((duration_us, gap))
}

fn is_change_expected(timeline: &Timeline, room: &RoomSummary, change_index: usize) -> bool {
    let (former_leader, learned_us) = room.leader_changes[change_index];
    let last_source = room.source_runs.iter().max_by_key(|run| run.last.received_us).map(|run| run.source);
    let successor = room.leader_changes.get(change_index + 1).map(|(address, _)| *address).or(last_source);
    let [first_index, former_index, successor_index] = [Some(room.leader_changes[0].0), Some(former_leader), successor]
        .map(|address| address.and_then(|address| timeline.find_server(address)));
    let is_caused_by = |fault: &crate::FaultRecord| {
        let is_target = |index: Option<usize>| index.is_some_and(|index| fault.targets.contains(&index));
        let end_us = fault.get_time().end_us.saturating_add(FAULT_AFTERMATH_US);
        learned_us + timeline.clock_tolerance_us >= fault.start_us
            && (is_target(former_index) && learned_us < end_us || is_target(successor_index))
    };
    change_index > 0 && successor_index == first_index || timeline.faults.iter().any(is_caused_by)
}

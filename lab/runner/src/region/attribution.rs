//! Compares the rooms' incidents with the stalls of the machines of their replicas and players.

use std::collections::BTreeSet;
use std::fmt;

use framelog_record::Incident;
use serde::Serialize;

use super::machine_result::FAILOVER_SPREAD_US;
use super::stall_probes::{MachineStalls, StallTimes};

/// The usual difference between two machines' clocks.
const CLOCK_MARGIN_US: u64 = 50_000;
/// Incidents are also compared at times shifted by this much, which shows how often they coincide by chance.
const CONTROL_SHIFT_US: u64 = 3_100_000;

/// An incident, after the index of its players' machine.
pub(super) type LocatedIncident = (usize, Incident);

/// Each incident counts once, for the first of the four causes that applies.
#[derive(Debug, Default, PartialEq, Serialize)]
pub(super) struct Attribution {
    scheduling_stall_count: u64,
    disk_stall_count: u64,
    generator_stall_count: u64,
    unexplained_count: u64,
    /// The incidents that coincide with a scheduling or disk stall when they are shifted in time.
    chance_count: u64,
}

impl Attribution {
    /// `stalls` is indexed by machine, and was recorded until `end_us`.
    pub fn new<'a>(
        incidents: impl Iterator<Item = &'a LocatedIncident>,
        stalls: &[MachineStalls],
        end_us: u64,
    ) -> Self {
        let mut attribution = Self::default();
        for (player_index, incident) in incidents {
            let has_stall = |start_us: u64, get_times: fn(&MachineStalls) -> &StallTimes| {
                let end_us = start_us + incident.end_us - incident.start_us;
                let mut times =
                    incident.server_indices.iter().chain([player_index]).flat_map(|index| get_times(&stalls[*index]));
                times.any(|time| is_simultaneous(time, start_us, end_us))
            };
            let find_stalls = |start_us| {
                (has_stall(start_us, |stalls| &stalls.scheduling), has_stall(start_us, |stalls| &stalls.disk))
            };
            *match find_stalls(incident.start_us) {
                (true, _) => &mut attribution.scheduling_stall_count,
                (_, true) => &mut attribution.disk_stall_count,
                _ if incident.has_generator_stall => &mut attribution.generator_stall_count,
                _ => &mut attribution.unexplained_count,
            } += 1;
            let shifted_us = match incident.end_us + CONTROL_SHIFT_US < end_us {
                true => incident.start_us + CONTROL_SHIFT_US,
                false => incident.start_us.saturating_sub(CONTROL_SHIFT_US),
            };
            attribution.chance_count += u64::from(find_stalls(shifted_us) != (false, false));
        }
        attribution
    }
}

/// Names the room and the machines of an incident, and those machines' stalls during it. `stalls` is indexed by machine.
pub(super) fn describe_incident((player_index, incident): &LocatedIncident, stalls: &[MachineStalls]) -> String {
    let room = incident.room_id.map_or("a room that was not admitted".into(), |room_id| format!("room {room_id:016x}"));
    let leader = incident.leader_index.map_or("none".into(), |index| index.to_string());
    let mut causes = Vec::new();
    for index in BTreeSet::from_iter(incident.server_indices.iter().chain([player_index])) {
        for (kind, times) in [("scheduling", &stalls[*index].scheduling), ("disk", &stalls[*index].disk)] {
            let times = times.iter().filter(|time| is_simultaneous(time, incident.start_us, incident.end_us));
            let duration_ms = times.map(|(start_us, end_us)| (end_us - start_us) / 1000).sum::<u64>();
            causes.extend((duration_ms > 0).then(|| format!("{kind} stalls of {duration_ms} ms on machine {index}")));
        }
    }
    causes.extend(incident.has_generator_stall.then(|| "a stop of the load generator".into()));
    format!(
        "{room} from {:.3} to {:.3} s, players on {player_index}, leader {leader}, replicas {:?}: {}",
        incident.start_us as f64 / 1e6,
        incident.end_us as f64 / 1e6,
        Vec::from_iter(&incident.server_indices),
        if causes.is_empty() { "no machine stalled".into() } else { causes.join(", ") }
    )
}

fn is_simultaneous(stall_time: &(u64, u64), start_us: u64, end_us: u64) -> bool {
    stall_time.0 < end_us + CLOCK_MARGIN_US && start_us < stall_time.1 + CLOCK_MARGIN_US
}

impl fmt::Display for Attribution {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { scheduling_stall_count, disk_stall_count, generator_stall_count, unexplained_count, chance_count } =
            self;
        write!(
            formatter,
            "{scheduling_stall_count} at a scheduling stall, {disk_stall_count} at a disk stall ({chance_count} expected \
             by chance), {generator_stall_count} at a generator stop, {unexplained_count} at none"
        )
    }
}

/// Reduces the changes of leader to the first of each failover.
pub(super) fn group_failovers(mut changes: Vec<LocatedIncident>) -> Vec<LocatedIncident> {
    changes.sort_unstable_by_key(|(_, change)| (change.leader_index, change.end_us));
    let groups = changes.chunk_by(|(_, earlier), (_, later)| {
        earlier.leader_index == later.leader_index && later.end_us < earlier.end_us + FAILOVER_SPREAD_US
    });
    groups.map(|group| group[0].clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_incident(leader_index: usize, start_ms: u64) -> LocatedIncident {
        let incident = Incident {
            room_id: None,
            start_us: start_ms * 1000,
            end_us: (start_ms + 120) * 1000,
            leader_index: Some(leader_index),
            server_indices: [leader_index].into(),
            is_probe: false,
            has_generator_stall: false,
        };
        (0, incident)
    }

    #[test]
    fn only_a_simultaneous_stall_of_an_involved_machine_counts() {
        let stalls = [
            MachineStalls { scheduling: vec![], disk: vec![(9_000_000, 9_100_000)], sync_us: 0 },
            MachineStalls { scheduling: vec![(5_000_000, 5_100_000)], disk: vec![], sync_us: 0 },
            MachineStalls::default(),
        ];
        let incidents =
            [(1, 5000), (2, 5000), (2, 9000), (1, 1900)].map(|(index, start_ms)| create_incident(index, start_ms));
        let expected = Attribution {
            scheduling_stall_count: 1,
            disk_stall_count: 1,
            generator_stall_count: 0,
            unexplained_count: 2,
            chance_count: 1,
        };
        assert_eq!(Attribution::new(incidents.iter(), &stalls, 60_000_000), expected);
    }

    #[test]
    fn consecutive_changes_away_from_one_server_are_one_failover() {
        let changes = [(1, 0), (1, 1600), (2, 100), (1, 800), (1, 5000)]
            .map(|(index, start_ms)| create_incident(index, start_ms));
        assert_eq!(group_failovers(changes.into()).len(), 3);
    }
}

//! What all machines of a region test derive alike: addresses, fault targets and fault times.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, bail, ensure};
use framelog_record::{FaultRecord, ServerRecord, Timeline};
use framelog_scenario::{DiskState, Expectation, Fault, FaultKind, FaultTarget, Scenario, Size};
use serde::{Deserialize, Serialize};

use crate::RunDescription;

/// The most by which two machines' estimates of the start time may differ, together with the lateness of an injection.
pub(super) const CLOCK_TOLERANCE_US: u64 = 150_000;
const MIN_HOST_COUNT: usize = 3;
const MAX_THREAD_COUNT: u16 = 64;
const PEER_PORT_OFFSET: u16 = 100;
const API_PORT_OFFSET: u16 = 200;

/// The arguments that all machines have in common. `None` stands for the value of the scenario's size.
#[derive(Clone, Debug)]
pub struct RegionOptions {
    pub hosts: Vec<Ipv4Addr>,
    pub first_port: u16,
    pub rooms_per_machine: Option<usize>,
    pub thread_count: Option<u16>,
    pub shards_per_machine: Option<usize>,
    pub fault_target_room_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum FaultAction {
    Pause,
    /// A silent crash stops the process until its restart, so that its sockets stay open and send no ICMP error.
    Crash {
        is_silent: bool,
        has_empty_disk: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PlannedFault {
    pub kind: String,
    expect: Expectation,
    pub action: FaultAction,
    pub targets: Vec<usize>,
    pub start_us: u64,
    pub heal_us: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RegionPlan {
    /// Its start time is 0: the coordinator decides the real one.
    pub(super) run: RunDescription,
    pub(super) hosts: Vec<Ipv4Addr>,
    first_port: u16,
    pub(super) thread_count: u16,
    pub(super) shards_per_machine: usize,
    pub(super) fault_target_room_count: usize,
    pub(super) faults: Vec<PlannedFault>,
}

impl RegionPlan {
    pub fn new(scenario: &Scenario, size: Size, options: RegionOptions) -> Result<Self> {
        let (host_count, first_port) = (options.hosts.len(), options.first_port);
        ensure!(
            host_count >= MIN_HOST_COUNT,
            "--hosts must name at least {MIN_HOST_COUNT} hosts, but names {host_count}"
        );
        let mut addresses = BTreeSet::new();
        if let Some(address) = options.hosts.iter().find(|address| !addresses.insert(**address)) {
            bail!("--hosts names the address {address} twice");
        }
        let max_port = u16::MAX - API_PORT_OFFSET;
        ensure!(
            (1..=max_port).contains(&first_port),
            "--first-port must be between 1 and {max_port}, but is {first_port}"
        );
        let thread_count = options.thread_count.unwrap_or(size.cores_per_server.unwrap_or(1) as u16);
        ensure!(
            (1..=MAX_THREAD_COUNT).contains(&thread_count),
            "--threads must be between 1 and {MAX_THREAD_COUNT}, but is {thread_count}"
        );
        let rooms_per_machine = options.rooms_per_machine.unwrap_or(size.rooms.div_ceil(size.servers));
        let shards_per_machine =
            options.shards_per_machine.unwrap_or(size.load_generator_cores.unwrap_or(1).div_ceil(size.servers));
        ensure!(rooms_per_machine > 0 && shards_per_machine > 0, "--rooms-per-machine and --shards must be at least 1");
        let size = Size { servers: host_count, rooms: rooms_per_machine * host_count, ..size };
        let mut plan = Self {
            run: RunDescription::new(scenario, size, shards_per_machine * host_count, 0),
            hosts: options.hosts,
            first_port,
            thread_count,
            shards_per_machine,
            fault_target_room_count: options.fault_target_room_count.min(rooms_per_machine),
            faults: Vec::new(),
        };
        for (fault_index, fault) in scenario.faults.iter().enumerate() {
            plan.faults.push(plan.plan_fault(scenario, fault_index, fault)?);
        }
        plan.faults.sort_by_key(|fault| fault.start_us);
        ensure!(
            (0..host_count).any(|index| plan.find_fault(index).is_none()),
            "--hosts must name a host that is no fault's target"
        );
        Ok(plan)
    }

    /// The targets are the last hosts of one zone that no other fault hits, so that no room loses two replicas at once.
    fn plan_fault(&self, scenario: &Scenario, fault_index: usize, fault: &Fault) -> Result<PlannedFault> {
        let FaultTarget::Random { count } = fault.target else {
            bail!("`faults[{fault_index}].target` must be random:N in a region test, but is {}", fault.target);
        };
        ensure!(
            fault.repeat_count.unwrap_or(1) == 1,
            "`faults[{fault_index}].repeat_count` must be 1 in a region test"
        );
        let (action, duration_s) = match &fault.kind {
            FaultKind::Pause { freeze_monotonic_clock: false } => (FaultAction::Pause, &fault.duration_s),
            FaultKind::Kill { restart_after_s, disk: disk @ (DiskState::Intact | DiskState::Empty), .. }
            | FaultKind::PowerLoss { restart_after_s, disk: disk @ (DiskState::Intact | DiskState::Empty), .. } => {
                let is_silent = matches!(fault.kind, FaultKind::PowerLoss { .. });
                (FaultAction::Crash { is_silent, has_empty_disk: *disk == DiskState::Empty }, restart_after_s)
            }
            _ => bail!(
                "`faults[{fault_index}]` is not supported in a region test, which injects `pause` with a running clock, \
                 and `kill` and `power_loss` with an intact or empty disk"
            ),
        };
        let zone_count = scenario.infrastructure.zones;
        let is_eligible =
            |index: &usize| index % zone_count == fault_index % zone_count && self.find_fault(*index).is_none();
        let targets = Vec::from_iter((0..self.hosts.len()).rev().filter(is_eligible).take(count));
        ensure!(
            targets.len() == count,
            "`faults[{fault_index}]` needs {count} hosts in one zone, but --hosts leaves {}",
            targets.len()
        );
        let (start_us, stream) =
            (scenario.get_time_us(fault.at_s), &mut scenario.derive_stream("region_fault", fault_index as u64));
        let heal_us = duration_s.as_ref().map(|duration_s| start_us + duration_s.sample_s_as_us(stream));
        let heal_us = heal_us.or((action == FaultAction::Pause).then(|| scenario.get_measurement_end_us()));
        Ok(PlannedFault {
            kind: fault.kind.get_name().into(),
            expect: fault.expect,
            action,
            targets,
            start_us,
            heal_us,
        })
    }

    /// A machine is the target of at most one fault.
    pub(super) fn find_fault(&self, machine_index: usize) -> Option<&PlannedFault> {
        self.faults.iter().find(|fault| fault.targets.contains(&machine_index))
    }

    /// Returns the first machine from `machine_index` on, cyclically, that is no fault's target.
    pub(super) fn find_untargeted_machine(&self, machine_index: usize) -> usize {
        let mut indices = (machine_index..).map(|index| index % self.hosts.len());
        indices.find(|index| self.find_fault(*index).is_none()).expect("a plan has an untargeted machine")
    }

    pub(crate) fn get_shard_host(&self, shard_index: usize) -> Ipv4Addr {
        self.hosts[shard_index / self.shards_per_machine]
    }

    pub(super) fn get_client_address(&self, machine_index: usize, thread_index: u16) -> SocketAddr {
        (self.hosts[machine_index], self.first_port + thread_index).into()
    }

    pub(super) fn get_peer_address(&self, machine_index: usize) -> SocketAddr {
        (self.hosts[machine_index], self.first_port + PEER_PORT_OFFSET).into()
    }

    pub(super) fn get_api_address(&self, machine_index: usize) -> SocketAddr {
        (self.hosts[machine_index], self.first_port + API_PORT_OFFSET).into()
    }

    /// The coordinator is on a host that is no fault's target, and in a large cluster no seed.
    pub(super) fn get_coordinator_index(&self) -> usize {
        self.find_untargeted_machine(self.hosts.len() / 2)
    }

    /// It is the UDP port with the number of the API's TCP port.
    pub(super) fn get_coordinator_address(&self) -> SocketAddr {
        self.get_api_address(self.get_coordinator_index())
    }

    /// Returns the timeline of the planned faults. A machine that injects one late fails the run.
    pub(super) fn build_timeline(&self) -> Timeline {
        let describe_server = |index| {
            let get_isolation = |fault: &PlannedFault| (fault.start_us, fault.heal_us.unwrap_or(u64::MAX / 2));
            ServerRecord {
                client_addresses: (0..self.thread_count).map(|thread| self.get_client_address(index, thread)).collect(),
                isolations: self.find_fault(index).map(get_isolation).into_iter().collect(),
                ..ServerRecord::default()
            }
        };
        let describe_fault = |fault: &PlannedFault| {
            let PlannedFault { kind, expect, targets, start_us, heal_us, .. } = fault.clone();
            FaultRecord { kind, expect, targets, start_us, heal_us, drops_client_packets: false }
        };
        Timeline {
            servers: (0..self.hosts.len()).map(describe_server).collect(),
            faults: self.faults.iter().map(describe_fault).collect(),
            clock_tolerance_us: CLOCK_TOLERANCE_US,
            ..Timeline::default()
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use framelog_scenario::SizeName;

    use super::*;

    pub const SCENARIO: &str = include_str!("../../../../scenarios/machines/region.toml");

    pub fn build_plan(scenario_text: &str, host_count: u32) -> Result<RegionPlan> {
        let scenario = Scenario::parse(scenario_text)?;
        let options = RegionOptions {
            hosts: (1..=host_count).map(|index| Ipv4Addr::from_bits(0x7f00_0000 + index)).collect(),
            first_port: 7700,
            rooms_per_machine: None,
            thread_count: None,
            shards_per_machine: None,
            fault_target_room_count: 75,
        };
        RegionPlan::new(&scenario, scenario.get_size(SizeName::Cluster), options)
    }

    #[test]
    fn each_fault_hits_its_own_hosts_in_one_zone() {
        let plan = build_plan(include_str!("../../../../scenarios/machines/small-nodes.toml"), 1000).unwrap();
        let get_zones = |fault: &PlannedFault| Vec::from_iter(fault.targets.iter().map(|index| index % 3));
        assert_eq!(Vec::from_iter(plan.faults.iter().map(get_zones)), [[0; 10], [1; 10]]);
    }

    #[test]
    fn errors_name_what_a_region_test_cannot_do() {
        for (old, new, host_count, expected) in [
            ("random:1", "busiest", 3, "`faults[0].target` must be random:N"),
            ("random:1", "random:2", 3, "needs 2 hosts in one zone"),
            ("\"empty\"", "\"torn_tail\"", 3, "`faults[0]` is not supported"),
            ("", "", 2, "at least 3 hosts"),
        ] {
            let error = build_plan(&SCENARIO.replace(old, new), host_count).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}

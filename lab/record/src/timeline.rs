//! What the runner or the simulator did to the servers and measured on them. Times are on the clock of the events.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use framelog_scenario::{Expectation, FaultOccurrence, FaultPlan, NoiseEvent};
use serde::{Deserialize, Serialize};

use crate::series::Interval;

/// The server side of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    /// Every server, spares included. Faults name servers by their index here.
    pub servers: Vec<ServerRecord>,
    /// One record for each injection: each repeat and each batch has its own.
    pub faults: Vec<FaultRecord>,
    /// The pauses and slow syncs that are no faults, in the order of their start.
    #[serde(default)]
    pub noise: Vec<NoiseEvent>,
    /// A bound on the difference between the clocks of the fault injector and the load generators.
    pub clock_tolerance_us: u64,
    /// Failures that only the harness can see, such as a violated simulator invariant. Any of them fails the run.
    pub harness_failures: Vec<String>,
    /// The servers' count of suspected peers that were heard again shortly afterwards. `None` if it was not read.
    pub false_suspicion_count: Option<u64>,
    /// By room id, the times in which at most one of the room's servers was faulty, so that no fault permits it to
    /// pause. Empty if the harness does not know the rooms' servers.
    #[serde(default)]
    pub majority_times_us: BTreeMap<u64, Vec<Range<u64>>>,
}

impl Timeline {
    /// Returns what `plan` has done to `servers`, whose `isolations` it fills in.
    pub fn from_fault_plan(plan: &FaultPlan, mut servers: Vec<ServerRecord>) -> Self {
        for (server_index, server) in servers.iter_mut().enumerate() {
            server.isolations = plan.get_isolations(server_index).to_vec();
        }
        Self {
            servers,
            faults: plan.get_occurrences().iter().cloned().map(FaultRecord::from).collect(),
            noise: plan.get_noise_events().to_vec(),
            ..Self::default()
        }
    }

    /// Returns the index of the server whose packets come from `address`.
    pub(crate) fn find_server(&self, address: SocketAddr) -> Option<usize> {
        self.servers.iter().position(|server| server.client_addresses.contains(&address))
    }
}

/// One server.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServerRecord {
    /// The source addresses of this server's packets as clients see them, one for each thread.
    pub client_addresses: Vec<SocketAddr>,
    /// The `(start_us, end_us)` intervals in which the server certainly exchanged nothing with any other server: it
    /// was down, paused, not yet started, or partitioned from all of them in both directions. `start_us` is taken
    /// after the injection took effect, and `end_us` before the heal began. A partition that begins during a pause
    /// starts a new interval, because the server's socket has queued packets until then.
    pub isolations: Vec<(u64, u64)>,
    /// User and system time of all threads during the measured time. `None` in a simulation.
    pub cpu_time_us: Option<u64>,
    /// `(time_us, resident_bytes)`, about once a second. Empty in a simulation.
    pub rss_samples: Vec<(u64, u64)>,
    /// A description of each exit that no fault asked for.
    pub unplanned_exits: Vec<String>,
}

impl ServerRecord {
    pub(crate) fn iter_isolations(&self) -> impl Iterator<Item = Interval> {
        self.isolations.iter().map(|&(start_us, end_us)| Interval::new(start_us, end_us))
    }
}

/// One injected fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultRecord {
    /// The fault's `kind` in the scenario.
    pub kind: String,
    pub expect: Expectation,
    /// Indices into [`Timeline::servers`].
    pub targets: Vec<usize>,
    /// Taken before the injection began.
    pub start_us: u64,
    /// When the fault was lifted or the last target was started again. `None` if that never happened.
    pub heal_us: Option<u64>,
    /// The fault drops packets between its targets and clients.
    pub drops_client_packets: bool,
}

impl FaultRecord {
    /// Returns the time from the injection until the heal.
    pub(crate) fn get_time(&self) -> Interval {
        Interval::new(self.start_us, self.heal_us.unwrap_or(u64::MAX))
    }
}

impl From<FaultOccurrence> for FaultRecord {
    fn from(occurrence: FaultOccurrence) -> Self {
        let FaultOccurrence { kind, expect, targets, start_us, heal_us, drops_client_packets } = occurrence;
        Self { kind: kind.into(), expect, targets, start_us, heal_us, drops_client_packets }
    }
}

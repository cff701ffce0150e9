//! The file that one machine of a region test leaves behind: JSON in gzip, of a size that the load does not affect.
//! It grows by about 300 bytes for each second of the run.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use framelog_record::{Incidents, PhaseSamples, ShardResult};
use serde::{Deserialize, Serialize};

use super::RegionPlan;
use super::counters::Counters;
use super::log_summary::LogSummary;
use super::series::MachineSeries;
use super::stall_probes::MachineStalls;

const MAX_STALL_COUNT: usize = 500;
const MAX_GAP_COUNT: usize = 10;
const MAX_FAILOVER_COUNT: usize = 250;
/// Changes of leader away from one server that are less than this far apart are one failover.
pub(super) const FAILOVER_SPREAD_US: u64 = 1_000_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Measurements {
    /// When the servers started, on the coordinator's clock. It identifies the run.
    pub run_id: u64,
    /// When the servers started, relative to the start of the load, like all times here.
    pub server_start_s: f64,
    /// When this machine's server was first ready.
    pub ready_s: Option<f64>,
    /// The median round trip to the coordinator.
    pub round_trip_us: u64,
    /// Why the run was stopped early.
    pub stop_reason: Option<String>,
    pub series: MachineSeries,
    pub log: LogSummary,
    /// The counts of the incidents, before their lists were truncated.
    pub incident_counts: Counters,
    pub unplanned_exits: Vec<String>,
    pub harness_failures: Vec<String>,
    pub stalls: MachineStalls,
}

#[derive(Serialize, Deserialize)]
pub(super) struct MachineResult {
    pub plan: RegionPlan,
    pub machine_index: usize,
    pub measurements: Measurements,
    pub result: ShardResult,
    pub phases: Vec<PhaseSamples>,
    /// Its lists are truncated.
    pub incidents: Incidents,
}

impl MachineResult {
    pub fn new(
        plan: RegionPlan,
        machine_index: usize,
        mut measurements: Measurements,
        result: ShardResult,
        phases: Vec<PhaseSamples>,
        mut incidents: Incidents,
    ) -> Self {
        let Incidents { stalls, failovers, gaps, .. } = &mut incidents;
        measurements.incident_counts.add("stalled_rooms", stalls.len() as u64);
        measurements
            .incident_counts
            .add("stalled_probe_rooms", stalls.iter().filter(|stall| stall.is_probe).count() as u64);
        measurements.incident_counts.add("unprovoked_leader_changes", failovers.len() as u64);
        stalls.sort_unstable_by_key(|stall| Reverse(stall.end_us - stall.start_us));
        stalls.truncate(MAX_STALL_COUNT);
        failovers.sort_unstable_by_key(|failover| (failover.leader_index, failover.end_us));
        failovers.dedup_by_key(|failover| (failover.leader_index, failover.end_us / (FAILOVER_SPREAD_US / 2)));
        failovers.truncate(MAX_FAILOVER_COUNT);
        gaps.sort_unstable_by_key(|(duration_us, _)| Reverse(*duration_us));
        gaps.truncate(MAX_GAP_COUNT);
        Self { plan, machine_index, measurements, result, phases, incidents }
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let write_file = || -> Result<()> {
            let mut encoder = GzEncoder::new(File::create(path)?, Compression::default());
            encoder.write_all(&serde_json::to_vec(self)?)?;
            Ok(encoder.try_finish()?)
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read(path: &Path) -> Result<Self> {
        let read_file = || -> Result<Self> {
            let mut bytes = Vec::new();
            GzDecoder::new(File::open(path)?).read_to_end(&mut bytes)?;
            Ok(serde_json::from_slice(&bytes)?)
        };
        read_file().with_context(|| {
            format!("cannot read {} as a file of this version's `framelog region run`", path.display())
        })
    }
}

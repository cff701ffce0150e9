//! The file that one machine of a region test leaves behind: JSON in gzip, of a size that the load does not affect.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use framelog_record::{Incidents, ShardResult};
use serde::{Deserialize, Serialize};

use super::RegionPlan;
use super::counters::Counters;
use super::stall_probes::MachineStalls;

const MAX_STALL_COUNT: usize = 500;
const MAX_FAILOVER_COUNT: usize = 250;
/// Changes of leader away from one server that are less than this far apart are one failover.
pub(super) const FAILOVER_SPREAD_US: u64 = 1_000_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Measurements {
    /// The increase of each counter in the measured time.
    pub counters: Counters,
    pub max_server_rss_bytes: u64,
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
    /// Its lists are truncated. The counters `stalled_rooms` and `stalled_probe_rooms` are exact.
    pub incidents: Incidents,
}

impl MachineResult {
    pub fn new(
        plan: RegionPlan,
        machine_index: usize,
        mut measurements: Measurements,
        result: ShardResult,
        mut incidents: Incidents,
    ) -> Self {
        let Incidents { stalls, failovers, .. } = &mut incidents;
        measurements.counters.add("stalled_rooms", stalls.len() as u64);
        measurements.counters.add("stalled_probe_rooms", stalls.iter().filter(|stall| stall.is_probe).count() as u64);
        measurements.counters.add("unprovoked_leader_changes", failovers.len() as u64);
        stalls.sort_unstable_by_key(|stall| Reverse(stall.end_us - stall.start_us));
        stalls.truncate(MAX_STALL_COUNT);
        failovers.sort_unstable_by_key(|failover| (failover.leader_index, failover.end_us));
        failovers.dedup_by_key(|failover| (failover.leader_index, failover.end_us / (FAILOVER_SPREAD_US / 2)));
        failovers.truncate(MAX_FAILOVER_COUNT);
        Self { plan, machine_index, measurements, result, incidents }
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

//! A simulated server: its disk, its disk marker, and the rooms that it reports in a sweep.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use framelog_marker::{Marker, start_boot};
use framelog_metadata::{
    AdoptedRoom, Batch, Config, LOG_ID, LineageId, Metadata, RequestId, Seeds, StoredState, SweepStage, Waits,
};
use framelog_protocol::{BootId, RoomId, ServerId, Zone};

#[derive(Clone, Default)]
pub struct Disk {
    pub batches: VecDeque<(u64, Rc<[u8]>)>,
    /// Those in the memory of the disk's host. The last is that of the latest boot.
    pub markers: Vec<Marker>,
    /// No batch has recorded yet that the disk is outdated. A power loss at that time would make it an unexposed old disk.
    pub is_exposure_pending: bool,
}

impl Disk {
    pub fn append_batch(&mut self, batch: Batch) {
        self.is_exposure_pending = false;
        let marker = self.markers.last_mut().expect("a boot stores its marker before it writes");
        marker.record_sync(LOG_ID, batch.sequence, batch.release_sequence.unwrap_or(0));
        self.batches.push_back((batch.sequence, batch.bytes.into()));
        // Segments make a real log keep a few more batches than it must.
        let first_sequence = batch.release_sequence.map_or(0, |sequence| sequence - sequence % 7);
        self.batches.drain(..self.batches.partition_point(|(sequence, _)| *sequence < first_sequence));
    }

    pub fn count_bytes(&self) -> usize {
        self.batches.iter().map(|(_, bytes)| bytes.len()).sum()
    }

    pub fn without_marker(&self) -> Self {
        Self { markers: Vec::new(), ..self.clone() }
    }

    /// Returns this copy as the marker of a later state finds it.
    pub fn as_outdated(&self) -> Self {
        Self { is_exposure_pending: true, ..self.clone() }.without_marker()
    }
}

pub struct Process {
    pub metadata: Metadata,
    pub unsynced_batches: VecDeque<Batch>,
    pub is_syncing: bool,
    pub wake_us: u64,
    pub sweep: Option<(LineageId, BTreeSet<RequestId>)>,
}

pub struct Server {
    pub config: Config,
    pub seeds: Seeds,
    pub disk: Disk,
    pub process: Option<Process>,
    pub sync_us: u64,
    /// The process does not run until then.
    pub paused_until_us: u64,
    /// Servers on different sides do not reach each other.
    pub side: u8,
    pub waits: Waits,
    pub rooms: BTreeMap<RoomId, AdoptedRoom>,
    pub former_servers: Vec<(ServerId, Zone)>,
    /// The stage after which its sweeps stop.
    pub last_sweep_stage: SweepStage,
    pub expiry_notice_count: u64,
    pub datagram_count: u64,
    pub sent_bytes: u64,
    pub busy_time: Duration,
}

impl Server {
    pub fn new(config: Config, seeds: Seeds) -> Self {
        Self {
            config,
            seeds,
            disk: Disk::default(),
            process: None,
            sync_us: 1000,
            paused_until_us: 0,
            side: 0,
            waits: Waits::default(),
            rooms: BTreeMap::new(),
            former_servers: Vec::new(),
            last_sweep_stage: SweepStage::Results,
            expiry_notice_count: 0,
            datagram_count: 0,
            sent_bytes: 0,
            busy_time: Duration::ZERO,
        }
    }

    pub fn start_process(&mut self, now_us: u64, boot_id: BootId) {
        assert!(self.process.is_none(), "server {} is running", self.config.server_id.0);
        let mut stored = StoredState::default();
        self.disk.batches.iter().for_each(|(sequence, bytes)| stored.restore_batch(*sequence, bytes).unwrap());
        (self.config.boot_id, self.config.random_seed) = (boot_id, boot_id.0);
        let mut start = start_boot(&self.disk.markers, &[stored.describe_log(boot_id)]);
        start.replaced_index.into_iter().for_each(|index| _ = self.disk.markers.remove(index));
        self.disk.markers.push(start.marker);
        start.proofs[0].is_outdated |= self.disk.is_exposure_pending;
        let mut metadata = Metadata::open(now_us, self.config.clone(), stored, start.proofs[0]);
        metadata.set_seeds(self.seeds.clone());
        self.process =
            Some(Process { metadata, unsynced_batches: VecDeque::new(), is_syncing: false, wake_us: 0, sweep: None });
    }
}

//! Starting and stopping a server's process, and the other fault actions.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use framelog_cluster::{ClusterConfig, InlineRegistry};
use framelog_fs::is_disk_full;
use framelog_marker::HostMemory;
use framelog_node::{HistoryConfig, NodeConfig};
use framelog_protocol::{BootId, BootstrapAddress, Member, MemberId, NodeId, ServerId, Zone};
use framelog_scenario::{DiskState, RandomStream, RestartDisk, ServerAction};
use rand::Rng;

use super::{Exit, Pause, RegistryThread, Server, ServerLink, ServerSettings};
use crate::address::{SocketKind, get_advertised_address, get_node_address};
use crate::clock::Clock;
use crate::coverage::Coverage;
use crate::cpu::Throttle;
use crate::disk::HISTORY_DIRECTORY;
use crate::network::Network;
use crate::node_thread::{NodeFiles, NodeThread};
use crate::pauses::Pauses;
use crate::trace::set_trace_context;
use crate::usage::ServerUsage;
use crate::wal_writer::WalWriter;

impl Server {
    /// Returns a server whose process is not yet started.
    pub fn new(
        index: usize,
        thread_count: usize,
        settings: Arc<ServerSettings>,
        network: &Network,
        mut stream: RandomStream,
    ) -> Self {
        let infrastructure = &network.infrastructure;
        Self {
            index,
            threads: Vec::new(),
            wal_writer: None,
            registry: None,
            is_group_stopped: false,
            files: vec![NodeFiles::default(); thread_count],
            exit: None,
            has_had_empty_disk: false,
            advertised_server: None,
            usage: ServerUsage::default(),
            coverage: Coverage::default(),
            settings,
            clock: Clock::default(),
            drift_ppm: infrastructure.server_clock_drift_ppm.sample(&mut stream),
            link: ServerLink::new(network, index, stream),
            thread_pauses: vec![Pauses::default(); thread_count],
            snapshots: BTreeMap::new(),
            pause: None,
            is_powered_off: false,
            host_memory: HostMemory::default(),
            is_draining: false,
            drain_start_us: 0,
            start_count: 0,
            wall_clock_origin_us: 0,
            throttle: Throttle::default(),
            runnable_us: 0,
            next_request_id: 0,
            next_event_us: u64::MAX,
        }
    }

    pub fn execute_action(&mut self, network: &Network, now_us: u64, action: ServerAction) {
        self.runnable_us = self.runnable_us.max(now_us);
        match action {
            // The process has just exited by itself, and the fault plan has yet to hear of it.
            ServerAction::Pause { .. } | ServerAction::Terminate if self.threads.is_empty() => {}
            // The fault plan restarts a server after an unplanned exit, and a test may have done so already, or do so later.
            ServerAction::Start { .. } if !self.threads.is_empty() => {}
            ServerAction::Start { disk } => {
                self.prepare_disk(disk);
                self.start_process(network, now_us);
            }
            ServerAction::Kill => self.stop_process(),
            ServerAction::PowerOff => {
                self.stop_process();
                (self.is_powered_off, self.host_memory) = (true, HostMemory::default());
            }
            ServerAction::Terminate => {
                (self.is_draining, self.drain_start_us) = (true, now_us);
                if self.pause.is_none() {
                    self.begin_drain(now_us);
                }
            }
            ServerAction::Pause { freeze_monotonic_clock } => {
                self.pause = Some(Pause { start_us: now_us, freezes_clock: freeze_monotonic_clock });
            }
            ServerAction::Resume => {
                if let Some(pause) = self.pause.take().filter(|pause| pause.freezes_clock) {
                    self.clock.skip_interval(pause.start_us, now_us);
                }
                if self.is_draining {
                    self.begin_drain(now_us);
                }
            }
            ServerAction::SnapshotDisk { snapshot_id } => {
                let files = self.threads.iter_mut().map(NodeThread::copy_files).chain(self.files.iter().cloned());
                self.snapshots.insert(snapshot_id, files.collect());
            }
            ServerAction::SetImpairments(impairments) => {
                for thread in &mut self.threads {
                    thread.file_system.set_write_errno(impairments.get_disk_errno());
                }
                self.link.impairments = impairments;
            }
            // A running node reads no wall clock.
            ServerAction::StepClock { .. } => {}
        }
        self.next_event_us = self.find_next_event().0;
    }

    /// Renumbers virtual time so that `origin_us` becomes 0.
    pub fn move_origin(&mut self, origin_us: u64) {
        self.clock.move_origin(origin_us);
        self.link.move_origin(origin_us);
        self.wall_clock_origin_us += origin_us;
        self.runnable_us = 0;
        let sync_us = self.wal_writer.as_mut().and_then(|writer| writer.completion_us.as_mut());
        let times_us = self.threads.iter_mut().flat_map(|thread| [&mut thread.wake_us, &mut thread.busy_until_us]);
        let registry_times_us = (self.registry.iter_mut())
            .flat_map(|registry| [&mut registry.wake_us].into_iter().chain(&mut registry.completion_us));
        for time_us in times_us.chain(sync_us).chain(registry_times_us) {
            *time_us = time_us.saturating_sub(origin_us);
        }
        self.next_event_us = self.find_next_event().0;
    }

    /// Advances the monotonic clock, as when a virtual machine is migrated.
    pub fn jump_monotonic_clock(&mut self, now_us: u64, step_us: u64) {
        self.clock.jump_forward(step_us);
        self.threads.iter_mut().for_each(|thread| thread.wake_us = thread.wake_us.min(now_us));
        self.next_event_us = self.find_next_event().0;
    }

    /// Returns the event counts of all processes so far.
    pub fn get_coverage(&self) -> Coverage {
        let mut coverage = self.coverage.clone();
        self.threads.iter().for_each(|thread| coverage.add_node_metrics(&thread.node.get_metrics()));
        coverage
    }

    /// Changes the files of a stopped server. It may be called again before the start.
    pub fn prepare_disk(&mut self, disk: RestartDisk) {
        let has_lost_power = std::mem::take(&mut self.is_powered_off);
        let empty_files = vec![NodeFiles::default(); self.files.len()];
        match disk.state {
            DiskState::Intact if has_lost_power => {
                self.files.iter().for_each(|files| files.file_system.drop_unsynced_writes());
            }
            DiskState::Intact => {}
            DiskState::TornTail => {
                self.files.iter().for_each(|files| files.file_system.tear_unsynced_writes(&mut self.link.stream));
            }
            DiskState::Empty => (self.files, self.has_had_empty_disk) = (empty_files, true),
            DiskState::Snapshot => self.files = self.snapshots.get(&disk.snapshot_id).cloned().unwrap_or(empty_files),
        }
    }

    pub(super) fn stop_process(&mut self) {
        self.coverage = self.get_coverage();
        self.files.extend(self.threads.drain(..).map(NodeThread::into_files));
        (self.wal_writer, self.registry, self.pause, self.is_draining) = (None, None, None, false);
    }

    fn start_process(&mut self, network: &Network, now_us: u64) {
        let disk_errno = self.link.impairments.get_disk_errno();
        if let Some(errno) = disk_errno.filter(|errno| !is_disk_full(&io::Error::from_raw_os_error(*errno))) {
            self.exit = Some(Exit { time_us: now_us, reason: format!("cannot open the WAL: error number {errno}") });
            return;
        }
        // A monotonic clock has no defined origin, so no two runs may depend on each other's readings.
        let local_us = self.link.stream.draw_below(1_000_000);
        self.clock = Clock::new(now_us, local_us, self.drift_ppm);
        self.has_had_empty_disk |= self.start_count == 0 && now_us > 0;
        self.start_count += 1;
        for (thread_index, files) in std::mem::take(&mut self.files).into_iter().enumerate() {
            let mut config = self.create_node_config(network, thread_index);
            config.cluster.clock_origin_unix_ms =
                ((self.wall_clock_origin_us + now_us) as i64 - local_us as i64) / 1000;
            set_trace_context(now_us, Some(config.local.id.node_id));
            files.file_system.set_write_errno(None);
            let mut thread = NodeThread::new(config, files, local_us);
            if let Some(is_enabled) = self.settings.forced_dense_path {
                thread.node.force_dense_path(is_enabled);
            }
            self.threads.push(thread);
        }
        self.wal_writer = Some(WalWriter::open(&mut self.threads, self.settings.segment_bytes));
        self.start_registry(now_us, local_us);
        self.threads.iter_mut().for_each(|thread| thread.open_archive(local_us));
        self.threads.iter().for_each(|thread| thread.file_system.set_write_errno(disk_errno));
    }

    /// Opens the registry's WAL, which is among the first thread's files, and compares all logs with the marker.
    fn start_registry(&mut self, now_us: u64, local_us: u64) {
        let mut logs = Vec::from_iter(self.threads.iter().map(|thread| thread.node.get_restored_log()));
        let is_corrupt = self.wal_writer.as_ref().is_some_and(|writer| writer.is_quarantined);
        logs.iter_mut().for_each(|log| log.is_corrupt = is_corrupt);
        // No cluster runs yet at the first start of a run.
        let founding_delay_us = if now_us == 0 && self.start_count == 1 { 0 } else { ClusterConfig::FOUNDING_DELAY_US };
        let (first_thread, thread_count) = (&self.threads[0], self.threads.len() as u16);
        let config = ClusterConfig { founding_delay_us, ..ClusterConfig::default() }
            .build_registry_config(&first_thread.member, self.link.stream.draw_u64());
        let (file_system, memory) = (&first_thread.file_system, &mut self.host_memory);
        let (registry, proofs) = InlineRegistry::start(local_us, config, thread_count, file_system, memory, logs);
        tracing::info!(?proofs, "compared the disk with the marker");
        self.threads.iter_mut().zip(proofs).for_each(|(thread, proof)| thread.node.set_disk_proof(proof));
        self.registry = Some(RegistryThread { registry, wake_us: now_us, completion_us: None });
    }

    fn create_node_config(&mut self, network: &Network, thread_index: usize) -> NodeConfig {
        let node_id = NodeId { server_id: ServerId(self.index as u32), thread_index: thread_index as u16 };
        let zone = format!("zone-{}", self.index % network.infrastructure.zones);
        let advertised_server = self.advertised_server.unwrap_or(self.index);
        let boot_id = BootId(self.link.stream.draw_u64().max(1));
        let boot_id = self
            .threads
            .first()
            .map_or(boot_id, |first| first.member.id.boot_id.derive_thread_boot(node_id.thread_index));
        let local = Member {
            id: MemberId { node_id, boot_id },
            zone: Zone::from(&zone).expect("the zone name is short"),
            peer_address: get_node_address(self.index, thread_index, SocketKind::Peer).into(),
            client_address: get_advertised_address(advertised_server, thread_index, self.settings.is_dual_stack),
        };
        let seed_servers = 0..if self.start_count == 1 && !self.has_had_empty_disk {
            self.settings.founding_seed_count
        } else {
            self.settings.seed_server_count
        };
        let cluster = ClusterConfig {
            seed_addresses: seed_servers.map(|server| get_node_address(server, 0, SocketKind::Peer).into()).collect(),
            room_capacity: self.settings.room_capacity,
            replay_retention_s: self.settings.replay_retention_s,
            has_colocated_players: self.settings.has_colocated_players,
            bootstrap_address: self
                .settings
                .bootstrap_server
                .map(|server| BootstrapAddress::Literal(get_node_address(server, 0, SocketKind::Client).into())),
            ..ClusterConfig::default()
        };
        let key_ring = self.settings.key_rings[self.start_count.min(self.settings.key_rings.len()) - 1].clone();
        NodeConfig {
            local,
            history: HistoryConfig {
                directory: HISTORY_DIRECTORY.into(),
                flush_threshold_bytes: self.settings.flush_threshold_bytes,
            },
            key_ring,
            random_seed: self.link.stream.random(),
            cluster,
        }
    }

    pub fn is_bootstrap_server(&self) -> bool {
        self.settings.bootstrap_server == Some(self.index)
    }

    #[cfg(test)]
    pub fn begin_thread_drain(&mut self, thread_index: usize, now_us: u64) {
        self.threads[thread_index].begin_drain(self.clock, now_us);
    }

    fn begin_drain(&mut self, now_us: u64) {
        for thread in &mut self.threads {
            set_trace_context(now_us, Some(thread.member.id.node_id));
            thread.begin_drain(self.clock, now_us);
        }
    }
}

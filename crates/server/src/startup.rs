//! Everything between a configuration and running threads: nodes and the archive.

use std::sync::Arc;

use anyhow::{Context, Result};
use framelog_cluster::ClusterConfig;
use framelog_file_queue::FileJob;
use framelog_fs::{UnreservedSpace, create_directories};
use framelog_net::DatagramSocket;
use framelog_node::{HistoryConfig, Node, NodeConfig, NodeFailure};
use framelog_protocol::{BootId, Member, MemberId, NodeId};
use rand::{TryRngCore, rngs::OsRng};
use tokio::sync::mpsc;

use crate::ServerConfig;
use crate::data_directory::DataDirectory;
use crate::event_loop::{Clock, LoopIo, run_event_loop};
use crate::full_disk::retry_while_disk_is_full;
use crate::marker_file::MarkerDirectory;
use crate::metrics::DiskMetrics;
use crate::registry_thread::RegistryHandle;
use crate::scheduling::pin_thread_if_no_core_is_spare;
use crate::sockets::offset_port;
use crate::supervisor::Spawner;
use crate::thread_handle::{Command, ThreadHandle};
use crate::wal_replay::{ReplayMessage, restore_node};
use crate::wal_writer::WalHandle;

/// What all threads of a server share. It holds the lock on the data directory.
pub(crate) struct ServerContext {
    pub config: ServerConfig,
    pub cluster_config: ClusterConfig,
    pub data_directory: DataDirectory,
    pub marker_directory: Option<MarkerDirectory>,
    pub clock: Clock,
    /// That of thread 0.
    pub boot_id: BootId,
    pub disk_metrics: DiskMetrics,
}

impl ServerContext {
    pub fn build_member(&self, thread_index: u16) -> Member {
        let (config, boot_id) = (&self.config, self.boot_id.derive_thread_boot(thread_index));
        let client_port = offset_port(config.client_advertised_address.get_primary(), thread_index).port();
        Member {
            id: MemberId { node_id: NodeId { server_id: config.server_id, thread_index }, boot_id },
            zone: config.zone,
            peer_address: offset_port(config.peer_advertised_address, thread_index),
            client_address: config.client_advertised_address.with_port(client_port),
        }
    }

    /// Creates the node of `thread_index` for this boot.
    pub fn create_node(&self, thread_index: u16) -> Result<Node> {
        let (config, mut random_seed) = (&self.config, [0; 32]);
        OsRng.try_fill_bytes(&mut random_seed)?;
        let local = self.build_member(thread_index);
        let key_ring = config.credentials.get_current().key_ring.clone();
        let node_config = NodeConfig {
            local,
            history: HistoryConfig::new(self.data_directory.get_history_path(thread_index)),
            key_ring,
            random_seed,
            cluster: self.cluster_config.clone(),
        };
        Ok(Node::new(node_config, self.clock.get_time_us()))
    }

    /// Restores the node of `thread_index`, starts its file thread, and runs its event loop.
    pub fn run_thread(
        self: Arc<Self>,
        thread_index: u16,
        [client_socket, peer_socket]: [Box<dyn DatagramSocket>; 2],
        (handle, commands): (ThreadHandle, mpsc::Receiver<Command>),
        (wal, registry): (WalHandle, RegistryHandle),
        replay_messages: std::sync::mpsc::Receiver<ReplayMessage>,
        spawner: Spawner,
    ) -> Result<()> {
        let _span = tracing::info_span!("node", server_id = self.config.server_id.0, thread_index).entered();
        pin_thread_if_no_core_is_spare(thread_index, self.config.thread_count);
        let mut node = self.create_node(thread_index)?;
        if !restore_node(&mut node, replay_messages)? {
            return Ok(());
        }
        let replay_path = self.data_directory.get_replay_path(thread_index);
        retry_while_disk_is_full(|| {
            node.get_cluster()
                .open_files(self.clock.get_time_us(), &*self.data_directory.get_file_system(), &replay_path)
                .with_context(|| format!("cannot open {}", replay_path.display()))
        })?;
        let notifier = handle.notifier.clone();
        let ((file_jobs, job_receiver), job_notifier) = (std::sync::mpsc::channel::<FileJob>(), notifier.clone());
        let file_system = UnreservedSpace(self.data_directory.get_file_system());
        spawner.spawn_thread(format!("files-{thread_index}"), move || {
            let mut has_directory = false;
            for job in job_receiver {
                // A start on a full disk may have left it missing.
                has_directory = has_directory || create_directories(&file_system, &replay_path).is_ok();
                job.run(&file_system);
                job_notifier.notify();
            }
            Ok(())
        })?;
        let clock = self.clock.clone();
        let io = LoopIo { clock, client_socket, peer_socket, wal, registry, file_jobs, commands, notifier };
        handle.set_restoring(false);
        let result = run_event_loop(node, io, |node| {
            if let Err(error) = self.data_directory.write_drain_marker(thread_index, node.get_boot_id()) {
                tracing::warn!(%error, "cannot record the drain, so a start with fewer --threads may be refused");
            }
        });
        if let (Err(error), Some(directory)) = (&result, &self.marker_directory)
            && error.downcast_ref() == Some(&NodeFailure::MemoryRollback)
        {
            directory.remove_current_marker().with_context(|| error.to_string())?;
        }
        result
    }
}

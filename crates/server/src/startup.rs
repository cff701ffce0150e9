//! Everything between a configuration and running threads: sockets, nodes and the archive.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use framelog_cluster::ClusterConfig;
use framelog_file_queue::FileJob;
use framelog_fs::{UnreservedSpace, create_directories};
use framelog_net::{BatchedUdpSocket, DatagramSocket, attach_xdp_sockets, has_several_source_addresses};
use framelog_node::{HistoryConfig, Node, NodeConfig, NodeFailure};
use framelog_protocol::{BootId, KeyRing, Member, MemberId, NodeId};
use rand::{TryRngCore, rngs::OsRng};
use tokio::sync::mpsc;

use crate::data_directory::DataDirectory;
use crate::event_loop::{Clock, LoopIo, run_event_loop};
use crate::full_disk::retry_while_disk_is_full;
use crate::marker_file::MarkerDirectory;
use crate::metrics::DiskMetrics;
use crate::scheduling::pin_thread_if_no_core_is_spare;
use crate::supervisor::Spawner;
use crate::thread_handle::{Command, ThreadHandle};
use crate::wal_replay::{ReplayMessage, restore_node};
use crate::wal_writer::WalHandle;
use crate::{IoBackend, Secret, ServerConfig, SocketRole};

const MIN_RECEIVE_BUFFER_BYTES: usize = 2 << 20;

/// What all threads of a server share. It holds the lock on the data directory.
pub(crate) struct ServerContext {
    pub config: ServerConfig,
    pub cluster_config: ClusterConfig,
    pub data_directory: DataDirectory,
    pub marker_directory: Option<MarkerDirectory>,
    pub clock: Clock,
    pub disk_metrics: DiskMetrics,
}

fn offset_port(address: SocketAddr, thread_index: u16) -> SocketAddr {
    let mut address = address;
    address.set_port(address.port().wrapping_add(thread_index));
    address
}

fn bind_udp_socket(flag: &str, address: SocketAddr) -> Result<BatchedUdpSocket> {
    let socket =
        BatchedUdpSocket::bind(address).with_context(|| format!("cannot bind UDP address {address} of --{flag}"))?;
    let buffer_bytes = socket.get_receive_buffer_bytes()?;
    if buffer_bytes < MIN_RECEIVE_BUFFER_BYTES && !address.ip().is_loopback() {
        tracing::warn!(%address, buffer_bytes, "the receive buffer overflows under load: set net.core.rmem_max to 8388608");
    }
    Ok(socket)
}

impl ServerContext {
    /// Returns the client and the peer socket of each thread.
    pub fn bind_sockets(&self) -> Result<Vec<[Box<dyn DatagramSocket>; 2]>> {
        let (config, io_factory) = (&self.config, &self.clock.io_factory);
        let bind_ports = |flag, address| {
            (0..config.thread_count)
                .map(|thread_index| bind_udp_socket(flag, offset_port(address, thread_index)))
                .collect::<Result<Vec<_>>>()
        };
        let mut kernel_sockets = bind_ports("listen", config.client_listen_address)?;
        // A sandbox may forbid listing the addresses. Choosing the source is always correct, and only costs time.
        let (listen_ip, advertised_ip) =
            (config.client_listen_address.ip(), config.client_advertised_address.get_primary().ip());
        if has_several_source_addresses(listen_ip, advertised_ip).unwrap_or(true) {
            kernel_sockets.iter_mut().try_for_each(BatchedUdpSocket::enable_reply_sources)?;
        }
        kernel_sockets.extend(bind_ports("peer-listen", config.peer_listen_address)?);
        let mut sockets: Vec<Box<dyn DatagramSocket>> = Vec::new();
        if config.io_backend == IoBackend::Xdp {
            // Peer sockets use AF_XDP only if they share the players' IP address.
            let is_on_client_ip =
                |socket: &BatchedUdpSocket| socket.get_local_address().ip() == config.client_listen_address.ip();
            let moved_sockets = kernel_sockets.extract_if(.., |socket| is_on_client_ip(socket)).collect();
            let xdp_sockets =
                attach_xdp_sockets(moved_sockets).context("cannot use --io xdp on the address of --listen")?;
            sockets.extend(xdp_sockets.into_iter().map(|socket| Box::new(socket) as _));
        }
        sockets.extend(kernel_sockets.into_iter().map(|socket| Box::new(socket) as _));
        let peer_sockets = sockets.split_off(config.thread_count.into());
        let wrap_sockets = |(thread_index, (client_socket, peer_socket))| {
            [
                io_factory.wrap_socket(thread_index, SocketRole::Client, client_socket),
                io_factory.wrap_socket(thread_index, SocketRole::Peer, peer_socket),
            ]
        };
        Ok((0..).zip(sockets.into_iter().zip(peer_sockets)).map(wrap_sockets).collect())
    }

    /// Creates a node with a new boot id.
    pub fn create_node(&self, thread_index: u16) -> Result<Node> {
        let config = &self.config;
        let mut random_seed = [0; 32];
        OsRng.try_fill_bytes(&mut random_seed)?;
        let node_id = NodeId { server_id: config.server_id, thread_index };
        let client_port = offset_port(config.client_advertised_address.get_primary(), thread_index).port();
        let local = Member {
            id: MemberId { node_id, boot_id: BootId(OsRng.try_next_u64()?.max(1)) },
            zone: config.zone,
            peer_address: offset_port(config.peer_advertised_address, thread_index),
            client_address: config.client_advertised_address.with_port(client_port),
        };
        let key_ring = KeyRing::new(config.cluster_secrets.iter().map(Secret::get_text))?;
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
        (wal, replay_messages): (WalHandle, std::sync::mpsc::Receiver<ReplayMessage>),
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
        let now_us = self.clock.get_time_us();
        if self.data_directory.has_drained(thread_index, &mut node, now_us) {
            node.mark_restored_rooms_drained();
        }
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
        let io = LoopIo { clock, client_socket, peer_socket, wal, file_jobs, commands, notifier };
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

//! The thread that drives one node: it moves datagrams, WAL batches and commands in and out, in turns.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use framelog_cluster::ApiResponse;
use framelog_file_queue::FileJob;
use framelog_net::{DatagramSocket, Notifier, set_timer_slack};
use framelog_node::{DrainError, Node, Pacing};
use framelog_protocol::{DatagramQueue, MAX_DATAGRAM_BYTES};
use tokio::sync::{mpsc, oneshot};

use crate::IoFactory;
use crate::metrics::{LoopMetrics, ThreadSnapshot};
use crate::thread_handle::Command;
use crate::wal_writer::WalHandle;

/// More than a full socket buffer of peer traffic, so that timers run only after every queued heartbeat is read.
const MAX_PEER_BATCHES_PER_TURN: usize = 256;
/// About 1 ms of work, so that players' traffic cannot delay heartbeats and replication by more.
const MAX_CLIENT_BATCHES_PER_TURN: usize = 16;
/// A turn sends at least the queue's length divided by this, so that the queue stays bounded under overload.
const CLIENT_QUEUE_DIVISOR: usize = 3;
/// The client socket's buffer holds about this many turns' worth of datagrams.
const MAX_STARTUP_READ_COUNT: usize = 16;
const MAX_COMMANDS_PER_TURN: usize = 32;
/// If a turn has taken this long before its timers run, the peer socket is read again first.
const STALL_THRESHOLD_US: u64 = 5000;
const MAX_WAIT_US: u64 = 100_000;
const TIMER_SLACK: Duration = Duration::from_micros(10);
const RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The monotonic time of a server's nodes.
#[derive(Clone)]
pub(crate) struct Clock {
    pub io_factory: Arc<dyn IoFactory>,
    pub start: Instant,
}

impl Clock {
    pub fn get_time_us(&self) -> u64 {
        self.io_factory.get_time_us(self.start)
    }
}

/// What an event loop is connected to.
pub(crate) struct LoopIo {
    pub clock: Clock,
    pub client_socket: Box<dyn DatagramSocket>,
    pub peer_socket: Box<dyn DatagramSocket>,
    pub wal: WalHandle,
    pub file_jobs: std::sync::mpsc::Sender<FileJob>,
    pub commands: mpsc::Receiver<Command>,
    pub notifier: Arc<Notifier>,
}

pub(crate) struct EventLoop {
    node: Node,
    io: LoopIo,
    /// One batch from or to the client socket. It is empty between uses.
    datagram_batch: DatagramQueue,
    pacing: Pacing,
    metrics: LoopMetrics,
    pending_requests: HashMap<u64, oneshot::Sender<ApiResponse>>,
    next_request_id: u64,
    /// The timeout of the drain in microseconds, and the channel for its failure.
    drain: Option<(u64, oneshot::Sender<Option<DrainError>>)>,
    is_stopped: bool,
    /// Under load, players' datagrams accumulate until this time, which spreads the fixed costs.
    next_client_read_us: u64,
}

impl EventLoop {
    pub fn new(node: Node, io: LoopIo) -> Self {
        Self {
            node,
            io,
            datagram_batch: DatagramQueue::default(),
            pacing: Pacing::default(),
            metrics: LoopMetrics::default(),
            pending_requests: HashMap::new(),
            next_request_id: 0,
            drain: None,
            is_stopped: false,
            next_client_read_us: 0,
        }
    }

    /// Returns when the node is drained or stopped. It calls `record_drain` before it reports a complete drain.
    pub fn run(mut self, record_drain: impl FnOnce(&Node)) -> Result<()> {
        set_timer_slack(TIMER_SLACK);
        self.answer_waiting_clients()?;
        loop {
            let start_us = self.io.clock.get_time_us();
            let received_count = self.metrics.count_received_datagrams();
            let has_backlog = self.run_turn(start_us)?;
            if let Some(failure) = self.node.get_failure() {
                bail!(failure);
            }
            let end_us = self.io.clock.get_time_us();
            let drain_failure =
                self.drain.as_ref().and_then(|(timeout_us, _)| self.node.find_drain_failure(*timeout_us));
            let is_drained = self.node.is_drained();
            if self.is_stopped || is_drained || drain_failure.is_some() {
                self.node.leave(end_us);
                self.emit_output(end_us);
                self.send_client_datagrams(usize::MAX);
                if let Some((_, sender)) = self.drain.take() {
                    let failure = drain_failure.or(self.node.get_drain_interruption());
                    if is_drained && failure.is_none() {
                        record_drain(&self.node);
                        while self.node.get_cluster().is_awaiting_handover_receipt(self.io.clock.get_time_us()) {
                            std::thread::sleep(RECEIPT_POLL_INTERVAL);
                            self.run_turn(self.io.clock.get_time_us())?;
                        }
                    }
                    _ = sender.send(failure);
                }
                return Ok(());
            }
            self.record_turn(start_us, end_us, self.metrics.count_received_datagrams() - received_count);
            if !has_backlog {
                self.wait_for_work(end_us)?;
            }
        }
    }

    /// Tells the clients that sent during the WAL replay that their connections are gone. Their new handshakes then
    /// travel while the first turns rebuild the rooms. See journal/resuming-after-a-power-loss.md.
    fn answer_waiting_clients(&mut self) -> Result<()> {
        for _ in 0..MAX_STARTUP_READ_COUNT {
            let has_backlog = self.receive_client_datagrams(self.io.clock.get_time_us())?;
            self.send_client_datagrams(usize::MAX);
            if !has_backlog {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether input was left for the next turn.
    fn run_turn(&mut self, mut now_us: u64) -> Result<bool> {
        let mut has_backlog = self.receive_peer_datagrams(now_us)?;
        if now_us >= self.next_client_read_us || self.pacing.turn_interval_us == 0 {
            let has_client_backlog = self.receive_client_datagrams(now_us)?;
            self.node.set_client_backlog(now_us, has_client_backlog);
            self.next_client_read_us = if has_client_backlog { 0 } else { now_us + self.pacing.turn_interval_us };
            has_backlog |= has_client_backlog;
        }
        has_backlog |= self.handle_commands(now_us);
        // Heartbeats that arrived while this thread was stopped must be seen before it suspects their senders.
        let received_us = std::mem::replace(&mut now_us, self.io.clock.get_time_us());
        if now_us - received_us > STALL_THRESHOLD_US {
            has_backlog |= self.receive_peer_datagrams(now_us)?;
        }
        self.io.wal.exchange_progress(now_us, &mut self.node);
        self.node.advance(now_us);
        self.emit_output(now_us);
        has_backlog |= self.send_client_datagrams(self.pacing.get_client_send_count());
        Ok(has_backlog)
    }

    fn receive_peer_datagrams(&mut self, now_us: u64) -> Result<bool> {
        let Self { node, io, metrics, .. } = self;
        for _ in 0..MAX_PEER_BATCHES_PER_TURN {
            let has_more = receive_batch(&mut *io.peer_socket, &mut |source, datagram| {
                metrics.peer.record_received(datagram.len());
                node.handle_peer_datagram(now_us, source, datagram);
            })?;
            if !has_more {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn receive_client_datagrams(&mut self, now_us: u64) -> Result<bool> {
        let Self { node, io, metrics, datagram_batch, .. } = self;
        for _ in 0..MAX_CLIENT_BATCHES_PER_TURN {
            let has_more = receive_batch(&mut *io.client_socket, &mut |source, datagram| {
                metrics.client.record_received(datagram.len());
                if datagram.len() <= MAX_DATAGRAM_BYTES {
                    datagram_batch.push(source, datagram);
                }
            })?;
            node.handle_client_datagrams(now_us, datagram_batch);
            if !has_more {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether commands may be left.
    fn handle_commands(&mut self, now_us: u64) -> bool {
        for _ in 0..MAX_COMMANDS_PER_TURN {
            let Ok(command) = self.io.commands.try_recv() else { return false };
            match command {
                Command::CallApi(request, response) => {
                    self.next_request_id += 1;
                    self.pending_requests.insert(self.next_request_id, response);
                    self.node.handle_api_request(now_us, self.next_request_id, request);
                }
                Command::TakeSnapshot(response) => _ = response.send(self.take_snapshot()),
                Command::SetSeedAddresses(seeds) => {
                    self.node.get_cluster().set_seed_addresses(seeds.addresses, &seeds.unresolved_names)
                }
                Command::SetDiskSpace(space) => self.node.set_disk_space(space),
                Command::ReleaseUnknownHistoryFiles => self.node.release_unknown_history_files(),
                Command::Drain { timeout, failure } => {
                    self.drain = Some((timeout.as_micros() as u64, failure));
                    self.node.begin_drain(now_us);
                }
                Command::Stop => self.is_stopped = true,
            }
        }
        true
    }

    /// Sends up to `max_count` datagrams, or more if the queue is long, and returns whether any are left.
    fn send_client_datagrams(&mut self, max_count: usize) -> bool {
        let queue = self.node.get_client_datagrams();
        queue.move_front(max_count.max(queue.len() / CLIENT_QUEUE_DIVISOR), &mut self.datagram_batch);
        let (datagram_count, start_us) = (self.datagram_batch.len(), self.io.clock.get_time_us());
        self.metrics.client.send_and_record(&mut *self.io.client_socket, &mut self.datagram_batch);
        self.pacing.record_send(datagram_count, self.io.clock.get_time_us() - start_us);
        !queue.is_empty()
    }

    /// Passes on everything but the clients' datagrams. The next confirmation waits for the WAL and the peers.
    fn emit_output(&mut self, now_us: u64) {
        let node = &mut self.node;
        self.metrics.peer.send_and_record(&mut *self.io.peer_socket, node.get_peer_datagrams());
        self.io.wal.submit_batch(now_us, self.pacing.get_sync_interval_us(), |buffer| node.poll_wal_batch(buffer));
        if let Some(job) = node.poll_file_job() {
            // This fails only if the file thread has panicked, which ends the server.
            _ = self.io.file_jobs.send(job);
        }
        while let Some((request_id, response)) = node.poll_api_response() {
            if let Some(sender) = self.pending_requests.remove(&request_id) {
                // The caller may have disconnected.
                _ = sender.send(response);
            }
        }
    }

    fn record_turn(&mut self, start_us: u64, end_us: u64, datagram_count: u64) {
        let was_overloaded = self.pacing.is_overloaded;
        self.pacing.record_turn(start_us, end_us, datagram_count);
        self.metrics.record_turn(end_us - start_us);
        self.node.get_cluster().get_node_report().cpu_load = self.pacing.cpu_load;
        if self.pacing.is_overloaded != was_overloaded {
            self.node.get_cluster().set_overloaded(self.pacing.is_overloaded);
            tracing::warn!(is_overloaded = self.pacing.is_overloaded, "the event loop's overload state changed");
        }
    }

    fn wait_for_work(&mut self, now_us: u64) -> Result<()> {
        if self.pacing.turn_interval_us > 0 {
            // Nothing is polled, so no sender pays for waking this thread.
            std::thread::sleep(Duration::from_micros(self.next_client_read_us.saturating_sub(now_us)));
            return Ok(());
        }
        let mut timeout =
            Duration::from_micros(self.node.get_next_deadline_us().saturating_sub(now_us).min(MAX_WAIT_US));
        let sockets = [&*self.io.peer_socket, &*self.io.client_socket];
        for deadline in sockets.iter().filter_map(|socket| socket.get_next_deadline()) {
            timeout = timeout.min(deadline.saturating_duration_since(Instant::now()));
        }
        self.io.wal.request_notification(true);
        if !self.io.wal.has_unreported_sync() && !timeout.is_zero() {
            self.io.notifier.wait_for_input(&sockets, timeout).context("cannot wait for the sockets")?;
        }
        self.io.wal.request_notification(false);
        Ok(())
    }

    fn take_snapshot(&mut self) -> ThreadSnapshot {
        ThreadSnapshot {
            readiness: self.node.check_readiness(),
            is_overloaded: self.pacing.is_overloaded,
            node: self.node.get_metrics(),
            event_loop: self.metrics.clone(),
            wal: self.io.wal.get_metrics().clone(),
        }
    }
}

/// Returns whether datagrams may be left.
fn receive_batch(
    socket: &mut dyn DatagramSocket,
    handle_datagram: &mut dyn FnMut(std::net::SocketAddr, &mut [u8]),
) -> Result<bool> {
    socket.receive(handle_datagram).with_context(|| format!("cannot receive on {}", socket.get_local_address()))
}

//! The thread of one node: a [`Driver`] over real sockets, the WAL writer, the file thread and the API's commands.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use framelog_cluster::{ApiResponse, RegistryEvent};
use framelog_file_queue::FileJob;
use framelog_net::{DatagramSocket, Notifier, set_timer_slack};
use framelog_node::{DrainError, Driver, Exit, Io, NextTurn, Node};
use framelog_protocol::DatagramQueue;
use tokio::sync::{mpsc, oneshot};

use crate::IoFactory;
use crate::metrics::{LoopMetrics, ThreadSnapshot};
use crate::registry_thread::RegistryHandle;
use crate::thread_handle::Command;
use crate::wal_writer::WalHandle;

const MAX_WAIT: Duration = Duration::from_millis(100);
const TIMER_SLACK: Duration = Duration::from_micros(10);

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
    pub registry: RegistryHandle,
    pub file_jobs: std::sync::mpsc::Sender<FileJob>,
    pub commands: mpsc::Receiver<Command>,
    pub notifier: Arc<Notifier>,
}

/// Runs `node` until it is drained or stopped. It calls `record_drain` before it reports a complete drain.
pub(crate) fn run_event_loop(mut node: Node, io: LoopIo, record_drain: impl FnMut(&Node)) -> Result<()> {
    set_timer_slack(TIMER_SLACK);
    let mut driver = Driver::default();
    let mut event_loop = EventLoop {
        io,
        metrics: LoopMetrics::default(),
        pending_requests: HashMap::new(),
        next_request_id: 0,
        drain_failure: None,
        drain_requests: None,
        record_drain,
    };
    loop {
        match driver.run_turn(&mut node, &mut event_loop)? {
            NextTurn::Now => {}
            NextTurn::At(time_us) => std::thread::sleep(event_loop.get_duration_until(time_us)),
            NextTurn::OnSync { deadline_us } => {
                event_loop.io.wal.wait_for_sync(event_loop.get_duration_until(deadline_us))
            }
            NextTurn::OnEvent { deadline_us } => event_loop.wait_for_event(deadline_us)?,
            NextTurn::Never(Exit::Failed(failure)) => bail!(failure),
            NextTurn::Never(Exit::Left(result)) => {
                _ = event_loop.drain_failure.map(|sender| sender.send(result.err()));
                return Ok(());
            }
        }
    }
}

struct EventLoop<RecordDrain> {
    io: LoopIo,
    metrics: LoopMetrics,
    pending_requests: HashMap<u64, oneshot::Sender<ApiResponse>>,
    next_request_id: u64,
    /// Present during a drain.
    drain_failure: Option<oneshot::Sender<Option<DrainError>>>,
    drain_requests: Option<mpsc::UnboundedSender<bool>>,
    record_drain: RecordDrain,
}

impl<RecordDrain> EventLoop<RecordDrain> {
    fn get_duration_until(&self, time_us: u64) -> Duration {
        Duration::from_micros(time_us.saturating_sub(self.io.clock.get_time_us()))
    }

    fn wait_for_event(&mut self, deadline_us: u64) -> Result<()> {
        let mut timeout = self.get_duration_until(deadline_us).min(MAX_WAIT);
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

    fn take_snapshot(&self, node: &mut Node, driver: &Driver) -> ThreadSnapshot {
        ThreadSnapshot {
            readiness: node.check_readiness(),
            is_overloaded: driver.is_overloaded(),
            drain_blocker: driver.find_drain_failure(node),
            node: node.get_metrics(),
            registry: node.get_cluster().get_registry_status().cloned(),
            event_loop: self.metrics.clone(),
            wal: self.io.wal.get_metrics().clone(),
        }
    }
}

impl<RecordDrain: FnMut(&Node)> Io for EventLoop<RecordDrain> {
    fn get_time_us(&mut self) -> u64 {
        self.io.clock.get_time_us()
    }

    fn receive_peer_datagrams(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<bool> {
        // The peer socket polls no queue if another thread of this server was the first to send to it.
        self.io.client_socket.poll_receive_queue();
        receive_batch(&mut *self.io.peer_socket, &mut |source, datagram| {
            self.metrics.peer.record_received(datagram.len());
            handle_datagram(source, datagram);
        })
    }

    fn receive_client_datagrams(&mut self, mut handle_datagram: impl FnMut(SocketAddr, &[u8])) -> io::Result<bool> {
        receive_batch(&mut *self.io.client_socket, &mut |source, datagram| {
            self.metrics.client.record_received(datagram.len());
            handle_datagram(source, datagram);
        })
    }

    fn limit_client_queue(&mut self, datagram_count: Option<usize>) {
        self.io.client_socket.limit_receive_queue(datagram_count);
    }

    fn handle_command(&mut self, now_us: u64, node: &mut Node, driver: &mut Driver) -> bool {
        let Ok(command) = self.io.commands.try_recv() else { return false };
        match command {
            Command::CallApi(request, response) => {
                self.next_request_id += 1;
                self.pending_requests.insert(self.next_request_id, response);
                node.handle_api_request(now_us, self.next_request_id, request);
            }
            Command::TakeSnapshot(response) => _ = response.send(self.take_snapshot(node, driver)),
            Command::SetSeeds(seeds) => node.get_cluster().set_seeds(seeds),
            Command::ForwardDrainRequests(sender) => self.drain_requests = Some(sender),
            Command::CallNode(call) => call(node),
            Command::SetDiskSpace(space) => node.set_disk_space(space),
            Command::ReleaseUnknownHistoryFiles => node.release_unknown_history_files(),
            Command::Drain { timeout, failure } => {
                self.drain_failure = Some(failure);
                driver.begin_drain(now_us, node, timeout.as_micros() as u64);
            }
            Command::Stop => driver.stop(),
        }
        true
    }

    fn exchange_wal_progress(&mut self, now_us: u64, node: &mut Node) {
        self.io.wal.exchange_progress(now_us, node);
    }

    fn poll_registry_event(&mut self) -> Option<RegistryEvent> {
        self.io.registry.poll_event()
    }

    fn send_registry_commands(&mut self, node: &mut Node) {
        self.io.registry.send_commands(node);
    }

    fn send_peer_datagrams(&mut self, datagrams: &mut DatagramQueue) {
        self.metrics.peer.send_and_record(&mut *self.io.peer_socket, datagrams);
    }

    fn send_client_datagrams(&mut self, datagrams: &mut DatagramQueue) {
        self.metrics.client.send_and_record(&mut *self.io.client_socket, datagrams);
    }

    fn submit_wal_batch(&mut self, now_us: u64, sync_interval_us: u64, node: &mut Node) {
        self.io.wal.submit_batch(now_us, sync_interval_us, |buffer| node.poll_wal_batch(buffer));
    }

    fn start_file_job(&mut self, node: &mut Node) {
        if let Some(job) = node.poll_file_job() {
            // This fails only if the file thread has panicked, which ends the server.
            _ = self.io.file_jobs.send(job);
        }
    }

    fn send_api_responses(&mut self, node: &mut Node) {
        while let Some((request_id, response)) = node.poll_api_response() {
            if let Some(sender) = self.pending_requests.remove(&request_id) {
                // The caller may have disconnected.
                _ = sender.send(response);
            }
        }
        if let Some(sender) = &self.drain_requests
            && let Some(is_draining) = node.get_cluster().take_drain_request()
        {
            // This fails only if the server is stopping.
            _ = sender.send(is_draining);
        }
    }

    fn record_drain(&mut self, node: &Node) {
        (self.record_drain)(node);
    }

    fn record_turn(&mut self, duration_us: u64) {
        self.metrics.record_turn(duration_us);
    }
}

/// Returns whether datagrams may be left.
fn receive_batch(
    socket: &mut dyn DatagramSocket,
    handle_datagram: &mut dyn FnMut(SocketAddr, &mut [u8]),
) -> io::Result<bool> {
    let result = socket.receive(handle_datagram);
    result.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot receive on {}: {error}", socket.get_local_address()))
    })
}

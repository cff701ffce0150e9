//! The loop around a [`Node`]: the order of a turn, the pace of turns, and the sequences of a start and an exit.
//!
//! The server, the simulator, the benchmark of the frame path and the tests all run this one, each over its own [`Io`].

mod io;
#[cfg(test)]
mod tests;

use framelog_protocol::{DatagramQueue, MAX_DATAGRAM_BYTES};

pub use self::io::{Io, Step};
use crate::pacing::Pacing;
use crate::{DrainError, Node, NodeFailure};

/// More than a full socket buffer of peer traffic, so that timers run only after every queued heartbeat is read.
const MAX_PEER_BATCHES_PER_TURN: usize = 256;
/// A read of the peer socket also ends after this time, because the node's own heartbeats wait for the end of the turn.
const MAX_PEER_READ_US: u64 = 3000;
/// About 1 ms of work, so that players' traffic cannot delay heartbeats and replication by more.
const MAX_CLIENT_BATCHES_PER_TURN: usize = 16;
/// On a slow or throttled CPU those batches take longer than the peers' suspicion timeout, so they also end this long
/// after the turn's start. See journal/netcode/bounded-group-waits.md.
const MAX_READ_US: u64 = framelog_peer::HEARTBEAT_INTERVAL_US;
/// A degraded node may never empty its socket, and must still find the time to send.
const MAX_DEGRADED_CLIENT_BATCHES_PER_TURN: usize = 6;
/// A turn sends at least the queue's length divided by this, so that the queue stays bounded under overload.
const CLIENT_QUEUE_DIVISOR: usize = 3;
/// A turn may also send what it has read divided by this. With a fixed count, a saturated node would answer each player so
/// rarely that all of them hedge, and keep it saturated. See journal/failover/double-pauses.md.
const READ_TO_SEND_DIVISOR: u64 = 2;
/// The client socket's buffer holds about this many turns' worth of datagrams.
const MAX_STARTUP_READ_COUNT: usize = 16;
const MAX_COMMANDS_PER_TURN: usize = 32;
const MAX_REGISTRY_EVENTS_PER_TURN: usize = 128;
/// If a turn has taken this long before its timers run, the peer socket is read again first.
const STALL_THRESHOLD_US: u64 = 5000;

/// When the next turn is due. Times are those of [`Io::get_time_us`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NextTurn {
    /// Input or output is left.
    Now,
    /// At this time and no sooner, so that input accumulates and no sender pays for a wake-up.
    At(u64),
    /// Like [`Self::At`], but also with the next completed sync, for which acknowledgements and commits wait.
    OnSync { deadline_us: u64 },
    /// With the next datagram, command, completed sync or completed file job, or else at `deadline_us`.
    OnEvent { deadline_us: u64 },
    /// The node has ended.
    Never(Exit),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The node has announced its exit after a drain or a stop. The error is that of an incomplete drain.
    Left(Result<(), DrainError>),
    Failed(NodeFailure),
}

/// The turn in progress.
#[derive(Debug, Default)]
struct Turn {
    start_us: u64,
    received_count: u64,
    /// The turn has read the players' datagrams of a whole turn interval.
    has_read_client_batch: bool,
    /// Input or output is left for the next turn.
    has_backlog: bool,
}

/// Every call takes the same node.
#[derive(Debug, Default)]
pub struct Driver {
    has_started: bool,
    turn: Turn,
    pacing: Pacing,
    /// Under load, players' datagrams accumulate until this time, which spreads the fixed costs.
    next_client_read_us: u64,
    client_queue_limit: Option<usize>,
    /// The latest time for the start of the next turn.
    turn_deadline_us: Option<u64>,
    /// One batch from or to the client socket. It is empty between uses.
    datagram_batch: DatagramQueue,
    /// `None` until a drain begins.
    drain_timeout_us: Option<u64>,
    is_stopped: bool,
}

impl Driver {
    /// The node exits once it is drained, or all servers drain. After `timeout_us` without progress, it reports why.
    pub fn begin_drain(&mut self, now_us: u64, node: &mut Node, timeout_us: u64) {
        self.drain_timeout_us = Some(timeout_us);
        node.begin_drain(now_us);
    }

    /// The node exits at the end of the turn, even in a drain.
    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    pub fn is_overloaded(&self) -> bool {
        self.pacing.is_overloaded
    }

    /// Returns the error of a drain that cannot succeed, or has reached its timeout.
    pub fn find_drain_failure(&self, node: &Node) -> Option<DrainError> {
        node.find_drain_failure(self.drain_timeout_us?)
    }

    /// The error is that of a socket.
    pub fn run_turn(&mut self, node: &mut Node, io: &mut impl Io) -> std::io::Result<NextTurn> {
        self.begin_turn(node, io)?;
        self.finish_turn(node, io)
    }

    /// The first half of [`Self::run_turn`], which reads the input. A simulator lets time pass before the second.
    pub fn begin_turn(&mut self, node: &mut Node, io: &mut impl Io) -> std::io::Result<()> {
        if !std::mem::replace(&mut self.has_started, true) {
            self.answer_waiting_clients(node, io)?;
        }
        let now_us = io.get_time_us();
        self.turn = Turn { start_us: now_us, ..Turn::default() };
        self.turn.has_backlog |= (0..MAX_REGISTRY_EVENTS_PER_TURN)
            .all(|_| io.poll_registry_event().map(|event| node.handle_registry_event(now_us, event)).is_some());
        self.turn.has_backlog |= self.receive_peer_datagrams(now_us, node, io)?;
        if now_us >= self.next_client_read_us || self.pacing.turn_interval_us == 0 {
            let (peer_datagram_count, start_us) = (self.turn.received_count, io.get_time_us());
            let has_client_backlog = self.receive_client_datagrams(now_us, node, io)?;
            let datagram_count = (self.turn.received_count - peer_datagram_count) as usize;
            self.pacing.record_receive(datagram_count, io.get_time_us() - start_us);
            node.set_client_backlog(now_us, has_client_backlog);
            self.next_client_read_us = if has_client_backlog { 0 } else { now_us + self.pacing.turn_interval_us };
            self.turn.has_backlog |= has_client_backlog;
            self.turn.has_read_client_batch = self.pacing.turn_interval_us > 0;
        }
        self.turn.has_backlog |= (0..MAX_COMMANDS_PER_TURN).all(|_| io.handle_command(now_us, node, self));
        Ok(())
    }

    /// The second half of [`Self::run_turn`], which runs the timers and the rooms, and passes on the output.
    pub fn finish_turn(&mut self, node: &mut Node, io: &mut impl Io) -> std::io::Result<NextTurn> {
        let now_us = io.get_time_us();
        // Heartbeats that arrived while this thread was stopped must be seen before it suspects their senders.
        // Appends and acknowledgements that arrived during the clients' batch would otherwise wait for the next turn.
        if now_us - self.turn.start_us > STALL_THRESHOLD_US || self.turn.has_read_client_batch {
            self.turn.has_backlog |= self.receive_peer_datagrams(now_us, node, io)?;
        }
        // The players of a degraded node expect longer silences, and it needs its time for reading.
        let send_quota =
            if self.pacing.is_degraded { 0 } else { (self.turn.received_count / READ_TO_SEND_DIVISOR) as usize };
        node.set_delivery_quota(send_quota);
        io.run_step(Step::Advance, |io| {
            io.exchange_wal_progress(now_us, node);
            node.advance_with(now_us, |stage, run_stage| io.run_step(Step::Rooms(stage), |_| run_stage()));
            0
        });
        self.emit_output(now_us, node, io);
        self.turn.has_backlog |=
            self.send_client_datagrams(self.pacing.get_client_send_count().max(send_quota), node, io);
        let end_us = io.get_time_us();
        if let Some(next_turn) = self.advance_exit(end_us, node, io) {
            return Ok(next_turn);
        }
        self.record_turn(end_us, node, io);
        let next_turn = match self.pacing.turn_interval_us {
            _ if self.turn.has_backlog => NextTurn::Now,
            0 => NextTurn::OnEvent { deadline_us: node.get_next_deadline_us() },
            _ if self.pacing.is_saturated() => NextTurn::At(self.next_client_read_us),
            _ => NextTurn::OnSync { deadline_us: self.next_client_read_us },
        };
        self.turn_deadline_us = Some(match next_turn {
            NextTurn::At(deadline_us) | NextTurn::OnSync { deadline_us } | NextTurn::OnEvent { deadline_us } => {
                deadline_us.max(end_us)
            }
            NextTurn::Now | NextTurn::Never(_) => end_us,
        });
        Ok(next_turn)
    }

    /// Returns `None` while the node stays in the cluster.
    fn advance_exit(&mut self, now_us: u64, node: &mut Node, io: &mut impl Io) -> Option<NextTurn> {
        if let Some(failure) = node.get_failure() {
            return Some(NextTurn::Never(Exit::Failed(failure)));
        }
        let drain_failure = self.find_drain_failure(node).filter(DrainError::requires_exit);
        let is_drained = self.drain_timeout_us.is_some() && node.is_drained();
        if !(self.is_stopped || is_drained || drain_failure.is_some()) {
            return None;
        }
        node.leave(now_us);
        self.emit_output(now_us, node, io);
        self.send_client_datagrams(usize::MAX, node, io);
        let error = drain_failure.or(node.get_drain_interruption());
        if is_drained && error.is_none() {
            io.record_drain(node);
        }
        Some(NextTurn::Never(Exit::Left(error.map_or(Ok(()), Err))))
    }

    /// Tells the clients that sent during the WAL replay that their connections are gone. Their new handshakes then
    /// travel while the first turns rebuild the rooms. See journal/recovery/resuming-after-a-power-loss.md.
    fn answer_waiting_clients(&mut self, node: &mut Node, io: &mut impl Io) -> std::io::Result<()> {
        for _ in 0..MAX_STARTUP_READ_COUNT {
            let has_backlog = self.receive_client_datagrams(io.get_time_us(), node, io)?;
            self.send_client_datagrams(usize::MAX, node, io);
            if !has_backlog {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether datagrams may be left.
    fn receive_peer_datagrams(&mut self, now_us: u64, node: &mut Node, io: &mut impl Io) -> std::io::Result<bool> {
        let start_us = io.get_time_us();
        for _ in 0..MAX_PEER_BATCHES_PER_TURN {
            let has_more = io.receive_peer_datagrams(|source, datagram| {
                self.turn.received_count += 1;
                node.handle_peer_datagram(now_us, source, datagram);
            })?;
            if !has_more {
                return Ok(false);
            }
            let end_us = io.get_time_us();
            if end_us - start_us > MAX_PEER_READ_US {
                node.record_peer_backlog(end_us, end_us - start_us);
                break;
            }
        }
        Ok(true)
    }

    /// Returns whether datagrams may be left.
    fn receive_client_datagrams(&mut self, now_us: u64, node: &mut Node, io: &mut impl Io) -> std::io::Result<bool> {
        let batch_count =
            if self.pacing.is_degraded { MAX_DEGRADED_CLIENT_BATCHES_PER_TURN } else { MAX_CLIENT_BATCHES_PER_TURN };
        for _ in 0..batch_count {
            let has_more = io.receive_client_datagrams(|source, datagram| {
                self.turn.received_count += 1;
                match datagram.len() {
                    1..=MAX_DATAGRAM_BYTES => self.datagram_batch.push(source, datagram),
                    _ => node.discard_client_datagram(),
                }
            })?;
            let datagram_count = self.datagram_batch.len();
            io.run_step(Step::ClientInput, |_| {
                node.handle_client_datagrams(now_us, &mut self.datagram_batch);
                datagram_count
            });
            if !has_more {
                return Ok(false);
            }
            if io.get_time_us() - now_us > MAX_READ_US {
                break;
            }
        }
        Ok(true)
    }

    /// Sends up to `max_count` datagrams, or more if the queue is long, and returns whether any are left.
    fn send_client_datagrams(&mut self, max_count: usize, node: &mut Node, io: &mut impl Io) -> bool {
        let queue = node.get_client_datagrams();
        queue.move_front(max_count.max(queue.len() / CLIENT_QUEUE_DIVISOR), &mut self.datagram_batch);
        let (datagram_count, start_us) = (self.datagram_batch.len(), io.get_time_us());
        io.send_client_datagrams(&mut self.datagram_batch);
        self.pacing.record_send(datagram_count, io.get_time_us() - start_us);
        !queue.is_empty()
    }

    /// Passes on everything but the clients' datagrams. The next confirmation waits for the WAL and the peers.
    fn emit_output(&mut self, now_us: u64, node: &mut Node, io: &mut impl Io) {
        io.send_peer_datagrams(node.get_peer_datagrams());
        io.submit_wal_batch(now_us, self.pacing.get_sync_interval_us(), node);
        io.start_file_job(node);
        io.send_registry_commands(node);
        io.send_api_responses(node);
    }

    fn record_turn(&mut self, end_us: u64, node: &mut Node, io: &mut impl Io) {
        let was_overloaded = self.pacing.is_overloaded;
        self.pacing.record_delay(end_us - self.turn_deadline_us.unwrap_or(u64::MAX).min(self.turn.start_us));
        if let Some(load) = self.pacing.record_turn(self.turn.start_us, end_us, self.turn.received_count) {
            node.record_window(load);
            let degradation = node.get_degradation();
            self.pacing.is_degraded = degradation.get_level() > 0.0;
            let limit = degradation.get_client_queue_limit();
            if std::mem::replace(&mut self.client_queue_limit, limit) != limit {
                io.limit_client_queue(limit);
            }
        }
        io.record_turn(end_us - self.turn.start_us);
        let report = node.get_cluster().get_node_report();
        (report.cpu_load, report.loop_utilization) = (self.pacing.cpu_load, self.pacing.utilization);
        (report.cpu_demand, report.is_starved) = (self.pacing.cpu_demand, self.pacing.is_starved);
        if self.pacing.is_overloaded != was_overloaded {
            node.get_cluster().set_overloaded(self.pacing.is_overloaded);
            tracing::warn!(is_overloaded = self.pacing.is_overloaded, "the event loop's overload state changed");
        }
    }
}

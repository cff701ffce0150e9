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
/// About 1 ms of work, so that players' traffic cannot delay heartbeats and replication by more.
const MAX_CLIENT_BATCHES_PER_TURN: usize = 16;
/// A turn sends at least the queue's length divided by this, so that the queue stays bounded under overload.
const CLIENT_QUEUE_DIVISOR: usize = 3;
/// The client socket's buffer holds about this many turns' worth of datagrams.
const MAX_STARTUP_READ_COUNT: usize = 16;
const MAX_COMMANDS_PER_TURN: usize = 32;
/// If a turn has taken this long before its timers run, the peer socket is read again first.
const STALL_THRESHOLD_US: u64 = 5000;
const RECEIPT_POLL_INTERVAL_US: u64 = 2000;

/// When the next turn is due. Times are those of [`Io::get_time_us`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NextTurn {
    /// Input or output is left.
    Now,
    /// At this time and no sooner, so that input accumulates and no sender pays for a wake-up.
    At(u64),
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Starting,
    Running,
    /// The node has left after a complete drain, and runs until another server has stored that.
    AwaitingReceipt,
}

/// The turn in progress.
#[derive(Debug, Default)]
struct Turn {
    start_us: u64,
    received_count: u64,
    /// Input or output is left for the next turn.
    has_backlog: bool,
}

/// Every call takes the same node.
#[derive(Debug, Default)]
pub struct Driver {
    phase: Phase,
    turn: Turn,
    pacing: Pacing,
    /// Under load, players' datagrams accumulate until this time, which spreads the fixed costs.
    next_client_read_us: u64,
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
        if self.phase == Phase::Starting {
            self.answer_waiting_clients(node, io)?;
            self.phase = Phase::Running;
        }
        let now_us = io.get_time_us();
        self.turn = Turn { start_us: now_us, ..Turn::default() };
        self.turn.has_backlog |= self.receive_peer_datagrams(now_us, node, io)?;
        if now_us >= self.next_client_read_us || self.pacing.turn_interval_us == 0 {
            let has_client_backlog = self.receive_client_datagrams(now_us, node, io)?;
            node.set_client_backlog(now_us, has_client_backlog);
            self.next_client_read_us = if has_client_backlog { 0 } else { now_us + self.pacing.turn_interval_us };
            self.turn.has_backlog |= has_client_backlog;
        }
        self.turn.has_backlog |= (0..MAX_COMMANDS_PER_TURN).all(|_| io.handle_command(now_us, node, self));
        Ok(())
    }

    /// The second half of [`Self::run_turn`], which runs the timers and the rooms, and passes on the output.
    pub fn finish_turn(&mut self, node: &mut Node, io: &mut impl Io) -> std::io::Result<NextTurn> {
        let now_us = io.get_time_us();
        // Heartbeats that arrived while this thread was stopped must be seen before it suspects their senders.
        if now_us - self.turn.start_us > STALL_THRESHOLD_US {
            self.turn.has_backlog |= self.receive_peer_datagrams(now_us, node, io)?;
        }
        io.run_step(Step::Advance, |io| {
            io.exchange_wal_progress(now_us, node);
            node.advance_with(now_us, |stage, run_stage| io.run_step(Step::Rooms(stage), |_| run_stage()));
            0
        });
        self.emit_output(now_us, node, io);
        self.turn.has_backlog |= self.send_client_datagrams(self.pacing.get_client_send_count(), node, io);
        let end_us = io.get_time_us();
        if let Some(next_turn) = self.advance_exit(end_us, node, io) {
            return Ok(next_turn);
        }
        self.record_turn(end_us, node, io);
        Ok(match self.pacing.turn_interval_us {
            _ if self.turn.has_backlog => NextTurn::Now,
            0 => NextTurn::OnEvent { deadline_us: node.get_next_deadline_us() },
            _ => NextTurn::At(self.next_client_read_us),
        })
    }

    /// Returns `None` while the node stays in the cluster.
    fn advance_exit(&mut self, now_us: u64, node: &mut Node, io: &mut impl Io) -> Option<NextTurn> {
        if self.phase == Phase::Running {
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
            if !is_drained || error.is_some() {
                return Some(NextTurn::Never(Exit::Left(error.map_or(Ok(()), Err))));
            }
            io.record_drain(node);
            self.phase = Phase::AwaitingReceipt;
        }
        Some(match node.get_cluster().is_awaiting_handover_receipt(now_us) {
            true => NextTurn::At(now_us + RECEIPT_POLL_INTERVAL_US),
            false => NextTurn::Never(Exit::Left(Ok(()))),
        })
    }

    /// Tells the clients that sent during the WAL replay that their connections are gone. Their new handshakes then
    /// travel while the first turns rebuild the rooms. See journal/resuming-after-a-power-loss.md.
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
        for _ in 0..MAX_PEER_BATCHES_PER_TURN {
            let has_more = io.receive_peer_datagrams(|source, datagram| {
                self.turn.received_count += 1;
                node.handle_peer_datagram(now_us, source, datagram);
            })?;
            if !has_more {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether datagrams may be left.
    fn receive_client_datagrams(&mut self, now_us: u64, node: &mut Node, io: &mut impl Io) -> std::io::Result<bool> {
        for _ in 0..MAX_CLIENT_BATCHES_PER_TURN {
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
        io.send_api_responses(node);
    }

    fn record_turn(&mut self, end_us: u64, node: &mut Node, io: &mut impl Io) {
        let was_overloaded = self.pacing.is_overloaded;
        self.pacing.record_turn(self.turn.start_us, end_us, self.turn.received_count);
        io.record_turn(end_us - self.turn.start_us);
        node.get_cluster().get_node_report().cpu_load = self.pacing.cpu_load;
        if self.pacing.is_overloaded != was_overloaded {
            node.get_cluster().set_overloaded(self.pacing.is_overloaded);
            tracing::warn!(is_overloaded = self.pacing.is_overloaded, "the event loop's overload state changed");
        }
    }
}

//! What a [`Driver`] is connected to: real sockets and threads, or a model of them.

use std::io;
use std::net::SocketAddr;

use framelog_cluster::RegistryEvent;
use framelog_protocol::DatagramQueue;
use framelog_room::Stage;

use crate::{Driver, Node};

/// A part of a turn that runs inside the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// One batch of the clients' datagrams.
    ClientInput,
    /// Completed syncs, timers and rooms. It contains the steps [`Step::Rooms`].
    Advance,
    /// One stage, in the rooms that are queued for it.
    Rooms(Stage),
}

pub trait Io {
    /// Returns the node's monotonic time, which includes the work of the turn so far.
    fn get_time_us(&mut self) -> u64;

    /// Passes one batch from the peer socket to `handle_datagram`. Returns whether datagrams may be left.
    fn receive_peer_datagrams(&mut self, handle_datagram: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<bool>;

    /// Passes one batch from the client socket to `handle_datagram`. Returns whether datagrams may be left.
    fn receive_client_datagrams(&mut self, handle_datagram: impl FnMut(SocketAddr, &[u8])) -> io::Result<bool>;

    /// Makes the client socket drop arrivals while about `datagram_count` datagrams wait. `None` lifts the limit.
    fn limit_client_queue(&mut self, _datagram_count: Option<usize>) {}

    /// Passes the oldest API request or other command to `node` or `driver`. Returns false if there is none.
    fn handle_command(&mut self, now_us: u64, node: &mut Node, driver: &mut Driver) -> bool;

    /// Tells `node` of the batches that have become durable, and the WAL of those that `node` has released.
    fn exchange_wal_progress(&mut self, now_us: u64, node: &mut Node);

    /// Returns the oldest event from the server's registry driver, whose arrival must cause a turn.
    fn poll_registry_event(&mut self) -> Option<RegistryEvent>;

    /// Passes on the commands of [`Node::take_registry_commands`], if the registry driver can take them.
    fn send_registry_commands(&mut self, node: &mut Node);

    /// Sends and clears `datagrams`.
    fn send_peer_datagrams(&mut self, datagrams: &mut DatagramQueue);

    /// Sends and clears `datagrams`.
    fn send_client_datagrams(&mut self, datagrams: &mut DatagramQueue);

    /// Calls [`Node::poll_wal_batch`] if the WAL can take a batch. Syncs should start at least `sync_interval_us` apart.
    fn submit_wal_batch(&mut self, now_us: u64, sync_interval_us: u64, node: &mut Node);

    /// Starts the job of [`Node::poll_file_job`], whose completion must cause a turn.
    fn start_file_job(&mut self, node: &mut Node);

    /// Passes on the responses of [`Node::poll_api_response`].
    fn send_api_responses(&mut self, node: &mut Node);

    /// Stores that the drain of `node` is complete, before the driver reports that.
    fn record_drain(&mut self, _node: &Node) {}

    fn record_turn(&mut self, _duration_us: u64) {}

    /// Must call `run`, which returns the number of datagrams or rooms that it has handled, or 0 for [`Step::Advance`]. A
    /// profiler measures the call, and a CPU model charges the count.
    #[inline(always)]
    fn run_step(&mut self, _step: Step, mut run: impl FnMut(&mut Self) -> usize) {
        run(self);
    }
}

//! The point at which a test harness puts itself between a server and its sockets, disks and clock.

use std::sync::Arc;
use std::time::Instant;

use framelog_fs::{FileSystem, RealFileSystem};
use framelog_net::DatagramSocket;

/// Which of a thread's two sockets is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SocketRole {
    Client,
    Peer,
}

/// Supplies the I/O of each server thread, given the real one.
pub trait IoFactory: Send + Sync {
    fn wrap_socket(
        &self,
        _thread_index: u16,
        _role: SocketRole,
        socket: Box<dyn DatagramSocket>,
    ) -> Box<dyn DatagramSocket> {
        socket
    }

    /// Returns the file system below every file of the data directory. A server calls this once.
    fn get_file_system(&self) -> Arc<dyn FileSystem> {
        Arc::new(RealFileSystem)
    }

    /// Returns the monotonic time that the nodes see. `start` is the instant at which the server started.
    fn get_time_us(&self, start: Instant) -> u64 {
        start.elapsed().as_micros() as u64
    }
}

/// The real sockets, disks and clock, unwrapped. `framelog serve` uses nothing else.
#[derive(Clone, Copy, Debug, Default)]
pub struct DirectIo;

impl IoFactory for DirectIo {}

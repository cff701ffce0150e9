//! The AF_XDP back end, which bypasses the kernel's IP and UDP layers.
//!
//! An XDP program on the interface redirects UDP packets for the server's own address and ports, and passes all else
//! to the kernel. A packet can be redirected only to a socket on the queue that received it, so each port has one
//! AF_XDP socket per queue. The sockets of a queue share its packet memory, under a lock taken once per batch.
//!
//! Each port also keeps its kernel UDP socket, for what the fast path leaves out: other interfaces, fragments, IP
//! options, VLAN tags, and destinations whose next hop is not known yet.

mod driver_limits;
mod interface;
mod next_hop;
mod packet;
mod program;
mod queue;
mod ring;
mod socket;

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use self::interface::Interface;
use self::next_hop::NextHopCache;
use self::program::RedirectProgram;
use self::queue::open_queue;
pub use self::socket::XdpSocket;
use crate::{BatchedUdpSocket, DatagramSocket};

/// How many received packets one port can hold, over all queues.
const RECEIVE_CAPACITY: u32 = 8192;
const MIN_RING_SIZE: u32 = 512;
/// The descriptors that must remain for the process's files and connections.
const MIN_FREE_DESCRIPTOR_COUNT: u64 = 512;

#[derive(Debug, thiserror::Error)]
pub enum XdpError {
    #[error("AF_XDP needs the IP address of an Ethernet interface of this host, but {0} is not one")]
    NoInterface(IpAddr),
    #[error("cannot {operation}: the process lacks {privilege}")]
    MissingPrivilege { operation: &'static str, privilege: &'static str },
    #[error("cannot {operation}: another XDP program or AF_XDP socket uses the interface")]
    InterfaceBusy { operation: &'static str },
    #[error("the {driver} driver of {interface} refused the XDP program: {error}; {remedy}")]
    DriverRefused { interface: String, driver: String, error: io::Error, remedy: String },
    #[error(
        "AF_XDP needs {descriptor_count} descriptors, one for each port and queue, but RLIMIT_NOFILE is {limit}: set \
         `LimitNOFILE` or `ulimit -n` to at least {}, or use fewer queues (`ethtool -L`)",
        descriptor_count + MIN_FREE_DESCRIPTOR_COUNT
    )]
    FileLimit { descriptor_count: u64, limit: u64 },
    #[error("cannot {operation}: {error}")]
    System { operation: &'static str, error: io::Error },
}

impl XdpError {
    /// Returns a converter for the errors of `operation`, which needs `privilege`.
    fn describe(operation: &'static str, privilege: &'static str) -> impl Fn(io::Error) -> Self {
        move |error| match error.raw_os_error() {
            Some(libc::EPERM | libc::ENOBUFS) => Self::MissingPrivilege { operation, privilege },
            Some(libc::EBUSY | libc::EEXIST) => Self::InterfaceBusy { operation },
            _ => Self::System { operation, error },
        }
    }
}

fn check_result<T: PartialOrd + Default>(result: T) -> io::Result<T> {
    if result < T::default() { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// Raises the soft limit on open files by `descriptor_count`, so that the rest of the process keeps its share.
fn reserve_descriptors(descriptor_count: u64) -> Result<(), XdpError> {
    let Rlimit { current: Some(current), maximum } = getrlimit(Resource::Nofile) else { return Ok(()) };
    let limit = (current + descriptor_count).min(maximum.unwrap_or(u64::MAX));
    if limit < descriptor_count + MIN_FREE_DESCRIPTOR_COUNT {
        return Err(XdpError::FileLimit { descriptor_count, limit });
    }
    setrlimit(Resource::Nofile, Rlimit { current: Some(limit), maximum })
        .map_err(|error| XdpError::System { operation: "raise RLIMIT_NOFILE", error: error.into() })
}

/// Moves the traffic of `kernel_sockets` to AF_XDP, on the interface that has their IP address. The XDP program is
/// detached when the last returned socket is dropped or the process ends.
///
/// # Panics
/// If `kernel_sockets` is empty or bound to more than one IP address.
pub fn attach_xdp_sockets(kernel_sockets: Vec<BatchedUdpSocket>) -> Result<Vec<XdpSocket>, XdpError> {
    let ip = kernel_sockets[0].get_local_address().ip();
    assert!(kernel_sockets.iter().all(|socket| socket.get_local_address().ip() == ip), "the sockets must share one IP");
    let ports: Vec<u16> = kernel_sockets.iter().map(|socket| socket.get_local_address().port()).collect();
    let interface = Interface::find(ip)?;
    let queue_count = interface.get_queue_count();
    // Each port also has its kernel socket and two netlink sockets.
    reserve_descriptors(ports.len() as u64 * (u64::from(queue_count) + 3))?;
    let get_send_queue_index = |port_index| port_index % queue_count as usize;
    let ring_size = (RECEIVE_CAPACITY / queue_count).next_power_of_two().max(MIN_RING_SIZE);
    let program = Arc::new(RedirectProgram::attach(&interface, ip, &ports)?);
    let mut queue_sockets_by_port: Vec<Vec<_>> = ports.iter().map(|_| Vec::new()).collect();
    for queue_index in 0..queue_count {
        let is_sender_by_port =
            Vec::from_iter((0..ports.len()).map(|port_index| get_send_queue_index(port_index) == queue_index as usize));
        let sockets = open_queue(interface.index, queue_index, &is_sender_by_port, ring_size)?;
        for (port_index, socket) in sockets.into_iter().enumerate() {
            program.register_socket(queue_index, port_index, &socket)?;
            queue_sockets_by_port[port_index].push(socket);
        }
    }
    let sockets = kernel_sockets.into_iter().zip(queue_sockets_by_port).enumerate();
    sockets
        .map(|(port_index, (kernel_socket, queue_sockets))| {
            let next_hops =
                NextHopCache::start(&interface, ip).map_err(XdpError::describe("query routes", "netlink access"))?;
            Ok(XdpSocket::new(
                kernel_socket,
                queue_sockets,
                get_send_queue_index(port_index),
                next_hops,
                program.clone(),
            ))
        })
        .collect()
}

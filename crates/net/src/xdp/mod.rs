//! The AF_XDP back end, which bypasses the kernel's IP and UDP layers.
//!
//! An XDP program on the interface redirects UDP packets for the server's own address and ports, and passes all else
//! to the kernel. A packet can be redirected only to a socket on the queue that received it, so each port has one
//! AF_XDP socket per queue. The sockets of a queue share its packet memory, under a lock taken once per batch.
//!
//! Each port also keeps its kernel UDP socket, for what the fast path leaves out: other interfaces, fragments, IP
//! options, VLAN tags, and destinations whose next hop is not known yet. Where the interface defers its
//! interrupts, the read of that socket also polls one queue for all ports.

mod driver_limits;
mod interface;
mod next_hop;
mod packet;
mod packet_sender;
mod program;
mod queue;
mod ring;
mod socket;

use std::net::IpAddr;
use std::sync::Arc;
use std::{fmt, io};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use self::interface::Interface;
use self::next_hop::NextHopCache;
pub use self::packet_sender::PacketSender;
use self::program::RedirectProgram;
use self::queue::open_queue;
use self::socket::Redirection;
pub use self::socket::XdpSocket;
use crate::{BatchedUdpSocket, DatagramSocket};

/// How many received packets one port can hold, over all queues.
const RECEIVE_CAPACITY: u32 = 8192;
const MIN_RING_SIZE: u32 = 512;
/// The descriptors that must remain for the process's files and connections.
const MIN_FREE_DESCRIPTOR_COUNT: u64 = 512;

/// How much of the kernel's network stack the packets bypass, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum XdpMode {
    /// The XDP program runs in the driver.
    Native,
    /// It runs after the kernel has allocated a socket buffer, which works with every driver.
    Generic,
    /// There is no program, so the kernel sockets receive. It needs neither `CAP_BPF` nor the interface's XDP hook.
    SendOnly,
}

impl fmt::Display for XdpMode {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Native => "native",
            Self::Generic => "generic",
            Self::SendOnly => "send-only",
        })
    }
}

/// The result of [`attach_xdp_sockets`].
pub struct XdpSockets {
    /// In the order of the kernel sockets.
    pub sockets: Vec<XdpSocket>,
    pub mode: XdpMode,
    /// Why the next better mode is unavailable.
    pub fallback_cause: Option<XdpError>,
    pub queue_count: u32,
}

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

/// Returns the program in the best mode that attaches, that mode, and the error of the next better one.
fn attach_best_program(
    interface: &Interface,
    ip: IpAddr,
    ports: &[u16],
) -> (Option<Arc<RedirectProgram>>, XdpMode, Option<XdpError>) {
    let mut fallback_cause = None;
    for mode in [XdpMode::Native, XdpMode::Generic] {
        match RedirectProgram::attach(interface, ip, ports, mode) {
            Ok(program) => return (Some(Arc::new(program)), mode, fallback_cause),
            Err(error) => fallback_cause = Some(error),
        }
    }
    (None, XdpMode::SendOnly, fallback_cause)
}

/// Moves the traffic of `kernel_sockets` to AF_XDP in the best available mode, on the interface that has their IP address.
/// The XDP program is detached when the last returned socket is dropped or the process ends.
///
/// Socket `i` sends on queue `i` modulo the queue count. It also polls that queue after
/// [`BatchedUdpSocket::enable_queue_polling`].
///
/// # Panics
/// If `kernel_sockets` is empty or bound to more than one IP address.
pub fn attach_xdp_sockets(kernel_sockets: Vec<BatchedUdpSocket>) -> Result<XdpSockets, XdpError> {
    let ip = kernel_sockets[0].get_local_address().ip();
    assert!(kernel_sockets.iter().all(|socket| socket.get_local_address().ip() == ip), "the sockets must share one IP");
    let ports: Vec<u16> = kernel_sockets.iter().map(|socket| socket.get_local_address().port()).collect();
    let interface = Interface::find(ip)?;
    let queue_count = interface.get_queue_count();
    let (program, mode, fallback_cause) = attach_best_program(&interface, ip, &ports);
    // Each port also has its kernel socket and two netlink sockets.
    reserve_descriptors(ports.len() as u64 * (if program.is_some() { u64::from(queue_count) } else { 1 } + 3))?;
    let get_own_queue_index = |port_index: usize| port_index as u32 % queue_count;
    let ring_size = (RECEIVE_CAPACITY / queue_count).next_power_of_two().max(MIN_RING_SIZE);
    let mut queue_sockets_by_port: Vec<Vec<_>> = ports.iter().map(|_| Vec::new()).collect();
    for queue_index in 0..queue_count {
        let is_owner = |port_index: usize| get_own_queue_index(port_index) == queue_index;
        let port_indices = Vec::from_iter((0..ports.len()).filter(|&index| program.is_some() || is_owner(index)));
        let is_sender_by_port = Vec::from_iter(port_indices.iter().copied().map(is_owner));
        let sockets = open_queue(interface.index, queue_index, &is_sender_by_port, ring_size, mode)?;
        for (port_index, socket) in port_indices.into_iter().zip(sockets) {
            if let Some(program) = &program
                && !(is_owner(port_index) && kernel_sockets[port_index].is_polling())
            {
                program.register_socket(queue_index, port_index, &socket)?;
            }
            let port_sockets = &mut queue_sockets_by_port[port_index];
            port_sockets.insert(if is_owner(port_index) { 0 } else { port_sockets.len() }, socket);
        }
    }
    let create_socket = |(port_index, (mut kernel_socket, queue_sockets)): (usize, (BatchedUdpSocket, _))| {
        let redirection = program.clone().map(|program| Redirection {
            program,
            port_index,
            unregistered_queue_index: kernel_socket.is_polling().then(|| get_own_queue_index(port_index)),
        });
        if program.is_some() && kernel_socket.is_polling() {
            // It may have received from another queue, and a driver may replace its queues when a program attaches.
            kernel_socket = (kernel_socket.reset_receive_queue())
                .map_err(XdpError::describe("bind the kernel socket again", "CAP_NET_ADMIN"))?;
        }
        let next_hops =
            NextHopCache::start(&interface, ip).map_err(XdpError::describe("query routes", "netlink access"))?;
        Ok(XdpSocket::new(kernel_socket, queue_sockets, next_hops, redirection))
    };
    let sockets = kernel_sockets.into_iter().zip(queue_sockets_by_port).enumerate().map(create_socket);
    Ok(XdpSockets { sockets: sockets.collect::<Result<_, _>>()?, mode, fallback_cause, queue_count })
}

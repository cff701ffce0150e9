//! Busy polling: a read of an empty socket runs the driver's receive path for the socket's queue, in the calling thread.
//!
//! That saves an interrupt and a context switch per batch, but only on an interface that defers its interrupts for longer
//! than a turn. The settings affect all traffic and outlive the process, so they are the operator's. See
//! journal/performance/polled-af-xdp.md.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use socket2::Socket;

use crate::udp::set_socket_option;

/// With a shorter `gro_flush_timeout`, the interface's timer empties the queue between two turns of a busy event loop.
const MIN_INTERRUPT_DELAY: Duration = Duration::from_millis(1);
/// No arrival wakes a thread whose interface defers interrupts, so an idle one polls this often.
pub(crate) const IDLE_POLL_INTERVAL: Duration = Duration::from_micros(250);
/// The most packets that one poll takes from the driver.
const POLL_BUDGET: i32 = 256;

/// Returns the `gro_flush_timeout` of an interface with the address `ip`, or of any if `ip` is unspecified, that defers its
/// interrupts for at least `MIN_INTERRUPT_DELAY`.
pub(crate) fn find_interrupt_delay(ip: IpAddr) -> Option<Duration> {
    let mut entries = nix::ifaddrs::getifaddrs().ok()?.filter(|entry| {
        let ipv4 = entry.address.and_then(|address| Some(IpAddr::from(address.as_sockaddr_in()?.ip())));
        let ipv6 = entry.address.and_then(|address| Some(IpAddr::from(address.as_sockaddr_in6()?.ip())));
        ip.is_unspecified() || ipv4.or(ipv6) == Some(ip)
    });
    entries.find_map(|entry| {
        let read_setting = |name: &str| -> Option<u64> {
            std::fs::read_to_string(format!("/sys/class/net/{}/{name}", entry.interface_name)).ok()?.trim().parse().ok()
        };
        let delay = Duration::from_nanos(read_setting("gro_flush_timeout")?);
        (read_setting("napi_defer_hard_irqs")? > 0 && delay >= MIN_INTERRUPT_DELAY).then_some(delay)
    })
}

/// Needs `CAP_NET_ADMIN`. An unconnected socket polls the queue of its first datagram for good, and none if that was local.
pub(crate) fn enable_busy_polling(socket: &Socket) -> io::Result<()> {
    // The last option turns it on. A non-blocking read polls once, whatever that number of microseconds is.
    [(libc::SO_PREFER_BUSY_POLL, 1), (libc::SO_BUSY_POLL_BUDGET, POLL_BUDGET), (libc::SO_BUSY_POLL, 1)]
        .iter()
        .try_for_each(|(name, value)| set_socket_option(socket, libc::SOL_SOCKET, *name, value))
}

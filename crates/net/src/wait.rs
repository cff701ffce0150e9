//! Sleeping until a datagram or a notification arrives or a timeout passes, with microsecond resolution.

use std::io;
use std::num::NonZeroU64;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;

use crate::DatagramSocket;

/// Lets other threads end a [`Notifier::wait_for_input`].
#[derive(Debug)]
pub struct Notifier {
    event: OwnedFd,
}

impl Notifier {
    pub fn new() -> io::Result<Self> {
        Ok(Self { event: eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)? })
    }

    pub fn notify(&self) {
        // The write fails only if the counter is at its maximum, and then the descriptor is readable already.
        _ = rustix::io::write(&self.event, &1u64.to_ne_bytes());
    }

    /// Returns when one of `sockets` is readable, `timeout` has passed, or a signal or a notification arrives. It
    /// consumes all earlier notifications.
    ///
    /// It uses `ppoll` and not `epoll`: a descriptor registered with `epoll` runs a callback for every arriving
    /// datagram, even while nobody waits.
    pub fn wait_for_input(&self, sockets: &[&dyn DatagramSocket], timeout: Duration) -> io::Result<()> {
        let socket_descriptors = sockets.iter().flat_map(|socket| socket.get_poll_descriptors());
        let descriptors = std::iter::once(self.event.as_fd()).chain(socket_descriptors);
        let mut requests = Vec::from_iter(descriptors.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)));
        match poll(&mut requests, Timespec::try_from(timeout).ok().as_ref()) {
            Ok(_) if !requests[0].revents().is_empty() => _ = rustix::io::read(&self.event, &mut [0; 8]),
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }
}

/// Sets how much later than requested the kernel may end the calling thread's timeouts. The default is 50 µs.
pub fn set_timer_slack(slack: Duration) {
    // The kernel accepts every value.
    _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(slack.as_nanos() as u64));
}

/// Asks for the shortest time slice for the calling thread, so that it preempts other threads of its CPU when it wakes.
/// It needs no privilege and changes no share of the CPU. Kernels before 6.12 ignore it.
#[allow(unsafe_code, reason = "rustix lacks `sched_setattr`")]
pub fn request_short_time_slice() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: 100_000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the pointer refers to `attributes`, whose `size` field is its size, and the kernel only reads it.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) };
}

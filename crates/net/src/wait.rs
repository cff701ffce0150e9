//! Sleeping until a descriptor is readable or a timeout passes, with microsecond resolution.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::ptr;
use std::time::Duration;

/// Waits on a fixed set of descriptors.
///
/// It uses `ppoll` and not `epoll`: a descriptor registered with `epoll` runs a callback for every arriving datagram,
/// even while nobody waits.
pub struct Poller {
    descriptors: Vec<libc::pollfd>,
}

impl Poller {
    /// The descriptors must stay open for as long as the poller is used.
    pub fn new(descriptors: impl IntoIterator<Item = RawFd>) -> Self {
        Self {
            descriptors: descriptors
                .into_iter()
                .map(|fd| libc::pollfd { fd, events: libc::POLLIN, revents: 0 })
                .collect(),
        }
    }

    /// Returns when a descriptor is readable, `timeout` has passed or a signal arrives.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        let timeout = libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos() as _ };
        // SAFETY: the pointer and the length describe `descriptors`, and `timeout` outlives the call.
        let result =
            unsafe { libc::ppoll(self.descriptors.as_mut_ptr(), self.descriptors.len() as _, &timeout, ptr::null()) };
        match (result < 0).then(io::Error::last_os_error) {
            Some(error) if error.kind() != io::ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns whether the descriptor at `index` was readable when the last wait returned.
    pub fn is_readable(&self, index: usize) -> bool {
        self.descriptors[index].revents != 0
    }
}

/// A descriptor that another thread makes readable, to end a [`Poller::wait`].
#[derive(Debug)]
pub struct Notifier {
    event: File,
}

impl Notifier {
    pub fn new() -> io::Result<Self> {
        // SAFETY: `eventfd` takes no pointers.
        let descriptor = unsafe { libc::eventfd(0, libc::EFD_NONBLOCK | libc::EFD_CLOEXEC) };
        if descriptor < 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the descriptor is new, so nothing else owns it.
        Ok(Self { event: unsafe { File::from_raw_fd(descriptor) } })
    }

    pub fn notify(&self) {
        // The write fails only if the counter is at its maximum, and then the descriptor is readable already.
        let _ = (&self.event).write(&1u64.to_ne_bytes());
    }

    pub fn clear(&self) {
        // The read fails only if there is no notification to clear.
        let _ = (&self.event).read(&mut [0; 8]);
    }
}

impl AsRawFd for Notifier {
    fn as_raw_fd(&self) -> RawFd {
        self.event.as_raw_fd()
    }
}

/// Sets how much later than requested the kernel may end the calling thread's timeouts. The default is 50 µs.
pub fn set_timer_slack(slack: Duration) {
    // SAFETY: this `prctl` operation takes one integer and cannot fail.
    unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, slack.as_nanos() as libc::c_ulong) };
}

/// Asks for the shortest time slice for the calling thread, so that it preempts other threads of its CPU when it wakes.
/// It needs no privilege and changes no share of the CPU. Kernels before 6.12 ignore it.
pub fn request_short_time_slice() {
    const SCHED_FLAG_KEEP_POLICY: u64 = 0x08;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: SCHED_FLAG_KEEP_POLICY,
        // SAFETY: `getpriority` takes no pointers.
        sched_nice: unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) },
        sched_priority: 0,
        sched_runtime: 100_000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the pointer refers to `attributes`, whose `size` field is its size, and the kernel only reads it.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) };
}

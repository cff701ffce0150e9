//! The scheduling policy of the gateway's threads. See journal/browsers/browser-gateway.md.
#![allow(unsafe_code)]

/// Moves the calling thread to `SCHED_IDLE`, so that a server thread that wakes preempts it at once. A thread that only
/// has a high niceness may finish its time slice first.
pub(crate) fn use_idle_policy() {
    // SAFETY: `sched_param` holds only integers, for which zero is valid, and the call does not keep the pointer.
    #[cfg(target_os = "linux")]
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) } != 0 {
        tracing::warn!(error = %std::io::Error::last_os_error(), "cannot move a gateway thread to SCHED_IDLE");
    }
}

//! The signals that drain or stop a server, or reload its credentials. See journal/operations/signals.md.

use std::io;
use std::sync::Arc;

use nix::sys::signal::SigSet;
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use signal_hook::iterator::{Signals, SignalsInfo};
use tokio::sync::mpsc;

use crate::credentials::CredentialStore;

const DRAIN_SIGNALS: [i32; 3] = [SIGTERM, SIGINT, SIGQUIT];
/// A log rotation sends these, possibly to every server at once.
const IGNORED_SIGNALS: [i32; 2] = [SIGUSR1, SIGUSR2];

/// The handlers of a server's signals, which queue each signal until the server runs.
pub struct ServerSignals {
    reload_signals: Signals,
    other_signals: SignalsInfo<WithRawSiginfo>,
}

impl ServerSignals {
    /// Keeps all signals pending until [`Self::register`]. It takes one system call, so it can precede all other work.
    pub fn block_until_registered() -> io::Result<()> {
        Ok(SigSet::all().thread_block()?)
    }

    /// Call it before the options are read. Without a handler, a signal kills a server without a drain, or is discarded
    /// if the server is process 1 of a container.
    pub fn register() -> io::Result<Self> {
        let reload_signals = Signals::new([SIGHUP])?;
        let other_signals = SignalsInfo::new(DRAIN_SIGNALS.iter().chain(&IGNORED_SIGNALS))?;
        // A process inherits the signal mask of its parent.
        SigSet::empty().thread_set_mask()?;
        Ok(Self { reload_signals, other_signals })
    }
}

/// Returns a channel with one message for the first signal that requests a drain, and another for the second Ctrl-C.
/// Supervisors and wrappers repeat and forward signals, so no signal of a process ends a drain.
pub(crate) fn listen_for_signals(
    ServerSignals { mut reload_signals, other_signals: mut signals }: ServerSignals,
    credentials: Arc<CredentialStore>,
) -> io::Result<mpsc::UnboundedReceiver<()>> {
    // It has its own thread, so that a file that hangs cannot delay a drain. `reload` logs its error.
    std::thread::Builder::new()
        .name("reloads".into())
        .spawn(move || reload_signals.forever().for_each(|_| _ = credentials.reload()))?;
    let (sender, requests) = mpsc::unbounded_channel();
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        let (mut is_draining, mut keystroke_count) = (false, 0);
        for signal in signals.forever().filter(|signal| DRAIN_SIGNALS.contains(&signal.si_signo)) {
            // Linux reserves positive codes for the kernel, which sends these signals only for a terminal's keys.
            keystroke_count += u64::from(signal.si_code > 0);
            if !std::mem::replace(&mut is_draining, true) || keystroke_count >= 2 {
                _ = sender.send(());
            }
        }
    })?;
    Ok(requests)
}

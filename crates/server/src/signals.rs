//! The signals that drain or stop a server. See journal/signals.md.

use std::io;

use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use tokio::sync::mpsc;

const DRAIN_SIGNALS: [i32; 3] = [SIGTERM, SIGINT, SIGQUIT];
/// A closed terminal or a log rotation sends these, possibly to every server at once.
const IGNORED_SIGNALS: [i32; 3] = [SIGHUP, SIGUSR1, SIGUSR2];

/// Returns a channel with one message for the first signal that requests a drain, and another for the second Ctrl-C.
/// Supervisors and wrappers repeat and forward signals, so no signal of a process ends a drain.
pub(crate) fn listen_for_stop_requests() -> io::Result<mpsc::UnboundedReceiver<()>> {
    let mut signals = SignalsInfo::<WithRawSiginfo>::new(DRAIN_SIGNALS.iter().chain(&IGNORED_SIGNALS))?;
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

//! SIGINT, SIGTERM and SIGHUP as an error, so that destructors have cleaned up when the process exits.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1};

static IS_INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);
static IS_STOP_REQUESTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Makes the first signal fail [`check_interruption`]. A second one ends the process at once.
pub fn install_signal_handlers() -> std::io::Result<()> {
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register_conditional_default(signal, IS_INTERRUPTED.clone())?;
        signal_hook::flag::register(signal, IS_INTERRUPTED.clone())?;
    }
    Ok(())
}

pub fn check_interruption() -> anyhow::Result<()> {
    anyhow::ensure!(!IS_INTERRUPTED.load(Ordering::Relaxed), "interrupted by a signal");
    Ok(())
}

/// Makes SIGUSR1 end a shard's run early, with its record so far.
pub(crate) fn install_stop_handler() -> std::io::Result<()> {
    signal_hook::flag::register(SIGUSR1, IS_STOP_REQUESTED.clone()).map(drop)
}

pub(crate) fn is_stop_requested() -> bool {
    IS_STOP_REQUESTED.load(Ordering::Relaxed)
}

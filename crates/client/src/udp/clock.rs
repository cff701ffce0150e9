//! A monotonic clock that keeps running while the device sleeps, so that a session can measure its absence.

use std::time::Duration;

/// On these systems `Instant` stops during sleep.
#[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
pub(super) fn read_clock() -> Duration {
    use nix::time::ClockId;

    #[cfg(target_vendor = "apple")]
    let clock_id = ClockId::CLOCK_MONOTONIC;
    #[cfg(not(target_vendor = "apple"))]
    let clock_id = ClockId::CLOCK_BOOTTIME;
    clock_id.now().expect("every supported version of the system has this clock").into()
}

#[cfg(not(any(target_os = "linux", target_os = "android", target_vendor = "apple")))]
pub(super) fn read_clock() -> Duration {
    static START_TIME: std::sync::OnceLock<std::time::Instant> = std::sync::OnceLock::new();
    START_TIME.get_or_init(std::time::Instant::now).elapsed()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use nix::time::ClockId;

    use super::*;

    #[test]
    fn the_clock_includes_the_time_that_the_system_has_slept() {
        let read_boot_time = || Duration::from(ClockId::CLOCK_BOOTTIME.now().unwrap());
        let (earliest, time, latest) = (read_boot_time(), read_clock(), read_boot_time());
        assert!((earliest..=latest).contains(&time), "{time:?} is not in {earliest:?}..={latest:?}");
    }
}

//! The group's time constants. None of them affects safety.

/// The resolution of all timers but that of batches.
pub const TICK_US: u64 = 25_000;
pub(crate) const HEARTBEAT_TICK_COUNT: usize = 2;
/// The first voter campaigns after this silence.
pub(crate) const ELECTION_TICK_COUNT: usize = 12;
pub(crate) const ELECTION_TIMEOUT_US: u64 = ELECTION_TICK_COUNT as u64 * TICK_US;
/// The shortest time between two batches of the leader.
pub(crate) const BATCH_INTERVAL_US: u64 = 5_000;
/// The first timeout of a request, and the interval of the leader's pass over the members.
pub(crate) const RETRY_INTERVAL_US: u64 = 4 * TICK_US;
/// The interval of a server's reports, and the longest between two attempts of anything.
pub(crate) const REPORT_INTERVAL_US: u64 = 1_000_000;
/// A server that is silent for this long is down, and a disk that takes this long for a sync has failed.
pub(crate) const SILENCE_TIMEOUT_US: u64 = 4 * REPORT_INTERVAL_US;
/// A server that is silent for this long is lost, and keeps no vote.
pub(crate) const LOSS_TIMEOUT_US: u64 = 60 * REPORT_INTERVAL_US;

/// Each server of the cluster adds this to the shortest interval of any server's retries, so that a slow leader or seed
/// gets at most 400 a second of each kind.
pub(crate) const RETRY_INTERVAL_PER_SERVER_US: u64 = 2_500;
/// The longest time without a tick. The clock skips what exceeds [`REPORT_INTERVAL_US`].
pub(crate) const MAX_IDLE_US: u64 = REPORT_INTERVAL_US / 2;

/// Returns the timeout after `attempt_count` unanswered attempts, the first of which had `first_timeout_us`.
pub(crate) fn get_backoff_us(first_timeout_us: u64, attempt_count: u32) -> u64 {
    (first_timeout_us << attempt_count.min(8)).min(REPORT_INTERVAL_US)
}

//! Tells a jump of the local clock from a pause, by a peer's heartbeats. Only liveness depends on it.

use crate::suspicion_timeout::MAX_SILENCE_US;

/// A heartbeat that is read sooner after a silence may have waited in the socket throughout.
const MIN_READ_DELAY_US: u64 = 20_000;

#[derive(Clone, Copy, Debug)]
struct ClockSample {
    local_us: u64,
    peer_us: u32,
}

#[derive(Debug, Default)]
pub(crate) struct PeerClock {
    latest_sample: Option<ClockSample>,
    /// The last sample before a long silence, and the local time at which that silence ended.
    silence: Option<(ClockSample, u64)>,
}

impl PeerClock {
    pub fn get_latest_time_us(&self) -> Option<u32> {
        self.latest_sample.map(|sample| sample.peer_us)
    }

    /// Returns how far the local clock has advanced beyond the peer's, if a long silence was a short one on the peer's.
    #[inline]
    pub fn handle_heartbeat(&mut self, local_us: u64, peer_us: u32) -> Option<u64> {
        let previous = self.latest_sample.replace(ClockSample { local_us, peer_us })?;
        if local_us > previous.local_us + MAX_SILENCE_US {
            self.silence = Some((previous, local_us));
        }
        let (start, _) = self.silence.take_if(|(_, end_us)| local_us >= *end_us + MIN_READ_DELAY_US)?;
        let peer_elapsed_us = u64::from(peer_us.wrapping_sub(start.peer_us));
        (peer_elapsed_us < MAX_SILENCE_US / 2).then(|| local_us - start.local_us - peer_elapsed_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_of_both_nodes_is_no_jump_although_a_queued_heartbeat_ends_it() {
        for (peer_us, expected) in [(30_000, Some(4_990_000)), (5_020_000, None)] {
            let mut clock = PeerClock::default();
            assert_eq!(clock.handle_heartbeat(0, 0), None);
            assert_eq!(clock.handle_heartbeat(5_000_000, 10_000), None);
            assert_eq!(clock.handle_heartbeat(5_020_000, peer_us), expected);
        }
    }
}

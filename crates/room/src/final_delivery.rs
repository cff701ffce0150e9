//! For how long drains and deploys wait for the clients of an ended match. Only new acknowledgements extend the wait,
//! so a faulty client that keeps sending cannot block them. Also for how long all replicas keep the log for spectators.

use std::collections::BTreeMap;

use framelog_protocol::{ConnectionId, Grant};

/// The time until a client that returns at the end of the reconnect window acknowledges new entries.
const PROGRESS_TIMEOUT_US: u64 = 2_000_000;
/// How long a delayed spectator can read the log after its delay has passed for the last frame.
const DELAYED_READ_DURATION_MS: u32 = 60_000;
/// How long the report of a connected spectator holds. Reports are a second apart, and may be lost.
const SPECTATOR_LEASE_MS: u32 = 20_000;

#[derive(Debug, Default)]
pub(crate) struct FinalDelivery {
    /// The highest acknowledgement since the end, by connection id.
    acknowledged_lengths: BTreeMap<u32, u32>,
    progress_us: u64,
    max_spectator_delay_ms: u32,
    /// The age of the last frame until which a spectator of any replica may read the log.
    spectator_deadline_ms: u32,
}

impl FinalDelivery {
    pub fn handle_grant(&mut self, grant: Grant) {
        if let Grant::Spectator { delay_ms } = grant {
            self.max_spectator_delay_ms = self.max_spectator_delay_ms.max(delay_ms);
        }
    }

    pub fn has_delayed_spectator(&self) -> bool {
        self.max_spectator_delay_ms > 0
    }

    pub fn extend_spectator_deadline(&mut self, deadline_ms: u32) {
        self.spectator_deadline_ms = self.spectator_deadline_ms.max(deadline_ms);
    }

    /// Takes in this replica's spectators while the last frame is `age_ms` old. Returns the deadline, unless it has passed.
    pub fn update_spectator_deadline(&mut self, age_ms: u32, has_connected_spectators: bool) -> Option<u32> {
        if self.has_delayed_spectator() {
            self.extend_spectator_deadline(self.max_spectator_delay_ms.saturating_add(DELAYED_READ_DURATION_MS));
        }
        if has_connected_spectators {
            self.extend_spectator_deadline(age_ms.saturating_add(SPECTATOR_LEASE_MS));
        }
        (age_ms < self.spectator_deadline_ms).then_some(self.spectator_deadline_ms)
    }

    /// The first acknowledgement on a connection is no progress: the client may only have connected again.
    #[cold]
    pub fn handle_acknowledgement(&mut self, now_us: u64, connection_id: ConnectionId, length: u32) {
        let highest_length = self.acknowledged_lengths.entry(connection_id.0).or_insert(length);
        if length > *highest_length {
            (*highest_length, self.progress_us) = (length, now_us);
        }
    }

    /// Returns when the wait ends without further progress, if the match ended at `ended_us`.
    pub fn get_deadline_us(&self, ended_us: u64, reconnect_window_us: u64) -> u64 {
        self.progress_us.max(ended_us + u64::from(self.max_spectator_delay_ms) * 1000)
            + reconnect_window_us
            + PROGRESS_TIMEOUT_US
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_higher_acknowledgement_or_a_spectators_delay_extends_the_wait() {
        let mut delivery = FinalDelivery::default();
        for (now_us, id, length, expected_us) in [(20, 1, 5, 10), (30, 1, 6, 30), (40, 1, 6, 30), (50, 2, 7, 30)] {
            delivery.handle_acknowledgement(now_us, ConnectionId(id), length);
            assert_eq!(delivery.get_deadline_us(10, 7), expected_us + 7 + PROGRESS_TIMEOUT_US);
        }
        delivery.handle_grant(Grant::Spectator { delay_ms: 2 });
        assert_eq!(delivery.get_deadline_us(10, 7), 2017 + PROGRESS_TIMEOUT_US);
    }
}

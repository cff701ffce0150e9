//! For how long drains and deploys wait for the clients of an ended match. Only new acknowledgements extend the wait,
//! so a faulty client that keeps sending cannot block them.

use std::collections::BTreeMap;

use framelog_protocol::{ConnectionId, Grant};

/// The time until a client that returns at the end of the reconnect window acknowledges new entries.
const PROGRESS_TIMEOUT_US: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(crate) struct FinalDelivery {
    /// The highest acknowledgement since the end, by connection id.
    acknowledged_lengths: BTreeMap<u32, u32>,
    progress_us: u64,
    max_spectator_delay_ms: u32,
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

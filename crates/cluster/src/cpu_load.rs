//! How many rooms an event loop can lead, by what it has measured. A configured capacity may be too high for the CPU, and
//! a loop's utilization does not show the rooms whose players have yet to join. See
//! journal/placement/measured-admission.md.

/// The share of its time that a loop may spend on datagrams. The rest is for the fixed cost of its turns.
const MAX_DATAGRAM_TIME_SHARE: f32 = 0.8;
/// A unit of cost is one input a second. With it go a frame and, at short prediction windows, every third input's copy.
const DATAGRAMS_PER_INPUT: f32 = 7.0 / 3.0;

/// What an event loop measures about its datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CpuLoad {
    /// The mean of both directions. Zero until it is measured.
    pub datagram_cost_ns: f32,
    /// Received and sent.
    pub datagrams_per_s: f32,
}

impl CpuLoad {
    /// A cost is zero until it is measured. Reading a datagram is cheaper than sending one, except with AF_XDP.
    pub fn set_datagram_costs(&mut self, receive_cost_ns: f32, send_cost_ns: f32) {
        let receive_cost_ns = if receive_cost_ns > 0.0 { receive_cost_ns } else { send_cost_ns };
        // One of an input's datagrams is sent.
        self.datagram_cost_ns = receive_cost_ns + (send_cost_ns - receive_cost_ns) / DATAGRAMS_PER_INPUT;
    }

    /// Returns whether the loop would be saturated if it led running rooms of `led_cost`. Of that, `started_cost` was
    /// running a second or two ago, and counts with its measured datagrams if those are fewer than the estimate.
    pub(crate) fn is_saturated_by(&self, led_cost: u32, started_cost: u32) -> bool {
        let started_cost = started_cost.min(led_cost);
        let started_per_s = self.datagrams_per_s.min(started_cost as f32 * DATAGRAMS_PER_INPUT);
        let waiting_per_s = (led_cost - started_cost) as f32 * DATAGRAMS_PER_INPUT;
        (started_per_s + waiting_per_s) * self.datagram_cost_ns > MAX_DATAGRAM_TIME_SHARE * 1e9
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::STANDARD_ROOM_COST;

    #[test]
    fn started_rooms_count_as_measured_and_waiting_rooms_as_estimated() {
        for (datagram_cost_ns, datagrams_per_s, started_count, expected_count) in [
            (15_000.0, 0.0, 0, 95),
            (15_000.0, 28_000.0, 50, 95),
            // The rooms that have started since the count are in the rate already.
            (15_000.0, 50_000.0, 50, 95),
            (15_000.0, 14_000.0, 50, 120),
            (3000.0, 28_000.0, 50, 476),
            (0.0, 28_000.0, 50, 1000),
        ] {
            let load = CpuLoad { datagram_cost_ns, datagrams_per_s };
            let fits =
                |count: &u32| !load.is_saturated_by(count * STANDARD_ROOM_COST, started_count * STANDARD_ROOM_COST);
            assert_eq!((1..=1000).take_while(fits).count(), expected_count, "{load:?}");
        }
    }
}

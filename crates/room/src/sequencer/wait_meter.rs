//! Measures for how long each seat makes the others wait.

use framelog_protocol::{MAX_SEAT_COUNT, SeatSet};

#[derive(Debug, Default)]
pub(super) struct WaitMeter {
    /// The frame that `blocking_seats` have kept open since `since_us`.
    frame: u32,
    blocking_seats: SeatSet,
    since_us: u64,
    waits_us: [u32; MAX_SEAT_COUNT],
}

impl WaitMeter {
    /// Notes that the due `frame` now has the inputs of `received` and lacks those of `awaited`. The time before `start_us`
    /// is the servers' fault. So is a wait for all players, for which no seat is charged.
    pub fn update(&mut self, (now_us, start_us): (u64, u64), frame: u32, received: SeatSet, awaited: SeatSet) {
        if frame == self.frame {
            let wait_us = now_us.saturating_sub(self.since_us.max(start_us)) as u32;
            for seat in self.blocking_seats.iter() {
                self.waits_us[seat] = self.waits_us[seat].saturating_add(wait_us);
            }
        }
        (self.frame, self.since_us) = (frame, now_us);
        self.blocking_seats = if received.is_empty() { SeatSet::EMPTY } else { awaited };
    }

    /// Returns the whole milliseconds for which `seats`, which share a token, were awaited since the previous call.
    pub fn take_wait_ms(&mut self, seats: SeatSet) -> u32 {
        let wait_ms = seats.iter().next().map_or(0, |seat| self.waits_us[seat] / 1000);
        seats.iter().for_each(|seat| self.waits_us[seat] %= 1000);
        wait_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_seat_is_charged_until_its_own_input_arrives_and_none_while_all_are_late() {
        let mut meter = WaitMeter::default();
        for (now_ms, start_ms, frame, received, awaited) in [
            (0, 0, 1, 0b000, 0b111),
            (100, 0, 1, 0b001, 0b110),
            (110, 0, 1, 0b011, 0b100),
            (150, 0, 1, 0b011, 0b100),
            (200, 0, 2, 0b110, 0b001),
            (300, 295, 2, 0b111, 0b000),
        ] {
            meter.update((now_ms * 1000, start_ms * 1000), frame, SeatSet(received), SeatSet(awaited));
        }
        assert_eq!([0, 1, 2, 2].map(|seat| meter.take_wait_ms(SeatSet::from_seat(seat))), [5, 10, 50, 0]);
    }
}

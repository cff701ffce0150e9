//! By how much this replica's clock runs faster than those of all the others. The leader's clock also drives room time.

use framelog_protocol::{History, MAX_SEAT_COUNT, MemberId, SeatSet};
use framelog_replication::Replica;

use crate::Host;

const SAMPLE_INTERVAL_US: u64 = 1_000_000;
/// Their median ignores a jump or a stop of any clock.
const INTERVAL_COUNT: usize = 5;
/// A smaller excess may be the age of a heartbeat, and fits the margin of a reconnect window of 20 s.
const MIN_EXCESS_PERMILLE: u16 = 15;

#[derive(Debug, Default)]
pub(crate) struct ClockDrift {
    sample_us: u64,
    peer_clocks_us: Vec<(MemberId, u32)>,
    /// For each recent interval, the part of it that no peer's clock has counted.
    excesses_permille: [u16; INTERVAL_COUNT],
    /// The sum over all intervals, in which the jitter of heartbeats cancels out.
    total_excess_us: u64,
}

impl ClockDrift {
    /// Returns the part of the latest `duration_us` on the local clock that has not passed for any peer.
    pub fn measure_excess_us(&mut self, now_us: u64, duration_us: u64, replica: &Replica, host: &impl Host) -> u64 {
        let interval_us = now_us.saturating_sub(self.sample_us);
        if interval_us >= SAMPLE_INTERVAL_US {
            let peer_intervals_us = (self.peer_clocks_us.drain(..))
                .filter_map(|(peer_id, clock_us)| Some(host.get_peer_clock_us(peer_id)?.wrapping_sub(clock_us)));
            if let Some(peer_interval_us) = peer_intervals_us.max() {
                self.total_excess_us = (self.total_excess_us + interval_us).saturating_sub(peer_interval_us.into());
                self.excesses_permille.rotate_right(1);
                self.excesses_permille[0] =
                    (interval_us.saturating_sub(peer_interval_us.into()) * 1000 / interval_us) as u16;
            }
            let peer_ids = replica.get_members().map(|member| member.id).filter(|id| *id != host.get_local().id);
            self.peer_clocks_us.extend(peer_ids.filter_map(|id| Some((id, host.get_peer_clock_us(id)?))));
            self.sample_us = now_us;
        }
        let mut excesses_permille = self.excesses_permille;
        let median_permille = *excesses_permille.select_nth_unstable(INTERVAL_COUNT / 2).1;
        let excess_permille = if median_permille < MIN_EXCESS_PERMILLE { 0 } else { u64::from(median_permille) };
        let unsampled_excess_us = SAMPLE_INTERVAL_US * excess_permille / 1000;
        (duration_us * excess_permille / 1000).min(self.total_excess_us + unsampled_excess_us)
    }
}

/// A leader's drift during the absences of players. It adds to that of earlier leaders.
#[derive(Debug, Default)]
pub(crate) struct AbsenceDrift {
    clock_drift: ClockDrift,
    /// For each seat, the first frame of its latest absence, and the excess that has been taken for it.
    absences: [(u32, u64); MAX_SEAT_COUNT],
}

impl AbsenceDrift {
    /// Returns the excess during the absence of `seats` in `tail` that no earlier call has returned.
    pub fn take_excess_us(
        &mut self,
        now_us: u64,
        tail: &History,
        seats: SeatSet,
        replica: &Replica,
        host: &impl Host,
    ) -> u64 {
        let Some(seat) = seats.iter().next() else { return 0 };
        let frame_count = tail.get_silent_frame_count(seats);
        let (first_frame, absence) = (tail.get_frame_count().saturating_sub(frame_count), &mut self.absences[seat]);
        if absence.0 != first_frame {
            *absence = (first_frame, 0);
        }
        let absence_us = tail.get_settings().get_frame_time_us(frame_count);
        let excess_us = self.clock_drift.measure_excess_us(now_us, absence_us, replica, host).saturating_sub(absence.1);
        absence.1 += excess_us;
        excess_us
    }
}

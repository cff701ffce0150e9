//! When each frame is due, on the local clock. It is soft state: only liveness depends on it.

use framelog_protocol::RoomSettings;

/// The number of evenly spaced moments within a tick at which rooms are due. Rooms of one phase share datagrams.
pub const TICK_PHASE_COUNT: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Schedule {
    /// Tells clients when their time samples no longer apply.
    pub id: u8,
    /// The local time at which frame 0 is due. It is negative for a room older than the local clock.
    pub origin_us: i64,
}

impl Schedule {
    /// Returns the schedule on which `frame` is due at the first moment of `phase` after `earliest_us`.
    pub fn align(id: u8, settings: &RoomSettings, frame: u32, earliest_us: u64, phase: u32) -> Self {
        let (phase_count, tick_hz) = (u64::from(TICK_PHASE_COUNT), u64::from(settings.tick_hz));
        let first_moment = earliest_us * tick_hz * phase_count / 1_000_000 + 1;
        let moment = first_moment + (u64::from(phase) + phase_count - first_moment % phase_count) % phase_count;
        let due_us = moment * 1_000_000 / (tick_hz * phase_count);
        Self { id, origin_us: due_us as i64 - settings.get_frame_time_us(frame) as i64 }
    }

    /// The first frame of a pair is due with the second.
    #[inline]
    pub fn get_due_us(&self, settings: &RoomSettings, frame: u32) -> u64 {
        settings.get_frame_time_us(frame | (settings.frames_per_datagram - 1)).saturating_add_signed(self.origin_us)
    }

    #[inline]
    pub fn get_room_time_us(&self, local_time_us: u64) -> i64 {
        (local_time_us as i64).saturating_sub(self.origin_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aligned_frame_is_due_in_its_phase_within_one_tick() {
        let settings = RoomSettings::new(2, 10, 1);
        for (earliest_us, phase) in [(1_000_000, 0), (1_000_000, 15), (1_049_999, 8), (1_050_001, 8), (1_099_999, 0)] {
            let due_us = Schedule::align(1, &settings, 7, earliest_us, phase).get_due_us(&settings, 7);
            assert!((earliest_us..=earliest_us + 100_000).contains(&due_us), "{due_us} for {earliest_us}");
            assert_eq!(due_us % 100_000, u64::from(phase) * 6250);
        }
    }
}

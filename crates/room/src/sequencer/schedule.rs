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
        let tick = earliest_us * tick_hz / 1_000_000 + 1;
        let due_us = (tick * phase_count + u64::from(phase)) * 1_000_000 / (tick_hz * phase_count);
        Self { id, origin_us: due_us as i64 - settings.get_frame_time_us(frame) as i64 }
    }

    #[inline]
    pub fn get_due_us(&self, settings: &RoomSettings, frame: u32) -> u64 {
        settings.get_frame_time_us(frame).saturating_add_signed(self.origin_us)
    }

    #[inline]
    pub fn get_room_time_us(&self, local_time_us: u64) -> i64 {
        (local_time_us as i64).saturating_sub(self.origin_us)
    }
}

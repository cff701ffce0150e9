//! Even steps: how many ticks each `advance` runs, and a spectator's playback. See `journal/netcode/even-pacing.md`.

use framelog_protocol::RoomSettings;

use crate::estimators::WindowedMaximum;

/// A spectator plays an extra frame per step while its buffer has stayed above this for one to two seconds. The buffer
/// thereby settles at the size that the link's jitter needs.
const SPECTATOR_SPARE_BUFFER_US: u64 = 50_000;

/// Assigns ticks to `advance` calls. A game whose render rate divides the tick rate, or is a multiple of it, would get a
/// tick more or less at random whenever its frames fall on a tick boundary. It runs that tick slightly early instead.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TickPacer {
    previous_call_us: i64,
    /// The time of the latest call that ran a tick.
    previous_tick_us: i64,
}

impl TickPacer {
    /// Returns how many ticks from `next_tick` on a call at `now_us` runs, if tick 0 is due at `origin_us`.
    pub fn take_due_ticks(&mut self, settings: &RoomSettings, now_us: i64, origin_us: i64, next_tick: u32) -> u32 {
        let count_due_ticks = |time_us: i64| match u64::try_from(time_us - origin_us) {
            Ok(room_time_us) if room_time_us >= settings.get_frame_time_us(next_tick) => {
                settings.count_frames(room_time_us).saturating_add(1).saturating_sub(next_tick).max(1)
            }
            _ => 0,
        };
        let tick_us = settings.get_frame_time_us(1) as i64;
        let call_interval_us = now_us - std::mem::replace(&mut self.previous_call_us, now_us);
        let tolerance_us = call_interval_us.min(tick_us) / 4;
        let step_us =
            if call_interval_us > tick_us * 3 / 4 { call_interval_us } else { now_us - self.previous_tick_us };
        let even_count = (step_us + tick_us / 2) / tick_us;

        let mut tick_count = count_due_ticks(now_us);
        if i64::from(tick_count) < even_count && (step_us - even_count * tick_us).abs() < tolerance_us {
            tick_count = count_due_ticks(now_us + tolerance_us);
        }
        if tick_count > 0 {
            self.previous_tick_us = now_us;
        }
        tick_count
    }
}

/// A spectator's clock, which is not synchronized with the room, and its jitter buffer.
#[derive(Debug)]
pub(crate) struct Playback {
    origin_us: u64,
    tick_count: u32,
    pacer: TickPacer,
    /// Tracks the least number of buffered frames.
    negated_buffer_frames: WindowedMaximum,
}

impl Playback {
    pub fn new(now_us: u64) -> Self {
        let negated_buffer_frames = WindowedMaximum::new(now_us as i64, 0);
        Self { origin_us: now_us, tick_count: 0, pacer: TickPacer::default(), negated_buffer_frames }
    }

    pub fn get_next_tick_us(&self, settings: &RoomSettings) -> u64 {
        self.origin_us + settings.get_frame_time_us(self.tick_count)
    }

    /// Runs the ticks that are due, and returns their number.
    pub fn run_ticks(&mut self, settings: &RoomSettings, now_us: u64) -> u32 {
        let tick_count = self.pacer.take_due_ticks(settings, now_us as i64, self.origin_us as i64, self.tick_count);
        self.tick_count = self.tick_count.saturating_add(tick_count);
        tick_count
    }

    /// Returns how many of `available_count` frames a step of `tick_count` ticks plays.
    pub fn choose_frame_count(
        &mut self,
        settings: &RoomSettings,
        now_us: u64,
        tick_count: u32,
        available_count: u32,
    ) -> u32 {
        if tick_count == 0 {
            return 0;
        }
        self.negated_buffer_frames.update(now_us as i64, i64::from(tick_count) - i64::from(available_count));
        let spare_count = settings.count_frames(SPECTATOR_SPARE_BUFFER_US);
        let has_excess = -self.negated_buffer_frames.get() > i64::from(spare_count);
        tick_count.saturating_add(has_excess.into()).min(available_count)
    }
}

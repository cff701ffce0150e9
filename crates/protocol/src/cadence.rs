//! How often a player and its leader exchange datagrams. Both derive it from the room's settings and the player's slack.
//!
//! A frame in which no roommate's input changed was predicted rightly, so receiving it later deepens no rollback. It
//! only uses up slack. See `journal/performance/deferred-frames.md`.

use crate::{FrameDelta, Reader, RoomSettings, SeatSet};

/// The frames of this time may be deferred. With more, the latency of all frames exceeds the round trip by over 30 ms.
const MAX_DEFERRAL_US: u32 = 20_000;
/// After a deferral, this much slack still covers a failover and jitter.
const MIN_DEFERRAL_SLACK_US: u32 = 150_000;
/// A player with slack needs a timing report only this often. With fewer, its clock follows a route change late.
const TIMING_INTERVAL_US: u32 = 25_000;

/// How much longer a leader may be silent before a player's messages to the followers ask for answers. Until then
/// it sends standby copies, which are as good for a failover. See `journal/performance/downlink-bytes.md`.
pub const SILENCE_GRACE_US: u64 = 33_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cadence {
    tick_us: u32,
    frames_per_datagram: u8,
    deferrable_frame_count: u8,
}

impl Cadence {
    /// `wait_tolerance_2ms` is the player's slack, as in [`Upstream`](crate::Upstream).
    #[inline]
    pub fn new(settings: &RoomSettings, wait_tolerance_2ms: u8) -> Self {
        let has_slack = u32::from(wait_tolerance_2ms) * 2000 >= MIN_DEFERRAL_SLACK_US;
        let frame_count = if has_slack { MAX_DEFERRAL_US * settings.tick_hz / 1_000_000 } else { 0 };
        Self {
            tick_us: 1_000_000 / settings.tick_hz,
            frames_per_datagram: settings.frames_per_datagram as u8,
            deferrable_frame_count: (frame_count - frame_count % settings.frames_per_datagram) as u8,
        }
    }

    #[inline]
    pub fn get_frames_per_datagram(self) -> u32 {
        self.frames_per_datagram.into()
    }

    /// Returns the time between two of the player's datagrams.
    #[inline]
    pub fn get_upstream_interval_us(self) -> u64 {
        u64::from(self.tick_us) * u64::from(self.frames_per_datagram)
    }

    /// Returns the longest time between two of the leader's datagrams while frames close on schedule.
    #[inline]
    pub fn get_downstream_interval_us(self) -> u64 {
        u64::from(self.tick_us) * u64::from(self.frames_per_datagram + self.deferrable_frame_count)
    }

    /// Returns the time after a timing report in which the leader's datagrams need none.
    #[inline]
    pub fn get_timing_interval_us(self) -> u64 {
        if self.deferrable_frame_count > 0 { TIMING_INTERVAL_US.into() } else { 0 }
    }

    /// Returns how many consecutive predictable frames may wait for the datagram of the next frame.
    #[inline]
    pub fn get_deferrable_frame_count(self) -> u32 {
        self.deferrable_frame_count.into()
    }

    /// Returns how long a frame may wait for the datagram of a later one.
    #[inline]
    pub fn get_deferral_us(self) -> u64 {
        self.get_downstream_interval_us() - u64::from(self.tick_us)
    }
}

/// Returns `settings` with as many frames per datagram as fit `group_duration_us`, if that is more.
#[inline]
pub fn apply_frame_groups(settings: &RoomSettings, group_duration_us: u64) -> RoomSettings {
    if group_duration_us == 0 {
        return *settings;
    }
    let frame_count = group_duration_us * u64::from(settings.tick_hz) / 1_000_000;
    settings.with_frames_per_datagram(settings.frames_per_datagram.max(1 << frame_count.max(1).ilog2()))
}

/// Returns how many of the first `max_count` entries of `stream` are frames that change nothing but the inputs of
/// `local_seats`, up to the first that is not.
#[inline]
pub fn count_predictable_frames(stream: &[u8], local_seats: SeatSet, max_count: u32) -> u32 {
    let (mut reader, mut count) = (Reader::new(stream), 0);
    while count < max_count
        && let Ok(payload) = reader.read_prefixed()
        && let Some(Ok(delta)) = FrameDelta::decode(payload)
        && delta.kinds.is_none()
        && delta.changed_seats.is_subset(local_seats)
    {
        count += 1;
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_slack_permits_deferral_and_the_tick_rate_limits_it() {
        for (tick_hz, slack_ms, expected) in [(60, 150, 1), (60, 148, 0), (120, 510, 2), (49, 510, 0), (1, 510, 0)] {
            let cadence = Cadence::new(&RoomSettings::new(2, tick_hz, 1), (slack_ms / 2) as u8);
            assert_eq!(cadence.get_deferrable_frame_count(), expected, "{tick_hz} Hz with {slack_ms} ms of slack");
        }
    }

    #[test]
    fn another_players_change_a_missed_input_and_an_event_are_not_predictable() {
        let (unchanged, local_change) = ([1, 1], [2, 0b101, 7]);
        for other_entry in [&[2, 0b1001, 7][..], &[2, 0b11, 1], &[1, 4]] {
            let stream = [&unchanged[..], &local_change, other_entry, &unchanged].concat();
            assert_eq!([1, 4].map(|max_count| count_predictable_frames(&stream, SeatSet(1), max_count)), [1, 2]);
        }
    }
}

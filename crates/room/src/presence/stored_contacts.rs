//! The room time of a contact as one stored `u32`: a frame count, and in a slow room also the time since that frame.

use framelog_protocol::RoomSettings;

use super::{EXPIRY_MARGIN_US, UNREPORTED_LAST_CONTACT_US};

/// The bits above these are 0, or one more than the milliseconds since the frame.
const FRAME_COUNT_BITS: u32 = 22;
const FRAME_COUNT_MASK: u32 = (1 << FRAME_COUNT_BITS) - 1;

pub(super) fn encode_contact(room_time_us: u64, settings: &RoomSettings) -> u32 {
    let frame_count = settings.count_frames(room_time_us + 1).min(FRAME_COUNT_MASK);
    if settings.get_frame_time_us(1) < UNREPORTED_LAST_CONTACT_US {
        return frame_count;
    }
    let offset_ms = (room_time_us.saturating_sub(settings.get_frame_time_us(frame_count)) / 1000).min(999);
    frame_count | (offset_ms as u32 + 1) << FRAME_COUNT_BITS
}

pub(super) fn decode_contact(value: u32, settings: &RoomSettings) -> u64 {
    let offset_us = match value >> FRAME_COUNT_BITS {
        // Earlier releases have stored no time in a slow room either, so the margin alone may not cover the tick.
        0 => settings.get_frame_time_us(1).saturating_sub(EXPIRY_MARGIN_US),
        high_bits => u64::from(high_bits - 1) * 1000,
    };
    settings.get_frame_time_us(value & FRAME_COUNT_MASK) + offset_us
}

pub(super) fn select_later_contact(left: u32, right: u32) -> u32 {
    std::cmp::max_by_key(left, right, |value| (value & FRAME_COUNT_MASK, *value))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::SETTINGS;

    #[test]
    fn slow_room_stores_milliseconds_and_reads_the_frame_count_of_an_earlier_release() {
        let settings = &SETTINGS.with_tick_hz(1);
        let [first, second, third] = [7_050_000, 7_999_000, 8_000_000].map(|time_us| encode_contact(time_us, settings));
        let latest =
            [(second, first), (second, third), (7, first)].map(|(left, right)| select_later_contact(left, right));
        assert_eq!(latest.map(|value| decode_contact(value, settings)), [7_999_000, 8_000_000, 7_050_000]);
        assert_eq!(decode_contact(7, settings), 7_600_000);
        assert_eq!(encode_contact(7_050_000, &SETTINGS.with_tick_hz(60)), 423);
    }
}

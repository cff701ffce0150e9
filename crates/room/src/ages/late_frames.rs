//! The frames that were confirmed late, as after a pause.
//!
//! The frames after such a one follow faster than the tick rate, so a delay that counts frames would release them early.
//! Only the leader can tell them from a replica's own lag, so it reports them. See `journal/spectator-early-after-a-pause.md`.

use framelog_protocol::RoomSettings;
use framelog_replication::Replica;

use crate::Host;
use crate::message::RoomMessage;

/// A commit counts as late if it follows the previous one by this much more than a tick.
pub(crate) const MIN_LATENESS_US: u64 = 100_000;
/// Beyond this count the oldest frame is forgotten.
const MAX_FRAME_COUNT: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct LateFrame {
    pub frame: u32,
    /// It can precede the start of the local clock.
    pub commit_us: i64,
}

impl LateFrame {
    /// Returns when frame 0 would have been committed if all frames up to this one had kept the tick rate.
    fn get_origin_us(self, settings: &RoomSettings) -> i64 {
        self.commit_us - settings.get_frame_time_us(self.frame) as i64
    }

    pub fn send_report(self, now_us: u64, replica: &Replica, host: &mut impl Host) {
        let age_ms = ((now_us as i64 - self.commit_us) / 1000).clamp(0, u32::MAX.into()) as u32;
        RoomMessage::LateFrame { frame: self.frame, age_ms }.broadcast(replica, host);
    }
}

/// No element has both a higher frame and a later origin than another.
#[derive(Debug, Default)]
pub(crate) struct LateFrames(Vec<LateFrame>);

impl LateFrames {
    /// A report dates a frame too late by its own delay, so those of one frame merge by their minimum.
    pub fn insert_frame(&mut self, mut new: LateFrame, settings: &RoomSettings) {
        for known in self.0.extract_if(.., |known| known.frame == new.frame) {
            new.commit_us = new.commit_us.min(known.commit_us);
        }
        let covers = |later: &LateFrame, earlier: &LateFrame| {
            later.frame > earlier.frame && later.get_origin_us(settings) >= earlier.get_origin_us(settings)
        };
        self.0.retain(|known| !covers(&new, known));
        if !self.0.iter().any(|known| covers(known, &new)) {
            self.0.insert(self.0.partition_point(|known| known.frame < new.frame), new);
            self.0.drain(..self.0.len().saturating_sub(MAX_FRAME_COUNT));
        }
    }

    pub fn send_reports(&self, now_us: u64, replica: &Replica, host: &mut impl Host) {
        self.0.iter().for_each(|late_frame| late_frame.send_report(now_us, replica, host));
    }

    /// Returns the frame count from which playback at the tick rate reaches no late frame within `delay_us` of its commit.
    pub fn get_max_visible_frame_count(&self, now_us: u64, delay_us: u64, settings: &RoomSettings) -> u32 {
        let visible_us = now_us as i64 - delay_us as i64;
        let withheld_frames = self.0.iter().filter(|late_frame| visible_us < late_frame.commit_us);
        let origin_us = withheld_frames.map(|late_frame| late_frame.get_origin_us(settings)).max();
        origin_us.map_or(u32::MAX, |origin_us| settings.count_frames((visible_us - origin_us).max(0) as u64))
    }
}

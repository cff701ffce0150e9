//! The frames that were confirmed late, as after a pause.
//!
//! The frames after such a one follow faster than the tick rate, so a delay that counts frames would release them early.
//! Only the leader can tell them from a replica's own lag, so it reports them. See `journal/spectator-early-after-a-pause.md`.

use framelog_protocol::{History, RoomSettings};
use framelog_replication::Replica;

use super::AGE_REPORT_INTERVAL_US;
use crate::Host;
use crate::local_state::{LocalRoomState, MAX_LATE_FRAME_COUNT, StoredLateFrame};
use crate::message::RoomMessage;

/// A commit counts as late if it follows the previous one by this much more than a tick.
pub(crate) const MIN_LATENESS_US: u64 = 100_000;
/// Exceeds the interval at which the leader repeats its reports.
const REPORT_TIMEOUT_US: i64 = 1_300_000;
/// A smaller change of a note is the jitter of commits, and is not written.
const NOTE_TOLERANCE_MS: u32 = 30;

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

    /// Returns the newest frame of `history`, as if it was committed at `commit_us`.
    pub fn from_newest_frame(history: &History, commit_us: i64) -> Self {
        Self { frame: history.get_frame_count().saturating_sub(1), commit_us }
    }

    pub fn send_report(self, now_us: u64, replica: &Replica, host: &mut impl Host) {
        let age_ms = ((now_us as i64 - self.commit_us) / 1000).clamp(0, u32::MAX.into()) as u32;
        RoomMessage::LateFrame { frame: self.frame, age_ms }.broadcast(replica, host);
    }
}

#[derive(Debug, Default)]
pub(crate) struct LateFrames {
    /// In ascending order. A frame stays although a later one covers it, because that one may be false and then be ignored.
    frames: Vec<LateFrame>,
    /// The newest frame that this replica has committed late as the leader, and the length of its log then.
    local_frame: Option<(u32, u32)>,
    /// The frame that this replica has committed late as a follower. It counts until a lost report would have been repeated.
    unreported_frame: Option<LateFrame>,
    loaded_notes: Vec<StoredLateFrame>,
    loaded_us: u64,
}

impl LateFrames {
    pub fn insert_local_frame(&mut self, new: LateFrame, log_length: u32, settings: &RoomSettings) {
        self.local_frame = Some((new.frame, log_length));
        self.insert_frame(new, settings);
    }

    pub fn insert_unreported_frame(&mut self, new: LateFrame, settings: &RoomSettings) {
        let known = self.find_unreported_frame(new.commit_us);
        self.unreported_frame =
            known.into_iter().chain([new]).max_by_key(|late_frame| late_frame.get_origin_us(settings));
    }

    /// Ends a leadership that has committed `committed_length` entries. A leader that wakes from a stop commits frames late
    /// that its successor has committed in time. It commits no newer entry, and so forgets that frame.
    pub fn resolve_local_frame(&mut self, committed_length: u32) {
        if let Some((frame, _)) = self.local_frame.take().filter(|(_, log_length)| committed_length <= *log_length) {
            self.frames.retain(|known| known.frame != frame);
        }
    }

    /// A report dates a frame too late by its own delay, so those of one frame merge by their minimum.
    pub fn insert_frame(&mut self, mut new: LateFrame, settings: &RoomSettings) {
        for known in self.frames.extract_if(.., |known| known.frame == new.frame) {
            new.commit_us = new.commit_us.min(known.commit_us);
        }
        let covers = |later: &LateFrame, earlier: &LateFrame| {
            later.frame > earlier.frame && later.get_origin_us(settings) >= earlier.get_origin_us(settings)
        };
        self.frames.insert(self.frames.partition_point(|known| known.frame < new.frame), new);
        if self.frames.len() > MAX_LATE_FRAME_COUNT {
            let is_covered = |earlier: &LateFrame| self.frames.iter().any(|later| covers(later, earlier));
            self.frames.remove(self.frames.iter().position(is_covered).unwrap_or(0));
        }
    }

    fn find_unreported_frame(&self, now_us: i64) -> Option<LateFrame> {
        self.unreported_frame.filter(|late_frame| now_us < late_frame.commit_us + REPORT_TIMEOUT_US)
    }

    /// Has a new leader report the frame that its predecessor may not have.
    pub fn adopt_unreported_frame(&mut self, now_us: u64, settings: &RoomSettings) {
        self.find_unreported_frame(now_us as i64)
            .into_iter()
            .for_each(|late_frame| self.insert_frame(late_frame, settings));
    }

    /// Writes the frames to the disk of `replica`. No local time outlasts a restart, so they are dated by the `newest` frame.
    pub fn store_frames(
        &self,
        newest: LateFrame,
        settings: &RoomSettings,
        replica: &mut Replica,
        host: &mut impl Host,
    ) {
        let mut notes = [StoredLateFrame::default(); MAX_LATE_FRAME_COUNT];
        for (note, late_frame) in notes.iter_mut().zip(&self.frames) {
            let offset_us = late_frame.get_origin_us(settings) - newest.get_origin_us(settings);
            if offset_us > MIN_LATENESS_US as i64 {
                let offset_ms = u32::try_from(offset_us / 1000).unwrap_or(u32::MAX);
                *note = StoredLateFrame { frame: late_frame.frame, offset_ms };
            }
        }
        let has_changed = |(new, old): (&StoredLateFrame, StoredLateFrame)| {
            new.frame != old.frame || new.offset_ms.abs_diff(old.offset_ms) > NOTE_TOLERANCE_MS
        };
        LocalRoomState::update(replica, host, |state| {
            if notes.iter().zip(state.late_frames).any(has_changed) {
                state.late_frames = notes;
            }
        });
    }

    /// Reads what [`Self::store_frames`] wrote before a restart.
    pub fn load_notes(&mut self, now_us: u64, replica: &Replica) {
        self.loaded_us = now_us;
        self.loaded_notes =
            LocalRoomState::load(replica).late_frames.into_iter().filter(|stored| stored.offset_ms > 0).collect();
    }

    pub fn has_loaded_notes(&self) -> bool {
        !self.loaded_notes.is_empty()
    }

    /// Returns whether frames were loaded so recently that the age of the last frame, which dates them, may be stale.
    pub fn may_have_stale_dates(&self, now_us: u64) -> bool {
        self.has_loaded_notes() && now_us < self.loaded_us + 2 * AGE_REPORT_INTERVAL_US
    }

    /// Dates the loaded frames by the `newest` one. Of several calls, the earliest date counts.
    pub fn restore_frames(&mut self, newest: LateFrame, settings: &RoomSettings) {
        for StoredLateFrame { frame, offset_ms } in self.loaded_notes.clone() {
            let origin_us = newest.get_origin_us(settings) + i64::from(offset_ms) * 1000;
            let commit_us = origin_us + settings.get_frame_time_us(frame) as i64;
            self.insert_frame(LateFrame { frame, commit_us }, settings);
        }
    }

    /// Repeats the recent reports, and all if the leader `has_delayed_spectator`.
    pub fn send_reports(&self, now_us: u64, has_delayed_spectator: bool, replica: &Replica, host: &mut impl Host) {
        let is_due = |late_frame: &&LateFrame| {
            has_delayed_spectator || (now_us as i64) < late_frame.commit_us + REPORT_TIMEOUT_US
        };
        self.frames.iter().filter(is_due).for_each(|late_frame| late_frame.send_report(now_us, replica, host));
    }

    /// For each late frame, returns the frame count from which playback at the tick rate reaches it `delay_us` after its commit.
    pub fn iter_frame_limits(&self, now_us: u64, delay_us: u64, settings: &RoomSettings) -> impl Iterator<Item = u32> {
        let visible_us = now_us as i64 - delay_us as i64;
        let unreported = self.find_unreported_frame(now_us as i64);
        (self.frames.iter().copied().chain(unreported)).filter(move |late_frame| visible_us < late_frame.commit_us).map(
            move |late_frame| settings.count_frames((visible_us - late_frame.get_origin_us(settings)).max(0) as u64),
        )
    }
}

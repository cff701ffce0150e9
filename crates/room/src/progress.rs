//! The leader's reports of its schedule to its followers, so that a successor inherits it.

use framelog_replication::Replica;

use crate::Host;
use crate::committed::CommittedLog;
use crate::message::{ProgressReport, RoomMessage};
use crate::sequencer::Schedule;

const REPORT_INTERVAL_US: u64 = 1_000_000;

/// Returns when the next report is due.
pub(crate) fn send_progress_report(
    now_us: u64,
    schedule: Schedule,
    agreed_frame_count: u32,
    replica: &Replica,
    host: &mut impl Host,
) -> u64 {
    let report = ProgressReport {
        schedule_id: schedule.id,
        room_time_us: schedule.get_room_time_us(now_us),
        agreed_frame_count,
    };
    RoomMessage::Progress(report).broadcast(replica, host);
    now_us + REPORT_INTERVAL_US
}

/// Returns the schedule for a follower that has lost its leader before any report: the next frame is due a tick
/// after the latest commit, or now if that is earlier. A successor without a schedule would take the room for paused.
pub(crate) fn assume_schedule(now_us: u64, committed: &CommittedLog, host: &mut impl Host) -> Option<Schedule> {
    let history = committed.get_history().filter(|history| history.get_frame_count() > 0)?;
    let room_time_us = history.get_settings().get_frame_time_us(history.get_frame_count());
    let due_us = now_us.min(committed.get_frame_commit_us() + history.get_settings().get_frame_time_us(1));
    Some(Schedule { id: host.get_random() as u8, origin_us: due_us as i64 - room_time_us as i64 })
}

/// A follower's side.
#[derive(Debug, Default)]
pub(crate) struct ScheduleEstimator {
    previous_sample: Option<Schedule>,
}

impl ScheduleEstimator {
    /// Returns the estimate of the leader's schedule. A report that waited in a queue makes the origin look later, so
    /// the earlier of two samples is used.
    pub fn handle_report(&mut self, now_us: u64, report: ProgressReport) -> Schedule {
        let sample =
            Schedule { id: report.schedule_id, origin_us: (now_us as i64).saturating_sub(report.room_time_us) };
        let previous = self.previous_sample.replace(sample);
        previous.filter(|previous| previous.id == sample.id && previous.origin_us < sample.origin_us).unwrap_or(sample)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_delayed_report_does_not_move_the_estimate_but_a_new_schedule_does() {
        let mut estimator = ScheduleEstimator::default();
        let origins_us =
            [(1000, 1, 900), (2500, 1, 1900), (3000, 2, 2000)].map(|(now_us, schedule_id, room_time_us)| {
                estimator
                    .handle_report(now_us, ProgressReport { schedule_id, room_time_us, agreed_frame_count: 0 })
                    .origin_us
            });
        assert_eq!(origins_us, [100, 100, 1000]);
    }
}

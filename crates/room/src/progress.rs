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
    /// Returns the estimate of the leader's schedule that replaces `current`, which may be from an earlier leader.
    ///
    /// A report that waited in a queue makes the origin look later, so the earlier of two samples is used. All reports
    /// that arrived during a local pause are late, so the up to `read_delay_us` in the socket moves nothing either.
    pub fn handle_report(
        &mut self,
        (now_us, read_delay_us): (u64, u64),
        report: ProgressReport,
        current: Option<Schedule>,
    ) -> Schedule {
        let latest_us = (now_us as i64).saturating_sub(report.room_time_us);
        let current = current.filter(|current| current.id == report.schedule_id);
        let origin_us = current.map_or(latest_us, |current| {
            current.origin_us.clamp(latest_us.saturating_sub_unsigned(read_delay_us), latest_us)
        });
        let sample = Schedule { id: report.schedule_id, origin_us };
        let previous = self.previous_sample.replace(sample).or(current);
        previous.filter(|previous| previous.id == sample.id && previous.origin_us < sample.origin_us).unwrap_or(sample)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delayed_report_does_not_move_the_estimate_but_a_lasting_change_or_a_new_schedule_does() {
        let (mut estimator, mut schedule) = (ScheduleEstimator::default(), Schedule { id: 1, origin_us: 100 });
        for (now_us, read_delay_us, schedule_id, reported_origin_us, expected_origin_us) in [
            (1000, 0, 1, 190, 100),
            (2000, 90, 1, 180, 100),
            (2000, 90, 1, 170, 100),
            (3000, 0, 1, 600, 100),
            (4000, 0, 1, 610, 600),
            (5000, 90, 1, 550, 550),
            (6000, 90, 2, 1000, 1000),
        ] {
            let room_time_us = now_us as i64 - reported_origin_us;
            let report = ProgressReport { schedule_id, room_time_us, agreed_frame_count: 0 };
            schedule = estimator.handle_report((now_us, read_delay_us), report, Some(schedule));
            assert_eq!(schedule.origin_us, expected_origin_us, "now_us is {now_us}");
        }
    }
}

//! The leader's reports to its followers: the schedule, so that a successor inherits it, and what spectators may see.

use framelog_replication::Replica;

use crate::Host;
use crate::committed::CommittedLog;
use crate::message::{ProgressReport, RoomMessage};
use crate::sequencer::Schedule;

const REPORT_INTERVAL_US: u64 = 1_000_000;
/// The interval while a follower has spectators.
const SUBSCRIBED_REPORT_INTERVAL_US: u64 = 30_000;
const SUBSCRIPTION_INTERVAL_US: u64 = 500_000;
const SUBSCRIPTION_DURATION_US: u64 = 3 * SUBSCRIPTION_INTERVAL_US;

/// The leader's side.
#[derive(Debug, Default)]
pub(crate) struct ProgressPublisher {
    /// Until this time a follower has spectators.
    subscribed_until_us: u64,
}

impl ProgressPublisher {
    pub fn handle_subscription(&mut self, now_us: u64) {
        self.subscribed_until_us = now_us + SUBSCRIPTION_DURATION_US;
    }

    /// Returns when the next report is due.
    pub fn send_report(
        &self,
        now_us: u64,
        schedule: Schedule,
        committed: &CommittedLog,
        replica: &Replica,
        host: &mut impl Host,
    ) -> u64 {
        let report = ProgressReport {
            schedule_id: schedule.id,
            room_time_us: schedule.get_room_time_us(now_us),
            player_acknowledged_length: committed.get_player_acknowledged_length(),
        };
        RoomMessage::Progress(report).broadcast(replica, host);
        now_us + if now_us < self.subscribed_until_us { SUBSCRIBED_REPORT_INTERVAL_US } else { REPORT_INTERVAL_US }
    }
}

/// A follower's side.
#[derive(Debug, Default)]
pub(crate) struct ProgressSubscriber {
    previous_sample: Option<Schedule>,
    next_subscription_us: u64,
}

impl ProgressSubscriber {
    /// Asks the leader for frequent reports. Call it for each message of a spectator.
    pub fn renew_subscription(&mut self, now_us: u64, replica: &Replica, host: &mut impl Host) {
        if let Some(leader) = replica.get_leader().filter(|_| now_us >= self.next_subscription_us) {
            self.next_subscription_us = now_us + SUBSCRIPTION_INTERVAL_US;
            RoomMessage::Subscribe.send(leader, host);
        }
    }

    /// Returns the estimate of the leader's schedule. A report that waited in a queue makes the origin look later, so
    /// the earlier of two samples is used.
    pub fn handle_report(
        &mut self,
        now_us: u64,
        report: ProgressReport,
        replica: &Replica,
        committed: &mut CommittedLog,
    ) -> Schedule {
        // Until it has committed in the leader's epoch, this log may hold entries that a recovery discarded.
        if replica.get_committed_epoch() == replica.get_ballot().epoch {
            committed.raise_player_acknowledged_length(report.player_acknowledged_length);
        }
        let sample =
            Schedule { id: report.schedule_id, origin_us: (now_us as i64).saturating_sub(report.room_time_us) };
        let previous = self.previous_sample.replace(sample);
        previous.filter(|previous| previous.id == sample.id && previous.origin_us < sample.origin_us).unwrap_or(sample)
    }
}

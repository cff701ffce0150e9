//! The coordinator of a recovery tells the other replicas that it is still waiting for reports.
//!
//! They then ask their own clients, which may not reach the coordinator. In a history check they also start no rival recovery,
//! and count the time, so that the wait does not start again when the coordinator restarts or changes.

use framelog_protocol::{Member, MemberId};
use framelog_replication::Replica;

use super::ReportRequest;
use crate::Host;
use crate::message::RoomMessage;

const NOTICE_INTERVAL_US: u64 = 200_000;
const NOTICE_TIMEOUT_US: u64 = 5 * NOTICE_INTERVAL_US;

#[derive(Clone, Copy, Debug)]
pub(crate) struct CheckNotice {
    pub coordinator: Member,
    pub request: ReportRequest,
    received_us: u64,
}

#[derive(Debug, Default)]
pub(crate) struct CheckNotices {
    next_send_us: u64,
    sent_epoch: u64,
    latest_notice: Option<Box<CheckNotice>>,
    /// When this replica last sent or received a notice.
    latest_check_us: Option<u64>,
    /// The time that notices have covered in this pause.
    duration_us: u64,
    peer_durations_us: Vec<(MemberId, u64)>,
}

impl CheckNotices {
    /// Sends the notice of this replica's `request` if it is due, and returns when the next one is.
    pub(super) fn send_notice(
        &mut self,
        now_us: u64,
        request: ReportRequest,
        replica: &Replica,
        host: &mut impl Host,
    ) -> u64 {
        let ReportRequest { epoch, is_history_check, promise_age_ms } = request;
        if now_us >= self.next_send_us || epoch != self.sent_epoch {
            let notice = if is_history_check {
                self.extend_duration(now_us);
                RoomMessage::HistoryCheck { epoch }
            } else {
                RoomMessage::WitnessRequest { epoch, promise_age_ms }
            };
            replica.get_supporters().for_each(|voter| notice.send(voter, host));
            (self.next_send_us, self.sent_epoch) = (now_us + NOTICE_INTERVAL_US, epoch);
        }
        self.next_send_us
    }

    pub fn handle_request(&mut self, now_us: u64, coordinator: &Member, request: ReportRequest) {
        self.latest_notice = Some(Box::new(CheckNotice { coordinator: *coordinator, request, received_us: now_us }));
    }

    pub fn handle_notice(
        &mut self,
        now_us: u64,
        coordinator: &Member,
        epoch: u64,
        replica: &mut Replica,
        host: &mut impl Host,
    ) {
        if replica.extend_promise(now_us, coordinator.id, epoch, host) {
            self.handle_request(
                now_us,
                coordinator,
                ReportRequest { epoch, is_history_check: true, promise_age_ms: 0 },
            );
            self.extend_duration(now_us);
            // Most checks end sooner.
            if self.duration_us >= NOTICE_TIMEOUT_US {
                RoomMessage::CheckDuration { duration_ms: (self.duration_us / 1000) as u32 }.send(coordinator, host);
            }
        }
    }

    fn extend_duration(&mut self, now_us: u64) {
        let interval_us = self.latest_check_us.replace(now_us).map(|latest_us| now_us.saturating_sub(latest_us));
        self.duration_us += interval_us.filter(|interval_us| *interval_us < NOTICE_TIMEOUT_US).unwrap_or(0);
    }

    pub fn handle_duration(&mut self, peer_id: MemberId, duration_ms: u32) {
        self.peer_durations_us.retain(|(known_id, _)| known_id.node_id != peer_id.node_id);
        self.peer_durations_us.push((peer_id, u64::from(duration_ms) * 1000));
    }

    /// Returns for how long all but one of `node_count` nodes have seen checks run since they last had a leader. Of the
    /// other nodes, only the boots in `voter_ids` count.
    pub(super) fn get_shared_duration_us(&self, voter_ids: &[MemberId], node_count: usize) -> u64 {
        let peers = self.peer_durations_us.iter().filter(|(peer_id, _)| voter_ids.contains(peer_id));
        let mut durations_us = Vec::from_iter(peers.map(|(_, duration_us)| *duration_us).chain([self.duration_us]));
        durations_us.sort_unstable();
        durations_us.into_iter().nth_back(node_count.saturating_sub(2)).unwrap_or(0)
    }

    /// Returns the request that another replica has open.
    pub fn find_current_notice(&self, now_us: u64) -> Option<&CheckNotice> {
        self.latest_notice.as_deref().filter(|notice| now_us < notice.received_us + NOTICE_TIMEOUT_US)
    }
}

//! The coordinator of a history check tells the other replicas that it is still waiting.
//!
//! They then start no rival recovery, and ask their own clients, which may not reach the coordinator.

use framelog_protocol::Member;
use framelog_replication::Replica;

use crate::Host;
use crate::message::RoomMessage;

const NOTICE_INTERVAL_US: u64 = 200_000;
const NOTICE_TIMEOUT_US: u64 = 5 * NOTICE_INTERVAL_US;

#[derive(Clone, Copy, Debug)]
pub(crate) struct CheckNotice {
    pub coordinator: Member,
    pub epoch: u64,
    received_us: u64,
}

#[derive(Debug, Default)]
pub(crate) struct CheckNotices {
    next_send_us: u64,
    latest_notice: Option<Box<CheckNotice>>,
}

impl CheckNotices {
    /// Sends the notice of this replica's check of `epoch` if it is due, and returns when the next one is.
    pub(super) fn send_notice(&mut self, now_us: u64, epoch: u64, replica: &Replica, host: &mut impl Host) -> u64 {
        if now_us >= self.next_send_us {
            replica.get_supporters().for_each(|voter| RoomMessage::HistoryCheck { epoch }.send(voter, host));
            self.next_send_us = now_us + NOTICE_INTERVAL_US;
        }
        self.next_send_us
    }

    pub fn handle_notice(
        &mut self,
        now_us: u64,
        coordinator: &Member,
        epoch: u64,
        replica: &mut Replica,
        host: &impl Host,
    ) {
        if replica.extend_promise(now_us, coordinator.id, epoch, host) {
            self.latest_notice = Some(Box::new(CheckNotice { coordinator: *coordinator, epoch, received_us: now_us }));
        }
    }

    /// Returns the check that another replica is running.
    pub fn find_current_notice(&self, now_us: u64) -> Option<&CheckNotice> {
        self.latest_notice.as_deref().filter(|notice| now_us < notice.received_us + NOTICE_TIMEOUT_US)
    }
}

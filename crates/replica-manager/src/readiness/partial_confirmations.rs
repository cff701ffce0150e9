//! A confirmation of `c8de75d` covers only the copies that the starting node had. That node therefore reads the members of the
//! sender's rooms itself. See journal/ops-upgrade-zone-wipe-loses-rooms.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use framelog_cluster::{Cluster, RedundancyReport, RedundancyStatus};
use framelog_protocol::{MemberId, RoomId};

use super::{Readiness, find_running_member};
use crate::{Action, ReadinessBlocker};

/// The checks that run at a time. Each reads up to 80 rooms, and they start in maintenance steps.
const MAX_CHECK_COUNT: usize = 2;

#[derive(Debug, Default)]
pub(super) struct PartialConfirmations {
    /// For each sender, the last of its rooms that has passed.
    last_room_ids: BTreeMap<MemberId, Option<RoomId>>,
    queued_ids: VecDeque<MemberId>,
    /// The senders with a running check, including one that began before [`Self::clear`].
    running_ids: BTreeSet<MemberId>,
}

impl PartialConfirmations {
    pub fn has_sender(&self, member_id: MemberId) -> bool {
        self.last_room_ids.contains_key(&member_id)
    }

    pub fn add_sender(&mut self, member_id: MemberId) {
        if !self.has_sender(member_id) && !self.running_ids.contains(&member_id) {
            self.last_room_ids.insert(member_id, None);
            self.queued_ids.push_back(member_id);
        }
    }

    pub fn clear(&mut self) {
        self.last_room_ids.clear();
        self.queued_ids.clear();
    }
}

impl Readiness {
    pub fn verify_partial_confirmations(&mut self, cluster: &mut Cluster) -> Vec<Action> {
        let mut actions = Vec::new();
        while let Some(RedundancyReport { member_id, last_room_id, status }) = cluster.poll_redundancy_report() {
            self.partial_confirmations.running_ids.remove(&member_id);
            let Some(stored_id) = self.partial_confirmations.last_room_ids.get_mut(&member_id) else { continue };
            *stored_id = last_room_id;
            let blocker = match status {
                RedundancyStatus::Complete => {
                    self.add_confirmation(member_id, true);
                    continue;
                }
                RedundancyStatus::Incomplete => None,
                RedundancyStatus::MissingZone(room_id) => Some(ReadinessBlocker::MissingZone(room_id)),
                RedundancyStatus::MissingCopy(room_id) => Some(ReadinessBlocker::LiveRoom(room_id)),
            };
            self.refusal = blocker.map(|blocker| (member_id, blocker)).or(self.refusal);
            self.partial_confirmations.queued_ids.push_back(member_id);
        }
        while self.partial_confirmations.running_ids.len() < MAX_CHECK_COUNT
            && let Some(member_id) = self.partial_confirmations.queued_ids.pop_front()
        {
            let Some(member) = find_running_member(cluster, member_id) else {
                self.partial_confirmations.last_room_ids.remove(&member_id);
                continue;
            };
            let confirmations = &mut self.partial_confirmations;
            confirmations.running_ids.insert(member_id);
            let last_room_id = confirmations.last_room_ids[&member_id];
            actions.push(Action::StartRedundancyCheck { member, last_room_id });
        }
        actions
    }
}
